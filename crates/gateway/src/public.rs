//! Reads of chunks and files that an operator has opened to anyone.

use crate::reply::{self, Reply};
use hyper::header::{
    ACCESS_CONTROL_ALLOW_HEADERS, ACCESS_CONTROL_ALLOW_METHODS, ACCESS_CONTROL_ALLOW_ORIGIN,
    ACCESS_CONTROL_EXPOSE_HEADERS, ACCESS_CONTROL_MAX_AGE, ALLOW, CACHE_CONTROL, HeaderName,
    HeaderValue,
};
use hyper::{Method, StatusCode};

/// All that a reader may send.
pub const METHODS: &str = "GET, HEAD, OPTIONS";

/// Whether a request for the path with these segments is such a read.
pub fn covers(method: &Method, segments: &[&str]) -> bool {
    matches!(*method, Method::GET | Method::HEAD | Method::OPTIONS)
        && matches!(segments, ["v1", "chunks" | "files", _] | ["v1", "files", _, _])
}

/// The answer to a browser that asks what a page of another origin may send.
pub fn preflight() -> Reply {
    let mut reply = reply::bytes(reply::JSON, "");
    *reply.status_mut() = StatusCode::NO_CONTENT;
    reply.headers_mut().clear();
    set(&mut reply, ACCESS_CONTROL_ALLOW_METHODS, "GET, HEAD");
    set(&mut reply, ALLOW, METHODS);
    // A star does not cover the header that S3's libraries sign with.
    set(&mut reply, ACCESS_CONTROL_ALLOW_HEADERS, "*, Authorization");
    set(&mut reply, ACCESS_CONTROL_MAX_AGE, "86400");
    reply
}

/// Lets any page read `reply`, and any cache keep it. An error is not kept, since a chunk that is
/// absent now may be stored later.
pub fn share(reply: &mut Reply) {
    let is_lasting = reply.headers().contains_key(CACHE_CONTROL);
    let keeping = if is_lasting { crate::caching::PUBLIC } else { "no-store" };
    set(reply, CACHE_CONTROL, keeping);
    set(reply, ACCESS_CONTROL_ALLOW_ORIGIN, "*");
    set(reply, ACCESS_CONTROL_EXPOSE_HEADERS, "Accept-Ranges, Content-Range, ETag, Retry-After");
    set(reply, HeaderName::from_static("cross-origin-resource-policy"), "cross-origin");
}

fn set(reply: &mut Reply, name: HeaderName, value: &'static str) {
    reply.headers_mut().insert(name, HeaderValue::from_static(value));
}
