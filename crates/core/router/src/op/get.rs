//! Reading a chunk: the nearest healthy holder, then the next, until one has it or a quorum lacks it.
//!
//! That quorum may have been replaced without knowing it, so one holder is then asked to confirm its
//! epoch. A read that finds its chunk never pays for that.

use super::Run;
use crate::heat::LEAST_READS;
use selvedge_types::net::Lane;
use selvedge_types::operation::{Done, Outcome};
use selvedge_types::request::{Ask, Refusal, Request};
use selvedge_types::{Bytes, Duration, Hash, OpId, PeerId, ViewVersion};

/// The most peers of one site that cache one chunk.
const MAX_CACHES: u64 = 12;

#[derive(Clone, Debug)]
pub(crate) struct Get {
    pub hash: Hash,
    /// How many of this caller's recent reads were of this chunk.
    pub heat: u16,
    pub cache: Option<PeerId>,
    /// The epoch in which a quorum lacked the chunk.
    pub lacked: Option<ViewVersion>,
}

impl Get {
    pub fn drive(&mut self, run: &mut Run) -> Option<Outcome> {
        let config = run.view.slot(self.hash.slot(run.view.slot_count()));
        let first = run.contacts.is_untried();
        self.lacked.take_if(|epoch| *epoch != config.epoch);
        if first {
            run.health.count_read();
            if let Some(cache) = self.cache.take_if(|cache| config.has_member(*cache)) {
                run.ask(cache, config.epoch, Ask::Get(self.hash), Bytes::new());
                return None;
            } else if let Some(cache) = self.cache {
                run.counters.cached_reads += 1;
                run.ask(cache, ViewVersion(0), Ask::GetCached(self.hash), Bytes::new());
                return None;
            }
        } else {
            let lacks = |peer| run.vouched(peer, config.epoch).is_some();
            if run.cx.bug("router-absent-from-one") && config.members().any(lacks) {
                return Some(Ok(Done::Absent));
            }
            if self.lacked.is_none() && config.is_quorum(lacks) {
                if config.missing.is_empty() {
                    self.lacked = Some(config.epoch);
                    config.members().chain(self.cache).for_each(|peer| run.contacts.forget(peer));
                } else {
                    run.blocked(Refusal::Incomplete);
                }
            }
            if config.members().chain(self.cache).any(|peer| run.is_awaited(peer))
                || !run.may_hedge()
            {
                return None;
            }
        }
        // Holders that the view calls down come last but are asked, since a minority's view is old.
        let mut ranked = run.by_rank(config.members());
        // One that has not been asked goes before one that has already failed, and a crowded one
        // goes last of its kind.
        ranked.sort_by_key(|&((down, silent, _), peer)| {
            (run.contacts.heard(peer).is_some(), down, silent, run.is_crowded(peer))
        });
        for ((down, silent, _), peer) in ranked {
            if run.may_ask(peer, config.epoch) && !run.would_refuse(peer) {
                run.counters.hedges += u64::from(!first);
                let ask = if self.lacked.is_some() { Ask::Confirm } else { Ask::Get };
                run.ask(peer, config.epoch, ask(self.hash), Bytes::new());
                if !down && !silent && !run.cx.rare("router-hedge-at-once") {
                    break;
                }
            }
        }
        None
    }

    /// One of a few nearby peers that every caller at this site picks for this chunk.
    pub fn choose_cache(&self, run: &mut Run) -> Option<PeerId> {
        // Holders that are overloaded are spared any chunk that is read again and again.
        let now = run.cx.now;
        let spares = self.heat >= LEAST_READS && {
            let holders = run.view.slot(self.hash.slot(run.view.slot_count())).up;
            holders.iter().any(|&peer| run.health.was_overloaded(now, peer) || run.is_crowded(peer))
        };
        let warmth = u64::from(self.heat / run.tuning.hot_reads.max(1)).max(spares.into());
        if warmth == 0 || run.view.roster_len() < run.cx.probe.scale.caching {
            return None;
        }
        let peers = run.view.site_members(run.health.nearest_site()?);
        let [.., a, b, c, d, _, _, _] = self.hash.0;
        let start = u64::from(u32::from_be_bytes([a, b, c, d]));
        let place = start + run.cx.rng.below((warmth + 2).min(MAX_CACHES));
        let peer = peers[place.checked_rem(peers.len() as u64)? as usize];
        let (down, silent, _) = run.rank(peer);
        (!down && !silent && !run.would_refuse(peer)).then_some(peer)
    }

    /// Tells `peer` that its bytes did not match, and leaves it time to mend them.
    pub fn on_rotten(&self, run: &mut Run, peer: PeerId, op: OpId) {
        run.cx.mark("router-rotten");
        run.counters.rotten += 1;
        if let Some(to) = run.view.endpoint(peer) {
            let report =
                Request { op, epoch: ViewVersion(0), priority: 0, ask: Ask::Rotten(self.hash) };
            run.cx.send(to, Lane::Data, &report);
        }
        run.retry_later(peer, op, Duration::from_millis(250));
    }
}
