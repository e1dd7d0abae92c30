//! rclone and lftp ask for the head of each name in a list, and pass over any failure. rclone then
//! deletes its copy and lftp keeps an old one, and both succeed. So neither gets a list.
//!
//! Under another name rclone fails on a list's type, and lftp gets a whole list or an error, as from any server.

use crate::error::Error;
use crate::patron::is_from;
use crate::reply::Reply;
use crate::routes::listing;
use hyper::header::{CACHE_CONTROL, CONNECTION, CONTENT_ENCODING, HeaderValue};
use hyper::{Method, StatusCode, ext::ReasonPhrase, http::request::Parts};
use selvedge_dataset::Address;

/// Longer advice could pass a proxy's limit on an answer's head.
const MOST_BYTES: usize = 300;

/// The answer to one of them that asks for a list: that of `address`, or else that of the datasets.
pub fn refuse_list(head: &Parts, address: Option<&Address>) -> Option<Reply> {
    let is_list = head.uri.path().ends_with('/') && !listing::is_json(head);
    let tool = ["rclone/", "lftp/"].into_iter().find(|it| is_list && is_from(head, it))?;
    let tool = tool.trim_end_matches('/');
    let named = address.map(Address::to_string);
    let named = named.filter(|it| it.len() <= MOST_BYTES && !it.contains(char::is_control));
    let named = named.as_deref().unwrap_or("NAME@NUMBER/FOLDER");
    let (name, rest) = named.split_at(named.find(['@', '/']).unwrap_or(named.len()));
    let key = rest.strip_prefix('@').map_or_else(|| format!("NUMBER{rest}"), String::from);
    let remote = format!(":s3,provider=Other,endpoint='http://S3':{name}/{key}");
    let [named, remote] = [named, &remote].map(|it| shlex::try_quote(it).unwrap_or_default());
    let cause = format!(
        "{tool} gets no list, since it passes over failed requests. Run `selvedge dataset fetch \
         {named} copy --delete`, or for a public dataset `rclone sync {remote} copy`"
    );
    let mut reply = Error::new(StatusCode::FORBIDDEN, "forbidden", &cause).into_reply();
    reply.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    let is_direct = head.headers.get(CONNECTION).is_some_and(|it| it == "keep-alive");
    if tool == "lftp" && (head.method == Method::HEAD || !is_direct) {
        // It enters a folder with a `HEAD`, which a cache turns into a `GET`. If that fails it mirrors
        // `/`, which may be another site's. So it is let in, and fails on a body that it can't decode.
        *reply.status_mut() = StatusCode::OK;
        reply.headers_mut().insert(CONTENT_ENCODING, HeaderValue::from_static("gzip"));
    } else if let Ok(phrase) = ReasonPhrase::try_from(cause) {
        // Both show only the status line.
        reply.extensions_mut().insert(phrase);
    }
    Some(reply)
}
