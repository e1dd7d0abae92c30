//! A member and the clients that visit it, honest or not.

use super::datagrams::question;
use super::mesh::{CLIENT, Mesh, endpoint};
use crate::datagram::guests::MOST_GUESTS;
use crate::datagram::pass::Rebuff;
use crate::datagram::{Flags, Keyring, MOST_BYTES, Party, Pass, Session, Visit};
use crate::{Delivery, Forward, Notice, PathMessage, Paths};
use alloc::{boxed::Box, sync::Arc, vec, vec::Vec};
use selvedge_testkit::address;
use selvedge_testkit::{PlainBearer, PlainKeyring};
use selvedge_types::net::{Access, Endpoint, Frame, Lane, Message, Sender};
use selvedge_types::request::{Answer, Request, Response};
use selvedge_types::*;

const PASS: Pass = Pass { key: [9; 32], token: [0; 32], signature: [0; 64] };
/// In another site than the client.
const HOST: usize = 1;
const NAME: Endpoint = Endpoint::Relayed { client: ClientId(7), via: PeerId(0) };

/// A fabric in which the client uses datagrams.
fn open() -> Mesh {
    let mut mesh = Mesh::wide(18);
    mesh.at(CLIENT, |paths, cx| paths.set_bearer(cx.rng, Arc::new(PlainBearer(PASS))));
    mesh.give_keys();
    for _ in 0..10 {
        mesh.send(CLIENT, endpoint(HOST), question(10), Bytes::new());
        mesh.run(500);
    }
    assert_eq!(core::mem::take(&mut mesh.delivered).len(), 10);
    mesh
}

/// A visit that the test itself makes.
fn visit(mesh: &Mesh, serial: u32, stamp: u64, pass: Pass) -> Session {
    let (peer, keyring) = (PeerId(HOST as u32), PlainKeyring::new(HOST));
    let admitted = mesh.view.member(peer).unwrap().admitted;
    let host = Party { peer, incarnation: Incarnation(2), admitted, card: keyring.card() };
    Session::visit(&PlainBearer(pass), mesh.view.fabric(), &Visit::new(serial, stamp, pass), host)
        .unwrap()
}

fn wrapped(from: Endpoint, message: &impl Message) -> Frame {
    let head = Frame::new(Sender::default(), message, Bytes::new()).head;
    let forward = Forward::new(from, endpoint(HOST), Lane::Data, head);
    Frame::new(Sender::default(), &PathMessage::Forward(forward), Bytes::new())
}

fn ask(session: &mut Session, flags: Flags) -> Bytes {
    session.seal(Lane::Data, flags, [wrapped(NAME, &Request::new(OpId(1), question(10)))].iter())
}

/// What the host does with an input. Nothing of it is sent.
fn at_host<T>(mesh: &mut Mesh, input: impl FnOnce(&mut Paths, &mut Cx) -> T) -> (T, Outputs) {
    mesh.at(HOST, |paths, cx| {
        let result = input(paths, cx);
        paths.route(cx, 0);
        paths.flush(cx);
        (result, core::mem::take(cx.out))
    })
}

fn give(mesh: &mut Mesh, from: usize, packet: &[u8]) -> (Vec<Delivery>, Outputs) {
    at_host(mesh, |it, cx| it.on_datagram(cx, address(from), packet, cx.now).unwrap_or_default())
}

fn answer(mesh: &mut Mesh, bytes: usize) -> Outputs {
    let response = Response::Reply { generation: Generation(1), result: Ok(vec![0; bytes].into()) };
    let answer = Answer { op: OpId(1), epoch: ViewVersion(1), response };
    at_host(mesh, |_, cx| cx.send(NAME, Lane::Data, &answer)).1
}

#[test]
fn the_first_request_to_a_member_needs_no_exchange_and_fits_any_path() {
    let mut mesh = open();
    mesh.drops = Box::new(|_, datagram| datagram.stride > MOST_BYTES);
    for (peer, bytes, by_datagram) in [(4, 10, 2), (7, 830, 2), (10, 950, 0)] {
        mesh.send(CLIENT, endpoint(peer), question(bytes), Bytes::new());
        mesh.send(CLIENT, endpoint(peer), question(bytes), Bytes::new());
        assert_eq!(mesh.run(20).by_datagram, by_datagram);
    }
    mesh.run(100);
    assert_eq!(mesh.delivered.len(), 6);
    assert!(mesh.delivered.iter().all(|(_, it)| it.access == Access::Read));
}

