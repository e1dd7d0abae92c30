//! Reads request bodies within bounds on size, time and total memory.

use crate::connections::{Charge, Connection};
use crate::error::Error;
use futures_util::{Stream, stream};
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use hyper::header::{CONTENT_ENCODING, CONTENT_RANGE, TRANSFER_ENCODING};
use hyper::{HeaderMap, StatusCode};
use selvedge_types::{Bytes, Duration};
use std::{sync::Arc, time::Instant};

/// A body up to this size is not counted, so that large ones never keep calls out. Less than this
/// is no progress either, or a trickle would hold its room.
const SMALL_BYTES: usize = 16 << 10;
const TIMEOUT: Duration = Duration::from_secs(120);

/// A request's body. What has arrived of it is counted until this is dropped.
pub struct Upload {
    body: Incoming,
    charge: Charge,
    arrived: usize,
    /// How long its client has been waited for since it last made progress.
    waited: Duration,
    has_ended: bool,
}

impl Drop for Upload {
    fn drop(&mut self) {
        if !(self.has_ended || self.body.is_end_stream()) {
            self.connection().note_unread_body();
        }
    }
}

impl Upload {
    pub fn new(body: Incoming, charge: Charge) -> Upload {
        Upload { body, charge, arrived: 0, waited: Duration::ZERO, has_ended: false }
    }

    pub fn connection(&self) -> &Arc<Connection> {
        self.charge.connection()
    }

    /// Reads the whole body, which is `what`.
    pub async fn read(&mut self, what: &str, limit: usize) -> Result<Bytes, Error> {
        let too_large = || Error::too_large(format!("{what} is at most {limit} bytes"));
        if self.body.size_hint().lower() > limit as u64 {
            return Err(too_large());
        }
        patiently(async {
            let Some(first) = self.next_piece(limit).await? else { return Ok(Bytes::new()) };
            // A piece that is kept holds its whole buffer, so only one is.
            let mut joined = Vec::new();
            while self.arrived <= limit {
                let Some(piece) = self.next_piece(limit).await? else {
                    return Ok(if joined.is_empty() { first } else { joined.into() });
                };
                if joined.is_empty() {
                    joined.reserve(self.arrived + self.body.size_hint().lower() as usize);
                    joined.extend_from_slice(&first);
                }
                joined.extend_from_slice(&piece);
            }
            Err(too_large())
        })
        .await
    }

    /// Cuts a body of any length into parts of `size`, of which the caller never holds more than
    /// `most` bytes. The last may be shorter.
    pub fn parts(&mut self, size: usize, most: usize) -> impl Stream<Item = Result<Bytes, Error>> {
        stream::try_unfold((self, Bytes::new()), move |(upload, mut rest)| async move {
            let part = patiently(upload.fill(&mut rest, size, most)).await?;
            Ok((!part.is_empty()).then_some((part, (upload, rest))))
        })
    }

    /// Takes `size` bytes from `rest` and then from the body, and leaves any surplus in `rest`.
    async fn fill(&mut self, rest: &mut Bytes, size: usize, most: usize) -> Result<Bytes, Error> {
        let mut part = Vec::with_capacity(size);
        while part.len() < size {
            if rest.is_empty() {
                let Some(piece) = self.next_piece(most).await? else { break };
                *rest = piece;
            }
            part.extend_from_slice(&rest.split_to(rest.len().min(size - part.len())));
        }
        Ok(part.into())
    }

    /// Counts at most `most` bytes in all.
    async fn next_piece(&mut self, most: usize) -> Result<Option<Bytes>, Error> {
        if self.body.is_end_stream() {
            return Ok(None);
        }
        let since = Instant::now() - self.waited;
        let frame = self.charge.connection().receiving(since, self.body.frame()).await;
        let waited = since.elapsed();
        let micros = (waited - self.waited).as_micros() as u64;
        self.connection().upload_micros.fetch_add(micros, std::sync::atomic::Ordering::Relaxed);
        self.has_ended = frame.is_none();
        let Some(frame) = frame else { return Ok(None) };
        let piece = frame.map_err(unreadable)?.into_data().unwrap_or_default();
        let steps = self.arrived / SMALL_BYTES;
        self.arrived += piece.len();
        let is_progress = self.arrived / SMALL_BYTES > steps;
        self.waited = if is_progress { Duration::ZERO } else { waited };
        if self.arrived > SMALL_BYTES {
            self.charge.raise_to(self.arrived.min(most))?;
        }
        Ok(Some(piece))
    }
}

/// Refuses a body in a coding that hyper leaves on it, which would be stored still coded, and one
/// that is only a part, which would be stored as the whole.
pub fn check_codings(headers: &HeaderMap) -> Result<(), Error> {
    if headers.contains_key(CONTENT_RANGE) {
        return Err(Error::invalid("no upload can be resumed, so send it with no Content-Range"));
    }
    for (header, plain, status) in [
        (TRANSFER_ENCODING, "chunked", StatusCode::NOT_IMPLEMENTED),
        (CONTENT_ENCODING, "identity", StatusCode::UNSUPPORTED_MEDIA_TYPE),
    ] {
        let given: Vec<_> = headers.get_all(&header).iter().collect();
        if given.len() > 1
            || given.iter().any(|it| !it.as_bytes().eq_ignore_ascii_case(plain.as_bytes()))
        {
            let cause = format!("{header} may only be {plain}, and is {given:?}");
            return Err(Error::new(status, "unsupported_coding", cause));
        }
    }
    Ok(())
}

async fn patiently<T>(reading: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    tokio::time::timeout(TIMEOUT, reading).await.map_err(|_| {
        let cause = format!("the body took over {TIMEOUT:?}");
        Error::unfinished(StatusCode::REQUEST_TIMEOUT, "too_slow", cause)
    })?
}

fn unreadable(error: impl std::fmt::Display) -> Error {
    Error::unfinished(StatusCode::BAD_REQUEST, "invalid", format!("can't read the body: {error}"))
}
