use crate::fabric::{applicant, founded, with_cx};
use selvedge_types::net::Endpoint;
use selvedge_types::operation::Order;
use selvedge_types::*;
use selvedge_view::*;
use std::sync::Arc;

/// Follower 0 decides views, and follower 1 follows them.
struct Pair {
    ends: [Follower; 2],
    now: Time,
    out: Outputs,
    /// The bytes of all bodies delivered.
    carried: usize,
    /// How many more frames arrive before the rest are lost.
    lost_after: Option<usize>,
    /// Where follower 0 is. What is sent elsewhere is lost.
    source: Endpoint,
}

fn endpoint(index: usize) -> Endpoint {
    Endpoint::Peer(applicant(index as u32, 0).address)
}

impl Pair {
    fn new(fabric: Option<FabricId>) -> Pair {
        let tuning = Tuning { history: 4, ..Tuning::default() };
        let mut ends =
            [None, fabric].map(|fabric| Follower::new(Arc::new(Unshared), fabric, tuning));
        ends[0].start_from(Arc::new(founded(3, 3, 8)));
        let (now, out, source) = (Time(0), Outputs::default(), endpoint(0));
        let mut pair = Pair { ends, now, out, carried: 0, lost_after: None, source };
        pair.act(1, |follower, cx| follower.ask(cx, endpoint(0)));
        pair
    }

    fn act(&mut self, index: usize, act: impl FnOnce(&mut Follower, &mut Cx)) {
        with_cx(self.now, &mut self.out, |cx| act(&mut self.ends[index], cx));
    }

    fn decide(&mut self, count: usize) {
        for _ in 0..count {
            let change = self.ends[0].view().unwrap().prepare(Vec::new()).0.encode();
            self.act(0, |follower, cx| follower.adopt(cx, change));
        }
    }

    fn show(&mut self) {
        let sender = net::Sender { peer: None, view: self.ends[0].version(), ..Default::default() };
        let source = self.source;
        self.act(1, |follower, cx| follower.heard(cx, source, sender));
    }

    /// Gives follower 0 a view that fits no frame, and returns its size.
    fn outgrow_a_frame(&mut self) -> usize {
        let orders =
            (0..500_000_u32).map(|number| Order::TakeDown(Hash::of(&number.to_le_bytes())));
        let large = self.ends[0].view().unwrap().prepare(orders.map(Edit::Order).collect()).1;
        let size = large.snapshot().len();
        assert!(size > net::MAX_FRAME_BYTES);
        self.ends[0].start_from(Arc::new(large));
        size
    }

    /// Delivers everything, and returns the versions that follower 1 took, and whether by a change.
    fn deliver(&mut self) -> Vec<(u64, bool)> {
        while !self.out.sends.is_empty() {
            let sent = self.out.sends.remove(0);
            assert!(sent.frame.size() <= net::MAX_FRAME_BYTES);
            match &mut self.lost_after {
                Some(0) => continue,
                Some(left) => *left -= 1,
                None => {}
            }
            let ends = [self.source, endpoint(1)];
            let Some(to) = ends.iter().position(|&end| end == sent.to) else { continue };
            self.carried += sent.frame.body.len();
            let (envelope, body) = (sent.frame.open().unwrap(), sent.frame.body.clone());
            self.act(to, |follower, cx| {
                follower.on_frame(cx, ends[1 - to], envelope, body).unwrap()
            });
        }
        let taken = |notice| match notice {
            Followed::View { view, change } => Some((view.version().0, change.is_some())),
            _ => None,
        };
        std::iter::from_fn(|| self.ends[1].poll()).filter_map(taken).collect()
    }
}

#[test]
fn the_near_get_changes_and_the_far_a_snapshot() {
    let mut pair = Pair::new(None);
    assert_eq!(pair.deliver(), [(1, false)]);
    pair.decide(2);
    pair.show();
    assert_eq!(pair.deliver(), [(2, true), (3, true)]);
    pair.decide(5);
    pair.show();
    assert_eq!(pair.deliver(), [(8, false)]);
    assert_eq!(pair.ends[1].deadline(), Time::NEVER);
}

#[test]
fn a_subscriber_gets_the_next_view_unasked() {
    let mut pair = Pair::new(None);
    pair.deliver();
    pair.act(1, |follower, cx| follower.ask(cx, endpoint(0)));
    assert_eq!(pair.deliver(), []);
    pair.decide(1);
    assert_eq!(pair.deliver(), [(2, true)]);
}

