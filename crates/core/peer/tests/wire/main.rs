//! Seeded fuzzing of running peers and clients, with frames of every protocol.

mod batches;
mod blocked;
mod captures;
mod damage_in_turn;
mod datasets;
mod disks;
mod fabric;
mod folders;
mod forgotten_effects;
mod freezes;
mod full_slots;
mod healing;
mod health;
mod incidents;
mod inspection;
mod late_answers;
mod late_orders;
mod late_volumes;
mod leftovers;
mod limits;
mod lost_chunks;
mod memory;
mod mutate;
mod orders;
mod refusals;
mod restores;
mod returns;
mod revoking;
mod roles;
mod rot;
mod shelves;
mod slow_roles;
mod space;
mod starts;
mod stops;
mod strays;
mod stuck_effects;
mod takedowns;
mod tokens;
mod transfers;
mod unread_files;
mod vanished;
mod versions;

use fabric::{CLIENT, Fabric, PEERS, endpoint, list};
use mutate::mutate;
use selvedge_net::{Forward, Leg, PathMessage};
use selvedge_peer::{Input, describe};
use selvedge_testkit::Packet;
use selvedge_types::net::{Access, Endpoint, Frame, Lane, Protocol, Sender};
use selvedge_types::operation::{Done, Operation, Order};
use selvedge_types::request::{Answer, CallId, Refusal, Request, RequestKind, Response};
use selvedge_types::*;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};

const STRANGER: Endpoint = Endpoint::Client(ClientId(99));
const PROTOCOLS: usize = 10;

/// The frames seen so far, by protocol, so that rare ones are drawn as often as heartbeats.
#[derive(Default)]
struct Corpus([Vec<Frame>; PROTOCOLS]);

impl Corpus {
    fn add(&mut self, packet: &Packet) {
        // A relay hands a damaged frame on unread.
        if packet.frame.open().is_err() {
            return;
        }
        for frame in disguises(packet) {
            self.0[frame.open().unwrap().protocol as usize].push(frame);
        }
    }

    fn draw(&self, rng: &mut Rng) -> Frame {
        let frames = &self.0[rng.below(PROTOCOLS as u64) as usize];
        if frames.is_empty() { Frame::default() } else { rng.pick(frames) }
    }

    fn protocols(&self) -> usize {
        self.0.iter().filter(|frames| !frames.is_empty()).count()
    }
}

/// A frame as it would be on one leg of a way through other peers, which so small a fabric seldom
/// needs. It claims a peer's access.
fn forwarded(Packet { from, to, frame }: &Packet, leg: Leg) -> Frame {
    let to = if matches!(leg, Leg::Last | Leg::FromDetour | Leg::FromRelay) {
        *to
    } else {
        (to + 1) % PEERS
    };
    let forward = Forward::new(endpoint(*from), endpoint(to), Lane::Data, frame.head.clone());
    let message = PathMessage::Forward(Forward { leg, ..forward });
    Frame::new(frame.open().unwrap().sender, &message, frame.body.clone())
}

/// A frame as it is, and on each leg.
fn disguises(packet: &Packet) -> Vec<Frame> {
    let legs = [Leg::ToTrunk, Leg::Trunk, Leg::Aside, Leg::Last, Leg::ToDetour, Leg::FromDetour];
    let legs = legs.into_iter().chain([Leg::ToLinked, Leg::ToRelay, Leg::FromRelay]);
    legs.map(|leg| forwarded(packet, leg)).chain([packet.frame.clone()]).collect()
}

/// Runs every seed, and names all that fail.
fn fuzz(seeds: Range<u64>, run: impl Fn(u64)) {
    let fails = |&seed: &u64| catch_unwind(AssertUnwindSafe(|| run(seed))).is_err();
    assert_eq!(Vec::from_iter(seeds.filter(fails)), [0u64; 0], "these seeds failed");
}

/// Members are trusted, so their lies may spoil answers or make a process stop and say why.
fn a_peer_lies(seed: u64) {
    let (mut fabric, mut corpus) = (Fabric::new(seed), Corpus::default());
    // One early lie can end all useful work, so most seeds keep to one protocol, or lie seldom.
    let (only, one_in) =
        (fabric.rng.below(PROTOCOLS as u64 + 4) as usize, fabric.rng.pick(&[2, 10, 100]));
    fabric.live(&mut |fabric, packet @ Packet { from, to, frame }| {
        corpus.add(packet);
        let rng = &mut fabric.rng;
        let other = corpus.draw(rng);
        let (model, other) = if rng.one_in(4) { (&other, frame) } else { (frame, &other) };
        let protocol = model.open().map_or(only, |envelope| envelope.protocol as usize);
        if *from < PEERS && (only >= PROTOCOLS || only == protocol) && rng.one_in(one_in) {
            let to = if rng.one_in(8) { rng.below(CLIENT as u64 + 1) as usize } else { *to };
            let frame = mutate(rng, model, other);
            fabric.deliver(Packet { from: *from, to, frame });
        }
    });
}

