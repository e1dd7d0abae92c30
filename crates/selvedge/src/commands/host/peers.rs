//! A host's processes: starting them, and starting again those that die.

use super::warn;
use crate::commands::peer::{REMOVED, signals};
use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use selvedge_types::Backoff;
use serde_json::{Value, json};
use std::ffi::OsString;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

/// The wait before a restart doubles from a second to about a minute.
const REST: Backoff = Backoff::new(Duration::from_secs(1), 6);
/// A process that has lived so long is no part of a series of failures.
const STEADY: Duration = Duration::from_secs(60);
/// The exit code for bad options.
const BAD_OPTIONS: i32 = 2;

/// One peer, through all its processes.
pub struct Peer {
    pub name: String,
    arguments: Vec<OsString>,
    /// Its entry in `host.json`, but for what changes with its process.
    listing: Value,
    child: Option<Child>,
    /// When its process began, or when the next is due.
    at: Instant,
    /// How many processes in a row have died young, and whether all that it has had had bad options.
    failures: u32,
    has_never_run: bool,
}

impl Peer {
    pub fn new(name: String, arguments: Vec<OsString>, listing: Value) -> Peer {
        let at = Instant::now();
        Peer { name, arguments, listing, child: None, at, failures: 0, has_never_run: true }
    }

    fn signal(&self, signal: Signal) {
        self.child.iter().for_each(|child| _ = kill_process(Pid::from_child(child), signal));
    }

    fn start(&mut self, own: &Path) -> Result<()> {
        let mut command = Command::new(running_program(own));
        command.arg0(own).args(&self.arguments).envs(selvedge_live::PEER_ENVIRONMENT);
        // A peer inherits the mask, so a signal that is passed on waits until the peer listens for it.
        signals().thread_block()?;
        let child = command.stdin(Stdio::null()).spawn();
        signals().thread_unblock()?;
        let child = child.with_context(|| format!("can't start the peer {}", self.name))?;
        let words = [own.as_os_str()].into_iter().chain(command.get_args());
        self.listing["command"] = json!(Vec::from_iter(words.map(|it| it.to_string_lossy())));
        self.listing["pid"] = child.id().into();
        (self.child, self.at) = (Some(child), Instant::now());
        Ok(())
    }

    fn rest_after(&mut self, status: Option<ExitStatus>) -> Duration {
        self.has_never_run &= status.and_then(|it| it.code()) == Some(BAD_OPTIONS);
        self.failures = if self.at.elapsed() > STEADY { 0 } else { self.failures };
        let rest = REST.wait(self.failures);
        (self.at, self.failures) = (Instant::now() + rest, self.failures.saturating_add(1));
        rest
    }
}

/// The file may have been replaced by a build that is not meant to run yet.
fn running_program(own: &Path) -> &Path {
    let identity = |path: &Path| path.metadata().map(|it| (it.dev(), it.ino())).ok();
    let running = Path::new("/proc/self/exe");
    if identity(own) == identity(running) { own } else { running }
}

/// The peers that run, or will again. They are stopped whenever this command ends.
pub struct Peers {
    pub all: Vec<Peer>,
    own: PathBuf,
    listing: PathBuf,
    pub restarts: bool,
    /// Whether none has failed and stayed down.
    pub is_well: bool,
}

impl Peers {
    pub fn new(all: Vec<Peer>, folder: &Path, restarts: bool) -> Result<Peers> {
        let (own, listing) = (std::env::current_exe()?, folder.join("host.json"));
        Ok(Peers { all, own, listing, restarts, is_well: true })
    }

    pub fn signal(&self, signal: Signal) {
        self.all.iter().for_each(|peer| peer.signal(signal));
    }

    pub fn stop(&mut self) {
        self.restarts = false;
        self.signal(Signal::TERM);
    }

    /// Notes the processes that have ended, and starts those that are due. Says when the next is.
    pub fn tend(&mut self) -> Option<Instant> {
        let mut has_changed = false;
        self.all.retain_mut(|peer| {
            let Some(status) = peer.child.as_mut().and_then(|it| it.try_wait().ok()?) else {
                return true;
            };
            let name = peer.name.clone();
            (peer.child, has_changed) = (None, self.restarts);
            if status.success() {
                return false;
            }
            let (is_removed, rest) =
                (status.code() == Some(REMOVED.into()), peer.rest_after(Some(status)));
            warn(match self.restarts && !is_removed {
                true => {
                    format!("the peer {name} ended with {status}, and starts again in {rest:?}")
                }
                false => format!("the peer {name} ended with {status}"),
            });
            !is_removed
        });
        // A host whose options no peer takes has been given a wrong command.
        let gives_up = !self.restarts
            || self.all.iter().all(|it| it.failures > 0 && it.has_never_run && it.child.is_none());
        let is_dead = |it: &mut Peer| gives_up && it.child.is_none() && it.failures > 0;
        self.is_well &= self.all.extract_if(.., is_dead).count() == 0;
        for peer in self.all.iter_mut().filter(|it| it.child.is_none() && it.at <= Instant::now()) {
            has_changed = true;
            if let Err(error) = peer.start(&self.own) {
                warn(format!("{error:#}"));
                peer.rest_after(None);
            }
        }
        if has_changed {
            self.list();
        }
        self.all.iter().filter(|it| it.child.is_none()).map(|it| it.at).min()
    }

    fn list(&self) {
        let running = self.all.iter().filter(|it| it.child.is_some()).map(|it| &it.listing);
        let text = format!("{:#}\n", json!({ "peers": Vec::from_iter(running) }));
        if let Err(error) = std::fs::write(&self.listing, text) {
            // Scripts signal the processes that it lists, so an old or partial one must not stay.
            let _ = std::fs::remove_file(&self.listing);
            let path = self.listing.display();
            warn(format!("can't write {path}, and the peers run without it: {error}"));
        }
    }
}

impl Drop for Peers {
    fn drop(&mut self) {
        self.signal(Signal::TERM);
    }
}
