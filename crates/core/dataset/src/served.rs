//! The public versions that a gateway has served, so that it can go on while it is cut off.
//!
//! **A version stands only if the catalog's latest word on it was that it is kept and public, on a
//! question that was sent at most [`WINDOW`] before the gateway found its majority gone.**

use crate::catalog::catalog_of;
use crate::{Catalog, Dataset, Result};
use alloc::collections::BTreeMap;
use alloc::{string::String, vec::Vec};
use selvedge_role::Call;
use selvedge_types::{Duration, Time};

/// The one that was read longest ago gives way.
const MOST: usize = 1024;

const WINDOW: Duration = Duration::from_secs(4);

/// The gateway is cut off once it has had no majority for so long. A peer that was only paused has
/// one again before that.
const CUT_OFF: Duration = Duration::from_secs(2);

type Key = (String, u64);

/// Tells a question from those that were sent before and after it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Sent(u64, Time);

struct Known {
    dataset: Dataset,
    read: Sent,
    /// When the last question was sent that confirmed it, unless that is in doubt.
    confirmed: Option<Time>,
}

/// What the catalogs have last said of some numbered versions.
#[derive(Default)]
pub struct Served {
    known: BTreeMap<Key, Known>,
    last: Sent,
    /// No answer to a question up to this one counts, since a later answer may have overtaken it.
    doubted: Sent,
    /// When the gateway first found that it had no majority. The cut came no later.
    lost: Option<Time>,
}

/// A question to one catalog about all that is known of its datasets.
pub struct Renewal(Vec<Key>, Sent);

impl Renewal {
    /// What to ask.
    pub fn call(&self) -> Call<Vec<bool>> {
        Catalog::of(&self.0[0].0).are_public(self.0.clone())
    }
}

impl Served {
    /// Call it before a question is sent.
    pub fn send(&mut self, now: Time) -> Sent {
        self.last = Sent(self.last.0 + 1, now);
        self.last
    }

    /// Takes the catalog's answer about a version, or the latest.
    pub fn note(
        &mut self,
        sent: Sent,
        (name, number): (&str, Option<u64>),
        answer: &Result<Option<Dataset>>,
    ) {
        let of_dataset = || (String::from(name), 0)..=(String::from(name), u64::MAX);
        let ended = match (answer, number) {
            (Ok(Some(it)), _) if it.is_public => return self.add(sent, it),
            (Ok(Some(_)), _) => of_dataset(),
            (Err(error), None) if error.is_not_kept() => of_dataset(),
            (Err(error), Some(number)) if error.is_not_kept() => {
                (name.into(), number)..=(name.into(), number)
            }
            _ => return,
        };
        if self.known.extract_if(ended, |_, _| true).count() > 0 {
            self.doubted = self.last;
        }
    }

    fn add(&mut self, read: Sent, dataset: &Dataset) {
        if read <= self.doubted {
            return;
        }
        let key = (dataset.name.clone(), dataset.version.number);
        self.known.insert(key, Known { dataset: dataset.clone(), read, confirmed: Some(read.1) });
        if self.known.len() > MOST {
            let oldest = self.known.values().map(|it| it.read).min();
            self.known.retain(|_, it| Some(it.read) != oldest);
        }
    }

    /// Takes word of whether most of the fabric is in reach, and gives the questions that keep it all up to date.
    pub fn look(&mut self, now: Time, has_majority: bool) -> Vec<Renewal> {
        self.lost = (!has_majority).then(|| self.lost.unwrap_or(now));
        if !has_majority {
            return Vec::new();
        }
        let (mut each, sent) = (BTreeMap::<_, Vec<_>>::new(), self.send(now));
        self.known
            .keys()
            .for_each(|it| each.entry(catalog_of(&it.0)).or_default().push(it.clone()));
        Vec::from_iter(each.into_values().map(|keys| Renewal(keys, sent)))
    }

    /// Takes the end of such a question.
    pub fn renew(&mut self, Renewal(keys, sent): Renewal, answer: Result<Vec<bool>>) {
        let confirmed = (sent > self.doubted).then_some(sent.1);
        for (key, is_public) in keys.iter().zip(answer.unwrap_or_default()) {
            match self.known.get_mut(key) {
                Some(known) if is_public => known.confirmed = known.confirmed.max(confirmed),
                Some(_) => (_, self.doubted) = (self.known.remove(key), self.last),
                None => {}
            }
        }
    }

    /// Takes word that the gateway has stood still, and so may have missed any change.
    pub fn doubt_all(&mut self) {
        self.known.values_mut().for_each(|it| it.confirmed = None);
        self.doubted = self.last;
    }

    /// The version, if it may be served with no word from its catalog.
    pub fn standing(&self, now: Time, name: &str, number: u64) -> Option<Dataset> {
        let lost = self.lost.filter(|&it| now >= it + CUT_OFF)?;
        let known = self.known.get(&(name.into(), number))?;
        known.confirmed.filter(|&it| it + WINDOW >= lost).map(|_| known.dataset.clone())
    }
}
