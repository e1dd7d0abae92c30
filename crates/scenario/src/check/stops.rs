//! A peer that is told to stop ends.

use super::{Promise, Seen, Spans, Verdict, evidence::Case};
use crate::faults::Conditions;
use crate::{SETTLE, peer_name};

pub(super) fn check(case: &Case<'_>, verdict: &mut Verdict) {
    let evidence = case.evidence;
    let limit = SETTLE + evidence.fault_lag + evidence.clock_error;
    let stopping = Spans::track(case.workload.topology(), &evidence.timeline, Conditions::stopping);
    for (peer, spans) in stopping.iter().enumerate() {
        for (from, _) in spans.iter().filter(|&(from, to)| from + limit < to.min(evidence.end)) {
            let past =
                &case.sightings[..case.sightings.partition_point(|it| it.at <= from + limit)];
            // Each process adopts a view as it starts.
            let runs =
                past.iter().rev().filter(|it| it.peer == peer).find_map(|it| match it.seen {
                    Seen::ViewAdopted { .. } => Some(true),
                    Seen::Stopped | Seen::Fatal(_) => Some(false),
                    Seen::Activated { .. } | Seen::Deactivated { .. } => None,
                });
            if runs == Some(true) {
                let (peer, at) = (peer_name(peer), case.clock(from));
                let detail = format_args!("{peer} had not ended {SETTLE:?} after its stop at {at}");
                verdict.broke(Promise::Liveness, detail);
            }
        }
    }
}
