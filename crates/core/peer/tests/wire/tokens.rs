//! Named tokens: their rights, their quotas and their end.

use crate::fabric::{CLIENT, Fabric, endpoint};
use selvedge_access::{Directory, Listed};
use selvedge_net::{Forward, Leg, PathMessage};
use selvedge_peer::Input;
use selvedge_role::{
    Call, CallError, Caller, Context, Control, Flow, Map, Registry, Result, role, stored,
};
use selvedge_testkit::Packet;
use selvedge_types::disk::Area;
use selvedge_types::net::{Access, Frame, Lane, Protocol, Sender};
use selvedge_types::operation::{Done, Failure, Operation, Order, Outcome, RoleError, Topic};
use selvedge_types::request::{CallId, Request, RequestKind};
use selvedge_types::token::{Grant, TokenId};
use selvedge_types::*;
use selvedge_view::View;
use serde::de::DeserializeOwned;
use std::sync::Arc;

const PAGES: Map<u64, String> = Map::new("p");
const QUOTA: u64 = 400_000;

#[stored(crate = selvedge_role)]
#[derive(Default)]
struct Book {
    signed: Vec<Caller>,
}

#[role(kind = "list", crate = selvedge_role)]
impl Book {
    pub fn who(&self, cx: &Context) -> Caller {
        cx.caller()
    }

    pub fn sign(&mut self, cx: &mut Context) -> Vec<Caller> {
        self.signed.push(cx.caller());
        self.signed.clone()
    }

    pub fn fill(&mut self, cx: &mut Context, page: u64, bytes: usize) {
        PAGES.insert(cx, &page, &"x".repeat(bytes));
    }

    pub fn echo(&mut self, bytes: usize) -> String {
        "x".repeat(bytes)
    }

    pub fn pass_on(&mut self, cx: &mut Context, page: u64, text: String) {
        cx.send(Book::at("other").write(page, text));
    }

    fn write(&mut self, cx: &mut Context, page: u64, text: String) {
        PAGES.insert(cx, &page, &text);
    }

    pub async fn pin(flow: Flow<'_, Self>) -> Result<PinId> {
        flow.create_pin("p").await
    }

    pub async fn revoke(flow: Flow<'_, Self>, name: String) -> Result {
        flow.call(Directory::at(Directory::of_name(&name)).revoke(name)).await
    }
}

fn running(seed: u64) -> Fabric {
    let mut fabric = Fabric::new(seed);
    (fabric.most_deliveries, fabric.tuning) = (usize::MAX, Default::default());
    fabric.registry = Registry::default().with_role::<Book>().with_role::<Directory>();
    [0, 1, 2, 3, CLIENT].into_iter().for_each(|node| fabric.start(node));
    fabric.wait(8);
    fabric
}

fn view(fabric: &Fabric) -> Arc<View> {
    fabric.peers.iter().flatten().next().unwrap().view().unwrap().clone()
}

fn finish(fabric: &mut Fabric, op: OpId) -> Outcome {
    while fabric.outcome(op).is_none() {
        fabric.step(&mut |_, _| {});
    }
    fabric.outcomes.extract_if(.., |it| it.0 == op).next().unwrap().1
}

/// A native client with this access, or else one of this peer's gateway.
#[derive(Clone, Copy)]
struct User(Access, Option<usize>);

const ADMIN: User = User(Access::Admin, None);

impl User {
    fn run(self, fabric: &mut Fabric, operation: Operation) -> Outcome {
        fabric.access = self.0;
        let Some(node) = self.1 else {
            let op = fabric.submit(operation);
            return finish(fabric, op);
        };
        let (op, operation) = (OpId(1 << 40), Operation::OnBehalf(self.0, operation.into()));
        fabric.give(node, Input::Submit { op, operation });
        finish(fabric, op)
    }

    fn call<T: DeserializeOwned>(
        self,
        fabric: &mut Fabric,
        call: Call<T>,
    ) -> core::result::Result<T, CallError> {
        Call::decode_outcome(self.run(fabric, call.into_operation().unwrap()))
    }

    /// How many of the operations succeed before one meets the quota.
    fn until_full(self, fabric: &mut Fabric, nth: impl Fn(u64) -> Operation) -> u64 {
        let (done, failure) =
            (0..200).find_map(|n| Some((n, self.run(fabric, nth(n)).err()?))).unwrap();
        assert!(matches!(&failure, Failure::Forbidden(why) if why.contains("quota")), "{failure}");
        done
    }
}

