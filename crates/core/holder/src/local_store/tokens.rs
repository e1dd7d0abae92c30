//! Who a request is from, and what its token pays for it.

use super::LocalStore;
use crate::caller::Caller;
use selvedge_access::{Account, Costs};
use selvedge_types::net::Access;
use selvedge_types::request::RequestKind;
use selvedge_types::token::{Principal, TokenId};
use selvedge_types::{Bytes, Cx, Hash, PinId, Pins, ViewVersion};

/// About what a waiting request takes beside its argument or its chunk.
const REQUEST_BYTES: usize = 1024;

/// A request that waits for credit, with its frame's body.
pub type Unpaid = (Caller, RequestKind, Bytes);

impl LocalStore {
    /// Who a role is told has called.
    pub fn principal(&self, caller: Caller) -> Principal {
        Principal::new(caller.access, |id| self.leases.grant(id).cloned())
    }

    /// The caller's named token. Even with no quota it pays, since it may be given one later.
    pub fn payer(&self, caller: Caller) -> Option<TokenId> {
        if let Access::Named(id) = caller.access { Some(id) } else { None }
    }

    /// This holder's share of what it costs to give `pin` to a chunk, which may come as `body`,
    /// or else the shares that are `unpaid`. The number says how many shares there are.
    pub fn cost_of_put(
        &self,
        cx: &Cx,
        hash: &Hash,
        pin: PinId,
        body: Option<&Bytes>,
        unpaid: Option<(u8, u8)>,
    ) -> (Costs, u8) {
        let (store, none) = (self.chunks.store(), Pins::none());
        let has = store.pins(hash).ok().flatten().unwrap_or(&none);
        let bytes = body.map(|it| cx.probe.size_of(it)).or_else(|| store.size(hash).ok()?);
        // Repair is free, so those that are up pay for those that are down.
        let holders = self.view.slot(hash.slot(self.view.slot_count())).up.len();
        // No client's word lowers the share of a holder that has yet to store it.
        let unpaid = unpaid.filter(|_| has.covers(&pin.into()));
        let share = unpaid.unwrap_or((1, holders as u8));
        match has.covers(&pin.into()) && unpaid.is_none() {
            true => (Costs::new(), share.1),
            false => (Account::of_chunk(&self.view, pin, has, bytes.unwrap_or(0), share), share.1),
        }
    }

    /// Says whether `payer` has paid `costs`. If not, the `request` has been refused, or will be
    /// made again once the token's directory has answered.
    pub fn pay(
        &mut self,
        cx: &mut Cx,
        (caller, payer): (Caller, TokenId),
        costs: Costs,
        request: impl FnOnce() -> (RequestKind, Bytes),
    ) -> bool {
        if self.leases.grant(payer).is_some_and(|it| it.quota.is_none()) {
            self.meter.charge(cx.now, payer, costs);
            return true;
        }
        let paid = self.meter.pay(cx.now, payer, costs, || unpaid(caller, request()));
        paid.map_err(|refusal| caller.refuse(cx, ViewVersion(0), refusal)) == Ok(true)
    }

    /// Says whether the `request`, for which `payer` has been charged, will be made again once the
    /// token's directory has answered, or has failed to.
    pub fn awaits_count(
        &mut self,
        cx: &Cx,
        (caller, payer): (Caller, TokenId),
        request: impl FnOnce() -> (RequestKind, Bytes),
    ) -> bool {
        self.meter.awaits_count(cx.now, payer, || unpaid(caller, request()))
    }
}

/// A request as it waits, and the bytes that it takes.
fn unpaid(caller: Caller, (kind, body): (RequestKind, Bytes)) -> (Unpaid, usize) {
    let args = match &kind {
        RequestKind::Call { invocation, .. } => invocation.args.len(),
        _ => 0,
    };
    let bytes = REQUEST_BYTES + args + body.len();
    ((caller, kind, body), bytes)
}
