//! Chooses relays, passing over those that owe an answer.

use crate::post::{Post, relays};
use alloc::vec::Vec;
use selvedge_types::{PeerId, Table, Time};

/// How many members of a group are tried in order. With 30% paused, all six are in 0.07% of draws.
const CANDIDATES: usize = 6;

/// For each relay that owes an answer, when it was first asked.
#[derive(Clone, Default)]
pub(crate) struct Silent(Table<PeerId, Time>);

impl Silent {
    pub fn asked(&mut self, post: &Post, relay: PeerId, now: Time) {
        let since = self.0.entry(relay).or_insert(now);
        if now - *since >= post.tuning.keep_warm {
            *since = now;
        }
    }

    pub fn heard(&mut self, relay: PeerId) {
        if !self.0.is_empty() {
            self.0.remove(&relay);
        }
    }

    /// The first relay of `group` that is not overdue. A retry gets up to three, one more for each
    /// that is passed over. In time a relay gets another chance, so that askers converge on one.
    pub fn choose(&self, post: &Post, group: &[PeerId], now: Time, retry: bool) -> Vec<PeerId> {
        let overdue = post.hedge()..post.tuning.keep_warm;
        let (mut chosen, mut width) = (Vec::new(), 1);
        for relay in relays(&post.view, group).take(CANDIDATES) {
            if self.0.get(&relay).is_some_and(|&asked| overdue.contains(&(now - asked))) {
                width = if retry { (width + 1).min(3) } else { 1 };
                continue;
            }
            chosen.push(relay);
            if chosen.len() >= width || relay == post.me {
                break;
            }
        }
        chosen
    }
}