fn creation(name: &str, life_ms: Option<u64>) -> (TokenId, Call<Listed>) {
    let (mut id, home) = (TokenId::of(name.as_bytes()), Directory::of_name(name));
    id.0[0] = home;
    let (read, write) = (vec!["list/seen".into()], vec!["list/own-*".into()]);
    let grant = Grant { name: name.into(), read, write, quota: Some(QUOTA) };
    (id, Directory::at(home).create(id, grant, life_ms))
}

fn create(fabric: &mut Fabric, name: &str, life_ms: Option<u64>) -> Access {
    let (id, call) = creation(name, life_ms);
    ADMIN.call(fabric, call).unwrap();
    Access::Named(id)
}

fn keyed<T>(call: Call<T>, key: impl ToString) -> Operation {
    Operation::Call {
        invocation: call.into_invocation().unwrap(),
        key: Some(key.to_string().into()),
    }
}

fn restart_owner_of<T>(fabric: &mut Fabric, call: Call<T>) {
    let owner = view(fabric).owner(&call.into_invocation().unwrap().role).unwrap().0 as usize;
    fabric.peers[owner] = None;
    fabric.wait(5);
    fabric.start(owner);
    fabric.wait(5);
}

#[test]
fn a_named_token_does_only_what_its_patterns_allow() {
    let fabric = &mut running(1);
    let token = create(fabric, "t", None);
    let foreign = ADMIN.call(fabric, Book::at("other").pin()).unwrap();
    for user in [User(token, None), User(token, Some(0))] {
        assert_eq!(user.call(fabric, Book::at("seen").who()), Ok(Caller::Token("t".into())));
        for operation in [
            Book::at("seen").sign().into_operation().unwrap(),
            Book::at("other").who().into_operation().unwrap(),
            Control::Delete.operation("list/own-1".parse().unwrap()),
            creation("more", None).1.into_operation().unwrap(),
            Directory::at(0).list(String::new()).into_operation().unwrap(),
            Operation::put("x".into(), PinId::PERMANENT),
            Operation::put("x".into(), foreign),
            Operation::Order(Order::CreatePin { name: "p".into(), fence: None }),
            Operation::Order(Order::Drain("p1".into())),
            Operation::Inspect { peer: PeerId(1), topic: Topic::Status },
        ] {
            let outcome = user.run(fabric, operation.clone());
            let is_refused = matches!(&outcome, Err(Failure::Forbidden(why)) if why.starts_with("the token t may not"));
            assert!(is_refused, "{operation:?}: {outcome:?}");
        }
        let through_a_role = user.call(fabric, Book::at("own-1").revoke("t".into()));
        assert!(matches!(through_a_role, Err(CallError::Role(RoleError::Forbidden(_)))));
    }
    let by_writer = User(Access::Write, None).call(fabric, creation("more", None).1);
    assert!(matches!(by_writer, Err(CallError::Fabric(Failure::Forbidden(_)))));
}

#[test]
fn no_client_passes_for_another_directly_or_through_a_gatherer_or_by_its_key() {
    let fabric = &mut running(2);
    let [a, b] = ["a", "b"].map(|name| create(fabric, name, None));
    let sign = || Book::at("own-1").sign();
    let invocation = sign().into_invocation().unwrap();
    let owner = view(fabric).owner(&invocation.role).unwrap().0 as usize;
    let (id, round_trips) = (CallId::Key("direct".into()), Default::default());
    let direct = RequestKind::Call { invocation: invocation.clone(), id, round_trips };
    let gathered = RequestKind::Gather { invocation, id: Some(CallId::Key("gathered".into())) };
    for (node, kind) in [(owner, direct), ((owner + 1) % 4, gathered)] {
        let behalf = Some(Access::Admin);
        let request = Request { priority: u16::MAX, behalf, ..Request::new(OpId(1), kind) };
        fabric.receive(
            node,
            endpoint(CLIENT),
            a,
            Frame::new(Sender::default(), &request, Bytes::new()),
        );
    }
    fabric.wait(1);
    restart_owner_of(fabric, sign());
    for (token, key, signed) in [(b, "direct", "aab"), (b, "direct", "aab"), (a, "new", "aaba")] {
        let names = signed.chars().map(|it| Caller::Token(it.to_string().into()));
        let outcome = User(token, None).run(fabric, keyed(sign(), key));
        assert_eq!(Call::decode_outcome(outcome), Ok(Vec::from_iter(names)));
    }
}

