//! Selvedge's native client. It follows the view, and goes straight to holders and owners.
//!
//! ```no_run
//! # async fn example() -> anyhow::Result<()> {
//! use selvedge_client::{Client, ClientCredentials, Options};
//!
//! let credentials = ClientCredentials::load("fabric/write.toml")?;
//! let client = Client::connect(Options::new(credentials, vec!["127.0.0.1:7000".parse()?])).await?;
//! let hash = client.put("hello".into()).await?;
//! assert_eq!(client.get(hash).await?, Some("hello".into()));
//! # Ok(())
//! # }
//! ```

mod datasets;
mod deletion;
mod event_loop;
mod files;
mod recency;
mod tokens;

pub use datasets::{Fetched, Leftovers, OnDisk, Puts, pass_on_access};
pub use selvedge_access::Listed as ListedToken;
pub use selvedge_links::{ClientCredentials, Faults, Traffic};
pub use selvedge_role::Control;
pub use selvedge_role::listing::{Listed, Selection};
pub use selvedge_types::token::Grant;

use anyhow::{Result, bail, ensure};
use event_loop::{Connecting, State};
pub use selvedge_capture::Capture;
use selvedge_links::{Handle, Limits};
use selvedge_role::{Call, CallError, Json, listing};
use selvedge_types::net::SocketAddr;
use selvedge_types::operation::{Done, Failure, Invocation, Operation, Outcome, RoleError, Topic};
use selvedge_types::{Bytes, Duration, Generation, Hash, RoleId, SmolStr};
use selvedge_view::{Unshared, View, Views};
use serde::de::DeserializeOwned;
use std::sync::{Arc, Mutex};
use std::time::SystemTime;
use tokio::sync::{Semaphore, watch};

/// How to reach a fabric.
#[derive(Clone)]
pub struct Options {
    /// The fabric's authority and a token.
    pub credentials: ClientCredentials,
    /// Some of the fabric's peers.
    pub seeds: Vec<SocketAddr>,
    /// The site that the client is at or near, so that it reads from close by.
    pub site: Option<SmolStr>,
    /// Beyond this many links, the quietest are closed.
    pub max_links: usize,
    /// Opens the trunks to every site in the background, within this time, and keeps them open. It
    /// spares first requests a handshake.
    // Spares the first request to each site its handshake. Off, since it costs links and pings that
    // a short-lived client never uses, and cold links already gave a simulated p99 of at most 142
    // ms at 1,000 peers. Turn it on in a long-lived client whose first requests must be quick. The
    // gain itself is not measured. See journal/measurements/earlier-simulations.md, "Cold links".
    pub keep_links: Option<Duration>,
    /// The most memory that it gives to the chunks that it reads most. 0 turns that off.
    pub cache_bytes: u64,
    /// How long [`Client::connect`] waits for a view, or for more of one.
    pub connect_timeout: Duration,
    /// Lets many clients in one process share their views.
    pub views: Arc<dyn Views>,
    /// The faults that a test run makes on the client's links.
    // Gives a test's clients the same cuts and delays as its peers. Off, since it harms real
    // requests. Turn it on only in a test run. The gain is not measured. See journal/decisions/network/links.md.
    pub faults: Option<Arc<Faults>>,
}

impl Options {
    /// The defaults.
    pub fn new(credentials: ClientCredentials, seeds: Vec<SocketAddr>) -> Options {
        Options {
            credentials,
            seeds,
            site: None,
            max_links: Limits::default().links,
            keep_links: None,
            cache_bytes: 64 << 20,
            connect_timeout: Duration::from_secs(10),
            views: Arc::new(Unshared),
            faults: None,
        }
    }
}

/// What a role's method gave.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reply {
    /// The generation that ran the method.
    pub generation: Generation,
    /// The JSON result, or the role's error.
    pub result: Result<Bytes, RoleError>,
}

