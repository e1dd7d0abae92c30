//! Callers with a window and a lobby each, in front of one queue.

use super::*;
use crate::lobby::Lobby;
use alloc::{collections::BTreeMap, vec::Vec};

const ROUND_TRIP_MS: u64 = 50;
/// Operations a millisecond.
const CAPACITY: usize = 2;

#[derive(Default)]
struct Caller {
    window: Window,
    lobby: Lobby,
    unfinished: usize,
    tally: Tally,
}

#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    served: u64,
    refused: u64,
    slowest_ms: u64,
}

#[derive(Default)]
struct Plant {
    now_ms: u64,
    callers: [Caller; 2],
    /// An operation is known by its caller, and by when it was offered.
    queue: VecDeque<(usize, u64, Ticket)>,
    answers: BTreeMap<u64, Vec<(usize, u64, Ticket)>>,
    /// What each operation takes besides, and whether that is work.
    extra_ms: u64,
    has_worked: bool,
    is_paused: bool,
    /// What one operation in eight takes besides, all of them at one peer.
    straggle_ms: u64,
    /// What the peers say that their frames wait.
    delay_ms: u64,
    /// The same for the callers' own hosts.
    own_delay_ms: u64,
}

impl Plant {
    /// Each caller offers so many operations a second.
    fn run(&mut self, seconds: u64, rates: [u64; 2]) -> [Tally; 2] {
        (0..seconds * 1000).for_each(|_| self.step(rates));
        self.callers.each_mut().map(|caller| core::mem::take(&mut caller.tally))
    }

    fn step(&mut self, rates: [u64; 2]) {
        self.now_ms += 1;
        let (ms, now) = (self.now_ms, Time(self.now_ms * 1_000_000));
        for (place, (who, offered, ticket)) in
            (0..).zip(self.answers.remove(&ms).unwrap_or_default())
        {
            let (caller, by) = (&mut self.callers[who], PeerId(ms as u32 + place));
            let by = if self.straggle_ms > 0 && offered % 8 == 0 { PeerId(0) } else { by };
            let (round_trip, has_worked) = (Duration::from_millis(ROUND_TRIP_MS), self.has_worked);
            let own_delay = Duration::from_millis(self.own_delay_ms);
            let delay = Duration::from_millis(self.delay_ms) + own_delay;
            let served = Served { by, round_trip, delay, own_delay, has_worked };
            caller.window.on_served(now, ticket, served);
            caller.unfinished -= 1;
            caller.tally.served += 1;
            caller.tally.slowest_ms = caller.tally.slowest_ms.max(ms - offered);
        }
        for (who, Caller { window, lobby, unfinished, tally }) in
            self.callers.iter_mut().enumerate()
        {
            for _ in (ms - 1) * rates[who] / 1000..ms * rates[who] / 1000 {
                *unfinished += 1;
                window.on_offered();
                lobby.push(now, ms, window.is_tight() && *unfinished > 128);
            }
            while let Some((offered, ticket)) = lobby.admit(now, window) {
                self.queue.push_back((who, offered, ticket));
            }
            while lobby.pop_overdue(now).is_some() {
                (*unfinished, tally.refused) = (*unfinished - 1, tally.refused + 1);
            }
        }
        let served =
            self.queue.drain(..self.queue.len().min(CAPACITY * usize::from(!self.is_paused)));
        for it in served {
            let extra_ms = self.extra_ms + self.straggle_ms * u64::from(it.1 % 8 == 0);
            self.answers.entry(ms + ROUND_TRIP_MS + extra_ms).or_default().push(it);
        }
    }
}

#[test]
fn overload_is_served_at_capacity_and_in_time_and_ends_with_the_load() {
    for times in [2, 4, 20] {
        let (mut plant, rates) = (Plant::default(), [1000 * times; 2]);
        plant.run(2, [500; 2]);
        plant.run(5, rates);
        let [a, b] = plant.run(60, rates);
        assert!(
            a.served + b.served > 119_000 && a.slowest_ms.max(b.slowest_ms) < 500,
            "{a:?} {b:?}"
        );
        plant.run(1, [900; 2]);
        assert!(plant.run(5, [900; 2]).iter().all(|it| it.refused == 0 && it.slowest_ms < 300));
    }
}

#[test]
fn a_flood_is_refused_and_a_modest_caller_is_not() {
    let mut plant = Plant::default();
    plant.run(2, [0, 400]);
    plant.run(10, [10_000, 400]);
    let [flood, modest] = plant.run(10, [10_000, 400]);
    assert!(flood.refused > 80_000 && modest.refused == 0 && modest.slowest_ms < 500, "{modest:?}");
}

#[test]
fn the_backlog_of_a_pause_is_served() {
    let mut plant = Plant::default();
    plant.run(2, [800; 2]);
    plant.is_paused = true;
    plant.run(3, [800; 2]);
    plant.is_paused = false;
    assert!(plant.run(20, [800; 2]).iter().all(|it| it.refused == 0 && it.served > 22 * 800 + 700));
}

#[test]
fn a_shortage_that_passes_refuses_nothing() {
    let mut plant = Plant::default();
    let mut refused = plant.run(2, [700; 2])[0].refused;
    for (seconds, rate, is_paused) in [(3, 1300, false), (1, 700, true), (8, 700, false)].repeat(3)
    {
        plant.is_paused = is_paused;
        refused += plant.run(seconds, [rate; 2])[0].refused;
    }
    assert_eq!(refused, 0);
    assert!(plant.run(2, [700; 2]).iter().all(|it| it.slowest_ms < 300));
}

