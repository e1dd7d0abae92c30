//! This peer as the delegate of its group.

use super::is_audience;
use crate::addresses::Addresses;
use crate::paxos::{Starts, Votes};
use crate::voter::PaxosCall;
use crate::wire::{Hop, MembershipMessage, Topic};
use alloc::vec::Vec;
use selvedge_types::net::SocketAddr;
use selvedge_types::{Bytes, Cx, Duration, PeerId, Time, ViewVersion};
use selvedge_view::View;

/// Calls of rival ballots that are relayed at once. The oldest gives way, and not the lowest,
/// whose proposer must hear that it was outbid.
const DUTIES: usize = 4;

const BYTES_PER_GATHER: usize = 4 << 10;

/// One call that was passed on, and the votes that have come back.
struct Duty {
    topic: Topic,
    proposer: SocketAddr,
    votes: Votes,
    starts: Starts,
    expected: usize,
    /// When the votes that the proposer lacks must leave.
    due: Time,
}

/// Gathers a group's votes on the next version.
#[derive(Default)]
pub(crate) struct Delegate {
    duties: Vec<Duty>,
}

impl Delegate {
    /// Passes a call to the members of `me`'s group whose votes are not here yet, `me` included.
    pub fn take(
        &mut self,
        cx: &mut Cx,
        view: &View,
        addresses: &Addresses,
        me: PeerId,
        paxos_call: &PaxosCall,
    ) {
        let PaxosCall { from: proposer, topic, hop, .. } = *paxos_call;
        let earlier = self.duties.iter().position(|duty| duty.topic == topic);
        let earlier = earlier.map(|at| self.duties.remove(at));
        let (votes, starts) = earlier.map(|it| (it.votes, it.starts)).unwrap_or_default();
        let call = MembershipMessage::Call { topic, hop: Hop::Delegated };
        let mut expected = votes.count();
        for &peer in group(view, me) {
            if !votes.has(peer) && (hop == Hop::ToAll || view.is_up(peer)) {
                addresses
                    .all_of(view, peer)
                    .for_each(|to| call.send_with(cx, to, &paxos_call.value));
                expected += 1;
            }
        }
        // A repeated call may mean that the last tally was lost. Even an empty tally keeps the
        // proposer from trying other delegates when it is the voters that are slow.
        let due = if hop == Hop::ToUp && votes == Votes::default() { Time::NEVER } else { cx.now };
        self.duties.insert(0, Duty { topic, proposer, votes, starts, expected, due });
        self.duties.truncate(DUTIES);
    }

    pub fn on_vote(
        &mut self,
        now: Time,
        topic: Topic,
        votes: &Votes,
        starts: &[u8],
        gather: Duration,
    ) {
        if let Some(duty) = self.duties.iter_mut().find(|duty| duty.topic == topic) {
            duty.votes.merge(votes);
            duty.starts.merge(now, starts);
            let is_complete = duty.votes.count() >= duty.expected;
            // Each tally carries the accepted value again, so a large one earns a longer wait.
            let bytes = duty.votes.accepted.as_ref().map_or(0, |found| found.value.len());
            let gather = gather * (1 + bytes / BYTES_PER_GATHER).min(100) as u32;
            duty.due = duty.due.min(if is_complete { now } else { now + gather });
        }
    }

    /// Those who have voted through this peer.
    pub fn voters(&self) -> Votes {
        let mut voters = Votes::default();
        self.duties.iter().for_each(|duty| voters.merge(&duty.votes));
        voters
    }

    pub fn deadline(&self) -> Time {
        self.duties.iter().map(|duty| duty.due).min().unwrap_or(Time::NEVER)
    }

    /// Sends the tallies that are due.
    pub fn flush(&mut self, cx: &mut Cx) {
        let now = cx.now;
        for duty in self.duties.iter_mut().filter(|duty| duty.due <= now) {
            duty.due = Time::NEVER;
            MembershipMessage::Tally { topic: duty.topic, votes: duty.votes.clone() }.send_with(
                cx,
                duty.proposer,
                &duty.starts.encode(now, &duty.votes),
            );
        }
    }
}

/// Passes a decision to `me`'s group. A delegate that is behind can't tell who is up, and tells
/// all. In a large fabric `voters` that are down get it too, or hundreds would each have to fetch it.
pub(crate) fn pass_on(
    cx: &mut Cx,
    view: &View,
    me: PeerId,
    version: ViewVersion,
    change: &Bytes,
    voters: &Votes,
) {
    // Copies come off a thin line for seconds, and each would go to the whole group on another.
    // Whoever lacks so old a view hears of a newer one, and asks.
    let is_thin = view.member(me).is_some_and(|it| it.uplink.speed().is_thin());
    if is_thin && view.is_outclassed(me) && version.0.saturating_add(1) < view.version().0 {
        return;
    }
    let is_large = view.roster_len() > cx.probe.scale.patient;
    let decided = MembershipMessage::Decided { version, hop: Hop::Delegated };
    for &peer in group(view, me) {
        if let Some(member) = view.member(peer)
            && peer != me
            && (view.version() < version || is_audience(view, peer) || is_large && voters.has(peer))
        {
            decided.send_with(cx, member.address, change);
        }
    }
}

fn group(view: &View, peer: PeerId) -> &[PeerId] {
    view.group_of(peer).and_then(|(at, _)| view.groups().get(at)).map_or(&[], |group| group)
}
