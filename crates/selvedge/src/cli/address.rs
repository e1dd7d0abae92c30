//! Addresses as people write them.

use anyhow::{Context, Result, ensure};
use nix::ifaddrs::getifaddrs;
use selvedge_live::Foothold;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};

/// What Debian and Ubuntu give as the address of the machine's own name.
const OWN_NAME: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 0, 1, 1));

fn look_up(address: &str) -> Result<Vec<SocketAddr>> {
    let all = || {
        let mut all: Vec<_> = address.to_socket_addrs()?.collect();
        ensure!(!all.is_empty(), "the host has no address");
        all.sort_unstable();
        all.dedup();
        Ok(all)
    };
    all().with_context(|| format!("can't resolve {address:?} as HOST:PORT"))
}

/// The lowest address of a host, as this machine sees it.
pub(crate) fn resolve(address: &str) -> Result<SocketAddr> {
    Ok(look_up(address)?[0])
}

/// Every address of a peer's host as other machines see it, the lowest first. There is at least one.
pub(crate) fn resolve_peer(address: &str) -> Result<Vec<SocketAddr>> {
    let mut all = look_up(address)?;
    for own in all.iter_mut().filter(|it| it.ip() == OWN_NAME && is_name(address)) {
        own.set_ip(first_interface().unwrap_or(OWN_NAME));
    }
    Ok(all)
}

/// What this machine has of the address of a peer that was `given` one, and gives out `advertised`.
pub(crate) fn find_foothold(given: &str, advertised: SocketAddr) -> Result<Foothold> {
    let own = getifaddrs().context("can't list this machine's addresses")?;
    let own = Vec::from_iter(own.filter_map(|it| {
        let address = it.address?;
        let v6 = address.as_sockaddr_in6().map(|it| IpAddr::from(it.ip()));
        address.as_sockaddr_in().map(|it| it.ip().into()).or(v6)
    }));
    let host = given.rsplit_once(':').filter(|_| is_name(given)).map(|(host, _)| host);
    let found = host.map(|_| look_up(given)).transpose()?;
    Ok(Foothold::find(advertised, host.zip(found.as_deref()), &own))
}

/// Whether `address` has a name, and not a number, for its host.
pub(crate) fn is_name(address: &str) -> bool {
    address.parse::<SocketAddr>().is_err()
}

/// Checks the form of a seed. Its name may stand for nothing at present.
pub(crate) fn parse_seed(seed: &str) -> Result<String> {
    let has_port = seed.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
    ensure!(has_port, "can't resolve {seed:?} as HOST:PORT");
    Ok(seed.into())
}

/// Every address of these seeds, and why any of them has none.
pub(crate) fn resolve_seeds(seeds: &[String]) -> (Vec<SocketAddr>, Vec<anyhow::Error>) {
    let (mut found, mut failures) = (Vec::new(), Vec::new());
    for seed in seeds {
        match resolve_peer(seed) {
            Ok(addresses) => found.extend(addresses),
            Err(error) => failures.push(error),
        }
    }
    (found, failures)
}

fn first_interface() -> Option<IpAddr> {
    let interfaces = getifaddrs().ok()?;
    let running =
        interfaces.filter(|it| it.flags.contains(nix::net::if_::InterfaceFlags::IFF_RUNNING));
    let mut addresses = running.filter_map(|it| Some(it.address?.as_sockaddr_in()?.ip()));
    addresses.find(|ip| !ip.is_loopback() && !ip.is_link_local()).map(IpAddr::V4)
}
