//! Has a read that carries a stamp show what became of the changes that carried it.
//!
//! A turn that was taken in time may commit late, and until then only the role's owner has it.
//! Replicas may answer a read without the owner, so this one first waits for the owner's last turn,
//! and for the end of the async calls that carried the stamp.

use super::{decode, given};
use crate::Gateway;
use crate::auth::Granted;
use crate::error::Error;
use hyper::http::request::Parts;
use selvedge_dataset::{Catalog, Fabric};
use selvedge_role::stamped::{IS_RUNNING, question};
use selvedge_types::operation::Operation;
use selvedge_types::{Backoff, Duration, RoleId};
use std::time::Instant;

/// How long a read waits for an async call. A call's own sender waits as long.
const PATIENCE: Duration = Duration::from_secs(10);

pub fn stamp_of(head: &Parts) -> Option<&[u8]> {
    head.headers.get("selvedge-stamp").map(|it| it.as_bytes())
}

/// If the request has a stamp, returns once `role` has done all that it will do for that.
pub async fn settle(gateway: &Gateway, head: &Parts, role: RoleId) -> Result<(), Error> {
    let Some(stamp) = stamp_of(head) else { return Ok(()) };
    let (question, began) = (question(role, stamp), Instant::now());
    for asked in 0_u32.. {
        let done = gateway.asker(None).execute(Operation::Query(question.clone())).await?;
        if done.into_reply()?.1 != Err(selvedge_role::reject(IS_RUNNING)) {
            break;
        }
        if began.elapsed() >= PATIENCE {
            let cause = format!("{IS_RUNNING}, so its outcome is not known yet; ask again");
            return Err(Error::refused(cause, Duration::from_secs(1)));
        }
        tokio::time::sleep(Backoff::new(Duration::from_millis(25), 4).wait(asked)).await;
    }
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
            Box::pin(settle(gateway, head, role)).await
        }
        _ => Ok(()),
    }
}
