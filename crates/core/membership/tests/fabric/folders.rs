//! What a start makes of its data folder.

use crate::world::World;
use selvedge_membership::{MemberRequest, Membership};
use selvedge_store::Journal;
use selvedge_store::testing::Disk;
use selvedge_testkit::ms;
use selvedge_types::operation::Order;
use selvedge_types::{Bytes, FabricId, Incarnation, Rng, TrustLevel};
use selvedge_view::{ApplyError, Change, DecodeError, Edit, RULES, Unshared, View, Views};
use std::sync::Arc;

fn contents(disk: &Disk) -> Vec<(String, Vec<u8>)> {
    disk.files().map(|(name, bytes)| (name.to_string(), bytes.to_vec())).collect()
}

#[track_caller]
fn assert_refused(world: &mut World, host: usize, cause: &str) {
    let before = contents(&world.hosts[host].bench.disk);
    world.start(host);
    world.run(ms(1000));
    let fatal = world.hosts[host].fatal.clone().expect("the process exits");
    assert!(fatal.contains(cause), "{fatal}");
    assert_eq!(contents(&world.hosts[host].bench.disk), before);
}

#[test]
fn a_folder_of_another_fabric_or_peer_is_refused_and_left_alone() {
    let mut world = World::running(1, 5, 1);
    world.with(0, Membership::stop);
    world.kill(1);
    world.run(ms(1000));
    let spare = world.add_host();
    for owner in [0, 1] {
        world.hosts[spare].bench.disk = world.hosts[owner].bench.disk.clone();
        assert_refused(&mut world, spare, &format!("belongs to peer \"p{owner}\""));
        world.hosts[owner].identity.fabric = FabricId(8);
        assert_refused(&mut world, owner, "another fabric");
    }
}

#[test]
fn an_empty_folder_never_founds_a_fabric() {
    let mut world = World::founded(2, 1, 1);
    world.hosts[0].identity.seeds.truncate(1);
    world.restart_from(0, Disk::new(0));
    world.run(ms(1000));
    assert!(world.hosts[0].machine.as_ref().is_some_and(|it| it.view().is_none()));
    assert!(world.chain.is_empty());
}

#[test]
fn a_restart_is_doubted_and_an_empty_old_or_damaged_folder_is_blank() {
    let mut world = World::running(3, 5, 2);
    let old = world.hosts[4].bench.disk.clone();
    let trust_level_with = |world: &mut World, disk| {
        world.restart_from(4, disk);
        world.converge(ms(2000));
        world.run(ms(500));
        world.hosts[4].trust_level.unwrap()
    };
    assert_eq!(trust_level_with(&mut world, old.clone()), TrustLevel::Doubted);
    assert_eq!(trust_level_with(&mut world, old), TrustLevel::Blank);
    assert_eq!(trust_level_with(&mut world, Disk::new(0)), TrustLevel::Blank);
    let mut damaged = world.hosts[4].bench.disk.clone();
    let (name, _) = contents(&damaged).into_iter().max_by_key(|(_, bytes)| bytes.len()).unwrap();
    damaged.flip(&name, 60);
    assert_eq!(trust_level_with(&mut world, damaged), TrustLevel::Blank);
    let mended = world.hosts[4].bench.disk.clone();
    assert_eq!(trust_level_with(&mut world, mended), TrustLevel::Doubted);
}

fn make_views(world: &mut World, count: u32) {
    for _ in 0..count {
        let newest = world.newest();
        let order = Order::DeclareRoles { kind: "k".into(), count: newest as u32 };
        world.with(1, |machine, cx| machine.request_edit(cx, MemberRequest::Order(order)));
        world.until(ms(1000), |world| world.view(1).version().0 > newest);
    }
}

#[test]
fn the_history_on_disk_stays_bounded() {
    let mut world = World::founded(4, 3, 1);
    world.tuning.compact_bytes = 4096;
    (0..3).for_each(|host| world.start(host));
    world.converge(ms(2000));
    make_views(&mut world, 500);
    assert!(world.hosts[2].bench.disk.bytes() < 10_000);
    world.net.partition(&[2]);
    world.kill(2);
    world.start(2);
    world.run(ms(100));
    assert!(world.view(2).version().0 > 495);
}

