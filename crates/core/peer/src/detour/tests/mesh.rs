//! Peers that have nothing but their [`Detours`], on links that can be cut.

use crate::detour::{Detours, Outcome};
use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::{boxed::Box, format, vec, vec::Vec};
use selvedge_types::net::{Endpoint, Frame, Lane, LinkEvent, Protocol, Sender, SocketAddr};
use selvedge_types::request::{Ask, Request};
use selvedge_types::*;
use selvedge_view::{Applicant, Cause, Edit, Founding, Grace, RULES, View};

/// How long a frame takes over one link, and how often the clock moves.
const HOP: Duration = Duration::from_millis(20);
/// How long a link that brings no acknowledgement lasts.
const GIVE_UP: Duration = Duration::from_secs(4);

/// A sender and a receiver.
pub type Pair = (usize, usize);

pub struct Mesh {
    now: Time,
    rng: Rng,
    view: View,
    pub peers: Vec<Detours>,
    cut: BTreeSet<Pair>,
    /// When each link that has lost a frame is given up, unless it heals first.
    breaking: BTreeMap<Pair, Time>,
    flying: VecDeque<(Pair, Frame)>,
    /// Who sends whom a frame at every step.
    pub talking: Vec<Pair>,
}

/// What happened during one [`Mesh::run`].
#[derive(Default)]
pub struct Traffic {
    /// The talkers whose frames arrived by their own link, and by a go-between.
    pub direct: BTreeSet<Pair>,
    pub carried: BTreeSet<Pair>,
    /// How many frames of the detours' own protocol were sent.
    pub overhead: usize,
}

pub fn address(peer: usize) -> SocketAddr {
    ([127, 0, 0, 1], peer as u16).into()
}

fn applicant(peer: usize) -> Applicant {
    let (name, site) = (format!("p{peer}").into(), format!("s{}", peer % 3).into());
    Applicant { name, site, address: address(peer), weight: 1, kinds: Vec::new() }
}

impl Mesh {
    pub fn new(size: usize, seed: u64) -> Mesh {
        let (members, grace) = ((0..size).map(applicant).collect(), Grace::default());
        let founding =
            Founding { fabric: FabricId(1), slots: 64, members, declared: vec![], grace };
        let admit = |peer| Edit::Admit {
            applicant: Box::new(applicant(peer)),
            incarnation: Incarnation(1),
            predecessor: None,
            standing: Standing::Trusted,
            rules: RULES,
        };
        Mesh {
            now: Time(0),
            rng: Rng::new(seed),
            view: View::found(founding).unwrap().prepare((0..size).map(admit).collect()).1,
            peers: (0..size).map(|_| Detours::default()).collect(),
            cut: BTreeSet::new(),
            breaking: BTreeMap::new(),
            flying: VecDeque::new(),
            talking: Vec::new(),
        }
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
        self.view =
            self.view.prepare(vec![Edit::Down { peer, incarnation, cause: Cause::Silent }]).1;
        for peer in 0..self.peers.len() {
            self.at(peer, |detours, cx, view| detours.on_view(cx, view));
        }
    }

    /// The go-between that `from` uses for `to`.
    pub fn via(&self, (from, to): Pair) -> Option<usize> {
        Some(self.peers[from].paths.get(&address(to))?.via?.port().into())
    }

    /// What `peer` gives as `detours` in its status.
    pub fn reported(&self, peer: usize) -> usize {
        self.peers[peer].count(self.now)
    }

    pub fn run(&mut self, millis: u64) -> Traffic {
        let (end, mut traffic) = (self.now + Duration::from_millis(millis), Traffic::default());
        while self.now < end {
            self.now = self.now + HOP;
            for (link, frame) in core::mem::take(&mut self.flying) {
                self.deliver(link, frame, &mut traffic);
            }
            let now = self.now;
            self.breaking.retain(|link, _| self.cut.contains(link));
            for ((from, to), _) in Vec::from_iter(self.breaking.extract_if(.., |_, at| *at <= now))
            {
                let to = Endpoint::Peer(address(to));
                self.at(from, |detours, cx, view| detours.on_link(cx, view, to, LinkEvent::Broken));
            }
            let ping = Request { op: OpId(1), epoch: ViewVersion(0), priority: 0, ask: Ask::Ping };
            for (from, to) in self.talking.clone() {
                self.at(from, |_, cx, _| cx.send(Endpoint::Peer(address(to)), Lane::Data, &ping));
            }
            for peer in 0..self.peers.len() {
                let me = Some(PeerId(peer as u32));
                self.at(peer, |detours, cx, view| detours.tick(cx, view, me, Duration::ZERO));
            }
        }
        traffic
    }

    fn deliver(&mut self, (from, to): Pair, frame: Frame, traffic: &mut Traffic) {
        let envelope = frame.open().unwrap();
        traffic.overhead += usize::from(envelope.protocol == Protocol::Detour);
        if self.cut.contains(&(from, to)) {
            self.breaking.entry((from, to)).or_insert(self.now + GIVE_UP);
            return;
        }
        self.peers[to].last_heard = Some(Endpoint::Peer(address(from)));
        if envelope.protocol != Protocol::Detour {
            traffic.direct.insert((from, to));
            return;
        }
        let message = (envelope.message().unwrap(), frame.body.clone());
        let outcome = self.at(to, |it, cx, view| it.on_message(cx, view, address(from), message));
        if let Outcome::Arrived(Endpoint::Peer(origin), _) = outcome {
            traffic.carried.insert((origin.port().into(), to));
        }
    }

    /// Gives `peer` one input, as [`Peer`](crate::Peer) would.
    pub fn at<T>(
        &mut self,
        peer: usize,
        input: impl FnOnce(&mut Detours, &mut Cx, &View) -> T,
    ) -> T {
        let (probe, mut out, sender) = (Probe::default(), Outputs::default(), Sender::default());
        let (now, rng) = (self.now, &mut self.rng);
        let cx = &mut Cx { now, wall_ms: 0, sender, rng, probe: &probe, out: &mut out };
        let result = input(&mut self.peers[peer], cx, &self.view);
        self.peers[peer].divert(cx, 0);
        for send in out.sends {
            let Endpoint::Peer(to) = send.to else { unreachable!("there are no clients") };
            self.flying.push_back(((peer, to.port().into()), send.frame));
        }
        result
    }
}
