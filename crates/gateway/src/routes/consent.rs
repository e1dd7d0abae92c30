//! Changes a dataset only from a revision that the request's sender has given, or has waited through.

use super::datasets::{self, Peer};
use super::given::Given;
use crate::Gateway;
use crate::connections::lock;
use crate::error::Error;
use selvedge_dataset::{Datasets, Fabric, OUTDATED, Result};
use selvedge_types::operation::{Operation, Outcome, RoleError};
use selvedge_types::{Duration, Hash};
use std::sync::{Arc, Mutex};

/// The fabric, for one request.
#[derive(Clone)]
pub struct OnBehalf {
    peer: Peer,
    consent: Arc<Mutex<Consent>>,
}

struct Consent {
    /// The revision that the request names.
    named: Option<u64>,
    /// The last that was the newest.
    newest: Option<u64>,
    given: Given,
    /// Whether the request is one that may take longer than a sender's usual wait.
    is_upload: bool,
}

pub async fn of(
    gateway: &Gateway,
    given: Given,
    named: Option<u64>,
) -> Result<Datasets<OnBehalf>, Error> {
    let consent = Arc::new(Mutex::new(Consent { named, newest: None, given, is_upload: false }));
    Ok(Datasets(OnBehalf { peer: datasets::of(gateway).await?.0, consent }))
}

impl OnBehalf {
    /// More of the request's body has come, so its sender still waits.
    pub fn on_upload(&self) {
        let mut consent = lock(&self.consent);
        (consent.given, consent.is_upload) = (Given::now(), true);
    }
}

impl Fabric for OnBehalf {
    fn execute(&self, operation: Operation) -> impl Future<Output = Outcome> + Send {
        self.peer.execute(operation)
    }

    fn sleep(&self, span: Duration) -> impl Future<Output = ()> + Send {
        self.peer.sleep(span)
    }

    fn lists_takedown(&self, hash: &Hash) -> Option<bool> {
        self.peer.lists_takedown(hash)
    }

    fn consent(&self, newest: u64) -> Result<u64> {
        let mut consent = lock(&self.consent);
        let before = consent.newest.replace(newest);
        if !consent.is_upload || consent.named.is_none() && before != Some(newest) {
            consent.given.check()?;
        }
        match consent.named {
            // The catalog gets one try, since it may know the change for a repeat.
            Some(named) if before.is_some_and(|before| before != named) => {
                Err(RoleError::Rejected(OUTDATED.into()).into())
            }
            named => Ok(named.unwrap_or(newest)),
        }
    }
}
