//! Runs a recorded core again. Its outputs are checked and dropped, so nothing leaves the process.

use super::file::{self, Reader};
use super::{Call, Start, Went, answers, digest};
use anyhow::{Context, Result, ensure};
use selvedge_peer::{Identity, Input};
use selvedge_role::Registry;
use selvedge_types::net::Card;
use selvedge_types::{Duration, Outputs, Probe, SmolStr, Time};
use serde::Serialize;
use std::path::{Path, PathBuf};

/// All that one process of a peer was given.
pub struct Recording {
    start: Start,
    card: Card,
    reader: Reader,
}

/// What an onlooker is shown of a replay.
pub enum Sight<'a> {
    /// A step begins so long after 1970, perhaps with an input.
    Step(Duration, Option<&'a Input>),
    /// It has ended with these outputs, which have marks.
    Outputs(&'a Outputs),
}

/// How a replay went.
#[derive(Debug, Serialize)]
pub struct Replayed {
    /// How many steps gave the recorded outputs.
    pub steps: u64,
    /// For how long the process had run by then.
    pub seconds: f64,
    /// The next step, if it gave others.
    pub differs_at: Option<String>,
    /// Whether the recording has the process's end. That of one which was killed has not.
    pub has_end: bool,
}

impl Recording {
    /// How its file begins.
    pub const FORMAT: &str = file::FORMAT;

    /// The recordings in a folder, in order. Any other path is taken for one.
    pub fn files(path: &Path) -> Result<Vec<PathBuf>> {
        if !path.is_dir() {
            return Ok(vec![path.into()]);
        }
        let files = path.read_dir()?.map(|entry| Ok(entry?.path()));
        let mut files = files.collect::<Result<Vec<_>>>()?;
        files.retain(|file| file.extension().is_some_and(|it| it == file::EXTENSION));
        files.sort_by_key(|file| (file.as_os_str().len(), file.clone()));
        ensure!(!files.is_empty(), "the folder has no recording");
        Ok(files)
    }

    /// Reads its start.
    pub fn open(path: &Path) -> Result<Recording> {
        let mut reader = Reader::open(path)?;
        let (start, card) = reader.next()?.context("its process ended before it had started")?;
        Ok(Recording { start, card, reader })
    }

    /// Whose it is.
    pub fn identity(&self) -> &Identity {
        &self.start.identity
    }

    /// The build that wrote it.
    pub fn build(&self) -> &SmolStr {
        &self.start.build
    }

    /// How long after 1970 it began.
    pub fn began(&self) -> Duration {
        Duration::from_millis(self.start.now.wall_ms)
    }

    /// Runs it up to the first step whose outputs differ. A step in which the process ended is run
    /// too, so a crash happens again.
    pub fn replay(
        self,
        registry: Registry,
        mut onlooker: Option<&mut dyn FnMut(Sight)>,
    ) -> Result<Replayed> {
        let (began, first) = (self.began(), self.start.now.time);
        let Recording { start, card, mut reader } = self;
        let probe = Probe { marks: onlooker.is_some(), ..Probe::default() };
        let mut show = |sight: Sight| onlooker.as_mut().map(|onlooker| onlooker(sight));
        let mut next = || reader.next::<(Went, Option<Call>)>().map(Option::unzip);
        let answers_of = |went: &Option<Went>| went.as_ref().map(|it| it.answers.clone());
        let (registry, keyring) = answers::tap(registry, card, None);
        let (mut out, mut now, mut returned) = (Outputs::default(), first, Time(0));
        let ((mut went, mut coming), mut last) = (next()?, None);
        show(Sight::Step(began, None));
        let boot = || start.boot(registry, keyring, probe, &mut out);
        let mut peer = answers::repeat(answers_of(&went).unwrap_or_default(), boot);
        let mut steps = 0;
        loop {
            show(Sight::Outputs(&out));
            let is_same = went.as_ref().map(|went| went.digest == digest(&out, returned));
            steps += u64::from(is_same == Some(true));
            let Some(call) = coming.flatten().filter(|_| is_same == Some(true)) else {
                let step = last.map_or("the start".into(), |call: Call| format!("{call:?}"));
                let differs_at = (is_same == Some(false)).then(|| format!("{step:.300}"));
                let (seconds, has_end) = ((now - first).as_secs_f64(), is_same == Some(true));
                return Ok(Replayed { steps, seconds, differs_at, has_end });
            };
            if let Call::Handle(at, _) | Call::Flush(at) = &call {
                now = at.time;
            }
            let input = if let Call::Handle(_, input) = &call { Some(input) } else { None };
            show(Sight::Step(began + (now - first), input));
            ((went, coming), last, out) = (next()?, Some(call.clone()), Outputs::default());
            let answers = answers_of(&went).unwrap_or_default();
            returned = answers::repeat(answers, || call.make(&mut peer, &mut out));
        }
    }
}
