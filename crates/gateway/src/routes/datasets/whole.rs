//! Lists all of a large folder in one answer, for tools that would take a page for the whole.

use super::{PAGE, Peer, downloads};
use crate::connections::lock;
use crate::error::Error;
use crate::reply;
use crate::routes::{Answer, files, listing};
use futures_util::stream::{self, BoxStream, StreamExt, TryStreamExt};
use hyper::{header::CONTENT_LENGTH, http::request::Parts};
use selvedge_dataset::{Datasets, Listing, Node};
use selvedge_types::{Bytes, Duration, Hash};
use std::{num::NonZeroUsize, sync::Mutex};
use tokio::{sync::Semaphore, time::timeout};

/// How many folders are measured at once, since no budget counts that.
const AT_ONCE: usize = 2;
const TURN_WAIT: Duration = Duration::from_secs(10);
const REMEMBERED: NonZeroUsize = NonZeroUsize::new(256).unwrap();

/// The lengths of folders' lists, by the hashes of their top pages.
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

/// Whether the reader is neither a browser, whose user sees the links to the rest, nor one of JSON.
pub fn is_needed(head: &Parts) -> bool {
    let knows_pages = listing::accepts(head, reply::JSON) || listing::accepts(head, "text/html");
    !knows_pages && head.uri.path().ends_with('/')
}

/// It reads the folder twice. Without a stated length, a reader or proxy that speaks HTTP/1.0 would
/// take a list that was cut short for a whole one.
pub async fn reply(
    lengths: &Lengths,
    datasets: &Datasets<Peer>,
    head: &Parts,
    name: &str,
    node: Node,
) -> Answer {
    let add = |sum, part: Bytes| std::future::ready(Ok(sum + part.len() as u64));
    let length = lengths.of(node.hash, html(datasets.entries(node)).try_fold(0, add)).await?;
    let mut reply = listing::reply(head, "entries", std::iter::empty(), None);
    reply.headers_mut().insert(CONTENT_LENGTH, length.into());
    let parts = downloads::while_allowed(datasets, name, html(datasets.entries(node)));
    files::stream(head, node.hash, reply, parts).await
}

fn html(unread: Listing<Peer>) -> BoxStream<'static, Result<Bytes, Error>> {
    let lines = stream::try_unfold(unread, |mut unread| async move {
        // Pages that another reader has just read come with no wait.
        tokio::task::yield_now().await;
        let mut lines = String::new();
        for _ in 0..PAGE {
            let Some(entry) = unread.next().await? else { break };
            lines += &listing::line(&entry);
        }
        Ok((!lines.is_empty()).then(|| (lines.into(), unread)))
    });
    let [top, bottom] = [listing::TOP, listing::BOTTOM].map(|it| stream::iter([Ok(it.into())]));
    top.chain(lines).chain(bottom).boxed()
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
