//! Replays the failures that a role has kept.

use super::{Args, lines};
use crate::commands::role::date;
use anyhow::{Result, ensure};
use selvedge_capture::Capture;
use selvedge_role::incident::{Class, Incident, Rerun};
use selvedge_role::{Json, Registry};
use selvedge_types::SmolStr;
use serde::Serialize;

#[derive(Serialize)]
pub struct Report {
    failure: u64,
    method: SmolStr,
    class: Class,
    error: String,
    build: SmolStr,
    rerun: Option<Rerun>,
    not_run_because: Option<String>,
    /// What the turn found, if only this failure was asked for.
    state: Option<Json>,
}

impl Report {
    pub fn differs(&self) -> bool {
        self.rerun.as_ref().is_some_and(|it| !it.is_same)
    }
}

pub fn replay(capture: &Capture, args: &Args, registry: &Registry) -> Result<Vec<Report>> {
    let (mut reports, later) = (Vec::new(), capture.last_state());
    for incident in capture.incidents().filter(|it| args.failure.is_none_or(|n| n == it.number)) {
        let before = incident.state(&later, &capture.chunks);
        let state = args.failure.map(|_| args.show("the state that it found", capture, &before));
        let state = state.transpose()?.flatten();
        let Incident { number, method, class, error, build, .. } = &incident;
        let (wall_ms, given) = incident.input(&before).unzip();
        args.tell(|| {
            let (time, given) = (date(wall_ms.unwrap_or(0)), lines("input", given.as_slice()));
            format!("\nfailure {number}, of {method} at {time}, in the build {build}{given}\n  failed    {error}")
        })?;
        let rerun = match class {
            Class::SetAside if args.failure.is_none() => {
                Err(format!("it may never return; run it with --failure {number}"))
            }
            _ => incident.rerun(registry, &capture.role, &before, &capture.chunks),
        };
        args.tell(|| rerun.as_ref().map_or_else(|why| format!("  not run   {why}"), text))?;
        reports.push(Report {
            failure: *number,
            method: method.clone(),
            class: *class,
            error: error.clone(),
            build: build.clone(),
            not_run_because: rerun.as_ref().err().cloned(),
            rerun: rerun.ok(),
            state,
        });
    }
    if let Some(number) = args.failure {
        ensure!(!reports.is_empty(), "the capture lacks failure {number}");
    }
    Ok(reports)
}

fn text(Rerun { earlier, fault, is_same, changes, replies, is_exact, .. }: &Rerun) -> String {
    let now = match fault {
        _ if *is_same => "\n  now       it fails in the same way".into(),
        Some(fault) => format!("\n  now       it fails with: {}", fault.error),
        None => format!(
            "\n  now       it does not fail{}{}",
            lines("change", changes),
            lines("reply", replies)
        ),
    };
    let doubt = match is_exact {
        true => "",
        false => "\n  warning   it read entries that were not kept, and got what the capture has",
    };
    format!("{}{now}{doubt}", lines("earlier", earlier))[1..].into()
}

pub fn summary(reports: &[Report]) -> Option<String> {
    let differ = reports.iter().filter(|it| it.differs()).count();
    let not_run = reports.iter().filter(|it| it.rerun.is_none()).count();
    let (all, same) = (reports.len(), reports.len() - differ - not_run);
    (all > 0).then(|| {
        format!(
            "of {all} failures, {same} came again, {differ} did not, and {not_run} were not run"
        )
    })
}
