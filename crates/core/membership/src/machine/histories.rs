//! Keeps a restored fabric apart from the processes and folders of its other histories.
//!
//! Every frame names its sender's history, and nothing is taken from another. The hosts of a restore
//! are marked apart, so theirs gets its name only with the skip. One that has missed that view must
//! tell it from the skip of an earlier restore. It must have taken part, or hear it from a majority's member.

use super::Membership;
use crate::presence::Ending;
use crate::wire::MembershipMessage as Message;
use alloc::{format, string::String};
use selvedge_types::net::{Endpoint, Envelope, Protocol, SocketAddr, WireError};
use selvedge_types::{Bytes, Cx, Duration, History, Origin, RateLimit, Time};
use selvedge_view::View;

const WARN_EVERY: Duration = Duration::from_secs(30);
/// Processes of other histories are told of this one so often, and for up to a second's worth at once.
const TELL_EVERY: Duration = Duration::from_millis(10);
const TELL_BURST: Duration = Duration::from_secs(1);
/// A peer gives way to a later history after so long without a majority. A rehearsal within reach must
/// not end a fabric that serves.
const PATIENCE: Duration = Duration::from_secs(10);
/// An empty folder stays with the history that it first met for so long, unless that admits its peer.
const TRIAL: Duration = Duration::from_secs(8);
/// A view that was refused is fetched again after so long, since its peers may have a majority by then.
const REFUSAL: Duration = Duration::from_secs(2);

/// What this process has met of other histories.
#[derive(Default)]
pub(super) struct Strangers {
    /// The last whose view was refused, and until when.
    refused: Option<(History, Time)>,
    /// Since when it has had no majority, whenever it heard of a later one.
    outlived_since: Option<Time>,
    /// Why the process ends, once its folder has given up a borrowed history.
    pub starts_over: Option<String>,
    /// Whether it has met another backup than its own.
    is_of_other_backup: bool,
    telling: RateLimit,
    warn_at: Time,
}

impl Membership {
    /// Takes the operator's word that the folder is from a backup, right after the boot. Each `mark`
    /// begins one history, however many starts are given it.
    pub fn restore(&mut self, mark: u64) {
        assert!(!self.view_log.is_open(), "a mark is judged as the folder opens");
        self.view_log.lineage.offer(mark, Origin::Backup(0));
    }

    /// Takes word, right after the boot, of the history that the folder's data belongs to.
    pub fn has_data_of(&mut self, history: History) {
        self.view_log.lineage.of_data = Some(history);
    }

    /// Whether the folder has neither views nor data, and so may join any history.
    fn is_unbound(&self) -> bool {
        self.view.is_none() && (self.view_log.lineage.of_data.is_none() || !self.view_log.is_open())
    }

    /// Whether the word of a peer of `history` counts here.
    pub fn shares(&self, history: History) -> bool {
        self.view_log.is_open() && (self.is_unbound() || history == self.history())
    }

    /// Whether a peer's frame may be read. No machine may see one that is not.
    #[inline]
    pub fn admits(&mut self, cx: &mut Cx, from: Endpoint, envelope: &Envelope) -> bool {
        let (own, theirs) = (self.history(), envelope.sender.history);
        let is_newcomer = envelope.sender.view.0 == 0;
        if is_newcomer || own == theirs && !self.is_unbound() {
            return true;
        } else if self.is_unbound() {
            return self.view_log.lineage.shunned != Some(theirs)
                || cx.now - self.booted_at >= TRIAL;
        }
        let (Endpoint::Peer(address), false) = (from, self.is_halted) else { return false };
        let is_refused = self.strangers.refused.is_some_and(|it| it.0 == theirs && cx.now < it.1);
        let is_behind = own.may_become(theirs) && !is_refused;
        let is_ahead = theirs.may_become(own);
        let outlives = !is_ahead && self.outlives_others(cx.now);
        let telling = &mut self.strangers.telling;
        if (is_ahead || own.is_later_than(theirs)) && telling.debt(cx.now) < TELL_BURST {
            telling.charge(cx.now, TELL_EVERY);
            if outlives { Message::Outlived } else { Message::Nudge }.send(cx, address);
        }
        if is_behind {
            self.heard(cx, from, envelope.sender);
        } else if !is_ahead {
            let is_told = theirs.is_later_than(own)
                && envelope.protocol == Protocol::Membership
                && matches!(envelope.message(), Ok(Message::Outlived));
            self.on_stranger(cx, address, theirs, is_told);
        }
        (is_behind || is_ahead) && matches!(envelope.protocol, Protocol::Follow | Protocol::Path)
    }

