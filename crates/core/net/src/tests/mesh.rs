//! Processes that have nothing but their [`Paths`], on links that can be cut.

use crate::datagram::Keyring;
use crate::transport::Quality;
use crate::{Delivery, Notice, Paths};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{boxed::Box, format, sync::Arc, vec, vec::Vec};
use selvedge_testkit::PlainKeyring;
use selvedge_testkit::{
    Input, Network, Nodes, Packet, Pair, Power, address, node_at, running_view,
};
use selvedge_types::net::{Access, Datagram, Endpoint, Frame, Lane, LinkEvent, Protocol, Sender};
use selvedge_types::request::{Request, RequestKind};
use selvedge_types::*;
use selvedge_view::{Applicant, Cause, Edit, View};

/// How long a frame takes between sites, or in a fabric of one site.
const HOP: Duration = Duration::from_millis(20);
/// The number of the client, which is in the first site.
pub const CLIENT: usize = 1000;
/// How long a link that brings no acknowledgement lasts.
const GIVE_UP: Duration = Duration::from_secs(4);

/// What an idle link sends in one round trip.
pub const FIRST_WINDOW: u32 = 14_000;

type Drops = Box<dyn FnMut(Pair, &Datagram) -> bool>;

pub struct Mesh {
    pub net: Network<()>,
    rng: Rng,
    /// How often the clock moves, and how long a frame takes within a site.
    step: Duration,
    sites: usize,
    pub view: Arc<View>,
    /// The client is the last.
    pub peers: Vec<Paths>,
    pub blocks_udp: bool,
    pub is_lossless: bool,
    pub allowance: Option<crate::Allowance>,
    pub probe: Probe,
    /// Whether a peer that is asked to dial another back finds that it can't.
    pub dials_fail: bool,
    /// One that finds that in any case.
    pub outsider: Option<usize>,
    pub overloaded: BTreeSet<usize>,
    /// What has reached each process's protocols.
    pub delivered: Vec<(usize, Delivery)>,
    pub notices: Vec<(usize, Notice)>,
    /// When each link that has lost a frame is given up, unless it heals first.
    breaking: BTreeMap<Pair, Time>,
    traffic: Traffic,
    /// Who sends whom a frame at every step.
    pub talking: Vec<Pair>,
    /// Whether the network drops a datagram, with its copy.
    pub drops: Drops,
    /// Between whom it drops every second copy.
    pub drops_copies: Option<Pair>,
    /// The datagrams that are on their way, when they arrive, and from whom.
    datagrams: Vec<(Time, usize, Datagram)>,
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
    /// The bytes of the datagrams that were sent, and the frames that they delivered.
    pub datagram_bytes: usize,
    pub by_datagram: usize,
    /// Who sent whom a datagram with a copy.
    pub doubled: BTreeSet<Pair>,
}

pub fn endpoint(node: usize) -> Endpoint {
    if node == CLIENT { Endpoint::Client(ClientId(7)) } else { Endpoint::Peer(address(node)) }
}

