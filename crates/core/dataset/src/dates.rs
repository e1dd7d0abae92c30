//! The dates that HTTP and S3 state. Mirrors go by them, so **a path's date rises when its bytes
//! change**, whatever times the publisher gave.

use crate::{Datasets, Kind, Modified, Node, Result, Store, Version};
use alloc::vec::Vec;
use futures_util::future::try_join_all;
use selvedge_role::stored;

/// How many folders are compared at once.
const AT_ONCE: usize = 16;

/// The bounds on the dates of a version's files, in seconds since 1970.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dates {
    /// No date is earlier.
    pub floor: i64,
    /// No date is later. It is above every date of an earlier version.
    pub ceiling: i64,
}

impl Dates {
    /// Those of version `number`, after the `last`. The floor stays if each change since that has
    /// a later time of its own, since raising it has mirrors fetch every file again.
    pub(crate) fn next(
        last: Option<Dates>,
        number: u64,
        oldest_change: Option<i64>,
        now: Modified,
    ) -> Dates {
        let ceiling = last.map_or(now.seconds, |it| now.seconds.max(it.ceiling + 1));
        let floor = match last {
            None if number == 1 => 0,
            Some(last) if oldest_change > Some(last.ceiling) => last.floor,
            _ => ceiling,
        };
        Dates { floor, ceiling }
    }
}

impl Version {
    /// The date to state for a file that has this time.
    pub fn date_of(&self, time: Modified) -> Modified {
        let floor = self.dates.map_or(i64::MAX, |it| it.floor);
        Modified { seconds: time.seconds.max(floor).min(self.date().seconds), nanos: 0 }
    }

    /// A date above all those of earlier versions.
    pub fn date(&self) -> Modified {
        let published = Modified::from_ms(self.published_ms).seconds;
        Modified { seconds: self.dates.map_or(published, |it| it.ceiling), nanos: 0 }
    }
}

/// A folder, and the one that an earlier tree has at its path.
type Pair = (Node, Option<Node>);

impl<S: Store> Datasets<S> {
    /// The earliest time of a file under `new` that is not just so under `old`.
    pub(crate) async fn oldest_change(&self, new: Node, old: Node) -> Result<i64> {
        let (mut oldest, mut pairs) = (i64::MAX, Vec::from([(new, Some(old))]));
        while !pairs.is_empty() {
            let batch = pairs.split_off(pairs.len().saturating_sub(AT_ONCE));
            for (time, inner) in try_join_all(batch.into_iter().map(|it| self.compare(it))).await? {
                oldest = oldest.min(time);
                pairs.extend(inner);
            }
        }
        Ok(oldest)
    }

    /// The same for one folder's own files, with the folders in it that differ.
    async fn compare(&self, (new, old): Pair) -> Result<(i64, Vec<Pair>)> {
        let (mut entries, mut former) = (self.entries(new), old.map(|it| self.entries(it)));
        let (mut oldest, mut inner, mut next) = (i64::MAX, Vec::new(), None::<crate::Entry>);
        while let Some(entry) = entries.next().await? {
            let key = entry.key();
            if let Some(former) = &mut former
                && next.as_ref().is_none_or(|it| it.key() < key)
            {
                former.seek(&key);
                next = former.next().await?;
            }
            let before = next.take_if(|it| it.key() == key);
            match (&entry.kind, before.as_ref().map(|it| &it.kind)) {
                (Kind::Folder(new), Some(Kind::Folder(old))) => {
                    inner.extend((new != old).then_some((*new, Some(*old))))
                }
                (Kind::Folder(new), _) => inner.push((*new, None)),
                (Kind::File(_), _) if before.as_ref() != Some(&entry) => {
                    oldest = oldest.min(entry.modified.seconds)
                }
                _ => {}
            }
        }
        Ok((oldest, inner))
    }
}
