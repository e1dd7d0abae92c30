//! Replays one role's capture.

use super::Args;
use crate::Program;
use crate::cli::Output;
use crate::commands::role::Shown;
use anyhow::{Result, ensure};
use selvedge_capture::{Capture, Difference, Rerun, Step, Stretch};
use selvedge_role::{Json, inspect};
use serde::Serialize;
use std::ops::ControlFlow;
use std::time::{Duration, UNIX_EPOCH};

#[derive(Default, Serialize)]
struct Report {
    steps: Vec<Step>,
    /// How many turns gave what was committed.
    matched: u64,
    /// How many could not be run, and how many are in gaps.
    without_input: u64,
    not_kept: u64,
    first_difference: Option<u64>,
    notes: Vec<String>,
    /// The state after the last step.
    state: Option<Json>,
}

/// Says whether every turn gave what was committed.
pub fn replay(capture: &Capture, args: &Args, program: &Program, output: Output) -> Result<bool> {
    let (role, registry) = (&capture.role, program.registry());
    ensure!(
        registry.kinds().iter().any(|kind| kind == role.kind()),
        "this program does not run {role}, so replay it with the one that the peers run"
    );
    let mut turns = capture.stretches.iter().flat_map(|it| &it.turns);
    if let Some(turn) = args.turn {
        ensure!(turns.any(|it| it.pos.index == turn), "the capture lacks turn {turn}");
    }
    let logs = tracing_subscriber::fmt().with_max_level(tracing::Level::TRACE).without_time();
    // A program that has set up its own logging keeps it.
    let _ = logs.with_ansi(false).with_writer(std::io::stderr).try_init();

    let (mut report, mut printed) = (Report::default(), Ok(()));
    report.notes.extend(capture.missing.iter().map(|it| format!("nothing from {it}")));
    if let Some(before @ 1..) = capture.stretches.first().map(Stretch::base) {
        report.notes.push(format!("the capture begins after turn {before}"));
    }
    let state = capture.replay(registry, |stretch, step| {
        report.count(stretch, &step);
        let is_last = matches!(step, Step::Turn { turn, .. } if Some(turn) == args.turn);
        match output.json {
            true => report.steps.push(step),
            false => printed = output.print(&(), || text(stretch, &step)),
        }
        match is_last || report.first_difference.is_some() || printed.is_err() {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    });
    printed?;
    let limit = serde_json::json!({ "limit": args.limit }).to_string();
    let shown = inspect::show(role, &state, limit.as_bytes(), &Default::default()).ok();
    report.state = shown.map(|it| serde_json::from_slice(&it)).transpose()?;
    let shown = report.state.as_ref().filter(|_| report.first_difference.is_none());
    let shown: Option<Shown> = shown.map(|it| serde_json::from_str(it.get())).transpose()?;
    let shown = shown.map(|it| format!("\nthe state then\n{}\n", it.text())).unwrap_or_default();
    output.print(&report, || format!("{shown}\n{}", report.summary()))?;
    Ok(report.first_difference.is_none())
}

impl Report {
    fn count(&mut self, Stretch { peer, build, is_committed, .. }: &Stretch, step: &Step) {
        let mut note =
            |note: String| self.notes.extend((!self.notes.contains(&note)).then_some(note));
        if !is_committed {
            note(format!(
                "no owner was acting, so the last turns from {peer} may not have committed"
            ));
        }
        match step {
            Step::Gap { gap_from, gap_to } => self.not_kept += gap_to - gap_from + 1,
            Step::Turn { rerun: None, .. } => self.without_input += 1,
            Step::Turn { rerun: Some(Rerun { difference: None, .. }), .. } => self.matched += 1,
            Step::Turn { turn, .. } => {
                self.first_difference = Some(*turn);
                note(match selvedge_live::build() {
                    own if own == *build => format!(
                        "{peer} ran this very build, so the method depends on more than its \
                         argument, state and context"
                    ),
                    own => format!("{peer} ran the build {build}, and this is {own}"),
                });
            }
        }
    }

    fn summary(&self) -> String {
        let Report { matched, without_input, not_kept, .. } = self;
        let mut lines = self.notes.clone();
        for (turns, what) in
            [(not_kept, "were not kept"), (without_input, "have only their changes")]
        {
            lines.extend(
                (*turns > 0).then(|| format!("the history has a gap: {turns} turns {what}")),
            );
        }
        lines.push(match self.first_difference {
            Some(turn) => {
                format!("turn {turn} is the first that differs, after {matched} that match")
            }
            None => format!("{matched} turns ran again, and each gave what was committed"),
        });
        lines.join("\n")
    }
}

fn text(stretch: &Stretch, step: &Step) -> String {
    let (turn, generation, changes, rerun) = match step {
        Step::Gap { gap_from, gap_to } => {
            return format!("gap: turns {gap_from} to {gap_to} were not kept");
        }
        Step::Turn { turn, generation, changes, rerun } => (turn, generation, changes, rerun),
    };
    let lines = |label: &str, items: &[Json]| {
        String::from_iter(items.iter().map(|item| format!("\n  {label:<10}{item}")))
    };
    let (title, changes) =
        (format!("turn {turn}, generation {generation}"), lines("change", changes));
    let Some(Rerun { wall_ms, client, input, replies, warning, difference }) = rerun else {
        return format!("{title}, not run: its input was lost with its owner{changes}");
    };
    // The format ends with the year 9999.
    let time = UNIX_EPOCH + Duration::from_millis(253_402_300_799_999.min(*wall_ms));
    let (time, peer) = (humantime::format_rfc3339_millis(time), &stretch.peer);
    let warning = warning.as_ref().map(|it| format!("\n  warning   {it}")).unwrap_or_default();
    let client = client.as_ref().map(|it| format!(", called by {it:?}")).unwrap_or_default();
    let outcome = match difference {
        None => changes + &lines("reply", replies),
        Some(Difference { committed, replayed }) => {
            lines("committed", committed) + &lines("replayed", replayed)
        }
    };
    format!("{title}, on {peer} at {time}{client}\n  input     {input}{outcome}{warning}")
}
