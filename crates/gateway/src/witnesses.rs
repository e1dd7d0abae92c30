//! Shows by other peers' clocks that this machine has not stood still.
//!
//! A confirmation of the view shows that too, but every peer must answer it, so a peer gets only about
//! four a second. **If most peers have counted hardly more time since a confirmed reading than this
//! machine has, none is missing here.** Fewer may have been frozen with it.

use crate::connections::lock;
use futures_util::{StreamExt, stream::FuturesUnordered};
use selvedge_live::PeerHandle;
use selvedge_types::dating::Stamp;
use selvedge_types::operation::{Done, Operation, Topic};
use selvedge_types::{Duration, Incarnation, PeerId};
use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Instant;

/// What two counts may differ by, for the way there and back. No peer is missed so soon.
const SLACK: Duration = Duration::from_millis(500);
/// Over a longer time, clocks that run apart could hide a standstill.
const OLDEST: Duration = Duration::from_secs(8);
/// A larger roster is stood for by so many, with this peer.
const PANEL: usize = 16;

/// What other peers' clocks showed, and when they were asked and had answered.
pub struct Reading {
    stamps: Vec<(PeerId, Stamp)>,
    asked: Instant,
    came: Instant,
    /// This peer's own, when it took the request.
    clock: Incarnation,
    /// With this peer, so many are most of the panel.
    needed: usize,
    /// Whether that is the whole roster.
    pub is_of_all: bool,
}

impl Reading {
    /// Waits for as many answers as are needed, or until more could show nothing.
    pub async fn take(peer: &PeerHandle, clock: Incarnation) -> Option<Reading> {
        let own = peer.visit(|host| {
            let view = host.peer().view()?.clone();
            Some((view.find(host.peer().name())?, view))
        });
        let (me, view) = own.await??;
        let others = view.members().filter(|it| it.0 != me && it.1.is_up()).map(|it| it.0);
        let (others, roster) = (Vec::from_iter(others), view.roster_len());
        let (count, needed) = (others.len().min(PANEL - 1), roster.min(PANEL) / 2);
        let ask = async |other| match peer
            .execute(Operation::Inspect { peer: other, topic: Topic::Stamp })
            .await
        {
            Ok(Done::Report(json)) => Some((other, serde_json::from_slice(&json).ok()?)),
            _ => None,
        };
        let asked = Instant::now();
        let panel = (0..count).map(|place| ask(others[place * others.len() / count]));
        let answers = FuturesUnordered::from_iter(panel).filter_map(std::future::ready);
        let stamps = answers.take(needed).take_until(tokio::time::sleep(SLACK)).collect().await;
        let (came, is_of_all) = (Instant::now(), roster <= PANEL);
        Some(Reading { stamps, asked, came, clock, needed, is_of_all })
    }
}

/// A peer's last answer after which a confirmation has found this peer's `clock` unchanged.
struct Confirmed {
    stamp: Stamp,
    came: Instant,
    clock: Incarnation,
}

#[derive(Default)]
pub struct Witnesses(Mutex<BTreeMap<PeerId, Confirmed>>);

impl Witnesses {
    /// Whether no standstill can have come before `now` that has not changed the clock's id.
    pub fn vouch_for(&self, now: &Reading) -> bool {
        let confirmed = lock(&self.0);
        let vouches = |(peer, stamp): &&(PeerId, Stamp)| {
            confirmed.get(peer).is_some_and(|then| {
                let here = now.asked.saturating_duration_since(then.came);
                (then.clock, then.stamp.clock) == (now.clock, stamp.clock)
                    && here < OLDEST
                    && stamp.at < then.stamp.at + here + SLACK
            })
        };
        now.stamps.iter().filter(vouches).count() >= now.needed
    }

    pub fn note_confirmed(&self, Reading { stamps, came, clock, .. }: Reading) {
        let mut confirmed = lock(&self.0);
        confirmed.retain(|_, it| it.came.elapsed() < OLDEST);
        confirmed
            .extend(stamps.into_iter().map(|(it, stamp)| (it, Confirmed { stamp, came, clock })));
    }
}

#[test]
fn it_takes_most_peers_that_have_counted_no_more_time() {
    let (witnesses, began) = (Witnesses::default(), Instant::now());
    // Of five peers.
    let at = |here, there: &[u64]| {
        let stamp = |&ms| Stamp {
            clock: Incarnation(7),
            at: selvedge_types::Time(0) + Duration::from_millis(ms),
        };
        let stamps = (0..).map(PeerId).zip(there.iter().map(stamp)).collect();
        let asked = began + Duration::from_millis(here);
        let came = asked + Duration::from_millis(100);
        Reading { stamps, asked, came, clock: Incarnation(1), needed: 2, is_of_all: true }
    };
    let calm = || at(3000, &[3000, 3000]);
    assert!(!witnesses.vouch_for(&calm()));
    witnesses.note_confirmed(at(0, &[0, 0]));
    assert!(witnesses.vouch_for(&calm()));
    let mut restarted = calm();
    restarted.stamps[0].1.clock = Incarnation(8);
    // The first was frozen too.
    let (cut_off, frozen) = (at(3000, &[3000]), at(3000, &[3000, 4000]));
    let (old, slept) = (at(9000, &[9000, 9000]), Reading { clock: Incarnation(2), ..calm() });
    for doubtful in [cut_off, frozen, old, slept, restarted] {
        assert!(!witnesses.vouch_for(&doubtful));
    }
}
