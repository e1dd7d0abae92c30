//! Has the holders vouch for their copies before a host is revoked.

use super::PeerState;
use selvedge_types::operation::{Assurance, Order};
use selvedge_types::request::Refusal;
use selvedge_types::{Cx, Time};
use selvedge_view::CopyReports;

impl PeerState {
    /// Gives a revocation the assurance that it wants. The caller asks again while that is not in.
    ///
    /// Word from before the order was `given` would not do, since a holder may have died just before.
    pub(super) fn assure(
        &self,
        cx: &mut Cx,
        order: &mut Order,
        given: Time,
    ) -> Result<(), Refusal> {
        let Order::Revoke { host, assurance: assurance @ Assurance::Wanted } = order else {
            return Ok(());
        };
        let plane = self.data_plane.as_ref().ok_or(Refusal::CatchingUp)?;
        let (view, mut reports) = (&plane.store.view, CopyReports::default());
        let asked = Order::Revoke { host: host.clone(), assurance: Assurance::Wanted };
        if view.has_order(&asked) == Ok(false) && !view.peers_on(host).is_empty() {
            let heard = plane.health.copies_within(cx.now, &plane.store, cx.now - given);
            reports = heard.ok_or(Refusal::CatchingUp)?;
            if let Err(cause) = view.check_spare(host, &reports) {
                cx.mark("revoke-refused");
                return Err(Refusal::NeedsOperator(cause));
            }
        }
        *assurance = Assurance::Given(reports.seen);
        Ok(())
    }
}