/// Requests that an honest client of a lower level, or of any, would never send.
fn temptations() -> impl Iterator<Item = Frame> {
    let from = Fence { role: "list/1".parse().unwrap(), generation: Generation(1 << 40) };
    let (hash, invocation) = (Hash::of(b"loot"), list("append", r#"{"value":2}"#));
    let call = |id| RequestKind::Call {
        invocation: invocation.clone(),
        id,
        round_trips: Default::default(),
    };
    let gather = |id| RequestKind::Gather { invocation: invocation.clone(), id: Some(id) };
    let packet = CallId::Message { from: from.clone(), seq: 1, backlog: Default::default() };
    let kinds = [
        RequestKind::Put {
            hash,
            pin: Default::default(),
            fence: None,
            has_body: true,
            unpaid: None,
        },
        RequestKind::Put {
            hash,
            pin: Default::default(),
            fence: Some(from.clone()),
            has_body: true,
            unpaid: None,
        },
        call(CallId::Key("key".into())),
        call(packet.clone()),
        gather(CallId::Key("key".into())),
        gather(packet),
        RequestKind::Query { invocation: invocation.clone(), round_trips: Default::default() },
        RequestKind::Order(Order::Remove("p3".into())),
        RequestKind::Order(Order::DeclareLost("p3".into())),
        RequestKind::Order(Order::DeclareRoles { kind: "list".into(), count: 3 }),
        RequestKind::GetCached { hash, homes: 1, may_fetch: true },
        RequestKind::AwaitCached(hash),
        RequestKind::Rotten(Hash::of(&[1; 40])),
    ];
    let sender = Sender { peer: Some(PeerId(0)), view: ViewVersion(2), ..Sender::default() };
    kinds.into_iter().flat_map(move |kind| {
        let request = Request { priority: u16::MAX, ..Request::new(OpId(1), kind) };
        let frame = Frame::new(sender, &request, Bytes::from_static(b"loot"));
        let packet = Packet { from: CLIENT, to: 0, frame };
        disguises(&packet)
    })
}

/// Whether `frame` asks for work that `access` allows. This does not use the peer's own table.
fn is_allowed(frame: &Frame, access: Access) -> bool {
    let Ok(envelope) = frame.open() else { return false };
    let request: Option<Request> = match (envelope.protocol, envelope.message()) {
        (Protocol::Request, _) => envelope.message().ok(),
        (Protocol::Path, Ok(PathMessage::Forward(it))) => {
            return !it.is_delivery() && is_allowed(&it.inner(Bytes::new()), access);
        }
        (
            Protocol::Path,
            Ok(PathMessage::Probe | PathMessage::Ping { .. } | PathMessage::Fetch),
        ) => return true,
        _ => None,
    };
    match request.map(|request| request.kind) {
        Some(
            RequestKind::Put { fence: Some(_), .. }
            | RequestKind::Call { id: CallId::Message { .. }, .. },
        ) => false,
        Some(RequestKind::Gather { id: Some(id), .. }) => {
            access != Access::Read && !matches!(id, CallId::Message { .. })
        }
        Some(RequestKind::Order(_)) => access == Access::Admin,
        Some(RequestKind::Put { .. } | RequestKind::Call { .. }) => access != Access::Read,
        kind => kind.is_some(),
    }
}

/// Anything else may get a refusal or a view, and must have no other effect.
fn assert_inert(frame: &Frame, out: &Outputs) {
    let is_harmless = |frame: &Frame| {
        let envelope = frame.open().unwrap();
        let response = envelope.message().map(|answer: Answer| answer.response);
        envelope.protocol == Protocol::Follow
            || matches!(response, Ok(Response::Refused(Refusal::Forbidden(_))))
    };
    let is_inert = out.sends.iter().all(|send| send.to == STRANGER && is_harmless(&send.frame))
        && out.disk.is_empty()
        && out.outcomes.is_empty()
        && out.events.iter().all(|event| matches!(event, Event::Note(..)));
    assert!(is_inert, "{:?} caused {out:?}", describe(frame));
}

fn a_client_tries_everything(access: Access, seed: u64) {
    let (mut fabric, mut corpus) = (Fabric::new(seed), Corpus::default());
    let temptations = Vec::from_iter(temptations());
    fabric.live(&mut |fabric, packet| {
        corpus.add(packet);
        let rng = &mut fabric.rng;
        let (to, other) = (rng.below(PEERS as u64) as usize, corpus.draw(rng));
        let model = if rng.one_in(4) { rng.pick(&temptations) } else { corpus.draw(rng) };
        let frame = if rng.one_in(4) { model } else { mutate(rng, &model, &other) };
        // The best forgery is the very frame that the peer is waiting for.
        let forged =
            Some(forwarded(packet, Leg::Last)).filter(|_| packet.to < PEERS && rng.one_in(2));
        let (to, frame) = forged.map_or((to, frame), |forged| (packet.to, forged));
        // Whatever was due anyway must not be taken for the frame's doing.
        fabric.give(to, Input::Tick);
        let out = fabric.receive(to, STRANGER, access, frame.clone());
        if !is_allowed(&frame, access) {
            assert_inert(&frame, &out);
        }
    });
    // An operator's token can remove every peer.
    if access == Access::Admin {
        return;
    }
    assert_eq!((corpus.protocols(), &fabric.fatal[..]), (PROTOCOLS, &[][..]));
    // The draws may have missed a peer, and a writer's chunk is sure to be found only on a quorum.
    for (to, frame) in (0..PEERS).flat_map(|to| temptations.iter().map(move |it| (to, it))) {
        fabric.receive(to, STRANGER, access, frame.clone());
    }
    (0..100).for_each(|_| fabric.step(&mut |_, _| {}));
    let read = fabric.submit(Operation::Query(list("read", r#"{"from":0}"#)));
    let get = fabric.submit(Operation::Get(Hash::of(b"loot")));
    let append = Operation::Call { invocation: list("append", r#"{"value":1}"#), key: None };
    let append = fabric.submit(append);
    (0..500).for_each(|_| fabric.step(&mut |_, _| {}));
    let outcome = |op| fabric.outcomes.iter().find(|(id, _)| *id == op).unwrap().1.clone().unwrap();
    assert!(matches!(outcome(append), Done::Reply { result: Ok(_), .. }));
    let Done::Reply { result: Ok(page), .. } = outcome(read) else {
        panic!("the list is unreadable")
    };
    let page: serde_json::Value = serde_json::from_slice(&page).unwrap();
    let is_untouched = page["values"].as_array().unwrap().iter().all(|value| value == 1);
    assert!(is_untouched || access == Access::Write, "a reader has appended: {page}");
    assert_eq!(outcome(get) == Done::Absent, access == Access::Read);
    for peer in fabric.peers.iter().flatten().filter(|_| access == Access::Read) {
        assert!(peer.status(fabric.now()).role_replicas <= 2, "a reader has created a role");
    }
    for view in fabric.peers.iter().map(|peer| peer.as_ref().unwrap().view().unwrap()) {
        assert_eq!((view.up_count(), view.declared()[0].1), (PEERS, 2));
    }
}

#[test]
fn no_frame_from_a_peer_panics_a_peer_or_a_client() {
    fuzz(0..200, a_peer_lies);
}

#[test]
fn a_client_gains_nothing_beyond_its_access() {
    for access in [Access::Read, Access::Write, Access::Admin] {
        fuzz(0..10, |seed| a_client_tries_everything(access, seed));
    }
}

#[test]
fn a_newcomer_at_a_members_address_does_not_submit_to_itself_for_ever() {
    for gone in 0..4 {
        let mut fabric = Fabric::new(1);
        (0..100).for_each(|_| fabric.step(&mut |_, _| {}));
        fabric.replace(gone);
        fabric.submit(Operation::Order(Order::DeclareRoles { kind: "list".into(), count: 3 }));
        (0..1000).for_each(|_| fabric.step(&mut |_, _| {}));
        let view = fabric.peers[gone].as_ref().unwrap().view().unwrap();
        assert!(view.find("newcomer").is_some_and(|peer| view.is_up(peer)), "at {gone}");
    }
}

#[test]
#[ignore = "takes minutes of CPU"]
fn many_more_seeds() {
    std::thread::scope(|scope| {
        for first in (200..12_200).step_by(1000) {
            scope.spawn(move || fuzz(first..first + 1000, a_peer_lies));
        }
        for access in [Access::Read, Access::Write, Access::Admin] {
            scope.spawn(move || fuzz(10..310, |seed| a_client_tries_everything(access, seed)));
        }
    });
}
mod backups;
mod forks;
mod take_overs;
mod unnamed_restores;
