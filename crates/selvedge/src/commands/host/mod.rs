//! `selvedge host`: runs all the peers of one host.

mod follow;
mod peers;
mod programs;

use super::issue::Bundle;
use crate::Program;
use crate::cli::{is_name, resolve, resolve_peer};
use anyhow::{Context, Result, ensure};
use follow::Following;
use futures_util::future::OptionFuture;
use peers::{Peer, Peers};
use programs::Folder;
use rustix::process::Signal;
use selvedge_live::Credentials;
use selvedge_scenario::Capacity;
use serde_json::json;
use std::cell::RefCell;
use std::ffi::OsString;
use std::io::Write;
use std::net::UdpSocket;
use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::time::{Duration, Instant};
use tokio::signal::unix::{SignalKind, signal};

/// The peer's options that name a port.
const PORT_FLAGS: [&str; 4] = ["--listen", "--advertise", "--http", "--s3"];

/// Run every peer that has credentials in a host's folder, one process each.
///
/// It stays in the foreground and writes DIR/host.json. SIGTERM or SIGINT stops its peers in
/// order, and SIGHUP is passed on to them. It restarts a peer that dies, but none that has
/// stopped in order or was removed.
#[derive(clap::Args)]
pub struct Args {
    /// The host's folder, from `init` or `issue`.
    #[arg(long)]
    dir: PathBuf,
    /// Names the peers that may fail together with this host [default: as its credentials fix it]
    #[arg(long)]
    site: Option<String>,
    /// Where others reach peer 0. Peer N's port is N higher, here and below.
    #[arg(long, value_name = "HOST:PORT")]
    advertise: String,
    /// Where peer 0 listens [default: where it is advertised, or all addresses if that is a name]
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,
    /// Where peer 0 serves HTTP.
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:8000")]
    http: String,
    /// Where peer 0 serves datasets over S3.
    #[arg(long, env = "SELVEDGE_PEER_S3", value_name = "HOST:PORT")]
    s3: Option<String>,
    /// The address that a peer of the fabric advertises. Give several.
    #[arg(long = "seed", required = true, value_name = "HOST:PORT", value_delimiter = ',')]
    seeds: Vec<String>,
    /// The most that each peer's data folder may take, such as 500GB. It sets the peer's share.
    #[arg(long)]
    size: Option<Capacity>,
    /// Lets mirrors read origins at private addresses.
    // As for `peer`.
    #[arg(long)]
    private_origins: bool,
    /// Runs the programs that the fabric's authority signs and ships with `rollout`.
    // Gains new builds with no work on this host. Off, since it lets the authority run code here.
    // Turn it on if you trust it so far. See journal/decisions/roles/rollouts.md.
    #[arg(long)]
    follow_rollouts: bool,
    /// Has each peer record to NAME.jsonl in this folder, for a run's checkers. The run restarts
    /// the peers that it kills, so this command then does not.
    #[arg(long, value_name = "DIR", help_heading = "Testing")]
    records: Option<PathBuf>,
    /// More options for every peer. See `selvedge peer --help`.
    #[arg(last = true, value_name = "PEER OPTIONS")]
    more: Vec<OsString>,
}

pub fn run(args: Args, program: &Program) -> Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(supervise(&args, program))
}

async fn supervise(args: &Args, program: &Program) -> Result<ExitCode> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut read_faults = signal(SignalKind::user_defined1())?;
    let mut leave = signal(SignalKind::user_defined2())?;
    let mut reload = signal(SignalKind::hangup())?;
    let mut child_ended = signal(SignalKind::child())?;
    let lock = std::fs::File::open(&args.dir)
        .with_context(|| format!("can't open {}", args.dir.display()))?;
    lock.try_lock().with_context(|| format!("{} is in use", args.dir.display()))?;
    let peers = RefCell::new(Peers::new(plan(args)?, &args.dir, args.records.is_none())?);
    let open = || Folder::open(&args.dir, super::rollout::describe(program));
    let programs = args.follow_rollouts.then(open).transpose()?;
    let follower = programs.map(|it| Following::new(&peers, Bundle(args.dir.clone()), it));
    let mut following = std::pin::pin!(OptionFuture::from(follower.map(Following::run)));
    // What a follower changes is seen to at the next look.
    let longest_rest = Duration::from_secs(if args.follow_rollouts { 1 } else { 3600 });
    loop {
        let latest = Instant::now() + longest_rest;
        let next = peers.borrow_mut().tend().map_or(latest, |it| it.min(latest));
        if peers.borrow().all.is_empty() {
            return Ok(if peers.borrow().is_well { ExitCode::SUCCESS } else { ExitCode::FAILURE });
        }
        tokio::select! {
            _ = terminate.recv() => peers.borrow_mut().stop(),
            _ = interrupt.recv() => peers.borrow_mut().stop(),
            _ = read_faults.recv() => peers.borrow().signal(Signal::USR1),
            _ = leave.recv() => warn("SIGUSR2 retires one peer, so send it to that peer".into()),
            _ = reload.recv() => peers.borrow().signal(Signal::HUP),
            _ = &mut following, if args.follow_rollouts => {}
            _ = child_ended.recv() => {}
            () = tokio::time::sleep_until(next.into()) => {}
        }
    }
}

