//! Ends a download that would no longer be allowed to begin.

use super::Peer;
use crate::error::Error;
use futures_util::stream::BoxStream;
use futures_util::{Stream, StreamExt, TryStreamExt};
use selvedge_dataset::{Datasets, File};
use selvedge_live::PeerHandle;
use selvedge_types::operation::Failure;
use selvedge_types::{Bytes, Duration, Hash, PinId};
use selvedge_view::View;
use tokio::time::{Instant, timeout};

/// How long a check holds.
const CHECKED: Duration = Duration::from_secs(2);

/// How long a download waits to hear whether its dataset is still public. A catalog that is away
/// changes no setting, so the download then goes on until the next check.
const CATALOG_WAIT: Duration = Duration::from_secs(1);

type Parts = BoxStream<'static, Result<Bytes, Error>>;

fn checked<Check: Future<Output = Result<(), Error>> + Send + 'static>(
    parts: Parts,
    check: impl Fn() -> Check + Send + 'static,
) -> Parts {
    let mut last = Instant::now();
    let pass = move |part| {
        let check = (last.elapsed() > CHECKED).then(|| {
            last = Instant::now();
            check()
        });
        async move {
            if let Some(check) = check {
                check.await?;
            }
            Ok(part)
        }
    };
    parts.and_then(pass).boxed()
}

/// `parts`, until `name` is taken down.
pub fn until_takedown(peer: PeerHandle, name: Hash, parts: Parts) -> Parts {
    until(peer, move |view| view.check_not_deleted(&name, PinId::PERMANENT).is_err(), parts)
}

/// `parts`, until the peer has a view in which their file may be taken down.
pub fn until(
    peer: PeerHandle,
    bans: impl Fn(&View) -> bool + Copy + Send + 'static,
    parts: Parts,
) -> Parts {
    checked(parts, move || {
        let peer = peer.clone();
        async move {
            match peer.visit(|host| host.peer().view().cloned()).await.flatten() {
                Some(view) if bans(&view) => {
                    Err(Failure::Gone("the file has been taken down".into()).into())
                }
                _ => Ok(()),
            }
        }
    })
}

/// The `pieces` of a file of the dataset `name`, for as long as their reader may have them.
pub fn of_dataset(
    datasets: &Datasets<Peer>,
    name: &str,
    file: &File,
    pieces: impl Stream<Item = selvedge_dataset::Result<Bytes>> + Send + 'static,
) -> Parts {
    let parts = until_takedown(datasets.0.handle.clone(), file.ban(), pieces.err_into().boxed());
    while_allowed(datasets, name, parts)
}

/// `parts`, until their reader loses access to the dataset `name`.
pub fn while_allowed(datasets: &Datasets<Peer>, name: &str, parts: Parts) -> Parts {
    let (datasets, name) = (datasets.clone(), name.to_owned());
    checked(parts, move || {
        let (datasets, name) = (datasets.clone(), name.clone());
        async move {
            match timeout(CATALOG_WAIT, has_access(&datasets, &name)).await {
                Ok(Ok(false)) => Err(closed(&name)),
                _ => Ok(()),
            }
        }
    })
}

pub fn closed(name: &str) -> Error {
    Failure::Forbidden(format!("{name} is no longer public")).into()
}

/// Whether the reader has a token, or the dataset is still public.
pub async fn has_access(datasets: &Datasets<Peer>, name: &str) -> selvedge_dataset::Result<bool> {
    Ok(!datasets.0.is_for_stranger || datasets.resolve_public(name, None).await?.is_some())
}
