//! One file of a dataset, over HTTP and S3 alike.

use super::{Peer, downloads, latest, parameter};
use crate::error::Error;
use crate::reply::{self, Reply};
use crate::routes::chunks::OCTETS;
use crate::routes::conditions::{etag, unchanged, unchanged_since};
use crate::routes::ranges::{self, Rules};
use crate::routes::{Answer, files};
use futures_util::stream::{self, BoxStream, StreamExt, TryStreamExt};
use headers::HeaderMapExt;
use http_body_util::{Either, Full};
use hyper::header::{self, HeaderValue};
use hyper::{Method, StatusCode, http::request::Parts};
use selvedge_dataset::{Content, Dataset, Datasets, Entry, File, Modified, escape};
use selvedge_types::{Bytes, Duration, Hash};
use serde_json::json;
use std::ops::Range;
use std::time::{SystemTime, UNIX_EPOCH};

/// How many of a file's pieces are under way at once.
const WINDOW: usize = 24;

/// The same once readers would take an eighth of the replies' budget, so that a crowd fits in the rest.
const CROWDED_WINDOW: usize = 2;
const CROWDED_BYTES: u64 = 384 << 10;

/// The end of the year 9999, which no HTTP date passes.
const LAST_SECOND: i64 = 253_402_300_799;

/// The nearest time that HTTP can state.
pub fn date(modified: Modified) -> SystemTime {
    UNIX_EPOCH + Duration::from_secs(modified.seconds.clamp(0, LAST_SECOND) as u64)
}

pub async fn reply(
    datasets: &Datasets<Peer>,
    head: &Parts,
    dataset: &Dataset,
    entry: &Entry,
    file: &File,
    rules: Rules,
) -> Answer {
    let hash = datasets.checked_hash(file).await?;
    let (tag, date) = (rules.tag(hash), date(dataset.version.date_of(entry.modified)));
    let mut stated = hyper::HeaderMap::new();
    // A mirror may have a date from a clock that was ahead. Given none, wget fetches the file and forgets that.
    let is_ahead = |it: headers::IfModifiedSince| SystemTime::from(it) > SystemTime::now();
    let is_misled = rules == Rules::Web && head.headers.typed_get().is_some_and(is_ahead);
    if !is_misled {
        stated.typed_insert(headers::LastModified::from(date));
    }
    stated.insert(header::ETAG, reply::header(etag(&tag)));
    let goes_by_date = !latest::has_led_here(head) && !is_misled;
    let by_date = unchanged_since(head, date)?.filter(|_| goes_by_date);
    let mut reply = match unchanged(head, &tag)?.or(by_date) {
        Some(reply) => reply,
        None => {
            let is_asked = head.headers.contains_key(header::IF_RANGE);
            let names =
                stated.iter().filter(|it| is_asked && (goes_by_date || it.0 == header::ETAG));
            let names = Vec::from_iter(names.flat_map(|it| it.1.to_str().map(String::from)));
            let wanted = ranges::wanted(head, &names, file.bytes(), rules)?;
            send(datasets, head, entry, file, wanted).await?
        }
    };
    reply.headers_mut().extend(stated);
    if latest::has_led_here(head) {
        name_as(&mut reply, &entry.name);
    }
    Ok(reply)
}

/// Otherwise `wget --content-disposition` puts the query in the file's name.
pub fn name_as(reply: &mut Reply, name: &[u8]) {
    let name = format!("inline; filename*=UTF-8''{}", escape(name));
    reply.headers_mut().insert(header::CONTENT_DISPOSITION, reply::header(name));
}

pub fn kind_of(name: &[u8]) -> mime_guess::Mime {
    mime_guess::from_path(&*String::from_utf8_lossy(name)).first_or_octet_stream()
}

/// How many pieces the body of `reply` may have under way.
pub fn window(datasets: &Datasets<Peer>, reply: &mut Reply) -> usize {
    if !datasets.0.is_crowded {
        return WINDOW;
    }
    reply.extensions_mut().insert(reply::Holds(CROWDED_BYTES));
    CROWDED_WINDOW
}

