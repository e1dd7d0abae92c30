//! Runs the fetches of mirrors that fetch on a miss. They go on between their role's polls.

use crate::Origins;
use crate::budget::Account;
use crate::requests::Watch;
use crate::walk::{Open, Walk};
use selvedge_dataset::Cuts;
use selvedge_mirror::{Errand, Fault, Note, Order, Report, Terms};
use selvedge_role::Resource;
use selvedge_types::operation::OutsideEffect;
use selvedge_types::{Bytes, Duration, Generation, RoleId};
use std::collections::BTreeMap;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Instant;
use tokio::task::AbortHandle;

/// How long a poll waits for a fetch to begin or end. A new miss waits behind it.
const POLL: Duration = Duration::from_millis(50);

/// The resource [`selvedge_mirror::FETCHES`] of one peer.
pub struct Fetches {
    origins: Origins,
}

type Key = (RoleId, Generation, u64);

#[derive(Default)]
pub struct Board {
    running: Mutex<BTreeMap<Key, Running>>,
    news: Condvar,
}

struct Running {
    report: Report,
    polled: Instant,
    task: Option<(AbortHandle, Arc<Watch>)>,
}

impl Drop for Running {
    fn drop(&mut self) {
        self.task.iter().for_each(|it| it.0.abort());
    }
}

impl Running {
    fn report(&self, order: &Order) -> Report {
        let silence = self.task.as_ref().map(|it| it.1.silence());
        self.report.beyond(order).after_silence(silence.unwrap_or_default())
    }
}

impl Board {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<Key, Running>> {
        self.running.lock().expect("nothing panics with it")
    }

    pub fn tidy(&self) {
        self.lock().retain(|_, it| it.polled.elapsed() < crate::ABANDONED);
    }
}

struct Line(Origins, Key, Order);

impl Note for Line {
    fn note(&self, change: impl FnOnce(&mut Report)) {
        let board = &self.0.0.fetches;
        if let Some(it) = board.lock().get_mut(&self.1) {
            let was_urgent = it.report.is_urgent(&self.2);
            change(&mut it.report);
            if it.report.is_urgent(&self.2) != was_urgent || it.report.has_ended() {
                board.news.notify_all();
            }
        }
    }
}

impl Fetches {
    /// They share the limits of `origins` on each host.
    pub fn new(origins: Origins) -> Fetches {
        Fetches { origins }
    }

    fn begin(
        &self,
        key: Key,
        terms: Terms,
        order: Order,
    ) -> Result<(AbortHandle, Arc<Watch>), Fault> {
        let (runtime, origins) = (self.origins.runtime()?, self.origins.clone());
        let (requests, watch) = origins.requests()?.watched(order.is_of_kept_file());
        let server = crate::Any::of(&terms.source, requests)?;
        let line = Line(origins.clone(), key, order);
        let fetch = async move {
            match origins.datasets().await {
                Ok(datasets) => {
                    let origin = Walk(server, &Open::new(Account::new(&origins.0.budget)));
                    line.2.run(&terms, &datasets, &origin, Cuts::STANDARD, &line).await;
                }
                Err(fault) => line.note(|it| *it = Report::failed(fault)),
            }
        };
        Ok((runtime.spawn(fetch).abort_handle(), watch))
    }

    fn poll(&self, effect: &OutsideEffect, terms: &Terms, orders: &[Order]) -> Vec<Report> {
        let key = |it: &Order| (effect.fence.role.clone(), effect.fence.generation, it.id);
        let board = &self.origins.0.fetches;
        let mut running = board.lock();
        running.retain(|it, _| {
            it.0 != effect.fence.role || orders.iter().map(key).any(|key| key == *it)
        });
        for order in orders {
            let begin = || {
                let task = self.begin(key(order), terms.clone(), order.clone());
                let report = task.clone().err().map(Report::failed).unwrap_or_default();
                Running { report, polled: Instant::now(), task: task.ok() }
            };
            running.entry(key(order)).or_insert_with(begin).polled = Instant::now();
        }
        let is_calm = |all: &mut BTreeMap<Key, Running>| {
            !orders
                .iter()
                .any(|order| all.get(&key(order)).is_some_and(|it| it.report.is_urgent(order)))
        };
        let waited = board.news.wait_timeout_while(running, POLL, is_calm);
        let (running, _) = waited.expect("nothing panics with it");
        orders.iter().filter_map(|it| Some(running.get(&key(it))?.report(it))).collect()
    }
}

/// What a deposed owner fetches or lays, nothing will name. So it needs no fence.
impl Resource for Fetches {
    fn apply(&self, effect: &OutsideEffect) -> Result<Bytes, String> {
        let answer = match serde_json::from_slice(&effect.payload).map_err(|it| it.to_string())? {
            Errand::Poll(terms, orders) => serde_json::to_vec(&self.poll(effect, &terms, &orders)),
            Errand::Lay(changes) => {
                serde_json::to_vec(&self.origins.runtime().and_then(|runtime| {
                    runtime.block_on(async {
                        changes.lay(&self.origins.datasets().await?, Cuts::STANDARD).await
                    })
                }))
            }
            Errand::Survey(survey) => {
                serde_json::to_vec(&self.origins.runtime().and_then(|runtime| {
                    runtime.block_on(async { survey.take(&self.origins.datasets().await?).await })
                }))
            }
        };
        Ok(answer.expect("it is plain data").into())
    }
}
