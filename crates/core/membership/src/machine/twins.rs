//! Keeps a folder and an image of it, which can't tell that it is one, from running as two fabrics.
//!
//! Each is a process of the same name at another address, and so the other's *twin*. A start at a new
//! address asks at the listed one, and casts no vote while a twin answers. If most members have moved
//! all the same, their old folders are a quorum that knows none of the new addresses. So each mover
//! keeps knocking at its old address, and a start that meets no running member first waits for a knock.
//! Views list those addresses too, for a mover that gets a new disk or is removed.

use super::Membership;
use crate::presence::Ending;
use crate::wire::{MembershipMessage as Message, TwinMessage};
use alloc::{format, string::String, vec::Vec};
use selvedge_types::net::{Sender, SocketAddr};
use selvedge_types::{Cx, Duration, Incarnation, PeerId, SmolStr, Time, ViewVersion};
use selvedge_view::{MemberRequest, OldAddress, View};

/// An old address may be a stranger's by now, so it is not dialled for ever.
const KNOCK_FOR: Duration = Duration::from_secs(30 * 24 * 3600);
const RESUMPTIONS_KEPT: usize = 32;
/// How long a start withholds its vote once it knows of a twin.
const HOLD: Duration = Duration::from_secs(3);

/// A process that has answered a knock.
struct Twin {
    address: SocketAddr,
    incarnation: Incarnation,
    was_admitted: bool,
    heard_at: Time,
}

#[derive(Default)]
pub(super) struct Twins {
    /// Where the folder's view had the members, if this process is elsewhere, until most are.
    origins: Vec<(PeerId, SocketAddr)>,
    /// The version of that view.
    first_view: ViewVersion,
    /// The last view in which the movers were counted.
    counted_in: ViewVersion,
    /// Whether a copy may have gone on while the folder lay unused.
    is_suspect: bool,
    /// Whether this process has met a running member before it was admitted.
    has_company: bool,
    /// Until when it waits for a knock, if it has not.
    listens_until: Time,
    holds_until: Time,
    /// When a stop that was put off begins at the latest.
    stop_at: Option<Time>,
    was_knocked: bool,
    knock_at: Time,
    /// The old addresses of the removed members that it knocks for.
    inherited: Vec<(SmolStr, OldAddress)>,
    /// What it has asked views to list, until one does.
    told: Option<Vec<OldAddress>>,
    found: Option<Twin>,
}

impl Membership {
    /// Takes word, right after the boot, that a copy may have gone on while the folder lay unused.
    pub fn suspect_copy(&mut self) {
        assert!(!self.view_log.is_open(), "a copy is noted as the folder opens");
        self.twins.is_suspect = true;
    }

    /// Takes the folder's view. A resumed folder has left no other behind, and the folders that a
    /// restore replaces are of another history.
    pub(super) fn note_origins(&mut self, cx: &Cx, view: &View) {
        self.twins.first_view = view.version();
        let member = self.presence.member(view).filter(|_| !self.history().is_pending());
        let Some(member) = member else { return };
        if self.twins.is_suspect {
            self.twins.listens_until = cx.now + self.tuning.repeat;
        }
        if member.address != self.presence.identity.address && !self.is_resumed() {
            self.twins.origins = view.members().map(|(peer, it)| (peer, it.address)).collect();
        }
    }

    /// Takes what a new view has of old addresses. Only the one that admits this process may know more
    /// of its own than the folder does.
    pub(super) fn follow_old_addresses(&mut self, view: &View, is_admission: bool) {
        let inherited = self.me().into_iter().flat_map(|me| view.old_addresses_left_to(me));
        self.twins.inherited = inherited.map(|(name, it)| (name.into(), *it)).collect();
        for listed in
            self.me().filter(|_| is_admission).map_or(&[][..], |me| view.old_addresses(me))
        {
            let is_known =
                |it: &OldAddress| it.address == listed.address && it.wall_ms >= listed.wall_ms;
            if !self.view_log.partings.left.iter().any(is_known) {
                self.keep_old_address(*listed);
            }
        }
    }

    /// Notes the sender of any message. One with a later view may be of this start's own first view.
    pub(super) fn note_company(&mut self, sender: Sender) {
        self.twins.has_company |=
            !self.presence.was_admitted && sender.peer.is_some() && sender.view <= self.version();
    }

    /// Until when this process casts no vote.
    pub(super) fn abstains_until(&self) -> Time {
        match (self.presence.was_admitted, self.twins.has_company) {
            (true, _) => Time(0),
            (false, true) => self.twins.holds_until,
            (false, false) => self.twins.holds_until.max(self.twins.listens_until),
        }
    }

    /// Whether a mover has said that this folder was left behind.
    pub(super) fn was_knocked(&self) -> bool {
        self.twins.was_knocked
    }

