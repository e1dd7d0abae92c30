//! `selvedge bench`.

use crate::Program;
use crate::cli::Output;
use anyhow::{Context, Result, ensure};
use clap::builder::RangedU64ValueParser;
use selvedge_local::{BenchOptions, Case, Cores, Figures, Rate, Resumption};
use serde::Serialize;
use std::{path::PathBuf, process::ExitCode, time::Duration};

const HEADER: &str = "case                    requests/s    p50 ms    p99 ms  per core-s  peers' cores  load's cores";

/// Measure requests a second, and per core-second, on a few peers on this machine
///
/// Each run has a new fabric in the temporary folder, which TMPDIR can change, and needs up to
/// 8 GB there. The peers share some cores and the load has as many others. Every answer is checked.
#[derive(clap::Args)]
pub struct Args {
    /// Run only the cases whose name contains one of these, such as native/ or chunk-read-4k
    #[arg(value_name = "FILTER")]
    filters: Vec<String>,
    /// How many times each case is run
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = from(1, 1000))]
    runs: usize,
    /// How long each run is measured for
    #[arg(long, default_value = "4s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// How many peers share the cores
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = from(3, 64))]
    peers: usize,
    /// How many cores the peers have, up to half of the machine
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = from(1, 512))]
    cores: usize,
    /// Requests kept in flight [default: 512 for roles, 64 for chunks]
    #[arg(long, value_name = "N", value_parser = from(1, 8192))]
    in_flight: Option<usize>,
    /// Start the peers from another build's program
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// Print one JSON object for each run
    // Gains output that scripts can parse. Off, since people read text. Turn it on in scripts. The
    // gain is not measured, and has no journal entry.
    #[arg(long)]
    json: bool,
}

fn from(least: u64, most: u64) -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(least..=most)
}

#[derive(Serialize)]
struct Line<'a> {
    case: &'a str,
    peers: usize,
    cores: usize,
    #[serde(flatten)]
    figures: Figures,
}

impl Line<'_> {
    fn text(&self) -> String {
        let case = self.case;
        match self.figures {
            Figures::Rate(Rate {
                rps,
                p50_ms,
                p99_ms,
                per_core_s,
                server_cores,
                load_cores,
                ..
            }) => {
                format!(
                    "{case:22}{rps:12.0}{p50_ms:10.2}{p99_ms:10.2}{per_core_s:12.0}\
                     {server_cores:14.1}{load_cores:14.1}"
                )
            }
            Figures::Resumption(Resumption { first_s, all_s, roles }) => {
                format!(
                    "{case:24}a write after {first_s:.3} s; all {roles} roles after {all_s:.3} s"
                )
            }
        }
    }
}

pub fn run(args: Args, program: &Program) -> Result<ExitCode> {
    let Args { filters, runs, duration, peers, in_flight, json, .. } = args;
    let mut cases = Case::all();
    for filter in &filters {
        let names: Vec<_> = cases.iter().map(|case| case.name.as_str()).collect();
        let matches = names.iter().any(|name| name.contains(filter));
        ensure!(matches, "no case's name contains {filter:?}; they are {}", names.join(", "));
    }
    cases.retain(|case| filters.is_empty() || filters.iter().any(|part| case.name.contains(part)));
    let found = |path: PathBuf| {
        path.canonicalize().with_context(|| format!("can't use the program {}", path.display()))
    };
    let options = BenchOptions {
        peers,
        cores: Cores::split(args.cores)?,
        duration,
        in_flight,
        program: args.program.map(found).transpose()?,
        kinds: program.registry().kinds(),
    };
    if !json {
        Output { json }.print(&(), || HEADER.into())?;
    }
    for case in cases.iter().flat_map(|case| std::iter::repeat_n(case, runs)) {
        let figures = match selvedge_local::bench(case, &options) {
            Ok(figures) => figures,
            Err(error) => {
                eprintln!("error: {error:#}");
                return Ok(ExitCode::FAILURE);
            }
        };
        let line = Line { case: &case.name, peers, cores: options.cores.each(), figures };
        Output { json }.print(&line, || line.text())?;
    }
    Ok(ExitCode::SUCCESS)
}
