//! How long a peer presses an order that no view has taken.

use crate::world::World;
use selvedge_membership::{Membership, MembershipMessage};
use selvedge_store::testing::Disk;
use selvedge_testkit::{Packet, address, ms};
use selvedge_types::net::Protocol;
use selvedge_types::operation::Order;
use selvedge_types::{PeerId, SlotId};
use std::cell::{Cell, RefCell};
use std::rc::Rc;

fn take(world: &mut World, host: usize, order: Order) {
    world.with(host, |machine, cx| _ = machine.take_order(cx, order, cx.now));
}

fn pin(number: usize) -> Order {
    Order::CreatePin { name: format!("pin-{number}").into(), fence: None }
}

/// How many pins there are once a cut of `millis` has healed, behind which `count` were ordered.
fn pins_after_cut(count: usize, millis: u64) -> usize {
    let mut world = World::running(1, 5, 1);
    // No view comes between, since no side has a majority.
    world.net.cuts.extend((0..5).flat_map(|a| (0..5).map(move |b| (a, b))).filter(|(a, b)| a != b));
    let host = world.proposer(0);
    // The votes on a value may outlast any caller, so the first order is not counted.
    take(&mut world, host, Order::DeclareRoles { kind: "k".into(), count: 1 });
    world.with(host, |machine, cx| {
        (0..count).for_each(|n| _ = machine.take_order(cx, pin(n), cx.now))
    });
    world.run(ms(millis));
    world.net.heal();
    world.run(ms(20_000));
    world.view(host).pins().len()
}

#[test]
fn orders_behind_a_cut_are_few_and_end_with_their_callers() {
    assert_eq!(pins_after_cut(3, 2000), 3);
    assert_eq!(pins_after_cut(3000, 2000), 1024);
    assert_eq!(pins_after_cut(3, 15_000), 0);
}

#[test]
fn a_loss_that_was_declared_behind_a_cut_does_not_strike_a_later_absence() {
    for was_down in [false, true] {
        let mut world = World::running(1, 7, 1);
        let stop = |world: &mut World| {
            world.with(4, Membership::stop);
            world.until(ms(20_000), |world| !world.view(1).is_up(PeerId(4)));
            world.run(ms(2000));
        };
        if was_down {
            stop(&mut world);
        }
        world.net.partition(&[6]);
        take(&mut world, 6, Order::DeclareLost("p4".into()));
        if was_down {
            world.start(4);
            world.until(ms(20_000), |world| world.view(1).is_up(PeerId(4)));
        }
        world.run(ms(2000));
        stop(&mut world);
        world.net.heal();
        world.converge(ms(20_000));
        world.run(ms(5000));
        assert!(!world.view(1).member(PeerId(4)).unwrap().lost, "was down: {was_down}");
    }
}

fn is_lost(world: &World, host: usize, peer: u32) -> bool {
    world.view(host).member(PeerId(peer)).unwrap().lost
}

#[test]
fn a_loss_that_finds_no_majority_ends_with_its_caller() {
    for (millis, is_taken) in [(5000, true), (30_000, false)] {
        let mut world = World::running(1, 5, 1);
        world.cut_power(4);
        world.converge(ms(20_000));
        world.net.partition(&[0, 1]);
        world.run(ms(5000));
        take(&mut world, 0, Order::DeclareLost("p4".into()));
        world.run(ms(millis));
        world.net.heal();
        world.run(ms(20_000));
        assert_eq!(is_lost(&world, 0, 4), is_taken, "healed after {millis} ms");
    }
}

/// Views wait for two orders here, since two of five are dead and a third has an empty folder.
#[test]
fn a_loss_waits_for_a_stuck_majority_but_not_for_ever_and_not_past_a_restart() {
    let cases = [(30_000, false, true), (70_000, false, false), (30_000, true, false)];
    for ((millis, wipes, is_taken), host) in cases.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let mut world = World::running(1, 5, 1);
        (3..5).for_each(|host| world.cut_power(host));
        world.restart_from(2, Disk::new(0));
        world.run(ms(5000));
        let stuck_at = world.newest();
        take(&mut world, host, Order::DeclareLost("p4".into()));
        world.run(ms(millis));
        if wipes {
            world.restart_from(2, Disk::new(0));
        }
        world.run(ms(2000));
        take(&mut world, host, Order::DeclareLost("p3".into()));
        world.run(ms(8000));
        assert_eq!(world.newest() > stuck_at, is_taken, "{millis} ms, wiped: {wipes}, at {host}");
    }
}

