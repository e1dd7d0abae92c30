//! A reader's leave to read a dataset, over HTTP and S3 alike.
//!
//! **No byte leaves unless the catalog has allowed its reader, on a question that was sent within
//! [`LEASE`].** A request begins with a fresh answer, and a no ends its body at once.

use super::Peer;
use crate::connections::lock;
use crate::error::Error;
use crate::moment::Moment;
use crate::reply::Reply;
use futures_util::{StreamExt, stream};
use http_body_util::{BodyExt, Either, StreamBody};
use selvedge_access::LEASE;
use selvedge_dataset::{Dataset, Datasets, Store};
use selvedge_types::operation::Failure;
use selvedge_types::{Duration, SmolStr};
use std::sync::LazyLock;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::Instant;

/// How often the question is repeated while a body is on its way.
const RENEWAL_MS: u64 = 1000;

/// A question to which the catalog has said yes.
#[derive(Clone)]
pub struct Permit {
    name: SmolStr,
    version: u64,
    asked: Moment,
}

/// A dataset at a version, or at its latest. With `None` it is closed to a stranger, or there is none.
pub async fn ask<S: Store>(
    datasets: &Datasets<S>,
    is_stranger: bool,
    name: &str,
    version: Option<u64>,
) -> selvedge_dataset::Result<Option<Dataset>> {
    match is_stranger {
        true => match datasets.resolve_public(name, version).await? {
            Some(Dataset { awaits_mirror: true, .. }) => {
                Box::pin(selvedge_mirror::settled(datasets, name, version)).await
            }
            found => Ok(found),
        },
        // The catalog judges a named token.
        false => datasets.resolve(name, version).await.map(Some),
    }
}

/// The same for a request, whose reply may then be [released](release).
pub async fn open(
    datasets: &Datasets<Peer>,
    name: &str,
    version: Option<u64>,
) -> selvedge_dataset::Result<Option<Dataset>> {
    let asked = Moment::now();
    let found = ask(datasets, datasets.0.is_for_stranger, name, version).await?;
    if let Some(dataset) = &found {
        let permit = Permit { name: name.into(), version: dataset.version.number, asked };
        lock(&datasets.0.notes).permit = Some(permit);
    }
    Ok(found)
}

pub fn closed(name: &str) -> Error {
    Failure::Forbidden(format!("{name} is no longer open to this reader")).into()
}

impl Permit {
    /// Asks again, and says when it did. A version that is retired meanwhile may be read to its end
    /// while the dataset has another, or no long download would outlast `--keep`.
    async fn renew(&self, datasets: &Datasets<Peer>) -> Result<Moment, Error> {
        let asked = Moment::now();
        let is_stranger = match &datasets.0.signature {
            Some(signature) => !signature.holds().await?,
            None => datasets.0.is_for_stranger,
        };
        let found = match ask(datasets, is_stranger, &self.name, Some(self.version)).await {
            Err(selvedge_dataset::Error::Retired(_)) => {
                ask(datasets, is_stranger, &self.name, None).await
            }
            found => found,
        };
        found?.map(|_| asked).ok_or_else(|| closed(&self.name))
    }

    /// Tells `granted` of each yes, and ends at a no, or once the last yes is too old.
    async fn keep(self, datasets: Datasets<Peer>, granted: watch::Sender<Moment>) {
        static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);
        loop {
            // All ask at the same moments, and so share their questions.
            let due = (EPOCH.elapsed().as_millis() as u64 / RENEWAL_MS + 1) * RENEWAL_MS;
            tokio::time::sleep_until(*EPOCH + Duration::from_millis(due)).await;
            match self.renew(&datasets).await {
                Ok(asked) => _ = granted.send_replace(asked),
                Err(error) if error.may_pass() && granted.borrow().age() < LEASE => {}
                Err(error) => return tracing::info!(?error, "a download has lost its permit"),
            }
        }
    }
}

/// Lets `reply` go, and its body for as long as its reader may have it.
pub async fn release(datasets: &Datasets<Peer>, reply: Reply) -> Result<Reply, Error> {
    let Some(mut permit) = lock(&datasets.0.notes).permit.take() else { return Ok(reply) };
    // A miss of a mirror can take minutes.
    if permit.asked.age() >= LEASE / 2 {
        permit.asked = Box::pin(permit.renew(datasets)).await?;
    }
    Ok(reply.map(|body| match body {
        Either::Right(body) => {
            let ((granted, standing), mut keeper) = (watch::channel(permit.asked), JoinSet::new());
            keeper.spawn(permit.keep(datasets.clone(), granted));
            let frames = stream::try_unfold((body, standing, keeper), async |mut all| {
                let frame = next(&mut all.0, &mut all.1).await?;
                Ok(frame.map(|frame| (frame, all)))
            });
            Either::Right(BodyExt::boxed_unsync(StreamBody::new(frames.fuse())))
        }
        whole => whole,
    }))
}

/// The next frame, once the permit is young enough. It fails as soon as that has ended.
async fn next<B: hyper::body::Body<Error = std::io::Error> + Unpin>(
    body: &mut B,
    standing: &mut watch::Receiver<Moment>,
) -> std::io::Result<Option<hyper::body::Frame<B::Data>>> {
    let ended = |_| std::io::Error::other("the reader's permit has ended");
    let frame = loop {
        standing.has_changed().map_err(ended)?;
        tokio::select! {
            biased;
            frame = body.frame() => break frame.transpose()?,
            changed = standing.changed() => changed.map_err(ended)?,
        }
    };
    if frame.is_some() {
        standing.wait_for(|asked| asked.age() < LEASE).await.map_err(ended)?;
    }
    Ok(frame)
}
