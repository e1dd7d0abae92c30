//! A peer's own address and its seeds', which may change while it runs.

use super::options::Options;
use crate::cli::{find_foothold, is_name, parse_seed, resolve_peer, resolve_seeds};
use anyhow::Result;
use selvedge_live::{Alarm, Foothold, Host, PeerHandle};
use selvedge_types::net::Endpoint;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

/// How often the machine is asked whether it still has the peer's address. The peer must have moved
/// before its silence gets it marked down.
const GLANCE: Duration = Duration::from_millis(100);

/// Addresses are looked up again after so many glances, which is 5 s.
const GLANCES_PER_LOOK: u32 = 50;

/// Decides when to look addresses up.
#[derive(Default)]
struct Glances {
    since_look: u32,
    /// How many more glances make haste while the address is gone. Its successor may be late.
    hasty: u32,
}

impl Glances {
    fn call_for_look(&mut self, has_address: bool) -> bool {
        self.since_look = (self.since_look + 1) % GLANCES_PER_LOOK;
        self.hasty = if has_address { GLANCES_PER_LOOK } else { self.hasty.saturating_sub(1) };
        self.since_look == 0 || !has_address && self.hasty > 0
    }
}

/// What the operator wrote, and what that stands for at present.
#[derive(Clone)]
pub struct Addresses {
    pub listen: SocketAddr,
    pub advertise: SocketAddr,
    pub foothold: Foothold,
    pub seeds: Vec<SocketAddr>,
    given: String,
    given_listen: String,
    given_seeds: Vec<String>,
    /// Whether the given address was one of this machine's at the start, and not a router's.
    was_local: bool,
}

impl Addresses {
    pub fn of(options: &Options) -> Result<Addresses> {
        let listen = options.listen.as_deref().unwrap_or("127.0.0.1:7000");
        let given = options.advertise.as_deref().unwrap_or(listen).to_owned();
        let others = options.seeds.iter().flatten().filter(|&seed| *seed != given);
        let given_seeds = others.map(|seed| parse_seed(seed)).collect::<Result<Vec<_>>>()?;
        let (seeds, failures) = resolve_seeds(&given_seeds);
        failures.iter().for_each(|error| tracing::warn!("a seed is left out for now: {error:#}"));
        let given_listen = listen.to_owned();
        let (listen, advertise) = (resolve_peer(listen)?[0], resolve_peer(&given)?[0]);
        let was_local = is_local(advertise);
        let mut addresses = Addresses {
            listen,
            advertise,
            foothold: Foothold::LOOPBACK,
            seeds,
            given,
            given_listen,
            given_seeds,
            was_local,
        };
        addresses.advertise = addresses.own().unwrap_or(advertise);
        addresses.foothold = find_foothold(&addresses.given, addresses.advertise)?;
        Ok(addresses)
    }

    /// Where others reach this peer now, if that can be told.
    fn own(&self) -> Option<SocketAddr> {
        let mut found = resolve_peer(&self.given).ok()?;
        found.sort_by_key(|it| (it.is_ipv4() != self.listen.is_ipv4(), *it != self.advertise));
        let address = found[0];
        let is_useless = match is_name(&self.given) {
            true => address.ip().is_loopback(),
            false => self.was_local && !is_local(address),
        };
        if !is_useless || !self.listen.ip().is_unspecified() {
            return Some(address);
        }
        let afar = self.seeds.iter().filter(|seed| !seed.ip().is_loopback());
        afar.copied().find_map(source_towards).map(|ip| SocketAddr::new(ip, address.port()))
    }

    /// Keeps the peer's address and seeds up to date, for as long as it runs.
    pub async fn follow(mut self, peer: PeerHandle, mut alarm: Alarm) -> Option<()> {
        // Only a peer that listens on every address can move to another by itself.
        let is_bound = self.advertise.ip().is_loopback() || !self.listen.ip().is_unspecified();
        let is_fixed = !is_name(&self.given) && is_bound;
        let has_names = self.given_seeds.iter().any(|seed| is_name(seed));
        let is_final = is_fixed && !has_names && !is_name(&self.given_listen);
        let mut glances = Glances::default();
        // A machine may let a peer listen on an address that it has yet to get.
        while !(is_final && self.foothold.has_address) {
            alarm.sleep(GLANCE).await;
            if !glances.call_for_look(is_local(self.advertise)) {
                continue;
            }
            let (seeds, old_seeds) = (self.seeds.clone(), self.seeds.clone());
            let old_foothold = self.foothold.clone();
            let is_short = seeds.len() < self.given_seeds.len();
            let is_lost = peer.visit(move |host| doubts_seeds(host, &seeds, is_short)).await?;
            self = tokio::task::spawn_blocking(move || self.renewed(is_lost)).await.ok()?;
            let (listen, address, seeds) = (self.listen, self.advertise, self.seeds.clone());
            let foothold = self.foothold.clone();
            let update = move |host: &mut Host| {
                if foothold != old_foothold {
                    host.set_foothold(foothold);
                }
                if let Err(error) = host.listen_on(listen) {
                    tracing::warn!("{error:#}");
                }
                host.set_address(address);
                if seeds != old_seeds {
                    host.set_seeds(seeds);
                }
            };
            peer.visit(update).await?;
        }
        None
    }

    fn renewed(mut self, with_seeds: bool) -> Addresses {
        let seeds = with_seeds.then(|| resolve_seeds(&self.given_seeds).0);
        self.seeds = seeds.filter(|seeds| !seeds.is_empty()).unwrap_or(self.seeds);
        let mut found = resolve_peer(&self.given_listen).unwrap_or_default();
        found.sort_by_key(|it| (it.is_ipv4() != self.listen.is_ipv4(), *it != self.listen));
        self.listen = found.into_iter().find(|it| is_local(*it)).unwrap_or(self.listen);
        self.advertise = self.own().unwrap_or(self.advertise);
        self.foothold = find_foothold(&self.given, self.advertise).unwrap_or(self.foothold);
        self
    }
}

/// Whether a seed may have moved where this peer must call it. Otherwise none is looked up, so that
/// a large fabric spares its name servers.
fn doubts_seeds(host: &Host, seeds: &[SocketAddr], is_short: bool) -> bool {
    let view = host.peer().view().filter(|_| host.peer().has_majority(host.now().time));
    view.is_none_or(|view| {
        let is_up = |&seed| view.peer_at(Endpoint::Peer(seed)).is_some_and(|it| view.is_up(it));
        view.up_count() < view.roster_len() && (is_short || !seeds.iter().all(is_up))
    })
}

fn is_local(mut address: SocketAddr) -> bool {
    address.set_port(0);
    let error = UdpSocket::bind(address).err();
    error.is_none_or(|error| error.kind() != std::io::ErrorKind::AddrNotAvailable)
}

/// The address from which this machine would reach `to`. No packet is sent.
fn source_towards(to: SocketAddr) -> Option<IpAddr> {
    let any = if to.is_ipv4() {
        IpAddr::from(Ipv4Addr::UNSPECIFIED)
    } else {
        Ipv6Addr::UNSPECIFIED.into()
    };
    let socket = UdpSocket::bind((any, 0)).ok()?;
    socket.connect(to).ok()?;
    Some(socket.local_addr().ok()?.ip())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_address_is_looked_up_at_once_and_a_routers_is_not() {
        let mut glances = Glances::default();
        let mut looks =
            |count, has_address| (0..count).filter(|_| glances.call_for_look(has_address)).count();
        assert_eq!([looks(100, false), looks(100, true)], [2, 2]);
        assert_eq!([looks(50, false), looks(100, false)], [50, 2]);
    }
}
