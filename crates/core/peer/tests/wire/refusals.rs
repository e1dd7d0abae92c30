//! A refusal that is read from a role's state is as current as a reply.

use crate::fabric::{Fabric, PEERS, list};
use selvedge_role::Control;
use selvedge_types::operation::Operation;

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
