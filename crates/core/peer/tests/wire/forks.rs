//! Clones at the originals' own addresses, which have run out of their reach and then meet them.

use super::fabric::{CLIENT, Fabric, nodes};
use super::late_volumes::keeps_roles_of;
use super::restores::{CHUNK, FOUNDERS, run};
use super::strays::{assert_whole, backed_up};
use selvedge_role::{Appended, Call, List};
use selvedge_store::testing::Disk;
use selvedge_types::disk::Area;
use selvedge_types::operation::{Done, Operation, Order};
use selvedge_types::{Bytes, Hash, Rng, RoleId};

const SIDES: [Bytes; 2] = [Bytes::from_static(b"original"), Bytes::from_static(b"clone")];

/// Each side stores its own chunk, and then makes so many views. The clones' last takes `CHUNK` down.
fn apart(views: [usize; 2], has_original_restarted: bool) -> [Fabric; 2] {
    let mut sides = [backed_up().0, backed_up().0];
    sides[1].rng = Rng::new(77);
    for (side, fabric) in sides.iter_mut().enumerate() {
        if side == 1 || has_original_restarted {
            FOUNDERS.for_each(|node| fabric.start(node));
        }
        fabric.wait(20);
        run(fabric, Operation::Put { bytes: SIDES[side].clone(), fence: None }).unwrap();
        for view in 0..views[side] {
            let name = format!("{side}-{view}").into();
            run(fabric, Operation::Order(Order::CreatePin { name, fence: None })).unwrap();
        }
    }
    run(&mut sides[1], Operation::Order(Order::TakeDown(Hash::of(&CHUNK)))).unwrap();
    let end = sides[0].net.now().max(sides[1].net.now());
    for fabric in &mut sides {
        while fabric.net.now() < end {
            fabric.step(&mut |_, _| {});
        }
    }
    sides
}

/// The addresses of `nodes` now lead to the other side's machines.
fn swap([one, other]: &mut [Fabric; 2], nodes: &[usize]) {
    for &node in nodes {
        std::mem::swap(&mut one.peers[node], &mut other.peers[node]);
        std::mem::swap(&mut one.disks[node], &mut other.disks[node]);
        one.give(node, selvedge_peer::Input::Tick);
        other.give(node, selvedge_peer::Input::Tick);
    }
}

#[test]
fn two_sides_that_meet_never_mix_keep_their_data_and_name_each_other() {
    let cases = [([0, 0], false), ([0, 5], false), ([9, 0], false), ([1, 0], true), ([0, 5], true)];
    for ((views, has_restarted), nodes) in
        cases.into_iter().flat_map(|it| [(it, &[0][..]), (it, &[1, 3])])
    {
        let case = format!("{views:?}, {has_restarted}, {nodes:?}");
        let mut sides = apart(views, has_restarted);
        swap(&mut sides, nodes);
        for fabric in &mut sides {
            fabric.wait(40);
            assert_eq!(fabric.fatal, [""; 0], "{case}");
            let names_fork = |node: usize| {
                let status = fabric.peers[node].as_ref().unwrap().status(fabric.now());
                status.other_histories.iter().any(|it| it.contains("fork"))
            };
            let (guests, hosts): (Vec<_>, Vec<_>) = FOUNDERS.partition(|it| nodes.contains(it));
            assert!(
                [guests, hosts].iter().all(|side| side.iter().any(|&it| names_fork(it))),
                "{case}"
            );
        }
        swap(&mut sides, nodes);
        for (side, fabric) in sides.iter_mut().enumerate() {
            fabric.wait(40);
            fabric.start(CLIENT);
            let mut has = |bytes: &Bytes| {
                run(fabric, Operation::Get(Hash::of(bytes))) == Ok(Done::Chunk(bytes.clone()))
            };
            let found = [&SIDES[0], &SIDES[1], &CHUNK].map(&mut has);
            assert_eq!(found, [side == 0, side == 1, side == 0], "{case}");
        }
    }
}

#[test]
fn a_folder_of_the_other_side_that_starts_here_stays_out_and_keeps_its_data() {
    for views in [[1, 0], [2, 0], [9, 0], [1, 9]] {
        let mut sides = apart(views, true);
        swap(&mut sides, &[2]);
        for fabric in &mut sides {
            fabric.start(2);
            fabric.wait(40);
            let stray = fabric.peers[2].as_ref().unwrap();
            assert!(!stray.is_listed() && !stray.status(fabric.now()).other_histories.is_empty());
        }
        let pins = |side: usize| {
            let view = sides[side].peers[2].as_ref().unwrap().view().unwrap();
            view.pins().map(|(_, pin)| pin.name.to_string()).collect::<Vec<_>>()
        };
        assert!(pins(0).iter().all(|it| it.starts_with('1')) && pins(1).len() == views[0]);
    }
}

