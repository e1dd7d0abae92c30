//! Sends the core's events to the log and the record file.

use crate::records::{Happened, Recorder};
use anyhow::Result;
use selvedge_types::{Event, Severity};
use selvedge_view::{Cause, State, View};
use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

/// How often readiness is looked for, until it is recorded.
const READY_CHECK: Duration = Duration::from_millis(100);
const WAN_BYTES_CHECK: Duration = Duration::from_secs(1);
/// Less than this is not worth a record, so that an idle peer seldom writes one.
const WAN_BYTES_STEP: u64 = 4096;
const FRAMES_STEP: u64 = 64;

pub struct Logbook {
    recorder: Option<Recorder>,
    opened: Instant,
    next_check: Instant,
    was_ready: bool,
    wan_bytes: u64,
    frames: u64,
}

impl Logbook {
    pub fn open(record: Option<&Path>) -> Result<Logbook> {
        let recorder = record.map(Recorder::open).transpose()?;
        let opened = Instant::now();
        let mut logbook = Logbook {
            recorder,
            opened,
            next_check: opened,
            was_ready: false,
            wan_bytes: 0,
            frames: 0,
        };
        logbook.record(Happened::Started);
        Ok(logbook)
    }

    pub fn event(&mut self, event: Event) {
        match &event {
            Event::ViewAdopted { version, digest } => {
                tracing::info!(%version, ?digest, "adopted a view");
            }
            Event::Activated { role, generation } => {
                tracing::debug!(%role, %generation, "activated")
            }
            Event::Deactivated { role, generation } => {
                tracing::debug!(%role, %generation, "deactivated");
            }
            Event::Note(Severity::Info, text) => tracing::info!("{text}"),
            Event::Note(Severity::Warning, text) => tracing::warn!("{text}"),
            Event::Stopped => tracing::info!("stopped in order"),
            _ => {}
        }
        if let Some(what) = Happened::of(event) {
            self.record(what);
        }
    }

    /// Says in what state a view left the members that it changed.
    pub fn describe(&mut self, view: &View) {
        if let (1, false, Some((_, sole))) =
            (view.roster_len(), self.was_ready, view.members().next())
        {
            self.record(Happened::SolePeer(sole.name.to_string()));
        }
        let mut changed = BTreeMap::<_, usize>::new();
        let peers = view.changed_members().unwrap_or_default();
        for member in peers.iter().filter_map(|&peer| view.member(peer)) {
            let state = match member.state {
                State::Up if member.stalled => "unable to write",
                State::Up if member.settled => "up",
                State::Up => "unsettled",
                State::Down(Cause::Stopped) => "stopped",
                State::Down(Cause::Refused) => "refusing",
                State::Down(Cause::SiteSilent) => "in a silent site",
                State::Down(Cause::Unacknowledged) => "unreachable",
                State::Down(Cause::Revoked) => "revoked",
                State::Down(Cause::EmptyFolder) => "on an empty folder",
                State::Down(_) => "silent",
                State::Removed => "removed",
            };
            *changed.entry(state).or_default() += 1;
        }
        if !changed.is_empty() {
            tracing::info!(version = %view.version(), ?changed, "peers changed");
        }
    }

    pub fn record(&mut self, what: Happened) {
        if let Some(recorder) = &mut self.recorder {
            recorder.add(what);
        }
    }

    pub fn record_wan_bytes(&mut self, bytes: u64) {
        if std::mem::replace(&mut self.wan_bytes, bytes) != bytes {
            self.record(Happened::WanBytes(bytes));
        }
    }

    /// Records what no event announces, if it is time to look.
    pub fn check(&mut self, is_ready: impl FnOnce() -> bool, wan_bytes: u64, frames: u64) {
        if self.recorder.is_none() || Instant::now() < self.next_check {
            return;
        }
        if !self.was_ready && is_ready() {
            self.was_ready = true;
            self.record(Happened::Ready);
        }
        if wan_bytes >= self.wan_bytes + WAN_BYTES_STEP {
            self.record_wan_bytes(wan_bytes);
        }
        if frames >= self.frames + FRAMES_STEP {
            let before = std::mem::replace(&mut self.frames, frames);
            self.record(Happened::Frames(frames - before));
        }
        self.next_check =
            Instant::now() + if self.was_ready { WAN_BYTES_CHECK } else { READY_CHECK };
    }

    /// Counters wait for the next round, but readiness is worth waking for. That is done ever less
    /// often, since thousands of peers that wake to look would slow each other's start.
    pub fn deadline(&self) -> Option<Instant> {
        let delay = || ((self.next_check - self.opened) / 8).min(WAN_BYTES_CHECK);
        (self.recorder.is_some() && !self.was_ready).then(|| self.next_check + delay())
    }

    pub fn flush(&mut self) {
        if let Some(recorder) = &mut self.recorder {
            recorder.flush();
        }
    }
}
