//! Hosts that follow a rollout, and the operator who gives it. Their restarts are among the faults.
//!
//! Both decide as the real ones do. Every build has the same roles, and a bad one only reports so.

use super::{Halted, Runner};
use crate::Shipment;
use crate::check::Promise;
use crate::world::{FIRST_ROLLOUT_OP, MILLISECOND, NEVER, Nanos, NodeId, SECOND, nanos};
use selvedge_peer::Input;
use selvedge_role::Call;
use selvedge_rollout::{
    Action, Description, Follower, Installed, Look, Plan, Release, Rollout, Runs, Signed, Status,
    Watched,
};
use selvedge_scenario::{self as scenario, Director, Disk, peer_name, site_name};
use selvedge_types::operation::{Operation, Outcome};
use selvedge_types::{Duration, Hash, OpId};

const STEP: Nanos = 125 * MILLISECOND;
const ANSWER_WITHIN: Nanos = 3 * SECOND;
const SOAK_MS: u64 = 2000;
const PEERS_ON_A_HOST: usize = 2;
/// From the end of the faults until the rollout has ended on every host.
const LIMIT: Nanos = 300 * SECOND;

/// A host or the operator, who has one request open at a time.
#[derive(Default)]
struct Asker {
    /// When it next acts, or gives up its request.
    due: Nanos,
    open: Option<OpId>,
    answer: Option<Outcome>,
}

#[derive(Default)]
struct Host {
    follower: Follower,
    site: usize,
    /// Each with the file that it runs.
    peers: Vec<(NodeId, Option<u64>)>,
    asker: Asker,
    is_switching: bool,
}

pub struct Rollouts {
    shipment: Shipment,
    hosts: Vec<Host>,
    operator: Asker,
    status: Status,
    /// The peers that have been told to make way, with their sites and the numbers of those processes.
    replaced: Vec<(NodeId, usize, u32)>,
    requests: u64,
    next: Nanos,
}

impl Rollouts {
    pub fn deadline(it: &Option<Rollouts>) -> Nanos {
        it.as_ref().map_or(NEVER, |it| it.next)
    }

    pub fn on_outcome(&mut self, op: OpId, outcome: Outcome) {
        let mut askers = self.hosts.iter_mut().map(|it| &mut it.asker).chain([&mut self.operator]);
        if let Some(asker) = askers.find(|it| it.open == Some(op)) {
            (asker.answer, asker.due) = (Some(outcome), 0);
        }
    }

    fn is_sound(&self) -> bool {
        matches!(self.shipment, Shipment::Sound | Shipment::Release)
    }

    fn obstacle(&self) -> Option<String> {
        let (end, file) = if self.is_sound() { ("finished", Some(1)) } else { ("undone", None) };
        let (state, waits_for) = (self.status.state(), &self.status.plan.waits_for);
        let behind = self.hosts.iter().flat_map(|it| &it.peers).find(|it| it.1 != file);
        (state != end || behind.is_some() || !self.replaced.is_empty())
            .then(|| format!("it is {state} and waits for {waits_for:?}, with {behind:?} behind"))
    }
}