/// A connection to a fabric. Clones share one task, which ends when the last is dropped.
#[derive(Clone)]
pub struct Client {
    handle: Handle<State>,
    connecting: watch::Receiver<Connecting>,
    read: fn(Hash) -> Operation,
    recency: Arc<Mutex<recency::Recency>>,
    questions: Arc<Semaphore>,
}

impl Client {
    /// Starts the client as a task of the current tokio runtime, and waits for its first view.
    pub async fn connect(options: Options) -> Result<Client> {
        let (seeds, timeout) = (options.seeds.clone(), options.connect_timeout);
        ensure!(!seeds.is_empty(), "give the address of at least one peer");
        let mut client = Client::start(options)?;
        let is_settled = |connecting: &Connecting| {
            connecting.view.is_some()
                || seeds.iter().all(|seed| connecting.rejections.contains_key(seed))
        };
        let mut arrived = 0;
        while tokio::time::timeout(timeout, client.connecting.wait_for(is_settled)).await.is_err() {
            // A large view on a slow line may take any time, as long as it moves.
            match client.handle.visit(|state| state.links.arriving()).await {
                Some(bytes) if bytes > arrived => arrived = bytes,
                _ => break,
            }
        }
        let Connecting { view, rejections } = client.connecting.borrow().clone();
        match rejections.first_key_value() {
            _ if view.is_some() => Ok(client),
            Some((seed, cause)) => bail!("can't use the peer at {seed}: {cause}"),
            None => match client.find_unfounded(&seeds).await {
                Some((seed, cause)) => bail!("can't use the peer at {seed}: {cause}"),
                None => {
                    bail!("no peer answered within {timeout:?}; the first seed is {}", seeds[0])
                }
            },
        }
    }

    /// A seed that answers but has no view to give, with its word on that.
    async fn find_unfounded(&self, seeds: &[SocketAddr]) -> Option<(SocketAddr, String)> {
        #[derive(serde::Deserialize)]
        struct Status {
            view: u64,
            not_ready_because: String,
        }
        let ask = |&address: &SocketAddr| {
            let asked = self.execute(Operation::InspectAt { address, topic: Topic::Status });
            Box::pin(async move {
                let Ok(Done::Report(json)) = asked.await else { return Err(()) };
                let status = serde_json::from_slice::<Status>(&json).ok().filter(|it| it.view == 0);
                Ok((address, status.ok_or(())?.not_ready_because))
            })
        };
        Some(futures_util::future::select_ok(seeds.iter().map(ask)).await.ok()?.0)
    }

    /// Starts the client without waiting. Operations wait for a view, within their time.
    pub fn start(options: Options) -> Result<Client> {
        let (handle, connecting) = event_loop::spawn(options)?;
        Ok(Client {
            handle,
            connecting,
            read: Operation::Get,
            recency: Arc::default(),
            questions: Arc::new(Semaphore::new(recency::QUESTIONS)),
        })
    }

    /// Replaces the seeds. A client asks them when no peer of its view answers, so it needs new
    /// ones only if all of those have changed their addresses.
    pub async fn set_seeds(&self, seeds: Vec<SocketAddr>) {
        self.handle.visit(|state| state.handle(selvedge_router::ClientInput::Seeds(seeds))).await;
    }

    /// Starts `operation` at once, and gives its outcome when awaited. It is retried as needed.
    pub fn execute(&self, operation: Operation) -> impl Future<Output = Outcome> + use<> {
        self.handle.execute(operation)
    }

    /// Starts `operation`, and calls `done` once with its outcome. `done` must not block.
    pub fn submit_with(&self, operation: Operation, done: impl FnOnce(Outcome) + Send + 'static) {
        self.handle.submit_with(operation, done);
    }

    /// A clone that reads chunks and files from their holders, past every cache. Only such a read
    /// shows that they are stored.
    pub fn uncached(&self) -> Client {
        Client { read: Operation::GetHeld, ..self.clone() }
    }

    /// Reads a chunk. `None` means that it is certainly absent.
    pub async fn get(&self, hash: Hash) -> Result<Option<Bytes>, Failure> {
        self.execute((self.read)(hash)).await?.into_chunk()
    }