    /// Whether a stop must wait for the admission that the wait for a knock has delayed. A process that
    /// ends sooner leaves no stop token. A fellow's wait may have only just begun.
    pub(super) fn puts_off_stop(&mut self, now: Time) -> bool {
        let latest = self.twins.stop_at.unwrap_or(now + self.tuning.repeat * 2);
        let is_delayed = self.twins.listens_until > Time(0) && !self.twins.has_company;
        let is_starting = !self.presence.was_admitted && self.presence.ending == Ending::No;
        let waits = is_delayed && self.is_resumed() && is_starting && now < latest;
        self.twins.stop_at = waits.then_some(latest);
        waits
    }

    /// Begins such a stop if that is due, and says when it is.
    pub(super) fn resume_stop(&mut self, cx: &mut Cx) -> Time {
        if self.twins.stop_at.is_some_and(|at| at <= cx.now || self.presence.was_admitted) {
            self.stop(cx);
        }
        self.twins.stop_at.unwrap_or(Time::NEVER)
    }

    /// Knocks if that is due, and says when it next is.
    pub(super) fn knock(&mut self, cx: &mut Cx, view: &View) -> Time {
        if self.presence.is_listed && core::mem::take(&mut self.twins.is_suspect) {
            self.note_resumption(cx, view);
        }
        if self.presence.is_closing() {
            return Time::NEVER;
        }
        if let Some(me) = self.me() {
            self.note_move(cx, view, me);
            self.view_log.partings.left.retain(|it| age(cx, it.wall_ms) < KNOCK_FOR);
            self.twins.inherited.retain(|(_, it)| age(cx, it.wall_ms) < KNOCK_FOR);
            self.tell_old_addresses(cx, view, me);
        }
        let may_ask = self.me().is_none() && !self.twins.origins.is_empty();
        if !may_ask && self.view_log.partings.left.is_empty() && self.twins.inherited.is_empty() {
            return Time::NEVER;
        }
        if self.twins.knock_at <= cx.now {
            self.twins.knock_at = cx.now + self.tuning.repeat / 2;
            let name = &self.presence.identity.name;
            if let Some(listed) = self.listed_elsewhere(view) {
                send(cx, listed, TwinMessage::Knock(name.clone(), None));
            }
            let own = self.view_log.partings.left.iter().map(|it| (name, it));
            let all = own.chain(self.twins.inherited.iter().map(|(name, it)| (name, it)));
            for (name, left) in all.filter(|_| self.presence.is_listed) {
                if !view.listed_at(left.address).any(|(_, member)| member.is_up()) {
                    send(cx, left.address, TwinMessage::Knock(name.clone(), Some(left.view)));
                }
            }
        }
        self.twins.knock_at
    }

    fn tell_old_addresses(&mut self, cx: &mut Cx, view: &View, me: PeerId) {
        let left = &self.view_log.partings.left;
        // Turning a twin away is not worth a view.
        let key = |it: &OldAddress| (it.address, it.wall_ms);
        if view.old_addresses(me).iter().map(key).eq(left.iter().map(key)) {
            self.twins.told = None;
        } else if self.twins.told.as_ref() != Some(left) {
            let all = self.twins.told.insert(left.clone()).clone();
            self.request_edit(cx, MemberRequest::OldAddresses(all));
        }
    }

    /// A fabric that starts again after a pause may be the second to go on from its view.
    fn note_resumption(&mut self, cx: &Cx, view: &View) {
        if !self.twins.has_company {
            let resumed = &mut self.view_log.partings.resumed;
            let uptime_ms = (cx.now - self.booted_at).as_millis() as u64;
            resumed.push((
                self.twins.first_view..view.version(),
                cx.wall_ms.saturating_sub(uptime_ms),
            ));
            resumed.drain(..resumed.len().saturating_sub(RESUMPTIONS_KEPT));
            self.record_partings();
        }
    }

    /// For how long at most this folder has served apart from a copy that took `view` along. `None` if it
    /// may have gone on from there before.
    fn apart_from(&self, cx: &Cx, view: ViewVersion) -> Option<Duration> {
        let resumed = self.view_log.partings.resumed.iter().find(|it| it.0.contains(&view));
        let is_as_left = self.twins.first_view <= view && !self.twins.has_company;
        let served =
            if self.presence.was_admitted { cx.now - self.booted_at } else { Duration::ZERO };
        resumed.map(|&(_, wall_ms)| age(cx, wall_ms)).or(is_as_left.then_some(served))
    }

    /// Where `view` has its peer, if this process wants to take that place from another address.
    fn listed_elsewhere(&self, view: &View) -> Option<SocketAddr> {
        let listed = self.presence.member(view)?.address;
        (!self.presence.was_admitted && listed != self.presence.identity.address).then_some(listed)
    }