#[test]
fn one_clone_costs_originals_that_have_crashed_neither_their_votes_nor_their_data() {
    for (is_first, has_restarted) in [(true, true), (true, false), (false, true)] {
        let mut sides = apart([0, 0], false);
        swap(&mut sides, &[3]);
        let fabric = &mut sides[0];
        fabric.peers[..3].fill_with(|| None);
        if has_restarted {
            fabric.start(3);
        }
        // Until then a clone that runs on has proof of its majority.
        fabric.wait(10);
        for node in 0..3 {
            fabric.start(node);
            fabric.wait(if is_first { 10 } else { 0 });
        }
        fabric.wait(20);
        let met = fabric.peers[..3]
            .iter()
            .flatten()
            .flat_map(|it| it.status(fabric.now()).other_histories);
        assert!(met.into_iter().any(|it| it.contains("fork")), "{is_first}, {has_restarted}");
        let end = fabric.net.now();
        while sides[1].net.now() < end {
            sides[1].step(&mut |_, _| {});
        }
        swap(&mut sides, &[3]);
        let fabric = &mut sides[0];
        [3, CLIENT].into_iter().for_each(|node| fabric.start(node));
        fabric.wait(40);
        let mut has =
            |it: &Bytes| run(fabric, Operation::Get(Hash::of(it))) == Ok(Done::Chunk(it.clone()));
        assert_eq!([&SIDES[0], &SIDES[1], &CHUNK].map(&mut has), [true, false, true]);
    }
}

fn names_fork(fabric: &Fabric, node: usize) -> bool {
    let status = fabric.peers[node].as_ref().unwrap().status(fabric.now());
    status.other_histories.iter().any(|it| it.contains("fork"))
}

/// Copies the disks of running peers, lets those `write` with no view, and cuts their power. Gives the
/// fabric with the copies, none of which runs yet, and the originals.
fn cloned_before(write: impl Fn(&mut Fabric)) -> (Fabric, Vec<Disk>) {
    let (mut fabric, copies) = backed_up();
    let view = |fabric: &Fabric| fabric.peers[0].as_ref().unwrap().view().unwrap().version();
    let before = view(&fabric);
    write(&mut fabric);
    fabric.wait(1);
    assert_eq!(view(&fabric), before);
    fabric.peers.fill_with(|| None);
    fabric.wait(1);
    let originals = std::mem::replace(&mut fabric.disks, copies);
    (fabric, originals)
}

fn cut_power(fabric: &mut Fabric) {
    fabric.peers.fill_with(|| None);
    fabric.wait(1);
    FOUNDERS.for_each(|node| fabric.start(node));
    fabric.wait(20);
}

/// Enough for every peer to hold some.
fn chunks() -> impl Iterator<Item = Bytes> {
    (0..12).map(|it| format!("original {it}").into())
}

fn put_all(fabric: &mut Fabric) {
    chunks().for_each(|bytes| drop(run(fabric, Operation::Put { bytes, fence: None }).unwrap()));
}

const LISTS: std::ops::Range<u32> = 0..12;

/// Gives the value's index, unless the call fails.
fn append(fabric: &mut Fabric, list: u32) -> Option<u64> {
    let call = List::at(list).append(serde_json::from_str("1").unwrap());
    let outcome = run(fabric, call.into_operation().unwrap());
    Call::<Appended>::decode_outcome(outcome).ok().map(|it| it.index)
}

fn append_to_all(fabric: &mut Fabric) {
    LISTS.for_each(|list| assert_eq!(append(fabric, list), Some(0)));
}

