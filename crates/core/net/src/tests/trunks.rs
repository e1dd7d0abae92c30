//! Frames between distant sites.

use super::mesh::{CLIENT, FIRST_WINDOW, Mesh, endpoint};
use crate::{Delivery, Notice, PathMessage, trunks};
use alloc::{collections::BTreeSet, vec, vec::Vec};
use selvedge_types::net::{Access, Endpoint, Frame, Lane, LinkEvent, Sender};
use selvedge_types::request::RequestKind;
use selvedge_types::{Bytes, Duration, Hash, PeerId, SiteId, Time};

const BODY: Bytes = Bytes::from_static(b"a body");

/// The trunk between the first two sites, once it is warm, and a peer in each that is not an end.
struct Trunk {
    mesh: Mesh,
    near: [usize; 2],
    far: [usize; 2],
    from: usize,
    to: usize,
}

fn ends(mesh: &Mesh, site: u16, other: u16) -> [usize; 2] {
    let ends = trunks::ends(&mesh.view, SiteId(site), SiteId(other));
    [0, 1].map(|place| ends[place].0 as usize)
}

fn warm() -> Trunk {
    let mut mesh = Mesh::wide(18);
    let (near, far) = (ends(&mesh, 0, 1), ends(&mesh, 1, 0));
    let other = |site, ends: [_; 2]| (site..).step_by(3).find(|it| !ends.contains(it)).unwrap();
    let (from, to) = (other(0, near), other(1, far));
    // The second time, the local end can say how long the trunk is.
    for _ in 0..2 {
        [from, CLIENT]
            .into_iter()
            .for_each(|at| mesh.send(at, endpoint(far[0]), RequestKind::Ping, BODY));
        mesh.run(500);
    }
    mesh.delivered.clear();
    Trunk { mesh, near, far, from, to }
}

fn chain(nodes: &[usize]) -> BTreeSet<(usize, usize)> {
    nodes.windows(2).map(|pair| (pair[0], pair[1])).collect()
}

fn only_delivery(mesh: &mut Mesh, at: usize) -> Delivery {
    let [(to, delivery)] = core::mem::take(&mut mesh.delivered).try_into().unwrap();
    assert_eq!(to, at);
    delivery
}

fn put() -> RequestKind {
    RequestKind::Put {
        hash: Hash::of(b""),
        pin: Default::default(),
        fence: None,
        has_body: true,
        unpaid: None,
    }
}

#[test]
fn a_frame_crosses_by_the_same_two_ends_each_way_and_its_body_is_not_copied() {
    let Trunk { mut mesh, near, far, from, to } = warm();
    let body = Bytes::from(vec![1; 100]);
    mesh.send(from, endpoint(to), put(), body.clone());
    assert_eq!(mesh.run(25).bodies, chain(&[from, near[0], far[0], to]));
    let delivery = only_delivery(&mut mesh, to);
    assert_eq!((delivery.from, delivery.frame.body.as_ptr()), (endpoint(from), body.as_ptr()));
    mesh.send(to, delivery.from, RequestKind::Ping, BODY);
    assert_eq!(mesh.run(25).bodies, chain(&[to, far[0], near[0], from]));
    mesh.run(2000);
    assert!(mesh.peers.iter().all(|peer| peer.deadline() == Time::NEVER));
}

#[test]
fn a_busy_trunk_costs_next_to_no_frames_of_its_own() {
    let Trunk { mut mesh, from, to, .. } = warm();
    mesh.talking = vec![(from, to), (to, from)];
    let forwarded = 2 * 3 * 5000;
    assert!((forwarded - 200..forwarded + 100).contains(&mesh.run(5000).overhead));
}

#[test]
fn heartbeats_and_frames_for_near_sites_keep_their_own_links() {
    let Trunk { mut mesh, from, to, .. } = warm();
    mesh.at(from, |_, cx| {
        cx.send_with(endpoint(to), Lane::Control, &crate::PathMessage::Echo, BODY)
    });
    assert_eq!(mesh.run(25).bodies, chain(&[from, to]));

    let mut mesh = Mesh::wide(18);
    mesh.shrink();
    mesh.talking = vec![(from, to), (CLIENT, to)];
    mesh.run(500);
    assert_eq!(mesh.run(2000).overhead, 0);
}

