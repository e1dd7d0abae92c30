//! Real membership machines on a model network, which checks that they never disagree.

use selvedge_membership::{Identity, Membership, Notice, Tuning, founding_files};
use selvedge_store::testing::{Bench, Disk};
use selvedge_types::disk::DiskDone;
use selvedge_types::net::{Endpoint, Frame, LinkEvent, Protocol, SocketAddr};
use selvedge_types::{
    Bytes, Cx, Duration, Event, FabricId, Hash, PeerId, Rng, Time, TrustLevel, ViewVersion,
};
use selvedge_view::{Founding, Grace, Unshared, View, Views};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub const FABRIC: FabricId = FabricId(7);

pub fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

enum Input {
    Frame(usize, Frame),
    Link(usize),
    Disk,
    Tick,
}

/// An address, with its disk and the process that runs there, if any.
pub struct Host {
    pub identity: Identity,
    pub bench: Bench,
    pub machine: Option<Membership>,
    pub trust_level: Option<TrustLevel>,
    pub fatal: Option<String>,
    pub disk_delay: Duration,
    /// Whether the host answers a connection with a refusal while no process runs.
    refuses: bool,
    site: usize,
    starts: u32,
    paused_until: Time,
    tick_at: Time,
    is_disk_busy: bool,
}

pub struct World {
    pub now: Time,
    pub hosts: Vec<Host>,
    pub rng: Rng,
    pub tuning: Tuning,
    /// How the processes that start from now on compute views.
    pub views: Arc<dyn Views>,
    /// While set, keeps every frame sent.
    pub captured: Option<Vec<Frame>>,
    /// Frames from the first host to the second are lost.
    pub cuts: BTreeSet<(usize, usize)>,
    /// Every version that any process has adopted, with its digest.
    pub chain: BTreeMap<ViewVersion, Hash>,
    /// The frames sent for joining, agreeing and fetching.
    pub frames: usize,
    sites: usize,
    queue: BTreeMap<(Time, u64), (usize, u32, Input)>,
    inputs: u64,
}

pub fn address(host: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], 1 + host as u16))
}

impl World {
    /// Founders that have their folders, and have not started.
    pub fn founded(seed: u64, peers: usize, sites: usize) -> World {
        let mut world = World {
            now: Time(0),
            hosts: Vec::new(),
            rng: Rng::new(seed),
            tuning: Tuning::default(),
            views: Arc::new(Unshared),
            captured: None,
            cuts: BTreeSet::new(),
            chain: BTreeMap::new(),
            frames: 0,
            sites,
            queue: BTreeMap::new(),
            inputs: 0,
        };
        for _ in 0..peers {
            world.add_host();
        }
        let members = world.hosts.iter().map(|host| host.identity.applicant()).collect();
        let grace = Grace::default();
        let founding = Founding { fabric: FABRIC, slots: 16, members, declared: vec![], grace };
        let view = View::found(founding).unwrap();
        for host in &mut world.hosts {
            for (name, parts) in founding_files(&view, &host.identity.name) {
                host.bench.disk.insert(&name, &parts);
            }
        }
        world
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
        let (at, site) = (self.hosts.len(), self.hosts.len() % self.sites);
        let identity = Identity {
            fabric: FABRIC,
            name: format!("p{at}").into(),
            site: format!("s{site}").into(),
            address: address(at),
            weight: 1,
            kinds: vec![],
            seeds: (0..3).map(address).collect(),
        };
        self.hosts.push(Host {
            identity,
            bench: Bench::new(self.rng.u64()),
            machine: None,
            trust_level: None,
            fatal: None,
            disk_delay: ms(1),
            refuses: true,
            site,
            starts: 0,
            paused_until: Time(0),
            tick_at: Time::NEVER,
            is_disk_busy: false,
        });
        at
    }

    pub fn start(&mut self, at: usize) {
        let host = &mut self.hosts[at];
        assert!(host.machine.is_none());
        (host.starts, host.trust_level, host.fatal) = (host.starts + 1, None, None);
        (host.paused_until, host.tick_at, host.is_disk_busy) = (Time(0), Time::NEVER, false);
        (host.bench.now, host.bench.sender) = (self.now, Default::default());
        let (identity, tuning) = (host.identity.clone(), self.tuning.clone());
        let cx = &mut host.bench.cx();
        host.machine = Some(Membership::boot(cx, identity, self.views.clone(), tuning));
        self.with(at, |_, _| {});
    }

    pub fn kill(&mut self, at: usize) {
        let host = &mut self.hosts[at];
        (host.machine, host.refuses) = (None, true);
        host.bench.kill();
    }

    pub fn cut_power(&mut self, at: usize) {
        self.kill(at);
        self.hosts[at].refuses = false;
        self.hosts[at].bench.disk.crash();
    }

    pub fn restart_from(&mut self, at: usize, disk: Disk) {
        self.kill(at);
        self.hosts[at].bench.disk = disk;
        self.start(at);
    }

    pub fn pause(&mut self, at: usize, span: Duration) {
        self.hosts[at].paused_until = self.now + span;
    }

