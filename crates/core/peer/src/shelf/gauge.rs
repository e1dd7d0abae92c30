//! Measures the disk, and says how it is doing.

use alloc::string::ToString;
use selvedge_types::disk::{
    Area, DiskDone, DiskError, DiskHealth, DiskOp, DiskReply, DiskState, DiskTag,
};
use selvedge_types::{Cx, Duration, Time};

/// How often a disk is measured.
const SURVEY_EVERY: Duration = Duration::from_secs(4);

/// No journal's operation has this tag.
pub const SURVEY: DiskTag = DiskTag { area: Area::Roles, id: u64::MAX };

#[derive(Default)]
pub struct Gauge {
    pub health: DiskHealth,
    /// Why the last write of the views journal failed. The peer keeps this up to date.
    pub views_failure: Option<DiskError>,
    survey_failure: Option<DiskError>,
    /// `NEVER` while one runs.
    survey_at: Time,
}

impl Gauge {
    pub fn deadline(&self) -> Time {
        self.survey_at
    }

    pub fn survey_if_due(&mut self, cx: &mut Cx) {
        if cx.now >= self.survey_at {
            self.survey_at = Time::NEVER;
            cx.disk(SURVEY, DiskOp::Survey);
        }
    }

    pub fn on_surveyed(&mut self, cx: &mut Cx, done: DiskDone) {
        self.survey_at = cx.now + SURVEY_EVERY;
        if let Ok(DiskReply::Space { free, total }) = done.result {
            (self.health.free, self.health.total) = (free, total);
        }
        self.survey_failure = done.result.err();
    }

    /// Takes why the last writes of the role journal and of chunks failed, if they did.
    pub fn judge(&mut self, cx: &mut Cx, failures: [Option<&DiskError>; 2]) {
        let own = [self.views_failure.as_ref(), self.survey_failure.as_ref()];
        let worst =
            failures.into_iter().chain(own).flatten().max_by_key(|it| **it != DiskError::Full);
        let state = match worst {
            None => DiskState::Sound,
            Some(DiskError::Full) => DiskState::Full,
            Some(error) => DiskState::Failing(error.to_string()),
        };
        if (state == DiskState::Sound) != (self.health.state == DiskState::Sound) {
            self.health.since = cx.now;
        }
        self.health.state = state;
    }
}
