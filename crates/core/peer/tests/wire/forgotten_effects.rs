//! An outside resource remembers what a restored fabric has forgotten.

use super::fabric::{CLIENT, Fabric, PEERS, list};
use selvedge_peer::{Input, Restoring};
use selvedge_role::{Admission, Context, FenceRecord, Registry, role, stored};
use selvedge_store::testing::Disk;
use selvedge_types::operation::{Done, Operation, Order, RefusedEffect};
use selvedge_types::{Bytes, OpId, Rng, net::Protocol};
use std::collections::BTreeSet;

const FOUNDERS: std::ops::Range<usize> = 0..PEERS - 1;
const MINUTE: u64 = 60_000;

#[stored(crate = selvedge_role)]
#[derive(Default)]
struct Books;

/// The fabric's peers announce this kind.
#[role(kind = "list", crate = selvedge_role)]
impl Books {
    pub fn book(&mut self, cx: &mut Context, amount: u32) {
        cx.send_outside("database", &amount);
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Line {
    #[default]
    Sound,
    Down,
    /// Transactions commit, and their answers are lost.
    Deaf,
}

#[derive(Default)]
struct Database {
    line: Line,
    fence: FenceRecord,
    rows: Vec<u32>,
    /// How many effects its fence has refused.
    refused: usize,
    /// Whether its operator lowers the generation of a role that `status` names.
    is_attended: bool,
}

struct World {
    fabric: Fabric,
    database: Database,
    seed: u64,
}

impl World {
    fn new() -> World {
        let fabric = Fabric::new(0);
        let disks = fabric.disks.clone();
        let mut world = World { fabric, database: Database::default(), seed: 0 };
        world.restore(&disks, None);
        world
    }

    /// Starts a fabric from these disks, with clocks that go on from the last one's.
    fn restore(&mut self, disks: &[Disk], mark: Option<Restoring>) {
        self.seed += 1;
        let mut fabric = Fabric::new(self.seed);
        FOUNDERS.for_each(|node| fabric.peers[node] = None);
        fabric.step(&mut |_, _| {});
        (fabric.tuning, fabric.most_deliveries) = (Default::default(), usize::MAX);
        fabric.registry = Registry::default().with_role::<Books>();
        (fabric.disks, fabric.first_wall_ms) = (disks.into(), self.fabric.now().wall_ms);
        for node in FOUNDERS {
            fabric.start(node);
            let input =
                mark.map(|stage| Input::Restored { stage, mark: self.seed, backup: Some(1) });
            input.into_iter().for_each(|input| _ = fabric.give(node, input));
        }
        fabric.start(CLIENT);
        self.fabric = fabric;
        self.database.is_attended = self.seed > 1;
        self.wait(10);
    }

    fn wait(&mut self, seconds: usize) {
        for _ in 0..seconds * 50 {
            self.fabric.step(&mut |_, _| {});
            for (node, op, effect) in std::mem::take(&mut self.fabric.outside) {
                let Database { line, fence, rows, refused, .. } = &mut self.database;
                let admission = (*line != Line::Down).then(|| fence.admit(&effect));
                if admission == Some(Admission::Apply) {
                    rows.push(serde_json::from_slice(&effect.payload).unwrap());
                }
                *refused += usize::from(matches!(admission, Some(Admission::Fenced(_))));
                let result = match (admission, *line) {
                    (Some(Admission::Apply | Admission::Repeat), Line::Sound) => Ok("null".into()),
                    (Some(Admission::Fenced(by)), _) => Err(format!("fenced by generation {by}")),
                    _ => Err::<Bytes, _>("no answer".into()),
                };
                self.fabric.give(node, Input::Outside { op, result });
            }
        }
        if self.database.is_attended && self.is_held_off() {
            self.database.fence.generation = 0;
        }
    }

    /// What a peer that is not the role's owner says of its effects.
    fn refused(&self) -> Vec<RefusedEffect> {
        let peers = self.fabric.peers.iter().enumerate().filter(|(node, _)| *node != self.owner());
        let peer = peers.filter_map(|(_, it)| it.as_ref()).next().unwrap();
        peer.health(self.fabric.now()).refused_effects
    }

    fn is_held_off(&self) -> bool {
        let by = format!("fenced by generation {}", self.database.fence.generation);
        self.refused().iter().any(|it| it.text.ends_with(&by))
    }

    fn run(&mut self, operation: Operation) -> Done {
        let op: OpId = self.fabric.submit(operation);
        while self.fabric.outcome(op).is_none() {
            self.wait(1);
        }
        self.fabric.outcome(op).unwrap().clone().unwrap()
    }

    fn book(&mut self, amounts: &[u32]) {
        for amount in amounts {
            let invocation = list("book", &format!(r#"{{"amount":{amount}}}"#));
            let done = self.run(Operation::Call { invocation, key: None });
            assert!(matches!(done, Done::Reply { result: Ok(_), .. }), "{done:?}");
        }
        self.wait(1);
        if self.database.is_attended && self.database.line == Line::Sound && self.is_behind() {
            self.mend_line();
        }
    }

    /// Whether the database has a generation that no view of this history can have given.
    fn is_behind(&self) -> bool {
        let owner = self.fabric.peers[self.owner()].as_ref().unwrap();
        owner.explain_role(&list("", "").role).sealed.0 < self.database.fence.generation
    }

    fn owner(&self) -> usize {
        let view = self.fabric.peers.iter().flatten().next().unwrap().view().unwrap();
        view.owner(&list("", "").role).unwrap().0 as usize
    }

    fn fail_over(&mut self) {
        let owner = self.owner();
        self.fabric.peers[owner] = None;
        self.wait(15);
        assert_ne!(self.owner(), owner);
    }

    fn mend_line(&mut self) {
        self.database.line = Line::Sound;
        self.wait(15);
        self.wait(15);
    }

    fn pin(&mut self) -> u64 {
        let order = Order::CreatePin { name: format!("pin-{}", self.seed).into(), fence: None };
        let Done::Pinned(pin) = self.run(Operation::Order(order)) else { panic!("no pin") };
        pin.0
    }
}

/// Booking 1 is in the backup, and the restore without a mark has forgotten the `later` ones.
fn restored_without_a_mark(later: &[u32]) -> World {
    let mut world = World::new();
    world.book(&[1]);
    let backup = world.fabric.disks.clone();
    world.restore(&backup, None);
    world.book(later);
    world.restore(&backup, None);
    world
}

#[test]
fn new_effects_arrive_after_a_restore_without_a_mark() {
    for later in [&[2][..], &[2, 3, 4]] {
        let mut world = restored_without_a_mark(later);
        world.book(&[10, 20]);
        world.fail_over();
        world.book(&[30]);
        assert_eq!(world.database.rows, [&[1], later, &[10, 20, 30]].concat());
    }
}

#[test]
fn no_order_of_restores_or_clocks_loses_an_effect_or_reuses_a_pin() {
    // Each restore's backup, and how far the clocks go back first.
    let (day, never) = (1440 * MINUTE, u64::MAX);
    let third = [(0, 0), (1, 0), (0, 0)];
    let behind = [(0, 0), (0, day), (0, 10 * day), (2, 0)];
    let wrong = [(0, never), (0, never), (1, never), (0, never)];
    let stuck = [(0, 0), (0, MINUTE / 4), (0, MINUTE / 4)];
    for restores in [&third[..], &behind, &wrong, &stuck] {
        let mut world = World::new();
        world.book(&[0]);
        let (mut backups, mut pins) = (vec![world.fabric.disks.clone()], Vec::new());
        for (round, &(backup, back)) in (1..).zip(restores) {
            world.fabric.first_wall_ms = world.fabric.first_wall_ms.saturating_sub(back);
            world.restore(&backups[backup], Some(Restoring::Skipping));
            world.book(&[2 * round - 1, 2 * round]);
            assert_eq!(world.database.rows, Vec::from_iter(0..=2 * round), "{restores:?}");
            let pin = world.pin();
            assert!(pins.iter().all(|used| pin.abs_diff(*used) > 1000), "{pin} and {pins:?}");
            pins.push(pin);
            backups.push(world.fabric.disks.clone());
        }
    }
}

#[test]
fn a_new_effect_arrives_though_its_owner_fails_before_the_resource_is_back() {
    let mut world = restored_without_a_mark(&[2, 3, 4]);
    world.database.line = Line::Down;
    world.book(&[10, 20]);
    world.fail_over();
    world.mend_line();
    assert_eq!(world.database.rows, [1, 2, 3, 4, 10, 20]);
}

#[test]
fn after_a_low_skip_a_new_effect_arrives_though_the_whole_fabric_restarts_first() {
    let mut world = World::new();
    let backup = world.fabric.disks.clone();
    world.restore(&backup, Some(Restoring::Skipping));
    world.book(&[1, 2]);
    world.fabric.first_wall_ms -= 60 * MINUTE;
    world.restore(&backup, Some(Restoring::Skipping));
    world.database.line = Line::Down;
    world.book(&[10]);
    world.restore(&world.fabric.disks.clone(), None);
    world.mend_line();
    assert_eq!(world.database.rows, [1, 2, 10]);
}

#[test]
fn an_effect_whose_answer_was_lost_is_applied_once() {
    for (later, fails_over) in [(&[][..], false), (&[], true), (&[2, 3], false), (&[2, 3], true)] {
        let mut world = restored_without_a_mark(later);
        world.database.line = Line::Deaf;
        world.book(&[10, 20]);
        world.wait(10);
        if fails_over {
            world.fail_over();
        }
        world.mend_line();
        assert_eq!(world.database.rows, [&[1], later, &[10, 20]].concat());
    }
}

#[test]
fn a_deposed_owner_stays_fenced() {
    let mut world = World::new();
    world.database.line = Line::Down;
    world.book(&[1]);
    let deposed = world.owner();
    world.fabric.net.partition(&[deposed]);
    // It wakes with its proof of a majority still good, and with its effect under way.
    while world.fabric.outside.is_empty() {
        world.fabric.step(&mut |_, _| {});
    }
    let (_, op, late) = world.fabric.outside.remove(0);
    world.fabric.freeze(&[deposed], 15);
    world.database.line = Line::Sound;
    world.fabric.outside.push((deposed, op, late));
    world.wait(1);
    let fence = world.database.fence.clone();
    world.wait(10);
    world.fabric.net.heal();
    world.wait(5);
    assert_eq!(world.database.fence, fence);
    world.book(&[2]);
    assert_eq!(world.database.rows, [1, 2]);
    assert!(world.database.refused > 0 && world.refused().is_empty());
}

#[test]
fn an_owner_that_was_declared_lost_with_a_fellow_holder_stays_fenced() {
    for hears_the_rest in [false, true] {
        let mut world = World::new();
        world.fabric.start(PEERS - 1);
        world.wait(60);
        world.database.line = Line::Down;
        world.book(&[1]);
        let (owner, view) =
            (world.owner(), world.fabric.peers[0].as_ref().unwrap().view().unwrap());
        let holders = view.slot(list("", "").role.slot(view.slot_count())).holders;
        let fellow = holders.iter().map(|it| it.0 as usize).find(|&it| it != owner).unwrap();
        while world.fabric.outside.is_empty() {
            world.fabric.step(&mut |_, _| {});
        }
        let (side, late) = ([owner, fellow], world.fabric.outside.remove(0));
        world.fabric.net.partition(&side);
        world.fabric.freeze_while(&side, |fabric| {
            fabric.wait(15);
            for node in side {
                fabric.submit(Operation::Order(Order::DeclareLost(format!("p{node}").into())));
            }
            fabric.wait(30);
        });
        if hears_the_rest {
            world.fabric.net.heal();
            world.fabric.net.loses = Box::new(move |packet| {
                let protocol = packet.frame.open().unwrap().protocol;
                side.contains(&packet.from) != side.contains(&packet.to)
                    && protocol != Protocol::Detector
            });
        }
        let successor = world.fabric.outside[0].2.fence.generation.0;
        world.database.line = Line::Sound;
        world.fabric.outside.push(late);
        world.wait(10);
        assert_eq!(world.database.fence.generation, successor, "{hears_the_rest}");
        assert!(world.database.refused > 0 && world.database.rows == [1]);
    }
}

#[test]
fn a_record_that_is_raised_beside_a_running_role_holds_it_off() {
    let mut world = World::new();
    world.book(&[1]);
    let fence = world.database.fence.clone();
    world.database.fence.generation = 1 << 50;
    world.book(&[2]);
    world.fail_over();
    assert_eq!(world.database.rows, [1]);
    world.database.fence = fence;
    world.mend_line();
    assert_eq!(world.database.rows, [1, 2]);
}

#[test]
fn an_old_fabric_that_still_runs_stays_fenced_by_the_restored_one() {
    let (mut old, mut new) = (World::new(), World::new());
    old.book(&[1]);
    new.database = std::mem::take(&mut old.database);
    new.restore(&old.fabric.disks, Some(Restoring::Skipping));
    new.book(&[2]);
    old.database = Database { is_attended: false, ..new.database };
    old.book(&[3]);
    old.wait(10);
    assert_eq!(old.database.rows, [1, 2]);
}

#[test]
fn a_higher_generation_holds_a_restored_role_off_and_is_named_until_it_is_lowered() {
    let mut world = World::new();
    world.database.line = Line::Down;
    world.book(&[1]);
    let backup = world.fabric.disks.clone();
    world.mend_line();
    (world.database.fence.generation, world.database.line) = (1 << 50, Line::Down);
    world.restore(&backup, None);
    (world.database.is_attended, world.database.line) = (false, Line::Sound);
    world.book(&[2]);
    world.wait(120);
    assert_eq!(world.database.rows, [1]);
    let [RefusedEffect { role, resource, generation, .. }] = &world.refused()[..] else {
        panic!("{:?}", world.refused())
    };
    assert_eq!((role.as_str(), resource.as_str()), ("list/0", "database"));
    assert!(generation.0 < 1 << 50 && world.is_held_off());
    world.fail_over();
    assert!(world.refused().len() == 1 && world.refused()[0].generation > *generation);
    world.database.fence.generation = 0;
    world.mend_line();
    assert_eq!((world.refused(), world.database.rows), (vec![], vec![1, 2]));
}

#[test]
fn effects_that_waited_in_a_backup_of_a_restored_fabric_are_not_applied_again() {
    for before in [&[][..], &[0]] {
        let mut world = World::new();
        world.restore(&world.fabric.disks.clone(), Some(Restoring::Skipping));
        world.book(before);
        world.database.line = Line::Down;
        world.book(&[1, 2]);
        let backup = world.fabric.disks.clone();
        world.mend_line();
        world.restore(&backup, None);
        world.book(&[10]);
        assert_eq!(world.database.rows, [before, &[1, 2, 10]].concat());
    }
}

/// Two holders are declared lost, and the third has heard of no delivery, nor of the `later` bookings.
/// The database has that `line` while the slot gets new holders.
fn rolled_back_by_orders(later: &[u32], line: Line) -> World {
    let mut world = World::new();
    world.fabric.start(PEERS - 1);
    world.wait(60);
    world.database.line = Line::Down;
    world.book(&[1, 2]);
    let (owner, view) = (world.owner(), world.fabric.peers[0].as_ref().unwrap().view().unwrap());
    let holders = view.slot(list("", "").role.slot(view.slot_count())).holders;
    let others = Vec::from_iter(holders.iter().map(|it| it.0 as usize).filter(|&it| it != owner));
    // The survivor hears nothing of the deliveries.
    let survivor = others[0];
    world.fabric.net.loses = Box::new(move |packet| {
        let protocol = packet.frame.open().unwrap().protocol;
        packet.to == survivor && matches!(protocol, Protocol::Replication | Protocol::AntiEntropy)
    });
    world.mend_line();
    world.book(later);
    world.database.line = line;
    for node in [owner, others[1]] {
        world.fabric.peers[node] = None;
    }
    world.fabric.net.loses = Box::new(|_| false);
    world.wait(15);
    for node in [owner, others[1]] {
        world.run(Operation::Order(Order::DeclareLost(format!("p{node}").into())));
    }
    world.wait(30);
    world
}

#[test]
fn effects_that_an_order_brings_back_are_not_applied_again() {
    let mut world = rolled_back_by_orders(&[], Line::Sound);
    world.book(&[3]);
    assert_eq!(world.database.rows, [1, 2, 3]);
}

#[test]
fn a_new_effect_is_not_taken_for_one_with_a_lower_number_that_an_order_gave_up() {
    let mut world = rolled_back_by_orders(&[3], Line::Down);
    world.book(&[10, 20]);
    world.mend_line();
    assert_eq!(world.database.rows, [1, 2, 3, 10, 20]);
}

#[test]
fn effects_that_waited_in_the_backup_are_not_applied_again() {
    for mark in [None, Some(Restoring::Skipping)] {
        let mut world = World::new();
        world.database.line = Line::Down;
        world.book(&[1, 2]);
        let backup = world.fabric.disks.clone();
        world.mend_line();
        world.fail_over();
        world.book(&[3]);
        world.restore(&backup, mark);
        world.book(&[10]);
        assert_eq!(world.database.rows, [1, 2, 3, 10]);
    }
}

#[test]
fn a_new_effect_arrives_though_all_holders_restart_before_its_first_delivery() {
    let mut world = restored_without_a_mark(&[2, 3, 4]);
    world.database.line = Line::Down;
    world.book(&[10]);
    world.restore(&world.fabric.disks.clone(), None);
    world.mend_line();
    assert_eq!(world.database.rows, [1, 2, 3, 4, 10]);
}

#[test]
fn a_new_owner_does_not_take_the_last_forgotten_effect_for_its_own() {
    let mut world = restored_without_a_mark(&[2]);
    world.database.line = Line::Down;
    world.book(&[10]);
    world.fail_over();
    world.mend_line();
    assert_eq!(world.database.rows, [1, 2, 10]);
}

#[test]
fn a_roles_first_effect_does_not_pass_for_the_only_forgotten_one() {
    for line in [Line::Sound, Line::Deaf, Line::Down] {
        let mut world = World::new();
        let backup = world.fabric.disks.clone();
        for amount in [1, 10, 20] {
            world.restore(&backup, None);
            world.database.line = line;
            world.book(&[amount]);
            world.mend_line();
        }
        assert_eq!(world.database.rows, [1, 10, 20]);
    }
}

#[test]
fn no_restore_without_a_mark_gives_a_pin_a_forgotten_id() {
    let mut world = World::new();
    let mut backups = vec![world.fabric.disks.clone()];
    let mut pins = vec![world.pin()];
    for backup in [0, 0, 1, 1, 3, 0, 4] {
        backups.push(world.fabric.disks.clone());
        world.restore(&backups[backup], None);
        let pin = world.pin();
        assert!(pins.iter().all(|used| pin.abs_diff(*used) > 1000), "{pin} and {pins:?}");
        pins.push(pin);
        // The ids skip once for each start.
        world.seed += 100;
        assert_eq!(world.pin(), pin + 1);
    }
}

/// Draws bookings, faults and perhaps restores. Gives the bookings that the role remembers.
fn live(world: &mut World, seed: u64, restores: bool) -> Vec<u32> {
    let (mut rng, mut booked) = (Rng::new(seed), Vec::new());
    let mut backups = vec![(world.fabric.disks.clone(), Vec::new())];
    for amount in 0..30 {
        match rng.below(10) {
            0 => world.database.line = [Line::Down, Line::Deaf][rng.below(2) as usize],
            1 => world.mend_line(),
            2 => {
                let owner = world.owner();
                world.fail_over();
                world.fabric.start(owner);
                world.wait(10);
            }
            3 => {
                backups.push((world.fabric.disks.clone(), booked.clone()));
                world.restore(&world.fabric.disks.clone(), None);
            }
            4 if restores => {
                let (disks, remembered) = &backups[rng.below(backups.len() as u64) as usize];
                world.fabric.first_wall_ms -= rng.below(2) * 60 * MINUTE;
                world.restore(disks, (rng.below(2) == 0).then_some(Restoring::Skipping));
                booked.clone_from(remembered);
            }
            _ => {
                world.book(&[amount]);
                booked.push(amount);
            }
        }
    }
    world.mend_line();
    booked
}

#[test]
fn a_fabric_that_was_never_restored_delivers_each_effect_once_with_no_operator() {
    for seed in 0..64 {
        let mut world = World::new();
        let booked = live(&mut world, seed, false);
        assert_eq!((world.database.rows, world.database.refused), (booked, 0), "seed {seed}");
    }
}

#[test]
fn no_restore_doubles_loses_or_reorders_an_effect() {
    for seed in 0..64 {
        let mut world = World::new();
        let booked = live(&mut world, seed, true);
        let rows = &world.database.rows;
        assert_eq!(BTreeSet::from_iter(rows).len(), rows.len(), "seed {seed}: {rows:?}");
        let remembered = rows.iter().filter(|it| booked.contains(it));
        assert!(remembered.eq(&booked), "seed {seed}: {booked:?} in {rows:?}");
    }
}
