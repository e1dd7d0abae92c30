//! Keeps wget from joining two versions of a file under `latest`.
//!
//! It resumes a broken download by itself, with no `If-Range`. All that it sends back is cookies, so
//! one names the last file that it began in each folder. A cookie never chooses what is served, since
//! it may have been saved long ago.

use crate::error::Error;
use crate::{caching, patron, reply};
use headers::{Cookie, HeaderMapExt};
use hyper::header::{CACHE_CONTROL, HeaderName, HeaderValue, RANGE, REFERER, SET_COOKIE};
use hyper::{StatusCode, http::request::Parts};
use selvedge_dataset::File;
use selvedge_types::Hash;
use std::time::UNIX_EPOCH;

const COOKIE: &str = "selvedge-file";
/// Longer than wget waits on a silent connection before it tries again.
const SILENCE_S: u64 = 1200;
/// The bytes a second of the slowest download that is guarded behind a cache.
const SLOWEST: u64 = 10_000;

/// Whether wget's user gave this address, and no page.
pub fn begins(head: &Parts) -> bool {
    patron::is_from(head, "Wget/") && !head.headers.contains_key(REFERER)
}

/// Refuses to go on with a file that has changed. Gives the headers for wget's answer.
pub fn check(head: &Parts, file: &File) -> Result<Option<[(HeaderName, HeaderValue); 2]>, Error> {
    if !patron::is_from(head, "Wget/") {
        return Ok(None);
    }
    let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let path = format!("{}.", Hash::of(head.uri.path().as_bytes()));
    let hash = file.hash().to_string();
    // A cache may hide the range, so any request is a retry while that download can still be running.
    let is_retry = |end: &str| {
        head.headers.contains_key(RANGE) || end.parse().is_ok_and(|end: u64| now <= end)
    };
    let is_other = |(name, value): (&str, &str)| {
        let begun = value.strip_prefix(&path).and_then(|it| it.split_once('.'));
        name == COOKIE && begun.is_some_and(|(begun, end)| begun != hash && is_retry(end))
    };
    if head.headers.typed_get::<Cookie>().is_some_and(|it| it.iter().any(is_other)) {
        let cause = "the file has changed since this download began; begin it again";
        let error = Error::new(StatusCode::PRECONDITION_FAILED, "precondition_failed", cause);
        return Err(error.with(SET_COOKIE, reply::header(format!("{COOKIE}=none"))));
    }
    let end = now + SILENCE_S + file.bytes() / SLOWEST;
    let cookie = reply::header(format!("{COOKIE}={path}{hash}.{end}"));
    Ok(Some([(SET_COOKIE, cookie), (CACHE_CONTROL, HeaderValue::from_static(caching::PRIVATE))]))
}
