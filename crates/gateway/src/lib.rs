//! The HTTP gateway that every Selvedge peer serves. `openapi.json` describes it.

mod archive;
mod auth;
mod caching;
mod capped;
mod catalogs;
mod certificate;
mod connections;
mod error;
mod metrics;
mod moment;
mod origins;
mod parting;
mod patron;
mod problems;
mod public;
mod questions;
mod reply;
mod rounds;
mod routes;
mod salt;
mod server;
mod sharing;
mod threads;
mod timing;
mod transfers;
mod upload;
mod witnesses;

pub use certificate::https;
pub use connections::Budgets;
pub use origins::Origin;
pub use server::Server;

use connections::Connections;
use metrics::Metrics;
use selvedge_live::{PeerHandle, TokenDigests};
use selvedge_role::Registry;
use selvedge_view::View;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use tokio::sync::{OnceCell, watch};

/// What requests are served from.
pub struct Gateway {
    peer: PeerHandle,
    keyring: auth::Keyring,
    origins: Vec<Origin>,
    registry: Registry,
    connections: Arc<Connections>,
    cap: Option<capped::Cap>,
    metrics: Metrics,
    noted: timing::Noted,
    problems: problems::Problems,
    turnstile: patron::Turnstile,
    proxies: Vec<IpAddr>,
    sharing: sharing::Sharing,
    catalogs: Arc<catalogs::Catalogs>,
    witnesses: Arc<witnesses::Witnesses>,
    salts: Arc<salt::Salts>,
    questions: Arc<questions::Questions>,
    views: OnceCell<watch::Receiver<Option<Arc<View>>>>,
    threads: threads::Threads,
    lengths: routes::datasets::whole::Lengths,
    transfers: transfers::Transfers,
    has_public_reads: bool,
    takes_s3_keys: bool,
    is_parting: AtomicBool,
    is_closing: Arc<AtomicBool>,
}

impl Gateway {
    /// A gateway to `peer`, which runs on the current tokio runtime. `registry` says which methods are read-only.
    pub fn new(peer: PeerHandle, tokens: TokenDigests, registry: Registry) -> Gateway {
        Gateway {
            catalogs: Arc::new(catalogs::Catalogs::new(peer.clone(), false)),
            witnesses: Arc::default(),
            salts: Arc::new(salt::Salts::new(peer.clone())),
            questions: Arc::new(questions::Questions::new(peer.clone())),
            views: OnceCell::new(),
            threads: threads::Threads::default(),
            keyring: auth::Keyring { peer: peer.clone(), tokens: watch::channel(tokens).1 },
            origins: Vec::new(),
            peer,
            registry,
            connections: Arc::new(Connections::new(Budgets::default())),
            cap: None,
            metrics: Metrics::default(),
            noted: Default::default(),
            problems: Default::default(),
            lengths: Default::default(),
            turnstile: Default::default(),
            proxies: Vec::new(),
            sharing: sharing::Sharing::default(),
            transfers: Default::default(),
            has_public_reads: false,
            takes_s3_keys: false,
            is_parting: AtomicBool::new(false),
            is_closing: Arc::default(),
        }
    }

    /// Has it accept whichever tokens were last sent.
    pub fn following(self, tokens: watch::Receiver<TokenDigests>) -> Gateway {
        Gateway { keyring: auth::Keyring { tokens, ..self.keyring }, ..self }
    }

    /// Sets whether anyone may read chunks and files without a token.
    pub fn with_public_reads(self, has_public_reads: bool) -> Gateway {
        Gateway { has_public_reads, ..self }
    }

    /// Sets whether it goes on serving public versions while it is cut off from most peers.
    pub fn serving_through_cuts(self, is_on: bool) -> Gateway {
        Gateway { catalogs: Arc::new(catalogs::Catalogs::new(self.peer.clone(), is_on)), ..self }
    }

    /// Sets whether S3 serves private datasets, which needs a connection that nobody else can read.
    pub fn with_s3_keys(self, takes_s3_keys: bool) -> Gateway {
        Gateway { takes_s3_keys, ..self }
    }

    /// Has it believe the `X-Forwarded-For` of these addresses.
    pub fn behind(self, proxies: Vec<IpAddr>) -> Gateway {
        Gateway { proxies, ..self }
    }

    /// Has its answers wait for the peer's cap, which is so many bits a second.
    pub fn with_max_upload(self, bits_per_s: Option<u64>) -> Gateway {
        Gateway { cap: bits_per_s.map(|it| capped::Cap::new(self.peer.clone(), it)), ..self }
    }

    /// Changes what its clients may take.
    #[must_use]
    pub fn with_budgets(self, budgets: Budgets) -> Gateway {
        Gateway { connections: Arc::new(Connections::new(budgets)), ..self }
    }
}
