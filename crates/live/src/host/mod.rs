//! One peer's core joined to its links, disk and clocks.

mod logbook;
mod resources;
mod round;
mod switch;

use crate::backup_record::BackupRecord;
use crate::boot_record::BootRecord;
use crate::disk::Disk;
use crate::folder::DataFolder;
use crate::restored::{Mark, last_restore};
use crate::watchdog;
use anyhow::{Context, Result, ensure};
use logbook::Logbook;
use round::EventLoop;
use selvedge_links::{
    Clock, Credentials, Handle, Limits, Links, Mailbox, ProbeLinks, ProcessKeyring, Traffic, drive,
    random,
};
use selvedge_peer::{Config, Foothold, Identity, Input, Peer, SoleRights, Tuning};
use selvedge_role::Registry;
use selvedge_types::net::SocketAddr;
use selvedge_types::{Now, Outputs, Probe, SmolStr};
use selvedge_view::{Applicant, Unshared, View};
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};
use tokio::sync::watch;
use tokio::task::JoinHandle;

const _: () = assert!(selvedge_links::KNOWN_RULES == selvedge_view::RULES);

/// Refuses a size that leaves too little beside a peer's reserve.
pub fn check_size(bytes: u64) -> Result<()> {
    ensure!(bytes >= 64 << 20, "a peer's size is at least 64MiB, not {bytes} bytes");
    Ok(())
}

/// How to run a peer.
#[derive(Clone)]
pub struct Settings {
    /// Who it is.
    pub credentials: Credentials,
    /// Its data folder.
    pub dir: PathBuf,
    /// The peers that may fail together with it.
    pub site: SmolStr,
    /// Where it listens for links.
    pub listen: SocketAddr,
    /// Where others reach it.
    pub advertise: SocketAddr,
    /// See [`Identity::foothold`].
    pub foothold: Foothold,
    /// Whom to ask if its folder has no view.
    pub seeds: Vec<SocketAddr>,
    /// Its share of the slots, relative to others.
    pub weight: u16,
    /// The most bytes that its data folder may take. It sets the share, in place of the weight.
    pub size: Option<u64>,
    /// The most of its disk that it gives to its site's cache, if not the default.
    pub cache_bytes: Option<u64>,
    /// The memory that it may use. Its copies of roles get two fifths, and its gateway's chunks a sixteenth.
    pub memory_bytes: u64,
    /// How long a method may run before it is set aside and the process starts again. Give it only
    /// to a peer that has the process to itself, and runs on the calling thread.
    pub method_limit: Option<Duration>,
    /// Its roles and outside resources.
    pub registry: Registry,
    /// The bounds on its links.
    pub limits: Limits,
    /// The limit on the repair that crosses its site's line, for all the site's peers.
    pub site_repair_bytes_per_s: Option<u64>,
    /// The most that it sends, in bits a second.
    pub max_upload: Option<u64>,
    /// A file to append [`Record`](crate::Record)s to.
    pub record: Option<PathBuf>,
    /// The file of [`Faults`](crate::Faults) to make. A production peer has none.
    pub fault_switch: Option<PathBuf>,
    /// Whether the disk is made as slow as a spinning one.
    pub spinning_disk: bool,
}

/// Submits operations to a running peer, and visits its [`Host`].
pub type PeerHandle = Handle<Host>;

/// A peer that has started.
pub struct Running {
    /// The way in.
    pub handle: PeerHandle,
    /// Ends with the peer: well after an orderly stop or leave, and otherwise with the cause.
    pub task: JoinHandle<Result<()>>,
}

/// A running peer, as a visitor sees it.
pub struct Host {
    peer: Peer,
    out: Outputs,
    /// Whether the core has had an input since it was last flushed.
    unflushed: bool,
    /// Whether it was told to leave, so that its removal is an orderly end.
    is_leaving: bool,
    is_parting: watch::Sender<bool>,
    views: watch::Sender<Option<Arc<View>>>,
    clock: Clock,
    links: Links,
    keyring: Arc<ProcessKeyring>,
    probes: ProbeLinks,
    disk: Disk,
    boot_record: BootRecord,
    restored: Option<Mark>,
    backup_record: BackupRecord,
    logbook: Logbook,
    listen: SocketAddr,
    address: SocketAddr,
    fault_switch: Option<PathBuf>,
}

