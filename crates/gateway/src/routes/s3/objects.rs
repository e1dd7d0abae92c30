//! Finds and sends one object.

use super::{Peer, failed, number_of, open, use_number};
use crate::reply::Reply;
use crate::routes::datasets::{self, file};
use crate::routes::ranges::{self, Rules};
use hyper::header::{CONTENT_RANGE, HeaderValue, RANGE};
use hyper::{StatusCode, http::request::Parts};
use s3s::{S3Error, S3ErrorCode, S3Result, s3_error};
use selvedge_dataset::{Address, Dataset, Datasets, Entry, File, Kind, Reference};

/// The headers that a reader may choose, by `response-NAME`. It can't choose how long caches keep.
const CHOSEN: [&str; 4] =
    ["content-disposition", "content-encoding", "content-language", "content-type"];

pub async fn find(
    datasets: &Datasets<Peer>,
    bucket: &str,
    key: &[u8],
) -> S3Result<(Dataset, Entry, File)> {
    let absent = || s3_error!(NoSuchKey, "there is no such file; a key is NUMBER/PATH");
    let (top, path) = key.split_at(key.iter().take_while(|&&byte| byte != b'/').count());
    let number = str::from_utf8(top).ok().and_then(number_of);
    let dataset = open(datasets, bucket, number).await?.ok_or_else(absent)?;
    if top == b"latest" {
        return Err(use_number(&dataset));
    }
    // A tag can be moved too, and 404 would pass for a part that was never written.
    if let Ok(tagged) = Reference::new(bucket, &String::from_utf8_lossy(top), b"")
        && tagged.has_tag()
    {
        match datasets.locate(tagged).await {
            Ok(Address { version: Some(number), .. }) => {
                return Err(s3s::s3_error!(
                    InvalidArgument,
                    "a tag can be moved, so read s3://{bucket}/{number}/"
                ));
            }
            Ok(_) | Err(selvedge_dataset::Error::NotFound(_)) => {}
            Err(error) => return Err(failed(error)),
        }
    }
    let is_key =
        number.is_some() && !path.ends_with(b"/") && !path.windows(2).any(|it| it == b"//");
    let mut links = datasets.links(dataset.version);
    let found = if is_key { links.reach(&links.root(), path).await.map_err(failed)? } else { None };
    if found.is_none() {
        Box::pin(datasets::misses::check_absence(datasets, &dataset)).await.map_err(failed)?;
    }
    let entry = found.ok_or_else(absent)?.entry;
    let Kind::File(file) = entry.kind.clone() else { return Err(absent()) };
    Ok((dataset, entry, file))
}

pub async fn get(
    datasets: &Datasets<Peer>,
    head: &Parts,
    bucket: &str,
    key: &[u8],
) -> S3Result<Reply> {
    let (dataset, entry, file) = find(datasets, bucket, key).await?;
    let part = datasets::parameter(head, "partNumber=");
    if part.as_ref().is_some_and(|it| it != b"1") {
        let mut error = S3Error::with_message(
            S3ErrorCode::Custom("InvalidPartNumber".into()),
            "each object has one part",
        );
        error.set_status_code(StatusCode::RANGE_NOT_SATISFIABLE);
        return Err(error);
    }
    let reply = file::reply(datasets, head, &dataset, &entry, &file, Rules::S3).await;
    let mut reply = reply.map_err(failed)?;
    Box::pin(super::s3cmd::add_sum(datasets, head, &file, &mut reply)).await.map_err(failed)?;
    if part.is_some() {
        as_only_part(&mut reply, file.bytes());
    }
    if file.bytes() == 0 && head.headers.contains_key(RANGE) {
        // HTTP gives this no meaning beside 200, but Amazon's transfer library needs the size in it.
        reply.headers_mut().insert(CONTENT_RANGE, HeaderValue::from_static("bytes 0-0/0"));
    }
    datasets::label(&mut reply, &dataset, false);
    for name in CHOSEN {
        if let Some(value) = datasets::parameter(head, &format!("response-{name}=")) {
            let invalid = |_| s3_error!(InvalidArgument, "response-{name} is no header's value");
            reply.headers_mut().insert(name, HeaderValue::try_from(value).map_err(invalid)?);
        }
    }
    Ok(reply)
}

/// Amazon's own transfer library learns an object's size from the range of its first part.
fn as_only_part(reply: &mut Reply, bytes: u64) {
    if reply.status() == StatusCode::OK && bytes > 0 {
        ranges::mark(reply, &(0..bytes), bytes);
    }
    reply.headers_mut().insert("x-amz-mp-parts-count", 1.into());
}
