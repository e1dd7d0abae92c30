//! Runs a script.

use super::history::History;
use super::{A, C, Channel, D, Step, X, Y};
use crate::data_plane::DataPlane;
use crate::{ReplicationMessage, Tuning};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{boxed::Box, format, sync::Arc, vec, vec::Vec};
use selvedge_holder::caller::Caller;
use selvedge_holder::local_store::{Admitted, Remembered};
use selvedge_holder::upcalls::QuorumCheck;
use selvedge_role::{Context, Registry, Result, role, stored};
use selvedge_router::Router;
use selvedge_store::testing::Disk;
use selvedge_testkit::{Queue, address};
use selvedge_types::disk::{Area, DiskDone, DiskRequest};
use selvedge_types::net::{Endpoint, Frame, Protocol, Sender};
use selvedge_types::operation::{Order, OutsideEffect};
use selvedge_types::request::{Request, RequestKind, Response};
use selvedge_types::*;
use selvedge_view::{
    Applicant, Cause, Condition, Edit, Founding, Grace, Loss, MemberRequest, RULES, Recall, View,
};

const SLOT: SlotId = SlotId(0);

#[stored(crate = selvedge_role)]
#[derive(Default)]
struct Actor {
    acts: u32,
}

#[role(kind = "actor", crate = selvedge_role)]
impl Actor {
    pub fn act(&mut self, cx: &mut Context) -> Result<()> {
        self.acts += 1;
        cx.send_outside("resource", &1);
        Ok(())
    }

    pub fn acts(&self, _: &Context) -> Result<u32> {
        Ok(self.acts)
    }
}

/// The actor of a build from before `acts` was added.
#[stored(crate = selvedge_role)]
#[derive(Default)]
struct OldActor;

#[role(kind = "actor", crate = selvedge_role)]
impl OldActor {}

enum Item {
    Frame(Frame),
    View(Arc<View>),
    Disk(DiskRequest),
}

enum Machine {
    Dead,
    Peer(Box<DataPlane>, Option<Admitted>),
    Client(Box<Router>),
}

struct Node {
    machine: Machine,
    view: Arc<View>,
    disk: Disk,
    copy: Disk,
    parked: Vec<(usize, Frame)>,
}

pub struct World {
    rng: Rng,
    probe: Probe,
    view: Arc<View>,
    /// The roster id of each of the four peers.
    ids: Vec<PeerId>,
    nodes: Vec<Node>,
    items: Queue<(Channel, Item)>,
    /// Each held channel, and the step before which it is released.
    held: BTreeMap<Channel, usize>,
    /// The move that each peer has last said it is ready for.
    ready: BTreeMap<usize, ViewVersion>,
    have_logs: BTreeMap<PeerId, ViewVersion>,
    is_dragging: bool,
    /// The peers that have ever held the chunk 1.
    have_held: BTreeSet<PeerId>,
    /// Whether one has deleted it before two members of the slot, and a quorum, had held it.
    pub has_deleted_early: bool,
    step: usize,
    tuning: Tuning,
    /// The peers that run `OldActor`.
    old_builds: Vec<usize>,
    /// For some deliveries, by number: for how many steps their channel stalls first.
    pub delays: Vec<(usize, usize)>,
    pub deliveries: usize,
    /// Whether boot records end before they say which slots are intact.
    pub has_old_records: bool,
    /// Whether lost segments take their markers with them, so that no start misses them.
    pub loses_markers: bool,
    pub history: History,
    /// Effects that reached the outside, which never answers.
    pub outside: Vec<OutsideEffect>,
    /// What each peer has last asked views to list again. They never do.
    pub recalls: BTreeMap<usize, Recall>,
}

fn applicant(id: PeerId) -> Applicant {
    let (name, kinds) = (SmolStr::from(format!("p{id}")), vec!["actor".into(), "list".into()]);
    Applicant { site: name.clone(), name, address: address(id.0 as usize), weight: 1, kinds }
}

