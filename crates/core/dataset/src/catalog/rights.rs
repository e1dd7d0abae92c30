//! Which datasets a named token may use. Peers have judged all other callers.

use super::records::DATASETS;
use alloc::format;
use selvedge_role::{Context, Error, Result};
use selvedge_types::token::{Author, Right};

/// An async method must ask before its first await.
pub(super) fn require(cx: &Context, right: Right, name: &str) -> Result {
    let caller = cx.caller();
    if caller.token().is_none()
        || right == Right::Read && DATASETS.get(cx, &name.into())?.is_some_and(|it| it.is_open(cx))
    {
        return Ok(());
    }
    // With a `/`, it would pass for a role's address.
    crate::check_name(name)?;
    let (_, grant) = cx.grant().ok_or(Error::Forbidden(format!("{caller} may not do this")))?;
    grant.require(right, name).map_err(Error::Forbidden)
}

/// The caller. The same holds for async methods.
pub(super) fn author(cx: &Context) -> Author {
    Author::new(&cx.caller(), cx.grant().map(|it| it.0))
}
