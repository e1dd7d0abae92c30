//! Who may keep an answer, and for how long. No cache hears of a takedown, a drop or a dataset that
//! turns private, so each must soon ask again.

use crate::reply::Reply;
use hyper::header::{CACHE_CONTROL, ETAG, HeaderValue, VARY};

/// For a reader with a token.
pub const PRIVATE: &str = "private, no-cache";

/// For what anyone may read, and never changes. With no time at all, nginx would keep nothing, and
/// then answer each range with the whole file.
pub const PUBLIC: &str = "public, max-age=5, must-revalidate";

/// For what anyone may read, and may change at any time.
pub const CHANGING: &str = "public, no-cache";

/// Every reply of both servers passes this. No cache keeps one that does not say so.
///
/// What a cache has for strangers stays apart from what it has for each token. A token holder's 304
/// would otherwise renew the strangers' copy of what has turned private, since nginx ignores its headers.
pub fn settle(reply: &mut Reply) {
    let headers = reply.headers_mut();
    headers.entry(CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
    if headers.contains_key(ETAG) {
        headers.append(VARY, HeaderValue::from_static("Authorization"));
    }
}
