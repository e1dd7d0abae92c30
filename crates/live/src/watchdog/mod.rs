//! Notices a method that loops or overflows its stack, reports it, and starts the process again.
//!
//! Methods run on the event loop, and one can't be stopped there without leaving locks held and
//! memory half changed. So it costs this process. The report reaches the role's other holders before
//! they can take the role over, and the next owner sets the method aside.

mod crash;
mod last_words;
mod meter;
mod sandbox;

use crate::Settings;
use anyhow::{Context, Result, ensure};
use meter::Meter;
use selvedge_role::{Guard, Registry};
use selvedge_types::operation::Runaway;
use selvedge_types::{RoleId, SmolStr};
use selvedge_view::View;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, mpsc};
use std::time::Duration;

/// Carries the report to the next process, which has it even if no other peer could be told.
const VARIABLE: &str = "SELVEDGE_PEER_RUNAWAY";
/// How often it looks for a method that is running, and how often at one that it has found.
const GLANCE: Duration = Duration::from_millis(500);
const STARE: Duration = Duration::from_millis(50);
/// After so many glances with no method run, it sleeps until the next begins.
const GLANCES_TO_SLEEP: u32 = 10;
/// A method that has held the event loop for the whole limit need only be to blame for one part in this many.
const STARVED_SHARE: u32 = 5;
/// How long the other holders are given to confirm the report.
const LAST_WORDS: Duration = Duration::from_millis(1500);

#[derive(Default)]
struct Watched {
    /// How many methods have begun.
    runs: u64,
    running: Option<(RoleId, SmolStr)>,
    view: Option<Arc<View>>,
    /// The watchdog, while it sleeps.
    sleeper: Option<std::thread::Thread>,
}

static WATCHED: Mutex<Watched> =
    Mutex::new(Watched { runs: 0, running: None, view: None, sleeper: None });
static INNER: OnceLock<Guard> = OnceLock::new();

fn watched() -> MutexGuard<'static, Watched> {
    WATCHED.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Watches the methods that this thread runs through the registry that it gives.
pub fn start(settings: &Settings, limit: Duration) -> Result<Registry> {
    ensure!(INNER.set(settings.registry.guard()).is_ok(), "a process has only one watchdog");
    let (own, meter, span) = (settings.clone(), Meter::of_this_thread(), tracing::Span::current());
    let thread = std::thread::Builder::new().name("watchdog".into()).spawn(move || {
        let _named = span.entered();
        let runaway = watch(meter, limit, &own.credentials.name);
        restart(own, &runaway)
    });
    crash::catch(thread.context("can't start the watchdog")?.thread().clone())?;
    Ok(settings.registry.clone().with_guard(guard).with_sandbox(sandbox::run))
}

/// Tells it whom to report to.
pub fn on_view(view: Option<Arc<View>>) {
    if INNER.get().is_some() {
        watched().view = view;
    }
}

/// The report that ended the process before this one.
pub fn inherited() -> Option<Runaway> {
    let runaway = serde_json::from_str(&std::env::var(VARIABLE).ok()?).ok()?;
    let Runaway { role, method, cause, .. } = &runaway;
    tracing::error!(
        "this peer has started again because of the method {method:?} of {role}: {cause}"
    );
    Some(runaway)
}

fn guard(role: &RoleId, method: &str, code: &mut dyn FnMut()) -> Result<(), String> {
    let inner = INNER.get().expect("the guard is set before it is handed out");
    if crash::is_in_sandbox() {
        return inner(role, method, code);
    }
    {
        let mut watched = watched();
        (watched.runs, watched.running) = (watched.runs + 1, Some((role.clone(), method.into())));
        watched.sleeper.take().inspect(|sleeper| sleeper.unpark());
    }
    let result = crash::within(crash::Place::EventLoop, || inner(role, method, code));
    watched().running = None;
    result
}

fn watch(mut meter: Meter, limit: Duration, peer: &str) -> Runaway {
    let (mut last_run, mut spent, mut watched_for) = (None, Duration::ZERO, Duration::ZERO);
    let (mut runs, mut quiet) = (0, 0);
    loop {
        match last_run {
            Some(_) => std::thread::park_timeout(STARE),
            None if quiet < GLANCES_TO_SLEEP => std::thread::park_timeout(GLANCE),
            None => std::thread::park(),
        }
        let crash = crash::seen();
        let (run, running) = {
            let mut watched = watched();
            let is_quiet = std::mem::replace(&mut runs, watched.runs) == runs;
            quiet = if is_quiet && watched.running.is_none() { quiet + 1 } else { 0 };
            watched.sleeper = (quiet >= GLANCES_TO_SLEEP).then(std::thread::current);
            (watched.runs, watched.running.clone())
        };
        let Some((role, method)) = running else {
            last_run = None;
            continue;
        };
        let more = meter.read(STARE);
        (spent, watched_for) = match last_run.replace(run) == Some(run) {
            true => (spent + more, watched_for + STARE),
            false => Default::default(),
        };
        // On a crowded machine the role would move on before a loop had used up the whole limit.
        let is_runaway = spent > limit || watched_for > limit && spent > limit / STARVED_SHARE;
        let cause = match crash {
            Some(crash) => format!("it {crash} on {peer}"),
            None if is_runaway => format!("it ran for over {limit:?} on {peer}"),
            None => continue,
        };
        return Runaway { id: selvedge_links::random() | 1, role, method, cause };
    }
}

fn restart(settings: Settings, runaway: &Runaway) {
    let (view, report, (done, is_done)) =
        (watched().view.clone(), runaway.clone(), mpsc::channel());
    // The method may hold any lock, so whatever could wait for one is left to another thread.
    let _ = std::thread::Builder::new().spawn(move || {
        let told = view.map(|view| last_words::send(&settings, &view, report));
        done.send(told)
    });
    let _ = is_done.recv_timeout(LAST_WORDS);
    let mut arguments = std::env::args_os();
    // The file may have been replaced by a build that is not meant to run yet.
    let program = std::env::current_exe().ok().filter(|path| path.exists());
    let error = Command::new(program.unwrap_or_else(|| "/proc/self/exe".into()))
        .arg0(arguments.next().unwrap_or_default())
        .args(arguments)
        .env(VARIABLE, serde_json::to_string(runaway).unwrap_or_default())
        .exec();
    eprintln!("can't start again after {runaway:?}: {error}");
    std::process::exit(1)
}
