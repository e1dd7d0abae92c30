//! Carries packets between the hosts.
//!
//! Each site has two halves. [`Outbound`] takes what leaves the site through the uplink and the
//! internet. [`Inbound`] holds what comes until it is due, and takes it through the downlink.

use super::carrier;
use super::faults::{Faults, Orphans};
use super::hosts::{Host, Hosts, Role};
use super::nat::Nat;
use super::packet::Header;
use anyhow::Result;
use parking_lot::{Mutex, RwLock};
use selvedge_scenario::{DOWNLOAD_ROUND_TRIP, Gateway, Internet, Line, Topology, Workload};
use selvedge_types::{Duration, Rng, Time};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Instant;

/// The next thing that a held packet meets.
#[derive(Clone, Copy)]
enum Stage {
    Downlink,
    ClientLine,
    Host,
}

struct Held {
    stage: Stage,
    to: usize,
    header: Header,
    bytes: Vec<u8>,
}

/// What other threads touch of a site.
struct Site {
    mail: Mutex<Vec<(Time, Held)>>,
    nat: Option<Mutex<Nat>>,
}

pub struct Relay {
    pub hosts: Hosts,
    pub faults: RwLock<Faults>,
    pub bytes: AtomicU64,
    pub overflows: AtomicU64,
    pub is_stopped: AtomicBool,
    internet: Internet,
    topology: Topology,
    /// One more than the scenario has, for the hosts at no site.
    sites: Vec<Site>,
    began: Instant,
}

impl Relay {
    pub fn start(workload: &Workload, internet: Internet, hosts: Hosts) -> Result<Arc<Relay>> {
        let count = internet.gateways.len();
        let nat = |site| Some(Mutex::new(Nat::new(internet.gateways.get::<usize>(site)?.nat?)));
        let relay = Arc::new(Relay {
            hosts,
            faults: RwLock::new(Faults::new(workload.scenario().most_peers(), count)),
            bytes: AtomicU64::new(0),
            overflows: AtomicU64::new(0),
            is_stopped: AtomicBool::new(false),
            sites: (0..=count)
                .map(|site| Site { mail: Mutex::default(), nat: nat(site) })
                .collect(),
            internet,
            topology: workload.topology().clone(),
            began: Instant::now(),
        });
        let mut rng = Rng::new(workload.seed());
        let halves = (0..=count).map(|site| {
            let (gateway, rng) = (relay.internet.gateways.get(site).copied(), rng.fork());
            let outbound = Outbound { gateway, orphans: Orphans::default(), rng };
            (outbound, Inbound { site, gateway, held: BTreeMap::new(), serial: 0 })
        });
        carrier::start(&relay, halves.collect())?;
        Ok(relay)
    }

    pub fn now(&self) -> Time {
        Time(0) + self.began.elapsed()
    }

    fn one_way(&self, from: usize, to: usize) -> Duration {
        let is_download = from.max(to) == self.topology.sites();
        (if is_download { DOWNLOAD_ROUND_TRIP } else { self.topology.round_trip(from, to) }) / 2
    }

    fn cross(&self, line: &mut Line, at: Time, packet: &[u8]) -> Option<Time> {
        let crossed = line.cross(at, packet.len() as u64);
        if crossed.is_none() {
            self.overflows.fetch_add(1, Relaxed);
        }
        crossed
    }

    fn hold(&self, until: Time, held: Held) {
        self.sites[self.hosts.all[held.to].site].mail.lock().push((until, held));
    }
}

/// A packet that the host's kernel has no room for is lost like any other.
fn deliver(to: &Host, packet: &[u8]) {
    _ = to.device.send(packet);
}

pub struct Outbound {
    /// Only its lines' upward halves are used.
    gateway: Option<Gateway>,
    orphans: Orphans,
    rng: Rng,
}

