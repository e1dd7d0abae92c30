//! The queues of chunks when a line comes back.

use selvedge_flow::{Arrival, Class, Destination, Flow, Stage, UNIT_BYTES};
use selvedge_types::{Duration, PeerId, SiteId, Time};

#[test]
fn after_an_outage_fresh_transfers_go_first_and_those_left_over_still_go() {
    let (mut flow, to) = (Flow::new(Class::Foreground, UNIT_BYTES), Destination::Site(SiteId(1)));
    let (cut, healed) = (Time(1), Time(1) + Duration::from_secs(9));
    let fill = |flow: &mut Flow, now, id| {
        flow.launch(now, (id, PeerId(0), 0), to, Stage::Opening, 1 << 20)
    };
    fill(&mut flow, cut, 0);
    assert!((1..4).all(|id| !flow.admit(cut, to, Stage::Opening, id, cut)));

    assert!(flow.on_heard(healed, to));
    assert_eq!(flow.wait(healed, to), Duration::ZERO, "the backlog refuses nothing");
    assert!(flow.admit(healed, to, Stage::Opening, 4, healed));
    fill(&mut flow, healed, 4);
    assert!(!flow.admit(healed, to, Stage::Opening, 5, healed));
    let later = healed + Duration::from_millis(100);
    flow.on_arrived(later, (4, PeerId(0), 0), Arrival::Part);
    assert_eq!(std::iter::from_fn(|| flow.poll(later)).collect::<Vec<_>>(), [5, 1, 2, 3]);
}
