//! What datasets need of a fabric.

use crate::Result;
use selvedge_role::{Call, Flow, Kept, Role, Stored};
use selvedge_types::file::persist;
use selvedge_types::operation::{Done, Failure, Operation, Outcome};
use selvedge_types::{Bytes, Duration, Hash, PinId};

/// Chunks, calls and time. Every [`Fabric`] has them, and so has a role's [`Flow`].
pub trait Store: Clone {
    /// Reads a chunk.
    fn get(&self, hash: Hash) -> impl Future<Output = Result<Option<Bytes>>>;
    /// Stores a chunk.
    fn put(&self, pin: PinId, bytes: Bytes) -> impl Future<Output = Result>;
    /// Adds a pin to a chunk, and says whether that could be done without its body.
    fn keep(&self, pin: PinId, hash: Hash) -> impl Future<Output = Result<bool>>;
    /// Whether a name has been taken down.
    fn is_banned(&self, hash: Hash) -> impl Future<Output = Result<bool>>;
    /// Runs a role's method once.
    fn call<T: Stored>(&self, call: Call<T>) -> impl Future<Output = Result<T>>;
    /// Lets time pass.
    fn wait(&self, span: Duration) -> impl Future<Output = Result>;
}

/// Whatever submits operations.
pub trait Fabric: Clone + Send + Sync {
    /// Runs one operation.
    fn execute(&self, operation: Operation) -> impl Future<Output = Outcome> + Send;

    /// Lets time pass.
    fn sleep(&self, span: Duration) -> impl Future<Output = ()> + Send;

    /// Whether its view lists a takedown of `hash`. With `None` the holders are asked.
    fn lists_takedown(&self, _hash: &Hash) -> Option<bool> {
        None
    }
}

fn insist(fabric: &impl Fabric, operation: Operation) -> impl Future<Output = Outcome> + Send {
    persist(operation, |operation| fabric.execute(operation), |span| fabric.sleep(span))
}

impl<F: Fabric> Store for F {
    async fn get(&self, hash: Hash) -> Result<Option<Bytes>> {
        Ok(insist(self, Operation::Get(hash)).await?.into_chunk()?)
    }

    async fn put(&self, pin: PinId, bytes: Bytes) -> Result {
        Ok(insist(self, Operation::put(bytes, pin)).await.map(drop)?)
    }

    async fn keep(&self, pin: PinId, hash: Hash) -> Result<bool> {
        Ok(insist(self, Operation::Keep { hash, pin, fence: None }).await? == Done::Stored(hash))
    }

    async fn is_banned(&self, hash: Hash) -> Result<bool> {
        if let Some(is_listed) = self.lists_takedown(&hash) {
            return Ok(is_listed);
        }
        match insist(self, Operation::GetHeld(hash)).await {
            Err(Failure::Gone(_)) => Ok(true),
            outcome => Ok(outcome.map(|_| false)?),
        }
    }

    async fn call<T: Stored>(&self, call: Call<T>) -> Result<T> {
        let outcome = match call.into_operation()? {
            query @ Operation::Query(_) => insist(self, query).await,
            call => self.execute(call).await,
        };
        Ok(Call::decode_outcome(outcome)?)
    }

    async fn wait(&self, span: Duration) -> Result {
        self.sleep(span).await;
        Ok(())
    }
}

impl<R: Role> Store for Flow<'_, R> {
    async fn get(&self, hash: Hash) -> Result<Option<Bytes>> {
        Ok(Flow::get(self, hash).await?)
    }

    async fn put(&self, pin: PinId, bytes: Bytes) -> Result {
        Ok(self.put_pinned(pin, bytes).await.map(drop)?)
    }

    async fn keep(&self, pin: PinId, hash: Hash) -> Result<bool> {
        Ok(Flow::keep(self, pin, hash).await? == Kept::Stored)
    }

    async fn is_banned(&self, hash: Hash) -> Result<bool> {
        Ok(Flow::keep(self, PinId::PERMANENT, hash).await? == Kept::TakenDown)
    }

    async fn call<T: Stored>(&self, call: Call<T>) -> Result<T> {
        Ok(Flow::call(self, call).await?)
    }

    async fn wait(&self, span: Duration) -> Result {
        Ok(self.sleep(span).await?)
    }
}
