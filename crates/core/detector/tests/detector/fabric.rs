//! Real watches on a modelled network, with view agreement replaced by a fixed delay.

use crate::machines::Machines;
use selvedge_detector::{Detector, Notice, Tuning};
use selvedge_types::net::{Endpoint, Frame, LinkEvent, Sender, SocketAddr};
use selvedge_types::{
    Cx, Duration, FabricId, Incarnation, Outputs, PeerId, Probe, Rng, Table, Time, TrustLevel,
};
use selvedge_view::{Applicant, Cause, Edit, Founding, Grace, RULES, View};
use std::{collections::BTreeMap, sync::Arc};

/// From a conviction to its view.
const AGREEMENT: Duration = ms(150);
/// How often majority contact is sampled.
const SAMPLE: Duration = ms(20);
/// A peer that wakes may lack a proof for this long without it counting as a lapse.
const WAKING: Duration = ms(1000);

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

enum Input {
    Frame(usize, Frame),
    Link(usize, LinkEvent),
    View(Arc<View>),
    WantProof,
    Confirm,
    Tick,
}

#[derive(Clone, Copy, PartialEq)]
enum Health {
    Running,
    Killed,
    PoweredOff,
}

pub struct Node {
    pub detector: Detector,
    rng: Rng,
    view: Arc<View>,
    pub site: usize,
    health: Health,
    paused_until: Time,
    /// Its clock's reading at time zero, and its rate in parts per thousand.
    clock: (u64, u64),
    missed: u64,
    tick_at: Time,
    wanted: Option<Time>,
    /// The moments, by its clock, that it waits to have confirmed.
    pub unconfirmed: Vec<Time>,
    lapsed: bool,
    /// How often it lost its majority.
    pub lapses: u64,
    /// Messages sent and received.
    pub messages: u64,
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
    pub now: Time,
    pub nodes: Vec<Node>,
    pub view: Arc<View>,
    pub rng: Rng,
    /// Whether what the first sends to the second is lost.
    pub cut: Box<dyn Fn(usize, usize) -> bool>,
    /// The most that a busy machine adds to the delivery of a frame.
    pub jitter: Duration,
    /// The most that a starved process waits for the CPU, each time that it is woken.
    pub starvation: Duration,
    pub machines: Machines,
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
    queue: BTreeMap<(Time, u64), (usize, Input)>,
    sequence: u64,
    edits: Vec<Edit>,
    decide_at: Time,
}

fn address(peer: usize) -> SocketAddr {
    ([127, 0, 0, 1], peer as u16 + 1).into()
}

fn applicant(peer: usize, site: usize) -> Applicant {
    Applicant {
        name: format!("peer-{peer}").into(),
        site: format!("site-{site}").into(),
        address: address(peer),
        weight: 1,
        kinds: Vec::new(),
    }
}

