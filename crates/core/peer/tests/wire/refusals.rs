//! A refusal that is read from a role's state is as current as a reply.

use crate::fabric::{Fabric, PEERS, list};
use selvedge_peer::Input;
use selvedge_role::Control;
use selvedge_store::testing::Disk;
use selvedge_types::operation::{Done, Failure, Invocation, Operation, Topic};
use selvedge_types::{OpId, PeerId, RoleId};

#[test]
fn a_role_is_called_suspended_only_once_that_has_committed() {
    for commits in [true, false] {
        let (mut fabric, invocation) = (Fabric::new(1), list("append", r#"{"value":1}"#));
        fabric.wait(3);
        let view = fabric.peers[0].as_ref().unwrap().view().unwrap().clone();
        let (role, append) = (invocation.role.clone(), Operation::Call { invocation, key: None });
        let first = fabric.submit(append.clone());
        fabric.wait(1);
        assert!(fabric.outcome(first).unwrap().is_ok());
        let owner = view.owner(&role).unwrap().0 as usize;
        for node in (0..PEERS).filter(|&node| node != owner && !commits) {
            fabric.peers[node] = None;
        }
        fabric.submit(Control::Suspend.operation(role));
        fabric.step(&mut |_, _| {});
        let op = fabric.submit(append);
        fabric.wait(11);
        let failure = fabric.outcome(op).unwrap().clone().unwrap_err().to_string();
        assert_eq!(failure.contains("is suspended"), commits, "{failure}");
    }
}

#[test]
fn an_owner_that_was_just_cut_off_denies_nothing_from_its_own_view() {
    for is_cut in [false, true] {
        let mut fabric = Fabric::new(1);
        fabric.wait(5);
        let view = fabric.peers[0].as_ref().unwrap().view().unwrap().clone();
        let declared = list("", "").role;
        let mut roles = (2..).map(|number| RoleId::new("list", number).unwrap());
        let unused = roles.find(|role| view.owner(role) == view.owner(&declared)).unwrap();
        let owner = view.owner(&declared).unwrap().0 as usize;
        fabric.net.loses = Box::new(move |it| is_cut && (it.to == owner) != (it.from == owner));
        // The others may have lowered the count since, or given the role an owner with a newer build.
        let invocation = Invocation { role: unused, ..list("pop", "{}") };
        let asked =
            [Control::Delete.operation(declared), Operation::Call { invocation, key: None }];
        let ops = [OpId(1000), OpId(1001)];
        for (op, operation) in ops.into_iter().zip(asked) {
            fabric.give(owner, Input::Submit { op, operation });
        }
        fabric.wait(11);
        let outcomes = ops.map(|op| fabric.outcome(op).unwrap());
        let are_final = outcomes.map(|it| matches!(it, Ok(_) | Err(Failure::Invalid(_))));
        assert_eq!(are_final, [!is_cut; 2], "{outcomes:?}");
    }
}

#[test]
fn an_empty_disk_does_not_stand_in_for_a_holder_that_is_down_in_a_list_of_roles() {
    does_not_stand_in(|_| Disk::new(0));
}

#[test]
fn an_old_disk_does_not_stand_in_for_a_holder_that_is_down_in_a_list_of_roles() {
    does_not_stand_in(Disk::clone);
}

fn does_not_stand_in(next_disk: fn(&Disk) -> Disk) {
    let mut fabric = Fabric::new(1);
    fabric.most_deliveries = usize::MAX;
    fabric.start(PEERS - 1);
    fabric.wait(20);
    let view = fabric.peers[0].as_ref().unwrap().view().unwrap().clone();
    let holders = view.slot(list("", "").role.slot(view.slot_count())).holders;
    let [down, wiped, _] = [0, 1, 2].map(|at| holders[at].0 as usize);
    let answers = |fabric: &mut Fabric| {
        fabric.wait(15);
        let (peer, topic) = (PeerId(wiped as u32), Topic::Replicas { kind: None, after: None });
        let op = fabric.submit(Operation::Inspect { peer, topic });
        fabric.wait(11);
        assert!(fabric.peers[wiped].as_ref().unwrap().view().unwrap().is_up(peer));
        matches!(fabric.outcome(op), Some(Ok(Done::Report(_))))
    };
    fabric.peers[down] = None;
    fabric.disks[wiped] = next_disk(&fabric.disks[wiped]);
    fabric.start(wiped);
    assert!(!answers(&mut fabric));
    fabric.start(down);
    assert!(answers(&mut fabric));
}
