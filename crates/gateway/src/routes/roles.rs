//! Calling roles.

use super::{Answer, given::Given};
use crate::auth::Granted;
use crate::error::Error;
use crate::upload::Upload;
use crate::{Gateway, reply};
use hyper::header::HeaderName;
use hyper::http::request::Parts;
use selvedge_role::Control;
use selvedge_types::net::Access;
use selvedge_types::operation::{Invocation, Operation};
use selvedge_types::{MAX_MESSAGE_BYTES, RoleId, SmolStr};

const GENERATION: HeaderName = HeaderName::from_static("selvedge-generation");

pub async fn call(
    gateway: &Gateway,
    granted: Granted,
    given: Given,
    head: &Parts,
    role: RoleId,
    method: &str,
    mut body: Upload,
) -> Answer {
    if Control::named(method).is_some() {
        granted.require(Access::Admin)?;
    }
    // During an upgrade the owner may know a method that this peer does not. It refuses a query
    // that would write, so a reader may safely try, and no call of a read creates a role.
    let may_write = granted.require(Access::Write);
    let is_query = gateway.registry.is_query(role.kind(), method).unwrap_or(may_write.is_err());
    if !is_query {
        may_write?;
    }
    let key = idempotency_key(head)?;
    let args = body.read("an argument", MAX_MESSAGE_BYTES).await?;
    let invocation = Invocation { role, method: method.into(), args };
    let operation = if is_query {
        Operation::Query(invocation)
    } else if invocation.is_control() {
        given.check()?;
        Operation::LateCall { invocation, key, waited: given.age() }
    } else {
        given.while_unbroken(body.connection()).check()?;
        Operation::Call { invocation, key }
    };
    let (generation, result) = gateway.caller().execute(operation).await?.into_reply()?;
    let result = result.map_err(|error| Error::from(error).with(GENERATION, generation.0))?;
    let mut reply = reply::bytes(reply::JSON, result);
    reply.headers_mut().insert(GENERATION, generation.0.into());
    Ok(reply)
}

pub fn idempotency_key(head: &Parts) -> Result<Option<SmolStr>, Error> {
    let mut given = head.headers.get_all("idempotency-key").iter();
    let Some(key) = given.next() else { return Ok(None) };
    if given.next().is_some() {
        return Err(Error::invalid("a request has one idempotency key at most"));
    }
    let key = key.to_str().ok().filter(|key| !key.contains('\t'));
    let key = key.ok_or_else(|| Error::invalid("an idempotency key must be printable ASCII"))?;
    if !key.starts_with('"') {
        return Ok(Some(key.into()));
    }
    // The header's standard form is a quoted string, which is also a JSON string.
    let unquoted = serde_json::from_str(key).map(Some);
    unquoted.map_err(|error| Error::invalid(format!("the quoted idempotency key is bad: {error}")))
}
