//! Streams files to and from the fabric, several chunks at a time.

use crate::Client;
use anyhow::Result;
use futures_util::{TryStreamExt, stream};
use selvedge_types::file::{self, ChunkList, FileError, PART_BYTES, Part, WINDOW, WriteError};
use selvedge_types::operation::{Failure, Operation, Outcome};
use selvedge_types::{Bytes, Hash, PinId};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// Why a file was not stored.
enum Unstored {
    Source(std::io::Error),
    Fabric(Failure),
}

impl From<Failure> for Unstored {
    fn from(failure: Failure) -> Unstored {
        Unstored::Fabric(failure)
    }
}

impl WriteError for Unstored {
    fn refusal(&self) -> Option<&str> {
        if let Unstored::Fabric(failure) = self { failure.refusal() } else { None }
    }
}

impl Client {
    /// Stores all of `source`, and gives the file's name and size. `progress` is told of the
    /// bytes that have been acknowledged. [`Failure::Refused`] means that none of it was stored.
    pub async fn put_file(
        &self,
        source: impl AsyncRead + Unpin,
        progress: impl FnMut(u64),
    ) -> Result<Part> {
        self.put_file_pinned(PinId::PERMANENT, source, progress).await
    }

    /// As [`Client::put_file`], but the file is kept only until `pin` is dropped.
    pub async fn put_file_pinned(
        &self,
        pin: PinId,
        source: impl AsyncRead + Unpin,
        progress: impl FnMut(u64),
    ) -> Result<Part> {
        // A terminal gives more after its end, so a short part is the last.
        let parts = stream::try_unfold(Some(source), |source| async {
            let Some(mut source) = source else { return Ok(None) };
            let mut part = Vec::with_capacity(PART_BYTES);
            let bytes = (&mut source).take(PART_BYTES as u64).read_to_end(&mut part).await;
            let bytes = bytes.map_err(Unstored::Source)?;
            Ok((bytes > 0).then(|| (part.into(), (bytes == PART_BYTES).then_some(source))))
        });
        let store = |part| self.put_part(pin, part);
        match file::write(parts, WINDOW, store, tokio::time::sleep, progress).await {
            Ok(file) => Ok(file),
            Err(Unstored::Source(error)) => Err(error.into()),
            Err(Unstored::Fabric(failure)) => Err(failure.into()),
        }
    }

    /// Writes the file whose chunk list is `root` to `sink`. Every chunk is checked against its
    /// hash first. `progress` is told of the bytes written.
    pub async fn get_file(
        &self,
        root: &ChunkList,
        mut sink: impl AsyncWrite + Unpin,
        mut progress: impl FnMut(u64),
    ) -> Result<()> {
        let mut parts = file::read(root, 0..root.bytes(), WINDOW, |hash| self.get_part(hash));
        while let Some(part) = parts.try_next().await? {
            sink.write_all(&part).await?;
            progress(part.len() as u64);
        }
        Ok(sink.flush().await?)
    }

    fn put_part(&self, pin: PinId, chunk: Bytes) -> impl Future<Output = Result<Hash, Unstored>> {
        let stored = self.persist(Operation::put(chunk, pin));
        async move { Ok(stored.await?.into_hash()?) }
    }

    fn get_part(&self, hash: Hash) -> impl Future<Output = Result<Bytes>> {
        let read = self.persist((self.read)(hash));
        async move { Ok(read.await?.into_chunk()?.ok_or(FileError::Missing(hash))?) }
    }

    pub(crate) fn persist(&self, operation: Operation) -> impl Future<Output = Outcome> {
        let in_turn = |it| file::in_turn(it, true, |it| self.execute(it), tokio::time::sleep);
        file::persist(operation, in_turn, tokio::time::sleep)
    }
}
