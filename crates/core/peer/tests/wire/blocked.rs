//! No peer says `healthy` while roles refuse their calls or have parked some, and each names them.

use crate::fabric::{Fabric, PEERS, list};
use crate::health::verdicts;
use selvedge_peer::Condition;
use selvedge_role::{Control, Flow, Registry, Result, Role, role, stored};
use selvedge_types::operation::Operation;
use selvedge_types::{Duration, RoleId};

macro_rules! build {
    ($name:ident, $kind:tt, $version:tt, $count:ty, $step:literal) => {
        #[stored(crate = selvedge_role)]
        #[derive(Default)]
        struct $name {
            count: $count,
            is_used: bool,
        }

        #[role(kind = $kind, version = $version, crate = selvedge_role)]
        impl $name {
            pub async fn nap(cx: Flow<'_, Self>) -> Result {
                cx.step($step, |me, _| Ok((me.count, me.is_used) = (Default::default(), true)))?;
                cx.sleep(Duration::from_secs(10)).await
            }
        }
    };
}

build!(First, "list", 1, u32, "begin");
build!(Migrating, "list", 2, u32, "begin");
build!(OtherStep, "list", 1, u32, "commence");
build!(OtherField, "list", 1, String, "begin");
build!(OtherKind, "other", 1, u32, "begin");

fn deploy<R: Role>(fabric: &mut Fabric) {
    fabric.registry = Registry::default().with_role::<R>();
    (0..PEERS - 1).for_each(|node| fabric.start(node));
    fabric.wait(30);
}

/// `list/0` and `list/1` are declared, and the first has a call under way.
fn fabric() -> Fabric {
    let mut fabric = Fabric::new(1);
    (fabric.tuning, fabric.most_deliveries) = (Default::default(), usize::MAX);
    deploy::<First>(&mut fabric);
    assert_healthy(&fabric);
    fabric.submit(Operation::Call { invocation: list("nap", "{}"), key: None });
    fabric.wait(1);
    fabric
}

fn assert_healthy(fabric: &Fabric) {
    for verdict in verdicts(fabric) {
        assert_eq!((verdict.condition, &verdict.blocked_roles[..]), (Condition::Healthy, &[][..]));
    }
}

fn assert_blocked(fabric: &Fabric, roles: u32, why: &str) {
    for verdict in verdicts(fabric) {
        assert_eq!(verdict.condition, Condition::Blocked, "{verdict:?}");
        assert_eq!(verdict.blocked_roles.len() as u32 + verdict.unlisted_roles, roles);
        let text = &verdict.blocked_roles[0].text;
        assert!(verdict.text.contains("list/0") && text.contains("list/0"), "{verdict:?}");
        assert!(text.contains(why), "{text}");
    }
}

#[test]
fn a_rollback_past_a_migration_blocks_the_roles_until_the_newer_build_is_back() {
    let mut fabric = fabric();
    deploy::<Migrating>(&mut fabric);
    assert_healthy(&fabric);
    deploy::<First>(&mut fabric);
    assert_blocked(&fabric, 2, "has version 2");
    deploy::<Migrating>(&mut fabric);
    assert_healthy(&fabric);
}

#[test]
fn so_does_a_build_that_parks_a_call_cannot_read_the_role_or_lacks_its_kind() {
    let builds: [(fn(&mut Fabric), _, _); 3] = [
        (deploy::<OtherStep>, 1, "\"nap\" is stuck"),
        (deploy::<OtherField>, 1, "can't read"),
        (deploy::<OtherKind>, 2, "no peer's build has its kind"),
    ];
    for (deploy_bad, roles, why) in builds {
        let mut fabric = fabric();
        deploy_bad(&mut fabric);
        assert_blocked(&fabric, roles, why);
        deploy::<First>(&mut fabric);
        assert_healthy(&fabric);
    }
}

#[test]
fn only_a_declared_role_is_blocked_by_being_suspended() {
    let mut fabric = fabric();
    let mut give = |control: Control, name| {
        fabric.submit(control.operation(RoleId::new("list", name).unwrap()));
        fabric.wait(10);
        verdicts(&fabric).all(|it| it.condition == Condition::Healthy)
    };
    assert!(give(Control::Suspend, "spare"));
    assert!(!give(Control::Suspend, "0"));
    assert!(give(Control::Resume, "0"));
}

#[test]
fn a_call_that_would_lose_a_newer_field_is_logged_once_and_blocks_no_role() {
    #[stored(crate = selvedge_role)]
    #[derive(Default)]
    struct Older {
        count: u32,
    }

    #[role(kind = "list", crate = selvedge_role)]
    impl Older {
        pub fn reset(&mut self) {
            *self = Older::default();
        }
    }

    let mut fabric = fabric();
    fabric.wait(15);
    deploy::<Older>(&mut fabric);
    for _ in 0..5 {
        fabric.submit(Operation::Call { invocation: list("reset", "{}"), key: None });
        fabric.wait(1);
    }
    let lines = fabric.warnings.iter().filter(|it| it.contains("field \"is_used\""));
    assert_eq!(lines.count(), 1, "{:?}", fabric.warnings);
    assert_healthy(&fabric);
}
