//! A caller's record of the roles that it sends to gatherers.

use super::choice::{Chooser, Pair, choose};
use selvedge_types::request::Heat;
use selvedge_types::{Cx, Duration, RoleId, SiteId, SlotConfig, Table, Time, ViewVersion};
use selvedge_view::View;

/// Word of a role's heat holds for one to one and a half times this, so that callers who hear no
/// more don't all turn to the owner at once.
pub(super) const HEAT_LIFE: Duration = Duration::from_secs(50);
/// The gatherers are chosen again this often, as the caller learns how far away they are.
const CHOICE_LIFE: Duration = Duration::from_secs(2);
const MOST_ROLES: usize = 4096;

#[derive(Clone, Debug)]
struct Role {
    heat: Heat,
    until: Time,
    gatherers: Pair,
    /// The view in which they were chosen, and until when that stands.
    chosen: (ViewVersion, Time),
}

#[derive(Clone, Debug, Default)]
pub struct HotRoles {
    /// By their points.
    roles: Table<u64, Role>,
    /// Drawn by each caller, so that they choose different gatherers.
    pub salt: u64,
}

impl HotRoles {
    /// Takes an owner's word.
    pub fn on_heat(&mut self, cx: &mut Cx, heat: Heat) {
        self.roles.retain(|&role, it| cx.now < it.until && role != heat.role);
        if heat.is_hot() && self.roles.len() < MOST_ROLES {
            let until = cx.now + cx.rng.between(HEAT_LIFE, HEAT_LIFE * 3 / 2);
            let (gatherers, chosen) = Default::default();
            self.roles.insert(heat.role, Role { heat, until, gatherers, chosen });
        }
    }

    /// The role's heat, if it is hot.
    pub fn heat(&self, now: Time, role: &RoleId) -> Option<Heat> {
        if self.roles.is_empty() {
            return None;
        }
        self.roles.get(&role.point()).filter(|it| now < it.until).map(|it| it.heat)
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
        let Some(record) = self.roles.get_mut(&role.point()) else { return Pair::new() };
        if record.chosen.0 != view.version() || now >= record.chosen.1 {
            record.gatherers = choose(view, config, record.heat, self.salt, chooser);
            record.chosen = (view.version(), now + CHOICE_LIFE);
        }
        record.gatherers.clone()
    }
}