    /// Stores a chunk for good, on a quorum of its holders.
    pub async fn put(&self, bytes: Bytes) -> Result<Hash, Failure> {
        self.execute(Operation::Put { bytes, fence: None }).await?.into_hash()
    }

    /// Runs a method once. Calls with the same `key` count as one, so such a call is never
    /// [`Failure::Refused`]: an earlier one may have run.
    pub async fn call(
        &self,
        invocation: Invocation,
        key: Option<SmolStr>,
    ) -> Result<Reply, Failure> {
        let has_key = key.is_some();
        match self.execute(Operation::Call { invocation, key }).await {
            Err(Failure::Refused { cause, .. }) if has_key => Err(Failure::Unknown(format!(
                "an earlier call with this key may have run, and this one was refused: {cause}"
            ))),
            done => done.and_then(Reply::of),
        }
    }

    /// Runs a read-only method, linearizably.
    pub async fn query(&self, invocation: Invocation) -> Result<Reply, Failure> {
        self.execute(Operation::Query(invocation)).await.and_then(Reply::of)
    }

    /// Makes a typed call, such as `Counter::at("a").add(1)`.
    pub async fn invoke<T: DeserializeOwned>(&self, call: Call<T>) -> Result<T, CallError> {
        Call::decode_outcome(self.execute(call.into_operation()?).await)
    }

    /// Suspends, resumes or deletes a role. It needs the admin token.
    pub async fn control(&self, role: RoleId, control: Control) -> Result<(), CallError> {
        Call::decode_outcome(self.execute(control.operation(role)).await)
    }

    /// A role's value, and the first `limit` of its maps' entries, timers, calls and effects, as
    /// JSON. It needs the admin token.
    pub async fn show(&self, role: RoleId, limit: u32) -> Result<Json, CallError> {
        let (method, args) = (Control::Show.method().into(), format!(r#"{{"limit":{limit}}}"#));
        let query = Operation::Query(Invocation { role, method, args: args.into() });
        Call::decode_outcome(self.execute(query).await)
    }

    /// A role's kept failures, and its state and recent turns unless that has over `most_bytes`.
    /// It needs the admin token, and any one of the role's holders.
    pub async fn capture(&self, role: RoleId, most_bytes: u64) -> Result<Capture, Failure> {
        let view = match self.view() {
            Some(view) => view,
            None => self.current_view().await?,
        };
        let holders = selvedge_capture::holders_of(&view, &role);
        selvedge_capture::fetch(role, &holders, most_bytes, |it| self.execute(it)).await
    }

    /// The roles that have state, in order of address. It asks every peer that is up, and is
    /// refused while some slot waits for one that is not.
    pub async fn roles(&self, selection: Selection) -> Result<Vec<Listed>, Failure> {
        let view = self.current_view().await?;
        listing::list(view.informants()?, selection, |operation| self.execute(operation)).await
    }

    /// The newest view that the client has. It is `Some` after [`Client::connect`]. It may be of
    /// any age, so decide from [`Client::current_view`].
    pub fn view(&self) -> Option<Arc<View>> {
        self.connecting.borrow().view.clone()
    }

    /// A view that has every order which was acknowledged before this call. It needs a majority.
    pub async fn current_view(&self) -> Result<Arc<View>, Failure> {
        let begun = SystemTime::now();
        self.execute(Operation::ConfirmView).await?;
        self.recency.lock().unwrap().confirm(begun);
        Ok(self.view().expect("a view has been confirmed"))
    }

    /// The links' counters.
    pub async fn traffic(&self) -> Traffic {
        self.handle.visit(|state| state.links.traffic()).await.unwrap_or_default()
    }

    /// Replaces the faults that a test run makes on the client's links.
    pub async fn set_faults(&self, faults: Arc<Faults>) {
        self.handle.visit(|state| state.links.set_faults(faults)).await;
    }
}

impl Reply {
    fn of(done: Done) -> Result<Reply, Failure> {
        done.into_reply().map(|(generation, result)| Reply { generation, result })
    }
}
