//! Streams a file to or from any store of chunks, several parts at a time.

use super::{ChunkList, FileError, ListBuilder, Part, Walk};
use crate::operation::{Failure, Operation, Outcome};
use crate::{Bytes, Duration, Hash};
use alloc::{boxed::Box, format};
use core::future::ready;
use core::ops::Range;
use core::pin::pin;
use core::sync::atomic::{AtomicBool, Ordering::Relaxed};
use core::task::{Poll, ready};
use futures_util::future::{Either, maybe_done, select};
use futures_util::stream::{self, FuturesOrdered, Stream, StreamExt, TryStreamExt};

/// The most parts that a client has under way, which bounds the memory that a transfer takes.
pub const WINDOW: usize = 64;
/// How many are under way at first, or a quarter of a smaller window. The router's windows decide how fast they move.
pub const FIRST_WINDOW: usize = 8;

/// A chunk that has failed so often ends the transfer.
const TRIES: usize = 3;
/// No try begins later than this. One that fails later has been retried by the router meanwhile.
const EARLY: Duration = Duration::from_secs(2);
/// How long a refused write waits to hear whether its other parts were refused too.
const STRAGGLERS: Duration = Duration::from_secs(1);

/// What ends the write of a file.
pub trait WriteError: From<Failure> {
    /// Its cause, if it says that nothing was done.
    fn refusal(&self) -> Option<&str>;
}

impl WriteError for Failure {
    fn refusal(&self) -> Option<&str> {
        if let Failure::Refused { cause, .. } = self { Some(cause) } else { None }
    }
}

/// Starts a read or write of one chunk at once. If it `waits`, a full line only puts it off: that
/// refusal means that the caller's other chunks are under way, and those either move or fail.
pub fn in_turn<Ended: Future<Output = Outcome>, Slept: Future<Output = ()>>(
    operation: Operation,
    waits: bool,
    execute: impl Fn(Operation) -> Ended,
    sleep: impl Fn(Duration) -> Slept,
) -> impl Future<Output = Outcome> {
    let mut first = Some(execute(operation.clone()));
    async move {
        loop {
            match first.take().unwrap_or_else(|| execute(operation.clone())).await {
                Err(Failure::Refused { cause, retry_after })
                    if waits && cause == Failure::LINE_IS_FULL =>
                {
                    sleep(retry_after).await
                }
                outcome => return outcome,
            }
        }
    }
}

/// Starts a read or write of one chunk at once, and tries it again if it fails early, so that a
/// moment's overload does not end a long transfer. Both can be repeated safely.
pub fn persist<Ended: Future<Output = Outcome>, Slept: Future<Output = ()>>(
    operation: Operation,
    execute: impl Fn(Operation) -> Ended,
    sleep: impl Fn(Duration) -> Slept,
) -> impl Future<Output = Outcome> {
    let mut first = Some(execute(operation.clone()));
    async move {
        // In two halves, so that a pause of the program uses up only one.
        let early = async {
            sleep(EARLY / 2).await;
            sleep(EARLY / 2).await;
        };
        let (mut early, mut unknown, mut tries) = (pin!(maybe_done(early)), None, 0);
        loop {
            let ended = pin!(first.take().unwrap_or_else(|| execute(operation.clone())));
            tries += 1;
            let (outcome, may_retry) = match select(ended, early.as_mut()).await {
                Either::Left((outcome, _)) => (outcome, tries < TRIES),
                Either::Right(((), ended)) => (ended.await, false),
            };
            match outcome {
                Err(Failure::Refused { retry_after, .. }) if may_retry && retry_after < EARLY => {
                    select(pin!(sleep(retry_after)), early.as_mut()).await;
                }
                Err(Failure::Unknown(_)) if may_retry => unknown = Some(outcome),
                // A refusal says nothing about the tries before it.
                Err(Failure::Refused { .. }) => return unknown.unwrap_or(outcome),
                _ => return outcome,
            }
        }
    }
}

