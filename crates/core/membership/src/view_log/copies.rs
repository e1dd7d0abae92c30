//! What a folder knows of other copies of itself, which could run under its peer's name.

use super::record::Record;
use alloc::vec::Vec;
use selvedge_types::net::SocketAddr;
use selvedge_types::{Bytes, ViewVersion};
use selvedge_view::Member;
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Copies {
    /// The view that it held when a start last found that it may have been copied.
    pub made_in: Option<ViewVersion>,
    /// The addresses that its peer has left together with most members, and when, by the wall clock.
    pub left: Vec<(SocketAddr, u64)>,
}

impl Copies {
    /// Whether one may have taken over from the process that `member` lists.
    pub fn may_succeed(&self, member: &Member) -> bool {
        self.made_in.is_some_and(|version| member.admitted <= version)
    }

    /// A folder that knows of none has no record.
    pub(super) fn record(&self) -> Option<Bytes> {
        (*self != Copies::default()).then(|| Record::Copies(self.clone()).encode())
    }
}
