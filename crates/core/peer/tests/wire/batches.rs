//! One role's calls to another go many at a time, and still run once each, in order.

use crate::fabric::{Fabric, PEERS};
use futures_util::future::join_all;
use selvedge_role::{Call, Control, Flow, Registry, Result, reject, role, stored};
use selvedge_types::net::Protocol;
use selvedge_types::operation::{Done, Operation, Topic};
use selvedge_types::request::{CallId, Request, RequestKind};
use selvedge_types::{PeerId, RoleId};

const CALLS: u32 = 200;

#[stored(crate = selvedge_role)]
#[derive(Default)]
struct Counter {
    count: u32,
}

/// The fabric's peers announce this kind.
#[role(kind = "list", crate = selvedge_role)]
impl Counter {
    pub fn count(&mut self, is_refused: bool) -> Result<u32> {
        self.count += 1;
        if is_refused { Err(reject("no")) } else { Ok(self.count) }
    }

    pub async fn ask(cx: Flow<'_, Self>, hub: u32) -> Result<Vec<u32>> {
        let calls = (0..CALLS).map(|number| cx.call(Counter::at(hub).count(number % 10 == 0)));
        Ok(join_all(calls).await.into_iter().flatten().collect())
    }
}

fn owner(fabric: &Fabric, name: u32) -> PeerId {
    let view = fabric.peers.iter().flatten().find_map(|peer| peer.view()).unwrap();
    view.owner(&RoleId::new("list", name).unwrap()).unwrap()
}

/// The hub has another owner than the first role.
fn fabric_and_hub(bug: Option<&'static str>) -> (Fabric, u32) {
    let mut fabric = Fabric::even(5);
    (fabric.tuning, fabric.most_deliveries, fabric.bug) = (Default::default(), usize::MAX, bug);
    fabric.registry = Registry::default().with_role::<Counter>();
    (0..PEERS - 1).for_each(|node| fabric.start(node));
    fabric.wait(25);
    let hub = (100..).find(|&name| owner(&fabric, name) != owner(&fabric, 0)).unwrap();
    (fabric, hub)
}

/// Has the first role ask another, and returns how many requests that took, and the other's name.
/// `fault` restarts the caller's or the other's owner, so many frames after the first request.
fn ask(fault: Option<(bool, usize)>, bug: Option<&'static str>) -> (Fabric, usize, u32) {
    let (mut fabric, hub) = fabric_and_hub(bug);
    let fault = fault.map(|(is_caller, at)| (owner(&fabric, if is_caller { 0 } else { hub }), at));
    let invocation = Counter::at(0).ask(hub).into_invocation().unwrap();
    let (mut requests, mut frames, mut counts) = (0, 0, None);
    for _ in 0..4 {
        let op = fabric
            .submit(Operation::Call { invocation: invocation.clone(), key: Some("k".into()) });
        while fabric.outcome(op).is_none() {
            fabric.step(&mut |fabric, packet| {
                let envelope = packet.frame.open().unwrap();
                requests += usize::from(
                    envelope.protocol == Protocol::Request
                        && matches!(
                            envelope.message(),
                            Ok(Request {
                                kind: RequestKind::Call { id: CallId::Message { .. }, .. },
                                ..
                            })
                        ),
                );
                frames += usize::from(requests > 0);
                if let Some((victim, _)) = fault.filter(|(_, at)| *at == frames) {
                    fabric.start(victim.0 as usize);
                }
            });
        }
        counts =
            counts.or(Call::<Vec<u32>>::decode_outcome(fabric.outcome(op).unwrap().clone()).ok());
    }
    assert_eq!(
        counts,
        Some(Vec::from_iter(1..=CALLS / 10 * 9)),
        "replies are wrong after {fault:?}"
    );
    (fabric, requests, hub)
}

#[test]
fn calls_share_requests_and_leave_no_replies_behind() {
    let (mut fabric, requests, hub) = ask(None, None);
    assert!((1..=8).contains(&requests), "{requests} requests");
    fabric.wait(130);
    let topic = Topic::Roles(vec![RoleId::new("list", hub).unwrap()]);
    let op = fabric.submit(Operation::Inspect { peer: owner(&fabric, hub), topic });
    fabric.wait(1);
    let Some(Ok(Done::Report(json))) = fabric.outcome(op) else { panic!("no report") };
    let report: serde_json::Value = serde_json::from_slice(json).unwrap();
    assert!(report[0]["state_bytes"].as_u64().unwrap() < 450, "{report}");
}

fn restart_at_each_frame(bug: Option<&'static str>) {
    for at in 1..30 {
        [true, false].into_iter().for_each(|is_caller| drop(ask(Some((is_caller, at)), bug)));
    }
}

#[test]
fn no_restart_loses_or_repeats_part_of_a_batch() {
    restart_at_each_frame(None);
}

#[test]
#[should_panic(expected = "replies are wrong")]
fn a_receiver_that_keeps_only_its_last_reply_is_caught() {
    restart_at_each_frame(Some("batch-forgets-replies"));
}

#[test]
fn no_suspension_or_deletion_loses_or_repeats_part_of_a_batch() {
    let mut cuts = Vec::new();
    for (control, is_caller) in
        [(Control::Suspend, true), (Control::Suspend, false), (Control::Delete, false)]
    {
        for steps in (1..40).step_by(3) {
            let (mut fabric, hub) = fabric_and_hub(None);
            let role = RoleId::new("list", if is_caller { 0 } else { hub }).unwrap();
            let invocation = Counter::at(0).ask(hub).into_invocation().unwrap();
            let ask = Operation::Call { invocation, key: Some("k".into()) };
            fabric.submit(ask.clone());
            (0..steps).for_each(|_| fabric.step(&mut |_, _| {}));
            fabric.submit(control.operation(role.clone()));
            fabric.wait(3);
            fabric.submit(Control::Resume.operation(role));
            fabric.wait(20);
            let op = fabric.submit(ask);
            fabric.wait(1);
            let counts = Call::<Vec<u32>>::decode_outcome(fabric.outcome(op).unwrap().clone());
            let counts = counts.unwrap();
            // A deleted hub counts from 1 again.
            let cut = counts.iter().rposition(|&it| it == 1).filter(|_| control == Control::Delete);
            let cut = cut.unwrap_or(0) as u32;
            assert_eq!(counts, Vec::from_iter((1..=cut).chain(1..=CALLS / 10 * 9 - cut)));
            cuts.push(cut);
        }
    }
    assert!(cuts.iter().any(|cut| (1..57).contains(cut)), "no batch was cut: {cuts:?}");
}