#[test]
fn a_loss_covers_only_the_restarts_that_came_before_it() {
    for peers in [3, 4, 5, 7] {
        let dead = peers - 1;
        let pairs = (0..dead).flat_map(|taker| (0..dead).map(move |it| (taker, it)));
        for (taker, victim) in pairs.filter(|(taker, victim)| taker != victim) {
            for (is_first, wipes) in [(true, true), (true, false), (false, true), (false, false)] {
                let mut world = World::running(1, peers, 1);
                world.cut_power(dead);
                world.converge(ms(20_000));
                world.run(ms(2000));
                world.net.partition(&[taker]);
                world.cut_power(victim);
                for orders in [is_first, !is_first] {
                    match (orders, wipes) {
                        (true, _) => {
                            take(&mut world, taker, Order::DeclareLost(format!("p{dead}").into()))
                        }
                        (_, true) => world.restart_from(victim, Disk::new(0)),
                        (_, false) => world.start(victim),
                    }
                    world.run(ms(1000));
                }
                world.net.heal();
                world.run(ms(20_000));
                let case = format!("{peers} peers, {taker} {victim}, {is_first} {wipes}");
                // If views go on without the order, its taker can't tell when the restart began.
                if is_first || peers == 3 || peers == 4 && wipes {
                    let view = world.view(taker);
                    let floors = view.slots_of(PeerId(victim as u32)).map(|it| view.slot(it).floor);
                    let admitted = view.member(PeerId(victim as u32)).unwrap().admitted;
                    let is_admitted = world.hosts[victim].machine.as_ref().unwrap().me().is_some();
                    assert_eq!(is_admitted && floors.max() >= Some(admitted), !is_first, "{case}");
                }
            }
        }
    }
}

#[test]
fn peers_that_help_each_other_to_propose_do_not_keep_an_order_alive() {
    for host in 0..2 {
        let mut world = World::running(1, 3, 1);
        world.cut_power(2);
        world.converge(ms(20_000));
        world.run(ms(2000));
        // Views wait for the dead peer from here on.
        world.cut_power(1);
        world.start(1);
        world.run(ms(5000));
        take(&mut world, host, pin(0));
        world.run(ms(120_000));
        world.start(2);
        world.converge(ms(20_000));
        world.run(ms(5000));
        assert_eq!(world.view(0).pins().len(), 0, "given to {host}");
    }
}

#[test]
fn a_loss_behind_a_cut_does_not_strike_a_running_peer_that_dies_before_the_cut_heals() {
    for (peers, named) in [3, 4, 5, 7].into_iter().flat_map(|peers| [(peers, 0), (peers, 1)]) {
        for millis in [0, 1000, 5000] {
            let mut world = World::running(1, peers, 1);
            world.net.partition(&Vec::from_iter(peers / 2 + 1..peers));
            take(&mut world, peers - 1, Order::DeclareLost(format!("p{named}").into()));
            world.run(ms(16_000));
            world.kill(named);
            world.run(ms(millis));
            world.net.heal();
            world.run(ms(20_000));
            let is_lost = world.view(1 - named).member(PeerId(named as u32)).unwrap().lost;
            assert!(!is_lost, "p{named} of {peers}, healed after {millis} ms");
        }
    }
}

#[test]
fn losses_of_peers_that_stuck_views_have_up_may_be_declared_one_after_another() {
    for host in 0..2 {
        let mut world = World::running(1, 5, 1);
        (3..5).for_each(|host| world.cut_power(host));
        world.restart_from(2, Disk::new(0));
        for name in ["p3", "p4"] {
            world.run(ms(25_000));
            assert_eq!(world.view(0).up_count(), 5);
            take(&mut world, host, Order::DeclareLost(name.into()));
        }
        world.converge(ms(10_000));
    }
}

