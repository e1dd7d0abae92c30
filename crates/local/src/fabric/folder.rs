//! The folder of a fabric whose peers all run on this machine.

use super::ports::Ports;
use anyhow::{Context, Result, bail, ensure};
use selvedge_live::{Authority, Credentials, found_folder, random};
use selvedge_scenario::{Fabric, Scenario, Topology, peer_name, site_name};
use selvedge_types::net::SocketAddr;
use selvedge_types::{Duration, History, Incarnation, Rng, SmolStr};
use selvedge_view::View;
use serde::{Deserialize, Serialize};
use std::ffi::OsString;
use std::fs::{self, File, TryLockError};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Instant;

const FORMAT: u32 = 1;

/// Everything but `fabric.json` lies in here, so that founding ends with one rename.
const CONTENT: &str = "fabric";
const LAYOUT: &str = "layout.toml";
/// The credentials that a sole founder gets when another peer joins.
const GROWN: &str = "grown.toml";

/// How many other peers each is told of, for when its disk is empty.
const SEEDS: usize = 7;

/// Founding waits mostly for fsyncs, so it uses more threads than cores.
const FOUNDING_THREADS: usize = 32;

/// Processes that were killed a moment ago may still hold their locks and ports.
const RELEASE: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct Layout {
    format: u32,
    port_blocks: Vec<u16>,
    fabric: Fabric,
}

/// A founded fabric's folder, locked for this process, with its ports claimed.
pub struct Folder {
    content: PathBuf,
    /// What the peers run.
    pub program: PathBuf,
    pub fabric: Fabric,
    pub topology: Topology,
    pub authority: Authority,
    pub ports: Ports,
    s3_ports: Option<Ports>,
    /// Among how many peers the machine's memory is divided. A scenario bounds its own roles.
    pub sharing: usize,
    pub private_origins: bool,
    _lock: File,
}

pub(super) fn once_released<T>(mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let began = Instant::now();
    loop {
        match attempt() {
            Err(_) if began.elapsed() < RELEASE => std::thread::sleep(Duration::from_millis(50)),
            result => return result,
        }
    }
}

impl Folder {
    /// Opens the fabric in `path`. `plan` is given the fabric that is there, if there is one, and
    /// returns the scenario to found one from if there is not.
    pub fn open(
        path: &Path,
        kinds: &[SmolStr],
        plan: impl FnOnce(Option<&Fabric>) -> Result<Scenario>,
    ) -> Result<Folder> {
        let open = || {
            fs::create_dir_all(path)?;
            let (lock, content) = (File::open(path)?, path.canonicalize()?.join(CONTENT));
            once_released(|| match lock.try_lock() {
                Err(TryLockError::WouldBlock) => bail!("another process is using it"),
                result => Ok(result?),
            })?;
            let (scenario, ports) = if content.exists() {
                let layout = read_layout(&content.join(LAYOUT))?;
                let scenario = plan(Some(&layout.fabric))?;
                let reclaim = || Ports::reclaim(&layout.port_blocks, layout.fabric.peers);
                let cause = "can't have its ports back; is one of its peers still running?";
                let ports = once_released(reclaim).context(cause)?;
                renew(&content, &Authority::load_from(&content)?, layout.fabric.peers)?;
                (scenario, ports)
            } else {
                let scenario = plan(None)?;
                let ports = found(&content, &scenario, kinds)?;
                (scenario, ports)
            };
            anyhow::Ok(Folder {
                program: std::env::current_exe()?,
                authority: Authority::load_from(&content)?,
                topology: Topology::new(&scenario, 0),
                fabric: scenario.fabric,
                content,
                ports,
                s3_ports: None,
                sharing: 1,
                private_origins: false,
                _lock: lock,
            })
        };
        open().with_context(|| format!("can't use the folder {}", path.display()))
    }

    /// Has each peer serve S3, on the same port each time if that is free.
    pub fn serve_s3(&mut self) -> Result<()> {
        let rng = &mut Rng::new(self.authority.fabric().0);
        self.s3_ports = Some(Ports::choose(self.fabric.peers, rng)?);
        Ok(())
    }

    pub fn s3(&self, peer: usize) -> Option<String> {
        Some(self.s3_ports.as_ref()?.http(peer).to_string())
    }

