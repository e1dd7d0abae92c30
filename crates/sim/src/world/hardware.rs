//! What the processes of one host share: its cores, its network card and its disk.
//!
//! Processes take turns at the cores, a batch of inputs each, in the order in which they asked.
//! A host lies within one site, so its state needs no lock.

use super::clock::{MILLISECOND, Nanos, SECOND};
use super::conditions::NodeId;
use super::device::Device;
use super::intake::Intake;
use std::collections::VecDeque;

/// The use of the cores is recorded in steps of this length.
const USAGE_STEP: Nanos = 100 * MILLISECOND;

/// The CPU time of the batches that began in each step, or a count of what happened in it.
#[derive(Default)]
pub struct Usage(Vec<Nanos>);

impl Usage {
    pub fn add(&mut self, now: Nanos, used: Nanos) {
        let step = (now / USAGE_STEP) as usize;
        self.0.resize(self.0.len().max(step + 1), 0);
        self.0[step] += used;
    }

    pub fn in_second_from(&self, start: Nanos) -> Nanos {
        self.0.iter().skip((start / USAGE_STEP) as usize).take((SECOND / USAGE_STEP) as usize).sum()
    }
}

pub struct Hardware {
    /// How long its cores take over a job, as a percentage of the usual.
    pub slowness: u64,
    /// When each core is free. There are none if its one process never waits for another.
    cores: Vec<Nanos>,
    /// The starts of processes that wait for a core.
    waiting: VecDeque<(NodeId, u32)>,
    /// Whether a `Turn` is on its way.
    is_called: bool,
    /// When the network card is free for each lane.
    pub card_free_at: [Nanos; 3],
    pub device: Device,
    pub intake: Intake,
    pub usage: Usage,
    pub packets: Usage,
}

impl Hardware {
    pub fn new(shared_cores: usize, slowness: u64) -> Hardware {
        Hardware {
            slowness,
            cores: vec![0; shared_cores],
            waiting: VecDeque::new(),
            is_called: false,
            card_free_at: [0; 3],
            device: Device::default(),
            intake: Intake::default(),
            usage: Usage::default(),
            packets: Usage::default(),
        }
    }

    pub fn shared_cores(&self) -> usize {
        self.cores.len()
    }

    fn free_at(&self) -> Nanos {
        self.cores.iter().copied().min().unwrap_or(0)
    }

    /// Whether a process may run at once.
    pub fn is_free(&self, now: Nanos) -> bool {
        self.waiting.is_empty() && self.free_at() <= now
    }

    /// Takes a core for a batch.
    pub fn occupy(&mut self, now: Nanos, until: Nanos) {
        let Some(core) = self.cores.iter_mut().min() else { return };
        *core = now.max(*core) + (until - now);
        self.usage.add(now, until - now);
    }

    pub fn join_queue(&mut self, node: NodeId, boot: u32) {
        self.waiting.push_back((node, boot));
    }

    /// When to hand out the next turn, unless nobody waits or that has been arranged.
    pub fn call(&mut self, now: Nanos) -> Option<Nanos> {
        let is_needed = !self.is_called && !self.waiting.is_empty();
        self.is_called |= is_needed;
        is_needed.then(|| self.free_at().max(now))
    }

    /// Answers a call: who runs now, if a core is free.
    pub fn next(&mut self, now: Nanos) -> Option<(NodeId, u32)> {
        self.is_called = false;
        if self.free_at() <= now { self.waiting.pop_front() } else { None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn processes_get_the_first_free_core_in_the_order_in_which_they_asked() {
        let mut host = Hardware::new(2, 100);
        host.occupy(0, 50);
        assert!(host.is_free(0));
        host.occupy(0, 30);
        assert!(!host.is_free(29));
        host.join_queue(7, 1);
        host.join_queue(3, 1);
        assert_eq!((host.call(0), host.call(0)), (Some(30), None));
        assert!(!host.is_free(30), "a newcomer does not jump the queue");
        assert_eq!(host.next(30), Some((7, 1)));
        host.occupy(30, 90);
        assert_eq!(host.call(30), Some(50));
        assert_eq!(host.next(50), Some((3, 1)));
        assert_eq!((host.call(50), host.usage.in_second_from(0)), (None, 140));
    }
}
