//! The time after much of a large fabric has started at once.
//!
//! Every link is new then, and on shared processors their handshakes can take seconds. Each peer
//! sleeps most of that time and is woken promptly, so its own timers don't show the overload. A
//! hedge opens more links, and a conviction makes a view. So until the fabric has answered steadily
//! for a while, timeouts grow with the time that has passed. Prompt answers bound that, since those
//! who are silent then are more likely dead.

use selvedge_types::{Duration, PeerId, Time};
use selvedge_view::View;

/// For each member, the first slack, and how long all must go well for the startup grace to be
/// over.
const FIRST_PER_MEMBER: Duration = Duration::from_micros(100);
const CALM_PER_MEMBER: Duration = Duration::from_millis(1);
/// The slack is at most this many times the delay of the slowest answer.
const ANSWERS: u32 = 3;
const MOST_PER_MEMBER: Duration = Duration::from_millis(2);
const MOST: Duration = Duration::from_secs(4);
/// Trouble that lasts longer has another cause.
const LONGEST: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
pub(crate) struct StartupGrace {
    began: Time,
    troubled: Time,
    members: u32,
    slowest: Option<Duration>,
}

impl StartupGrace {
    /// There is one if over a quarter of the roster came up with `me`, or since.
    pub fn on_admission(now: Time, view: &View, me: PeerId) -> Option<StartupGrace> {
        let since = view.member(me)?.since;
        let company = view.members().filter(|(_, other)| other.is_up() && other.since >= since);
        let members = view.roster_len() as u32;
        let startup_grace = StartupGrace { began: now, troubled: now, members, slowest: None };
        (company.count() * 4 > view.roster_len()).then_some(startup_grace)
    }

    /// The startup grace as it is `now`, unless it is over. `is_well` if the peer has a proof of
    /// majority contact and hears all its neighbours.
    pub fn advance(self, now: Time, is_well: bool) -> Option<StartupGrace> {
        let (troubled, age) = (if is_well { self.troubled } else { now }, now - self.began);
        let lasts = now - troubled < CALM_PER_MEMBER * self.members && age < LONGEST;
        lasts.then_some(StartupGrace { troubled, ..self })
    }

    pub fn on_answer(&mut self, delay: Duration) {
        self.slowest = self.slowest.max(Some(delay));
    }

    pub fn timeout_slack(&self) -> Duration {
        let grown = (FIRST_PER_MEMBER * self.members).max(self.troubled - self.began);
        let most = (MOST_PER_MEMBER * self.members).min(MOST);
        grown.min(most).min(self.slowest.map_or(MOST, |slowest| slowest * ANSWERS))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Time {
        Time(0) + Duration::from_secs(seconds)
    }

    #[test]
    fn the_slack_follows_the_trouble_and_ends_with_it() {
        let startup_grace =
            StartupGrace { began: at(0), troubled: at(0), members: 4000, slowest: None };
        let mut startup_grace = startup_grace.advance(at(2), false).unwrap();
        assert_eq!(startup_grace.timeout_slack(), Duration::from_secs(2));
        startup_grace = startup_grace.advance(at(10), false).unwrap();
        assert_eq!(startup_grace.timeout_slack(), MOST);
        startup_grace.on_answer(Duration::from_millis(100));
        assert_eq!(startup_grace.timeout_slack(), Duration::from_millis(300));
        assert!(startup_grace.advance(at(13), true).is_some());
        assert!(startup_grace.advance(at(14), true).is_none());
        assert!(startup_grace.advance(at(60), false).is_none());
    }
}
