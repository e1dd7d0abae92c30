//! The peer's part of a list of the fabric's roles.

use crate::data_plane::DataPlane;
use core::ops::Bound;
use selvedge_capture::Page;
use selvedge_holder::local_store::LocalStore;
use selvedge_role::Lifecycle;
use selvedge_role::listing::{Copies, Copy, Listed, is_gone};
use selvedge_types::operation::{HistoryCursor, Topic};
use selvedge_types::{Pos, RoleId, SmolStr, TrustLevel};

/// A list does without a holder that is down, so the slot's others must be known to have kept what they had.
pub fn may_answer(store: &LocalStore) -> bool {
    !store.slots.iter().any(|(_, slot)| {
        let is_holder = || store.me().is_some_and(|me| slot.config.holders.contains(&me));
        slot.trust_level != TrustLevel::Trusted && slot.has_loss() && is_holder()
    })
}

/// Its first copies of `kind` after the role `after`.
pub fn page(plane: &DataPlane, kind: Option<&str>, after: Option<&RoleId>) -> Copies {
    // No name sorts before a space.
    let first = kind.and_then(|kind| RoleId::new(kind, ' ').ok());
    let start = match (&first, after) {
        (Some(first), _) if Some(first) > after => Bound::Included(first),
        (_, Some(after)) => Bound::Excluded(after),
        _ => Bound::Unbounded,
    };
    let roles = plane.store.replicas.roles_from(start);
    let roles = roles.take_while(|role| kind.is_none_or(|kind| role.kind() == kind));
    copies(plane, roles)
}

/// Its first copies of `roles`, which are at hand.
pub fn copies<'a>(
    DataPlane { store, owners, .. }: &DataPlane,
    roles: impl Iterator<Item = &'a RoleId>,
) -> Copies {
    let copy = |role: &RoleId| {
        let log = &store.replicas.get(role)?.log;
        let (last, lifecycle) = (log.last(), Lifecycle::of(&log.state()));
        let parked = selvedge_role::parked_calls(&log.state());
        let listed = Listed {
            role: role.clone(),
            generation: last.generation,
            state_bytes: log.state_bytes(),
            suspended: lifecycle.is_suspended(),
            set_aside: lifecycle.set_aside().iter().cloned().collect(),
            waiting: selvedge_role::waiting_messages(&log.state()),
            undelivered: owners.undelivered(role),
            unmigrated: selvedge_role::failed_migration(&log.state()),
            parked,
            parked_because: owners.why_parked(role).filter(|_| parked > 0).map(Into::into),
        };
        let is_gone = last.index == 0 || is_gone(&log.state());
        Some(Copy { listed, index: last.index, is_gone })
    };
    let copies = roles.take(Topic::MAX_ROLES).filter_map(copy).collect();
    Copies { copies, omits_deleted: store.replicas.shelved() > 0 }
}

/// What `cursor` asks of a role's history.
pub fn history(
    DataPlane { store, owners, .. }: &DataPlane,
    build: SmolStr,
    cursor: &HistoryCursor,
) -> Page {
    let found = store.replicas.history(&store.view, cursor);
    let withheld = found.as_ref().err().cloned();
    let (part, closed) = found.unwrap_or_default();
    let committed =
        owners.acting(&cursor.role).map(|(generation, index)| Pos { generation, index });
    let (tuning, last) = (owners.registry().tuning(), store.replicas.last_of(&cursor.role));
    let state_bytes = store.replicas.get(&cursor.role).map_or(0, |it| it.log.state_bytes());
    Page { build, tuning, last, state_bytes, committed, withheld, closed, part }
}
