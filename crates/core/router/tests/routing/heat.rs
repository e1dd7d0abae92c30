//! When an owner finds a role hot, and how the word spreads.

use crate::caller::Caller;
use selvedge_types::net::Endpoint;
use selvedge_types::operation::Invocation;
use selvedge_types::request::{Heat, Reach, RequestKind};
use selvedge_types::*;

const BUSY: Duration = Duration::from_millis(1);
const IDLE: Duration = Duration::from_micros(50);

fn role() -> RoleId {
    RoleId::new("list", 0).unwrap()
}

struct Owner {
    peer: Caller,
    /// What it has last announced.
    heat: Heat,
    calls: u64,
    /// How many times fewer calls come while they are gathered.
    slowed_by: u32,
    /// Whether each request has another of the same caller behind it.
    asks_twice: bool,
    attempt: u8,
}

impl Owner {
    fn new() -> Owner {
        let mut peer = Caller::warm(30, 3, 1);
        peer.me = peer.view.owner(&role());
        Owner {
            peer,
            heat: Heat::none(role().point()),
            calls: 0,
            slowed_by: 1,
            asks_twice: false,
            attempt: 0,
        }
    }

    /// So many `callers` ask at this `rate`, through gatherers once they know, while frames `wait`.
    /// Returns each new number of gatherers, with the milliseconds until it was announced.
    fn run(&mut self, seconds: u64, rate: u32, callers: u64, wait: Duration) -> Vec<(u128, u16)> {
        let (began, mut changes, mut changed) = (self.peer.now, Vec::new(), Time(0));
        for _ in 0..seconds * u64::from(rate) {
            self.peer.now = self.peer.now
                + Duration::from_secs(if self.heat.is_hot() { self.slowed_by.into() } else { 1 })
                    / rate;
            self.calls += 1;
            let invocation = Invocation { role: role(), method: "m".into(), args: Bytes::new() };
            let is_known =
                self.peer.now - changed > Duration::from_millis(100) || changes.len() > 1;
            let kind = match self.heat.is_hot() && is_known {
                true => RequestKind::Batch { role: role(), requests: 1, heat: self.heat },
                false => RequestKind::Query { invocation, round_trips: Default::default() },
            };
            let from = Endpoint::Client(ClientId(self.calls % callers));
            self.peer.act(|router, cx| {
                router.on_frame(cx.now, cx.now.before(wait));
                router.on_request(cx, (from, OpId::request(1, self.attempt)), &kind, true);
                if self.asks_twice {
                    router.on_request(cx, (from, OpId::request(2, 0)), &kind, false);
                }
            });
            for (_, heat, reach) in self.peer.heats() {
                if reach == Reach::Fabric && heat != core::mem::replace(&mut self.heat, heat) {
                    changed = self.peer.now;
                    changes.push(((changed - began).as_millis(), heat.gatherers));
                }
            }
        }
        changes
    }
}

#[test]
fn a_sudden_crowd_gets_many_gatherers_at_once_and_then_as_many_as_it_needs() {
    let changes = Owner::new().run(30, 2500, 1000, 5 * BUSY);
    assert!(matches!(changes[..], [(..=20, 50..=64), (..=1700, 13)]), "{changes:?}");
}

#[test]
fn retries_make_no_role_hot() {
    let mut owner = Owner { attempt: 1, ..Owner::new() };
    assert_eq!(owner.run(3, 2000, 1000, BUSY), []);
    owner.attempt = 0;
    assert_ne!(owner.run(3, 2000, 1000, BUSY), []);
}

#[test]
fn no_role_is_gathered_on_a_machine_with_room_or_at_a_low_rate() {
    assert_eq!(Owner::new().run(5, 2500, 1000, IDLE), []);
    assert_eq!(Owner::new().run(5, 180, 1000, BUSY), []);
    assert!(matches!(Owner::new().run(5, 250, 1000, BUSY)[..], [(..=900, 12)]));
}

#[test]
fn a_few_callers_that_wait_for_their_answers_are_mistaken_for_a_crowd_only_once() {
    let changes = Owner { slowed_by: 10, ..Owner::new() }.run(10, 2500, 64, 5 * BUSY);
    assert!(matches!(changes[..], [(_, 50..=64), (..=900, 0)]), "{changes:?}");
    let changes = Owner::new().run(10, 2500, 64, 5 * BUSY);
    assert!(matches!(changes[..], [(_, 50..=64), (_, 13)]), "{changes:?}");
}

#[test]
fn callers_that_keep_coming_back_are_no_surge_unless_the_machine_is_late() {
    let run = |wait| Owner { asks_twice: true, ..Owner::new() }.run(1, 2500, 60, wait);
    assert!(run(5 * BUSY).is_empty() && !run(60 * BUSY).is_empty());
}

#[test]
fn heat_follows_the_rate_and_fades_slowly() {
    let mut owner = Owner::new();
    owner.run(5, 2500, 1000, BUSY);
    assert!(matches!(owner.run(3, 24_900, 1000, BUSY)[..], [(..=200, _), .., (_, 125)]));
    assert!(matches!(owner.run(5, 300, 1000, BUSY)[..], [(2000.., 12)]));
    assert!(matches!(owner.run(15, 50, 1000, BUSY)[..], [(9000.., 0)]));
    owner.run(5, 2500, 1000, BUSY);
    assert!(matches!(owner.run(65, 2500, 1000, IDLE)[..], [(59_000.., 0)]));
}

#[test]
fn a_word_is_passed_on_once_and_reaches_the_clients_that_follow_views() {
    let (mut peer, heat) =
        (Caller::warm(30, 3, 1), Heat { role: 7, gatherers: 2, interval_ms: 16 });
    let [early, late] = [1, 2].map(|id| Endpoint::Client(ClientId(id)));
    peer.me = Some(PeerId(0));
    peer.act(|router, cx| router.on_follower(cx, early));
    (0..3).for_each(|_| peer.hear_of(heat, Reach::Fabric));
    let sent = peer.heats();
    let count = |reach| sent.iter().filter(|it| it.2 == reach).count();
    assert_eq!([Reach::Site, Reach::Clients, Reach::Receiver].map(count), [2, 9, 1]);
    peer.act(|router, cx| [early, late].into_iter().for_each(|it| router.on_follower(cx, it)));
    assert_eq!(peer.heats(), [(late, heat, Reach::Receiver)]);
}
