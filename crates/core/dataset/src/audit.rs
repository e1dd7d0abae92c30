//! Goes through a dataset's trees on its catalog's behalf, to pin their chunks and to count them.
//!
//! The catalog's owner runs it as one effect, in its own memory. So it needs no room in the role,
//! and another owner begins it again.

use crate::catalog::PAGE;
use crate::distinct::Distinct;
use crate::page::{self, Child};
use crate::payers::{Payer, Payers};
use crate::scope::{Count, Fault, Finding, Scope, decode};
use crate::shortcut::{Question, Shortcut};
use crate::{Catalog, Dataset, Version};
use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::string::{String, ToString};
use alloc::{format, vec::Vec};
use selvedge_role::{Call, Stored, reject};
use selvedge_types::net::Access;
use selvedge_types::operation::{Done, Failure, Operation, Outcome, RoleError};
use selvedge_types::request::Refusal;
use selvedge_types::{Bytes, Fence, Hash, OpId, PeerId, PinId};

/// The most requests at once, and how many of them may be about pages or bodies.
const WINDOW: usize = 128;
const BODIES: usize = 32;

/// A commit's audit gives up after so many rests with no progress between them.
const RESTS: u32 = 6;

/// How many pages it remembers, so that what versions share is gone through once.
const REMEMBERED: usize = 1 << 19;

/// The most holes of a new tree that it names, so that they fit an error.
const HOLES: usize = 32;

/// The most wrong counts that one audit reports, so that mending them fits a full role.
pub(crate) const CORRECTIONS: usize = 128;

#[derive(Clone, Debug)]
enum Step {
    /// Asks the catalog for the versions after this one.
    List(u64),
    /// Asks whether the version that holds the audit up is still kept.
    Recheck(u64),
    Chunk(Child, Stage),
    Shortcut(Question),
}

#[derive(Clone, Debug)]
enum Stage {
    Pin(PinId),
    Open,
    /// Too few holders have it, as after one was replaced. One copy is enough to store it again.
    Fetch(PinId),
    Store(PinId, Bytes),
}

impl Step {
    fn is_heavy(&self) -> bool {
        matches!(self, Step::Chunk(it, stage) if !it.is_piece || !matches!(stage, Stage::Pin(_)))
            || matches!(self, Step::Shortcut(Question::Page(..)))
    }
}

#[derive(Clone, Copy, Debug)]
struct Tree {
    root: Hash,
    pin: Option<PinId>,
    /// Its number and what it is recorded to add, unless it is the new one.
    kept: Option<(u64, u64)>,
    publisher: Payer,
    /// Whether it is a [stem](crate::scope::Terms::stem) that is no longer kept.
    is_retired: bool,
}

/// One pass over some trees of a dataset, from the oldest.
#[derive(Debug)]
pub struct Audit {
    scope: Scope,
    fence: Fence,
    trees: VecDeque<Tree>,
    /// Until the catalog has listed it.
    stem: Option<Tree>,
    tree: Option<Tree>,
    payers: Payers,
    /// What the new tree lacks, and why.
    holes: BTreeMap<Hash, String>,
    work: Work,
    shortcut: Shortcut,
    opened: BTreeSet<Hash>,
    distinct: Distinct,
    /// Whether this tree lacks a page, and what earlier ones were recorded to have under such pages.
    is_hidden: bool,
    hidden_bytes: u64,
    count: Count,
    fault: Option<Fault>,
}

#[derive(Debug, Default)]
struct Work {
    /// What needs no body goes first, which keeps both lists short.
    light: Vec<Step>,
    heavy: Vec<Step>,
    running: BTreeMap<OpId, Step>,
    bodies: usize,
    /// What is tried again after a rest, and why the last of it failed. Until then it takes up the window.
    failed: Vec<Step>,
    cause: String,
    /// How often it has rested since it last finished a chunk.
    rests: u32,
}

impl Work {
    fn push(&mut self, step: Step) {
        if step.is_heavy() { self.heavy.push(step) } else { self.light.push(step) }
    }

    fn is_over(&self) -> bool {
        self.light.len() + self.heavy.len() + self.running.len() + self.failed.len() == 0
    }
}

fn question<T: Stored>(call: Call<T>) -> Operation {
    call.into_operation().expect("a name that has been checked and a number fit a call")
}

