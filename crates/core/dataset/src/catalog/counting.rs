//! Keeps what datasets are recorded to use equal to the size of their distinct chunks.
//!
//! A commit or a retirement only guesses, and an audit then counts. No quota rests on a guess.

use super::records::{DATASETS, Record, UNCOUNTED, VERSIONS};
use super::{Catalog, Commit, Version};
use crate::Node;
use crate::audit::CORRECTIONS;
use crate::scope::{Count, Scope};
use alloc::{format, string::String, vec::Vec};
use core::ops::Bound;
use selvedge_role::{Context, Result};
use selvedge_types::Duration;

/// A count takes work for all that is kept. So it waits until one part in so many of the versions and of
/// the bytes has changed, unless there are few bytes, or else for this long.
const SHARE: u64 = 32;
const LITTLE: u64 = 8 << 20;
const LATEST: Duration = Duration::from_secs(600);

fn timer_of(name: &str) -> String {
    format!("count-{name}")
}

/// The most that a dataset can use once it has the tree under `root` too, which an audit has counted.
pub(super) fn most_after(
    cx: &Context,
    scope: &Scope,
    count: &Count,
    root: Node,
) -> Result<Option<u64>> {
    let more = match count.witnessed.and_then(|it| it.beside) {
        Some(number) if VERSIONS.contains(cx, &(scope.name.clone(), number)) => count.used,
        Some(_) => count.used.max(root.totals.stored),
        None => count.used,
    };
    Ok(DATASETS.get(cx, &scope.name)?.and_then(|it| it.most).map(|it| it.saturating_add(more)))
}

/// The most that a commit's tree adds. A figure holds only while what it was counted against is kept.
pub(super) fn most_added(
    cx: &Context,
    commit: &Commit,
    scope: &Scope,
    count: &Count,
) -> Result<u64> {
    let is_kept = |number| VERSIONS.contains(cx, &(scope.name.clone(), number));
    let by_publisher =
        commit.draft.base.is_none_or(|it| is_kept(it.number)).then_some(commit.added);
    let versions = DATASETS.get(cx, &scope.name)?.map_or(0, |it| it.versions);
    let holds = count.witnessed.and_then(|it| it.beside).is_none_or(is_kept)
        && (count.versions == 0 || versions == count.versions + outside(cx, scope)?.len() as u64);
    let figures = by_publisher.into_iter().chain(holds.then_some(count.added));
    Ok(figures.min().unwrap_or(commit.root.totals.stored))
}

/// What a count says of the versions that are kept now.
pub(super) enum Used {
    Exactly(u64),
    AtMost(u64),
}

/// The kept versions that `scope` leaves out.
fn outside(cx: &Context, Scope { name, after, last, tagged, .. }: &Scope) -> Result<Vec<Version>> {
    let between = |first, last| VERSIONS.range(cx, (name.clone(), first)..=(name.clone(), last));
    let others = between(0, *after).chain(between(last + 1, u64::MAX)).map(|it| Ok(it?.1.version));
    others
        .filter(|it: &Result<Version>| !it.as_ref().is_ok_and(|it| tagged.contains(&it.number)))
        .collect()
}

impl Catalog {
    /// Notes a change of about so many `bytes`, and has the dataset counted again in time.
    pub(super) fn doubt_count(&self, cx: &mut Context, name: &str, it: &mut Record, bytes: u64) {
        it.drift = (it.drift.0.saturating_add(1), it.drift.1.saturating_add(bytes));
        let [changes, bytes] = [it.drift.0, it.drift.1].map(|it| it.saturating_mul(SHARE));
        if changes >= it.versions && bytes.saturating_add(LITTLE) >= it.used {
            self.count_soon(cx, name);
        } else if cx.timer(&timer_of(name)).is_none() {
            let count = Catalog::at(cx.name()).count_when_due(name.into());
            cx.set_timer(&timer_of(name), LATEST, count);
        }
    }

    pub(super) fn count_soon(&self, cx: &mut Context, name: &str) {
        cx.cancel_timer(&timer_of(name));
        UNCOUNTED.insert(cx, &name.into(), &());
        self.go_on(cx, Duration::ZERO);
    }

    /// Records what a commit's audit has counted. Its tree has become the version `new`.
    pub(super) fn take_commits_count(
        &mut self,
        cx: &mut Context,
        scope: &Scope,
        count: &Count,
        new: u64,
        most: Option<u64>,
    ) -> Result<Used> {
        let mut record = DATASETS.get(cx, &scope.name)?.unwrap_or_default();
        record.most = most;
        DATASETS.insert(cx, &scope.name, &record);
        let has_passed_some = count.witnessed.is_some_and(|it| it.beside.is_some());
        match has_passed_some
            || scope.after == scope.last && scope.tagged.is_empty() && record.versions > 1
        {
            true => Ok(Used::AtMost(most.unwrap_or(u64::MAX))),
            false => self.take_count(cx, scope, count, Some(new)),
        }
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
        if holds && count.corrections.len() < CORRECTIONS {
            let later = others.iter().map(|it| it.number);
            let uncounted = later.chain(new.filter(|_| newest.is_none())).min();
            record.guessed_from = uncounted.zip(record.guessed_from).map(|(a, b)| a.max(b));
        }
        if holds && others.is_empty() {
            (record.most, record.drift) = (Some(count.used), (0, 0));
            record.spilt *= u64::from(count.corrections.len() == CORRECTIONS);
        } else if new.is_none() && UNCOUNTED.remove(cx, name) {
            // Otherwise a dataset that changes faster than it is counted would be counted for ever.
            record.drift = (0, 0);
            self.doubt_count(cx, name, &mut record, 0);
        }
        DATASETS.insert(cx, name, &record);
        if !holds || !others.is_empty() {
            let sizes = others.iter().map(|it| it.root.totals.stored);
            return Ok(Used::AtMost(sizes.fold(count.used, u64::saturating_add)));
        } else if record.used == count.used && count.corrections.len() < CORRECTIONS {
            UNCOUNTED.remove(cx, name);
            cx.cancel_timer(&timer_of(name));
        }
        Ok(Used::Exactly(count.used))
    }
}
