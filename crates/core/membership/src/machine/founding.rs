//! A peer's part in the order that founds a fabric.
//!
//! The order meets the founders' disks, and gives a first view that names them. Any other disk is blank
//! until a view admits it, so hosts that are installed again decide nothing, however often the order comes.

use super::Membership;
use crate::wire::MembershipMessage as Message;
use alloc::collections::BTreeMap;
use selvedge_types::directive::{Founder, Meeting};
use selvedge_types::net::SocketAddr;
use selvedge_types::{Bytes, Cx, Duration, History, SlotId, SmolStr, Time, ViewVersion};
use selvedge_view::View;

/// What a peer with no view waits for.
pub const AWAITS_VIEW: &str = "the peer has no view yet. It waits for a seed that has one or, if \
    the fabric is new, for `selvedge found`";

/// A greeting counts for so long. A peer greets its seeds in turn, one each second.
const GREETING_LIFE: Duration = Duration::from_secs(30);
const MOST_GREETERS: usize = 8192;

/// The founders that have greeted this one, and when. The order can't dial those behind NAT.
pub(super) type Greeters = BTreeMap<SmolStr, (Founder, Time)>;

fn has_all_quorums(view: &View) -> bool {
    view.up_count() == view.roster_len()
        || (0..view.slot_count()).all(|slot| view.slot(SlotId(slot)).is_quorum(|_| true))
}

impl Membership {
    fn as_founder(&self) -> Option<Founder> {
        let is_free = self.view_log.has_journaled_start() && self.is_unbound();
        let identity = &self.presence.identity;
        (is_free && !self.is_halted && !self.presence.is_closing()).then(|| Founder {
            name: identity.name.clone(),
            disk: self.presence.incarnation,
            address: identity.address,
            anchor: identity.foothold.anchor.clone(),
        })
    }

    /// What this process tells the order.
    pub fn meet_founding(&self, now: Time) -> Meeting {
        let greeters = self.greeters.values().filter(|(_, at)| now - *at < GREETING_LIFE);
        match self.as_founder() {
            Some(own) => Meeting::Waiting(own, greeters.map(|it| it.0.clone()).collect()),
            None if self.is_unbound() => Meeting::Starting,
            None => Meeting::Bound {
                name: self.presence.identity.name.clone(),
                history: self.history(),
                serves: self.has_majority(now) && self.view.as_deref().is_some_and(has_all_quorums),
            },
        }
    }

    /// Takes the first view of the founding that has drawn `id`, if it names this disk and that has no other.
    pub fn found(&mut self, cx: &mut Cx, id: u64, snapshot: Bytes) {
        let Some(own) = self.as_founder() else { return };
        let Ok(view) = self.views.decode(snapshot) else { return };
        let disk = view.find(&own.name).and_then(|peer| view.member(peer)?.first_disk);
        if (view.fabric(), view.version()) == (self.presence.identity.fabric, ViewVersion(1))
            && disk.is_some_and(|disk| self.view_log.was_used_by(disk))
        {
            self.follower.found(cx, view, History::founded(id));
            self.follow(cx);
        }
    }

    /// Tells a seed that this process waits, if it does.
    pub(super) fn offer_to_found(&self, cx: &mut Cx, seed: SocketAddr) {
        self.as_founder().into_iter().for_each(|own| Message::Waiting(own).send(cx, seed));
    }

    pub(super) fn on_waiting(&mut self, now: Time, founder: Founder) {
        if self.view.is_none() && self.greeters.len() < MOST_GREETERS {
            self.greeters.insert(founder.name.clone(), (founder, now));
        }
    }
}