/// Admits a peer. One that is beyond the fabric's nodes never answers.
pub fn admission(peer: usize, site: usize) -> Edit {
    Edit::Admit {
        applicant: Box::new(applicant(peer, site)),
        incarnation: Incarnation(1),
        predecessor: None,
        trust_level: TrustLevel::Trusted,
        rules: RULES,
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
        let (fabric, grace) = (FabricId(1), Grace::default());
        let founded = View::found(Founding { fabric, slots: 16, members, declared: vec![], grace });
        let admit = |peer| admission(peer, homes[peer]);
        let view = Arc::new(founded.unwrap().prepare((0..homes.len()).map(admit).collect()).1);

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
            health: Health::Running,
            paused_until: Time(0),
            clock: (rng.below(2) * rng.below(1 << 50), 990 + rng.below(21)),
            missed: 0,
            tick_at: Time::NEVER,
            wanted: None,
            unconfirmed: Vec::new(),
            lapsed: false,
            lapses: 0,
            messages: 0,
            last_majority: Time(0),
        };
        let mut fabric = Fabric {
            now: Time(0),
            nodes: homes.iter().map(node).collect(),
            view: view.clone(),
            rng,
            cut: Box::new(|_, _| false),
            jitter: Duration::ZERO,
            starvation: Duration::ZERO,
            machines: Machines::default(),
            convictions: BTreeMap::new(),
            unproven: Duration::ZERO,
            lapses: 0,
            proof_times: Vec::new(),
            confirm_times: Vec::new(),
            undecided: 0,
            bytes: 0,
            one_way,
            links: Table::default(),
            queue: BTreeMap::new(),
            sequence: 0,
            edits: Vec::new(),
            decide_at: Time::NEVER,
        };
        fabric.announce();
        let warm_up = fabric.rng.between(ms(5000), ms(6000));
        fabric.run(warm_up);
        fabric.nodes.iter_mut().for_each(|node| (node.messages, node.lapses) = (0, 0));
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
        self.nodes[peer].detector.has_majority(self.nodes[peer].read(self.now))
    }

    pub fn kill(&mut self, peer: usize) {
        self.nodes[peer].health = Health::Killed;
        for other in 0..self.nodes.len() {
            self.links.remove(&(peer, other));
            if self.links.remove(&(other, peer)).is_some() {
                let at = self.now + self.delay(peer, other);
                self.push(at, other, Input::Link(peer, LinkEvent::Broken));
            }
        }
    }

    pub fn power_off(&mut self, peers: &[usize]) {
        peers.iter().for_each(|&peer| self.nodes[peer].health = Health::PoweredOff);
    }

    pub fn pause(&mut self, peer: usize, span: Duration) {
        self.nodes[peer].paused_until = self.now + span;
    }

    /// Stands for a sleep of `span` that has just ended, and that the peer's clock missed.
    pub fn set_back(&mut self, peer: usize, span: Duration) {
        self.nodes[peer].missed += span.as_nanos() as u64;
    }

    /// Pauses `percent` of the peers for 2 to 4 s.
    pub fn pause_some(&mut self, percent: usize) {
        for peer in self.some(percent) {
            let span = self.rng.between(ms(2000), ms(4000));
            self.pause(peer, span);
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
            self.pause(peer, span);
        }
        self.run(ms(300));
    }

    pub fn inject(&mut self, from: usize, to: usize, frame: Frame) {
        self.push(self.now, to, Input::Frame(from, frame));
    }

    /// Loses what `side` sends to the rest, if `mute`, and what it is sent, if `deaf`.
    pub fn isolate(&mut self, side: &[usize], mute: bool, deaf: bool) {
        let mut inside = vec![false; self.nodes.len()];
        side.iter().for_each(|&peer| inside[peer] = true);
        self.cut = Box::new(move |from, to| {
            inside[from] != inside[to] && if inside[from] { mute } else { deaf }
        });
    }

    pub fn heal(&mut self) {
        self.cut = Box::new(|_, _| false);
    }

    pub fn want_proof(&mut self, peer: usize, after: Duration) {
        self.push(self.now + after, peer, Input::WantProof);
    }

    pub fn confirm(&mut self, peer: usize, after: Duration) {
        self.push(self.now + after, peer, Input::Confirm);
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
        let end = self.now + span;
        while self.now < end {
            let until = end.min(self.now + SAMPLE);
            while let Some(entry) = self.queue.first_entry().filter(|entry| entry.key().0 <= until)
            {
                let ((at, _), (peer, input)) = entry.remove_entry();
                self.now = at;
                self.deliver(peer, input);
            }
            self.now = until;
            self.sample();
            if self.decide_at <= self.now {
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
                node.last_majority = self.now;
            }
            let awake = node.health == Health::Running && node.paused_until + WAKING < self.now;
            let lapsed = awake && !has_majority && !self.machines.is_jammed(peer);
            self.lapses += u64::from(lapsed && !node.lapsed);
            node.lapses += u64::from(lapsed && !node.lapsed);
            self.unproven += SAMPLE * u32::from(lapsed);
            node.lapsed = lapsed;
            let id = PeerId(peer as u32);
            if awake && !node.view.is_up(id) && node.detector.may_return(node.read(self.now)) {
                self.propose(Edit::Up { peer: id, incarnation: Incarnation(1) });
            }
        }
    }

    pub fn propose(&mut self, edit: Edit) {
        self.edits.push(edit);
        self.decide_at = self.decide_at.min(self.now + AGREEMENT);
    }

    /// Gives the view to the peers that hear most others. The rest get it when they next do.
    fn announce(&mut self) {
        for peer in 0..self.nodes.len() {
            if (0..self.nodes.len()).filter(|&from| (self.cut)(from, peer)).count() * 2
                < self.nodes.len()
            {
                let at = self.now + self.rng.between(ms(1), ms(60));
                self.push(at, peer, Input::View(self.view.clone()));
            }
        }
    }

    fn push(&mut self, at: Time, peer: usize, input: Input) {
        self.sequence += 1;
        self.queue.insert((at, self.sequence), (peer, input));
    }

    fn delay(&self, from: usize, to: usize) -> Duration {
        self.one_way[self.nodes[from].site][self.nodes[to].site]
    }

    fn deliver(&mut self, peer: usize, input: Input) {
        let node = &mut self.nodes[peer];
        if !self.starvation.is_zero() && node.paused_until + ms(1) < self.now {
            node.paused_until = self.now + self.rng.between(self.starvation / 2, self.starvation);
        }
        let node = &self.nodes[peer];
        if node.health != Health::Running {
            return;
        } else if node.paused_until > self.now {
            // Timers go first on waking, which is the harder order for the detector.
            let at = node.paused_until + Duration::from_nanos(!matches!(input, Input::Tick) as u64);
            return self.push(at, peer, input);
        }
        if let Input::Frame(from, _) = input
            && self.nodes[from].view.version() > node.view.version()
            && !(self.cut)(peer, from)
        {
            let at = self.now + self.delay(from, peer) * 2;
            self.push(at, peer, Input::View(self.nodes[from].view.clone()));
        }

        let (node, mut out) = (&mut self.nodes[peer], Outputs::default());
        let (me, now) = (Some(PeerId(peer as u32)), node.read(self.now));
        let sender = Sender { peer: me, view: node.view.version(), ..Default::default() };
        let probe = &Probe::default();
        let wall_ms = self.now.0 / 1_000_000;
        let cx = &mut Cx { now, wall_ms, sender, rng: &mut node.rng, probe, out: &mut out };
        match input {
            Input::Frame(from, frame) => {
                node.messages += 1;
                node.detector
                    .on_frame(cx, Endpoint::Peer(address(from)), frame.open().unwrap())
                    .unwrap();
            }
            Input::Link(to, event) => node.detector.on_link(cx, Endpoint::Peer(address(to)), event),
            Input::View(view) if view.version() >= node.view.version() => {
                node.view = view.clone();
                node.detector.on_view(cx, view, me);
            }
            Input::WantProof => {
                node.wanted = Some(now);
                node.detector.want_proof(cx);
            }
            Input::Confirm => {
                node.unconfirmed.push(now);
                node.detector.confirm(cx, now);
            }
            Input::View(_) | Input::Tick => {}
        }
        node.detector.flush(cx);
        assert!(node.detector.deadline() > now, "the deadline must advance");
        node.messages += out.sends.len() as u64;
        if let Some(wanted) =
            node.wanted.take_if(|&mut at| node.detector.proven_since() >= Some(at))
        {
            self.proof_times.push(now - wanted);
        }
        let confirmed =
            node.unconfirmed.extract_if(.., |at| node.detector.current_at() >= Some(*at));
        self.confirm_times.extend(confirmed.map(|at| now - at));
        let due = node.when(node.detector.deadline());
        if due < node.tick_at || node.tick_at <= self.now {
            node.tick_at = due;
            self.push(due, peer, Input::Tick);
        }
        while let Some(notice) = self.nodes[peer].detector.poll() {
            self.undecided += u64::from(notice == Notice::Undecided);
            if let Notice::Down { peers, cause } = notice {
                self.hear_conviction(peer, peers, cause);
            }
        }
        for outgoing in out.sends {
            let Endpoint::Peer(to) = outgoing.to else { unreachable!() };
            self.send(peer, usize::from(to.port() - 1), outgoing.frame);
        }
    }

    fn hear_conviction(
        &mut self,
        aggregator: usize,
        peers: Vec<(PeerId, Incarnation)>,
        cause: Cause,
    ) {
        let reach = |&to: &usize| !(self.cut)(aggregator, to) && !(self.cut)(to, aggregator);
        if (0..self.nodes.len()).filter(reach).count() * 2 > self.nodes.len() {
            for (peer, incarnation) in peers {
                self.convictions.entry(peer.0 as usize).or_insert((self.now, cause));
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
        if (self.cut)(from, to) {
            return;
        } else if self.nodes[to].health == Health::Killed {
            return self.push(self.now + delay * 2, from, Input::Link(to, LinkEvent::Refused));
        }
        let delay = delay + self.machines.delay(self.now, from, to, &mut self.rng);
        // Opening a link takes two round trips, for TCP and TLS.
        let opened = self.now + delay + (self.delay(from, to) + self.machines.lag(from, to)) * 4;
        self.links.entry((to, from)).or_insert(opened);
        let last = self.links.entry((from, to)).or_insert(opened);
        *last = (*last).max(self.now + delay + self.rng.between(Duration::ZERO, self.jitter));
        let at = *last;
        self.push(at, to, Input::Frame(from, frame));
    }
}