#[test]
fn slow_or_full_disks_at_the_proposer_and_a_voter_block_nothing() {
    let mut world = World::founded(5, 5, 1);
    world.tuning.backlog_bytes = 1000;
    (0..5).for_each(|host| world.start(host));
    world.converge(ms(2000));
    let proposer = world.proposer(0);
    let voter = (proposer + 2) % 5;
    world.hosts[proposer].bench.disk.full = true;
    world.hosts[voter].disk_delay = ms(5000);
    make_views(&mut world, 100);

    // Both catch up on disk, and their votes count again.
    world.hosts[proposer].bench.disk.full = false;
    world.hosts[voter].disk_delay = ms(1);
    world.run(ms(6000));
    (0..5).filter(|&host| ![proposer, voter].contains(&host)).skip(1).for_each(|h| world.kill(h));
    world.converge(ms(1000));
}

#[test]
fn a_value_accepted_before_a_power_cut_is_decided_after_it() {
    let mut world = World::running(6, 3, 1);
    let (proposer, before) = (world.proposer(0), world.newest());
    world.net.cuts.extend((0..3).map(|voter| (voter, proposer)).filter(|(from, to)| from != to));
    let order = Order::DeclareRoles { kind: "k".into(), count: 1 };
    world.with(proposer, |machine, cx| {
        machine.request_edit(cx, MemberRequest::Order(order.clone()))
    });
    world.run(ms(100));
    assert_eq!(world.newest(), before);
    (0..3).for_each(|host| world.cut_power(host));
    world.net.heal();
    (0..3).for_each(|host| world.start(host));
    world.converge(ms(2000));
    assert_eq!(world.view(0).has_order(&order), Ok(true));
}

#[test]
fn rival_proposers_agree_although_every_disk_is_slow() {
    for seed in 0..12 {
        let mut world = World::running(seed, 3, 3);
        (0..3).for_each(|host| world.hosts[host].disk_delay = ms(3000));
        let restarted = [seed as usize % 3, (seed as usize + 1) % 3];
        restarted.into_iter().for_each(|host| world.kill(host));
        world.run(ms(10_000));
        restarted.into_iter().for_each(|host| world.start(host));
        world.converge(ms(90_000));
    }
}

#[test]
fn rival_proposers_agree_on_disks_that_take_ten_seconds() {
    for (seed, peers) in (0..12).flat_map(|seed| [(seed, 3), (seed, 5)]) {
        let mut world = World::running(seed, peers, 3);
        (0..peers).for_each(|host| world.hosts[host].disk_delay = ms(10_000));
        let restarted = Vec::from_iter((1..peers).map(|step| (seed as usize + step) % peers));
        restarted.iter().for_each(|&host| world.kill(host));
        world.run(ms(10_000));
        restarted.iter().for_each(|&host| world.start(host));
        world.converge(ms(90_000));
    }
}

#[test]
fn helpers_with_fast_disks_leave_slow_voters_time() {
    for seed in 0..12 {
        let mut world = World::running(seed, 5, 3);
        let ranks = world.view(0).succession().to_vec();
        ranks[2..].iter().for_each(|peer| world.hosts[peer.0 as usize].disk_delay = ms(10_000));
        let (before, order) = (world.newest(), Order::DeclareRoles { kind: "k".into(), count: 1 });
        world.with(0, |machine, cx| machine.request_edit(cx, MemberRequest::Order(order)));
        world.until(ms(300_000), |world| world.newest() > before);
    }
}

/// Five peers go through cuts and restarts, and then one dies. The first rank's disk takes `delay`.
fn mark_a_peer_down_beside_one_slow_disk(seed: u64, delay: u64, within: u64) {
    let (mut world, dead, _) = lose_a_peer_beside_one_slow_disk(seed, delay);
    world.until(ms(within), |world| world.is_known_down(dead));
}

/// Also returns the dead peer, and the others whose disks are fast.
fn lose_a_peer_beside_one_slow_disk(seed: u64, delay: u64) -> (World, usize, Vec<usize>) {
    let mut world = World::running(seed, 5, 3);
    let ranks = Vec::from_iter(world.view(0).succession().iter().map(|peer| peer.0 as usize));
    world.hosts[ranks[0]].disk_delay = ms(delay);
    for step in 0..1 + world.rng.below(8) {
        let [one, other] = [(); 2].map(|()| world.rng.below(5) as usize);
        let order = Order::DeclareRoles { kind: format!("k{step}").into(), count: 1 };
        world.with(other, |machine, cx| machine.request_edit(cx, MemberRequest::Order(order)));
        match world.rng.below(5) {
            0 => world.net.heal(),
            1 if one != other => world.net.partition(&[one, other]),
            2 if one != other => world.net.cut(one, other),
            3 => {
                world.kill(one);
                world.start(one);
            }
            _ => {}
        }
        let span = world.rng.below(12_000);
        world.run(ms(span));
    }
    world.net.heal();
    let span = world.rng.below(300);
    world.run(ms(span));
    let dead = ranks[1 + world.rng.below(4) as usize];
    world.kill(dead);
    (world, dead, ranks[1..].iter().copied().filter(|&host| host != dead).collect())
}

