//! Lets a commit's audit pass over what an earlier audit has found whole under the same pin.
//!
//! A chunk that its holders have confirmed under a live pin stays with them, unless it is taken down,
//! moves, or one of them meets damage, goes away or starts again. Each peer tells of all that, in a way
//! that never returns to an earlier answer. A *witness* is a hash of what all peers say, taken before the
//! audit asks about any chunk.
//!
//! **An audit passes over a chunk only if a whole tree names it, and the witness is still that tree's.**
//!
//! An edit needs no witness. It has no files to mend its parent with, so it takes over that one's pin
//! and any hole, and only what it changes is asked about.

use crate::page::{self, Child};
use alloc::{collections::BTreeSet, vec::Vec};
use selvedge_role::stored;
use selvedge_types::operation::{Done, Operation, Outcome, Topic};
use selvedge_types::{Hash, PeerId};

/// So many chunks are simply all asked about, which also finds rot that no holder has met.
pub(crate) const FEW: u64 = 64;

/// It compares no further once either tree has named so many chunks, which bounds its memory.
const MOST_NAMED: usize = 1 << 18;

/// What an audit is told. It is stored as postcard, so change no field.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Copy, Debug)]
pub(crate) struct Hint {
    /// How many chunks the tree is said to have.
    pub chunks: u64,
    pub whole: Option<Whole>,
}

/// A kept version that an audit has found whole.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Copy, Debug)]
pub(crate) struct Whole {
    pub number: u64,
    pub root: Hash,
    pub witness: Hash,
}

/// What it reports. The same holds for its fields.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Copy, Debug)]
pub(crate) struct Witnessed {
    pub witness: Hash,
    /// The version whose chunks it has passed over, and so has not counted.
    pub beside: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Question {
    Peer(PeerId),
    /// A page or a list of the old tree, or of the new one.
    Page(usize, Hash),
}

impl Question {
    pub fn operation(self) -> Operation {
        match self {
            Question::Peer(peer) => Operation::Inspect { peer, topic: Topic::Mishaps },
            Question::Page(_, hash) => Operation::GetHeld(hash),
        }
    }
}

const OLD: usize = 0;
const NEW: usize = 1;

#[derive(Debug, Default)]
struct Side {
    /// With whether each is a piece, since a file's bytes may look like a page.
    named: BTreeSet<(Hash, bool)>,
    unread: Vec<Hash>,
}

/// Takes the witness, and then goes down both trees a level at a time, into the pages that differ.
#[derive(Debug, Default)]
pub(crate) struct Shortcut {
    unasked: Vec<PeerId>,
    /// `None` once a peer has failed to answer.
    witness: Option<Hash>,
    whole: Option<Whole>,
    sides: [Side; 2],
    /// The new tree's is always asked about, which shows whether an operator has dropped the pin.
    root: Option<Hash>,
}

impl Shortcut {
    /// There is none where asking the peers that are `up` would cost more than it can save.
    pub fn new(hint: Option<Hint>, root: Option<Hash>, up: Vec<PeerId>) -> Shortcut {
        let pays = |it: &Hint| it.chunks > FEW.max(up.len() as u64);
        let Some(Hint { whole, .. }) = hint.filter(pays) else { return Shortcut::default() };
        let sides = [whole.map(|it| it.root), root]
            .map(|root| Side { unread: Vec::from_iter(root), ..Side::default() });
        Shortcut { unasked: up, witness: Some(Hash::default()), whole, sides, root }
    }

    /// Passes over what the `parent` names, and what the tree of `puts` does.
    pub fn of_edit((number, parent): (u64, Hash), puts: Option<Hash>, root: Hash) -> Shortcut {
        let (witness, unread) = (Hash::default(), Vec::from_iter([parent].into_iter().chain(puts)));
        let old = Side { named: unread.iter().map(|&it| (it, false)).collect(), unread };
        let sides = [old, Side { unread: [root].into(), ..Side::default() }];
        let whole = Some(Whole { number, root: parent, witness });
        Shortcut { unasked: Vec::new(), witness: Some(witness), whole, sides, root: Some(root) }
    }

    /// What to ask once all earlier questions have ended. With none, it is ready.
    pub fn next_questions(&mut self) -> Vec<Question> {
        if !self.unasked.is_empty() {
            return Vec::from_iter(self.unasked.drain(..).map(Question::Peer));
        }
        self.whole.take_if(|it| Some(it.witness) != self.witness);
        let [new, old] = [(NEW, OLD), (OLD, NEW)].map(|(own, other)| {
            let mut unread = core::mem::take(&mut self.sides[own].unread);
            unread.retain(|&it| !self.sides[other].named.contains(&(it, false)));
            Vec::from_iter(unread.into_iter().map(|it| Question::Page(own, it)))
        });
        if self.whole.is_none() || new.is_empty() { Vec::new() } else { [new, old].concat() }
    }

    /// A page that can't be read only leaves more to the audit.
    pub fn hear(&mut self, question: Question, outcome: Outcome) {
        match (question, outcome) {
            (Question::Peer(peer), Ok(Done::Report(said))) => {
                let own = Hash::of(&[&peer.0.to_le_bytes()[..], &said].concat());
                let add = |all: Hash| Hash(core::array::from_fn(|at| all.0[at] ^ own.0[at]));
                self.witness = self.witness.map(add);
            }
            (Question::Peer(_), _) => self.witness = None,
            (Question::Page(side, _), Ok(Done::Chunk(page))) => {
                let Side { named, unread } = &mut self.sides[side];
                for it in page::children(&page).unwrap_or_default() {
                    if named.len() < MOST_NAMED
                        && named.insert((it.hash, it.is_piece))
                        && it.leaf_bytes.is_none()
                    {
                        unread.push(it.hash);
                    }
                }
            }
            (Question::Page(..), _) => {}
        }
    }

    /// Whether the chunk, and all under it, needs no question.
    pub fn covers(&self, chunk: &Child) -> bool {
        Some(chunk.hash) != self.root
            && self.sides[OLD].named.contains(&(chunk.hash, chunk.is_piece))
    }

    pub fn report(&self) -> Option<Witnessed> {
        self.witness.map(|witness| Witnessed { witness, beside: self.whole.map(|it| it.number) })
    }
}