#[test]
fn a_crashed_original_with_no_view_since_the_copy_stays_apart_from_a_majority_of_clones() {
    for (node, power_cuts) in [(3, 1), (0, 1), (1, 3), (2, 10)] {
        for has_roles in [false, true] {
            let case = format!("{node}, {power_cuts}, {has_roles}");
            let (mut fabric, originals) =
                cloned_before(|it| if has_roles { append_to_all(it) } else { put_all(it) });
            // A start that nobody admits must not make the clone's folder look longer.
            fabric.start(node);
            fabric.wait(5);
            (0..power_cuts).for_each(|_| cut_power(&mut fabric));
            fabric.disks[node] = originals[node].clone();
            // A second start finds as much as the first.
            for _ in 0..2 {
                fabric.start(node);
                fabric.wait(40);
                assert!(!fabric.peers[node].as_ref().unwrap().is_listed(), "it has joined: {case}");
                assert!(names_fork(&fabric, node), "{case}");
                assert!(
                    FOUNDERS.into_iter().any(|it| it != node && names_fork(&fabric, it)),
                    "{case}"
                );
            }

            // Its folder still opens with those of the other originals, and has all that they wrote.
            fabric.peers.fill_with(|| None);
            fabric.wait(1);
            let met = std::mem::replace(&mut fabric.disks, originals).swap_remove(node);
            fabric.disks[node] = met;
            cut_power(&mut fabric);
            fabric.start(CLIENT);
            assert!(fabric.peers[node].as_ref().unwrap().is_listed(), "{case}");
            if has_roles {
                assert!(LISTS.into_iter().all(|it| append(&mut fabric, it) == Some(1)), "{case}");
            } else {
                for bytes in chunks() {
                    assert_eq!(
                        run(&mut fabric, Operation::Get(Hash::of(&bytes))),
                        Ok(Done::Chunk(bytes))
                    );
                }
            }
        }
    }
}

/// A start writes the last batch of the segments again, further on.
#[test]
fn a_clone_that_loses_power_before_it_has_noted_its_end_still_keeps_its_original_out() {
    let (mut fabric, originals) = cloned_before(put_all);
    let has_chunk = |disk: &Disk| disk.files().any(|it| it.0.ends_with(".seg"));
    let node = fabric.disks.iter().position(has_chunk).unwrap();
    // Its journal of views opens, and then gets no further while its data is read.
    fabric.stalled = Some((node, Area::Chunks));
    fabric.start(node);
    fabric.wait(2);
    fabric.stalled = Some((node, Area::Views));
    let segments = |fabric: &Fabric| {
        let files = fabric.disks[node].files().filter(|it| it.0.ends_with(".seg"));
        Vec::from_iter(files.map(|it| (it.0.clone(), it.1.len())))
    };
    let found = segments(&fabric);
    fabric.wait(5);
    assert_eq!(segments(&fabric), found, "it looks longer than it was");
    // The next start drops the operations that wait.
    fabric.start(node);
    fabric.stalled = None;
    cut_power(&mut fabric);
    assert_ne!(segments(&fabric), found, "no start has written the last batch again");
    fabric.disks[node] = originals[node].clone();
    fabric.start(node);
    fabric.wait(40);
    assert!(!fabric.peers[node].as_ref().unwrap().is_listed(), "it has joined");
    assert!(names_fork(&fabric, node));
}

/// Its word that it is damaged must not stand for a later start that goes on from its data.
#[test]
fn a_clone_that_reads_as_damaged_once_still_keeps_its_original_out() {
    assert_a_damaged_clone_keeps_its_original_out(true);
}

#[test]
fn a_clone_that_stays_damaged_keeps_its_original_out() {
    assert_a_damaged_clone_keeps_its_original_out(false);
}

fn assert_a_damaged_clone_keeps_its_original_out(does_damage_pass: bool) {
    let node = 0;
    let (mut fabric, originals) = cloned_before(append_to_all);
    let files = fabric.disks[node].files().filter(|it| it.0.starts_with("roles-"));
    let (journal, whole) = files.max_by_key(|it| it.1.len()).unwrap();
    let (journal, whole) = (journal.clone(), whole.to_vec());
    fabric.disks[node].flip(&journal, 45);
    fabric.start(node);
    fabric.wait(5);
    fabric.stalled = Some((node, Area::Roles));
    FOUNDERS.filter(|&it| it != node).for_each(|it| fabric.start(it));
    fabric.wait(20);
    assert!(fabric.warnings.iter().any(|it| it.contains("lost records")));
    assert!(fabric.peers[node].as_ref().unwrap().is_listed());

    if does_damage_pass {
        fabric.disks[node].insert(&journal, &[whole.into()]);
    }
    fabric.start(node);
    fabric.stalled = None;
    fabric.wait(20);
    fabric.disks[node] = originals[node].clone();
    fabric.start(node);
    fabric.wait(40);
    assert!(!fabric.peers[node].as_ref().unwrap().is_listed(), "it has joined");
    assert!(names_fork(&fabric, node));
}