/// Starts a peer as a task of the current tokio runtime.
pub fn start(settings: Settings) -> Result<Running> {
    #[cfg(target_env = "gnu")]
    crate::memory::bound_heaps();
    let watched = settings.method_limit.map(|limit| watchdog::start(&settings, limit));
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    let registry = watched.unwrap_or(Ok(settings.registry))?.with_stopwatch(|| START.elapsed());
    let registry = registry.with_build(crate::build::build());
    let Settings { credentials, site, advertise: address, weight, .. } = settings;
    let (fabric, name, kinds) = (credentials.fabric, credentials.name.clone(), registry.kinds());
    ensure!(
        !address.ip().is_unspecified() && address.port() != 0,
        "others can't reach a peer at {address}: give the address to advertise"
    );
    Applicant { name: name.clone(), site: site.clone(), address, weight, kinds: kinds.clone() }
        .check()
        .map_err(anyhow::Error::msg)?;
    settings.size.map(check_size).transpose()?;
    let folder = DataFolder::open(&settings.dir, fabric, &name)?;
    let listener = selvedge_links::listen(settings.listen)?;
    let links = Links::of_peer(&credentials, site.clone(), address, listener, settings.limits)?;
    let keyring = Arc::new(ProcessKeyring::draw(&credentials)?);
    let restored = Mark::find(folder.path())?;
    let (mark, backup) = last_restore(folder.path())?;
    let backup_record = BackupRecord::erase(folder.path());
    // A restored folder begins another history, and so makes no other folder an old copy.
    let peer =
        if mark == 0 { format!("{fabric}/{name}") } else { format!("{fabric}/{name}/{mark}") };
    let peer = selvedge_types::Hash::of(peer.as_bytes());
    let (boot_record, recorded) = BootRecord::open(folder.path(), peer);
    let mut disk = Disk::start(folder).context("can't start the disk threads")?;
    if settings.spinning_disk {
        disk.spin();
    }
    let logbook = Logbook::open(settings.record.as_deref())?;
    let mut tuning = Tuning::default();
    tuning.data_plane.cache_bytes = settings.cache_bytes.unwrap_or(tuning.data_plane.cache_bytes);
    tuning.membership.view.parting = Duration::from_secs(2);
    tuning.max_upload = settings.max_upload.map(selvedge_view::Speed::of_bits);
    tuning.data_plane.size = settings.size;
    tuning.chunks.site_repair_bytes_per_s = settings.site_repair_bytes_per_s;
    tuning.data_plane.total_memory_bytes = settings.memory_bytes;
    tuning.data_plane.memory_bytes = settings.memory_bytes / 5 * 2;
    tuning.router.cache_bytes = (settings.memory_bytes / 16).min(256 << 20);
    let Credentials { may_act_alone, first_joiner, tokens, terms, .. } = credentials;
    let sole = SoleRights { may_act_alone, first_joiner };
    let config = Config {
        identity: Identity {
            fabric,
            name,
            site,
            region: terms.region,
            address,
            foothold: settings.foothold,
            weight,
            kinds,
            versions: registry.versions(),
            seeds: settings.seeds,
            sole,
        },
        registry: registry.clone(),
        views: Arc::new(Unshared),
        tuning,
        probe: Probe::default(),
        seed: random(),
        boot_record: recorded,
    };
    let (clock, mut out) = (Clock::default(), Outputs::default());
    let mut peer = Peer::boot(clock.now(), config, &mut out)
        .with_build(crate::build::build())
        .with_keyring(keyring.clone());
    peer.note_old_tokens(tokens.has_old());
    let fault_switch = settings.fault_switch;
    let mut host = Host {
        peer,
        out,
        unflushed: true,
        is_leaving: false,
        is_parting: watch::Sender::new(false),
        views: watch::Sender::new(None),
        clock,
        links,
        keyring,
        probes: ProbeLinks::default(),
        disk,
        boot_record,
        restored,
        backup_record,
        logbook,
        listen: settings.listen,
        address,
        fault_switch,
    };
    if let Some(stage) = host.restored.as_ref().and_then(Mark::stage) {
        host.handle(Input::Restored { stage, mark, backup });
    }
    host.read_faults()?;
    for runaway in settings.method_limit.map(|_| watchdog::inherited()).unwrap_or_default() {
        host.handle(Input::Runaway(runaway));
    }
    let (handle, mailbox) = Mailbox::new();
    let mut event_loop = Box::new(EventLoop::new(host, mailbox, handle.clone(), registry));
    Ok(Running { handle, task: tokio::spawn(drive(move |cx| event_loop.round(cx))?) })
}