#[test]
fn one_slow_disk_whose_vote_is_needed_holds_no_view_up_for_long() {
    (0..400).for_each(|seed| mark_a_peer_down_beside_one_slow_disk(seed, 2000, 30_000));
}

#[test]
fn two_peers_that_both_lead_leave_a_slow_disk_time_to_vote() {
    (0..400).for_each(|seed| mark_a_peer_down_beside_one_slow_disk(seed, 4000, 200_000));
}

/// As above, with a lasting cut between two of the fast peers.
fn mark_a_peer_down_across_a_cut(delay: u64, within: u64) {
    for (seed, nth) in (0..400).flat_map(|seed| (0..3).map(move |nth| (seed, nth))) {
        let (mut world, dead, fast) = lose_a_peer_beside_one_slow_disk(seed, delay);
        world.net.cut(fast[nth], fast[(nth + 1) % 3]);
        world.until(ms(within), |world| world.is_known_down(dead));
    }
}

#[test]
fn proposers_on_both_sides_of_a_cut_link_leave_a_somewhat_slow_disk_time_to_vote() {
    mark_a_peer_down_across_a_cut(2000, 200_000);
}

#[test]
fn proposers_on_both_sides_of_a_cut_link_leave_a_very_slow_disk_time_to_vote() {
    mark_a_peer_down_across_a_cut(4000, 200_000);
    mark_a_peer_down_across_a_cut(8000, 400_000);
}

/// A journal of `view`, and of `changes` after it.
fn folder_of(view: &View, changes: &[Bytes]) -> Disk {
    let announced =
        changes.iter().flat_map(|it| [Bytes::from_static(b"member\x01\x02"), it.clone()]);
    let records = Vec::from_iter([view.snapshot()].into_iter().chain(announced));
    let ((name, parts), mut disk) = (Journal::file_of("views", &records), Disk::new(0));
    disk.insert(&name, &parts);
    disk
}

/// The change by which a sole member's new build raises the rules.
fn raise(world: &World, view: &View, rules: u16) -> Bytes {
    let applicant = Box::new(world.hosts[0].identity.applicant());
    let predecessor = view.members().next().unwrap().1.incarnation;
    let (incarnation, trust_level) = (Incarnation(1), TrustLevel::Trusted);
    let admit = Edit::Admit { applicant, incarnation, predecessor, trust_level, rules };
    let (change, raised) = view.prepare(vec![admit, Edit::Rules(rules)]);
    assert_eq!(raised.rules(), rules);
    change.encode()
}

#[test]
fn a_folder_with_a_change_of_a_later_release_is_refused_and_left_alone() {
    let mut world = World::running(1, 1, 1);
    let view = world.view(0);
    world.kill(0);
    let computed_otherwise = Change { digest: view.digest(), ..view.prepare(vec![]).0 };
    let unknown_edit = Bytes::from(vec![view.version().0 as u8 + 1, 1, 127]);
    for change in [raise(&world, &view, RULES + 1), computed_otherwise.encode(), unknown_edit] {
        world.hosts[0].bench.disk = folder_of(&view, &[change]);
        assert_refused(&mut world, 0, "another release wrote the data folder");
    }
}

/// As the first release, which refuses newer rules only in a snapshot.
struct FirstRelease;

impl Views for FirstRelease {
    fn apply(&self, base: &Arc<View>, change: &Change) -> Result<Arc<View>, ApplyError> {
        let gap = ApplyError::Version { base: base.version(), change: change.version };
        Unshared.apply(base, change).ok().filter(|view| view.rules() == 1).ok_or(gap)
    }

    fn decode(&self, snapshot: Bytes) -> Result<Arc<View>, DecodeError> {
        let view = Unshared.decode(snapshot)?;
        if view.rules() == 1 { Ok(view) } else { Err(DecodeError::Rules(view.rules())) }
    }
}

