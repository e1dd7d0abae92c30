//! Whole files, streamed to and from their chunk lists.

use super::Answer;
use super::chunks::{Read, created, fetch, immutable};
use super::conditions::{etag, unchanged};
use super::datasets::downloads::until_takedown;
use super::ranges::{self, Rules};
use crate::Gateway;
use crate::auth::Granted;
use crate::error::Error;
use crate::reply::Reply;
use crate::upload::Upload;
use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt, stream};
use http_body_util::{BodyExt, Either, StreamBody};
use hyper::Method;
use hyper::body::Frame;
use hyper::http::request::Parts;
use selvedge_live::PeerHandle;
use selvedge_types::file::{self, ChunkList, PART_BYTES};
use selvedge_types::operation::{Failure, Operation};
use selvedge_types::{Bytes, Duration, Hash, PinId};

/// How many of a file's parts are under way at once.
const WINDOW: usize = 8;

/// How long a download that has failed goes on sending the bytes before the fault.
const FLUSH: Duration = Duration::from_millis(100);

pub async fn put(gateway: &Gateway, granted: Granted, pin: PinId, mut body: Upload) -> Answer {
    let transfer = gateway.transfers.begin();
    let on = body.connection().clone();
    let store = |part| {
        let stored =
            on.storing(transfer.execute(granted.caller(gateway), Operation::put(part, pin)));
        async move { Ok(stored.await?.into_hash()?) }
    };
    let parts = body.parts(PART_BYTES, (WINDOW + 2) * PART_BYTES);
    Ok(created(file::write(parts, WINDOW, store, tokio::time::sleep, drop).await?.hash))
}

pub async fn get(
    gateway: &Gateway,
    peer: PeerHandle,
    head: &Parts,
    hash: Hash,
    read: Read,
) -> Answer {
    let root = ChunkList::decode(&fetch(&gateway.caller(), hash, read).await?)?;
    if let Some(reply) = unchanged(head, hash)? {
        return Ok(immutable(reply, hash));
    }
    let wanted = ranges::wanted(head, &[etag(hash)], root.bytes(), Rules::Files)?;
    let (reply, range) = ranges::begin(wanted.first().cloned(), root.bytes());
    let transfer = gateway.transfers.begin();
    let parts = file::read(&root, range, WINDOW, move |hash| {
        let (peer, transfer) = (peer.clone(), transfer.clone());
        let execute = move |it| transfer.execute(peer.clone(), it);
        let part = file::persist(read(hash), execute, tokio::time::sleep);
        // Not 404, since the file was there.
        let gone = move || Failure::Gone(format!("its part {hash} is no longer in the fabric"));
        async move { Ok::<_, Error>(part.await?.into_chunk()?.ok_or_else(gone)?) }
    });
    let parts = until_takedown(gateway.caller(), hash, parts.boxed());
    Ok(immutable(stream(head, hash, reply, parts).await?, hash))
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
