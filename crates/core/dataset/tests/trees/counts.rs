//! What datasets and versions are said to use, before an audit has counted them again.

use crate::memory::{Contents, Memory, noise, now};

const FILE: u64 = 4000;

fn tree(files: &[u64]) -> Contents {
    files.iter().map(|&it| (format!("{it}").into(), noise(it, FILE as usize))).collect()
}

#[test]
fn a_version_whose_base_is_retired_meanwhile_adds_all_that_it_has() {
    let fabric = Memory::default();
    fabric.publish("obs", &tree(&[1]), None).unwrap();
    fabric.publish("obs", &tree(&[2]), None).unwrap();
    let other = fabric.clone();
    fabric.world().before_commit =
        Some(Box::new(move || now(other.datasets().retire("obs", 2)).unwrap()));
    assert!(fabric.publish("obs", &tree(&[2, 3]), None).unwrap().added >= 2 * FILE);
    assert!(now(fabric.datasets().resolve("obs", None)).unwrap().used >= 3 * FILE);
}

/// The third version has the first one's file again, and the first has just been retired.
fn brought_back() -> Memory {
    let fabric = Memory::default();
    [1, 2, 1].into_iter().for_each(|it| _ = fabric.publish("obs", &tree(&[it]), None).unwrap());
    fabric.world().pass(1000);
    now(fabric.datasets().retire("obs", 1)).unwrap();
    fabric
}

#[test]
fn a_retirement_takes_nothing_from_the_used_bytes_that_a_later_version_has() {
    let fabric = brought_back();
    let used = || now(fabric.datasets().resolve("obs", None)).unwrap().used;
    assert!(used() >= 2 * FILE);
    fabric.world().pass(1000);
    let stored: u64 = fabric.world().chunks.values().map(|it| it.0.len() as u64).sum();
    assert_eq!(used(), stored);
}

#[test]
fn what_a_version_that_brings_files_back_adds_is_unknown_until_it_is_counted() {
    let fabric = brought_back();
    let latest = || now(fabric.datasets().resolve("obs", None)).unwrap().version;
    let all = || now(fabric.datasets().versions("obs")).unwrap();
    assert_eq!([latest().counted(), all()[1].counted()], [None, None]);
    fabric.world().pass(1000);
    assert!(latest().counted() >= Some(FILE));
    assert!(all().iter().all(|it| it.counted() >= Some(FILE)));
}

#[test]
fn a_change_leaves_the_counts_of_earlier_versions() {
    let fabric = brought_back();
    fabric.world().pass(1000);
    now(fabric.datasets().retire("obs", 3)).unwrap();
    assert!(now(fabric.datasets().resolve("obs", Some(2))).unwrap().version.counted().is_some());
}
