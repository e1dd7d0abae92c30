//! Changes a dataset only from the revision that the request names, or while its stamp is young.

use super::datasets::{self, Peer};
use super::given::{Given, SEND_AGAIN, undated};
use crate::Gateway;
use crate::auth::Granted;
use crate::connections::{Connection, lock};
use crate::error::Error;
use crate::witnesses::Witnesses;
use selvedge_dataset::{Basis, Datasets, Fabric, OUTDATED, Result};
use selvedge_types::operation::{Failure, Operation, Outcome, RoleError};
use selvedge_types::{Duration, Hash};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Instant;

/// An operation that fails after so long has not met a moment's overload.
const SILENCE: Duration = Duration::from_secs(9);

/// The fabric, for one request.
#[derive(Clone)]
pub struct OnBehalf {
    peer: Peer,
    given: Given,
    witnesses: Arc<Witnesses>,
    is_confirmed: Arc<AtomicBool>,
    is_closing: Arc<AtomicBool>,
    /// Whether the fabric has been silent while the gateway closes. The other peers may have stopped.
    has_given_up: Arc<AtomicBool>,
    /// The revision that the request names.
    named: Option<u64>,
    /// The last that was the newest while its sender waited.
    newest: Arc<Mutex<Option<u64>>>,
    /// Whether the change replaces the whole tree, so that any other since that revision outdates it.
    pub is_whole: bool,
    /// Set for a request that may take longer than a sender's usual wait.
    pub upload: Option<Arc<Connection>>,
}

/// Refuses a change that has neither.
pub async fn of(
    gateway: &Gateway,
    granted: &Granted,
    given: Given,
    named: Option<u64>,
) -> Result<Datasets<OnBehalf>, Error> {
    if named.is_none() && !given.is_stamped() {
        return Err(undated(&format!(
            "give ?revision=N, which GET /v1/datasets/NAME tells and a long upload needs, or {SEND_AGAIN}"
        )));
    }
    for_draft(gateway, granted, given).await.map(|it| Datasets(OnBehalf { named, ..it.0 }))
}

/// A draft changes no dataset.
pub async fn for_draft(
    gateway: &Gateway,
    granted: &Granted,
    given: Given,
) -> Result<Datasets<OnBehalf>, Error> {
    let peer = datasets::of(gateway, granted).await?.0;
    Ok(Datasets(OnBehalf {
        peer,
        given,
        witnesses: gateway.witnesses.clone(),
        is_confirmed: Arc::default(),
        is_closing: gateway.is_closing.clone(),
        has_given_up: Arc::default(),
        named: None,
        newest: Arc::default(),
        is_whole: false,
        upload: None,
    }))
}

impl Fabric for OnBehalf {
    async fn execute(&self, operation: Operation) -> Outcome {
        if self.has_given_up.load(Relaxed) {
            let cause = "the peer is stopping, and the fabric no longer answers".into();
            return Err(Failure::Refused { cause, retry_after: Duration::ZERO });
        }
        let storer = self
            .upload
            .as_ref()
            .filter(|_| matches!(operation, Operation::Put { .. } | Operation::PutPinned { .. }));
        let is_basis = matches!(&operation, Operation::Query(it) if it.method == "basis");
        let (began, outcome) = (Instant::now(), self.peer.execute(operation));
        let outcome = match storer {
            Some(on) => on.storing(outcome).await,
            None => outcome.await,
        };
        if outcome.is_err() && began.elapsed() >= SILENCE && self.is_closing.load(Relaxed) {
            self.has_given_up.store(true, Relaxed);
        }
        if is_basis && outcome.is_ok() {
            // The catalog counts the time from its basis on, and this peer that before.
            let Self { given, peer, witnesses, is_confirmed, .. } = self;
            Box::pin(given.confirm_often(&peer.handle, witnesses, is_confirmed.load(Relaxed)))
                .await?;
            is_confirmed.store(true, Relaxed);
        }
        outcome
    }

    fn sleep(&self, span: Duration) -> impl Future<Output = ()> + Send {
        self.peer.sleep(span)
    }

    fn waits_for_line(&self) -> bool {
        self.peer.waits_for_line()
    }

    fn lists_takedown(&self, hash: &Hash) -> Option<bool> {
        self.peer.lists_takedown(hash)
    }

    fn consent(&self, basis @ Basis { revision, .. }: Basis) -> Result<Basis> {
        let mut newest = lock(&self.newest);
        let given = self.upload.as_ref().map_or(self.given, |on| self.given.while_open(on));
        given.check()?;
        // With a stamp, others' edits are no sign that its sender has gone on.
        let is_strict = self.named.is_some() && (self.is_whole || !given.is_stamped());
        let edited_since = basis.edited_since.filter(|_| !is_strict);
        let has_only_edits =
            |named: &u64| edited_since.is_some_and(|it| (it..=revision).contains(named));
        match (self.named.filter(|it| !has_only_edits(it)), newest.replace(revision)) {
            // The catalog gets one try, since it may know the change for a repeat.
            (Some(named), Some(before)) if before != named => {
                Err(RoleError::Rejected(OUTDATED.into()).into())
            }
            (named, _) => Ok(Basis {
                revision: named.unwrap_or(revision),
                age_ms: given.age().as_millis() as u64,
                edited_since,
                ..basis
            }),
        }
    }
}