impl Host {
    /// The core.
    pub fn peer(&self) -> &Peer {
        &self.peer
    }

    /// The time, as the core sees it.
    pub fn now(&self) -> Now {
        self.clock.now()
    }

    /// The links' counters.
    pub fn traffic(&self) -> Traffic {
        self.links.traffic()
    }

    /// See [`Peer::note_slow`]. The request `began` then.
    pub fn note_slow(
        &mut self,
        patron: selvedge_types::op_id::Patron,
        began: Instant,
        request: selvedge_peer::SlowRequest,
    ) -> Option<String> {
        // The core dates an operation by the start of its round, which may be before the request's.
        let took = began.elapsed() + selvedge_peer::SLOW / 5;
        self.peer.note_slow(self.clock.now(), patron, took, request)
    }

    /// See [`Links::take_enquiries`].
    pub fn take_enquiries(&mut self, knocks: tokio::sync::mpsc::Sender<crate::Knock>) {
        self.links.take_enquiries(knocks);
    }

    /// See [`Links::enquirer`].
    pub fn enquirer(&self) -> crate::Enquirer {
        self.links.enquirer()
    }

    /// Listens for links on `address` from now on, if it can.
    pub fn listen_on(&mut self, address: SocketAddr) -> Result<()> {
        if self.listen != address {
            self.links.set_listener(selvedge_links::listen(address)?)?;
            self.listen = address;
        }
        Ok(())
    }

    /// Has others reach this peer at `address` from now on.
    pub fn set_address(&mut self, address: SocketAddr) {
        if std::mem::replace(&mut self.address, address) != address {
            self.links.set_address(address);
            self.handle(Input::Moved(address));
        }
    }

    /// Replaces its [`Settings::foothold`].
    pub fn set_foothold(&mut self, foothold: Foothold) {
        self.handle(Input::Foothold(foothold.into()));
    }

    /// Replaces the seeds.
    pub fn set_seeds(&mut self, seeds: Vec<SocketAddr>) {
        self.handle(Input::Seeds(seeds));
    }

    /// Takes the credentials with which a fabric of one peer grows.
    pub fn renew(&mut self, credentials: Credentials) -> Result<()> {
        self.links.renew(&credentials)?;
        self.keyring.renew(&credentials);
        self.peer.note_old_tokens(credentials.tokens.has_old());
        if let Some(name) = credentials.first_joiner.clone() {
            self.handle(Input::FirstJoiner(name));
        }
        watchdog::on_renewal(credentials);
        Ok(())
    }

    /// Begins an orderly stop.
    pub fn stop(&mut self) {
        self.handle(Input::Stop);
    }

    /// Begins to leave the fabric for good, unless that would cost every slot a copy.
    pub fn leave(&mut self) {
        self.is_leaving = true;
        self.handle(Input::Leave);
    }

    /// See [`Peer::book_upload`].
    pub fn book_upload(&mut self, bytes: u32) -> Duration {
        self.peer.book_upload(self.clock.now().time, bytes)
    }

    /// Follows [`Peer::is_parting`].
    pub fn parting(&self) -> watch::Receiver<bool> {
        self.is_parting.subscribe()
    }

    /// Follows its view, which is there before any outcome that rests on it.
    pub fn views(&self) -> watch::Receiver<Option<Arc<View>>> {
        self.views.send_replace(self.peer.view().cloned());
        self.views.subscribe()
    }

    /// Puts its removal off for a moment. See [`Input::StillServing`].
    pub fn still_serving(&mut self) {
        self.handle(Input::StillServing);
    }

    fn handle(&mut self, input: Input) {
        self.handle_at(self.clock.now(), input);
    }

    fn handle_at(&mut self, now: Now, input: Input) {
        self.unflushed = true;
        self.peer.handle(now, input, &mut self.out);
    }
}

/// The error with which a peer ends if the fabric has removed it.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Removed(String);

/// The error with which a peer ends if a new process is to follow at once.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct StartsOver(String);
