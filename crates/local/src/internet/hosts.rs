//! The emulated machines: their addresses, namespaces and devices.

use super::namespace::{Namespace, configure};
use anyhow::{Context, Result, ensure};
use selvedge_scenario::{Internet, Place, Scenario, Topology, Workload};
use selvedge_types::Table;
use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use tun_rs::{DeviceBuilder, SyncDevice};

/// An address is 10, ten bits of site, and these bits of host.
const HOST_BITS: u32 = 14;
/// A site's first addresses are its clients' and its downloader's.
const FIRST_PEER: usize = 3;

const INTERNET_MTU: usize = 1500;
/// Within a site, large packets stand in for what a network card would offload.
pub const SITE_MTU: usize = 65_000;

/// Making a host is mostly waiting for the kernel.
const THREADS: usize = 8;

/// What a host is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Fabric(Place),
    /// Runs this site's competing download.
    Downloader(usize),
    /// Serves the downloads, from no site.
    Server,
    /// The runner's own, at no site.
    Runner,
}

pub struct Host {
    pub role: Role,
    /// The number after the last site's stands for none.
    pub site: usize,
    pub address: Ipv4Addr,
    /// Whether a line of its own lies between it and its site.
    pub has_line: bool,
    pub namespace: Namespace,
    pub device: SyncDevice,
}

pub struct Hosts {
    pub all: Vec<Host>,
    by_role: BTreeMap<Role, usize>,
    by_address: Table<Ipv4Addr, usize>,
}

fn address(site: usize, number: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(10 << 24 | (site as u32) << HOST_BITS | number as u32)
}

/// The address of each peer that the scenario will ever run.
pub fn peer_addresses(scenario: &Scenario) -> Vec<Ipv4Addr> {
    let topology = Topology::new(scenario, 0);
    let mut next = vec![FIRST_PEER; topology.sites()];
    let take = |site: usize| {
        next[site] += 1;
        address(site, next[site] - 1)
    };
    (0..scenario.most_peers()).map(|peer| topology.site_of(peer)).map(take).collect()
}

impl Host {
    /// Leaves this thread in the new host's namespace.
    fn make(role: Role, site: usize, own: Ipv4Addr, has_line: bool) -> Result<Host> {
        let namespace = Namespace::create()?;
        let device = DeviceBuilder::new().name("wan").build_sync();
        let device = device.context("can't make a TUN device; may this user open /dev/net/tun?")?;
        device.set_nonblocking(true)?;
        let (subnet, prefix) = (address(site, 0), 32 - HOST_BITS);
        let site_mtu = if has_line { INTERNET_MTU } else { SITE_MTU };
        configure(&format!(
            "link set lo up\n\
             link set wan mtu {site_mtu} txqueuelen 10000 up\n\
             address add {own}/32 dev wan\n\
             route add {subnet}/{prefix} dev wan congctl cubic\n\
             route add 10.0.0.0/8 dev wan mtu {INTERNET_MTU} congctl cubic\n"
        ))?;
        Ok(Host { role, site, address: own, has_line, namespace, device })
    }
}

impl Hosts {
    pub fn make(workload: &Workload, internet: &Internet) -> Result<Hosts> {
        let (topology, nowhere) = (workload.topology(), internet.gateways.len());
        let mut plans = vec![
            (Role::Runner, nowhere, address(nowhere, 1), false),
            (Role::Server, nowhere, address(nowhere, 2), false),
        ];
        for (site, gateway) in internet.gateways.iter().enumerate() {
            let clients = Role::Fabric(Place::Clients(site));
            plans.push((clients, site, address(site, 1), gateway.client_line.is_some()));
            plans.extend(gateway.download.then_some((
                Role::Downloader(site),
                site,
                address(site, 2),
                false,
            )));
        }
        for (peer, address) in peer_addresses(workload.scenario()).into_iter().enumerate() {
            plans.push((Role::Fabric(Place::Peer(peer)), topology.site_of(peer), address, false));
        }
        let (files, limit) = (2 * plans.len() as u64, crate::load::open_files());
        ensure!(files < limit, "the [network] needs {files} open files, and {limit} are allowed");

        let make = |&(role, site, address, has_line): &_| Host::make(role, site, address, has_line);
        let shares: Vec<Vec<Host>> = std::thread::scope(|threads| {
            let shares = plans.chunks(plans.len().div_ceil(THREADS));
            let running: Vec<_> = shares
                .map(|share| threads.spawn(move || share.iter().map(make).collect()))
                .collect();
            let ended = running.into_iter().map(|share| share.join().expect("it does not panic"));
            ended.collect::<Result<_>>()
        })?;
        let all: Vec<Host> = shares.into_iter().flatten().collect();
        let by_role = all.iter().map(|host| host.role).zip(0..).collect();
        let by_address = all.iter().map(|host| host.address).zip(0..).collect();
        Ok(Hosts { all, by_role, by_address })
    }

    pub fn of(&self, role: Role) -> &Host {
        &self.all[self.by_role[&role]]
    }

    /// The number of the host with this address.
    pub fn at(&self, address: Ipv4Addr) -> Option<usize> {
        self.by_address.get(&address).copied()
    }
}
