//! Reading a chunk: its home in the caller's site, then the nearest healthy holder, then the next,
//! until one has it or a quorum lacks it.
//!
//! That quorum may have been replaced without knowing it, so one holder is then asked to confirm its
//! epoch. A read that finds its chunk never pays for that.

use super::Run;
use super::visit::Visit;
use selvedge_flow::Supplier;
use selvedge_types::net::Lane;
use selvedge_types::operation::{Done, Failure, Outcome};
use selvedge_types::request::{Refusal, Request, RequestKind, Response, Sharing, Source};
use selvedge_types::{Bytes, Duration, Hash, OpId, PeerId, SlotConfig, ViewVersion};

/// A read that has been sent to so many caches in vain insists on a holder.
const MOST_REFERRALS: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    Read,
    /// To show that the holders have it.
    Check,
    /// To keep it as one of its homes.
    Fill,
    /// To find a file's parts, from a record that no other read is given.
    Takedown,
}

#[derive(Clone, Debug)]
pub(crate) struct Get {
    pub hash: Hash,
    pub purpose: Purpose,
    visit: Option<Visit>,
    /// The epoch in which a quorum lacked the chunk.
    pub lacked: Option<ViewVersion>,
    /// Whether a holder that lacks it has said that it was stored.
    pub is_lost: bool,
    referrals: u8,
    /// Whether the chunk has come from another site, perhaps by way of a cache.
    pub has_crossed: bool,
    /// Whom it has turned to since the router last looked.
    pub turned_to: Option<Supplier>,
}

impl Get {
    pub fn new(hash: Hash, purpose: Purpose) -> Get {
        Get {
            hash,
            purpose,
            visit: None,
            lacked: None,
            is_lost: false,
            referrals: 0,
            has_crossed: false,
            turned_to: None,
        }
    }

    pub fn choose_home(&mut self, run: &mut Run) {
        run.contacts.sharing = Sharing {
            keeps: self.is_fill(),
            follows: matches!(self.purpose, Purpose::Read | Purpose::Fill),
        };
        self.visit = match self.purpose {
            Purpose::Read => Visit::for_read(run, self.hash),
            Purpose::Fill => Visit::for_fill(run, self.hash),
            Purpose::Check if run.cx.bug("router-checks-the-cache") => {
                Visit::for_read(run, self.hash)
            }
            Purpose::Check | Purpose::Takedown => None,
        };
    }

    /// `holder` has sent request `op` on to another site's `cache`.
    pub fn on_referred(&mut self, run: &mut Run, holder: PeerId, op: OpId, cache: PeerId) {
        run.retry_later(holder, op, Duration::ZERO);
        let follows = run.contacts.sharing.follows;
        self.referrals = self.referrals.saturating_add(1);
        run.contacts.sharing.follows &= self.referrals < MOST_REFERRALS;
        if follows && run.view.is_up(cache) && run.contacts.heard(cache).is_none() {
            run.cx.mark("router-follows-referral");
            run.contacts.forget(holder);
            self.turned_to = Some(Supplier::Cache(cache));
            self.visit = Some(Visit::referred(run, cache, self.hash));
        }
    }

    /// Whether any cache may answer it.
    pub fn is_read(&self) -> bool {
        self.purpose == Purpose::Read
    }

    pub fn is_fill(&self) -> bool {
        self.purpose == Purpose::Fill
    }

    pub fn home(&self) -> Option<PeerId> {
        self.visit.as_ref().map(|visit| visit.home)
    }

