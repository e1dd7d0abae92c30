//! `selvedge replay`.

mod failures;
mod turns;

use super::role::Shown;
use crate::Program;
use crate::cli::Output;
use anyhow::{Context, Result, anyhow, ensure};
use selvedge_capture::Capture;
use selvedge_role::{Json, State, inspect};
use serde::Serialize;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

/// Run a role's captured turns and failures again, and check that they do the same
///
/// It runs this program's own code on one thread, needs no fabric, and causes no effect. It exits
/// with 1 if a turn or a failure ends in another way than it did.
#[derive(clap::Args)]
pub struct Args {
    /// A file from `role capture`
    file: PathBuf,
    /// Run only the turns up to this one, and show the state there
    #[arg(long, value_name = "N")]
    turn: Option<u64>,
    /// Run only this failure, and show the state that it found
    #[arg(long, value_name = "N", conflicts_with = "turn")]
    failure: Option<u64>,
    /// List at most so many of each thing in the state
    #[arg(long, default_value_t = 20)]
    limit: u32,
    /// Print one JSON object
    // Gains output that scripts can parse. Off, since people read text. Turn it on in scripts. The
    // gain is not measured, and has no journal entry.
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    turns: turns::Report,
    failures: Vec<failures::Report>,
    missing: Vec<String>,
}

pub fn run(args: Args, program: &Program) -> Result<ExitCode> {
    let is_same = read(&args.file).and_then(|capture| replay(&capture, &args, program));
    let context = || format!("can't replay {}", args.file.display());
    is_same.map(super::sim::verdict).with_context(context)
}

fn read(path: &Path) -> Result<Capture> {
    let (mut file, mut bytes) = (std::fs::File::open(path)?, Vec::new());
    file.by_ref().take(Capture::FORMAT.len() as u64).read_to_end(&mut bytes)?;
    if bytes == Capture::FORMAT.as_bytes() {
        file.read_to_end(&mut bytes)?;
    }
    Capture::decode(&bytes).map_err(|why| anyhow!(why))
}

fn replay(capture: &Capture, args: &Args, program: &Program) -> Result<bool> {
    let (role, registry, output) = (&capture.role, program.registry(), Output { json: args.json });
    ensure!(
        registry.kinds().iter().any(|kind| kind == role.kind()),
        "this program does not run {role}, so replay it with the one that the peers run"
    );
    let logs = tracing_subscriber::fmt().with_max_level(tracing::Level::TRACE).without_time();
    // A program that has set up its own logging keeps it.
    let _ = logs.with_ansi(false).with_writer(std::io::stderr).try_init();

    let turns =
        match args.failure.is_none() && (args.turn.is_some() || !capture.stretches.is_empty()) {
            true => turns::replay(capture, args, registry)?,
            false => turns::Report::default(),
        };
    let failures = match args.turn {
        None => failures::replay(capture, args, registry)?,
        Some(_) => Vec::new(),
    };
    let is_same = turns.first_difference.is_none() && !failures.iter().any(|it| it.differs());
    let report = Report { turns, failures, missing: capture.missing.clone() };
    output.print(&report, || {
        let missing = report.missing.iter().map(|it| format!("the capture lacks {it}"));
        let lines = missing.chain(report.turns.summary());
        Vec::from_iter(lines.chain(failures::summary(&report.failures))).join("\n")
    })?;
    Ok(is_same)
}

impl Args {
    /// Prints text as it comes, since role code may never return.
    fn tell(&self, text: impl FnOnce() -> String) -> Result<()> {
        if self.json { Ok(()) } else { Output { json: false }.print(&(), text) }
    }

    /// Prints a state under `title`, and gives it as JSON.
    fn show(&self, title: &str, capture: &Capture, state: &State) -> Result<Option<Json>> {
        let limit = serde_json::json!({ "limit": self.limit }).to_string();
        let Ok(json) = inspect::show(&capture.role, state, limit.as_bytes(), &Default::default())
        else {
            return Ok(None);
        };
        let shown: Shown = serde_json::from_slice(&json)?;
        self.tell(|| format!("\n{title}\n{}", shown.text()))?;
        Ok(Some(serde_json::from_slice(&json)?))
    }
}

fn lines(label: &str, items: &[Json]) -> String {
    String::from_iter(items.iter().map(|item| format!("\n  {label:<10}{item}")))
}
