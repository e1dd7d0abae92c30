//! Chooses relays, passing over those that owe an answer.

use crate::post::{Post, relays};
use alloc::vec::Vec;
use core::ops::Range;
use selvedge_types::{Duration, PeerId, Table, Time};

/// How many members of a group are tried in order. With 30% paused, all six are in 0.07% of draws.
const CANDIDATES: usize = 6;

/// The most extra time that a relay gets from a peer that has long had no proof.
const MOST_LENIENCE: Duration = Duration::from_secs(3);

#[derive(Clone, Default)]
pub(crate) struct Silent {
    /// For each relay that owes an answer, when it was first asked.
    owing: Table<PeerId, Time>,
    lenience: Duration,
}

impl Silent {
    /// Takes how long this peer has tried in vain, or `None` if it never had a proof. Haste is for
    /// keeping a proof. Without one, silence more likely means a cut or an overload than a pause,
    /// and further relays would only add their links to it.
    pub fn allow_for(&mut self, post: &Post, in_vain: Option<Duration>) {
        let lenience = in_vain.map_or(MOST_LENIENCE, |in_vain| (in_vain / 2).min(MOST_LENIENCE));
        self.lenience = if post.is_large() { lenience } else { Duration::ZERO };
    }

    /// The ages at which a question is overdue. There is time to try every candidate in turn.
    fn overdue(&self, post: &Post) -> Range<Duration> {
        let extra = self.lenience.max(post.allowance());
        post.tuning.hedge + extra..post.tuning.keep_warm + extra * CANDIDATES as u32
    }

    pub fn asked(&mut self, post: &Post, relay: PeerId, now: Time) {
        let forgiven = self.overdue(post).end;
        let since = self.owing.entry(relay).or_insert(now);
        if now - *since >= forgiven {
            *since = now;
        }
    }

    pub fn heard(&mut self, relay: PeerId) {
        if !self.owing.is_empty() {
            self.owing.remove(&relay);
        }
    }

    /// The first relay of `group` that is not overdue. A retry gets up to three, one more for each
    /// that is passed over. In time a relay gets another chance, so that askers converge on one.
    pub fn choose(&self, post: &Post, group: &[PeerId], now: Time, retry: bool) -> Vec<PeerId> {
        let overdue = self.overdue(post);
        let (mut chosen, mut width) = (Vec::new(), 1);
        for relay in relays(&post.view, group).take(CANDIDATES) {
            if self.owing.get(&relay).is_some_and(|&asked| overdue.contains(&(now - asked))) {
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
