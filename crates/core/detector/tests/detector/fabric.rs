//! Real detectors on a modelled network, with view agreement replaced by a fixed delay.

use crate::machines::Machines;
use selvedge_detector::{Detector, Notice, Tuning};
use selvedge_testkit::{Input, Network, Nodes, Packet, Power, address, ms, node_at, running_view};
use selvedge_types::net::{Endpoint, Frame, LinkEvent, Manner, Sender};
use selvedge_types::{Cx, Duration, Incarnation, Outputs, PeerId, Probe, Rng, Table, Time};
use selvedge_view::{Applicant, Cause, Edit, View};
use std::{collections::BTreeMap, sync::Arc};

/// From a conviction to its view.
const AGREEMENT: Duration = ms(150);
/// How often majority contact is sampled.
const SAMPLE: Duration = ms(20);
/// A peer that wakes may lack a proof for this long without it counting as a lapse.
const WAKING: Duration = ms(1000);

/// What the rest of a peer tells its detector.
pub enum Local {
    View(Arc<View>),
    WantProof,
    Confirm,
}

pub struct Node {
    pub detector: Detector,
    rng: Rng,
    view: Arc<View>,
    pub site: usize,
    /// Its clock's reading at time zero, and its rate in parts per thousand.
    clock: (u64, u64),
    missed: u64,
    wanted: Option<Time>,
    /// The moments, by its clock, that it waits to have confirmed.
    pub unconfirmed: Vec<Time>,
    lapsed: bool,
    /// How often it lost its majority.
    pub lapses: u64,
    /// Messages sent and received.
    pub messages: u64,
    /// How often it has run.
    pub wakeups: u64,
    /// The quiet frames that are on their way or unread, with their senders and times of arrival.
    quiet: Vec<(usize, Time, Frame)>,
    /// When it last had a majority.
    pub last_majority: Time,
}

impl Node {
    fn read(&self, time: Time) -> Time {
        Time(self.clock.0 + (time.0 - self.missed) * self.clock.1 / 1000)
    }

    fn when(&self, reading: Time) -> Time {
        let counted = reading.0.saturating_sub(self.clock.0).saturating_mul(1000);
        Time(counted.div_ceil(self.clock.1) + self.missed)
    }
}

pub struct Fabric {
    pub net: Network<Local>,
    pub nodes: Vec<Node>,
    pub view: Arc<View>,
    pub rng: Rng,
    /// The most that a busy machine adds to the delivery of a frame.
    pub jitter: Duration,
    /// The most that a starved process waits for the CPU, each time that it is woken.
    pub starvation: Duration,
    pub machines: Machines,
    /// A peer whose quiet frames are lost, as datagrams may be.
    pub lossy: Option<usize>,
    /// The first conviction of each peer.
    pub convictions: BTreeMap<usize, (Time, Cause)>,
    /// How often a running peer lost its majority.
    pub lapses: u64,
    /// How long running peers had none, in all.
    pub unproven: Duration,
    /// How long each fresh proof took.
    pub proof_times: Vec<Duration>,
    /// How long each confirmation took.
    pub confirm_times: Vec<Duration>,
    /// How often a peer asked for the next view to be decided.
    pub undecided: u64,
    pub bytes: u64,
    one_way: Vec<Vec<Duration>>,
    /// For each open link and direction, when its last frame arrives.
    pub links: Table<(usize, usize), Time>,
    edits: Vec<Edit>,
    decide_at: Time,
}

pub fn applicant(peer: usize, site: usize) -> Applicant {
    Applicant {
        name: format!("peer-{peer}").into(),
        site: format!("site-{site}").into(),
        address: address(peer),
        weight: 1,
        kinds: Vec::new(),
    }
}

/// The sizes of `sites` sites with `peers` peers, the first having `largest`.
pub fn sites(peers: usize, sites: usize, largest: usize) -> Vec<usize> {
    let rest = (1..sites).map(|site| (peers - largest + site - 1) / (sites - 1));
    [largest].into_iter().chain(rest).collect()
}

impl Fabric {
    /// A fabric that has run calmly for 5 s, with round trips of 10 to 120 ms between sites.
    pub fn new(sizes: &[usize], seed: u64) -> Fabric {
        Fabric::tuned(sizes, seed, Tuning::default())
    }

