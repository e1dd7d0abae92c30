//! Holds this peer's proof, and renews it in time.

use super::{PROOF_LIFE, Silent, before};
use crate::post::{Post, group, relays};
use crate::{Roster, WatchMessage};
use alloc::{vec, vec::Vec};
use selvedge_types::{Cx, Duration, PeerId, Time};

/// After this many tries the peer is probably cut off, and asks less often.
const QUICK_TRIES: u32 = 6;

/// A peer that becomes a relay opens links to every group. In a large fabric it asks the relays of
/// this many other groups instead, and now and then that of any group.
const OTHER_GROUPS: usize = 4;
const ANY_GROUP_EVERY: u32 = 8;

#[derive(Clone, Default)]
pub(crate) struct Holder {
    /// When the newest proof began.
    proven: Option<Time>,
    /// The latest call for a fresh proof that is not yet met.
    wanted: Option<Time>,
    next_ask: Time,
    last_ask: Option<Time>,
    tries: u32,
    /// The planted bug by which a proof holds for ever.
    never_lapses: bool,
}

impl Holder {
    pub fn proven_since(&self) -> Option<Time> {
        self.proven
    }

    pub fn has_majority(&self, now: Time) -> bool {
        self.proven.is_some_and(|since| now - since < PROOF_LIFE || self.never_lapses)
    }

    pub fn deadline(&self) -> Time {
        self.next_ask
    }

    pub fn want(&mut self, post: &Post, now: Time) {
        self.wanted = Some(now);
        if self.tries <= QUICK_TRIES {
            let paced = self.last_ask.map_or(now, |last| last + post.spacing() / 2);
            self.next_ask = self.next_ask.min(paced);
        }
    }

    /// A new view may be all that an unproven peer was waiting for.
    pub fn on_view(&mut self, post: &Post, now: Time) {
        if !self.has_majority(now) {
            let paced = self.last_ask.map_or(now, |last| last + post.hedge() / 2);
            self.next_ask = self.next_ask.min(paced);
        }
    }

    pub fn tick(&mut self, cx: &mut Cx, post: &mut Post, silent: &mut Silent) {
        if cx.now < self.next_ask {
            return;
        }
        self.never_lapses = cx.bug("watch-no-lapse");
        silent.allow_for(
            post,
            self.proven
                .map(|_| post.tuning.hedge * 3 * self.tries.saturating_sub(QUICK_TRIES * 3 / 2)),
        );
        let Post { view, tuning, me, .. } = &*post;
        let direct = view.roster_len() <= tuning.direct_roster
            || (self.wanted.is_some() && view.roster_len() <= tuning.direct_fresh_roster);
        let group = group(view, *me);
        let waited = self.last_ask.is_some_and(|last| cx.now - last >= tuning.hedge);
        self.tries = if waited { self.tries.saturating_add(1) } else { self.tries.max(1) };
        let mut chosen =
            if direct { vec![*me] } else { silent.choose(post, group, cx.now, self.tries > 1) };
        if chosen.is_empty() && post.is_large() {
            cx.mark("watch-relay-of-other-group");
            chosen = self.other_relays(cx, post, silent);
        }
        if chosen.is_empty() || cx.rare("watch-own-relay") {
            cx.mark("watch-no-relay");
            chosen = vec![*me];
        } else if !direct
            && self.tries > 2
            && !post.is_strained()
            && (self.proven.is_some() || self.tries > QUICK_TRIES * 2 || !post.is_large())
        {
            // A relay that answers but proves nothing may be the only one that is cut off.
            let other = relays(view, group).nth(self.tries as usize % 3);
            chosen.extend(other.filter(|other| !chosen.contains(other)));
        }

        let max_lead = (cx.now - self.wanted.unwrap_or_default()).min(tuning.proof_reuse);
        // Just long enough for a relay that is itself hedging to say so.
        let patience = tuning.hedge * if self.tries <= QUICK_TRIES { 9 } else { 24 } / 8;
        let patience = patience + post.allowance();
        self.last_ask = Some(cx.now);
        self.next_ask = cx.now + patience;
        for relay in chosen {
            silent.asked(post, relay, cx.now);
            post.send(cx, relay, WatchMessage::Prove { stamp: post.stamp(cx.now), max_lead });
        }
    }

    /// One relay each of two groups, out of the same few for all peers of this group.
    fn other_relays(&self, cx: &mut Cx, post: &Post, silent: &Silent) -> Vec<PeerId> {
        let (groups, now) = (post.view.groups(), cx.now);
        if self.tries.is_multiple_of(ANY_GROUP_EVERY) {
            let group = &groups[cx.rng.below(groups.len() as u64) as usize];
            return relays(&post.view, group).take(1).collect();
        }
        let home = post.view.group_of(post.me).map_or(0, |(home, _)| home);
        let relay = |turn: usize| {
            let step = (1 + turn % OTHER_GROUPS) * groups.len() / (OTHER_GROUPS + 1);
            let group = &groups[(home + step) % groups.len()];
            silent.choose(post, group, now, false).pop().or(group.first().copied())
        };
        (0..2).filter_map(|each| relay(self.tries as usize % OTHER_GROUPS * 2 + each)).collect()
    }

    /// Takes a relay's answer to the question put at `asked`. True if the proof is the newest.
    pub fn on_proven(
        &mut self,
        cx: &mut Cx,
        post: &Post,
        asked: Time,
        lead: Duration,
        roster: Roster,
    ) -> bool {
        if roster < Roster::of(&post.view) {
            cx.mark("watch-proof-of-old-roster");
            return false;
        }
        let since = if cx.bug("watch-proof-from-arrival") { cx.now } else { before(asked, lead) };
        // The clock has no reading for a time before its origin, and rounding up would err young.
        if lead > asked - Time(0) || self.proven > Some(since) {
            return false;
        }
        self.proven = Some(since);
        self.wanted = self.wanted.filter(|&wanted| wanted > since);
        self.tries = 0;
        if self.wanted.is_none() {
            self.next_ask = (since + post.tuning.renew).max(cx.now + post.spacing());
        }
        true
    }
}
