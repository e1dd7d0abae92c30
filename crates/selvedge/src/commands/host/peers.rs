//! A host's processes: starting them, and starting again those that die.

use super::programs::digest_of;
use super::warn;
use crate::commands::peer::hatch::{Hatch, Why};
use crate::commands::peer::{REMOVED, signals};
use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use selvedge_types::{Backoff, Hash};
use serde_json::{Value, json};
use std::ffi::OsString;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};
use std::time::{Duration, Instant};

/// The wait before a restart doubles from a second to about a minute.
const REST: Backoff = Backoff::new(Duration::from_secs(1), 6);
/// A process that has lived so long is no part of a series of failures.
const STEADY: Duration = Duration::from_secs(60);
/// A new program that has not answered by then can't start.
const START_WITHIN: Duration = Duration::from_secs(120);
/// A process that is being replaced has its transfers cut off, and is then killed.
const HURRYING: [(Duration, Signal); 2] =
    [(Duration::from_secs(300), Signal::TERM), (Duration::from_secs(400), Signal::KILL)];
/// Clients that have waited so long for a new process are better refused.
const LISTENERS_KEPT: Duration = Duration::from_secs(10);
/// The exit code for bad options.
const BAD_OPTIONS: i32 = 2;

/// One peer, through all its processes.
pub struct Peer {
    pub name: String,
    pub arguments: Vec<OsString>,
    /// Its entry in `host.json`, but for what changes with its process.
    listing: Value,
    child: Option<Child>,
    /// When its process began, or when the next is due.
    at: Instant,
    /// How many processes in a row have died young, and whether all that it has had had bad options.
    failures: u32,
    has_never_run: bool,
    /// The program that has been shipped for it, in place of this one.
    pub program: Option<PathBuf>,
    /// What that file was when it was signed.
    digest: Option<Hash>,
    /// Whether a process of its program has answered.
    pub is_proven: bool,
    /// When its process was told to make way for another program, and how often it has been hurried.
    replaced: Option<(Instant, usize)>,
    /// This end of its process's standard input.
    hatch: Option<Hatch>,
    /// The listeners that its last process has left for the next, and when they came.
    listeners: Option<(Instant, Vec<OwnedFd>)>,
}

impl Peer {
    pub fn new(name: String, arguments: Vec<OsString>, listing: Value) -> Peer {
        let (at, program, replaced) = (Instant::now(), None, None);
        Peer {
            name,
            arguments,
            listing,
            child: None,
            at,
            failures: 0,
            has_never_run: true,
            program,
            digest: None,
            is_proven: true,
            replaced,
            hatch: None,
            listeners: None,
        }
    }

    fn signal(&self, signal: Signal) {
        self.child.iter().for_each(|child| _ = kill_process(Pid::from_child(child), signal));
    }

