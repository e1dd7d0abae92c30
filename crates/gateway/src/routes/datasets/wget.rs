//! Keeps wget from joining two versions of a file under `latest`.
//!
//! It resumes a broken download by itself, with no `If-Range`. All that it sends back is cookies, so
//! one names the last file that it began in each folder. A cookie never chooses what is served, since
//! it may have been saved long ago.

use crate::error::Error;
use crate::{caching, patron, reply};
use headers::{Cookie, HeaderMapExt};
use hyper::header::{CACHE_CONTROL, HeaderName, HeaderValue, SET_COOKIE};
use hyper::{StatusCode, http::request::Parts};
use selvedge_types::Hash;

const COOKIE: &str = "selvedge-file";

/// Refuses to go on with a file that has changed. Gives the headers for wget's answer.
pub fn check(head: &Parts, file: Hash) -> Result<Option<[(HeaderName, HeaderValue); 2]>, Error> {
    if !patron::is_from(head, "Wget/") {
        return Ok(None);
    }
    let (path, file) = (format!("{}.", Hash::of(head.uri.path().as_bytes())), file.to_string());
    let is_other = |(name, value): (&str, &str)| {
        name == COOKIE && value.strip_prefix(&path).is_some_and(|begun| begun != file)
    };
    let has_changed = head.headers.typed_get::<Cookie>().is_some_and(|it| it.iter().any(is_other));
    let cookie = reply::header(format!("{COOKIE}={path}{file}"));
    // A cache may hide the range, so any such request can be a retry.
    if has_changed {
        let cause = "the file has changed since this download began; begin it again";
        let error = Error::new(StatusCode::PRECONDITION_FAILED, "precondition_failed", cause);
        return Err(error.with(SET_COOKIE, cookie));
    }
    Ok(Some([(SET_COOKIE, cookie), (CACHE_CONTROL, HeaderValue::from_static(caching::PRIVATE))]))
}