/// Files may have gone while it was down, and a restart forgets which bodies were found bad.
#[test]
fn a_loss_does_not_cover_a_later_restart_that_is_trusted() {
    let bug = Some("order-covers-later-restart");
    let cases = [(true, None), (false, None), (true, bug)];
    for ((is_first, bug), taker) in cases.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let victim = 1 - taker;
        let mut world = World::running(1, 3, 1);
        world.cut_power(2);
        world.converge(ms(20_000));
        world.net.partition(&[taker]);
        world.hosts[victim].bench.probe.bug = bug;
        for orders in [is_first, !is_first] {
            match orders {
                true => take(&mut world, taker, Order::DeclareLost("p2".into())),
                false => crash(&mut world, victim),
            }
            world.run(ms(1000));
        }
        world.net.heal();
        world.run(ms(20_000));
        let view = world.view(taker);
        let admitted = view.member(PeerId(victim as u32)).unwrap().admitted;
        assert!(world.is_converged());
        let is_covered = view.slot(SlotId(0)).floor >= admitted;
        assert_eq!(is_covered, !is_first || bug.is_some(), "given to {taker}, {bug:?}");
    }
}

/// Views wait for a crashed peer when the order is given. Says whether it is carried out all the same.
fn outlasts_a_trusted_restart(seed: u64, is_proposers: bool) -> bool {
    let mut world = World::running(seed, 3, 1 + seed as usize % 3);
    world.cut_power(2);
    world.converge(ms(20_000));
    world.run(ms(3000));
    let victim = world.proposer(0) ^ usize::from(!is_proposers);
    let bookmark = world.hosts[victim].machine.as_ref().unwrap().bookmark().unwrap();
    world.kill(victim);
    take(&mut world, 1 - victim, Order::DeclareLost("p2".into()));
    world.run(ms(2000 + 200 * seed));
    world.start(victim);
    world.with(victim, |machine, _| machine.resume(bookmark));
    world.converge(ms(10_000));
    let view = world.view(victim);
    assert!(view.slot(SlotId(0)).floor < view.member(PeerId(victim as u32)).unwrap().admitted);
    view.member(PeerId(2)).unwrap().lost
}

#[test]
fn an_order_outlasts_the_trusted_restart_that_frees_its_view_and_does_not_cover_that() {
    (0..30).for_each(|seed| assert!(outlasts_a_trusted_restart(seed, false), "seed {seed}"));
}

#[test]
#[should_panic(expected = "the order must be given again")]
fn known_issue_an_order_ends_if_the_restart_that_frees_its_view_is_the_proposers() {
    assert!(outlasts_a_trusted_restart(0, true), "the order must be given again");
}

#[test]
fn an_order_waives_no_doubt_about_a_later_start_that_has_only_a_stop_token() {
    for taker in [0, 1] {
        let mut world = World::running(1, 3, 1);
        world.with(1 - taker, selvedge_membership::Membership::stop);
        world.run(ms(3000));
        world.cut_power(2);
        take(&mut world, taker, Order::DeclareLost("p2".into()));
        world.run(ms(1000));
        let newest = world.newest();
        world.start(1 - taker);
        world.run(ms(20_000));
        assert_eq!(world.newest(), newest);
        take(&mut world, taker, Order::DeclareLost("p2".into()));
        world.converge(ms(10_000));
    }
}

/// Restarts a process that leaves a boot record.
fn crash(world: &mut World, host: usize) {
    let bookmark = world.hosts[host].machine.as_ref().unwrap().bookmark().unwrap();
    world.kill(host);
    world.start(host);
    world.with(host, |machine, _| machine.resume(bookmark));
}

#[test]
fn a_restarted_voter_that_dies_again_does_not_hold_up_the_orders() {
    for (seed, victim) in (0..4).flat_map(|seed| (0..5).map(move |victim| (seed, victim))) {
        let mut world = World::running(seed, 7, 1 + seed as usize % 3);
        (0..7).for_each(|host| world.cut_power(host));
        (0..3).for_each(|host| world.start(host));
        (3..5).for_each(|host| world.restart_from(host, Disk::new(0)));
        world.run(ms(8000));
        world.cut_power(victim);
        world.run(ms(20_000));
        let (stuck_at, taker) = (world.newest(), usize::from(victim == 0));
        for lost in [5, 6, victim] {
            take(&mut world, taker, Order::DeclareLost(format!("p{lost}").into()));
        }
        world.run(ms(8000));
        assert!(world.newest() > stuck_at, "seed {seed}, {victim} died");
    }
}