#[test]
fn refusals_pause_for_15_s_while_peers_are_starting() {
    let mut plant = Plant::default();
    plant.run(2, [500; 2]);
    assert!(plant.run(20, [1100; 2])[0].refused > 0);
    let now = Time(plant.now_ms * 1_000_000);
    plant.callers.iter_mut().for_each(|it| it.window.recover(now));
    assert_eq!(plant.run(14, [1100; 2])[0].refused, 0);
    assert!(plant.run(8, [1100; 2])[0].refused > 0);
}

#[test]
fn one_slow_peer_does_not_keep_the_window_closed_after_an_overload() {
    let mut plant = Plant { delay_ms: 20, ..Plant::default() };
    plant.run(2, [500; 2]);
    plant.straggle_ms = 3000;
    plant.run(10, [4000; 2]);
    plant.run(4, [800; 2]);
    let [a, _] = plant.run(5, [800; 2]);
    assert!(a.refused == 0 && a.served > 3900, "{a:?}");
}

#[test]
fn stuck_operations_do_not_keep_a_window_closed_once_others_have_ended_their_flood() {
    for (extra_ms, straggle_ms, seconds) in [(400, 3000, 4), (600, 4000, 3), (1000, 6000, 3)] {
        let mut plant = Plant::default();
        plant.run(2, [120; 2]);
        plant.straggle_ms = 9000;
        plant.run(8, [121; 2]);
        (plant.extra_ms, plant.delay_ms, plant.straggle_ms) = (extra_ms, 100, straggle_ms);
        plant.run(seconds, [121; 2]);
        (plant.extra_ms, plant.delay_ms) = (30, 20);
        let [a, _] = plant.run(8, [121; 2]);
        assert!(a.refused == 0 && a.served > 8 * 121, "{extra_ms} ms: {a:?}");
    }
}

#[test]
fn an_idle_caller_forgets_the_queues_that_it_met() {
    let (mut window, at) = (Window::default(), |ms: u64| Time(ms * 1_000_000));
    window.on_lag(at(0), Duration::from_millis(400));
    let entered = [5000, 5500, 6000].map(|ms| core::iter::from_fn(|| window.enter(at(ms))).count());
    assert_eq!(entered, [64, 128, 256], "calls that are at work must not hold up the others");
}

#[test]
fn slow_methods_and_slow_reads_are_no_overload() {
    for (extra_ms, has_worked) in [(2000, true), (400, false)] {
        let mut plant = Plant { extra_ms, has_worked, ..Plant::default() };
        assert!(plant.run(15, [800; 2]).iter().all(|it| it.refused == 0));
        let [a, _] = plant.run(5, [800; 2]);
        assert!(a.refused == 0 && a.slowest_ms < extra_ms + 100, "{a:?}");
    }
}

#[test]
fn delay_that_stays_when_less_is_sent_is_no_queue() {
    let mut plant = Plant::default();
    plant.run(2, [800; 2]);
    plant.extra_ms = 150;
    assert!(plant.run(10, [800; 2]).iter().all(|it| it.refused == 0));
    plant.extra_ms = 800;
    plant.run(20, [800; 2]);
    let [a, _] = plant.run(5, [800; 2]);
    assert!(a.refused == 0 && a.slowest_ms < 1000, "{a:?}");
}

#[test]
fn a_caller_on_a_robbed_host_is_not_refused_what_the_fabric_can_serve() {
    for (extra_ms, most_refused) in [(250, 0), (400, 0), (700, 2500)] {
        let mut plant = Plant { delay_ms: 10, ..Plant::default() };
        plant.run(2, [300; 2]);
        (plant.extra_ms, plant.own_delay_ms) = (extra_ms, extra_ms / 4);
        let [a, _] = plant.run(60, [300; 2]);
        assert!(a.refused <= most_refused && a.served + a.refused > 17_500, "{extra_ms} ms: {a:?}");
    }
}

#[test]
fn a_caller_that_swamps_its_own_host_is_still_refused() {
    let mut plant = Plant { own_delay_ms: 100, ..Plant::default() };
    plant.run(2, [500; 2]);
    plant.run(5, [4000; 2]);
    let [a, b] = plant.run(60, [4000; 2]);
    assert!(a.served + b.served > 119_000 && a.slowest_ms.max(b.slowest_ms) < 500, "{a:?} {b:?}");
}

#[test]
fn a_cold_window_closes_on_a_queue_that_no_host_reports() {
    let room_after = |round_trip_ms, took_ms: u64| {
        let (mut window, mut now) = (Window::default(), Time(0));
        window.start_cold(now);
        for _ in 0..10 {
            let ticket = window.enter(now).unwrap();
            now = now + Duration::from_millis(took_ms);
            let (round_trip, delay) = (Duration::from_millis(round_trip_ms), Duration::ZERO);
            let served =
                Served { by: PeerId(0), round_trip, delay, own_delay: delay, has_worked: false };
            window.on_served(now, ticket, served);
        }
        core::iter::from_fn(|| window.enter(now)).count()
    };
    assert_eq!([room_after(50, 60), room_after(0, 300), room_after(50, 300)], [14, 14, 4]);
}
