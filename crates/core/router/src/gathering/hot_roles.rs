//! A caller's record of the roles that it sends to gatherers.

use super::choice::{Chooser, Pair, choose};
use selvedge_types::{Duration, RoleId, SiteId, SlotConfig, Table, Time, ViewVersion};
use selvedge_view::View;

/// A role is hot once this many of a caller's requests have found its holders overloaded.
const STREAK: u8 = 3;
/// It stays so for this long after the last sign of that.
const MEMORY: Duration = Duration::from_secs(2);
/// Or for this long after a gatherer has denied it, since the holders may not have noticed yet.
const BENEFIT_OF_DOUBT: Duration = Duration::from_millis(300);
/// Requests further apart than this are not counted together.
const STREAK_INTERVAL: Duration = Duration::from_secs(1);
/// The gatherers are chosen again this often, as the caller learns how far away they are.
const CHOICE_LIFE: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
struct Role {
    streak: u8,
    /// The newest operation in the streak, and when it was counted.
    newest: (u64, Time),
    hot_until: Time,
    gatherers: Pair,
    /// The view in which they were chosen, and until when that stands.
    chosen: (ViewVersion, Time),
}

#[derive(Clone, Debug, Default)]
pub struct HotRoles {
    roles: Table<RoleId, Role>,
    next_sweep: Time,
    /// Drawn by each caller, so that they choose different gatherers.
    pub salt: u64,
}

impl HotRoles {
    /// Notes that operation `id` has found the role's holders overloaded.
    pub fn on_overload(&mut self, now: Time, role: &RoleId, id: u64) {
        let record = self.roles.entry(role.clone()).or_default();
        let (newest, at) = record.newest;
        if id > newest {
            record.streak =
                if now - at < STREAK_INTERVAL { record.streak.saturating_add(1) } else { 1 };
            record.newest = (id, now);
            if record.streak >= STREAK {
                record.hot_until = now + MEMORY;
            }
        }
    }

    /// A gatherer has said whether the role's holders need it.
    pub fn on_word(&mut self, now: Time, role: &RoleId, is_hot: bool) {
        if let Some(Role { hot_until, .. }) = self.roles.get_mut(role) {
            *hot_until =
                if is_hot { now + MEMORY } else { (*hot_until).min(now + BENEFIT_OF_DOUBT) };
        }
    }

    pub fn is_hot(&mut self, now: Time, role: &RoleId) -> bool {
        if self.roles.is_empty() {
            return false;
        }
        if now >= self.next_sweep {
            self.next_sweep = now + MEMORY;
            self.roles.retain(|_, it| now < it.hot_until.max(it.newest.1 + STREAK_INTERVAL));
        }
        self.roles.get(role).is_some_and(|record| now < record.hot_until)
    }

    /// The gatherers of a role that is hot.
    pub fn gatherers(
        &mut self,
        now: Time,
        view: &View,
        role: &RoleId,
        config: &SlotConfig,
        chooser: Chooser<impl Fn(SiteId) -> Option<Duration>>,
    ) -> Pair {
        let Some(record) = self.roles.get_mut(role) else { return Pair::new() };
        if record.chosen.0 != view.version() || now >= record.chosen.1 {
            record.gatherers = choose(view, role, config, self.salt, chooser);
            record.chosen = (view.version(), now + CHOICE_LIFE);
        }
        record.gatherers.clone()
    }
}
