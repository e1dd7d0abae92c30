//! A role that is stored in a higher version than its owner's build has.
//!
//! The view prefers the version that two holders run, so this takes a move or a rollback. The owner
//! then tells the view, which gives the role to a holder that can run it. That holder raises no
//! other role to a version that it alone has.

use super::activation::Activation;
use super::{OwnerCx, Shared};
use alloc::{boxed::Box, format};
use selvedge_holder::local_store::LocalStore;
use selvedge_view::{MemberRequest, Outgrown};

impl Activation {
    /// Says why the role must not begin to run, if that would leave it to this holder's build alone.
    pub fn held_back(&self, store: &LocalStore, shared: &Shared) -> Option<Box<str>> {
        let state = store.replicas.get(&self.role)?.log.state();
        let through = shared.registry.raises(&self.role, &state)?;
        let (role, version) = (&self.role, through.end);
        let why =
            || format!("{role} waits until a second holder has version {version}, or none has");
        (!store.view.may_raise(self.slot, role.kind(), through)).then(|| why().into())
    }

    /// Asks the view to take back a role that is held back, if it came here as outgrown. It has been
    /// deleted since. Says whether callers need only wait for that.
    pub fn hand_back(&self, ocx: &mut OwnerCx) -> bool {
        let word = Outgrown { slot: self.slot, role: self.role.as_str().into(), version: 0 };
        let is_news = ocx.store.me().is_some_and(|me| ocx.store.view.is_news(me, &word));
        ocx.upcalls.member_requests.extend(is_news.then_some(MemberRequest::Outgrown(word)));
        is_news
    }

    /// Call it when the role begins to run.
    pub fn check_version(&mut self, ocx: &mut OwnerCx, shared: &Shared) {
        let state = ocx.store.replicas.get(&self.role).map(|replica| replica.log.state());
        let version = state.and_then(|it| shared.registry.higher_version(&self.role, &it));
        self.outgrown = version.map(|version| {
            Outgrown { slot: self.slot, role: self.role.as_str().into(), version }.into()
        });
        self.yield_if_outgrown(ocx);
    }

    /// Call it with each view, since a holder may have been upgraded.
    pub fn yield_if_outgrown(&self, ocx: &mut OwnerCx) {
        if let Some(outgrown) = self.outgrown.as_deref().filter(|_| self.awaits_heir(ocx.store)) {
            ocx.upcalls.member_requests.push(MemberRequest::Outgrown(outgrown.clone()));
        }
    }

    /// Whether callers need only wait for the view that names another owner.
    pub fn awaits_heir(&self, store: &LocalStore) -> bool {
        self.outgrown.as_ref().is_some_and(|outgrown| store.view.has_heir(outgrown))
    }
}
