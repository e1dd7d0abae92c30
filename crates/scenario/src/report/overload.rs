//! The figures that matter under skew and overload, where counting a refusal as 10 s hides them.

use super::latency::Sample;
use crate::{End, Evidence, Kind, Workload};
use serde::Serialize;

/// What was served and what was refused, the stranded included.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct OverloadFigures {
    /// How many requests ended well in each second of the load.
    pub served_by_second: Vec<u64>,
    /// The p99 of the requests that ended well.
    pub served_p99_ms: Option<f64>,
    /// The median time until a refusal.
    pub refused_p50_ms: Option<f64>,
    /// Its p99.
    pub refused_p99_ms: Option<f64>,
    /// The p99 of requests to every role but the hottest. A failure counts as 10 s.
    pub other_roles_p99_ms: Option<f64>,
}

impl OverloadFigures {
    pub(super) fn of(workload: &Workload, evidence: &Evidence) -> OverloadFigures {
        let seconds = workload.scenario().duration.as_secs_f64().ceil() as usize;
        let mut served_by_second = vec![0; seconds];
        let [mut served, mut refused, mut others]: [Sample; 3] = Default::default();
        for request in evidence.records.iter().flat_map(|record| &record.requests) {
            if request.end == End::Ok {
                served.add(request);
                let second = (request.ended() - evidence.start).as_secs() as usize;
                served_by_second.get_mut(second).into_iter().for_each(|count| *count += 1);
            } else if request.end == End::Refused {
                refused.add_actual(request);
            }
            if matches!(request.kind, Kind::RoleRead | Kind::RoleWrite)
                && request.key != workload.hottest_number(request.due - evidence.start)
            {
                others.add(request);
            }
        }
        let refused_p50_ms = refused.percentile_ms(500);
        let [served_p99_ms, refused_p99_ms, other_roles_p99_ms] =
            [served, refused, others].map(|mut sample| sample.percentile_ms(990));
        OverloadFigures {
            served_by_second,
            served_p99_ms,
            refused_p50_ms,
            refused_p99_ms,
            other_roles_p99_ms,
        }
    }
}
