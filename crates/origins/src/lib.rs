//! Runs the slices of mirrors on a live peer, against origins that speak HTTP or S3.

mod addresses;
mod fetches;
mod folders;
mod requests;
mod s3;
mod walk;

pub use fetches::Fetches;

use folders::Folders;
use requests::{Answer, Hosts, Requests};
use s3::Bucket;
use selvedge_dataset::{Cuts, Datasets, Fabric};
use selvedge_live::PeerHandle;
use selvedge_mirror::{Fault, Listed, Slice, Sliced, Source, Validator};
use selvedge_role::Resource;
use selvedge_types::operation::{Operation, Outcome, OutsideEffect};
use selvedge_types::{Bytes, Duration, Generation, Hash, PinId, RoleId};
use selvedge_view::View;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Instant;
use url::Url;
use walk::{Open, Server, Walk};

/// The resource [`selvedge_mirror::RESOURCE`] of one peer.
#[derive(Clone)]
pub struct Origins {
    peer: Arc<OnceLock<PeerHandle>>,
    hosts: Arc<Hosts>,
    /// The passes that this peer's roles are in the middle of.
    passes: Arc<Mutex<BTreeMap<RoleId, Pass>>>,
    allows_private: bool,
}

/// One generation has seen every slice since, so these listings are all from the present pass.
struct Pass {
    generation: Generation,
    open: Open,
    left: Instant,
}

/// A pass or a fetch that has not gone on for this long has another owner.
const ABANDONED: Duration = Duration::from_secs(60);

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
    pub fn new(allows_private: bool) -> Origins {
        Origins {
            peer: Arc::default(),
            hosts: Arc::default(),
            passes: Arc::default(),
            allows_private,
        }
    }

    /// Gives it the peer through which it stores what it has read.
    pub fn attach(&self, peer: PeerHandle) {
        _ = self.peer.set(peer);
    }

    async fn datasets(&self) -> Result<Datasets<Peer>, Fault> {
        let handle = self.peer.wait().clone();
        let view = handle.visit(|host| host.peer().view().cloned()).await.flatten();
        Ok(Datasets(Peer { handle, view: view.ok_or(Fault::new("the peer has stopped"))? }))
    }

    fn requests(&self) -> Result<Requests, Fault> {
        Requests::new(self.hosts.clone(), self.allows_private)
    }

    async fn run(&self, slice: &Slice, open: &Open) -> Result<Sliced, Fault> {
        let origin = Walk(Any::of(&slice.source, self.requests()?)?, open);
        Ok(slice.run(&self.datasets().await?, &origin, Cuts::STANDARD).await)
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
    async fn folder(&self, path: &[u8]) -> Result<Vec<Listed>, Fault> {
        match self {
            Any::Folders(it) => it.folder(path).await,
            Any::Bucket(it) => it.folder(path).await,
        }
    }

    async fn file(
        &self,
        method: reqwest::Method,
        path: &[u8],
    ) -> Result<Option<(Validator, Answer)>, Fault> {
        match self {
            Any::Folders(it) => it.file(method, path).await,
            Any::Bucket(it) => it.file(method, path).await,
        }
    }
}

/// A deposed owner's slice only stores chunks that nothing will name, so it needs no fence.
impl Resource for Origins {
    fn apply(&self, effect: &OutsideEffect) -> Result<Bytes, String> {
        let slice: Slice = serde_json::from_slice(&effect.payload).map_err(|it| it.to_string())?;
        let passes = || self.passes.lock().expect("nothing panics with it");
        let (role, generation) = (&effect.fence.role, effect.fence.generation);
        passes().retain(|_, it| it.left.elapsed() < ABANDONED);
        let pass =
            passes().remove(role).filter(|it| it.generation == generation && !slice.begins_pass());
        let open = pass.map(|it| it.open).unwrap_or_default();
        // On this thread, so that TLS and hashing don't hold up the peer's loop.
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let sliced = runtime.map_err(|it| it.to_string())?.block_on(self.run(&slice, &open));
        let sliced = sliced.unwrap_or_else(|fault| slice.failed(fault));
        if sliced.goes_on() {
            passes().insert(role.clone(), Pass { generation, open, left: Instant::now() });
        }
        Ok(serde_json::to_vec(&sliced).expect("it is plain data").into())
    }
}

#[derive(Clone)]
struct Peer {
    handle: PeerHandle,
    view: Arc<View>,
}

impl Fabric for Peer {
    fn execute(&self, operation: Operation) -> impl Future<Output = Outcome> + Send {
        // A pass reads each page once, which would push readers' chunks out of every cache on its way.
        self.handle.execute(match operation {
            Operation::Get(hash) => Operation::GetHeld(hash),
            other => other,
        })
    }

    fn sleep(&self, span: Duration) -> impl Future<Output = ()> + Send {
        tokio::time::sleep(span)
    }

    fn lists_takedown(&self, hash: &Hash) -> Option<bool> {
        Some(self.view.check_not_deleted(hash, PinId::PERMANENT).is_err())
    }
}
