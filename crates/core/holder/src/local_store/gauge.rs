//! Measures the disk, and says how it is doing.

use super::budget::Budget;
use alloc::{format, string::ToString};
use selvedge_store::Journal;
use selvedge_types::disk::{
    Area, DiskDone, DiskError, DiskHealth, DiskOp, DiskReply, DiskState, DiskTag,
};
use selvedge_types::{Cx, Duration, Time};

/// How often a disk is measured while it is sound, and while it is not.
const SURVEY_EVERY: Duration = Duration::from_secs(4);
const UNSOUND_SURVEY_EVERY: Duration = Duration::from_millis(500);
/// It is measured up to this much sooner if the peer is awake anyway.
const SURVEY_EARLY: Duration = Duration::from_millis(200);

/// A full disk is sound again once it has a second margin free, or has had the first for this long.
const STEADY_FOR: Duration = Duration::from_secs(5);

/// No journal's operation has this tag.
pub const SURVEY: DiskTag = DiskTag { area: Area::Roles, id: u64::MAX };

/// What the stores have done to the disk since the process began.
#[derive(Clone, Copy, Default)]
pub struct Traffic {
    pub journal_bytes: u64,
    pub chunk_bytes: u64,
    pub removed_segments: u64,
    /// Whether a checkpoint is between its start and the removal of what it replaces.
    pub is_compacting: bool,
}

/// How things stood when a survey began.
#[derive(Clone, Copy, Default)]
struct Baseline {
    traffic: Traffic,
    journal_size: u64,
}

#[derive(Default)]
pub struct Gauge {
    pub health: DiskHealth,
    pub budget: Budget,
    /// Why the last write of the views journal failed. The peer keeps this up to date.
    pub views_failure: Option<DiskError>,
    /// Since when role records have had no room, with no checkpoint about to make some.
    pub exhausted_since: Option<Time>,
    /// Whether chunks have come up to the reserve.
    pub is_short: bool,
    /// Whether their index has come up to its budget.
    pub lacks_memory: bool,
    /// Whether a survey has ended since the figures that are costly to make were last made.
    pub is_fresh: bool,
    /// Since when there has been room for the largest chunk.
    roomy_since: Option<Time>,
    survey_failure: Option<DiskError>,
    running: Option<Baseline>,
    /// The last survey that succeeded, and the free space that it found.
    surveyed: Option<(Baseline, u64)>,
    surveyed_at: Option<Time>,
}

impl Gauge {
    pub fn deadline(&self) -> Time {
        let is_sound = self.health.state == DiskState::Sound;
        let every = if is_sound { SURVEY_EVERY } else { UNSOUND_SURVEY_EVERY };
        match self.running {
            Some(_) => Time::NEVER,
            None => self.surveyed_at.map_or(Time(0), |at| at + every),
        }
    }

    /// Whether a survey is under way.
    pub fn is_surveying(&self) -> bool {
        self.running.is_some()
    }

    /// Whether any survey has ended.
    pub fn has_surveyed(&self) -> bool {
        self.surveyed_at.is_some()
    }

    pub fn on_surveyed(&mut self, cx: &mut Cx, done: DiskDone) {
        let baseline = self.running.take().expect("a survey was running");
        (self.surveyed_at, self.is_fresh) = (Some(cx.now), true);
        if let Ok(DiskReply::Space { free, total, lacks_files }) = done.result {
            self.budget.lacks_files = lacks_files;
            (self.surveyed, self.health.total) = (Some((baseline, free)), total);
            self.budget.rewritten.take_if(|_| !baseline.traffic.is_compacting);
        }
        self.survey_failure = done.result.err();
    }

    /// Brings the budget up to date, and starts a survey if the last is old or much has changed.
    pub fn reckon(&mut self, cx: &mut Cx, journal: &Journal, traffic: Traffic) {
        let mut is_due = cx.now + SURVEY_EARLY >= self.deadline();
        if let Some((Baseline { traffic: then, journal_size }, free)) = self.surveyed {
            let chunks = traffic.chunk_bytes - then.chunk_bytes;
            let written = chunks + traffic.journal_bytes - then.journal_bytes;
            self.health.free = free.saturating_sub(written);
            // Some file systems give no size.
            if self.health.total > 0 {
                self.budget.total = self.health.total;
                self.health.free = self.budget.usable(self.health.free);
                self.budget.free = self.health.free.saturating_sub(journal.pending_disk_bytes());
                self.budget.for_roles = (free + journal_size).saturating_sub(chunks);
                // Its room to shrink in lies beyond its size.
                if self.budget.is_exceeded {
                    self.health.free = 0;
                }
            }
            let has_freed = traffic.removed_segments != then.removed_segments
                || self.budget.rewritten.is_some() && !traffic.is_compacting;
            // Others may be filling the same disk as fast.
            let has_filled = written > free / 16 && self.health.total > 0;
            is_due |= (has_freed || has_filled) && self.survey_failure.is_none();
        }
        if is_due && self.running.is_none() {
            self.running = Some(Baseline { traffic, journal_size: journal.disk_bytes() });
            cx.disk(SURVEY, DiskOp::Survey);
        }
        let budget = &self.budget;
        let is_roomy = budget.free >= budget.reserve() + budget.margin();
        self.roomy_since = is_roomy.then(|| self.roomy_since.unwrap_or(cx.now));
        let is_steady = self.roomy_since.is_some_and(|since| cx.now >= since + STEADY_FOR);
        let margins = if self.is_short && !is_steady { 2 } else { 1 };
        self.health.reserve = budget.reserve() + margins * budget.margin();
        let is_early = cx.bug("size-full-early") && budget.free < budget.total / 3;
        self.is_short = budget.free < self.health.reserve || is_early;
        let is_exhausted = budget.is_exhausted() && budget.rewritten.is_none();
        self.exhausted_since = is_exhausted.then(|| self.exhausted_since.unwrap_or(cx.now));
    }

    /// Takes why the role journal, the chunk store and the probes are failing, if they are.
    pub fn judge(&mut self, cx: &mut Cx, failures: [Option<&DiskError>; 3]) {
        let own = [self.views_failure.as_ref(), self.survey_failure.as_ref()];
        let failures = failures.into_iter().chain(own).flatten();
        let state = match failures.max_by_key(|it| **it != DiskError::Full) {
            None if !self.is_short && !self.lacks_memory => DiskState::Sound,
            None | Some(DiskError::Full) => DiskState::Full,
            Some(error) => DiskState::Failing(error.to_string()),
        };
        if (state == DiskState::Sound) != (self.health.state == DiskState::Sound) {
            self.health.since = cx.now;
            if self.budget.lacks_files {
                cx.warn("the disk makes no more files, and so takes no more chunks; free some space or inodes, or lower a pool's minfreespace".into());
            } else if self.is_short {
                cx.mark("disk-down-to-reserve");
                let free = self.health.free >> 20;
                cx.warn(format!("the disk is full but for {free} MiB, and takes no more chunks"));
            } else if self.lacks_memory {
                cx.warn("the index of chunks fills its memory, so the peer is full; delete some chunks, add peers, or raise its --memory-mib".into());
            }
        }
        self.health.state = state;
    }
}