#[test]
fn a_client_keeps_its_own_access_and_any_peer_can_answer_it() {
    let Trunk { mut mesh, near, far, to, .. } = warm();
    mesh.send(CLIENT, endpoint(to), RequestKind::Ping, BODY);
    assert_eq!(mesh.run(25).bodies, chain(&[CLIENT, near[0], far[0], to]));
    let Delivery { from: client, access, .. } = only_delivery(&mut mesh, to);
    assert_eq!(access, Access::Read);
    // The second is in a third site, as a replica that hands a reply over is.
    for peer in [to, 2] {
        mesh.send(peer, client, RequestKind::Ping, BODY);
        assert!(mesh.run(30).bodies.contains(&(near[0], CLIENT)));
        assert_eq!(only_delivery(&mut mesh, CLIENT).from, endpoint(peer));
    }
    mesh.net.pause(near[0], Duration::MAX);
    mesh.send(to, client, RequestKind::Ping, BODY);
    assert!(mesh.run(150).bodies.contains(&(near[1], CLIENT)));
}

#[test]
fn a_client_spares_its_site_for_a_while_after_most_of_it_comes_back() {
    let Trunk { mut mesh, near, far, to, .. } = warm();
    let path = |mesh: &mut Mesh| {
        mesh.send(CLIENT, endpoint(to), RequestKind::Ping, BODY);
        mesh.run(100).bodies
    };
    let return_to_site = |mesh: &mut Mesh, peers: usize| {
        (0..peers).for_each(|peer| mesh.mark_down(3 * peer));
        (0..peers).for_each(|peer| mesh.mark_up(3 * peer));
    };
    return_to_site(&mut mesh, 2);
    assert_eq!(path(&mut mesh), chain(&[CLIENT, near[0], far[0], to]));
    return_to_site(&mut mesh, 6);
    assert_eq!(path(&mut mesh), chain(&[CLIENT, far[0], to]));
    mesh.run(6000);
    assert_eq!(path(&mut mesh), chain(&[CLIENT, near[0], far[0], to]));
}

#[test]
fn what_a_paused_or_killed_end_swallows_is_soon_sent_another_way() {
    for stuck in 1..16 {
        for is_killed in [false, true] {
            let Trunk { mut mesh, near, far, from, to } = warm();
            let ends = near.into_iter().chain(far).enumerate();
            let stuck =
                BTreeSet::from_iter(ends.filter(|it| stuck >> it.0 & 1 == 1).map(|it| it.1));
            // Two distant ends that are both late may only be behind a full line.
            let doubt = !is_killed && far.iter().all(|end| stuck.contains(end));
            let limit = 25 + 150 * stuck.len() as u64 + 2100 * u64::from(doubt);
            for &end in &stuck {
                if is_killed { mesh.net.kill(end) } else { mesh.net.pause(end, Duration::MAX) }
            }
            mesh.send(from, endpoint(to), RequestKind::Ping, BODY);
            mesh.run(limit);
            assert_eq!(mesh.delivered.len(), 1, "{near:?} {far:?} {stuck:?} killed: {is_killed}");
            only_delivery(&mut mesh, to);
            mesh.send(from, endpoint(to), RequestKind::Ping, BODY);
            mesh.run(25);
            only_delivery(&mut mesh, to);
        }
    }
}

#[test]
fn a_swallowed_write_is_reported_to_its_caller_and_never_sent_twice() {
    for side in 0..2 {
        let Trunk { mut mesh, near, far, to, .. } = warm();
        mesh.net.pause([near, far][side][0], Duration::MAX);
        mesh.send(CLIENT, endpoint(to), put(), BODY);
        mesh.run(100);
        assert_eq!(mesh.notices, [(CLIENT, Notice::Lost(endpoint(to)))]);
        mesh.net.resume([near, far][side][0]);
        mesh.run(100);
        only_delivery(&mut mesh, to);
    }
}

#[test]
fn an_end_that_is_cut_from_the_receiver_goes_round() {
    let Trunk { mut mesh, far, from, to, .. } = warm();
    mesh.net.cut(far[0], to);
    mesh.talking = vec![(from, to)];
    mesh.run(1200);
    assert_eq!(mesh.run(50).carried, chain(&[from, to]));
}

#[test]
fn an_overloaded_receiver_is_sent_to_directly() {
    let Trunk { mut mesh, to, .. } = warm();
    mesh.overloaded.insert(to);
    mesh.send(CLIENT, endpoint(to), RequestKind::Ping, BODY);
    mesh.run(25);
    let (_, Delivery { from: client, .. }) = mesh.delivered.pop().unwrap();
    mesh.send(to, client, RequestKind::Ping, BODY);
    mesh.run(25);
    mesh.send(CLIENT, endpoint(to), RequestKind::Ping, BODY);
    assert_eq!(mesh.run(25).bodies, chain(&[CLIENT, to]));
}

