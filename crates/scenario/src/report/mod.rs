//! The report of a run. The crate's README defines each figure.

mod cost;
mod culprits;
mod goodput;
mod latency;
mod overload;
mod slowest;
mod table;

pub use cost::Cost;
pub use culprits::MostFailed;
pub use goodput::{Goodput, Outcomes, PhaseFigures};
pub use latency::KindReport;
pub use overload::OverloadFigures;
pub use slowest::{Laggard, Slowest};

use crate::check::{Spans, Verdict};
use crate::faults::Conditions;
use crate::{Bodies, End, Evidence, Excuse, Expect, Kind, Promise, Violation, Workload};
use latency::Sample;
use selvedge_types::{Duration, Time};
use serde::Serialize;
use std::collections::BTreeMap;

/// The storm is this long, from the first fault.
const STORM: Duration = Duration::from_secs(30);

/// How far the evidence of a run on several hosts can be trusted.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Hosts {
    /// The clients that left no record.
    pub missing_clients: usize,
    /// The preloaded chunks that have no recorded acknowledgement from before the load.
    pub not_preloaded: usize,
    /// The hosts that got no reading of the common clock.
    pub unmeasured_clocks: usize,
    /// The measured clocks were certainly this far apart.
    pub clocks_apart_ms: f64,
    /// The widest range that the readings leave for one host's offset.
    pub clock_doubt_ms: f64,
}

/// What a program's own workloads did on live peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct WorkloadFigures {
    /// How many the program has.
    pub count: u64,
    /// Those whose `check` ran.
    pub checked: u64,
    /// Their requests that were answered.
    pub ok: u64,
    /// Those that were not.
    pub failed: u64,
}

/// What a run showed. It prints as a table, and serialises as the JSON report.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct Report {
    pub scenario: String,
    pub seed: u64,
    pub ok: bool,
    pub violations: Vec<Violation>,
    /// What was let pass, because the faults took more than the promises cover.
    pub excused: BTreeMap<Excuse, u64>,
    /// The scenario's faults that struck nobody, by their place in the file.
    pub idle_faults: Vec<usize>,
    /// In a simulation: how often role code panicked.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub role_panics: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub workloads: Option<WorkloadFigures>,
    pub requests: BTreeMap<Kind, KindReport>,
    pub stranded: BTreeMap<Kind, KindReport>,
    /// Chunk reads and writes together, by the chunk's bytes, without the stranded.
    pub chunks_by_size: BTreeMap<u32, KindReport>,
    /// How many requests failed for each cause, the stranded included.
    pub failure_causes: BTreeMap<String, u64>,
    pub most_failed: MostFailed,
    pub slowest: Slowest,
    pub storm_p99_ms: Option<f64>,
    pub storm_p999_ms: Option<f64>,
    /// The second of the load whose requests of one kind had the highest p99, and that p99.
    pub worst_second: Option<usize>,
    pub worst_second_p99_ms: Option<f64>,
    pub calm_p99_ms: Option<f64>,
    /// The highest p99 of any 30 s from the first fault on, as a share of that of the 30 s before it.
    pub slowdown_percent: Option<f64>,
    /// From the first fault until every slot last came to have three holders that are up.
    pub three_holders_ms: Option<f64>,
    pub longest_role_gap_ms: f64,
    /// The longest part of a gap in which no two holders were both able to write and free of doubt.
    pub longest_forced_wait_ms: f64,
    /// The longest part in which two were.
    pub longest_unforced_gap_ms: f64,
    pub generation_changes: u64,
    pub most_generation_changes: u64,
    pub views: u64,
    /// How often a view marked down a peer that no fault had touched since it came up.
    pub running_marked_down: u64,
    pub slots_moved: u64,
    pub view_convergence_ms: Option<f64>,
    /// Acknowledged writes, the preloaded chunks included.
    pub acknowledged: u64,
    pub acknowledged_lost: u64,
    /// Those of `acknowledged_lost` that the faults put beyond the promises.
    pub lost_beyond_promise: u64,
    pub stand_in_bodies: bool,
    /// The longest that a request waited for the load generator itself.
    pub longest_send_lag_ms: f64,
    pub wan_bytes: u64,
    /// In a simulation: those of `wan_bytes` that crossed during the load.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub load_wan_bytes: Option<u64>,
    /// With a `[network]`: the packets that found a line's queue full.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub overflowed_packets: Option<u64>,
    pub wall_s: f64,
    pub peak_rss_mb: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub peer_cpu_s: Option<f64>,
    /// Of the load's clients, with the making of its requests and the checking of their answers.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub client_cpu_s: Option<f64>,
    /// Of the relay that imitates a `[network]`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub network_cpu_s: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub per_request: Option<Cost>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub trace_hash: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub messages: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub simulated_s: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hosts: Option<Hosts>,
    pub strain: OverloadFigures,
    pub goodput: Goodput,
    /// For plots: the p99 of the requests due in each second of the load, without the stranded.
    pub p99_ms_by_second: BTreeMap<Kind, Vec<Option<f64>>>,
}

