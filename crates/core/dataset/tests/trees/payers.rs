//! Whoever causes a pin pays for it.

use crate::memory::{Contents, Memory, files, noise, now};
use selvedge_dataset::catalog::Commit;
use selvedge_dataset::{Catalog, Cuts, Edit, Options, Store};
use selvedge_types::Rng;
use selvedge_types::token::{Grant, Principal, TokenId};

fn act_as(fabric: &Memory, token: u8) {
    let grant = Grant { name: "t".into(), write: ["*".into()].into(), ..Grant::default() };
    fabric.world().token = Some(Principal::Named(TokenId([token; 16]), grant.into()));
}

/// What a token pays under the live pins.
fn count_of(fabric: &Memory, token: u8) -> u64 {
    let world = fabric.world();
    world.pins.iter().flat_map(|&it| world.bills.get(&(it, TokenId([token; 16])))).sum()
}

fn commit(fabric: &Memory, token: u8, puts: &Contents, keep: Option<u64>) {
    act_as(fabric, token);
    let options = Options { keep, ..Options::default() };
    now(fabric.datasets().edit("obs", files(Cuts::STANDARD, puts), Edit::default(), options))
        .unwrap();
}

fn walk(fabric: &Memory) {
    now(fabric.datasets().free()).unwrap();
    fabric.world().pass(60);
}

#[test]
fn a_tree_that_is_committed_to_another_catalog_is_paid_for_there() {
    let fabric = Memory::default();
    act_as(&fabric, 1);
    let tree = files(Cuts::STANDARD, &[(b"f".into(), noise(1, 90_000))].into());
    let first = now(fabric.datasets().prepare("other", tree, Options::default())).unwrap();
    let draft = now(fabric.call(Catalog::of("obs").begin("obs".into(), None))).unwrap();
    now(fabric.datasets().commit(Commit { draft, ..first.clone() })).unwrap();
    fabric.world().drop_pin(first.draft.pin);
    assert!(count_of(&fabric, 1) > 90_000);
}

/// Three tokens put and replace files of their own, while walks come between and amid their commits.
#[test]
fn a_token_pays_for_what_it_keeps_after_any_commits_and_walks() {
    const FILE: u64 = 20_000;
    for seed in 0..20 {
        let (fabric, rng) = (Memory::default(), &mut Rng::new(seed));
        let mut paths = [const { std::collections::BTreeSet::new() }; 3];
        for _ in 0..25 {
            let (token, mut puts) = (rng.below(3) as usize, Contents::new());
            for _ in 0..rng.pick(&[1, 1, 2, 12]) {
                let path = format!("{token}/{}", rng.below([60, 20, 2][token]));
                paths[token].insert(path.clone());
                puts.insert(path.into(), noise(rng.u64(), FILE as usize));
            }
            commit(&fabric, token as u8, &puts, Some(1));
            match rng.below(4) {
                0 => walk(&fabric),
                // The next commit meets the new pin first.
                1 => {
                    walk(&fabric);
                    now(fabric.datasets().free()).unwrap();
                    fabric.world().until_new_pin("obs");
                }
                _ => fabric.world().pass(rng.pick(&[0, 2])),
            }
        }
        walk(&fabric);
        for (token, paths) in paths.iter().enumerate() {
            let (count, kept) = (count_of(&fabric, token as u8), FILE * paths.len() as u64);
            assert!(count.abs_diff(kept) < 2 * FILE, "seed {seed}: {count} for {kept}");
        }
    }
}

#[test]
fn a_small_commit_takes_over_nobodys_bill() {
    let fabric = Memory::default();
    let large = Contents::from_iter((0..100).map(|it| (format!("{it}").into(), noise(it, 50_000))));
    commit(&fabric, 1, &large, None);
    commit(&fabric, 2, &[(b"note".into(), b"small".into())].into(), Some(1));
    walk(&fabric);
    assert!(count_of(&fabric, 1) > 4_900_000 && count_of(&fabric, 2) < 100_000);
}

/// No record says whose a deleted file was, so it is taken to have been the deleter's.
#[test]
#[should_panic(expected = "it pays for less than it keeps")]
fn known_issue_a_token_that_replaces_anothers_files_leaves_it_the_bill() {
    let fabric = Memory::default();
    let some = |folder: &str, seed: u64| {
        Contents::from_iter(
            (0..20).map(|it| (format!("{folder}/{it}").into(), noise(seed + it, 50_000))),
        )
    };
    commit(&fabric, 1, &some("a", 100), Some(1));
    commit(&fabric, 2, &some("b", 200), Some(1));
    commit(&fabric, 2, &some("a", 300), Some(1));
    walk(&fabric);
    assert!(count_of(&fabric, 2) > 1_900_000, "it pays for less than it keeps");
}
