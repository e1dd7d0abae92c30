//! A peer joins a fabric that roles have filled.

use super::{FOUNDERS, Fabric, Full, Operation, list};
use selvedge_types::RoleId;
use selvedge_types::operation::Invocation;

const SIZE: usize = 8 << 20;

/// Forty roles grow until they are refused.
fn filled_by_roles(seed: u64) -> Fabric {
    let mut full = Full::of(Fabric::with_slots(seed, 16), SIZE);
    full.0.tuning.data_plane.size = Some(SIZE as u64);
    full.restart();
    let args = format!(r#"{{"value":"{}"}}"#, "x".repeat(SIZE / 500));
    let (mut roles, mut refused) = ((0..40).cycle(), 0);
    while refused < 6 {
        let role = RoleId::new("list", roles.next().unwrap()).unwrap();
        let invocation = Invocation { role, ..list("append", &args) };
        let outcome = full.run(Operation::Call { invocation, key: None });
        refused = if outcome.is_ok() { 0 } else { refused + 1 };
    }
    full.0.wait(3);
    full.0
}

#[test]
fn slots_come_to_rest_once_a_peer_joins_a_fabric_that_roles_have_filled() {
    for seed in 1..=3 {
        let mut fabric = filled_by_roles(seed);
        fabric.disks[FOUNDERS.end].size = SIZE;
        fabric.start(FOUNDERS.end);
        let [before, after] = [90, 30].map(|seconds| {
            fabric.wait(seconds);
            fabric.peers[0].as_ref().unwrap().view().unwrap().version().0
        });
        assert!(after - before < 10, "slots go on moving: views {before} to {after}, seed {seed}");
    }
}
