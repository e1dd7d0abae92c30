//! What an earlier release had a role add to its numbers for an outside resource. None is made
//! now, but the resource has seen the sums, so a stored one counts for good.

use super::layout::{self, Space};
use crate::State;
use selvedge_types::Generation;
use serde::Deserialize;

/// The first two fields of the stored record.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
pub struct Lift {
    generations: u64,
    /// Goes into the upper half of an effect's number, so that the lower still counts.
    views: u32,
}

impl Lift {
    /// The role's lift for `resource`.
    pub fn of(state: &State, resource: &str) -> Lift {
        let key = Space::Receivers.key(&[2], resource.as_bytes());
        state.get(&key[..]).and_then(|lift| layout::decode(lift)).unwrap_or_default()
    }

    /// What the resource is told for the generation `own`.
    pub fn generation(self, own: Generation) -> Generation {
        Generation(own.0.saturating_add(self.generations))
    }

    /// What the resource is told for the effect with the number `own`.
    pub fn seq(self, own: u64) -> u64 {
        own.saturating_add(u64::from(self.views) << 32)
    }
}