    /// A file that belongs to the whole fabric.
    pub fn file(&self, name: &str) -> PathBuf {
        self.content.join(name)
    }

    /// A file or folder that belongs to one peer.
    pub fn of_peer(&self, peer: usize, name: &str) -> PathBuf {
        self.content.join(peer_name(peer).as_str()).join(name)
    }

    /// Renews the credentials of a sole founder, so that it admits a second peer.
    pub fn let_grow(&self) -> Result<()> {
        let grown = self.of_peer(0, GROWN);
        if grown.exists() {
            fs::rename(grown, self.of_peer(0, "credentials.toml"))?;
        }
        Ok(())
    }

    /// Lets `peer` act alone, whose view lists no other, if only an earlier release's credentials
    /// keep it from that. Says whether it has new ones.
    pub fn let_act_alone(&mut self, peer: usize) -> Result<bool> {
        let is_due = self.authority.sole_peer().is_none() && !self.authority.has_grown();
        if is_due {
            self.authority.let_act_alone(&peer_name(peer));
            self.authority.save_in(&self.content)?;
            renew(&self.content, &self.authority, self.fabric.peers)?;
        }
        Ok(is_due)
    }

    /// The peer's data folder.
    pub fn data(&self, peer: usize) -> PathBuf {
        self.of_peer(peer, "data")
    }

    /// Founders other than `peer`, spread over the sites.
    pub fn seeds(&self, peer: usize) -> Vec<SocketAddr> {
        let founders = self.fabric.peers;
        let count = founders.min(SEEDS + 1);
        let spread = (0..count).map(|step| (peer + step * founders / count) % founders);
        spread.filter(|&seed| seed != peer).map(|seed| self.ports.links(seed)).collect()
    }

    /// The command that starts `peer`, from any working folder.
    pub fn command(&self, peer: usize) -> Vec<OsString> {
        let mut command = vec![self.program.clone().into(), "peer".into()];
        let mut flag = |name: &str, value: OsString| command.extend([name.into(), value]);
        flag("--credentials", self.of_peer(peer, "credentials.toml").into());
        flag("--dir", self.data(peer).into());
        flag("--site", site_name(self.topology.site_of(peer)).as_str().into());
        flag("--listen", self.ports.links(peer).to_string().into());
        flag("--http", self.ports.http(peer).to_string().into());
        self.s3(peer).into_iter().for_each(|address| flag("--s3", address.into()));
        if let Ports::Hosts(_) = self.ports {
            // An imitated network has no way in or out.
            flag("--allow-plain-http", "true".into());
        }
        if self.private_origins {
            flag("--private-origins", "true".into());
        }
        flag("--one-of", self.sharing.to_string().into());
        self.fabric.size_of(peer).into_iter().for_each(|it| flag("--size", it.to_string().into()));
        self.seeds(peer).iter().for_each(|seed| flag("--seed", seed.to_string().into()));
        command
    }
}

fn read_layout(path: &Path) -> Result<Layout> {
    let read = || {
        let layout: Layout = toml::from_str(&fs::read_to_string(path)?)?;
        ensure!(layout.format == FORMAT, "it has format {}, not {FORMAT}", layout.format);
        Ok(layout)
    };
    read().with_context(|| format!("can't read {}", path.display()))
}

/// Issues new credentials where a rotation or a growth has outdated a founder's.
fn renew(content: &Path, authority: &Authority, founders: usize) -> Result<()> {
    for name in (0..founders).map(peer_name) {
        let file = content.join(name.as_str()).join("credentials.toml");
        let due = authority.issue(&name)?;
        if !Credentials::load(&file).is_ok_and(|held| held.grants_as(&due)) {
            due.save(file)?;
        }
    }
    Ok(())
}

