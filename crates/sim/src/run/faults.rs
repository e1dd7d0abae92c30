//! Carries out the director's actions.

use super::Runner;
use crate::check::Outlook;
use crate::world::{Cut, FIRST_MISS, Files, Happening, Life, MILLISECOND, Nanos, NodeId, nanos};
use selvedge_peer::Input;
use selvedge_scenario::{Action, Amount, Director, Disk, Impairment, Place};
use selvedge_types::operation::Operation;
use selvedge_types::{Hash, OpId, SmolStr, Table, Time};
use std::collections::{BTreeMap, BTreeSet};

/// The most chunks that are read through a peer when it wakes.
const READS: usize = 8;

/// What faults have left to be done later.
#[derive(Default)]
pub struct Aftermath {
    /// Each peer's disk at the last copy.
    copies: Table<NodeId, Files>,
    /// The folders whose volumes have yet to be mounted.
    unmounted: Table<NodeId, Files>,
    /// The peers whose folders a fault has robbed of the mark of their history.
    pub unmarked: BTreeSet<NodeId>,
    /// When the next copies are due, if they are made again and again.
    pub copy_at: Option<Nanos>,
    /// Peers to start once they have stopped.
    pub restarts: Table<NodeId, Disk>,
    /// Peers whose processes have ended since the checkers last heard.
    pub exited: Vec<NodeId>,
    pub restarted: BTreeSet<NodeId>,
    /// Those that restarted near to a loss. It is filled in once the faults have ended.
    pub doubted: BTreeSet<usize>,
    /// Peers that started on a replaced disk and still count as damaged, with since when each has
    /// had everything again.
    pub replaced: BTreeMap<NodeId, Option<Nanos>>,
    /// Whether some damaged disk has ceased to count as such.
    pub has_repaired: bool,
    /// The peers that were declared lost while views still had them up.
    pub lost_while_up: BTreeSet<NodeId>,
    /// The peers whose last `declare-lost` nobody has confirmed, with its operations.
    pub unconfirmed: BTreeMap<NodeId, Vec<OpId>>,
    pub next_glance: Nanos,
    /// Peers whose small disks have had room so far.
    roomy: BTreeSet<NodeId>,
    pub leaving: BTreeSet<NodeId>,
    /// The peers that are to be revoked, each with when the order is next given.
    pub revoking: BTreeMap<NodeId, Nanos>,
    pub orders: u64,
    /// The peers whose removals the operator repeats, and when each was last given.
    pub removals: BTreeMap<NodeId, Nanos>,
    /// Peers whose machines have gone to sleep since they last resumed.
    pub sleepers: BTreeSet<NodeId>,
}