    pub fn tuned(sizes: &[usize], seed: u64, tuning: Tuning) -> Fabric {
        let mut rng = Rng::new(seed);
        let homes: Vec<usize> =
            sizes.iter().enumerate().flat_map(|(site, &size)| vec![site; size]).collect();
        let members = (0..homes.len()).map(|peer| applicant(peer, homes[peer])).collect();
        let view = Arc::new(running_view(members, 16));

        let mut one_way = vec![vec![Duration::from_micros(250); sizes.len()]; sizes.len()];
        for (a, b) in (0..sizes.len()).flat_map(|a| (0..a).map(move |b| (a, b))) {
            one_way[a][b] = rng.between(ms(5), ms(60));
            one_way[b][a] = one_way[a][b];
        }
        let node = |&site: &usize| Node {
            detector: Detector::new(tuning.clone()),
            rng: rng.fork(),
            view: view.clone(),
            site,
            clock: (rng.below(2) * rng.below(1 << 50), 990 + rng.below(21)),
            missed: 0,
            wanted: None,
            unconfirmed: Vec::new(),
            lapsed: false,
            lapses: 0,
            messages: 0,
            wakeups: 0,
            quiet: Vec::new(),
            last_majority: Time(0),
        };
        let mut fabric = Fabric {
            net: Network::new(homes.len(), Time(0)),
            nodes: homes.iter().map(node).collect(),
            view: view.clone(),
            rng,
            jitter: Duration::ZERO,
            starvation: Duration::ZERO,
            machines: Machines::default(),
            lossy: None,
            convictions: BTreeMap::new(),
            unproven: Duration::ZERO,
            lapses: 0,
            proof_times: Vec::new(),
            confirm_times: Vec::new(),
            undecided: 0,
            bytes: 0,
            one_way,
            links: Table::default(),
            edits: Vec::new(),
            decide_at: Time::NEVER,
        };
        // Timers go first on waking, which is the harder order for the detector.
        fabric.net.wakes_with_tick = true;
        fabric.announce();
        let warm_up = fabric.rng.between(ms(5000), ms(6000));
        fabric.run(warm_up);
        fabric
            .nodes
            .iter_mut()
            .for_each(|node| (node.messages, node.wakeups, node.lapses) = (0, 0, 0));
        (fabric.lapses, fabric.bytes) = (0, 0);
        fabric
    }

