//! A role's recent turns are captured, and run again.

use crate::fabric::Fabric;
use crate::inspection::{assert_only_for_admins, call, fabric_of, reply};
use selvedge_capture::{Capture, Rerun, Step, fetch};
use selvedge_role::{Context, Control, Flow, Map, Registry, Result, role, stored};
use selvedge_types::net::Protocol;
use selvedge_types::operation::{Failure, HistoryCursor, Operation, Order, Topic};
use selvedge_types::request::RequestKind;
use selvedge_types::{Bytes, Duration, Hash, RoleId};
use std::cell::RefCell;
use std::ops::ControlFlow;
use std::task::{Poll, Waker};

const ROWS: Map<u64, String> = Map::new("rows");

/// Two builds of one kind, which differ only at a change of owner.
macro_rules! till {
    ($name:ident, $forgets:literal) => {
        #[stored(crate = selvedge_role)]
        #[derive(Default)]
        struct $name {
            sales: u64,
            luck: u64,
        }

        #[role(kind = "list", crate = selvedge_role)]
        impl $name {
            fn on_start(&mut self, cx: &mut Context) {
                self.sales -= self.sales.min($forgets);
                cx.every("draw", Duration::from_secs(5), $name::at(cx.name()).draw());
            }

            fn draw(&mut self, cx: &mut Context) {
                self.luck = cx.rng().u64() ^ cx.now_ms();
            }

            pub fn sell(&mut self, cx: &mut Context, row: u64, what: String) {
                self.sales += 1;
                ROWS.insert(cx, &row, &what);
            }

            pub fn weigh(&mut self, cx: &mut Context) {
                self.luck = ROWS.iter(cx).map(|it| it.unwrap().1.len() as u64).sum();
                (0..3).for_each(|_| cx.send($name::at(cx.name()).draw()));
            }

            pub async fn read(cx: Flow<'_, Self>, hash: Hash, seconds: u64) -> Result {
                cx.get(hash).await?;
                cx.sleep(Duration::from_secs(seconds)).await
            }
        }
    };
}

till!(Till, 1);
till!(Mended, 0);

fn buggy() -> Registry {
    Registry::default().with_role::<Till>()
}

fn role() -> RoleId {
    "list/7".parse().unwrap()
}

fn view(fabric: &Fabric) -> std::sync::Arc<selvedge_view::View> {
    let views = fabric.peers.iter().flatten().filter_map(|it| it.view());
    views.max_by_key(|it| it.version()).unwrap().clone()
}

pub fn owner(fabric: &Fabric, role: &RoleId) -> usize {
    view(fabric).owner(role).unwrap().0 as usize
}

fn sell(fabric: &mut Fabric, rows: std::ops::Range<u64>, what: &str) {
    for row in rows {
        call(fabric, Till::at(7).sell(row, what.into()));
        fabric.step(&mut |_, _| {});
    }
    fabric.wait(1);
}

/// Calls `meanwhile` before each request.
fn capture_while(
    fabric: &mut Fabric,
    role: &RoleId,
    meanwhile: fn(&mut Fabric),
) -> Result<Capture, Failure> {
    let (view, fabric) = (view(fabric), RefCell::new(fabric));
    let holders = selvedge_capture::holders_of(&view, role);
    let fetching = std::pin::pin!(fetch(role.clone(), &holders, u64::MAX, |operation| {
        let fabric = &mut **fabric.borrow_mut();
        meanwhile(fabric);
        let op = fabric.submit(operation);
        while fabric.outcome(op).is_none() {
            fabric.step(&mut |_, _| {});
        }
        std::future::ready(fabric.outcome(op).unwrap().clone())
    }));
    let Poll::Ready(capture) = fetching.poll(&mut std::task::Context::from_waker(Waker::noop()))
    else {
        panic!("every answer is ready")
    };
    Ok(Capture::decode(&capture?.encode()).unwrap())
}

pub fn capture(fabric: &mut Fabric, role: &RoleId) -> Result<Capture, Failure> {
    capture_while(fabric, role, |_| {})
}

/// A letter for each run of like steps: `S`tart, `r`an, `D`iffers, `c`hanges only, or `g`ap.
fn outline(capture: &Capture, registry: &Registry) -> String {
    let mut letters = Vec::new();
    capture.replay(registry, |_, step| {
        letters.push(match step {
            Step::Gap { .. } => 'g',
            Step::Turn { rerun: None, .. } => 'c',
            Step::Turn { rerun: Some(Rerun { difference: Some(_), .. }), .. } => 'D',
            Step::Turn { rerun: Some(it), .. } if it.input.get().contains("on_start") => 'S',
            Step::Turn { .. } => 'r',
        });
        ControlFlow::Continue(())
    });
    letters.dedup();
    letters.into_iter().collect()
}

pub fn has(capture: &Capture, text: &str) -> bool {
    capture.encode().windows(text.len()).any(|it| it == text.as_bytes())
}

