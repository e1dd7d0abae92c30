//! Deleting and suspending roles, and setting methods aside.

use crate::world::{World, id};
use selvedge_role::{Context, Control, Flow, Input, Map, Registry, Result, is_idle, role, stored};
use selvedge_types::operation::Runaway;
use selvedge_types::request::{CallId, Refusal};
use selvedge_types::{Bytes, Duration};

const ROWS: Map<u64, String> = Map::new("rows");

#[stored]
#[derive(Default)]
struct Shed {
    starts: u64,
    knocks: u64,
}

#[role(kind = "shed", crate = selvedge_role)]
impl Shed {
    fn on_start(&mut self) {
        self.starts += 1;
    }

    pub fn fill(&mut self, cx: &mut Context, rows: u64) {
        for row in 0..rows {
            ROWS.insert(cx, &row, &"secret".into());
            cx.set_timer(&row.to_string(), Duration::from_secs(60), Shed::at(cx.name()).knock());
        }
    }

    pub fn knock(&mut self) -> u64 {
        self.knocks += 1;
        self.knocks
    }

    pub fn visit(&mut self, cx: &mut Context, other: String) {
        cx.send(Shed::at(other).knock());
    }

    pub async fn nap(flow: Flow<'_, Self>) -> Result {
        flow.sleep(Duration::from_secs(60)).await
    }

    pub async fn wait_for(flow: Flow<'_, Self>, other: String) -> Result {
        flow.call(Shed::at(other).nap()).await
    }

    pub fn look(&self, cx: &Context) -> (u64, u64, usize) {
        (self.starts, self.knocks, ROWS.iter(cx).count())
    }
}

fn world() -> World {
    World::new(Registry::default().with_role::<Shed>())
}

fn control_as(world: &mut World, call: &CallId, control: Control) {
    let input = Input::Call { id: call, method: control.method(), args: &Bytes::new() };
    world.turn(&id("shed/a"), input).reply.unwrap().unwrap().1.unwrap();
    world.run(0);
}

fn control(world: &mut World, control: Control) {
    world.now += 1;
    let call = world.fresh_id();
    control_as(world, &call, control);
}

#[test]
fn a_deleted_role_keeps_nothing_and_its_next_call_creates_it_again() {
    let (mut world, shed) = (world(), Shed::at("a"));
    world.call(shed.fill(1000)).unwrap();
    control(&mut world, Control::Delete);
    let state = &world.roles[&id("shed/a")].state;
    assert!(state.len() <= 3 && is_idle(state), "{state:?}");
    world.fail_over(&id("shed/a"));
    world.run(120_000);
    assert_eq!(world.call(shed.look()), Ok((0, 0, 0)));
    assert_eq!(world.call(shed.knock()), Ok(1));
    assert_eq!(world.call(shed.look()), Ok((1, 1, 0)));
}

#[test]
fn no_retry_runs_again_across_a_deletion() {
    let (mut world, shed) = (world(), Shed::at("a"));
    let (early, keyed) = (world.fresh_id(), CallId::Key("k".into()));
    world.send(&early, shed.knock());
    let reply = world.send(&keyed, shed.knock());
    world.now += 1;
    let deletion = world.fresh_id();
    control_as(&mut world, &deletion, Control::Delete);
    assert!(matches!(world.send(&early, shed.knock()), Some(Err(Refusal::TooOld { .. }))));
    assert_eq!(world.send(&keyed, shed.knock()), reply);
    assert_eq!(world.call(shed.knock()), Ok(1));
    control_as(&mut world, &deletion, Control::Delete);
    assert_eq!(world.call(shed.knock()), Ok(2));
}

#[test]
fn messages_arrive_once_across_deletions_of_their_sender() {
    let mut world = world();
    for _ in 0..20 {
        world.call(Shed::at("a").visit("b".into())).unwrap();
        control(&mut world, Control::Delete);
    }
    assert_eq!(world.call(Shed::at("b").look()).unwrap().1, 20);
}

#[test]
fn whoever_waits_for_a_deleted_role_is_told() {
    let mut world = world();
    let (direct, through) = (world.fresh_id(), world.fresh_id());
    world.send(&direct, Shed::at("a").nap());
    world.send(&through, Shed::at("b").wait_for("a".into()));
    world.run(1000);
    control(&mut world, Control::Delete);
    for call in [direct, through] {
        assert_eq!(
            world.result::<()>(&call),
            Some(Err(selvedge_role::reject("shed/a was deleted")))
        );
    }
}

#[test]
fn a_suspended_role_runs_nothing_and_loses_nothing() {
    let (mut world, shed) = (world(), Shed::at("a"));
    world.call(shed.fill(1)).unwrap();
    control(&mut world, Control::Suspend);
    let before = world.roles[&id("shed/a")].state.clone();
    world.fail_over(&id("shed/a"));
    world.run(120_000);
    let call = world.fresh_id();
    assert!(matches!(world.send(&call, shed.knock()), Some(Err(Refusal::NeedsOperator(_)))));
    assert_eq!(world.roles[&id("shed/a")].state, before);
    control(&mut world, Control::Resume);
    assert_eq!(world.call(shed.look()), Ok((2, 1, 1)));
}

#[stored]
#[derive(Default)]
struct Barn;

#[role(kind = "shed", version = 2, crate = selvedge_role)]
impl Barn {}

#[test]
fn a_suspended_role_says_so_under_a_higher_version_too() {
    let mut world = world();
    control(&mut world, Control::Suspend);
    world.deploy(Registry::default().with_role::<Barn>());
    let call = world.fresh_id();
    let reply = world.send(&call, Shed::at("a").knock());
    assert!(matches!(reply, Some(Err(Refusal::NeedsOperator(why))) if why.contains("suspended")));
}

#[test]
fn a_method_stays_set_aside_until_the_role_is_resumed() {
    let (mut world, shed, role) = (world(), Shed::at("a"), id("shed/a"));
    let report = Runaway {
        id: 7,
        role: role.clone(),
        method: "knock".into(),
        cause: "why".into(),
        input: Default::default(),
    };
    world.turn(&role, Input::SetAside(&report));
    world.call(shed.fill(1)).unwrap();
    world.fail_over(&role);
    world.run(120_000);
    let call = world.fresh_id();
    let Some(Err(Refusal::NeedsOperator(cause))) = world.send(&call, shed.knock()) else {
        panic!()
    };
    assert!(cause.contains(r#""knock" of shed/a is set aside: why"#), "{cause}");
    assert_eq!(world.call(shed.look()).unwrap().1, 0);
    control(&mut world, Control::Resume);
    world.turn(&role, Input::SetAside(&report));
    world.run(300_000);
    assert_eq!(world.call(shed.knock()), Ok(2), "the timer fired once, late");
}

#[test]
fn no_earlier_report_undoes_a_resumption() {
    let (mut world, shed, role) = (world(), Shed::at("a"), id("shed/a"));
    let report = |(id, method): (u64, &str)| Runaway {
        id,
        role: role.clone(),
        method: method.into(),
        cause: "why".into(),
        input: Default::default(),
    };
    let reports = [(7, "knock"), (8, "fill")].map(report);
    reports.iter().for_each(|report| _ = world.turn(&role, Input::SetAside(report)));
    control(&mut world, Control::Resume);
    world.fail_over(&role);
    reports.iter().for_each(|report| _ = world.turn(&role, Input::SetAside(report)));
    assert_eq!(world.call(shed.knock()), Ok(1));
}
