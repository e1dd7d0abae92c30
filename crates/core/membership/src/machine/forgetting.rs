//! Whether a start may go on without votes that it has long failed to read.
//!
//! It is blank from then on, even if the disk recovers. Beside other voters that have forgotten, that
//! could stop views or decide one twice, where they need only have waited for the disk. So it asks the
//! others first.

use super::Membership;
use crate::wire::MembershipMessage as Message;
use selvedge_types::net::{Envelope, Protocol, SocketAddr};
use selvedge_types::{Cx, Duration, Time};

/// A start that is only slow asks nothing.
const FIRST_ASK: Duration = Duration::from_secs(60);
/// How long the answers must agree. Peers take a while to find that a view waits.
const AGREEMENT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Forgetting {
    asked_at: Time,
    agreed_since: Option<Time>,
}

impl Membership {
    /// Takes a frame from a peer that has a view.
    pub(super) fn on_frame_while_opening(
        &mut self,
        cx: &mut Cx,
        from: SocketAddr,
        envelope: &Envelope,
    ) {
        let Forgetting { asked_at, agreed_since } = &mut self.forgetting;
        if envelope.protocol == Protocol::Membership
            && let Ok(Message::MayForget(may)) = envelope.message()
        {
            *agreed_since = may.then(|| agreed_since.unwrap_or(cx.now));
            let is_agreed = agreed_since.is_some_and(|since| cx.now - since >= AGREEMENT);
            self.view_log.journal.may_skip_unreadable(is_agreed);
        } else if cx.now >= (self.booted_at + FIRST_ASK).max(*asked_at + self.tuning.repeat) {
            *asked_at = cx.now;
            Message::AskToForget.send(cx, from);
        }
    }

    /// Agrees if views go on without the asker, or if this peer has voted on every one and remembers.
    /// A view that waits for the asker may need just what it would forget.
    pub(super) fn on_ask_to_forget(&self, cx: &mut Cx, from: SocketAddr) {
        let Some(view) = &self.view else { return };
        let is_in_every_quorum = self.me().is_some() && view.roster_len() <= 2;
        let views_go_on = self.has_majority(cx.now) && self.waiting_for(cx.now).is_empty();
        let may = is_in_every_quorum || views_go_on || cx.bug("member-forgets-unasked");
        Message::MayForget(may).send(cx, from);
    }
}
