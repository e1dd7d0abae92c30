//! The report, for people.

use super::{KindReport, Report, WorkloadFigures};
use crate::Size;
use bytesize::ByteSize;
use std::{cmp::Reverse, fmt};

const MOST_CAUSES: usize = 3;

fn ms(millis: Option<f64>) -> String {
    millis.map_or("-".into(), |millis| format!("{millis:.1} ms"))
}

fn latencies<'a>(
    f: &mut fmt::Formatter<'_>,
    title: &str,
    rows: impl Iterator<Item = (String, &'a KindReport)>,
) -> fmt::Result {
    writeln!(f, "{title:<12}      sent        ok    failed    p50 ms    p99 ms  p99.9 ms")?;
    for (name, KindReport { sent, ok, failed, p50_ms, p99_ms, p999_ms }) in rows {
        write!(f, "  {name:<10}{sent:>10}{ok:>10}{failed:>10}")?;
        writeln!(f, "{p50_ms:>10.1}{p99_ms:>10.1}{p999_ms:>10.1}")?;
    }
    writeln!(f)
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}, seed {}\n", self.scenario.escape_debug(), self.seed)?;
        for (title, kinds) in [("requests", &self.requests), ("stranded", &self.stranded)] {
            if kinds.values().any(|kind| kind.sent > 0) {
                latencies(f, title, kinds.iter().map(|(kind, row)| (kind.name().into(), row)))?;
            }
        }
        if self.chunks_by_size.len() > 1 {
            let sizes = self.chunks_by_size.iter();
            latencies(f, "chunks", sizes.map(|(&size, row)| (Size(size).to_string(), row)))?;
        }

        let mut row = |name: &str, value: String| writeln!(f, "{name:<22}{value}");
        let mut causes: Vec<_> = self.failure_causes.iter().collect();
        causes.sort_by_key(|(_, count)| Reverse(**count));
        for (cause, count) in causes.into_iter().take(MOST_CAUSES) {
            row("failures", format!("{count}, {cause}"))?;
        }
        let super::MostFailed { roles, clients } = &self.most_failed;
        for (name, counts) in [("  most, by role", roles), ("  most, by client", clients)] {
            let counts =
                Vec::from_iter(counts.iter().map(|(it, count)| format!("{count} of {it}")));
            if !counts.is_empty() {
                row(name, counts.join(", "))?;
            }
        }
        let [sent, timely] = [&self.goodput.sent_by_second, &self.goodput.timely_by_second]
            .map(|seconds| seconds.iter().sum::<u64>());
        if timely < sent {
            row("answered within 1 s", format!("{timely} of {sent}"))?;
        }
        row("calm p99", ms(self.calm_p99_ms))?;
        row("storm p99", ms(self.storm_p99_ms))?;
        row("storm p99.9", ms(self.storm_p999_ms))?;
        if let Some(second) = self.worst_second {
            row(
                "worst second's p99",
                format!("{}, in second {second}", ms(self.worst_second_p99_ms)),
            )?;
        }
        row("longest role gap", ms(Some(self.longest_role_gap_ms)))?;
        if self.longest_forced_wait_ms > 0.0 {
            row("  forced by safety", ms(Some(self.longest_forced_wait_ms)))?;
            row("  apart from that", ms(Some(self.longest_unforced_gap_ms)))?;
        }
        let (changes, most) = (self.generation_changes, self.most_generation_changes);
        row("generation changes", format!("{changes}, at most {most} for one role"))?;
        row("views", format!("{}, moving {} slots", self.views, self.slots_moved))?;
        if self.running_marked_down > 0 {
            row("marked down, running", format!("{} peers", self.running_marked_down))?;
        }
        row("one view after", ms(self.view_convergence_ms))?;
        row(
            "acknowledged writes",
            format!("{}, lost {}", self.acknowledged, self.acknowledged_lost),
        )?;
        if self.lost_beyond_promise > 0 {
            let lost = self.lost_beyond_promise;
            row("beyond the promise", format!("{lost} of the lost: too many holders were taken"))?;
        }
        if let Some(WorkloadFigures { count, checked, ok, failed }) = self.workloads {
            let requests = format!("{ok} requests answered, {failed} failed");
            row("workloads", format!("{checked} of {count} checked; {requests}"))?;
        }
        for (excuse, count) in &self.excused {
            row("excused", format!("{count} {}", excuse.words()))?;
        }
        for fault in &self.idle_faults {
            row("struck nobody", format!("fault[{fault}]"))?;
        }
        if let Some(panics @ 1..) = self.role_panics {
            row("role panics", panics.to_string())?;
        }
        row("between sites", ByteSize(self.wan_bytes).display().si().to_string())?;
        if let Some(bytes) = self.load_wan_bytes {
            row("  during the load", ByteSize(bytes).display().si().to_string())?;
        }
        if let Some(packets) = self.overflowed_packets {
            row("full queues dropped", format!("{packets} packets"))?;
        }
        if self.stand_in_bodies {
            row("chunk bodies", "stand-ins, charged at full size".into())?;
        }
        for (name, cpu_s) in [
            ("peer CPU", self.peer_cpu_s),
            ("client CPU", self.client_cpu_s),
            ("network CPU", self.network_cpu_s),
        ] {
            cpu_s.map_or(Ok(()), |cpu_s| row(name, format!("{cpu_s:.1} s")))?;
        }
        if let Some(super::Cost { frames, packets, wakeups }) = self.per_request {
            let packets = packets.map(|it| format!("{it:.1} packets, ")).unwrap_or_default();
            row("each request", format!("{frames:.1} frames, {packets}{wakeups:.1} wake-ups"))?;
        }
        if self.longest_send_lag_ms >= 1.0 {
            row("longest send lag", ms(Some(self.longest_send_lag_ms)))?;
        }
        if let Some((seconds, messages)) = self.simulated_s.zip(self.messages) {
            row("simulated", format!("{seconds:.1} s, {messages} messages"))?;
        }
        if let Some(hash) = &self.trace_hash {
            row("trace hash", hash.clone())?;
        }
        if let Some(hosts) = &self.hosts {
            let (apart, doubt) = (hosts.clocks_apart_ms, hosts.clock_doubt_ms);
            let clocks = format!("at least {apart:.0} ms apart, each known within {doubt:.0} ms");
            row("clocks", format!("{clocks}, {} not measured", hosts.unmeasured_clocks))?;
            if hosts.not_preloaded > 0 {
                row("not preloaded", format!("{} chunks", hosts.not_preloaded))?;
            }
        }
        row("took", format!("{:.1} s, peak memory {:.0} MB", self.wall_s, self.peak_rss_mb))?;

        writeln!(f)?;
        for violation in &self.violations {
            writeln!(f, "VIOLATION {violation}")?;
        }
        f.write_str(match (self.ok, self.excused.is_empty()) {
            (true, true) if self.workloads.is_some_and(|it| it.checked < it.count) => {
                "ok, but the program's workloads were not run"
            }
            (true, true) if self.role_panics > Some(0) => "ok, but role code panicked",
            (true, true) => "ok: every promise held",
            (true, false) => {
                "ok, with what is excused above: the faults took more than is promised"
            }
            (false, _) => "FAILED",
        })
    }
}
