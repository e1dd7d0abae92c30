//! A roster of one, which is its own quorum.
//!
//! Its folder may be an old copy, from before the fabric grew. Only the others know that, so it
//! listens for them before it decides anything, and they call on it for as long as it is down.

use super::Membership;
use crate::wire::MembershipMessage as Message;
use selvedge_types::{Cx, Time};
use selvedge_view::View;

impl Membership {
    /// Until when this process decides no view, if it is alone and has restarted. A boot record
    /// makes no exception, since the peer may have gone on elsewhere, from a copy of this folder.
    pub(super) fn listens_until(&self, cx: &Cx) -> Option<Time> {
        let view = self.view.as_ref().filter(|view| view.roster_len() == 1)?;
        let member = self.presence.member(view).filter(|_| !self.presence.was_admitted)?;
        let until = self.greetings.began + 3 * self.tuning.repeat;
        (member.incarnation.is_some() && cx.now < until && !cx.bug("member-alone-skips-listening"))
            .then_some(until)
    }

    /// The proposer greets the eldest member while that is down. No other was ever alone.
    pub(super) fn call_eldest(&mut self, cx: &mut Cx, view: &View) -> Time {
        let eldest = self.planner.as_ref().and_then(|_| view.members().find(|it| it.1.is_listed()));
        let Some((_, eldest)) = eldest.filter(|(_, member)| !member.is_up()) else {
            return Time::NEVER;
        };
        if self.greetings.call_eldest_at <= cx.now {
            self.greetings.call_eldest_at = cx.now + self.tuning.repeat / 2;
            Message::Hello.send(cx, eldest.address);
        }
        self.greetings.call_eldest_at
    }
}
