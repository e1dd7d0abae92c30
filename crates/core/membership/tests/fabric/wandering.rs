//! Drawn schedules in which folders are copied, moved and left behind, and any of them may start again.

use crate::world::World;
use selvedge_membership::{Bookmark, Membership};
use selvedge_store::testing::Disk;
use selvedge_testkit::{address, ms};
use selvedge_types::operation::Order;
use std::collections::{BTreeMap, BTreeSet};

const MOST_HOSTS: usize = 20;

/// What happens besides copies, crashes, losses of power and cuts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Also {
    /// One copy starts on an empty folder.
    Empties,
    /// Peers are declared lost.
    Orders,
    /// A peer that serves moves back over a folder that it once left.
    Returns,
    /// Running processes get new addresses.
    Readdresses,
    /// The same, and peers have names, which move to new machines with their folders.
    Names,
    /// The same, and each machine leads its peer's name to itself, whatever the DNS has.
    OwnResolvers,
}

struct Schedule {
    world: World,
    peers: usize,
    also: Also,
    /// The boot records on the hosts.
    records: BTreeMap<usize, Bookmark>,
    /// The addresses that machines have lost.
    unused: BTreeSet<usize>,
    has_emptied: bool,
}

impl Schedule {
    fn hosts(&self) -> Vec<usize> {
        (0..self.world.hosts.len()).filter(|at| !self.unused.contains(at)).collect()
    }

    fn kill(&mut self, at: usize) {
        let record = self.world.hosts[at].machine.as_ref().and_then(Membership::bookmark);
        self.records.extend(record.map(|record| (at, record)));
        self.world.kill(at);
    }

    fn start(&mut self, at: usize) {
        if self.world.hosts[at].machine.is_none() {
            self.world.start(at);
            if let Some(record) = self.records.remove(&at) {
                self.world.with(at, |machine, _| machine.resume(record));
            }
        }
    }

    fn copy(&mut self, from: usize) {
        let has_ended = self.world.rng.one_in(2);
        if has_ended {
            self.kill(from);
        }
        let to = self.world.copy_host(from);
        if self.also == Also::Empties && !self.has_emptied && self.world.rng.one_in(3) {
            (self.world.hosts[to].bench.disk, self.has_emptied) = (Disk::new(0), true);
        }
        let takes_name = has_ended && !self.world.rng.one_in(4);
        let [old, new] = self.world.hosts.get_disjoint_mut([from, to]).unwrap();
        if self.also == Also::OwnResolvers {
            new.identity.foothold = old.identity.foothold.clone();
            new.is_self_named = !takes_name || std::mem::replace(&mut old.is_self_named, true);
        } else if takes_name {
            new.identity.foothold.anchor = old.identity.foothold.anchor.take();
        }
        self.world.start(to);
    }

    fn readdress(&mut self, from: usize) {
        if self.world.hosts[from].machine.is_some() {
            self.world.readdress(from);
            self.unused.insert(from);
        }
    }

    fn move_back(&mut self, from: usize) {
        let (world, name) = (&self.world, &self.world.hosts[from].identity.name);
        let is_listed = world.hosts[from].machine.as_ref().is_some_and(|it| it.me().is_some());
        let is_current = is_listed && world.view(from).version().0 == world.newest();
        let is_other = |&at: &usize| at != from && world.hosts[at].identity.name == *name;
        if let Some(to) = self.hosts().into_iter().find(is_other).filter(|_| is_current) {
            self.records.remove(&to);
            self.world.kill(from);
            self.world.restart_from(to, self.world.hosts[from].bench.disk.clone());
        }
    }

    fn declare_lost(&mut self, at: usize) {
        let order =
            Order::DeclareLost(format!("p{}", self.world.rng.below(self.peers as u64)).into());
        if self.world.hosts[at].machine.as_ref().is_some_and(|it| it.view().is_some()) {
            self.world.with(at, |it, cx| _ = it.take_order(cx, order, cx.now));
        }
    }

