//! Clones at the originals' own addresses, which have run out of their reach and then meet them.

use super::fabric::{CLIENT, Fabric};
use super::restores::{CHUNK, FOUNDERS, run};
use super::strays::backed_up;
use selvedge_types::operation::{Done, Operation, Order};
use selvedge_types::{Bytes, Hash, Rng};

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

/// The original's folder has no view that the clones' past lacks.
#[test]
#[should_panic(expected = "it has joined the clones")]
fn known_issue_a_crashed_original_with_no_view_since_the_copy_joins_a_majority_of_clones() {
    let mut sides = apart([0, 0], false);
    swap(&mut sides, &[3]);
    let clones = &mut sides[1];
    clones.start(3);
    clones.wait(40);
    assert!(!clones.peers[3].as_ref().unwrap().is_listed(), "it has joined the clones");
}
