//! When a member has heard from enough others to have everything that a slot ever acknowledged.

use selvedge_holder::local_store::{LocalStore, Losers, Slot};
use selvedge_types::{Cx, PeerId, SlotConfig, SlotId, TrustLevel, ViewVersion};
use selvedge_view::{Condition, View};
use serde::{Deserialize, Serialize};

/// What a member says about its own copy.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CopyState {
    /// How far the copy can be believed.
    pub trust_level: TrustLevel,
    /// The last epoch in which it was caught up. A doubted member gives the last that its disk
    /// records, which counts only beside another member's.
    pub caught_up_in: ViewVersion,
    /// Who has lost segments whose names it may not have back: itself, or holders that it replaced.
    pub losers: Losers,
    /// Few copies have any, and a peer reports on thousands.
    pub rare: Option<Rare>,
}

/// What a member says of its copy only after a loss, or in an incomplete slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rare {
    /// How often its process has lost names. That begins no epoch, but voids what it said before.
    pub name_losses: u32,
    /// Whether it knows all that it has acknowledged or been handed, though it may have missed the rest.
    pub remembers: bool,
    /// The last epoch of an incomplete slot in which it took the names of all members that were up.
    pub heard_all_in: ViewVersion,
}

impl CopyState {
    /// That of this peer's copy.
    pub fn own(store: &LocalStore, slot: SlotId, held: &Slot) -> CopyState {
        let caught_up_in = match held.trust_level {
            TrustLevel::Blank => ViewVersion(0),
            _ => held.caught_up_in.max(store.replicas.caught_up_in(slot)),
        };
        // Trust that is earned in an incomplete slot says nothing of what the missing holders had.
        let has_names = held.is_wholly_trusted() && held.config.missing.is_empty();
        let me = store.me().filter(|_| !has_names);
        let losers = me.map_or(Losers::Nobody, |me| store.replicas.losers(slot, me));
        let name_losses = store.chunks.name_losses();
        let mut rare = Rare { name_losses, ..Rare::default() };
        if !held.config.missing.is_empty() {
            rare.remembers = name_losses == 0 && !store.slots.is_unvouched(slot);
            rare.heard_all_in = held.heard_all_in;
        }
        let rare = (rare != Rare::default()).then_some(rare);
        CopyState { trust_level: held.trust_in_all(), caught_up_in, losers, rare }
    }

    /// The rest of what it says.
    pub fn rare(&self) -> Rare {
        self.rare.unwrap_or_default()
    }

    fn is_bereft(&self) -> bool {
        self.losers != Losers::Nobody
    }

    /// What holds of a copy whose parts were taken under these two claims.
    pub fn least(self, other: CopyState) -> CopyState {
        CopyState {
            trust_level: self.trust_level.min(other.trust_level),
            caught_up_in: self.caught_up_in.min(other.caught_up_in),
            losers: self.losers.and(other.losers),
            rare: Some(Rare {
                name_losses: self.rare().name_losses.max(other.rare().name_losses),
                remembers: self.rare().remembers && other.rare().remembers,
                heard_all_in: self.rare().heard_all_in.min(other.rare().heard_all_in),
            }),
        }
    }
}

/// Whether `peer` can have nothing that a member who had caught up in `caught_up_in`, and the
/// members that have been up since, don't also have.
pub fn is_excused(view: &View, peer: PeerId, caught_up_in: ViewVersion) -> bool {
    !view.is_up(peer) && view.member(peer).is_some_and(|member| member.since <= caught_up_in)
}

/// Whether those who have lost segments could have acknowledged a write by themselves, so that a
/// chunk may be gone whose name nobody has. A whole holder can't know what it missed.
///
/// Blank copies make the slot wait for an order instead, unless a restore `is_vouched` for.
pub fn is_quorum_bereft(
    config: &SlotConfig,
    copies: &[(PeerId, CopyState)],
    is_vouched: bool,
) -> bool {
    let was_holder = |peer| config.holders.contains(peer) || config.missing.contains(peer);
    let copies = || copies.iter().filter(|(peer, _)| was_holder(peer));
    let losers = |&(peer, copy): &(PeerId, CopyState)| match copy.trust_level {
        TrustLevel::Blank if is_vouched => copy.losers.and(Losers::One(peer)),
        _ => copy.losers,
    };
    let losses = || copies().map(losers).filter(|&it| it != Losers::Nobody);
    // A holder and its heir can both end up as holders, and one disk's loss counts once.
    let lost = match losses().fold(Losers::Nobody, Losers::and) {
        Losers::One(_) => 1,
        _ => losses().count(),
    };
    copies().any(|it| it.1.is_bereft()) && lost * 2 > config.holders.len()
}

