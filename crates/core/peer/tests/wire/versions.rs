//! Builds with different versions of one kind, side by side. No call may fail.

use crate::fabric::{Fabric, PEERS, list};
use selvedge_role::{Registry, role, stored};
use selvedge_types::operation::{Failure, Invocation, Operation, Order};
use selvedge_types::{PeerId, Rng, RoleId};
use selvedge_view::View;

const FOUNDERS: std::ops::Range<usize> = 0..PEERS - 1;
const ROLES: u32 = 24;

macro_rules! build {
    ($name:ident, $version:tt) => {
        #[stored(crate = selvedge_role)]
        #[derive(Default)]
        struct $name {
            count: u32,
        }

        #[role(kind = "list", version = $version, crate = selvedge_role)]
        impl $name {
            /// Gives the count, and the version of the build that ran it.
            pub fn add(&mut self) -> (u32, u32) {
                self.count += 1;
                (self.count, $version)
            }

            pub fn count(&self) -> (u32, u32) {
                (self.count, $version)
            }
        }
    };
}

build!(First, 1);
build!(Second, 2);
build!(Third, 3);

struct World {
    fabric: Fabric,
    /// Each role's count, and the highest version that has run it.
    roles: [(u32, u32); ROLES as usize],
}

fn role(number: u32) -> RoleId {
    RoleId::new("list", number).unwrap()
}

impl World {
    fn new(seed: u64) -> World {
        let mut world = World { fabric: Fabric::new(seed), roles: [(0, 0); _] };
        (world.fabric.tuning, world.fabric.most_deliveries) = (Default::default(), usize::MAX);
        FOUNDERS.for_each(|node| world.start(node, 1));
        world.fabric.wait(10);
        world.use_all();
        world
    }

    fn start(&mut self, node: usize, version: u32) {
        self.fabric.registry = match version {
            1 => Registry::default().with_role::<First>(),
            2 => Registry::default().with_role::<Second>(),
            _ => Registry::default().with_role::<Third>(),
        };
        self.fabric.start(node);
    }

    /// Starts the peer on this build, and uses every role at once and when it has settled.
    fn change(&mut self, node: usize, version: u32) {
        self.start(node, version);
        self.use_all();
        self.fabric.wait(20);
        self.use_all();
    }

    fn view(&self) -> &View {
        self.fabric.peers.iter().flatten().next().unwrap().view().unwrap()
    }

    fn holders(&self, number: u32) -> Vec<usize> {
        let slot = self.view().slot(role(number).slot(self.view().slot_count()));
        slot.holders.iter().map(|it| it.0 as usize).collect()
    }

    fn ask(&mut self, number: u32, method: &str) -> Result<(u32, u32), Failure> {
        let invocation = Invocation { role: role(number), ..list(method, "{}") };
        let op = self.fabric.submit(match method {
            "add" => Operation::Call { invocation, key: None },
            _ => Operation::Query(invocation),
        });
        while self.fabric.outcome(op).is_none() {
            self.fabric.step(&mut |_, _| {});
        }
        let (_, result) = self.fabric.outcome(op).unwrap().clone()?.into_reply()?;
        Ok(serde_json::from_slice(&result.unwrap()).unwrap())
    }

    #[track_caller]
    fn use_all(&mut self) {
        for number in 0..ROLES {
            let (count, version) = self.roles[number as usize];
            assert_eq!(self.ask(number, "count").unwrap().0, count);
            let added = self.ask(number, "add").unwrap();
            assert!(added.0 == count + 1 && added.1 >= version, "{added:?} of {number}");
            self.roles[number as usize] = added;
        }
    }
}

#[test]
fn three_builds_roll_through_side_by_side_while_peers_fail() {
    for seed in 0..8 {
        let (mut world, mut rng, mut versions) = (World::new(seed), Rng::new(seed), [1; PEERS - 1]);
        while versions != [3; PEERS - 1] {
            let node = rng.below(FOUNDERS.end as u64) as usize;
            versions[node] = 3.min(versions[node] + 1 + rng.below(2) as u32);
            world.change(node, versions[node]);
            // A role that only the absent peer can run must wait.
            let absent = rng.below(FOUNDERS.end as u64) as usize;
            let can_spare = |number: u32| {
                let mut others = world.holders(number).into_iter().filter(|&it| it != absent);
                others.any(|it| versions[it] >= world.roles[number as usize].1)
            };
            if (0..ROLES).all(can_spare) {
                world.fabric.peers[absent] = None;
                world.fabric.wait(10);
                world.use_all();
                world.change(absent, versions[absent]);
            }
        }
        assert!(world.roles.iter().all(|(_, version)| *version == 3));
    }
}

