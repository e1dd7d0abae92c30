//! The two peers that a peer behind NAT keeps links to. The nearer they are, the less the way
//! through them adds.

use super::Directory;
use crate::ends::Ends;
use crate::trunks::{Trunks, rendezvous};
use alloc::vec::Vec;
use arrayvec::ArrayVec;
use selvedge_types::{Backoff, Cx, Duration, PeerId, SiteId, Time};
use selvedge_view::View;

/// How often the relays are pinged, and how often candidates are while one is missing.
const KEEPALIVE: Duration = Duration::from_secs(5);
const SEARCH: Duration = Duration::from_millis(300);
/// How many sites of unknown distance are tried in each round.
const SURVEYED: usize = 8;
/// Only the best uplinks are tried, but those of at least so many sites.
const CHOICES: usize = 2;
/// Every change is gossiped, so a relay is replaced only by one that is this much nearer.
const WORTH_A_CHANGE: Duration = Duration::from_millis(10);
/// A second relay in the first one's site fails with it, which counts as this much distance.
const SAME_SITE: Duration = Duration::from_millis(150);
/// How many others a search that has found too little adds in each round.
const WIDENED: usize = 4;

/// What the choice of relays depends on.
pub struct RelayCx<'a> {
    pub ends: &'a mut Ends,
    pub trunks: &'a Trunks,
    pub directory: &'a Directory,
}

#[derive(Clone, Default)]
pub struct Relays {
    pub chosen: ArrayVec<PeerId, 2>,
    /// Those that were pinged in the last round.
    candidates: Vec<PeerId>,
    pub due: Time,
    /// Rounds in a row with a relay missing.
    misses: u32,
    /// How far the search has gone round the members.
    searched: usize,
}

impl Relays {
    /// A peer with no relay can't be reached, so it takes the first that answers.
    pub fn on_pong(&mut self, now: Time, view: &View, peer: PeerId) {
        let is_better = |&relay: &PeerId| view.is_up(peer) && !view.is_up(relay);
        if self.chosen.iter().all(is_better) && self.candidates.contains(&peer) {
            self.due = now;
        }
    }

    /// Replaces a relay that `view` has marked down, without waiting for the next round.
    pub fn on_view(&mut self, now: Time, view: &View) {
        if self.chosen.iter().any(|&relay| !view.is_up(relay)) {
            (self.due, self.misses) = (now, 0);
        }
    }

    /// Chooses among those that answered the last round, and pings the next round's.
    pub fn renew(
        &mut self,
        cx: &mut Cx,
        view: &View,
        me: PeerId,
        shunned: Option<SiteId>,
        RelayCx { ends, trunks, directory }: RelayCx,
    ) {
        let is_open = |peer| {
            peer != me
                && view.member(peer).is_some_and(|it| Some(it.site) != shunned)
                && directory.hidden(peer).is_none()
        };
        let is_fit = |peer| is_open(peer) && !ends.is_lately_silent(cx.now, peer);
        self.chosen.retain(|&mut relay| is_fit(relay));
        let old = core::mem::take(&mut self.chosen);
        for _ in 0..2 {
            let first = self.chosen.first().and_then(|&first| view.member(first));
            let cost = |peer| {
                let is_beside = first.zip(view.member(peer)).is_some_and(|(a, b)| a.site == b.site);
                let distance = ends.distance(peer).filter(|_| !ends.is_silent(peer));
                let distance = match old.contains(&peer) {
                    true => distance.unwrap_or_default(),
                    false => distance? + WORTH_A_CHANGE,
                };
                Some((
                    !view.is_up(peer),
                    view.weakness(peer),
                    distance + SAME_SITE * is_beside.into(),
                    peer,
                ))
            };
            let known = old.iter().chain(&self.candidates).copied();
            let best =
                known.filter(|&it| is_fit(it) && !self.chosen.contains(&it)).filter_map(cost);
            self.chosen.extend(best.min().map(|(.., peer)| peer));
        }

        // Before the first view nobody is up, and that view may need these relays.
        let is_usable = |peer| {
            is_fit(peer)
                && !view.is_spared_in_site(peer)
                && (view.is_up(peer) || self.chosen.is_empty())
        };
        let sites = (0..view.site_count() as u16).map(SiteId);
        let mut offers: Vec<_> = sites
            .map(|site| {
                (trunks.distance(site), rendezvous(view.site_members(site), me.0, is_usable))
            })
            .filter(|(_, peers)| !peers.is_empty())
            .collect();
        cx.rng.shuffle(&mut offers);
        offers.sort_by_key(|(_, peers)| view.weakness(peers[0]));
        let weakest = offers.get(CHOICES - 1).map_or(u8::MAX, |it| view.weakness(it.1[0]));
        offers.retain(|(_, peers)| view.weakness(peers[0]) <= weakest);
        offers.sort_by_key(|(distance, _)| *distance);
        let (unknown, known) = offers.split_at(offers.partition_point(|it| it.0.is_none()));
        let firsts = unknown.iter().take(SURVEYED).chain(known.iter().take(2)).map(|it| it.1[0]);
        let second = known.first().and_then(|it| it.1.get(1)).filter(|_| self.chosen.len() < 2);
        self.candidates = firsts.chain(second.copied()).collect();
        // The best offers may be dead or out of reach for good, so the search goes round all others.
        if !self.chosen.is_full() && self.misses > 0 {
            let (up, down) = view.succession().split_at(view.up_count());
            for (peers, count) in [(up, WIDENED), (down, usize::from(self.chosen.is_empty()))] {
                let others = peers.iter().filter(|&&peer| {
                    is_open(peer)
                        && (self.chosen.is_empty()
                            || is_usable(peer) && view.weakness(peer) <= weakest)
                });
                let first = (me.0 as usize + self.searched * count) % others.clone().count().max(1);
                self.candidates.extend(others.clone().chain(others).skip(first).take(count));
            }
            self.searched += 1;
        }
        for &peer in self.chosen.iter().chain(&self.candidates) {
            ends.ping(cx, view, peer, None);
        }
        let are_up = self.chosen.iter().all(|&relay| view.is_up(relay));
        let is_settled = self.chosen.is_full() && self.chosen == old && are_up;
        self.misses = if self.chosen == old { self.misses.saturating_add(1) } else { 0 };
        let search = Backoff::new(SEARCH, 5).wait(self.misses).min(KEEPALIVE);
        self.due = cx.now + if is_settled { KEEPALIVE } else { search };
    }
}
