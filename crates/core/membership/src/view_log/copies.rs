//! What a folder knows of other copies of itself, which could run under its peer's name.

use super::record::Record;
use alloc::vec::Vec;
use selvedge_types::net::SocketAddr;
use selvedge_types::{Bytes, ViewVersion};
use selvedge_view::Member;
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Copies {
    /// The last start that found that it may have been copied.
    pub made: Option<Parting>,
    /// The addresses that its peer has left together with most members.
    pub left: Vec<(SocketAddr, Parting)>,
}

/// From which view a folder has gone on without its copy, and when.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Parting {
    pub view: ViewVersion,
    pub wall_ms: u64,
    /// When its data had last been written, unless the other folder is known not to have run on.
    pub written_ms: Option<u64>,
}

impl Copies {
    /// Whether one may have taken over from the process that `member` lists.
    pub fn may_succeed(&self, member: &Member) -> bool {
        self.made.is_some_and(|it| member.admitted <= it.view)
    }

    /// A folder that knows of none has no record.
    pub(super) fn record(&self) -> Option<Bytes> {
        (*self != Copies::default()).then(|| Record::Copies(self.clone()).encode())
    }
}
