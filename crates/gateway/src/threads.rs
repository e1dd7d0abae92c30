//! Moves the connections that read datasets to threads of their own.
//!
//! Such a read seldom needs the peer. All other requests do, and are cheapest on the peer's thread.

use crate::Gateway;
use crate::connections::{Connection, lock};
use futures_util::future::BoxFuture;
use std::io;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Mutex};
use std::task::Poll;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// More would only wait for the peer's thread, and for the budgets' locks.
const MOST_THREADS: usize = 16;

static CORES: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));

const AT_PEER: u8 = 0;
const ASKED: u8 = 1;
const JUST_MOVED: u8 = 2;
const MOVED: u8 = 3;

/// Where a connection is served. Only its own task uses this.
#[derive(Default)]
pub struct Seat(AtomicU8);

impl Seat {
    pub fn ask_to_move(&self) {
        self.change(AT_PEER, ASKED);
    }

    /// Says so once.
    pub fn has_just_moved(&self) -> bool {
        self.change(JUST_MOVED, MOVED)
    }

    fn change(&self, from: u8, to: u8) -> bool {
        let is_due = self.0.load(Relaxed) == from;
        if is_due {
            self.0.store(to, Relaxed);
        }
        is_due
    }
}

/// Each thread begins once all others have a connection, and ends with the gateway.
#[derive(Default)]
pub struct Threads(Mutex<Vec<Arc<Thread>>>);

/// Each of its connections holds it.
struct Thread {
    runtime: Handle,
    _end: oneshot::Sender<()>,
}

impl Thread {
    fn start() -> io::Result<Thread> {
        let (span, (_end, ended)) = (tracing::Span::current(), oneshot::channel());
        let (sender, started) = std::sync::mpsc::channel();
        std::thread::Builder::new().name("datasets".into()).spawn(move || {
            let runtime = Builder::new_current_thread().enable_all().build();
            let _ =
                sender.send(runtime.as_ref().map(|it| it.handle().clone()).map_err(|it| it.kind()));
            span.in_scope(|| runtime.map(|it| it.block_on(ended)))
        })?;
        Ok(Thread { runtime: started.recv().map_err(io::Error::other)??, _end })
    }
}

impl Threads {
    /// The one with the fewest connections, unless the peer's own is all that can be had.
    fn least_busy(&self) -> Option<Arc<Thread>> {
        let mut all = lock(&self.0);
        let is_wanted = *CORES > 1
            && all.len() < MOST_THREADS.min(*CORES)
            && all.iter().all(|it| Arc::strong_count(it) > 1);
        if is_wanted && let Ok(thread) = Thread::start() {
            all.push(Arc::new(thread));
        }
        all.iter().min_by_key(|it| Arc::strong_count(it)).cloned()
    }
}

/// Serves a connection to its end, here until it has asked to move.
pub async fn run(gateway: Arc<Gateway>, on: Arc<Connection>, mut served: BoxFuture<'static, ()>) {
    let has_ended = std::future::poll_fn(|cx| match served.as_mut().poll(cx) {
        Poll::Pending if !on.seat.change(ASKED, JUST_MOVED) => Poll::Pending,
        polled => Poll::Ready(polled.is_ready()),
    });
    if has_ended.await {
        return;
    }
    let Some(thread) = gateway.threads.least_busy() else {
        on.seat.has_just_moved();
        return served.await;
    };
    thread.runtime.clone().spawn(async move {
        let _counted = thread;
        served.await;
    });
}
