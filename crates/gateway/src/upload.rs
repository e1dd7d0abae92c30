//! Reads request bodies within bounds on size, time and total memory.

use crate::error::Error;
use futures_util::{Stream, stream};
use http_body_util::{BodyExt, LengthLimitError, Limited};
use hyper::body::{Body, Incoming};
use hyper::header::{CONTENT_ENCODING, TRANSFER_ENCODING};
use hyper::{HeaderMap, StatusCode};
use selvedge_types::{Bytes, Duration};
use std::pin::pin;
use tokio::sync::Semaphore;

/// The most that the bodies of all unanswered requests may hold.
const TOTAL_BYTES: usize = 256 << 20;
/// A body up to this size is not counted, so that large ones never keep calls out.
const SMALL_BYTES: usize = 16 << 10;
const TIMEOUT: Duration = Duration::from_secs(120);

pub struct Uploads(Semaphore);

impl Default for Uploads {
    fn default() -> Uploads {
        Uploads(Semaphore::new(TOTAL_BYTES))
    }
}

impl Uploads {
    /// Reads a body that is `what`. Its memory is counted until the share is dropped.
    pub async fn read(
        &self,
        body: Incoming,
        what: &str,
        limit: usize,
    ) -> Result<(Bytes, Share<'_>), Error> {
        let too_large = || Error::too_large(format!("{what} is at most {limit} bytes"));
        if body.size_hint().lower() > limit as u64 {
            return Err(too_large());
        }
        let mut share = self.share(limit);
        let counted = Limited::new(body, limit).map_err(|error| match error {
            _ if error.is::<LengthLimitError>() => too_large(),
            _ => unreadable(error),
        });
        let (mut pieces, mut body) = (Vec::new(), pin!(counted));
        let read = async {
            while let Some(frame) = body.frame().await {
                let piece = frame?.into_data().unwrap_or_default();
                share.grow(piece.len())?;
                pieces.push(piece);
            }
            Ok::<_, Error>(())
        };
        patiently(read).await??;
        let bytes = if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() };
        Ok((bytes, share))
    }

    /// A share for an upload that never holds more than `most` bytes.
    pub fn share(&self, most: usize) -> Share<'_> {
        Share { uploads: self, arrived: 0, counted: 0, most }
    }
}

/// One upload's memory. Only what has arrived counts, so one that stalls early takes no room.
pub struct Share<'a> {
    uploads: &'a Uploads,
    arrived: usize,
    counted: usize,
    most: usize,
}

impl Share<'_> {
    fn grow(&mut self, bytes: usize) -> Result<(), Error> {
        self.arrived = self.most.min(self.arrived + bytes);
        if self.arrived > SMALL_BYTES {
            let more = self.uploads.0.try_acquire_many((self.arrived - self.counted) as u32);
            let full =
                || format!("uploads under way take this gateway's {} MiB", TOTAL_BYTES >> 20);
            more.map_err(|_| Error::refused(full(), Duration::ZERO))?.forget();
            self.counted = self.arrived;
        }
        Ok(())
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        self.uploads.0.add_permits(self.counted);
    }
}

/// Refuses a body in a coding that hyper leaves on it, which would be stored still coded.
pub fn check_codings(headers: &HeaderMap) -> Result<(), Error> {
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

/// Cuts a body of any length into parts of `size`. The last may be shorter.
pub fn parts(
    body: Incoming,
    size: usize,
    share: &mut Share<'_>,
) -> impl Stream<Item = Result<Bytes, Error>> {
    stream::try_unfold((body, Bytes::new(), share), move |(mut body, mut rest, share)| async move {
        let part = patiently(fill(&mut body, &mut rest, size, share)).await??;
        Ok((!part.is_empty()).then_some((part, (body, rest, share))))
    })
}

/// Takes `size` bytes from `rest` and then from `body`, and leaves any surplus in `rest`.
async fn fill(
    body: &mut Incoming,
    rest: &mut Bytes,
    size: usize,
    share: &mut Share<'_>,
) -> Result<Bytes, Error> {
    let mut part = Vec::with_capacity(size);
    while part.len() < size {
        if rest.is_empty() {
            let Some(frame) = body.frame().await else { break };
            *rest = frame.map_err(unreadable)?.into_data().unwrap_or_default();
            share.grow(rest.len())?;
        }
        part.extend_from_slice(&rest.split_to(rest.len().min(size - part.len())));
    }
    Ok(part.into())
}

async fn patiently<T>(reading: impl Future<Output = T>) -> Result<T, Error> {
    tokio::time::timeout(TIMEOUT, reading).await.map_err(|_| {
        let cause = format!("the body took over {TIMEOUT:?}");
        Error::new(StatusCode::REQUEST_TIMEOUT, "too_slow", cause)
    })
}

fn unreadable(error: impl std::fmt::Display) -> Error {
    Error::invalid(format!("can't read the body: {error}"))
}