#[test]
fn a_request_of_any_size_finds_a_way_while_the_preface_is_on() {
    let mut mesh = open();
    mesh.drops = Box::new(|_, datagram| datagram.stride > MOST_BYTES);
    for bytes in 800..1250 {
        mesh.send(CLIENT, endpoint(4), question(bytes), Bytes::new());
        mesh.send(CLIENT, endpoint(7), question(0), vec![0; bytes].into());
    }
    assert!(mesh.run(100).by_datagram > 30);
    assert_eq!(mesh.delivered.len(), 900);
}

#[test]
fn a_guest_has_its_tokens_access_and_one_name_and_may_only_make_requests() {
    let (mut mesh, request) = (open(), Request::new(OpId(1), question(10)));
    let mut session = visit(&mesh, 1, 0, PASS);
    let frames = [
        wrapped(NAME, &request),
        wrapped(Endpoint::Relayed { client: ClientId(8), via: PeerId(0) }, &request),
        wrapped(Endpoint::Relayed { client: ClientId(7), via: PeerId(999) }, &request),
        wrapped(endpoint(0), &request),
        wrapped(NAME, &PathMessage::Fetch),
        Frame::new(Sender::default(), &request, Bytes::new()),
    ];
    let (taken, _) =
        give(&mut mesh, 50, &session.seal(Lane::Data, Flags::default(), frames.iter()));
    assert_eq!(Vec::from_iter(taken.iter().map(|it| (it.from, it.access))), [(NAME, Access::Read)]);
    let urgent = session.seal(Lane::Control, Flags::default(), frames.iter());
    let foreign = ask(&mut visit(&mesh, 2, 0, Pass { token: [1; 32], ..PASS }), Flags::default());
    let early = ask(&mut visit(&mesh, 3, u64::MAX, PASS), Flags::default());
    let token = core::array::from_fn(|place| place as u8);
    let namesake = ask(&mut visit(&mesh, 4, 0, Pass { token, ..PASS }), Flags::default());
    for packet in [urgent, foreign, early, namesake] {
        assert!(give(&mut mesh, 50, &packet).0.is_empty());
    }
}

#[test]
fn an_evicted_visit_never_returns_and_its_client_makes_another() {
    let mut mesh = open();
    let mut packets = Vec::new();
    for serial in 0..MOST_GUESTS as u32 + 100 {
        mesh.net.advance(Duration::from_millis(1));
        // Clocks differ.
        let stamp = 5000 + u64::from(serial) - u64::from(serial % 7) * 100;
        packets.push(ask(&mut visit(&mesh, serial, stamp, PASS), Flags::default()));
        assert_eq!(give(&mut mesh, 50, packets.last().unwrap()).0.len(), 1);
    }
    let mut rebuffs = 0;
    for packet in &packets {
        let (taken, out) = give(&mut mesh, 50, packet);
        assert!(taken.is_empty());
        rebuffs += out.datagrams.iter().filter_map(|it| Rebuff::read(&it.bytes)).count();
    }
    assert_eq!(rebuffs, 100);

    mesh.notices.clear();
    mesh.send(CLIENT, endpoint(HOST), question(10), Bytes::new());
    assert_eq!(mesh.run(45).by_datagram, 0);
    assert_eq!(mesh.notices, [(CLIENT, Notice::Lost(endpoint(HOST)))]);
    for _ in 0..6 {
        mesh.send(CLIENT, endpoint(HOST), question(10), Bytes::new());
        mesh.run(500);
    }
    mesh.send(CLIENT, endpoint(HOST), question(10), Bytes::new());
    assert_eq!((mesh.run(20).by_datagram, mesh.delivered.len()), (1, 7));
}

#[test]
fn one_clients_endless_visits_neither_end_anothers_nor_keep_one_out() {
    let mut mesh = open();
    let takes = |mesh: &mut Mesh, host: u8, packet: Bytes| {
        let from = ([192, 0, 2, host], 1).into();
        !at_host(mesh, |it, cx| it.on_datagram(cx, from, &packet, cx.now).unwrap_or_default())
            .0
            .is_empty()
    };
    let mut quiet = visit(&mesh, 1 << 20, 0, PASS);
    assert!(takes(&mut mesh, 1, ask(&mut quiet, Flags::default())));
    for serial in 0..4 * MOST_GUESTS as u32 {
        mesh.net.advance(Duration::from_micros(400));
        let (is_other, now) = (serial % 101 == 0, at_host(&mut mesh, |_, cx| cx.wall_ms).0);
        let (host, stamp) = if is_other { (2, now) } else { (3, now + 59_000) };
        let packet = ask(&mut visit(&mesh, serial, stamp, PASS), Flags::default());
        assert!(takes(&mut mesh, host, packet) || !is_other, "visit {serial} was kept out");
    }
    assert!(takes(&mut mesh, 1, ask(&mut quiet, Flags::default())), "a quiet visit was ended");
}

