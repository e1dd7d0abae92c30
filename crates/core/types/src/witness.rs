//! What an outside resource's fence made of an effect, for the owner that sent it.
//!
//! A resource answers a repeat as it answers a new effect, and refuses a stale owner as it reports
//! any other failure. So its answer can't show that it remembers what the fabric has forgotten.

use crate::Generation;
use alloc::sync::Arc;
use core::hash::{Hash, Hasher};
use core::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

/// What came of one attempt to deliver an effect.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Finding {
    /// No fence was asked.
    #[default]
    Nothing,
    /// None was, but the resource has kept the effect and may yet ask one.
    Kept,
    /// A fence let the effect pass.
    Passed,
    /// This later generation had been there.
    Fenced(Generation),
    /// It was taken for a repeat.
    Repeat {
        /// The number of the last effect that had been applied.
        last: u64,
        /// Whether the record had yet to see the effect's generation.
        is_new_generation: bool,
    },
}

/// Travels with an effect and its clones, and notes what fences say. It is no part of their value.
#[derive(Clone, Debug, Default)]
pub struct Witness(Arc<Notes>);

#[derive(Debug, Default)]
struct Notes {
    has_passed: AtomicBool,
    fenced_by: AtomicU64,
    last_applied: AtomicU64,
    is_new_generation: AtomicBool,
}

impl Witness {
    /// A resource may ask more than once, as when it tries its transaction again.
    pub fn note(&self, finding: Finding) {
        match finding {
            Finding::Nothing | Finding::Kept => {}
            Finding::Passed => self.0.has_passed.store(true, SeqCst),
            Finding::Fenced(by) => _ = self.0.fenced_by.fetch_max(by.0, SeqCst),
            Finding::Repeat { last, is_new_generation } => {
                self.0.is_new_generation.fetch_or(is_new_generation, SeqCst);
                self.0.last_applied.fetch_max(last, SeqCst);
            }
        }
    }

    /// Call it once the resource has answered. One that has kept the effect may ask its fence later.
    pub fn finding(&self) -> Finding {
        let is_kept = Arc::strong_count(&self.0) > 1;
        match (self.0.fenced_by.load(SeqCst), self.0.last_applied.load(SeqCst)) {
            _ if self.0.has_passed.load(SeqCst) => Finding::Passed,
            (by @ 1.., _) => Finding::Fenced(Generation(by)),
            (0, last @ 1..) => {
                Finding::Repeat { last, is_new_generation: self.0.is_new_generation.load(SeqCst) }
            }
            (0, 0) if is_kept => Finding::Kept,
            (0, 0) => Finding::Nothing,
        }
    }
}

impl PartialEq for Witness {
    fn eq(&self, _: &Witness) -> bool {
        true
    }
}

impl Eq for Witness {}

impl Hash for Witness {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_effect_that_has_passed_or_may_yet_is_never_reported_as_unapplied() {
        let witness = Witness::default();
        let kept = witness.clone();
        assert_eq!(witness.finding(), Finding::Kept);
        drop(kept);
        assert_eq!(witness.finding(), Finding::Nothing);
        witness.note(Finding::Passed);
        witness.note(Finding::Repeat { last: 7, is_new_generation: false });
        assert_eq!(witness.finding(), Finding::Passed);
    }
}
