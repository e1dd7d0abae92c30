//! `selvedge trace`: replays a trace, and shows what happened in it.

use super::sim::{simulator, threads_for, verdict};
use crate::Program;
use anyhow::{Context, Result, ensure};
use selvedge_sim::{Detail, Error, Filter, Header, Options, Scenario};
use selvedge_types::RoleId;
use std::fs::File;
use std::io::{BufReader, BufWriter, ErrorKind, Seek, Write, stdout};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

/// How much of a chunk's hash the log shows.
const HASH_DIGITS: usize = 12;

/// Replay a simulator's trace, and show what happened in it.
#[derive(clap::Args)]
pub struct Args {
    /// A file written by `sim --trace`.
    file: PathBuf,
    /// Write a timeline for a browser to this file, and don't replay.
    #[arg(long, value_name = "FILE", conflicts_with = "LogArgs")]
    html: Option<PathBuf>,
    #[command(flatten)]
    log: LogArgs,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Level {
    /// Faults, views, activations, marks and notes.
    Events,
    /// Also requests and messages, without heartbeats and proofs.
    Messages,
    /// Also heartbeats, proofs, ticks and disk operations.
    All,
}

#[derive(clap::Args)]
#[command(next_help_heading = "The log")]
pub(super) struct LogArgs {
    /// How much to show [default with a role, chunk or word: messages; otherwise events].
    #[arg(long, value_name = "LEVEL")]
    log: Option<Level>,
    /// Only lines about this role.
    #[arg(long, value_name = "KIND/NAME")]
    role: Vec<RoleId>,
    /// Only lines about the chunk whose hash begins with these 12 or more digits.
    #[arg(long, value_name = "HASH")]
    chunk: Vec<String>,
    /// Only lines with this word.
    #[arg(long, value_name = "TEXT")]
    word: Vec<String>,
    /// Only what happens at this peer or client, such as peer-3 or client-0.
    #[arg(long, value_name = "NAME")]
    peer: Vec<String>,
    /// Only from this second of the run on.
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    from: Option<Duration>,
    /// Only before this second of the run.
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    until: Option<Duration>,
}

fn seconds(text: &str) -> Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.strip_suffix('s').unwrap_or(text).parse()?)?)
}

impl LogArgs {
    /// `None` if no option asks for a log.
    pub(super) fn filter(&self) -> Result<Option<Filter>> {
        let mut about: Vec<_> = self.role.iter().map(RoleId::to_string).collect();
        about.extend_from_slice(&self.word);
        for hash in &self.chunk {
            let is_hash = hash.len() >= HASH_DIGITS && hash.bytes().all(|c| c.is_ascii_hexdigit());
            ensure!(is_hash, "{hash:?} is not the first {HASH_DIGITS} or more digits of a hash");
            about.push(hash[..HASH_DIGITS].to_ascii_lowercase());
        }
        let is_narrowed =
            !(about.is_empty() && self.peer.is_empty()) || self.from.or(self.until).is_some();
        let detail = match self.log {
            None if !is_narrowed => return Ok(None),
            None if about.is_empty() => Detail::Events,
            Some(Level::Events) => Detail::Events,
            Some(Level::Messages) | None => Detail::Messages,
            Some(Level::All) => Detail::Everything,
        };
        let (peers, from) = (self.peer.clone(), self.from.unwrap_or_default());
        Ok(Some(Filter { detail, peers, about, from, until: self.until }))
    }
}

pub fn run(args: Args, program: &Program) -> Result<ExitCode> {
    if let Some(page) = &args.html {
        return draw(&args.file, page);
    }
    let context = || format!("can't replay {}", args.file.display());
    let mut trace = BufReader::new(File::open(&args.file).with_context(context)?);
    let header = Header::read(&mut trace).with_context(context)?;
    trace.rewind().with_context(context)?;
    let (theirs, ours) = (header.build.escape_debug(), selvedge_sim::build());
    if header.build != ours {
        eprintln!(
            "warning: build {theirs} wrote this trace, and this is {ours}; the replay may differ"
        );
    }
    let scenario = Scenario::parse(&header.scenario).with_context(context)?;
    let mut log = BufWriter::new(stdout());
    let log = Some((args.log.filter()?.unwrap_or_default(), &mut log as &mut dyn Write));
    let options = Options { threads: threads_for(&scenario), log, ..Options::default() };
    let simulator = simulator(program, header.bug.as_deref())?;
    match simulator.run_against(&scenario, header.seed, options, &mut trace) {
        // Whoever reads the log has seen enough.
        Err(Error::Io(error)) if error.kind() == ErrorKind::BrokenPipe => Ok(ExitCode::SUCCESS),
        run => {
            let report = run.with_context(context)?.report;
            report.violations.iter().for_each(|violation| eprintln!("{violation}"));
            Ok(verdict(report.ok))
        }
    }
}

fn draw(file: &Path, page: &Path) -> Result<ExitCode> {
    let context = || format!("can't draw {}", file.display());
    let mut trace = BufReader::new(File::open(file).with_context(context)?);
    let html = selvedge_sim::timeline(&mut trace).with_context(context)?;
    ensure!(page.canonicalize().ok() != Some(file.canonicalize()?), "that would replace the trace");
    std::fs::write(page, html).with_context(|| format!("can't write {}", page.display()))?;
    Ok(ExitCode::SUCCESS)
}