#[test]
fn one_upgraded_peer_migrates_nothing_and_can_be_rolled_back() {
    let mut world = World::new(0);
    for node in FOUNDERS {
        world.change(node, 2);
        assert!(world.roles.iter().all(|(_, version)| *version == 1));
        world.change(node, 1);
    }
}

#[test]
fn a_migrated_role_goes_on_through_a_rollback_until_its_last_new_holder_is_gone() {
    let mut world = World::new(0);
    FOUNDERS.for_each(|node| world.change(node, 2));
    world.change(0, 1);
    world.change(1, 1);
    // These restarts make the view forget that its roles have outgrown them.
    world.change(0, 1);
    world.change(1, 1);
    (2..4).for_each(|node| world.start(node, 1));
    world.fabric.wait(20);
    let refusal = world.ask(0, "add").unwrap_err().to_string();
    assert!(refusal.contains("has version 2"), "{refusal}");
    let holder = world.holders(0)[0];
    world.start(holder, 2);
    world.fabric.wait(1);
    assert_eq!(world.ask(0, "add"), Ok((world.roles[0].0 + 1, 2)));
}

#[test]
fn one_upgraded_peer_stops_no_role_that_was_deleted_after_a_rollback() {
    for place in 0..3 {
        let mut world = World::new(0);
        FOUNDERS.for_each(|node| world.change(node, 2));
        let last = world.holders(5)[place];
        for node in FOUNDERS.filter(|&node| node != last) {
            world.start(node, 1);
            world.fabric.wait(20);
            world.ask(5, "add").unwrap();
        }
        world.start(last, 1);
        world.fabric.wait(20);
        world.fabric.submit(selvedge_role::Control::Delete.operation(role(5)));
        world.fabric.wait(1);
        assert_eq!(world.ask(5, "add"), Ok((1, 1)));
        world.start(last, 2);
        for count in 2..20 {
            world.fabric.wait(1);
            assert_eq!(world.ask(5, "add"), Ok((count, 1)));
        }
    }
}

#[test]
fn a_migrated_role_goes_on_when_a_new_holders_place_moves_to_an_old_peer() {
    let mut world = World::new(0);
    let holders = world.holders(0);
    holders[..2].iter().for_each(|&node| world.change(node, 2));
    assert_eq!(world.roles[0].1, 2);
    world.fabric.submit(Operation::Order(Order::Drain(format!("p{}", holders[0]).into())));
    for _ in 0..60 {
        world.fabric.wait(1);
        world.use_all();
    }
    assert_eq!(world.view().slots_of(PeerId(holders[0] as u32)).len(), 0);
    assert_eq!(world.view().owner(&role(0)), Some(PeerId(holders[1] as u32)));
}

/// Upgrades two holders of a slot, migrates so many of its roles, and rolls one holder back. Gives
/// the other, and roles of that slot that have not migrated: old ones, and ones that don't exist.
fn half_rolled_back(migrated: usize) -> (World, usize, Vec<u32>) {
    let mut world = World::new(0);
    let (holders, slots) = (world.holders(0), world.view().slot_count());
    let mut neighbours = (0..).filter(|&it| role(it).slot(slots) == role(0).slot(slots));
    let untouched = Vec::from_iter(neighbours.by_ref().take(ROLES as usize));
    let migrated = Vec::from_iter(neighbours.take(migrated));
    for (count, changes) in [(1, &[(0, 2), (1, 2)][..]), (2, &[(1, 1)])] {
        for &(holder, version) in changes {
            world.start(holders[holder], version);
            world.fabric.wait(20);
        }
        migrated.iter().for_each(|&it| assert_eq!(world.ask(it, "add"), Ok((count, 2))));
    }
    // A declared role has an owner at all times, so it has migrated.
    let is_declared = |it: &u32| world.view().declared().iter().any(|(_, count)| it < count);
    let untouched = untouched.into_iter().filter(|it| !is_declared(it)).collect();
    (world, holders[0], untouched)
}

#[test]
fn the_last_new_holder_of_a_rollback_gets_only_the_roles_that_need_it() {
    let (mut world, _, untouched) = half_rolled_back(1);
    for number in untouched {
        assert_eq!(world.ask(number, "add").unwrap().1, 1, "{number}");
    }
}

#[test]
fn the_last_new_holder_migrates_nothing_when_too_many_roles_need_it_to_list_them() {
    let (mut world, last, untouched) = half_rolled_back(2100);
    for &number in &untouched {
        let refusal = world.ask(number, "add").unwrap_err().to_string();
        assert!(refusal.contains("waits until a second holder has version 2"), "{refusal}");
    }
    world.start(last, 1);
    world.fabric.wait(20);
    untouched.into_iter().for_each(|it| assert_eq!(world.ask(it, "add").unwrap().1, 1));
}