fn millis(span: Duration) -> f64 {
    span.as_micros() as f64 / 1e3
}

fn running_marked_down(workload: &Workload, evidence: &Evidence) -> u64 {
    let out_of_touch = |now: &Conditions| now.connected().into_iter().map(|it| !it).collect();
    let away = Spans::track(workload.topology(), &evidence.timeline, out_of_touch);
    let was_running = |&&(peer, up, down): &&(usize, Time, Time)| {
        down > evidence.start && away.get(peer).is_some_and(|away| !away.touches(up, down))
    };
    evidence.placements.downs.iter().filter(was_running).count() as u64
}

impl Report {
    /// Checks every promise and works out the figures. The caller fills in those that only it
    /// can know: `wan_bytes` and the fields after it, up to `simulated_s`.
    pub fn new(workload: &Workload, evidence: &Evidence) -> Report {
        let (scenario, verdict) = (workload.scenario(), Verdict::of(workload, evidence));
        let mut report = Report {
            scenario: scenario.name.clone(),
            seed: workload.seed(),
            ok: verdict.violations.is_empty(),
            violations: verdict.violations,
            excused: verdict.excused,
            idle_faults: evidence.idle_faults.clone(),
            longest_role_gap_ms: millis(verdict.longest_role_gap),
            longest_forced_wait_ms: millis(verdict.longest_forced_wait),
            longest_unforced_gap_ms: millis(verdict.longest_unforced_gap),
            generation_changes: verdict.generation_changes,
            most_generation_changes: verdict.most_generation_changes,
            views: verdict.views,
            running_marked_down: running_marked_down(workload, evidence),
            slots_moved: evidence.placements.moves_after(evidence.start),
            view_convergence_ms: verdict.view_convergence.map(millis),
            acknowledged: evidence.findings.iter().map(|findings| findings.chunks_stored).sum(),
            acknowledged_lost: verdict.acknowledged_lost,
            lost_beyond_promise: verdict.lost_beyond_promise,
            stand_in_bodies: workload.bodies() != Bodies::Real,
            strain: OverloadFigures::of(workload, evidence),
            ..Report::default()
        };
        report.count_requests(workload, evidence);
        if let Some(expect) = &scenario.expect {
            report.hold_to(expect, scenario.fabric.roles > 0);
        }
        report
    }

    /// Adds what a checker outside this crate found.
    pub fn add_violation(&mut self, violation: Violation) {
        self.ok = false;
        self.violations.push(violation);
    }

    /// Failed requests of all kinds, without the stranded.
    pub fn failed(&self) -> u64 {
        self.requests.values().map(|kind| kind.failed).sum()
    }

