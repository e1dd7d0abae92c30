//! `selvedge peer`: runs one peer.

mod addresses;
pub(super) mod agent;
mod growth;
pub(super) mod hatch;
mod heap;
pub(super) mod news;
mod options;
mod terms;
mod volume;

use crate::Program;
use crate::cli::resolve;
use addresses::Addresses;
use anyhow::{Context, Result, bail, ensure};
use hatch::{Hatch, Why};
use nix::sys::signal::SigSet;
use nix::sys::signal::Signal::{SIGHUP, SIGINT, SIGTERM, SIGUSR1, SIGUSR2};
use options::Options;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use selvedge_gateway::{Budgets, Gateway, Server};
use selvedge_live::{
    Credentials, Host, Limits, PeerHandle, Removed, Replaced, Running, Settings, StartsOver,
    runs_at,
};
use std::cell::Cell;
use std::io::IsTerminal;
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};
use tokio::signal::unix::{SignalKind, signal};
use tracing::level_filters::LevelFilter;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};

/// Signals within this time count as one. Ctrl-C reaches a peer both directly and through `host`.
const ECHO: Duration = Duration::from_secs(1);
/// How long an orderly stop may take after the last request. A disk that hangs must not hold the process.
const STOP: Duration = Duration::from_secs(60);
/// The exit code which tells a service manager that no restart can help.
pub(super) const REMOVED: u8 = 3;
/// Under a lower cap, control traffic could leave too little for anything else.
const LEAST_UPLOAD: selvedge_scenario::Rate = selvedge_scenario::Rate(500_000);
/// A process that has inherited clients has them wait no longer for its admission.
const ADMISSION: Duration = Duration::from_secs(6);
/// At a switch, a peer that its host has not killed by then stops in order.
const SWITCH: Duration = Duration::from_secs(10);
/// How many lines may wait for the log.
const LOG_LINES: usize = 1024;

/// Run one peer.
///
/// SIGTERM or SIGINT stops it in order, once its HTTP requests have ended. A second one cuts those
/// off. SIGUSR2 makes it leave the fabric for good, and SIGHUP makes it read its HTTPS certificate
/// again. It exits with 3 if the fabric has removed it, or revoked its host.
#[derive(clap::Args)]
pub struct Args {
    /// A TOML file with any of the options below. Flags and the environment override it.
    #[arg(long, env = "SELVEDGE_PEER_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    options: Options,
    /// How many peers divide the machine's memory, unless --memory-mib is given. `up` and `host` set it.
    #[arg(long, hide = true, default_value = "1")]
    one_of: std::num::NonZeroU64,
    /// Answers the `host` that has started it, which follows rollouts.
    // Gains that host its way to the fabric. Off, since no other parent asks. `host` turns it on.
    // See journal/decisions/roles/rollouts.md.
    #[arg(long, hide = true)]
    agent: bool,
    /// Reads its options and credentials, and exits.
    // Gains a host proof that a new release can start there. Off, since it runs no peer. `host` turns
    // it on before a switch. See journal/decisions/roles/switching-releases.md.
    #[arg(long, hide = true)]
    rehearse: bool,
    /// Appends views and activations to this file, for a run's checkers.
    // Lets a checker see two owners of one role. Off, since the file grows without end. Turn it on
    // in test runs. The gain is not measured, and has no journal entry.
    #[arg(long, value_name = "FILE", help_heading = "Testing")]
    record: Option<PathBuf>,
    /// Makes the faults in this file, which is read again on SIGUSR1. They destroy data.
    // Gains cuts and delays on one machine, without root. Off, since its faults destroy data. Turn
    // it on only in a fabric made for a test. The gain is not measured. See journal/decisions/network/links.md.
    #[arg(long, value_name = "FILE", help_heading = "Testing")]
    fault_switch: Option<PathBuf>,
    /// Makes the disk as slow as a spinning one: 8 ms a seek, 150 MB/s, and no cache.
    // Gains figures for spinning disks on a machine that has none. Off, since it only slows the
    // peer. Turn it on in a benchmark. See journal/decisions/disks/large-stores.md.
    #[arg(long, help_heading = "Testing")]
    spinning_disk: bool,
}

