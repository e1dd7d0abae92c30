//! Reports of methods that have cost a peer its process, kept until an owner has set them aside.

use super::activation::Phase;
use super::{OwnerCx, Owners};
use alloc::collections::VecDeque;
use selvedge_role::Input;
use selvedge_types::net::Lane;
use selvedge_types::operation::Runaway;
use selvedge_types::request::{Request, RequestKind};
use selvedge_types::{Cx, Duration, OpId, RoleId, Time};

const MOST: usize = 256;
const LIFE: Duration = Duration::from_secs(600);
/// A peer repeats its warning for as long as the method runs.
const WARNING_LIFE: Duration = Duration::from_secs(6);

/// A report on its way to [`Owners::on_runaway`].
pub struct Reported {
    /// The turn that did not end.
    pub runaway: Runaway,
    /// Whether it comes from the peer that ran the method. Only such a report is passed on.
    pub is_first_hand: bool,
}

/// The reports and warnings, oldest first, and when each came.
#[derive(Default)]
pub struct Runaways(VecDeque<(Time, Runaway)>);

impl Runaways {
    pub fn all(&self) -> impl DoubleEndedIterator<Item = &Runaway> {
        self.0.iter().map(|(_, runaway)| runaway).filter(|runaway| !runaway.is_warning())
    }

    pub fn of<'a>(&'a self, role: &'a RoleId) -> impl Iterator<Item = &'a Runaway> {
        self.all().filter(move |runaway| runaway.role == *role)
    }

    /// Whether a method of the role is still running on a peer that can't yet tell if it ends.
    pub fn awaits_verdict(&self, now: Time, role: &RoleId) -> bool {
        let is_fresh = |came: Time| now - came <= WARNING_LIFE;
        self.0.iter().any(|(came, it)| it.is_warning() && it.role == *role && is_fresh(*came))
    }

    pub fn expire(&mut self, now: Time) {
        while self.0.pop_front_if(|(came, _)| now - *came > LIFE).is_some() {}
    }
}

impl Owners {
    /// The roles whose turns did not end.
    pub fn runaways(&self) -> &Runaways {
        &self.shared.runaways
    }

    /// Takes a report, and passes it on to the role's holders, since any may be its next owner.
    pub fn on_runaway(&mut self, cx: &mut Cx, ocx: &mut OwnerCx, reported: Reported) {
        let Reported { runaway, is_first_hand } = reported;
        let (reports, role) = (&mut self.shared.runaways.0, runaway.role.clone());
        if is_first_hand {
            let (store, kind) = (&*ocx.store, RequestKind::SetAside(runaway.clone()));
            let request = Request { priority: u16::MAX, ..Request::new(OpId(0), kind) };
            let config = store.view.slot(store.slot_of(&role));
            for holder in config.members() {
                store.send(cx, holder, Lane::Control, &request);
            }
        }
        if !runaway.is_warning() && reports.iter().any(|(_, known)| known.id == runaway.id) {
            return;
        }
        // It replaces the role's warning, and a report replaces an earlier one of its method.
        let is_replaced = |known: &Runaway| {
            known.is_warning() || known.method == runaway.method && !runaway.is_warning()
        };
        reports.retain(|(_, known)| known.role != role || !is_replaced(known));
        reports.drain(..reports.len().saturating_sub(MOST - 1));
        reports.push_back((cx.now, runaway.clone()));
        if runaway.is_warning() {
            return;
        }
        self.consider(cx, ocx, &role);
        self.with(cx, ocx, &role, |it, cx, ocx, shared| {
            if it.phase == Phase::Running {
                it.turn(cx, ocx.store, shared, Input::SetAside(&runaway));
            }
        });
    }
}