impl Audit {
    /// The audit that an effect of the role with this `fence` asks for, where these peers are `up`.
    pub fn new(effect: &[u8], fence: Fence, up: Vec<PeerId>) -> Result<Audit, RoleError> {
        let scope: Scope = decode(effect)?;
        crate::check_name(&scope.name)?;
        let (trees, tree, work, opened, distinct, count, fault) = Default::default();
        let terms = scope.terms.clone().unwrap_or_default();
        let shortcut = match (terms.parent, scope.new) {
            (Some(parent), Some((root, Some(_)))) => Shortcut::of_edit(parent, terms.puts, root),
            _ => Shortcut::new(scope.hint, scope.new.map(|it| it.0), up),
        };
        let (pin, kept, publisher) = (scope.carry, Some((scope.last, 0)), terms.payer);
        let mut audit = Audit {
            shortcut,
            stem: terms.stem.map(|root| Tree { root, pin, kept, publisher, is_retired: true }),
            payers: Payers::new(terms.shares),
            holes: BTreeMap::new(),
            scope,
            fence,
            trees,
            tree,
            work,
            opened,
            distinct,
            is_hidden: false,
            hidden_bytes: 0,
            count,
            fault,
        };
        let after = audit.scope.tagged.first().map_or(audit.scope.after, |it| it.saturating_sub(1));
        if after < audit.scope.last {
            audit.work.push(Step::List(after));
        }
        audit.take_next_tree();
        if audit.work.is_over() { Err(reject("there is nothing to audit")) } else { Ok(audit) }
    }

    /// The result of an effect that only asks whether the fabric `is_full`, if this is one.
    pub fn of_room(effect: &[u8], is_full: impl FnOnce() -> bool) -> Option<Bytes> {
        effect.is_empty().then(|| Vec::from([is_full().into()]).into())
    }

    /// Begins, or goes on after a rest. [`advance`](Audit::advance) then has something to submit.
    pub fn resume(&mut self) {
        core::mem::take(&mut self.work.failed).into_iter().for_each(|it| self.work.push(it));
        // Beside a stream of edits the stem is soon retired, and the next one would fare no better.
        let may_leave = !self.is_at_stem() || self.work.rests > 1;
        if let Some((number, _)) = self.tree.and_then(|it| it.kept).filter(|_| may_leave) {
            self.work.push(Step::Recheck(number));
        }
    }

    fn is_at_stem(&self) -> bool {
        let number = self.tree.and_then(|it| it.kept).map(|it| it.0);
        number == Some(self.scope.last)
            && self.scope.terms.as_ref().is_some_and(|it| it.stem.is_some())
    }

    /// Submits what it may, and says whether anything is under way. If not, and it has no
    /// [`result`](Audit::result), it needs a rest.
    pub fn advance(&mut self, mut submit: impl FnMut(Operation) -> OpId) -> bool {
        let (work, name) = (&mut self.work, &self.scope.name);
        // Only a role's writes may use the room that holders keep for freeing.
        let fence = || self.scope.carry.map(|_| self.fence.clone());
        let mut paid = |it: Child, write: Operation| match self.payers.of(it.hash, it.leaf_bytes) {
            Some(token) => Operation::OnBehalf(Access::Named(token), write.into()),
            None => write,
        };
        while self.fault.is_none()
            && work.running.len() + work.failed.len() < WINDOW
            && let Some(step) =
                work.light.pop().or_else(|| work.heavy.pop_if(|_| work.bodies < BODIES))
        {
            let op = submit(match step.clone() {
                Step::List(after) => question(Catalog::of(name).versions(name.clone(), after)),
                Step::Recheck(it) => question(Catalog::of(name).resolve(name.clone(), Some(it))),
                Step::Shortcut(question) => question.operation(),
                Step::Chunk(it @ Child { hash, .. }, stage) => match stage {
                    Stage::Pin(pin) => paid(it, Operation::Keep { hash, pin, fence: fence() }),
                    Stage::Open | Stage::Fetch(_) => Operation::GetHeld(hash),
                    Stage::Store(pin, bytes) => {
                        paid(it, Operation::PutPinned { bytes, pin, fence: fence() })
                    }
                },
            });
            work.bodies += usize::from(step.is_heavy());
            work.running.insert(op, step);
        }
        !work.running.is_empty()
    }

    /// Whether it still waits for `op`.
    pub fn awaits(&self, op: OpId) -> bool {
        self.work.running.contains_key(&op)
    }

