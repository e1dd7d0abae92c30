//! One version of the roster and of every slot's holders.

mod backups;
mod beginnings;
mod cards;
mod declared;
mod deletions;
mod draft;
mod founding;
mod groups;
mod layout;
mod leftovers;
mod lone_starts;
mod losses;
mod lost_chunks;
mod member_requests;
mod old_addresses;
mod owner;
mod partings;
mod recall;
mod regions;
mod replaced;
mod revoked;
mod roster_edits;
mod row;
mod slot_edits;
mod snapshot;
mod successions;
mod uplinks;
mod versions;

pub use beginnings::Kinship;
pub use deletions::Pin;
pub use founding::{Founding, FoundingError, Grace};
pub use leftovers::{CopyReports, Need};
pub use lost_chunks::{LossReport, LostChunk, MAX_LOST_CHUNKS, Sighting};
pub use old_addresses::OldAddress;
pub use recall::Recall;
pub use replaced::Replaced;
pub use roster_edits::ANCHOR_BYTES;
pub(crate) use row::Row;
pub use snapshot::DecodeError;
pub use successions::{Reach, Successions};
pub use versions::{FIRST_VERSION, Outgrown, Versions};

use crate::{Candidate, Exposure, Member, pages::Pages};
use alloc::{collections::BTreeSet, sync::Arc, vec::Vec};
use core::fmt;
use declared::Declared;
use deletions::Deletions;
use layout::Layout;
use once_cell::race::OnceBox;
use row::{Fields, Rare};
use selvedge_types::net::Endpoint;
use selvedge_types::{
    Bytes, FabricId, Hash, Holders, PeerId, RoleId, SiteId, SlotConfig, SlotId, SmolStr,
    ViewVersion,
};
use serde::{Deserialize, Serialize};

/// The fields of a view that are not lists.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Header {
    fabric: FabricId,
    version: ViewVersion,
    /// The hash of the previous view's digest and of the edits since.
    link: Hash,
    rules: u16,
    grace: Grace,
    proposer: Option<PeerId>,
    /// The version that last changed the inputs of the target.
    retargeted: ViewVersion,
}

/// What the change that made a view touched.
#[derive(Debug, Default)]
struct Delta {
    members: Vec<PeerId>,
    slots: Vec<SlotId>,
    losses: Vec<crate::Loss>,
}

type Members = Pages<Member, 32>;
type Rows = Pages<Row, 256>;

/// The shared part of a view, which the next one starts from.
#[derive(Clone)]
struct Body {
    header: Header,
    members: Members,
    rows: Rows,
    sites: Arc<Vec<SmolStr>>,
    declared: Arc<Declared>,
    /// The last processes that were admitted as the whole roster, from rules 4 on.
    lone_starts: Arc<Vec<selvedge_types::Incarnation>>,
    deletions: Arc<Deletions>,
    lost_chunks: Arc<lost_chunks::LostChunks>,
    partings: Arc<partings::Partings>,
    skip: Option<Arc<backups::Skip>>,
    beginnings: Arc<beginnings::Beginnings>,
    old_addresses: Arc<old_addresses::OldAddresses>,
    /// The hosts that are shut out.
    revoked: Arc<BTreeSet<SmolStr>>,
    regions: Arc<regions::Regions>,
    replaced: Arc<Vec<Replaced>>,
    // The rest follows from the fields above.
    by_name: Arc<Vec<PeerId>>,
    slots_of: Pages<Arc<[SlotId]>, 64>,
    unusual: Arc<BTreeSet<SlotId>>,
    layout: Arc<OnceBox<Layout>>,
    roster_len: usize,
    up_count: usize,
    /// How many slots have fewer than three holders.
    short_slots: usize,
    /// The sum of the hashes of all members and rows, which an edit updates in constant time.
    sum: u128,
}

/// One version of the roster and of every slot's holders. It never changes.
pub struct View {
    body: Body,
    digest: Hash,
    /// `None` for a view that came from a snapshot.
    delta: Option<Delta>,
    succession: OnceBox<Vec<PeerId>>,
    snapshot: OnceBox<Bytes>,
    exposure: OnceBox<Exposure>,
}

