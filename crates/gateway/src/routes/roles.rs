//! Calling roles.

use super::given::{Given, has_stamp};
use super::{Answer, keys, settling, watches};
use crate::auth::Granted;
use crate::error::Error;
use crate::upload::Upload;
use crate::{Gateway, reply};
use hyper::header::HeaderName;
use hyper::http::request::Parts;
use selvedge_access::{Directory, Need};
use selvedge_dataset::Catalog;
use selvedge_role::{Role, stamped};
use selvedge_types::operation::{Invocation, Operation};
use selvedge_types::token::Right;
use selvedge_types::{MAX_MESSAGE_BYTES, RoleId};

const GENERATION: HeaderName = HeaderName::from_static("selvedge-generation");

/// Whether a method is asked as a query or as a call.
pub fn right_for(gateway: &Gateway, granted: &Granted, role: &RoleId, method: &str) -> Right {
    // During an upgrade the owner may know a method that this peer does not. It refuses a query
    // that would write, so a reader may safely try, and no call of a read creates a role.
    let only_reads = || granted.allow(Need::to_call(Right::Write, role, method)).is_err();
    match gateway.registry.is_query(role.kind(), method).unwrap_or_else(only_reads) {
        true => Right::Read,
        false => Right::Write,
    }
}

pub async fn watch(
    gateway: &Gateway,
    granted: Granted,
    head: &Parts,
    role: RoleId,
    method: &str,
    mut body: Upload,
) -> Answer {
    #[derive(serde::Deserialize)]
    struct Query {
        args: Option<String>,
    }
    let query = serde_urlencoded::from_str(head.uri.query().unwrap_or_default());
    let Query { args } = query.map_err(Error::invalid)?;
    let args = match (args, body.read("an argument", MAX_MESSAGE_BYTES).await?) {
        (Some(_), body) if !body.is_empty() => {
            Err(Error::invalid("give args or a body, not both"))?
        }
        (args, body) => args.map_or(body, Into::into),
    };
    let invocation = Invocation { role, method: method.into(), args };
    if gateway.registry.is_query(invocation.role.kind(), method) == Some(false)
        || invocation.is_control()
    {
        return Err(Error::invalid(format!("{method} is not read-only, so it can't be watched")));
    }
    watches::method(gateway, body.connection(), head, &granted, invocation).await
}

pub async fn call(
    gateway: &Gateway,
    granted: Granted,
    given: Given,
    head: &Parts,
    role: RoleId,
    method: &str,
    mut body: Upload,
) -> Answer {
    let is_query = right_for(gateway, &granted, &role, method) == Right::Read;
    let key = keys::of(head)?;
    let args = body.read("an argument", MAX_MESSAGE_BYTES).await?;
    let mut invocation = Invocation { role, method: method.into(), args };
    let operation = if is_query {
        if has_stamp(head) {
            Box::pin(settling::settle(gateway, head, invocation.role.clone())).await?;
        }
        Operation::Query(invocation)
    } else if given.is_stamped()
        || invocation.is_control()
        || [Catalog::KIND, Directory::KIND].contains(&invocation.role.kind())
    {
        if let Some(stamp) = settling::stamp_of(head) {
            stamped::tie(&gateway.registry, &mut invocation, stamp);
        }
        // These kinds' methods publish, retire and revoke. What another kind's do, only its author knows.
        Box::pin(given.stamped()?.call(gateway, invocation, key)).await?
    } else {
        given.while_unbroken(body.connection()).check()?;
        Operation::Call { invocation, key }
    };
    let (generation, result) = granted.caller(gateway).execute(operation).await?.into_reply()?;
    let result = result.map_err(|error| Error::from(error).with(GENERATION, generation.0))?;
    let mut reply = reply::bytes(reply::JSON, result);
    reply.headers_mut().insert(GENERATION, generation.0.into());
    Ok(reply)
}
