//! Publishes folders as datasets, and fetches them.

mod copy;
mod fetch;
mod folder;
mod leftovers;
mod scan;
mod source;

pub use fetch::Fetched;
pub use leftovers::Leftovers;

use crate::Client;
use selvedge_dataset::{Datasets, Fabric};
use selvedge_types::operation::{Operation, Outcome};
use selvedge_types::{Duration, Hash, PinId};

impl Client {
    /// Lists, reads, publishes and retires datasets. For folders on disk, see
    /// [`Client::publish_folder`] and [`Client::fetch`].
    pub fn datasets(&self) -> Datasets<Client> {
        Datasets(self.clone())
    }
}

impl Fabric for Client {
    fn execute(&self, operation: Operation) -> impl Future<Output = Outcome> + Send {
        Client::execute(
            self,
            if let Operation::Get(hash) = operation { (self.read)(hash) } else { operation },
        )
    }

    fn sleep(&self, span: Duration) -> impl Future<Output = ()> + Send {
        tokio::time::sleep(span)
    }

    fn lists_takedown(&self, hash: &Hash) -> Option<bool> {
        Some(self.view()?.check_not_deleted(hash, PinId::PERMANENT).is_err())
    }
}

/// Runs `work` where it may wait for a disk.
async fn off_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let ended = tokio::task::spawn_blocking(work).await;
    ended.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}