pub fn run(mut args: Args, program: &Program) -> Result<ExitCode> {
    if let Some(path) = &args.config {
        args.options = args.options.or_file(path)?;
    }
    let _unwritten_lines = start_logging(&args.options)?;
    // Huge pages would multiply the memory of an idle peer, and a machine may run thousands.
    let _an_emulator_refuses = rustix::thread::disable_transparent_huge_pages(true);
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        // Each outside resource has a limit of its own.
        .max_blocking_threads(1 << 16)
        .enable_all()
        .build()?;
    let code = runtime.block_on(serve(args, program));
    runtime.shutdown_background();
    code
}

/// Lines are written by a thread, and dropped once too many wait, since nobody may be reading them.
fn start_logging(options: &Options) -> Result<WorkerGuard> {
    let writer = NonBlockingBuilder::default().buffered_lines_limit(LOG_LINES).thread_name("log");
    let (writer, unwritten) = writer.finish(std::io::stderr());
    let level: LevelFilter =
        options.log.as_deref().unwrap_or("info").parse().context("bad --log")?;
    let logs = tracing_subscriber::fmt()
        .with_max_level(level)
        .with_target(false)
        .log_internal_errors(false)
        .with_writer(writer);
    // A program that has set up its own logging keeps it.
    let _ = match options.log_json {
        Some(true) => logs.json().flatten_event(true).with_span_list(false).try_init(),
        _ => logs.with_ansi(std::io::stderr().is_terminal()).try_init(),
    };
    Ok(unwritten)
}

fn file_handles() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

fn settings(args: &Args, addresses: &Addresses, program: &Program) -> Result<Settings> {
    let options = &args.options;
    let credentials = options.credentials.as_ref().context(
        "a peer does not listen without credentials: give --credentials, from `init` or `issue`",
    )?;
    ensure!(
        options.max_upload.is_none_or(|rate| rate.0 >= LEAST_UPLOAD.0),
        "--max-upload must be at least {LEAST_UPLOAD}, since heartbeats and votes can't wait"
    );
    let limits = Limits::default();
    let credentials = Credentials::load(credentials)?;
    let (size, weight) = terms::share(options, &credentials.terms);
    Ok(Settings {
        dir: options.dir.clone().context("give the data folder with --dir")?,
        site: terms::site(options, &credentials.terms)?,
        credentials,
        listen: addresses.listen,
        advertise: addresses.advertise,
        foothold: addresses.foothold.clone(),
        seeds: addresses.seeds.clone(),
        size,
        weight,
        cache_bytes: options.cache_mib.map(|mib| u64::from(mib) << 20),
        memory_bytes: (options.memory_mib).map_or_else(
            || selvedge_live::available_memory() / args.one_of,
            |mib| u64::from(mib.get()) << 20,
        ),
        method_limit: Some(Duration::from_millis(
            options.method_ms.map_or(2500, |ms| ms.get().into()),
        )),
        registry: program.registry().clone(),
        limits: Limits { links: options.max_links.unwrap_or(limits.links), ..limits }
            .within(file_handles()),
        site_repair_bytes_per_s: options.site_repair_bytes_per_s(),
        max_upload: options.max_upload.map(|rate| rate.0),
        record: args.record.clone(),
        fault_switch: args.fault_switch.clone(),
        spinning_disk: args.spinning_disk,
    })
}

/// A renewal that is only half written must not end HTTPS, so a bad one changes nothing.
fn renew_certificate(server: &Server, options: &Options) {
    let Some((certificate, key)) = options.https_cert.as_ref().zip(options.https_key.as_ref())
    else {
        return tracing::info!("there is no HTTPS certificate to read again");
    };
    match server.renew(certificate, key) {
        Ok(()) => tracing::info!("read the HTTPS certificate again"),
        Err(error) => tracing::error!("keeping the old HTTPS certificate: {error:#}"),
    }
}

