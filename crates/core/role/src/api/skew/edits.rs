//! Tells an edit from a replacement by whether the method made the new record from the old one.
//!
//! The two can write the same bytes. But a turn is a pure function, so it can be tried again on a
//! state in which one field of the record is slightly different. An edit hands that difference on,
//! and a record that was made afresh does not. Nothing that a trial writes is kept.

use super::moves::Gone;
use super::trial::{Trial, alter, places, variants_in};
use super::twins::{self, Twin};
use super::unknown::first_name;
use super::{Place, refusal, shares};
use crate::api::fingerprint::mix;
use crate::api::tree::{Node, hash};
use crate::{Error, Result, State, limits};
use alloc::collections::BTreeMap;
use alloc::{string::String, string::ToString, vec, vec::Vec};
use core::cell::{Cell, LazyCell, RefCell};
use selvedge_types::Bytes;

/// The most alterations that are tried for one turn. A turn that needs more is refused.
const TRIALS: usize = 160;

/// How many more entries a trial may read than twice the turn's. An altered link may close a loop.
const SPARE_READS: u64 = 1024;

/// The most bytes of one value that all the runs which tell its twins apart may write.
const TWIN_BYTES: usize = 2 * limits::VALUE_BYTES;

/// A key, and how often the run had overwritten it before.
type WriteId = (Bytes, usize);

/// Takes the turn with these entries of the state replaced, and keeps nothing but the `Edits`.
type Run<'r> = &'r dyn Fn(&Edits, Vec<(Bytes, Bytes)>);

/// What a turn is tried with.
pub(crate) struct Lab<'l> {
    pub state: &'l State,
    pub run: Run<'l>,
    /// Whether one more run may begin. Once it says no, it always does.
    pub may_try: &'l dyn Fn() -> bool,
}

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
    /// Those of an enum that a trial has altered beyond what can be read.
    variants: RefCell<Option<Vec<String>>>,
}

/// A value before and after, as this build writes it.
struct Write {
    old: String,
    new: String,
}

/// A record, or a list of them, that has been given unknown fields or has been removed with them.
struct Doubt {
    write: WriteId,
    path: u64,
    unknown: String,
    /// The trials that could still settle it.
    trials: Vec<Trial>,
    /// Whether it is refused unless a trial shows an edit. Otherwise it looks untouched.
    is_suspect: bool,
    /// For a list, how many of its elements look new, by their contents.
    newcomers: Option<BTreeMap<u64, usize>>,
    /// The one record of that list that this is about, if any.
    twin: Option<Twin>,
    /// Whether that record is gone, and must not prove to be the source of a new one.
    is_gone: bool,
    /// A hash of its unknown fields.
    owed: u64,
    /// It differs for two records of a trial if one must not be taken for the other.
    rank: usize,
}

impl Edits {
    pub(crate) fn count_read(&self) -> Result {
        self.reads.set(self.reads.get() + 1);
        match self.most_reads.is_some_and(|most| self.reads.get() > most) {
            true => Err(Error::Crashed("this trial of the turn has read too much".into())),
            false => Ok(()),
        }
    }

    /// Notes why a stored value can't be read.
    pub(crate) fn note_unreadable(&self, why: &str) {
        if self.most_reads.is_some() && self.variants.borrow().is_none() {
            self.variants.replace(variants_in(why));
        }
    }

    /// Notes that these records have left the value under `key`, while new ones of their types were
    /// written, which have the hash `successors`. That counts as one more write.
    pub(super) fn note_gone(&self, key: &[u8], records: Vec<Gone>, successors: u64) -> Result {
        let write = self.note_write(key, "", &successors.to_string())?;
        self.doubts.borrow_mut().extend(records.into_iter().map(|gone| Doubt {
            trials: gone.trials,
            twin: Some(Twin { path: 0, stored: gone.stored }),
            is_gone: true,
            ..Doubt::new(&write, 0, &gone.unknown)
        }));
        Ok(())
    }

    /// Notes that `new` takes the place of `old`, which has unknown fields.
    pub(super) fn note_write(&self, key: &[u8], old: &str, new: &str) -> Result<WriteId> {
        let (mut writes, key) = (self.writes.borrow_mut(), Bytes::copy_from_slice(key));
        let writes = writes.entry(key.clone()).or_default();
        let id = (key, writes.len());
        writes.push(Write { old: old.into(), new: new.into() });
        self.refused.get(&id).map_or(Ok(id), |unknown| Err(refusal(unknown)))
    }

