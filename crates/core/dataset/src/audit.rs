//! Asks the holders about many chunks, on a catalog's behalf.
//!
//! The catalog's owner runs it as one effect, so no page passes through the role's log. Another
//! owner begins it again.

use crate::page::{self, Child};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::string::{String, ToString};
use alloc::{format, vec::Vec};
use selvedge_role::{Audited, stored};
use selvedge_types::operation::{Done, Failure, Operation, Outcome};
use selvedge_types::request::Refusal;
use selvedge_types::{Bytes, Hash, OpId, PinId};

/// The most requests at once, and how many of them may be about bodies.
const WINDOW: usize = 256;
const BODIES: usize = 32;

/// It gives up after so many rests with no answer between them.
const RESTS: u32 = 6;

/// The most different pages and lists in a tree, since it remembers each.
const MOST_PAGES: usize = 4_000_000;

/// How an [`Audit`] has ended.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Finding {
    /// All have the pin, but for those in these ranges of a list's places, each without its end.
    Lacks(Vec<(u32, u32)>),
    /// This chunk has been taken down.
    TakenDown(Hash),
    /// The pin has been dropped.
    Dropped(String),
    /// The tree is not whole, or is no tree.
    Broken(String),
    /// The token that pays may not keep them.
    Forbidden(String),
    /// Some holders can't be heard just now.
    Unheard(String),
}

#[derive(Clone, Debug)]
enum Stage {
    /// With its place in a list.
    Asking(u32),
    Confirming,
    /// A page that has the pin.
    Opening,
    /// Too few holders have it, as after one was replaced. One copy is enough to store it again.
    Fetching,
    Storing(Bytes),
}

type Step = (Child, Stage);

/// The adding of a pin to a list of chunks, or to all of a tree.
#[derive(Debug)]
pub struct Audit {
    pin: PinId,
    /// What needs no body goes first, which keeps both lists short.
    light: Vec<Step>,
    heavy: Vec<Step>,
    running: BTreeMap<OpId, Step>,
    bodies: usize,
    window: usize,
    rests: u32,
    pages: BTreeSet<Hash>,
    lacking: BTreeSet<u32>,
    finding: Option<Finding>,
}

fn is_heavy((chunk, stage): &Step) -> bool {
    !chunk.is_piece || matches!(stage, Stage::Fetching | Stage::Storing(_))
}

impl Audit {
    /// One that has asked nothing yet.
    pub fn new(pin: PinId, what: &Audited) -> Audit {
        let (light, heavy, running, pages, lacking, finding) = Default::default();
        let (bodies, window, rests) = (0, BODIES, 0);
        let mut audit =
            Audit { pin, light, heavy, running, bodies, window, rests, pages, lacking, finding };
        match what {
            Audited::Tree(hash) => audit.visit(Child { hash: *hash, is_piece: false }),
            Audited::Chunks(first, rest) => {
                for (place, &hash) in (0..).zip(core::iter::once(first).chain(rest)) {
                    audit.push((Child { hash, is_piece: true }, Stage::Asking(place)));
                }
            }
        }
        audit
    }

    fn push(&mut self, step: Step) {
        if is_heavy(&step) { self.heavy.push(step) } else { self.light.push(step) }
    }

    fn visit(&mut self, chunk: Child) {
        if chunk.is_piece || self.pages.insert(chunk.hash) {
            self.push((chunk, Stage::Confirming));
        }
    }

    /// Submits what it may, and says whether anything is under way. If not, and it has no
    /// [`result`](Audit::result), it goes on at the next call, which should come after a rest.
    pub fn advance(&mut self, mut submit: impl FnMut(Operation) -> OpId) -> bool {
        while self.finding.is_none()
            && self.running.len() < self.window
            && let Some(step) =
                self.light.pop().or_else(|| self.heavy.pop_if(|_| self.bodies < BODIES))
        {
            let (hash, pin, fence) = (step.0.hash, self.pin, None);
            let op = submit(match &step.1 {
                Stage::Asking(_) => Operation::Keep { hash, pin, fence, trusts_index: false },
                // Its publisher has just stored it, or has had it read.
                Stage::Confirming => Operation::Keep { hash, pin, fence, trusts_index: true },
                Stage::Opening | Stage::Fetching => Operation::GetHeld(hash),
                Stage::Storing(bytes) => Operation::put(bytes.clone(), pin),
            });
            self.bodies += usize::from(is_heavy(&step));
            self.running.insert(op, step);
        }
        self.window = self.window.max(self.running.is_empty().into());
        !self.running.is_empty()
    }

