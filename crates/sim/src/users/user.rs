//! A workload's handle on the fabric.

use super::mailbox::Mailbox;
use crate::world::nanos;
use futures_util::{TryStreamExt, stream};
use selvedge_dataset::{Datasets, Fabric};
use selvedge_role::{Call, CallError};
use selvedge_types::file::{self, ChunkList, FileError, PART_BYTES};
use selvedge_types::operation::{Failure, Operation, Order, Outcome};
use selvedge_types::{Bytes, Duration, Hash, PinId, Rng};
use serde::de::DeserializeOwned;
use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// A refusal may take no simulated time, so a loop that retries at once is made to wait this long.
const SPIN_PAUSE: Duration = Duration::from_millis(100);

/// A user of the fabric at one site. Each request is retried for up to ten seconds.
#[derive(Clone)]
pub struct User(Arc<Mutex<Mailbox>>);

impl User {
    pub(crate) fn new(site: u32, rng: Rng) -> User {
        User(Arc::new(Mutex::new(Mailbox::new(site, rng))))
    }

    pub(crate) fn mailbox(&self) -> MutexGuard<'_, Mailbox> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The number of its site.
    pub fn site(&self) -> u32 {
        self.mailbox().site
    }

    /// True time since the run began.
    pub fn now(&self) -> Duration {
        Duration::from_nanos(self.mailbox().now)
    }

    /// Whether the scenario's duration has passed.
    pub fn is_over(&self) -> bool {
        self.mailbox().over
    }

    /// A seeded number below `bound`.
    pub fn random(&self, bound: u64) -> u64 {
        self.mailbox().rng.below(bound)
    }

    /// Lets time pass.
    pub async fn sleep(&self, span: Duration) {
        let end = self.mailbox().now.saturating_add(nanos(span).max(1));
        let number = self.mailbox().next_number();
        poll_fn(|cx| self.mailbox().poll_sleep(end, number, cx.waker())).await;
    }

    /// Submits any operation at once, so several can be under way before the first is awaited.
    pub fn execute(&self, operation: Operation) -> impl Future<Output = Outcome> + Send + use<> {
        let (user, mut mailbox) = (self.clone(), self.mailbox());
        let number = mailbox.next_number();
        mailbox.requests.push_back((number, operation));
        async move {
            let outcome = poll_fn(|cx| user.mailbox().poll_outcome(number, cx.waker())).await;
            if outcome.is_err() && user.mailbox().is_spinning(number) {
                user.sleep(SPIN_PAUSE).await;
            }
            outcome
        }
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
        Ok(self.execute(Operation::Put { bytes, fence: None }).await?.into_hash()?)
    }

    /// Makes a pin, or finds the live one with this name.
    pub async fn create_pin(&self, name: &str) -> Result<PinId, CallError> {
        let order = Order::CreatePin { name: name.into(), fence: None };
        Ok(self.execute(Operation::Order(order)).await?.into_pin()?)
    }

    /// Drops a pin for good.
    pub async fn drop_pin(&self, pin: PinId) -> Result<(), CallError> {
        Ok(self.execute(Operation::Order(Order::DropPin { pin, fence: None })).await.map(drop)?)
    }

    /// Stores a chunk until `pin` is dropped.
    pub async fn put_pinned(&self, pin: PinId, bytes: Bytes) -> Result<Hash, CallError> {
        Ok(self.execute(Operation::put(bytes, pin)).await?.into_hash()?)
    }

    /// Reads a chunk. `None` means that it is certainly absent.
    pub async fn get(&self, hash: Hash) -> Result<Option<Bytes>, CallError> {
        Ok(self.execute(Operation::Get(hash)).await?.into_chunk()?)
    }

    /// Reads a chunk from its holders, past every cache. Only this shows that it is stored.
    pub async fn get_held(&self, hash: Hash) -> Result<Option<Bytes>, CallError> {
        Ok(self.execute(Operation::GetHeld(hash)).await?.into_chunk()?)
    }

    /// Stores a file as a live client does, and gives its name.
    pub async fn put_file(&self, bytes: &[u8]) -> Result<Hash, CallError> {
        self.put_file_pinned(PinId::PERMANENT, bytes).await
    }

    /// The same, until `pin` is dropped.
    pub async fn put_file_pinned(&self, pin: PinId, bytes: &[u8]) -> Result<Hash, CallError> {
        let parts: Vec<_> = bytes.chunks(PART_BYTES).map(Bytes::copy_from_slice).map(Ok).collect();
        let store = |bytes| {
            let stored = self.persist(Operation::put(bytes, pin));
            async move { stored.await?.into_hash() }
        };
        let sleep = |span| self.sleep(span);
        Ok(file::write(stream::iter(parts), file::WINDOW, store, sleep, drop).await?.hash)
    }

    /// Reads a whole file as a live client does. One that is absent or malformed is
    /// [`Failure::Invalid`].
    pub async fn get_file(&self, name: Hash) -> Result<Vec<u8>, CallError> {
        let fetch = |hash| {
            let read = self.persist(Operation::Get(hash));
            async move { Ok::<_, Failure>(read.await?.into_chunk()?.ok_or(FileError::Missing(hash))?) }
        };
        let root = ChunkList::decode(&fetch(name).await?).map_err(Failure::from)?;
        let parts = file::read(&root, 0..root.bytes(), file::WINDOW, fetch);
        Ok(parts.try_collect::<Vec<_>>().await?.concat())
    }

    /// Lists, reads, publishes and retires datasets, as a live client does.
    pub fn datasets(&self) -> Datasets<User> {
        Datasets(self.clone())
    }

    fn persist(&self, operation: Operation) -> impl Future<Output = Outcome> + Send {
        let (execute, sleep) = (|it| self.execute(it), |span| self.sleep(span));
        file::persist(operation, move |it| file::in_turn(it, true, execute, sleep), sleep)
    }
}

impl Fabric for User {
    fn execute(&self, operation: Operation) -> impl Future<Output = Outcome> + Send {
        User::execute(self, operation)
    }

    fn sleep(&self, span: Duration) -> impl Future<Output = ()> + Send {
        User::sleep(self, span)
    }
}