/// The losses of the holder in whose place a move puts `peer`. They must still count if a missing
/// holder returns bereft too.
pub fn inherited(config: &SlotConfig, peer: PeerId, copies: &[(PeerId, CopyState)]) -> Losers {
    let is_heir = !config.missing.is_empty() && !config.holders.contains(&peer);
    let Some(next) = config.next.as_ref().filter(|_| is_heir) else { return Losers::Nobody };
    let leaves = |other| !next.contains(other) && !config.missing.contains(other);
    copies.iter().find(|it| leaves(&it.0)).map_or(Losers::Nobody, |it| it.1.losers)
}

/// Whether `copies`, of all the other members that are up, will do without the names that the disk
/// of `mute` can't list.
///
/// An order gives those up, as if the peer were down. In an incomplete slot, a member that has
/// caught up or heard `mute` since the refill took what that had then. Every later write has a second
/// holder, which still has it if it is trusted or has run since.
pub fn can_do_without(
    view: &View,
    slot: SlotId,
    mute: PeerId,
    copies: &[(PeerId, CopyState)],
) -> bool {
    let SlotConfig { holders, missing, .. } = view.slot(slot);
    let is_trusted = |copy: &CopyState| copy.trust_level == TrustLevel::Trusted;
    let trusted = copies.iter().map(|it| it.1).filter(is_trusted);
    let was_up = |epoch: &ViewVersion| view.member(mute).is_some_and(|it| it.since <= *epoch);
    let merged = copies.iter().map(|it| it.1.rare().heard_all_in).filter(was_up);
    let heard_in = trusted.map(|it| it.caught_up_in).chain(merged).max().unwrap_or_default();
    let remembers = |&peer: &PeerId| {
        let has_run = view.member(peer).is_some_and(|it| it.admitted <= heard_in);
        let copy = copies.iter().find(|it| it.0 == peer);
        copy.is_some_and(|(_, it)| is_trusted(it) || has_run && it.rare().name_losses == 0)
    };
    view.is_given_up(mute)
        || holders.contains(&mute)
            && !missing.contains(&mute)
            && view.incomplete_since(slot).is_some_and(|refilled| refilled <= heard_in)
            && holders.iter().filter(|&&peer| peer != mute).all(remembers)
}

/// Whether a move may take a missing holder back without the names of `mute`, which nobody may have
/// heard since the refill. `copies` are those of all other members.
///
/// Each write has a second keeper among the holders and the missing, unless an order has given one
/// up. If each move hears only keepers that remember, the last one has every name. Until then `mute`
/// must stay, in case one does not.
pub fn can_gather_without(
    view: &View,
    slot: SlotId,
    mute: PeerId,
    copies: &[(PeerId, CopyState)],
) -> bool {
    let config = view.slot(slot);
    may_be_passed_over(view, &config, mute)
        && config.floor == ViewVersion(0)
        && view.refilled_from_one(slot).is_none()
        && config.next.as_ref().is_some_and(|next| {
            next.contains(&mute) || config.missing.iter().all(|it| next.contains(it))
        })
        && copies.iter().filter(|it| it.1.rare().remembers).count() + 1 == config.members().count()
}

/// Whether `peer` is a holder with a failing disk, of a slot whose missing holders are all back.
pub fn may_be_passed_over(view: &View, config: &SlotConfig, peer: PeerId) -> bool {
    config.holders.contains(&peer)
        && view.member(peer).is_some_and(|it| it.disk.condition == Condition::Failing)
        && !config.missing.is_empty()
        && config.missing.iter().all(|&it| it != peer && view.is_up(it))
}

