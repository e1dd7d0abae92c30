//! Notices a method that loops or overflows its stack, reports it, and starts the process again.
//!
//! Methods run on the event loop, and one can't be stopped there without leaving locks held and
//! memory half changed. So it costs this process. The report reaches the role's other holders before
//! they can take the role over, and the next owner sets the method aside.
//!
//! A crashed method may have the heap locked, so from a crash on, the watchdog's thread allocates nothing.

mod crash;
mod last_words;
mod meter;
mod restart;
mod sandbox;

pub use last_words::on_renewal;
pub use restart::{carry_over, inherited};

use crate::Settings;
use anyhow::{Context, Result, ensure};
use last_words::Courier;
use meter::Meter;
use restart::Restart;
use selvedge_peer::Peer;
use selvedge_role::{Guard, Registry};
use selvedge_types::operation::{NotedInput, Runaway};
use selvedge_types::{RoleId, SmolStr};
use selvedge_view::View;
use std::fmt::Write;
use std::mem::{replace, take};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;

/// How often it looks for a method that is running, and how often at one that it has found.
const GLANCE: Duration = Duration::from_millis(500);
const STARE: Duration = Duration::from_millis(50);
/// After so many glances with no method run, it sleeps until the next begins.
const GLANCES_TO_SLEEP: u32 = 10;
/// How often the other holders are told of a method that is starved, and may yet run away.
const WARN_EVERY: Duration = Duration::from_secs(2);
/// A thread that stands still has a lock that the event loop needs, if that makes no round for so long.
const DEADLOCK: Duration = Duration::from_secs(15);
const CAUSE_BYTES: usize = 1024;

struct Watched {
    /// How many methods have begun.
    runs: u64,
    /// How many rounds the event loop has made.
    rounds: u64,
    running: Option<(RoleId, SmolStr)>,
    /// What the event loop has last given to role code. It never grows.
    input: Vec<u8>,
    view: Option<Arc<View>>,
    /// The id of the last report that the peer knows of, and them all for the next process.
    known: (Option<u64>, String),
    /// The watchdog, while it sleeps.
    sleeper: Option<std::thread::Thread>,
}

impl Watched {
    fn wake(&mut self) {
        self.sleeper.take().inspect(|sleeper| sleeper.unpark());
    }
}

/// Nothing that could wait for the heap is done under this lock.
static WATCHED: Mutex<Watched> = Mutex::new(Watched {
    runs: 0,
    rounds: 0,
    running: None,
    input: Vec::new(),
    view: None,
    known: (None, String::new()),
    sleeper: None,
});
static INNER: OnceLock<Guard> = OnceLock::new();

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Watches the methods that this thread runs through the registry that it gives.
pub fn start(settings: &Settings, limit: Duration) -> Result<Registry> {
    ensure!(INNER.set(settings.registry.guard()).is_ok(), "a process has only one watchdog");
    let spawn = || {
        let mut watchdog = Watchdog {
            meter: Meter::of_this_thread()?,
            limit,
            place: place_of_runaway(&settings.credentials.name, &crate::build()),
            cause: String::with_capacity(CAUSE_BYTES),
            copy: String::with_capacity(CAUSE_BYTES),
            input: Vec::with_capacity(NotedInput::MOST_BYTES),
            courier: Courier::start(settings.clone())?,
            restart: Restart::prepare()?,
        };
        anyhow::Ok(
            std::thread::Builder::new().name("watchdog".into()).spawn(move || watchdog.watch())?,
        )
    };
    crash::catch(spawn().context("can't start the watchdog")?.thread().clone())?;
    let room = Vec::with_capacity(NotedInput::MOST_BYTES);
    lock(&WATCHED).input = room;
    Ok(settings.registry.clone().with_guard(guard).with_sandbox(sandbox::run).with_witness(witness))
}

fn witness(given: &[u8]) {
    let input = &mut lock(&WATCHED).input;
    input.clear();
    if given.len() <= NotedInput::MOST_BYTES {
        input.extend_from_slice(given);
    }
}

/// How the cause of a report ends.
pub fn place_of_runaway(peer: &str, build: &str) -> String {
    format!("on {peer}, in the build {build}")
}

/// Starts the process again in place, which closes all its handles. The next one logs the `cause`.
pub fn start_again(cause: &str) -> Result<std::convert::Infallible> {
    Restart::prepare()?.run(cause, &lock(&WATCHED).known.1)
}

/// Tells it whom to report to.
pub fn on_view(view: Option<Arc<View>>) {
    if INNER.get().is_some() {
        let _old = replace(&mut lock(&WATCHED).view, view);
    }
}

/// Tells it that the event loop goes on, and which reports the next process needs.
pub fn on_round(peer: &Peer) {
    if INNER.get().is_none() {
        return;
    }
    let (last, mut watched) = (peer.runaways().next_back().map(|it| it.id), lock(&WATCHED));
    watched.rounds += 1;
    if watched.known.0 != last {
        drop(watched);
        let known = (last, restart::lines_of(peer.runaways()));
        let _old = replace(&mut lock(&WATCHED).known, known);
    }
}