impl World {
    pub fn new(bug: Option<&'static str>) -> World {
        World::with(bug, Tuning::default(), &[], RULES)
    }

    pub fn under_rules(rules: u16, bug: Option<&'static str>) -> World {
        World::with(bug, Tuning::default(), &[], rules)
    }

    /// Logs keep no records that they need not, so a replica that is behind copies the state.
    pub fn without_tails(bug: Option<&'static str>) -> World {
        let mut tuning = Tuning::default();
        tuning.data_plane.tail_bytes = 0;
        World::with(bug, tuning, &[], RULES)
    }

    /// Its list is not declared, and is unloaded between one step and the next.
    pub fn unloading(bug: Option<&'static str>) -> World {
        let mut tuning = Tuning::default();
        tuning.data_plane.unload_after = Duration::from_millis(100);
        let mut world = World::with(bug, tuning, &[], RULES);
        world.decide(Edit::Order(Order::DeclareRoles { kind: "list".into(), count: 0 }));
        world.play(&[Step::Wait]).deliveries = 0;
        world
    }

    /// The generation in which the node acts as the list's owner.
    pub fn acts_in(&self, node: usize) -> Option<selvedge_types::Generation> {
        Some(self.data_plane(node)?.owners.acting(&History::list())?.0)
    }

    /// Its holders keep only floors.
    pub fn without_fences(bug: Option<&'static str>) -> World {
        let mut tuning = Tuning::default();
        tuning.data_plane.fence_bytes = 0;
        World::with(bug, tuning, &[], RULES)
    }

    pub fn with_old_builds(nodes: &[usize]) -> World {
        World::with(None, Tuning::default(), nodes, RULES)
    }

    fn with(
        bug: Option<&'static str>,
        mut tuning: Tuning,
        old_builds: &[usize],
        rules: u16,
    ) -> World {
        // The model's disk takes any time over a write, so a wait before it adds no state.
        tuning.journal.ride_per_member = core::time::Duration::ZERO;
        let members = (0..3).map(|id| applicant(PeerId(id))).collect();
        let declared = vec![("list".into(), 1)];
        let founding =
            Founding { fabric: FabricId(1), slots: 1, members, declared, grace: Grace::default() };
        let mut world = World {
            rng: Rng::new(1),
            probe: Probe { bug, ..Probe::default() },
            view: Arc::new(View::found(founding).unwrap().under_rules(rules)),
            ids: (0..4).map(PeerId).collect(),
            nodes: Vec::new(),
            items: Queue::new(Time(0)),
            held: BTreeMap::new(),
            ready: BTreeMap::new(),
            have_logs: BTreeMap::new(),
            is_dragging: false,
            have_held: BTreeSet::new(),
            has_deleted_early: false,
            step: 0,
            tuning,
            old_builds: old_builds.to_vec(),
            delays: Vec::new(),
            deliveries: 0,
            has_old_records: false,
            loses_markers: false,
            history: History::default(),
            outside: Vec::new(),
            recalls: BTreeMap::new(),
        };
        (A..=D).for_each(|node| world.admit(node, TrustLevel::Trusted));
        let mut view = world.view.clone();
        for node in A..=C {
            world.ids[node] = view.owner(&History::list()).unwrap();
            view = Arc::new(view.prepare(vec![world.down(node)]).1);
        }
        for node in A..=Y {
            let (view, disk) = (world.view.clone(), Disk::new(node as u64));
            world.nodes.push(Node {
                machine: Machine::Dead,
                view,
                copy: disk.clone(),
                disk,
                parked: Vec::new(),
            });
            if node < X {
                world.boot(node, TrustLevel::Trusted, None);
            } else {
                let router = Router::new(&mut world.rng, None, Default::default());
                world.nodes[node].machine = Machine::Client(Box::new(router));
                world.items.push((Channel::Views(node), Item::View(world.view.clone())));
            }
        }
        world.drain();
        world.deliveries = 0;
        world
    }

