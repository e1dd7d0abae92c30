//! Clients that pass the limits which a router would have kept.

use crate::STRANGER;
use crate::fabric::{CLIENT, Fabric, PEERS, endpoint, list};
use selvedge_net::{Forward, Leg, PathMessage};
use selvedge_peer::{Input, Pressure};
use selvedge_testkit::Packet;
use selvedge_types::net::{Access, Frame, Lane, MAX_FRAME_BYTES, Outgoing, Protocol, Sender};
use selvedge_types::operation::Invocation;
use selvedge_types::request::{
    Ahead, Answer, CallId, MAX_KEY_BYTES, Portion, Refusal, Request, RequestKind, Response,
    WritePart,
};
use selvedge_types::*;

fn request(kind: RequestKind, body_bytes: usize) -> Frame {
    let request = Request { priority: u16::MAX, ..Request::new(OpId(1), kind) };
    Frame::new(Sender::default(), &request, vec![0; body_bytes].into())
}

fn forwarded(inner: Frame, lane: Lane) -> Frame {
    let forward = Forward::new(STRANGER, endpoint(1), lane, inner.head);
    let message = PathMessage::Forward(Forward { leg: Leg::ToDetour, ..forward });
    Frame::new(Sender::default(), &message, inner.body)
}

fn probe(body_bytes: usize) -> Frame {
    Frame::new(Sender::default(), &PathMessage::Probe, vec![0; body_bytes].into())
}

fn running() -> Fabric {
    let mut fabric = Fabric::new(1);
    fabric.wait(2);
    fabric
}

/// What a peer sends at once for a client's frame.
fn sent_for(fabric: &mut Fabric, access: Access, frame: Frame) -> Vec<Outgoing> {
    fabric.receive(0, STRANGER, access, frame).sends
}

fn is_refusal(sends: &[Outgoing]) -> bool {
    let [Outgoing { to: STRANGER, frame, .. }] = sends else { return false };
    let answer = frame.open().unwrap().message();
    matches!(answer, Ok(Answer { response: Response::Refused(Refusal::Invalid(_)), .. }))
}

#[test]
fn a_request_past_a_limit_is_neither_kept_nor_passed_on() {
    let read = list("read", "{}");
    let named = Invocation { method: "m".repeat(1 << 20).into(), ..read.clone() };
    let argued = Invocation { args: vec![b' '; MAX_MESSAGE_BYTES + 1].into(), ..read.clone() };
    let key = Some(CallId::Key("k".repeat(1 << 20).into()));
    let put = RequestKind::Put {
        hash: Hash::of(b""),
        pin: PinId::PERMANENT,
        fence: None,
        has_body: true,
        unpaid: None,
    };
    let requests = [
        request(RequestKind::Gather { invocation: named, id: None }, 0),
        request(RequestKind::Gather { invocation: read, id: key }, 0),
        request(RequestKind::Query { invocation: argued, round_trips: Default::default() }, 0),
        request(put, MAX_CHUNK_BYTES + 1),
        // Its envelope would grow past what a link takes, which counts as a broken link.
        request(RequestKind::Ping, MAX_FRAME_BYTES - 40),
    ];
    let mut fabric = running();
    for (number, frame) in requests.into_iter().enumerate() {
        for frame in [forwarded(frame.clone(), Lane::Data), frame] {
            assert!(is_refusal(&sent_for(&mut fabric, Access::Write, frame)), "request {number}");
        }
    }
}

#[test]
fn a_request_at_every_limit_is_passed_on() {
    let invocation = Invocation {
        method: "m".repeat(Invocation::MAX_METHOD_BYTES).into(),
        args: vec![b' '; MAX_MESSAGE_BYTES].into(),
        ..list("", "")
    };
    let id = CallId::Key("k".repeat(MAX_KEY_BYTES).into());
    let call = request(
        RequestKind::Call { invocation, id, round_trips: Default::default() },
        MAX_CHUNK_BYTES,
    );
    let sends = sent_for(&mut running(), Access::Write, forwarded(call, Lane::Bulk));
    assert_eq!(Vec::from_iter(sends.iter().map(|it| it.to)), [endpoint(1)]);
}