#[test]
fn an_address_gets_no_more_than_came_from_it_until_it_has_shown_that_it_receives() {
    const OWN: usize = 50;
    const VICTIM: usize = 51;
    let (mut mesh, mut rng) = (open(), Rng::new(1));
    let (mut came, mut went) = ([0; 2], [0; 2]);
    for serial in 0..50 {
        let mut session = visit(&mesh, serial, serial.into(), PASS);
        let mut from = OWN;
        for _ in 0..60 {
            from = if rng.one_in(6) { rng.pick(&[OWN, VICTIM]) } else { from };
            let (wants_echo, is_padded) = (rng.one_in(3), rng.one_in(30));
            let flags = Flags { wants_echo, is_padded, has_copy: true, ..Flags::default() };
            let mut packet = ask(&mut session, flags).to_vec();
            if from == VICTIM && packet[0] == Lane::Data as u8 && rng.one_in(8) {
                // It acknowledges what it guesses that the victim was sent.
                packet[15] += rng.below(4) as u8;
            }
            came[from - OWN] += packet.len();
            let echoes = give(&mut mesh, from, &packet).1.datagrams;
            let answers = answer(&mut mesh, rng.pick(&[1, 100, 900])).datagrams;
            for datagram in echoes.iter().chain(&answers) {
                let is_victims = datagram.to == address(VICTIM);
                went[usize::from(is_victims)] += datagram.bytes.len();
                datagram.packets().filter(|_| !is_victims).for_each(|it| drop(session.open(it)));
            }
            assert!(went[1] <= came[1], "{went:?} went for {came:?}");
        }
    }
    assert!(went[0] > came[0] && went[1] > 0, "{went:?} went for {came:?}");
}

#[test]
fn an_answer_that_an_unproven_address_cant_have_takes_the_trunk() {
    let mut mesh = open();
    let mut session = visit(&mesh, 1, 0, PASS);
    give(&mut mesh, 50, &ask(&mut session, Flags::default()));
    let out = answer(&mut mesh, 900);
    assert!(out.sends.iter().any(|send| send.frame.size() > 900));
    assert!(session.open(out.datagrams[0].packets().next().unwrap()).is_ok());
    give(&mut mesh, 50, &ask(&mut session, Flags::default()));
    assert!(
        answer(&mut mesh, 900).datagrams.iter().any(|it| it.to == address(50) && it.stride > 900)
    );
}

/// The cipher here takes anything, so this is what a token's holder can say.
#[test]
fn no_packet_of_a_guest_ends_the_member_or_gains_access() {
    let (mut mesh, mut rng, mut taken) = (open(), Rng::new(2), 0);
    for serial in 0..1000 {
        mesh.net.advance(Duration::from_millis(20));
        let mut session = visit(&mesh, serial, mesh.net.now().0 / 1_000_000, PASS);
        let name = Endpoint::Relayed { client: ClientId(rng.u64()), via: PeerId(0) };
        let frames = [wrapped(name, &Request::new(OpId(1), question(10)))];
        for _ in 0..30 {
            let mut packet = session.seal(Lane::Data, Flags::default(), frames.iter()).to_vec();
            for _ in 0..rng.below(4) {
                let place = rng.below(packet.len() as u64) as usize;
                // A stamp far ahead would keep later visits out, and the test idle.
                packet[place] = if place == 3 { 0 } else { rng.u64() as u8 };
            }
            packet.truncate(rng.below(4 * packet.len() as u64) as usize);
            let (deliveries, out) = give(&mut mesh, 50 + rng.below(2) as usize, &packet);
            assert!(out.events.is_empty(), "{:?}", out.events);
            assert!(deliveries.iter().all(|it| it.access == Access::Read));
            taken += deliveries.len();
        }
        at_host(&mut mesh, |paths, cx| paths.tick(cx, Duration::ZERO));
    }
    assert!(taken > 3000, "{taken}");
}

#[test]
fn a_named_tokens_visit_lasts_only_while_the_member_takes_its_passes() {
    let (mut mesh, pass) = (open(), Pass { token: [1; 32], ..PASS });
    let (token, name) = (
        token::TokenId::of(&pass.token),
        Endpoint::Relayed { client: ClientId(8), via: PeerId(0) },
    );
    let mut session = visit(&mesh, 1, 0, pass);
    for takes in [false, true, false] {
        mesh.at(HOST, |paths, _| paths.take_passes(token, takes));
        let request = wrapped(name, &Request::new(OpId(1), question(10)));
        let (taken, _) =
            give(&mut mesh, 50, &session.seal(Lane::Data, Flags::default(), [request].iter()));
        assert_eq!(taken.first().map(|it| it.access), takes.then_some(Access::Named(token)));
    }
}