/// The same folders in the other order, which is a loss of power and then a rollback.
#[test]
fn an_old_copy_from_the_last_view_before_a_power_cut_still_joins() {
    for has_written in [false, true] {
        let (mut fabric, originals) = cloned_before(|it| _ = has_written.then(|| put_all(it)));
        let copies = std::mem::replace(&mut fabric.disks, originals);
        // Nor must it make the copy look longer.
        let originals = std::mem::replace(&mut fabric.disks, copies.clone());
        fabric.start(3);
        fabric.wait(5);
        fabric.peers[3] = None;
        let started = std::mem::replace(&mut fabric.disks, originals).swap_remove(3);
        cut_power(&mut fabric);
        for copy in [copies[3].clone(), started] {
            fabric.disks[3] = copy;
            for _ in 0..2 {
                fabric.start(3);
                fabric.wait(40);
                assert_whole(&mut fabric);
                assert!(!FOUNDERS.into_iter().any(|it| names_fork(&fabric, it)));
            }
        }
    }
}

/// No folder has taken its place, so its slots have waited for it, and it brings them what it has.
#[test]
fn an_original_that_was_never_cloned_loses_nothing_among_clones() {
    let (mut fabric, originals) = cloned_before(|it| {
        put_all(it);
        append_to_all(it);
    });
    fabric.disks[3] = originals[3].clone();
    (0..3).chain([CLIENT]).for_each(|node| fabric.start(node));
    fabric.wait(20);
    let view = fabric.peers[0].as_ref().unwrap().view().unwrap().clone();
    let holds = |slot| view.slot(slot).holders.iter().any(|it| it.0 == 3);
    let slot_of = |list| RoleId::new("list", list).unwrap().slot(view.slot_count());
    let lists = Vec::from_iter(LISTS.filter(|&it| holds(slot_of(it))));
    let chunks = Vec::from_iter(chunks().filter(|it| holds(Hash::of(it).slot(view.slot_count()))));
    let get = |fabric: &mut Fabric, it: &Bytes| run(fabric, Operation::Get(Hash::of(it)));
    assert!(append(&mut fabric, lists[0]).is_none() && get(&mut fabric, &chunks[0]).is_err());

    fabric.start(3);
    fabric.wait(40);
    assert!(lists.into_iter().all(|it| append(&mut fabric, it) == Some(1)));
    assert!(chunks.into_iter().all(|it| get(&mut fabric, &it) == Ok(Done::Chunk(it))));
}

/// As when volumes are mounted late. Their slots have only waited, so no other history has begun.
#[test]
fn true_folders_join_after_a_power_cut_and_a_start_on_empty_ones() {
    for late in [1, 2] {
        let (mut fabric, originals) = cloned_before(|it| {
            put_all(it);
            append_to_all(it);
        });
        fabric.disks = originals.clone();
        (0..late).for_each(|node| fabric.disks[node] = Disk::new(0));
        cut_power(&mut fabric);
        for (node, original) in originals.into_iter().enumerate().take(late) {
            assert!(!fabric.peers[node].as_ref().unwrap().is_listed(), "the empty one is in");
            fabric.disks[node] = original;
        }
        (0..late).chain([CLIENT]).for_each(|node| fabric.start(node));
        fabric.wait(60);
        for peer in fabric.peers[FOUNDERS].iter().flatten() {
            assert_eq!(peer.status(fabric.now()).other_histories, [""; 0], "{late}");
        }
        assert_eq!(
            Vec::from_iter(LISTS.map(|it| append(&mut fabric, it))),
            [Some(1); 12],
            "{late}"
        );
        for bytes in chunks() {
            assert_eq!(run(&mut fabric, Operation::Get(Hash::of(&bytes))), Ok(Done::Chunk(bytes)));
        }
    }
}

/// What a folder may have suffered, so that all its slots begin blank.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Harm {
    Rot,
    NoRoleJournal,
    Wipe,
}

const DAMAGE: [Harm; 2] = [Harm::Rot, Harm::NoRoleJournal];

