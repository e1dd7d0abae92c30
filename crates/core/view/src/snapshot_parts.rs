//! A snapshot that no frame holds is fetched part by part, from one peer.

use alloc::vec::Vec;
use selvedge_types::net::{Endpoint, MAX_FRAME_BYTES};
use selvedge_types::{Backoff, Bytes, Duration, Time, ViewVersion};
use serde::{Deserialize, Serialize};

/// The largest snapshot that is sent whole. The rest of a frame is for envelopes.
pub(crate) const WHOLE_BYTES: usize = MAX_FRAME_BYTES - 4096;
const PART_BYTES: usize = 2 << 20;

/// The first wait for a part. It doubles with each that is late, so a slow line gets few twice.
const FIRST_WAIT: Duration = Duration::from_secs(4);

/// A source that is late so often in a row is given up.
const MOST_MISSES: u32 = 3;

/// How long a snapshot is kept after a part of it was last asked for.
const KEPT_FOR: Duration = Duration::from_secs(120);

/// A place in the snapshot of one version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Place {
    pub version: ViewVersion,
    pub offset: u64,
}

/// The snapshot that others are fetching. It outlasts its view, or none might ever get its end.
#[derive(Clone)]
pub(crate) struct Offer {
    pub version: ViewVersion,
    pub bytes: Bytes,
    pub until: Time,
}

impl Offer {
    /// The part that begins at `place`, or else the first.
    pub fn part(&mut self, now: Time, place: Option<Place>) -> (Place, Bytes) {
        let fits = |it: &Place| it.version == self.version && it.offset < self.bytes.len() as u64;
        let place = place.filter(fits).unwrap_or(Place { version: self.version, offset: 0 });
        let start = place.offset as usize;
        self.until = now + KEPT_FOR;
        (place, self.bytes.slice(start..self.bytes.len().min(start + PART_BYTES)))
    }
}

#[derive(Clone)]
pub(crate) struct Download {
    pub source: Endpoint,
    pub version: ViewVersion,
    pub bytes: Vec<u8>,
    /// When the part that was asked for is late.
    pub due: Time,
    /// How many parts have been late: in all, and since the last that came.
    late: u32,
    misses: u32,
    /// Whether another peer may be asked. One may for each miss, since its first part is large.
    has_turn: bool,
}

impl Download {
    /// It keeps the waits of the one that it `replaces`, or on a slow line sources would take turns
    /// for ever.
    pub fn new(source: Endpoint, version: ViewVersion, replaces: Option<&Download>) -> Download {
        let (bytes, late) = (Vec::new(), replaces.map_or(0, |it| it.late));
        Download { source, version, bytes, due: Time::NEVER, late, misses: 0, has_turn: false }
    }

    /// Whether no part has come since one was late.
    pub fn is_late(&self) -> bool {
        self.misses > 0
    }

    /// Whether `other` may be asked for a snapshot as well. If so, that counts as done.
    pub fn take_turn(&mut self, other: Endpoint) -> bool {
        other != self.source && core::mem::take(&mut self.has_turn)
    }

    /// Takes the part if it is the next.
    pub fn add(&mut self, place: Place, part: &[u8]) -> bool {
        let is_next = place == self.next() && !part.is_empty();
        if is_next {
            self.bytes.extend_from_slice(part);
            (self.misses, self.has_turn) = (0, false);
        }
        is_next
    }

    /// Notes that a part is late, and says whether to ask for it again.
    pub fn miss(&mut self) -> bool {
        (self.late, self.misses, self.has_turn) = (self.late + 1, self.misses + 1, true);
        self.misses < MOST_MISSES
    }

    /// What to ask for now.
    pub fn ask(&mut self, now: Time) -> Place {
        self.due = now + Backoff::new(FIRST_WAIT, 4).wait(self.late);
        self.next()
    }

    fn next(&self) -> Place {
        Place { version: self.version, offset: self.bytes.len() as u64 }
    }
}
