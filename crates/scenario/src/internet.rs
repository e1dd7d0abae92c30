//! What a scenario's `[network]` does to packets. The simulator and the live relay both ask here.

use crate::{Rate, Scenario, Share, stream};
use selvedge_types::{Duration, Rng, Time};

const QUEUE: Duration = Duration::from_millis(50);
const BURST: Duration = Duration::from_millis(20);
const NAT_TIMEOUT: Duration = Duration::from_secs(30);

/// The round trip of a competing download, while its line is idle.
pub const DOWNLOAD_ROUND_TRIP: Duration = Duration::from_millis(30);

/// One direction of a line: a queue that drops from its tail, in front of a fixed rate.
#[derive(Clone, Copy, Debug)]
pub struct Line {
    rate: Rate,
    queue: Duration,
    free_at: Time,
}

impl Line {
    fn new(rate: Rate, queue: Duration) -> Line {
        Line { rate, queue, free_at: Time(0) }
    }

    /// The bytes that it carries in `span`.
    pub fn carries(&self, span: Duration) -> u64 {
        (span.as_nanos() * u128::from(self.rate.0) / 8_000_000_000) as u64
    }

    /// How many more bytes may begin to wait. It is `None` while the queue is full.
    pub fn room(&self, now: Time) -> Option<u64> {
        let left = (now + self.queue).0.checked_sub(self.free_at.max(now).0)?;
        Some(self.carries(Duration::from_nanos(left)))
    }

    /// Queues `bytes` whether or not there is room, and returns when they have crossed.
    pub fn push(&mut self, now: Time, bytes: u64) -> Time {
        let takes = Duration::from_nanos(bytes * 8_000_000_000 / self.rate.0);
        self.free_at = self.free_at.max(now) + takes;
        self.free_at
    }

    /// When a packet has crossed, unless the queue is full.
    pub fn cross(&mut self, now: Time, bytes: u64) -> Option<Time> {
        self.room(now).map(|_| self.push(now, bytes))
    }
}

/// Both directions of a line.
#[derive(Clone, Copy, Debug)]
pub struct Duplex {
    /// Towards the internet.
    pub up: Line,
    /// From it.
    pub down: Line,
}

/// How one site reaches the internet.
#[derive(Clone, Copy, Debug)]
pub struct Gateway {
    /// Its line, idle.
    pub line: Duplex,
    /// The line between its clients and it.
    pub client_line: Option<Duplex>,
    /// If it is behind NAT, how long that remembers an idle link.
    pub nat: Option<Duration>,
    /// Whether UDP passes.
    pub udp: bool,
    /// Whether an endless download shares its line.
    pub download: bool,
}

/// A scenario's network, with every default filled in.
#[derive(Clone, Debug)]
pub struct Internet {
    /// By site.
    pub gateways: Vec<Gateway>,
    /// The share of packets between sites that are lost at random.
    pub loss: Share,
    burst_loss: Share,
    burst: Duration,
    jitter: Duration,
    seed: u64,
}

impl Internet {
    /// The scenario's network, if it has one.
    pub fn of(scenario: &Scenario, seed: u64) -> Option<Internet> {
        let network = scenario.network.as_ref()?;
        let (loss, line) = network.profile.values();
        let gateway = |site| {
            let entries = || network.sites.iter().rev().filter(|entry| entry.sites.contains(&site));
            let queue = entries().find_map(|entry| entry.queue).or(network.queue).unwrap_or(QUEUE);
            let duplex =
                |up, down| Duplex { up: Line::new(up, queue), down: Line::new(down, queue) };
            let own = entries().find_map(|entry| entry.line);
            let down = own.or(network.line).unwrap_or(line);
            let up = entries().find_map(|entry| entry.uplink);
            let up = up.or(own).or(network.uplink).unwrap_or(down);
            let client = entries().find_map(|entry| entry.client_line).or(network.client_line);
            let is_behind_nat = network.is_behind_nat(site);
            Gateway {
                line: duplex(up, down),
                client_line: client.map(|rate| duplex(rate, rate)),
                nat: is_behind_nat.then(|| network.nat_timeout.unwrap_or(NAT_TIMEOUT)),
                udp: entries().find_map(|entry| entry.udp).unwrap_or(true),
                download: entries().find_map(|entry| entry.download).unwrap_or(false),
            }
        };
        Some(Internet {
            gateways: (0..scenario.fabric.sites).map(gateway).collect(),
            loss: network.loss.unwrap_or(loss),
            burst_loss: network.burst_loss.unwrap_or_default(),
            burst: network.burst.unwrap_or(BURST),
            jitter: network.jitter.unwrap_or_default(),
            seed,
        })
    }

    /// Whether the path from one site to another loses everything at this moment.
    pub fn is_in_burst(&self, from: usize, to: usize, at: Time) -> bool {
        let period = at.0 / self.burst.as_nanos() as u64;
        let path = (from * self.gateways.len() + to) as u64;
        self.burst_loss.0 > 0
            && self.burst_loss.happens(&mut stream(self.seed ^ (path << 32), "bursts", period))
    }

    /// What is added to the delay of a path at this moment. It wanders as a distant queue does,
    /// never falling faster than time passes, so a path's packets keep their order.
    pub fn jitter(&self, from: usize, to: usize, at: Time) -> Duration {
        let most = self.jitter.as_nanos() as u64;
        if most == 0 {
            return Duration::ZERO;
        }
        let (period, path) = (2 * most, (from * self.gateways.len() + to) as u64);
        let level = |nth| stream(self.seed ^ (path << 32), "jitter", nth).below(most);
        let (nth, gone) = (at.0 / period, at.0 % period);
        Duration::from_nanos((level(nth) * (period - gone) + level(nth + 1) * gone) / period)
    }
}

impl Share {
    /// Draws an event that has this chance.
    pub fn happens(self, rng: &mut Rng) -> bool {
        self.0 > 0 && rng.below(1_000_000) < u64::from(self.0)
    }
}