/// Stores a file, and gives its name and size. All of its `parts` but the last must have
/// [`PART_BYTES`](super::PART_BYTES). At most `window` are under way, and `progress` is told the
/// size of each that has been stored. It ends as refused only if none of the file was stored.
pub async fn write<E: WriteError, Stored: Future<Output = Result<Hash, E>>, Slept: Future>(
    parts: impl Stream<Item = Result<Bytes, E>>,
    window: usize,
    store: impl Fn(Bytes) -> Stored,
    sleep: impl Fn(Duration) -> Slept,
    mut progress: impl FnMut(u64),
) -> Result<Part, E> {
    let (mut parts, has_failed) = (pin!(parts), AtomicBool::new(false));
    let parts = stream::poll_fn(|cx| match has_failed.load(Relaxed) {
        true => Poll::Ready(None),
        false => parts.poll_next_unpin(cx),
    });
    let writes = parts.map_ok(|part| {
        let (bytes, stored) = (part.len() as u64, store(part));
        async move { Ok(Part { hash: stored.await?, bytes }) }
    });
    let (mut stored, mut builder, mut bytes) = (overlap(writes, window), ListBuilder::default(), 0);
    let whole = async {
        while let Some(part) = stored.try_next().await? {
            bytes += part.bytes;
            progress(part.bytes);
            for list in builder.push(part) {
                store(list).await?;
            }
        }
        let (lists, root) = builder.finish();
        for list in lists {
            store(list).await?;
        }
        Ok(Part { hash: store(root).await?, bytes })
    };
    let error: E = match whole.await {
        Ok(file) => return Ok(file),
        Err(error) => error,
    };
    let Some(doubt) = error
        .refusal()
        .map(|cause| Failure::Unknown(format!("some parts of the file may be stored: {cause}")))
    else {
        return Err(error);
    };
    has_failed.store(true, Relaxed);
    let all_refused = stored.all(|part| ready(part.is_err_and(|it| it.refusal().is_some())));
    let is_undone = bytes == 0
        && matches!(select(all_refused, pin!(sleep(STRAGGLERS))).await, Either::Left((true, _)));
    Err(if is_undone { error } else { doubt.into() })
}

/// The bytes `range` of the file whose list is `root`. At most `window` parts are under way.
pub fn read<E, Fetched, Fetch>(
    root: &ChunkList,
    range: Range<u64>,
    window: usize,
    fetch: Fetch,
) -> impl Stream<Item = Result<Bytes, E>> + Unpin + use<E, Fetched, Fetch>
where
    E: From<FileError>,
    Fetched: Future<Output = Result<Bytes, E>>,
    Fetch: Fn(Hash) -> Fetched,
{
    let reads = stream::try_unfold((Walk::new(root, range), fetch), |(mut walk, fetch)| async {
        while let Some(piece) = walk.next_piece() {
            let chunk = fetch(piece.part.hash);
            if piece.list.is_none() {
                let range = walk.range.clone();
                let bytes = async move { Ok(piece.cut(chunk.await?, &range)?) };
                return Ok(Some((bytes, (walk, fetch))));
            }
            walk.open(piece, &chunk.await?)?;
        }
        Ok(None)
    });
    overlap(reads, window)
}

