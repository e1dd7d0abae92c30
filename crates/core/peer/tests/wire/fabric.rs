//! Five real peers and a real client, on a network that a test can tamper with.

use selvedge_peer::{Config, Identity, Input, Peer, Pressure, Tuning, founding_files};
use selvedge_role::Registry;
use selvedge_router::{Client, ClientConfig, ClientInput};
use selvedge_store::testing::Disk;
use selvedge_testkit::{self as testkit, Network, Packet, address};
use selvedge_types::disk::{Area, DiskRequest};
use selvedge_types::net::{Access, Endpoint, Frame};
use selvedge_types::operation::{Invocation, Operation, Order, Outcome, OutsideEffect, Topic};
use selvedge_types::*;
use selvedge_view::{Founding, Grace, RULES, Unshared, View};
use std::{collections::VecDeque, sync::Arc};

pub const PEERS: usize = 5;
/// The last peer joins later.
const FOUNDERS: usize = PEERS - 1;
pub const CLIENT: usize = PEERS;

const SLOTS: u32 = 4;
const STEP: Duration = Duration::from_millis(20);
/// Bounds the work of a run, since lies may set peers arguing for ever on links with no delay.
const MOST_DELIVERIES: usize = 40_000;

pub struct Fabric {
    pub net: Network<()>,
    pub rng: Rng,
    sites: usize,
    /// What the wall clocks showed at the start.
    pub first_wall_ms: u64,
    pub peers: Vec<Option<Peer>>,
    pub outcomes: Vec<(OpId, Outcome)>,
    /// Why processes gave up.
    pub fatal: Vec<String>,
    /// Effects that wait for a test to answer them, with their senders.
    pub outside: Vec<(usize, OpId, OutsideEffect)>,
    pub warnings: Vec<String>,
    pub disks: Vec<Disk>,
    /// What each machine keeps in its memory, unless every start follows a reboot.
    pub boot_records: Option<[Vec<u8>; PEERS]>,
    /// The machine whose role logs and chunks take for ever to read.
    pub loading: Option<usize>,
    /// This peer is killed after so many more moments, of which one precedes and one follows each
    /// operation of its disk.
    pub fuse: Option<(usize, usize)>,
    /// The area whose reads fail on every machine.
    pub unreadable: Option<Area>,
    /// The same on one machine.
    pub unreadable_at: Option<(usize, Area)>,
    /// The machine and area whose file operations wait.
    pub stalled: Option<(usize, Area)>,
    /// The operations that wait on every machine.
    pub waits: fn(&DiskRequest) -> bool,
    /// The frames that never arrive.
    pub loses: Box<dyn Fn(&Packet) -> bool>,
    /// The machine whose process has another name than the one it was founded with.
    renamed: Option<usize>,
    /// The peer that each machine runs.
    pub names: Vec<usize>,
    client: Option<Client>,
    /// What the client has proved.
    pub access: Access,
    deadlines: Vec<Time>,
    /// How long each machine has stood still with all its clocks.
    frozen_for: Vec<Duration>,
    requests: VecDeque<(usize, DiskRequest)>,
    pub tuning: Tuning,
    /// Planted in the processes that start from now on.
    pub bug: Option<&'static str>,
    pub scale: Scale,
    pub registry: Registry,
    /// The most that one input has taken, by the stopwatch of that.
    pub longest_round: Duration,
    ops: u64,
    deliveries: usize,
    pub most_deliveries: usize,
}

pub fn endpoint(node: usize) -> Endpoint {
    if node != CLIENT {
        Endpoint::Peer(address(node))
    } else {
        Endpoint::Client(ClientId(node as u64))
    }
}

/// The machines of so many founders. A sixth comes after the client.
pub fn nodes(founders: usize) -> impl Iterator<Item = usize> {
    (0..).filter(|&node| node != CLIENT).take(founders)
}

fn identity(node: usize, sites: usize) -> Identity {
    Identity {
        sole: Default::default(),
        fabric: FabricId(1),
        name: format!("p{node}").into(),
        site: format!("s{}", node % sites).into(),
        address: address(node),
        region: None,
        foothold: selvedge_peer::Foothold::LOOPBACK,
        weight: 1,
        kinds: vec!["list".into()],
        versions: Vec::new(),
        seeds: (0..FOUNDERS).filter(|&other| other != node).map(address).collect(),
    }
}

pub fn list(method: &str, args: &str) -> Invocation {
    let role = "list/0".parse().unwrap();
    Invocation { role, method: method.into(), args: Bytes::copy_from_slice(args.as_bytes()) }
}

