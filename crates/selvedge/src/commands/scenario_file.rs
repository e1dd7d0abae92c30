//! What the commands that take a scenario have in common.

use anyhow::{Context, Result, ensure};
use selvedge_scenario::{Report, Scenario};
use std::io::{Read, Write};
use std::{fs::File, path::Path, process::ExitCode};

const MOST_BYTES: u64 = 1 << 20;

/// Reads and checks a scenario file.
pub fn read(path: &Path) -> Result<Scenario> {
    let read = || {
        let text = std::io::read_to_string(File::open(path)?.take(MOST_BYTES + 1))?;
        ensure!(text.len() as u64 <= MOST_BYTES, "it is larger than 1 MiB");
        Ok(Scenario::parse(&text)?)
    };
    read().with_context(|| format!("can't use the scenario {}", path.display()))
}

/// Prints a report, and gives the exit code that goes with it.
pub fn print(report: &Report, json: bool) -> Result<ExitCode> {
    let text = if json { serde_json::to_string(report)? } else { report.to_string() };
    writeln!(std::io::stdout(), "{text}")?;
    Ok(if report.ok { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