fn harm(disk: &mut Disk, harm: Harm) {
    let files = disk.files().filter(|it| it.0.starts_with("roles-"));
    let journal = files.max_by_key(|it| it.1.len()).unwrap().0.clone();
    match harm {
        Harm::Rot => disk.flip(&journal, 45),
        Harm::NoRoleJournal => {
            disk.remove_all("roles-");
            // All that is left says where a checkpoint began.
            disk.insert("roles-00000001.after-0", &[]);
        }
        Harm::Wipe => *disk = Disk::new(0),
    }
}

fn declare_lost(fabric: &mut Fabric, nodes: std::ops::Range<usize>) {
    fabric.start(CLIENT);
    for node in nodes {
        run(fabric, Operation::Order(Order::DeclareLost(format!("p{node}").into()))).unwrap();
    }
    fabric.wait(40);
}

fn put_back(fabric: &mut Fabric, disks: &[Disk], nodes: std::ops::Range<usize>) {
    for node in nodes {
        fabric.disks[node] = disks[node].clone();
        fabric.start(node);
    }
    fabric.wait(60);
}

#[test]
fn originals_stay_out_and_whole_once_an_order_has_let_their_harmed_clones_go_on() {
    for (how, harmed) in DAMAGE.into_iter().flat_map(|it| [(it, 1), (it, 2)]) {
        let case = format!("{how:?}, {harmed}");
        let (mut fabric, mut originals) = cloned_before(append_to_all);
        (0..harmed).for_each(|node| harm(&mut fabric.disks[node], how));
        cut_power(&mut fabric);
        declare_lost(&mut fabric, 0..harmed);
        append_to_all(&mut fabric);
        put_back(&mut fabric, &originals, 0..harmed);
        for node in 0..harmed {
            assert!(!fabric.peers[node].as_ref().unwrap().is_listed(), "it has joined: {case}");
            assert!(names_fork(&fabric, node) && names_fork(&fabric, 3), "{case}");
        }

        fabric.peers.fill_with(|| None);
        fabric.wait(1);
        originals[..harmed].clone_from_slice(&fabric.disks[..harmed]);
        fabric.disks = originals;
        cut_power(&mut fabric);
        fabric.start(CLIENT);
        assert!(LISTS.into_iter().all(|it| append(&mut fabric, it) == Some(1)), "{case}");
    }
}

/// Nothing tells these from volumes that were late.
#[test]
fn originals_of_empty_clones_join_after_an_order_and_keep_their_roles_in_sight() {
    for wiped in [1, 2] {
        let (mut fabric, originals) = cloned_before(append_to_all);
        (0..wiped).for_each(|node| harm(&mut fabric.disks[node], Harm::Wipe));
        cut_power(&mut fabric);
        declare_lost(&mut fabric, 0..wiped);
        append_to_all(&mut fabric);
        for node in 0..wiped {
            put_back(&mut fabric, &originals, node..node + 1);
            assert!(keeps_roles_of(&fabric.disks[node], &originals[node]), "{wiped}");
            let health = fabric.peers[3].as_ref().unwrap().health(fabric.now());
            let says = format!("p{node} is back on a folder that `declare-lost` gave up");
            assert!(health.troubles.iter().any(|it| it.text.starts_with(&says)), "{health:?}");
        }
        assert!(LISTS.into_iter().all(|it| append(&mut fabric, it) == Some(1)), "{wiped}");
    }
}

/// Nothing tells these from true folders, whose last writes had reached no other holder.
#[test]
fn originals_bring_all_they_have_to_slots_that_have_waited_beside_blank_clones() {
    for (how, harmed) in [(Harm::Wipe, 1), (Harm::NoRoleJournal, 1), (Harm::Rot, 2)] {
        let (mut fabric, originals) = cloned_before(append_to_all);
        (0..harmed).for_each(|node| harm(&mut fabric.disks[node], how));
        cut_power(&mut fabric);
        fabric.start(CLIENT);
        let view = fabric.peers[3].as_ref().unwrap().view().unwrap().clone();
        let holders = |list| view.slot(RoleId::new("list", list).unwrap().slot(view.slot_count()));
        let is_held = |&list: &u32| holders(list).holders.iter().any(|it| (it.0 as usize) < harmed);
        let lists = Vec::from_iter(LISTS.filter(is_held));
        assert_eq!(append(&mut fabric, lists[0]), None, "{how:?}");
        put_back(&mut fabric, &originals, 0..harmed);
        declare_lost(&mut fabric, 0..harmed);
        assert!(lists.into_iter().all(|it| append(&mut fabric, it) == Some(1)), "{how:?}");
    }
}

