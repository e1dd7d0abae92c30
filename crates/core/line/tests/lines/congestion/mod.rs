//! The congestion controller against a model of a bottleneck. `--nocapture` shows the figures.

mod line;

use line::{Line, Network, Sender};
use selvedge_line::congestion::PACKET_BYTES;
use selvedge_types::{Duration, Rng};
use std::collections::VecDeque;

const ENDLESS: u64 = u64::MAX / 2;

fn line(mbit: u32, round_trip: u64, buffer: u64, loss_ppm: u64) -> Line {
    let ms = Duration::from_millis;
    Line {
        mbit: mbit.into(),
        round_trip: ms(round_trip),
        buffer: ms(buffer),
        loss_ppm,
        jitter: Duration::ZERO,
    }
}

/// Prints each case with its verdict, and fails if any is false.
fn all(cases: impl IntoIterator<Item = (bool, String)>) {
    let print = |(ok, text): &(bool, String)| println!("{} {text}", if *ok { "  " } else { "NO" });
    assert_eq!(cases.into_iter().inspect(print).filter(|(ok, _)| !ok).count(), 0);
}

#[test]
fn a_transfer_fills_the_line_and_loses_little_more_than_chance() {
    let mut lines = Vec::new();
    for mbit in [2, 10, 100, 1000] {
        for (round_trip, buffer) in [(100, 50), (20, 500), (200, 20)] {
            lines.extend([0, 5_000, 20_000].map(|loss| line(mbit, round_trip, buffer, loss)));
        }
    }
    all(lines.into_iter().map(|line| {
        let mut network = Network::new(line, vec![Sender::ours(ENDLESS)]);
        let (share, sender) = (network.run(20)[0], &network.senders[0]);
        let excess = sender.lost as f64 / sender.delivered as f64 - line.loss_ppm as f64 / 1e6;
        let least = if line.buffer * 2 >= line.round_trip && line.mbit < 1e3 { 0.85 } else { 0.6 };
        (share >= least && excess < 0.04, format!("{line:?}: {share:.2}, {excess:.3} more lost"))
    }));
}

#[test]
fn a_sender_that_waits_for_its_processor_still_fills_the_line() {
    all([10, 100].map(|mbit| {
        let mut network = Network::new(line(mbit, 80, 100, 0), vec![Sender::ours(ENDLESS)]);
        network.run(2);
        network.senders[0].sleep = Duration::from_millis(40);
        let share = network.run(10)[0];
        (share >= 0.7, format!("{mbit} Mbit/s: {share:.2}"))
    }));
}

#[test]
fn a_deep_buffer_stays_short() {
    all([(2, 1), (10, 1), (10, 7), (100, 1), (100, 30)].map(|(mbit, senders)| {
        let senders: Vec<_> = (0..senders).map(|_| Sender::ours(ENDLESS)).collect();
        let mut network = Network::new(line(mbit, 50, 2000, 0), senders);
        network.run(5);
        let longest = (0..120).map(|_| (network.run(1), network.queue()).1).max().unwrap();
        let senders = network.senders.len();
        (longest.as_millis() < 150, format!("{mbit} Mbit/s, {senders} senders: {longest:?}"))
    }));
}

#[test]
fn a_latecomer_gets_its_share() {
    all([line(10, 100, 50, 5_000), line(100, 40, 200, 0)].map(|line| {
        let mut network = Network::new(line, vec![Sender::ours(ENDLESS), Sender::ours(0)]);
        network.run(10);
        network.senders[1].backlog = ENDLESS;
        network.run(20);
        let shares = network.run(60);
        (shares.iter().all(|&share| share > 0.25), format!("{line:?}: {shares:.2?}"))
    }));
}

#[test]
fn cubic_is_neither_starved_nor_starves_us() {
    let lines = [(2, 50), (10, 50), (10, 200), (50, 50), (100, 50), (100, 10)];
    let jittery = Line { jitter: Duration::from_millis(100), ..line(20, 100, 50, 0) };
    let lines = lines.map(|(mbit, buffer)| line(mbit, 100, buffer, 0));
    all(lines.into_iter().chain([jittery]).map(|line| {
        let senders = vec![Sender::cubic(), Sender::ours(ENDLESS)];
        let mut network = Network::new(line, senders);
        network.run(20);
        let shares = network.run(60);
        (shares[0] > 0.3 && shares[1] > 0.05, format!("{:?}: {shares:.2?}", network.line))
    }));
}