    fn lose(&mut self, node: usize, after: ViewVersion) {
        self.decide(Edit::Lose(Loss { peer: self.ids[node], ids: vec![], after: Some(after) }));
    }

    fn decide(&mut self, edit: Edit) {
        // The explorer may have delayed what a script's edit relies on.
        if self.view.check(&edit).is_ok() {
            self.view = Arc::new(self.view.prepare(vec![edit]).1);
            for node in 0..self.nodes.len() {
                self.items.push((Channel::Views(node), Item::View(self.view.clone())));
            }
        }
    }

    fn refill(&mut self, nodes: &[usize]) {
        let holders = nodes.iter().map(|&node| self.ids[node]).collect();
        self.decide(Edit::Refill { slot: SLOT, holders });
    }

    fn start_move(&mut self, from: Option<PeerId>, to: Option<PeerId>) {
        let staying = self.view.slot(SLOT).holders.into_iter().filter(|&peer| Some(peer) != from);
        self.decide(Edit::StartMove { slot: SLOT, next: staying.chain(to).take(3).collect() });
    }

    fn incarnation(&self, node: usize) -> Option<Incarnation> {
        self.view.member(self.ids[node])?.incarnation
    }

    fn down(&self, node: usize) -> Edit {
        let incarnation = self.incarnation(node).unwrap();
        Edit::Down { peer: self.ids[node], incarnation, cause: Cause::Silent }
    }

    fn admit(&mut self, node: usize, trust_level: TrustLevel) {
        let (applicant, predecessor) =
            (Box::new(applicant(self.ids[node])), self.incarnation(node));
        let incarnation = Incarnation(self.rng.u64());
        self.decide(Edit::Admit { applicant, incarnation, predecessor, trust_level, rules: RULES });
    }

    fn kill(&mut self, node: usize) {
        self.nodes[node].machine = Machine::Dead;
        self.nodes[node].parked.clear();
        self.nodes[node].disk.crash();
        self.ready.remove(&node);
        self.have_logs.remove(&self.ids[node]);
        self.recalls.remove(&node);
        self.items.extract(|_, (channel, _)| *channel == Channel::Disk(node)).for_each(drop);
    }

    /// Gives the node the newest view in place of those on their way.
    fn drop_views(&mut self, node: usize) {
        self.items.extract(|_, (channel, _)| *channel == Channel::Views(node)).for_each(drop);
        self.nodes[node].view = self.view.clone();
    }

    fn boot(&mut self, node: usize, trust_level: TrustLevel, remembered: Option<Remembered>) {
        self.drop_views(node);
        let registry = match self.old_builds.contains(&node) {
            true => Registry::stock().with_role::<OldActor>(),
            false => Registry::stock().with_role::<Actor>(),
        };
        let tuning = self.tuning.clone();
        self.run(node, |it, cx| {
            let mut data_plane = DataPlane::open(cx, it.view.clone(), registry, &tuning);
            data_plane.quorum_check =
                QuorumCheck { majority: true, proven_since: Some(Time::NEVER) };
            let admitted =
                Some(Admitted { trust_level, stopped_by: None, remembered, refuted: None });
            it.machine = Machine::Peer(Box::new(data_plane), admitted);
        });
    }

    /// Plays `script`.
    pub fn play(&mut self, script: &[Step]) -> &mut World {
        script.iter().for_each(|&step| self.take(step));
        self
    }

