//! Publishes folders as datasets, and fetches them.

mod copy;
mod drafts;
mod fetch;
mod files;
mod folder;
mod large;
mod leftovers;
mod looks;
mod notes;
mod own_files;
mod puts;
mod scan;
mod source;
mod swaps;
mod writers;

pub use fetch::Fetched;
pub use files::pass_on_access;
pub use leftovers::Leftovers;
pub use puts::Puts;
pub use source::OnDisk;

use crate::Client;
use selvedge_dataset::{Datasets, Fabric};
use selvedge_types::operation::{Operation, Outcome};
use selvedge_types::{Duration, Hash, PinId};
use tokio::sync::Semaphore;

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

    /// Thousands of questions at once are refused. Most that wait find the view confirmed.
    async fn turn_to_ask(&self) -> impl Send {
        if self.has_recent_view() { None } else { Some(self.questions.acquire().await) }
    }

    fn lists_takedown(&self, hash: &Hash) -> Option<bool> {
        let is_recent = self.has_recent_view();
        let is_listed = self.view()?.check_not_deleted(hash, PinId::PERMANENT).is_err();
        (is_listed || is_recent).then_some(is_listed)
    }
}

/// Runs `work` where it may wait for a disk.
async fn off_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    // More threads only wait for each other in the file system, and each keeps memory of its own.
    static THREADS: Semaphore = Semaphore::const_new(16);
    // A read that is ahead of its file is not polled, so the turn must not be its own.
    let ended = tokio::spawn(async {
        let _turn = THREADS.acquire().await;
        tokio::task::spawn_blocking(work).await
    });
    ended.await.flatten().unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}
