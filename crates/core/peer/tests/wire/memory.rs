//! Roles keep to the memory budget, and can always get back under it.

use crate::fabric::{Fabric, PEERS};
use futures_util::FutureExt;
use selvedge_role::listing::{self, Selection};
use selvedge_role::{
    Call, CallError, Context, Control, Flow, Map, Registry, Result, reject, role, stored,
};
use selvedge_types::disk::DiskState;
use selvedge_types::operation::{Done, Failure, Invocation, Operation, Order, Outcome};
use selvedge_types::{Bytes, Duration, Fence, Generation, Hash, OpId, PeerId, RoleId};
use std::cell::RefCell;

const BUDGET: u64 = 256 << 10;
const ITEMS: Map<u64, String> = Map::new("items");

#[stored(crate = selvedge_role)]
#[derive(Default)]
struct Depot;

/// The fabric's peers announce this kind.
#[role(kind = "list", crate = selvedge_role)]
impl Depot {
    pub fn keep(&mut self, cx: &mut Context, key: u64, bytes: usize) {
        ITEMS.insert(cx, &key, &"x".repeat(bytes));
    }

    pub fn keep_many(&mut self, cx: &mut Context, from: u64) {
        (from..from + 500).for_each(|key| self.keep(cx, key, 0));
    }

    /// Holds a chunk, and sends a message each second.
    pub async fn pester(cx: Flow<'_, Self>, part: Hash) -> Result {
        cx.get(part).await?;
        loop {
            cx.sleep(Duration::from_secs(1)).await?;
            cx.call(Depot::at("hub").evict(0)).await?;
        }
    }

    pub fn evict(&mut self, cx: &mut Context, key: u64) -> bool {
        ITEMS.remove(cx, &key)
    }

    /// Holds a chunk while it waits for an async method's reply.
    pub async fn hold(cx: Flow<'_, Self>, part: Hash) -> Result<usize> {
        let nap = cx.call(Depot::at(1).nap());
        let bytes = cx.get(part).await?.ok_or(reject("absent"))?.len();
        nap.await?;
        cx.sleep(Duration::from_secs(1)).await.map(|()| bytes)
    }

    pub async fn file(cx: Flow<'_, Self>, part: Hash) -> Result {
        cx.get(part).await?;
        cx.call(Depot::at("index").keep(0, 5)).await
    }

    pub async fn ship(cx: Flow<'_, Self>) -> Result<Hash> {
        cx.put("parcel").await
    }

    async fn nap(cx: Flow<'_, Self>) -> Result<String> {
        cx.sleep(Duration::from_secs(2)).await.map(|()| "z".repeat(500))
    }

    /// The first message fills the memory.
    pub fn pass_on(&mut self, cx: &mut Context, bytes: usize) {
        cx.send(Depot::at("hub").keep(0, BUDGET as usize));
        cx.send(Depot::at("hub").keep(1000, bytes));
    }

    pub fn size_of(&self, cx: &Context, key: u64) -> Result<usize> {
        Ok(ITEMS.get(cx, &key)?.map_or(0, |it| it.len()))
    }

    pub fn page(&self, bytes: usize) -> String {
        "x".repeat(bytes)
    }

    fn take_page(&mut self, bytes: usize) -> String {
        self.page(bytes)
    }

    fn count_page(&mut self, cx: &mut Context) -> Result<String> {
        self.keep(cx, 0, self.size_of(cx, 0)? + 1);
        Ok(self.page(70_000))
    }

    pub async fn count_twice(cx: Flow<'_, Self>) -> Result {
        cx.call(Depot::at("hub").count_page()).await?;
        cx.sleep(Duration::from_secs(3)).await?;
        cx.call(Depot::at("hub").count_page()).await.map(drop)
    }

    /// Holds a page while it sleeps, and then asks for three at once.
    pub async fn count_side_by_side(cx: Flow<'_, Self>) -> Result {
        cx.call(Depot::at("hub").count_page()).await?;
        cx.sleep(Duration::from_secs(3)).await?;
        let pages = [(); 3].map(|()| cx.call(Depot::at("hub").count_page()));
        futures_util::future::try_join_all(pages).await.map(drop)
    }

    /// Has a step before each of its calls, and makes one more call when they have ended.
    pub async fn fan_out(cx: Flow<'_, Self>) -> Result {
        let mut pages = Vec::new();
        for number in 0..200_u64 {
            cx.step_with("number", number, |_, _, number| Ok(number))?;
            pages.push(cx.call(Depot::at("hub").take_page(70_000)));
        }
        futures_util::future::join_all(pages).await;
        match cx.call(Depot::at("index").keep(0, 5)).await {
            Err(_) => cx.call(Depot::at("index").keep(0, 5)).await,
            done => done,
        }
    }