#[test]
fn a_line_that_delays_both_ends_has_nothing_sent_again() {
    let Trunk { mut mesh, near, far, from, to } = warm();
    far.into_iter().for_each(|end| mesh.net.pause(end, Duration::MAX));
    mesh.send(from, endpoint(to), RequestKind::Ping, BODY);
    let mut bodies = mesh.run(900).bodies;
    far.into_iter().for_each(|end| mesh.net.resume(end));
    bodies.extend(mesh.run(2000).bodies);
    assert_eq!(bodies, chain(&[from, near[0], far[0], to]));
}

#[test]
fn a_trunk_that_gets_no_quic_takes_small_frames_and_no_bodies() {
    let Trunk { mut mesh, from, to, .. } = warm();
    mesh.blocks_udp = true;
    let pairs = [(from, to), (to, from), (CLIENT, to)];
    mesh.talking = pairs.into();
    mesh.run(2000);
    let mut send_bodies = || {
        pairs
            .into_iter()
            .for_each(|(from, to)| mesh.send(from, endpoint(to), RequestKind::Ping, BODY));
        mesh.run(100)
    };
    send_bodies();
    let traffic = send_bodies();
    assert_eq!((traffic.bodies, traffic.carried.len()), (pairs.into(), 3));
}

#[test]
fn a_trunk_that_gets_no_quic_takes_no_more_than_tcp_carries_through_loss() {
    let mut trunks = trunks::Trunks::new(&mut selvedge_types::Rng::new(1), 1);
    let taken = (0..10_000).filter(|ms| trunks.fits_tcp(Time(ms * 1_000_000), SiteId(1), 1000));
    assert!((640..660).contains(&taken.count()));
}

#[test]
fn a_forwarders_refused_dial_reaches_the_sender_in_one_round_trip() {
    let Trunk { mut mesh, from, to, .. } = warm();
    mesh.net.kill(to);
    for sender in [from, CLIENT] {
        mesh.send(sender, endpoint(to), put(), BODY);
        mesh.run(48);
        let refused = Notice::ForwarderLink(endpoint(to), LinkEvent::Refused);
        assert!(mesh.notices.contains(&(sender, refused)), "{:?}", mesh.notices);
    }
}

#[test]
fn a_client_whose_link_is_cut_goes_round_until_it_heals() {
    let mut mesh = Mesh::new(3, 1);
    mesh.net.cut(CLIENT, 1);
    mesh.at(CLIENT, |paths, cx| paths.on_unanswered(cx, PeerId(1)));
    mesh.run(400);
    assert_eq!(mesh.notices, [(CLIENT, Notice::Found(endpoint(1)))]);
    mesh.send(CLIENT, endpoint(1), RequestKind::Ping, BODY);
    mesh.run(60);
    let client = only_delivery(&mut mesh, 1).from;
    assert!(matches!(client, Endpoint::Relayed { .. }));
    mesh.send(1, client, RequestKind::Ping, BODY);
    mesh.run(60);
    only_delivery(&mut mesh, CLIENT);
    mesh.net.heal();
    mesh.talking = vec![(CLIENT, 1)];
    mesh.run(2300);
    assert_eq!(mesh.run(1000).overhead, 0);
}

#[test]
fn ends_are_spread_over_a_site_and_only_those_of_a_lost_peer_move() {
    let mut mesh = Mesh::wide(60);
    let firsts = |mesh: &Mesh| Vec::from_iter((1..61).map(|other| ends(mesh, 0, other)));
    let before = firsts(&mesh);
    assert!(BTreeSet::from_iter(before.iter().map(|ends| ends[0])).len() >= 16);
    let lost = before[0][0];
    mesh.mark_down(lost);
    for (before, after) in before.iter().zip(firsts(&mesh)) {
        assert_eq!(after[0], before[usize::from(before[0] == lost)]);
    }
}

#[test]
fn no_peer_is_dealt_a_second_trunk_before_each_has_one() {
    let mesh = Mesh::wide(60);
    assert_eq!(BTreeSet::from_iter((1..21).map(|other| ends(&mesh, 0, other)[0])).len(), 20);
}