    fn take(&mut self, step: Step) {
        self.step += 1;
        self.held.retain(|_, until| *until > self.step);
        let loses_markers = self.loses_markers;
        match step {
            Step::Down(node) => self.decide(self.down(node)),
            Step::Up(node) => {
                self.decide(Edit::Up {
                    peer: self.ids[node],
                    incarnation: self.incarnation(node).unwrap(),
                });
            }
            Step::Settle(node) => self.decide(Edit::Settle(self.ids[node])),
            Step::Drain(node) => {
                self.decide(Edit::Order(Order::Drain(applicant(self.ids[node]).name)))
            }
            Step::Kill(node) => self.kill(node),
            Step::Copy(node) => self.nodes[node].copy = self.nodes[node].disk.clone(),
            Step::Restart(node)
            | Step::RollBack(node)
            | Step::Wipe(node)
            | Step::Crash(node)
            | Step::CrashBack(node) => {
                let remembered = (step.trust_level() == TrustLevel::Trusted).then(|| {
                    let store = &self.data_plane(node).expect("only a running peer crashes").store;
                    let mut contents = store.contents();
                    contents.unsure.take_if(|_| self.has_old_records);
                    Remembered { ends: store.ends(), contents, seen: None }
                });
                self.kill(node);
                match step {
                    Step::RollBack(_) | Step::CrashBack(_) => {
                        self.nodes[node].disk = self.nodes[node].copy.clone()
                    }
                    Step::Wipe(_) => self.nodes[node].disk = Disk::new(0),
                    _ => {}
                }
                self.admit(node, step.trust_level());
                self.boot(node, step.trust_level(), remembered);
            }
            Step::Replace(node) => {
                let next = (A..=D).filter(|&other| other != node).map(|other| self.ids[other]);
                self.decide(Edit::StartMove { slot: SLOT, next: next.collect() });
            }
            Step::Swap(from, to) => self.start_move(Some(self.ids[from]), Some(self.ids[to])),
            Step::Add(node) => self.start_move(None, Some(self.ids[node])),
            Step::Shed(node) => self.start_move(Some(self.ids[node]), None),
            Step::TakeBack => {
                let SlotConfig { holders, mut missing, heard, .. } = self.view.slot(SLOT);
                missing.sort_by_key(|peer| heard.contains(peer));
                if let Some(&back) = missing.iter().find(|&&peer| self.view.is_up(peer)) {
                    let is_new = !holders.contains(&back);
                    let from = (is_new && holders.is_full()).then_some(self.ids[D]);
                    self.start_move(from, is_new.then_some(back));
                }
            }
            Step::Finish => {
                self.decide(Edit::FinishMove { slot: SLOT, placed: self.view.slot(SLOT).placed });
            }
            Step::Drag => self.is_dragging = true,
            Step::Cancel => {
                self.is_dragging = false;
                self.decide(Edit::CancelMove(SLOT));
            }
            Step::CreatePins => ["p", "q"].into_iter().for_each(|name| {
                self.decide(Edit::Order(Order::CreatePin { name: name.into(), fence: None }))
            }),
            Step::DropPin(pin) => {
                self.decide(Edit::Order(Order::DropPin { pin: PinId(pin), fence: None }))
            }
            Step::FailReads(node) | Step::Mend(node) => {
                let fails = matches!(step, Step::FailReads(_));
                self.nodes[node].disk.failing_reads = if fails { u32::MAX } else { 0 };
                let condition = if fails { Condition::Failing } else { Condition::Sound };
                let disk = selvedge_view::Disk { condition, ..Default::default() };
                let (peer, incarnation) = (self.ids[node], self.incarnation(node).unwrap());
                self.decide(Edit::Disk { peer, incarnation, disk });
            }
            Step::LoseBodies(node) => self.run(node, |it, cx| {
                let names = it.disk.files().map(|(name, _)| name.clone());
                let gone: Vec<_> = names
                    .filter(|name| {
                        name.starts_with("chunks-") || loses_markers && name.starts_with("expect-")
                    })
                    .collect();
                gone.iter().for_each(|name| it.disk.remove(name));
                let Machine::Peer(data_plane, _) = &mut it.machine else { return };
                let news = DiskDone::vanished(gone).filter(|done| done.tag.area == Area::Chunks);
                news.for_each(|done| data_plane.store.on_chunks_disk(cx, done));
            }),
            Step::Out(node) => self.decide(Edit::Out(self.ids[node])),
            Step::Refill => self.refill(&[A, D]),
            Step::RefillWith(nodes) => self.refill(nodes),
            Step::Lose(node) => self.lose(node, self.view.version()),
            Step::LoseLate(node) => self.lose(node, ViewVersion(0)),
            Step::TakeDown(chunk) => self.decide(Edit::Order(Order::TakeDown(Hash::of(&[chunk])))),
            Step::ForgetAndUpgrade => {
                self.decide(Edit::ForgetTakedowns(self.view.takedowns()));
                self.decide(Edit::Rules(RULES));
            }
            Step::Skip(node) => {
                self.drop_views(node);
                self.run(node, |it, cx| {
                    if let Machine::Peer(data_plane, _) = &mut it.machine {
                        data_plane.on_view(cx, it.view.clone(), true);
                    }
                });
            }
            Step::Hold(channel) => _ = self.held.insert(channel, usize::MAX),
            Step::Release(channel) => _ = self.held.remove(&channel),
            Step::Cut(node) => {
                let links = (A..=Y)
                    .flat_map(|other| [Channel::Link(node, other), Channel::Link(other, node)]);
                self.held.extend(
                    links.chain([Channel::Views(node)]).map(|channel| (channel, usize::MAX)),
                );
            }
            Step::Heal => self.held.clear(),
            Step::Wait => {}
            _ => {
                let (client, op, operation) = self.history.begin(step);
                self.run(client, |it, cx| {
                    if let Machine::Client(router) = &mut it.machine {
                        router.submit(cx, op, operation);
                    }
                });
            }
        }
        for _ in 0..2 {
            self.drain();
            self.items.advance(Duration::from_millis(250));
            for node in A..=Y {
                self.run(node, |it, cx| match &mut it.machine {
                    Machine::Peer(data_plane, _) => data_plane.tick(cx, &Default::default()),
                    Machine::Client(router) => router.tick(cx),
                    Machine::Dead => {}
                });
            }
        }
        self.drain();
    }

