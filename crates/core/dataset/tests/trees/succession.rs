//! What a `keep` must have earned before it retires a version.

use crate::memory::{Contents, Memory, files, noise, now};
use futures_util::Stream;
use selvedge_dataset::{Built, Cuts, Edit, Files, Options, Result, SecondLook, Source};

fn tree(count: u64, bytes: usize) -> Files {
    let all = Contents::from_iter((0..count).map(|it| (format!("{it}").into(), noise(it, bytes))));
    files(Cuts::STANDARD, &all)
}

fn keeping(keep: u64) -> Options {
    Options { keep: Some(keep), ..Options::default() }
}

fn publish(fabric: &Memory, tree: impl Source, keep: u64) -> Result<u64> {
    now(fabric.datasets().publish("obs", tree, keeping(keep))).map(|it| it.number)
}

#[test]
fn a_much_smaller_tree_retires_nothing_unless_it_is_allowed_to() {
    for (old, new, is_sound) in [
        ((20, 9000), (1, 0), false),
        ((1, 40), (1, 0), false),
        ((20, 10), (15, 10), false),
        ((1, 400_000), (1, 300_000), false),
        ((20, 9000), (16, 9000), true),
        ((2, 900), (1, 300), true),
    ] {
        let fabric = Memory::default();
        publish(&fabric, tree(old.0, old.1), 1).unwrap();
        let made = publish(&fabric, tree(new.0, new.1), 1);
        assert_eq!(made.is_ok(), is_sound, "{old:?} {new:?}");
        assert!(made.is_ok() || fabric.read("obs@1").is_ok());
        assert_eq!(publish(&fabric, tree(new.0, new.1).allow_shrink(true), 1), Ok(2));
    }
}

#[test]
fn small_trees_in_a_row_earn_nothing() {
    let fabric = Memory::default();
    publish(&fabric, tree(20, 100), 2).unwrap();
    assert_eq!(publish(&fabric, tree(1, 1), 2), Ok(2));
    let edit = || now(fabric.datasets().edit("obs", tree(2, 1), Edit::default(), keeping(1)));
    for refused in
        [publish(&fabric, tree(1, 2), 2), publish(&fabric, tree(1, 1), 1), edit().map(|_| 0)]
    {
        assert!(refused.unwrap_err().to_string().contains("--allow-shrink"));
    }
    // One consent is enough, though it retires nothing yet.
    assert_eq!(publish(&fabric, tree(1, 2).allow_shrink(true), 3), Ok(3));
    assert_eq!(publish(&fabric, tree(1, 3), 3), Ok(4));
}

#[test]
fn an_edit_that_names_what_it_deletes_needs_no_consent() {
    let fabric = Memory::default();
    publish(&fabric, tree(9, 100), 1).unwrap();
    let edit =
        Edit { delete: (1..9).map(|it| format!("{it}").into()).collect(), ..Edit::default() };
    now(fabric.datasets().edit("obs", tree(0, 0), edit, keeping(2))).unwrap();
    assert_eq!(publish(&fabric, tree(1, 101), 2), Ok(3));
}

#[test]
fn an_edit_speaks_only_for_what_edits_have_taken() {
    for has_stray in [true, false] {
        let fabric = Memory::default();
        let edit = |bytes, delete, keep| {
            let edit = Edit { delete, ..Edit::default() };
            now(fabric.datasets().edit("obs", tree(1, bytes), edit, keeping(keep)))
        };
        publish(&fabric, tree(20, 100), 9).unwrap();
        match has_stray {
            true => _ = publish(&fabric, tree(1, 1), 9).unwrap(),
            false => _ = edit(1, (1..20).map(|it| format!("{it}").into()).collect(), 9).unwrap(),
        }
        for number in [2, 3] {
            edit(number, Vec::new(), 9).unwrap();
            now(fabric.datasets().retire("obs", number as u64)).unwrap();
        }
        assert_eq!(edit(4, Vec::new(), 1).is_err(), has_stray);
        assert_eq!(fabric.read("obs@1").is_ok(), has_stray);
    }
}

/// A tree from a disk, with what a second look would say.
struct Read(Files, Option<bool>);

impl Source for Read {
    const IS_DATED: bool = true;

    fn build(self) -> impl Stream<Item = Result<Built>> {
        self.0.build()
    }

    fn second_look(&self) -> Option<SecondLook> {
        let is_same = self.1?;
        Some(Box::new(move || Box::pin(async move { is_same })))
    }
}

#[test]
fn a_run_that_another_has_overtaken_looks_again_or_fails() {
    for (look, keep, stands) in
        [(Some(true), 1, true), (Some(false), 9, false), (None, 1, false), (None, 2, true)]
    {
        let fabric = Memory::default();
        let other = fabric.clone();
        let overtake = move || _ = publish(&other, tree(3, 20), 1).unwrap();
        fabric.world().before_commit = Some(Box::new(overtake));
        match publish(&fabric, Read(tree(3, 21), look), keep) {
            Ok(number) => assert!(stands && number == 2, "{look:?} {keep}"),
            Err(error) => assert!(!stands && error.is_conflict(), "{look:?} {keep}: {error}"),
        }
    }
}

#[test]
fn a_run_that_changes_nothing_overtakes_too() {
    for (look, keep, stands) in
        [(Some(true), 1, true), (Some(false), 9, false), (None, 1, false), (None, 2, true)]
    {
        let fabric = Memory::default();
        publish(&fabric, tree(3, 20), 1).unwrap();
        let other = fabric.clone();
        let overtake = move || assert_eq!(publish(&other, tree(3, 20), 1), Ok(1));
        fabric.world().before_commit = Some(Box::new(overtake));
        match publish(&fabric, Read(tree(3, 21), look), keep) {
            Ok(number) => assert!(stands && number == 2, "{look:?} {keep}"),
            Err(error) => assert!(!stands && error.is_conflict(), "{look:?} {keep}: {error}"),
        }
        publish(&fabric, Read(tree(3, 22), None), 1).unwrap();
    }
}

#[test]
fn a_tree_in_memory_takes_no_credentials() {
    let secret = &b"format = 1\nkind = \"a client's credentials\"\ntoken = \"x\""[..];
    let refusal = selvedge_dataset::Files::default().file("a/notes", secret).unwrap_err();
    assert!(refusal.to_string().contains("a fabric's credentials"));
}
