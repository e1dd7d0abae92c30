//! Reads request bodies within bounds on size, time and total memory.

use crate::error::Error;
use futures_util::{Stream, stream};
use http_body_util::{BodyExt, LengthLimitError, Limited};
use hyper::body::{Body, Incoming};
use hyper::header::{CONTENT_ENCODING, TRANSFER_ENCODING};
use hyper::{HeaderMap, StatusCode};
use selvedge_types::{Bytes, Duration};
use tokio::sync::{Semaphore, SemaphorePermit};

/// The most that the bodies of all unanswered requests may hold.
const TOTAL_BYTES: usize = 256 << 20;
const PATIENCE: Duration = Duration::from_secs(120);

pub struct Uploads(Semaphore);

impl Default for Uploads {
    fn default() -> Uploads {
        Uploads(Semaphore::new(TOTAL_BYTES))
    }
}

impl Uploads {
    /// Reads a body that is `what`. Its memory is counted until the permit is dropped.
    pub async fn read(
        &self,
        body: Incoming,
        what: &str,
        limit: usize,
    ) -> Result<(Bytes, SemaphorePermit<'_>), Error> {
        let too_large = || Error::too_large(format!("{what} is at most {limit} bytes"));
        let size = body.size_hint().exact().unwrap_or(limit as u64);
        if size > limit as u64 {
            return Err(too_large());
        }
        let permit = self.reserve(size as usize)?;
        match patiently(Limited::new(body, limit).collect()).await? {
            Ok(collected) => Ok((collected.to_bytes(), permit)),
            Err(error) if error.is::<LengthLimitError>() => Err(too_large()),
            Err(error) => Err(unreadable(error)),
        }
    }

    /// Counts `bytes` of memory until the permit is dropped.
    pub fn reserve(&self, bytes: usize) -> Result<SemaphorePermit<'_>, Error> {
        (self.0.try_acquire_many(bytes as u32))
            .map_err(|_| Error::refused("too many uploads are under way", Duration::ZERO))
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
pub fn parts(body: Incoming, size: usize) -> impl Stream<Item = Result<Bytes, Error>> {
    stream::try_unfold((body, Bytes::new()), move |(mut body, mut rest)| async move {
        let part = patiently(fill(&mut body, &mut rest, size)).await??;
        Ok((!part.is_empty()).then_some((part, (body, rest))))
    })
}

/// Takes `size` bytes from `rest` and then from `body`, and leaves any surplus in `rest`.
async fn fill(body: &mut Incoming, rest: &mut Bytes, size: usize) -> Result<Bytes, Error> {
    let mut part = Vec::with_capacity(size);
    while part.len() < size {
        if rest.is_empty() {
            let Some(frame) = body.frame().await else { break };
            *rest = frame.map_err(unreadable)?.into_data().unwrap_or_default();
        }
        part.extend_from_slice(&rest.split_to(rest.len().min(size - part.len())));
    }
    Ok(part.into())
}

async fn patiently<T>(reading: impl Future<Output = T>) -> Result<T, Error> {
    tokio::time::timeout(PATIENCE, reading).await.map_err(|_| {
        let cause = format!("the body took over {PATIENCE:?}");
        Error::new(StatusCode::REQUEST_TIMEOUT, "too_slow", cause)
    })
}

fn unreadable(error: impl std::fmt::Display) -> Error {
    Error::invalid(format!("can't read the body: {error}"))
}
