//! Frames that are garbled, and a build that computes other views.

use crate::world::World;
use selvedge_membership::MemberRequest;
use selvedge_testkit::{address, ms};
use selvedge_types::net::{Endpoint, Frame, Protocol};
use selvedge_types::operation::Order;
use selvedge_types::{Bytes, Hash};
use selvedge_view::{ApplyError, Change, DecodeError, Edit, Unshared, View, Views};
use std::sync::Arc;

/// A build that gets another result from any order.
struct OtherBuild;

impl Views for OtherBuild {
    fn apply(&self, base: &Arc<View>, change: &Change) -> Result<Arc<View>, ApplyError> {
        let differs = change.edits.iter().any(|edit| matches!(edit, Edit::Order(_)));
        let digest = if differs { Hash::default() } else { change.digest };
        Unshared.apply(base, &Change { digest, ..change.clone() })
    }

    fn decode(&self, snapshot: Bytes) -> Result<Arc<View>, DecodeError> {
        Unshared.decode(snapshot)
    }
}

#[test]
fn a_peer_that_computes_another_digest_stops_and_says_so() {
    let mut world = World::running(1, 5, 1);
    world.views = Arc::new(OtherBuild);
    world.kill(4);
    world.start(4);
    world.converge(ms(2000));
    let order = Order::DeclareRoles { kind: "k".into(), count: 1 };
    world.with(1, |machine, cx| machine.request_edit(cx, MemberRequest::Order(order)));
    world.until(ms(500), |world| world.hosts[4].fatal.is_some());
    assert!(world.hosts[4].fatal.as_ref().unwrap().contains("this build computes"));
    world.converge(ms(2000));
}

#[test]
fn garbled_frames_panic_nobody() {
    let mut malformed = 0;
    for seed in 0..20 {
        let mut world = World::founded(seed, 6, 2);
        (world.captured, world.tuning.direct_roster) = (Some(Vec::new()), 0);
        (0..6).for_each(|host| world.start(host));
        world.run(ms(1000));
        let mut frames = world.captured.take().unwrap();
        frames.retain(|frame| frame.open().unwrap().protocol == Protocol::Membership);

        // A fresh founder that is cut off takes them, so that what they claim can't spread.
        let mut world = World::founded(seed, 6, 2);
        world.net.partition(&[0]);
        for _ in 0..2000 {
            if world.hosts[0].machine.is_none() {
                world.start(0);
            }
            world.run(ms(10));
            let Frame { head, body } = world.rng.pick(&frames);
            let mut head = head.to_vec();
            let at = world.rng.below(head.len() as u64) as usize;
            let byte = world.rng.u64() as u8;
            head.splice(at..=at, world.rng.pick(&[vec![byte], vec![255, 255, 255, 255, 15]]));
            let frame = Frame { head: head.into(), body };
            let (Ok(envelope), Some(_)) = (frame.open(), &world.hosts[0].machine) else { continue };
            world.with(0, |machine, cx| {
                let from = Endpoint::Peer(address(1));
                machine.heard(cx, from, envelope.sender);
                let result = machine.on_frame(cx, from, envelope, frame.body.clone());
                malformed += usize::from(result.is_err());
            });
        }
    }
    assert!(malformed > 1000);
}
