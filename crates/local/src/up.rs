//! Keeping a fabric running on this machine.

use crate::Interrupt;
use crate::fabric::{Fleet, Folder, News};
use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use selvedge_live::{Happened, Record};
use selvedge_scenario::{Capacity, Fabric, Scenario, peer_name, site_name};
use selvedge_types::net::Access;
use selvedge_types::{Duration, SmolStr};
use selvedge_view::DEFAULT_SLOTS;
use serde_json::json;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Instant;

/// Where a fabric lives unless another folder is named.
pub const DEFAULT_DIR: &str = "selvedge-data";

const DEFAULT_PEERS: usize = 5;
const DEFAULT_SITES: usize = 3;
const DEFAULT_ROLES: u32 = 16;

/// How often a slow start or stop says what it waits for.
const REMINDER: Duration = Duration::from_secs(10);

/// A fabric that has a majority, and has got no further for this long, needs an operator.
const STUCK: Duration = Duration::from_secs(30);

/// What to start. A figure that is left out is that of the fabric in `dir`, or else the default.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub struct UpOptions {
    pub dir: PathBuf,
    pub peers: Option<usize>,
    pub sites: Option<usize>,
    pub roles: Option<u32>,
    pub slots: Option<u32>,
    /// The sizes that the peers take in turn.
    pub sizes: Vec<Capacity>,
    /// Whether its peers get `--private-origins`.
    pub private_origins: bool,
    /// The kinds of role that this program runs.
    pub kinds: Vec<SmolStr>,
}

impl UpOptions {
    fn plan(&self, existing: Option<&Fabric>) -> Result<Scenario> {
        let peers = self.peers.unwrap_or(DEFAULT_PEERS);
        let fabric = existing.cloned().unwrap_or(Fabric {
            peers,
            sites: self.sites.unwrap_or(peers.min(DEFAULT_SITES)),
            roles: self.roles.unwrap_or(DEFAULT_ROLES),
            slots: self.slots,
            sizes: self.sizes.clone(),
            ..Fabric::default()
        });
        let slots = fabric.slots.unwrap_or(DEFAULT_SLOTS);
        for (flag, asked, is) in [
            ("peers", self.peers, fabric.peers),
            ("sites", self.sites, fabric.sites),
            ("roles", self.roles.map(|roles| roles as usize), fabric.roles as usize),
            ("slots", self.slots.map(|slots| slots as usize), slots as usize),
        ] {
            ensure!(
                asked.is_none_or(|asked| asked == is),
                "its fabric was founded with --{flag} {is}; leave that flag out, or use another --dir"
            );
        }
        ensure!(
            self.sizes.is_empty() || self.sizes == fabric.sizes,
            "its fabric was founded with other sizes; leave --sizes out, or use another --dir"
        );
        let scenario = Scenario { fabric, duration: Duration::from_secs(1), ..Scenario::default() };
        scenario.validate()?;
        Ok(scenario)
    }
}

/// Founds or reopens a fabric, and runs its peers until a signal comes.
///
/// It outlasts the last of its own processes, since the user may have started each peer again.
pub fn up(options: &UpOptions) -> Result<()> {
    let (interrupt, began) = (Interrupt::catch()?, Instant::now());
    let mut folder = Folder::open(&options.dir, &options.kinds, |existing| options.plan(existing))?;
    let (peers, manifest) = (folder.fabric.peers, options.dir.join("fabric.json"));
    (folder.sharing, folder.private_origins) = (peers, options.private_origins);
    folder.serve_s3()?;
    remove(&manifest)?;
    let mut fleet = Fleet::new(folder, peers, None)?;
    fleet.start_founders()?;

    let (mut serves, mut reminded) = (false, Instant::now());
    let mut progress = (None, Instant::now());
    while !interrupt.take() {
        std::thread::sleep(fleet.poll_interval());
        for peer in 0..peers {
            for news in fleet.poll(peer)? {
                match news {
                    News::Exited(_, how) => eprintln!("{} ended: {how}", peer_name(peer)),
                    News::Record(Record { what: Happened::SolePeer(name), .. })
                        if name == peer_name(peer) && fleet.folder.let_act_alone(peer)? =>
                    {
                        fleet.restart(peer)?
                    }
                    News::Record(_) => {}
                }
            }
        }
        if serves {
            continue;
        }
        ensure!(fleet.running().next().is_some(), "every peer ended before the fabric served");
        let awaited = fleet.awaited();
        if awaited != progress.0 {
            progress = (awaited.clone(), Instant::now());
        }
        serves = awaited.is_none() || (progress.1.elapsed() > STUCK && fleet.ready() * 2 > peers);
        if let Some(awaited) = awaited.filter(|_| serves || reminded.elapsed() > REMINDER) {
            eprintln!("{}: {awaited}", if serves { "warning" } else { "starting" });
            reminded = Instant::now();
        }
        if serves {
            let pids: Vec<_> = (0..peers).map(|peer| fleet.pid(peer)).collect();
            write_manifest(&manifest, &fleet.folder, &pids)
                .with_context(|| format!("can't write {}", manifest.display()))?;
            let (seconds, http) = (began.elapsed().as_secs_f64(), fleet.folder.ports.http(0));
            eprintln!(
                "{} peers serve after {seconds:.1} s, the first at http://{http}",
                fleet.ready()
            );
            eprintln!("addresses and the token are in {}; Ctrl-C stops them", manifest.display());
        }
    }

    remove(&manifest)?;
    for signal in [Signal::TERM, Signal::CONT] {
        (0..peers).for_each(|peer| fleet.signal(peer, signal));
    }
    reminded = Instant::now();
    while fleet.running().next().is_some() && !interrupt.take() {
        if reminded.elapsed() > REMINDER {
            eprintln!("stopping: {} peers still run; Ctrl-C kills them", fleet.running().count());
            reminded = Instant::now();
        }
        std::thread::sleep(fleet.poll_interval());
        (0..peers).try_for_each(|peer| fleet.poll(peer).map(drop))?;
    }
    Ok(())
}

fn remove(manifest: &Path) -> Result<()> {
    match std::fs::remove_file(manifest) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("can't remove {}", manifest.display())),
    }
}

/// The file holds a token, so only its owner may read it.
fn write_manifest(path: &Path, folder: &Folder, pids: &[Option<u32>]) -> Result<()> {
    let describe = |(peer, pid): (usize, &Option<u32>)| {
        let command = folder.command(peer);
        json!({
            "id": peer_name(peer),
            "site": site_name(folder.topology.site_of(peer)),
            "pid": pid,
            "address": folder.ports.links(peer).to_string(),
            "http": folder.ports.http(peer).to_string(),
            "s3": folder.s3(peer),
            "dir": folder.data(peer).to_string_lossy(),
            "command": command.iter().map(|word| word.to_string_lossy()).collect::<Vec<_>>(),
        })
    };
    let manifest = json!({
        "token": folder.authority.token(Access::Admin),
        "authority": folder.authority.client(Access::Admin).authority,
        "credentials": folder.file("admin.toml").to_string_lossy(),
        "peers": pids.iter().enumerate().map(describe).collect::<Vec<_>>(),
    });
    let mut file = tempfile::NamedTempFile::new_in(path.parent().context("it has no parent")?)?;
    file.write_all(format!("{manifest:#}\n").as_bytes())?;
    file.persist(path)?;
    Ok(())
}