    /// Says how many pages it got. Any other must have been too large.
    pub async fn spread(cx: Flow<'_, Self>, at_once: usize) -> Result<usize> {
        let mut got = 0;
        for roles in Vec::from_iter(0..200).chunks(at_once) {
            let pages = roles.iter().map(|it| cx.call(Depot::at(it).take_page(70_000)));
            for page in futures_util::future::join_all(Vec::from_iter(pages)).await {
                if !matches!(page, Err(selvedge_role::Error::TooLarge(_))) {
                    got += page.map(|_| 1)?;
                }
            }
        }
        Ok(got)
    }

    /// Holds 14 MB of replies, and then writes alone, up to twice.
    pub async fn hoard_and_keep(cx: Flow<'_, Self>, bytes: usize) -> Result {
        let pages = (0..20).map(|_| cx.call(Depot::at("hub").fetch_page(700_000)));
        futures_util::future::try_join_all(Vec::from_iter(pages)).await?;
        match cx.call(Depot::at("index").keep(0, bytes)).await {
            Err(_) => cx.call(Depot::at("index").keep(0, bytes)).await,
            done => done,
        }
    }

    /// Says how many pages it got.
    pub async fn count_pages(cx: Flow<'_, Self>) -> usize {
        let pages = (0..200).map(|_| cx.call(Depot::at("hub").count_page()));
        futures_util::future::join_all(Vec::from_iter(pages)).await.iter().flatten().count()
    }

    async fn fetch_page(cx: Flow<'_, Self>, bytes: usize) -> Result<String> {
        cx.sleep(Duration::ZERO).await.map(|()| "x".repeat(bytes))
    }

    /// Asks for pages until it is stopped, and then makes one more call.
    pub async fn leaf(cx: Flow<'_, Self>, method: String, at_once: usize) -> Result {
        let arguments = std::collections::BTreeMap::from([("bytes".to_owned(), 70_000)]);
        let ask = |_| cx.call(Call::<String>::untyped("list", "hub", &method, &arguments));
        loop {
            for page in Vec::from_iter((0..at_once).map(ask)) {
                if let Err(error) = page.await {
                    return cx.call(Depot::at("index").keep(0, 5)).await.and(Err(error));
                }
            }
        }
    }

    pub async fn read_and_evict(cx: Flow<'_, Self>) -> Result<bool> {
        cx.sleep(Duration::from_secs(3)).await?;
        drop(cx.call(Depot::at("hub").page(70_000)));
        cx.call(Depot::at("hub").evict(0)).await
    }

    pub async fn ask_nobody(cx: Flow<'_, Self>) -> Result {
        cx.call(Call::untyped("retired", "x", "ask", &())).await
    }

    pub async fn browse(cx: Flow<'_, Self>, delay: u64, bytes: usize) -> Result<usize> {
        cx.sleep(Duration::from_secs(delay)).await?;
        Ok(cx.call(Depot::at("hub").page(bytes)).await?.len())
    }

    pub async fn measure(cx: Flow<'_, Self>, parts: Vec<Hash>) -> Result<usize> {
        let mut bytes = 0;
        for part in parts {
            bytes += cx.get(part).await?.ok_or(reject("absent"))?.len();
        }
        cx.sleep(Duration::from_secs(1)).await.map(|()| bytes)
    }
}

fn restart(fabric: &mut Fabric) {
    (0..PEERS - 1).for_each(|node| fabric.start(node));
    fabric.wait(8);
}

fn fabric() -> Fabric {
    fabric_of(7)
}

fn fabric_of(seed: u64) -> Fabric {
    let mut fabric = Fabric::even(seed);
    fabric.most_deliveries += 200_000;
    fabric.registry = Registry::default().with_role::<Depot>();
    fabric.tuning.data_plane.memory_bytes = BUDGET;
    restart(&mut fabric);
    fabric
}

fn run(fabric: &mut Fabric, operation: Operation) -> Outcome {
    let op = fabric.submit(operation);
    while fabric.outcome(op).is_none() {
        fabric.step(&mut |_, _| {});
    }
    fabric.outcome(op).unwrap().clone()
}

fn call<T>(fabric: &mut Fabric, call: Call<T>) -> Outcome {
    run(fabric, call.into_operation().unwrap())
}

/// Asks again for 100 s, under one key.
fn call_patiently<T>(fabric: &mut Fabric, call: Call<T>) -> Result<T, CallError>
where
    T: serde::de::DeserializeOwned,
{
    let invocation = call.into_invocation().unwrap();
    let operation = Operation::Call { invocation, key: Some("once".into()) };
    let mut outcomes = (0..10).map(|_| Call::decode_outcome(run(fabric, operation.clone())));
    let ended = outcomes.find(|it| !it.as_ref().is_err_and(CallError::may_have_run));
    ended.unwrap_or_else(|| panic!("it waits for itself: {}", undelivered(fabric)))
}

fn delete(fabric: &mut Fabric, name: impl std::fmt::Display) {
    run(fabric, Control::Delete.operation(RoleId::new("list", name).unwrap())).unwrap();
}

