//! A workload's handle on the simulated fabric.

use super::desk::Desk;
use crate::world::nanos;
use selvedge_role::{Call, CallError};
use selvedge_types::operation::{Done, Failure, Operation, Outcome};
use selvedge_types::{Bytes, Duration, Hash, Rng};
use serde::de::DeserializeOwned;
use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// A user of the fabric at one site. Each request is retried for up to ten seconds.
#[derive(Clone)]
pub struct User(Arc<Mutex<Desk>>);

fn unexpected(done: Done) -> CallError {
    Failure::Invalid(format!("the operation ended as {done:?}")).into()
}

impl User {
    pub(crate) fn new(site: u32, rng: Rng) -> User {
        User(Arc::new(Mutex::new(Desk::new(site, rng))))
    }

    pub(crate) fn desk(&self) -> MutexGuard<'_, Desk> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The number of its site.
    pub fn site(&self) -> u32 {
        self.desk().site
    }

    /// True time since the run began.
    pub fn now(&self) -> Duration {
        Duration::from_nanos(self.desk().now)
    }

    /// Whether the scenario's duration has passed.
    pub fn is_over(&self) -> bool {
        self.desk().over
    }

    /// A seeded number below `bound`.
    pub fn random(&self, bound: u64) -> u64 {
        self.desk().rng.below(bound)
    }

    /// Lets simulated time pass.
    pub async fn sleep(&self, span: Duration) {
        let end = self.desk().now.saturating_add(nanos(span).max(1));
        let number = self.desk().next_number();
        poll_fn(|cx| self.desk().poll_sleep(end, number, cx.waker())).await;
    }

    /// Submits any operation at once, so several can be under way before the first is awaited.
    pub fn execute(&self, operation: Operation) -> impl Future<Output = Outcome> + Send + use<> {
        let (user, mut desk) = (self.clone(), self.desk());
        let number = desk.next_number();
        desk.requests.push((number, operation));
        poll_fn(move |cx| user.desk().poll_outcome(number, cx.waker()))
    }

    /// Runs a role's method once. The call is sent at once, as by [`User::execute`].
    pub fn call<T: DeserializeOwned>(
        &self,
        call: Call<T>,
    ) -> impl Future<Output = Result<T, CallError>> + Send + use<T> {
        let outcome = call.into_operation().map(|operation| self.execute(operation));
        async move { Call::decode_outcome(outcome?.await) }
    }

    /// Stores a chunk.
    pub async fn put(&self, bytes: Bytes) -> Result<Hash, CallError> {
        match self.execute(Operation::Put { bytes, fence: None }).await? {
            Done::Stored(hash) => Ok(hash),
            other => Err(unexpected(other)),
        }
    }

    /// Reads a chunk. `None` means that it is certainly absent.
    pub async fn get(&self, hash: Hash) -> Result<Option<Bytes>, CallError> {
        match self.execute(Operation::Get(hash)).await? {
            Done::Chunk(bytes) => Ok(Some(bytes)),
            Done::Absent => Ok(None),
            other => Err(unexpected(other)),
        }
    }
}