#[test]
fn the_first_release_refuses_a_folder_whose_rules_have_risen() {
    let sample =
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../selvedge/tests/fixtures/format-1/stopped");
    let mut world = World::founded(1, 1, 1);
    let host = &mut world.hosts[0];
    (host.identity.fabric, host.identity.name) = (FabricId(7690565394197300205), "a-0".into());
    host.bench.disk = Disk::new(0);
    for name in (1..=3).map(|number| format!("views-{number:08}.log")) {
        host.bench.disk.insert(&name, &[std::fs::read(format!("{sample}/{name}")).unwrap().into()]);
    }
    world.start(0);
    world.until(ms(1000), |world| !world.chain.is_empty());
    let old = world.view(0);
    assert_eq!(old.rules(), 1);
    let listed = old.members().map(|(_, member)| member.address).next().unwrap();
    world.hosts[0].identity.address = listed;
    world.with(0, |machine, cx| machine.set_address(cx, listed));
    world.until(ms(10_000), |world| world.view(0).rules() == RULES);
    let assert_safe = |world: &mut World| {
        world.run(ms(100));
        let crashed = world.hosts[0].bench.disk.clone();
        world.with(0, Membership::stop);
        world.until(ms(5000), |world| world.hosts[0].machine.is_none());
        world.views = Arc::new(FirstRelease);
        assert_refused(world, 0, "follows rules");
        world.hosts[0].bench.disk = crashed;
        assert_refused(world, 0, "follows rules");
        world.views = Arc::new(Unshared);
    };
    assert_safe(&mut world);

    // An earlier build recorded the rise as a change, and one start mends that.
    world.chain.clear();
    world.restart_from(0, folder_of(&old, &[raise(&world, &old, 2)]));
    assert_safe(&mut world);
}

#[test]
fn a_snapshot_that_is_larger_than_the_backlog_is_not_written_again_and_again() {
    let mut world = World::founded(5, 5, 1);
    world.tuning.backlog_bytes = 25_000;
    (0..5).for_each(|host| world.start(host));
    world.converge(ms(2000));
    let proposer = world.proposer(0);
    let voter = (proposer + 2) % 5;
    // A disk that falls behind needs a first snapshot.
    world.hosts[voter].disk_delay = ms(200);
    world.with(proposer, |machine, cx| {
        for hash in (0..1000_u32).map(|number| selvedge_types::Hash::of(&number.to_le_bytes())) {
            machine.request_edit(cx, MemberRequest::Order(Order::TakeDown(hash)));
        }
    });
    make_views(&mut world, 20);
    world.hosts[voter].disk_delay = ms(20);
    make_views(&mut world, 200);
    assert_eq!(world.view(voter).takedowns(), 1000);
    let last_file =
        |world: &World| world.hosts[voter].bench.disk.files().map(|it| it.0.clone()).max();
    let before = last_file(&world);
    make_views(&mut world, 200);
    assert_eq!(last_file(&world), before, "each checkpoint begins a file");
}

/// A fabric of one that has grown to four, and a copy of its folder from before that.
fn grown_from_one(has_seeds: bool) -> (World, Disk) {
    let mut world = World::founded(1, 1, 3);
    world.hosts[0].identity.seeds.retain(|_| has_seeds);
    world.start(0);
    world.run(ms(3000));
    let copy = world.hosts[0].bench.disk.clone();
    for _ in 0..3 {
        let joiner = world.add_host();
        world.start(joiner);
        world.converge(ms(10_000));
    }
    world.kill(0);
    world.run(ms(120_000));
    (world, copy)
}

#[test]
fn a_copy_from_when_a_peer_was_alone_decides_nothing_and_rejoins() {
    for has_seeds in [true, false] {
        let (mut world, copy) = grown_from_one(has_seeds);
        world.restart_from(0, copy);
        world.run(ms(10_000));
        world.converge(ms(5000));
        assert_eq!((&world.hosts[0].fatal, world.view(0).up_count()), (&None, 4));
    }
}

#[test]
fn such_a_copy_at_an_address_that_nobody_calls_greets_its_seeds() {
    let (mut world, copy) = grown_from_one(true);
    let at = world.add_host();
    let old = world.hosts[0].identity.clone();
    let host = &mut world.hosts[at];
    (host.identity.name, host.identity.site, host.bench.disk) = (old.name, old.site, copy);
    world.start(at);
    world.converge(ms(15_000));
    assert_eq!((&world.hosts[at].fatal, world.view(at).up_count()), (&None, 4));
}

#[test]
#[should_panic(expected = "the chain forks")]
fn the_check_finds_a_copy_that_acts_alone_without_the_right() {
    let (mut world, copy) = grown_from_one(true);
    world.net.partition(&[0]);
    world.hosts[0].bench.probe.bug = Some("member-acts-alone-unbidden");
    world.restart_from(0, copy);
    world.run(ms(10_000));
}