fn fill(fabric: &mut Fabric, name: &str) {
    assert!((1..100).any(|key| call(fabric, Depot::at(name).keep(key, 10_000)).is_err()));
}

fn store(fabric: &mut Fabric, bytes: usize) -> Hash {
    let bytes = Bytes::from(vec![7; bytes]);
    run(fabric, Operation::Put { bytes: bytes.clone(), fence: None }).unwrap();
    Hash::of(&bytes)
}

fn fill_a_small_memory_beside(chunks: usize) {
    let mut fabric = fabric();
    fabric.tuning.data_plane.total_memory_bytes = BUDGET * 5 / 2;
    restart(&mut fabric);
    (0..chunks).for_each(|more| _ = store(&mut fabric, 20 + more));
    fill(&mut fabric, "hub");
    fabric.wait(3);
    for peer in fabric.peers.iter().flatten() {
        assert_eq!(peer.disk_health().unwrap().state, DiskState::Sound, "a peer is full");
    }
    (1..20).for_each(|bytes| _ = store(&mut fabric, bytes));
}

#[test]
fn a_role_that_fills_a_small_memory_makes_no_peer_full() {
    fill_a_small_memory_beside(20);
}

#[test]
fn a_role_that_fills_the_memory_beside_a_large_index_makes_no_peer_full() {
    fill_a_small_memory_beside(500);
}

#[test]
fn the_old_records_of_small_roles_stop_no_growth() {
    let mut fabric = fabric();
    (fabric.tuning, fabric.most_deliveries) = (Default::default(), usize::MAX);
    fabric.tuning.data_plane.memory_bytes = BUDGET;
    restart(&mut fabric);
    for round in 0..20 {
        for name in 0..30 {
            call(&mut fabric, Depot::at(name).keep(0, 600 - round))
                .expect("the role has not grown");
        }
    }
    call(&mut fabric, Depot::at("new").keep(0, 10_000)).expect("the states take half the budget");
}

#[test]
#[should_panic(expected = "health hides the full memory")]
fn known_issue_health_does_not_say_that_memory_refuses_growth() {
    let mut fabric = fabric();
    fill(&mut fabric, "a");
    fabric.wait(20);
    call(&mut fabric, Depot::at("new").keep(0, 10_000)).unwrap_err();
    fabric.wait(5);
    let is_told = |it: selvedge_peer::Verdict| format!("{it:?}").contains("memory budget");
    assert!(crate::health::verdicts(&fabric).any(is_told), "health hides the full memory");
}

#[test]
fn a_full_role_can_remove_a_small_entry() {
    let mut fabric = fabric();
    call(&mut fabric, Depot::at("a").keep(0, 5)).unwrap();
    fill(&mut fabric, "a");
    assert_eq!(Call::decode_outcome(call(&mut fabric, Depot::at("a").evict(0))), Ok(true));
}

#[test]
fn a_full_role_is_not_copied_for_each_message_that_it_sends() {
    const LARGE: u64 = 4 << 20;
    let mut fabric = fabric();
    fabric.tuning = Default::default();
    fabric.tuning.data_plane.memory_bytes = LARGE;
    restart(&mut fabric);
    let part = store(&mut fabric, LARGE as usize / 6);
    fabric.submit(Depot::at("a").pester(part).into_operation().unwrap());
    fabric.wait(3);
    assert!((0..200).any(|it| call(&mut fabric, Depot::at("a").keep_many(500 * it)).is_err()));
    fabric.wait(3);
    let most = allocation_counter::measure(|| fabric.wait(3)).bytes_max;
    assert!(most < LARGE / 8, "{most} more bytes were in use");
}

/// A role that has had a reply of 20 kB asks for one of `bytes`, once the other role is full.
fn read_a_full_role(seed: u64, disk: usize, bytes: usize) {
    let mut fabric = fabric_of(seed);
    if disk > 0 {
        fabric.tuning = Default::default();
        (0..PEERS - 1).for_each(|node| fabric.disks[node].size = disk);
        restart(&mut fabric);
    }
    call(&mut fabric, Depot::at(0).browse(0, 20_000)).unwrap();
    let op = fabric.submit(Depot::at(0).browse(5, bytes).into_operation().unwrap());
    // Logs shrink as they commit, which would make room.
    for _ in 0..8 {
        fill(&mut fabric, "hub");
        fabric.wait(1);
    }
    let outcome = fabric.outcome(op).cloned().map(Call::decode_outcome);
    assert_eq!(outcome, Some(Ok(bytes)), "the read waits");
}

#[test]
fn a_role_reads_as_much_of_a_full_role_as_it_did_before() {
    (1..=12).for_each(|seed| read_a_full_role(seed, 0, 20_000));
}

#[test]
fn a_role_reads_as_much_as_before_when_every_disk_fills_and_both_roles_move() {
    (1..=12).for_each(|seed| read_a_full_role(seed, 1 << 20, 20_000));
}