    /// Notes which records of that write have got those fields.
    pub(super) fn note_heirs(&self, write: &WriteId, old: &Node, new: &Node, place: Place) {
        let (old, size, mut twins) = (places(old), new.text.len(), Vec::new());
        for (path, new) in places(new) {
            let Some(old) = old.get(&path) else { continue };
            let in_list = || first_name(old).filter(|_| old.is_array() && new.is_array());
            let Some(unknown) = first_name(new).or_else(in_list) else { continue };
            let doubt = |trials, is_suspect, owed| Doubt {
                trials,
                is_suspect,
                owed,
                ..Doubt::new(write, path, unknown)
            };
            let mut newcomers = BTreeMap::new();
            let (trials, is_suspect) = if new.is_array() {
                for (twin, record) in twins::find(old, new, path) {
                    let doubt = doubt(Vec::new(), true, twin.stored);
                    twins.push((Doubt { twin: Some(twin), ..doubt }, record));
                }
                let (heirs, plain): (Vec<_>, _) =
                    new.members().into_iter().partition(|it| it.is_edited());
                plain.iter().for_each(|it| *newcomers.entry(it.digest()).or_default() += 1);
                let mut trials = heirs.first().map(|it| Trial::all_of(it, it)).unwrap_or_default();
                // The method may look for the one that it removes, so that is spared too.
                let lost = heirs.first().and_then(|it| Some((it, shares::lost(old, new)?)));
                // Other parts of a tuple may be edited freely.
                let is_suspect = lost.as_ref().is_some_and(|(heir, lost)| {
                    let mut alike = old
                        .members()
                        .into_iter()
                        .filter(|it| it.is_edited() || it.shape() == heir.shape());
                    alike.any(|it| lost.contains(&it.stored_digest()))
                });
                trials.extend(
                    lost.into_iter().flat_map(|it| Trial::all_sparing(it.0, u64::MAX, it.1)),
                );
                (trials, is_suspect)
            } else if new.added.is_empty() || path == 0 && place == Place::Role {
                continue;
            } else {
                (Trial::all_of(old, new), old.digest() != new.digest())
            };
            let newcomers = new.is_array().then_some(newcomers);
            let mut owed = 0;
            new.each(&mut |record| {
                let add =
                    |all, &(name, value): &(&str, &str)| mix(mix(all, hash(name)), hash(value));
                owed = record.added.iter().fold(owed, add);
            });
            let mut doubts = self.doubts.borrow_mut();
            doubts.push(Doubt { newcomers, ..doubt(trials, is_suspect, owed) });
            if let Some(element) =
                in_list().and_then(|_| old.members().into_iter().find(|it| it.is_edited()))
            {
                for (run, spared) in (0..).zip(shares::spared(old, new, size)) {
                    let doubt = doubt(Trial::all_sparing(element, run, spared), false, owed);
                    doubts.push(Doubt { newcomers: Some(shares::surplus(new, old)), ..doubt });
                }
            }
        }
        let runs = 2 * twins.len().next_power_of_two().ilog2() as usize;
        for (mut doubt, record) in twins {
            if runs * size <= TWIN_BYTES {
                doubt.trials = Trial::all_of(record, record);
            }
            self.doubts.borrow_mut().push(doubt);
        }
    }

    pub(crate) fn is_beyond_doubt(&self) -> bool {
        self.doubts.borrow().is_empty()
    }

    /// Gives what to take the turn again with, if a write of this run must be refused. That is so
    /// for each doubt that still has trials when no more may be made.
    pub(crate) fn judge(&self, lab: &Lab) -> Option<Edits> {
        let mut doubts = self.doubts.take();
        for _ in (0..TRIALS).take_while(|_| (lab.may_try)()) {
            let open = doubts.iter().filter(|it| !it.trials.is_empty());
            let Some(first) = open.min_by_key(|it| !it.is_suspect) else { break };
            let (Trial { id: trial, target, .. }, is_suspect) =
                (&first.trials[0], first.is_suspect);
            let (trial, target) = (*trial, *target);
            let is_tried = |it: &Doubt| {
                it.is_suspect == is_suspect && it.trials.iter().any(|it| it.id == trial)
            };
            let tried;
            (tried, doubts) = doubts.into_iter().partition(is_tried);
            doubts.extend(self.try_apart(lab, tried, trial));
            if let Some(variants) = self.variants.take() {
                doubts.iter_mut().for_each(|it| it.put_off(target, &variants));
            }
        }
        doubts.retain(|it| it.is_suspect || !it.trials.is_empty());
        let refused: BTreeMap<_, _> = doubts.into_iter().map(|it| (it.write, it.unknown)).collect();
        (!refused.is_empty()).then(|| Edits { refused, ..Edits::default() })
    }

