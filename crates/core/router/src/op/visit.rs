//! A read's visit to one of its chunk's homes, before it turns to the holders.

use super::Run;
use crate::homes::{ranked, score};
use selvedge_net::WIDE_AREA;
use selvedge_types::request::Ask;
use selvedge_types::{Bytes, Duration, Hash, OpId, PeerId, SiteId, SlotConfig, Time, ViewVersion};

/// How many homes that are up are passed over before a read does without.
const SPARES: usize = 3;

/// A home that has said that the chunk is coming is asked again after this long, and then at
/// twice and four times that.
const POLL: Duration = Duration::from_millis(200);

#[derive(Clone, Debug)]
pub(crate) struct Visit {
    pub home: PeerId,
    /// How many homes share the chunk's reads.
    spread: u8,
    /// When to ask again, while the chunk is said to be coming.
    next_poll: Option<Time>,
    polls: u8,
    /// Whether the read has turned to the holders.
    is_over: bool,
}

impl Visit {
    /// The visit that a read should begin with, if any.
    pub fn for_read(run: &mut Run, hash: Hash) -> Option<Visit> {
        let site = run.health.nearest_site()?;
        let config = run.view.slot(hash.slot(run.view.slot_count()));
        let is_large = run.view.roster_len() >= run.cx.probe.scale.caching;
        let spread = if is_large { run.homes.spread(run.cx.now, &hash) } else { 1 };
        if spread == 1 && !is_worth_a_hop(run, hash, site, &config) {
            return None;
        }
        let peers = run.view.site_members(site).len();
        let others = peers - holders_in(run, site, &config).count();
        let turn = run.cx.rng.below(others.clamp(1, spread.into()) as u64) as usize;
        let home = homes(run, hash, site, &config).skip(turn).take(SPARES);
        let home = home.into_iter().find(|&peer| is_ready(run, peer))?;
        Some(Visit::to(home, spread))
    }

    /// The same for a home's own fetch. It asks only a home with a better claim, so that a site
    /// fetches a chunk once, and no two homes wait for each other.
    pub fn for_fill(run: &mut Run, hash: Hash) -> Option<Visit> {
        let (site, own) = (run.health.home?, score(&hash, run.cx.sender.peer?));
        let config = run.view.slot(hash.slot(run.view.slot_count()));
        if holders_in(run, site, &config).any(|peer| is_ready(run, peer)) {
            return None;
        }
        let better = homes(run, hash, site, &config).take_while(|&peer| score(&hash, peer) > own);
        let home = better.take(SPARES).find(|&peer| is_ready(run, peer))?;
        Some(Visit::to(home, 1))
    }

    fn to(home: PeerId, spread: u8) -> Visit {
        Visit { home, spread, next_poll: None, polls: 0, is_over: false }
    }

    pub fn begin(&self, run: &mut Run, hash: Hash) {
        run.counters.cached_reads += 1;
        let ask = Ask::GetCached { hash, homes: self.spread };
        run.ask(self.home, ViewVersion(0), ask, Bytes::new());
    }

    /// Whether the home is at work on the chunk. A second request would cross the same slow line.
    pub fn waits(&mut self, run: &mut Run, hash: Hash) -> bool {
        let Some(next_poll) = self.next_poll else { return false };
        if run.reached(next_poll) {
            (self.next_poll, self.polls) = (None, self.polls.saturating_add(1));
            run.remind(self.home, Ask::AwaitCached(hash));
        }
        true
    }

    /// The home's own fetch last moved `idle` ago.
    pub fn on_coming(&mut self, run: &mut Run, op: OpId, idle: Duration) {
        if !self.is_over {
            let poll = run.cx.now + POLL * (1 << self.polls.min(2));
            self.next_poll = Some(poll);
            run.on_held(self.home, op, poll, idle);
        }
    }

    /// The home is late, has refused, or has begun to send.
    pub fn end(&mut self) {
        (self.next_poll, self.is_over) = (None, true);
    }
}

fn is_worth_a_hop(run: &mut Run, hash: Hash, site: SiteId, config: &SlotConfig) -> bool {
    if holders_in(run, site, config).any(|peer| is_ready(run, peer)) {
        return false;
    }
    // A site that is cut off has only its cache.
    if run.homes.bypasses(&hash) {
        return config.members().all(|peer| !is_ready(run, peer));
    }
    // A caller that has named no site pays for none's line, so it goes by time alone.
    run.health.home.is_some()
        || run.health.round_trip(site).is_some_and(|time| time < WIDE_AREA)
            && config.members().all(|peer| run.rank(peer).2 >= WIDE_AREA || !is_ready(run, peer))
}

fn is_ready(run: &mut Run, peer: PeerId) -> bool {
    let (down, silent, _) = run.rank(peer);
    !down && !silent && !run.would_refuse(peer) && !run.is_crowded(peer)
}

fn holders_in<'a>(
    run: &Run<'a, '_>,
    site: SiteId,
    config: &SlotConfig,
) -> impl Iterator<Item = PeerId> + use<'a> {
    let view = run.view;
    let is_there = move |peer: &PeerId| view.member(*peer).is_some_and(|it| it.site == site);
    config.holders.clone().into_iter().filter(is_there)
}

/// The chunk's homes, best first.
fn homes<'a, 'c>(
    run: &Run<'a, '_>,
    hash: Hash,
    site: SiteId,
    config: &'c SlotConfig,
) -> impl Iterator<Item = PeerId> + use<'a, 'c> {
    let view = run.view;
    ranked(hash, view.site_members(site)).filter(move |&peer| {
        !config.holders.contains(&peer)
            && view.member(peer).is_some_and(|it| it.is_up() && !it.stalled && !it.has_bad_disk())
    })
}
