//! The proposer's end of the tree: it picks delegates, and others when they fail it.

use super::is_audience;
use crate::Tuning;
use crate::addresses::Addresses;
use crate::paxos::PeerSet;
use crate::wire::{Hop, MembershipMessage, Topic};
use alloc::{sync::Arc, vec::Vec};
use selvedge_types::net::SocketAddr;
use selvedge_types::{Bytes, Cx, Duration, PeerId, Time, ViewVersion};
use selvedge_view::View;

/// A decision is sent this often at most. Heartbeats carry it to whoever is still behind.
const DECISION_ROUNDS: u32 = 6;

/// The first rounds follow each other at the pace of the groups that answer, plus this margin.
const QUICK_ROUNDS: u32 = 3;
const QUICK_MARGIN: Duration = Duration::from_millis(20);

/// A larger change is not worth sending twice before anything has failed.
const HEDGED_BYTES: usize = 16 << 10;

/// How fast a whole fabric is assumed to receive and store a change, even on one machine.
const BYTES_PER_MILLI: usize = 200_000;
const LONGEST_CARRIAGE: Duration = Duration::from_secs(5);

/// What goes down the tree.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum News {
    /// Members that are down get it too if `to_all` is set, and in any case when it is repeated.
    Call {
        topic: Topic,
        to_all: bool,
    },
    Decided(ViewVersion),
}

/// What the proposer knows of the peers that it might pick.
pub(crate) struct FanoutCx<'a> {
    pub tuning: &'a Tuning,
    pub addresses: &'a Addresses,
    /// What overload may add to an exchange.
    pub timeout_slack: Duration,
    /// Delegates that have answered lately.
    pub proven: &'a PeerSet,
    /// Whether there is a conviction of a peer, or it has failed to answer.
    pub is_suspect: &'a dyn Fn(PeerId) -> bool,
    /// The time over which the groups may first be called, one after another. Members that share
    /// a disk then don't all sync their votes at once, and the last need not vote at all.
    pub leisure: Duration,
}

impl<'a> FanoutCx<'a> {
    /// For news that goes to every group at once.
    pub fn brisk(
        tuning: &'a Tuning,
        addresses: &'a Addresses,
        timeout_slack: Duration,
        proven: &'a PeerSet,
        is_suspect: &'a dyn Fn(PeerId) -> bool,
    ) -> FanoutCx<'a> {
        FanoutCx { tuning, addresses, timeout_slack, proven, is_suspect, leisure: Duration::ZERO }
    }
}

/// A group, or in a small fabric one member.
struct Branch {
    /// In the order in which they are tried as delegates.
    members: Vec<PeerId>,
    tried: usize,
    /// How many more may be tried in this round because a port refused.
    spare: usize,
    delegate: Option<SocketAddr>,
    has_answered: bool,
    /// The place in `members` of a delegate that has answered since the last round.
    answering: Option<usize>,
    is_done: bool,
}

/// One call or decision on its way to every group.
pub(crate) struct Fanout {
    view: Arc<View>,
    pub news: News,
    body: Bytes,
    branches: Vec<Branch>,
    is_direct: bool,
    rounds: u32,
    /// How many branches the first round has yet to call.
    uncalled: usize,
    began: Time,
    answers: usize,
    /// Twice what it took half of the groups to answer.
    pace: Option<Duration>,
    /// When the last round went out.
    pub sent_at: Time,
    pub retry_at: Time,
}

impl Fanout {
    /// Sends `news` down the groups of `view`.
    pub fn start(cx: &mut Cx, view: Arc<View>, news: News, body: Bytes, on: &FanoutCx) -> Fanout {
        let is_direct = view.roster_len() <= on.tuning.direct_roster.min(cx.probe.scale.patient);
        let is_large = view.roster_len() > cx.probe.scale.patient;
        let branch = |group: &[PeerId]| {
            let mut members = group.to_vec();
            let listens = |peer| is_audience(&view, peer) || is_large && on.proven.contains(peer);
            members.retain(|&peer| matches!(news, News::Call { .. }) || listens(peer));
            members.sort_by_cached_key(|&peer| {
                (
                    (on.is_suspect)(peer),
                    !view.is_up(peer),
                    view.weakness(peer),
                    !on.proven.contains(peer),
                )
            });
            Branch {
                is_done: members.is_empty(),
                members,
                tried: 0,
                spare: 0,
                delegate: None,
                has_answered: false,
                answering: None,
            }
        };
        let branches: Vec<_> = if is_direct {
            view.members().map(|(peer, _)| branch(&[peer])).collect()
        } else {
            view.groups().iter().map(|group| branch(group)).collect()
        };
        let mut fanout = Fanout {
            view,
            news,
            body,
            uncalled: branches.len(),
            branches,
            is_direct,
            rounds: 1,
            began: cx.now,
            answers: 0,
            pace: None,
            sent_at: cx.now,
            retry_at: cx.now,
        };
        fanout.retry(cx, on, |_| false);
        fanout
    }

