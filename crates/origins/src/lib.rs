//! Runs the slices of mirrors on a live peer, against origins that speak HTTP or S3.

mod addresses;
mod answer;
mod budget;
mod fetches;
mod folders;
mod keys;
mod page;
mod requests;
mod s3;
mod silence;
mod slices;
mod walk;

pub use fetches::Fetches;

use budget::{Account, Budget};
use folders::Folders;
use requests::{Hosts, Requests};
use s3::Bucket;
use selvedge_dataset::{Datasets, Fabric};
use selvedge_live::PeerHandle;
use selvedge_mirror::{Fault, Source};
use selvedge_types::operation::{Operation, Outcome};
use selvedge_types::{Duration, Hash, PinId};
use selvedge_view::View;
use std::sync::{Arc, OnceLock};
use tokio::runtime::{Builder, Runtime};
use url::Url;
use walk::{Folder, Reading, Server};

/// The resource [`selvedge_mirror::RESOURCE`] of one peer.
#[derive(Clone)]
pub struct Origins(Arc<Shared>);

struct Shared {
    peer: OnceLock<PeerHandle>,
    hosts: Arc<Hosts>,
    budget: Arc<Budget>,
    passes: slices::Passes,
    fetches: fetches::Board,
    /// Threads of their own, so that TLS and hashing don't hold up the peer's loop.
    runtime: OnceLock<Result<Runtime, Fault>>,
    requests: OnceLock<Requests>,
    allows_private: bool,
}

/// A slice or a fetch that has not been polled for this long has been called off, or has another owner.
const ABANDONED: Duration = Duration::from_secs(10);
/// The most threads that read origins.
const THREADS: usize = 4;

/// Says why no peer could read `source`, if none could.
pub fn check(source: &Source) -> Result<(), String> {
    Place::of(source).map(drop)
}

enum Place {
    Folder(Url),
    Bucket(s3::Place),
}

impl Place {
    fn of(source: &Source) -> Result<Place, String> {
        if let Some(rest) = source.url.strip_prefix("s3://") {
            return s3::Place::of(rest, source).map(Place::Bucket);
        } else if source.endpoint.is_some() || source.region.is_some() || source.keys.is_some() {
            return Err("only an s3:// origin takes an endpoint, a region or keys".into());
        }
        let mut url = web_address(&source.url)?;
        url.set_path(&format!("{}/", url.path().trim_end_matches('/')));
        Ok(Place::Folder(url))
    }
}

fn web_address(text: &str) -> Result<Url, String> {
    let url = Url::parse(text).ok().filter(|it| matches!(it.scheme(), "http" | "https"));
    let url = url.ok_or(
        "an origin's address begins with http://, https:// or s3://, and an endpoint's with http",
    )?;
    let is_plain =
        url.username().is_empty() && url.password().or(url.query()).or(url.fragment()).is_none();
    is_plain
        .then_some(url)
        .ok_or("an origin's address is shown to readers, so it has no login and no query".into())
}

impl Origins {
    /// Unless it `allows_private`, it dials only addresses of the public internet.
    pub fn new(allows_private: bool, memory_bytes: u64) -> Origins {
        let (peer, hosts, fetches, runtime, requests) = Default::default();
        let (budget, passes) = (Budget::within(memory_bytes).into(), slices::Passes::new());
        Origins(
            Shared { peer, hosts, budget, passes, fetches, runtime, requests, allows_private }
                .into(),
        )
    }

    /// Gives it the peer through which it stores what it has read.
    pub fn attach(&self, peer: PeerHandle) {
        _ = self.0.peer.set(peer);
    }

    async fn datasets(&self) -> Result<Datasets<Peer>, Fault> {
        let (handle, budget) = (self.0.peer.wait().clone(), self.0.budget.clone());
        let view = handle.visit(|host| host.peer().view().cloned()).await.flatten();
        Ok(Datasets(Peer { handle, budget, view: view.ok_or(Fault::new("the peer has stopped"))? }))
    }

    /// Certificates that are installed later are found then.
    fn requests(&self) -> Result<Requests, Fault> {
        let Shared { hosts, budget, requests, allows_private, .. } = &*self.0;
        if let Some(known) = requests.get() {
            return Ok(known.clone());
        }
        let new = Requests::new(hosts.clone(), budget.clone(), *allows_private)?;
        Ok(if new.speaks_https() { requests.get_or_init(|| new).clone() } else { new })
    }

    fn runtime(&self) -> Result<&Runtime, Fault> {
        let start = || {
            let threads = std::thread::available_parallelism().map_or(1, usize::from).min(THREADS);
            let mut builder = Builder::new_multi_thread();
            let runtime =
                builder.worker_threads(threads).thread_name("origins").enable_all().build();
            let (runtime, origins) =
                (runtime.map_err(|it| Fault::new(it.to_string()))?, self.clone());
            runtime.spawn(async move {
                loop {
                    tokio::time::sleep(ABANDONED / 10).await;
                    origins.0.passes.tidy();
                    origins.0.fetches.tidy();
                }
            });
            Ok(runtime)
        };
        self.0.runtime.get_or_init(start).as_ref().map_err(Fault::clone)
    }
}

/// A server of either sort.
enum Any {
    Folders(Folders),
    Bucket(Bucket),
}

impl Any {
    fn of(source: &Source, requests: Requests) -> Result<Any, Fault> {
        Ok(match Place::of(source).map_err(Fault::new)? {
            Place::Folder(root) => Any::Folders(Folders { requests, root }),
            Place::Bucket(place) => Any::Bucket(Bucket { requests, place }),
        })
    }
}

impl Server for Any {
    fn lists_all(&self) -> bool {
        match self {
            Any::Folders(it) => it.lists_all(),
            Any::Bucket(it) => it.lists_all(),
        }
    }

    async fn folder(
        &self,
        path: &[u8],
        at: Option<Url>,
        account: &Account,
    ) -> Result<Folder, Fault> {
        match self {
            Any::Folders(it) => it.folder(path, at, account).await,
            Any::Bucket(it) => it.folder(path, at, account).await,
        }
    }

    async fn file(
        &self,
        method: reqwest::Method,
        path: &[u8],
        at: Option<Url>,
        first: u64,
    ) -> Result<Option<Reading>, Fault> {
        match self {
            Any::Folders(it) => it.file(method, path, at, first).await,
            Any::Bucket(it) => it.file(method, path, at, first).await,
        }
    }
}

#[derive(Clone)]
struct Peer {
    handle: PeerHandle,
    budget: Arc<Budget>,
    view: Arc<View>,
}

impl Fabric for Peer {
    async fn execute(&self, operation: Operation) -> Outcome {
        let _counted = match &operation {
            Operation::Put { bytes, .. } | Operation::PutPinned { bytes, .. } => {
                Some(self.budget.storing(bytes.len()))
            }
            _ => None,
        };
        // A pass reads each page once, which would push readers' chunks out of every cache on its way.
        let operation = match operation {
            Operation::Get(hash) => Operation::GetHeld(hash),
            other => other,
        };
        self.handle.execute(operation).await
    }

    fn sleep(&self, span: Duration) -> impl Future<Output = ()> + Send {
        tokio::time::sleep(span)
    }

    fn lists_takedown(&self, hash: &Hash) -> Option<bool> {
        Some(self.view.check_not_deleted(hash, PinId::PERMANENT).is_err())
    }
}