impl Outbound {
    /// Takes a packet as far as the other site's line. `None` means that it went no further.
    pub fn carry(&mut self, relay: &Relay, from: usize, packet: &[u8]) -> Option<()> {
        let header = Header::of(packet)?;
        let to = relay.hosts.at(*header.flow.to.ip())?;
        let (source, target) = (&relay.hosts.all[from], &relay.hosts.all[to]);
        let faults = relay.faults.read();
        if faults.lose(source.role, target.role, &mut self.rng)
            || self.orphans.sent(&header, faults.of(source.role).power_losses)
        {
            return None;
        }
        drop(faults);
        let is_local = source.site == target.site;
        if is_local && !source.has_line && !target.has_line
            || [source.role, target.role].contains(&Role::Runner)
        {
            deliver(target, packet);
            return Some(());
        }

        let mut at = relay.now();
        if source.has_line {
            at = relay.cross(&mut self.gateway.as_mut()?.client_line.as_mut()?.up, at, packet)?;
        }
        if !is_local {
            at = self.leave(relay, at, from, target, &header, packet)?;
        }
        let stage = if is_local { Stage::ClientLine } else { Stage::Downlink };
        relay.hold(at, Held { stage, to, header, bytes: packet.to_vec() });
        Some(())
    }

    /// When a packet that reaches the site's gateway `at` reaches the other site's, if it does.
    fn leave(
        &mut self,
        relay: &Relay,
        mut at: Time,
        from: usize,
        target: &Host,
        header: &Header,
        packet: &[u8],
    ) -> Option<Time> {
        let (here, there) = (relay.hosts.all[from].site, target.site);
        let one_way = relay.one_way(here, there);
        if relay.sites[here].nat.as_ref().is_some_and(|nat| !nat.lock().lets_out(at, header)) {
            let bytes = header.reset()?;
            let reset = Held { stage: Stage::Host, to: from, header: Header::of(&bytes)?, bytes };
            relay.hold(at + 2 * one_way, reset);
            return None;
        }
        if let Some(gateway) = &mut self.gateway {
            (gateway.udp || !header.flow.is_udp).then_some(())?;
            at = relay.cross(&mut gateway.line.up, at, packet)?;
        }
        if !matches!(target.role, Role::Fabric(_)) {
            return Some(at + one_way);
        }
        relay.bytes.fetch_add(packet.len() as u64, Relaxed);
        let internet = &relay.internet;
        let is_lost = internet.loss.happens(&mut self.rng) || internet.is_in_burst(here, there, at);
        (!is_lost).then(|| at + one_way + internet.jitter(here, there, at))
    }
}

pub struct Inbound {
    pub site: usize,
    /// Only its lines' downward halves are used.
    gateway: Option<Gateway>,
    held: BTreeMap<(Time, u64), Held>,
    serial: u64,
}

impl Inbound {
    /// Mail from other sites is never due sooner than this after it was posted, so it need wake nobody.
    pub fn notice(&self, relay: &Relay) -> Duration {
        let others = (0..relay.sites.len()).filter(|&other| other != self.site);
        others.map(|other| relay.one_way(other, self.site)).fold(Duration::MAX, Duration::min)
    }

    /// Moves on all that is due, and returns when more is.
    pub fn release(&mut self, relay: &Relay, now: Time) -> Time {
        relay.sites[self.site].mail.lock().drain(..).for_each(|(until, it)| self.hold(until, it));
        while let Some(first) = self.held.first_entry().filter(|first| first.key().0 <= now) {
            let ((at, _), held) = first.remove_entry();
            self.advance(relay, at, held);
        }
        self.held.first_key_value().map_or(Time::NEVER, |((until, _), _)| *until)
    }

    fn hold(&mut self, until: Time, held: Held) {
        self.serial += 1;
        self.held.insert((until, self.serial), held);
    }

    /// Takes a packet through its next stage. `None` means that it went no further.
    fn advance(&mut self, relay: &Relay, at: Time, held: Held) -> Option<()> {
        let target = &relay.hosts.all[held.to];
        let (line, stage) = match (held.stage, &mut self.gateway) {
            (Stage::Downlink, Some(gateway)) => {
                let nat = relay.sites[self.site].nat.as_ref();
                let is_let_in = (gateway.udp || !held.header.flow.is_udp)
                    && nat.is_none_or(|nat| nat.lock().lets_in(at, &held.header));
                (is_let_in.then_some(&mut gateway.line.down)?, Stage::ClientLine)
            }
            (Stage::ClientLine, Some(gateway)) if target.has_line => {
                (&mut gateway.client_line.as_mut()?.down, Stage::Host)
            }
            _ => {
                let is_on = !relay.faults.read().of(target.role).is_dark;
                return is_on.then(|| deliver(target, &held.bytes));
            }
        };
        let crossed = relay.cross(line, at, &held.bytes)?;
        self.hold(crossed, Held { stage, ..held });
        Some(())
    }
}
