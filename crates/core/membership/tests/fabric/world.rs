//! Real membership machines on a model network, which checks that they never disagree.

use selvedge_membership::{
    Admission, Foothold, Identity, Membership, Notice, SoleRights, Tuning, founding_files,
};
use selvedge_store::testing::{Bench, Disk};
use selvedge_testkit::{Input, Network, Nodes, Packet, address, ms, node_at};
use selvedge_types::disk::DiskDone;
use selvedge_types::net::{Endpoint, Frame, LinkEvent, Protocol};
use selvedge_types::{
    Bytes, Cx, Duration, Event, FabricId, Hash, PeerId, Rng, SmolStr, Time, TrustLevel, ViewVersion,
};
use selvedge_view::{Founding, Grace, Unshared, View, Views};
use std::collections::BTreeMap;
use std::sync::Arc;

pub const FABRIC: FabricId = FabricId(7);

/// A host's disk has done its next operation.
pub struct DiskReady;

/// An address, with its disk and the process that runs there, if any.
pub struct Host {
    pub identity: Identity,
    pub bench: Bench,
    pub machine: Option<Membership>,
    pub trust_level: Option<TrustLevel>,
    pub fatal: Option<String>,
    pub disk_delay: Duration,
    /// How far its wall clock is ahead.
    pub clock_error_ms: u64,
    /// Whether only its own resolver leads its name to it.
    pub is_self_named: bool,
    /// Hosts that have the same number here are one machine, and so find each other's own names.
    pub resolver: Option<u8>,
    site: usize,
    is_disk_busy: bool,
}

pub struct World {
    pub net: Network<DiskReady>,
    pub hosts: Vec<Host>,
    pub rng: Rng,
    pub tuning: Tuning,
    /// How the processes that start from now on compute views.
    pub views: Arc<dyn Views>,
    /// While set, keeps every frame sent.
    pub captured: Option<Vec<Frame>>,
    /// Every version that any process has adopted, with its digest.
    pub chain: BTreeMap<ViewVersion, Hash>,
    /// Whether a cut answers as a closed port does, like a firewall that rejects.
    pub cuts_refuse: bool,
    /// The frames sent for joining, agreeing and fetching.
    pub frames: usize,
    sites: usize,
}

impl World {
    /// Founders that have their folders, and have not started.
    pub fn founded(seed: u64, peers: usize, sites: usize) -> World {
        World::founded_with(seed, peers, sites, Grace::default())
    }

    pub fn founded_with(seed: u64, peers: usize, sites: usize, grace: Grace) -> World {
        let (mut world, view) = World::planned(seed, peers, sites, grace);
        world.write_first_view(&view);
        world
    }

    /// Gives the planned founders their folders, under the names that they have now.
    pub fn found_as_named(&mut self) {
        self.write_first_view(&self.first_view(Grace::default()));
    }

    fn write_first_view(&mut self, view: &View) {
        for host in &mut self.hosts {
            for (name, parts) in founding_files(view, Default::default(), &host.identity.name) {
                host.bench.disk.insert(&name, &parts);
            }
        }
    }

    fn first_view(&self, grace: Grace) -> View {
        let members = self.hosts.iter().map(|host| host.identity.applicant()).collect();
        View::found(Founding { fabric: FABRIC, slots: 16, members, declared: vec![], grace })
            .unwrap()
    }

    /// Founders with empty disks, and a first view that names no disks.
    pub fn planned(seed: u64, peers: usize, sites: usize, grace: Grace) -> (World, View) {
        let mut world = World {
            net: Network::new(0, Time(0)),
            hosts: Vec::new(),
            rng: Rng::new(seed),
            tuning: Tuning::default(),
            views: Arc::new(Unshared),
            captured: None,
            chain: BTreeMap::new(),
            cuts_refuse: false,
            frames: 0,
            sites,
        };
        for _ in 0..peers {
            world.add_host();
        }
        world.hosts[0].identity.sole.may_act_alone = peers == 1;
        let view = world.first_view(grace);
        (world, view)
    }

    /// A fabric whose founders are all up.
    pub fn running(seed: u64, peers: usize, sites: usize) -> World {
        let mut world = World::founded(seed, peers, sites);
        (0..peers).for_each(|host| world.start(host));
        world.converge(ms(5000));
        world.run(ms(3000));
        world
    }