#[test]
fn a_bug_in_a_failover_is_found_long_after_it_and_after_the_next_change_of_owner() {
    let mut fabric = fabric_of(buggy());
    sell(&mut fabric, 0..5, "tea");
    call(&mut fabric, Till::at(7).weigh());
    call(&mut fabric, Till::at(7).read(Hash::of(b""), 1));
    fabric.wait(6);
    let mended = Registry::default().with_role::<Mended>();
    assert_eq!(outline(&capture(&mut fabric, &role()).unwrap(), &mended), "Sr");

    let first = owner(&fabric, &role());
    fabric.peers[first] = None;
    fabric.wait(15);
    let soon = capture(&mut fabric, &role()).unwrap();
    assert_eq!(soon.missing, [format!("what p{first} has: it is down")]);
    assert_eq!([outline(&soon, &buggy()), outline(&soon, &mended)], ["cSr", "cDr"]);

    (0..30).for_each(|_| sell(&mut fabric, 0..2, &"x".repeat(40_000)));
    let second = owner(&fabric, &role());
    fabric.start(first);
    fabric.wait(60);
    assert_ne!(owner(&fabric, &role()), second);
    sell(&mut fabric, 0..5, "jam");
    let late = capture(&mut fabric, &role()).unwrap();
    assert!(late.stretches.iter().all(|it| it.is_committed));
    assert_eq!(outline(&late, &buggy()), "cSrgrSr");
    assert_eq!(outline(&late, &mended), outline(&late, &buggy()).replace('S', "D"));
}

#[test]
fn a_deposed_owners_turns_are_kept_but_for_those_that_never_committed() {
    let mut fabric = fabric_of(buggy());
    sell(&mut fabric, 0..3, "tea");
    let first = owner(&fabric, &role());
    fabric.net.loses = Box::new(|it| it.frame.open().unwrap().protocol == Protocol::Replication);
    sell(&mut fabric, 3..4, "never sold");
    assert!(!has(&capture(&mut fabric, &role()).unwrap(), "never sold"));
    fabric.start(crate::fabric::CLIENT);
    fabric.net.loses = Box::new(move |it| it.from == first || it.to == first);
    fabric.wait(15);
    fabric.net.loses = Box::new(|_| false);
    fabric.wait(15);
    let capture = capture(&mut fabric, &role()).unwrap();
    assert!(outline(&capture, &buggy()).starts_with("SrSr"), "{}", outline(&capture, &buggy()));
    assert!(!outline(&capture, &buggy()).contains(['D', 'g', 'c']) && !has(&capture, "never sold"));
}

#[test]
fn a_large_role_is_captured_whole_while_it_changes() {
    let mut fabric = fabric_of(buggy());
    sell(&mut fabric, 0..100, &"x".repeat(50_000));
    let op = call(&mut fabric, Till::at(7).weigh());
    reply(&mut fabric, op).unwrap();
    let change = |fabric: &mut Fabric| {
        let row = fabric.rng.below(110);
        sell(fabric, row..row + 10, "y");
    };
    assert_eq!(outline(&capture_while(&mut fabric, &role(), change).unwrap(), &buggy()), "r");
    let outrun = capture_while(&mut fabric, &role(), |it| sell(it, 0..6, &"z".repeat(200_000)));
    assert!(outrun.unwrap_err().to_string().contains("faster than it could be read"));
}

#[test]
fn nothing_is_captured_that_was_deleted() {
    let mut fabric = fabric_of(buggy());
    sell(&mut fabric, 0..3, "a secret");
    let first = owner(&fabric, &role());
    fabric.freeze(&[first], 15);
    fabric.wait(15);
    assert!(
        capture(&mut fabric, &role())
            .is_ok_and(|it| it.stretches.len() > 1 && has(&it, "a secret"))
    );
    fabric.submit(Control::Delete.operation(role()));
    fabric.wait(1);
    assert!(capture(&mut fabric, &role()).unwrap_err().to_string().contains("is deleted"));
    sell(&mut fabric, 0..1, "tea");
    assert!(!has(&capture(&mut fabric, &role()).unwrap(), "a secret"));
    let second = owner(&fabric, &role());
    fabric.peers[second] = None;
    fabric.wait(15);
    assert!(capture(&mut fabric, &role()).is_ok_and(|it| has(&it, "tea") && !has(&it, "a secret")));

    let cursor = HistoryCursor { role: role(), closed: None, known_to: 0, after_key: Bytes::new() };
    fabric.start(second);
    fabric.wait(5);
    assert_only_for_admins(&mut fabric, RequestKind::Inspect(Topic::History(cursor.into())));
}

#[test]
fn nothing_is_captured_that_was_taken_down() {
    for held_for in [0, 20] {
        let (mut fabric, bytes) = (fabric_of(buggy()), Bytes::from("contraband"));
        let hash = Hash::of(&bytes);
        fabric.submit(Operation::Put { bytes, fence: None });
        fabric.wait(1);
        call(&mut fabric, Till::at(7).read(hash, held_for));
        fabric.wait(1);
        assert!(has(&capture(&mut fabric, &role()).unwrap(), "contraband"));
        fabric.submit(Operation::Order(Order::TakeDown(hash)));
        fabric.wait(2);
        match capture(&mut fabric, &role()) {
            Ok(capture) => assert!(held_for == 0 && !has(&capture, "contraband")),
            Err(why) => assert!(held_for > 0 && why.to_string().contains("taken down")),
        }
        fabric.wait(25);
        assert!(!has(&capture(&mut fabric, &role()).unwrap(), "contraband"));
        let first = owner(&fabric, &role());
        fabric.peers[first] = None;
        fabric.wait(15);
        assert!(!has(&capture(&mut fabric, &role()).unwrap(), "contraband"));
    }
}
