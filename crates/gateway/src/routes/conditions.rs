//! Conditional requests. Only chunks and files have an entity tag, which is their hash.

use super::chunks::OCTETS;
use crate::error::Error;
use crate::reply::{self, Reply};
use headers::{ETag, HeaderMapExt, IfMatch, IfModifiedSince, IfNoneMatch, IfUnmodifiedSince};
use hyper::header::{IF_MATCH, IF_NONE_MATCH};
use hyper::http::request::Parts;
use hyper::{Method, StatusCode};
use selvedge_types::Bytes;
use std::{fmt::Display, time::SystemTime};

pub fn etag(name: impl Display) -> String {
    format!("\"{name}\"")
}

/// Judges a read of something that has been found to exist. Gives the answer to a caller that has
/// its bytes already.
pub fn unchanged(head: &Parts, name: impl Display) -> Result<Option<Reply>, Error> {
    let tag = || etag(&name).parse::<ETag>().expect("a quoted hash is a tag");
    // S3's clients may leave the quotes out.
    let is_bare = head.headers.get(IF_MATCH).is_some_and(|it| *it == name.to_string());
    if !is_bare
        && head.headers.typed_get().is_some_and(|it: IfMatch| !it.precondition_passes(&tag()))
    {
        return Err(failed("If-Match does not have the hash"));
    }
    let is_known = |it: IfNoneMatch| !it.precondition_passes(&tag());
    Ok(head.headers.typed_get().is_some_and(is_known).then(not_modified))
}

/// The same by dates, each of which counts only if no tag is given in its place.
pub fn unchanged_since(head: &Parts, date: SystemTime) -> Result<Option<Reply>, Error> {
    let lacks = |name| !head.headers.contains_key(name);
    let is_stale = |it: IfUnmodifiedSince| lacks(IF_MATCH) && !it.precondition_passes(date);
    if head.headers.typed_get().is_some_and(is_stale) {
        return Err(failed("the file is newer than If-Unmodified-Since"));
    }
    let is_known = |it: IfModifiedSince| lacks(IF_NONE_MATCH) && !it.is_modified(date);
    Ok(head.headers.typed_get().is_some_and(is_known).then(not_modified))
}

fn not_modified() -> Reply {
    let mut reply = reply::bytes(OCTETS, Bytes::new());
    reply.headers_mut().remove(hyper::header::CONTENT_TYPE);
    *reply.status_mut() = StatusCode::NOT_MODIFIED;
    reply
}

/// Refuses a write whose sender expects it to depend on what is there.
pub fn check_write(head: &Parts) -> Result<(), Error> {
    // What a POST names has no representation, so its If-None-Match always holds.
    let is_conditional = head.headers.contains_key(IF_MATCH)
        || head.method != Method::POST && head.headers.contains_key(IF_NONE_MATCH);
    match is_conditional && !head.method.is_safe() {
        true => Err(failed("only reads of chunks and files can be conditional")),
        false => Ok(()),
    }
}

fn failed(cause: &str) -> Error {
    Error::new(StatusCode::PRECONDITION_FAILED, "precondition_failed", cause)
}
