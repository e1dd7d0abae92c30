//! Datasets through the reading half of S3. A bucket is a dataset, and a key `VERSION/PATH`.
//!
//! `s3s` parses requests and writes listings and errors. An object is sent by the code that sends a
//! file under `/d/`, so both have the same ranges, conditions and budgets.

mod buckets;
mod keys;
mod objects;
mod s3cmd;
mod service;
mod signatures;

use super::datasets::{self, Peer, permit};
use crate::auth::Granted;
use crate::connections::{Asked, Connection};
use crate::error::Error;
use crate::patron::is_from;
use crate::reply::{self, Reply};
use crate::{Gateway, public};
use http_body_util::{Either, Full};
use hyper::body::Incoming;
use hyper::http::request::Parts;
use hyper::{Method, Request, StatusCode};
use percent_encoding::percent_decode_str;
use s3s::service::S3ServiceBuilder;
use s3s::{Body, HttpResponse, S3Error, S3ErrorCode, S3Result, s3_error};
use selvedge_dataset::{Dataset, Datasets};
use service::Service;
use signatures::Signer;
use std::sync::Arc;

/// Parameters that begin so sign a request, or say nothing about what it asks for.
const IGNORED: [&str; 6] =
    ["x-amz-", "x-id", "awsaccesskeyid", "signature", "expires", "response-"];

/// These ask for something else than an object's bytes. As at Amazon, other names mean nothing.
const ASPECTS: [&str; 8] =
    ["acl", "attributes", "legal-hold", "retention", "tagging", "torrent", "uploadId", "versionId"];

/// This asks for an object that has no versions, as none here has.
const ONLY_VERSION: &str = "versionid=null";

/// Answers one request.
pub async fn answer(gateway: &Gateway, on: &Arc<Connection>, request: Request<Incoming>) -> Reply {
    let (mut exchange, (head, _)) = (gateway.metrics.begin(), request.into_parts());
    exchange.route = "s3";
    on.set_transfer(false);
    let mut asked = Asked::Anonymously;
    let answer = route(gateway, on, &head, &mut asked).await;
    let charge = |bytes| gateway.connections.charge_reply(on, bytes, asked);
    let charged = |reply| reply::try_charged(reply, charge).map_err(failed);
    let mut reply = answer.and_then(charged).unwrap_or_else(written);
    datasets::confine(&mut reply);
    gateway.metrics.observe(exchange, &head.method, reply)
}

async fn route(
    gateway: &Gateway,
    on: &Connection,
    head: &Parts,
    asked: &mut Asked,
) -> S3Result<Reply> {
    match head.method {
        Method::GET | Method::HEAD => gateway.begin_transfer(on).map_err(failed)?,
        Method::OPTIONS => return Ok(public::preflight()),
        _ => Err(s3_error!(AccessDenied, "S3 is read-only; use `selvedge dataset publish`"))?,
    }
    on.seat.ask_to_move();
    let (granted, signature, refusal) = match Box::pin(signatures::signer(gateway, head)).await {
        Ok(Signer::Holder(granted, signature)) => (granted, Some(signature), None),
        Ok(Signer::Stranger) => (Granted::STRANGER, None, None),
        Ok(Signer::Refused(answer)) => (Granted::STRANGER, None, Some(whole(answer))),
        Err(error) => (Granted::STRANGER, None, Some(written(error))),
    };
    let mut datasets = match datasets::of(gateway, &granted).await {
        Ok(datasets) => datasets,
        Err(error) => return refusal.ok_or_else(|| failed(error)),
    };
    datasets.0.signature = signature;
    *asked = if granted.is_stranger { Asked::Anonymously } else { Asked::ToRead };
    let answer = read(&datasets, head).await;
    let status = answer.as_ref().map_or_else(S3Error::status_code, |it| Some(it.status()));
    // Keys that fail read what is public, since a proxy may have changed what they signed. But a
    // stranger's list of buckets would pass for theirs.
    let lists_buckets = head.uri.path().trim_matches('/').is_empty();
    match refusal.filter(|_| lists_buckets || status == Some(StatusCode::FORBIDDEN)) {
        Some(refusal) => Ok(refusal),
        None => datasets::release(&datasets, answer?).await.map_err(failed),
    }
}

async fn read(datasets: &Datasets<Peer>, head: &Parts) -> S3Result<Reply> {
    let matters = |pair: &&str| {
        let pair = pair.to_ascii_lowercase();
        !pair.is_empty()
            && !IGNORED.iter().any(|start| pair.starts_with(start))
            && pair != ONLY_VERSION
    };
    let query = Vec::from_iter(head.uri.query().unwrap_or_default().split('&').filter(matters));
    let mut parts = head.uri.path().splitn(3, '/').skip(1);
    let [bucket, key] = [(); 2].map(|()| parts.next().unwrap_or_default());
    let is_aspect = |pair: &&str| ASPECTS.contains(&pair.split('=').next().unwrap_or_default());
    if !key.is_empty() && !query.iter().any(is_aspect) {
        return objects::get(datasets, head, bucket, &Vec::from_iter(percent_decode_str(key)))
            .await;
    }
    // A list of buckets would pass for an empty list of keys.
    if bucket.is_empty() && !query.iter().all(|pair| is_about_buckets(pair)) {
        return Err(s3_error!(
            InvalidRequest,
            "the path names no bucket; use path-style addresses"
        ));
    }
    // It gets none of the reader's headers, and so no signature, which has been judged.
    let unsigned = Request::builder()
        .method(&head.method)
        .uri(format!("{}?{}", head.uri.path(), query.join("&")))
        .header("x-amz-object-attributes", "ETag")
        .body(Body::empty());
    let service = S3ServiceBuilder::new(Service {
        datasets: datasets.clone(),
        is_for_rclone: is_from(head, "rclone/"),
    });
    let answer = service::quietly(service, unsigned.map_err(|_| s3_error!(InvalidURI))?).await?;
    let is_hushed = [StatusCode::BAD_REQUEST, StatusCode::GONE].contains(&answer.status())
        && may_be_walk(head, &query);
    Ok(whole(if is_hushed { unreadable_listing(answer) } else { answer }))
}

