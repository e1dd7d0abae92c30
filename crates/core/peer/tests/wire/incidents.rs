//! A role keeps its failed turns, and they run again as they did.

use crate::captures::{capture, has, owner};
use crate::fabric::{Fabric, PEERS};
use crate::inspection::{call, fabric_of, reply};
use selvedge_capture::Capture;
use selvedge_role::incident::{Class, Rerun};
use selvedge_role::{Context, Control, Flow, Map, Registry, Result, ensure, reject, role, stored};
use selvedge_types::operation::{Operation, Order};
use selvedge_types::{Bytes, Duration, Hash, Rng, RoleId};

const ROWS: Map<u64, String> = Map::new("rows");

#[stored(crate = selvedge_role)]
#[derive(Default)]
struct Shelf {
    fills: u64,
}

#[role(kind = "shelf", crate = selvedge_role)]
impl Shelf {
    pub fn fill(&mut self, cx: &mut Context, seed: u64) {
        let mut rng = Rng::new(seed);
        self.fills += 1;
        for _ in 0..600 {
            ROWS.insert(cx, &rng.below(1000), &format!("{:040}", rng.u64()));
            ROWS.remove(cx, &rng.below(1000));
        }
    }

    /// Reads and writes at random, and fails with a digest of all that it has seen.
    pub fn rummage(&mut self, cx: &mut Context, seed: u64) -> Result {
        let (mut rng, mut seen) = (Rng::new(seed), format!("{} {}", self.fills, cx.rng().u64()));
        for _ in 0..rng.below(40) {
            let (key, few) = (rng.below(1000), rng.below(6) as usize);
            seen += &match rng.below(6) {
                0 => format!("{:?}", ROWS.get(cx, &key)),
                1 => format!("{:?}", Vec::from_iter(ROWS.range(cx, key..).take(few))),
                2 => format!("{:?}", Vec::from_iter(ROWS.range_rev(cx, ..key).take(few))),
                3 => format!("{}", ROWS.range(cx, key..key + 9).count()),
                4 => format!("{:?}", Vec::from_iter((key..key + 9).map(|it| ROWS.remove(cx, &it)))),
                _ => format!("{:?}", ROWS.insert(cx, &key, &"new".into())),
            };
        }
        Err(reject(format_args!("it saw {}", Hash::of(seen.as_bytes()))))
    }

    pub fn hoard(&mut self, cx: &mut Context, from: u64) {
        (from..from + 10).for_each(|it| ROWS.insert(cx, &it, &"x".repeat(100_000)));
    }

    pub fn weigh(&mut self, cx: &mut Context) -> Result {
        Err(reject(format_args!("{} rows", ROWS.iter(cx).count())))
    }

    pub fn peek(&self, cx: &Context, key: u64) -> Result<String> {
        Ok(ROWS.get(cx, &key)?.expect("no row"))
    }

    pub async fn parse(cx: Flow<'_, Self>, first: Hash, second: Hash) -> Result {
        let first = cx.get(first).await?.unwrap_or_default();
        cx.sleep(Duration::from_millis(10)).await?;
        let second = cx.get(second).await?.unwrap_or_default();
        assert!(first.len() == second.len(), "sizes of {} and {}", first.len(), second.len());
        Ok(())
    }

    pub async fn compare(cx: Flow<'_, Self>, size: usize) -> Result {
        for _ in 0..2 {
            cx.step_with("text", size, |_, _, size| Ok("x".repeat(size)))?;
        }
        cx.sleep(Duration::from_millis(10)).await?;
        Err(reject("the text has not changed"))
    }

    pub async fn doze(cx: Flow<'_, Self>) -> Result {
        cx.sleep(Duration::from_secs(30)).await
    }

    pub fn check(&mut self, word: String) -> Result {
        ensure!(word.is_empty(), "{word} is wrong");
        Ok(())
    }
}

fn registry() -> Registry {
    Registry::default().with_role::<Shelf>().with_guard(|_, _, code| {
        let ended = std::panic::catch_unwind(std::panic::AssertUnwindSafe(code));
        ended.map_err(|panic| panic.downcast_ref::<String>().cloned().unwrap_or_default())
    })
}

fn shelf() -> RoleId {
    "shelf/7".parse().unwrap()
}

fn run<T>(fabric: &mut Fabric, what: selvedge_role::Call<T>) -> Result<String, String> {
    let op = call(fabric, what);
    reply(fabric, op)
}

fn reruns(capture: &Capture, has_state: bool) -> Vec<Result<Rerun, String>> {
    let later = if has_state { capture.last_state() } else { Default::default() };
    let rerun = |it: selvedge_role::incident::Incident| {
        it.rerun(&registry(), &shelf(), &it.state(&later, &capture.chunks), &capture.chunks)
    };
    capture.incidents().map(rerun).collect()
}

fn are_exact(capture: &Capture, count: usize) -> bool {
    let all = [false, true].into_iter().flat_map(|it| reruns(capture, it));
    all.filter(|it| it.as_ref().is_ok_and(|it| it.is_same && it.is_exact)).count() == 2 * count
}

#[test]
fn a_failure_sees_all_that_it_saw_however_the_state_has_changed() {
    let mut fabric = fabric_of(registry());
    for seed in 0..60 {
        run(&mut fabric, Shelf::at(7).fill(seed)).unwrap();
        run(&mut fabric, Shelf::at(7).rummage(seed)).unwrap_err();
        run(&mut fabric, Shelf::at(7).fill(!seed)).unwrap();
        assert!(are_exact(&capture(&mut fabric, &shelf()).unwrap(), 1), "seed {seed}");
        fabric.submit(Control::Forget.operation(shelf()));
    }
}