/// The signals that a peer heeds.
pub(super) fn signals() -> SigSet {
    SigSet::from_iter([SIGTERM, SIGINT, SIGUSR1, SIGHUP, SIGUSR2])
}

/// A process whose machine has its peer's listed address passes for the heir of the one that was there.
/// Binding the port proves that, unless it listens on another.
async fn ensure_sole_process(settings: &Settings) -> Result<()> {
    const SILENCE: Duration = Duration::from_secs(5);
    let Settings { credentials, listen, advertise, foothold, .. } = settings;
    let is_bound = listen.port() == advertise.port()
        && (listen.ip().is_unspecified() || listen.ip() == advertise.ip());
    ensure!(
        is_bound || !foothold.has_address || !runs_at(credentials, *advertise, SILENCE).await?,
        "{} already runs at {advertise}, which this process would advertise. Stop that one first",
        credentials.name
    );
    Ok(())
}

/// Ends once the peer can pass requests on.
async fn admission(peer: &PeerHandle) {
    let is_in = |host: &mut Host| {
        let status = host.peer().status(host.now());
        status.admitted && status.majority
    };
    while peer.visit(is_in).await == Some(false) {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

async fn serve(args: Args, program: &Program) -> Result<ExitCode> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut read_faults = signal(SignalKind::user_defined1())?;
    let mut reload = signal(SignalKind::hangup())?;
    let mut leave = signal(SignalKind::user_defined2())?;
    selvedge_live::carry_over(SIGTERM)?;
    selvedge_live::carry_over(SIGINT)?;
    let is_leave_unheard = selvedge_live::carry_over(SIGUSR2)?;
    signals().thread_unblock()?;

    let working_folder = std::env::current_dir();
    let addresses = Addresses::of(&args.options)?;
    let (settings, options) = (settings(&args, &addresses, program)?, &args.options);
    let http = resolve(options.http.as_deref().unwrap_or("127.0.0.1:8000"))?;
    let s3 = options.s3.as_deref().map(resolve).transpose()?;
    let tls = match (&options.https_cert, &options.https_key) {
        (Some(certificate), Some(key)) => Some(selvedge_gateway::https(certificate, key)?),
        (None, None) => None,
        _ => bail!("give both --https-cert and --https-key, or neither"),
    };
    ensure!(
        tls.is_some() || http.ip().is_loopback() || options.allow_plain_http == Some(true),
        "plain HTTP on {http} would expose tokens: give --https-cert and --https-key, \
         or --allow-plain-http"
    );
    options.credentials.iter().try_for_each(|file| volume::check(&settings.dir, file))?;
    if args.rehearse {
        return Ok(ExitCode::SUCCESS);
    }
    let Settings { credentials, site, advertise, memory_bytes, seeds, .. } = settings.clone();
    // The peers of one host share a log, so every line names its own. In JSON, `name` is
    // taken by the span's own name.
    let _named = tracing::error_span!("peer", id = %credentials.name).entered();
    ensure_sole_process(&settings).await?;
    let origins =
        selvedge_origins::Origins::new(options.private_origins == Some(true), memory_bytes);
    let registry =
        settings.registry.clone().with_resource(selvedge_mirror::RESOURCE, origins.clone());
    let fetches = selvedge_origins::Fetches::new(origins.clone());
    let registry = registry.with_resource(selvedge_mirror::FETCHES, fetches);
    let Running { handle, mut task } = selvedge_live::start(Settings { registry, ..settings })?;
    origins.attach(handle.clone());
    heap::tend(memory_bytes)?;
    tokio::spawn(addresses.follow(handle.clone(), selvedge_live::Alarm::new()?));
    let (tokens, accepted) = tokio::sync::watch::channel(credentials.tokens.clone());
    if let Some(file) = options.credentials.clone() {
        tokio::spawn(growth::follow(file, credentials.clone(), handle.clone(), tokens));
    }
    let budgets = Budgets::within(file_handles(), memory_bytes);
    let gateway = Gateway::new(handle.clone(), credentials.tokens, program.registry().clone())
        .following(accepted)
        .behind(options.proxies.clone().unwrap_or_default())
        .allowing(options.allow_origin.clone().unwrap_or_default())
        .with_max_upload(options.max_upload.map(|rate| rate.0))
        .with_s3_keys(
            tls.is_some()
                || s3.is_some_and(|it| it.ip().is_loopback())
                || options.allow_plain_http == Some(true),
        )
        .serving_through_cuts(options.serve_through_cuts == Some(true))
        .with_budgets(budgets);
    let gateway = gateway.with_public_reads(args.options.public_reads == Some(true));
    let server = Server::new(gateway, tls);
    let hatch = args.agent.then(Hatch::to_host).transpose()?;
    let inherited = hatch.as_ref().and_then(Hatch::take).unwrap_or_default();
    let listen = |address| hatch::listen(&inherited, address);
    let (listener, s3) = (listen(http)?, s3.map(listen).transpose()?);
    let listeners = [&listener].into_iter().chain(&s3).map(|it| it.as_fd().try_clone_to_owned());
    let listeners = listeners.collect::<Result<Vec<_>, _>>()?;
    let is_heir = !inherited.is_empty();
    drop(inherited);
    if args.agent {
        let (name, release) = (credentials.name.clone(), Default::default());
        agent::serve(news::News { peer: handle.clone(), name, seeds, release }, &server)?;
    }
    tracing::info!(%site, %advertise, %http, "started");

    let mut signalled = async || {
        tokio::select! {
            _ = terminate.recv() => Instant::now(),
            _ = interrupt.recv() => Instant::now(),
        }
    };
    let is_stopping = Cell::new(false);
    let stop = async {
        let open = async {
            if is_heir {
                let _ = tokio::time::timeout(ADMISSION, admission(&handle)).await;
            }
            server.serve_http(listener);
            s3.into_iter().for_each(|it| server.serve_s3(it));
            std::future::pending().await
        };
        let first = tokio::select! {
            first = signalled() => first,
            never = open => never,
        };
        is_stopping.set(true);
        let why = hatch.as_ref().and_then(Hatch::told);
        hatch.iter().filter(|_| why.is_some()).for_each(|it| it.put(&listeners));
        drop(listeners);
        let close = async {
            if why.is_some() {
                server.make_way().await
            } else {
                server.close().await
            }
            if why == Some(Why::Switching) {
                tokio::time::sleep(SWITCH).await;
            }
        };
        tracing::info!("stopping in order, once the HTTP requests have ended");
        tokio::select! {
            () = close => {}
            () = async { while signalled().await < first + ECHO {} } => {
                tracing::warn!("a second signal cuts off the HTTP requests");
            }
        }
        handle.visit(Host::stop).await;
        tokio::time::sleep(STOP).await;
    };
    let mut stop = std::pin::pin!(stop);
    let ending = loop {
        tokio::select! {
            ending = &mut task => break ending.unwrap_or_else(|panic| Err(panic.into())),
            () = &mut stop => break Err(anyhow::anyhow!("the orderly stop took over {STOP:?}")),
            _ = reload.recv() => renew_certificate(&server, options),
            _ = leave.recv() => {
                handle.visit(Host::leave).await;
                is_leave_unheard.store(false, SeqCst);
            }
            _ = read_faults.recv() => {
                if let Some(Err(error)) = handle.visit(Host::read_faults).await {
                    break Err(error);
                }
            }
        }
    };
    if let Err(error) = &ending
        && (error.is::<Replaced>() || error.is::<StartsOver>())
        && !is_stopping.get()
    {
        // Relative paths must lead where they would for a new process.
        let _ = working_folder.and_then(std::env::set_current_dir);
        selvedge_live::start_again(&error.to_string())?;
    }
    let _ = tokio::time::timeout(Duration::from_millis(100), server.close()).await;
    Ok(ending.map_or_else(
        |error| {
            tracing::error!("{error:#}");
            if error.is::<Removed>() { ExitCode::from(REMOVED) } else { ExitCode::FAILURE }
        },
        |()| ExitCode::SUCCESS,
    ))
}
