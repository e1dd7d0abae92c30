//! What a run could not demand, because its faults took more than the promises cover.

use serde::Serialize;

/// Something that was let pass. A report counts each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Excuse {
    /// Acknowledged chunks that could not be read back.
    UnreadChunks,
    /// Lists that could not be read back.
    UnreadLists,
    /// Lists that went long without an owner, though a quorum of their holders ran.
    RoleGaps,
    /// Running peers that need not come to hold the newest view.
    Convergence,
    /// Slots that need not recover or be repaired.
    Recovery,
    /// Workloads whose `check` was not run.
    WorkloadChecks,
}

impl Excuse {
    /// Follows a count.
    pub fn words(self) -> &'static str {
        match self {
            Excuse::UnreadChunks => "chunks could not be read back",
            Excuse::UnreadLists => "lists could not be read back",
            Excuse::RoleGaps => "lists went without an owner for over 30 s",
            Excuse::Convergence => "running peers did not have to hold the newest view",
            Excuse::Recovery => "slots did not have to recover",
            Excuse::WorkloadChecks => "workloads were not checked",
        }
    }
}
