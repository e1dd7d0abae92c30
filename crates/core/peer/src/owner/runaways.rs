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

/// The latest report of each role, and when it came.
#[derive(Default)]
pub struct Runaways(VecDeque<(Time, Runaway)>);

impl Runaways {
    pub fn roles(&self) -> impl Iterator<Item = &RoleId> {
        self.0.iter().map(|(_, runaway)| &runaway.role)
    }

    pub fn of(&self, role: &RoleId) -> Option<&Runaway> {
        self.0.iter().map(|(_, runaway)| runaway).find(|runaway| runaway.role == *role)
    }

    pub fn expire(&mut self, now: Time) {
        while self.0.pop_front_if(|(came, _)| now - *came > LIFE).is_some() {}
    }
}

impl Owners {
    /// Takes a report, and passes it on to the role's holders, since any may be its next owner.
    pub fn on_runaway(&mut self, cx: &mut Cx, ocx: &mut OwnerCx, runaway: Runaway) {
        let (reports, role) = (&mut self.shared.runaways.0, runaway.role.clone());
        if reports.iter().any(|(_, known)| known.id == runaway.id) {
            return;
        }
        reports.retain(|(_, known)| known.role != role);
        reports.drain(..reports.len().saturating_sub(MOST - 1));
        reports.push_back((cx.now, runaway.clone()));
        let (store, kind) = (&*ocx.store, RequestKind::SetAside(runaway.clone()));
        let request = Request { priority: u16::MAX, ..Request::new(OpId(0), kind) };
        for holder in store.view.slot(store.slot_of(&role)).members() {
            store.send(cx, holder, Lane::Control, &request);
        }
        self.consider(cx, ocx, &role);
        self.with(cx, ocx, &role, |it, cx, ocx, shared| {
            if it.phase == Phase::Running {
                it.turn(cx, ocx.store, shared, Input::SetAside(&runaway));
            }
        });
    }
}