    /// Whether the process has ended only to be started again, with no view.
    pub fn starts_over(&self) -> bool {
        self.strangers.starts_over.is_some()
    }

    /// Warns if `view`, which another host's backup has, lists a process that this folder never had.
    pub(super) fn check_backup(&mut self, cx: &mut Cx, view: &View) {
        let listed = self.presence.member(view).and_then(|member| member.incarnation);
        if self.history().is_pending()
            && self.view_log.lineage.backed_up.0 > 0
            && listed.is_some_and(|process| !self.view_log.was_used_by(process))
            && !core::mem::replace(&mut self.strangers.is_of_other_backup, true)
        {
            let text = "this folder is from an earlier backup than another host's, and counts as \
                lost. Restore all hosts from one backup";
            cx.warn(text.into());
        }
    }

    /// Whether the folder has nothing but the views that it took when it was empty.
    fn is_borrowing(&self) -> bool {
        let member = self.view.as_ref().and_then(|view| self.presence.member(view));
        let is_unused = |first| member.is_none_or(|it| it.admitted <= first);
        !self.presence.was_admitted && self.view_log.lineage.borrowed.is_some_and(is_unused)
    }

    /// Whether this peer may end those of earlier histories. A restore that has decided nothing may be one
    /// folder that was marked by mistake, and a peer without a majority a stray whose skip went further.
    pub(super) fn outlives_others(&self, now: Time) -> bool {
        self.history().restored_in().is_some() && self.has_majority(now)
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
        let (own, sender, now, id) = (self.history(), envelope.sender, cx.now, cx.sender.peer);
        // To a peer that has yet to skip, an id in the envelope stands for a majority.
        if sender.history.may_become(own) && !self.has_majority(now) {
            cx.sender.peer = None;
        }
        let Membership { follower, view, view_log, strangers, presence, .. } = self;
        let mut is_later = false;
        let result = follower.on_vetted_frame(cx, from, envelope, body, &mut |offered| {
            // A process that was admitted since the backup belongs to one restore alone.
            let has_taken_part = |view: &View| {
                offered.members().any(|(peer, member)| {
                    let is_known = |process| {
                        view_log.was_used_by(process)
                            || view.member(peer).is_some_and(|it| it.incarnation == Some(process))
                    };
                    member.admitted > view_log.lineage.backed_up
                        && member.incarnation.is_some_and(is_known)
                })
            };
            let (name, backed_up) = (&presence.identity.name, view_log.lineage.backed_up);
            is_later = sender.history != own
                && view.as_deref().is_some_and(|own| offered.lacks_starts(own, name, backed_up));
            let is_taken = sender.history == own
                || !is_later
                    && (sender.peer.is_some() || view.as_deref().is_none_or(has_taken_part));
            if !is_taken {
                strangers.refused = Some((sender.history, now + REFUSAL));
            }
            is_taken
        });
        cx.sender.peer = id;
        if is_later && !core::mem::replace(&mut self.strangers.is_of_other_backup, true) {
            let text = "this folder is from a later backup than the fabric that has been restored, \
                and stays out. Restore all hosts from one backup, or start this peer on an empty folder";
            cx.warn(text.into());
        }
        result
    }

    fn on_stranger(&mut self, cx: &mut Cx, address: SocketAddr, theirs: History, is_told: bool) {
        let own = self.history();
        let found =
            || format!("this folder belongs to {own}, and the peer at {address} to {theirs}");
        let is_adrift = !self.has_majority(cx.now);
        let is_outlived = is_told && is_adrift;
        let since = self.strangers.outlived_since.or(is_told.then_some(cx.now));
        self.strangers.outlived_since = since.filter(|_| is_adrift);
        let since = since.unwrap_or(cx.now);
        if self.is_borrowing() {
            let is_due = is_outlived || cx.now - self.booted_at >= TRIAL;
            if is_due && self.presence.ending == Ending::No {
                self.strangers.starts_over = Some(format!("{}, and it has no data yet", found()));
                self.view_log.give_up_history();
                self.close(cx);
            }
        } else if is_outlived && (!self.presence.was_admitted || cx.now - since >= PATIENCE) {
            let advice = "To join that, start this peer on an empty folder, or on its own from \
                that backup after `selvedge restore`";
            self.halt(cx, format!("{}. {advice}", found()));
        } else if cx.now >= self.strangers.warn_at {
            self.strangers.warn_at = cx.now + WARN_EVERY;
            let advice = match own.is_pending() {
                true => {
                    ". Unless the whole fabric is being restored, start this peer on an empty folder"
                }
                false => "",
            };
            cx.warn(format!("{}, so each ignores the other{advice}", found()));
        }
    }
}