#[test]
fn only_a_clients_bare_probe_shares_the_lane_of_heartbeats() {
    let mut fabric = running();
    let mut lanes = |inner| {
        let sends = sent_for(&mut fabric, Access::Read, forwarded(inner, Lane::Control));
        Vec::from_iter(sends.iter().filter(|it| it.to == endpoint(1)).map(|it| it.lane))
    };
    assert_eq!(lanes(probe(0)), [Lane::Control]);
    assert_eq!(lanes(probe(1 << 20)), []);
    let padded = [&probe(0).head[..], &[0; 1 << 20]].concat().into();
    assert_eq!(lanes(Frame { head: padded, body: Bytes::new() }), []);
    assert_eq!(lanes(request(RequestKind::Ping, 0)), []);
}

#[test]
fn a_reader_that_names_impossible_records_leaves_no_trace() {
    let mut fabric = running();
    fabric.net.loses = Box::new(|packet| packet.from == 1);
    for (node, number) in (0..PEERS).flat_map(|node| (0..8).map(move |number| (node, number))) {
        let last = Pos { generation: Generation(u64::MAX), index: u64::MAX };
        for peer in (0..4).map(PeerId) {
            let role = RoleId::new("list", number).unwrap();
            let kind = RequestKind::Progress { role, ahead: Some(Ahead { peer, last }) };
            fabric.receive(node, STRANGER, Access::Read, request(kind, 0));
        }
    }
    fabric.wait(5);
    fabric.peers.iter().flatten().for_each(|peer| drop(peer.status(fabric.now())));
    fabric.net.loses = Box::new(|_| false);
    fabric.wait(40);
    for peer in fabric.peers.iter().flatten() {
        let status = peer.status(fabric.now());
        assert!(status.role_replicas <= 2, "{status:?}");
    }
    for verdict in crate::health::verdicts(&fabric) {
        assert!(verdict.troubles.is_empty(), "{verdict:?}");
    }
}

/// Sends a quarter of the largest chunk.
fn is_received(fabric: &mut Fabric, op: u64, part: usize) -> bool {
    const PART: usize = MAX_CHUNK_BYTES / 4;
    let hash = Hash::of(&op.to_le_bytes());
    let kind =
        RequestKind::Put { hash, pin: PinId::PERMANENT, fence: None, has_body: true, unpaid: None };
    let (offset, total) = ((part * PART) as u32, MAX_CHUNK_BYTES as u32);
    let portion = Portion::Write(WritePart { offset, total, spread: false, resumes: None });
    let request = Request { priority: u16::MAX, portion, ..Request::new(OpId(op), kind) };
    let frame = Frame::new(Sender::default(), &request, vec![0; PART].into());
    sent_for(fabric, Access::Write, frame).iter().any(|send| {
        let answer = send.frame.open().unwrap().message();
        matches!(answer, Ok(Answer { response: Response::Received { .. }, .. }))
    })
}

#[test]
fn uploads_that_have_stalled_make_room() {
    let mut fabric = running();
    assert!((1..300).any(|op| !is_received(&mut fabric, op, 0)));
    fabric.wait(3);
    assert!(is_received(&mut fabric, 300, 0));
}

#[test]
fn uploads_that_were_refused_for_lack_of_room_make_room() {
    let mut fabric = running();
    let mut is_received = |op, part| is_received(&mut fabric, op, part);
    // Together they need more than there is, and none is whole when it runs out.
    let mut going: Vec<u64> = (1..=100).collect();
    for part in 0..4 {
        going.retain(|&op| is_received(op, part));
    }
    assert!((50..100).contains(&going.len()), "{} arrived whole", going.len());
    assert!(is_received(101, 0));
}

#[test]
fn a_kind_that_nobody_runs_is_denied_once_the_view_is_confirmed() {
    let (mut fabric, role) = (running(), RoleId::new("other", 0).unwrap());
    let op = fabric.submit(operation::Operation::Query(Invocation { role, ..list("read", "{}") }));
    assert_eq!(fabric.outcome(op), None);
    fabric.wait(2);
    assert_eq!(fabric.outcome(op), Some(&Err(operation::Failure::NoSuchKind("other".into()))));
}

