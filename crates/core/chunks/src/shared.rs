//! What learning, fetching and serving share.

use crate::message::Wanted;
use crate::{Notice, Tuning};
use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::{sync::Arc, vec::Vec};
use selvedge_net::flow::{Destination, Place};
use selvedge_store::{Bandwidth, Presence, Segments};
use selvedge_types::net::Endpoint;
use selvedge_types::{Duration, Hash, PeerId, SlotConfig, SlotId, Time, TrustLevel, ViewVersion};
use selvedge_view::{Condition, View};

/// What a body costs against the bandwidth limit besides its bytes.
pub(crate) const PER_BODY: u64 = 1024;

/// Who waits for the store.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Ticket {
    Peer(u64),
    Learn(SlotId, u64),
    /// Nobody waits for this write to the slot.
    Unawaited(SlotId),
    /// With when it was asked for.
    Serve(Endpoint, Wanted, Time),
}

#[derive(Clone)]
pub(crate) struct Shared {
    pub tuning: Tuning,
    pub slots: u32,
    pub store: Segments<Ticket>,
    /// While the view lists this very process.
    pub seat: Option<(Arc<View>, PeerId)>,
    /// The slots of which this process is known to have every body that the peer acknowledged, each
    /// with the exceptions: those that have gone bad since.
    pub intact: BTreeMap<SlotId, BTreeSet<Hash>>,
    /// The peer's incomplete slots, as of the last view in which they were asked for.
    incomplete: (ViewVersion, Vec<SlotId>),
    /// Repair goes slowly until then.
    busy_until: Time,
    pub notices: VecDeque<Notice>,
}

impl Shared {
    pub fn new(store: Segments<Ticket>, slots: u32, tuning: Tuning) -> Shared {
        let (intact, incomplete, notices) = Default::default();
        Shared {
            tuning,
            slots,
            store,
            seat: None,
            intact,
            incomplete,
            busy_until: Time(0),
            notices,
        }
    }

    /// The slot's config, once this process may speak for what its disk has.
    pub fn config(&self, slot: SlotId) -> Option<SlotConfig> {
        let (view, _) = self.seat.as_ref().filter(|_| self.store.is_open())?;
        (slot.0 < view.slot_count()).then(|| view.slot(slot))
    }

    /// Whether the view has this peer neither holding the slot nor owing it any data.
    pub fn has_handed_over(&self, slot: SlotId) -> bool {
        let seat = self.seat.as_ref().zip(self.config(slot));
        seat.is_some_and(|((_, me), config)| {
            !config.has_member(*me) && !config.missing.contains(me)
        })
    }

    /// Whether the peer may have acknowledged a body that it lacks now.
    fn may_have_lost(&self, name: &Hash) -> bool {
        self.intact.get(&name.slot(self.slots)).is_none_or(|gone_bad| gone_bad.contains(name))
    }

    /// Whether it is so with any body that is wanted in the slot.
    fn may_have_lost_any(&self, slot: SlotId) -> bool {
        let is_wanted = |name| self.store.lookup(name) == Presence::Wanted;
        self.intact.get(&slot).is_none_or(|gone_bad| gone_bad.iter().any(is_wanted))
    }

    /// Whether the other copy of a chunk that was acknowledged here may be out of reach. Its name
    /// may then not be given up.
    pub fn awaits_copy(&self, name: &Hash, config: &SlotConfig) -> bool {
        self.may_have_lost(name) && !self.fellows_away(config).is_empty()
    }

    /// The holders that are down or failing, without whom a slot that wants bodies can't be filled.
    pub fn awaited(&self, slot: SlotId, config: &SlotConfig) -> Vec<PeerId> {
        let Some((view, me)) = &self.seat else { return Vec::new() };
        if config.missing.is_empty() {
            let away = self.fellows_away(config);
            return if away.is_empty() || self.may_have_lost_any(slot) { away } else { Vec::new() };
        }
        let blocks = |peer: &PeerId| {
            let is_kept = |source| !self.may_pass_over(slot, source);
            peer != me && is_failing(view, *peer) && view.endpoint(*peer).is_some_and(is_kept)
        };
        config.up.iter().copied().filter(blocks).collect()
    }

    /// The holders that are down or failing, and may have made a quorum with this one.
    fn fellows_away(&self, config: &SlotConfig) -> Vec<PeerId> {
        let Some((view, me)) = &self.seat else { return Vec::new() };
        // An incomplete slot calls nothing absent, and gets its missing holders back by itself.
        if !config.holders.contains(me) || !config.missing.is_empty() {
            return Vec::new();
        }
        config
            .holders
            .iter()
            .copied()
            .filter(|peer| peer != me && may_return(view, *peer))
            .collect()
    }

