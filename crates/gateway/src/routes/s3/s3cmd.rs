//! Gives s3cmd the MD5 by which its `sync` compares files.
//!
//! It asks for the head of each object whose tag is no MD5, and with no word there goes by sizes alone.
//! No MD5 is stored, so the file is read for that request.

use super::Peer;
use crate::reply::{self, Reply};
use futures_util::TryStreamExt;
use hyper::header::USER_AGENT;
use hyper::{Method, StatusCode, http::request::Parts};
use s3s::crypto::{Checksum, Md5};
use selvedge_dataset::{Datasets, File, Result};
use tokio::sync::Semaphore;

/// A larger file is given a sum that matches no copy, and so is downloaded by each run.
const LARGEST: u64 = 256 << 20;
const WINDOW: usize = 4;

/// No budget counts these reads.
static TURNS: Semaphore = Semaphore::const_new(2);

/// Adds it to the `reply` to s3cmd, which alone of S3's tools names no agent.
pub async fn add_sum(
    datasets: &Datasets<Peer>,
    head: &Parts,
    file: &File,
    reply: &mut Reply,
) -> Result {
    let is_its = head.method == Method::HEAD && !head.headers.contains_key(USER_AGENT);
    if !is_its || reply.status() != StatusCode::OK {
        return Ok(());
    }
    let mut sum = Md5::new();
    if file.bytes() > LARGEST {
        sum.update(&file.hash().0);
    } else {
        let _turn = TURNS.acquire().await;
        let mut pieces = datasets.read(file, 0..file.bytes(), WINDOW).await?;
        while let Some(piece) = pieces.try_next().await? {
            sum.update(&piece);
            tokio::task::yield_now().await;
        }
    }
    let sum = u128::from_be_bytes(sum.finalize());
    reply.headers_mut().insert("x-amz-meta-s3cmd-attrs", reply::header(format!("md5:{sum:032x}")));
    Ok(())
}
