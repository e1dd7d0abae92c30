//! Lanternway's invariants in the simulator, under drawn faults.

use lanternway::roles::Mesh;

#[test]
fn the_invariants_hold_under_faults() {
    let mesh = Mesh(4.try_into().unwrap());
    lanternway::program(mesh).simulator().sweep(0..24).unwrap().assert_ok();
}