/// `copies` are those of the members whose data the peer has taken, itself included. `heard_all`
/// says that they are all the members that are up, but for those that it [`can_do_without`].
pub fn is_enough(
    cx: &mut Cx,
    view: &View,
    (slot, Slot { config, held_since, .. }): (SlotId, &Slot),
    copies: &[(PeerId, CopyState)],
    heard_all: bool,
) -> bool {
    let is_mute = |peer| !view.is_up(peer) || heard_all && copies.iter().all(|it| it.0 != peer);
    let lost = |peer| is_mute(peer) && view.member(peer).is_some_and(|member| member.lost);
    // Nothing more can be learned. A holder that is merely down may have the only copy of something.
    let exhausted = heard_all && config.holders.iter().all(|&peer| view.is_up(peer) || lost(peer));
    if !config.missing.is_empty() {
        // No absence is certified from an incomplete slot. But an order can complete it at any time,
        // and the trust that was earned here then counts. Once its roles run, they need the rest too.
        cx.mark("level-incomplete-slot");
        if config.lacks_logs() || !exhausted {
            return exhausted;
        }
    }
    // A doubted disk may be the one that has lost files, so its record needs a second.
    let seconds = |epoch| copies.iter().filter(|(_, copy)| copy.caught_up_in >= epoch).count() > 1;
    let counts = |it: &&CopyState| {
        it.trust_level == TrustLevel::Trusted
            || seconds(it.caught_up_in)
            || cx.bug("level-believes-one-record")
    };
    let claims = copies.iter().map(|(_, copy)| copy).filter(counts);
    let caught_up_in = claims.map(|copy| copy.caught_up_in).max().unwrap_or_default();
    if caught_up_in == config.epoch {
        return true;
    }
    // A disk forgets only between processes, unless it says so. So if a trusted copy has caught up
    // since a holder's start, the two together have all that this holder ever acknowledged.
    let trusted = copies.iter().filter(|(_, copy)| copy.trust_level == TrustLevel::Trusted);
    let made_good = trusted.map(|(_, copy)| copy.caught_up_in).max().unwrap_or_default();
    let held_since = if cx.bug("level-ignores-held-since") { ViewVersion(0) } else { *held_since };
    let is_made_good = |peer| {
        view.member(peer).is_some_and(|member| member.admitted.max(held_since) <= made_good)
            || made_good > ViewVersion(0) && cx.bug("level-forgives-later-loss")
    };
    let answer = |peer| match copies.iter().find(|(from, _)| *from == peer) {
        Some((_, copy)) if copy.is_bereft() && copy.rare().name_losses > 0 => {
            Some(copy.trust_level)
        }
        Some(_) if is_made_good(peer) => Some(TrustLevel::Trusted),
        Some((_, copy)) => Some(copy.trust_level),
        None => is_excused(view, peer, caught_up_in).then_some(TrustLevel::Trusted),
    };
    if config.is_enough(answer) {
        return true;
    }
    // An operator's word covers the disks as they were when it was given, and no later loss. While
    // the peer that it named is a holder, that one may have what a later start was rolled back from.
    let has_named = config.holders.iter().any(|&peer| view.is_given_up(peer));
    let least = if has_named { TrustLevel::Trusted } else { TrustLevel::Doubted };
    let known = |&peer: &PeerId| {
        answer(peer).is_none_or(|trust_level| trust_level >= least)
            || view.member(peer).is_none_or(|member| member.admitted <= config.floor)
    };
    // Nor does it cover a folder that it has not named, whose volume may only be late.
    let is_hidden = |&peer: &PeerId| {
        answer(peer) == Some(TrustLevel::Blank)
            && view.may_hide_folder(slot, peer)
            && !cx.bug("order-covers-unnamed-folder")
    };
    let is_known = config.holders.iter().all(known) && !config.holders.iter().any(is_hidden)
        || cx.bug("order-covers-later-wipe");
    let covered = exhausted && config.floor > ViewVersion(0);
    // It also stands for as long as the peer that it named stays down, once all others have spoken.
    let or_lost = |peer| answer(peer).or(lost(peer).then_some(TrustLevel::Trusted));
    let rest = config.holders.iter().all(|&peer| or_lost(peer).is_some());
    let ordered = is_known && (covered || rest && config.is_enough(or_lost));
    if ordered {
        cx.mark("level-by-order");
    }
    ordered
}