impl Fabric {
    pub fn new(seed: u64) -> Fabric {
        Fabric::under_rules(seed, RULES)
    }

    /// Founds it as a build with these rules would have.
    pub fn under_rules(seed: u64, rules: u16) -> Fabric {
        Fabric::found(seed, rules, 3, FOUNDERS, SLOTS)
    }

    /// Each founder has a site of its own, and so three of the four slots.
    pub fn even(seed: u64) -> Fabric {
        Fabric::found(seed, RULES, FOUNDERS, FOUNDERS, SLOTS)
    }

    /// Every peer has a site of its own.
    pub fn with_slots(seed: u64, slots: u32) -> Fabric {
        Fabric::found(seed, RULES, PEERS, FOUNDERS, slots)
    }

    /// The first peer founds it alone.
    pub fn alone(seed: u64) -> Fabric {
        Fabric::found(seed, RULES, 3, 1, SLOTS)
    }

    /// Founded by all of `nodes(founders)`, each in a site of its own.
    pub fn of_size(seed: u64, founders: usize, slots: u32) -> Fabric {
        Fabric::found(seed, RULES, founders + 1, founders, slots)
    }

    fn found(seed: u64, rules: u16, sites: usize, founders: usize, slots: u32) -> Fabric {
        let machines = if founders > PEERS { founders + 1 } else { PEERS };
        let ends = machines.max(CLIENT + 1);
        let members = nodes(founders).map(|node| identity(node, sites).applicant()).collect();
        let (declared, grace) = (vec![("list".into(), 2)], Grace::default());
        let founding = Founding { fabric: FabricId(1), slots, members, declared, grace };
        let (view, mut rng) = (View::found(founding).unwrap().under_rules(rules), Rng::new(seed));
        let mut fabric = Fabric {
            tuning: Tuning::draw(&mut rng),
            sites,
            bug: None,
            scale: Probe::default().scale,
            registry: Registry::stock(),
            rng,
            first_wall_ms: 1_900_000_000_000,
            peers: (0..machines).map(|_| None).collect(),
            outcomes: Vec::new(),
            fatal: Vec::new(),
            outside: Vec::new(),
            warnings: Vec::new(),
            net: Network::new(ends, Time(1)),
            names: (0..machines).collect(),
            client: None,
            access: Access::Admin,
            disks: vec![Disk::new(seed); machines],
            boot_records: None,
            loading: None,
            fuse: None,
            unreadable: None,
            unreadable_at: None,
            stalled: None,
            waits: |_| false,
            loses: Box::new(|_| false),
            deadlines: vec![Time::NEVER; ends],
            frozen_for: vec![Duration::ZERO; ends],
            requests: VecDeque::new(),
            ops: 0,
            deliveries: 0,
            most_deliveries: MOST_DELIVERIES,
            longest_round: Duration::ZERO,
            renamed: None,
        };
        for node in nodes(founders) {
            for (name, parts) in
                founding_files(&view, Default::default(), &identity(node, sites).name)
            {
                fabric.disks[node].insert(&name, &parts);
            }
            fabric.start(node);
        }
        fabric.start(CLIENT);
        fabric
    }

    pub fn now(&self) -> Now {
        Now { time: self.net.now(), wall_ms: self.first_wall_ms + self.net.now().0 / 1_000_000 }
    }

    fn now_at(&self, node: usize) -> Now {
        let (now, lag) = (self.now(), self.frozen_for[node]);
        let time = Time(now.time.0 - lag.as_nanos() as u64);
        Now { time, wall_ms: now.wall_ms - lag.as_millis() as u64 }
    }

    /// Stops these machines with all their clocks, while the others go on.
    pub fn freeze(&mut self, nodes: &[usize], seconds: usize) {
        self.freeze_while(nodes, |fabric| fabric.wait(seconds));
    }

    pub fn freeze_while(&mut self, nodes: &[usize], meanwhile: impl FnOnce(&mut Fabric)) {
        let frozen = Vec::from_iter(nodes.iter().map(|&node| self.peers[node].take()));
        let since = self.net.now();
        meanwhile(self);
        for (&node, peer) in nodes.iter().zip(frozen) {
            self.peers[node] = peer;
            self.frozen_for[node] += self.net.now() - since;
        }
    }