    /// Gives the records that `trial` does not show to be edited.
    ///
    /// If all were altered together, a copy of one would pass for an edit of another. So there is a
    /// run for each value of each bit of their ranks, and of any two, each is once altered alone.
    fn try_apart(&self, lab: &Lab, mut tried: Vec<Doubt>, trial: u64) -> Vec<Doubt> {
        let mut open = Vec::new();
        for round in 0..2 * rank(&mut tried) {
            let mut batch: Vec<_>;
            (batch, tried) =
                tried.into_iter().partition(|it| (it.rank >> (round / 2)) & 1 == round % 2);
            if batch.is_empty() || !(lab.may_try)() {
                open.extend(batch);
                continue;
            }
            let most_reads = Some(2 * self.reads.get() + SPARE_READS);
            let other = Edits { most_reads, ..Edits::default() };
            (lab.run)(&other, altered(lab.state, &batch, trial));
            let variants = other.variants.take();
            batch.sort_by(|a, b| a.write.cmp(&b.write));
            let verdicts = batch.chunk_by(|a, b| a.write == b.write).flat_map(|doubts| {
                self.compare(&other, doubts, trial).unwrap_or_else(|| vec![None; doubts.len()])
            });
            for (is_edit, mut doubt) in verdicts.collect::<Vec<_>>().into_iter().zip(batch) {
                if is_edit == Some(true) {
                    tried.push(doubt);
                    continue;
                }
                // Any field shows the same of a list.
                let is_settled =
                    is_edit.is_some() && (doubt.newcomers.is_some() || doubt.twin.is_some());
                doubt.is_suspect |= is_edit.is_some();
                let takes_variants = doubt.takes_variants();
                doubt.trials.retain(|it| match (it.id == trial, &it.variant) {
                    _ if is_settled => false,
                    (true, None) => takes_variants && variants.is_some(),
                    (is_this, Some(_)) => takes_variants && !is_this,
                    (false, None) => true,
                });
                open.push(doubt);
            }
            if variants.is_some() {
                self.variants.replace(variants);
            }
        }
        open
    }

    /// What `other`, which is a trial, shows of each record of one write.
    fn compare(&self, other: &Edits, doubts: &[Doubt], trial: u64) -> Option<Vec<Option<bool>>> {
        let ((key, count), real, other) =
            (&doubts[0].write, self.writes.borrow(), other.writes.borrow());
        let (real, other) = (real.get(key)?.get(*count)?, other.get(key)?.get(*count)?);
        if doubts[0].is_gone {
            return (real.new != other.new).then(|| vec![Some(false); doubts.len()]);
        }
        let texts = [&real.old, &real.new, &other.old, &other.new];
        let values: Vec<_> =
            texts.iter().map(|it| Node::parse(it.as_bytes())).collect::<Option<_>>()?;
        let values: Vec<_> = values.iter().map(places).collect();
        let listed = values.iter().map(|places| {
            LazyCell::new(|| {
                let lists = places.iter().filter(|(_, it)| it.is_array());
                lists.flat_map(|(path, it)| twins::records(it, *path)).collect::<BTreeMap<_, _>>()
            })
        });
        let listed: Vec<_> = listed.collect();
        let verdicts = doubts.iter().map(|doubt| {
            if let Some(Twin { path, .. }) = &doubt.twin {
                // This build may have read the altered field as it was.
                let [old, other_old] = [0, 2].map(|it| Some(values[it].get(&doubt.path)?.text));
                let (new, other_new) = (listed[1].get(path)?, listed[3].get(path)?);
                let field = doubt.field_of(trial).filter(|_| old != other_old)?;
                return twins::has_stayed(new, other_new, field);
            }
            let found = values.iter().filter_map(|places| places.get(&doubt.path).copied());
            doubt.is_edit(found.collect::<Vec<_>>().try_into().ok()?, trial)
        });
        Some(verdicts.collect())
    }
}

