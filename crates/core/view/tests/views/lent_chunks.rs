//! Whom a takedown waits for, as it looks for calls that have its bytes.

use crate::fabric::{Fabric, founded, role};
use futures_util::FutureExt;
use selvedge_types::file::Lent;
use selvedge_types::operation::{Done, Operation};
use selvedge_types::{Hash, PeerId, TrustLevel};
use selvedge_view::Edit;
use std::sync::Arc;

/// Three peers hold every slot, and the last `old` of them run a build from before rules 3.
fn mixed(old: u32) -> Fabric {
    let mut fabric = Fabric::new(3, 3, 4);
    fabric.view = Arc::new(founded(3, 3, 4).under_rules(2));
    let admissions = (0..3).map(|number| {
        let mut admission = fabric.admission(number, TrustLevel::Doubted);
        if let Edit::Admit { rules, .. } = &mut admission
            && number + old >= 3
        {
            *rules = 2;
        }
        admission
    });
    assert_eq!(fabric.decide(admissions.collect()), 3);
    fabric
}

/// How many calls it finds if each peer that answers names its own. `None` if it waits.
fn found(fabric: &Fabric, silent: &[u32]) -> Option<usize> {
    let execute = async |operation| {
        let Operation::Inspect { peer: PeerId(peer), .. } = operation else { unreachable!() };
        if silent.contains(&peer) {
            std::future::pending::<()>().await;
        }
        let lent = Lent::from([(Hash::default(), role(peer))]);
        Ok(Done::Report(serde_json::to_vec(&lent).unwrap().into()))
    };
    fabric.view.find_lent(execute).now_or_never().map(|lent| lent.len())
}

#[test]
fn a_takedown_hears_two_holders_and_waits_for_no_single_one_even_beside_older_builds() {
    assert_eq!(found(&mixed(0), &[0, 1]), None);
    for silent in 0..3 {
        let found = [0, 1, 2].map(|old| found(&mixed(old), &[silent]));
        assert_eq!(found, [Some(2), Some(1), Some(0)]);
    }
}
