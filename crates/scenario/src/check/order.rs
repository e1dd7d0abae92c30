//! Whether orders of requests keep to real time, when each host stamped its own with its own clock.
//!
//! Allowing every pair of requests the whole error between two clocks would hide stale reads. So
//! each clock gets one offset for the whole run, within its measured bounds. The least offsets that
//! explain every order are found by relaxation, as in Bellman-Ford. The true offsets would explain a
//! right history, so a conflict that is left is real.

use super::Evidence;
use crate::{End, Request};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// One host's clock.
#[derive(Clone, Debug)]
pub struct HostClock {
    /// The clients that read it. See [`crate::SiteRecord::client`].
    pub clients: Vec<usize>,
    /// Adding some number of nanoseconds in this range gives the time of a clock common to all.
    pub offset_ns: RangeInclusive<i64>,
}

/// A request's place in an order. It must not end before one of a lower rank was sent.
pub(super) struct Step<'a> {
    pub rank: u64,
    pub request: &'a Request,
    clock: usize,
}

pub(super) struct Clocks {
    /// Clients that are not listed share the last clock, which is the common one.
    of_client: BTreeMap<usize, usize>,
    offsets: Vec<i64>,
    most: Vec<i64>,
    drift: i64,
}

impl Clocks {
    pub fn new(evidence: &Evidence) -> Clocks {
        let clocks = evidence.clocks.iter();
        let clients = (0..)
            .zip(clocks.clone())
            .flat_map(|(index, clock)| clock.clients.iter().map(move |&client| (client, index)));
        let bounds = clocks.map(|clock| clock.offset_ns.clone().into_inner());
        let (offsets, most) = bounds.chain([(0, 0)]).unzip();
        let drift = evidence.clock_drift.as_nanos().try_into().unwrap_or(i64::MAX);
        Clocks { of_client: clients.collect(), offsets, most, drift }
    }

    pub fn step<'a>(&self, rank: u64, client: usize, request: &'a Request) -> Step<'a> {
        let clock = self.of_client.get(&client).copied().unwrap_or(self.offsets.len() - 1);
        Step { rank, request, clock }
    }

    /// Raises the offsets as far as these orders need and the bounds allow.
    pub fn fit<'a>(&mut self, orders: impl Iterator<Item = &'a [Step<'a>]> + Clone) {
        // A chain of corrections passes each clock once, unless no offsets explain the orders.
        for _ in 1..self.offsets.len() {
            let mut raised = self.offsets.clone();
            for order in orders.clone() {
                self.conflicts(order, |step, earlier, by| {
                    if step.clock != earlier.clock {
                        let wanted = self.offsets[step.clock].saturating_add(by);
                        let offset = &mut raised[step.clock];
                        *offset = wanted.min(self.most[step.clock]).max(*offset);
                    }
                });
            }
            if raised == self.offsets {
                return;
            }
            self.offsets = raised;
        }
    }

    /// Gives each step that ended before one of a lower rank was sent, with that one and by how
    /// many nanoseconds. `order` must be sorted by rank.
    pub fn conflicts<'a>(
        &self,
        order: &[Step<'a>],
        mut found: impl FnMut(&Step<'a>, &Step<'a>, i64),
    ) {
        let sent = |step: &Step<'_>| self.common(step, step.request.sent().0);
        // The step that was sent last, and the last of those on any other clock.
        let mut latest: [Option<&Step<'a>>; 2] = [None; 2];
        for rank in order.chunk_by(|a, b| a.rank == b.rank) {
            for step in rank.iter().filter(|step| step.request.end == End::Ok) {
                let ended = self.common(step, step.request.ended().0);
                let excess = latest.iter().flatten().map(|earlier| {
                    let drift = if earlier.clock == step.clock { 0 } else { self.drift };
                    ((sent(earlier) - ended).saturating_sub(drift), earlier)
                });
                if let Some((by @ 1.., earlier)) = excess.max_by_key(|(by, _)| *by) {
                    found(step, earlier, by);
                }
            }
            for step in rank {
                let is_later =
                    |than: Option<&Step<'_>>| than.is_none_or(|it| sent(it) < sent(step));
                let is_other = latest[0].is_none_or(|last| last.clock != step.clock);
                if is_later(latest[0]) {
                    latest = [Some(step), latest[usize::from(!is_other)]];
                } else if is_other && is_later(latest[1]) {
                    latest[1] = Some(step);
                }
            }
        }
    }

    fn common(&self, step: &Step<'_>, time: u64) -> i64 {
        (time as i64).saturating_add(self.offsets[step.clock])
    }
}