/// More are missing than an acknowledgement names, and a view takes longer than a caller waits.
#[test]
fn one_order_frees_a_large_fabric_with_slow_disks() {
    for taker in [0, 9, 21] {
        let mut world = World::running(0, 41, 3);
        (0..41).for_each(|host| world.cut_power(host));
        for host in 0..22 {
            world.start(host);
            world.hosts[host].disk_delay = ms(if host % 2 == 1 { 2500 } else { 1 });
        }
        world.run(ms(20_000));
        take(&mut world, taker, Order::DeclareLost("p40".into()));
        world.until(ms(60_000), |world| is_lost(world, taker, 40));
    }
}

/// Gives an order while only its taker runs, and says whether a view then has it. The other peer
/// comes back empty and votes, but its request to be admitted is lost.
fn waives_a_later_wipe(taker: usize, rebooted_before: bool, bug: Option<&'static str>) -> bool {
    let mut world = World::running(1, 3, 1);
    world.cut_power(2);
    world.converge(ms(20_000));
    let other = 1 - taker;
    world.hosts[taker].bench.probe.bug = bug;
    world.cut_power(other);
    if rebooted_before {
        world.start(other);
        world.run(ms(5000));
        world.cut_power(other);
    }
    take(&mut world, taker, Order::DeclareLost("p2".into()));
    world.run(ms(if rebooted_before { 100 } else { 3000 }));
    world.net.loses = Box::new(move |packet| packet.from == other && is_submission(packet));
    world.restart_from(other, Disk::new(0));
    world.run(ms(20_000));
    is_lost(&world, taker, 2)
}

#[test]
fn an_order_does_not_cover_a_voter_whose_age_is_unknown() {
    let waives = |bug| (0..2).any(|taker| waives_a_later_wipe(taker, false, bug));
    assert!(!waives(None) && waives(Some("order-waives-unknown-voter")));
}

#[test]
fn a_voter_is_not_taken_for_its_predecessor_that_asked_to_be_admitted() {
    let waives = |bug| (0..2).any(|taker| waives_a_later_wipe(taker, true, bug));
    assert!(!waives(None), "the order covers the wipe");
    assert!(waives(Some("order-waives-later-voter")));
}

/// Holds back the frames that `is_held` picks, until [`release`].
fn hold(
    world: &mut World,
    is_held: impl Fn(&Packet) -> bool + 'static,
) -> Rc<RefCell<Vec<Packet>>> {
    let held = Rc::<RefCell<Vec<Packet>>>::default();
    let queue = held.clone();
    world.net.loses = Box::new(move |packet| {
        let is_held = is_held(packet);
        queue.borrow_mut().extend(is_held.then(|| packet.clone()));
        is_held
    });
    held
}

fn release(world: &mut World, held: &RefCell<Vec<Packet>>) {
    world.net.loses = Box::new(|_| false);
    held.take().into_iter().for_each(|packet| world.net.send(packet, ms(0)));
}