    pub fn drive(&mut self, run: &mut Run) -> Option<Outcome> {
        let config = run.view.slot(self.hash.slot(run.view.slot_count()));
        let first = run.contacts.is_untried();
        self.lacked.take_if(|epoch| *epoch != config.epoch);
        if first {
            if let Some(visit) = &self.visit {
                if run.may_spend(visit.home) && run.may_read(visit.home) {
                    visit.begin(run, self.hash);
                }
                return None;
            }
        } else if self.visit.as_mut().is_some_and(|visit| visit.waits(run, self.hash, &config)) {
            return None;
        } else {
            let lacks = |peer| run.acked(peer, config.epoch).is_some();
            if run.cx.bug("router-absent-from-one") && config.members().any(lacks) {
                return Some(Ok(Done::Absent));
            }
            if self.is_lost && (self.lacked.is_some() || config.is_quorum(lacks)) {
                let (cause, retry_after) = (Failure::NO_GOOD_COPY.into(), Failure::OPERATOR_WAIT);
                return Some(Err(Failure::Refused { cause, retry_after }));
            }
            if self.lacked.is_none() && config.is_quorum(lacks) {
                if config.missing.is_empty() {
                    self.lacked = Some(config.epoch);
                    config.members().chain(self.home()).for_each(|peer| run.contacts.forget(peer));
                } else {
                    run.blocked(Refusal::Incomplete);
                }
            }
            if config.members().chain(self.home()).any(|peer| run.is_awaited(peer))
                || !run.may_hedge()
            {
                return None;
            }
        }
        self.visit.iter_mut().for_each(Visit::end);
        let mut is_waiting = false;
        // Holders that the view calls down come last but are asked, since a minority's view is old.
        let mut ranked = run.by_rank(config.members());
        // One that has not been asked goes before one that has already failed, and a crowded
        // or thin one goes last of its kind. A file's part waits for a holder of the site, however busy.
        let is_far = |run: &Run, peer| run.homes.reads_files() && !run.spares_line(peer);
        let best = config.members().map(|peer| run.speed(peer)).max();
        ranked.sort_by_key(|&((down, silent, _), peer)| {
            (
                run.contacts.heard(peer).is_some(),
                down,
                silent,
                run.is_crowded(peer),
                is_far(run, peer),
                run.speed(peer).steps_below(best),
            )
        });
        for ((down, silent, _), peer) in ranked {
            let is_near = |peer| run.spares_line(peer) && run.contacts.heard(peer).is_none();
            let waits = is_far(run, peer) && config.members().any(is_near);
            if is_waiting && (down || silent || waits) {
                break;
            }
            if run.may_ask(peer, config.epoch) && !run.would_refuse(peer) {
                if !run.may_read(peer) {
                    is_waiting = true;
                    continue;
                }
                run.counters.hedges += u64::from(!first);
                let kind =
                    if self.lacked.is_some() { RequestKind::Confirm } else { RequestKind::Get };
                run.ask(peer, config.epoch, kind(self.hash), Bytes::new());
                self.turned_to.get_or_insert(Supplier::Holder);
                if self.lacked.is_none() && run.spares_line(peer) && !down && !silent {
                    self.visit = Some(Visit::to(run, peer, 1));
                }
                if !down && !silent && !run.cx.rare("router-hedge-at-once") {
                    break;
                }
            }
        }
        self.ask_missing(run, &config);
        None
    }

    /// Once every member has been tried, asks the missing holders that are up. It may be long
    /// before a view can take them back, and their bytes are checked like any others.
    fn ask_missing(&self, run: &mut Run, config: &SlotConfig) {
        if config.missing.is_empty()
            || config
                .members()
                .any(|peer| run.contacts.heard(peer).is_none() || run.is_awaited(peer))
        {
            return;
        }
        for &peer in config.missing.iter().filter(|&&peer| !config.has_member(peer)) {
            if run.view.is_up(peer) && run.contacts.has_room_for(peer) {
                run.blocked(Refusal::Incomplete);
                if run.may_ask(peer, config.epoch) && !run.would_refuse(peer) && run.may_read(peer)
                {
                    run.ask(peer, config.epoch, RequestKind::Get(self.hash), Bytes::new());
                }
            }
        }
    }

    /// Whether `body`, which came with `response`, is the chunk.
    pub fn accepts(
        &mut self,
        run: &mut Run,
        peer: PeerId,
        op: OpId,
        response: &Response,
        body: &[u8],
    ) -> bool {
        let is_trusted =
            run.cx.bug("router-trusts-cache") && matches!(response, Response::Cached { .. });
        if Hash::of(body) != self.hash && !is_trusted {
            self.visit_to(peer).for_each(Visit::end);
            self.on_rotten(run, peer, op);
            return false;
        }
        self.has_crossed = !run.spares_line(peer)
            || matches!(response, Response::Cached { source: Source::Fetched { .. }, .. });
        true
    }

    /// Learns of the site's cache from the answer that brings a chunk of `size`, or its first part.
    pub fn take_hints(&self, run: &mut Run, response: &Response, size: u32) {
        run.homes.on_size(size);
        if self.is_read() {
            if let Response::Hot { homes } | Response::Cached { homes, .. } = *response {
                run.homes.on_heat(run.cx.now, self.hash, homes);
            }
            if let Response::Cached { source, .. } = *response {
                run.homes.on_read(source, size as usize);
            }
        }
    }

    /// Its visit, if that is to `peer`.
    pub fn visit_to(&mut self, peer: PeerId) -> impl Iterator<Item = &mut Visit> {
        self.visit.iter_mut().filter(move |visit| visit.home == peer)
    }

    /// Tells `peer` that its bytes did not match, and leaves it time to mend them.
    fn on_rotten(&self, run: &mut Run, peer: PeerId, op: OpId) {
        run.cx.mark("router-rotten");
        run.counters.rotten += 1;
        if let Some(to) = run.view.endpoint(peer) {
            run.cx.send(to, Lane::Data, &Request::new(op, RequestKind::Rotten(self.hash)));
        }
        run.retry_later(peer, op, Duration::from_millis(250));
    }
}
