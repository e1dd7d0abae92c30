//! Has a read that carries a stamp show what became of the changes that carried it.
//!
//! A turn that was taken in time may commit late, and until then only the role's owner has it.
//! Replicas may answer a read without the owner, so this one first waits for the owner's last turn.

use super::{decode, given};
use crate::Gateway;
use crate::auth::Granted;
use crate::error::Error;
use hyper::http::request::Parts;
use selvedge_dataset::{Catalog, Fabric};
use selvedge_role::Control;
use selvedge_types::operation::{Invocation, Operation};
use selvedge_types::{Bytes, RoleId};

/// Returns once each turn that `role` has taken has committed, or never will.
pub async fn settle(gateway: &Gateway, role: RoleId) -> Result<(), Error> {
    // Only an owner answers this, and it does not matter what.
    let (method, args) = (Control::Show.method().into(), Bytes::from_static(br#"{"limit":0}"#));
    gateway.asker(None).execute(Operation::Query(Invocation { role, method, args })).await?;
    Ok(())
}

/// The same for a dataset's catalog, if the request reads a dataset and has a stamp.
pub async fn settle_dataset(
    gateway: &Gateway,
    head: &Parts,
    segments: &[&str],
) -> Result<(), Error> {
    match *segments {
        ["d", name, ..] | ["v1", "datasets", name, ..]
            if head.method.is_safe() && given::has_stamp(head) =>
        {
            // A stranger could otherwise put all its reads on one owner.
            Granted::to(head, gateway).await?;
            let role = Catalog::of(&decode(name)?).is_freeing().into_invocation()?.role;
            Box::pin(settle(gateway, role)).await
        }
        _ => Ok(()),
    }
}
