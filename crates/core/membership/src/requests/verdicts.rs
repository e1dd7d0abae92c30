//! The last views that may have changed the answer to an order.
//!
//! A copy of an order can wait in a link or a paused process while another copy is answered, and
//! the operator goes on to reverse it. So a copy counts only if its sender still wanted it in such a view.

use selvedge_types::ViewVersion;
use selvedge_types::operation::Order;
use selvedge_view::View;

#[derive(Default)]
pub(crate) struct Verdicts {
    /// The last view that changed a member or the declared roles.
    roster: ViewVersion,
    /// The last that changed whether a member is lost.
    losses: ViewVersion,
    /// The last that dropped a pin.
    pins: ViewVersion,
}

impl Verdicts {
    /// `before` is the view before it, unless some were skipped.
    pub(super) fn on_view(&mut self, before: Option<&View>, view: &View) {
        let version = view.version();
        let Some((before, changed)) = before.zip(view.changed_members()) else {
            return *self = Verdicts { roster: version, losses: version, pins: version };
        };
        if !changed.is_empty() || before.declared() != view.declared() {
            self.roster = version;
        }
        let is_lost = |view: &View, peer| view.member(peer).is_some_and(|it| it.lost);
        if changed.iter().any(|&peer| is_lost(before, peer) != is_lost(view, peer)) {
            self.losses = version;
        }
        if before.dropped_count() != view.dropped_count() {
            self.pins = version;
        }
    }

    /// Whether `order`, last known to be wanted in view `seen`, may have been answered by a view that
    /// a later one has undone.
    pub fn may_be_over(&self, order: &Order, seen: ViewVersion) -> bool {
        match order {
            Order::Drain(_) | Order::Undrain(_) | Order::Remove(_) | Order::DeclareRoles { .. } => {
                seen < self.roster
            }
            Order::DeclareLost(_) => seen < self.losses,
            Order::CreatePin { .. } => seen < self.pins,
            // Views judge the first by its own date, and nothing undoes the others.
            Order::CreatePinSince { .. } | Order::DropPin { .. } | Order::TakeDown(_) => false,
        }
    }
}