impl View {
    /// The place of this view in the chain, from 1.
    pub fn version(&self) -> ViewVersion {
        self.body.header.version
    }

    /// Covers everything in this view, and every view before it.
    pub fn digest(&self) -> Hash {
        self.digest
    }

    /// Covers everything that decides holders and owners.
    pub fn placement_digest(&self) -> Hash {
        // Rules 3 order the owners differently.
        Hash::of(&self.body.sum.wrapping_add((self.rules() >= 3).into()).to_le_bytes())
    }

    /// The fabric.
    pub fn fabric(&self) -> FabricId {
        self.body.header.fabric
    }

    /// The version of the rules in force.
    pub fn rules(&self) -> u16 {
        self.body.header.rules
    }

    /// How long peers may be away.
    pub fn grace(&self) -> Grace {
        self.body.header.grace
    }

    /// The number of slots, which is fixed at founding.
    pub fn slot_count(&self) -> u32 {
        self.body.rows.len() as u32
    }

    /// A member, even one that was removed.
    #[inline]
    pub fn member(&self, peer: PeerId) -> Option<&Member> {
        self.body.members.get(peer.0)
    }

    /// The roster, by ascending id, without those removed.
    pub fn members(&self) -> impl Iterator<Item = (PeerId, &Member)> {
        self.body.roster()
    }

    /// One more than the highest id ever given out.
    pub fn id_limit(&self) -> usize {
        self.body.members.len()
    }

    /// The member with this name, even one that was removed.
    pub fn find(&self, name: &str) -> Option<PeerId> {
        self.body.find(name).ok()
    }

    /// Whether the member with this name has left the roster for good.
    pub fn was_removed(&self, name: &str) -> bool {
        let member = || self.find(name).and_then(|peer| self.member(peer));
        self.roster_len() < self.id_limit() && member().is_some_and(|member| !member.is_listed())
    }

    /// Whether `peer` is to leave, and the fabric could do without it now.
    pub fn is_parting(&self, peer: PeerId) -> bool {
        self.member(peer).is_some_and(|member| member.leaving)
            && self.slots_of(peer).len() == 0
            && self.check(&crate::Edit::Remove(peer)).is_ok()
    }

    /// How many members the roster has, up or down.
    pub fn roster_len(&self) -> usize {
        self.body.roster_len
    }

    /// How many members are up.
    pub fn up_count(&self) -> usize {
        self.body.up_count
    }

    /// Whether at most a third of the roster is down, so that peers that stay away may go out.
    pub(crate) fn may_put_out(&self) -> bool {
        self.up_count() * 3 >= self.roster_len() * 2
    }

    /// Whether `peer` is up.
    #[inline]
    pub fn is_up(&self, peer: PeerId) -> bool {
        self.body.is_up(peer)
    }

    /// Whether the listed process of `peer` has gone down or come back after view `seen`. Nothing else
    /// shows a freeze of all its clocks, so the ages that it had given orders by then are void.
    pub fn shows_absence(&self, peer: Option<PeerId>, seen: ViewVersion) -> bool {
        let member = peer.and_then(|peer| self.member(peer));
        member.is_some_and(|it| it.since > seen.max(it.admitted) && it.stop_token.is_none())
    }

    /// Where to send to `peer`.
    #[inline]
    pub fn endpoint(&self, peer: PeerId) -> Option<Endpoint> {
        self.member(peer).map(|member| Endpoint::Peer(member.address))
    }

    /// How many sites there are, some perhaps empty by now.
    pub fn site_count(&self) -> usize {
        self.body.sites.len()
    }

    /// The site's name, or an empty one if there is no such site.
    pub fn site_name(&self, site: SiteId) -> &str {
        self.body.sites.get(usize::from(site.0)).map_or("", SmolStr::as_str)
    }

    /// The sites with a peer that is marked down. It may only be cut off, and serve what has been closed since.
    pub fn unreached_sites(&self) -> alloc::collections::BTreeSet<&str> {
        self.members().filter(|it| !it.1.is_up()).map(|it| self.site_name(it.1.site)).collect()
    }

