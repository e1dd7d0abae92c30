//! What datasets need of a fabric.

use crate::{Basis, Catalog, Dataset, Decoded, Result, Version};
use alloc::{boxed::Box, string::ToString};
use selvedge_role::{Call, Flow, Kept, Role, Stored};
use selvedge_types::file::{in_turn, persist};
use selvedge_types::operation::{Done, Failure, Operation, Outcome, RoleError};
use selvedge_types::request::Refusal;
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
    /// Whether that is known with no question.
    fn knows_ban(&self, _hash: &Hash) -> bool {
        false
    }
    /// Runs a role's method once.
    fn call<T: Stored>(&self, call: Call<T>) -> impl Future<Output = Result<T>>;
    /// What a change to the dataset `name` is to rest on, unless its sender never gives up.
    fn basis(&self, name: &str) -> impl Future<Output = Result<Option<Basis>>>;
    /// Lets time pass.
    fn wait(&self, span: Duration) -> impl Future<Output = Result>;
    /// See [`Fabric::give_way`].
    fn let_others_run(&self) -> impl Future<Output = ()> {
        async {}
    }
    /// See [`Fabric::date`].
    fn dated(&self, version: Version) -> impl Future<Output = Version> {
        async move { version }
    }
    /// What the catalog says of a version, or of the latest, at some moment of this call.
    fn catalogued(
        &self,
        name: &str,
        version: Option<u64>,
    ) -> impl Future<Output = Result<Option<Dataset>>> {
        self.call(Catalog::of(name).resolve(name.into(), version))
    }
    /// See [`Fabric::recall`].
    fn recalled(&self, _hash: &Hash) -> Option<Decoded> {
        None
    }
    /// See [`Fabric::remember`].
    fn note(&self, _hash: Hash, _decoded: Decoded) {}
}

/// Whatever submits operations.
pub trait Fabric: Clone + Send + Sync {
    /// Runs one operation.
    fn execute(&self, operation: Operation) -> impl Future<Output = Outcome> + Send;

    /// Lets time pass.
    fn sleep(&self, span: Duration) -> impl Future<Output = ()> + Send;

    /// Lets others use its thread, amid long work that waits for nothing.
    fn give_way(&self) -> impl Future<Output = ()> + Send {
        async {}
    }

    /// Whether a chunk waits while the submitter's other chunks fill a line, or is refused.
    fn waits_for_line(&self) -> bool {
        true
    }

    /// What a change may rest on, given the dataset's `newest`. Whoever acts for another can't take
    /// a later revision or time than that sender is known to have waited for.
    fn consent(&self, newest: Basis) -> Result<Basis> {
        Ok(newest)
    }

    /// Whoever states dates to mirrors gives each version [as of](Version::as_of) its own clock.
    fn date(&self, version: Version) -> impl Future<Output = Version> + Send {
        async move { version }
    }

    /// Whether its view lists a takedown of `hash`. With `None` the holders are asked.
    fn lists_takedown(&self, _hash: &Hash) -> Option<bool> {
        None
    }

    /// Waits for a turn to ask the holders about a takedown, which lasts until it is dropped.
    fn turn_to_ask(&self) -> impl Future<Output = impl Send> + Send {
        async {}
    }

    /// What [`Store::catalogued`] gives, if it has its many readers share their questions.
    fn look_up(
        &self,
        _name: &str,
        _version: Option<u64>,
    ) -> impl Future<Output = Option<Result<Option<Dataset>>>> + Send {
        async { None }
    }

    /// A chunk that it has been given to remember.
    fn recall(&self, _hash: &Hash) -> Option<Decoded> {
        None
    }

    /// Takes a chunk that a reader has needed. It may forget it at any time.
    fn remember(&self, _hash: Hash, _decoded: Decoded) {}
}

fn insist(fabric: &impl Fabric, operation: Operation) -> impl Future<Output = Outcome> + Send {
    let (execute, sleep) = (|it| fabric.execute(it), |span| fabric.sleep(span));
    persist(operation, move |it| in_turn(it, fabric.waits_for_line(), execute, sleep), sleep)
}

