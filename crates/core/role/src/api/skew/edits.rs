//! Tells an edit from a replacement by whether the method made the new record from the old one.
//!
//! The two can write the same bytes. But a turn is a pure function, so it can be tried again on a
//! state in which one field of the record is slightly different. An edit hands that difference on,
//! and a record that was made afresh does not. Nothing that a trial writes is kept.

use super::trial::{Trial, alter, places};
use super::unknown::first_name;
use super::{Place, refusal};
use crate::api::tree::Node;
use crate::{Error, Result, State};
use alloc::collections::BTreeMap;
use alloc::{string::String, vec::Vec};
use core::cell::{Cell, RefCell};
use selvedge_types::Bytes;

/// The most trials of one turn.
const TRIALS: usize = 32;

/// How many more entries a trial may read than twice the turn's. An altered link may close a loop.
const SPARE_READS: u64 = 1024;

/// A key, and how often the run had overwritten it before.
type WriteId = (Bytes, usize);

/// What one run of a turn has written over values that have unknown fields.
#[derive(Default)]
pub(crate) struct Edits {
    writes: RefCell<BTreeMap<Bytes, Vec<Write>>>,
    doubts: RefCell<Vec<Doubt>>,
    /// The writes that are not to be taken, with the name of an unknown field.
    refused: BTreeMap<WriteId, String>,
    reads: Cell<u64>,
    /// It is set in a trial.
    most_reads: Option<u64>,
}

/// A value before and after, as this build writes it.
struct Write {
    old: String,
    new: String,
}

/// A record, or a list of them, that has been given unknown fields.
struct Doubt {
    write: WriteId,
    path: u64,
    unknown: String,
    /// The trials that could still settle it.
    trials: Vec<Trial>,
    /// Whether it is refused unless a trial shows an edit. Otherwise it looks untouched.
    is_suspect: bool,
    /// For a list, how many of its elements look new, by their contents.
    newcomers: BTreeMap<u64, usize>,
}

impl Edits {
    pub(crate) fn count_read(&self) -> Result {
        self.reads.set(self.reads.get() + 1);
        match self.most_reads.is_some_and(|most| self.reads.get() > most) {
            true => Err(Error::Crashed("this trial of the turn has read too much".into())),
            false => Ok(()),
        }
    }

    /// Notes that `new` takes the place of `old`, which has unknown fields.
    pub(super) fn note_write(&self, key: &[u8], old: &Node, new: &Node) -> Result<WriteId> {
        let (mut writes, key) = (self.writes.borrow_mut(), Bytes::copy_from_slice(key));
        let writes = writes.entry(key.clone()).or_default();
        let id = (key, writes.len());
        writes.push(Write { old: old.text.into(), new: new.text.into() });
        self.refused.get(&id).map_or(Ok(id), |unknown| Err(refusal(unknown)))
    }

    /// Notes which records of that write have got those fields.
    pub(super) fn note_heirs(&self, write: &WriteId, old: &Node, new: &Node, place: Place) {
        let old = places(old);
        for (path, new) in places(new) {
            let Some((old, unknown)) = old.get(&path).zip(first_name(new)) else { continue };
            let mut newcomers = BTreeMap::new();
            let (trials, is_suspect) = if new.is_array() {
                let plain = new.parts.iter().filter(|it| !it.is_edited());
                plain.for_each(|it| *newcomers.entry(it.digest()).or_default() += 1);
                let heir = new.parts.iter().find(|it| it.is_edited());
                (heir.map(|it| Trial::all_of(it, it)).unwrap_or_default(), false)
            } else if new.added.is_empty() || path == 0 && place == Place::Role {
                continue;
            } else {
                (Trial::all_of(old, new), old.digest() != new.digest())
            };
            let (write, unknown) = (write.clone(), unknown.into());
            let doubt = Doubt { write, path, unknown, trials, is_suspect, newcomers };
            self.doubts.borrow_mut().push(doubt);
        }
    }

