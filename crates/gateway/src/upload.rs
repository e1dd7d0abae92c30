//! Reads request bodies within bounds on size, time and total memory.

use crate::error::Error;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use hyper::StatusCode;
use hyper::body::{Body, Incoming};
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
        let permit = (self.0.try_acquire_many(size as u32))
            .map_err(|_| Error::refused("too many uploads are under way", Duration::ZERO))?;
        match tokio::time::timeout(PATIENCE, Limited::new(body, limit).collect()).await {
            Ok(Ok(collected)) => Ok((collected.to_bytes(), permit)),
            Ok(Err(error)) if error.is::<LengthLimitError>() => Err(too_large()),
            Ok(Err(error)) => Err(Error::invalid(format!("can't read the body: {error}"))),
            Err(_) => {
                let cause = format!("the body took over {PATIENCE:?}");
                Err(Error::new(StatusCode::REQUEST_TIMEOUT, "too_slow", cause))
            }
        }
    }
}
