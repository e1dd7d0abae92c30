//! Revoking a host asks the other holders first.

use super::fabric::Fabric;
use super::lost_chunks::*;
use selvedge_store::testing::Disk;
use selvedge_types::net::Protocol;
use selvedge_types::operation::{Done, Operation, Order, Outcome};

fn revoke(fabric: &mut Fabric, node: usize) -> Outcome {
    let order = Order::Revoke { host: format!("p{node}").into(), assurance: Default::default() };
    let op = fabric.submit(Operation::Order(order));
    fabric.wait(5);
    fabric.outcome(op).unwrap().clone()
}

#[track_caller]
fn assert_refused(fabric: &mut Fabric, node: usize) {
    let cause = revoke(fabric, node).unwrap_err().to_string();
    assert!(cause.contains("may have the only copy"), "{cause}");
}

/// The view has three holders up, and only their own word shows that one has nothing yet.
#[test]
fn a_host_is_not_revoked_until_a_wiped_fellow_has_caught_up() {
    let (mut fabric, [host, wiped, other]) = stocked();
    fabric.net.loses = Box::new(|it| it.frame.open().unwrap().protocol == Protocol::Repair);
    fabric.disks[wiped] = Disk::new(0);
    fabric.start(wiped);
    fabric.wait(10);
    assert_eq!(peer(&fabric, other).view().unwrap().up_count(), 5);
    assert_refused(&mut fabric, host);
    fabric.net.loses = Box::new(|_| false);
    fabric.wait(30);
    let name = format!("p{host}");
    assert!(!peer(&fabric, other).view().unwrap().is_revoked(&name));
    assert_eq!(revoke(&mut fabric, host), Ok(Done::Ordered));
    fabric.wait(30);
    assert!(peer(&fabric, other).view().unwrap().was_removed(&name));
    assert_eq!(read(&mut fabric), Ok(Done::Chunk(CHUNK)));
}

#[test]
fn the_last_word_of_a_fellow_that_has_just_died_does_not_count() {
    let (mut fabric, [host, dead, _]) = stocked();
    fabric.peers[dead] = None;
    assert_refused(&mut fabric, host);
}
