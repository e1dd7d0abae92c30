//! Whole files, streamed to and from their chunk lists.

use super::Answer;
use super::chunks::{OCTETS, Read, created, fetch, found, immutable};
use super::conditions::{etag, unchanged};
use super::datasets::downloads::until_takedown;
use crate::auth::Granted;
use crate::error::Error;
use crate::reply::Reply;
use crate::upload::Upload;
use crate::{Gateway, reply};
use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt, stream};
use http_body_util::{BodyExt, Either, StreamBody};
use http_range_header::{RangeUnsatisfiableError, parse_range_header};
use hyper::body::Frame;
use hyper::header::{ACCEPT_RANGES, CONTENT_LENGTH, CONTENT_RANGE, HeaderValue, IF_RANGE, RANGE};
use hyper::http::request::Parts;
use hyper::{Method, StatusCode};
use selvedge_types::file::{self, ChunkList, PART_BYTES};
use selvedge_types::net::Access;
use selvedge_types::operation::Operation;
use selvedge_types::{Bytes, Duration, Hash, PinId};
use std::ops::Range;

/// How many of a file's parts are under way at once.
const WINDOW: usize = 8;

/// How long a download that has failed goes on sending the bytes before the fault.
const FLUSH: Duration = Duration::from_millis(100);

pub async fn put(gateway: &Gateway, granted: Granted, pin: PinId, mut body: Upload) -> Answer {
    granted.require(Access::Write)?;
    let transfer = gateway.transfers.begin();
    let on = body.connection().clone();
    let store = |part| {
        let stored = on.storing(transfer.execute(gateway.caller(), Operation::put(part, pin)));
        async move { Ok(stored.await?.into_hash()?) }
    };
    let parts = body.parts(PART_BYTES, (WINDOW + 2) * PART_BYTES);
    Ok(created(file::write(parts, WINDOW, store, tokio::time::sleep, drop).await?.hash))
}

pub async fn get(gateway: &Gateway, head: &Parts, hash: Hash, read: Read) -> Answer {
    let root = ChunkList::decode(&fetch(&gateway.caller(), hash, read).await?)?;
    if let Some(reply) = unchanged(head, hash)? {
        return Ok(immutable(reply, hash));
    }
    let (reply, range) = begin(head, hash, root.bytes())?;
    let (peer, transfer) = (gateway.caller(), gateway.transfers.begin());
    let parts = file::read(&root, range, WINDOW, move |hash| {
        let (peer, transfer) = (peer.clone(), transfer.clone());
        let execute = move |it| transfer.execute(peer.clone(), it);
        found(hash, file::persist(read(hash), execute, tokio::time::sleep))
    });
    let parts = until_takedown(gateway.caller(), hash, parts.boxed());
    Ok(immutable(stream(head, hash, reply, parts).await?, hash))
}

/// The head of the reply to a read of `size` bytes, and which of them it is to have.
pub fn begin(head: &Parts, hash: Hash, size: u64) -> Result<(Reply, Range<u64>), Error> {
    let mut reply = reply::bytes(OCTETS, Bytes::new());
    let range = match wanted_range(head, hash, size)? {
        None => 0..size,
        Some(range) => {
            let text = format!("bytes {}-{}/{size}", range.start, range.end - 1);
            reply.headers_mut().insert(CONTENT_RANGE, reply::header(text));
            *reply.status_mut() = StatusCode::PARTIAL_CONTENT;
            range
        }
    };
    reply.headers_mut().insert(ACCEPT_RANGES, HeaderValue::from_static("bytes"));
    reply.headers_mut().insert(CONTENT_LENGTH, (range.end - range.start).into());
    Ok((reply, range))
}

/// Gives `reply` its body.
pub async fn stream<E: Into<Error> + 'static>(
    head: &Parts,
    hash: Hash,
    mut reply: Reply,
    parts: BoxStream<'static, Result<Bytes, E>>,
) -> Answer {
    let mut parts = parts.err_into::<Error>();
    // Once the head has gone, an error can only cut the body short of its stated length. So the head
    // waits for the first part, and a client that resumes at a bad one is told the cause.
    let first = if head.method == Method::GET { parts.try_next().await? } else { None };
    let cut = move |error| async move {
        tracing::warn!(file = %hash, ?error, "a download failed");
        // The connection sends what it has only while the body waits, and drops it at an error.
        tokio::time::sleep(FLUSH).await;
        Err(std::io::Error::other("a part of the file can't be read"))
    };
    let frames = stream::iter(first.map(Ok)).chain(parts).map_ok(Frame::data).or_else(cut);
    *reply.body_mut() = Either::Right(StreamBody::new(frames).boxed_unsync());
    Ok(reply)
}

/// HTTP lets a server ignore a range, as this does with several at once and with malformed ones.
/// Only a GET has one. Nor has an empty file, which a slicing cache must be able to fetch.
fn wanted_range(head: &Parts, hash: Hash, size: u64) -> Result<Option<Range<u64>>, Error> {
    let same_file = head.headers.get(IF_RANGE).is_none_or(|tag| *tag == etag(hash));
    let header =
        head.headers.get(RANGE).filter(|_| same_file && size > 0 && head.method == Method::GET);
    let Some(Ok(ranges)) = header.and_then(|text| text.to_str().ok()).map(parse_range_header)
    else {
        return Ok(None);
    };
    match ranges.validate(size).as_deref() {
        Ok([range]) => Ok(Some(*range.start()..range.end() + 1)),
        Err(RangeUnsatisfiableError::Unsatisfiable) => {
            let cause = format!("the file has {size} bytes");
            Err(Error::new(StatusCode::RANGE_NOT_SATISFIABLE, "bad_range", cause)
                .with(CONTENT_RANGE, reply::header(format!("bytes */{size}"))))
        }
        _ => Ok(None),
    }
}
