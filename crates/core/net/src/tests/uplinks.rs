//! A listed line, and what other peers say of it.

use super::mesh::{Mesh, endpoint};
use crate::{PathMessage, Spending, Spread, UplinkMessage};
use alloc::vec::Vec;
use selvedge_types::net::{Frame, Sender};
use selvedge_types::{Bytes, Duration, PeerId, Rng};
use selvedge_view::{Edit, MemberRequest, Speed, UplinkReport};

fn list_line(mesh: &mut Mesh, bits: u64) {
    let (peer, report) = (PeerId(0), UplinkReport::Line(Some(Speed::of_bits(bits))));
    let incarnation = mesh.view.member(peer).unwrap().incarnation.unwrap();
    mesh.decide(Edit::Uplink { peer, incarnation, report });
}

/// Nothing else would lift the limit once the line has become faster.
#[test]
fn a_line_is_unlisted_once_too_few_sites_are_left_to_measure_it() {
    let unlisting = MemberRequest::Uplink(UplinkReport::Line(None));
    for (mut mesh, expected) in [(Mesh::new(3, 1), &[unlisting][..]), (Mesh::wide(3), &[])] {
        list_line(&mut mesh, 1_500_000);
        assert_eq!(Vec::from_iter(mesh.peers[0].take_uplink_reports()), expected);
    }
}

#[test]
fn extreme_trains_and_spendings_panic_nobody() {
    for bits in [0, 1_500_000, u64::MAX] {
        let (mut mesh, rng) = (Mesh::wide(6), &mut Rng::new(bits));
        mesh.give_keys();
        list_line(&mut mesh, bits);
        for step in 0..3000u16 {
            let [a, b] = [0; 2].map(|_| rng.pick(&[0, 1, u32::MAX]));
            let (train, place, is_behind_nat) = (step / 256, step as u8, a == 0);
            for message in [
                UplinkMessage::Marker { train, place, is_behind_nat },
                UplinkMessage::Spread(Spread { stretch_us: a, pair_us: b }),
                UplinkMessage::Spent(Spending { small: a, bulk: b }),
            ] {
                let sender = Sender { peer: Some(PeerId(3)), ..Sender::default() };
                mesh.receive(
                    (3, 0),
                    Frame::new(sender, &PathMessage::Uplink(message), Bytes::new()),
                );
            }
            mesh.run(1);
        }
        assert!(mesh.peers[0].backlog(mesh.net.now(), endpoint(1)) > Some(Duration::ZERO));
    }
}
