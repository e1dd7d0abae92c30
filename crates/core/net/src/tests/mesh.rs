//! Processes that have nothing but their [`Paths`], on links that can be cut.

use crate::transport::Quality;
use crate::{Delivery, Notice, Paths};
use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::{boxed::Box, format, sync::Arc, vec, vec::Vec};
use selvedge_types::net::{Access, Endpoint, Frame, Lane, LinkEvent, Protocol, Sender, SocketAddr};
use selvedge_types::request::{Request, RequestKind};
use selvedge_types::*;
use selvedge_view::{Applicant, Cause, Edit, Founding, Grace, RULES, View};

/// How long a frame takes between sites, or in a fabric of one site.
const HOP: Duration = Duration::from_millis(20);
/// The number of the client, which is in the first site.
pub const CLIENT: usize = 1000;
/// How long a link that brings no acknowledgement lasts.
const GIVE_UP: Duration = Duration::from_secs(4);

/// What an idle link sends in one round trip.
pub const FIRST_WINDOW: u32 = 14_000;

/// A sender and a receiver.
pub type Pair = (usize, usize);

pub struct Mesh {
    now: Time,
    rng: Rng,
    /// How often the clock moves, and how long a frame takes within a site.
    step: Duration,
    sites: usize,
    pub view: Arc<View>,
    /// The client is the last.
    pub peers: Vec<Paths>,
    pub paused: BTreeSet<usize>,
    pub blocks_udp: bool,
    pub is_lossless: bool,
    pub probe: Probe,
    /// Whether a peer that is asked to dial another back finds that it can't.
    pub dials_fail: bool,
    pub killed: BTreeSet<usize>,
    pub overloaded: BTreeSet<usize>,
    /// What has reached each process's protocols.
    pub delivered: Vec<(usize, Delivery)>,
    pub notices: Vec<(usize, Notice)>,
    cut: BTreeSet<Pair>,
    /// When each link that has lost a frame is given up, unless it heals first.
    breaking: BTreeMap<Pair, Time>,
    flying: VecDeque<(Time, Pair, Frame)>,
    /// Who sends whom a frame at every step.
    pub talking: Vec<Pair>,
}

/// What happened during one [`Mesh::run`].
#[derive(Default)]
pub struct Traffic {
    /// The talkers whose frames arrived by their own link, and by a forwarder.
    pub direct: BTreeSet<Pair>,
    pub carried: BTreeSet<Pair>,
    /// How many frames of the paths' own protocol were sent.
    pub overhead: usize,
    /// The links that carried a frame with a body.
    pub bodies: BTreeSet<Pair>,
}

pub fn address(peer: usize) -> SocketAddr {
    ([127, 0, 0, 1], peer as u16).into()
}

pub fn endpoint(node: usize) -> Endpoint {
    if node == CLIENT { Endpoint::Client(ClientId(7)) } else { Endpoint::Peer(address(node)) }
}

fn node(endpoint: Endpoint) -> usize {
    match endpoint {
        Endpoint::Peer(address) => address.port().into(),
        _ => CLIENT,
    }
}

impl Mesh {
    /// One site, in which every frame takes a step.
    pub fn new(size: usize, seed: u64) -> Mesh {
        Mesh::build(size, 1, seed, HOP)
    }

    /// Three distant sites. Peer `n` is in site `n % 3`.
    pub fn wide(size: usize) -> Mesh {
        Mesh::build(size, 3, 1, Duration::from_millis(1))
    }

    fn build(size: usize, sites: usize, seed: u64, step: Duration) -> Mesh {
        let site = |peer: usize| SmolStr::from(format!("s{}", peer % sites));
        let applicant = |peer| {
            let (name, site) = (format!("p{peer}").into(), site(peer));
            Applicant { name, site, address: address(peer), weight: 1, kinds: Vec::new() }
        };
        let (members, grace) = ((0..size).map(applicant).collect(), Grace::default());
        let founding =
            Founding { fabric: FabricId(1), slots: 64, members, declared: vec![], grace };
        let admit = |peer| Edit::Admit {
            applicant: Box::new(applicant(peer)),
            incarnation: Incarnation(1),
            predecessor: None,
            trust_level: TrustLevel::Trusted,
            rules: RULES,
        };
        let mut rng = Rng::new(seed);
        let places =
            (0..size).map(|peer| (Some(address(peer)), site(peer))).chain([(None, site(0))]);
        let peers = places.map(|(at, site)| Paths::new(&mut rng, at, Some(site), 1)).collect();
        let view = View::found(founding).unwrap().prepare((0..size).map(admit).collect()).1;
        Mesh {
            now: Time(1),
            rng,
            step,
            sites,
            view: Arc::new(view),
            peers,
            paused: BTreeSet::new(),
            blocks_udp: false,
            is_lossless: false,
            probe: Probe::default(),
            dials_fail: false,
            killed: BTreeSet::new(),
            overloaded: BTreeSet::new(),
            delivered: Vec::new(),
            notices: Vec::new(),
            cut: BTreeSet::new(),
            breaking: BTreeMap::new(),
            flying: VecDeque::new(),
            talking: Vec::new(),
        }
    }

    /// Makes the sites as near to each other as the peers of one are.
    pub fn shrink(&mut self) {
        self.sites = 1;
    }

    fn nodes(&self) -> impl Iterator<Item = usize> + use<> {
        (0..self.peers.len() - 1).chain([CLIENT])
    }

    pub fn cut(&mut self, one: usize, other: usize) {
        self.cut.extend([(one, other), (other, one)]);
    }

    pub fn heal(&mut self, one: usize, other: usize) {
        self.cut.retain(|&link| link != (one, other) && link != (other, one));
    }