fn guard(role: &RoleId, method: &str, code: &mut dyn FnMut()) -> Result<(), String> {
    let inner = INNER.get().expect("the guard is set before it is handed out");
    if crash::is_in_sandbox() {
        return inner(role, method, code);
    }
    let running = Some((role.clone(), method.into()));
    {
        let mut watched = lock(&WATCHED);
        (watched.runs, watched.running) = (watched.runs + 1, running);
        watched.wake();
    }
    let result = crash::within(crash::Place::EventLoop, || inner(role, method, code));
    let _ended = lock(&WATCHED).running.take();
    result
}

struct Watchdog {
    meter: Meter,
    limit: Duration,
    place: String,
    /// Room for a report's cause, and for the courier's copy of it.
    cause: String,
    copy: String,
    /// Room for the courier's copy of the input.
    input: Vec<u8>,
    courier: Arc<Courier>,
    restart: Restart,
}

impl Watchdog {
    fn watch(&mut self) -> ! {
        let (mut last_run, mut spent, mut watched_for) = (None, Duration::ZERO, Duration::ZERO);
        let (mut runs, mut quiet, mut warn_at) = (0, 0, self.limit);
        let (mut rounds, mut stuck_for, mut is_sleeping) = (0, Duration::ZERO, false);
        loop {
            let interval = if last_run.is_some() { STARE } else { GLANCE };
            if is_sleeping {
                std::thread::park()
            } else {
                std::thread::park_timeout(interval)
            }
            let crash = crash::seen();
            let mut watched = lock(&WATCHED);
            let has_sandboxes = sandbox::hold_runaways(self.limit);
            let is_quiet = replace(&mut runs, watched.runs) == runs && !has_sandboxes;
            quiet = if is_quiet && watched.running.is_none() { quiet + 1 } else { 0 };
            is_sleeping = quiet >= GLANCES_TO_SLEEP;
            watched.sleeper = is_sleeping.then(std::thread::current);
            let is_stuck = replace(&mut rounds, watched.rounds) == rounds && crash::held() > 0;
            let is_running = watched.running.is_some();
            drop(watched);

            stuck_for = if is_stuck && !is_running { stuck_for + interval } else { Duration::ZERO };
            if crash::is_heap_locked()
                || crash::held() >= sandbox::MOST_LEFT
                || stuck_for > DEADLOCK
            {
                self.start_again(None);
            }
            if !is_running {
                last_run = None;
                continue;
            }
            let more = self.meter.read(STARE);
            (spent, watched_for, warn_at) = match last_run.replace(runs) == Some(runs) {
                true => (spent + more, watched_for + STARE, warn_at),
                false => (Duration::ZERO, Duration::ZERO, self.limit.min(WARN_EVERY)),
            };
            if crash.is_some() || spent > self.limit {
                self.convict(runs, crash);
            } else if watched_for > warn_at {
                // The role is about to move on, and its next owner would run the method too.
                warn_at = watched_for + WARN_EVERY;
                self.report(runs, 0, String::new());
            }
        }
    }

    /// Starts the process again because of the method numbered `run`, unless that has just ended.
    fn convict(&mut self, run: u64, crash: Option<&str>) {
        let Watchdog { cause, place, limit, .. } = self;
        cause.clear();
        let _ = match crash {
            Some(crash) => write!(cause, "it {crash} {place}"),
            None => write!(cause, "it ran for over {limit:?} {place}"),
        };
        self.copy.clone_from(&self.cause);
        let (id, copy) = (selvedge_links::random() | 1, take(&mut self.copy));
        if let Some((role, method, input)) = self.report(run, id, copy) {
            let cause = take(&mut self.cause);
            self.start_again(Some(&Runaway { id, role, method, cause, input }));
        }
    }

    /// Tells the other holders of the method numbered `run`, and names it, if it is still running.
    /// Unless this is a warning, it also gives the method's input.
    fn report(
        &mut self,
        run: u64,
        id: u64,
        cause: String,
    ) -> Option<(RoleId, SmolStr, NotedInput)> {
        let mut watched = lock(&WATCHED);
        let (role, method) = watched.running.clone().filter(|_| watched.runs == run)?;
        let [own, input] = match id {
            0 => Default::default(),
            _ => {
                self.input.extend_from_slice(&watched.input);
                [take(&mut watched.input), take(&mut self.input)].map(NotedInput)
            }
        };
        let (view, named) = (watched.view.clone(), (role.clone(), method.clone(), own));
        drop(watched);
        if let Some(view) = view {
            self.courier.send(view, Runaway { id, role, method, cause, input });
        }
        Some(named)
    }

    fn start_again(&mut self, last: Option<&Runaway>) -> ! {
        self.restart.run(last, &lock(&WATCHED).known.1)
    }
}