    fn count_requests(&mut self, workload: &Workload, evidence: &Evidence) {
        let (start, timeline) = (evidence.start, &evidence.timeline);
        let out_of_reach = Spans::track(workload.topology(), timeline, Conditions::stranded);
        let first_fault = timeline.iter().find(|(_, action)| action.is_fault());
        let first_fault = first_fault.map_or(Time::NEVER, |(at, _)| *at);
        let seconds = workload.scenario().duration.as_secs_f64().ceil() as usize;

        let [mut all, mut stranded, mut calm, mut storm]: [[Sample; 4]; 4] = Default::default();
        let mut by_second = Kind::ALL.map(|_| vec![Sample::default(); seconds]);
        let (mut before, mut stretches) =
            (<[Sample; 4]>::default(), BTreeMap::<_, [Sample; 4]>::new());
        let mut by_size = BTreeMap::<u32, Sample>::new();
        let mut goodput = goodput::Tally::new(workload.scenario(), seconds);
        let (mut longest_lag_us, mut failures) = (0, culprits::Tally::default());
        let mut slowest = slowest::Tally::default();
        for record in &evidence.records {
            for request in &record.requests {
                let (kind, due) = (request.kind as usize, request.due);
                let is_write = matches!(request.kind, Kind::ChunkPut | Kind::RoleWrite);
                self.acknowledged += u64::from(is_write && request.end == End::Ok);
                longest_lag_us = longest_lag_us.max(request.lag_us);
                if out_of_reach[record.site].touches(due, request.ended() + Duration::from_nanos(1))
                {
                    stranded[kind].add(request);
                    continue;
                }
                all[kind].add(request);
                failures.add(record, request);
                slowest.add(record, request);
                goodput.add(due - start, request);
                if matches!(request.kind, Kind::ChunkGet | Kind::ChunkPut) {
                    by_size.entry(request.key).or_default().add(request);
                }
                if let Some(second) = by_second[kind].get_mut((due - start).as_secs() as usize) {
                    second.add(request);
                }
                if due < first_fault {
                    calm[kind].add(request);
                } else if due < first_fault + STORM {
                    storm[kind].add(request);
                }
                if due >= first_fault {
                    let stretch = (due - first_fault).as_secs() / STORM.as_secs();
                    stretches.entry(stretch).or_default()[kind].add(request);
                } else if due + STORM >= first_fault {
                    before[kind].add(request);
                }
            }
            for (cause, count) in &record.causes {
                *self.failure_causes.entry(cause.clone()).or_default() += count;
            }
        }

        let reports = |samples: [Sample; 4]| {
            Kind::ALL.into_iter().zip(samples.map(|mut sample| sample.report())).collect()
        };
        let p99 = |mut sample: Sample| sample.percentile_ms(990);
        let worst = |samples: [Sample; 4]| samples.into_iter().filter_map(p99).reduce(f64::max);
        (self.requests, self.stranded) = (reports(all), reports(stranded));
        self.chunks_by_size =
            by_size.into_iter().map(|(size, mut all)| (size, all.report())).collect();
        self.storm_p999_ms =
            storm.iter_mut().filter_map(|sample| sample.percentile_ms(999)).reduce(f64::max);
        (self.calm_p99_ms, self.storm_p99_ms) = (worst(calm), worst(storm));
        let highest = stretches.into_values().filter_map(worst).reduce(f64::max);
        self.slowdown_percent =
            highest.zip(worst(before)).map(|(highest, calm)| (100.0 * highest / calm).ceil());
        let whole_since = evidence.placements.whole_since.filter(|&since| since > first_fault);
        self.three_holders_ms = whole_since.map(|since| millis(since - first_fault));
        let by_second = by_second.map(|seconds| seconds.into_iter().map(p99).collect());
        self.p99_ms_by_second = Kind::ALL.into_iter().zip(by_second).collect();
        let seconds = self.p99_ms_by_second.values().flat_map(|p99s| p99s.iter().enumerate());
        (self.worst_second, self.worst_second_p99_ms) = seconds
            .filter_map(|(second, p99)| Some((second, (*p99)?)))
            .max_by(|a, b| a.1.total_cmp(&b.1).then(b.0.cmp(&a.0)))
            .unzip();
        (self.goodput, self.most_failed) = (goodput.finish(), failures.finish());
        self.slowest = slowest.finish(workload);
        self.longest_send_lag_ms = f64::from(longest_lag_us) / 1e3;
    }

    /// A figure that rests on nothing meets no limit.
    fn hold_to(&mut self, expect: &Expect, has_roles: bool) {
        let sent = |kind| self.requests.get(&kind).filter(|requests| requests.sent > 0);
        let p99 = |kind| sent(kind).map(|requests| requests.p99_ms);
        let failed = Kind::ALL.into_iter().find_map(sent).map(|_| self.failed() as f64);
        let lost = (self.acknowledged > 0).then_some(self.acknowledged_lost as f64);
        let of_roles = |figure: f64| has_roles.then_some(figure);
        let unforced = of_roles(self.longest_unforced_gap_ms);
        let changes = of_roles(self.generation_changes as f64);
        let most_changes = of_roles(self.most_generation_changes as f64);
        let marked_down = self.running_marked_down as f64;
        for (key, limit, figure) in [
            ("failed", expect.failed, failed),
            ("acknowledged_lost", expect.acknowledged_lost, lost),
            ("longest_role_gap_ms", expect.longest_role_gap_ms, of_roles(self.longest_role_gap_ms)),
            ("longest_unforced_gap_ms", expect.longest_unforced_gap_ms, unforced),
            ("generation_changes", expect.generation_changes, changes),
            ("most_generation_changes", expect.most_generation_changes, most_changes),
            ("slots_moved", expect.slots_moved, Some(self.slots_moved as f64)),
            ("view_convergence_ms", expect.view_convergence_ms, self.view_convergence_ms),
            ("three_holders_ms", expect.three_holders_ms, self.three_holders_ms),
            ("slowdown_percent", expect.slowdown_percent, self.slowdown_percent),
            ("role_read_p99_ms", expect.role_read_p99_ms, p99(Kind::RoleRead)),
            ("role_write_p99_ms", expect.role_write_p99_ms, p99(Kind::RoleWrite)),
            ("other_roles_p99_ms", expect.other_roles_p99_ms, self.strain.other_roles_p99_ms),
            ("chunk_get_p99_ms", expect.chunk_get_p99_ms, p99(Kind::ChunkGet)),
            ("chunk_put_p99_ms", expect.chunk_put_p99_ms, p99(Kind::ChunkPut)),
            ("running_marked_down", expect.running_marked_down, Some(marked_down)),
        ] {
            let Some(limit) = limit else { continue };
            let detail = match figure {
                Some(figure) if figure <= limit as f64 => continue,
                Some(figure) => format!("{key} is {figure}, and the scenario allows {limit}"),
                None if key == "view_convergence_ms" => {
                    format!("{key} is unknown: no one view came")
                }
                None => format!("{key} was not measured, since nothing that it counts took place"),
            };
            self.add_violation(Violation { promise: Promise::Expectation, detail });
        }
    }
}
