//! Chunks so small that their records take as much room as they do.

use crate::common::Rig;
use selvedge_store::{SegmentNotice, Space, Tuning};
use selvedge_types::{Bytes, Duration, Hash, PinId};

const MINUTE: Duration = Duration::from_secs(60);

fn body(number: u64) -> Bytes {
    number.to_le_bytes().repeat(8).into()
}

fn with_pins(tuning: Tuning, pins: impl Iterator<Item = u64>) -> Rig {
    let mut rig = Rig::new(1, tuning);
    rig.dropped.live = pins.map(PinId).collect();
    rig.dropped.last = *rig.dropped.live.last().unwrap();
    rig.store.set_quiet(true);
    rig
}

fn put(rig: &mut Rig, number: u64, pin: u64) {
    let name = Hash::of(&body(number));
    rig.store.put(&mut rig.bench.cx(), name, PinId(pin), body(number), number).unwrap();
}

fn size(rig: &Rig) -> u64 {
    rig.bench.disk.files().map(|(_, bytes)| bytes.len() as u64).sum()
}

#[test]
fn a_drop_of_a_quarter_frees_a_quarter() {
    let mut rig = with_pins(Tuning::default(), 1..=2);
    (0..4000).for_each(|number| put(&mut rig, number, 1 + u64::from(number % 4 == 0)));
    rig.wait(MINUTE);
    let before = rig.store.stats().disk_bytes;
    rig.drop_pin(2);
    rig.wait(MINUTE);
    assert!(rig.store.stats().disk_bytes <= before / 4 * 3);
}

#[test]
fn compaction_ends_though_pins_have_the_long_ids_of_a_restore() {
    let pins = (1 << 49)..(1 << 49) + 40;
    let mut rig = with_pins(Tuning::default(), pins.clone());
    for pin in pins.clone() {
        (0..100).filter(|it| (it + pin) % 10 > 0).for_each(|number| put(&mut rig, number, pin));
        rig.settle();
    }
    rig.drop_pin(pins.start);
    rig.wait(MINUTE);
    let traffic = rig.store.traffic();
    rig.wait(MINUTE);
    assert_eq!(rig.store.traffic(), traffic);
}

#[test]
fn any_number_of_chunks_moves_to_new_pins_in_room_for_a_tenth_of_their_records() {
    let mut rig = with_pins(Tuning { segment_names: 200, ..Tuning::default() }, 1..=3);
    for first in (0..5000).step_by(50) {
        (first..first + 50).for_each(|number| put(&mut rig, number, 1));
        rig.settle();
    }
    let most = size(&rig) + 500 * 70;
    let full = Space { for_bodies: 0, for_copies: 0, is_cramped: true, ..Space::AMPLE };
    for pin in [2, 3] {
        let mut left = Vec::from_iter(0..5000);
        for _ in 0..100 {
            let for_pins = most.saturating_sub(size(&rig));
            rig.store.set_space(Space { for_pins, for_names: for_pins, ..full });
            for number in left.drain(..left.len().min(500)) {
                rig.store.ack(&mut rig.bench.cx(), Hash::of(&body(number)), PinId(pin), number);
            }
            rig.wait(Duration::from_secs(5));
            for notice in rig.notices.drain(..) {
                if let SegmentNotice::Stored { ticket, ok: false } = notice {
                    left.push(ticket);
                }
            }
        }
        assert_eq!(left.len(), 0);
        rig.drop_pin(pin - 1);
    }
    rig.reopen();
    rig.wait(MINUTE);
    assert_eq!(rig.store.use_by_pin()[&PinId(3)].chunks, 5000);
}

#[test]
fn records_of_added_pins_make_way_for_a_body_that_is_wanted() {
    let mut rig = with_pins(Tuning { segment_names: 200, ..Tuning::default() }, 1..=2);
    let sizes = [1, 2].map(|pin| {
        for number in 0..400u64 {
            let body = Bytes::from(number.to_le_bytes().repeat(100));
            rig.store.put(&mut rig.bench.cx(), Hash::of(&body), PinId(pin), body, number).unwrap();
        }
        rig.wait(MINUTE);
        rig.store.stats().disk_bytes
    });
    rig.store.set_space(Space { for_bodies: 0, for_repair: 0, is_short: true, ..Space::AMPLE });
    rig.wait(MINUTE);
    assert_eq!(rig.store.stats().disk_bytes, sizes[1]);
    rig.store.want(&mut rig.bench.cx(), vec![(Hash::of(b"far"), PinId(2).into())], 0).unwrap();
    rig.wait(MINUTE);
    assert!(rig.store.stats().disk_bytes < sizes[0].midpoint(sizes[1]));
}