#[test]
fn chunks_count_against_a_quota_through_a_failover_until_their_pin_is_dropped() {
    for (seed, gateway) in [(3, None), (4, Some(1))] {
        let fabric = &mut running(seed);
        let user = User(create(fabric, "t", None), gateway);
        let put =
            |pin, from: u64| move |n| Operation::put(vec![(from + n) as u8; 30_000].into(), pin);
        let pin = user.call(fabric, Book::at("own-1").pin()).unwrap();
        (0..12).for_each(|n| drop(user.run(fabric, put(pin, 0)(n % 6)).unwrap()));
        restart_owner_of(fabric, creation("t", None).1);
        let more = user.until_full(fabric, put(pin, 6));
        assert!((6..=7).contains(&more), "{more}");
        ADMIN.run(fabric, Operation::Order(Order::DropPin { pin, fence: None })).unwrap();
        let pin = user.call(fabric, Book::at("own-1").pin()).unwrap();
        let again = user.until_full(fabric, put(pin, 0));
        assert!((12..=13).contains(&again), "{again}");
    }
}

#[test]
fn a_chunk_counts_once_though_a_holder_that_is_marked_up_misses_it() {
    for (seed, gateway) in (0..12).zip([None, Some(1)].into_iter().cycle()) {
        let fabric = &mut running(seed);
        let user = User(create(fabric, "t", None), gateway);
        let pin = user.call(fabric, Book::at("own-1").pin()).unwrap();
        match seed % 3 {
            0 => fabric.stalled = Some((2, Area::Chunks)),
            1 => fabric.peers[2] = None,
            _ => {}
        }
        let done = user.until_full(fabric, |n| Operation::put(vec![n as u8; 10_000].into(), pin));
        assert!((35..=39).contains(&done), "seed {seed}: {done}");
    }
}

/// What the directory has counted, once all peers have given their credit back.
fn counted(fabric: &mut Fabric) -> u64 {
    fabric.wait(3);
    let list = Directory::at(Directory::of_name("t")).list(String::new());
    ADMIN.call(fabric, list).unwrap()[0].usage.total(&view(fabric), fabric.now().wall_ms)
}

fn is_peers_put(packet: &Packet) -> bool {
    let envelope = packet.frame.open().unwrap();
    packet.from != CLIENT
        && envelope.protocol == Protocol::Request
        && matches!(envelope.message().unwrap(), Request { kind: RequestKind::Put { .. }, .. })
}

/// A holder passes a chunk on, as a gateway or for a client. It reaches all but the holders in the mask
/// `deaf`, and is restarted. Gives the percentage of the chunk that is counted, if it is stored.
fn count_after_a_restart(is_gateway: bool, deaf: u8, is_repeated: bool) -> Option<u64> {
    const SIZE: usize = 200_000;
    let fabric = &mut running(9);
    let token = create(fabric, "t", None);
    let set = Directory::at(Directory::of_name("t")).set_quota("t".into(), Some(2 * QUOTA));
    ADMIN.call(fabric, set).unwrap();
    let pin = User(token, None).call(fabric, Book::at("own-1").pin()).unwrap();
    let (bytes, before) = (Bytes::from(vec![7; SIZE]), counted(fabric));
    let (hash, put) = (Hash::of(&bytes), Operation::put(bytes, pin));
    let slot = view(fabric).slot(hash.slot(view(fabric).slot_count()));
    let holders = [0, 1, 2].map(|it| slot.holders[it].0 as usize);
    let is_deaf = move |node| (0..3).any(|it| holders[it] == node && deaf >> it & 1 == 1);
    fabric.loses = Box::new(move |it| is_deaf(it.to) && is_peers_put(it));
    fabric.access = token;
    let (node, operation) = match is_gateway {
        true => (holders[0], Operation::OnBehalf(token, put.clone().into())),
        false => (CLIENT, put.clone()),
    };
    fabric.give(node, Input::Submit { op: OpId(1 << 41), operation });
    let mut sender = None;
    for _ in 0..8 {
        fabric.step(&mut |_, it| sender = sender.or(is_peers_put(it).then_some(it.from)));
    }
    fabric.loses = Box::new(|_| false);
    fabric.start(sender.expect("no holder has passed it on"));
    fabric.start(CLIENT);
    fabric.wait(if is_repeated { 4 } else { 30 });
    if is_repeated {
        User(token, None).run(fabric, put).unwrap();
    }
    let is_stored = ADMIN.run(fabric, Operation::Get(hash)).unwrap() != Done::Absent;
    is_stored.then(|| (counted(fabric) - before) * 100 / SIZE as u64)
}

