//! Keeps the folders that a move has left behind from running as a second fabric.
//!
//! If most members moved together, their old folders are a quorum that knows none of the new
//! addresses. So each mover keeps knocking at its old address, and turns away the *twin* that answers
//! under its name. A folder that may have been copied waits for such a knock before it votes.

use super::Membership;
use crate::view_log::Parting;
use crate::wire::{MembershipMessage as Message, TwinMessage};
use alloc::{format, string::String, vec::Vec};
use selvedge_types::net::{Sender, SocketAddr};
use selvedge_types::{Cx, Duration, Incarnation, PeerId, Time, ViewVersion};
use selvedge_view::View;

/// An old address may be a stranger's by now, so it is not dialled for ever.
const KNOCK_FOR: Duration = Duration::from_secs(30 * 24 * 3600);
const ADDRESSES_KEPT: usize = 4;
/// A start waits for so many knocks' time, since the first ones may meet a machine that is off.
const KNOCKS_AWAITED: u32 = 3;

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
    /// Whether the process that it listed had stopped in order, and so can't have run on.
    was_stopped: bool,
    knock_at: Time,
    /// When another process of this name first knocked here.
    knocked_at: Option<Time>,
    found: Option<Twin>,
}

impl Membership {
    /// Takes word, right after the boot, that something has read the folder since it was last written.
    pub fn suspect_copy(&mut self) {
        assert!(!self.view_log.is_open(), "a copy is noted as the folder opens");
        self.view_log.was_read = true;
    }

    /// Takes word, as early, of the wall time at which the folder's chunks or roles were last written.
    pub fn data_written_at(&mut self, wall_ms: u64) {
        self.view_log.written_ms = wall_ms;
    }

    /// Takes the folder's view. A resumed folder has left no other behind, and the folders that a
    /// restore replaces are of another history.
    pub(super) fn note_origins(&mut self, view: &View) {
        self.twins.first_view = view.version();
        let listed = self.presence.member(view).and_then(|it| it.incarnation);
        self.twins.was_stopped = listed.is_some() && listed == self.view_log.stopped_by();
        let own = self.presence.identity.address;
        if self.presence.member(view).is_some_and(|it| it.address != own)
            && !self.is_resumed()
            && !self.history().is_restoring()
        {
            self.twins.origins = view.members().map(|(peer, it)| (peer, it.address)).collect();
        }
    }

    /// Until when this process casts no vote.
    pub(super) fn listens_until(&self, view: &View) -> Time {
        match self.presence.member(view).filter(|it| self.view_log.copies.may_succeed(it)) {
            Some(_) => {
                self.twins.knocked_at.unwrap_or(self.booted_at)
                    + self.tuning.repeat * KNOCKS_AWAITED
            }
            None => Time(0),
        }
    }

    /// Knocks if that is due, and says when it next is.
    pub(super) fn knock(&mut self, cx: &mut Cx, view: &View) -> Time {
        let is_idle = self.twins.origins.is_empty() && self.view_log.copies.left.is_empty();
        let Some(me) = self.me().filter(|_| !is_idle && !self.presence.is_closing()) else {
            return Time::NEVER;
        };
        if self.twins.knock_at <= cx.now {
            self.twins.knock_at = cx.now + self.tuning.repeat;
            self.note_move(cx, view, me);
            self.view_log.copies.left.retain(|&(_, at)| age(cx, at) < KNOCK_FOR);
            for &(address, parting) in &self.view_log.copies.left {
                if !view.listed_at(address).any(|(_, member)| member.is_up()) {
                    let name = self.presence.identity.name.clone();
                    send(cx, address, TwinMessage::Knock(name, parting.view, parting.written_ms));
                }
            }
        }
        self.twins.knock_at
    }

