//! `selvedge sweep`: many simulated runs, each drawn from its seed.

use super::sim::{shrink, simulator, verdict};
use crate::Program;
use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use selvedge_sim::{Failure, MARKS, Sweep};
use serde_json::json;
use std::io::{Write, stdout};
use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;

/// Simulate many fabrics on all cores, each with its size, load and faults drawn from its seed.
#[derive(clap::Args)]
pub struct Args {
    /// The seeds, from A up to but not including B.
    #[arg(long, value_name = "A..B", default_value = "0..1000", value_parser = range)]
    seeds: Range<u64>,
    /// Print the report as JSON.
    // Gains output that scripts can parse. Off, since people read text. Turn it on in scripts. The
    // gain is not measured, and has no journal entry.
    #[arg(long)]
    json: bool,
    /// Begin no more seeds once this many have failed.
    #[arg(long, value_name = "N", default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    most_failures: u32,
    /// Write the first failure, shrunk to a small scenario, to this file.
    #[arg(long, value_name = "FILE")]
    shrink: Option<PathBuf>,
    /// List how many runs reached each coverage mark.
    // Shows which branches no seed reaches. Off, since the list is long. Turn it on after a change
    // to the draws. The gain is not measured, and has no journal entry.
    #[arg(long)]
    coverage: bool,
    /// Switch on a planted bug, in a build with the `planted` feature.
    #[arg(long, value_name = "NAME")]
    bug: Option<String>,
    /// Try each planted bug, and list how many seeds it takes to catch. Fails if one is missed.
    // Tests the checkers. Off, since it needs a build with the `planted` feature, and tests nothing
    // else. Turn it on after a change to them or to the draws. The seeds that such bugs took to
    // catch are in journal/decisions/tools/simulator.md.
    #[arg(long, conflicts_with_all = ["bug", "shrink", "coverage"])]
    planted: bool,
}

fn range(text: &str) -> Result<Range<u64>> {
    let (from, to) = text.split_once("..").context("write A..B, such as 0..1000")?;
    let seeds = from.parse()?..to.parse()?;
    ensure!(!seeds.is_empty(), "B is not included, so it must be above A");
    Ok(seeds)
}

pub fn run(args: Args, program: &Program) -> Result<ExitCode> {
    if args.planted {
        return detect(&args, program);
    }
    let (began, simulator) = (Instant::now(), simulator(program, args.bug.as_deref())?);
    let progress = ProgressBar::new(args.seeds.end - args.seeds.start);
    let most = args.most_failures as usize;
    let sweep = selvedge_sim::sweep(&simulator, args.seeds.clone(), most, &|_| progress.inc(1))?;
    progress.finish_and_clear();
    let is_unchecked = simulator.has_workloads() && !sweep.has_checked();
    let (ok, wall_s) = (sweep.failures.is_empty() && !is_unchecked, began.elapsed().as_secs_f64());

    if args.json {
        let failure = |Failure { seed, violation, .. }: &Failure| json!({ "seed": seed, "violation": violation, "replay": replay(&args, *seed) });
        let report = json!({
            "ok": ok,
            "runs": sweep.runs,
            "failed_seeds": sweep.failures.iter().map(|failure| failure.seed).collect::<Vec<_>>(),
            "wall_s": wall_s,
            "failures": sweep.failures.iter().map(failure).collect::<Vec<_>>(),
            "excused": sweep.excused,
            "checks_skipped": sweep.checks_skipped(),
            "messages": sweep.messages,
            "marks": sweep.marks,
            "unreached_marks": sweep.unreached(),
        });
        writeln!(stdout(), "{report}")?;
    } else {
        print(&args, &sweep, wall_s)?;
    }
    if is_unchecked {
        eprintln!("FAILED: every run skipped the workloads' checks, so sweep more seeds");
    }
    if let Some((path, first)) = args.shrink.as_ref().zip(sweep.failures.first()) {
        shrink(&simulator, &selvedge_sim::draw(first.seed), first.seed, path)?;
    }
    Ok(verdict(ok))
}

fn replay(args: &Args, seed: u64) -> String {
    let program = std::env::args_os().next().unwrap_or_else(|| "selvedge".into());
    let bug = args.bug.as_ref().map(|bug| format!(" --bug {bug}")).unwrap_or_default();
    format!("{} sim --drawn {seed}{bug}", program.display())
}

fn print(args: &Args, sweep: &Sweep, wall_s: f64) -> Result<()> {
    let mut out = stdout().lock();
    for Failure { seed, violation, .. } in &sweep.failures {
        writeln!(out, "seed {seed}: {violation}\n  replay: {}", replay(args, *seed))?;
    }
    if !sweep.failures.is_empty() {
        writeln!(
            out,
            "Add `--log events` to a replay to read it, or `--shrink FILE` to make it small."
        )?;
    }
    for (mark, runs) in sweep.marks.iter().filter(|_| args.coverage) {
        writeln!(out, "{runs:>9}  {mark}")?;
    }
    let unreached = sweep.unreached();
    if !unreached.is_empty() {
        let (count, names) = (unreached.len(), unreached.join(", "));
        writeln!(out, "{count} of {} coverage marks were never reached: {names}", MARKS.len())?;
    }
    for (excuse, runs) in &sweep.excused {
        writeln!(out, "excused in {runs} runs: some {}", excuse.words())?;
    }
    let (runs, failed, messages) = (sweep.runs, sweep.failures.len(), sweep.messages);
    Ok(writeln!(out, "{runs} runs, {failed} failed, {messages} messages, {wall_s:.1} s")?)
}

/// A bug counts as caught only by a seed that passes without it.
fn detect(args: &Args, program: &Program) -> Result<ExitCode> {
    let (sound, mut rows) = (program.simulator(), Vec::new());
    if !args.json {
        writeln!(stdout(), "| Planted bug | Seeds to detection | Broken promise |\n|---|---|---|")?;
    }
    let bugs = selvedge_sim::planted()?;
    for (bug, caught) in bugs.iter().zip(selvedge_sim::catch(&sound, &bugs, args.seeds.clone())?) {
        let count = caught.as_ref().map(|first| first.seed - args.seeds.start + 1);
        let promise = caught.map(|first| <&str>::from(first.violation.promise));
        if !args.json {
            let count = count.map_or("missed".into(), |count| count.to_string());
            writeln!(stdout(), "| `{bug}` | {count} | {} |", promise.unwrap_or(""))?;
        }
        rows.push(json!({ "bug": bug, "seeds": count, "promise": promise }));
    }
    let ok = rows.iter().all(|row| !row["seeds"].is_null());
    if args.json {
        writeln!(stdout(), "{}", json!({ "ok": ok, "bugs": rows }))?;
    }
    Ok(verdict(ok))
}