    /// Cuts `side` off from every other host, both ways.
    pub fn partition(&mut self, side: &[usize]) {
        for other in (0..self.hosts.len()).filter(|host| !side.contains(host)) {
            self.cuts.extend(side.iter().flat_map(|&host| [(host, other), (other, host)]));
        }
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
        let awake = self.hosts.iter().filter(|host| host.paused_until <= self.now);
        let mut views = awake.filter_map(|host| host.machine.as_ref()?.view());
        views.all(|view| !view.is_up(PeerId(peer as u32)))
    }

    #[track_caller]
    pub fn converge(&mut self, limit: Duration) -> Duration {
        self.until(limit, World::is_converged)
    }

    /// Runs until `holds`, and says how long that took.
    #[track_caller]
    pub fn until(&mut self, limit: Duration, holds: impl Fn(&World) -> bool) -> Duration {
        let began = self.now;
        while !holds(self) {
            assert!(self.now - began < limit, "not within {limit:?}: {}", self.describe());
            self.run(ms(2));
        }
        self.now - began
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
        let end = self.now + span;
        while let Some(entry) = self.queue.first_entry().filter(|entry| entry.key().0 <= end) {
            let ((time, _), (at, start, input)) = entry.remove_entry();
            self.now = time;
            self.deliver(at, start, input);
        }
        self.now = end;
    }

    fn deliver(&mut self, at: usize, start: u32, input: Input) {
        let host = &mut self.hosts[at];
        if host.machine.is_none() || host.starts != start {
            if let (Input::Frame(from, _), true) = (input, host.machine.is_none() && host.refuses) {
                self.transmit(at, from, Input::Link(at));
            }
            return;
        }
        if host.paused_until > self.now {
            let until = host.paused_until;
            return self.schedule(until, at, input);
        }
        match input {
            Input::Frame(from, frame) => self.with(at, |machine, cx| {
                let (from, envelope) = (Endpoint::Peer(address(from)), frame.open().unwrap());
                machine.heard(cx, from, envelope.sender);
                machine.on_frame(cx, from, envelope, Bytes::clone(&frame.body)).unwrap();
            }),
            Input::Link(to) => self.with(at, |machine, cx| {
                machine.on_link(cx, Endpoint::Peer(address(to)), LinkEvent::Refused);
            }),
            Input::Disk => {
                host.is_disk_busy = false;
                let done: Option<DiskDone> = host.bench.step();
                self.with(at, |machine, cx| machine.on_disk(cx, done.expect("one was waiting")));
            }
            Input::Tick if host.tick_at > self.now => {}
            Input::Tick => {
                host.tick_at = Time::NEVER;
                self.with(at, Membership::tick);
            }
        }
    }

    /// Gives one input to the process at `at`, and acts on what comes out.
    pub fn with(&mut self, at: usize, input: impl FnOnce(&mut Membership, &mut Cx)) {
        let host = &mut self.hosts[at];
        let machine = host.machine.as_mut().expect("the process runs");
        host.bench.now = self.now;
        let mut cx = host.bench.cx();
        input(machine, &mut cx);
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
                    assert_eq!(agreed, digest, "the chain forks at view {version}");
                }
                Event::Fatal(cause) => (host.fatal, exits) = (Some(cause), true),
                _ => {}
            }
        }
        let (deadline, delay) = (machine.deadline().max(self.now), host.disk_delay);
        let sends = std::mem::take(&mut host.bench.out.sends);
        let ticks = deadline < host.tick_at;
        host.tick_at = host.tick_at.min(deadline);
        if !host.bench.out.disk.is_empty() && !std::mem::replace(&mut host.is_disk_busy, true) {
            self.schedule(self.now + delay, at, Input::Disk);
        }
        if ticks {
            self.schedule(deadline, at, Input::Tick);
        }
        for sent in sends {
            self.captured.iter_mut().for_each(|frames| frames.push(sent.frame.clone()));
            let Endpoint::Peer(to) = sent.to else { unreachable!("there are no clients") };
            self.frames += usize::from(sent.frame.open().unwrap().protocol != Protocol::Detector);
            self.transmit(at, usize::from(to.port().wrapping_sub(1)), Input::Frame(at, sent.frame));
        }
        if exits {
            self.kill(at);
        }
    }

    /// Round trips are 0.2 ms inside a site, and from 10 to 120 ms between sites.
    fn transmit(&mut self, from: usize, to: usize, input: Input) {
        if to < self.hosts.len() && !self.cuts.contains(&(from, to)) {
            let (a, b) = (self.hosts[from].site as u64, self.hosts[to].site as u64);
            let pair = a.min(b) << 32 | a.max(b);
            let micros = if a == b { 100 } else { 5000 + Rng::new(pair).below(55_000) };
            self.schedule(self.now + Duration::from_micros(micros), to, input);
        }
    }

    fn schedule(&mut self, time: Time, at: usize, input: Input) {
        self.inputs += 1;
        self.queue.insert((time, self.inputs), (at, self.hosts[at].starts, input));
    }
}