#[test]
fn a_peer_learns_of_all_the_far_sites_that_an_end_knows() {
    let Trunk { mut mesh, near, from, to, .. } = warm();
    mesh.send(near[0], endpoint(2), RequestKind::Ping, BODY);
    mesh.run(500);
    mesh.send(near[0], endpoint(2), RequestKind::Ping, BODY);
    mesh.run(500);
    let newcomer = (0..).step_by(3).find(|it| *it != from && !near.contains(it)).unwrap();
    mesh.send(newcomer, endpoint(to), RequestKind::Ping, BODY);
    mesh.run(10);
    let sites = BTreeSet::from_iter(mesh.peers[newcomer].take_distances().map(|(site, _)| site));
    assert!(sites.is_superset(&[SiteId(1), SiteId(2)].into()), "{sites:?}");
}

#[test]
fn an_absurd_distance_in_a_pong_is_ignored() {
    let mut mesh = Mesh::wide(12);
    let sane = (SiteId(2), Duration::from_millis(300));
    let pong = PathMessage::Pong { stamp: 0, distances: vec![(SiteId(1), Duration::MAX), sane] };
    mesh.receive((3, 0), Frame::new(Sender::default(), &pong, Bytes::new()));
    assert_eq!(Vec::from_iter(mesh.peers[0].take_distances()), [sane]);
    mesh.send(0, endpoint(1), RequestKind::Ping, BODY);
    mesh.run(500);
    assert_eq!(only_delivery(&mut mesh, 1).frame.body, BODY);
}

#[test]
fn a_peer_whose_links_broke_finds_out_that_it_can_no_longer_be_dialled() {
    let mut mesh = Mesh::wide(6);
    mesh.at(0, |paths, cx| paths.check_reach(cx.now));
    mesh.run(1000);
    mesh.dials_fail = true;
    mesh.run(70_000);
    assert!(!mesh.peers[0].reach().is_behind_nat);
    mesh.at(0, |paths, cx| paths.on_link(cx, endpoint(1), LinkEvent::Broken));
    mesh.run(70_000);
    let reach = mesh.peers[0].reach();
    assert!(reach.is_behind_nat && reach.relays.len() == 2, "{reach:?}");
}

#[test]
fn steady_small_frames_pass_the_trunk_by_only_while_it_is_lossless() {
    let Trunk { mut mesh, to, .. } = warm();
    mesh.probe.scale.full_mesh = 0;
    let is_direct = |mesh: &mut Mesh, kind| {
        mesh.send(CLIENT, endpoint(to), kind, Bytes::new());
        let is_direct = mesh.run(100).direct.contains(&(CLIENT, to));
        let from = only_delivery(mesh, to).from;
        mesh.send(to, from, RequestKind::Ping, Bytes::new());
        mesh.run(100);
        only_delivery(mesh, CLIENT);
        is_direct
    };
    let witness = || RequestKind::Witness("kind/name".parse().unwrap());
    assert!((0..8).all(|_| !is_direct(&mut mesh, witness())));
    mesh.is_lossless = true;
    let ways: Vec<_> = (0..9).map(|_| is_direct(&mut mesh, witness())).collect();
    assert_eq!(ways, [false, false, false, false, false, false, false, true, true]);
    assert!(!is_direct(&mut mesh, RequestKind::Get(Hash::of(b""))));
    mesh.is_lossless = false;
    mesh.run(10_000);
    assert!(!is_direct(&mut mesh, witness()));
}

#[test]
fn bodies_pass_a_lossless_trunk_by_only_as_far_as_they_fit_the_first_window() {
    let Trunk { mut mesh, near, far, from, to } = warm();
    let (own, trunk) = (chain(&[from, to]), chain(&[from, near[0], far[0], to]));
    let links_of = |mesh: &mut Mesh, sizes: &[u32]| {
        for &size in sizes {
            mesh.send(from, endpoint(to), put(), vec![1; size as usize].into());
        }
        mesh.run(100).bodies
    };
    mesh.is_lossless = true;
    mesh.send(to, endpoint(from), RequestKind::Ping, Bytes::new());
    mesh.run(100);
    let fits = FIRST_WINDOW * 2 / 3;
    assert_eq!(links_of(&mut mesh, &[fits]), trunk, "the link has yet to be opened");
    assert_eq!(links_of(&mut mesh, &[fits]), own);
    assert_eq!(links_of(&mut mesh, &[FIRST_WINDOW]), trunk);
    assert_eq!(links_of(&mut mesh, &[fits, fits]), &own | &trunk);
    mesh.is_lossless = false;
    mesh.run(10_000);
    assert_eq!(links_of(&mut mesh, &[fits]), trunk);
}