/// Whether an order covers a later wipe, if the link to the proposer stalls at its `nth` leg.
fn covers_a_wipe_in_a_stall(nth: usize, bug: Option<&'static str>) -> bool {
    let mut world = World::running(1, 7, 1);
    let ranks = Vec::from_iter(world.view(0).succession().iter().map(|peer| peer.0 as usize));
    let holders = Vec::from_iter(world.view(0).slot(SlotId(0)).members());
    let is_holder = |host: &usize| holders.contains(&PeerId(*host as u32));
    let (holders, others): (Vec<_>, Vec<_>) = ranks[1..].iter().copied().partition(is_holder);
    let (proposer, taker, wiped, dead) = (ranks[0], others[0], holders[0], holders[1]);
    world.cut_power(dead);
    world.converge(ms(20_000));
    world.run(ms(2000));
    world.hosts[proposer].bench.probe.bug = bug;
    let (legs, has_asked) = (Cell::new(0), Rc::new(Cell::new(false)));
    let flag = has_asked.clone();
    let held = hold(&mut world, move |packet| {
        flag.set(flag.get() || packet.from == wiped && is_submission(packet));
        let is_membership = packet.frame.open().unwrap().protocol == Protocol::Membership;
        let is_leg = is_membership && [packet.from, packet.to].contains(&taker);
        legs.set(legs.get() + usize::from(is_leg));
        is_leg && legs.get() > nth
    });
    take(&mut world, taker, Order::DeclareLost(format!("p{dead}").into()));
    world.run(ms(100));
    world.restart_from(wiped, Disk::new(0));
    // The frames arrive just after the new process's request to be admitted.
    world.until(ms(5000), |_| has_asked.get());
    release(&mut world, &held);
    world.run(ms(20_000));
    is_lost(&world, proposer, dead as u32)
}

fn is_submission(packet: &Packet) -> bool {
    let envelope = packet.frame.open().unwrap();
    envelope.protocol == Protocol::Membership
        && matches!(envelope.message(), Ok(MembershipMessage::Submit { .. }))
}

#[test]
fn a_loss_keeps_its_date_through_a_stall_on_its_way_to_the_proposer() {
    assert!((0..3).all(|nth| !covers_a_wipe_in_a_stall(nth, None)));
    assert!(covers_a_wipe_in_a_stall(0, Some("order-dated-on-arrival")));
}

/// Its caller may have been told that there is no such peer.
#[test]
fn a_late_loss_does_not_strike_a_peer_that_has_joined_since() {
    for is_late in [false, true] {
        let mut world = World::running(1, 3, 1);
        let (before, joiner) = (world.net.now(), world.add_host());
        world.start(joiner);
        world.converge(ms(20_000));
        world.run(ms(1000));
        let given = if is_late { before } else { world.net.now() };
        let order = Order::DeclareLost("p3".into());
        world.with(1, |machine, cx| _ = machine.take_order(cx, order, given));
        world.run(ms(5000));
        assert_eq!(is_lost(&world, 0, 3), !is_late);
    }
}

#[test]
fn a_peer_in_a_restart_loop_does_not_hold_up_an_order_for_stuck_views() {
    for (looper, period) in [0, 7, 22].into_iter().flat_map(|it| [(it, 700), (it, 3000)]) {
        let mut world = World::running(1, 40, 3);
        (0..40).for_each(|host| world.cut_power(host));
        (0..23).for_each(|host| world.start(host));
        let stuck_at = world.newest();
        for turn in 0..40 {
            world.cut_power(looper);
            world.start(looper);
            world.run(ms(period / 2));
            if turn >= 10 && turn % 10 == 0 {
                take(&mut world, 3, Order::DeclareLost("p39".into()));
            }
            world.run(ms(period / 2));
        }
        assert!(world.newest() > stuck_at, "p{looper}, every {period} ms");
    }
}

#[test]
fn restarts_of_peers_that_share_no_slot_with_the_named_one_do_not_end_an_order() {
    let mut dropped = 0;
    for millis in (0..1000).step_by(25) {
        let mut world = World::running(1, 40, 3);
        let view = world.view(0);
        let named = view.slot(SlotId(0)).holders[0];
        let idle = view.succession().iter().rev().filter(|&&peer| view.slots_of(peer).len() == 0);
        let idle = Vec::from_iter(idle.map(|peer| peer.0 as usize));
        world.cut_power(idle[0]);
        world.start(idle[0]);
        world.run(ms(millis));
        take(&mut world, idle[1], Order::DeclareLost(format!("p{}", named.0).into()));
        world.run(ms(5000));
        dropped += usize::from(!is_lost(&world, idle[1], named.0));
    }
    assert_eq!(dropped, 0);
}

