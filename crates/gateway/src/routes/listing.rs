//! A list of datasets, versions or names, as HTML or as JSON.

use crate::reply::{self, Reply};
use hyper::header::{ACCEPT, CACHE_CONTROL, CONTENT_DISPOSITION, HeaderValue, LOCATION, VARY};
use hyper::{StatusCode, http::request::Parts};
use selvedge_dataset::{Dataset, Described, Entry, Version, escape};
use serde_json::{Value, json};

pub const HTML: &str = "text/html; charset=utf-8";

/// What comes before and after the lines of a list in HTML.
pub const TOP: &str = "<!doctype html>\n<title>Datasets</title>\n<pre>\n";
pub const BOTTOM: &str = "</pre>\n";

pub struct Row(Entry, Value);

impl Row {
    pub fn entry(entry: &Entry) -> Row {
        Row(entry.clone(), json!(Described(entry)))
    }

    pub fn version(version: &Version) -> Row {
        let name = version.number.to_string().into();
        Row(Entry { name, ..version.entry() }, json!(Described(version)))
    }

    pub fn dataset(dataset: &Dataset) -> Row {
        let name = dataset.name.clone().into();
        Row(Entry { name, ..dataset.version.entry() }, json!(Described(dataset)))
    }
}

/// `location` is relative, so that it holds behind any proxy.
pub fn redirect(location: String, body: String) -> Reply {
    let mut reply = reply::bytes("text/plain", body);
    *reply.status_mut() = StatusCode::FOUND;
    reply.headers_mut().insert(LOCATION, reply::header(location));
    reply
}

/// Sends the reader of a folder on, if the address lacks its last `/`.
pub fn add_slash(head: &Parts) -> Option<Reply> {
    let last = head.uri.path().rsplit('/').next().filter(|last| !last.is_empty())?;
    let last = escape(&Vec::from_iter(percent_encoding::percent_decode_str(last)));
    let query = head.uri.query().map(|it| format!("?{it}")).unwrap_or_default();
    Some(redirect(format!("./{last}/{query}"), String::new()))
}

/// How much the reader wants a type that it asks for by name, from 0 to 1.
fn weight(head: &Parts, kind: &str) -> f32 {
    let values = head.headers.get_all(ACCEPT).into_iter().flat_map(HeaderValue::to_str);
    let weigh = |item: &str| {
        let mut parts = item.split(';').map(str::trim);
        parts.next().filter(|it| it.eq_ignore_ascii_case(kind))?;
        Some(parts.find_map(|it| it.strip_prefix("q=")?.parse().ok()).unwrap_or(1.0))
    };
    values.flat_map(|it| it.split(',')).find_map(weigh).unwrap_or(0.0)
}

/// Whether the reader asks for a page by name: HTML, or that of a Python package index.
pub fn wants_page(head: &Parts) -> bool {
    ["text/html", "application/vnd.pypi.simple.v1+json"].iter().any(|it| weight(head, it) > 0.0)
}

/// Whether a list is to be JSON, which alone can say that it is only a part.
pub fn is_json(head: &Parts) -> bool {
    let json = weight(head, reply::JSON);
    json > 0.0 && json >= weight(head, "text/html")
}

/// `next` is the query for the rows that follow.
pub fn reply(
    head: &Parts,
    what: &str,
    rows: impl Iterator<Item = Row>,
    next: Option<String>,
) -> Reply {
    let mut reply = match is_json(head) {
        true => reply::json(&json!({ what: Vec::from_iter(rows.map(|row| row.1)), "next": next })),
        false => reply::bytes(HTML, html(rows, next)),
    };
    reply.headers_mut().insert(VARY, HeaderValue::from_static("Accept, User-Agent"));
    // A cache that ignores that would give a mirror JSON, an index or a part, and it would delete the rest.
    reply.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    // Otherwise wget saves it over the folder's own `index.html`.
    let name = HeaderValue::from_static("inline; filename=selvedge-index.html");
    reply.headers_mut().insert(CONTENT_DISPOSITION, name);
    reply
}

pub fn line(entry: &Entry) -> String {
    let (key, bytes) = (entry.key(), entry.kind.totals().bytes);
    let name = String::from_utf8_lossy(&key).replace('&', "&amp;").replace('<', "&lt;");
    format!("{} {bytes:>15}  <a href=\"{}\">{name}</a>\n", entry.modified, escape(&key))
}

fn html(rows: impl Iterator<Item = Row>, next: Option<String>) -> String {
    let mut page = String::from(TOP);
    page.extend(rows.map(|row| line(&row.0)));
    page.extend(next.map(|it| format!("<a href=\"{}\">more</a>\n", it.replace('&', "&amp;"))));
    page + BOTTOM
}
