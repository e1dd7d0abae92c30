//! Says why an operation failed, and names the peers that it failed at.

use super::{Op, Standing, Task, call::Running};
use crate::health::Health;
use alloc::{format, string::String, vec::Vec};
use selvedge_types::operation::{Failure, Order};
use selvedge_types::request::Refusal;
use selvedge_types::{Duration, PeerId, SlotConfig, Time};
use selvedge_view::{Condition, View};

/// A call is sent again several times in this span, so an owner that still ran it would have said so.
const WORD_LASTS: Duration = Duration::from_secs(5);

/// What last kept an operation from ending.
#[derive(Clone, Debug)]
pub(crate) struct Obstacle {
    pub refusal: Refusal,
    /// `None` if the caller saw it by itself.
    pub peer: Option<PeerId>,
}

impl Op {
    /// The failure of an operation whose time is up. `queued` is the cause if it never began.
    pub fn give_up(
        &self,
        now: Time,
        view: Option<&View>,
        health: &Health,
        queued: &str,
    ) -> Failure {
        let cause = match view {
            Some(_) if matches!(self.standing, Standing::Waiting) => queued.into(),
            Some(view) => self.cause(now, view, health),
            None => "no peer of the fabric could be reached".into(),
        };
        if self.contacts.nothing_can_have_run() {
            Failure::Refused { cause, retry_after: Duration::from_secs(1) }
        } else {
            Failure::Unknown(cause)
        }
    }

    fn cause(&self, now: Time, view: &View, health: &Health) -> String {
        if let Task::Call(call) = &self.task
            && let Some(Running { owner, at, parked }) = call.running.as_deref()
            && now - *at < WORD_LASTS
            && let Some(owner) = view.member(*owner)
        {
            let parked = parked.as_ref().map(|why| format!("; its role has parked a call: {why}"));
            return format!(
                "the call is still running on {}, and goes on; with an idempotency key, ask again for its result{}",
                owner.name,
                parked.unwrap_or_default()
            );
        }
        let Some(Obstacle { refusal, peer }) = &self.contacts.obstacle else {
            // A peer that has taken it is silent until a view has.
            if matches!(self.task, Task::Order(Order::DeclareLost(_), _)) {
                return "no view has the order yet; the status names any voters that views wait for".into();
            }
            let cause = if self.contacts.has_moved() {
                "the chunk stopped moving on its way"
            } else if self.reservations.waits {
                "nothing is moving on the line to its holders"
            } else if matches!(self.task, Task::Call(_)) {
                "the call has not ended: its method is still running, or its owner or holders are silent"
            } else {
                "too few of the peers that it needs answered in time"
            };
            return naming(view, cause, "no answer from", self.contacts.unanswered());
        };
        let member = peer.and_then(|peer| Some((peer, view.member(peer)?)));
        let Some((peer, member)) = member else {
            return self.task.blame(view, refusal);
        };
        // An owner also refuses a call for another holder's disk.
        let is_relayed = matches!((&self.task, refusal), (Task::Call(_), Refusal::Disk))
            && member.disk.condition == Condition::Sound;
        let slot = self.task.slot(view).filter(|_| is_relayed);
        let mut fellows = slot.iter().flat_map(|it| &it.up).flat_map(|&it| view.member(it));
        let member = fellows.find(|it| it.disk.condition == Condition::Full).unwrap_or(member);
        let name = &member.name;
        match (refusal, member.disk.condition) {
            (Refusal::Disk, Condition::Full) => format!("{name} has a full disk"),
            (Refusal::Disk, Condition::Failing) => format!("{name} has a failing disk"),
            (Refusal::Busy { .. }, _) if !health.was_overloaded(now, peer) => {
                format!("{name} has too much waiting for a line, a disk or a role")
            }
            (Refusal::NoQuorum | Refusal::Incomplete, _) => self.task.blame(view, refusal),
            _ => format!("{name}: {refusal}"),
        }
    }
}

impl Task {
    /// Puts `refusal` in words, with the members of the task's slot that it is about.
    pub(super) fn blame(&self, view: &View, refusal: &Refusal) -> String {
        let cause = format!("{refusal}");
        let Some(slot) = self.slot(view) else { return cause };
        match (refusal, self.role()) {
            (Refusal::NoQuorum, _) => {
                naming(view, &cause, "down:", slot.members().filter(|&it| !view.is_up(it)))
            }
            (Refusal::Incomplete, _) => naming(view, &cause, "lost:", slot.missing.iter().copied()),
            (Refusal::Busy { .. }, Some(role)) => {
                naming(view, &cause, "owner:", view.owner(role).into_iter())
            }
            (Refusal::Busy { .. }, None) => naming(view, &cause, "holders:", slot.up.into_iter()),
            _ => cause,
        }
    }

    fn slot(&self, view: &View) -> Option<SlotConfig> {
        Some(view.slot(match self {
            Task::Get(get) => get.hash.slot(view.slot_count()),
            Task::Put(put) => put.hash.slot(view.slot_count()),
            _ => self.role()?.slot(view.slot_count()),
        }))
    }
}

fn naming(view: &View, cause: &str, label: &str, peers: impl Iterator<Item = PeerId>) -> String {
    let names: Vec<_> = peers.filter_map(|peer| Some(view.member(peer)?.name.as_str())).collect();
    match names.is_empty() {
        true => cause.into(),
        false => format!("{cause} ({label} {})", names.join(", ")),
    }
}
