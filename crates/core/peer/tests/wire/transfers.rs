//! Copies of a role that take many slices, on a network that garbles or loses some.

use crate::fabric::{Fabric, PEERS, list};
use crate::fuzz;
use crate::mutate::mutate;
use selvedge_peer::{ReplicationMessage, Step};
use selvedge_store::testing::Disk;
use selvedge_testkit::Packet;
use selvedge_types::net::Protocol;
use selvedge_types::operation::Operation;
use std::cell::Cell;
use std::rc::Rc;

const VALUES: usize = 40;
const VALUE_BYTES: usize = 3000;

fn step_of(packet: &Packet) -> Option<Step> {
    let envelope = packet.frame.open().ok().filter(|it| it.protocol == Protocol::Replication)?;
    envelope.message().ok().map(|message: ReplicationMessage| message.step)
}

fn append(fabric: &mut Fabric, bytes: usize) {
    let invocation = list("append", &format!(r#"{{"value":"{}"}}"#, "x".repeat(bytes)));
    fabric.submit(Operation::Call { invocation, key: None });
}

/// Fills a list, and restarts one of its holders with an empty disk. Returns the holders, that one
/// first.
fn refilling(seed: u64) -> (Fabric, Vec<usize>) {
    let (mut fabric, role) = (Fabric::new(seed), list("", "").role);
    fabric.wait(2);
    for _ in 0..VALUES {
        append(&mut fabric, VALUE_BYTES);
        (0..3).for_each(|_| fabric.step(&mut |_, _| {}));
    }
    fabric.wait(2);
    let holds = |&node: &usize| {
        fabric.peers[node].as_ref().is_some_and(|it| it.role_digest(&role).is_some())
    };
    let mut holders: Vec<usize> = (0..PEERS).filter(holds).collect();
    holders.rotate_left(seed as usize % 3);
    fabric.disks[holders[0]] = Disk::new(0);
    fabric.start(holders[0]);
    (fabric, holders)
}

#[test]
fn a_lost_slice_or_fetch_does_not_start_the_copy_again() {
    for seed in 0..12 {
        let (mut fabric, holders) = refilling(seed);
        let (frames, received) = (Cell::new(0), Rc::new(Cell::new(0)));
        let tally = received.clone();
        fabric.net.loses = Box::new(move |packet| {
            let Some(step @ (Step::Fetch(_) | Step::Slice(_))) = step_of(packet) else {
                return false;
            };
            let is_lost = frames.replace(frames.get() + 1) == 5 + seed;
            if let (Step::Slice(slice), false) = (step, is_lost) {
                tally.set(tally.get() + slice.bytes.len());
            }
            is_lost
        });
        fabric.wait(10);
        let copy =
            |node: usize| fabric.peers[node].as_ref().unwrap().role_digest(&list("", "").role);
        assert_eq!(copy(holders[0]), copy(holders[1]), "seed {seed}");
        let (size, received) = (VALUES * VALUE_BYTES, received.get());
        assert!((size..2 * size).contains(&received), "seed {seed}: {received} bytes for {size}");
    }
}

fn a_source_or_puller_lies(seed: u64) {
    let (mut fabric, mut earlier, mut slices) = (refilling(seed).0, Vec::new(), 0);
    let one_in = fabric.rng.pick(&[2, 10, 40]);
    for _ in 0..200 {
        if fabric.rng.one_in(4) {
            append(&mut fabric, 10);
        }
        fabric.step(&mut |fabric, packet| {
            let Some(step) = step_of(packet) else { return };
            slices += usize::from(matches!(step, Step::Slice(_)));
            earlier.push(packet.frame.clone());
            if fabric.rng.one_in(one_in) {
                let other = fabric.rng.pick(&earlier);
                let (from, to) = (packet.from, packet.to);
                // Sent back, a frame may tell an owner of its own generation's records.
                let lie = match fabric.rng.one_in(4) {
                    true => Packet {
                        from: to,
                        to: from,
                        frame: mutate(&mut fabric.rng, &packet.frame, &other),
                    },
                    false => {
                        Packet { from, to, frame: mutate(&mut fabric.rng, &packet.frame, &other) }
                    }
                };
                fabric.deliver(lie);
            }
        });
    }
    assert!(slices > 0, "nothing was copied");
}

#[test]
fn no_frame_about_a_role_in_transfer_panics_a_peer() {
    fuzz(0..100, a_source_or_puller_lies);
}
