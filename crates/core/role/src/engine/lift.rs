//! What a role adds to its numbers for an outside resource that has seen higher ones.

use super::layout::{self, Space};
use crate::{Context, State};
use selvedge_types::{Bytes, Generation, ViewVersion};
use serde::{Deserialize, Serialize};

/// Its numbers only grow, so later owners stay above earlier ones, and later effects too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lift {
    generations: u64,
    /// Goes into the upper half of an effect's number, so that the lower still counts.
    views: u32,
    /// A view in which the resource was not ahead of the role, or 0.
    pub in_step: ViewVersion,
    /// Whether the resource was seen to ask its fence before it applied an effect. Another may have
    /// applied the very effect that its fence then calls a repeat.
    pub asks_first: bool,
}

/// It lies beside the counts of what the role has sent, which outlast a deletion.
fn key(resource: &str) -> Bytes {
    Space::Receivers.key(&[2], resource.as_bytes())
}

impl Lift {
    /// The role's lift for `resource`.
    pub fn of(state: &State, resource: &str) -> Lift {
        state.get(&key(resource)[..]).and_then(|lift| layout::decode(lift)).unwrap_or_default()
    }

    /// The view of the generation that gave an effect the number `seq`.
    pub fn view_of(seq: u64) -> ViewVersion {
        ViewVersion(seq >> 32)
    }

    /// What the resource is told for the generation `own`.
    pub fn generation(self, own: Generation) -> Generation {
        Generation(own.0.saturating_add(self.generations))
    }

    /// What the resource is told for the effect with the number `own`.
    pub fn seq(self, own: u64) -> u64 {
        own.saturating_add(u64::from(self.views) << 32)
    }

    /// The greater lift that puts `own` above `seen`, if there is one.
    pub fn past_generation(self, own: Generation, seen: Generation) -> Option<Lift> {
        let generations = seen.0.checked_add(1)?.checked_sub(own.0)?;
        (generations > self.generations).then_some(Lift { generations, ..self })
    }

    /// The same for an effect's number.
    pub fn past_seq(self, own: u64, seen: u64) -> Option<Lift> {
        let above = u32::try_from(Lift::view_of(seen).0 + 1).ok()?;
        let views = above.checked_sub(Lift::view_of(own).0 as u32)?;
        (views > self.views).then_some(Lift { views, ..self })
    }
}

impl Context<'_> {
    pub(crate) fn set_lift(&mut self, resource: &str, lift: Lift) {
        self.store.set(key(resource), layout::encode(&lift));
    }
}