impl Runner<'_> {
    pub(super) fn carry_out(&mut self, action: Action) {
        let json = serde_json::to_string(&action).expect("an action is plain data");
        self.trace.record(self.world.now, "-", &format!("fault {json}"));
        self.trace.tell(self.world.now, format!("fault {action:?}"));
        self.checkers.convictions.on_fault(self.world.now);
        match action {
            Action::Kill(peer) => self.halt(peer as NodeId, true),
            Action::PowerLoss(peer) => {
                self.checkers.convictions.on_power_loss(peer as NodeId);
                self.halt(peer as NodeId, false);
            }
            Action::Stop(peer) => {
                // It may still be stopping from the time before, and is now to stay down longer.
                self.aftermath.restarts.remove(&(peer as NodeId));
                self.give(peer as NodeId, 0, Input::Stop);
            }
            Action::Leave(peer) => {
                self.aftermath.leaving.insert(peer as NodeId);
                self.give(peer as NodeId, 0, Input::Leave);
            }
            Action::Revoke(peer) => {
                self.aftermath.leaving.insert(peer as NodeId);
                self.aftermath.revoking.insert(peer as NodeId, 0);
                self.revoke();
            }
            Action::Pause(peer) => self.pause(peer as NodeId, true),
            Action::Resume(peer) => {
                self.wake(peer as NodeId);
                self.pause(peer as NodeId, false);
            }
            Action::Sleep { peer, is_frozen } => self.sleep(peer as NodeId, is_frozen),
            Action::Start { peer, disk } => self.restart(peer as NodeId, disk),
            Action::Join { peer, .. } => self.start(peer as NodeId),
            Action::Readdress(peers) => self.readdress(&peers),
            Action::CopyDisks => self.copy_disks(),
            Action::Cut(cut) => self.cut(&cut),
            Action::Heal(id) => {
                self.world.shared.net.cuts.retain(|cut| cut.id != id);
            }
            Action::Impair { peer, impairment } => {
                if !impairment.disk_dead {
                    self.checkers.health.disk_works(peer as NodeId);
                }
                self.impair(peer as NodeId, impairment);
            }
            Action::Corrupt { peer, amount } => self.corrupt(peer as NodeId, amount),
            Action::LoseFiles { peer, ppm } => {
                self.note_damage(peer as NodeId);
                self.aftermath.replaced.remove(&(peer as NodeId));
                let took_mark = self.world.with(peer as NodeId, |node, local, _| {
                    let had_mark = node.disk.files.is_marked();
                    node.disk.lose_files(&mut local.rng, ppm, node.process.is_some());
                    had_mark && !node.disk.files.is_marked()
                });
                self.aftermath.unmarked.extend(took_mark.then_some(peer as NodeId));
            }
            Action::Repaired(peer) => {
                self.aftermath.has_repaired = true;
                self.checkers.chunks.damaged.retain(|&node| node != peer as NodeId);
            }
            Action::Cramped(_) => {}
            Action::NameRegions(_) => {
                action.order().into_iter().for_each(|order| self.order(NodeId::MAX, &order));
            }
            Action::DeclareLost(peer)
            | Action::Drain(peer)
            | Action::Undrain(peer)
            | Action::Remove(peer) => {
                let (node, view) = (peer as NodeId, self.checkers.chain.newest());
                let listed = view.find(self.world.shared.names.of(node));
                if matches!(action, Action::DeclareLost(_))
                    && listed.is_some_and(|it| view.is_up(it))
                {
                    self.aftermath.lost_while_up.insert(node);
                }
                action.order().into_iter().for_each(|order| self.order(node, &order));
            }
        }
    }

    /// A dead peer keeps the copy that it has, or its rollback would take back nothing.
    pub(super) fn copy_disks(&mut self) {
        for id in 0..self.world.shared.net.peers {
            let node = self.world.node(id);
            if node.process.is_some() || !self.aftermath.copies.contains_key(&id) {
                self.aftermath.copies.insert(id, node.disk.files.clone());
            }
        }
        let every = self.world.shared.settings.copy_every_ms.filter(|_| self.has_faults_to_come());
        self.aftermath.copy_at =
            every.map(|every| self.world.now + Nanos::from(every.max(1)) * MILLISECOND);
    }

    /// Names a peer that was told to stop, and whose process has yet to end.
    pub(super) fn still_stopping(&self, outlook: &Outlook) -> Option<String> {
        let restarting = self.aftermath.restarts.keys().filter(|&&node| outlook.is_connected(node));
        let stopping = self.director.iter().flat_map(Director::stopping_peers);
        let stopping = stopping.map(|peer| peer as NodeId).chain(restarting.copied());
        let node = stopping.filter(|&node| self.world.node(node).process.is_some()).min()?;
        Some(format!("peer-{node} is still stopping"))
    }

    fn has_faults_to_come(&self) -> bool {
        self.director.as_ref().is_some_and(|director| director.deadline() != Time::NEVER)
    }

    pub(super) fn start(&mut self, node: NodeId) {
        self.fleet.start(&mut self.world, node, self.checkers.chain.newest());
    }

    /// Hands `input` to the node's present process after `delay`.
    pub(super) fn give(&mut self, id: NodeId, delay: u64, input: Input) {
        self.world.with(id, |node, local, shared| {
            let input = Happening::Input(Box::new(input));
            local.mailer.send(&shared.net, local.now + delay, id, node.boot, input);
        });
    }

    pub(super) fn halt(&mut self, id: NodeId, has_power: bool) {
        self.aftermath.restarts.remove(&id);
        self.world.with(id, |node, local, shared| node.halt(local, shared, has_power));
        self.exited(id, if has_power { Life::Exited } else { Life::Dark });
    }

    /// The node's process has ended, by a fault or by itself.
    pub(super) fn exited(&mut self, id: NodeId, life: Life) {
        self.world.shared.net.hosts[id as usize].life = life;
        self.checkers.chain.exited(id);
        self.aftermath.exited.push(id);
        self.aftermath.replaced.entry(id).and_modify(|since| *since = None);
        if let Some(disk) = self.aftermath.restarts.remove(&id) {
            self.restart(id, disk);
        }
    }

    pub(super) fn restart(&mut self, id: NodeId, disk: Disk) {
        if self.world.node(id).process.is_some() {
            self.aftermath.restarts.insert(id, disk);
            return;
        }
        if let Some(files) = self.aftermath.unmounted.remove(&id) {
            self.world.with(id, |node, _, _| node.disk.files = files);
        }
        if disk == Disk::Empty && self.world.shared.settings.late_volumes {
            let files = self.world.with(id, |node, _, _| std::mem::take(&mut node.disk.files));
            self.aftermath.unmounted.insert(id, files);
            self.director.iter_mut().for_each(|director| director.repaired(id as usize));
        } else if disk != Disk::Kept {
            let copy = self.aftermath.copies.get(&id).filter(|_| disk == Disk::Old);
            let files = copy.cloned().unwrap_or_default();
            self.note_damage(id);
            self.world.with(id, |node, _, _| node.disk.files = files);
            self.aftermath.replaced.insert(id, None);
        }
        self.aftermath.restarted.insert(id);
        self.start(id);
        if self.aftermath.leaving.contains(&id) && !self.aftermath.revoking.contains_key(&id) {
            self.give(id, 0, Input::Leave);
        }
    }

    fn pause(&mut self, id: NodeId, paused: bool) {
        self.world.with(id, |node, local, shared| {
            if let Some(process) = &mut node.process {
                process.paused = paused;
                // On waking, a real process may see its overdue timer before any of its mail.
                if !paused && process.deadline <= local.now && local.rng.one_in(2) {
                    let mut waiting = std::mem::take(&mut process.inbox);
                    process.inbox.push(Input::Tick);
                    process.inbox.extend(std::iter::from_fn(|| waiting.next(Default::default())));
                }
            }
            node.schedule(local, shared);
        });
    }

    /// Half of the suspends show only on the wall clock, as when a hypervisor sets it afterwards.
    fn sleep(&mut self, id: NodeId, is_frozen: bool) {
        self.aftermath.sleepers.insert(id);
        self.world.with(id, |node, local, _| {
            if is_frozen || local.rng.one_in(2) {
                node.clock.stop(local.now, is_frozen);
            }
        });
    }

    /// A client that stored a chunk has a view that is new enough to find it. So the newest chunks
    /// of the slots that the sleeper believes to be its own are read through its old view.
    fn wake(&mut self, id: NodeId) {
        self.world.with(id, |node, local, _| node.clock.restart(local.now));
        let view = self.world.node(id).peer().and_then(|peer| peer.view().cloned());
        let Some(view) = view.filter(|_| self.aftermath.sleepers.remove(&id)) else { return };
        let me = view.find(&selvedge_scenario::peer_name(id as usize));
        let own = self.checkers.chunks.newest().filter(|hash| {
            me.is_some_and(|me| view.slot(hash.slot(view.slot_count())).has_member(me))
        });
        for (turn, hash) in (0..).zip(Vec::from_iter(own.take(READS))) {
            self.aftermath.orders += 1;
            let (op, operation) = (OpId(self.aftermath.orders), Operation::GetHeld(hash));
            self.give(id, turn * 20 * MILLISECOND, Input::Submit { op, operation });
        }
    }

    /// Has a few peers read chunks that nobody stored, while a new view may be known to only one.
    pub(super) fn read_missing_chunks(&mut self) {
        let reads = if self.has_faults_to_come() { self.world.shared.settings.misses } else { 0 };
        for _ in 0..reads {
            self.aftermath.orders += 1;
            let number = self.aftermath.orders;
            let (op, hash) = (OpId(FIRST_MISS + number), Hash::of(&number.to_le_bytes()));
            let reader = (number % u64::from(self.world.shared.net.peers)) as NodeId;
            self.give(reader, 0, Input::Submit { op, operation: Operation::GetHeld(hash) });
        }
    }

    fn cut(&mut self, cut: &selvedge_scenario::Cut) {
        let net = &mut self.world.shared.net;
        let place = |node: u32| match node.checked_sub(net.peers) {
            Some(_) => Place::Clients(net.host(node).site as usize),
            None => Place::Peer(node as usize),
        };
        let places = || (0..net.hosts.len() as u32).map(place);
        let is_outside = |place: Place| {
            !cut.group.contains(&place)
                && cut.from.as_ref().is_none_or(|from| from.contains(&place))
        };
        let inside = places().map(|place| cut.group.contains(&place)).collect();
        let outside = places().map(is_outside).collect();
        net.cuts.push(Cut { id: cut.id, inside, outside, one_way: cut.one_way });
        self.checkers.convictions.on_cut(net);
    }

    /// Notes each small disk that has little room beside its own files and a slot that it may be
    /// given, which is at most all that the fullest peer has.
    pub(super) fn glance_at_small_disks(&mut self) {
        let world = &mut self.world;
        self.aftermath.roomy.retain(|&id| {
            let Some(size) = world.node(id).disk.size else { return false };
            let bytes = |id| world.node(id).disk.files.bytes();
            let fullest = (0..world.shared.net.peers).map(bytes).max().unwrap_or(0);
            let has_room = bytes(id) + fullest + (8 << 20) < size / 4 * 3;
            if let Some(director) = self.director.as_mut().filter(|_| !has_room) {
                director.cramped(Time(world.now), id as usize);
                world.with(id, |node, _, _| node.disk.is_cramped = true);
            }
            has_room
        });
    }

    fn impair(&mut self, id: NodeId, impairment: Impairment) {
        self.aftermath.roomy.extend(impairment.disk_bytes.map(|_| id));
        self.world.shared.net.hosts[id as usize].loss = impairment.loss_ppm.into();
        if impairment.loss_ppm > 0 {
            self.checkers.convictions.on_loss(&self.world.shared.net);
        }
        self.world.with(id, |node, local, shared| {
            for (done, op) in node.disk.set_slowness(local.now, nanos(impairment.disk_delay)) {
                local.mailer.send(&shared.net, done, id, node.boot, Happening::Disk(op));
            }
            node.disk.full = impairment.disk_full;
            node.disk.size = impairment.disk_bytes;
            node.disk.is_cramped &= impairment.disk_bytes.is_some();
            node.disk.dead = impairment.disk_dead;
            node.disk.failing_reads = impairment.failing_read_ppm.into();
            node.disk.failing = impairment.failing_sync_ppm.into();
            node.clock.jump_ms = impairment.clock_offset_ms;
        });
    }

    /// Call it just before a disk loses what it has synced.
    fn note_damage(&mut self, id: NodeId) {
        self.checkers.chunks.damaged.push(id);
        self.world.with(id, |node, _, _| node.before_damage.push(node.disk.files.clone()));
    }

    fn corrupt(&mut self, id: NodeId, amount: Amount) {
        if self.world.shared.settings.late_volumes {
            self.director.iter_mut().for_each(|director| director.repaired(id as usize));
            return self.world.with(id, |node, local, _| {
                let is_views = |name: &SmolStr, _: &mut _| name.starts_with("views-");
                let mut views = Files(node.disk.files.0.extract_if(.., is_views).collect());
                views.rot(&mut local.rng, |_| 1);
                node.disk.files.0.append(&mut views.0);
            });
        }
        self.note_damage(id);
        self.world.with(id, |node, local, _| {
            node.disk.rotten = true;
            node.disk.files.rot(&mut local.rng, |blocks| match amount {
                Amount::Share(ppm) => (blocks * u64::from(ppm)).div_ceil(1_000_000),
                Amount::Count(count) => count,
                Amount::Micros(_) => 0,
            });
        });
    }
}
