//! Replays a role's recent turns.

use super::{Args, lines};
use crate::commands::role::date;
use anyhow::{Result, ensure};
use selvedge_capture::{Capture, Difference, Rerun, Step, Stretch};
use selvedge_role::{Json, Registry};
use serde::Serialize;
use std::ops::ControlFlow;

#[derive(Default, Serialize)]
pub struct Report {
    steps: Vec<Step>,
    /// How many turns gave what was committed.
    matched: u64,
    /// How many could not be run, and how many are in gaps.
    without_input: u64,
    not_kept: u64,
    pub first_difference: Option<u64>,
    notes: Vec<String>,
    /// The state after the last step, unless that differs.
    state: Option<Json>,
}

pub fn replay(capture: &Capture, args: &Args, registry: &Registry) -> Result<Report> {
    let mut turns = capture.stretches.iter().flat_map(|it| &it.turns);
    if let Some(turn) = args.turn {
        ensure!(turns.any(|it| it.pos.index == turn), "the capture lacks turn {turn}");
    }
    let (mut report, mut printed) = (Report::default(), Ok(()));
    if let Some(before @ 1..) = capture.stretches.first().map(Stretch::base) {
        report.notes.push(format!("the recent turns begin after turn {before}"));
    }
    let state = capture.replay(registry, |stretch, step| {
        report.count(stretch, &step);
        let is_last = matches!(step, Step::Turn { turn, .. } if Some(turn) == args.turn);
        printed = args.tell(|| text(stretch, &step));
        report.steps.extend(args.json.then_some(step));
        match is_last || report.first_difference.is_some() || printed.is_err() {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    });
    printed?;
    if report.first_difference.is_none() {
        report.state = args.show("the state then", capture, &state)?;
    }
    Ok(report)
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

    pub fn summary(&self) -> Vec<String> {
        let Report { matched, without_input, not_kept, .. } = self;
        let mut lines = self.notes.clone();
        for (turns, what) in
            [(not_kept, "were not kept"), (without_input, "have only their changes")]
        {
            lines.extend(
                (*turns > 0).then(|| format!("the history has a gap: {turns} turns {what}")),
            );
        }
        lines.extend(match self.first_difference {
            Some(turn) => {
                Some(format!("turn {turn} is the first that differs, after {matched} that match"))
            }
            None if *matched == 0 && self.state.is_none() => None,
            None => Some(format!("{matched} turns ran again, and each gave what was committed")),
        });
        lines
    }
}

fn text(stretch: &Stretch, step: &Step) -> String {
    let (turn, generation, changes, rerun) = match step {
        Step::Gap { gap_from, gap_to } => {
            return format!("gap: turns {gap_from} to {gap_to} were not kept");
        }
        Step::Turn { turn, generation, changes, rerun } => (turn, generation, changes, rerun),
    };
    let (title, changes) =
        (format!("turn {turn}, generation {generation}"), lines("change", changes));
    let Some(Rerun { wall_ms, input, replies, warning, difference }) = rerun else {
        return format!("{title}, not run: its input was lost with its owner{changes}");
    };
    let (time, peer) = (date(*wall_ms), &stretch.peer);
    let warning = warning.as_ref().map(|it| format!("\n  warning   {it}")).unwrap_or_default();
    let outcome = match difference {
        None => changes + &lines("reply", replies),
        Some(Difference { committed, replayed }) => {
            lines("committed", committed) + &lines("replayed", replayed)
        }
    };
    format!("{title}, on {peer} at {time}\n  input     {input}{outcome}{warning}")
}
