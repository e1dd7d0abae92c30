//! What a view records of how fast each peer can send.

use core::num::NonZeroU32;
use selvedge_types::Duration;
use serde::{Deserialize, Serialize};

/// A speed in kilobits a second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Speed(NonZeroU32);

impl Speed {
    /// A slower uplink is thin. The other two divide the thin ones, and lie between usual offers.
    const CLASSES_KBIT: [u32; 3] = [45_000, 9_000, 3_500];

    /// The nearest to so many bits a second.
    pub fn of_bits(bits: u64) -> Speed {
        let kbit = (bits / 1000).try_into().unwrap_or(u32::MAX);
        Speed(NonZeroU32::new(kbit).unwrap_or(NonZeroU32::MIN))
    }

    /// In bits a second.
    pub fn bits(self) -> u64 {
        1000 * u64::from(self.0.get())
    }

    /// How long so many bytes take.
    pub fn time_for(self, bytes: u32) -> Duration {
        Duration::from_nanos(8_000_000 * u64::from(bytes) / u64::from(self.0.get()))
    }

    /// From 0 for an ample uplink to 3 for the thinnest.
    pub fn thinness(self) -> u8 {
        Speed::CLASSES_KBIT.iter().filter(|&&least| self.0.get() < least).count() as u8
    }
}

/// The limits on what a peer sends. Most peers have neither.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Uplink {
    /// Its site's line to the others, if that has been measured and is thin.
    pub line: Option<Speed>,
    /// What its operator allows it, to anywhere.
    pub cap: Option<Speed>,
}

/// News of one of those.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum UplinkReport {
    /// It holds for every member of the reporter's site.
    Line(Option<Speed>),
    /// It holds for the reporter.
    Cap(Option<Speed>),
}

impl Uplink {
    /// The [thinness](Speed::thinness) of its way to other sites. Duties go to the least thin.
    pub fn thinness(self) -> u8 {
        self.line.map_or(0, Speed::thinness).max(self.thinness_in_site())
    }

    /// The same for the way to its own site's peers.
    pub fn thinness_in_site(self) -> u8 {
        self.cap.map_or(0, Speed::thinness)
    }

    /// How long a small frame may queue on its line, behind one link's first window.
    pub fn slack(self) -> Duration {
        self.line.map_or(Duration::ZERO, |line| line.time_for(48 << 10))
    }

    pub(crate) fn with(self, report: UplinkReport) -> Uplink {
        match report {
            UplinkReport::Line(line) => Uplink { line, ..self },
            UplinkReport::Cap(cap) => Uplink { cap, ..self },
        }
    }
}
