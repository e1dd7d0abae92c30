//! Keeps one run of wget to one version of `latest`.
//!
//! It resumes a broken download by itself and with no `If-Range`, so it would join two versions. All
//! that it sends back is cookies, and it forgets those when it ends.

use crate::caching;
use crate::reply::{self, Reply};
use headers::{Cookie, HeaderMapExt};
use hyper::header::{CACHE_CONTROL, HeaderValue, SET_COOKIE};
use hyper::http::request::Parts;

const COOKIE: &str = "selvedge-version";

/// The version that it has begun with.
pub fn version(head: &Parts) -> Option<u64> {
    head.headers.typed_get::<Cookie>()?.get(COOKIE)?.parse().ok()
}

/// With no path, a cookie holds for the request's folder and all below it.
pub fn keep_to(reply: &mut Reply, version: u64) {
    reply.headers_mut().extend([
        (SET_COOKIE, reply::header(format!("{COOKIE}={version}"))),
        (CACHE_CONTROL, HeaderValue::from_static(caching::PRIVATE)),
    ]);
}
