//! Things outside the fabric that roles act on, and the check that fences them.

use alloc::{collections::BTreeMap, string::String};
use selvedge_types::operation::OutsideEffect;
use selvedge_types::{Bytes, Generation};

/// Something outside the fabric, such as a database. Every peer that runs the role has one.
pub trait Resource: Send + Sync {
    /// Applies a committed effect and gives a JSON answer. It may block. An error means "try
    /// again later", and holds back the role's later effects on this resource.
    ///
    /// The same effect may come again, and a deposed owner's may come late. So read the role's
    /// [`FenceRecord`], admit the effect and store the record in the effect's own transaction.
    fn apply(&self, effect: &OutsideEffect) -> Result<Bytes, String>;
}

impl<F: Fn(&OutsideEffect) -> Result<Bytes, String> + Send + Sync> Resource for F {
    fn apply(&self, effect: &OutsideEffect) -> Result<Bytes, String> {
        self(effect)
    }
}

/// What a resource keeps for each role that acts on it. It starts as the default.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FenceRecord {
    /// The highest generation seen.
    pub generation: u64,
    /// For each origin, the `seq` of the last effect applied. [`admit`](Self::admit) uses only the
    /// entry of its effect's origin, so a database need load and store no other.
    pub applied: BTreeMap<u64, u64>,
}

/// What a resource must do with an effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// Apply it, and store the record.
    Apply,
    /// It has been applied. Store the record, and answer as before.
    Repeat,
    /// Refuse it: this later generation has been here.
    Fenced(Generation),
}

impl FenceRecord {
    /// Decides about `effect`, and updates the record.
    pub fn admit(&mut self, effect: &OutsideEffect) -> Admission {
        if effect.fence.generation.0 < self.generation {
            return Admission::Fenced(Generation(self.generation));
        }
        self.generation = effect.fence.generation.0;
        let last = self.applied.entry(effect.origin).or_default();
        if effect.seq <= *last {
            return Admission::Repeat;
        }
        *last = effect.seq;
        Admission::Apply
    }
}