    /// A host with an empty disk and a name of its own.
    pub fn add_host(&mut self) -> usize {
        let (at, site) = (self.net.add_node(), self.hosts.len() % self.sites);
        let identity = Identity {
            fabric: FABRIC,
            name: format!("p{at}").into(),
            site: format!("s{site}").into(),
            address: address(at),
            region: None,
            foothold: Foothold::LOOPBACK,
            weight: 1,
            kinds: vec![],
            versions: vec![],
            seeds: (0..3).map(address).collect(),
            sole: SoleRights::default(),
        };
        if at == 1 {
            self.renew_founder();
        }
        self.hosts.push(Host {
            identity,
            bench: Bench::new(self.rng.u64()),
            machine: None,
            trust_level: None,
            fatal: None,
            disk_delay: ms(1),
            clock_error_ms: 0,
            is_self_named: false,
            resolver: None,
            site,
            is_disk_busy: false,
        });
        at
    }

    /// What `issue` does to the credentials of a fabric's only peer.
    fn renew_founder(&mut self) {
        let sole = &mut self.hosts[0].identity.sole;
        if std::mem::take(&mut sole.may_act_alone) {
            sole.first_joiner = Some("p1".into());
            if self.hosts[0].machine.is_some() {
                self.with(0, |machine, cx| machine.allow_first_joiner(cx, "p1".into()));
            }
        }
    }

    pub fn start(&mut self, at: usize) {
        let host = &mut self.hosts[at];
        assert!(host.machine.is_none());
        self.net.start(at);
        (host.trust_level, host.fatal, host.is_disk_busy) = (None, None, false);
        (host.bench.now, host.bench.sender) = (self.net.now(), Default::default());
        let (identity, tuning) = (host.identity.clone(), self.tuning.clone());
        let cx = &mut host.bench.cx();
        host.machine = Some(Membership::boot(cx, identity, self.views.clone(), tuning));
        self.with(at, |_, _| {});
    }

    pub fn kill(&mut self, at: usize) {
        self.net.kill(at);
        self.hosts[at].machine = None;
        self.hosts[at].bench.kill();
    }

    pub fn cut_power(&mut self, at: usize) {
        self.kill(at);
        self.net.power_off(at);
        self.hosts[at].bench.disk.crash();
    }

    pub fn restart_from(&mut self, at: usize, disk: Disk) {
        self.kill(at);
        self.hosts[at].bench.disk = disk;
        self.start(at);
    }

    /// A new host with a copy of the folder of `from`. No name leads to it, and its seeds are all hosts.
    pub fn copy_host(&mut self, from: usize) -> usize {
        let (to, identity) = (self.add_host(), self.hosts[from].identity.clone());
        let seeds = (0..=to).map(address).collect();
        self.hosts[to].identity =
            Identity { address: address(to), foothold: Foothold::LOOPBACK, seeds, ..identity };
        self.hosts[to].bench.disk = self.hosts[from].bench.disk.clone();
        to
    }

    /// Gives a running host another address, and so another number. Its name follows it.
    pub fn readdress(&mut self, from: usize) -> usize {
        let to = self.add_host();
        self.hosts.swap(from, to);
        self.net.kill(from);
        self.net.start(to);
        (self.hosts[to].identity.address, self.hosts[to].is_disk_busy) = (address(to), false);
        self.with(to, |machine, cx| machine.set_address(cx, address(to)));
        to
    }

    /// Has a name lead to this host, or none.
    pub fn set_anchor(&mut self, at: usize, anchor: Option<SmolStr>) {
        self.hosts[at].identity.foothold.anchor = anchor;
        let foothold = self.hosts[at].identity.foothold.clone();
        if self.hosts[at].machine.is_some() {
            self.with(at, |machine, cx| machine.set_foothold(cx, foothold));
        }
    }

    /// Gives each peer a name, and waits for views to list those.
    pub fn name_all(&mut self) {
        (0..self.hosts.len()).for_each(|at| self.set_anchor(at, Some(format!("h{at}:1").into())));
        self.run(ms(3000));
        assert!(self.view(0).members().all(|(_, member)| member.anchor.is_some()));
    }

    /// Has the next start on the host `at` be this peer's, with the name from [`World::name_all`].
    pub fn house(&mut self, peer: usize, at: usize) {
        let identity = &mut self.hosts[at].identity;
        (identity.name, identity.foothold.anchor) =
            (format!("p{peer}").into(), Some(format!("h{peer}:1").into()));
    }