    fn drain(&mut self) {
        for _ in 0..100_000 {
            let is_next = |_, (channel, _): &(Channel, Item)| {
                if self.held.contains_key(channel) {
                    return false;
                }
                self.deliveries += 1;
                let stall = self.delays.iter().find(|(delivery, _)| *delivery == self.deliveries);
                self.held.extend(stall.map(|(_, steps)| (*channel, self.step + steps)));
                stall.is_none()
            };
            let Some((channel, item)) = self.items.extract(is_next).next() else { return };
            self.deliver(channel, item);
        }
        panic!("the protocols never fall quiet");
    }

    fn deliver(&mut self, channel: Channel, item: Item) {
        let (Channel::Link(_, node) | Channel::Views(node) | Channel::Disk(node)) = channel;
        match (item, channel) {
            (Item::Frame(frame), Channel::Link(from, _)) => {
                self.nodes[node].parked.push((from, frame))
            }
            (Item::View(view), _) => {
                self.nodes[node].view = view.clone();
                self.run(node, |it, cx| match &mut it.machine {
                    Machine::Peer(data_plane, _) => data_plane.on_view(cx, view, false),
                    Machine::Client(router) => router.on_view(cx, view),
                    Machine::Dead => {}
                });
            }
            (Item::Disk(request), _) => self.run(node, |it, cx| {
                let (Machine::Peer(data_plane, _), done) = (&mut it.machine, it.disk.run(request))
                else {
                    return;
                };
                if done.tag.area == Area::Chunks {
                    data_plane.store.chunks.on_disk(cx, done);
                } else {
                    data_plane.store.on_journal_disk(cx, done);
                    data_plane.on_durable(cx);
                }
            }),
            (Item::Frame(_), _) => unreachable!("frames travel on links"),
        }
        for (from, frame) in core::mem::take(&mut self.nodes[node].parked) {
            let endpoint = self.endpoint(from);
            self.run(node, |it, cx| {
                if !receive(it, cx, endpoint, &frame) {
                    it.parked.push((from, frame));
                }
            });
        }
    }

