//! What a caller has learnt of the stamps that roles take.
//!
//! A call can get a new stamp only while none of its tries may have run. So to outlast a failover,
//! its first try must carry one that is not too old, however wrong a clock is or was.

use alloc::collections::BTreeMap;
use selvedge_types::{Cx, PeerId, RoleId, Time};

const MOST_ROLES: usize = 4096;
/// A role that is less far ahead remembers a call for long enough. None is further than 70 years.
const LEADS_MS: core::ops::Range<u64> = 1000..1 << 41;

/// A time that the caller was told. It goes on by the steady clock.
#[derive(Clone, Copy, Debug)]
struct Told(u64, Time);

impl Told {
    fn at(self, now: Time) -> u64 {
        self.0.saturating_add((now - self.1).as_millis() as u64)
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Stamps {
    /// The wall clocks of the last two owners that refused a stamp. One alone may be wrong.
    clocks: [Option<(PeerId, Told)>; 2],
    roles: BTreeMap<RoleId, Told>,
}

impl Stamps {
    /// The stamp for a new call to `role`.
    pub fn next(&self, cx: &Cx, role: &RoleId) -> u64 {
        let [one, other] = self.clocks.map(|it| it.map_or(0, |(_, told)| told.at(cx.now)));
        cx.wall_ms.max(one.min(other)).max(self.roles.get(role).map_or(0, |it| it.at(cx.now)))
    }

    /// The role's `owner`, whose clock shows `wall_ms`, wants stamps of about `present`.
    pub fn learn(&mut self, cx: &Cx, role: &RoleId, owner: PeerId, present: u64, wall_ms: u64) {
        if present.max(wall_ms).saturating_sub(cx.wall_ms) >= LEADS_MS.end {
            return;
        }
        if self.clocks[0].is_some_and(|(last, _)| last != owner) {
            self.clocks.swap(0, 1);
        }
        self.clocks[0] = Some((owner, Told(wall_ms, cx.now)));
        if LEADS_MS.contains(&present.saturating_sub(self.next(cx, role))) {
            if self.roles.len() == MOST_ROLES {
                self.roles.pop_first();
            }
            self.roles.insert(role.clone(), Told(present, cx.now));
        }
    }
}
