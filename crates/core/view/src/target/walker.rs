//! Capped rendezvous hashing that never scores every pair.
//!
//! Each peer has its own pseudo-random order of all slots, and walks it at a speed equal to its
//! weight. The time at which it reaches a slot is the pair's score. So pairs come out best first, and
//! a walk ends when every slot is full, after about S ln S steps however many peers there are.

use alloc::collections::BinaryHeap;
use alloc::{vec, vec::Vec};
use core::cmp::Reverse;
use core::ops::ControlFlow;
use selvedge_types::PeerId;

/// The SplitMix64 finaliser.
pub(crate) fn mix(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

#[derive(Clone, Copy)]
struct Walker {
    /// Its place among the candidates.
    index: usize,
    weight: u64,
    key: u64,
}

impl Walker {
    /// How far into each step it acts, which orders the peers of one weight.
    fn phase(&self) -> u64 {
        self.key >> 40
    }

    /// Item `step` of its permutation of the numbers of `bits` bits. Each operation is one to one.
    fn slot(&self, step: u64, bits: u32) -> usize {
        let mask = (1 << bits) - 1;
        let mut value = step;
        for round in 0..3 {
            value = value.wrapping_add(self.key >> (20 * round)).wrapping_mul(0x2545_f491) & mask;
            value ^= value >> bits.div_ceil(2);
        }
        value as usize
    }
}

/// The peers of one weight, who take each step in the same order.
struct Pack {
    step: u64,
    waiting: vec::IntoIter<Walker>,
    stepped: Vec<Walker>,
}

impl Pack {
    /// When its next peer acts, if any has a step below `steps` left.
    fn due(&mut self, steps: u64) -> Option<u64> {
        if self.waiting.len() == 0 {
            self.step += 1;
            self.waiting = core::mem::take(&mut self.stepped).into_iter();
        }
        let next = self.waiting.as_slice().first().filter(|_| self.step < steps)?;
        Some((((self.step << 24) | next.phase()) << 16) / next.weight)
    }
}

/// All peers, in an order that does not depend on how they were listed.
pub(super) struct Walkers(Vec<Walker>);

impl Walkers {
    pub fn new(peers: impl Iterator<Item = (PeerId, u64)>) -> Walkers {
        let walker = |(index, (peer, weight)): (usize, (PeerId, u64))| {
            (Walker { index, weight, key: mix(peer.0.into()) }, peer)
        };
        let mut all: Vec<_> = peers.enumerate().map(walker).collect();
        all.sort_unstable_by_key(|(walker, peer)| (walker.weight, walker.phase(), *peer));
        Walkers(all.into_iter().map(|(walker, _)| walker).collect())
    }

    /// Their places among the candidates.
    pub fn indexes(&self) -> impl Iterator<Item = usize> {
        self.0.iter().map(|walker| walker.index)
    }

    /// Gives `visit` pairs of a peer's place and a slot, best first, until it has broken off each
    /// peer's walk. A number may be past the last slot.
    pub fn walk(&self, slots: usize, mut visit: impl FnMut(usize, usize) -> ControlFlow<()>) {
        let bits = slots.next_power_of_two().ilog2().max(1);
        let pack = |all: &[Walker]| Pack {
            step: 0,
            waiting: Vec::from(all).into_iter(),
            stepped: Vec::new(),
        };
        let mut packs: Vec<_> = self.0.chunk_by(|a, b| a.weight == b.weight).map(pack).collect();
        let due = |(index, pack): (usize, &mut Pack)| Some(Reverse((pack.due(1 << bits)?, index)));
        let mut queue: BinaryHeap<_> = packs.iter_mut().enumerate().filter_map(due).collect();
        while let Some(Reverse((_, index))) = queue.pop() {
            let pack = &mut packs[index];
            if let Some(walker) = pack.waiting.next()
                && visit(walker.index, walker.slot(pack.step, bits)).is_continue()
            {
                pack.stepped.push(walker);
            }
            queue.extend(due((index, pack)));
        }
    }
}
