//! Pins, takedowns, and the space that chunks take.

use crate::Client;
use selvedge_types::file::TakedownMode;
use selvedge_types::operation::{Failure, Operation, Order};
use selvedge_types::{Bytes, Hash, PinId, file};
use selvedge_view::{LENT_TIMES, SpaceReport};
use tokio::time::{Sleep, sleep};

impl Client {
    /// Makes a pin, or finds the live one with this name. [`Client::current_view`] lists them.
    pub async fn create_pin(&self, name: &str) -> Result<PinId, Failure> {
        let order = Order::CreatePin { name: name.into(), fence: None };
        self.execute(Operation::Order(order)).await?.into_pin()
    }

    /// Stores a chunk until `pin` is dropped. It is [`Failure::Gone`] if that has happened.
    pub async fn put_pinned(&self, pin: PinId, bytes: Bytes) -> Result<Hash, Failure> {
        self.execute(Operation::put(bytes, pin)).await?.into_hash()
    }

    /// Drops a pin for good, which frees the chunks that have no other. It takes an admin's token.
    /// A role's pin is refused.
    pub async fn drop_pin(&self, pin: PinId) -> Result<(), Failure> {
        let view = match self.view().filter(|it| it.knows_pin(pin)) {
            Some(view) => view,
            None => self.current_view().await?,
        };
        view.check_own_pin(pin).map_err(Failure::Invalid)?;
        self.drop_pin_for_good(pin).await
    }

    /// The same for any pin. A role goes on listing what it has kept under one.
    pub async fn drop_pin_for_good(&self, pin: PinId) -> Result<(), Failure> {
        self.execute(Operation::Order(Order::DropPin { pin, fence: None })).await.map(drop)
    }

    /// Erases a chunk whatever its pins, and refuses it from then on. It takes an admin's token.
    /// It is [`Failure::Gone`] if a role's call still has the bytes, which go when that call ends.
    pub async fn take_down(&self, hash: Hash) -> Result<(), Failure> {
        let lent = self.lent(LENT_TIMES.map(sleep));
        file::take_down_chunk(hash, |operation| self.execute(operation), lent).await
    }

    /// The same for a file's name, or for its parts too, as `mode` says. Gives the number of chunks.
    /// Without a mode it is [`Failure::Invalid`], and does nothing, unless the file has no parts.
    /// It is also [`Failure::Gone`] if a list of the file's chunks can't be found, so that some may be left.
    pub async fn take_down_file(
        &self,
        name: Hash,
        mode: Option<TakedownMode>,
    ) -> Result<u64, Failure> {
        let view = self.current_view().await?;
        let lent = async { self.lent(LENT_TIMES.map(sleep)).await };
        let execute = |operation| self.persist(operation);
        file::take_down(name, mode, execute, |least| view.takedown_from(least), lent).await
    }

    async fn lent(&self, times: [Sleep; 2]) -> Result<file::Lent, Failure> {
        let view = self.view().ok_or_else(|| Failure::Unknown("the client has no view".into()))?;
        view.find_lent(|operation| self.execute(operation), times).await
    }

    /// Asks every peer that is up what its chunks take. `None` if no view can be confirmed.
    pub async fn space(&self) -> Option<SpaceReport> {
        Some(
            self.current_view().await.ok()?.report_space(|operation| self.execute(operation)).await,
        )
    }
}
