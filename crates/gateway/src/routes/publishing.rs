//! Changes to datasets: publishing a tar archive, retiring a version, and settings.

use super::{Answer, datasets};
use crate::auth::Granted;
use crate::error::Error;
use crate::upload::Upload;
use crate::{Gateway, archive, reply};
use futures_util::{Stream, TryStreamExt, stream};
use hyper::{StatusCode, http::request::Parts};
use selvedge_dataset::{Built, Chunk, Described, Options, Settings, Sink, Source};
use selvedge_types::{Bytes, Duration, net::Access};
use serde::Deserialize;
use serde_json::json;
use std::{io, pin::pin};
use tokio::sync::mpsc;

const BLOCK_BYTES: usize = 256 << 10;

/// About what a publication holds: its chunks under way, and the names that wait to be sorted.
const HELD_BYTES: usize = 15 << 20;

type Given = selvedge_dataset::Result<Built>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Query {
    keep: Option<u64>,
    public: Option<bool>,
    quota: Option<u64>,
}

fn options(head: &Parts) -> Result<Options, Error> {
    let query = serde_urlencoded::from_str(head.uri.query().unwrap_or_default());
    let Query { keep, public, quota } = query.map_err(Error::invalid)?;
    Ok(Options { keep, settings: Settings { is_public: public, quota } })
}

/// The body, as the thread that cuts it reads it.
struct Blocks(mpsc::Receiver<Bytes>, Bytes);

impl io::Read for Blocks {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.1.is_empty() {
            self.1 = self.0.blocking_recv().unwrap_or_default();
        }
        (&self.1.split_to(buffer.len().min(self.1.len()))[..]).read(buffer)
    }
}

struct Cut(mpsc::Sender<Given>);

impl Sink for Cut {
    fn chunk(&mut self, chunk: Chunk) -> selvedge_dataset::Result {
        let ended = |_| selvedge_dataset::Error::Invalid("the publication has ended".into());
        self.0.blocking_send(Ok(chunk.into())).map_err(ended)
    }
}

struct Archive(mpsc::Receiver<Given>);

impl Source for Archive {
    const ASKED: usize = 16;
    const SENT: usize = 32;

    fn build(mut self) -> impl Stream<Item = Given> {
        stream::poll_fn(move |cx| self.0.poll_recv(cx))
    }
}

pub async fn publish(
    gateway: &Gateway,
    granted: Granted,
    head: &Parts,
    name: &str,
    mut body: Upload,
) -> Answer {
    granted.require(Access::Write)?;
    let (options, datasets) = (options(head)?, datasets::of(gateway).await?);
    let ((feed, blocks), (cut, chunks)) = (mpsc::channel(2), mpsc::channel(8));
    let alarm = cut.clone();
    // It waits for its client, so it must not take a thread of a pool.
    let cutter = std::thread::Builder::new().spawn(move || {
        let root = archive::build(Blocks(blocks, Bytes::new()), &mut Cut(cut.clone()));
        let _unheard = cut.blocking_send(root.map(Built::Root));
    });
    cutter.map_err(|why| Error::refused(why, Duration::ZERO))?;
    let mut fault = None;
    let feeding = async {
        let mut parts = pin!(body.parts(BLOCK_BYTES, HELD_BYTES));
        while let Some(part) = parts.try_next().await.transpose() {
            match part {
                Ok(block) if feed.send(block.clone()).await.is_ok() => continue,
                Ok(_) => {}
                Err(error) => {
                    let stop = selvedge_dataset::Error::Invalid(error.cause().into());
                    fault = Some(error);
                    let _unheard = alarm.send(Err(stop)).await;
                }
            }
            break;
        }
        drop((feed, alarm));
        std::future::pending().await
    };
    let published = tokio::select! {
        published = datasets.publish(name, Archive(chunks), options) => published,
        never = feeding => never,
    };
    let version = published.map_err(|error| fault.unwrap_or_else(|| error.into()))?;
    let mut report = json!(Described(&version));
    report["name"] = name.into();
    let mut reply = reply::json(&report);
    *reply.status_mut() = StatusCode::CREATED;
    Ok(reply)
}

pub async fn set(gateway: &Gateway, granted: Granted, head: &Parts, name: &str) -> Answer {
    granted.require(Access::Write)?;
    let Options { keep: None, settings } = options(head)? else {
        return Err(Error::invalid("only a publication takes keep"));
    };
    let datasets = datasets::of(gateway).await?;
    datasets.set(name, settings).await?;
    Ok(reply::json(&json!({ "name": name })))
}

pub async fn retire(gateway: &Gateway, granted: Granted, name: &str, version: &str) -> Answer {
    granted.require(Access::Write)?;
    let number: u64 = version.parse().map_err(|_| Error::invalid("give the version's number"))?;
    datasets::of(gateway).await?.retire(name, number).await?;
    Ok(reply::json(&json!({ "name": name, "retired": number })))
}
