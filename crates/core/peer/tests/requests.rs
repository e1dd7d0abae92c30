//! What a peer refuses before it looks at what a request is for.

use selvedge_net::{Forward, Leg, PathMessage};
use selvedge_peer::{Config, Identity, Input, Peer, Pressure, Tuning};
use selvedge_types::net::{Access, Endpoint, Frame, Lane, Message, Sender};
use selvedge_types::request::{Answer, Refusal, Request, RequestKind, Response};
use selvedge_types::*;
use std::sync::Arc;

/// What a new peer says to a client that may only read.
fn answer_to(message: &impl Message, unsent: usize) -> Response {
    let identity = Identity {
        sole: selvedge_peer::SoleRights { may_act_alone: true, first_joiner: None },
        fabric: FabricId(1),
        name: "peer".into(),
        site: "site".into(),
        address: ([127, 0, 0, 1], 7000).into(),
        region: None,
        foothold: selvedge_peer::Foothold::LOOPBACK,
        weight: 1,
        kinds: Vec::new(),
        versions: Vec::new(),
        seeds: Vec::new(),
    };
    let (registry, probe, tuning) = (Default::default(), Probe::default(), Tuning::default());
    let views = Arc::new(selvedge_view::Unshared);
    let (now, mut out) = (Now::default(), Outputs::default());
    let config = Config {
        identity,
        registry,
        views,
        tuning,
        probe,
        seed: 1,
        boot_record: Default::default(),
    };
    let mut peer = Peer::boot(now, config, &mut out);
    let (from, access) = (Endpoint::Client(ClientId(1)), Access::Read);
    let frame = Frame::new(Sender::default(), message, Bytes::new());
    let pressure = Pressure { arrived: now.time, unsent, quality: Default::default() };
    peer.handle(now, Input::Frame { from, access, frame, pressure }, &mut out);
    let [sent] = &out.sends[..] else { panic!("{:?}", out.sends) };
    sent.frame.open().unwrap().message::<Answer>().unwrap().response
}

fn request(kind: RequestKind) -> Request {
    Request { priority: u16::MAX, ..Request::new(OpId(1), kind) }
}

#[test]
fn a_forwarder_does_not_lend_its_access_to_a_caller() {
    let request = request(RequestKind::Put {
        hash: Hash::of(b""),
        pin: Default::default(),
        fence: None,
        has_body: true,
        unpaid: None,
    });
    let head = Frame::new(Sender::default(), &request, Bytes::new()).head;
    let to = Endpoint::Peer(([127, 0, 0, 1], 7001).into());
    let forward = Forward { leg: Leg::ToTrunk, ..Forward::new(to, to, Lane::Data, head) };
    let answer = answer_to(&PathMessage::Forward(forward), 0);
    assert!(matches!(answer, Response::Refused(Refusal::Forbidden(_))), "{answer:?}");
}

#[test]
fn no_chunk_is_read_for_a_full_link() {
    let get = request(RequestKind::Get(Hash::of(b"")));
    assert!(matches!(answer_to(&get, 100 << 20), Response::Refused(Refusal::Busy { .. })));
    assert_eq!(answer_to(&get, 0), Response::Refused(Refusal::CatchingUp));
}

#[test]
fn nothing_with_a_large_answer_is_done_for_a_full_link() {
    let role = RoleId::new("list", 0).unwrap();
    let read = || operation::Invocation { role: role.clone(), method: "m".into(), args: "".into() };
    for kind in [
        RequestKind::Query { invocation: read(), round_trips: Default::default() },
        RequestKind::QueryReplica { invocation: read(), ahead: None },
        RequestKind::Gather { invocation: read(), id: None },
        RequestKind::Inspect(operation::Topic::Status),
    ] {
        let is_busy = |unsent| {
            let answer = answer_to(&request(kind.clone()), unsent);
            matches!(answer, Response::Refused(Refusal::Busy { .. }))
        };
        assert_eq!([is_busy(30 << 20), is_busy(50 << 20)], [false, true], "{kind:?}");
    }
}
