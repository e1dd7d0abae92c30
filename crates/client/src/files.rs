//! Streams files to and from the fabric, several chunks at a time.

use crate::Client;
use anyhow::{Context, Result};
use futures_util::stream::{FuturesOrdered, StreamExt};
use selvedge_types::file::{ChunkList, ListBuilder, PART_BYTES, Part, Walk};
use selvedge_types::operation::{Done, Failure, Operation};
use selvedge_types::{Bytes, Hash};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// The most parts under way, which bounds the memory that a transfer takes.
const WINDOW: usize = 16;

/// A chunk that has failed so often ends the transfer. Each try is itself retried for a while.
const TRIES: usize = 3;

impl Client {
    /// Stores all of `source`, and gives the file's name and size. `progress` is told of the
    /// bytes that have been acknowledged.
    pub async fn put_file(
        &self,
        mut source: impl AsyncRead + Unpin,
        mut progress: impl FnMut(u64),
    ) -> Result<Part> {
        let (mut builder, mut under_way) = (ListBuilder::default(), FuturesOrdered::new());
        let (mut bytes, mut is_read, mut window) = (0, false, 1);
        loop {
            while !is_read && under_way.len() < window {
                let mut part = Vec::with_capacity(PART_BYTES);
                (&mut source).take(PART_BYTES as u64).read_to_end(&mut part).await?;
                is_read = part.len() < PART_BYTES;
                if !part.is_empty() {
                    under_way.push_back(self.put_part(part.into()));
                }
            }
            let Some(part) = under_way.next().await.transpose()? else { break };
            // Opening up one part at a time keeps a slow link from timing out at the start.
            window = WINDOW.min(window + 1);
            bytes += part.bytes;
            progress(part.bytes);
            for list in builder.push(part) {
                self.put_part(list).await?;
            }
        }
        let (lists, root) = builder.finish();
        for list in lists {
            self.put_part(list).await?;
        }
        Ok(Part { hash: self.put_part(root).await?.hash, bytes })
    }

    /// Writes the file whose chunk list is `root` to `sink`. Every chunk is checked against its
    /// hash first. `progress` is told of the bytes written.
    pub async fn get_file(
        &self,
        root: &ChunkList,
        mut sink: impl AsyncWrite + Unpin,
        mut progress: impl FnMut(u64),
    ) -> Result<()> {
        let whole = 0..root.bytes();
        let (mut walk, mut under_way) = (Walk::new(root, whole.clone()), FuturesOrdered::new());
        let mut window = 1;
        loop {
            while under_way.len() < window
                && let Some(piece) = walk.next_piece()
            {
                let chunk = self.get_part(piece.part.hash);
                match piece.list {
                    Some(_) => walk.open(piece, &chunk.await?)?,
                    None => under_way.push_back(async move { (piece, chunk.await) }),
                }
            }
            let Some((piece, chunk)) = under_way.next().await else { break };
            window = WINDOW.min(window + 1);
            sink.write_all(&piece.cut(chunk?, &whole)?).await?;
            progress(piece.part.bytes);
        }
        Ok(sink.flush().await?)
    }

    fn put_part(&self, chunk: Bytes) -> impl Future<Output = Result<Part>> {
        let bytes = chunk.len() as u64;
        let stored = self.persist(Operation::Put { bytes: chunk, fence: None });
        async move {
            match stored.await? {
                Done::Stored(hash) => Ok(Part { hash, bytes }),
                other => unreachable!("a write ended as {other:?}"),
            }
        }
    }

    fn get_part(&self, hash: Hash) -> impl Future<Output = Result<Bytes>> {
        let read = self.persist(Operation::Get(hash));
        async move {
            let chunk = if let Done::Chunk(chunk) = read.await? { Some(chunk) } else { None };
            chunk.with_context(|| format!("the fabric lacks the file's chunk {hash}"))
        }
    }

    /// Starts at once. Chunk operations can be repeated safely, and a long transfer should
    /// outlast a short outage.
    fn persist(&self, operation: Operation) -> impl Future<Output = Result<Done, Failure>> {
        let first = self.execute(operation.clone());
        async move {
            let mut outcome = first.await;
            for _ in 1..TRIES {
                match &outcome {
                    Err(Failure::Refused { retry_after, .. }) => {
                        tokio::time::sleep(*retry_after).await
                    }
                    Err(Failure::Unknown(_)) => {}
                    _ => break,
                }
                outcome = self.execute(operation.clone()).await;
            }
            outcome
        }
    }
}
