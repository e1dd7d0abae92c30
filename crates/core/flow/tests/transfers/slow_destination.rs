//! One destination that is far slower than the line to it.

use selvedge_flow::{Arrival, Class, Destination, Flow, Stage, UNIT_BYTES};
use selvedge_types::{Duration, PeerId, Time};
use std::collections::VecDeque;

const SLOW: PeerId = PeerId(1);

#[test]
fn its_backlog_keeps_no_later_transfer_from_another_destination() {
    let (mut flow, mut now) = (Flow::new(Class::Foreground, UNIT_BYTES), Time(1));
    let (slow, other) = (Destination::Peer(SLOW), Destination::Peer(PeerId(2)));
    let (mut under_way, late_id) = (VecDeque::new(), 10_000);
    (0..late_id).for_each(|id| flow.enqueue(now, slow, Stage::Bulk, id, now));
    for step in 0..220 {
        if step == 200 {
            flow.enqueue(now, other, Stage::Bulk, late_id, now);
        }
        while let Some(id) = flow.poll(now) {
            if id == late_id {
                return assert!(flow.admit(now, other, Stage::Bulk, id, now));
            }
            flow.launch(now, (id, SLOW, 0), slow, Stage::Bulk, UNIT_BYTES);
            under_way.push_back(id);
        }
        now = now + Duration::from_millis(100);
        flow.on_arrived(now, (under_way.pop_front().unwrap(), SLOW, 0), Arrival::Part);
    }
    panic!("it has waited for 2 s");
}