impl Runner<'_> {
    pub(super) fn begin_rollout(&mut self) {
        let Some(shipment) = self.world.shared.settings.rollout else { return };
        let mut hosts = Vec::new();
        for site in 0..self.workload.topology().sites() {
            let founders = 0..self.fleet.founding.roster_len() as NodeId;
            let own = founders.filter(|it| self.world.shared.net.host(*it).site as usize == site);
            for peers in Vec::from_iter(own.map(|it| (it, None))).chunks(PEERS_ON_A_HOST) {
                let follower =
                    Follower::new(peer_name(peers[0].0 as usize).into(), Default::default());
                hosts.push(Host { follower, site, peers: peers.into(), ..Host::default() });
            }
        }
        let operator = Asker { due: self.world.now + SECOND, ..Asker::default() };
        let (status, replaced, requests, next) = Default::default();
        self.rollouts =
            Some(Rollouts { shipment, hosts, operator, status, replaced, requests, next });
    }

    pub(super) fn end_rollout(&mut self) -> Result<(), Halted> {
        let obstacle = self.wait(LIMIT, |run| run.rollouts.as_ref()?.obstacle())?;
        self.rollouts = None;
        obstacle.map_or(Ok(()), |it| self.wreck(format!("the rollout has not ended: {it}")))
    }

    pub(super) fn tend_rollout(&mut self) {
        let now = self.world.now;
        let Some(mut it) = self.rollouts.take_if(|it| it.next <= now) else { return };
        it.next = now + STEP;
        it.replaced.retain(|&(id, _, boot)| self.world.node(id).boot == boot && self.runs(id));
        for at in 0..it.hosts.len() {
            if it.hosts[at].asker.due <= now {
                self.tend_host(&mut it, at);
            }
        }
        if it.operator.due <= now {
            self.steer(&mut it);
        }
        self.rollouts = Some(it);
    }

    fn runs(&self, id: NodeId) -> bool {
        self.world.node(id).process.as_ref().is_some_and(|it| !it.paused)
    }

    fn tend_host(&mut self, it: &mut Rollouts, at: usize) {
        let (now, host) = (self.world.now, &mut it.hosts[at]);
        let current = host.follower.programs().current().file();
        if host.peers.iter().all(|it| self.world.node(it.0).process.is_none()) {
            // It has died with them, and starts them from what it has saved.
            let name = peer_name(host.peers[0].0 as usize).into();
            host.follower = Follower::new(name, host.follower.programs().clone());
            host.peers.iter_mut().for_each(|it| it.1 = current);
            return (host.asker, host.is_switching) = Default::default();
        } else if std::mem::take(&mut host.is_switching) {
            for (id, file) in &mut host.peers {
                *file = current;
                self.replace(*id, scenario::Action::Kill(*id as usize));
            }
        } else if host.asker.open.take().is_some() {
            let plan: Option<Plan> =
                host.asker.answer.take().and_then(|it| Call::decode_outcome(it).ok());
            host.asker.due = now + nanos(host.follower.on_plan(plan.as_ref()));
        } else {
            let is_staying = |id: NodeId| self.runs(id) && it.replaced.iter().all(|it| it.0 != id);
            let watch = |&(id, file): &(NodeId, Option<u64>)| {
                let node = self.world.node(id);
                let look = node.peer().filter(|_| is_staying(id)).map(|peer| {
                    let mut look = Look::at(
                        peer,
                        node.clock.read(now),
                        u64::from(id) << 32 | u64::from(node.boot),
                        "",
                    );
                    let (kind, method) = ("list".into(), "append".into());
                    let failures = Runs { kind, method, all: 1000, failed: 1000, refused: 0 };
                    look.methods
                        .extend(file.filter(|_| it.shipment == Shipment::Fails).map(|_| failures));
                    look
                });
                Watched {
                    name: peer_name(id as usize).into(),
                    file,
                    is_replaced: it.replaced.iter().any(|it| it.0 == id),
                    look,
                }
            };
            let peers = Vec::from_iter(host.peers.iter().map(watch));
            let dies = it.shipment == Shipment::Dies
                && peers.iter().any(|it| it.file.is_some() && it.look.is_some());
            let (time, failure) = (Duration::from_nanos(now), dies.then(|| "it has died".into()));
            let mut report = host.follower.on_looks(time, peers, failure);
            let staying =
                Vec::from_iter(host.peers.iter().map(|it| it.0).filter(|id| is_staying(*id)));
            let view = staying.iter().find_map(|id| self.world.node(*id).peer()?.view());
            view.into_iter().for_each(|it| report.witness(it));
            let report =
                Rollout::of_fabric().report(report).into_operation().expect("it is plain data");
            host.asker = self.ask(&mut it.requests, &staying, report);
        }
        while let Some(action) = it.hosts[at].follower.poll() {
            self.act(it, at, action);
        }
    }

    fn act(&mut self, it: &mut Rollouts, at: usize, action: Action) {
        let (is_sound, host) = (it.is_sound(), &mut it.hosts[at]);
        match action {
            Action::Save | Action::Keep(_) | Action::Enquire => {}
            Action::Note(text) => self.trace.tell(self.world.now, format!("host {at}: {text}")),
            Action::Resume(attempt, _) => host.follower.on_resumed(attempt),
            Action::Fetch(release) => {
                let rules = (it.shipment == Shipment::Release).into();
                let description = Description { rules, ..Description::default() };
                let (release, digest) = (Some(release), Some(Hash::of(b"")));
                host.follower.on_fetched(Ok(Installed { serial: 1, release, digest, description }));
            }
            Action::Switch(wait) => {
                (host.asker.due, host.is_switching) = (self.world.now + nanos(wait), true)
            }
            Action::Replace(names) => {
                let (site, current) = (host.site, host.follower.programs().current().file());
                let canary = it.status.plan.trial.as_ref().map(|it| &it.canary[..]);
                if !is_sound && current.is_some() && canary.is_some_and(|it| it != site_name(site))
                {
                    self.violate(Promise::Expectation, "a bad build has passed the canary".into());
                } else if is_sound && it.replaced.iter().any(|it| it.1 != site) {
                    self.violate(Promise::Expectation, "two sites change builds at once".into());
                }
                let is_named = |id: NodeId| names.iter().any(|it| *it == peer_name(id as usize));
                for (id, file) in host.peers.iter_mut().filter(|it| is_named(it.0)) {
                    *file = current;
                    it.replaced.push((*id, site, self.world.node(*id).boot));
                    self.replace(*id, scenario::Action::Stop(*id as usize));
                }
            }
        }
    }

    /// Leaves a peer that a fault has ended, paused or stopped to that fault.
    fn replace(&mut self, id: NodeId, end: scenario::Action) {
        let mut stopping = self.director.iter().flat_map(Director::stopping_peers);
        if self.runs(id) && !stopping.any(|it| it == id as usize) {
            self.carry_out(end);
            self.carry_out(scenario::Action::Start { peer: id as usize, disk: Disk::Kept });
        }
    }

    fn ask(&mut self, requests: &mut u64, among: &[NodeId], operation: Operation) -> Asker {
        if among.is_empty() {
            return Asker::default();
        }
        *requests += 1;
        let (op, peer) = (OpId(FIRST_ROLLOUT_OP + *requests), self.rng.pick(among));
        self.give(peer, 0, Input::Submit { op, operation });
        Asker { due: self.world.now + ANSWER_WITHIN, open: Some(op), answer: None }
    }

    /// Reads the status, and gives the order that it calls for.
    fn steer(&mut self, it: &mut Rollouts) {
        let rollout = Rollout::of_fabric();
        let answer = it.operator.answer.take();
        let status = answer.and_then(|it| Call::<Option<Status>>::decode_outcome(it).ok()?);
        let next = match status.map(|status| (it.status = status, it.status.state()).1) {
            None => rollout.status().into_operation(),
            Some("none") => {
                let release = Release { fabric: 0, serial: 1, programs: Vec::new() };
                let signed =
                    Signed::new(&release, |_| Ok::<_, ()>(Vec::new())).expect("it can't fail");
                rollout.start(signed, None, SOAK_MS, true).into_operation()
            }
            Some("shipped") if it.is_sound() => rollout.finish().into_operation(),
            Some("halted") if !it.is_sound() => rollout.undo().into_operation(),
            Some(_) => {
                return it.operator = Asker { due: self.world.now + SECOND, ..Asker::default() };
            }
        };
        let running = Vec::from_iter((0..self.world.shared.net.peers).filter(|id| self.runs(*id)));
        it.operator = self.ask(&mut it.requests, &running, next.expect("it is plain data"));
    }
}
