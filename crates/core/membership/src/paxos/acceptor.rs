//! One member's part in one decision.

use super::{Ballot, Call, Phase, Proposal, Votes};
use selvedge_types::{Bytes, PeerId, TrustLevel};
use serde::{Deserialize, Serialize};

/// What a member has promised and accepted. It must be on disk before a vote leaves.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Acceptor {
    promised: Option<Ballot>,
    accepted: Option<Proposal>,
}

impl Acceptor {
    /// The highest ballot seen.
    pub fn promised(&self) -> Option<Ballot> {
        self.promised
    }

    /// The value accepted.
    pub(crate) fn value(&self) -> Option<&Bytes> {
        self.accepted.as_ref().map(|proposal| &proposal.value)
    }

    /// The value accepted, for a journal that stores it apart from the rest.
    pub(crate) fn value_mut(&mut self) -> Option<&mut Bytes> {
        self.accepted.as_mut().map(|proposal| &mut proposal.value)
    }

    /// Takes `call` unless a higher ballot was promised. Returns whether there is news to save.
    pub fn hear(&mut self, call: &Call) -> bool {
        if self.promised > Some(call.ballot) {
            return false;
        }
        let raised = self.promised.replace(call.ballot) != Some(call.ballot);
        let known = self.accepted.as_ref().is_some_and(|held| held.ballot == call.ballot);
        let accepts = call.phase == Phase::Accept && !known;
        if accepts {
            self.accepted = Some(Proposal { ballot: call.ballot, value: call.value.clone() });
        }
        raised || accepts
    }

    /// The answer of `voter` to a call that it has just heard.
    pub fn vote(&self, call: &Call, voter: PeerId, trust_level: TrustLevel) -> Votes {
        assert!(self.promised >= Some(call.ballot), "a call is heard before it is answered");
        let mut votes = Votes::default();
        if self.promised != Some(call.ballot) {
            votes.outbid = self.promised;
            return votes;
        }
        votes.add(voter, trust_level);
        if call.phase == Phase::Prepare {
            votes.accepted = self.accepted.clone();
        } else {
            let accepted = self.accepted.as_ref().map(|proposal| proposal.ballot);
            assert_eq!(accepted, Some(call.ballot), "a vote for a value has that value on record");
        }
        votes
    }
}
