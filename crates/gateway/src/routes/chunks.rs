//! Storing and reading chunks.

use super::Answer;
use super::conditions::{etag, unchanged};
use crate::auth::Granted;
use crate::error::Error;
use crate::reply::Reply;
use crate::upload::Upload;
use crate::{Gateway, reply};
use hyper::StatusCode;
use hyper::header::{CACHE_CONTROL, ETAG, HeaderValue, X_CONTENT_TYPE_OPTIONS};
use hyper::http::request::Parts;
use selvedge_live::PeerHandle;
use selvedge_types::operation::{Operation, Outcome};
use selvedge_types::{Bytes, Hash, MAX_CHUNK_BYTES, PinId};

pub const OCTETS: &str = "application/octet-stream";

pub async fn put(gateway: &Gateway, granted: Granted, pin: PinId, mut body: Upload) -> Answer {
    let bytes = body.read("a chunk", MAX_CHUNK_BYTES).await?;
    Ok(created(granted.caller(gateway).execute(Operation::put(bytes, pin)).await?.into_hash()?))
}

pub fn created(hash: Hash) -> Reply {
    let mut reply = reply::bytes(reply::JSON, format!("{{\"hash\":\"{hash}\"}}\n"));
    *reply.status_mut() = StatusCode::CREATED;
    reply
}

/// The operation that reads a chunk.
pub type Read = fn(Hash) -> Operation;

/// `Cache-Control: no-cache` reads past the site's cache.
pub fn read_for(head: &Parts) -> Read {
    let values = head.headers.get_all(CACHE_CONTROL).into_iter().flat_map(HeaderValue::to_str);
    let mut directives = values.flat_map(|value| value.split(','));
    match directives.any(|it| it.trim().eq_ignore_ascii_case("no-cache")) {
        true => Operation::GetHeld,
        false => Operation::Get,
    }
}

pub async fn get(peer: PeerHandle, head: &Parts, hash: Hash, read: Read) -> Answer {
    let bytes = fetch(&peer, hash, read).await?;
    let reply = unchanged(head, hash)?.unwrap_or_else(|| reply::bytes(OCTETS, bytes));
    Ok(immutable(reply, hash))
}

pub fn fetch(
    peer: &PeerHandle,
    hash: Hash,
    read: Read,
) -> impl Future<Output = Result<Bytes, Error>> + use<> {
    found(hash, peer.execute(read(hash)))
}

/// The bytes that a read of `hash` ends with.
async fn found(hash: Hash, read: impl Future<Output = Outcome>) -> Result<Bytes, Error> {
    let chunk = read.await?.into_chunk()?;
    chunk.ok_or_else(|| Error::not_found(format!("the chunk {hash} is not in the fabric")))
}

/// Tags a reply with its hash, and marks it as data that a browser must not run.
pub fn immutable(mut reply: Reply, hash: Hash) -> Reply {
    reply.headers_mut().extend([
        (ETAG, reply::header(etag(hash))),
        (CACHE_CONTROL, HeaderValue::from_static(crate::caching::PRIVATE)),
        (X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff")),
    ]);
    reply
}