    /// Starts a process, in place of any that runs there.
    pub fn start(&mut self, node: usize) {
        let (now, seed, mut out) = (self.now_at(node), self.rng.u64(), Outputs::default());
        let (views, probe, tuning) = (
            Arc::new(Unshared),
            Probe { bug: self.bug, scale: self.scale, ..Probe::default() },
            self.tuning.clone(),
        );
        self.requests.retain(|(owner, _)| *owner != node);
        if node == CLIENT {
            let (seeds, tuning) = (identity(node, self.sites).seeds, tuning.router);
            let config = ClientConfig { seeds, site: None, seed, views, probe, tuning };
            self.client = Some(Client::new(now, config, &mut out));
        } else {
            let (mut identity, registry) = (identity(node, self.sites), self.registry.clone());
            (identity.kinds, identity.versions) = (registry.kinds(), registry.versions());
            identity.sole.first_joiner = Some("p1".into());
            identity.sole.may_act_alone = self.names[node] == 0;
            let Identity { name, site, .. } = self::identity(self.names[node], self.sites);
            (identity.name, identity.site) = (name, site);
            if self.renamed == Some(node) {
                identity.name = "newcomer".into();
            }
            let config = Config {
                identity,
                registry,
                views,
                tuning,
                probe,
                seed,
                boot_record: self
                    .boot_records
                    .as_ref()
                    .map_or(Bytes::new(), |it| it[node].clone().into()),
            };
            self.peers[node] = Some(Peer::boot(now, config, &mut out));
        }
        self.deadlines[node] = now.time;
        self.carry_out(node, out);
    }

    /// Starts a new peer at the address of one that is gone.
    pub fn replace(&mut self, node: usize) {
        (self.renamed, self.disks[node]) = (Some(node), Disk::new(0));
        self.start(node);
    }

    /// The same on the folder of the one that is gone, without its journal of views.
    pub fn rejoin(&mut self, node: usize) {
        let names = self.disks[node].files().map(|(name, _)| name.clone());
        let own = Vec::from_iter(names.filter(|name| name.starts_with("views")));
        own.iter().for_each(|name| self.disks[node].remove(name));
        self.renamed = Some(node);
        self.start(node);
    }

    /// Gives a process one input, and returns what it asked for.
    pub fn give(&mut self, node: usize, input: Input) -> Outputs {
        let (now, mut out) = (self.now_at(node), Outputs::default());
        if let Some(Some(peer)) = self.peers.get_mut(node) {
            let began = self.registry.stopwatch();
            peer.handle(now, input, &mut out);
            self.deadlines[node] = peer.flush(now, &mut out);
            self.longest_round = self.longest_round.max(self.registry.stopwatch() - began);
        } else if let Some(client) = self.client.as_mut().filter(|_| node == CLIENT) {
            let input = match input {
                Input::Frame { from, frame, pressure, .. } => {
                    ClientInput::Frame { from, frame, pressure }
                }
                Input::Submit { op, operation } => ClientInput::Submit { op, operation },
                _ => ClientInput::Tick,
            };
            client.handle(now, input, &mut out);
            self.deadlines[node] = client.flush(now, &mut out);
        }
        self.carry_out(node, out.clone());
        out
    }

    fn carry_out(&mut self, from: usize, out: Outputs) {
        if let Some(record) = self.boot_records.as_mut().and_then(|it| it.get_mut(from)) {
            for start in out.boot_record {
                record.splice(..start.len().min(record.len()), start);
            }
        }
        for send in out.sends {
            if let Some(to) = (0..self.deadlines.len()).find(|&node| endpoint(node) == send.to) {
                self.net.send(Packet { from, to, frame: send.frame }, Duration::ZERO);
            }
        }
        let ends = |it: &DiskRequest| it.tag.area == Area::Views || self.loading != Some(from);
        self.requests.extend(out.disk.into_iter().filter(ends).map(|request| (from, request)));
        self.outcomes.extend(out.outcomes);
        self.outside.extend(out.outside.into_iter().map(|(op, effect)| (from, op, effect)));
        for event in out.events {
            if let Event::Note(Severity::Warning, text) = &event {
                self.warnings.push(text.clone());
            }
            if let Event::Fatal(cause) = event {
                self.fatal.push(cause);
                // A peer that was removed gives up at every start.
                self.deliveries += 100;
                if self.most_deliveries == usize::MAX
                    && self.peers[from].as_ref().is_some_and(Peer::was_removed)
                {
                    return self.peers[from] = None;
                }
                return self.start(from);
            }
        }
        for mut check in out.address_checks {
            let found = check.names.pop();
            self.give(from, Input::AddressChecked { address: check.address, found });
        }
    }