    /// Whether a search need not wait for a body that `source` can't read. If every other holder
    /// is sure that it lacks the chunk, no quorum acknowledged it.
    pub fn may_pass_over(&self, slot: SlotId, source: Endpoint) -> bool {
        let Some(((view, me), config)) = self.seat.as_ref().zip(self.config(slot)) else {
            return false;
        };
        let Some(source) = view.peer_at(source).filter(|&peer| is_failing(view, peer)) else {
            return false;
        };
        // A holder that was declared lost may have had the other copy, so it must answer like any.
        let can_answer = |peer| view.is_up(peer) && !is_failing(view, peer);
        let is_alone = config.holders.iter().all(|&peer| peer == source || can_answer(peer));
        // In an incomplete slot the missing holders are asked too. Nobody there has caught up, so
        // only a disk that has never been in doubt can be sure.
        let is_sure = |&peer: &PeerId| {
            let is_trusted =
                view.member(peer).is_some_and(|it| it.trust_level == TrustLevel::Trusted);
            peer == source || is_trusted && can_answer(peer)
        };
        let hears_all =
            config.missing.is_empty() || config.holders.iter().chain(&config.missing).all(is_sure);
        let is_minority = is_alone && config.holders.len() > 1 && hears_all;
        // Giving up the source's copy is not giving up the one that a holder who is away may have.
        let is_away = |peer: &PeerId| peer != me && may_return(view, *peer);
        let awaits_another = config.missing.is_empty() && config.holders.iter().any(is_away);
        is_minority || !may_return(view, source) && !awaits_another
    }

    /// The unfilled slots that run no role until a move has ended, those with declared roles first.
    pub fn pressing(&mut self) -> Vec<SlotId> {
        let Some((view, me)) = &self.seat else { return Vec::new() };
        let (version, slots) = &mut self.incomplete;
        if core::mem::replace(version, view.version()) != view.version() {
            let is_incomplete = |it: SlotConfig| !it.missing.is_empty() && it.has_member(*me);
            *slots = view.unusual_slots().filter(|&slot| is_incomplete(view.slot(slot))).collect();
            slots.sort_by_cached_key(|&slot| view.declared_in(slot).next().is_none());
        }
        slots.iter().copied().filter(|&slot| self.store.next_unfilled(slot) == Some(slot)).collect()
    }

    /// The others that may have a body. A missing holder that is back is one, since the survivor's
    /// disk may fail before the move that would let it in has ended.
    pub fn sources(&self, config: &SlotConfig) -> Vec<Endpoint> {
        let Some((view, me)) = &self.seat else { return Vec::new() };
        let back = config.missing.iter().filter(|&&it| view.is_up(it) && !config.has_member(it));
        let others = config.up.iter().chain(back).filter(|&peer| peer != me);
        others.filter_map(|&peer| view.endpoint(peer)).collect()
    }

    pub fn version(&self) -> Option<ViewVersion> {
        Some(self.seat.as_ref()?.0.version())
    }

    pub fn endpoint(&self, peer: PeerId) -> Option<Endpoint> {
        self.seat.as_ref()?.0.endpoint(peer)
    }

    pub fn is_busy(&self, now: Time) -> bool {
        now < self.busy_until
    }

    pub fn note_request(&mut self, now: Time) {
        self.busy_until = now + Duration::from_secs(1);
    }

    /// The window that fetches from `source` are under.
    pub fn way_from(&self, source: Endpoint) -> Option<(PeerId, Destination)> {
        let (view, me) = self.seat.as_ref()?;
        let (peer, home) = (view.peer_at(source)?, view.member(*me).map(|it| it.site));
        Some((peer, Place { me: Some(*me), home }.reading_from(view, peer)))
    }

    /// Counts bytes to or from `other` against the limit that applies now.
    pub fn charge(&self, bandwidth: &mut Bandwidth, now: Time, other: Endpoint, bytes: u64) {
        let Tuning { repair_bytes_per_s: calm, busy_repair_bytes_per_s: busy, .. } = self.tuning;
        let limit = if self.is_busy(now) { busy } else { calm };
        bandwidth.charge(
            now,
            bytes + PER_BODY,
            self.share_of_line(other).unwrap_or(limit).min(limit),
        );
    }

    /// This peer's equal share of the operator's limit for its site, if `other` is elsewhere.
    fn share_of_line(&self, other: Endpoint) -> Option<u64> {
        let (limit, (view, me)) = (self.tuning.site_repair_bytes_per_s?, self.seat.as_ref()?);
        let site = view.member(*me)?.site;
        let peers = view.site_members(site).iter().filter(|&&peer| view.is_up(peer)).count();
        matches!(self.way_from(other)?.1, Destination::Site(_)).then(|| limit / peers.max(1) as u64)
    }
}

fn is_failing(view: &View, peer: PeerId) -> bool {
    view.member(peer).is_some_and(|it| it.disk.condition == Condition::Failing)
}

/// Whether the peer's bodies may be out of reach, and no operator has given them up.
fn may_return(view: &View, peer: PeerId) -> bool {
    view.member(peer).is_some_and(|it| !it.lost && (!it.is_up() || is_failing(view, peer)))
}
