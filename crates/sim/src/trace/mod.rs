//! The canonical trace of a run.
//!
//! A trace is text. Its first line names the format and its second is the [`Header`]. Each later
//! line has a time in nanoseconds, a name and a description, with tabs between. Every step of
//! every process goes into a digest, written ten times a simulated second, so the file stays
//! small while any difference between two runs shows in it. The steps themselves can be had
//! again, since the header is enough to replay the run.

mod compare;
mod describe;
mod handoff;
mod log;
mod recorder;
mod role_log;
mod timeline;

pub(crate) use compare::Comparison;
pub(crate) use describe::Names;
pub(crate) use handoff::handoff;
pub use log::{Detail, Filter};
pub(crate) use log::{Log, seconds};
pub(crate) use recorder::Recorder;
pub use role_log::with_role_log;
pub use timeline::timeline;

use crate::Error;
use crate::world::{MILLISECOND, Nanos, Site};
use log::Line;
use serde::{Deserialize, Serialize};
use std::io::{self, BufRead, Read, Write};
use std::sync::LazyLock;

const FORMAT: &str = "selvedge-trace 1";
/// The text of a whole trace's last line.
const END: &str = "end";
const DIGEST_EVERY: Nanos = 100 * MILLISECOND;
const LONGEST_HEADER: u64 = 16 << 20;

/// Everything needed to run a trace's simulation again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// The [`build`] that wrote it.
    pub build: String,
    /// The run's seed.
    pub seed: u64,
    /// The planted bug that was on.
    pub bug: Option<String>,
    /// Whether the trace has a line for each step.
    pub steps: bool,
    /// The scenario, as TOML.
    pub scenario: String,
}

impl Header {
    /// Reads the start of a trace.
    pub fn read(trace: &mut dyn BufRead) -> Result<Header, Error> {
        let mut lines = trace.take(LONGEST_HEADER).lines();
        if !lines.next().is_some_and(|line| line.is_ok_and(|line| line == FORMAT)) {
            return Err(Error::Trace(format!("it does not begin with {FORMAT:?}")));
        }
        let header = lines.next().transpose()?.unwrap_or_default();
        serde_json::from_str(&header).map_err(|error| Error::Trace(error.to_string()))
    }
}

/// Names this build: its version, and a hash of the program, which covers the user's roles too.
pub fn build() -> &'static str {
    static BUILD: LazyLock<String> = LazyLock::new(|| {
        let program = std::env::current_exe().and_then(std::fs::read);
        let hash = program.map_or("unknown".into(), |bytes| blake3::hash(&bytes).to_string());
        format!("{}+{hash:.16}", env!("CARGO_PKG_VERSION"))
    });
    &BUILD
}

/// Merges the sites' records in an order that does not depend on threads.
pub(crate) struct Trace<'a> {
    hasher: blake3::Hasher,
    file: Option<&'a mut dyn Write>,
    log: Option<Log<'a>>,
    next_digest: Nanos,
    lines: Vec<Line>,
    /// The first failure to write. The run ends when it sees one.
    pub error: Option<io::Error>,
}

impl<'a> Trace<'a> {
    pub fn new(file: Option<(&'a mut dyn Write, Header)>, log: Option<Log<'a>>) -> Trace<'a> {
        let (file, header) = file.unzip();
        let hasher = blake3::Hasher::new();
        let mut trace = Trace { hasher, file, log, next_digest: 0, lines: Vec::new(), error: None };
        if let Some(header) = header {
            let header = serde_json::to_string(&header).expect("a header is plain data");
            trace.write(&format!("{FORMAT}\n{header}\n"));
        }
        trace
    }

    fn write(&mut self, text: &str) {
        if let (Some(file), None) = (&mut self.file, &self.error) {
            self.error = file.write_all(text.as_bytes()).err();
        }
    }

    /// Adds a line to the trace alone.
    pub fn record(&mut self, at: Nanos, name: &str, text: &str) {
        let line = format!("{at}\t{name}\t{}\n", text.replace(char::is_control, " "));
        self.hasher.update(line.as_bytes());
        self.write(&line);
    }

    /// Adds one of the simulator's own lines to the trace and the log.
    pub fn announce(&mut self, at: Nanos, text: String) {
        self.record(at, "-", &text);
        self.tell(at, text);
    }

    /// Adds one of the simulator's own lines to the log alone.
    pub fn tell(&mut self, at: Nanos, text: String) {
        if self.log.is_some() {
            self.lines.push(Line { at, node: None, text, request: None });
        }
    }

    /// Takes what the sites have recorded up to `now`.
    pub fn collect(&mut self, now: Nanos, sites: &mut [Box<Site>], names: &Names) {
        if self.file.is_some() {
            let steps = sites.iter_mut().filter_map(|site| site.local.recorder.steps.as_mut());
            let mut steps: Vec<_> = steps.flat_map(|steps| steps.drain(..)).collect();
            steps.sort_by_key(|step| step.at);
            for step in steps {
                let (name, handler) = (names.of(step.node), &step.handler);
                self.write(&format!("{}\t{name}\tstep {:016x} {handler}\n", step.at, step.digest));
            }
        }
        if let Some(log) = &mut self.log {
            sites.iter_mut().for_each(|site| self.lines.append(&mut site.local.recorder.lines));
            self.lines.sort_by_key(|line| line.at);
            for line in self.lines.drain(..) {
                let name = line.node.map_or("-", |node| names.of(node));
                self.error = self.error.take().or(log.write(&line, name).err());
            }
        }
        if now >= self.next_digest {
            self.next_digest = (now / DIGEST_EVERY + 1) * DIGEST_EVERY;
            self.record_digest(now, sites);
        }
    }

    fn record_digest(&mut self, now: Nanos, sites: &[Box<Site>]) {
        let fold = |all, site: &Site| {
            xxhash_rust::xxh3::xxh3_64_with_seed(&site.local.recorder.digest().to_le_bytes(), all)
        };
        self.record(
            now,
            "-",
            &format!("digest {:016x}", sites.iter().map(Box::as_ref).fold(0, fold)),
        );
    }

    /// Returns the hash of the trace, without its header and its steps.
    pub fn finish(
        mut self,
        now: Nanos,
        sites: &mut [Box<Site>],
        names: &Names,
    ) -> io::Result<String> {
        self.next_digest = 0;
        self.collect(now, sites, names);
        self.record(now, "-", END);
        self.error.map_or(Ok(()), Err)?;
        self.file.map_or(Ok(()), |file| file.flush())?;
        self.log.map_or(Ok(()), |mut log| log.flush())?;
        Ok(self.hasher.finalize().to_string())
    }
}
