//! The header `Idempotency-Key`, which a change either honours or refuses.

use crate::error::Error;
use hyper::{Method, http::request::Parts};
use selvedge_types::SmolStr;

const KEY: &str = "idempotency-key";

/// A key that nothing remembers would let its sender take a retry for safe.
pub fn check(head: &Parts, segments: &[&str]) -> Result<(), Error> {
    let remedy = match segments {
        _ if head.method.is_safe() || !head.headers.contains_key(KEY) => return Ok(()),
        ["v1", "roles", _, _, ..] => return Ok(()),
        ["v1", "datasets", _] if head.method == Method::POST => return Ok(()),
        ["v1", "chunks" | "files"] => "storing the same bytes again is safe without one",
        ["v1", "datasets", _, "draft" | "commit"] => "a draft commits only once",
        ["v1", "datasets", ..] => "give ?revision=N to make a retry safe",
        _ => {
            "after an unknown outcome, wait until its stamp is 10 s old, and look before you repeat it"
        }
    };
    Err(Error::invalid(format!(
        "only calls and publications take an Idempotency-Key, so leave it out; {remedy}"
    )))
}

pub fn of(head: &Parts) -> Result<Option<SmolStr>, Error> {
    let mut given = head.headers.get_all(KEY).iter();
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