#[test]
fn a_role_reads_more_of_a_full_role_than_it_did_before() {
    (1..=12).for_each(|seed| read_a_full_role(seed, 0, 40_000));
}

fn leaf_until_told(method: &str, at_once: usize) {
    let mut fabric = fabric();
    fabric.most_deliveries = usize::MAX;
    let outcome = call(&mut fabric, Depot::at("a").leaf(method.into(), at_once));
    let error = Call::<()>::decode_outcome(outcome).unwrap_err();
    if error.may_have_run() {
        fabric.wait(200);
        panic!("it waits for itself: {}", undelivered(&mut fabric));
    }
    assert!(error.to_string().contains("memory budget"), "{method}: {error}");
    let undone = call(&mut fabric, Depot::at("index").size_of(0));
    assert_eq!(Call::decode_outcome(undone), Ok(5));
}

#[test]
fn a_call_whose_replies_fill_the_memory_is_told_so() {
    ["page", "take_page", "fetch_page"].into_iter().for_each(|method| leaf_until_told(method, 1));
    leaf_until_told("page", 200);
}

#[test]
fn writes_that_were_begun_together_are_undone_once_their_replies_fill_the_memory() {
    leaf_until_told("take_page", 200);
    let mut fabric = fabric();
    fabric.most_deliveries = usize::MAX;
    let got = Call::<u64>::decode_outcome(call(&mut fabric, Depot::at("a").count_pages())).unwrap();
    assert!((1..2 * BUDGET / 70_000).contains(&got), "{got}");
    assert_eq!(Call::decode_outcome(call(&mut fabric, Depot::at("hub").size_of(0))), Ok(got));
}

#[test]
fn async_calls_that_were_begun_together_do_not_wait_for_the_room_that_their_replies_take() {
    leaf_until_told("fetch_page", 200);
}

#[test]
fn writes_to_many_roles_do_not_wait_for_the_room_that_their_replies_take() {
    for (seed, at_once) in (1..=9).zip([200, 2, 1].into_iter().cycle()) {
        let mut fabric = fabric_of(seed);
        fabric.most_deliveries = usize::MAX;
        let got = call_patiently(&mut fabric, Depot::at("a").spread(at_once)).unwrap();
        assert!((1..200).contains(&got), "{got} with {at_once} at once");
    }
}

#[test]
#[should_panic(expected = "a call has outlasted its client")]
fn known_issue_writes_to_many_roles_can_take_a_minute_in_a_full_memory() {
    for seed in 1..=9 {
        let mut fabric = fabric_of(seed);
        fabric.most_deliveries = usize::MAX;
        let outcome = call(&mut fabric, Depot::at("a").spread(1));
        assert!(!matches!(outcome, Err(Failure::Unknown(_))), "a call has outlasted its client");
    }
}

#[test]
fn a_lone_write_does_not_wait_for_the_room_that_its_call_holds() {
    for (bytes, kept) in [(5, 5), (20_000, 0)] {
        let mut fabric = fabric();
        fabric.most_deliveries = usize::MAX;
        let ended = call(&mut fabric, Depot::at("a").hoard_and_keep(bytes));
        let ended = Call::<()>::decode_outcome(ended);
        assert!(!ended.as_ref().is_err_and(CallError::may_have_run), "it waits for itself");
        assert_eq!(ended.is_ok(), kept > 0, "{ended:?}");
        let size = Call::decode_outcome(call(&mut fabric, Depot::at("index").size_of(0)));
        assert_eq!(size, Ok(kept));
    }
}

#[test]
fn a_write_that_was_begun_alone_waits_for_room() {
    let mut fabric = fabric();
    fabric.submit(Depot::at("a").count_twice().into_operation().unwrap());
    fabric.wait(1);
    call(&mut fabric, Depot::at("a").keep(1, BUDGET as usize)).unwrap();
    fabric.wait(5);
    call(&mut fabric, Depot::at("a").evict(1)).unwrap();
    fabric.wait(20);
    assert_eq!(Call::decode_outcome(call(&mut fabric, Depot::at("hub").size_of(0))), Ok(2));
}

#[test]
fn a_few_writes_side_by_side_wait_for_the_room_that_another_role_has_taken() {
    let mut fabric = fabric();
    fabric.tuning.data_plane.memory_bytes = 8 * BUDGET;
    restart(&mut fabric);
    fabric.submit(Depot::at("a").count_side_by_side().into_operation().unwrap());
    fabric.wait(1);
    let filled = (0..8).filter(|&it| call(&mut fabric, Depot::at("a").keep(it, 500_000)).is_ok());
    assert!(filled.count() < 8);
    fabric.wait(5);
    (0..8).for_each(|it| _ = call(&mut fabric, Depot::at("a").evict(it)).unwrap());
    fabric.wait(20);
    assert_eq!(Call::decode_outcome(call(&mut fabric, Depot::at("hub").size_of(0))), Ok(4));
}

