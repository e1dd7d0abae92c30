//! What a proposer waits for: a batch, a rival's ballot, or more votes and asks.

use super::compose::room_for_joiners;
use super::{Lead, Office};
use crate::Tuning;
use crate::paxos::Votes;
use selvedge_types::{Backoff, Duration, Time};

/// The wait after being outbid doubles this often at most.
const MOST_DOUBLINGS: u32 = 2;

/// The longest that a large roster is given for one phase before another proposer tries.
pub(crate) const LONGEST_GRACE: Duration = Duration::from_secs(60);

/// The most that a slow disk adds to the time that a rival is given.
const LONGEST_DISK_GRACE: Duration = Duration::from_secs(16);

impl Lead {
    /// When [`Lead::run`] has something to do, unless votes or asks come first.
    pub fn deadline(&self, office: &Office) -> Time {
        if let Some(fanout) = &self.fanout {
            return fanout.retry_at;
        }
        let due = match office.desk.arrivals {
            _ if !self.planned.is_empty() => Time(0),
            Some(arrivals) if arrivals.is_urgent => Time(0),
            Some(arrivals) => office.batch_end(arrivals),
            None => Time::NEVER,
        };
        // Only the first in rank, and only once, may cut into a rival's ballot that is moving.
        let has_rival = office.promised > self.ceded
            && office.promised.is_some_and(|ballot| ballot.owner != office.incarnation);
        let defers = has_rival && (office.is_helper || self.losses > 0);
        let quiet = office.called_at.filter(|_| defers).map(|at| at + self.grace(office));
        let due = due.max(self.not_before).max(office.rest_end()).max(quiet.unwrap_or_default());
        if due == Time::NEVER || office.is_first_in_rank || !office.desk.is_patient(office.view) {
            return due;
        }
        // A helper is called only after the first rank has had its time.
        let took_office = self.in_office_since.filter(|_| !office.is_helper);
        let stirred = took_office.max(office.called_at.filter(|_| has_rival));
        due.max(stirred.unwrap_or_default() + office.reserve())
    }

    /// How long one phase of a rival's ballot may take.
    pub(super) fn grace(&self, office: &Office) -> Duration {
        let Tuning { patience, delegate_patience, .. } = *office.tuning;
        // A vote may wait for one write and then need its own, and the other disks may be as slow.
        let voting = (office.disk_time * 4).min(LONGEST_DISK_GRACE);
        let usual = Backoff::new(patience + delegate_patience, MOST_DOUBLINGS)
            .wait(self.losses / 2)
            + voting
            + office.timeout_slack;
        // Thousands of overloaded voters may need any time, so it grows with the contest.
        if office.contested_for > usual && office.desk.is_patient(office.view) {
            office.contested_for.min(LONGEST_GRACE)
        } else {
            usual
        }
    }

    /// Whether the votes still to come would let more of the joiners in.
    pub(super) fn awaits_room(&self, now: Time, office: &Office) -> bool {
        let alive = self.votes().map_or(0, Votes::count);
        let room = room_for_joiners(office.view, alive);
        // A restarted member matters more, and a long wait would let its roll call lapse.
        let may_linger = room == 0 && !office.desk.has_restarts();
        let limit =
            if may_linger { office.tuning.stuck_after } else { office.tuning.delegate_patience };
        alive < office.view.up_count()
            && room < self.joiners
            && now - self.called_at < limit
            && office.desk.arrivals.is_none_or(|arrivals| !arrivals.is_urgent)
    }

    /// Whether a large fabric is starting as a whole, and more of its peers keep asking to be
    /// admitted. Those left out would each cost their fellow holders a levelling and a handback.
    pub(super) fn awaits_starters(&self, now: Time, office: &Office) -> bool {
        let Office { view, desk, .. } = office;
        let absent = view.roster_len() - view.up_count();
        absent > view.up_count()
            && desk.arrivals.is_some_and(|arrivals| now - arrivals.last < office.reserve() / 4)
            && now - self.called_at < office.reserve() * 2
            && desk.is_patient(view)
            && desk.for_views().count() < absent
    }
}
