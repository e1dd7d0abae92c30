//! Lets the readers of datasets at one gateway share their reads of chunks.
//!
//! A crowd would otherwise fill the peers' queues, and then pass the site's cache by.

use futures_util::future::{BoxFuture, FutureExt, Shared};
use lru::LruCache;
use selvedge_types::Hash;
use selvedge_types::operation::{Done, Outcome};
use std::num::NonZeroUsize;
use std::sync::{Arc, Mutex, PoisonError, Weak};

/// No publisher cuts a larger chunk, and one that is larger is not kept.
const LARGEST: usize = 384 << 10;

/// Finds the reads that are being shared. They are forgotten when the last reader has gone.
#[derive(Default)]
pub struct Sharing(Mutex<Weak<Reads>>);

/// The latest reads, under way or ended.
pub struct Reads(Mutex<LruCache<Hash, Shared<BoxFuture<'static, Outcome>>>>);

impl Sharing {
    /// If there are no other readers, the new ones keep at most `bytes`.
    pub fn join(&self, bytes: usize) -> Arc<Reads> {
        let mut current = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        current.upgrade().unwrap_or_else(|| {
            let most = NonZeroUsize::new(bytes / LARGEST).unwrap_or(NonZeroUsize::MIN);
            let reads = Arc::new(Reads(Mutex::new(LruCache::new(most))));
            *current = Arc::downgrade(&reads);
            reads
        })
    }
}

impl Reads {
    /// Gives a chunk, and calls `read` unless another reader has. Only a success is kept.
    pub async fn get<Read>(&self, hash: Hash, read: impl FnOnce() -> Read) -> Outcome
    where
        Read: Future<Output = Outcome> + Send + 'static,
    {
        let all = || self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let shared = all().get_or_insert(hash, || read().boxed().shared()).clone();
        let outcome = shared.await;
        if !matches!(&outcome, Ok(Done::Chunk(bytes)) if bytes.len() <= LARGEST) {
            all().pop(&hash);
        }
        outcome
    }
}

#[tokio::test]
async fn a_chunk_is_read_once_while_it_has_readers_and_an_absence_is_not_kept() {
    let (sharing, count) = (Sharing::default(), std::cell::Cell::new(0));
    let get = async |done: Done| {
        let read = || {
            count.set(count.get() + 1);
            tokio::task::yield_now().map(|()| Ok(done))
        };
        sharing.join(LARGEST).get(Hash::of(b"a"), read).await.unwrap()
    };
    let (reader, chunk) = (sharing.join(LARGEST), || Done::Chunk("a".into()));
    assert_eq!(get(Done::Absent).await, Done::Absent);
    let crowd = futures_util::future::join_all((0..500).map(|_| get(chunk()))).await;
    assert_eq!((crowd, get(chunk()).await, count.get()), (vec![chunk(); 500], chunk(), 2));
    drop(reader);
    assert_eq!(get(Done::Absent).await, Done::Absent);
}