    pub fn heal_all(&mut self) {
        self.cut.clear();
    }

    pub fn mark_down(&mut self, peer: usize) {
        let (peer, incarnation) = (PeerId(peer as u32), Incarnation(1));
        self.decide(Edit::Down { peer, incarnation, cause: Cause::Silent });
    }

    pub fn mark_up(&mut self, peer: usize) {
        self.decide(Edit::Up { peer: PeerId(peer as u32), incarnation: Incarnation(1) });
    }

    fn decide(&mut self, edit: Edit) {
        self.view = Arc::new(self.view.prepare(vec![edit]).1);
        self.nodes().for_each(|node| self.at(node, |_, _| {}));
    }

    /// The forwarder that `from` uses for `to`.
    pub fn via(&self, (from, to): Pair) -> Option<usize> {
        Some(self.peers[from].detours.via(address(to))?.port().into())
    }

    /// What `peer` gives as `detours` in its status.
    pub fn reported(&self, peer: usize) -> usize {
        self.peers[peer].detours(self.now)
    }

    pub fn run(&mut self, millis: u64) -> Traffic {
        let (end, mut traffic) = (self.now + Duration::from_millis(millis), Traffic::default());
        while self.now < end {
            self.now = self.now + self.step;
            let now = self.now;
            for (at, link, frame) in core::mem::take(&mut self.flying) {
                if at > now || self.paused.contains(&link.1) {
                    self.flying.push_back((at, link, frame));
                } else {
                    self.arrive(link, frame, &mut traffic);
                }
            }
            self.breaking.retain(|link, _| self.cut.contains(link));
            for ((from, to), _) in Vec::from_iter(self.breaking.extract_if(.., |_, at| *at <= now))
            {
                self.at(from, |paths, cx| paths.on_link(cx, endpoint(to), LinkEvent::Broken));
            }
            for (from, to) in self.talking.clone() {
                self.send(from, endpoint(to), RequestKind::Ping, Bytes::new());
            }
            for node in self.nodes() {
                if !self.paused.contains(&node) && !self.killed.contains(&node) {
                    self.at(node, |paths, cx| paths.tick(cx, Duration::ZERO));
                }
            }
        }
        traffic
    }

    pub fn send(&mut self, from: usize, to: Endpoint, kind: RequestKind, body: Bytes) {
        let request = Request::new(OpId(1), kind);
        self.at(from, |_, cx| cx.send_with(to, Lane::for_size(body.len()), &request, body));
    }

    fn arrive(&mut self, (from, to): Pair, frame: Frame, traffic: &mut Traffic) {
        let is_own = frame.open().unwrap().protocol == Protocol::Path;
        traffic.overhead += usize::from(is_own);
        traffic.bodies.extend((!frame.body.is_empty()).then_some((from, to)));
        if self.cut.contains(&(from, to)) {
            self.breaking.entry((from, to)).or_insert(self.now + GIVE_UP);
        } else if self.killed.contains(&to) {
            self.at(from, |paths, cx| paths.on_link(cx, endpoint(to), LinkEvent::Refused));
        } else if let Some(delivery) = self.receive((from, to), frame) {
            let way = if is_own { &mut traffic.carried } else { &mut traffic.direct };
            way.insert((node(delivery.from), to));
            self.delivered.extend(self.talking.is_empty().then_some((to, delivery)));
        }
    }

    /// Gives `to` a frame on its link from `from`. Returns what its protocols get.
    pub fn receive(&mut self, (from, to): Pair, frame: Frame) -> Option<Delivery> {
        let access = if from == CLIENT { Access::Read } else { Access::Peer };
        let outer = Delivery { from: endpoint(from), access, unsent: 0, frame: frame.clone() };
        let envelope = frame.open().unwrap();
        let lacks_quic = self.blocks_udp && from % CLIENT % 3 != to % CLIENT % 3;
        let quality =
            Quality { lacks_quic, is_lossless: self.is_lossless, first_window: FIRST_WINDOW };
        self.at(to, |paths, cx| {
            if from != CLIENT {
                paths.heard(cx, outer.from, envelope.sender, quality);
            }
            match envelope.protocol {
                Protocol::Path => paths.on_message(cx, outer, envelope.message().unwrap()),
                _ => Some(outer),
            }
        })
    }

    /// Gives a process one input, as a peer or a client would.
    pub fn at<T>(&mut self, at: usize, input: impl FnOnce(&mut Paths, &mut Cx) -> T) -> T {
        let (probe, mut out) = (self.probe, Outputs::default());
        let (peer, shed_below) =
            ((at != CLIENT).then_some(PeerId(at as u32)), self.overloaded.contains(&at));
        let sender = Sender { peer, shed_below: shed_below.into(), ..Sender::default() };
        let (now, rng, index) = (self.now, &mut self.rng, at.min(self.peers.len() - 1));
        let cx = &mut Cx { now, wall_ms: 0, sender, rng, probe: &probe, out: &mut out };
        let paths = &mut self.peers[index];
        paths.on_view(cx, &self.view);
        let result = input(paths, cx);
        for (to, _) in core::mem::take(&mut cx.out.dials) {
            paths.on_dialled(cx, to, !self.dials_fail);
        }
        paths.route(cx, 0);
        self.notices.extend(core::iter::from_fn(|| paths.poll()).map(|notice| (at, notice)));
        for send in out.sends {
            assert!(!matches!(send.to, Endpoint::Relayed { .. }), "no port can send this");
            let (to, site) = (node(send.to), |node| node % CLIENT % self.sites);
            let takes = if site(at) == site(to) { self.step } else { HOP };
            self.flying.push_back((now + takes, (at, to), send.frame));
        }
        result
    }
}
