//! rclone asks for the head of each name in a list, and takes any failure to mean that there is no
//! such file. Its `sync` then deletes the mirror's copy, and succeeds.

use crate::patron::is_from;
use crate::reply::{self, Reply};
use headers::{HeaderMapExt, LastModified};
use hyper::{Method, StatusCode, http::request::Parts};

/// Gives it a head with no size and the present date in place of such a failure. It then asks for
/// the file, and heeds that answer.
pub fn defer_failure(head: &Parts, reply: Reply) -> Reply {
    let (status, path) = (reply.status(), head.uri.path());
    let has_failed = status.as_u16() >= 400 && status != StatusCode::NOT_FOUND;
    let is_file = path.starts_with("/d/") && path.matches('/').count() > 3 && !path.ends_with('/');
    if !(has_failed && is_file && head.method == Method::HEAD && is_from(head, "rclone/")) {
        return reply;
    }
    let mut reply = reply::bytes(crate::routes::chunks::OCTETS, "");
    reply.headers_mut().typed_insert(LastModified::from(std::time::SystemTime::now()));
    reply
}