    pub fn site(&self, site: usize) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&peer| self.nodes[peer].site == site).collect()
    }

    /// A random `percent` of the peers.
    pub fn some(&mut self, percent: usize) -> Vec<usize> {
        let mut peers: Vec<usize> = (0..self.nodes.len()).collect();
        self.rng.shuffle(&mut peers);
        peers.truncate(peers.len() * percent / 100);
        peers
    }

    pub fn has_majority(&self, peer: usize) -> bool {
        self.nodes[peer].detector.has_majority(self.nodes[peer].read(self.net.now()))
    }

    pub fn kill(&mut self, peer: usize) {
        self.net.kill(peer);
        for other in 0..self.nodes.len() {
            self.links.remove(&(peer, other));
            if self.links.remove(&(other, peer)).is_some() {
                self.net.schedule(
                    self.delay(peer, other),
                    other,
                    Input::Link(peer, LinkEvent::Broken),
                );
            }
        }
    }

    pub fn power_off(&mut self, peers: &[usize]) {
        peers.iter().for_each(|&peer| self.net.power_off(peer));
    }

    /// Stands for a sleep of `span` that has just ended, and that the peer's clock missed.
    pub fn set_back(&mut self, peer: usize, span: Duration) {
        self.nodes[peer].missed += span.as_nanos() as u64;
    }

    /// Pauses `percent` of the peers for 2 to 4 s.
    pub fn pause_some(&mut self, percent: usize) {
        for peer in self.some(percent) {
            let span = self.rng.between(ms(2000), ms(4000));
            self.net.pause(peer, span);
        }
    }

    /// Pauses `percent` of the peers, and runs for 5 s.
    pub fn storm(&mut self, percent: usize) {
        self.pause_some(percent);
        self.run(ms(5000));
    }

    /// Stalls `percent` of the peers for up to 300 ms, as an overloaded machine does.
    pub fn stutter(&mut self, percent: usize) {
        for peer in self.some(percent) {
            let span = self.rng.between(ms(50), ms(300));
            self.net.pause(peer, span);
        }
        self.run(ms(300));
    }

    pub fn inject(&mut self, from: usize, to: usize, frame: Frame) {
        self.net.schedule(Duration::ZERO, to, Input::Packet(Packet { from, to, frame }));
    }

    pub fn want_proof(&mut self, peer: usize, after: Duration) {
        self.net.schedule(after, peer, Input::Local(Local::WantProof));
    }

    pub fn confirm(&mut self, peer: usize, after: Duration) {
        self.net.schedule(after, peer, Input::Local(Local::Confirm));
    }

    /// How long after `from` the last of `peers` got its conviction. They must be all who got one.
    #[track_caller]
    pub fn conviction_time(&self, peers: &[usize], from: Time) -> Duration {
        let mut peers = peers.to_vec();
        peers.sort_unstable();
        assert_eq!(self.convictions.keys().copied().collect::<Vec<_>>(), peers);
        self.convictions.values().map(|&(at, _)| at - from).max().unwrap()
    }

    pub fn run(&mut self, span: Duration) {
        let end = self.net.now() + span;
        while self.net.now() < end {
            self.run_until(end.min(self.net.now() + SAMPLE));
            self.sample();
            if self.decide_at <= self.net.now() {
                self.decide_at = Time::NEVER;
                let (change, view) = self.view.prepare(std::mem::take(&mut self.edits));
                if !change.edits.is_empty() {
                    self.view = Arc::new(view);
                    self.announce();
                }
            }
        }
    }

    fn sample(&mut self) {
        for peer in 0..self.nodes.len() {
            let has_majority = self.has_majority(peer);
            let node = &mut self.nodes[peer];
            if has_majority {
                node.last_majority = self.net.now();
            }
            let awake =
                self.net.is_awake(peer) && self.net.paused_until(peer) + WAKING < self.net.now();
            let lapsed = awake && !has_majority && !self.machines.is_jammed(peer);
            self.lapses += u64::from(lapsed && !node.lapsed);
            node.lapses += u64::from(lapsed && !node.lapsed);
            self.unproven += SAMPLE * u32::from(lapsed);
            node.lapsed = lapsed;
            let id = PeerId(peer as u32);
            if awake && !node.view.is_up(id) && node.detector.may_return(node.read(self.net.now()))
            {
                self.propose(Edit::Up { peer: id, incarnation: Incarnation(1) });
            }
        }
    }

    pub fn propose(&mut self, edit: Edit) {
        self.edits.push(edit);
        self.decide_at = self.decide_at.min(self.net.now() + AGREEMENT);
    }

    /// Gives the view to the peers that hear most others. The rest get it when they next do.
    fn announce(&mut self) {
        for peer in 0..self.nodes.len() {
            if (0..self.nodes.len()).filter(|&from| self.net.is_cut(from, peer)).count() * 2
                < self.nodes.len()
            {
                let delay = self.rng.between(ms(1), ms(60));
                self.net.schedule(delay, peer, Input::Local(Local::View(self.view.clone())));
            }
        }
    }

    fn delay(&self, from: usize, to: usize) -> Duration {
        self.one_way[self.nodes[from].site][self.nodes[to].site]
    }

    fn hear_conviction(
        &mut self,
        aggregator: usize,
        peers: Vec<(PeerId, Incarnation)>,
        cause: Cause,
    ) {
        let reach =
            |&to: &usize| !self.net.is_cut(aggregator, to) && !self.net.is_cut(to, aggregator);
        if (0..self.nodes.len()).filter(reach).count() * 2 > self.nodes.len() {
            for (peer, incarnation) in peers {
                self.convictions.entry(peer.0 as usize).or_insert((self.net.now(), cause));
                self.propose(Edit::Down { peer, incarnation, cause });
            }
        }
    }

    fn send(&mut self, from: usize, to: usize, frame: Frame) {
        self.bytes += frame.size() as u64;
        if to >= self.nodes.len() {
            return;
        }
        let delay = self.delay(from, to);
        if self.net.is_cut(from, to) {
            return;
        } else if self.net.power(to) == Power::Killed {
            return self.net.schedule(delay * 2, from, Input::Link(to, LinkEvent::Refused));
        }
        let delay = delay + self.machines.delay(self.net.now(), from, to, &mut self.rng);
        // Opening a link takes two round trips, for TCP and TLS.
        let opened =
            self.net.now() + delay + (self.delay(from, to) + self.machines.lag(from, to)) * 4;
        let is_quiet = self.links.contains_key(&(from, to))
            && frame.open().is_ok_and(|envelope| envelope.manner == Manner::Quiet);
        self.links.entry((to, from)).or_insert(opened);
        let last = self.links.entry((from, to)).or_insert(opened);
        *last = (*last).max(self.net.now() + delay + self.rng.between(Duration::ZERO, self.jitter));
        if is_quiet {
            let arrives = self.lossy != Some(from);
            return self.nodes[to].quiet.extend(arrives.then_some((from, *last, frame)));
        }
        self.net.send(Packet { from, to, frame }, *last - self.net.now());
    }
}