/// The copy of [`grown_from_one`], once it has run with its first credentials and decided `views` more.
fn having_acted_alone(copy: Disk, views: u32) -> Disk {
    let mut apart = World::founded(1, 1, 3);
    // Another machine draws other incarnations.
    apart.hosts[0].bench.rng = Rng::new(77);
    apart.restart_from(0, copy);
    apart.converge(ms(3000));
    for count in 1..=views {
        let order = Order::DeclareRoles { kind: "k".into(), count };
        apart.with(0, |machine, cx| machine.request_edit(cx, MemberRequest::Order(order)));
        apart.run(ms(200));
    }
    apart.run(ms(1000));
    apart.hosts[0].bench.disk.clone()
}

#[test]
fn such_a_copy_that_has_acted_alone_neither_leads_the_fabric_nor_joins_it() {
    // The copy is behind or ahead. Peers that have restarted have no changes to send, only snapshots.
    for (views, have_restarted) in [(0, false), (0, true), (100, false), (100, true)] {
        let (mut world, copy) = grown_from_one(true);
        for at in (1..4).filter(|_| have_restarted) {
            world.restart_from(at, world.hosts[at].bench.disk.clone());
            world.run(ms(10_000));
        }
        let (copy, before) = (having_acted_alone(copy, views), world.view(1).version());
        // The copy's start shows its own last view, which is not the fabric's.
        world.chain.clear();
        world.restart_from(0, copy);
        world.run(ms(30_000));
        let fatal = world.hosts[0].fatal.clone().expect("the copy ends");
        assert!(fatal.contains("has acted alone"), "{fatal}");
        for at in 1..4 {
            assert_eq!((&world.hosts[at].fatal, world.view(at).version()), (&None, before));
        }
        world.chain.clear();
        world.restart_from(0, Disk::new(0));
        world.converge(ms(10_000));
    }
}

#[test]
fn such_a_copy_that_has_not_acted_rejoins_by_a_snapshot() {
    let (mut world, copy) = grown_from_one(true);
    for at in 1..4 {
        world.restart_from(at, world.hosts[at].bench.disk.clone());
        world.run(ms(10_000));
    }
    world.restart_from(0, copy);
    world.converge(ms(15_000));
    assert_eq!((&world.hosts[0].fatal, world.view(0).up_count()), (&None, 4));
}

#[test]
fn a_peer_that_is_still_alone_starts_at_once() {
    let mut world = World::running(1, 1, 1);
    world.cut_power(0);
    world.start(0);
    world.run(ms(300));
    assert_eq!(world.hosts[0].trust_level, Some(TrustLevel::Doubted));
}

#[test]
fn such_a_copy_waits_behind_a_cut_even_beside_a_new_joiner_and_rejoins_once_that_heals() {
    let (mut world, copy) = grown_from_one(true);
    let joiner = world.add_host();
    world.net.partition(&[0, joiner]);
    world.restart_from(0, copy);
    world.start(joiner);
    world.run(ms(60_000));
    assert_eq!(world.view(joiner).roster_len(), 1);
    assert_eq!([0, joiner].map(|at| world.hosts[at].trust_level), [None; 2]);
    world.net.heal();
    world.converge(ms(20_000));
    assert_eq!(world.view(0).up_count(), 5);
}

#[test]
fn a_peer_that_may_act_alone_admits_nobody() {
    let mut world = World::founded(1, 1, 3);
    let (rights, joiner) = (world.hosts[0].identity.sole.clone(), world.add_host());
    world.hosts[0].identity.sole = rights;
    [0, joiner].into_iter().for_each(|at| world.start(at));
    world.run(ms(60_000));
    assert_eq!((world.view(0).roster_len(), world.view(0).up_count()), (1, 1));
    world.with(0, |machine, cx| machine.allow_first_joiner(cx, "p1".into()));
    world.converge(ms(3000));
}

#[test]
fn a_founder_that_restarts_with_renewed_credentials_goes_on_once_the_first_joiner_comes() {
    for is_orderly in [true, false] {
        let mut world = World::running(1, 1, 3);
        let [first, second] = [(); 2].map(|()| world.add_host());
        if is_orderly {
            world.with(0, Membership::stop);
            world.until(ms(5000), |world| world.hosts[0].machine.is_none());
        }
        world.cut_power(0);
        [0, second].into_iter().for_each(|at| world.start(at));
        world.run(ms(30_000));
        assert_eq!(world.hosts[0].trust_level, None);
        world.start(first);
        world.converge(ms(5000));
    }
}