/// All three die. Two come back with their names at the hosts `to`, `gap` apart, and after `wait` one
/// order is given. Those hosts are numbered as if the lost one were the third.
fn one_order_frees(
    lost: usize,
    to: [usize; 2],
    refuses: bool,
    [gap, wait]: [u64; 2],
    taker: usize,
) -> bool {
    let mut world = World::running(1, 3, 1);
    world.name_all();
    for host in 0..3 {
        if refuses {
            world.kill(host)
        } else {
            world.cut_power(host)
        }
        world.add_host();
    }
    let host = |nth: usize| if nth < 3 { (nth + lost + 1) % 3 } else { nth };
    let to = to.map(host);
    let disks =
        [0, 1].map(|nth| std::mem::replace(&mut world.hosts[host(nth)].bench.disk, Disk::new(0)));
    for ((nth, span), disk) in [(0, gap), (1, wait)].into_iter().zip(disks) {
        world.house(host(nth), to[nth]);
        world.hosts[to[nth]].identity.seeds = (0..6).map(address).collect();
        world.restart_from(to[nth], disk);
        world.run(ms(span));
    }
    take(&mut world, to[taker], Order::DeclareLost(format!("p{lost}").into()));
    world.run(ms(30_000));
    world.is_converged()
}

fn assert_one_order_frees(to: [usize; 2]) {
    let mut stuck = Vec::new();
    for (gap, wait) in
        [0, 300, 3000].into_iter().flat_map(|gap| [200, 1500, 4000, 9000].map(|it| (gap, it)))
    {
        for (refuses, taker) in [(true, 0), (true, 1), (false, 0), (false, 1)] {
            let fails =
                (0..3).filter(|&lost| !one_order_frees(lost, to, refuses, [gap, wait], taker));
            stuck.extend(fails.map(|lost| (lost, refuses, gap, wait, taker)));
        }
    }
    assert!(stuck.is_empty(), "views still wait at {to:?}: {stuck:?}");
}

#[test]
fn an_orders_view_admits_the_voters_that_came_back_elsewhere() {
    [[3, 4], [0, 4], [3, 1]].into_iter().for_each(assert_one_order_frees);
}

#[test]
fn an_orders_view_admits_a_voter_at_the_lost_peers_address() {
    [[0, 2], [2, 1], [3, 2], [2, 3], [2, 0], [1, 2]].into_iter().for_each(assert_one_order_frees);
}

/// All lose power. Each but the `absent` comes back with its name at the address of its neighbour.
fn restored_one_address_on(seed: u64, peers: usize, absent: &[usize]) -> World {
    let mut world = World::running(seed, peers, 1);
    world.name_all();
    (0..peers).for_each(|host| world.cut_power(host));
    let disks =
        world.hosts.iter_mut().map(|it| std::mem::replace(&mut it.bench.disk, Disk::new(0)));
    let disks: Vec<_> = disks.enumerate().filter(|(from, _)| !absent.contains(from)).collect();
    for (from, disk) in disks {
        let to = (from + 1) % peers;
        world.house(from, to);
        world.hosts[to].identity.seeds = (0..peers).map(address).collect();
        world.restart_from(to, disk);
    }
    world
}

#[test]
fn peers_restored_at_absent_peers_addresses_are_admitted() {
    let cases: [(usize, &[usize]); 4] = [(5, &[0]), (7, &[0, 2]), (7, &[3, 5]), (9, &[0, 2, 4])];
    let mut stuck = Vec::new();
    for (seed, (peers, absent)) in (0..4).flat_map(|seed| cases.map(|case| (seed, case))) {
        let mut world = restored_one_address_on(seed, peers, absent);
        world.run(ms(60_000));
        if !world.is_converged() {
            stuck.push((seed, peers, absent));
        }
    }
    assert!(stuck.is_empty(), "restored peers stay out: {stuck:?}");
}

#[test]
fn a_restart_that_claims_a_running_peers_address_does_not_oust_it() {
    let mut world = World::running(1, 7, 1);
    let since = |world: &World| world.view(0).member(PeerId(4)).unwrap().since;
    let before = since(&world);
    world.kill(5);
    world.hosts[5].identity.address = address(4);
    world.start(5);
    world.run(ms(30_000));
    assert_eq!(since(&world), before);
    assert!(!world.view(0).is_up(PeerId(5)));
}