/// A name may come to stand for another address of this machine or its router, in either family.
fn default_listen(advertise: &str) -> Result<String> {
    let all = resolve_peer(advertise)?;
    Ok(match all[0].port() {
        _ if !is_name(advertise) || all.iter().all(|it| it.ip().is_loopback()) => advertise.into(),
        port if all.iter().any(|it| it.is_ipv6()) && UdpSocket::bind("[::]:0").is_ok() => {
            format!("[::]:{port}")
        }
        port => format!("0.0.0.0:{port}"),
    })
}

/// A copy of a peer's credentials under another name would start it again, on a new folder. A file
/// that can't be read, and is not hidden, is left to its peer, which says why.
fn is_own_file(bundle: &Bundle, name: &str) -> bool {
    let path = bundle.credentials(name);
    let is_own = Credentials::load(&path).map_or(!name.starts_with('.'), |it| it.name == name);
    if !is_own {
        warn(format!("{} starts no peer, since it is not named after one", path.display()));
    }
    is_own
}

fn plan(args: &Args) -> Result<Vec<Peer>> {
    let bundle = Bundle(std::path::absolute(&args.dir)?);
    let (advertise, http) = (resolve_peer(&args.advertise)?[0], resolve(&args.http)?);
    let listen = &args.listen.clone().map_or_else(|| default_listen(&args.advertise), Ok)?;
    let mut names = bundle.peers()?;
    names.retain(|(_, name)| is_own_file(&bundle, name));
    ensure!(!names.is_empty(), "{} has no credentials", args.dir.display());
    let has_port = |word: &&str| PORT_FLAGS.iter().any(|it| word.split('=').next() == Some(it));
    if let Some(flag) = args.more.iter().filter_map(|word| word.to_str()).find(has_port) {
        ensure!(names.len() == 1, "give {flag} before `--`, so that each peer gets its own port");
    }
    let s3 = args.s3.as_deref().map(resolve).transpose()?;
    let mut peers = Vec::new();
    let sharing = format!("--one-of={}", names.len());
    for (number, name) in names {
        let address = |first| Bundle::peer_address(first, number).map(|own| own.to_string());
        let mut command = Command::new("");
        command.arg("peer").arg("--credentials").arg(bundle.credentials(&name));
        command.arg("--dir").arg(bundle.data(&name));
        command.args(args.site.iter().map(|site| format!("--site={site}")));
        command.args(args.private_origins.then_some("--private-origins=true"));
        command.arg(format!("--seed={}", args.seeds.join(",")));
        // Names are passed on, so that each peer follows them when they change.
        let named = |first: &str| {
            let host = first.rsplit_once(':').map_or(first, |(host, _)| host);
            anyhow::Ok(format!("{host}:{}", Bundle::peer_address(resolve(first)?, number)?.port()))
        };
        command.args(["--listen", &named(listen)?, "--advertise", &named(&args.advertise)?]);
        command.args(["--http", &address(http)?, &sharing]);
        command.args(s3.map(address).transpose()?.map(|own| format!("--s3={own}")));
        command.args(args.follow_rollouts.then_some("--agent"));
        command.args(args.size.map(|size| format!("--size={size}")));
        if let Some(records) = &args.records {
            std::fs::create_dir_all(records)?;
            command
                .arg("--record")
                .arg(std::path::absolute(records.join(format!("{name}.jsonl")))?);
        }
        let arguments = command.args(&args.more).get_args().map(Into::into).collect();
        let listing = json!({
            "id": name,
            "site": args.site,
            "address": address(advertise)?,
            "http": address(http)?,
            "dir": bundle.data(&name).to_string_lossy(),
        });
        peers.push(Peer::new(name, arguments, listing));
    }
    Ok(peers)
}

/// `eprintln!` panics if the log's disk is full, which would stop every peer.
fn warn(text: String) {
    let _ = writeln!(std::io::stderr(), "{text}");
}
