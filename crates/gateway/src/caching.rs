//! Who may keep an answer, and for how long. No cache hears of a takedown, a drop or a dataset that
//! turns private, so each must soon ask again.

use crate::reply::Reply;
use hyper::header::{ETAG, HeaderValue, VARY};

/// For a reader with a token.
pub const PRIVATE: &str = "private, no-cache";

/// For what anyone may read, and never changes. With no time at all, nginx would keep nothing, and
/// then answer each range with the whole file.
pub const PUBLIC: &str = "public, max-age=5, must-revalidate";

/// For what anyone may read, and may change at any time.
pub const CHANGING: &str = "public, no-cache";

/// Keeps what a cache has for strangers apart from what it has for each token. A token holder's 304
/// would otherwise renew the strangers' copy of what has turned private, since nginx ignores its headers.
pub fn keep_apart(reply: &mut Reply) {
    if reply.headers().contains_key(ETAG) {
        reply.headers_mut().append(VARY, HeaderValue::from_static("Authorization"));
    }
}
