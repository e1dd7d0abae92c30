//! A list of datasets, versions or names, as HTML or as JSON.

use crate::reply::{self, Reply};
use hyper::header::{ACCEPT, CONTENT_DISPOSITION, HeaderValue, LOCATION, VARY};
use hyper::{StatusCode, http::request::Parts};
use selvedge_dataset::{Dataset, Described, Entry, Version, escape};
use serde_json::{Value, json};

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

/// The rows after those of one answer, in stretches.
pub struct Rest {
    /// The first key of each.
    pub starts: Vec<Vec<u8>>,
    /// The key that the last one ends before.
    pub end: Option<Vec<u8>>,
}

fn query(from: &[u8], to: Option<&Vec<u8>>, and: &str) -> String {
    let to = to.map(|to| format!("{and}to={}", escape(to))).unwrap_or_default();
    format!("?from={}{to}", escape(from))
}

/// `location` is relative, so that it holds behind any proxy.
pub fn redirect(status: StatusCode, location: String) -> Reply {
    let mut reply = reply::bytes("text/plain", "");
    *reply.status_mut() = status;
    reply.headers_mut().insert(LOCATION, reply::header(location));
    reply
}

/// Whether the reader asks for this type by name.
pub fn accepts(head: &Parts, kind: &str) -> bool {
    head.headers.get(ACCEPT).and_then(|it| it.to_str().ok()).is_some_and(|it| it.contains(kind))
}

pub fn reply(
    head: &Parts,
    what: &str,
    rows: impl Iterator<Item = Row>,
    rest: Option<Rest>,
) -> Reply {
    if let Some(last) = head.uri.path().rsplit('/').next().filter(|last| !last.is_empty()) {
        let last = escape(&Vec::from_iter(percent_encoding::percent_decode_str(last)));
        return redirect(StatusCode::FOUND, format!("./{last}/"));
    }
    let next = rest.as_ref().map(|it| query(&it.starts[0], it.end.as_ref(), "&"));
    let mut reply = match accepts(head, reply::JSON) {
        true => reply::json(&json!({ what: Vec::from_iter(rows.map(|row| row.1)), "next": next })),
        false => reply::bytes("text/html; charset=utf-8", html(rows, rest)),
    };
    reply.headers_mut().insert(VARY, HeaderValue::from_static("Accept"));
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

fn html(rows: impl Iterator<Item = Row>, rest: Option<Rest>) -> String {
    let mut page = String::from(TOP);
    page.extend(rows.map(|row| line(&row.0)));
    // A link to each stretch, since a crawler follows only a few links in a row.
    if let Some(Rest { starts, end }) = rest {
        for (index, start) in starts.iter().enumerate() {
            let query = query(start, starts.get(index + 1).or(end.as_ref()), "&amp;");
            page += &format!("<a href=\"{query}\">more, from {}</a>\n", escape(start));
        }
    }
    page + BOTTOM
}
