//! The time after much of a large fabric has started at once.
//!
//! Every link is new then, and on shared processors their handshakes can take seconds. Each peer
//! sleeps most of that time and is woken promptly, so its own timers don't show the overload. A
//! hedge opens more links, and a verdict makes a view. So until the fabric has answered steadily
//! for a while, timeouts grow with the time that has passed.

use selvedge_types::{Duration, PeerId, Time};
use selvedge_view::View;

/// For each member, the first allowance, and how long all must go well for the rush to be over.
const FIRST_PER_MEMBER: Duration = Duration::from_micros(100);
const CALM_PER_MEMBER: Duration = Duration::from_millis(1);
const MOST: Duration = Duration::from_secs(4);
/// Trouble that lasts longer has another cause.
const LONGEST: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
pub(crate) struct Rush {
    began: Time,
    troubled: Time,
    members: u32,
    pub allowance: Duration,
}

impl Rush {
    /// There is one if over a quarter of the roster came up with `me`, or since.
    pub fn on_admission(now: Time, view: &View, me: PeerId) -> Option<Rush> {
        let since = view.member(me)?.since;
        let company = view.members().filter(|(_, other)| other.is_up() && other.since >= since);
        let members = view.roster_len() as u32;
        let allowance = (FIRST_PER_MEMBER * members).min(MOST);
        let rush = Rush { began: now, troubled: now, members, allowance };
        (company.count() * 4 > view.roster_len()).then_some(rush)
    }

    /// The rush as it is `now`, unless it is over. `is_well` if the peer has a proof of majority
    /// contact and hears all its neighbours.
    pub fn advance(self, now: Time, is_well: bool) -> Option<Rush> {
        let (troubled, age) = (if is_well { self.troubled } else { now }, now - self.began);
        let allowance = self.allowance.max(troubled - self.began).min(MOST);
        let lasts = now - troubled < CALM_PER_MEMBER * self.members && age < LONGEST;
        lasts.then_some(Rush { troubled, allowance, ..self })
    }
}
