//! What a proposer waits for: a batch, a rival's ballot, or more votes and requests.

use super::compose::room_for_joiners;
use super::{Lead, ProposerCx};
use crate::Tuning;
use crate::paxos::{Ballot, Quorum, Votes};
use crate::wire::MembershipMessage;
use selvedge_types::{Backoff, Cx, Duration, Time, ViewVersion};

/// The wait after being outbid doubles this often at most.
const MOST_DOUBLINGS: u32 = 2;

/// The same for the time that a call has without helpers.
const MOST_DOUBLINGS_ALONE: u32 = 4;

/// After being outbid this often, the usual wait has stopped growing and was still too short.
const LONG_CONTEST: u32 = 2 * MOST_DOUBLINGS;

/// The longest that a large roster is given for one phase before another proposer tries.
pub(crate) const LONGEST_GRACE: Duration = Duration::from_secs(60);

impl Lead {
    /// When [`Lead::run`] has something to do, unless votes or requests come first.
    pub fn deadline(&self, pcx: &ProposerCx) -> Time {
        if let Some(fanout) = &self.fanout {
            // The quorum is about to run, so those who have started since are called without the usual rest.
            let has_starters = pcx.pending.arrivals.is_some_and(|it| it.last > fanout.sent_at)
                && pcx.pending.has_most_restarts(pcx.view);
            let soon = fanout.sent_at + pcx.tuning.delegate_timeout + pcx.timeout_slack;
            let is_hastened = has_starters && self.offering_since().is_none();
            return if is_hastened { fanout.retry_at.min(soon) } else { fanout.retry_at };
        }
        let due = match pcx.pending.arrivals {
            _ if !self.planned.is_empty() => Time(0),
            Some(arrivals) if arrivals.is_urgent => Time(0),
            Some(arrivals) => pcx.batch_end(arrivals),
            None => Time::NEVER,
        };
        // Only the first in rank, and only once, may cut into a rival's ballot that is moving.
        let has_rival = pcx.promised > self.ceded
            && pcx.promised.is_some_and(|ballot| ballot.owner != pcx.incarnation);
        let defers = has_rival && (pcx.is_helper || self.losses > 0);
        let quiet = pcx.called_at.filter(|_| defers).map(|at| at + self.grace(pcx));
        // The grace is shorter once a peer is lost, and that may be the rival.
        let not_before = self.not_before.min(self.outbid_at + self.grace(pcx));
        let not_before = if self.outbid_by > self.ceded { not_before } else { Time(0) };
        let due = due.max(not_before).max(pcx.rest_end()).max(quiet.unwrap_or_default());
        let due = due.max(self.pressed_until(pcx));
        // No earlier rank is merely slow if most of the roster has turned to this one.
        let is_chosen = || !pcx.is_helper && pcx.pending.has_most_restarts(pcx.view);
        if due == Time::NEVER
            || pcx.is_first_in_rank
            || !pcx.pending.is_patient(pcx.view)
            || is_chosen()
        {
            return due;
        }
        // A helper is called only after the first rank has had its time.
        let began_proposing = self.proposing_since.filter(|_| !pcx.is_helper);
        let stirred = began_proposing.max(pcx.called_at.filter(|_| has_rival));
        due.max(stirred.unwrap_or_default() + pcx.reserve())
    }

    /// Asks a rival that is being given long whether it still proposes, since its word that it has
    /// stopped may have been lost. Returns when to look again.
    pub fn inquire(&mut self, cx: &mut Cx, pcx: &ProposerCx) -> Time {
        let (due, every) = (self.deadline(pcx), pcx.tuning.stuck_after);
        let is_long = self.fanout.is_none()
            && due != Time::NEVER
            && (due > cx.now + every || self.losses >= LONG_CONTEST);
        let is_rivals = |ballot: &Ballot| ballot.owner != pcx.incarnation;
        let highest = self.outbid_by.max(pcx.promised).filter(is_rivals);
        let Some(ballot) = highest.filter(|_| is_long && highest > self.ceded) else {
            return Time::NEVER;
        };
        if cx.now >= self.inquired_at + every {
            self.inquired_at = cx.now;
            let version = ViewVersion(pcx.view.version().0 + 1);
            if let Some(rival) = pcx.address_of(ballot.owner) {
                MembershipMessage::Deferring { version, ballot }.send(cx, rival);
            }
        }
        self.inquired_at + every
    }