    /// The site with this name.
    pub fn find_site(&self, name: &str) -> Option<SiteId> {
        crate::site_names::position(&self.body.sites, name).map(|index| SiteId(index as u16))
    }

    /// The member whose listed incarnation owns ballot 0 of the next version.
    pub fn proposer(&self) -> Option<PeerId> {
        self.body.header.proposer
    }

    /// A slot in its present epoch. One that the fabric does not have has no holders.
    pub fn slot(&self, slot: SlotId) -> SlotConfig {
        let mut config = SlotConfig::default();
        let Some(row) = self.row(slot) else { return config };
        config.holders = row.holders();
        (config.placed, config.epoch) = (row.placed(), row.placed());
        if let Some(rare) = row.rare() {
            (config.next, config.missing) = (rare.next.clone(), rare.missing.clone());
            config.heard = rare.heard.clone();
            (config.floor, config.epoch) = (rare.floor, row.placed().max(rare.ordered));
        }
        for (peer, member) in row.members().filter_map(|peer| Some((peer, self.member(peer)?))) {
            config.epoch = config.epoch.max(member.since);
            if member.is_up() {
                config.up.push(peer);
            }
        }
        config
    }

    /// The view of the slot's last refill, if it still misses holders.
    pub fn incomplete_since(&self, slot: SlotId) -> Option<ViewVersion> {
        let rare = self.row(slot)?.rare().filter(|rare| !rare.missing.is_empty())?;
        Some(rare.refilled).filter(|&it| it > ViewVersion(0))
    }

    /// Whether a refill may have given the slot to a holder since the view `seen`. That one has then
    /// missed what the slot acknowledged before, whatever its disk has kept.
    pub fn may_be_refilled(&self, slot: SlotId, seen: ViewVersion) -> bool {
        let rare = self.row(slot).filter(|row| row.placed() > seen).and_then(Row::rare);
        rare.is_some_and(|rare| {
            // An order raises the floor too. Older rules don't always record which of the two did.
            let is_by_order =
                self.rules() >= 3 && rare.refilled == ViewVersion(0) && rare.ordered >= rare.floor;
            !rare.missing.is_empty() || rare.floor > seen && !is_by_order
        })
    }

