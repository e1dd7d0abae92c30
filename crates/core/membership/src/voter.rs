//! This peer as an acceptor: it hears calls, and answers once its disk agrees.

use crate::paxos::{Acceptor, Call, Phase, Starts};
use crate::view_log::ViewLog;
use crate::wire::{Hop, MembershipMessage, Topic};
use alloc::collections::VecDeque;
use selvedge_store::Lsn;
use selvedge_types::net::SocketAddr;
use selvedge_types::{Bytes, Cx, Duration, PeerId, Time, TrustLevel};

/// Older answers are dropped beyond this. Proposers ask again.
const ANSWERS_HELD: usize = 16;

/// A call as it arrived.
#[derive(Clone)]
pub(crate) struct PaxosCall {
    pub from: SocketAddr,
    pub topic: Topic,
    pub hop: Hop,
    pub value: Bytes,
}

/// The acceptor of the next version.
#[derive(Default)]
pub(crate) struct Voter {
    pub acceptor: Acceptor,
    /// When it last heard a new ballot or phase.
    pub called_at: Option<Time>,
    /// How long that was after the first.
    pub contested_for: Duration,
    /// Where the acceptor's present state is in the journal.
    saved_at: Lsn,
    answers: VecDeque<(Lsn, SocketAddr, MembershipMessage)>,
}

impl Voter {
    /// Continues from what an earlier process recorded.
    pub fn resume(acceptor: Acceptor) -> Voter {
        Voter { acceptor, ..Voter::default() }
    }

    pub fn hear(
        &mut self,
        cx: &mut Cx,
        view_log: &mut ViewLog,
        paxos_call: PaxosCall,
        me: PeerId,
        trust_level: TrustLevel,
    ) {
        let PaxosCall { from, topic, hop, value } = paxos_call;
        let call = Call { ballot: topic.ballot, phase: topic.phase, value };
        let mut next = self.acceptor.clone();
        if next.hear(&call) {
            let before = self.called_at.replace(cx.now);
            self.contested_for += cx.now - before.unwrap_or(cx.now);
            let Some(lsn) = view_log.record_vote(topic.version, &next) else {
                return cx.mark("member-vote-withheld");
            };
            assert!(lsn > self.saved_at, "each change of a vote has its own record");
            assert!(next.promised() >= self.acceptor.promised(), "a promise is never taken back");
            (self.acceptor, self.saved_at) = (next, lsn);
        }
        let votes = self.acceptor.vote(&call, me, trust_level);
        let answer = match hop {
            Hop::Delegated => MembershipMessage::Vote { topic, votes },
            _ => MembershipMessage::Tally { topic, votes },
        };
        // Repeats would push out the answers that a slow disk is about to release.
        let answer = (self.saved_at, from, answer);
        if self.answers.contains(&answer) {
            return;
        }
        if self.answers.len() == ANSWERS_HELD {
            self.answers.pop_front();
        }
        self.answers.push_back(answer);
    }

    /// Sends the answers whose grounds are on disk. True if one of them accepts a value.
    pub fn release(&mut self, cx: &mut Cx, durable: Lsn, start: &Starts) -> bool {
        let mut accepts = false;
        while let Some((_, to, answer)) = self.answers.pop_front_if(|(lsn, ..)| *lsn <= durable) {
            let mut body = Bytes::new();
            if let MembershipMessage::Vote { topic, votes }
            | MembershipMessage::Tally { topic, votes } = &answer
            {
                accepts |= topic.phase == Phase::Accept && votes.count() > 0;
                body = start.encode(cx.now, votes);
            }
            answer.send_with(cx, to, &body);
        }
        accepts
    }
}
