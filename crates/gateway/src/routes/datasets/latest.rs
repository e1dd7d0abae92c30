//! Neither `latest` nor a tag has bytes of its own, since a copy is put together from many requests.

use super::parameter;
use crate::error::Error;
use crate::reply::{self, Reply};
use crate::routes::listing;
use hyper::header::{CACHE_CONTROL, HeaderValue, LOCATION};
use hyper::http::request::Parts;
use selvedge_dataset::{Address, Dataset, escape};

/// The query of a numbered file that `latest` has led to. No cache or date stands in for its bytes,
/// since the reader's copy may be from any version.
const QUERY: &str = "latest";

pub fn has_led_here(head: &Parts) -> bool {
    head.uri.query().is_some_and(|it| it.split('&').next() == Some(QUERY))
}

/// The version that the earlier pages of a list were from.
pub fn number_in_query(head: &Parts) -> Result<Option<u64>, Error> {
    let parse = |text: Vec<u8>| String::from_utf8_lossy(&text).parse();
    let number = parameter(head, "version=").map(parse).transpose();
    number.map_err(|_| Error::invalid("version is not a number"))
}

/// Leads from `path`, as the request has it, to the same place in the numbered version.
fn numbered(address: &Address, dataset: &Dataset, path: &str) -> String {
    let up = "../".repeat(path.matches('/').count() + 1);
    format!("{up}{}/{}", dataset.version.number, escape(&address.path))
}

/// A tool that resumes the download then asks for the number.
pub fn redirect(address: &Address, dataset: &Dataset, path: &str) -> Reply {
    lead(&numbered(address, dataset, path), "")
}

/// Has a redirect to a file keep the range in the request's query.
pub fn pass_on_range(head: &Parts, reply: &mut Reply) {
    if let (Some(range), Some(to)) = (parameter(head, "bytes="), reply.headers().get(LOCATION))
        && let Some(to) = to.to_str().ok().filter(|it| it.contains(&format!("?{QUERY}")))
    {
        let to = reply::header(format!("{to}&bytes={}", escape(&range)));
        reply.headers_mut().insert(LOCATION, to);
    }
}

pub fn lead(to: &str, value: &str) -> Reply {
    let hint = format!("This is not the file. Follow the redirect to {to}, as `curl -L` does.\n");
    listing::redirect(format!("{to}?{QUERY}{value}"), hint)
}

/// A redirect won't do, since crawlers look for a list's names under the address that they asked for.
pub fn refuse_list(head: &Parts, address: &Address, dataset: &Dataset, path: &str) -> Reply {
    let (name, number) = (&dataset.name, dataset.version.number);
    let moving = head.uri.path().split('/').nth(3).unwrap_or_default();
    let cause = format!("{moving}/ can change between requests, so read /d/{name}/{number}/");
    let mut reply = Error::invalid(&cause).into_reply();
    if listing::wants_page(head) {
        let to = numbered(address, dataset, path);
        let page = format!("{}<a href=\"{to}\">{cause}</a>\n{}", listing::TOP, listing::BOTTOM);
        let status = reply.status();
        reply = reply::bytes(listing::HTML, page);
        *reply.status_mut() = status;
    }
    reply.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    reply
}
