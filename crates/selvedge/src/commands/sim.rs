//! `selvedge sim`: one scenario in the simulator.

use super::scenario_file::read;
use super::trace::LogArgs;
use crate::Program;
use anyhow::{Context, Result};
use selvedge_scenario::Promise;
use selvedge_sim::{Options, Run, Scenario, Settings, Simulator};
use std::fs::File;
use std::io::{BufReader, BufWriter, Seek, Write, stderr, stdout};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Stdio};
use std::time::{Duration, Instant};

/// Fabrics smaller than this run faster on one thread.
const PEERS_WORTH_THREADS: usize = 100;

/// Run a scenario in the simulator, and check every promise.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("what").required(true).args(["scenario", "drawn"]))]
pub struct Args {
    /// The scenario file.
    scenario: Option<PathBuf>,
    /// Run what `sweep` draws for this seed, in place of a file.
    #[arg(long, value_name = "SEED", conflicts_with = "seed")]
    drawn: Option<u64>,
    /// The seed [default: the scenario's own, or 1].
    #[arg(long)]
    seed: Option<u64>,
    /// Write the trace to this file, or with `-` to standard output in place of the report.
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,
    /// Give the trace a line for every step. It is then large.
    // Shows the very step at which two runs part. Off, since the full run's trace would take about
    // a gigabyte, against 0.7 MB. Turn it on to compare short runs. See
    // journal/decisions/tools/simulator.md.
    #[arg(long, requires = "trace")]
    steps: bool,
    /// Print the report as JSON.
    // Gains output that scripts can parse. Off, since people read text. Turn it on in scripts. The
    // gain is not measured, and has no journal entry.
    #[arg(long)]
    json: bool,
    /// Threads to run on. The run is the same on any number [default: by the fabric's size].
    #[arg(long)]
    threads: Option<usize>,
    /// Run it in a second process too, and name the first step that differs.
    // Finds roles that read a clock or chance of their own. Off, since it runs everything twice.
    // Turn it on for new role code, or if a replay departs from its trace. The gain is not
    // measured. See journal/bugs/checks/gaps-in-replay.md.
    #[arg(long, conflicts_with_all = ["trace", "shrink", "print"])]
    check_determinism: bool,
    /// If it fails, write a smaller scenario that fails too to this file.
    #[arg(long, value_name = "FILE")]
    shrink: Option<PathBuf>,
    /// Print the scenario, and don't run it.
    // Gives a drawn scenario as a file to edit. Off, since nothing runs then. Turn it on to keep a
    // failing seed. The gain is not measured, and has no journal entry.
    #[arg(long)]
    print: bool,
    /// Switch on a planted bug, in a build with the `planted` feature.
    #[arg(long, value_name = "NAME")]
    bug: Option<String>,
    #[command(flatten)]
    log: LogArgs,
}

pub fn run(args: Args, program: &Program) -> Result<ExitCode> {
    let began = Instant::now();
    let scenario = match (&args.scenario, args.drawn) {
        (Some(path), _) => read(path)?,
        (None, seed) => selvedge_sim::draw(seed.unwrap_or_default()),
    };
    let seed = args.seed.unwrap_or(Settings::of(&scenario)?.seed());
    if args.print {
        write!(stdout(), "{}", scenario.to_toml())?;
        return Ok(ExitCode::SUCCESS);
    }
    let simulator = simulator(program, args.bug.as_deref())?;
    let mut log = BufWriter::new(stderr());
    let log = args.log.filter()?.map(|filter| (filter, &mut log as &mut dyn Write));
    let threads = args.threads.unwrap_or_else(|| threads_for(&scenario));
    let options = Options { threads, trace: None, steps: args.steps, log };

    let mut run = match &args.trace {
        None if args.check_determinism => twice(&simulator, &scenario, seed, options)?,
        None => simulator.run_with(&scenario, seed, options)?,
        Some(path) if path == Path::new("-") => {
            let trace = &mut BufWriter::new(stdout());
            let run = simulator.run_with(&scenario, seed, options.tracing(trace))?;
            return Ok(verdict(run.report.ok));
        }
        Some(path) => {
            let context = || format!("can't write the trace to {}", path.display());
            let trace = &mut BufWriter::new(File::create(path).with_context(context)?);
            simulator.run_with(&scenario, seed, options.tracing(trace))?
        }
    };
    run.report.wall_s = began.elapsed().as_secs_f64();
    run.report.peak_rss_mb = peak_rss_mb()?;
    if args.json {
        writeln!(stdout(), "{}", serde_json::to_string(&run)?)?;
    } else {
        writeln!(stdout(), "{}", run.report)?;
    }
    if let Some(path) = args.shrink.filter(|_| !run.report.ok) {
        shrink(&simulator, &scenario, seed, &path)?;
    }
    Ok(verdict(run.report.ok))
}

fn peak_rss_mb() -> Result<f64> {
    let usage = nix::sys::resource::getrusage(nix::sys::resource::UsageWho::RUSAGE_SELF)?;
    let unit = if cfg!(target_os = "macos") { 1.0 } else { 1024.0 };
    Ok((usage.max_rss() as f64 * unit / 1e6).round())
}

/// Compares the run with that of a second process. Naming the step takes a far larger trace, so
/// only a run that differs is made again for that.
fn twice(simulator: &Simulator, scenario: &Scenario, seed: u64, options: Options) -> Result<Run> {
    let threads = options.threads;
    let differs =
        |run: &Run| run.report.violations.iter().any(|it| it.promise == Promise::Determinism);
    let run = simulator.run_against(scenario, seed, options, &mut other_trace(&[])?)?;
    if !differs(&run) {
        return Ok(run);
    }
    let options = Options { threads, ..Options::default() };
    let stepped =
        simulator.run_against(scenario, seed, options, &mut other_trace(&["--steps"])?)?;
    Ok(if differs(&stepped) { stepped } else { run })
}

/// Runs this very command line again, and gives its trace once the clock shows another second.
fn other_trace(flags: &[&str]) -> Result<BufReader<File>> {
    let arguments =
        std::env::args_os().skip(1).filter(|argument| argument != "--check-determinism");
    let mut trace = tempfile::tempfile().context("can't make a file for the second trace")?;
    Command::new(std::env::current_exe()?)
        .args(arguments)
        .args(["--trace", "-"])
        .args(flags)
        .stdout(trace.try_clone()?)
        .stderr(Stdio::null())
        .status()
        .context("can't start the second process")?;
    std::thread::sleep(Duration::from_secs(1));
    trace.rewind()?;
    Ok(BufReader::new(trace))
}

pub(super) fn simulator(program: &Program, bug: Option<&str>) -> Result<Simulator> {
    Ok(bug.into_iter().try_fold(program.simulator(), Simulator::with_bug)?)
}

pub(super) fn threads_for(scenario: &Scenario) -> usize {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    if scenario.most_peers() < PEERS_WORTH_THREADS { 1 } else { cores }
}

pub(super) fn shrink(
    simulator: &Simulator,
    scenario: &Scenario,
    seed: u64,
    path: &Path,
) -> Result<()> {
    let smaller = selvedge_sim::shrink(simulator, scenario, seed)?;
    let context = || format!("can't write the shrunk scenario to {}", path.display());
    std::fs::write(path, smaller.to_toml()).with_context(context)?;
    let (peers, faults) = (smaller.fabric.peers, smaller.faults.len());
    eprintln!("Shrunk to {peers} peers and {faults} faults, in {}", path.display());
    Ok(())
}

pub(super) fn verdict(ok: bool) -> ExitCode {
    if ok { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
