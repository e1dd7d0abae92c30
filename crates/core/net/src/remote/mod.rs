//! One verdict on each remote. `journal/decisions/network/one-verdict.md` has the arguments.
//!
//! An answer that is late because a host is busy says nothing of the path, and a probe, a search or a
//! dial would only make the next one later. So lateness is judged here alone, by two thresholds:
//! [`BUSY`] and [`LATE`].

mod dials;
mod silence;
mod starting;

pub(crate) use dials::Dials;
use selvedge_types::net::{LATE, Sender};
use selvedge_types::spans::{MEMORY, RECENT, STALLED};
use selvedge_types::{Cx, Duration, PeerId, SiteId, Table, Time};
use selvedge_view::View;
pub(crate) use silence::{Advice, Ended, Scout, Silence};
pub use starting::SlowStart;

/// A host that keeps frames waiting this long has a queue that matters, since an operation meets several.
pub const BUSY: Duration = Duration::from_millis(15);
/// This process's own delay fades over this long, so that work which it has put off returns by degrees.
const OWN_FADES: Duration = Duration::from_secs(4);

/// For how long after a silence or a start all hosts may be opening links and catching up.
const RUSH: Duration = RECENT.saturating_mul(4);

/// An exchange waits at both ends, and one wait can be twice the mean.
const QUEUES_IN_AN_EXCHANGE: u32 = 4;
/// Work that can wait still gets a turn this often, so that copies are restored under any load.
const LONGEST_REST: Duration = Duration::from_secs(2);
/// All members together remind a late peer of one kind of upkeep this often.
const REMINDERS_APART: Duration = Duration::from_millis(100);
/// However large the roster, a peer has only some hundred fellows.
const MOST_REMINDERS: usize = 200;

/// How far apart one member's reminders to a late peer are.
pub fn upkeep_spacing(view: &View) -> Duration {
    REMINDERS_APART * view.roster_len().min(MOST_REMINDERS) as u32
}

/// Why an exchange with a member may be late.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It should not be, so silence counts against the path.
    Sound,
    /// The host at either end is late, or its site is coming back. That may lengthen a wait or
    /// choose another holder, but is no reason for another way.
    HostLate,
    /// A thin line at either end is full.
    LineFull,
}

#[derive(Clone, Copy, Default)]
struct Reading {
    delay: Duration,
    at: Time,
}

impl Reading {
    fn faded(&self, now: Time, over: Duration) -> Duration {
        self.delay * over.saturating_sub(now - self.at).as_millis() as u32 / over.as_millis() as u32
    }
}

/// What is known of the [delay](Sender::delay) of this machine and of others.
#[derive(Clone, Default)]
pub struct Remotes {
    /// Whether the fabric is so large that some host on a frame's way is always late, if any is.
    pub(crate) is_large: bool,
    /// Whether it is so large that one host's queue speaks for the others.
    pub(crate) are_hosts_alike: bool,
    /// This peer's site.
    home: Option<SiteId>,
    own: Reading,
    /// How late answers are in general. It shows queues that lie before the kernel's stamps.
    common: Reading,
    /// Of each peer whose last frame had any.
    peers: Table<PeerId, Reading>,
    /// The same for the last frame from each site. Its other peers may share that one's host or line.
    sites: Table<SiteId, Reading>,
    pub(crate) starting: SlowStart,
    /// Until when hosts in general count as short of CPU.
    pub(crate) busy_until: Time,
    /// Until when they are expected to be, though no frame has shown it.
    rush_until: Time,
}

impl Remotes {
    /// Takes the size of the fabric, and the site of this process if it is a member.
    pub(crate) fn on_view(&mut self, cx: &Cx, view: &View, home: Option<SiteId>) {
        self.is_large = view.roster_len() > cx.probe.scale.thrifty_searches;
        self.are_hosts_alike = view.roster_len() > cx.probe.scale.patient;
        self.home = home;
    }

    /// Notes this process's own delay as it takes a frame.
    pub(crate) fn on_frame(&mut self, now: Time, own: Sender) {
        self.on_queue(now, own.delay());
        if own.delay_ms > 0 && own.delay() > self.own(now) {
            self.own = Reading { delay: own.delay(), at: now };
        }
    }

    /// Notes a member's frame.
    pub(crate) fn heard(&mut self, now: Time, view: &View, sender: Sender) {
        let Some(peer) = sender.peer.filter(|_| sender.delay_ms > 0 || !self.peers.is_empty())
        else {
            return;
        };
        let Some(member) = view.member(peer) else { return };
        if sender.delay_ms > 0 {
            let reading = Reading { delay: sender.delay(), at: now };
            self.peers.insert(peer, reading);
            self.sites.insert(member.site, reading);
        } else {
            self.peers.remove(&peer);
            self.sites.remove(&member.site);
        }
        // Late answers alone may be a full line's.
        if self.is_lateness_common(now) {
            self.on_queue(now, sender.delay());
        }
    }

    /// A host has kept a packet waiting so long. If it is short of CPU, so are others like it.
    pub(crate) fn on_queue(&mut self, now: Time, wait: Duration) {
        if self.are_hosts_alike && wait >= BUSY {
            self.busy_until = now + MEMORY;
        }
    }