    /// The slots of which `peer` is a holder or the incoming holder, ascending.
    pub fn slots_of(&self, peer: PeerId) -> impl ExactSizeIterator<Item = SlotId> + '_ {
        self.body.slots_of(peer).iter().copied()
    }

    /// The slots that would lose a copy with `peer`: those that it holds, and those that miss it.
    pub fn slots_needing(&self, peer: PeerId) -> impl Iterator<Item = SlotId> + '_ {
        let is_only_missed = move |slot: &SlotId| {
            let config = self.slot(*slot);
            config.missing.contains(&peer) && !config.members().any(|member| member == peer)
        };
        self.slots_of(peer).chain(self.unusual_slots().filter(is_only_missed))
    }

    /// The slots that are moving, incomplete or yielded, ascending.
    pub fn unusual_slots(&self) -> impl ExactSizeIterator<Item = SlotId> + '_ {
        self.body.unusual.iter().copied()
    }

    /// The members that differ from the version before, unless this view came from a snapshot.
    pub fn changed_members(&self) -> Option<&[PeerId]> {
        self.delta.as_ref().map(|delta| &delta.members[..])
    }

    /// The slots whose own record differs from the version before, unless this view came from a
    /// snapshot. The slots of [`View::changed_members`] may have new epochs and owners too.
    pub fn changed_slots(&self) -> Option<&[SlotId]> {
        self.delta.as_ref().map(|delta| &delta.slots[..])
    }

    /// The kinds whose roles are always on, with how many there are of each.
    pub fn declared(&self) -> &[(SmolStr, u32)] {
        &self.body.declared.kinds
    }

    /// The declared roles of one slot.
    pub fn declared_in(&self, slot: SlotId) -> impl Iterator<Item = RoleId> + '_ {
        self.body.declared.in_slot(slot, self.slot_count())
    }

    /// Whether the role is one of those that are always on.
    pub fn is_declared(&self, role: &RoleId) -> bool {
        self.body.declared.contains(role)
    }

    /// Where each slot belongs. This takes milliseconds, so keep it off the request path.
    pub fn target(&self) -> Vec<Holders> {
        let stand_ins = self.stand_ins();
        let takers =
            self.members().filter(|(peer, it)| it.takes_slots() || stand_ins.contains(peer));
        crate::target(&self.candidates(takers), self.slot_count())
    }

    pub(crate) fn takers(&self) -> impl Iterator<Item = (PeerId, &Member)> {
        self.members().filter(|(_, member)| member.takes_slots())
    }

    pub(crate) fn candidates<'a>(
        &self,
        members: impl Iterator<Item = (PeerId, &'a Member)>,
    ) -> Vec<Candidate> {
        members.map(|(peer, member)| self.body.candidate(peer, member)).collect()
    }

    /// The peers that are in the target only because too few take slots for three copies: those
    /// that are up, and of them first those with a usable disk that holds everything, that mean to
    /// stay, and that are on hosts and in sites of their own.
    pub fn stand_ins(&self) -> Holders {
        let mut all: Holders = self.takers().take(3).map(|(peer, _)| peer).collect();
        let takers = all.len();
        while !all.is_full() {
            let slot_bytes = self.told_slot_bytes();
            let able = self.members().filter(|(peer, it)| it.is_up() && !all.contains(peer));
            let rank = |&(peer, it): &(PeerId, &Member)| {
                let with: Holders = all.iter().copied().chain([peer]).collect();
                let fit = slot_bytes.and_then(|bytes| it.disk.slots_of_size(bytes));
                let too_many =
                    fit.map_or(0, |fit| u64::from(self.slot_count()).saturating_sub(fit));
                let disk =
                    (it.has_bad_disk() && !it.has_reached_size(), too_many, it.has_bad_disk());
                (disk, it.leaving, it.draining, self.crowding(&with), peer)
            };
            let Some((peer, _)) = able.min_by_key(rank) else { break };
            all.push(peer);
        }
        all[takers..].iter().copied().collect()
    }

    /// What the loss of one region, site or host would cost.
    pub fn exposure(&self) -> &Exposure {
        self.exposure.get_or_init(|| Exposure::of(self).into())
    }

    /// Whether every slot has three holders.
    pub fn is_redundant(&self) -> bool {
        self.body.short_slots == 0
    }

    /// The version that last changed which peers take slots, or their sites, regions, weights, sizes or rations.
    pub fn retargeted(&self) -> ViewVersion {
        self.body.header.retargeted
    }

    #[inline]
    pub(crate) fn row(&self, slot: SlotId) -> Option<&Row> {
        self.body.rows.get(slot.0)
    }

    pub(crate) fn rows(&self) -> impl Iterator<Item = (SlotId, &Row)> {
        (0..).map(SlotId).zip(self.body.rows.iter())
    }
}

impl Body {
    fn roster(&self) -> impl Iterator<Item = (PeerId, &Member)> {
        (0..).map(PeerId).zip(self.members.iter()).filter(|(_, member)| member.is_listed())
    }

    /// The member with this name, or else the name's place in `by_name`.
    fn find(&self, name: &str) -> Result<PeerId, usize> {
        let name_of = |peer: &PeerId| self.members.get(peer.0).map(|member| member.name.as_str());
        self.by_name.binary_search_by_key(&Some(name), name_of).map(|index| self.by_name[index])
    }

    #[inline]
    fn is_up(&self, peer: PeerId) -> bool {
        self.members.get(peer.0).is_some_and(Member::is_up)
    }

    fn slots_of(&self, peer: PeerId) -> &[SlotId] {
        self.slots_of.get(peer.0).map_or(&[], |slots| slots)
    }
}

impl fmt::Debug for View {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "View({}, {:?})", self.version(), self.digest)
    }
}

impl PartialEq for View {
    fn eq(&self, other: &View) -> bool {
        self.digest == other.digest
    }
}

impl Eq for View {}

impl core::hash::Hash for View {
    fn hash<H: core::hash::Hasher>(&self, state: &mut H) {
        self.digest.hash(state);
    }
}