pub async fn send(
    datasets: &Datasets<Peer>,
    head: &Parts,
    entry: &Entry,
    file: &File,
    wanted: Vec<Range<u64>>,
) -> Answer {
    let kind = kind_of(&entry.name);
    let (mut reply, parts) = if wanted.len() > 1 {
        ranges::begin_several(wanted, file.bytes(), kind.as_ref(), file.hash())
    } else {
        let (mut reply, range) = ranges::begin(wanted.first().cloned(), file.bytes());
        reply.headers_mut().typed_insert(headers::ContentType::from(kind));
        (reply, vec![(String::new(), range)])
    };
    let is_whole = head.method == Method::GET && reply.status() == StatusCode::OK;
    if let ([(_, range)], &Method::GET) = (&parts[..], &head.method)
        && range.end - range.start <= reply::SMALL_BYTES
        && let Some(body) = datasets.within_a_piece(file, range.clone()).await?
    {
        if is_whole && shows_utf8(&body) {
            reply.extensions_mut().insert(Utf8);
        }
        *reply.body_mut() = Either::Left(Full::new(body));
        return Ok(reply);
    }
    let mut pieces = read(datasets, file, parts, &mut reply).fuse();
    let first = if is_whole { pieces.try_next().await? } else { None };
    if first.as_deref().is_some_and(shows_utf8) {
        reply.extensions_mut().insert(Utf8);
    }
    files::stream(head, file.hash(), reply, stream::iter(first.map(Ok)).chain(pieces).boxed()).await
}

/// Ranges of a file, each after its text, as the body of `reply`.
pub fn read(
    datasets: &Datasets<Peer>,
    file: &File,
    parts: Vec<(String, Range<u64>)>,
    reply: &mut Reply,
) -> BoxStream<'static, Result<Bytes, Error>> {
    let window = window(datasets, reply);
    let source = (datasets.clone(), file.clone());
    let open = move |(text, range): (String, _)| {
        let (datasets, file) = source.clone();
        let text = stream::iter((!text.is_empty()).then(|| Ok(text.into())));
        async move { datasets.read(&file, range, window).await.map(|pieces| text.chain(pieces)) }
    };
    let pieces = stream::iter(parts).then(open).try_flatten().err_into().boxed();
    downloads::until_takedown(datasets.0.handle.clone(), file.ban(), pieces)
}

/// Marks the whole of a file whose first piece shows it to be UTF-8. ASCII shows nothing.
#[derive(Clone, Copy)]
struct Utf8;

fn shows_utf8(piece: &[u8]) -> bool {
    // A piece may end amid a character.
    match str::from_utf8(piece) {
        Ok(text) => !text.is_ascii(),
        Err(cut) => cut.error_len().is_none() && !piece[..cut.valid_up_to()].is_ascii(),
    }
}

/// Browsers take text for Latin-1 unless they are told. HTML and XML say it themselves.
pub fn name_charset(reply: &mut Reply) {
    if reply.extensions().get::<Utf8>().is_some()
        && let Some(value) = reply.headers_mut().get_mut(header::CONTENT_TYPE)
        && let Some(kind) = value.to_str().ok().and_then(|it| it.strip_prefix("text/"))
        && !kind.starts_with("html")
        && kind != "xml"
    {
        *value = reply::header(format!("text/{kind}; charset=utf-8"));
    }
}

/// Whether the request is for what its reader needs to check a range.
pub fn wants_parts(datasets: &Datasets<Peer>, head: &Parts) -> bool {
    names_parts(head) && !datasets.0.is_for_stranger
}

pub fn names_parts(head: &Parts) -> bool {
    head.uri.query() == Some("parts") || parameter(head, "parts=").is_some()
}

/// Describes a file, or gives one of its chunk lists, which a named token can't read by hash. A file
/// with no list is one part. One with an `edition` is to be read by that, and not by its version's number.
pub async fn parts_of(
    datasets: &Datasets<Peer>,
    head: &Parts,
    file: &File,
    edition: Option<Hash>,
) -> Answer {
    let text = |name| parameter(head, name).map(|it| String::from_utf8_lossy(&it).into_owned());
    let mut reply = if let Some(hash) = text("parts=") {
        let at = text("at=").map_or(Ok(0), |it| it.parse());
        let at = at.map_err(|_| Error::invalid("at is not a number"))?;
        let list = datasets.list_of(file, hash.parse().map_err(Error::invalid)?, at).await?;
        let absent = || Error::invalid(format!("the file has no list {hash} at byte {at}"));
        reply::bytes(OCTETS, list.ok_or_else(absent)?)
    } else {
        let list =
            if let Content::Listed { list, .. } = file.content { Some(list.hash) } else { None };
        let mut parts = json!({ "hash": file.hash(), "bytes": file.bytes(), "list": list });
        if let Some(mark) = edition {
            parts["edition"] = mark.to_string().into();
        }
        reply::json(&parts)
    };
    reply.headers_mut().insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    Ok(reply)
}