    /// A silence has ended, or this peer has started.
    pub(crate) fn expect_rush(&mut self, now: Time) {
        self.rush_until = now + RUSH * self.is_large.into();
    }

    /// Whether that was lately.
    pub(crate) fn is_rush(&self, now: Time) -> bool {
        now < self.rush_until
    }

    /// Whether lateness and loss are put down to hosts. A trunk would cost those three times as much.
    pub(crate) fn are_hosts_busy(&self, now: Time) -> bool {
        now < self.busy_until
    }

    /// Answers from all peers have lately been this late on average.
    pub(crate) fn on_lateness(&mut self, now: Time, lateness: Duration) {
        self.common = Reading { delay: lateness, at: now };
    }

    /// Whether that makes one more late answer no news.
    pub(crate) fn is_lateness_common(&self, now: Time) -> bool {
        self.common.faded(now, OWN_FADES) > LATE
    }

    /// This process's recent delay.
    pub fn own(&self, now: Time) -> Duration {
        self.own.faded(now, OWN_FADES)
    }

    /// The delay of the later end of an exchange with `peer`.
    pub fn delay(&self, now: Time, view: &View, peer: PeerId) -> Duration {
        let site = view.member(peer).map(|it| it.site);
        // A site that comes back makes its hosts late before any frame can show that. It ceases to
        // count so for one remote after another, or all that was put off would come at once.
        let is_spared = |site| self.starting.spares(now, site, peer.0.into());
        let is_starting = self.is_large && [site, self.home].into_iter().flatten().any(is_spared);
        let least = self.own(now).max(2 * LATE * is_starting.into());
        let site = site.and_then(|site| self.sites.get(&site));
        let others = self.peers.get(&peer).into_iter().chain(site);
        others.map(|it| it.faded(now, MEMORY)).fold(least, Duration::max)
    }

    /// What the hosts may add to an exchange with `peer`.
    pub(crate) fn queues(&self, now: Time, view: &View, peer: PeerId) -> Duration {
        QUEUES_IN_AN_EXCHANGE * self.delay(now, view, peer).max(2 * LATE * self.is_rush(now).into())
    }

    /// The same for any exchange of a process at this `site`.
    pub(crate) fn queues_at_home(&self, now: Time, site: Option<SiteId>) -> Duration {
        let site = site.and_then(|site| self.sites.get(&site));
        let delay = site.map_or(Duration::ZERO, |it| it.faded(now, OWN_FADES)).max(self.own(now));
        (QUEUES_IN_AN_EXCHANGE * delay).min(STALLED)
    }

    /// Judges an exchange with `peer`.
    pub fn verdict(&self, cx: &Cx, view: &View, peer: PeerId) -> Verdict {
        let delay = self.delay(cx.now, view, peer);
        let is_thin =
            || cx.sender.peer.into_iter().chain([peer]).any(|it| view.speed(it).is_thin());
        // A full line that is only a little thin adds few milliseconds to the delay.
        if delay > LATE / 8 && is_thin() {
            Verdict::LineFull
        } else if delay > LATE || self.is_lateness_common(cx.now) || self.is_rush(cx.now) {
            Verdict::HostLate
        } else {
            Verdict::Sound
        }
    }

    /// Whether no link to or round `peer` should be opened on a mere doubt. In a large roster, the
    /// handshakes would keep a late host late. In any roster, they would keep a thin line full.
    pub(crate) fn spares(&self, cx: &Cx, view: &View, peer: PeerId) -> bool {
        match self.verdict(cx, view, peer) {
            Verdict::Sound => false,
            Verdict::HostLate => self.is_large,
            Verdict::LineFull => true,
        }
    }

    /// Whether either end of an exchange with `peer` has itself said that it is late.
    pub fn is_late(&self, now: Time, view: &View, peer: PeerId) -> bool {
        self.delay(now, view, peer) > LATE
    }

    /// How long background work must rest after an exchange with `peer`.
    pub fn rest(&self, now: Time, view: &View, peer: PeerId) -> Duration {
        rest(self.delay(now, view, peer))
    }
}

/// The time between two turns of work that nobody waits for, at this `delay`. It is next to nothing
/// on a prompt host, and eight delays on a late one.
pub fn rest(delay: Duration) -> Duration {
    (delay * 8).mul_f32(delay.div_duration_f32(LATE).min(1.0)).min(LONGEST_REST)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Time {
        Time(0) + Duration::from_millis(ms)
    }

    #[test]
    fn work_that_can_wait_rests_longer_the_later_the_host() {
        let rests = [0, 5, 50, 100, 5000].map(|ms| rest(Duration::from_millis(ms)).as_secs_f32());
        assert_eq!(rests.map(|it| (1000.0 * it).round() as u32), [0, 4, 400, 800, 2000]);
    }

    #[test]
    fn lateness_that_no_answer_renews_stops_excusing_silence() {
        let mut remotes = Remotes::default();
        remotes.on_lateness(at(0), 100 * LATE);
        assert!(remotes.is_lateness_common(at(1000)) && !remotes.is_lateness_common(at(4000)));
    }
}
