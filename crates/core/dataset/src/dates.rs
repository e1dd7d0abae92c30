//! The dates that HTTP and S3 state. Mirrors go by them, so **a path's date rises when its bytes
//! change**, whatever times the publisher gave.
//!
//! A catalog can't tell whether its last clock was ahead or its present one is behind. So it lowers
//! no dates. A version has a few sets of them, each of which rises from version to version, and a
//! reader's own clock picks the highest that is not in its future.

use crate::{Modified, Version};
use alloc::vec::Vec;
use core::cmp::Reverse;
use selvedge_role::stored;
use selvedge_types::Duration;

/// How many seconds the dates that a catalog goes on from may be ahead of its clock. A reader allows twice that.
const SKEW: i64 = 60;

/// The bounds on the dates of a version's files, in seconds since 1970.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dates {
    /// No date is earlier.
    pub floor: i64,
    /// No date is later. It is above every date of an earlier version.
    pub ceiling: i64,
    /// How far versions that came quicker than seconds have pushed the ceiling past any clock's time.
    #[serde(default)]
    pub counted: i64,
    /// The date of files whose own times are above the ceiling, if none of them has changed since that was it.
    #[serde(default)]
    pub of_later: Option<i64>,
}

/// Lower dates, from the highest, for a reader to whom the first lie in the future.
pub type Fallbacks = [Option<Dates>; 3];

/// What a publisher has found of its files' times, in seconds.
#[derive(Clone, Copy, Default)]
pub(crate) struct Times {
    /// The earliest of a file that differs from the last version's.
    pub oldest_change: Option<i64>,
    /// The latest of such a file, or else of any.
    pub newest: Option<i64>,
}

impl Dates {
    /// One date for all files.
    fn only(date: i64) -> Dates {
        Dates { floor: date, ceiling: date, counted: 0, of_later: None }
    }

    /// The latest time that a clock has put into them.
    fn clocked(self) -> i64 {
        self.ceiling - self.counted
    }

    /// The floor stays if each change has a later time of its own, since raising it has mirrors
    /// fetch every file again.
    fn after(self, times: Times, now: i64) -> Dates {
        let stays = times.oldest_change > Some(self.ceiling);
        let time = times.newest.filter(|_| stays).map_or(now, |it| it.min(now));
        let ceiling = time.max(self.ceiling + 1);
        let floor = if stays { self.floor } else { ceiling };
        let of_later = Some(self.of_later.unwrap_or(self.ceiling))
            .filter(|_| stays && times.newest.is_some_and(|it| it <= ceiling));
        Dates { floor, ceiling, counted: ceiling - time.max(self.clocked()), of_later }
    }

    /// Those of version `number`, after the `last`.
    pub(crate) fn next(
        last: (Option<Dates>, Fallbacks),
        number: u64,
        mut times: Times,
        now: i64,
    ) -> (Option<Dates>, Fallbacks) {
        let mut last = Vec::from_iter([last.0].into_iter().chain(last.1).flatten());
        if number == 1 && last.is_empty() {
            // No mirror has anything yet.
            last.push(Dates { floor: 0, ..Dates::only(-1) });
            times.oldest_change = Some(0);
        }
        let mut all = Vec::from([match last.iter().find(|it| it.clocked() <= now + SKEW) {
            Some(in_use) => in_use.after(times, now),
            // A reader may have been told any date up to now.
            None => Dates::only(now + 1),
        }]);
        // Each also rises by the least step, which no wrong clock touches.
        for other in last.iter().map(|it| it.after(times, i64::MIN)) {
            let covers = |it: &Dates| {
                it.ceiling >= other.ceiling && it.clocked() <= other.clocked() + SKEW / 2
            };
            if all.len() < 4 && !all.iter().any(covers) {
                all.push(other);
            }
        }
        all.sort_by_key(|it| Reverse(it.ceiling));
        (Some(all[0]), [1, 2, 3].map(|at| all.get(at).copied()))
    }
}

impl Version {
    /// The date to state for a file that has this time.
    pub fn date_of(&self, time: Modified) -> Modified {
        let Dates { floor, ceiling, of_later, .. } =
            self.dates.unwrap_or(Dates::only(self.date().seconds));
        let seconds = match time.seconds > ceiling {
            true => of_later.unwrap_or(ceiling),
            false => time.seconds.max(floor),
        };
        Modified { seconds, nanos: 0 }
    }

    /// A date above all those of earlier versions.
    pub fn date(&self) -> Modified {
        let published = Modified::from_ms(self.published_ms).seconds;
        Modified { seconds: self.dates.map_or(published, |it| it.ceiling), nanos: 0 }
    }

    /// It with no date after `now_ms`, and how long to wait before stating any. Dates that must be
    /// lowered get the next second, since the version before may have been stated with this one.
    pub fn as_of(mut self, now_ms: u64, may_wait: bool) -> (Version, Duration) {
        let (mut now, mut wait) = (Modified::from_ms(now_ms).seconds, Duration::ZERO);
        let only = Dates::only(self.date().seconds);
        let all =
            || [self.dates.unwrap_or(only)].into_iter().chain(self.fallbacks.into_iter().flatten());
        // An earlier release's one set may be years ahead, and each request would wait until then.
        let found = all().find(|it| it.clocked() <= now + 2 * SKEW).or(all().skip(1).last());
        if may_wait && found.is_some_and(|it| it.ceiling > now) {
            (now, wait) = (now + 1, Duration::from_millis(1000 - now_ms % 1000));
        }
        self.dates = Some(match found.or(self.dates).unwrap_or(only) {
            dates if dates.ceiling <= now => dates,
            dates => Dates { floor: dates.floor.min(now), ..Dates::only(now) },
        });
        self.fallbacks = Fallbacks::default();
        self.published_ms = self.published_ms.min(now_ms + wait.as_millis() as u64);
        (self, wait)
    }
}