    fn endpoint(&self, node: usize) -> Endpoint {
        self.ids.get(node).map_or(Endpoint::Client(ClientId(node as u64)), |&id| {
            Endpoint::Peer(address(id.0 as usize))
        })
    }

    /// Gives a node an input, flushes it, and routes its outputs.
    fn run(&mut self, node: usize, input: impl FnOnce(&mut Node, &mut Cx)) {
        let had = self.holds(node, 1);
        let (it, mut out, mut member_requests) =
            (&mut self.nodes[node], Outputs::default(), Vec::new());
        let sender = Sender {
            peer: self.ids.get(node).copied(),
            view: it.view.version(),
            ..Default::default()
        };
        let (now, wall_ms) = (self.items.now(), 1_000_000 + self.items.now().0 / 1_000_000);
        let cx =
            &mut Cx { now, wall_ms, sender, rng: &mut self.rng, probe: &self.probe, out: &mut out };
        input(it, cx);
        match &mut it.machine {
            Machine::Peer(data_plane, admitted) => {
                data_plane.pump(cx);
                if let Some(admitted) = admitted.take_if(|_| data_plane.store.is_open()) {
                    data_plane.admit(cx, self.ids[node], admitted);
                }
                data_plane.flush(cx, &Default::default());
                while data_plane.pump(cx) {
                    data_plane.flush(cx, &Default::default());
                }
                member_requests = core::mem::take(&mut data_plane.upcalls.member_requests);
            }
            Machine::Client(router) => {
                while let Some((op, outcome)) = router.poll() {
                    self.history.end(op, outcome);
                }
            }
            Machine::Dead => {}
        }
        if self.holds(node, 1) {
            self.have_held.insert(self.ids[node]);
        } else if had && self.data_plane(node).is_some_and(|it| it.store.slots.get(SLOT).is_none())
        {
            let (config, has) =
                (self.nodes[node].view.slot(SLOT), |it| self.have_held.contains(&it));
            let is_safe =
                config.is_quorum(has) && config.members().filter(|&it| has(it)).count() > 1;
            self.has_deleted_early |= !is_safe && !config.missing.contains(&self.ids[node]);
        }
        for send in out.sends {
            let to = (A..=Y).find(|&other| self.endpoint(other) == send.to).unwrap();
            self.items.push((Channel::Link(node, to), Item::Frame(send.frame)));
        }
        // A probe only leads to a report of a stall, which no view here would act on.
        for request in
            out.disk.into_iter().filter(|it| it.op != selvedge_types::disk::DiskOp::Probe)
        {
            self.items.push((Channel::Disk(node), Item::Disk(request)));
        }
        self.outside.extend(out.outside.into_iter().map(|(_, effect)| effect));
        for member_request in member_requests {
            if matches!(
                member_request,
                MemberRequest::Renew { .. }
                    | MemberRequest::Excuse { .. }
                    | MemberRequest::Runs
                    | MemberRequest::Reach(_)
                    | MemberRequest::Sightings(_)
                    | MemberRequest::LoseNames { .. }
            ) && let Some(edit) = self.view.edit_for(self.ids[node], &member_request)
            {
                self.decide(edit);
            }
            if let MemberRequest::Recall(recall) = &member_request {
                self.recalls.insert(node, recall.clone());
            }
            if let MemberRequest::HasLogs { slot, placed } = member_request {
                self.have_logs.insert(self.ids[node], placed);
                let holders = self.view.slot(SLOT).holders;
                if holders.iter().filter(|it| self.have_logs.get(it) == Some(&placed)).count() > 1 {
                    self.decide(Edit::Hear { slot, placed });
                }
            }
            let MemberRequest::MoveReady { slot, placed } = member_request else { continue };
            self.ready.insert(node, placed);
            let ready = |peer: &PeerId| {
                self.ready.iter().any(|(&node, &it)| self.ids[node] == *peer && it == placed)
            };
            if !self.is_dragging
                && self.view.slot(SLOT).next.is_some_and(|next| next.iter().all(ready))
            {
                self.decide(Edit::FinishMove { slot, placed });
            }
        }
    }

