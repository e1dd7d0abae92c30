//! Has the holders vouch for their copies before a host is revoked.

use crate::data_plane::DataPlane;
use selvedge_types::Cx;
use selvedge_types::operation::{Assurance, Order};
use selvedge_types::request::Refusal;
use selvedge_view::CopyReports;

/// Gives a revocation the assurance that it wants. The caller asks again while that is not in.
///
/// Word from before the order would not do, since a holder may have died just before it.
pub(super) fn assure(
    cx: &mut Cx,
    data_plane: &DataPlane,
    order: &mut Order,
) -> Result<(), Refusal> {
    let Order::Revoke { host, assurance } = order else { return Ok(()) };
    let (Assurance::Wanted(age), DataPlane { store, health, .. }) = (*assurance, data_plane) else {
        return Ok(());
    };
    let asked = Order::Revoke { host: host.clone(), assurance: *assurance };
    let mut reports = CopyReports::default();
    if store.view.has_order(&asked) == Ok(false) && !store.view.peers_on(host).is_empty() {
        reports = health.copies_within(cx.now, store, age).ok_or(Refusal::CatchingUp)?;
        if let Err(cause) = store.view.check_spare(host, &reports) {
            cx.mark("revoke-refused");
            return Err(Refusal::NeedsOperator(cause));
        }
    }
    *assurance = Assurance::Given(reports.seen);
    Ok(())
}
