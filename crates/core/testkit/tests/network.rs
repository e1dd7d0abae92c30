//! The faults really happen, so that no suite passes for want of them.

use selvedge_testkit::{Input, Network, Nodes, Packet, ms};
use selvedge_types::net::Frame;
use selvedge_types::{Bytes, Duration, Time};

/// Three nodes that note when, in milliseconds, which of them got what.
struct Log {
    net: Network<()>,
    seen: Vec<(u64, usize, &'static str)>,
}

impl Nodes for Log {
    type Local = ();

    fn network(&mut self) -> &mut Network<()> {
        &mut self.net
    }

    fn handle(&mut self, node: usize, input: Input<()>) {
        self.note(node, if matches!(input, Input::Tick) { "tick" } else { "frame" });
    }

    fn on_refused(&mut self, packet: Packet) {
        self.note(packet.to, "refused");
    }
}

impl Log {
    fn new() -> Log {
        Log { net: Network::new(3, Time(0)), seen: Vec::new() }
    }

    fn note(&mut self, node: usize, what: &'static str) {
        self.seen.push((self.net.now().0 / 1_000_000, node, what));
    }

    fn send(&mut self, from: usize, to: usize, delay: u64) {
        let frame = Frame { head: Bytes::new(), body: Bytes::new() };
        self.net.send(Packet { from, to, frame }, ms(delay));
    }

    fn run(&mut self) -> Vec<(u64, usize, &'static str)> {
        self.run_until(self.net.now() + ms(100));
        std::mem::take(&mut self.seen)
    }
}

#[test]
fn cuts_and_loss_take_only_the_frames_that_they_name() {
    let mut log = Log::new();
    log.net.isolate(&[0], true, false);
    log.net.loses = Box::new(|packet| packet.from == 2);
    [(0, 1), (1, 0), (2, 1), (1, 2)].into_iter().for_each(|(from, to)| log.send(from, to, 5));
    assert_eq!(log.run(), [(5, 0, "frame"), (5, 2, "frame")]);
    log.net.heal();
    log.net.partition(&[2]);
    [(0, 1), (1, 2)].into_iter().for_each(|(from, to)| log.send(from, to, 5));
    assert_eq!(log.run(), [(105, 1, "frame")]);
}

#[test]
fn a_paused_node_gets_its_inputs_when_it_wakes() {
    for (wakes_with_tick, order) in [(false, ["frame", "tick"]), (true, ["tick", "frame"])] {
        let mut log = Log::new();
        log.net.wakes_with_tick = wakes_with_tick;
        log.net.pause(1, ms(50));
        log.net.pause(2, Duration::MAX);
        (1..3).for_each(|to| log.send(0, to, 5));
        log.net.set_timer(1, Time(0) + ms(10));
        assert_eq!(log.run(), order.map(|what| (50, 1, what)));
        log.net.resume(2);
        assert_eq!(log.run(), [(100, 2, "frame")]);
    }
}

#[test]
fn no_frame_reaches_a_dead_process_or_its_successor() {
    let mut log = Log::new();
    (0..3).for_each(|to| log.send(0, to, 5));
    log.net.kill(0);
    log.net.power_off(1);
    log.net.start(2);
    assert_eq!(log.run(), [(5, 0, "refused")]);
}

#[test]
fn only_the_earliest_timer_fires() {
    let mut log = Log::new();
    [30, 10, 20].into_iter().for_each(|at| log.net.set_timer(0, Time(0) + ms(at)));
    assert_eq!(log.run(), [(10, 0, "tick")]);
}