/// Makes the credentials of everyone who will ever run, and gives the order to found to the disks that it makes.
fn found(content: &Path, scenario: &Scenario, kinds: &[SmolStr]) -> Result<Ports> {
    scenario.fabric.sizes.iter().try_for_each(|size| selvedge_live::check_size(size.0))?;
    let parent = content.parent().context("it has no parent")?;
    let draft = tempfile::Builder::new().prefix("founding-").tempdir_in(parent)?;
    let (mut authority, peers) = (Authority::generate()?, scenario.most_peers());
    let ports = match scenario.network {
        Some(_) => Ports::Hosts(crate::internet::peer_addresses(scenario)),
        None => Ports::choose(peers, &mut Rng::new(authority.fabric().0))?,
    };
    let founding = scenario.founding(authority.fabric(), kinds, |peer| ports.links(peer));
    let view = View::found_with_sizes(founding, |peer| scenario.fabric.size_of(peer))?
        .in_regions(&scenario.founding_regions())?;
    let view = view.founded_on(|_, founder| founder.on_disk(Incarnation(random())));
    let history = History::founded(random());

    // Clients keep the first tokens, which peers accept for as long as a growth is not finished.
    let mut grown = authority.clone();
    if scenario.fabric.peers == 1 {
        authority.let_act_alone(&peer_name(0));
        grown = authority.clone();
        grown.grow(&peer_name(1))?;
    }
    let make = |peer: usize| -> Result<()> {
        let name = peer_name(peer);
        let home = draft.path().join(name.as_str());
        fs::create_dir(&home)?;
        let issuer = if peer == 0 { &authority } else { &grown };
        issuer.issue(&name)?.save(home.join("credentials.toml"))?;
        if authority.sole_peer() == Some(&name) && peers > 1 {
            grown.issue(&name)?.save(home.join(GROWN))?;
        }
        if peer < scenario.fabric.peers {
            found_folder(home.join("data"), &view, history, &name)?;
        }
        Ok(())
    };
    std::thread::scope(|threads| {
        let share = |first| {
            threads.spawn(move || (first..peers).step_by(FOUNDING_THREADS).try_for_each(make))
        };
        let shares: Vec<_> = (0..FOUNDING_THREADS.min(peers)).map(share).collect();
        shares.into_iter().try_for_each(|share| share.join().expect("founding does not panic"))
    })?;

    authority.save_in(draft.path())?;
    let layout =
        Layout { format: FORMAT, port_blocks: ports.blocks(), fabric: scenario.fabric.clone() };
    let mut file = File::create(draft.path().join(LAYOUT))?;
    file.write_all(toml::to_string(&layout)?.as_bytes())?;
    file.sync_all()?;
    File::open(draft.path())?.sync_all()?;
    fs::rename(draft.keep(), content)?;
    File::open(parent)?.sync_all()?;
    Ok(ports)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fabric_of_one_that_has_grown_is_not_given_the_right_to_act_alone_again() {
        let scratch = tempfile::tempdir().unwrap();
        let text =
            "name = 'x'\nduration = '1s'\nfabric = { peers = 1, sites = 1, slots = 1, roles = 0 }";
        let open = || Folder::open(scratch.path(), &[], |_| Ok(Scenario::parse(text)?)).unwrap();
        let Folder { mut authority, content, .. } = { open() };
        authority.grow("b-0").unwrap();
        for _ in 0..2 {
            authority.save_in(&content).unwrap();
            assert!(!open().let_act_alone(0).unwrap());
            assert_eq!(open().authority.sole_peer(), None);
            let _ = authority.finish_rotation();
        }
    }

    #[test]
    fn peers_start_with_the_credentials_of_the_last_rotation() {
        let scratch = tempfile::tempdir().unwrap();
        let text =
            "name = 'x'\nduration = '1s'\nfabric = { peers = 3, sites = 1, slots = 1, roles = 0 }";
        let open = || Folder::open(scratch.path(), &[], |_| Ok(Scenario::parse(text)?)).unwrap();
        let Folder { mut authority, content, .. } = { open() };
        let old = authority.clone();
        let accepted = |new: &Authority| {
            new.save_in(&content).unwrap();
            let held = Credentials::load(open().of_peer(2, "credentials.toml")).unwrap();
            let admin = selvedge_types::net::Access::Admin;
            [&old, new].map(|it| held.tokens.access(it.token(admin).as_bytes()).is_some())
        };
        authority.begin_rotation().unwrap();
        assert_eq!(accepted(&authority), [true, true]);
        authority.finish_rotation().unwrap();
        assert_eq!(accepted(&authority), [false, true]);
    }
}
