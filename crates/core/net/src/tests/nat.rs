//! Finding the peers that can't make the first move.

use super::mesh::Mesh;
use alloc::{collections::BTreeSet, vec, vec::Vec};
use selvedge_testkit::address;
use selvedge_types::{Duration, PeerId, net::Endpoint};

#[test]
fn a_peer_behind_nat_finds_the_only_relay_whichever_that_is() {
    for only in 1..12 {
        let mut mesh = Mesh::wide(12);
        mesh.dials_fail = true;
        mesh.at(0, |paths, cx| paths.check_reach(cx.now));
        mesh.run(3000);
        mesh.net.cuts.extend((1..12).flat_map(|peer| [(0, peer), (peer, 0)]));
        mesh.run(25_000);
        (1..12).filter(|&peer| peer != only).for_each(|peer| mesh.mark_down(peer));
        mesh.heal(0, only);
        mesh.run(15_000);
        assert_eq!(mesh.peers[0].reach().relays, [PeerId(only as u32)]);
    }
}

#[test]
fn a_peer_that_is_not_listed_as_hidden_dials_the_fallen_and_the_seeds_that_may_be_them() {
    let mut mesh = Mesh::wide(3);
    mesh.peers[0].set_seeds(vec![address(1), address(9)]);
    let dialled = |mesh: &mut Mesh| {
        mesh.net.advance(Duration::from_secs(10));
        mesh.at(0, |paths, cx| {
            paths.tick(cx, Duration::ZERO);
            Vec::from_iter(BTreeSet::from_iter(cx.out.sends.drain(..).map(|send| send.to)))
        })
    };
    assert_eq!(dialled(&mut mesh), []);
    mesh.mark_down(2);
    assert_eq!(dialled(&mut mesh), [2, 9].map(|node| Endpoint::Peer(address(node))));
    mesh.mark_up(2);
    assert_eq!(dialled(&mut mesh), []);
}

#[test]
#[should_panic(expected = "it takes itself for dialable")]
fn known_issue_peers_of_several_sites_do_not_find_the_nat_that_they_share() {
    let mut mesh = Mesh::wide(9);
    mesh.outsider = Some(8);
    (0..8).for_each(|peer| mesh.at(peer, |paths, cx| paths.check_reach(cx.now)));
    mesh.run(10_000);
    for peer in &mesh.peers[..8] {
        assert!(peer.reach().is_behind_nat, "it takes itself for dialable");
    }
}