    /// The old folders of fewer need the vote of a member that has stayed, and can be told by it.
    fn note_move(&mut self, cx: &Cx, view: &View, me: PeerId) {
        let origins = &mut self.twins.origins;
        let has_moved = |&&(peer, old): &&_| view.member(peer).is_some_and(|it| it.address != old);
        if origins.iter().filter(has_moved).count() * 2 > origins.len() {
            let own = core::mem::take(origins).into_iter().find(|&(peer, _)| peer == me);
            let left = &mut self.view_log.copies.left;
            left.retain(|it| own.is_none_or(|(_, address)| it.0 != address));
            let written_ms = (!self.twins.was_stopped).then_some(self.view_log.written_ms);
            let parting = Parting { view: self.twins.first_view, wall_ms: cx.wall_ms, written_ms };
            left.extend(own.map(|(_, address)| (address, parting)));
            left.drain(..left.len().saturating_sub(ADDRESSES_KEPT));
            self.view_log.record_copies();
        }
    }

    pub(super) fn on_twin(&mut self, cx: &mut Cx, from: SocketAddr, message: TwinMessage) {
        let (own, name) = (self.presence.incarnation, &self.presence.identity.name);
        match message {
            TwinMessage::Knock(sought, left_in, written_ms) if sought == *name => {
                // A peer takes writes without a new view. Some copies keep only whole seconds.
                let is_as_left = |view, own_ms: Option<u64>| {
                    let is_same = |(theirs, own)| theirs == own || theirs == own / 1000 * 1000;
                    view < left_in || view == left_in && written_ms.zip(own_ms).is_none_or(is_same)
                };
                let made = self.view_log.copies.made;
                let made =
                    made.filter(|it| it.view == left_in && is_as_left(it.view, it.written_ms));
                let uptime = is_as_left(self.twins.first_view, Some(self.view_log.written_ms))
                    .then_some(cx.now - self.booted_at);
                let apart = made.map(|it| age(cx, it)).max(uptime);
                let was_admitted = self.presence.was_admitted;
                self.twins.knocked_at.get_or_insert(cx.now);
                send(cx, from, TwinMessage::Here { incarnation: own, was_admitted, apart });
            }
            TwinMessage::Here { incarnation, was_admitted, apart } => {
                let left = &mut self.view_log.copies.left;
                let Some(at) = left.iter().position(|it| it.0 == from) else { return };
                if apart.is_some_and(|it| it < age(cx, left[at].1)) {
                    let twin = Twin { address: from, incarnation, was_admitted, heard_at: cx.now };
                    self.twins.found.get_or_insert(twin);
                    self.detector.confirm(cx, cx.now);
                } else if was_admitted {
                    left.remove(at);
                    cx.warn(format!(
                        "peer {name:?} also runs at {from}, which may have gone on first. \
                         The fabric has forked, so stop one side for good"
                    ));
                    self.record_copies();
                }
            }
            TwinMessage::GiveWay { incarnation, was_admitted }
                if (incarnation, was_admitted) == (own, self.presence.was_admitted) =>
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
            // Its own views and writes must not make its next start pass for the original's.
            let left = self.view_log.copies.left.iter_mut().find(|it| it.0 == address);
            if let Some((_, parting)) = left.filter(|it| was_admitted || it.1.written_ms.is_some())
            {
                parting.written_ms = None;
                if was_admitted {
                    parting.view = ViewVersion(u64::MAX);
                }
                self.record_copies();
            }
        }
    }

    fn record_copies(&mut self) {
        if !self.presence.is_closing() {
            self.view_log.record_copies();
        }
    }
}

fn age(cx: &Cx, since: Parting) -> Duration {
    Duration::from_millis(cx.wall_ms.saturating_sub(since.wall_ms))
}

/// The envelope shows no view, since neither side must fetch the other's.
fn send(cx: &mut Cx, to: SocketAddr, message: TwinMessage) {
    let own = cx.sender;
    cx.sender = Sender { peer: None, view: ViewVersion(0), ..own };
    Message::Twin(message).send(cx, to);
    cx.sender = own;
}

fn cause(name: &str, heir: SocketAddr, was_admitted: bool) -> String {
    let rest = match was_admitted {
        true => "has run apart since, so the fabric lacks whatever it has acknowledged meanwhile",
        false => "must not run again",
    };
    format!(
        "peer {name:?} has moved away, and runs at {heir}. This folder was left behind, and {rest}"
    )
}