#[test]
fn failures_outlive_every_process_and_end_after_a_month_or_with_their_role() {
    let mut fabric = fabric_of(registry());
    run(&mut fabric, Shelf::at(7).check("a secret".into())).unwrap_err();
    let peek = Shelf::at(7).peek(1).into_operation().unwrap();
    for _ in 0..3 {
        let op = fabric.submit(peek.clone());
        reply(&mut fabric, op).unwrap_err();
    }
    let restart_after = |fabric: &mut Fabric, days: u64| {
        fabric.first_wall_ms += days * 24 * 3_600_000;
        (0..PEERS).for_each(|node| fabric.start(node));
        fabric.start(crate::fabric::CLIENT);
        fabric.wait(15);
        run(fabric, Shelf::at(7).check(String::new())).unwrap();
    };
    restart_after(&mut fabric, 29);
    let first = owner(&fabric, &shelf());
    fabric.peers[first] = None;
    fabric.wait(15);
    let captured = capture(&mut fabric, &shelf()).unwrap();
    let classes = Vec::from_iter(captured.incidents().map(|it| it.class));
    assert!(classes == [Class::Rejected, Class::Crashed] && are_exact(&captured, 2));

    restart_after(&mut fabric, 2);
    assert_eq!(capture(&mut fabric, &shelf()).unwrap().incidents().count(), 0);
    run(&mut fabric, Shelf::at(7).check("a secret".into())).unwrap_err();
    fabric.submit(Control::Delete.operation(shelf()));
    fabric.wait(1);
    run(&mut fabric, Shelf::at(7).check(String::new())).unwrap();
    let captured = capture(&mut fabric, &shelf()).unwrap();
    assert!(captured.incidents().count() == 0 && !has(&captured, "a secret"));
}

#[test]
fn a_failure_has_its_chunks_only_until_they_are_taken_down() {
    let mut fabric = fabric_of(registry());
    let hashes = ["contraband", "more of that sort"].map(|text| {
        fabric.submit(Operation::Put { bytes: Bytes::from(text), fence: None });
        Hash::of(text.as_bytes())
    });
    fabric.wait(1);
    call(&mut fabric, Shelf::at(7).parse(hashes[0], hashes[1]));
    // The call is parked, and its timer brings the second chunk again.
    fabric.wait(80);
    let captured = capture(&mut fabric, &shelf()).unwrap();
    assert!(are_exact(&captured, 2) && captured.chunks.len() == 2);
    for incident in captured.incidents() {
        let kept = format!("{incident:?}");
        assert!(!kept.contains("contraband") && !kept.contains("of that sort"), "{kept}");
    }
    let mut lacking = captured.clone();
    lacking.chunks.remove(&hashes[0]);
    assert!(
        reruns(&lacking, true).iter().all(|it| it.as_ref().is_err_and(|it| it.contains("lacks")))
    );
    fabric.submit(Operation::Order(Order::TakeDown(hashes[0])));
    fabric.wait(2);
    assert!(capture(&mut fabric, &shelf()).unwrap_err().to_string().contains("taken down"));
}

#[test]
fn a_failure_that_has_read_more_than_is_kept_says_so() {
    let mut fabric = fabric_of(registry());
    (0..3).for_each(|it| drop(run(&mut fabric, Shelf::at(7).hoard(10 * it)).unwrap()));
    run(&mut fabric, Shelf::at(7).weigh()).unwrap_err();
    let captured = capture(&mut fabric, &shelf()).unwrap();
    let [without, with] = [false, true].map(|it| reruns(&captured, it).remove(0).unwrap());
    assert_eq!(
        [without.is_exact, without.is_same, with.is_exact, with.is_same],
        [false, false, false, true]
    );
}

#[test]
fn a_failure_whose_calls_results_were_not_all_kept_is_not_run() {
    for (size, is_run) in [(500_000, true), (900_000, false)] {
        let mut fabric = fabric_of(registry());
        run(&mut fabric, Shelf::at(7).compare(size)).unwrap_err();
        let rerun = reruns(&capture(&mut fabric, &shelf()).unwrap(), true).remove(0);
        assert_eq!(rerun.map(|it| it.is_same).ok(), is_run.then_some(true));
    }
}

#[test]
fn a_caller_that_gives_up_hears_that_its_call_still_runs() {
    let mut fabric = fabric_of(registry());
    let op = call(&mut fabric, Shelf::at(7).doze());
    fabric.wait(15);
    let cause = fabric.outcome(op).unwrap().clone().unwrap_err().to_string();
    assert!(cause.contains("still running on") && !cause.contains("no answer"), "{cause}");
}

#[test]
fn failures_take_only_their_part_of_a_peers_memory() {
    let mut fabric = fabric_of(registry());
    fabric.tuning.data_plane.memory_bytes = 4 << 20;
    (0..PEERS).for_each(|node| fabric.start(node));
    fabric.wait(15);
    let kept = (0..100).filter(|&name| {
        run(&mut fabric, Shelf::at(name).check("x".repeat(20_000))).unwrap_err();
        let role = RoleId::new("shelf", name).unwrap();
        capture(&mut fabric, &role).unwrap().incidents().count() > 0
    });
    // No owner keeps one once it holds six.
    let kept = kept.count();
    assert!((6..=6 * PEERS).contains(&kept), "{kept} were kept");
}