    fn step(&mut self, mixes_sides: bool) {
        let (all, mut some) = (self.hosts(), self.hosts());
        self.world.rng.shuffle(&mut some);
        some.truncate(1 + self.world.rng.below(self.peers as u64) as usize);
        let has_room = self.world.hosts.len() < MOST_HOSTS;
        let readdresses = matches!(self.also, Also::Readdresses | Also::Names | Also::OwnResolvers);
        match self.world.rng.below(8) {
            0 if has_room && readdresses => some.into_iter().for_each(|at| self.readdress(at)),
            0 | 1 if has_room => some.into_iter().for_each(|at| self.copy(at)),
            2 => some.into_iter().for_each(|at| self.kill(at)),
            3 => some.into_iter().for_each(|at| {
                self.records.remove(&at);
                self.world.cut_power(at);
            }),
            4 | 5 => {
                let most = Vec::from_iter(all.into_iter().filter(|_| !self.world.rng.one_in(4)));
                most.into_iter().for_each(|at| self.start(at));
            }
            6 => {
                let (rng, peers) = (&mut self.world.rng, self.peers);
                let side =
                    all.into_iter().filter(|&at| (at < peers) != (mixes_sides && rng.one_in(3)));
                let side = Vec::from_iter(side);
                self.world.net.heal();
                self.world.net.partition(&side);
            }
            _ => self.world.net.heal(),
        }
        let hosts = self.hosts();
        let one = self.world.rng.pick(&hosts);
        match self.also {
            Also::Returns => self.move_back(one),
            Also::Orders if self.world.rng.one_in(3) => self.declare_lost(one),
            _ => {}
        }
        let most = self.world.rng.pick(&[10, 300, 3000, 20_000]);
        let span = self.world.rng.below(most);
        self.world.run(ms(span));
    }

    /// Starts every folder, with no cut.
    fn calm(&mut self) {
        self.world.net.heal();
        for _ in 0..4 {
            for at in self.hosts() {
                self.world.hosts[at].identity.seeds =
                    self.hosts().into_iter().map(address).collect();
                self.start(at);
            }
            self.world.run(ms(20_000));
        }
    }
}

/// The world panics at a fork. Gives how many of the later hosts were admitted.
fn wander(seed: u64, peers: usize, also: Also) -> usize {
    let mut world = World::running(seed, peers, 3);
    if matches!(also, Also::Names | Also::OwnResolvers) {
        world.name_all();
    }
    let (records, unused) = Default::default();
    let mut schedule = Schedule { world, peers, also, records, unused, has_emptied: false };
    let mut admitted = BTreeSet::new();
    for _ in 0..40 {
        schedule.step(seed.is_multiple_of(2));
        let hosts = &schedule.world.hosts;
        admitted.extend((peers..hosts.len()).filter(|&at| hosts[at].trust_level.is_some()));
    }
    // Otherwise a folder may be at no address that its view lists.
    if matches!(also, Also::Empties | Also::Orders) {
        schedule.calm();
        let serving = schedule.hosts().into_iter().filter(|&at| schedule.world.serves(at));
        assert!(serving.count() * 2 > peers, "no majority at the end");
    }
    admitted.len()
}

/// `SEEDS` sets how many schedules each size of fabric gets.
fn check(also: Also) {
    let seeds = std::env::var("SEEDS").map_or(20, |it| it.parse().unwrap());
    let (mut failed, mut admitted) = (Vec::new(), 0);
    for (seed, peers) in (0..seeds).flat_map(|seed| [3, 4, 5].map(|peers| (seed, peers))) {
        match std::panic::catch_unwind(|| wander(seed, peers, also)) {
            Ok(count) => admitted += count,
            Err(_) => failed.push((seed, peers)),
        }
    }
    println!(
        "{also:?}: {} of {} failed, and {admitted} hosts were admitted",
        failed.len(),
        seeds * 3
    );
    assert_eq!(failed, [], "these seeds and sizes failed");
    assert!(admitted as u64 > seeds, "hardly any peer has moved");
}

#[test]
fn images_and_empty_folders_fork_nothing() {
    check(Also::Empties);
}

#[test]
fn images_fork_nothing_beside_peers_that_are_declared_lost() {
    check(Also::Orders);
}

#[test]
fn moves_back_fork_nothing() {
    check(Also::Returns);
}

#[test]
fn live_changes_of_address_fork_nothing() {
    check(Also::Readdresses);
}

#[test]
fn names_that_move_with_their_folders_fork_nothing() {
    check(Also::Names);
}

#[test]
fn machines_that_resolve_their_own_names_fork_nothing() {
    check(Also::OwnResolvers);
}