    pub fn serves(&self, at: usize) -> bool {
        self.hosts[at].machine.as_ref().is_some_and(|it| it.has_majority(self.net.now()))
    }

    pub fn view(&self, at: usize) -> Arc<View> {
        self.hosts[at].machine.as_ref().and_then(Membership::view).expect("it has a view").clone()
    }

    pub fn proposer(&self, asked: usize) -> usize {
        self.view(asked).proposer().expect("someone is up").0 as usize
    }

    pub fn newest(&self) -> u64 {
        self.chain.last_key_value().map_or(0, |(version, _)| version.0)
    }

    fn machines(&self) -> impl Iterator<Item = &Membership> {
        self.hosts.iter().filter_map(|host| host.machine.as_ref())
    }

    /// Whether all running processes hold the newest view, in which just they are up.
    pub fn is_converged(&self) -> bool {
        let (running, newest) = (self.machines().count(), self.newest());
        self.machines().all(|machine| {
            machine.view().zip(machine.me()).is_some_and(|(view, me)| {
                view.version().0 == newest && view.is_up(me) && view.up_count() == running
            })
        })
    }

    /// Whether every process that runs and is not paused has `peer` down.
    pub fn is_known_down(&self, peer: usize) -> bool {
        let awake = (0..self.hosts.len()).filter(|&at| self.net.is_awake(at));
        let mut views = awake.filter_map(|at| self.hosts[at].machine.as_ref()?.view());
        views.all(|view| !view.is_up(PeerId(peer as u32)))
    }

    #[track_caller]
    pub fn converge(&mut self, limit: Duration) -> Duration {
        self.until(limit, World::is_converged)
    }

    /// Runs until `holds`, and says how long that took.
    #[track_caller]
    pub fn until(&mut self, limit: Duration, holds: impl Fn(&World) -> bool) -> Duration {
        let began = self.net.now();
        while !holds(self) {
            assert!(self.net.now() - began < limit, "not within {limit:?}: {}", self.describe());
            self.run(ms(2));
        }
        self.net.now() - began
    }

    fn describe(&self) -> String {
        let one = |(at, host): (usize, &Host)| {
            let view = host.machine.as_ref().and_then(Membership::view);
            let view = view.map(|view| (view.version().0, view.up_count(), view.roster_len()));
            let me = host.machine.as_ref().and_then(Membership::me);
            format!("\n{at}: view, up, roster {view:?}, listed as {me:?}, {:?}", host.fatal)
        };
        self.hosts.iter().enumerate().take(50).map(one).collect()
    }

    pub fn run(&mut self, span: Duration) {
        self.run_until(self.net.now() + span);
    }

    /// Gives one input to the process at `at`, and acts on what comes out.
    pub fn with(&mut self, at: usize, input: impl FnOnce(&mut Membership, &mut Cx)) {
        let host = &mut self.hosts[at];
        let machine = host.machine.as_mut().expect("the process runs");
        host.bench.now = self.net.now();
        let mut cx = host.bench.cx();
        cx.wall_ms += host.clock_error_ms;
        input(machine, &mut cx);
        // These folders have no roles.
        machine.must_keep_roles().into_iter().for_each(|_| machine.on_roles_kept());
        machine.flush(&mut cx);
        let mut exits = false;
        while let Some(notice) = machine.poll() {
            match notice {
                Notice::Admitted(trust_level) => {
                    assert!(host.trust_level.replace(trust_level).is_none())
                }
                Notice::MayStop => machine.close(&mut cx),
                Notice::Closed => exits = true,
                Notice::View { .. } | Notice::Proof | Notice::Unanswered(_) => {}
            }
        }
        host.bench.sender = cx.sender;
        for event in std::mem::take(&mut host.bench.out.events) {
            match event {
                Event::ViewAdopted { version, digest } => {
                    let agreed = *self.chain.entry(version).or_insert(digest);
                    assert!(agreed == digest, "the chain forks at view {version}");
                }
                Event::Fatal(cause) => (host.fatal, exits) = (Some(cause), true),
                _ => {}
            }
        }
        let (deadline, delay) = (machine.deadline(), host.disk_delay);
        let sends = std::mem::take(&mut host.bench.out.sends);
        if !host.bench.out.disk.is_empty() && !std::mem::replace(&mut host.is_disk_busy, true) {
            self.net.schedule(delay, at, Input::Local(DiskReady));
        }
        self.net.set_timer(at, deadline);
        for sent in sends {
            self.captured.iter_mut().for_each(|frames| frames.push(sent.frame.clone()));
            let Endpoint::Peer(to) = sent.to else { unreachable!("there are no clients") };
            self.frames += usize::from(sent.frame.open().unwrap().protocol != Protocol::Detector);
            // A released sample lists an address that no host has.
            let is_own = node_at(to) >= self.hosts.len() && to == self.hosts[at].identity.address;
            let to = if is_own { at } else { node_at(to) };
            if to < self.hosts.len() && self.cuts_refuse && self.net.is_cut(at, to) {
                self.net.schedule(ms(1), at, Input::Link(to, LinkEvent::Refused));
            } else if to < self.hosts.len() {
                self.net.send(Packet { from: at, to, frame: sent.frame }, self.delay(at, to));
            }
        }
        if exits {
            return self.kill(at);
        }
        self.check_addresses(at);
        self.look_up(at);
    }

