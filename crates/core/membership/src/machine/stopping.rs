//! An orderly stop: first a view that shows it, and then the end of the journal.

use super::Membership;
use crate::Notice;
use crate::presence::Ending;
use crate::requests::ChangeRequest;
use selvedge_types::{Cx, Time};

/// How many times as long a stop waits in a large fabric. Views are batched there, and a proposer
/// that left unannounced would be waited for far longer. The peer serves meanwhile.
const LARGE_STOP_FACTOR: u32 = 3;

impl Membership {
    /// Begins an orderly stop. [`Notice::MayStop`] follows.
    pub fn stop(&mut self, cx: &mut Cx) {
        self.end_removal(cx);
        if self.presence.ending == Ending::No {
            let members = self.view.as_ref().map_or(0, |view| view.roster_len());
            let is_large = members > cx.probe.scale.patient && self.has_majority(cx.now);
            let wait = self.tuning.stop_timeout * if is_large { LARGE_STOP_FACTOR } else { 1 };
            let wait = self.me().map(|_| wait).unwrap_or_default();
            self.presence.ending = Ending::Asked(cx.now + wait);
            self.drop_own(|request| {
                matches!(request, ChangeRequest::Admit { .. } | ChangeRequest::Up { .. })
            });
            self.ask_for_needs(cx);
            self.work_at = Time(0);
        }
    }

    /// Ends an orderly stop, once everything else that this peer acknowledged is on disk. It leaves
    /// the token that spares the next start from doubt. [`Notice::Closed`] follows.
    pub fn close(&mut self, cx: &mut Cx) {
        if !self.presence.is_closing() {
            if self.view_log.is_open() && !self.is_halted {
                if self.clocks.are_running() {
                    self.save_clocks(cx);
                }
                self.view_log.close(self.me().map(|_| self.presence.token));
            }
            self.presence.ending = Ending::Closing(cx.now + self.tuning.stop_timeout);
            self.work_at = Time(0);
        }
    }

    /// Gives the notice that is due, or says when one will be.
    pub(super) fn wind_down(&mut self, cx: &mut Cx) -> Time {
        let (ending, notice) = match self.presence.ending {
            Ending::Asked(until) if until <= cx.now => (Ending::Free, Notice::MayStop),
            Ending::Closing(until) if until <= cx.now || self.view_log.is_settled() => {
                (Ending::Closed, Notice::Closed)
            }
            Ending::Asked(until) | Ending::Closing(until) => return until,
            _ => return Time::NEVER,
        };
        self.presence.ending = ending;
        match self.strangers.starts_over.clone() {
            Some(cause) => self.halt(cx, cause),
            None => self.notices.push_back(notice),
        }
        Time::NEVER
    }
}
