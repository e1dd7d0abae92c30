//! When each peer was last known to answer, and so since when a majority has.
//!
//! Evidence is kept by peer and not by round, so that every answer counts, however late it is and
//! whichever delegate brings it, and a new roster needs only a recount.

use alloc::vec::Vec;
use selvedge_types::{PeerId, Table, Time, ViewVersion};
use selvedge_view::View;

#[derive(Clone, Default)]
pub(super) struct Tally {
    /// For each id in the roster, when the newest challenge that it answered was made.
    heard: Vec<Option<Time>>,
    /// The last result.
    since: Option<Time>,
    /// How many peers have answered a later challenge than that.
    newer: usize,
    /// Answers that count once the version that the peer has voted for is known to be decided.
    held: Table<PeerId, (Time, ViewVersion)>,
    /// The newest version known to be decided, and since when an answer has waited for a later one.
    decided: ViewVersion,
    pub held_since: Option<Time>,
}

impl Tally {
    /// Fits the tally to the roster of `view`.
    pub fn recount(&mut self, view: &View) {
        self.heard.resize(view.id_limit(), None);
        for (id, heard) in (0..).zip(&mut self.heard) {
            heard.take_if(|_| view.group_of(PeerId(id)).is_none());
        }
        (self.since, self.newer) = (None, self.heard.iter().flatten().count());
    }

    pub fn note(&mut self, view: &View, peer: PeerId, at: Time) {
        if let Some(heard) = self.heard.get_mut(peer.0 as usize)
            && *heard < Some(at)
            && view.group_of(peer).is_some()
        {
            self.newer += usize::from(*heard <= self.since && self.since < Some(at));
            *heard = Some(at);
        }
    }

    /// Notes an answer from a peer that has voted for versions up to `voted`.
    pub fn note_vote(&mut self, view: &View, peer: PeerId, at: Time, voted: ViewVersion) {
        if voted <= self.decided {
            self.note(view, peer, at);
        } else if view.group_of(peer).is_some() {
            self.held.insert(peer, (at, voted));
            self.held_since.get_or_insert(at);
        }
    }

    /// Counts the answers that waited for `decided`.
    pub fn release(&mut self, view: &View, decided: ViewVersion) {
        if self.decided < decided {
            (self.decided, self.held_since) = (decided, None);
            for (peer, (at, voted)) in core::mem::take(&mut self.held) {
                self.note_vote(view, peer, at, voted);
            }
        }
    }

    pub fn has_heard(&self, peer: PeerId, since: Time) -> bool {
        self.heard.get(peer.0 as usize).is_some_and(|&heard| heard >= Some(since))
    }

    /// The latest time since which more than half of `roster` peers have answered, if it has moved.
    pub fn advance(&mut self, roster: usize) -> Option<Time> {
        if self.newer * 2 <= roster {
            return None;
        }
        let newer = self.heard.iter().filter(|&&heard| heard > self.since);
        let mut times: Vec<Time> = newer.flatten().copied().collect();
        assert_eq!(times.len(), self.newer, "each peer is counted once");
        let (later, &mut since, _) = times.select_nth_unstable_by(roster / 2, |a, b| b.cmp(a));
        self.newer = later.iter().filter(|&&at| at > since).count();
        assert!(self.since < Some(since), "a new proof is younger than the last");
        self.since = Some(since);
        self.since
    }
}
