//! Proofs without relays: each peer pulls what a random partner knows of everyone's contact.
//!
//! One bitmap for each round is not safe, since a round may finish on bits set long before a cut.
//! So a message holds an age for each peer, which amounts to one bitmap for each age.

use super::before;
use crate::post::Post;
use crate::{Stamp, WatchMessage};
use alloc::vec::Vec;
use selvedge_types::net::Endpoint;
use selvedge_types::{Bytes, Cx, Duration, PeerId, Time};

const UNIT: Duration = Duration::from_millis(16);
const PARTNERS: usize = 16;

#[derive(Clone, Default)]
pub(crate) struct Gossip {
    /// For each id, since when it is known to have been in two-way reach. Zero is never.
    seen: Vec<Time>,
    partners: Vec<PeerId>,
    pub next: Time,
}

impl Gossip {
    pub fn tick(&mut self, cx: &mut Cx, post: &mut Post, period: Duration) {
        if cx.now < self.next {
            return;
        }
        self.next = cx.now + period;
        self.seen.resize(post.view.id_limit(), Time(0));
        self.partners.retain(|&peer| post.view.is_up(peer));
        while self.partners.len() < PARTNERS.min(post.view.up_count()) {
            self.partners.push(cx.rng.pick(&post.view.succession()[..post.view.up_count()]));
        }
        if !self.partners.is_empty() {
            let partner = cx.rng.pick(&self.partners);
            post.send(cx, partner, WatchMessage::Gossip(post.stamp(cx.now)));
        }
    }

    pub fn on_ask(&mut self, cx: &mut Cx, post: &mut Post, from: Endpoint, stamp: Stamp) {
        let ages: Bytes = self.ages(post, cx.now).collect();
        post.reply(cx, from, WatchMessage::Ages { stamp, ages });
    }

    fn ages(&mut self, post: &Post, now: Time) -> impl Iterator<Item = u8> {
        if let Some(own) = self.seen.get_mut(post.me.0 as usize) {
            *own = now;
        }
        self.seen.iter().map(move |seen| match seen.0 {
            0 => u8::MAX,
            at => (now.0 - at).div_ceil(UNIT.as_nanos() as u64).min(255) as u8,
        })
    }

    /// Merges a partner's answer, and gives the lead of the proof that there now is.
    pub fn on_ages(
        &mut self,
        post: &Post,
        now: Time,
        asked: Time,
        ages: &[u8],
    ) -> Option<Duration> {
        let times: [Time; 256] = core::array::from_fn(|age| match age {
            255 => Time(0),
            age => before(asked, UNIT * age as u32),
        });
        for (seen, &age) in self.seen.iter_mut().zip(ages) {
            *seen = (*seen).max(times[usize::from(age)]);
        }
        let mut counts = [0; 256];
        self.ages(post, now).for_each(|age| counts[usize::from(age)] += 1);
        let mut total = 0;
        let median = counts[..255].iter().position(|count| {
            total += count;
            total * 2 > post.view.roster_len()
        });
        median.map(|age| UNIT * age as u32)
    }
}
