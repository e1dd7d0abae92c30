//! Counts and exact percentiles of requests.

use crate::{End, Request, TIMEOUT};
use serde::Serialize;

/// The requests of one kind.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct KindReport {
    pub sent: u64,
    pub ok: u64,
    pub failed: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
}

/// Latencies in microseconds.
#[derive(Clone, Default)]
pub(super) struct Sample {
    micros: Vec<u32>,
    ok: u64,
}

impl Sample {
    pub fn add(&mut self, request: &Request) {
        let is_ok = request.end == End::Ok;
        self.micros.push(if is_ok { request.latency_us } else { TIMEOUT.as_micros() as u32 });
        self.ok += u64::from(is_ok);
    }

    /// Counts a request at the time that it took, however it ended.
    pub fn add_actual(&mut self, request: &Request) {
        self.micros.push(request.latency_us);
    }

    pub fn count(&self) -> u64 {
        self.micros.len() as u64
    }

    /// The least latency that `per_mille` of the requests kept within, if there were any.
    pub fn percentile_ms(&mut self, per_mille: usize) -> Option<f64> {
        let rank = (self.micros.len() * per_mille).div_ceil(1000).checked_sub(1)?;
        Some(f64::from(*self.micros.select_nth_unstable(rank).1) / 1e3)
    }

    pub fn report(&mut self) -> KindReport {
        let (sent, ok) = (self.count(), self.ok);
        let [p50_ms, p99_ms, p999_ms] =
            [500, 990, 999].map(|at| self.percentile_ms(at).unwrap_or(0.0));
        KindReport { sent, ok, failed: sent - ok, p50_ms, p99_ms, p999_ms }
    }
}
