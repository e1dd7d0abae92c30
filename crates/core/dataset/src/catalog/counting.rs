//! Keeps what datasets are recorded to use equal to the size of their distinct chunks.
//!
//! A commit or a retirement only guesses, and an audit then counts. No quota rests on a guess.

use super::records::{DATASETS, UNCOUNTED, VERSIONS};
use super::{Catalog, Version};
use crate::audit::{CORRECTIONS, Count, Scope};
use alloc::{string::String, vec::Vec};
use core::ops::Bound;
use selvedge_role::{Context, Result};
use selvedge_types::Duration;

/// What a count says of the versions that are kept now.
pub(super) enum Used {
    Exactly(u64),
    AtMost(u64),
}

/// The kept versions that `scope` leaves out.
fn outside(cx: &Context, Scope { name, after, last, .. }: &Scope) -> Result<Vec<Version>> {
    let between = |first, last| VERSIONS.range(cx, (name.clone(), first)..=(name.clone(), last));
    between(0, *after).chain(between(last + 1, u64::MAX)).map(|it| Ok(it?.1.version)).collect()
}

impl Catalog {
    /// Has the dataset counted again.
    pub(super) fn doubt_count(&self, cx: &mut Context, name: &str) {
        UNCOUNTED.insert(cx, &name.into(), &());
        self.go_on(cx, Duration::ZERO);
    }

    pub(super) fn has_uncounted(&self, cx: &Context) -> bool {
        self.pin.is_some() && !self.is_recounted || UNCOUNTED.iter(cx).next().is_some()
    }

    pub(super) fn next_uncounted(&mut self, cx: &mut Context) -> Result<Option<String>> {
        // They take turns, since a dataset that keeps changing may stay uncounted.
        let later = (Bound::Excluded(self.counted.clone()), Bound::Unbounded);
        let next = match self.is_recounted {
            true => UNCOUNTED.range(cx, later).next().transpose()?.map(|it| it.0),
            false => DATASETS.range(cx, later).next().transpose()?.map(|it| it.0),
        };
        self.is_recounted |= next.is_none();
        let next = next.or(UNCOUNTED.iter(cx).next().transpose()?.map(|it| it.0));
        self.counted = next.clone().unwrap_or_default();
        next.iter().for_each(|name| UNCOUNTED.insert(cx, name, &()));
        Ok(next)
    }

    /// Records as much of an audit's count as still holds. Its new tree has become the version `new`.
    pub(super) fn take_count(
        &mut self,
        cx: &mut Context,
        scope: &Scope,
        count: &Count,
        new: Option<u64>,
    ) -> Result<Used> {
        let (name, mut others) = (&scope.name, outside(cx, scope)?);
        let mut record = DATASETS.get(cx, name)?.unwrap_or_default();
        // What a version adds depends only on those before it.
        let holds = record.versions == count.versions + others.len() as u64
            && others.iter().all(|it| it.number > scope.last);
        others.retain(|it| Some(it.number) != new);
        let newest = new.filter(|_| others.is_empty()).map(|number| (number, count.added));
        for (number, added) in count.corrections.iter().copied().chain(newest).filter(|_| holds) {
            let key = (name.clone(), number);
            let Some(mut held) = VERSIONS.get(cx, &key)? else { continue };
            self.recount(&mut record, core::mem::replace(&mut held.version.added, added), added);
            VERSIONS.insert(cx, &key, &held);
        }
        DATASETS.insert(cx, name, &record);
        if !holds || !others.is_empty() {
            let sizes = others.iter().map(|it| it.root.totals.stored);
            return Ok(Used::AtMost(sizes.fold(count.used, u64::saturating_add)));
        } else if record.used == count.used && count.corrections.len() < CORRECTIONS {
            UNCOUNTED.remove(cx, name);
        }
        Ok(Used::Exactly(count.used))
    }
}