    /// The old folders of fewer need the vote of a member that has stayed, and can be told by it.
    fn note_move(&mut self, cx: &Cx, view: &View, me: PeerId) {
        let Twins { origins, counted_in, first_view, .. } = &mut self.twins;
        if origins.is_empty() || core::mem::replace(counted_in, view.version()) == view.version() {
            return;
        }
        let moved = |&(peer, old): &_| view.member(peer).filter(|it| it.address != old);
        let admissions = Vec::from_iter(origins.iter().filter_map(moved).map(|it| it.admitted));
        let Some(first) = admissions.iter().min().filter(|_| admissions.len() * 2 > origins.len())
        else {
            return;
        };
        // The old folders may learn from each other all that any of them had.
        let shared = ViewVersion(first.0.saturating_sub(1)).max(*first_view);
        if let Some((_, address)) = core::mem::take(origins).into_iter().find(|it| it.0 == me) {
            self.keep_old_address(OldAddress { address, view: shared, wall_ms: cx.wall_ms });
        }
    }

    fn keep_old_address(&mut self, old: OldAddress) {
        let left = &mut self.view_log.partings.left;
        left.retain(|it| it.address != old.address);
        left.push(old);
        left.sort_by_key(|it| it.wall_ms);
        left.drain(..left.len().saturating_sub(OldAddress::KEPT));
        self.record_partings();
    }

    pub(super) fn on_twin(&mut self, cx: &mut Cx, from: SocketAddr, message: TwinMessage) {
        let (own, was_admitted) = (self.presence.incarnation, self.presence.was_admitted);
        let name = &self.presence.identity.name;
        match message {
            TwinMessage::Knock(sought, left_in) if sought == *name => {
                let apart = left_in.and_then(|view| self.apart_from(cx, view));
                if apart.is_some() && !core::mem::replace(&mut self.twins.was_knocked, true) {
                    self.twins.holds_until = cx.now + HOLD;
                }
                send(cx, from, TwinMessage::Here { incarnation: own, was_admitted, apart });
            }
            // Its old address may still lead to it.
            TwinMessage::Here { incarnation, .. } if incarnation == own => {}
            TwinMessage::Here { .. } if !was_admitted => {
                let listed = self.view.as_ref().and_then(|view| self.listed_elsewhere(view));
                if listed == Some(from) {
                    self.twins.holds_until = cx.now + HOLD;
                }
            }
            TwinMessage::Here { incarnation, was_admitted, apart } => {
                let left = &mut self.view_log.partings.left;
                let own = left.iter().position(|it| it.address == from);
                let mut inherited = self.twins.inherited.iter().map(|(_, it)| it);
                let old = own.map(|at| &left[at]).or(inherited.find(|it| it.address == from));
                if apart.zip(old).is_some_and(|(apart, old)| apart <= age(cx, old.wall_ms)) {
                    let twin = Twin { address: from, incarnation, was_admitted, heard_at: cx.now };
                    self.twins.found.get_or_insert(twin);
                    self.detector.confirm(cx, cx.now);
                } else if let Some(at) = own.filter(|_| was_admitted) {
                    left.remove(at);
                    cx.warn(format!(
                        "peer {name:?} also runs at {from}, which may have gone on first. \
                         If it has no word of this process, the fabric has forked: stop one side"
                    ));
                    self.record_partings();
                }
            }
            TwinMessage::GiveWay { incarnation, was_admitted: as_found }
                if (incarnation, as_found) == (own, was_admitted) =>
            {
                self.halt(cx, cause(name, from, was_admitted));
            }
            _ => {}
        }
    }

    /// Turns a twin away once this view is known to have been the newest after it answered. It can't
    /// then be a successor that this fabric has admitted.
    pub(super) fn judge_twin(&mut self, cx: &mut Cx) {
        let current_at = self.current_at();
        if let Some(twin) = self.twins.found.take_if(|it| Some(it.heard_at) <= current_at) {
            let Twin { address, incarnation, was_admitted, .. } = twin;
            send(cx, address, TwinMessage::GiveWay { incarnation, was_admitted });
            // Its own views must not make its next start pass for one that went on first.
            let left = self.view_log.partings.left.iter_mut().find(|it| it.address == address);
            if let Some(left) = left.filter(|it| was_admitted && it.view.0 < u64::MAX) {
                left.view = ViewVersion(u64::MAX);
                self.record_partings();
            }
        }
    }

    fn record_partings(&mut self) {
        if !self.presence.is_closing() {
            self.view_log.record_partings();
        }
    }
}

fn age(cx: &Cx, wall_ms: u64) -> Duration {
    Duration::from_millis(cx.wall_ms.saturating_sub(wall_ms))
}

/// The envelope shows no view, since neither side must fetch the other's.
fn send(cx: &mut Cx, to: SocketAddr, message: TwinMessage) {
    let own = cx.sender;
    cx.sender = Sender { peer: None, view: ViewVersion(0), ..own };
    Message::Twin(message).send(cx, to);
    cx.sender = own;
}

fn cause(name: &str, heir: SocketAddr, was_admitted: bool) -> String {
    let since = if was_admitted { ", also since that start" } else { "" };
    format!(
        "peer {name:?} has moved away, and runs at {heir} on a copy of this folder. That lacks \
         whatever was acknowledged here after the copy was made{since}. If it is a stray copy, stop \
         all its peers for good, and start this one again"
    )
}
