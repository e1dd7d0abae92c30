//! What the catalog knows of a dataset's mirror.
//!
//! **Once an order of a mirror has been taken, no run from before it changes the dataset.**

use super::records::{DATASETS, Record, VERSIONS};
use super::{Commit, Settings, Version, check_home};
use crate::error::FENCED;
use alloc::{string::String, vec::Vec};
use selvedge_role::{Caller, Context, Error, Result, ensure, stored};

const KIND: &str = "dataset-mirror";

/// How many of an earlier release's versions one turn marks as partial, from the newest.
const MARKED: usize = 4096;

/// What a mirror tells its catalog.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mirroring {
    /// It begins, or goes on by other rules.
    Add(Settings),
    /// It has ended.
    Remove,
    /// An earlier release began it, whose settings waited for a commit. It keeps generation 0.
    Inherited {
        /// Those that no commit has brought.
        pending: Settings,
        /// Whether it fetches on a miss.
        is_partial: bool,
    },
    /// An earlier release has ended it.
    Ended,
}

/// Gives the generation that the mirror's commits must have from now on.
pub(super) fn take(cx: &mut Context, name: String, order: Mirroring) -> Result<u64> {
    check_home(cx, &name)?;
    if !matches!(cx.caller(), Caller::Role(it) if it.kind() == KIND && it.name() == name) {
        return Err(Error::Forbidden("only a dataset's mirror says so".into()));
    }
    let mut record = DATASETS.get(cx, &name)?.unwrap_or_default();
    match order {
        Mirroring::Add(settings) => record.apply(cx, settings),
        // Whoever uses the name next has not asked for that.
        Mirroring::Remove => record.is_public &= record.versions > 0,
        Mirroring::Inherited { .. } if record.generation > 0 => return Ok(record.generation),
        Mirroring::Ended if !record.is_mirrored || record.has_heard_of_mirror() => {
            return Ok(record.generation);
        }
        Mirroring::Ended => {}
        Mirroring::Inherited { pending, is_partial } => {
            let Settings { is_public, quota } = record.stated;
            record.is_public |= record.was_public && is_public.is_none();
            // An order to open it may be older than one that has closed it.
            let holds = |&opens: &bool| is_public.is_none() && (!opens || record.last == 0);
            let is_public = pending.is_public.filter(holds);
            record.apply(cx, Settings { is_public, quota: quota.or(pending.quota) });
            if is_partial {
                mark_partial(cx, &name)?;
            }
        }
    }
    record.generation += u64::from(!matches!(order, Mirroring::Inherited { .. }));
    record.has_mirror = !matches!(order, Mirroring::Remove | Mirroring::Ended);
    (record.was_public, record.stated) = (false, Settings::default());
    record.revise(cx, None)?;
    DATASETS.insert(cx, &name, &record);
    Ok(record.generation)
}

fn mark_partial(cx: &mut Context, name: &str) -> Result {
    let kept = VERSIONS.range_rev(cx, (name.into(), 0)..=(name.into(), u64::MAX)).take(MARKED);
    for (key, mut held) in kept.collect::<Result<Vec<_>>>()? {
        held.version.is_partial = true;
        VERSIONS.insert(cx, &key, &held);
    }
    Ok(())
}

impl Record {
    pub fn has_heard_of_mirror(&self) -> bool {
        self.has_mirror || self.generation > 0
    }

    pub fn check_generation(&self, commit: &Commit) -> Result {
        ensure!(!commit.is_mirrored || commit.generation == self.generation, "{FENCED}");
        Ok(())
    }
}

impl Version {
    /// Whether a mirror has made it.
    pub fn is_of_a_mirror(&self) -> bool {
        let kind = self.publisher.as_ref().and_then(|it| it.name().strip_prefix("role:"));
        kind.and_then(|it| it.split_once('/')).is_some_and(|it| it.0 == KIND)
    }

    /// Whether a miss has made it, so that the next miss's takes its place.
    pub(super) fn is_of_a_miss(&self) -> bool {
        self.is_partial && self.is_of_a_mirror()
    }
}
