//! The switches through which a simulation looks into the core and steers it.

use crate::Scale;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// All off by default, as on a live peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Probe {
    /// Report coverage marks and accepted effects as events.
    pub marks: bool,
    /// Picks which rare but legal branches are taken on purpose.
    pub rare: Option<u64>,
    /// The planted bug to switch on. Only builds with the `planted` feature have any.
    pub bug: Option<&'static str>,
    /// The sizes at which the fabric counts as large.
    pub scale: Scale,
}

impl Probe {
    /// Whether the planted bug `name` is on.
    #[inline]
    pub fn bug(&self, name: &'static str) -> bool {
        cfg!(feature = "planted") && self.bug == Some(name)
    }

    /// Each seed enables about a quarter of the rare branches.
    pub(crate) fn enables(&self, name: &str) -> bool {
        self.rare.is_some_and(|seed| xxh3_64_with_seed(name.as_bytes(), seed).is_multiple_of(4))
    }
}
