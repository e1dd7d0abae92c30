//! One budget for each uplink. `journal/decisions/network/homes.md` has the arguments.
//!
//! Each link's controller sees only its own packets, so fifty links overfill a home's line at their
//! least windows. A site therefore measures its line, views list it if it is thin, and its processes
//! let frames go to their links no faster than that, all together.

mod budget;
mod gauge;

pub use budget::{Budget, Spending};
pub use gauge::{Car, Gauge, Spread, Witness};

use serde::{Deserialize, Serialize};

/// What is said in order to measure a line, and to share it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum UplinkMessage {
    /// Its body only takes time on the line.
    Padding,
    /// Its receiver times it. A sender behind NAT takes no datagrams.
    Marker { train: u16, place: u8, is_behind_nat: bool },
    /// What those times have shown.
    Spread(Spread),
    /// To the site's other peers: what the sender has given the line since it last said so.
    Spent(Spending),
}
