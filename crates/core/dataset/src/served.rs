//! The public versions that a gateway has served, so that it can go on while it is cut off.
//!
//! **A version stands only if the catalog's latest word on it was that it is kept and public, and the
//! catalog has not been silent since while most of the fabric was in reach, nor the gateway stood still.**

use crate::catalog::catalog_of;
use crate::{Catalog, Dataset, Result};
use alloc::collections::BTreeMap;
use alloc::{string::String, vec::Vec};
use selvedge_role::Call;

/// The one that was read longest ago gives way.
const MOST: usize = 1024;

type Key = (String, u64);

/// Tells a question from those that were sent before and after it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Sent(u64);

struct Known {
    dataset: Dataset,
    read: Sent,
    stands: bool,
}

/// What the catalogs have last said of some numbered versions.
#[derive(Default)]
pub struct Served {
    known: BTreeMap<Key, Known>,
    last: Sent,
    /// No answer to a question up to this one counts, since a later answer may have overtaken it.
    doubted: Sent,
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
    pub fn send(&mut self) -> Sent {
        self.last.0 += 1;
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
        self.known.insert(key, Known { dataset: dataset.clone(), read, stands: true });
        if self.known.len() > MOST {
            let oldest = self.known.values().map(|it| it.read).min();
            self.known.retain(|_, it| Some(it.read) != oldest);
        }
    }

    /// The questions that keep it all up to date.
    pub fn renewals(&mut self) -> Vec<Renewal> {
        let (mut each, sent) = (BTreeMap::<_, Vec<_>>::new(), self.send());
        self.known
            .keys()
            .for_each(|it| each.entry(catalog_of(&it.0)).or_default().push(it.clone()));
        Vec::from_iter(each.into_values().map(|keys| Renewal(keys, sent)))
    }

    /// Takes the end of such a question, and whether most of the fabric is in reach by now.
    pub fn renew(
        &mut self,
        Renewal(keys, sent): Renewal,
        answer: Result<Vec<bool>>,
        is_linked: bool,
    ) {
        let is_fresh = sent > self.doubted;
        for (at, key) in keys.iter().enumerate() {
            match (answer.as_ref().map(|it| it.get(at)), self.known.get_mut(key)) {
                (Ok(Some(true)), Some(known)) => known.stands |= is_fresh,
                (Ok(_), Some(_)) => (_, self.doubted) = (self.known.remove(key), self.last),
                (Err(_), Some(known)) => known.stands &= !is_linked,
                (_, None) => {}
            }
        }
    }

    /// Takes word that the gateway has stood still, and so may have missed any change.
    pub fn doubt_all(&mut self) {
        self.known.values_mut().for_each(|it| it.stands = false);
        self.doubted = self.last;
    }

    /// The version, if it may be served with no word from its catalog.
    pub fn standing(&self, name: &str, number: u64) -> Option<Dataset> {
        self.known.get(&(name.into(), number)).filter(|it| it.stands).map(|it| it.dataset.clone())
    }
}
