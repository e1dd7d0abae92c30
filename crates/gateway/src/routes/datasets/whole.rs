//! Lists all of a large folder in one answer. HTML can't say that it is only a part.

use super::{PAGE, Peer, folder};
use crate::connections::lock;
use crate::error::Error;
use crate::routes::{Answer, files, listing};
use futures_util::stream::{self, BoxStream, StreamExt, TryStreamExt};
use hyper::{header::CONTENT_LENGTH, http::request::Parts};
use selvedge_dataset::{Dataset, Datasets, Links, Reached};
use selvedge_types::{Bytes, Duration, Hash};
use std::{num::NonZeroUsize, sync::Mutex};
use tokio::{sync::Semaphore, time::timeout};

/// How many folders are measured at once, since no budget counts that.
const AT_ONCE: usize = 2;
const TURN_WAIT: Duration = Duration::from_secs(10);
const REMEMBERED: NonZeroUsize = NonZeroUsize::new(256).unwrap();

/// The lengths of folders' lists, by a hash of their versions and paths.
pub struct Lengths {
    known: Mutex<lru::LruCache<Hash, u64>>,
    turns: Semaphore,
}

impl Default for Lengths {
    fn default() -> Lengths {
        Lengths {
            known: Mutex::new(lru::LruCache::new(REMEMBERED)),
            turns: Semaphore::new(AT_ONCE),
        }
    }
}

impl Lengths {
    async fn of(
        &self,
        folder: Hash,
        measure: impl Future<Output = Result<u64, Error>>,
    ) -> Result<u64, Error> {
        let known = || lock(&self.known).get(&folder).copied();
        if let Some(length) = known() {
            return Ok(length);
        }
        let busy = |_| Error::refused("other large folders are being listed", TURN_WAIT / 10);
        let _turn = timeout(TURN_WAIT, self.turns.acquire()).await.map_err(busy)?;
        let length = match known() {
            Some(length) => length,
            None => measure.await?,
        };
        lock(&self.known).put(folder, length);
        Ok(length)
    }
}

/// A list that fails halfway must not look whole. In HTTP/1.1 it lacks its last chunk, which even
/// readers that ignore a stated length notice. HTTP/1.0 has only the length, which takes a first reading.
pub async fn reply(
    lengths: &Lengths,
    datasets: &Datasets<Peer>,
    head: &Parts,
    dataset: &Dataset,
    path: &[u8],
    folder: Reached,
) -> Answer {
    let (version, mut reply) =
        (dataset.version, listing::reply(head, "", std::iter::empty(), None));
    let name = [&version.root.hash.0[..], &version.date().seconds.to_le_bytes(), path].concat();
    if head.version < hyper::Version::HTTP_11 {
        let add = |sum, part: Bytes| std::future::ready(Ok(sum + part.len() as u64));
        let measure = html(datasets.links(version), folder.clone()).await?.try_fold(0, add);
        let length = lengths.of(Hash::of(&name), measure).await?;
        reply.headers_mut().insert(CONTENT_LENGTH, length.into());
    }
    let parts = html(datasets.links(version), folder).await?;
    files::stream(head, version.root.hash, reply, parts).await
}

async fn html(
    mut links: Links<Peer>,
    folder: Reached,
) -> Result<BoxStream<'static, Result<Bytes, Error>>, Error> {
    let list = links.list(folder, b"").await?;
    let lines = stream::try_unfold((links, list), |(mut links, mut list)| async move {
        // Pages that another reader has just read come with no wait.
        tokio::task::yield_now().await;
        let entries = folder::followed(&mut links, &mut list, PAGE).await?;
        let lines = String::from_iter(entries.iter().map(listing::line));
        Ok((!lines.is_empty()).then(|| (lines.into(), (links, list))))
    });
    let [top, bottom] = [listing::TOP, listing::BOTTOM].map(|it| stream::iter([Ok(it.into())]));
    Ok(top.chain(lines).chain(bottom).boxed())
}

#[tokio::test]
async fn a_crowd_has_few_folders_measured_at_once_and_each_few_times() {
    let (lengths, begun) = (Lengths::default(), std::cell::Cell::new(0));
    let running = Semaphore::new(AT_ONCE);
    let measure = async |folder: u8| {
        let _running = running.try_acquire().expect("too many are measured at once");
        begun.set(begun.get() + 1);
        tokio::task::yield_now().await;
        Ok(u64::from(folder))
    };
    let crowd = (0..200).map(|it| lengths.of(Hash::of(&[it % 5]), measure(it % 5)));
    let found = futures_util::future::try_join_all(crowd).await.unwrap();
    assert!(found.into_iter().eq((0..200).map(|it| it % 5)));
    assert!(begun.get() <= 5 * AT_ONCE);
}
