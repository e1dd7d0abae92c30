//! One ballot, from its first call to its outcome.

use super::{Ballot, Call, Phase, Proposal, Quorum, Votes};
use selvedge_types::Bytes;

/// Where a ballot stands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Progress {
    /// More votes are needed.
    Waiting,
    /// Enough acceptors have promised, so [`Proposer::offer`] may be called. If they name a
    /// value, it may have been chosen already, and no other can be offered.
    Prepared(Option<Bytes>),
    /// The value is chosen for good.
    Chosen(Bytes),
    /// An acceptor has promised this higher ballot.
    Outbid(Ballot),
}

/// Counts the votes on one ballot.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Proposer {
    call: Call,
    votes: Votes,
    /// An earlier ballot of this process whose value was its own, and which it has given up.
    withdrawn: Option<Ballot>,
    /// Whether the value on offer is this process's own.
    is_author: bool,
}

impl Proposer {
    /// Begins `ballot`, which the caller must never have used for this version.
    pub fn new(ballot: Ballot) -> Proposer {
        let call = Call { ballot, phase: Phase::Prepare, value: Bytes::new() };
        Proposer { call, votes: Votes::default(), withdrawn: None, is_author: false }
    }

    /// Gives this ballot up, and begins a higher `round`. Never after acting on [`Progress::Chosen`].
    ///
    /// Only a ballot's owner counts its votes, so nobody will ever learn a value through this
    /// one. If that value was the owner's free choice, no lower ballot can choose anything
    /// either. Finding it as the highest accepted proposal therefore binds the owner to nothing.
    pub fn restart(&mut self, round: u32) {
        assert!(round > self.call.ballot.round, "a ballot is used once");
        let withdrawn = if self.is_author { Some(self.call.ballot) } else { self.withdrawn };
        *self = Proposer { withdrawn, ..Proposer::new(Ballot { round, ..self.call.ballot }) };
    }

    /// What acceptors are to be asked now.
    pub fn call(&self) -> &Call {
        &self.call
    }

    /// Whether it offers a value that it has found, which a higher ballot would only find again.
    pub fn offers_inherited(&self) -> bool {
        self.call.phase == Phase::Accept && !self.is_author
    }

    /// The answers to that call so far.
    pub fn votes(&self) -> &Votes {
        &self.votes
    }

    /// Counts `votes` if they answer the present call.
    pub fn count(&mut self, ballot: Ballot, phase: Phase, votes: &Votes) {
        if (ballot, phase) == (self.call.ballot, self.call.phase) {
            self.votes.merge(votes);
        }
    }

    /// Judges the votes so far.
    pub fn progress(&self, quorum: Quorum) -> Progress {
        match self.call.phase {
            // No ballot is lower than round 0, so there is nothing to learn or to shut out.
            Phase::Prepare if self.call.ballot.round == 0 => Progress::Prepared(None),
            Phase::Prepare if quorum.is_met(&self.votes) => {
                Progress::Prepared(self.binding().map(|found| found.value.clone()))
            }
            Phase::Accept if quorum.is_met(&self.votes) => {
                Progress::Chosen(self.call.value.clone())
            }
            _ => self.votes.outbid.map_or(Progress::Waiting, Progress::Outbid),
        }
    }

    /// Moves on to the second phase, once [`Progress::Prepared`].
    pub fn offer(&mut self, value: Bytes) {
        assert_eq!(self.call.phase, Phase::Prepare, "a ballot has only one value");
        self.is_author = self.binding().is_none();
        self.call = Call { ballot: self.call.ballot, phase: Phase::Accept, value };
        self.votes = Votes::default();
    }

    fn binding(&self) -> Option<&Proposal> {
        self.votes.accepted.as_ref().filter(|found| Some(found.ballot) != self.withdrawn)
    }
}