/// Whether this is how s3fs lists a folder. Its `walk` takes every error of S3 for an empty folder.
fn may_be_walk(head: &Parts, query: &[&str]) -> bool {
    ["list-type=2", "delimiter=%2F"].iter().all(|it| query.contains(it))
        && is_from(head, "aiobotocore/")
}

/// Has the error's message where a number belongs, so that s3fs raises a `ValueError` with it.
fn unreadable_listing(error: HttpResponse) -> HttpResponse {
    let xml = error.body().bytes().unwrap_or_default();
    let why = String::from_utf8_lossy(&xml);
    let why = why.split_once("<Message>").and_then(|it| it.1.split_once("</Message>"));
    let why = why.unwrap_or_default().0;
    let listing = format!("<ListBucketResult><KeyCount>error: {why}</KeyCount></ListBucketResult>");
    HttpResponse::new(listing.into())
}

fn is_about_buckets(pair: &str) -> bool {
    match pair.split_once('=').unwrap_or((pair, "")) {
        ("prefix", start) => percent_decode_str(start).all(|byte| byte != b'/'),
        (name, _) => matches!(name, "bucket-region" | "continuation-token" | "max-buckets"),
    }
}

/// The number that a key's first name is, if it is written as keys have it.
fn number_of(name: &str) -> Option<u64> {
    name.parse().ok().filter(|number: &u64| number.to_string() == name)
}

/// No key's bytes ever change, since S3's tools put a copy together from many requests. Not even a
/// redirect is safe: a tool asks again to resume, and a cache may hide its range.
fn use_number(latest: &Dataset) -> S3Error {
    let (name, number) = (&latest.name, latest.version.number);
    s3_error!(InvalidArgument, "latest/ can change between requests, so read s3://{name}/{number}/")
}

/// A dataset at a version, unless that was never published. One that the reader may not read can't be told
/// from none. Neither gets 404, which readers of arrays take for a part that was never written.
async fn open(
    datasets: &Datasets<Peer>,
    bucket: &str,
    version: Option<u64>,
) -> S3Result<Option<Dataset>> {
    use selvedge_dataset::Error::{Invalid, NotFound, Retired};
    let mut found = permit::open(datasets, bucket, version).await;
    if let Err(NotFound(_) | Retired(_)) = found {
        // A name with no version is no bucket.
        let latest = || permit::open(datasets, bucket, None);
        if version.is_none() || matches!(latest().await, Err(NotFound(_) | Retired(_))) {
            found = Ok(None);
        }
    }
    match found {
        Ok(None) | Err(Invalid(_)) => Err(denied()),
        Err(NotFound(_)) => Ok(None),
        found => found.map_err(failed),
    }
}

fn denied() -> S3Error {
    s3_error!(
        AccessDenied,
        "there is no dataset of that name that is public, or open to these keys"
    )
}

/// A parser of XML reads a bare carriage return in a key as a line feed.
fn whole(answer: HttpResponse) -> Reply {
    answer.map(|body| {
        let xml = body.bytes().unwrap_or_default();
        let escaped = Vec::from_iter(xml.split(|&byte| byte == b'\r')).join(&b"&#13;"[..]);
        Either::Left(Full::new(escaped.into()))
    })
}

fn written(error: S3Error) -> Reply {
    let status = error.status_code().unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
    whole(error.to_http_response().unwrap_or_else(|_| {
        let mut bare = HttpResponse::new(Body::empty());
        *bare.status_mut() = status;
        bare
    }))
}

fn failed(error: impl Into<Error>) -> S3Error {
    let error: Error = error.into();
    let (cause, (head, _)) = (error.cause().to_string(), error.into_reply().into_parts());
    let code = match head.status {
        StatusCode::GONE => S3ErrorCode::Custom("Gone".into()),
        StatusCode::PRECONDITION_FAILED => S3ErrorCode::PreconditionFailed,
        StatusCode::RANGE_NOT_SATISFIABLE => S3ErrorCode::InvalidRange,
        StatusCode::SERVICE_UNAVAILABLE => S3ErrorCode::SlowDown,
        StatusCode::UNAUTHORIZED => return S3Error::with_message(S3ErrorCode::AccessDenied, cause),
        StatusCode::FORBIDDEN => S3ErrorCode::AccessDenied,
        status if status.is_client_error() => S3ErrorCode::InvalidRequest,
        _ => S3ErrorCode::InternalError,
    };
    let (mut error, mut headers) = (S3Error::with_message(code, cause), head.headers);
    headers.insert(hyper::header::CONTENT_TYPE, reply::header("application/xml".into()));
    error.set_status_code(head.status);
    error.set_headers(headers);
    error
}