#[test]
fn true_folders_join_after_a_power_cut_and_a_start_on_damaged_ones() {
    for (how, harmed) in DAMAGE.into_iter().flat_map(|it| [(it, 1), (it, 2)]) {
        let case = format!("{how:?}, {harmed}");
        let (mut fabric, originals) = cloned_before(append_to_all);
        // Two that are old copies as well fall short of the true ones.
        let old = if harmed == 2 { harmed } else { 0 };
        fabric.disks[old..].clone_from_slice(&originals[old..]);
        (0..harmed).for_each(|node| harm(&mut fabric.disks[node], how));
        cut_power(&mut fabric);
        assert!(fabric.warnings.iter().any(|it| it.contains("lost records")), "{case}");
        put_back(&mut fabric, &originals, 0..harmed);
        assert!(!FOUNDERS.into_iter().any(|it| names_fork(&fabric, it)), "{case}");
        declare_lost(&mut fabric, 0..harmed);
        assert!(LISTS.into_iter().all(|it| append(&mut fabric, it) == Some(1)), "{case}");
    }
}

/// `p0` has lost its disk for good. Gives the chunks that only it and the `late` ones had acknowledged.
fn order_for_another_peer(size: usize, late: usize, how: Harm) -> (Fabric, Vec<Bytes>) {
    let mut fabric = Fabric::of_size(1, size, 64);
    (fabric.tuning, fabric.most_deliveries) = (Default::default(), usize::MAX);
    nodes(size).for_each(|node| fabric.start(node));
    fabric.wait(10);
    append_to_all(&mut fabric);
    fabric.wait(1);
    let copies = fabric.disks.clone();
    LISTS.for_each(|list| assert_eq!(append(&mut fabric, list), Some(1)));

    let view = fabric.peers[0].as_ref().unwrap().view().unwrap().clone();
    let is_at_stake = |bytes: &Bytes| {
        let holders = view.slot(Hash::of(bytes).slot(view.slot_count())).holders;
        holders.iter().filter(|it| it.0 as usize <= late).count() == 2
    };
    let chunks = (0..).map(|it| Bytes::from(format!("chunk {it}")));
    let chunks = Vec::from_iter(chunks.filter(is_at_stake).take(16));
    let intact = Vec::from_iter(nodes(size).skip(late + 1));
    intact.iter().for_each(|&node| fabric.peers[node] = None);
    let put = |bytes: &Bytes| fabric.submit(Operation::Put { bytes: bytes.clone(), fence: None });
    let puts = Vec::from_iter(chunks.iter().map(put));
    (0..10).for_each(|_| fabric.step(&mut |_, _| {}));
    assert!(puts.into_iter().all(|it| fabric.outcome(it).is_some_and(Result::is_ok)));
    assert_eq!(fabric.peers[0].as_ref().unwrap().view().unwrap().version(), view.version());

    fabric.peers.fill_with(|| None);
    fabric.wait(1);
    let true_ones = fabric.disks.clone();
    harm(&mut fabric.disks[0], Harm::Wipe);
    fabric.disks[1..=late].clone_from_slice(&copies[1..=late]);
    (1..=late).for_each(|node| harm(&mut fabric.disks[node], how));
    // Beside damaged ones it stays away, so that others take its slots.
    nodes(size).skip(usize::from(how == Harm::Rot)).for_each(|node| fabric.start(node));
    fabric.wait(20);
    declare_lost(&mut fabric, 0..1);
    put_back(&mut fabric, &true_ones, 1..late + 1);
    (fabric, chunks)
}

#[test]
fn an_order_for_one_peer_shuts_no_true_folder_of_another_out() {
    let wiped = [(3, 1), (5, 1), (5, 2), (7, 1), (7, 2)].map(|it| (it, Harm::Wipe));
    for ((size, late), how) in wiped.into_iter().chain([((5, 1), Harm::Rot)]) {
        let case = format!("{size}, {late}, {how:?}");
        let (mut fabric, chunks) = order_for_another_peer(size, late, how);
        for node in 1..=late {
            assert!(fabric.peers[node].as_ref().unwrap().is_listed(), "it is out: {case}");
            assert!(!names_fork(&fabric, node), "{case}");
        }
        for bytes in chunks {
            let found = run(&mut fabric, Operation::Get(Hash::of(&bytes)));
            assert_eq!(found, Ok(Done::Chunk(bytes)), "{case}");
        }
    }
}
