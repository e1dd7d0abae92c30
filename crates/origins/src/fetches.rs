//! Runs the fetches of mirrors that fetch on a miss. They go on between their role's polls.

use crate::walk::{Open, Walk};
use crate::{Origins, requests::Requests};
use selvedge_dataset::Cuts;
use selvedge_mirror::{Errand, Fault, Note, Order, Report, Terms};
use selvedge_role::Resource;
use selvedge_types::operation::OutsideEffect;
use selvedge_types::{Bytes, Duration, Generation, RoleId};
use std::collections::BTreeMap;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock};
use std::time::Instant;
use tokio::runtime::{Builder, Handle};
use tokio::task::AbortHandle;

/// How long a poll waits for a fetch to begin or end. A new miss waits behind it.
const POLL: Duration = Duration::from_millis(50);

/// The resource [`selvedge_mirror::FETCHES`] of one peer.
pub struct Fetches {
    origins: Origins,
    board: Arc<Board>,
    /// A thread of their own, so that TLS and hashing don't hold up the peer's loop.
    started: OnceLock<Result<(Handle, Requests), Fault>>,
}

type Key = (RoleId, Generation, u64);

#[derive(Default)]
struct Board {
    running: Mutex<BTreeMap<Key, Running>>,
    news: Condvar,
}

struct Running {
    report: Report,
    polled: Instant,
    task: Option<AbortHandle>,
}

impl Drop for Running {
    fn drop(&mut self) {
        self.task.iter().for_each(AbortHandle::abort);
    }
}

impl Board {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<Key, Running>> {
        self.running.lock().expect("nothing panics with it")
    }
}

struct Line(Arc<Board>, Key);

impl Note for Line {
    fn note(&self, change: impl FnOnce(&mut Report)) {
        if let Some(it) = self.0.lock().get_mut(&self.1) {
            change(&mut it.report);
        }
        self.0.news.notify_all();
    }
}

impl Fetches {
    /// They share the limits of `origins` on each host.
    pub fn new(origins: Origins) -> Fetches {
        Fetches { origins, board: Arc::default(), started: OnceLock::new() }
    }

    fn start(&self) -> Result<&(Handle, Requests), Fault> {
        let start = || {
            let fault = |it: std::io::Error| Fault::new(it.to_string());
            let runtime = Builder::new_current_thread().enable_all().build().map_err(fault)?;
            let (handle, board) = (runtime.handle().clone(), self.board.clone());
            let tidy = async move {
                loop {
                    tokio::time::sleep(crate::ABANDONED / 4).await;
                    board.lock().retain(|_, it| it.polled.elapsed() < crate::ABANDONED);
                }
            };
            let thread = std::thread::Builder::new().name("fetches".into());
            thread.spawn(move || runtime.block_on(tidy)).map_err(fault)?;
            Ok((handle, self.origins.requests()?))
        };
        self.started.get_or_init(start).as_ref().map_err(Fault::clone)
    }

    fn begin(&self, key: Key, terms: Terms, order: Order) -> Result<AbortHandle, Fault> {
        let (runtime, requests) = self.start()?;
        let (server, origins) =
            (crate::Any::of(&terms.source, requests.clone())?, self.origins.clone());
        let line = Line(self.board.clone(), key);
        let fetch = async move {
            match origins.datasets().await {
                Ok(datasets) => {
                    let origin = Walk(server, &Open::default());
                    order.run(&terms, &datasets, &origin, Cuts::STANDARD, &line).await;
                }
                Err(fault) => line.note(|it| *it = Report::failed(fault)),
            }
        };
        Ok(runtime.spawn(fetch).abort_handle())
    }

    fn poll(&self, effect: &OutsideEffect, terms: &Terms, orders: &[Order]) -> Vec<Report> {
        let key = |it: &Order| (effect.fence.role.clone(), effect.fence.generation, it.id);
        let mut running = self.board.lock();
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
        let waited = self.board.news.wait_timeout_while(running, POLL, is_calm);
        let (running, _) = waited.expect("nothing panics with it");
        orders.iter().filter_map(|it| Some(running.get(&key(it))?.report.beyond(it))).collect()
    }
}

/// What a deposed owner fetches or lays, nothing will name. So it needs no fence.
impl Resource for Fetches {
    fn apply(&self, effect: &OutsideEffect) -> Result<Bytes, String> {
        let answer = match serde_json::from_slice(&effect.payload).map_err(|it| it.to_string())? {
            Errand::Poll(terms, orders) => serde_json::to_vec(&self.poll(effect, &terms, &orders)),
            Errand::Lay(changes) => serde_json::to_vec(&self.start().and_then(|(runtime, _)| {
                runtime.block_on(async {
                    changes.lay(&self.origins.datasets().await?, Cuts::STANDARD).await
                })
            })),
        };
        Ok(answer.expect("it is plain data").into())
    }
}
