//! One run of a mirror, from its first slice to its commit.
//!
//! **A tree is committed only once a whole pass has found the origin equal to it.** Each file was then
//! as the tree has it both before that pass began and when the pass came to it. So the origin had
//! that tree when the pass began, unless a file came and went between two looks.

use crate::fetch::Ban;
use crate::{Fault, Plan, Slice, Sliced, Trail};
use alloc::{boxed::Box, format, string::String, vec::Vec};
use percent_encoding::percent_decode_str;
use selvedge_dataset::catalog::{Commit, Draft};
use selvedge_dataset::{Error, Node};
use selvedge_role::stored;
use selvedge_types::{Duration, Hash};

/// After so many passes in a row that found changes, the origin is reported as restless.
const PASSES: u32 = 8;

/// A job that has stored twice its tree ends then, or sooner if that is more than this.
const WASTED_BYTES: u64 = 1 << 30;

/// How long a [fresh](crate::Validator::is_fresh) file takes to be so no longer.
pub(crate) const SETTLING: Duration = Duration::from_secs(2);

/// How far a run has come.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// How many passes over the origin have ended.
    pub passes: u32,
    /// How many files the present one has compared.
    pub compared: u64,
    /// How many all have fetched.
    pub fetched: u64,
    /// The size of what they have stored.
    pub stored_bytes: u64,
}

#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug)]
pub(crate) struct Job {
    pub draft: Draft,
    /// The latest version's tree when it began.
    base: Option<Node>,
    root: Option<Node>,
    /// The tree again, unless the present pass has changed any bytes. And how far that has come.
    before: Option<Node>,
    after: String,
    changed: Option<String>,
    has_fresh: bool,
    oldest: Option<i64>,
    pub progress: Progress,
    /// How much of its stored bytes the slice that is under way has reported.
    #[serde(default)]
    reported: u64,
    /// About how much room its chunks take, those of files that it has replaced included.
    #[serde(default)]
    new_bytes: u64,
    #[serde(default)]
    trails: Vec<Trail>,
    /// The chunks for which its last commit was refused, and whether its tree still has their files.
    #[serde(default)]
    holes: Vec<Hash>,
    #[serde(default)]
    has_holes: bool,
}

/// What follows a slice.
pub(crate) enum Next {
    Slice(Duration),
    /// The same, after a fault. It says whether the pass has got further all the same.
    Retry(Fault, bool),
    Commit(Box<Commit>),
    /// The work is of no use.
    GiveUp(Fault, Ruin),
}

/// Why a job's work is of no use.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ruin {
    /// Its draft or its pin has ended, so another may succeed at once.
    Passing,
    /// Its tree lacks a chunk.
    Hole,
    /// Another would be refused too, until something changes.
    Refused,
}

impl Ruin {
    pub fn of(error: &Error) -> Option<Ruin> {
        match error {
            _ if error.is_takedown() => Some(Ruin::Refused),
            _ if error.is_hole() => Some(Ruin::Hole),
            _ => error.needs_new_draft().then_some(Ruin::Passing),
        }
    }
}

impl Job {
    /// With `is_afresh` it takes nothing over from the `base`.
    pub fn new(draft: Draft, base: Option<Node>, is_afresh: bool) -> Job {
        let root = base.filter(|_| !is_afresh);
        let (after, changed, has_fresh, oldest, progress, reported, new_bytes, trails) =
            Default::default();
        Job {
            draft,
            base,
            root,
            before: root,
            after,
            changed,
            has_fresh,
            oldest,
            progress,
            reported,
            new_bytes,
            trails,
            holes: Vec::new(),
            has_holes: false,
        }
    }

    /// Whether to give it up would waste what it has fetched.
    pub fn has_work(&self) -> bool {
        self.root.is_some() && self.root != self.base
    }

    /// Whether the origin has changed in so many passes that another is no progress.
    pub fn is_restless(&self) -> bool {
        self.progress.passes >= PASSES
    }

    /// Has the files with these holes fetched again, and says so, unless that has just been tried.
    pub fn mend(&mut self, holes: Vec<Hash>) -> bool {
        self.has_holes = !holes.is_empty() && holes != self.holes;
        self.holes = holes;
        self.has_holes
    }

    /// Where its pass is, for people.
    pub fn place(&self) -> String {
        match self.after.as_str() {
            "" => "at its start".into(),
            after => format!("after {after:.300}"),
        }
    }

