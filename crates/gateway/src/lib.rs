//! The HTTP gateway that every Selvedge peer serves. `openapi.json` describes it.

mod auth;
mod error;
mod metrics;
mod public;
mod reply;
mod routes;
mod server;
mod upload;

pub use server::{Server, https};

use metrics::Metrics;
use selvedge_live::{PeerHandle, TokenDigests};
use selvedge_role::Registry;
use std::sync::Arc;
use tokio::sync::Semaphore;
use upload::Uploads;

/// Each download of a file holds a few of its parts in memory.
const MOST_DOWNLOADS: usize = 128;

/// What requests are served from.
pub struct Gateway {
    peer: PeerHandle,
    tokens: TokenDigests,
    registry: Registry,
    uploads: Uploads,
    downloads: Arc<Semaphore>,
    metrics: Metrics,
    has_public_reads: bool,
    /// Anonymous downloads have their own limit, so they can't crowd out those with a token.
    public_downloads: Arc<Semaphore>,
}

impl Gateway {
    /// A gateway to `peer`. `registry` says which methods are read-only.
    pub fn new(peer: PeerHandle, tokens: TokenDigests, registry: Registry) -> Gateway {
        Gateway {
            peer,
            tokens,
            registry,
            uploads: Uploads::default(),
            downloads: Arc::new(Semaphore::new(MOST_DOWNLOADS)),
            metrics: Metrics::default(),
            has_public_reads: false,
            public_downloads: Arc::new(Semaphore::new(MOST_DOWNLOADS)),
        }
    }

    /// Sets whether anyone may read chunks and files without a token.
    pub fn with_public_reads(self, has_public_reads: bool) -> Gateway {
        Gateway { has_public_reads, ..self }
    }
}
