//! Replays recorded peers.

use super::begins;
use crate::Program;
use crate::cli::Output;
use anyhow::{Context, Result};
use selvedge_live::{Recording, Replayed, Sight};
use selvedge_sim::{Filter, LiveLog};
use serde::Serialize;
use serde_json::json;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

/// Begins their trace. The next line lists the recordings, which have the details, and the main
/// events follow.
const TRACE: &str = "selvedge-trace-of-recordings 1\n";

#[derive(Serialize)]
pub struct Process {
    file: String,
    #[serde(flatten)]
    replayed: Replayed,
}

impl Process {
    pub fn is_same(&self) -> bool {
        self.replayed.differs_at.is_none()
    }

    pub fn text(&self) -> String {
        let Replayed { steps, seconds, differs_at, has_end } = &self.replayed;
        let end = match differs_at {
            Some(step) => format!("; the next differs: {step}"),
            None if *has_end => String::new(),
            None => "; the process was then killed, or went on unrecorded".into(),
        };
        format!("{}: {steps} steps in {seconds:.3} s gave the same outputs{end}\n", self.file)
    }
}

/// The recordings that `path` stands for, if it is one, a folder or their trace.
pub fn recordings(path: &Path) -> Result<Option<Vec<PathBuf>>> {
    // A pipe can be read only once.
    let begins = |format| anyhow::Ok(path.is_file() && begins(path, format)?);
    if begins(TRACE)? {
        let list = BufReader::new(File::open(path)?).lines().nth(1).transpose()?;
        return serde_json::from_str(&list.unwrap_or_default())
            .context("it is cut short or damaged");
    }
    (path.is_dir() || begins(Recording::FORMAT)?).then(|| Recording::files(path)).transpose()
}

/// Says whether every process did the same again.
pub fn replay(
    files: &[PathBuf],
    trace: Option<&Path>,
    program: &Program,
    output: Output,
) -> Result<bool> {
    let begin = |path: &Path| {
        let files: Vec<_> = files.iter().map(std::path::absolute).collect::<Result<_, _>>()?;
        let file = File::create_new(path).with_context(|| format!("can't make {}", path.display()));
        let mut trace = BufWriter::new(file?);
        writeln!(trace, "{TRACE}{}", serde_json::to_string(&files)?)?;
        anyhow::Ok(trace)
    };
    let mut trace = trace.map(begin).transpose()?;
    let (processes, log) = run(files, program, trace.as_ref().map(|_| Filter::default()))?;
    log.zip(trace.as_mut()).map(|(log, trace)| log.write(trace)).transpose()?;
    let is_same = processes.iter().all(Process::is_same);
    let report = json!({ "ok": is_same, "processes": processes });
    output.print(&report, || processes.iter().map(Process::text).collect())?;
    Ok(is_same)
}

/// Replays each file, with a log if there is a `filter`. Its times count from the first start.
pub fn run(
    files: &[PathBuf],
    program: &Program,
    filter: Option<Filter>,
) -> Result<(Vec<Process>, Option<LiveLog>)> {
    let name = |file: &Path| file.file_name().unwrap_or_default().display().to_string();
    let open = |file: &PathBuf| Recording::open(file).with_context(|| name(file));
    let (mut peers, mut starts, mut other_build) = (Vec::new(), Vec::new(), None);
    let ours = selvedge_live::build();
    for file in files {
        let recording = open(file)?;
        peers.push((recording.identity().name.clone(), recording.identity().address));
        starts.push(recording.began());
        other_build = other_build.or(Some(recording.build().clone()).filter(|it| *it != ours));
    }
    if let Some(theirs) = other_build {
        let theirs = theirs.escape_debug();
        eprintln!(
            "warning: build {theirs} was recorded, and this is {ours}; the replay may differ"
        );
    }
    let first = starts.into_iter().min().unwrap_or_default();
    let mut log = filter.map(|filter| LiveLog::new(filter, peers.iter().cloned()));
    let mut processes = Vec::new();
    for (file, (_, address)) in files.iter().zip(peers) {
        let mut onlooker = log.as_mut().map(|log| {
            move |sight: Sight| match sight {
                Sight::Step(at, input) => log.step(address, at.saturating_sub(first), input),
                Sight::Outputs(out) => log.outputs(out),
            }
        });
        let onlooker = onlooker.as_mut().map(|it| it as &mut dyn FnMut(Sight));
        let replayed = open(file)?.replay(program.registry().clone(), onlooker);
        processes
            .push(Process { file: name(file), replayed: replayed.with_context(|| name(file))? });
    }
    Ok((processes, log))
}
