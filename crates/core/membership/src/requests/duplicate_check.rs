//! Keeps a second copy of a peer from displacing the first while that still runs.
//!
//! A process whose machine has the listed address has taken over the port, so it needs no check.

use crate::Tuning;
use crate::wire::MembershipMessage;
use alloc::collections::BTreeMap;
use selvedge_types::net::SocketAddr;
use selvedge_types::{Cx, Incarnation, Time};

/// A question to one listed process.
struct DuplicateCheck {
    began: Time,
    asked: Time,
    is_refused: bool,
    /// The process that last answered in its place.
    found: Option<Incarnation>,
}

impl DuplicateCheck {
    /// Time in which nobody asked, as when this peer was paused, is no evidence.
    fn has_lapsed(&self, now: Time, tuning: &Tuning) -> bool {
        now - self.asked > tuning.repeat * 2 + tuning.batch_limit
    }

    fn has_ended(&self, now: Time, tuning: &Tuning) -> bool {
        !self.has_lapsed(now, tuning)
            && (self.is_refused || now - self.began >= tuning.duplicate_check)
    }
}

/// The listed processes that someone elsewhere wants to replace.
#[derive(Default)]
pub(crate) struct DuplicateChecks(BTreeMap<(SocketAddr, Incarnation), DuplicateCheck>);

impl DuplicateChecks {
    /// Whether the process has failed to answer. It is asked again each time this is called.
    pub fn is_gone(
        &mut self,
        cx: &mut Cx,
        address: SocketAddr,
        listed: Incarnation,
        tuning: &Tuning,
    ) -> bool {
        let fresh =
            || DuplicateCheck { began: cx.now, asked: cx.now, is_refused: false, found: None };
        let call = self.0.entry((address, listed)).or_insert_with(fresh);
        if call.has_lapsed(cx.now, tuning) {
            *call = fresh();
        }
        call.asked = cx.now;
        let is_gone = call.has_ended(cx.now, tuning);
        if !is_gone {
            MembershipMessage::DuplicateCheck.send(cx, address);
        }
        is_gone
    }

    /// Whether the listed process is gone, and none but `claimant` answers at its address.
    pub fn has_made_way(
        &mut self,
        cx: &mut Cx,
        (address, listed): (SocketAddr, Incarnation),
        claimant: Incarnation,
        tuning: &Tuning,
    ) -> bool {
        if !self.is_gone(cx, address, listed, tuning) {
            return false;
        }
        let found = self.0.get(&(address, listed)).and_then(|call| call.found);
        let has_third = found.is_some_and(|found| found != claimant);
        if has_third {
            MembershipMessage::DuplicateCheck.send(cx, address);
        }
        !has_third
    }

    /// What [`DuplicateChecks::is_gone`] would say, without asking again.
    pub fn has_ended(&self, now: Time, listed: (SocketAddr, Incarnation), tuning: &Tuning) -> bool {
        self.0.get(&listed).is_some_and(|call| call.has_ended(now, tuning))
    }

    /// Whether the check has begun, and will soon lapse unless it is repeated.
    pub fn is_due(&self, now: Time, listed: (SocketAddr, Incarnation), tuning: &Tuning) -> bool {
        self.0.get(&listed).is_some_and(|call| now - call.asked >= tuning.repeat)
    }

    /// Notes which process is at `address`, if any. Returns whether a wait has ended.
    pub fn on_found(&mut self, address: SocketAddr, found: Option<Incarnation>) -> bool {
        if let Some(found) = found {
            self.0.remove(&(address, found));
        }
        let there = (address, Incarnation(0))..=(address, Incarnation(u64::MAX));
        let calls = self.0.range_mut(there);
        calls.fold(false, |any, (_, call)| {
            call.found = found;
            !core::mem::replace(&mut call.is_refused, true) || any
        })
    }

    /// Forgets those that met only silence, or a refusal, which may be a firewall's.
    pub fn forget_silences(&mut self) {
        self.0.retain(|_, call| call.found.is_some());
    }

    /// Forgets the questions that nobody has repeated for a long time.
    pub fn tidy(&mut self, now: Time, tuning: &Tuning) {
        self.0.retain(|_, call| now - call.asked < tuning.duplicate_check);
    }
}
