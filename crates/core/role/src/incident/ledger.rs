//! Which of a role's failures are kept.
//!
//! Failures are *alike* if their method, their class and the first words of their errors are.
//! Of those the first and the latest are kept, so no number of repeats pushes out another bug.

use super::{Class, Fault};
use crate::State;
use crate::engine::layout::{self, Space};
use alloc::vec::Vec;
use serde::{Deserialize, Serialize};

/// How many one role keeps, and what they may take together.
const MOST: usize = 16;
pub(super) const ROLE_BYTES: u64 = 4 << 20;
const LIFE_MS: u64 = 30 * 24 * 3_600_000;
/// In this time, one is kept of failures that are alike, and [`BURST`] of a method and class.
const REST_MS: u64 = 60_000;
const BURST: usize = 4;

/// A kept failure, without what it takes to run it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary<'a> {
    /// Counts the role's kept failures from 1.
    #[serde(rename = "failure")]
    pub number: u64,
    /// The owner's wall clock.
    pub wall_ms: u64,
    /// The method.
    pub method: &'a str,
    /// How it has failed.
    pub class: Class,
    /// The start of the error's text.
    pub error: &'a str,
    /// The owner's build.
    pub build: &'a str,
    /// What it takes in the state.
    pub bytes: u64,
}

impl<'a> Summary<'a> {
    pub(super) fn of(fault: &'a Fault, wall_ms: u64, build: &'a str) -> Summary<'a> {
        let Fault { method, class, error } = fault;
        Summary { number: 0, wall_ms, method, class: *class, error, build, bytes: 0 }
    }

    fn is_kin(&self, other: &Summary) -> bool {
        self.class == other.class && self.method == other.method
    }

    fn is_like(&self, other: &Summary) -> bool {
        self.is_kin(other) && first_words(self.error).eq(first_words(other.error))
    }
}

/// Later words, and any with digits or signs, are likely to be data.
fn first_words(error: &str) -> impl Iterator<Item = &str> {
    let words = error.trim_start_matches("the role failed: ").split([' ', ':', ',']);
    words.filter(|it| !it.is_empty() && it.chars().all(char::is_alphabetic)).take(3)
}

/// The failures that a role with this state keeps, oldest first.
pub fn list(state: &State) -> Vec<Summary<'_>> {
    Ledger::of(state).kept
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Ledger<'a> {
    pub last_number: u64,
    #[serde(borrow)]
    pub kept: Vec<Summary<'a>>,
}

impl<'a> Ledger<'a> {
    pub fn of(state: &'a State) -> Ledger<'a> {
        let stored = state.get(Space::Incidents.prefix());
        stored.and_then(|it| postcard::from_bytes(it).ok()).unwrap_or_default()
    }

    pub fn encode(&self) -> selvedge_types::Bytes {
        layout::encode(self)
    }

    pub fn bytes(&self) -> u64 {
        self.kept.iter().map(|it| it.bytes).sum()
    }

    pub fn expire(&mut self, wall_ms: u64) {
        self.kept.retain(|it| wall_ms.saturating_sub(it.wall_ms) < LIFE_MS);
    }

    /// Whether `new` says enough that the latest ones don't.
    pub fn is_news(&self, new: &Summary) -> bool {
        let is_recent = |it: &&Summary| it.wall_ms.abs_diff(new.wall_ms) < REST_MS;
        let mut recent = self.kept.iter().filter(is_recent).filter(|it| it.is_kin(new));
        recent.clone().count() < BURST && !recent.any(|it| it.is_like(new) && it.build == new.build)
    }

    /// Adds `new`, so that all take at most `most_bytes`. Says whether it has found a place.
    pub fn admit(&mut self, new: Summary<'a>, most_bytes: u64) -> bool {
        let mut is_first = true;
        self.kept.retain(|it| !it.is_like(&new) || core::mem::take(&mut is_first));
        while self.kept.len() >= MOST || self.bytes() + new.bytes > most_bytes {
            let Some(least) = self.least_needed(&new) else { return false };
            self.kept.remove(least);
        }
        self.last_number += 1;
        self.kept.push(Summary { number: self.last_number, ..new });
        true
    }

    /// A repeat, or else the oldest of the mildest class and the method with the most. One of the
    /// last minute gives way only to a worse one, or [`Ledger::is_news`] would have no memory.
    fn least_needed(&self, new: &Summary) -> Option<usize> {
        let rank = |&(at, it): &(usize, &Summary)| {
            let is_repeat = self.kept[..at].iter().any(|earlier| earlier.is_like(it));
            let kin = self.kept.iter().filter(|other| other.is_kin(it)).count();
            (!is_repeat, it.class, core::cmp::Reverse(kin))
        };
        let may_go = |it: &(usize, &Summary)| {
            let has_rested = it.1.wall_ms.abs_diff(new.wall_ms) >= REST_MS;
            it.1.class < new.class || has_rested && (it.1.class == new.class || !rank(it).0)
        };
        self.kept.iter().enumerate().filter(may_go).min_by_key(rank).map(|it| it.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloc::{format, string::String};

    #[test]
    fn no_flood_of_other_failures_pushes_out_a_rare_one() {
        let word = |n: u64| String::from_iter(format!("{n}").bytes().map(|it| (it + 49) as char));
        let mut faults = Vec::from([
            Fault::new("parse", Class::Crashed, "index out of bounds"),
            Fault::new("parse", Class::Rejected, "the origin sent no size"),
            Fault::new("sell", Class::Rejected, "the till is locked"),
        ]);
        for n in 0..20_000 {
            faults.push(Fault::new(
                "parse",
                Class::Rejected,
                &format!("no such file: {}", word(n)),
            ));
            faults.push(Fault::new("find", Class::Rejected, &format!("{} is unknown", word(n))));
        }
        let (mut ledger, mut written) = (Ledger::default(), 0);
        for (second, fault) in faults.iter().enumerate() {
            let new = Summary { bytes: 1000, ..Summary::of(fault, second as u64 * 1000, "") };
            written += usize::from(ledger.is_news(&new) && ledger.admit(new, ROLE_BYTES));
            assert!(ledger.kept.len() <= MOST);
        }
        assert_eq!(Vec::from_iter(ledger.kept.iter().take(3).map(|it| it.number)), [1, 2, 3]);
        assert!(written <= 3 + (1 + BURST) * (faults.len() / 60 + 1), "{written} were written");
        ledger.expire(LIFE_MS + 1000);
        assert_eq!(ledger.kept[0].number, 3);
    }

    #[test]
    fn a_rejection_never_takes_the_room_of_a_panic() {
        let faults = [Class::Crashed, Class::Rejected].map(|it| Fault::new("m", it, "why"));
        let [panic, rejection] =
            [0, 1].map(|it| Summary { bytes: 6, ..Summary::of(&faults[it], 0, "") });
        let mut ledger = Ledger::default();
        assert!(ledger.admit(rejection, 10) && ledger.admit(panic, 10));
        assert!(!ledger.clone().admit(rejection, 10));
        assert_eq!(Vec::from_iter(ledger.kept.iter().map(|it| it.class)), [Class::Crashed]);
    }
}