    pub fn deliver(&mut self, Packet { from, to, frame }: Packet) {
        let access = if from != CLIENT { Access::Peer } else { self.access };
        self.receive(to, endpoint(from), access, frame);
    }

    pub fn receive(
        &mut self,
        node: usize,
        from: Endpoint,
        access: Access,
        frame: Frame,
    ) -> Outputs {
        let arrived = self.now_at(node).time;
        let pressure = Pressure { arrived, unsent: 0, quality: Default::default() };
        self.give(node, Input::Frame { from, access, frame, pressure })
    }

    pub fn submit(&mut self, operation: Operation) -> OpId {
        self.ops += 1;
        self.give(CLIENT, Input::Submit { op: OpId(self.ops), operation });
        OpId(self.ops)
    }

    /// Lets a moment pass. `tamper` sees each frame just before it arrives.
    pub fn step(&mut self, tamper: &mut dyn FnMut(&mut Fabric, &Packet)) {
        self.net.advance(STEP);
        for node in 0..self.deadlines.len() {
            if self.deadlines[node] <= self.now_at(node).time {
                self.give(node, Input::Tick);
            }
        }
        while self.deliveries < self.most_deliveries {
            let may_run = |(node, it): &(_, DiskRequest)| {
                self.stalled != Some((*node, it.tag.area)) && !(self.waits)(it)
            };
            let next = self.requests.iter().position(may_run);
            if let Some((node, request)) = next.and_then(|at| self.requests.remove(at)) {
                let own = self.unreadable_at.filter(|(at, _)| *at == node).map(|(_, area)| area);
                let fails = self.unreadable.or(own) == Some(request.tag.area);
                self.disks[node].failing_reads = (fails || self.disks[node].is_dead).into();
                if self.burns_fuse(node) {
                    continue;
                }
                let done = self.disks[node].run(request);
                if !self.burns_fuse(node) {
                    self.give(node, Input::Disk(done));
                }
            } else if let Some(event) = self.net.pop(self.net.now()) {
                let testkit::Input::Packet(packet) = event.input else {
                    unreachable!("only frames are in flight")
                };
                self.deliveries += 1;
                tamper(self, &packet);
                if !(self.loses)(&packet) {
                    self.deliver(packet);
                }
            } else {
                break;
            }
        }
    }

    /// Kills the process if its time has come.
    fn burns_fuse(&mut self, node: usize) -> bool {
        let Some((_, left)) = self.fuse.as_mut().filter(|it| it.0 == node) else { return false };
        if let Some(less) = left.checked_sub(1) {
            *left = less;
            return false;
        }
        (self.fuse, self.peers[node]) = (None, None);
        self.requests.retain(|(owner, _)| *owner != node);
        true
    }

    pub fn wait(&mut self, seconds: usize) {
        (0..seconds * 50).for_each(|_| self.step(&mut |_, _| {}));
    }

    pub fn outcome(&self, op: OpId) -> Option<&Outcome> {
        self.outcomes.iter().find(|(id, _)| *id == op).map(|(_, outcome)| outcome)
    }

    /// Ten seconds of requests, restarts and moves, in which every protocol has work to do.
    pub fn live(&mut self, tamper: &mut dyn FnMut(&mut Fabric, &Packet)) {
        for step in 0..500 {
            let chunk = Bytes::from(vec![self.rng.below(64) as u8; 40]);
            match (step, self.rng.below(16)) {
                (100, _) => self.start(FOUNDERS),
                (200, _) => {
                    self.disks[1] = Disk::new(0);
                    self.start(1);
                }
                (300, _) => self.start(0),
                (350, _) => _ = self.submit(Operation::Order(Order::Drain("p2".into()))),
                (_, 0) => _ = self.submit(Operation::Put { bytes: chunk, fence: None }),
                (_, 1) => _ = self.submit(Operation::Get(Hash::of(&chunk))),
                (_, 2) => _ = self.submit(Operation::Query(list("read", "{}"))),
                (_, 3) => {
                    let invocation = list("append", r#"{"value":1}"#);
                    self.submit(Operation::Call { invocation, key: None });
                }
                (_, 4) => {
                    self.submit(Operation::Inspect { peer: PeerId(0), topic: Topic::Status });
                }
                (_, 5) => {
                    self.ops += 1;
                    let operation = Operation::Query(list("read", "{}"));
                    self.give(3, Input::Submit { op: OpId(self.ops), operation });
                }
                _ => {}
            }
            self.step(tamper);
        }
    }
}