    /// A name leads to the host that has it as its anchor, and of several to one that runs.
    fn look_up(&mut self, at: usize) {
        for name in std::mem::take(&mut self.hosts[at].bench.out.look_ups) {
            let own = self.hosts[at].resolver;
            let is_near =
                |other: usize| other == at || own.is_some() && self.hosts[other].resolver == own;
            let named = self.hosts.iter().enumerate().filter(|&(other, host)| {
                host.identity.foothold.anchor.as_ref() == Some(&name)
                    && (is_near(other) || !host.is_self_named)
            });
            let best = named.max_by_key(|&(other, host)| (is_near(other), host.machine.is_some()));
            let found = Vec::from_iter(best.map(|(other, _)| address(other)));
            if self.hosts[at].machine.is_some() {
                self.with(at, |machine, cx| machine.on_looked_up(cx, name, found));
            }
        }
    }

    fn check_addresses(&mut self, at: usize) {
        for check in std::mem::take(&mut self.hosts[at].bench.out.address_checks) {
            let there = node_at(check.address);
            let found = self.net.is_awake(there).then(|| self.hosts[there].identity.name.clone());
            let found = found.filter(|name| check.names.contains(name));
            self.with(at, |machine, cx| machine.on_address_checked(cx, check.address, found));
        }
    }

    /// Round trips are 0.2 ms inside a site, and from 10 to 120 ms between sites.
    fn delay(&self, from: usize, to: usize) -> Duration {
        let (a, b) = (self.hosts[from].site as u64, self.hosts[to].site as u64);
        let pair = a.min(b) << 32 | a.max(b);
        Duration::from_micros(if a == b { 100 } else { 5000 + Rng::new(pair).below(55_000) })
    }
}

impl Nodes for World {
    type Local = DiskReady;

    fn network(&mut self) -> &mut Network<DiskReady> {
        &mut self.net
    }

    fn handle(&mut self, at: usize, input: Input<DiskReady>) {
        match input {
            Input::Packet(packet) => {
                let mut admission = Admission::Ignore;
                self.with(at, |machine, cx| {
                    let from = Endpoint::Peer(address(packet.from));
                    let envelope = packet.frame.open().unwrap();
                    admission = machine.admits(cx, from, &envelope);
                    if admission == Admission::Read {
                        machine.heard(cx, from, envelope.sender);
                        let body = Bytes::clone(&packet.frame.body);
                        machine.on_frame(cx, from, envelope, body).unwrap();
                    }
                });
                if admission == Admission::Later && self.hosts[at].machine.is_some() {
                    self.net.schedule(ms(5), at, Input::Packet(packet));
                }
            }
            Input::Link(to, event) => self.with(at, |machine, cx| {
                machine.on_link(cx, Endpoint::Peer(address(to)), event);
            }),
            Input::Local(DiskReady) => {
                let host = &mut self.hosts[at];
                host.is_disk_busy = false;
                let done: Option<DiskDone> = host.bench.step();
                self.with(at, |machine, cx| machine.on_disk(cx, done.expect("one was waiting")));
            }
            Input::Tick => self.with(at, Membership::tick),
        }
    }

    fn on_refused(&mut self, Packet { from, to, .. }: Packet) {
        if !self.net.is_cut(to, from) {
            self.net.schedule(self.delay(to, from), from, Input::Link(to, LinkEvent::Refused));
        }
    }
}