#[test]
fn writes_with_steps_between_them_do_not_wait_for_their_own_replies() {
    let mut fabric = fabric();
    fabric.most_deliveries = usize::MAX;
    let ended = Call::decode_outcome(call(&mut fabric, Depot::at("a").fan_out()));
    assert_eq!(ended, Ok(()), "{}", undelivered(&mut fabric));
}

#[test]
fn a_page_that_finds_no_room_holds_up_no_later_message() {
    let mut fabric = fabric();
    let op = fabric.submit(Depot::at(0).read_and_evict().into_operation().unwrap());
    fabric.wait(1);
    call(&mut fabric, Depot::at("hub").keep(0, BUDGET as usize)).unwrap();
    fabric.wait(7);
    assert_eq!(fabric.outcome(op).cloned().map(Call::decode_outcome), Some(Ok(true)));
}

#[test]
fn a_message_that_waits_for_memory_is_listed_and_can_be_discarded() {
    let mut fabric = fabric();
    call(&mut fabric, Depot::at(0).pass_on(10_000)).unwrap();
    fabric.wait(5);
    let has_come = call(&mut fabric, Depot::at("hub").size_of(1000));
    assert_eq!(Call::decode_outcome(has_come), Ok(0), "the message has not waited");
    let listed = undelivered(&mut fabric);
    assert!(listed.contains("memory budget"), "{listed}");
    discard(&mut fabric, "list/hub").unwrap();
    fabric.wait(10);
    assert_eq!(undelivered(&mut fabric), "");
    delete(&mut fabric, "hub");
    fabric.wait(10);
    assert_eq!(Call::decode_outcome(call(&mut fabric, Depot::at("hub").size_of(1000))), Ok(0));
}