    /// Takes the end of an operation. `is_listed` says whether a view has a chunk as lost, with a pin.
    pub fn on_outcome(
        &mut self,
        op: OpId,
        outcome: Outcome,
        is_listed: impl Fn(&Hash, PinId) -> bool,
    ) {
        let Some(step) = self.work.running.remove(&op) else { return };
        self.work.bodies -= usize::from(step.is_heavy());
        match step {
            Step::List(_) => match Call::decode_outcome(outcome) {
                Ok(versions) => self.on_listed(versions),
                Err(error) => self.put_off(step, error.to_string()),
            },
            Step::Recheck(_) => {
                let found = Call::<Option<Dataset>>::decode_outcome(outcome);
                if found.is_err_and(|error| crate::Error::from(error).is_not_kept()) {
                    if self.is_at_stem() {
                        self.fault = Some(Fault::Unheard(self.work.cause.clone()));
                    }
                    // Later versions may share the pages that this leaves unfinished.
                    (self.work, self.opened) = Default::default();
                }
            }
            // A lost chunk gets its pins from the list when it comes back. What it names would not.
            Step::Chunk(Child { hash, leaf_bytes: Some(bytes), .. }, Stage::Pin(pin))
                if self.scope.carry.is_some() && is_listed(&hash, pin) =>
            {
                self.finish(&hash, bytes);
            }
            Step::Chunk(chunk, stage) => self.follow(chunk, stage, outcome),
            Step::Shortcut(question) => self.shortcut.hear(question, outcome),
        }
        self.take_next_tree();
        if self.work.running.is_empty() && !self.work.failed.is_empty() && !self.can_go_on() {
            self.work.rests += 1;
            if self.work.rests > RESTS && self.scope.new.is_some() {
                self.fault.get_or_insert(Fault::Unheard(self.work.cause.clone()));
            }
        }
    }

    /// How often it has needed a rest since it last got further.
    pub fn rests(&self) -> u32 {
        self.work.rests
    }

    /// Why it has got no further since its last rest, if so.
    pub fn obstacle(&self) -> Option<String> {
        let (number, _) = self.tree?.kept.filter(|_| self.work.rests > 1)?;
        let (name, cause) = (&self.scope.name, &self.work.cause);
        Some(format!("it frees nothing until it has gone through {name}@{number}: {cause}"))
    }

    /// The effect's result, once it has ended.
    pub fn result(&self) -> Option<Bytes> {
        let finding: Finding = match &self.fault {
            _ if !self.holes.is_empty() && (self.fault.is_some() || self.work.is_over()) => {
                Err(self.broken())
            }
            Some(fault) => Err(fault.clone()),
            None if !self.work.is_over() => return None,
            None => Ok(Count { witnessed: self.shortcut.report(), ..self.count.clone() }),
        };
        Some(postcard::to_allocvec(&finding).expect("it has only encodable fields").into())
    }

    fn broken(&self) -> Fault {
        let mut holes = self.holes.iter();
        let first = holes.next().map(|(chunk, why)| format!("its chunk {chunk} {why:.500}"));
        let others = holes.take(HOLES).map(|it| format!("; it also lacks {}", it.0));
        Fault::Broken(first.into_iter().chain(others).collect())
    }

    fn can_go_on(&self) -> bool {
        self.work.failed.len() < WINDOW && self.work.light.len() + self.work.heavy.len() > 0
    }

    fn on_listed(&mut self, versions: Vec<Version>) {
        let Scope { after, last, tagged, .. } = &self.scope;
        let counts = |number| *after < number && number <= *last || tagged.contains(&number);
        for it in versions.iter().filter(|it| counts(it.number)) {
            let (root, pin, kept) = (it.root.hash, self.scope.carry, Some((it.number, it.added)));
            self.trees.push_back(Tree {
                root,
                pin,
                kept,
                publisher: it.payer(),
                is_retired: false,
            });
            self.stem.take_if(|_| it.number == *last);
            self.count.versions += 1;
        }
        if let Some(last) = versions.get(PAGE - 1).filter(|it| it.number < self.scope.last) {
            self.work.push(Step::List(last.number));
        }
    }