#[test]
fn an_idle_link_learns_to_send_a_chunk_in_little_over_a_round_trip() {
    let mut network = Network::new(line(1000, 100, 50, 5_000), vec![Sender::ours(0)]);
    let mut send = |bytes: u64| {
        network.run(2);
        let began = network.now;
        network.senders[0].backlog = bytes / PACKET_BYTES;
        while network.senders[0].backlog > 0 {
            network.step();
        }
        let took = network.now - began;
        while !network.senders[0].is_idle() {
            network.step();
        }
        took.as_millis()
    };
    let times = [1 << 20; 8].map(&mut send);
    assert!(times[0] > 300 && times[7] < 30, "{times:?}");
    let loss = network.senders[0].random_loss();
    assert!((0.003..0.008).contains(&loss), "{loss}");
}

#[test]
fn a_line_that_slows_is_followed_down() {
    let mut network = Network::new(line(500, 80, 50, 1_000), vec![Sender::ours(ENDLESS)]);
    network.run(10);
    network.line.mbit = 5.0;
    network.run(3);
    let lost = network.senders[0].lost;
    let share = network.run(10)[0];
    let lost = network.senders[0].lost - lost;
    assert!(share > 0.85 && lost < 100, "{share}, with {lost} lost");
}

/// Chunks of the main job's sizes come at random for seven links, most for the nearest. Gives the
/// p99 of the time that they take beyond the round trip, and the share of packets lost.
fn chunks_on_a_shared_line(mbit: u32, load: f64) -> (Duration, f64) {
    let sender = |farther| Sender::ours(0).farther_by(Duration::from_millis(farther));
    let mut network =
        Network::new(line(mbit, 10, 50, 1_000), [0, 15, 15, 70, 70, 110, 110].map(sender).into());
    let sizes = [(3, 40), (12, 25), (46, 25), (181, 9), (724, 1)];
    let sizes: Vec<u64> =
        sizes.into_iter().flat_map(|(packets, share)| vec![packets; share]).collect();
    let mean = (sizes.iter().sum::<u64>() * PACKET_BYTES) as f64 / 100.0;
    let per_million_steps = (load * f64::from(mbit) * 1e6 / 8.0 / mean * 500.0) as u64;
    let (mut rng, mut waiting, mut times) = (Rng::new(3), vec![VecDeque::new(); 7], Vec::new());
    for _ in 0..300 * 2000 {
        if rng.below(1_000_000) < per_million_steps {
            let (link, packets) =
                (rng.pick(&[0, 0, 0, 0, 0, 0, 1, 1, 2, 2, 3, 4, 5, 6]), rng.pick(&sizes));
            let ahead =
                waiting[link].back().map_or(network.senders[link].delivered, |&(end, _)| end);
            waiting[link].push_back((ahead + packets, network.now));
            network.senders[link].backlog += packets;
        }
        network.step();
        for (sender, waiting) in network.senders.iter().zip(&mut waiting) {
            while let Some((_, came)) = waiting.pop_front_if(|(end, _)| *end <= sender.delivered) {
                times.push(network.now - came - network.line.round_trip - sender.farther);
            }
        }
    }
    times.sort_unstable();
    let sum = |count: fn(&Sender) -> u64| network.senders.iter().map(count).sum::<u64>() as f64;
    (times[times.len() * 99 / 100], sum(|it| it.lost) / sum(|it| it.delivered))
}

#[test]
fn bursts_on_several_links_share_a_thin_line() {
    all([(100, 0.4, 400), (100, 0.6, 600), (100, 0.8, 1000), (20, 0.5, 2000)].map(
        |(mbit, load, most)| {
            let (p99, lost) = chunks_on_a_shared_line(mbit, load);
            (
                p99.as_millis() < most && lost < 0.02,
                format!("{mbit} Mbit/s at {load}: {p99:?}, {lost:.3} lost"),
            )
        },
    ));
}

#[test]
fn jitter_is_not_taken_for_a_queue() {
    all([(20, 10), (20, 40), (20, 100), (100, 10), (100, 30), (100, 100)].map(|(mbit, jitter)| {
        let line = Line { jitter: Duration::from_millis(jitter), ..line(mbit, 100, 50, 5_000) };
        let share = Network::new(line, vec![Sender::ours(ENDLESS)]).run(20)[0];
        (share > 0.6, format!("{mbit} Mbit/s with {jitter} ms of jitter: {share:.2}"))
    }));
}