#[test]
fn a_lost_fetch_is_repeated() {
    let mut pair = Pair::new(None);
    pair.deliver();
    pair.decide(1);
    pair.show();
    pair.out.sends.clear();
    pair.now = pair.ends[1].deadline();
    pair.act(1, Follower::tick);
    assert_eq!(pair.deliver(), [(2, true)]);
}

#[test]
fn another_fabric_is_not_followed() {
    let mut pair = Pair::new(Some(FabricId(8)));
    assert_eq!(pair.deliver(), []);
    assert!(pair.ends[1].view().is_none());
}

#[test]
fn a_large_change_is_sent_once_however_often_it_is_asked_for() {
    let mut pair = Pair::new(None);
    pair.deliver();
    let orders = (0..8000).map(|count| Order::DeclareRoles { kind: "list".into(), count });
    let change = pair.ends[0].view().unwrap().prepare(orders.map(Edit::Order).collect()).0.encode();
    pair.act(0, |follower, cx| follower.adopt(cx, change.clone()));
    pair.show();
    for _ in 0..3 {
        pair.now = pair.ends[1].deadline();
        pair.act(1, Follower::tick);
    }
    pair.carried = 0;
    assert_eq!(pair.deliver(), [(2, true)]);
    assert_eq!(pair.carried, change.len());
}

#[test]
fn a_skip_raises_the_version_and_the_pins_and_reaches_a_follower() {
    let mut pair = Pair::new(None);
    pair.deliver();
    let base = pair.ends[0].view().unwrap().clone();
    for refused in [base.version().0 + 1, 1 << 32] {
        assert!(base.check(&Edit::Skip(ViewVersion(refused))).is_err());
    }
    let skips = [900, 1000, 950].map(|version| Edit::Skip(ViewVersion(version)));
    let change = base.prepare(skips.into()).0.encode();
    pair.act(0, |follower, cx| follower.adopt(cx, change));
    pair.act(1, |follower, cx| follower.ask(cx, endpoint(0)));
    pair.deliver();
    let view = pair.ends[1].view().unwrap();
    assert_eq!(view.version(), ViewVersion(1000));
    assert!(view.knows_pin(PinId(900_000)) && view.pins().len() == 0);
}

#[test]
fn a_view_that_fits_no_frame_is_fetched_in_parts_while_views_go_on() {
    let mut pair = Pair::new(None);
    pair.deliver();
    let size = pair.outgrow_a_frame();
    pair.show();
    pair.carried = 0;
    // Frames are lost now and then, and the source makes a view each time.
    for round in 0.. {
        assert!(round < 10, "the download makes no progress");
        pair.lost_after = Some(7);
        pair.deliver();
        if pair.ends[1].view() == pair.ends[0].view() {
            break;
        }
        pair.decide(1);
        pair.show();
        pair.now = pair.ends[1].deadline();
        pair.act(1, Follower::tick);
    }
    assert!((size..size + 1000).contains(&pair.carried), "no part comes twice");
}

#[test]
fn another_peer_is_soon_asked_if_the_source_of_a_large_view_dies() {
    let mut first = Pair::new(None);
    first.deliver();
    let small = first.ends[1].clone();
    first.outgrow_a_frame();
    let empty = Follower::new(Arc::new(Unshared), None, Tuning::default());
    for (follower, refuses) in [(&small, false), (&small, true), (&empty, false), (&empty, true)] {
        let mut pair = Pair::new(None);
        (pair.ends, pair.lost_after) = ([first.ends[0].clone(), follower.clone()], Some(7));
        pair.out.sends.clear();
        pair.show();
        pair.deliver();
        (pair.source, pair.lost_after) = (endpoint(2), None);
        if refuses {
            pair.ends[1].on_link(endpoint(0), net::LinkEvent::Refused);
        }
        while pair.ends[1].version() != pair.ends[0].version() {
            pair.now = pair.now + Duration::from_millis(500);
            pair.act(1, Follower::tick);
            pair.show();
            pair.deliver();
        }
        let took = pair.now - Time(0);
        assert!(took <= Duration::from_secs(if refuses { 1 } else { 4 }), "{took:?}");
    }
}