#[test]
fn results_that_wait_for_a_commit_have_a_budget() {
    let mut fabric = running();
    let invocation = list("append", &format!(r#"{{"value":"{}"}}"#, "x".repeat(1_000_000)));
    fabric.submit(operation::Operation::Call { invocation, key: None });
    fabric.wait(2);
    let (invocation, id) = (list("append", r#"{"value":1}"#), CallId::Key("k".into()));
    let write = request(RequestKind::Call { invocation, id, round_trips: Default::default() }, 0);
    let (invocation, round_trips) = (list("read", r#"{"from":0}"#), Default::default());
    let read = request(RequestKind::Query { invocation, round_trips }, 0);
    let mut busy = 0;
    for node in 0..PEERS {
        for frame in [&write].into_iter().chain([&read; 50]) {
            let sends = fabric.receive(node, STRANGER, Access::Write, frame.clone()).sends;
            let answers = sends.iter().filter(|it| it.to == STRANGER);
            busy += answers
                .map(|it| it.frame.open().unwrap().message::<Answer>().unwrap().response)
                .filter(|it| matches!(it, Response::Refused(Refusal::Busy { .. })))
                .count();
        }
    }
    assert_eq!(busy, 50 - 17);
}

/// A fabric whose list has a value of 1 MB, and the holders of that list.
fn with_large_list() -> (Fabric, Vec<usize>) {
    let mut fabric = running();
    let invocation = list("append", &format!(r#"{{"value":"{}"}}"#, "x".repeat(1_000_000)));
    fabric.submit(operation::Operation::Call { invocation, key: None });
    fabric.wait(2);
    let (view, role) = (fabric.peers[0].as_ref().unwrap().view().unwrap(), list("", "").role);
    let mut holders = view.slot(role.slot(view.slot_count())).holders;
    holders.sort_by_key(|&peer| Some(peer) != view.owner(&role));
    (fabric, holders.iter().map(|peer| peer.0 as usize).collect())
}

/// How many answers of 1 MB reach the client in the next seconds.
fn large_answers(fabric: &mut Fabric) -> usize {
    let mut count = 0;
    let mut watch = |_: &mut Fabric, packet: &Packet| {
        count += usize::from(packet.to == CLIENT && packet.frame.size() > 1_000_000);
    };
    (0..100).for_each(|_| fabric.step(&mut watch));
    count
}

fn replicas_read() -> Frame {
    request(RequestKind::QueryReplica { invocation: list("read", r#"{"from":0}"#), ahead: None }, 0)
}

#[test]
fn results_that_wait_for_a_replicas_journal_have_a_budget() {
    let (mut fabric, holders) = with_large_list();
    let (invocation, id) = (list("append", r#"{"value":1}"#), CallId::Key("k".into()));
    let write = request(RequestKind::Call { invocation, id, round_trips: Default::default() }, 0);
    let sends = fabric.receive(holders[0], STRANGER, Access::Write, write).sends;
    // The replica takes the record, and its disk gets no turn until all the reads have come.
    for send in sends.into_iter().filter(|send| send.to == endpoint(holders[1])) {
        fabric.deliver(Packet { from: holders[0], to: holders[1], frame: send.frame });
    }
    for _ in 0..100 {
        fabric.receive(holders[1], endpoint(CLIENT), Access::Read, replicas_read());
    }
    assert_eq!(large_answers(&mut fabric), 34);
}

#[test]
fn the_answers_to_parked_requests_count_against_their_link() {
    let (mut fabric, holders) = with_large_list();
    let version = fabric.peers[holders[1]].as_ref().unwrap().view().unwrap().version();
    let early: Request = replicas_read().open().unwrap().message().unwrap();
    let early = Request { epoch: ViewVersion(version.0 + 1), ..early };
    for _ in 0..100 {
        let frame = Frame::new(Sender::default(), &early, Bytes::new());
        fabric.receive(holders[1], endpoint(CLIENT), Access::Read, frame);
    }
    let order = operation::Order::DeclareRoles { kind: "list".into(), count: 3 };
    fabric.submit(operation::Operation::Order(order));
    assert_eq!(large_answers(&mut fabric), 51);
}

#[test]
fn no_view_is_sent_to_a_client_whose_link_is_full() {
    let (mut fabric, mut asked) = (running(), None);
    fabric.start(CLIENT);
    fabric.step(&mut |_, packet| {
        if packet.from == CLIENT && packet.frame.open().unwrap().protocol == Protocol::Follow {
            asked.get_or_insert(packet.frame.clone());
        }
    });
    let mut is_answered = |unsent| {
        let pressure = Pressure { arrived: fabric.net.now(), unsent, quality: Default::default() };
        let (from, access, frame) = (STRANGER, Access::Read, asked.clone().unwrap());
        let sends = fabric.give(0, Input::Frame { from, access, frame, pressure }).sends;
        sends.iter().any(|send| send.to == STRANGER)
    };
    assert_eq!([is_answered(50 << 20), is_answered(0)], [false, true]);
}
