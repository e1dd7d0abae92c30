//! A file of what a peer did and when, from which a test run's checkers work.

use anyhow::{Context, Result};
use selvedge_types::{Event, Generation, Hash, RoleId, ViewVersion};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{ErrorKind, Read, Seek, SeekFrom, Write};
use std::path::Path;
use std::time::SystemTime;

/// One line of the file, in JSON.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// Microseconds since 1970 on the machine's clock, which the fault switch does not move.
    pub at_us: u64,
    /// What happened.
    pub what: Happened,
}

/// What a record can say.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Happened {
    /// The process runs, and takes signals.
    Started,
    /// The peer serves, for the first time since it started.
    Ready,
    /// See [`Event::ViewAdopted`].
    ViewAdopted { version: ViewVersion, digest: Hash },
    /// See [`Event::Activated`].
    Activated { role: RoleId, generation: Generation },
    /// See [`Event::Deactivated`].
    Deactivated { role: RoleId, generation: Generation },
    /// The bytes received from other sites since the start. Written about once a second, and
    /// whenever the faults are read.
    WanBytes(u64),
    /// The fault switch cut the power, and the unsynced bytes are gone.
    PoweredOff,
    /// See [`Event::Stopped`].
    Stopped,
    /// See [`Event::Fatal`].
    Fatal(String),
    /// The frames received since the last such record. Written about once a second.
    Frames(u64),
    /// The peer does not serve yet, and its view lists only the peer of this name.
    SolePeer(String),
}

impl Happened {
    pub(crate) fn of(event: Event) -> Option<Happened> {
        Some(match event {
            Event::ViewAdopted { version, digest } => Happened::ViewAdopted { version, digest },
            Event::Activated { role, generation } => Happened::Activated { role, generation },
            Event::Deactivated { role, generation } => Happened::Deactivated { role, generation },
            Event::Stopped => Happened::Stopped,
            Event::Fatal(cause) => Happened::Fatal(cause),
            _ => return None,
        })
    }

    /// The core's event, if this is one.
    pub fn event(&self) -> Option<Event> {
        Some(match self.clone() {
            Happened::ViewAdopted { version, digest } => Event::ViewAdopted { version, digest },
            Happened::Activated { role, generation } => Event::Activated { role, generation },
            Happened::Deactivated { role, generation } => Event::Deactivated { role, generation },
            Happened::Stopped => Event::Stopped,
            Happened::Fatal(cause) => Event::Fatal(cause),
            _ => return None,
        })
    }
}

/// Reads the whole records from `offset` on, and moves it past them. A missing file has none.
pub fn read_records(path: impl AsRef<Path>, offset: &mut u64) -> Result<Vec<Record>> {
    let path = path.as_ref();
    let mut read = || -> Result<Vec<Record>> {
        let mut file = match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            result => result?,
        };
        let mut bytes = Vec::new();
        file.seek(SeekFrom::Start(*offset))?;
        file.read_to_end(&mut bytes)?;
        bytes.truncate(bytes.iter().rposition(|&byte| byte == b'\n').map_or(0, |end| end + 1));
        *offset += bytes.len() as u64;
        // A kill can tear a line. The next start ends it, and it is skipped here.
        let lines = bytes.split(|&byte| byte == b'\n');
        Ok(lines.filter_map(|line| serde_json::from_slice(line).ok()).collect())
    };
    read().with_context(|| format!("can't read records from {}", path.display()))
}

/// Appends records with one write for each batch of inputs.
pub(crate) struct Recorder {
    file: File,
    lines: Vec<u8>,
}

impl Recorder {
    pub fn open(path: &Path) -> Result<Recorder> {
        let file = File::options().create(true).append(true).open(path);
        let file = file.with_context(|| format!("can't record to {}", path.display()))?;
        let lines = if file.metadata()?.len() > 0 { b"\n".into() } else { Vec::new() };
        Ok(Recorder { file, lines })
    }

    pub fn add(&mut self, what: Happened) {
        let at_us = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        serde_json::to_writer(&mut self.lines, &Record { at_us, what }).expect("records are JSON");
        self.lines.push(b'\n');
    }

    pub fn flush(&mut self) {
        if let Err(error) = self.file.write_all(&std::mem::take(&mut self.lines)) {
            tracing::warn!(%error, "can't write the record file");
        }
    }
}
