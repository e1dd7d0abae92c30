//! A slot may have more roles and fences than one frame can list.

use super::fabric::{Fabric, PEERS, list};
use selvedge_peer::Input;
use selvedge_store::testing::Disk;
use selvedge_types::net::{MAX_FRAME_BYTES, Protocol};
use selvedge_types::operation::{Done, Invocation, Operation};
use selvedge_types::{Bytes, Fence, Generation, Hash, OpId, RoleId};

/// Pages and frames are both this many times smaller than usual.
const SCALE: usize = 512;

#[test]
fn each_holder_in_turn_is_refilled_with_more_roles_than_a_frame_can_list() {
    let (mut fabric, bytes) = (Fabric::new(1), Bytes::from_static(b"fenced"));
    fabric.tuning.data_plane.page_bytes = (1 << 20) / SCALE as u64;
    fabric.net.loses = Box::new(|packet| {
        packet.frame.open().unwrap().protocol == Protocol::AntiEntropy
            && packet.frame.size() > MAX_FRAME_BYTES / SCALE
    });
    for node in 0..PEERS {
        fabric.wait(2);
        fabric.start(node);
    }
    fabric.wait(20);
    let view = fabric.peers[0].as_ref().unwrap().view().unwrap().clone();
    let slot = Hash::of(&bytes).slot(view.slot_count());
    let roles = (0..).map(|number| RoleId::new("list", format!("{number:0256}")).unwrap());
    let roles = Vec::from_iter(roles.filter(|it| it.slot(view.slot_count()) == slot).take(120));
    // A third are only called, and a third only leave a fence.
    let called = || roles.iter().enumerate().filter(|it| it.0 % 3 != 0).map(|it| it.1.clone());
    let fenced = || roles.iter().enumerate().filter(|it| it.0 % 3 != 1).map(|it| it.1.clone());
    let put = |role, generation| {
        let fence = Some(Fence { role, generation: Generation(generation) });
        Operation::Put { bytes: bytes.clone(), fence }
    };
    let run = |fabric: &mut Fabric, operation| {
        // Only a peer may send a fence.
        let op = OpId(fabric.outcomes.len() as u64);
        fabric.give(0, Input::Submit { op, operation });
        while fabric.outcome(op).is_none() {
            fabric.step(&mut |_, _| {});
        }
        fabric.outcome(op).unwrap().clone()
    };
    for role in called() {
        let invocation = Invocation { role, ..list("append", r#"{"value":7}"#) };
        run(&mut fabric, Operation::Call { invocation, key: None }).unwrap();
    }
    fenced().for_each(|role| _ = run(&mut fabric, put(role, 2)).unwrap());

    for holder in view.slot(slot).holders {
        fabric.disks[holder.0 as usize] = Disk::new(0);
        fabric.start(holder.0 as usize);
        fabric.wait(10);
    }
    for role in called() {
        let read = Operation::Query(Invocation { role, ..list("read", r#"{"from":0}"#) });
        let outcome = run(&mut fabric, read);
        let Ok(Done::Reply { result: Ok(page), .. }) = outcome else { panic!("{outcome:?}") };
        let page: serde_json::Value = serde_json::from_slice(&page).unwrap();
        assert_eq!(page["values"], serde_json::json!([7]));
    }
    for role in fenced() {
        assert!(run(&mut fabric, put(role.clone(), 1)).is_err());
        run(&mut fabric, put(role, 2)).unwrap();
    }
}