/// Ranks the records by their unknown fields, and gives how many bits that takes. Even one that
/// looks untouched may be a changed copy of any other.
fn rank(doubts: &mut [Doubt]) -> usize {
    let mut ranks = BTreeMap::new();
    for doubt in &mut *doubts {
        let next = ranks.len();
        doubt.rank = *ranks.entry(doubt.owed).or_insert(next);
    }
    doubts.iter().map(|it| it.rank.max(1).ilog2() as usize + 1).max().unwrap_or(0)
}

impl Doubt {
    fn new(write: &WriteId, path: u64, unknown: &str) -> Doubt {
        let (trials, is_suspect, newcomers, twin, is_gone, owed, rank) = Default::default();
        let (write, unknown) = (write.clone(), unknown.into());
        Doubt { write, path, unknown, trials, is_suspect, newcomers, twin, is_gone, owed, rank }
    }

    /// A new record may well copy a variant, so that clears no suspect record.
    fn takes_variants(&self) -> bool {
        !self.is_suspect || self.newcomers.is_some()
    }

    /// The field `target` has proved to be an enum. That steers methods, so it is tried last.
    fn put_off(&mut self, target: u64, variants: &[String]) {
        if self.takes_variants() {
            let is_blind = |it: &mut Trial| it.target == target && it.variant.is_none();
            let blind: Vec<_> = self.trials.extract_if(.., is_blind).collect();
            self.trials.extend(blind.iter().flat_map(|it| it.among(variants)));
        }
    }

    fn field_of(&self, trial: u64) -> Option<&str> {
        self.trials.iter().find(|it| it.id == trial).map(|it| &*it.field)
    }

    /// Takes the record before and after the turn, and before and after its trial. Gives `None` if
    /// they show nothing.
    fn is_edit(&self, [old, new, other_old, other_new]: [&Node; 4], trial: u64) -> Option<bool> {
        // Elements of a list may have been altered into each other.
        if old.digest() == other_old.digest() && shares::digests(old) == shares::digests(other_old)
        {
            return None;
        }
        if let Some(newcomers) = &self.newcomers {
            // An element that comes out unaltered was made by the method, however old it looks.
            let mut made = BTreeMap::<u64, i64>::new();
            for (list, sign) in [(other_new, 1), (other_old, -1)] {
                shares::digests(list)
                    .into_iter()
                    .for_each(|it| *made.entry(it).or_default() += sign);
            }
            let known = |digest| newcomers.get(&digest).map_or(0, |it| *it as i64);
            let mut elements = shares::digests(new).into_iter();
            if elements.any(|it| made.get(&it).is_some_and(|n| *n > known(it))) {
                return Some(false);
            }
            // A trial that removes nothing has taken another branch than a turn that does.
            let has_lost = made.values().any(|count| *count < 0);
            return (has_lost || shares::surplus(old, new).is_empty()).then_some(true);
        }
        let field = self.field_of(trial)?;
        let versions = [old, new, other_old, other_new].map(Node::by_name);
        let digests = |name: &str| versions.each_ref().map(|it| it.get(name).map(|it| it.digest()));
        // A trial that leaves out a change has taken another branch.
        let mut fields = new.parts.iter().chain(&old.parts).map(|it| digests(it.name));
        let is_same_branch = fields.all(|[a, b, c, d]| a == b || c != d);
        let [before, after, other_before, other_after] = digests(field);
        // So may one that does something else to the field, as far as that can be seen.
        let numbers = versions.each_ref().map(|it| it.get(field)?.text.parse::<i128>().ok());
        let is_same_change = match numbers {
            [Some(a), Some(b), Some(c), Some(d)] => b.wrapping_sub(a) == d.wrapping_sub(c),
            _ => before != after || other_before == other_after,
        };
        is_same_branch.then_some(after != other_after && is_same_change)
    }
}

/// The stored values that have these records, each with the field of `trial` altered.
fn altered(state: &State, doubts: &[Doubt], trial: u64) -> Vec<(Bytes, Bytes)> {
    let mut trials = BTreeMap::<&Bytes, Vec<_>>::new();
    for doubt in doubts {
        let fields = doubt.trials.iter().filter(|it| it.id == trial);
        trials
            .entry(&doubt.write.0)
            .or_default()
            .extend(fields.map(|it| (doubt.path, doubt.twin, it)));
    }
    let entries = trials.into_iter().filter_map(|(key, trials)| {
        Some((key.clone(), alter(state.get(&key[..])?, &trials)?.into()))
    });
    entries.collect()
}