    /// Gives what to take the turn again with, if a write of this run must be refused. `run` takes
    /// the turn with some entries of `state` replaced.
    pub(crate) fn judge(
        &self,
        state: &State,
        run: impl Fn(&Edits, Vec<(Bytes, Bytes)>),
    ) -> Option<Edits> {
        let mut doubts = self.doubts.take();
        for _ in 0..TRIALS {
            let open = doubts.iter().filter(|it| !it.trials.is_empty());
            let Some(first) = open.min_by_key(|it| !it.is_suspect) else { break };
            let trial = first.trials[0].id;
            let (mut tried, rest): (Vec<_>, _) =
                doubts.into_iter().partition(|it| it.trials.iter().any(|it| it.id == trial));
            let most_reads = Some(2 * self.reads.get() + SPARE_READS);
            let other = Edits { most_reads, ..Edits::default() };
            run(&other, altered(state, &tried, trial));
            doubts = rest;
            for doubts_of_write in tried.chunk_by_mut(|a, b| a.write == b.write) {
                self.compare(&other, doubts_of_write, trial);
            }
            tried.iter_mut().for_each(|doubt| doubt.trials.retain(|it| it.id != trial));
            doubts.extend(tried);
        }
        let suspects = doubts.into_iter().filter(|it| it.is_suspect);
        let refused: BTreeMap<_, _> = suspects.map(|it| (it.write, it.unknown)).collect();
        (!refused.is_empty()).then(|| Edits { refused, ..Edits::default() })
    }

    /// Learns what `other`, which is a trial, shows of the records of one write.
    fn compare(&self, other: &Edits, doubts: &mut [Doubt], trial: u64) -> Option<()> {
        let ((key, count), real, other) =
            (&doubts[0].write, self.writes.borrow(), other.writes.borrow());
        let (real, other) = (real.get(key)?.get(*count)?, other.get(key)?.get(*count)?);
        let texts = [&real.old, &real.new, &other.old, &other.new];
        let values: Vec<_> =
            texts.iter().map(|it| Node::parse(it.as_bytes())).collect::<Option<_>>()?;
        let values: Vec<_> = values.iter().map(places).collect();
        for doubt in doubts {
            let found = values.iter().filter_map(|places| places.get(&doubt.path).copied());
            if let Ok(versions) = found.collect::<Vec<_>>().try_into() {
                doubt.weigh(versions, trial);
            }
        }
        Some(())
    }
}

impl Doubt {
    /// Takes the record before and after the turn, and before and after its trial.
    fn weigh(&mut self, [old, new, other_old, other_new]: [&Node; 4], trial: u64) {
        if old.digest() == other_old.digest() {
            return;
        }
        if new.is_array() {
            // An element that comes out unaltered was made by the method, however old it looks.
            let mut made = BTreeMap::<u64, i64>::new();
            for (list, sign) in [(other_new, 1), (other_old, -1)] {
                list.parts.iter().for_each(|it| *made.entry(it.digest()).or_default() += sign);
            }
            let known = |digest| self.newcomers.get(&digest).map_or(0, |it| *it as i64);
            let mut elements = new.parts.iter().map(Node::digest);
            self.is_suspect = elements.any(|it| made.get(&it).is_some_and(|n| *n > known(it)));
            return self.trials.clear();
        }
        let Some(Trial { field, .. }) = self.trials.iter().find(|it| it.id == trial) else {
            return;
        };
        let versions = [old, new, other_old, other_new].map(Node::by_name);
        let digests = |name: &str| versions.each_ref().map(|it| it.get(name).map(|it| it.digest()));
        // A trial that trials out a change has taken another branch.
        let mut fields = new.parts.iter().chain(&old.parts).map(|it| digests(it.name));
        let is_same_branch = fields.all(|[a, b, c, d]| a == b || c != d);
        let [before, after, other_before, other_after] = digests(field);
        // So may one that does something else to the field, as far as that can be seen.
        let numbers = versions.each_ref().map(|it| it.get(&**field)?.text.parse::<i128>().ok());
        let is_same_change = match numbers {
            [Some(a), Some(b), Some(c), Some(d)] => b.wrapping_sub(a) == d.wrapping_sub(c),
            _ => before != after || other_before == other_after,
        };
        if is_same_branch {
            self.is_suspect = after == other_after || !is_same_change;
            self.trials.retain(|_| self.is_suspect);
        }
    }
}

/// The stored values that have these records, each with the field of `trial` altered.
fn altered(state: &State, doubts: &[Doubt], trial: u64) -> Vec<(Bytes, Bytes)> {
    let mut trials = BTreeMap::<&Bytes, Vec<_>>::new();
    for doubt in doubts {
        let fields = doubt.trials.iter().filter(|it| it.id == trial);
        trials.entry(&doubt.write.0).or_default().extend(fields.map(|it| (doubt.path, it)));
    }
    let entries = trials.into_iter().filter_map(|(key, trials)| {
        Some((key.clone(), alter(state.get(&key[..])?, &trials)?.into()))
    });
    entries.collect()
}