    /// Takes the end of an operation that it has submitted.
    pub fn on_outcome(&mut self, op: OpId, outcome: Outcome) {
        let Some(step) = self.running.remove(&op) else { return };
        self.bodies -= usize::from(is_heavy(&step));
        if let Err(finding) = self.follow(step, outcome) {
            self.finding.get_or_insert(finding);
        }
    }

    fn follow(&mut self, (chunk, stage): Step, outcome: Outcome) -> Result<(), Finding> {
        let broken = |why| Finding::Broken(format!("the tree's chunk {} {why}", chunk.hash));
        match (stage, outcome) {
            (Stage::Asking(place), Ok(Done::Absent)) => _ = self.lacking.insert(place),
            (Stage::Confirming, Ok(Done::Absent)) => return self.pass_on(chunk, Stage::Fetching),
            (Stage::Fetching, Ok(Done::Chunk(bytes))) => {
                return self.pass_on(chunk, Stage::Storing(bytes));
            }
            (_, Ok(Done::Stored(_))) if chunk.is_piece => {}
            (_, Ok(Done::Stored(_))) => return self.pass_on(chunk, Stage::Opening),
            (_, Ok(Done::Chunk(page))) => {
                let children = page::children(&page).ok_or_else(|| broken("is no page"))?;
                children.into_iter().for_each(|child| self.visit(child));
                if self.pages.len() > MOST_PAGES {
                    return Err(Finding::Broken(format!("the tree has over {MOST_PAGES} pages")));
                }
            }
            (_, Ok(_)) => return Err(broken("is not stored")),
            (_, Err(Failure::Gone(cause))) if Refusal::is_takedown(&cause) => {
                return Err(Finding::TakenDown(chunk.hash));
            }
            (_, Err(Failure::Gone(cause))) => return Err(Finding::Dropped(cause)),
            (_, Err(Failure::Forbidden(cause))) => return Err(Finding::Forbidden(cause)),
            (stage, Err(failure)) => return self.put_off((chunk, stage), &failure),
        }
        (self.window, self.rests) = (WINDOW.min(self.window + 1), 0);
        Ok(())
    }

    /// Only the end of its last stage counts as progress.
    fn pass_on(&mut self, chunk: Child, stage: Stage) -> Result<(), Finding> {
        self.push((chunk, stage));
        Ok(())
    }

    fn put_off(&mut self, step: Step, failure: &Failure) -> Result<(), Finding> {
        self.push(step);
        self.window = self.window.saturating_sub(1).min(self.running.len());
        self.rests += u32::from(self.running.is_empty());
        match failure {
            Failure::Refused { cause, retry_after: Failure::OPERATOR_WAIT } => {
                Err(Finding::Unheard(cause.clone()))
            }
            _ if self.rests > RESTS => Err(Finding::Unheard(failure.to_string())),
            _ => Ok(()),
        }
    }

    /// The effect's result, once it has ended.
    pub fn result(&self) -> Option<Bytes> {
        let is_done = self.running.is_empty() && self.light.is_empty() && self.heavy.is_empty();
        let lacks = || {
            let places = Vec::from_iter(self.lacking.iter().copied());
            let ranges = places.chunk_by(|a, b| a + 1 == *b);
            Finding::Lacks(ranges.map(|it| (it[0], it[0] + it.len() as u32)).collect())
        };
        let finding = self.finding.clone().or_else(|| is_done.then(lacks))?;
        Some(postcard::to_allocvec(&finding).expect("it has only encodable fields").into())
    }
}
