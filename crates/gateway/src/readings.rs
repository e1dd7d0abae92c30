//! Shows by the catalogs' clocks that this machine has not stood still.
//!
//! A confirmation of the view shows that too, but every peer must answer it, so a peer gets only about
//! four a second. **If a catalog has counted hardly more time since a confirmed reading than this
//! machine has, none is missing here.**

use crate::connections::lock;
use selvedge_dataset::Basis;
use selvedge_types::{Duration, Incarnation, RoleId};
use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Instant;

/// What the two counts may differ by, for the way there and back. No peer is missed so soon.
const SLACK: Duration = Duration::from_millis(500);
/// Over a longer time, clocks that run apart could hide a standstill.
const OLDEST: Duration = Duration::from_secs(8);

/// A catalog's answer, and when it was asked for and came.
#[derive(Clone, Copy)]
pub struct Reading {
    pub basis: Basis,
    pub asked: Instant,
    pub came: Instant,
    /// The clock of the request's stamp.
    pub clock: Incarnation,
}

/// Each catalog's last reading after which a confirmation has found that clock unchanged.
#[derive(Default)]
pub struct Readings(Mutex<BTreeMap<RoleId, Reading>>);

impl Readings {
    /// Whether no standstill can have come before `now` that has not changed the clock's id.
    pub fn vouch_for(&self, catalog: &RoleId, now: &Reading) -> bool {
        lock(&self.0).get(catalog).is_some_and(|then| {
            let here = now.asked.saturating_duration_since(then.came);
            let there = now.basis.ms_since(&then.basis).map(Duration::from_millis);
            then.clock == now.clock && here < OLDEST && there.is_some_and(|it| it < here + SLACK)
        })
    }

    pub fn note_confirmed(&self, catalog: RoleId, reading: Reading) {
        lock(&self.0).insert(catalog, reading);
    }
}

#[test]
fn a_reading_vouches_only_while_the_catalog_has_counted_no_more_time() {
    use selvedge_types::Generation;
    let (readings, began) = (Readings::default(), Instant::now());
    let catalog = selvedge_dataset::Catalog::at(0).free_now().into_invocation().unwrap().role;
    let at = |here, steady, wall_ms| {
        let steady = (Generation::default(), steady);
        let basis = Basis { revision: 0, steady, wall_ms, age_ms: 0, edited_since: None };
        let asked = began + Duration::from_millis(here);
        Reading { basis, asked, came: asked + Duration::from_millis(100), clock: Incarnation(1) }
    };
    let calm = at(3000, 3000, 3000);
    assert!(!readings.vouch_for(&catalog, &calm));
    readings.note_confirmed(catalog.clone(), at(0, 0, 0));
    assert!(readings.vouch_for(&catalog, &calm));
    let mut moved = calm;
    moved.basis.steady.0 = Generation(1);
    let (frozen, slept, old) = (at(3000, 4000, 3000), at(3000, 3000, 4000), at(9000, 9000, 9000));
    for doubtful in [frozen, slept, old, moved, Reading { clock: Incarnation(2), ..calm }] {
        assert!(!readings.vouch_for(&catalog, &doubtful));
    }
}
