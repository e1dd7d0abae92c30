//! Which bytes of a file a request asks for, and the head of the answer.

use super::chunks::OCTETS;
use crate::error::Error;
use crate::reply::{self, Reply};
use http_range_header::{RangeUnsatisfiableError, parse_range_header};
use hyper::header::{
    ACCEPT_RANGES, CONTENT_LENGTH, CONTENT_RANGE, CONTENT_TYPE, HeaderValue, IF_RANGE, RANGE,
};
use hyper::{Method, StatusCode, http::request::Parts};
use percent_encoding::percent_decode_str;
use selvedge_types::{Bytes, Hash};
use std::ops::Range;

/// Whose habits the readers of a route have.
#[derive(Clone, Copy, PartialEq)]
pub enum Rules {
    /// One range of a `GET`.
    Files,
    /// Also several at once.
    Web,
    /// One range, also of a `HEAD`.
    S3,
}

impl Rules {
    /// A file's entity tag, without its quotes. S3's clients take one with no `-` for an MD5.
    pub fn tag(self, hash: Hash) -> String {
        format!("{hash}{}", if self == Rules::S3 { "-1" } else { "" })
    }
}

/// The ranges of `size` bytes to send, or none for all of them. `If-Range` must have one of the `names`.
///
/// HTTP lets a server ignore a range, as this does with malformed and overlapping ones, and for an
/// empty file, which a slicing cache must be able to fetch.
pub fn wanted(
    head: &Parts,
    names: &[String],
    size: u64,
    rules: Rules,
) -> Result<Vec<Range<u64>>, Error> {
    let is_same = head.headers.get(IF_RANGE).is_none_or(|it| names.iter().any(|name| it == name));
    let is_heeded = is_same && size > 0 && (head.method == Method::GET || rules == Rules::S3);
    // A cache leaves the header out, even where it may not keep the file.
    let mut pairs = head.uri.query().unwrap_or_default().split('&');
    let in_query = pairs.find(|it| rules != Rules::S3 && it.starts_with("bytes="));
    let in_query = in_query.map(|it| percent_decode_str(it).decode_utf8_lossy());
    let asked = in_query.as_deref().or_else(|| head.headers.get(RANGE)?.to_str().ok());
    let Some(Ok(ranges)) = asked.filter(|_| is_heeded).map(parse_range_header) else {
        return Ok(Vec::new());
    };
    match ranges.validate(size) {
        Ok(ranges) if ranges.len() == 1 || rules == Rules::Web => {
            Ok(Vec::from_iter(ranges.iter().map(|it| *it.start()..it.end() + 1)))
        }
        Err(RangeUnsatisfiableError::Unsatisfiable) => {
            let cause = format!("the file has {size} bytes");
            Err(Error::new(StatusCode::RANGE_NOT_SATISFIABLE, "bad_range", cause)
                .with(CONTENT_RANGE, reply::header(format!("bytes */{size}"))))
        }
        _ => Ok(Vec::new()),
    }
}

/// The head of the answer with one range or all of `size` bytes, and which of them it is to have.
pub fn begin(range: Option<Range<u64>>, size: u64) -> (Reply, Range<u64>) {
    let mut reply = reply::bytes(OCTETS, Bytes::new());
    range.iter().for_each(|range| mark(&mut reply, range, size));
    let range = range.unwrap_or(0..size);
    reply.headers_mut().insert(ACCEPT_RANGES, HeaderValue::from_static("bytes"));
    reply.headers_mut().insert(CONTENT_LENGTH, (range.end - range.start).into());
    (reply, range)
}

/// Says that `reply` has a range of `size` bytes.
pub fn mark(reply: &mut Reply, range: &Range<u64>, size: u64) {
    reply.headers_mut().insert(CONTENT_RANGE, reply::header(describe(range, size)));
    *reply.status_mut() = StatusCode::PARTIAL_CONTENT;
}

fn describe(range: &Range<u64>, size: u64) -> String {
    format!("bytes {}-{}/{size}", range.start, range.end - 1)
}

/// The head of the answer with several ranges, and each range with the text that comes before it.
/// The last is empty. The file's hash is the boundary, since the file can't contain that.
pub fn begin_several(
    ranges: Vec<Range<u64>>,
    size: u64,
    kind: &str,
    hash: Hash,
) -> (Reply, Vec<(String, Range<u64>)>) {
    let part = |range| {
        let place = describe(&range, size);
        (format!("\r\n--{hash}\r\nContent-Type: {kind}\r\nContent-Range: {place}\r\n\r\n"), range)
    };
    let end = (format!("\r\n--{hash}--\r\n"), 0..0);
    let parts = Vec::from_iter(ranges.into_iter().map(part).chain([end]));
    let length = parts.iter().map(|(text, range)| text.len() as u64 + range.end - range.start);
    let (mut reply, _) = begin(None, length.sum());
    *reply.status_mut() = StatusCode::PARTIAL_CONTENT;
    let kind = format!("multipart/byteranges; boundary={hash}");
    reply.headers_mut().insert(CONTENT_TYPE, reply::header(kind));
    (reply, parts)
}