/// Drops the next message from `list/0` to `receiver`.
fn discard(fabric: &mut Fabric, receiver: &str) -> Result<(), CallError> {
    let (role, method) = (receiver.parse().unwrap(), Control::Discard.method().into());
    let invocation = Invocation { role, method, args: r#"{"from": "list/0"}"#.into() };
    Call::decode_outcome(run(fabric, Operation::Call { invocation, key: None }))
}

/// All that the list of roles says of messages that have not been taken.
fn undelivered(fabric: &mut Fabric) -> String {
    let (fabric, peers) = (RefCell::new(fabric), [0, 1, 2, 3].map(PeerId));
    let execute = async |it| run(&mut fabric.borrow_mut(), it);
    let listed = listing::list(&peers, Selection { kind: None, after: None, limit: 100 }, execute);
    let listed = listed.now_or_never().unwrap().unwrap();
    listed.into_iter().flat_map(|it| it.undelivered.into_values()).collect()
}

#[test]
fn a_message_for_a_missing_kind_is_listed_and_can_be_discarded() {
    let mut fabric = fabric();
    let ops = [(); 2].map(|()| fabric.submit(Depot::at(0).ask_nobody().into_operation().unwrap()));
    for op in ops {
        fabric.wait(2);
        assert!(undelivered(&mut fabric).contains("its message to retired/x waits"));
        assert!(fabric.outcome(op).is_none());
        discard(&mut fabric, "retired/x").unwrap();
        fabric.wait(1);
        let error = Call::<()>::decode_outcome(fabric.outcome(op).unwrap().clone()).unwrap_err();
        assert!(error.to_string().contains("discarded"), "{error}");
    }
    assert_eq!(undelivered(&mut fabric), "");
    assert!(discard(&mut fabric, "retired/x").unwrap_err().to_string().contains("no message"));
    fabric.wait(10);
}

#[stored(crate = selvedge_role)]
#[derive(Default)]
struct Retired;

#[role(kind = "retired", crate = selvedge_role)]
impl Retired {
    fn ask(&mut self) {}
}

#[test]
fn a_keyed_discard_drops_one_message_though_its_missing_kind_comes() {
    let mut fabric = fabric();
    let ops = [(); 2].map(|()| fabric.submit(Depot::at(0).ask_nobody().into_operation().unwrap()));
    fabric.wait(1);
    let discard = |fabric: &mut Fabric, role: &str, args: &'static str| {
        let (role, method) = (role.parse().unwrap(), Control::Discard.method().into());
        let invocation = Invocation { role, method, args: args.into() };
        let call = Operation::Call { invocation, key: Some("once".into()) };
        Call::<()>::decode_outcome(run(fabric, call))
    };
    let error = discard(&mut fabric, "retired/x", r#"{"from": "list/0"}"#).unwrap_err();
    assert!(error.to_string().contains(r#"on list/0 with {"to": "retired/x"}"#), "{error}");
    for _ in 0..2 {
        discard(&mut fabric, "list/0", r#"{"to": "retired/x"}"#).unwrap();
        fabric.wait(1);
    }
    assert_eq!(ops.iter().filter_map(|op| fabric.outcome(*op)).count(), 1);
    fabric.registry = fabric.registry.clone().with_role::<Retired>();
    restart(&mut fabric);
    discard(&mut fabric, "list/0", r#"{"to": "retired/x"}"#).unwrap();
}

#[test]
fn declared_roles_that_do_not_fit_are_reported_and_go_when_their_count_is_lowered() {
    for restarts in [false, true] {
        let mut fabric = fabric();
        fabric.most_deliveries = usize::MAX;
        fabric.tuning.data_plane.unload_after = Duration::from_secs(20);
        restart(&mut fabric);
        let mut declare = |count| {
            let order = Order::DeclareRoles { kind: "list".into(), count };
            run(&mut fabric, Operation::Order(order)).unwrap();
            if restarts {
                restart(&mut fabric);
            }
            fabric.wait(30);
            Vec::from_iter(fabric.peers.iter().flatten().map(|it| it.status(fabric.now())))
        };
        let crowded = declare(1000);
        assert!(crowded.iter().map(|it| it.roles_acting).sum::<usize>() < 1000);
        let crowded = serde_json::to_string(&crowded).unwrap();
        assert!(crowded.contains("declared roles wait for memory"), "every peer is ready");
        for status in declare(2) {
            assert!(
                status.ready && status.role_memory_bytes < BUDGET / 4,
                "{restarts}: {status:?}"
            );
        }
        call(&mut fabric, Depot::at("new").keep(0, 5)).unwrap();
    }
}

#[test]
fn the_chunks_that_a_call_reads_keep_to_the_budget() {
    let mut fabric = fabric();
    let parts = vec![store(&mut fabric, 20_000); 64];
    let op = fabric.submit(Depot::at("a").measure(parts).into_operation().unwrap());
    while fabric.outcome(op).is_none() {
        fabric.step(&mut |fabric, _| {
            for peer in fabric.peers.iter().flatten() {
                let used = peer.status(fabric.now()).role_memory_bytes;
                assert!(used < 2 * BUDGET, "{used}");
            }
        });
    }
    let error = Call::<usize>::decode_outcome(fabric.outcome(op).unwrap().clone()).unwrap_err();
    assert!(error.to_string().contains("memory budget"), "{error}");
    call(&mut fabric, Depot::at("b").keep(0, 5)).expect("the call's end has freed its chunks");
}

#[test]
fn a_chunk_is_read_once_another_role_has_made_room() {
    let mut fabric = fabric();
    let part = store(&mut fabric, 20_000);
    fill(&mut fabric, "hog");
    // A declared role is small, so it may still begin the call.
    let op = fabric.submit(Depot::at(0).measure(vec![part; 2]).into_operation().unwrap());
    fabric.wait(3);
    assert!(fabric.outcome(op).is_none());
    delete(&mut fabric, "hog");
    fabric.wait(6);
    assert_eq!(Call::decode_outcome(fabric.outcome(op).unwrap().clone()), Ok(40_000));
}

#[test]
fn a_reply_reaches_the_call_that_holds_the_memory() {
    let mut fabric = fabric();
    let part = store(&mut fabric, BUDGET as usize);
    let held = call(&mut fabric, Depot::at("a").hold(part));
    assert_eq!(Call::decode_outcome(held), Ok(BUDGET));
}

#[test]
fn a_call_that_holds_the_memory_does_not_stop_the_role_that_it_calls() {
    let mut fabric = fabric();
    let part = store(&mut fabric, BUDGET as usize);
    for name in ["a", "index"] {
        assert_eq!(Call::decode_outcome(call(&mut fabric, Depot::at(name).file(part))), Ok(()));
    }
}

#[test]
fn chunks_keep_to_the_budget_of_each_holder_and_stop_no_call_there() {
    for small in 0..PEERS - 1 {
        let mut fabric = fabric();
        fabric.tuning.data_plane.memory_bytes = 64 * BUDGET;
        (0..PEERS - 1).filter(|&node| node != small).for_each(|node| fabric.start(node));
        fabric.wait(8);
        let part = store(&mut fabric, 20_000);
        let op = fabric.submit(Depot::at("a").measure(vec![part; 64]).into_operation().unwrap());
        while fabric.outcome(op).is_none() {
            fabric.step(&mut |fabric, _| {
                let status = fabric.peers[small].as_ref().unwrap().status(fabric.now());
                assert!(status.role_memory_bytes < 2 * BUDGET, "p{small}");
            });
        }
        let part = store(&mut fabric, BUDGET as usize);
        assert_eq!(Call::decode_outcome(call(&mut fabric, Depot::at("a").file(part))), Ok(()));
    }
}

#[test]
fn a_floor_refuses_stale_owners_and_a_rightful_one_rises_above_it() {
    let mut fabric = fabric();
    fabric.tuning = Default::default();
    fabric.tuning.data_plane.fence_bytes = 0;
    fabric.tuning.data_plane.unload_after = Duration::from_secs(1);
    restart(&mut fabric);
    let ship = |fabric: &mut Fabric| match call(fabric, Depot::at("a").ship()) {
        Ok(Done::Reply { generation, result: Ok(_) }) => generation,
        other => panic!("{other:?}"),
    };
    let put = |fabric: &mut Fabric, role: &str, generation| {
        let fence = Some(Fence { role: role.parse().unwrap(), generation });
        let op = OpId(1 << 40 | fabric.outcomes.len() as u64);
        let operation = Operation::Put { bytes: "parcel".into(), fence };
        fabric.give(0, selvedge_peer::Input::Submit { op, operation });
        fabric.wait(2);
        fabric.outcome(op).unwrap().clone()
    };
    let old = ship(&mut fabric);
    let floor = Generation(old.0 + 5);
    put(&mut fabric, "list/other", floor).unwrap();
    assert_eq!(ship(&mut fabric), floor);
    // The last generation of this view, and then one of a view that a restore has forgotten.
    let floor = Generation(Generation::first_in(old.view()).0 + 1023);
    put(&mut fabric, "list/other", floor).unwrap();
    put(&mut fabric, "list/forgotten", Generation(u64::MAX / 2)).unwrap();
    for _ in 0..2 {
        assert_eq!(ship(&mut fabric), floor);
        fabric.wait(5);
    }
    restart(&mut fabric);
    assert_eq!(put(&mut fabric, "list/a", old), Err(Failure::Fenced(floor)));
}

/// Makes and deletes `count` roles, and then makes one again after a restart.
fn make_and_delete(count: u64) {
    let mut fabric = fabric();
    fabric.most_deliveries = usize::MAX;
    for name in 100..100 + count {
        call(&mut fabric, Depot::at(name).keep(0, 1)).expect("a new role has room");
        delete(&mut fabric, name);
    }
    restart(&mut fabric);
    assert_eq!(Call::decode_outcome(call(&mut fabric, Depot::at(100).evict(0))), Ok(false));
}

#[test]
fn deleted_roles_give_their_memory_back() {
    make_and_delete(600);
}

#[test]
fn deleted_roles_of_three_times_the_budget_leave_room() {
    make_and_delete(2000);
}

#[test]
fn a_peer_copies_no_more_roles_than_its_memory_holds_until_it_has_more() {
    const ROLES: u64 = 40;
    let mut fabric = fabric();
    fabric.tuning.data_plane.memory_bytes = 64 * BUDGET;
    restart(&mut fabric);
    for (name, key) in (100..100 + ROLES).flat_map(|name| (0..4).map(move |key| (name, key))) {
        call(&mut fabric, Depot::at(name).keep(key, 20_000)).unwrap();
    }
    let used = |fabric: &Fabric| {
        fabric.peers[PEERS - 1].as_ref().unwrap().status(fabric.now()).role_memory_bytes
    };
    fabric.tuning.data_plane.memory_bytes = BUDGET;
    fabric.start(PEERS - 1);
    for _ in 0..40 {
        fabric.wait(1);
        // The budget is two fifths of the memory.
        assert!(used(&fabric) < BUDGET / 2 * 5, "it has run out, with {}", used(&fabric));
    }
    for name in 100..100 + ROLES {
        assert_eq!(Call::decode_outcome(call(&mut fabric, Depot::at(name).evict(0))), Ok(true));
    }
    fabric.tuning.data_plane.memory_bytes = 64 * BUDGET;
    fabric.start(PEERS - 1);
    fabric.wait(20);
    assert!(used(&fabric) > 3 * BUDGET, "{}", used(&fabric));
}

#[test]
fn many_roles_that_read_at_once_keep_to_a_small_replicas_budget_and_end() {
    let mut fabric = fabric();
    fabric.tuning.data_plane.memory_bytes = 1024 * BUDGET;
    (1..PEERS - 1).for_each(|node| fabric.start(node));
    fabric.wait(8);
    let part = store(&mut fabric, 1 << 20);
    let file = |name| Depot::at(100 + name).file(part).into_operation().unwrap();
    let ops: Vec<_> = (0..40).map(|name| fabric.submit(file(name))).collect();
    let (end, mut most) = (fabric.now().time + Duration::from_secs(11), 0);
    while fabric.now().time < end {
        fabric.step(&mut |fabric, _| {
            let status = fabric.peers[0].as_ref().unwrap().status(fabric.now());
            most = most.max(status.role_memory_bytes);
        });
    }
    // Each owner may pass its credit by one chunk, which counts in the state and in its record.
    assert!(most < BUDGET + 2 * (PEERS as u64) * (1 << 20), "it held {most} bytes");
    for op in ops {
        let outcome = fabric.outcome(op).unwrap();
        assert!(!matches!(outcome, Err(Failure::Unknown(_))), "each call ends");
    }
}

/// A peer with this budget joins, and another fails. Says whether the rest make three copies again.
fn is_repaired(budget: u64) -> bool {
    const ROLES: u64 = 40;
    let mut fabric = fabric();
    fabric.most_deliveries += 2_000_000;
    fabric.tuning.data_plane.memory_bytes = 64 * BUDGET;
    restart(&mut fabric);
    for name in 100..100 + ROLES {
        call(&mut fabric, Depot::at(name).keep(0, 80_000)).unwrap();
    }
    fabric.tuning.data_plane.memory_bytes = budget;
    fabric.start(PEERS - 1);
    fabric.wait(40);
    fabric.peers[0] = None;
    fabric.wait(1200);
    for name in 100..100 + ROLES {
        assert_eq!(Call::decode_outcome(call(&mut fabric, Depot::at(name).evict(1))), Ok(false));
    }
    let used = fabric.peers.iter().flatten().map(|it| it.status(fabric.now()).role_memory_bytes);
    used.sum::<u64>() >= 3 * ROLES * 80_000
}

#[test]
fn a_third_copy_passes_over_a_peer_without_memory() {
    assert!(is_repaired(64 * BUDGET));
    assert!(is_repaired(BUDGET), "three peers have room");
}

#[test]
fn a_holder_that_comes_back_without_memory_for_its_slots_is_replaced() {
    const ROLES: u64 = 40;
    for is_wiped in [false, true] {
        let mut fabric = fabric();
        fabric.most_deliveries += 2_000_000;
        fabric.tuning.data_plane.memory_bytes = 64 * BUDGET;
        restart(&mut fabric);
        fabric.peers[0] = None;
        fabric.wait(8);
        for name in 100..100 + ROLES {
            call(&mut fabric, Depot::at(name).keep(0, 80_000)).unwrap();
        }
        if is_wiped {
            fabric.disks[0] = selvedge_store::testing::Disk::new(0);
        }
        fabric.tuning.data_plane.memory_bytes = BUDGET;
        fabric.start(0);
        fabric.wait(300);
        let used =
            fabric.peers.iter().flatten().map(|it| it.status(fabric.now()).role_memory_bytes);
        assert!(used.sum::<u64>() >= 3 * ROLES * 80_000, "three peers have room");
        for name in 100..100 + ROLES {
            let evicted = call(&mut fabric, Depot::at(name).evict(0));
            assert_eq!(Call::decode_outcome(evicted), Ok(true));
        }
    }
}

#[test]
fn roles_grow_at_their_first_call_after_a_replica_has_memory_again() {
    let mut fabric = fabric();
    // A drawn tuning may unload the roles, and with them what their owners have heard.
    fabric.tuning = Default::default();
    for node in 0..PEERS - 1 {
        fabric.tuning.data_plane.memory_bytes = if node == 0 { BUDGET } else { 1024 * BUDGET };
        fabric.start(node);
    }
    fabric.wait(25);
    let grow = |fabric: &mut Fabric, name, key| call(fabric, Depot::at(100 + name).keep(key, 500));
    (0..12).for_each(|name| drop(grow(&mut fabric, name, 0).unwrap()));
    let is_hog = |name: &u64| {
        (1..100).any(|key| call(&mut fabric, Depot::at(name).keep(key, 10_000)).is_err())
    };
    let hog = (200..220).find(is_hog).expect("the small peer holds one of them");
    for key in 1..3 {
        assert!((0..12).filter(|&name| grow(&mut fabric, name, key).is_err()).count() > 0);
    }
    delete(&mut fabric, hog);
    fabric.wait(3);
    (0..12).for_each(|name| drop(grow(&mut fabric, name, 3).unwrap()));
}

#[test]
fn small_roles_read_chunks_in_the_last_eighth_of_a_replicas_budget() {
    const SMALL_BUDGET: u64 = 8 * BUDGET;
    let mut fabric = fabric();
    fabric.most_deliveries += 2_000_000;
    fabric.tuning = Default::default();
    for node in 0..PEERS - 1 {
        fabric.tuning.data_plane.memory_bytes = if node == 0 { SMALL_BUDGET } else { 1 << 30 };
        fabric.start(node);
    }
    fabric.wait(25);
    let part = store(&mut fabric, 5000);
    (100..112).for_each(|name| drop(call(&mut fabric, Depot::at(name).keep(0, 5)).unwrap()));
    let is_hog = |name: &u64| {
        (1..100).any(|key| call(&mut fabric, Depot::at(name).keep(key, 20_000)).is_err())
    };
    let hog = (200..220).find(is_hog).expect("the small peer holds one of them");
    // Recent records count until they are trimmed.
    for key in 100..110 {
        fabric.wait(2);
        drop(call(&mut fabric, Depot::at(hog).keep(key, 20_000)));
    }
    for name in 100..112 {
        let used = fabric.peers[0].as_ref().unwrap().status(fabric.now()).role_memory_bytes;
        assert!((SMALL_BUDGET / 8 * 7..SMALL_BUDGET).contains(&used), "{used}");
        let read = call(&mut fabric, Depot::at(name).measure(vec![part]));
        assert_eq!(Call::decode_outcome(read), Ok(5000), "role {name}");
    }
}