    pub fn slice(&self, plan: &Plan, epoch: u64, may_shrink: bool, banned: &[Ban]) -> Slice {
        let (source, after) = (plan.source.clone(), self.after.clone());
        Slice {
            source,
            pin: self.draft.pin,
            root: self.root,
            after,
            is_only_pass: plan.allows_drift,
            epoch,
            quota: self.draft.quota,
            may_shrink,
            trails: self.trails.clone(),
            holes: if self.has_holes { self.holes.clone() } else { Vec::new() },
            banned: banned.into(),
        }
    }

    /// Counts what the present slice has stored so far. Gives the wait until the next poll, unless it has ended.
    pub fn count(&mut self, sliced: &Sliced) -> Option<Duration> {
        sliced.trails.iter().for_each(|it| it.clone().join(&mut self.trails));
        // A new owner's count begins again.
        self.progress.stored_bytes += sliced.stored_bytes.saturating_sub(self.reported);
        self.reported = if sliced.pause_ms.is_some() { sliced.stored_bytes } else { 0 };
        sliced.pause_ms.map(Duration::from_millis)
    }

    pub fn take(&mut self, plan: &Plan, mut sliced: Sliced, may_shrink: bool) -> Next {
        self.progress.compared += sliced.compared;
        self.progress.fetched += sliced.fetched;
        self.new_bytes += sliced.new_bytes;
        self.before = sliced.root.filter(|_| self.before == self.root && sliced.changed.is_none());
        self.changed = sliced.changed.take().or(self.changed.take());
        self.root = sliced.root;
        self.has_fresh |= sliced.has_fresh;
        self.oldest = self.oldest.into_iter().chain(sliced.oldest).min();
        self.after = sliced.after.clone().unwrap_or_default();
        self.has_holes &= sliced.fault.is_some();
        // After a fault the origin may no longer resume.
        let is_ahead =
            |it: &Trail| percent_decode_str(&it.path).gt(percent_decode_str(&self.after));
        self.trails.retain(|it| sliced.goes_on() && is_ahead(it));
        let quota = self.draft.quota;
        let next = match sliced.fault {
            Some(fault) if let Some(ruin) = sliced.ruin => Next::GiveUp(fault, ruin),
            Some(fault) => Next::Retry(fault, sliced.compared > 0),
            None if sliced.after.is_some() => Next::Slice(Duration::ZERO),
            None => self.end_pass(plan, may_shrink),
        };
        // Half is for the tree, and half for files that have changed, or that it has twice.
        if !matches!(next, Next::Slice(_) | Next::Retry(..))
            || quota == 0
            || self.new_bytes / 2 <= quota
        {
            return next;
        }
        let why = match next {
            Next::Retry(fault, _) => fault.cause,
            _ if self.progress.passes > 1 => self.unrest(),
            _ => "raise the quota".into(),
        };
        let cause = format!("the run has stored over twice the quota of {quota} bytes; {why}");
        Next::GiveUp(Fault::new(cause), Ruin::Refused)
    }

    pub fn begin_pass(&mut self) {
        (self.before, self.after, self.progress.compared) = (self.root, String::new(), 0);
    }

    fn unrest(&self) -> String {
        format!(
            "the origin has not stood still for one pass in {}, and last changed {}; to take each file \
             as it comes, add the mirror with --allow-drift",
            self.progress.passes,
            self.changed.as_deref().unwrap_or_default()
        )
    }

    fn end_pass(&mut self, plan: &Plan, may_shrink: bool) -> Next {
        let is_steady = self.before == self.root;
        let has_fresh = core::mem::take(&mut self.has_fresh);
        self.progress.passes += 1;
        self.begin_pass();
        if !is_steady && !plan.allows_drift {
            // Nothing that it has replaced is freed while its draft is open.
            let tree = self.root.map_or(0, |it| it.totals.bytes);
            let is_large = self.progress.passes > 1 && self.new_bytes > WASTED_BYTES;
            return if self.new_bytes / 2 > tree && (is_large || self.is_restless()) {
                Next::GiveUp(Fault::new(self.unrest()), Ruin::Refused)
            } else if self.is_restless() {
                Next::Retry(Fault::new(self.unrest()), false)
            } else {
                Next::Slice(SETTLING * has_fresh.into())
            };
        }
        let Some(root) = self.root.filter(|it| it.totals.files > 0) else {
            return Next::GiveUp(Fault::new("the origin lists no file"), Ruin::Refused);
        };
        Next::Commit(Box::new(Commit {
            added: self.progress.stored_bytes,
            keep: plan.keep,
            max_shrink_percent: (!may_shrink).then_some(plan.max_shrink_percent),
            oldest_change: Some(self.oldest.unwrap_or(i64::MAX)),
            ..Commit::of(self.draft.clone(), root)
        }))
    }
}
