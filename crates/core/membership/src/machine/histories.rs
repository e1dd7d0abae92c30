//! Keeps a restored fabric apart from the processes and folders of its other histories.
//!
//! Every frame names its sender's history, and nothing is taken from another. The hosts of a restore
//! are marked apart, so theirs gets its name only with the skip. One that has missed that view must
//! tell it from the skip of an earlier restore, which it does by the process that the view lists for it.

use super::Membership;
use crate::wire::MembershipMessage as Message;
use alloc::format;
use selvedge_types::net::{Endpoint, Envelope, Protocol, SocketAddr, WireError};
use selvedge_types::{Bytes, Cx, Duration, History, RateLimit, Time};
use selvedge_view::View;

const WARN_EVERY: Duration = Duration::from_secs(30);
/// Processes of other histories are told of this one so often, and for up to a second's worth at once.
const TELL_EVERY: Duration = Duration::from_millis(10);
const TELL_BURST: Duration = Duration::from_secs(1);
/// A peer gives way to a later history after so long without a majority. A folder that was marked by
/// mistake, or a rehearsal within reach, must not end a fabric that serves.
const PATIENCE: Duration = Duration::from_secs(10);

/// What this process has met of other histories.
#[derive(Default)]
pub(super) struct Strangers {
    /// The last that has turned out not to continue this folder.
    refused: Option<History>,
    /// Since when it has had no majority, whenever it heard of a later one.
    outlived_since: Option<Time>,
    telling: RateLimit,
    warn_at: Time,
}

impl Membership {
    /// Takes the operator's word that the folder is from a backup, right after the boot. Each `mark`
    /// begins one history, however many starts are given it.
    pub fn restore(&mut self, mark: u64) {
        assert!(!self.view_log.is_open(), "a mark is judged as the folder opens");
        self.view_log.lineage.offer(mark);
    }

    /// Whether the word of a peer of `history` counts here.
    pub fn shares(&self, history: History) -> bool {
        self.view_log.is_open() && (self.view.is_none() || history == self.history())
    }

    /// Whether a peer's frame may be read. No machine may see one that is not.
    #[inline]
    pub fn admits(&mut self, cx: &mut Cx, from: Endpoint, envelope: &Envelope) -> bool {
        let (own, theirs) = (self.history(), envelope.sender.history);
        if own == theirs || self.view.is_none() || envelope.sender.view.0 == 0 {
            return true;
        }
        let (Endpoint::Peer(address), false) = (from, self.is_halted) else { return false };
        let is_behind = own.may_become(theirs) && self.strangers.refused != Some(theirs);
        let is_ahead = theirs.may_become(own);
        let telling = &mut self.strangers.telling;
        if (is_ahead || own.is_later_than(theirs)) && telling.debt(cx.now) < TELL_BURST {
            telling.charge(cx.now, TELL_EVERY);
            Message::Nudge.send(cx, address);
        }
        if is_behind {
            self.heard(cx, from, envelope.sender);
        } else if !is_ahead {
            self.on_stranger(cx, address, theirs);
        }
        (is_behind || is_ahead) && matches!(envelope.protocol, Protocol::Follow | Protocol::Path)
    }

    pub(super) fn history(&self) -> History {
        self.view_log.lineage.history
    }

    /// Takes a frame of the Follow protocol.
    pub(super) fn on_follow(
        &mut self,
        cx: &mut Cx,
        from: Endpoint,
        envelope: Envelope,
        body: Bytes,
    ) -> Result<(), WireError> {
        let Membership { follower, view, view_log, presence, strangers, .. } = self;
        let theirs = envelope.sender.history;
        let listed = |view: &View| view.member(view.find(&presence.identity.name)?)?.incarnation;
        follower.on_vetted_frame(cx, from, envelope, body, &mut |offered| {
            if let Some(own) = view.as_ref().filter(|_| theirs != view_log.lineage.history)
                && listed(offered) != listed(own)
                && !listed(offered).is_some_and(|process| view_log.was_used_by(process))
            {
                strangers.refused = Some(theirs);
                return false;
            }
            true
        })
    }

    fn on_stranger(&mut self, cx: &mut Cx, address: SocketAddr, theirs: History) {
        let own = self.history();
        let found =
            || format!("this folder belongs to {own}, and the peer at {address} to {theirs}");
        let is_outlived = theirs.is_later_than(own) && !self.has_majority(cx.now);
        let since = self.strangers.outlived_since.unwrap_or(cx.now);
        self.strangers.outlived_since = is_outlived.then_some(since);
        let is_late = !self.presence.was_admitted && !theirs.is_restoring();
        if is_outlived && (is_late || cx.now - since >= PATIENCE) {
            let advice = "To join that, start this peer on an empty folder, or on its own from \
                that backup after `selvedge restore`";
            self.halt(cx, format!("{}. {advice}", found()));
        } else if cx.now >= self.strangers.warn_at {
            self.strangers.warn_at = cx.now + WARN_EVERY;
            cx.warn(format!("{}, so each ignores the other", found()));
        }
    }
}
