//! The switches through which a simulation looks into the core and steers it.

use crate::{Bytes, Hash, Scale, stand_in};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// All off by default, as on a live peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Probe {
    /// Report coverage marks and accepted effects as events.
    // Lets checkers see inside a peer. Off, since nothing reads the events on a live one. The
    // simulator turns it on. The gain is not measured. See journal/decisions/tools/simulator.md.
    pub marks: bool,
    /// Picks which rare but legal branches are taken on purpose.
    // Reaches branches that chance seldom does. Off, since they waste work. A scenario turns it on
    // with `rare`. The gain is not measured. See journal/decisions/tools/simulator.md.
    pub rare: Option<u64>,
    /// The planted bug to switch on. Only builds with the `planted` feature have any.
    // Tests the checkers. Off, since it breaks the protocol. `sweep --bug` turns it on. The seeds
    // that such bugs took to catch are in journal/decisions/tools/simulator.md.
    pub bug: Option<&'static str>,
    /// The sizes at which the fabric counts as large.
    pub scale: Scale,
    /// Whether a body may be a [stand-in](crate::stand_in).
    // Lets a simulation store more than its machine's memory. Off, since the bodies are not real,
    // and the core judges some things by their length. The simulator turns it on for large runs.
    // The gain is not measured. See journal/decisions/tools/modelling-the-internet.md.
    pub stand_ins: bool,
    /// Whether a stand-in takes its whole size in a file.
    // Makes segments, caches and seeks those of real data. Off, since the zeros cost a simulation
    // time. `held` turns it on. See journal/decisions/tools/terabytes-without-their-bytes.md.
    pub pads: bool,
}

impl Probe {
    /// Whether the planted bug `name` is on.
    #[inline]
    pub fn bug(&self, name: &'static str) -> bool {
        cfg!(feature = "planted") && self.bug == Some(name)
    }

    /// Whether `body` only stands for a larger one.
    pub fn is_stand_in(&self, body: &[u8]) -> bool {
        self.stand_ins && stand_in::size(body).is_some()
    }

    /// The size of `body`, or the size that it stands for.
    pub fn size_of(&self, body: &[u8]) -> u32 {
        self.stand_ins.then(|| stand_in::size(body)).flatten().unwrap_or(body.len() as u32)
    }

    /// `body` as it goes into a file.
    pub fn padded(&self, body: Bytes) -> Bytes {
        if self.pads { stand_in::padded(body) } else { body }
    }

    /// The body that lay in a file as `stored`.
    pub fn unpadded(&self, stored: Bytes) -> Bytes {
        let bare = self.pads.then(|| stand_in::unpadded(&stored)).flatten();
        bare.map(Bytes::copy_from_slice).unwrap_or(stored)
    }

    /// The name of that body.
    pub fn name_of(&self, stored: &[u8]) -> Hash {
        Hash::of(self.pads.then(|| stand_in::unpadded(stored)).flatten().unwrap_or(stored))
    }

    /// Each seed enables about a quarter of the rare branches.
    pub(crate) fn enables(&self, name: &str) -> bool {
        self.rare.is_some_and(|seed| xxh3_64_with_seed(name.as_bytes(), seed).is_multiple_of(4))
    }
}