/// Runs up to `most` of `jobs` side by side, and gives their results in order. It begins with a few
/// and adds one with each result, so that a slow line holds little memory.
pub fn overlap<T, E, Job: Future<Output = Result<T, E>>>(
    jobs: impl Stream<Item = Result<Job, E>>,
    most: usize,
) -> impl Stream<Item = Result<T, E>> + Unpin {
    let (mut jobs, mut under_way, mut window) =
        (Box::pin(jobs.fuse()), FuturesOrdered::new(), (most / 4).clamp(1, FIRST_WINDOW));
    stream::poll_fn(move |cx| {
        while under_way.len() < window
            && let Poll::Ready(Some(job)) = jobs.poll_next_unpin(cx)
        {
            under_way.push_back(job?);
        }
        let result = ready!(under_way.poll_next_unpin(cx));
        if result.is_none() && !jobs.is_done() {
            return Poll::Pending;
        }
        window = most.min(window + 1).max(1);
        Poll::Ready(result)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use core::cell::RefCell;
    use futures_util::FutureExt;

    #[test]
    fn a_chunk_that_the_router_has_given_up_is_not_tried_again() {
        let tries = RefCell::new(0);
        let execute = |_| {
            *tries.borrow_mut() += 1;
            // Every sleep ends before this does.
            let mut is_due = false;
            core::future::poll_fn(move |_| match core::mem::replace(&mut is_due, true) {
                true => Poll::Ready(Err(Failure::Unknown("silence".into()))),
                false => Poll::Pending,
            })
        };
        let mut read = pin!(persist(Operation::Get(Hash::of(b"")), execute, |_| ready(())));
        let outcome = (0..2 * TRIES).find_map(|_| read.as_mut().now_or_never());
        assert!(matches!(outcome, Some(Err(Failure::Unknown(_)))));
        assert_eq!(*tries.borrow(), 1);
    }

    #[test]
    fn a_write_that_may_have_been_done_does_not_end_as_refused() {
        let refused = Failure::Refused { cause: "busy".into(), retry_after: Duration::ZERO };
        for unsure in 0..=TRIES {
            let tries = RefCell::new(0..);
            let execute = |_| match tries.borrow_mut().next() == Some(unsure) {
                true => ready(Err(Failure::Unknown("silence".into()))),
                false => ready(Err(refused.clone())),
            };
            let put = Operation::Put { bytes: Bytes::new(), fence: None };
            let outcome = persist(put, execute, |_| ready(())).now_or_never().unwrap();
            assert_eq!(matches!(outcome, Err(Failure::Unknown(_))), unsure < TRIES);
        }
    }

    #[test]
    fn a_file_is_refused_only_if_none_of_it_was_stored() {
        let refused = Failure::Refused { cause: "full".into(), retry_after: Duration::ZERO };
        // Each letter is a part that is stored, refused, unknown or never answered. Lists are refused.
        for plan in ["", "r", "rrr", "s", "sr", "rs", "rru", "rn"] {
            let parts = stream::iter(plan.bytes().map(|part| Ok(Bytes::from_iter([part]))));
            let store = |part: Bytes| match &part[..] {
                b"s" => ready(Ok(Hash::of(&part))).left_future(),
                b"u" => ready(Err(Failure::Unknown("silence".into()))).left_future(),
                b"n" => core::future::pending().right_future(),
                _ => ready(Err(refused.clone())).left_future(),
            };
            let ended = write(parts, WINDOW, store, |_| ready(()), drop).now_or_never().unwrap();
            match plan.bytes().all(|part| part == b'r') {
                true => assert_eq!(ended, Err(refused.clone()), "{plan}"),
                false => assert!(matches!(ended, Err(Failure::Unknown(_))), "{plan}"),
            }
        }
    }
}

#[test]
fn a_chunk_is_tried_again_after_a_pause_of_the_program_but_not_after_a_long_wait() {
    use core::cell::Cell;
    use futures_util::FutureExt;
    let tries_if_awake_at = |seconds: &[u64]| {
        let (now, has_failed, tries) = (&Cell::new(0), &Cell::new(false), Cell::new(0));
        let execute = |_| {
            tries.set(tries.get() + 1);
            core::future::poll_fn(|_| match has_failed.take() {
                true => Poll::Ready(Err(Failure::Unknown("no answer".into()))),
                false => Poll::Pending,
            })
        };
        let sleep = |span: Duration| {
            let end = now.get() + span.as_secs();
            core::future::poll_fn(
                move |_| if now.get() < end { Poll::Pending } else { Poll::Ready(()) },
            )
        };
        let mut read = pin!(persist(Operation::ConfirmView, execute, sleep));
        for &second in seconds {
            now.set(second);
            assert!(read.as_mut().now_or_never().is_none());
        }
        has_failed.set(true);
        read.now_or_never();
        tries.get()
    };
    assert_eq!((tries_if_awake_at(&[0, 35]), tries_if_awake_at(&[0, 1, 2, 10])), (2, 1));
}
