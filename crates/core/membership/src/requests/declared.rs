//! Which orders to declare a peer lost have been carried out by recent views.

use super::restarts::KEPT_FOR;
use alloc::{collections::VecDeque, vec::Vec};
use selvedge_types::dating::OrderId;
use selvedge_types::{PeerId, Time, ViewVersion};
use selvedge_view::{Loss, View};

/// One request stands for this many orders at most. A caller whose order is pushed out asks again.
const MOST_IDS: usize = 64;

/// When an order was given at the earliest, or a process started at the latest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Began {
    /// On this process's clock.
    pub at: Time,
    /// For a declared loss: the callers' orders that it stands for.
    pub ids: Vec<OrderId>,
    /// For any other order of a person: when its caller gives it up. Otherwise never.
    pub deadline: Time,
}

impl From<Time> for Began {
    fn from(at: Time) -> Began {
        Began { at, ids: Vec::new(), deadline: Time::NEVER }
    }
}

impl Began {
    /// Joins two like orders. The later one does all that the earlier would have.
    pub(super) fn join(mut self, other: &Began) -> Began {
        self.at = self.at.max(other.at);
        self.deadline = self.deadline.max(other.deadline);
        for id in &other.ids {
            if !self.ids.contains(id) {
                self.ids.push(*id);
            }
        }
        self.ids.drain(..self.ids.len().saturating_sub(MOST_IDS));
        self
    }
}

/// Each loss with its view, and when this peer adopted that. The oldest comes first.
#[derive(Default)]
pub(crate) struct DeclaredLosses(VecDeque<(Loss, ViewVersion, Time)>);

impl DeclaredLosses {
    pub(super) fn on_view(&mut self, now: Time, view: &View) {
        while self.0.pop_front_if(|(.., adopted)| now - *adopted > KEPT_FOR).is_some() {}
        self.0.extend(view.losses().iter().map(|loss| (loss.clone(), view.version(), now)));
    }

    fn last(&self, is_sought: impl Fn(&Loss, Time) -> bool) -> Option<ViewVersion> {
        self.0.iter().rev().find(|(loss, _, adopted)| is_sought(loss, *adopted)).map(|it| it.1)
    }

    /// The last view that declared `peer` lost.
    pub fn of_peer(&self, peer: PeerId) -> Option<ViewVersion> {
        self.last(|loss, _| loss.peer == peer)
    }

    /// The view that carried out this very order.
    pub fn of_order(&self, id: OrderId) -> Option<ViewVersion> {
        self.last(|loss, _| loss.ids.contains(&id))
    }

    /// The last view with a loss that is known to have been decided by `moment`, or 0.
    pub(super) fn known_at(&self, moment: Time) -> ViewVersion {
        self.last(|_, adopted| adopted <= moment).unwrap_or_default()
    }
}