    /// In a long contest a voter may have a slow disk, so a rival gets the time that this peer would
    /// have alone. That lasts only while it says that it still calls, so a dead one gets no more.
    fn pressed_until(&self, pcx: &ProposerCx) -> Time {
        // An operator's order may be what the rival's ballot lacks.
        let waits = self.losses >= LONG_CONTEST && pcx.pending.declared_losses().next().is_none();
        let highest = self.outbid_by.max(pcx.promised).filter(|&it| waits && Some(it) > self.ceded);
        self.pressed.filter(|it| Some(it.0) == highest).map_or(Time(0), |(_, at)| {
            let stirred = self.outbid_at.max(pcx.called_at.unwrap_or_default());
            (stirred + self.time_alone(pcx.tuning)).min(at + self.grace(pcx))
        })
    }

    /// Takes a voter's word on its disk.
    pub fn on_slow_voter(&mut self, vote_time: Duration) {
        self.slowest_vote = self.slowest_vote.max(vote_time.min(LONGEST_GRACE / 2));
    }

    /// What such voters are given. Most quorums don't need them, so that waits until ballots have failed.
    pub fn slow_vote_time(&self) -> Duration {
        if self.losses + self.withdrawals > 1 { self.slowest_vote } else { Duration::ZERO }
    }

    /// How long one phase of a rival's ballot may take.
    pub(super) fn grace(&self, pcx: &ProposerCx) -> Duration {
        let Tuning { timeout, delegate_timeout, .. } = *pcx.tuning;
        let usual = Backoff::new(timeout + delegate_timeout, MOST_DOUBLINGS).wait(self.losses / 2)
            + 2 * pcx.vote_time
            + pcx.timeout_slack;
        // Thousands of overloaded voters may need any time, so it grows with the contest.
        if pcx.contested_for > usual && pcx.pending.is_patient(pcx.view) {
            pcx.contested_for.min(LONGEST_GRACE)
        } else {
            usual
        }
    }

    /// How long a call is left alone before helpers may outbid it. If they have done so in vain, a
    /// voter may have a slow disk, and each new ballot would only make that begin again.
    pub fn time_alone(&self, tuning: &Tuning) -> Duration {
        Backoff::new(tuning.stuck_after, MOST_DOUBLINGS_ALONE).wait(self.losses)
    }

    /// Whether the votes still to come would let more of the joiners in.
    pub(super) fn awaits_room(&self, now: Time, pcx: &ProposerCx) -> bool {
        let alive = self.votes().map_or(0, Votes::count);
        let room = room_for_joiners(pcx.view, alive);
        // A restarted member matters more, and a long wait would let its duplicate check lapse.
        let may_linger = room == 0 && !pcx.pending.has_restarts();
        let limit = if may_linger { pcx.tuning.stuck_after } else { pcx.tuning.delegate_timeout };
        alive < pcx.view.up_count()
            && room < self.joiners
            && now - self.called_at < limit
            && pcx.pending.arrivals.is_none_or(|arrivals| !arrivals.is_urgent)
    }

    /// Whether only an order makes the votes enough, and a duplicate check would keep a restarted
    /// peer out of its view. The order ends with that view, so the next would wait again.
    pub(super) fn awaits_checks(&self, now: Time, pcx: &ProposerCx, quorum: Quorum) -> bool {
        let mut displaced = pcx.pending.for_views().filter_map(|it| it.request.displaced(pcx.view));
        self.votes().is_some_and(|votes| !quorum.with_named(&[]).is_met(votes))
            && displaced.any(|listed| !pcx.duplicate_checks.has_ended(now, listed, pcx.tuning))
    }

    /// Whether a large fabric is starting as a whole, and more of its peers keep asking to be
    /// admitted. Those left out would each cost their fellow holders a round of anti-entropy and a
    /// handback.
    pub(super) fn awaits_starters(&self, now: Time, pcx: &ProposerCx) -> bool {
        let ProposerCx { view, pending, .. } = pcx;
        let absent = view.roster_len() - view.up_count();
        absent > view.up_count()
            && pending.arrivals.is_some_and(|arrivals| now - arrivals.last < pcx.reserve() / 4)
            && now - self.called_at < pcx.reserve() * 2
            && pending.is_patient(view)
            && pending.for_views().count() < absent
    }
}
