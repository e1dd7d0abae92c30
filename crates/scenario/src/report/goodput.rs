//! Timely answers and refusals, phase by phase and second by second.

use super::latency::Sample;
use crate::{End, Kind, Request, Scenario};
use selvedge_types::Duration;
use serde::Serialize;
use std::collections::BTreeMap;

/// An answer is timely if it comes within this long of when its request was due.
const TIMELY: Duration = Duration::from_secs(1);

/// How some requests ended, and how soon.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct Outcomes {
    pub sent: u64,
    pub served: u64,
    /// Those of `served` that took a second at most.
    pub timely: u64,
    pub refused: u64,
    pub served_p50_ms: Option<f64>,
    pub served_p99_ms: Option<f64>,
    pub refused_p50_ms: Option<f64>,
    pub refused_p99_ms: Option<f64>,
}

/// The requests that were due from one change of the load until the next.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct PhaseFigures {
    pub from_s: f64,
    pub all: Outcomes,
    pub kinds: BTreeMap<Kind, Outcomes>,
}

/// What was answered in time, without the stranded.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Goodput {
    /// In order, beginning with the load before any `[[phase]]`.
    pub phases: Vec<PhaseFigures>,
    /// How many requests were due in each second of the load.
    pub sent_by_second: Vec<u64>,
    /// How many of those got a timely answer.
    pub timely_by_second: Vec<u64>,
}

fn is_timely(request: &Request) -> bool {
    request.end == End::Ok && request.ended() - request.due <= TIMELY
}

#[derive(Default)]
struct Samples {
    sent: u64,
    timely: u64,
    served: Sample,
    refused: Sample,
}

impl Samples {
    fn add(&mut self, request: &Request) {
        self.sent += 1;
        self.timely += u64::from(is_timely(request));
        match request.end {
            End::Ok => self.served.add_actual(request),
            End::Refused => self.refused.add_actual(request),
            End::Open | End::Unknown | End::Wrong => {}
        }
    }

    fn outcomes(mut self) -> Outcomes {
        Outcomes {
            sent: self.sent,
            served: self.served.count(),
            timely: self.timely,
            refused: self.refused.count(),
            served_p50_ms: self.served.percentile_ms(500),
            served_p99_ms: self.served.percentile_ms(990),
            refused_p50_ms: self.refused.percentile_ms(500),
            refused_p99_ms: self.refused.percentile_ms(990),
        }
    }
}

/// Gathers a [`Goodput`].
pub(super) struct Tally {
    /// By when each phase begins: all its requests, and those of each kind.
    phases: BTreeMap<Duration, (Samples, [Samples; 4])>,
    /// The requests that were sent, and those that were timely.
    seconds: Vec<(u64, u64)>,
}

impl Tally {
    pub fn new(scenario: &Scenario, seconds: usize) -> Tally {
        let starts = scenario.phases.iter().map(|phase| phase.at).chain([Duration::ZERO]);
        let phases = starts.map(|at| (at, Default::default())).collect();
        Tally { phases, seconds: vec![(0, 0); seconds] }
    }

    /// Counts a request that was due this long into the load.
    pub fn add(&mut self, due: Duration, request: &Request) {
        if let Some((_, (all, kinds))) = self.phases.range_mut(..=due).next_back() {
            all.add(request);
            kinds[request.kind as usize].add(request);
        }
        if let Some((sent, timely)) = self.seconds.get_mut(due.as_secs() as usize) {
            *sent += 1;
            *timely += u64::from(is_timely(request));
        }
    }

    pub fn finish(self) -> Goodput {
        let phases = self.phases.into_iter().map(|(from, (all, kinds))| PhaseFigures {
            from_s: from.as_secs_f64(),
            all: all.outcomes(),
            kinds: Kind::ALL.into_iter().zip(kinds.map(Samples::outcomes)).collect(),
        });
        let (sent_by_second, timely_by_second) = self.seconds.into_iter().unzip();
        Goodput { phases: phases.collect(), sent_by_second, timely_by_second }
    }
}
