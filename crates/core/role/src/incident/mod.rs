//! Turns that have failed, kept so that they can be run again.
//!
//! Each is an entry of its role's own state, written by the turn that failed. So it is replicated,
//! repaired, moved, backed up and deleted as the rest is. `journal/decisions/roles/keeping-failed-turns.md`
//! has the reasons.

mod chunks;
mod excerpt;
mod keeping;
mod ledger;
mod rerun;

pub use keeping::{Keeper, Room};
pub use ledger::{Summary, list};
pub use rerun::{Incident, Rerun};

use crate::Error;
use crate::engine::layout::Space;
use crate::engine::undo::Stop;
use alloc::{format, string::String};
use selvedge_types::SmolStr;
use serde::{Deserialize, Serialize};

/// Whether the entry with this key is an incident, or their list.
pub fn is_of_an_incident(key: &[u8]) -> bool {
    key.starts_with(Space::Incidents.prefix())
}

/// The key that all incidents follow.
pub fn key_before_all() -> &'static [u8] {
    Space::Incidents.prefix()
}

/// How a method has failed. The later ones are kept in preference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Class {
    /// It has returned an error, or passed a limit.
    Rejected,
    /// The build can't take the turn, so it waits for another.
    Unable,
    /// It has panicked.
    Crashed,
    /// It has cost a peer its process.
    SetAside,
}

/// A method's failure in one turn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Fault {
    /// The method.
    pub method: SmolStr,
    /// How it has failed.
    pub class: Class,
    /// The start of the error's text.
    pub error: String,
}

impl Fault {
    /// `None` if the method has not run, or the cause passes by itself.
    pub fn of(method: &str, error: &Error) -> Option<Fault> {
        let class = match error {
            Error::Rejected(_) | Error::TooLarge(_) => Class::Rejected,
            Error::Crashed(_) => Class::Crashed,
            _ => return None,
        };
        Some(Fault::new(method, class, &format!("{error}")))
    }

    pub(crate) fn of_stop(method: &str, stop: &Stop) -> Option<Fault> {
        match stop {
            Stop::Failed(error) | Stop::TooLarge(error) => Fault::of(method, error),
            Stop::Unable(why) => Some(Fault::new(method, Class::Unable, why)),
            _ => None,
        }
    }

    pub(crate) fn new(method: &str, class: Class, error: &str) -> Fault {
        Fault {
            method: method.into(),
            class,
            error: error[..error.floor_char_boundary(300)].into(),
        }
    }
}