    /// Trees go one at a time, so that a chunk counts for the first that has it.
    fn take_next_tree(&mut self) {
        if self.work.is_over() {
            let questions = self.shortcut.next_questions();
            questions.into_iter().for_each(|it| self.work.push(Step::Shortcut(it)));
        }
        while self.work.is_over() && !self.tree.is_some_and(|it| it.is_retired) {
            let (count, ended) = (&mut self.count, self.tree.map(|it| it.kept));
            let mut added = (self.distinct.bytes() + self.hidden_bytes).saturating_sub(count.used);
            if let (true, Some((_, recorded))) =
                (core::mem::take(&mut self.is_hidden), ended.flatten())
            {
                self.hidden_bytes += recorded.saturating_sub(added);
                added = added.max(recorded);
            }
            count.used += added;
            match ended {
                Some(None) => return count.added += added,
                // A commit that retires those before the first changes what is recorded of it.
                Some(Some((number, recorded))) if added != recorded || added == count.used => {
                    count.corrections.push((number, added));
                    count.corrections.truncate(CORRECTIONS);
                }
                _ => {}
            }
            let publisher = self.scope.terms.as_ref().and_then(|it| it.payer);
            let new = |(root, pin)| Tree { root, pin, kept: None, publisher, is_retired: false };
            let next = self.trees.pop_front().or_else(|| self.stem.take());
            let before = core::mem::replace(&mut self.tree, next.or(self.scope.new.map(new)));
            let Some(tree) = self.tree else { return };
            self.payers.begin(tree.kept.map_or(0, |it| it.0), tree.publisher);
            if before.is_some_and(|it| it.pin != tree.pin) {
                self.opened.clear();
            }
            self.visit(Child { hash: tree.root, is_piece: false, leaf_bytes: None });
        }
    }

    fn visit(&mut self, chunk: Child) {
        if self.opened.len() == REMEMBERED {
            self.opened.clear();
        }
        match (self.tree.and_then(|it| it.pin), chunk.leaf_bytes) {
            _ if self.shortcut.covers(&chunk) => {}
            (None, Some(bytes)) => self.finish(&chunk.hash, bytes),
            _ if !chunk.is_piece && !self.opened.insert(chunk.hash) => {}
            (pin, _) => self.work.push(Step::Chunk(chunk, pin.map_or(Stage::Open, Stage::Pin))),
        }
    }

    fn follow(&mut self, chunk: Child, stage: Stage, outcome: Outcome) {
        let next = match (stage, outcome) {
            (Stage::Pin(pin), Ok(Done::Absent)) => Stage::Fetch(pin),
            (Stage::Fetch(pin), Ok(Done::Chunk(bytes))) => Stage::Store(pin, bytes),
            (_, Ok(Done::Stored(_))) if !chunk.is_piece => Stage::Open,
            (_, Ok(Done::Stored(_))) => {
                return self.finish(&chunk.hash, chunk.leaf_bytes.unwrap_or(0));
            }
            (_, Ok(Done::Chunk(page))) => return self.open(chunk, &page),
            (_, Ok(_)) => return self.on_hole(chunk, "is not stored"),
            (_, Err(Failure::Gone(cause))) if Refusal::is_takedown(&cause) => {
                return self.on_hole(chunk, "has been taken down");
            }
            (_, Err(Failure::Gone(cause))) => return self.fault = Some(Fault::Dropped(cause)),
            (_, Err(Failure::Forbidden(cause))) if self.scope.carry.is_none() => {
                return self.fault = Some(Fault::Forbidden(cause));
            }
            (_, Err(Failure::Refused { retry_after: Failure::OPERATOR_WAIT, cause }))
                if self.scope.carry.is_none() =>
            {
                return self.on_hole(chunk, &format!("is not stored ({cause})"));
            }
            (_, Err(failure)) => {
                let first = self.tree.and_then(|it| it.pin).map_or(Stage::Open, Stage::Pin);
                return self.put_off(Step::Chunk(chunk, first), failure.to_string());
            }
        };
        self.work.push(Step::Chunk(chunk, next));
    }

    fn open(&mut self, chunk: Child, page: &[u8]) {
        let Some(mut children) = page::children(page) else {
            return self.on_hole(chunk, "is no page");
        };
        self.finish(&chunk.hash, page.len() as u64);
        children.dedup();
        children.into_iter().rev().for_each(|child| self.visit(child));
    }

    fn finish(&mut self, chunk: &Hash, bytes: u64) {
        let is_repeat = self.distinct.add(chunk, bytes);
        self.payers.settle(chunk, if is_repeat { 0 } else { bytes });
        self.work.rests = 0;
    }

    /// A kept version does without the chunk, but a new one must be whole.
    fn on_hole(&mut self, chunk: Child, why: &str) {
        if self.tree.is_some_and(|it| it.kept.is_none()) {
            self.holes.insert(chunk.hash, why.into());
            if self.holes.len() >= HOLES {
                self.fault = Some(self.broken());
            }
        }
        match chunk.leaf_bytes {
            Some(bytes) => self.finish(&chunk.hash, bytes),
            None => self.is_hidden = true,
        }
    }

    fn put_off(&mut self, step: Step, cause: String) {
        self.work.failed.push(step);
        self.work.cause = cause;
    }
}
