//! Lets the readers of datasets at one gateway share their reads of chunks.
//!
//! A crowd would otherwise fill the peers' queues, and then pass the site's cache by.

use crate::connections::lock;
use futures_util::future::{BoxFuture, FutureExt, Shared};
use lru::LruCache;
use selvedge_cache::Memory;
use selvedge_dataset::Decoded;
use selvedge_types::operation::{Done, Outcome};
use selvedge_types::{Hash, Time};
use std::num::NonZeroUsize;
use std::sync::{Arc, Mutex, OnceLock, PoisonError, Weak};

/// No publisher cuts a larger chunk, and one that is larger is not kept.
const LARGEST: usize = 384 << 10;

/// Finds the reads that are being shared. They are forgotten when the last reader has gone.
#[derive(Default)]
pub struct Sharing(Mutex<Weak<Reads>>, OnceLock<Arc<Pages>>);

/// What small reads need most, for any thread. None ever changes, so time plays no part.
pub struct Pages(Mutex<Memory<Decoded>>);

impl Pages {
    pub fn get(&self, hash: &Hash) -> Option<Decoded> {
        lock(&self.0).get(Time(0), hash).cloned()
    }

    pub fn offer(&self, hash: Hash, decoded: Decoded) {
        lock(&self.0).offer(hash, decoded.bytes() as u32, Time::NEVER, || decoded.detached());
    }
}

/// The latest reads, under way or ended.
pub struct Reads(Mutex<LruCache<Hash, Shared<BoxFuture<'static, Outcome>>>>);

impl Sharing {
    /// They keep at most `bytes`.
    pub fn pages(&self, bytes: usize) -> Arc<Pages> {
        self.1.get_or_init(|| Arc::new(Pages(Mutex::new(Memory::new(bytes as u64))))).clone()
    }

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
    /// Any other outcome counts only from a read that began after this call.
    pub async fn get<Read>(&self, hash: Hash, read: impl FnOnce() -> Read) -> Outcome
    where
        Read: Future<Output = Outcome> + Send + 'static,
    {
        let all = || self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let (mut read, mut is_second) = (Some(read), false);
        loop {
            let begin = || read.take().expect("its own read is its last")().boxed().shared();
            let shared = all().get_or_insert(hash, begin).clone();
            let outcome = shared.clone().await;
            let mut all = all();
            if !matches!(&outcome, Ok(Done::Chunk(bytes)) if bytes.len() <= LARGEST)
                && all.peek(&hash).is_some_and(|it| it.ptr_eq(&shared))
            {
                all.pop(&hash);
            }
            if matches!(outcome, Ok(Done::Chunk(_))) || read.is_none() || is_second {
                return outcome;
            }
            is_second = true;
        }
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

#[tokio::test]
async fn an_absence_that_an_earlier_reader_left_behind_is_not_believed() {
    let (reads, hash) = (Sharing::default().join(LARGEST), Hash::of(b"a"));
    let count = std::cell::Cell::new(0);
    let read = |done: Done| {
        count.set(count.get() + 1);
        tokio::task::yield_now().map(|()| Ok(done))
    };
    assert!(reads.get(hash, || read(Done::Absent)).now_or_never().is_none());
    let chunk = || Done::Chunk("a".into());
    let crowd = (0..500).map(|_| reads.get(hash, || read(chunk())));
    let crowd = futures_util::future::try_join_all(crowd).await.unwrap();
    assert!(crowd.iter().all(|it| *it == chunk()));
    assert_eq!(count.get(), 2);
}