impl<F: Fabric> Store for F {
    async fn get(&self, hash: Hash) -> Result<Option<Bytes>> {
        Ok(Box::pin(insist(self, Operation::Get(hash))).await?.into_chunk()?)
    }

    async fn put(&self, pin: PinId, bytes: Bytes) -> Result {
        Ok(insist(self, Operation::put(bytes, pin)).await.map(drop)?)
    }

    async fn keep(&self, pin: PinId, hash: Hash) -> Result<bool> {
        Ok(insist(self, Operation::Keep { hash, pin, fence: None }).await? == Done::Stored(hash))
    }

    async fn is_banned(&self, hash: Hash) -> Result<bool> {
        let _turn = self.turn_to_ask().await;
        if let Some(is_listed) = self.lists_takedown(&hash) {
            return Ok(is_listed);
        }
        match Box::pin(insist(self, Operation::GetHeld(hash))).await {
            Err(Failure::Gone(_)) => Ok(true),
            // The quorum that lacks it would have said so if it were taken down.
            Err(Failure::Refused { cause, .. }) if cause == Failure::NO_GOOD_COPY => Ok(false),
            outcome => Ok(outcome.map(|_| false)?),
        }
    }

    fn knows_ban(&self, hash: &Hash) -> bool {
        self.lists_takedown(hash) == Some(true)
    }

    async fn call<T: Stored>(&self, call: Call<T>) -> Result<T> {
        let outcome = match call.into_operation()? {
            query @ Operation::Query(_) => insist(self, query).await,
            call => self.execute(call).await,
        };
        Ok(Call::decode_outcome(outcome)?)
    }

    async fn basis(&self, name: &str) -> Result<Option<Basis>> {
        let newest = self.call(Catalog::of(name).basis(name.into())).await?;
        self.consent(newest).map(Some)
    }

    async fn wait(&self, span: Duration) -> Result {
        self.sleep(span).await;
        Ok(())
    }

    fn let_others_run(&self) -> impl Future<Output = ()> {
        self.give_way()
    }

    fn dated(&self, version: Version) -> impl Future<Output = Version> {
        self.date(version)
    }

    async fn catalogued(&self, name: &str, version: Option<u64>) -> Result<Option<Dataset>> {
        match self.look_up(name, version).await {
            Some(found) => found,
            None => Box::pin(self.call(Catalog::of(name).resolve(name.into(), version))).await,
        }
    }

    fn recalled(&self, hash: &Hash) -> Option<Decoded> {
        self.recall(hash).filter(|_| !self.knows_ban(hash))
    }

    fn note(&self, hash: Hash, decoded: Decoded) {
        self.remember(hash, decoded);
    }
}

/// The failure of a role's write under `pin`, with a drop of that as a client would hear of it.
fn under(pin: PinId, error: RoleError) -> crate::Error {
    match error {
        RoleError::Rejected(cause) if cause.contains(&Refusal::PinDropped(pin).to_string()) => {
            Failure::Gone(cause).into()
        }
        error => error.into(),
    }
}

impl<R: Role> Store for Flow<'_, R> {
    async fn get(&self, hash: Hash) -> Result<Option<Bytes>> {
        Ok(Flow::get(self, hash).await?)
    }

    async fn put(&self, pin: PinId, bytes: Bytes) -> Result {
        self.put_pinned(pin, bytes).await.map(drop).map_err(|it| under(pin, it))
    }

    async fn keep(&self, pin: PinId, hash: Hash) -> Result<bool> {
        Ok(Flow::keep(self, pin, hash).await.map_err(|it| under(pin, it))? == Kept::Stored)
    }

    async fn is_banned(&self, hash: Hash) -> Result<bool> {
        Ok(Flow::keep(self, PinId::PERMANENT, hash).await? == Kept::TakenDown)
    }

    async fn call<T: Stored>(&self, call: Call<T>) -> Result<T> {
        Ok(Flow::call(self, call).await?)
    }

    async fn basis(&self, _: &str) -> Result<Option<Basis>> {
        Ok(None)
    }

    async fn wait(&self, span: Duration) -> Result {
        Ok(self.sleep(span).await?)
    }
}