    fn data_plane(&self, node: usize) -> Option<&DataPlane> {
        let Machine::Peer(data_plane, _) = &self.nodes[node].machine else { return None };
        Some(data_plane)
    }

    pub fn trust_level(&self, node: usize) -> Option<TrustLevel> {
        Some(self.data_plane(node)?.store.slots.get(SLOT)?.trust_level)
    }

    /// The peer's `held_since`, and the view in which the slot's last move began or ended.
    pub fn held_since_and_placed(&self, node: usize) -> (ViewVersion, ViewVersion) {
        let held = self.data_plane(node).and_then(|it| it.store.slots.get(SLOT)).unwrap();
        (held.held_since, held.config.placed)
    }

    pub fn holds(&self, node: usize, chunk: u8) -> bool {
        self.data_plane(node).is_some_and(|data_plane| data_plane.store.holds(&Hash::of(&[chunk])))
    }

    pub fn has_leftovers(&self, node: usize) -> bool {
        self.data_plane(node).is_some_and(|it| it.store.slots.leftovers().next().is_some())
    }

    pub fn wants_any(&self, node: usize) -> bool {
        self.data_plane(node).is_some_and(|data_plane| !data_plane.store.chunks.is_filled(SLOT))
    }

    pub fn is_intact(&self, node: usize) -> bool {
        self.data_plane(node).is_some_and(|data_plane| {
            data_plane.store.chunks.intact_slots().any(|slot| slot == SLOT)
        })
    }

    pub fn replicas(&self, node: usize) -> usize {
        self.data_plane(node).map_or(0, |data_plane| data_plane.store.replicas.count())
    }

    pub fn owner(&self, role: &RoleId) -> usize {
        self.ids.iter().position(|&id| Some(id) == self.view.owner(role)).unwrap()
    }

    pub fn is_complete_with_unnamed_losses(&self) -> (bool, bool) {
        (self.view.slot(SLOT).missing.is_empty(), self.view.has_unnamed_losses(SLOT))
    }

    pub fn is_moving(&self) -> bool {
        self.view.slot(SLOT).next.is_some()
    }
}

/// Hands a frame to a node as `Peer` would, or says that it must wait for a view.
fn receive(node: &mut Node, cx: &mut Cx, from: Endpoint, frame: &Frame) -> bool {
    let (envelope, body, version) =
        (frame.open().unwrap(), frame.body.clone(), node.view.version());
    let sender = envelope.sender;
    let data_plane = match &mut node.machine {
        Machine::Peer(data_plane, None) => data_plane,
        Machine::Peer(..) => return false,
        Machine::Client(router) if envelope.protocol == Protocol::Answer => {
            router.on_answer(cx, from, sender, envelope.message().unwrap(), body);
            return true;
        }
        _ => return true,
    };
    match (envelope.protocol, sender.peer) {
        (Protocol::Request, _) => match envelope.message().unwrap() {
            Request { epoch, .. } if epoch > version => return false,
            Request { op, kind: RequestKind::Ping, .. } => {
                Caller::new(from, op).answer(cx, version, Response::Pong)
            }
            Request { op, kind, .. } => {
                data_plane.on_request(cx, Caller::new(from, op), kind, body)
            }
        },
        (Protocol::Replication, Some(peer)) => {
            match envelope.message::<ReplicationMessage>().unwrap() {
                message if message.epoch > version => return false,
                message => data_plane.on_replication(cx, peer, message),
            }
        }
        (Protocol::AntiEntropy | Protocol::Repair, _) if sender.view > version => return false,
        (Protocol::AntiEntropy, Some(peer)) => {
            data_plane.on_anti_entropy(cx, peer, envelope.message().unwrap())
        }
        (Protocol::Repair, _) => {
            data_plane.store.chunks.on_frame(cx, from, envelope, body).unwrap()
        }
        _ => {}
    }
    true
}