    pub fn process(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    /// Its process, unless that is being replaced.
    pub fn staying(&self) -> Option<u32> {
        self.process().filter(|_| self.replaced.is_none())
    }

    pub fn is_replaced(&self) -> bool {
        self.replaced.is_some()
    }

    fn make_way(&mut self, why: Why) {
        if self.staying().is_some() {
            self.hatch.iter().for_each(|it| it.tell(why));
            self.signal(if self.is_proven { Signal::TERM } else { Signal::KILL });
            self.replaced = Some((Instant::now(), 0));
        }
    }

    fn keep_listeners(&mut self) {
        let is_taken = self.is_proven && self.staying().is_some();
        self.listeners.take_if(|it| is_taken || it.0.elapsed() > LISTENERS_KEPT);
        if let Some(listeners) = self.hatch.as_ref().and_then(Hatch::take) {
            self.listeners = Some((Instant::now(), listeners));
        }
    }

    fn hurry(&mut self) {
        let Some((since, times)) = self.replaced else { return };
        if let Some((_, signal)) = HURRYING.get(times).filter(|it| since.elapsed() > it.0) {
            self.signal(*signal);
            self.replaced = Some((since, times + 1));
        }
    }

    fn start(&mut self, own: &Path) -> Result<()> {
        let named = self.program.as_deref().unwrap_or(own);
        let mut command = Command::new(self.program.as_deref().unwrap_or(running_program(own)));
        command.arg0(named).args(&self.arguments).envs(selvedge_live::PEER_ENVIRONMENT);
        let (hatch, input) = Hatch::pair()?;
        self.hatch.insert(hatch).put(self.listeners.as_ref().map_or(&[], |it| &it.1));
        // A peer inherits the mask, so a signal that is passed on waits until the peer listens for it.
        signals().thread_block()?;
        let child = command.stdin(input).spawn();
        signals().thread_unblock()?;
        let child = child.with_context(|| format!("can't start the peer {}", self.name))?;
        let words = [named.as_os_str()].into_iter().chain(command.get_args());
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
    restarts: bool,
    is_stopping: bool,
    /// The program that is on trial, and how it has first failed.
    pub trial: Option<PathBuf>,
    pub failure: Option<String>,
    /// Whether that program has yet to reach the fabric from this host.
    pub is_unproven: bool,
    /// The peers whose failures say nothing of it.
    pub idle: Vec<String>,
    /// A program that has been found missing or altered.
    pub lost: Option<PathBuf>,
    /// Whether none has failed and stayed down.
    pub is_well: bool,
}

impl Peers {
    pub fn new(all: Vec<Peer>, folder: &Path, restarts: bool) -> Result<Peers> {
        let (own, listing) = (std::env::current_exe()?, folder.join("host.json"));
        Ok(Peers {
            all,
            own,
            listing,
            restarts,
            is_stopping: false,
            trial: None,
            failure: None,
            is_unproven: false,
            idle: Vec::new(),
            lost: None,
            is_well: true,
        })
    }

    pub fn signal(&self, signal: Signal) {
        self.all.iter().for_each(|peer| peer.signal(signal));
    }

    pub fn stop(&mut self) {
        (self.restarts, self.is_stopping) = (false, true);
        // One that is being replaced has had its signal, and a second would cut its transfers off.
        for peer in &mut self.all {
            peer.listeners = None;
            if peer.replaced.take().is_none() {
                peer.signal(Signal::TERM);
            }
        }
    }

    /// Has all peers take no more HTTP requests, and go on serving each other.
    pub fn close_gateways(&mut self) {
        let all = self.all.iter_mut().filter(|_| !self.is_stopping);
        all.for_each(|it| it.make_way(Why::Switching));
    }

    /// They would find nobody to hand their roles to, and their boot records vouch for their folders.
    pub fn kill_those_making_way(&mut self) {
        self.all.iter().filter(|it| it.replaced.is_some()).for_each(|it| it.signal(Signal::KILL));
    }

    /// Has the chosen peers run `program`. Each stops in order, unless it has never answered.
    pub fn replace(
        &mut self,
        program: Option<&Path>,
        digest: Option<Hash>,
        is_chosen: impl Fn(&str) -> bool,
    ) {
        let differs = |it: &&mut Peer| it.program.as_deref() != program && !self.is_stopping;
        for peer in self.all.iter_mut().filter(differs).filter(|it| is_chosen(&it.name)) {
            if peer.child.is_none() {
                peer.at = Instant::now();
            }
            peer.make_way(Why::Replaced);
            (peer.program, peer.digest, peer.is_proven) = (program.map(Into::into), digest, false);
            (peer.failures, peer.has_never_run) = (0, false);
        }
    }

    /// Notes the processes that have ended, and starts those that are due. Says when the next is.
    pub fn tend(&mut self) -> Option<Instant> {
        let mut has_changed = false;
        for mut peer in std::mem::take(&mut self.all) {
            let ended = peer.child.as_mut().and_then(|it| it.try_wait().ok()?);
            has_changed |= ended.is_some() && self.restarts;
            peer.hurry();
            peer.keep_listeners();
            if ended.is_none_or(|status| self.on_end(&mut peer, status)) {
                self.all.push(peer);
            }
        }
        // A host whose options no peer takes has been given a wrong command.
        let is_hopeless = |it: &Peer| it.failures > 0 && it.has_never_run && it.child.is_none();
        let gives_up = !self.restarts || self.all.iter().all(is_hopeless);
        let is_dead = |it: &mut Peer| {
            it.child.is_none()
                && (self.is_stopping || gives_up && it.failures > 0 && self.failure.is_none())
        };
        self.is_well &= self.all.extract_if(.., is_dead).filter(|it| it.failures > 0).count() == 0;
        for peer in &mut self.all {
            let mut failure = None;
            let is_due = peer.child.is_none() && peer.at <= Instant::now();
            let is_lost = |it: &PathBuf| is_due && digest_of(it).ok() != peer.digest;
            if let Some(lost) = peer.program.clone().filter(is_lost) {
                warn(format!("{} is missing or altered", lost.display()));
                self.lost = Some(lost);
                peer.rest_after(None);
            } else if is_due {
                has_changed = true;
                failure = peer.start(&self.own).err().map(|error| format!("{error:#}"));
                if let Some(why) = &failure {
                    warn(why.clone());
                    peer.rest_after(None);
                }
            } else if !peer.is_proven && peer.replaced.is_none() && peer.at.elapsed() > START_WITHIN
            {
                failure =
                    Some(format!("the peer {} has not started in {START_WITHIN:?}", peer.name));
            }
            if self.trial.is_some() && peer.program == self.trial && !self.idle.contains(&peer.name)
            {
                self.failure = self.failure.take().or(failure);
            }
        }
        if has_changed {
            self.list();
        }
        self.all.iter().filter(|it| it.child.is_none()).map(|it| it.at).min()
    }

    /// Says whether the peer is to have another process.
    fn on_end(&mut self, peer: &mut Peer, status: ExitStatus) -> bool {
        let ended = format!("the peer {} ended with {status}", peer.name);
        let is_on_trial = self.trial.is_some()
            && peer.program == self.trial
            && !self.is_stopping
            && !self.idle.contains(&peer.name);
        let is_believed = !is_on_trial || !self.is_unproven || peer.replaced.is_some();
        peer.child = None;
        if status.code() == Some(REMOVED.into()) && is_believed {
            warn(ended);
            return false;
        } else if peer.replaced.take().is_some() {
            peer.at = Instant::now();
            return true;
        } else if status.success() && (peer.is_proven || !is_on_trial) {
            return false;
        }
        let rest = peer.rest_after(Some(status));
        // People and the kernel kill good builds too, but not again and again.
        if is_on_trial && (status.signal() != Some(Signal::KILL.as_raw()) || peer.failures > 2) {
            self.failure.get_or_insert_with(|| ended.clone());
        }
        warn(if self.restarts { format!("{ended}, and starts again in {rest:?}") } else { ended });
        true
    }

    fn list(&self) {
        let running = self.all.iter().filter(|it| it.child.is_some()).map(|it| &it.listing);
        let text = format!("{:#}\n", json!({ "peers": Vec::from_iter(running) }));
        let new = self.listing.with_extension("new");
        if let Err(error) =
            std::fs::write(&new, text).and_then(|()| std::fs::rename(&new, &self.listing))
        {
            // Scripts signal the processes that it lists, so an old one must not stay.
            let _ = [&new, &self.listing].map(std::fs::remove_file);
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