impl Nodes for Fabric {
    type Local = Local;

    fn network(&mut self) -> &mut Network<Local> {
        &mut self.net
    }

    fn on_due(&mut self, peer: usize) {
        if !self.starvation.is_zero() && self.net.paused_until(peer) + ms(1) < self.net.now() {
            self.net.pause(peer, self.rng.between(self.starvation / 2, self.starvation));
        }
    }

    fn handle(&mut self, peer: usize, input: Input<Local>) {
        let (node, mut out) = (&mut self.nodes[peer], Outputs::default());
        let (me, now) = (Some(PeerId(peer as u32)), node.read(self.net.now()));
        let sender = Sender { peer: me, view: node.view.version(), ..Default::default() };
        let probe = &Probe::default();
        let wall_ms = self.net.now().0 / 1_000_000;
        let cx = &mut Cx { now, wall_ms, sender, rng: &mut node.rng, probe, out: &mut out };
        node.wakeups += 1;
        let (looks, real_now) = (now >= node.detector.looks_from(), self.net.now());
        let mut senders = Vec::new();
        for (from, arrived, frame) in node.quiet.extract_if(.., |it| looks && it.1 <= real_now) {
            let mut envelope = frame.open().unwrap();
            envelope.unread_for = real_now - arrived;
            node.detector.on_frame(cx, Endpoint::Peer(address(from)), envelope).unwrap();
            senders.push(from);
        }
        match input {
            Input::Packet(Packet { from, frame, .. }) => {
                senders.push(from);
                node.detector
                    .on_frame(cx, Endpoint::Peer(address(from)), frame.open().unwrap())
                    .unwrap();
            }
            Input::Link(to, event) => node.detector.on_link(cx, Endpoint::Peer(address(to)), event),
            Input::Local(Local::View(view)) if view.version() >= node.view.version() => {
                node.view = view.clone();
                node.detector.on_view(cx, view, me);
            }
            Input::Local(Local::WantProof) => {
                node.wanted = Some(now);
                node.detector.want_proof(cx);
            }
            Input::Local(Local::Confirm) => {
                node.unconfirmed.push(now);
                node.detector.confirm(cx, now);
            }
            Input::Local(Local::View(_)) | Input::Tick => {}
        }
        node.detector.flush(cx);
        assert!(node.detector.deadline() > now, "the deadline must advance");
        node.messages += (senders.len() + out.sends.len()) as u64;
        if let Some(wanted) =
            node.wanted.take_if(|&mut at| node.detector.proven_since() >= Some(at))
        {
            self.proof_times.push(now - wanted);
        }
        let confirmed =
            node.unconfirmed.extract_if(.., |at| node.detector.current_at() >= Some(*at));
        self.confirm_times.extend(confirmed.map(|at| now - at));
        self.net.set_timer(peer, node.when(node.detector.deadline()));
        for from in senders {
            if self.nodes[from].view.version() > self.nodes[peer].view.version()
                && !self.net.is_cut(peer, from)
            {
                let newer = Local::View(self.nodes[from].view.clone());
                self.net.schedule(self.delay(from, peer) * 2, peer, Input::Local(newer));
            }
        }
        while let Some(notice) = self.nodes[peer].detector.poll() {
            self.undecided += u64::from(notice == Notice::Undecided);
            if let Notice::Down { peers, cause } = notice {
                self.hear_conviction(peer, peers, cause);
            }
        }
        for outgoing in out.sends {
            let Endpoint::Peer(to) = outgoing.to else { unreachable!() };
            self.send(peer, node_at(to), outgoing.frame);
        }
    }
}