    /// Tries further delegates for each branch that has a member who is not `accounted` for.
    pub fn retry(&mut self, cx: &mut Cx, on: &FanoutCx, accounted: impl Fn(PeerId) -> bool) {
        self.sent_at = cx.now;
        let count = self.branches.len();
        let turn = if self.is_unfolding() {
            let first = count - self.uncalled;
            self.uncalled = if on.leisure.is_zero() { 0 } else { self.uncalled - 1 };
            first..count - self.uncalled
        } else {
            cx.mark("member-relay-retried");
            self.rounds += 1;
            0..count
        };
        let is_decision = matches!(self.news, News::Decided(_));
        let is_large = self.view.roster_len() > cx.probe.scale.patient;
        for at in turn {
            let branch = &mut self.branches[at];
            branch.is_done |= branch.members.iter().all(|&peer| accounted(peer));
            if branch.is_done {
                continue;
            }
            // Each new delegate opens a link to all of its group. Where that is costly, one that
            // answers is kept, but for now and then in case its own links are at fault.
            if let Some(delegate) =
                branch.answering.filter(|_| is_large && !self.rounds.is_multiple_of(8))
            {
                (branch.tried, branch.spare) = (delegate, 0);
                branch.answering = None;
                self.send(cx, on.addresses, at);
                continue;
            }
            // A call needs only a majority, but a decision is awaited by every group.
            let is_unproven = is_decision && !on.proven.contains(branch.members[0]);
            let width = match self.rounds {
                1 if self.body.len() > HEDGED_BYTES || (is_decision && !is_unproven) => 1,
                1 => on.tuning.delegates + usize::from(is_decision),
                _ => 2,
            };
            // No home passes the news to its whole group merely as a spare.
            let weakness = |peer| self.view.weakness(peer) * u8::from(self.rounds == 1);
            let is_fit = |&&peer: &&PeerId| weakness(peer) <= weakness(branch.members[0]);
            let width = branch.members.iter().take(width).take_while(is_fit).count();
            branch.spare = branch.members.len() - width;
            (0..width).for_each(|_| self.send(cx, on.addresses, at));
        }
        if self.is_unfolding() {
            self.retry_at = cx.now + on.leisure / count as u32;
            return;
        }
        let is_last = is_decision && self.rounds >= DECISION_ROUNDS;
        let slowdown = if is_large {
            self.rounds.saturating_sub(2).clamp(1, 10)
        } else {
            (1 + self.rounds / 4).min(3)
        };
        let pause = on.tuning.delegate_timeout * slowdown;
        let pause = self.pace.filter(|_| self.rounds <= QUICK_ROUNDS).unwrap_or(pause).min(pause);
        let pause = pause + self.carriage() + on.timeout_slack;
        self.retry_at = if is_last { Time::NEVER } else { cx.now + pause };
    }

    /// Whether some groups have not been called yet.
    pub fn is_unfolding(&self) -> bool {
        self.uncalled > 0
    }

    fn send(&mut self, cx: &mut Cx, addresses: &Addresses, at: usize) {
        let hop = match self.news {
            _ if self.is_direct => Hop::Direct,
            News::Call { to_all, .. } if to_all || self.rounds > 1 => Hop::ToAll,
            _ => Hop::ToUp,
        };
        let branch = &mut self.branches[at];
        let delegate = branch.members[branch.tried % branch.members.len()];
        branch.tried += 1;
        branch.delegate = addresses.of(&self.view, delegate);
        let message = match self.news {
            News::Call { topic, .. } => MembershipMessage::Call { topic, hop },
            News::Decided(version) => MembershipMessage::Decided { version, hop },
        };
        addresses.all_of(&self.view, delegate).for_each(|to| message.send_with(cx, to, &self.body));
    }

    /// Tries the next delegate at once, if the last one picked for a group can't be reached.
    pub fn on_unreachable(&mut self, cx: &mut Cx, addresses: &Addresses, address: SocketAddr) {
        let lost = |branch: &Branch| branch.delegate == Some(address) && !branch.is_done;
        if let Some(at) = self.branches.iter().position(lost)
            && self.branches[at].spare > 0
        {
            cx.mark("member-relay-refused");
            self.branches[at].spare -= 1;
            self.send(cx, addresses, at);
        }
    }

    /// Notes that `delegate` has sent votes, or has passed the decision on.
    pub fn on_answer(&mut self, now: Time, delegate: PeerId) {
        let at = if self.is_direct {
            self.branches.iter().position(|branch| branch.members.contains(&delegate))
        } else {
            self.view.group_of(delegate).map(|(group, _)| group)
        };
        let Some(branch) = at.and_then(|at| self.branches.get_mut(at)) else { return };
        branch.is_done |= matches!(self.news, News::Decided(_));
        branch.answering = branch.members.iter().position(|&member| member == delegate);
        self.answers += usize::from(!core::mem::replace(&mut branch.has_answered, true));
        if self.answers * 2 >= self.branches.len() && self.rounds == 1 && !self.is_direct {
            let pace = *self.pace.get_or_insert((now - self.began) * 2 + QUICK_MARGIN);
            self.retry_at = self.retry_at.min(self.began + pace + self.carriage());
        }
    }

    /// The extra time that a large change is given, since sending it again only delays it.
    fn carriage(&self) -> Duration {
        let bytes = self.body.len().saturating_sub(HEDGED_BYTES) * self.view.roster_len();
        Duration::from_millis((bytes / BYTES_PER_MILLI) as u64).min(LONGEST_CARRIAGE)
    }

    pub fn is_over(&self) -> bool {
        self.retry_at == Time::NEVER || self.branches.iter().all(|branch| branch.is_done)
    }
}