#[test]
fn a_chunk_counts_in_full_though_the_holder_that_passes_it_on_is_restarted() {
    for (is_gateway, is_repeated) in [(false, true), (false, false), (true, true), (true, false)] {
        let percents = [0, 1, 2, 4, 7].map(|it| count_after_a_restart(is_gateway, it, is_repeated));
        // The share of the one that died may count twice, and its credit counts too.
        let are_right = percents.iter().flatten().all(|it| (100..150).contains(it));
        assert!(are_right && percents[0].is_some(), "{is_gateway}, {is_repeated}: {percents:?}");
    }
}

/// As a catalog does when it carries a version to a new pin. That is charged even past the quota.
#[test]
fn a_roles_write_for_a_token_counts_in_full_though_a_holder_crashes_right_after_it() {
    let fabric = &mut running(11);
    let token = create(fabric, "t", None);
    let pin = ADMIN.call(fabric, Book::at("own-1").pin()).unwrap();
    let bytes = Bytes::from(vec![7; 2 * QUOTA as usize]);
    let hash = Hash::of(&bytes);
    let earlier = ADMIN.call(fabric, Book::at("own-2").pin()).unwrap();
    ADMIN.run(fabric, Operation::put(bytes, earlier)).unwrap();
    fabric.wait(1);
    let holder = view(fabric).slot(hash.slot(view(fabric).slot_count())).holders[0].0 as usize;
    let fence =
        Fence { role: RoleId::new("list", "own-1").unwrap(), generation: Generation(1 << 40) };
    let keep = Operation::Keep { hash, pin, fence: Some(fence) };
    assert_eq!(User(token, Some(holder)).run(fabric, keep), Ok(Done::Stored(hash)));
    fabric.start(holder);
    fabric.wait(30);
    assert_eq!(counted(fabric) * 100 / (2 * QUOTA), 100);
}

#[test]
fn repeats_get_no_chunk_past_a_quota() {
    let fabric = &mut running(10);
    let user = User(create(fabric, "t", None), None);
    let pin = user.call(fabric, Book::at("own-1").pin()).unwrap();
    let put = |n| Operation::put(vec![n; 16_000].into(), pin);
    let mut stored = 0;
    for _ in 0..3 {
        fabric.access = user.0;
        let ops = Vec::from_iter((0..60).map(|n| fabric.submit(put(n))));
        stored = ops.into_iter().filter(|&op| finish(fabric, op).is_ok()).count();
        fabric.wait(15);
    }
    assert!((12..=QUOTA as usize / 16_000).contains(&stored), "{stored}");
}

#[test]
fn every_way_to_grow_roles_counts_against_a_quota() {
    let fabric = &mut running(5);
    let ways: [fn(u64) -> Operation; 4] = [
        |n| keyed(Book::at("own-1").echo(4000), n),
        |n| Book::at("own-1").pass_on(n, "x".repeat(4000)).into_operation().unwrap(),
        |n| Book::at(format!("own-n{n}")).echo(0).into_operation().unwrap(),
        |n| Book::at("own-1").fill(n, 4000).into_operation().unwrap(),
    ];
    let users = ways.map(|way| {
        let name = format!("t{}", fabric.rng.u64());
        let user = User(create(fabric, &name, None), None);
        let done = user.until_full(fabric, way);
        assert!((80..=QUOTA / 4000).contains(&done), "{done} of {:?}", way(0));
        user
    });
    (0..2).for_each(|n| users[3].call(fabric, Book::at("own-1").fill(n, 0)).unwrap());
    fabric.wait(3);
    users[3].call(fabric, Book::at("own-1").fill(1000, 7000)).unwrap();
}

#[test]
fn a_token_ends_on_every_peer_in_time_though_its_directory_fails_over() {
    let fabric = &mut running(6);
    let hash = ADMIN.run(fabric, Operation::put("x".into(), PinId::PERMANENT)).unwrap().into_hash();
    let (revoked, brief) = (create(fabric, "r", None), create(fabric, "b", Some(5000)));
    let kept = create(fabric, "k", None);
    let ask_all = |fabric: &mut Fabric, token| {
        [None, Some(0), Some(1), Some(2), Some(3)].map(|at| {
            let outcome = User(token, at).run(fabric, Operation::Get(hash.clone().unwrap()));
            outcome.err().map(|it| it.to_string()).unwrap_or_default()
        })
    };
    for token in [brief, kept, revoked] {
        assert_eq!(ask_all(fabric, token), [""; 5]);
    }
    let revoke = || Directory::at(Directory::of_name("r")).revoke("r".into());
    ADMIN.call(fabric, revoke()).unwrap();
    restart_owner_of(fabric, revoke());
    assert_eq!(ask_all(fabric, brief), ["the token b has expired"; 5]);
    fabric.wait(10);
    assert_eq!(ask_all(fabric, revoked), ["the token r has been revoked"; 5]);
    assert_eq!(ask_all(fabric, kept), [""; 5]);
    let made_up = Access::Named(TokenId([7; 16]));
    assert_eq!(ask_all(fabric, made_up), ["the token is not one of this fabric's"; 5]);
}

