//! When a member has heard from enough others to have everything that a slot ever acknowledged.

use selvedge_holder::local_store::{LocalStore, Slot};
use selvedge_types::{Cx, PeerId, SlotConfig, SlotId, TrustLevel, ViewVersion};
use selvedge_view::View;
use serde::{Deserialize, Serialize};

/// What a member says about its own copy.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CopyState {
    /// How far the copy can be believed.
    pub trust_level: TrustLevel,
    /// The last epoch in which it was caught up. A doubted member gives the last that its disk
    /// records, which counts only beside another member's.
    pub caught_up_in: ViewVersion,
    /// Whether it has lost segments, and may not have all their names back.
    pub is_bereft: bool,
    /// How often its process has lost names. That begins no epoch, but voids what it said before.
    pub name_losses: u32,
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
        let is_bereft = !has_names && store.replicas.is_bereft(slot);
        let name_losses = store.chunks.name_losses();
        CopyState { trust_level: held.trust_in_all(), caught_up_in, is_bereft, name_losses }
    }

    /// What holds of a copy whose parts were taken under these two claims.
    pub fn least(self, other: CopyState) -> CopyState {
        CopyState {
            trust_level: self.trust_level.min(other.trust_level),
            caught_up_in: self.caught_up_in.min(other.caught_up_in),
            is_bereft: self.is_bereft || other.is_bereft,
            name_losses: self.name_losses.max(other.name_losses),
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
    let copies = || copies.iter().filter(|(peer, _)| was_holder(peer)).map(|(_, copy)| copy);
    let has_lost =
        |it: &&CopyState| it.is_bereft || is_vouched && it.trust_level == TrustLevel::Blank;
    copies().any(|it| it.is_bereft) && copies().filter(has_lost).count() * 2 > config.holders.len()
}

/// Whether a move puts `peer` in the place of a bereft holder, which must still count if a missing
/// one returns bereft too.
pub fn replaces_bereft(config: &SlotConfig, peer: PeerId, copies: &[(PeerId, CopyState)]) -> bool {
    let Some(next) = config.next.as_ref().filter(|_| !config.missing.is_empty()) else {
        return false;
    };
    let leaves = |other| !next.contains(other) && !config.missing.contains(other);
    !config.holders.contains(&peer) && copies.iter().any(|it| it.1.is_bereft && leaves(&it.0))
}

/// `copies` are those of the members whose data the peer has taken, itself included. `heard_all`
/// says that they are all the members that are up.
pub fn is_enough(
    cx: &mut Cx,
    view: &View,
    Slot { config, held_since, .. }: &Slot,
    copies: &[(PeerId, CopyState)],
    heard_all: bool,
) -> bool {
    let lost = |peer| !view.is_up(peer) && view.member(peer).is_some_and(|member| member.lost);
    // Nothing more can be learned. A holder that is merely down may have the only copy of something.
    let exhausted = heard_all && config.holders.iter().all(|&peer| view.is_up(peer) || lost(peer));
    if !config.missing.is_empty() {
        // Nothing is certified from an incomplete slot. But an order can complete it at any time,
        // and the trust that was earned here then counts.
        cx.mark("level-incomplete-slot");
        return exhausted;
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
        Some((_, copy)) if copy.is_bereft && copy.name_losses > 0 => Some(copy.trust_level),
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
    let is_known = config.holders.iter().all(known) || cx.bug("order-covers-later-wipe");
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