fn node(endpoint: Endpoint) -> usize {
    match endpoint {
        Endpoint::Peer(address) => node_at(address),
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
        let mut rng = Rng::new(seed);
        let places =
            (0..size).map(|peer| (Some(address(peer)), site(peer))).chain([(None, site(0))]);
        let peers = places.map(|(at, site)| Paths::new(&mut rng, at, Some(site), 1)).collect();
        let view = running_view((0..size).map(applicant).collect(), 64);
        Mesh {
            net: Network::new(CLIENT + 1, Time(1)),
            rng,
            step,
            sites,
            view: Arc::new(view),
            peers,
            blocks_udp: false,
            is_lossless: false,
            allowance: None,
            probe: Probe::default(),
            dials_fail: false,
            outsider: None,
            overloaded: BTreeSet::new(),
            delivered: Vec::new(),
            notices: Vec::new(),
            breaking: BTreeMap::new(),
            traffic: Traffic::default(),
            talking: Vec::new(),
            drops: Box::new(|_, _| false),
            drops_copies: None,
            datagrams: Vec::new(),
        }
    }

    /// Admits every peer again, with a key for datagrams.
    pub fn give_keys(&mut self) {
        self.admit(0..self.peers.len() - 1, Incarnation(2));
    }

    /// The same for some, as this incarnation.
    pub fn admit(&mut self, peers: impl IntoIterator<Item = usize>, incarnation: Incarnation) {
        let mut edits = Vec::new();
        for peer in peers {
            let (name, site) =
                (SmolStr::from(format!("p{peer}")), format!("s{}", peer % self.sites));
            let (address, keyring) = (address(peer), PlainKeyring::new(peer));
            let applicant = Applicant {
                name: name.clone(),
                site: site.into(),
                address,
                weight: 1,
                kinds: vec![],
            };
            edits.push(Edit::Admit {
                applicant: applicant.into(),
                incarnation,
                predecessor: Some(Incarnation(incarnation.0 - 1)),
                trust_level: self.view.member(PeerId(peer as u32)).unwrap().trust_level,
                rules: selvedge_view::RULES,
            });
            edits.push(Edit::Card { name, incarnation, card: keyring.card().clone() });
            self.peers[peer].set_keyring(Arc::new(keyring));
        }
        self.view = Arc::new(self.view.prepare(edits).1);
        self.nodes().for_each(|node| self.at(node, |_, _| {}));
    }

    /// Makes the sites as near to each other as the peers of one are.
    pub fn shrink(&mut self) {
        self.sites = 1;
    }

    fn nodes(&self) -> impl Iterator<Item = usize> + use<> {
        (0..self.peers.len() - 1).chain([CLIENT])
    }

    pub fn heal(&mut self, one: usize, other: usize) {
        self.net.cuts.retain(|&link| link != (one, other) && link != (other, one));
    }

    pub fn mark_down(&mut self, peer: usize) {
        let (peer, incarnation) = (PeerId(peer as u32), Incarnation(1));
        self.decide(Edit::Down { peer, incarnation, cause: Cause::Silent });
    }

    pub fn mark_up(&mut self, peer: usize) {
        self.decide(Edit::Up { peer: PeerId(peer as u32), incarnation: Incarnation(1) });
    }

    pub fn decide(&mut self, edit: Edit) {
        self.view = Arc::new(self.view.prepare(vec![edit]).1);
        self.nodes().for_each(|node| self.at(node, |_, _| {}));
    }

    /// The forwarder that `from` uses for `to`.
    pub fn via(&self, (from, to): Pair) -> Option<usize> {
        self.peers[from].detours.via(address(to)).map(node_at)
    }

    /// How many of `peer`'s links wait for a cut to heal.
    pub fn stalled_links(&self, peer: usize) -> usize {
        self.breaking.keys().filter(|(from, _)| *from == peer).count()
    }

    /// What `peer` gives as `detours` in its status.
    pub fn reported(&self, peer: usize) -> usize {
        self.peers[peer].detours(self.net.now())
    }

    pub fn run(&mut self, millis: u64) -> Traffic {
        let end = self.net.now() + Duration::from_millis(millis);
        while self.net.now() < end {
            self.net.advance(self.step);
            let now = self.net.now();
            self.run_until(now);
            for (_, from, it) in
                Vec::from_iter(self.datagrams.extract_if(.., |(at, ..)| *at <= now))
            {
                it.packets()
                    .for_each(|packet| self.receive_datagram((from, node_at(it.to)), packet));
            }
            self.breaking.retain(|&(from, to), _| self.net.is_cut(from, to));
            for ((from, to), _) in Vec::from_iter(self.breaking.extract_if(.., |_, at| *at <= now))
            {
                self.at(from, |paths, cx| paths.on_link(cx, endpoint(to), LinkEvent::Broken));
            }
            for (from, to) in self.talking.clone() {
                self.send(from, endpoint(to), RequestKind::Ping, Bytes::new());
            }
            for node in self.nodes() {
                if self.net.is_awake(node) {
                    self.at(node, |paths, cx| paths.tick(cx, Duration::ZERO));
                }
            }
        }
        core::mem::take(&mut self.traffic)
    }

    pub fn send(&mut self, from: usize, to: Endpoint, kind: RequestKind, body: Bytes) {
        let request = Request::new(OpId(1), kind);
        self.at(from, |_, cx| cx.send_with(to, Lane::for_size(body.len()), &request, body));
    }

    fn arrive(&mut self, Packet { from, to, frame }: Packet) {
        let is_own = frame.open().unwrap().protocol == Protocol::Path;
        self.traffic.overhead += usize::from(is_own);
        self.traffic.bodies.extend((!frame.body.is_empty()).then_some((from, to)));
        if self.net.is_cut(from, to) {
            self.breaking.entry((from, to)).or_insert(self.net.now() + GIVE_UP);
        } else if self.net.power(to) == Power::Killed {
            self.at(from, |paths, cx| paths.on_link(cx, endpoint(to), LinkEvent::Refused));
        } else if let Some(delivery) = self.receive((from, to), frame) {
            let way = if is_own { &mut self.traffic.carried } else { &mut self.traffic.direct };
            way.insert((node(delivery.from), to));
            self.delivered.extend(self.talking.is_empty().then_some((to, delivery)));
        }
    }

    pub fn receive_datagram(&mut self, (from, to): Pair, bytes: &[u8]) {
        let deliveries = self.at(to, |paths, cx| {
            let outers = paths.on_datagram(cx, address(from), bytes, cx.now)?;
            let take = |outer: Delivery| {
                let frame = outer.frame.clone();
                let envelope = frame.open().unwrap();
                match envelope.protocol {
                    Protocol::Path => paths.on_message(cx, outer, envelope.message().unwrap()),
                    _ => Some(outer),
                }
            };
            Some(Vec::from_iter(outers.into_iter().filter_map(take)))
        });
        for delivery in deliveries.into_iter().flatten() {
            self.traffic.by_datagram += 1;
            self.delivered.push((to, delivery));
        }
    }

    /// Gives `to` a frame on its link from `from`. Returns what its protocols get.
    pub fn receive(&mut self, (from, to): Pair, frame: Frame) -> Option<Delivery> {
        let access = if from == CLIENT { Access::Read } else { Access::Peer };
        let outer = Delivery { from: endpoint(from), access, unsent: 0, frame: frame.clone() };
        let envelope = frame.open().unwrap();
        let lacks_quic = self.blocks_udp && from % CLIENT % 3 != to % CLIENT % 3;
        let quality = Quality {
            lacks_quic,
            is_lossless: self.is_lossless,
            first_window: FIRST_WINDOW,
            allowance: self.allowance,
            ..Quality::default()
        };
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
        let (now, rng, index) = (self.net.now(), &mut self.rng, at.min(self.peers.len() - 1));
        let cx =
            &mut Cx { now, wall_ms: now.0 / 1_000_000, sender, rng, probe: &probe, out: &mut out };
        let paths = &mut self.peers[index];
        paths.on_view(cx, &self.view);
        let result = input(paths, cx);
        for dial in core::mem::take(&mut cx.out.dials) {
            paths.on_dialled(cx, dial.address, !self.dials_fail && self.outsider != Some(at));
        }
        paths.route(cx, 0);
        paths.flush(cx);
        self.notices.extend(core::iter::from_fn(|| paths.poll()).map(|notice| (at, notice)));
        for mut datagram in out.datagrams {
            let to = node_at(datagram.to);
            self.traffic.datagram_bytes += datagram.bytes.len();
            self.traffic.doubled.extend((datagram.packets().len() > 1).then_some((at, to)));
            if self.drops_copies == Some((at, to)) {
                datagram.bytes.truncate(datagram.stride);
            }
            if !self.net.is_cut(at, to) && !(self.drops)((at, to), &datagram) {
                self.datagrams.push((now + HOP, at, datagram));
            }
        }
        for send in out.sends {
            assert!(!matches!(send.to, Endpoint::Relayed { .. }), "no port can send this");
            let (to, site) = (node(send.to), |node| node % CLIENT % self.sites);
            let takes = if site(at) == site(to) { self.step } else { HOP };
            // A cut takes a frame as it arrives, since that is when its link starts to break.
            self.net.schedule(takes, to, Input::Packet(Packet { from: at, to, frame: send.frame }));
        }
        result
    }
}

impl Nodes for Mesh {
    type Local = ();

    fn network(&mut self) -> &mut Network<()> {
        &mut self.net
    }

    fn handle(&mut self, _: usize, input: Input<()>) {
        let Input::Packet(packet) = input else { unreachable!("only frames are in flight") };
        self.arrive(packet);
    }

    fn on_refused(&mut self, packet: Packet) {
        self.arrive(packet);
    }
}