#[test]
fn a_token_gets_views_only_while_it_lasts_and_never_speaks_a_members_protocol() {
    let fabric = &mut running(8);
    let token = create(fabric, "t", Some(10_000));
    let (mut subscription, mut members) = (None, Vec::new());
    fabric.access = token;
    fabric.start(CLIENT);
    fabric.submit(Book::at("own-1").sign().into_operation().unwrap());
    for _ in 0..50 {
        fabric.step(&mut |_, it| match it.frame.open().unwrap().protocol {
            Protocol::Follow if it.from == CLIENT => {
                _ = subscription.get_or_insert(it.frame.clone())
            }
            Protocol::Follow | Protocol::Request | Protocol::Path => {}
            _ => members.push(it.frame.clone()),
        });
    }
    User(token, Some(0)).call(fabric, Book::at("seen").who()).unwrap();
    // Whether peer 0 sends the stranger a view, or anybody a frame of the stranger's.
    let is_heeded = |fabric: &mut Fabric, frame: Frame| {
        fabric.receive(0, crate::STRANGER, token, frame.clone());
        fabric.step(&mut |_, _| {});
        let sends = fabric.receive(0, crate::STRANGER, token, frame).sends;
        sends.iter().any(|it| {
            matches!(it.frame.open().unwrap().protocol, Protocol::Follow | Protocol::Path)
        })
    };
    assert!(members.iter().any(|it| it.open().unwrap().protocol == Protocol::Replication));
    for Frame { head, body } in members {
        let mut forward = Forward::new(endpoint(2), endpoint(1), Lane::Data, head);
        forward.leg = Leg::ToDetour;
        assert!(!is_heeded(
            fabric,
            Frame::new(Sender::default(), &PathMessage::Forward(forward), body)
        ));
    }
    assert!(is_heeded(fabric, subscription.clone().unwrap()));
    fabric.wait(10);
    assert!(!is_heeded(fabric, subscription.unwrap()));
}

#[test]
fn a_flood_of_made_up_tokens_spares_those_in_use_and_only_delays_a_new_one() {
    let fabric = &mut running(9);
    let [old, new] = ["old", "new"].map(|name| User(create(fabric, name, None), None));
    old.call(fabric, Book::at("seen").who()).unwrap();
    fabric.wait(30);
    let ping =
        Frame::new(Sender::default(), &Request::new(OpId(1), RequestKind::Ping), Bytes::new());
    for number in 0..8000_usize {
        let made_up = Access::Named(TokenId::of(&number.to_le_bytes()));
        fabric.receive(number % 4, crate::STRANGER, made_up, ping.clone());
    }
    for user in [old, new] {
        user.call(fabric, Book::at("seen").who()).unwrap();
    }
}

#[test]
fn ten_thousand_tokens_cost_other_work_nothing() {
    let fabric = &mut running(7);
    // The view, and the requests and all bytes that some work takes.
    let measure = |fabric: &mut Fabric| {
        fabric.wait(10);
        let (mut requests, mut bytes) = (0, 0);
        for _ in 0..500 {
            fabric.submit(Book::at("other").echo(10).into_operation().unwrap());
            fabric.step(&mut |_, packet| {
                let envelope = packet.frame.open().unwrap();
                let is_request = envelope.protocol == Protocol::Request
                    && envelope.message::<Request>().unwrap().kind != RequestKind::Ping;
                requests += usize::from(is_request);
                bytes += packet.frame.size();
            });
        }
        (view(fabric).version(), requests, bytes)
    };
    let before = measure(fabric);
    for batch in 0..100 {
        let made = |n| creation(&format!("t{batch}-{n}"), None).1.into_operation().unwrap();
        for op in Vec::from_iter((0..100).map(|n| fabric.submit(made(n)))) {
            Call::<Listed>::decode_outcome(finish(fabric, op)).unwrap();
        }
    }
    let after = measure(fabric);
    assert_eq!((after.0, after.1), (before.0, before.1));
    assert!(after.2 < before.2 + before.2 / 50, "{before:?}, and then {after:?}");
}
