//! Ends the download of a file that is taken down.

use crate::error::Error;
use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt};
use selvedge_live::PeerHandle;
use selvedge_types::operation::Failure;
use selvedge_types::{Bytes, Duration, Hash, PinId};
use selvedge_view::View;
use tokio::time::Instant;

/// How long a check holds.
const CHECKED: Duration = Duration::from_secs(2);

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
