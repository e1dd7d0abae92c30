//! What shared machines and their tunnels add to a frame's delay.

use selvedge_testkit::ms;
use selvedge_types::{Duration, Rng, Table, Time};

/// Peers with consecutive ids share a machine.
pub const PEERS_EACH: usize = 5;
/// A path that carries nothing for this long goes cold.
const QUIET: Duration = ms(30_000);

#[derive(Default)]
pub struct Machines {
    /// The most that the first frame on a cold path waits. It waits at least a quarter of that.
    pub first_contact: Duration,
    /// How long each frame occupies the machines at both ends. Frames queue for them.
    pub frame_cost: Duration,
    /// What these machines add to each frame that they send or receive.
    pub slow: Table<usize, Duration>,
    busy_until: Table<usize, Time>,
    /// For each pair, when its path was ready and when it was last used.
    paths: Table<(usize, usize), (Time, Time)>,
}

impl Machines {
    /// Whether `peer`'s own machine is too slow for it to be in reach of anyone in time.
    pub fn is_jammed(&self, peer: usize) -> bool {
        self.slow.get(&(peer / PEERS_EACH)).is_some_and(|&added| added >= ms(1000))
    }

    /// What slow machines add to every frame between two peers.
    pub fn lag(&self, from: usize, to: usize) -> Duration {
        let ends = [from / PEERS_EACH, to / PEERS_EACH];
        ends.iter().filter(|_| ends[0] != ends[1]).filter_map(|end| self.slow.get(end)).sum()
    }

    /// What a frame that is sent now waits in all.
    pub fn delay(&mut self, now: Time, from: usize, to: usize, rng: &mut Rng) -> Duration {
        let lag = self.lag(from, to);
        let (from, to) = (from / PEERS_EACH, to / PEERS_EACH);
        if from == to {
            return Duration::ZERO;
        }
        let pair = (from.min(to), from.max(to));
        let ready = match self.paths.get(&pair) {
            Some(&(ready, used)) if now - used < QUIET => ready,
            _ if self.first_contact.is_zero() => now,
            _ => now + rng.between(self.first_contact / 4, self.first_contact),
        };
        self.paths.insert(pair, (ready, now));
        let mut delay = (ready - now) + lag;
        for machine in [from, to] {
            let busy = self.busy_until.entry(machine).or_default();
            *busy = now.max(*busy) + self.frame_cost;
            delay += *busy - now;
        }
        delay
    }
}
