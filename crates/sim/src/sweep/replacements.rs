//! Set pieces in which holders are replaced while they run, or two of them at once.

use super::draw::{ms, within};
use super::fault_generator::Plan;
use selvedge_scenario::FaultKind::{self, *};
use selvedge_scenario::{Fault, Mix, Who};

impl Plan<'_> {
    fn strike(&mut self, at: u64, kinds: &[FaultKind], peer: usize, lasts: Option<u64>) {
        let fault = Fault::new(ms(at), self.rng.pick(kinds), Who::Peer(peer));
        self.scenario.faults.push(Fault { lasts: lasts.map(|lasts| ms(lasts).into()), ..fault });
    }

    /// A disk fills or dies for good, and another peer is away for a while. Returns whether there
    /// is an operator.
    pub fn spoil_a_disk(&mut self, victim: usize) -> bool {
        let peers = self.scenario.fabric.peers;
        let other = (victim + within(self.rng, 1, peers - 1)) % peers;
        let half = self.scenario.duration.as_millis() as u64 / 2;
        let at = self.rng.below(half);
        self.strike(at, &[FullDisk, DeadDisk], victim, None);
        let (at, lasts) = (at + self.rng.below(half.min(3000)), self.rng.pick(&[500, 8000]));
        self.strike(at, &[Stop, Pause, Partition], other, Some(lasts));
        true
    }

    /// Two peers are away past the grace time, and one of them comes back long before the other,
    /// perhaps with an old disk. A third had all that they took, or had missed their last writes.
    /// Returns whether there is an operator.
    pub fn outlive_two(&mut self, victim: usize) -> bool {
        let peers = self.scenario.fabric.peers;
        // Peers are numbered site by site, and those of one site share no slot.
        let [first, third] = [1, 2].map(|step| (victim + step * peers / 3) % peers);
        let fabric = &mut self.scenario.fabric;
        (fabric.grace, fabric.slots) = (Some(ms(2000)), fabric.slots.max(Some(64)));
        self.focus(ms(6000), Mix { chunk_put: 1.0, role_write: 0.25, ..Mix::default() }, 150.0);
        let has_lagged = self.rng.one_in(2);
        if has_lagged {
            self.strike(1500, &[Kill, Stop], third, Some(1500));
        }
        self.strike(if has_lagged { 2990 } else { 1800 }, &[Kill], first, Some(25_000));
        self.strike(2990, &[Kill, OldDisk, OldDisk], victim, Some(7000));
        true
    }
}
