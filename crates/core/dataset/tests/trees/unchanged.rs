//! Trees that make no version: an empty one, and one that the latest version has already.

use crate::memory::{Contents, Memory, chunks_of, draw, noise, now};
use selvedge_dataset::catalog::{Commit, LEASE};
use selvedge_dataset::{Catalog, Cuts, Error, Files, Modified, Options, Settings, Source, Store};
use selvedge_types::{Hash, Rng};

const KEEP_2: Options =
    Options { keep: Some(2), settings: Settings { is_public: None, quota: None } };

fn written_at(seconds: i64, contents: &Contents) -> Files {
    let mut files = Files::cut(Cuts::TINY);
    files.modified = Modified { seconds, nanos: 0 };
    contents.iter().for_each(|(path, bytes)| files.file(path, bytes.clone()).unwrap());
    files
}

fn publish(fabric: &Memory, source: impl Source) -> Result<u64, Error> {
    now(fabric.datasets().publish("obs", source, KEEP_2)).map(|it| it.number)
}

fn kept(fabric: &Memory) -> Vec<u64> {
    now(fabric.datasets().versions("obs")).unwrap().iter().map(|it| it.number).collect()
}

#[test]
fn a_tree_with_no_file_is_refused_unless_it_is_asked_for() {
    let (fabric, tree) = (Memory::default(), draw(1, 10));
    let [bare, mut folders, mut link] = [(); 3].map(|()| Files::default());
    folders.folder("lost+found").and(folders.folder("a/b")).unwrap();
    link.link("current", "/mnt/away").unwrap();
    let is_refused = |made: Result<u64, Error>| made.unwrap_err().to_string().contains("no files");
    assert!(is_refused(publish(&fabric, bare.clone())));
    fabric.publish("obs", &tree, None).unwrap();
    for empty in [&bare, &folders, &link] {
        assert!(is_refused(publish(&fabric, empty.clone())));
        let commit = now(fabric.datasets().prepare("obs", empty.clone(), KEEP_2)).unwrap();
        let by_hand = now(fabric.call(Catalog::of("obs").commit(commit)));
        assert!(is_refused(by_hand.map(|it| it.number)));
    }
    assert_eq!((kept(&fabric), fabric.read("obs").unwrap()), (vec![1], tree));
    assert_eq!(publish(&fabric, folders.allow_empty(true)), Ok(2));
    assert_eq!(fabric.read("obs").unwrap(), Contents::new());
}

#[test]
fn a_timer_retires_no_history_though_its_mirror_rewrites_every_file() {
    let (fabric, trees) = (Memory::default(), [draw(1, 60), draw(2, 60)]);
    trees.iter().for_each(|tree| _ = publish(&fabric, written_at(0, tree)).unwrap());
    for seconds in [0, 0, 1, 1_800_000_000] {
        assert_eq!(publish(&fabric, written_at(seconds, &trees[1])), Ok(2));
    }
    fabric.world().pass(3600);
    assert_eq!(["obs@1", "obs@2"].map(|it| fabric.read(it).unwrap()), trees);
    assert_eq!(fabric.stored(), chunks_of(&[&trees[0], &trees[1]]));
    assert_eq!(publish(&fabric, written_at(0, &trees[0])), Ok(3), "going back is a change");
}

#[test]
fn any_change_but_of_times_makes_a_version() {
    for seed in 0..300 {
        let (fabric, rng, mut tree) = (Memory::default(), &mut Rng::new(seed), draw(seed, 25));
        let with_extras = |seconds, tree: &Contents, link: &'static str, folder| {
            let mut files = written_at(seconds, tree);
            files.link("link", link).and(files.folder(folder)).map(|()| files).unwrap()
        };
        publish(&fabric, with_extras(0, &tree, "a", "empty")).unwrap();
        let path = tree.keys().nth(rng.below(tree.len() as u64) as usize).unwrap().clone();
        let (mut link, mut folder, before) = ("a", "empty", tree.clone());
        match seed % 7 {
            0 => link = "b",
            1 => folder = "empty/more",
            2 => tree.entry(path).or_default().iter_mut().take(1).for_each(|it| *it ^= 1),
            3 => drop(tree.remove(&path)),
            4 => drop(tree.insert([&path[..], b"-"].concat(), Vec::new())),
            5 => drop(tree.remove(&path).map(|it| tree.insert([&path[..], b"-"].concat(), it))),
            _ => {}
        }
        let is_changed = seed % 7 < 2 || tree != before;
        let made = publish(&fabric, with_extras(rng.pick(&[0, 9]), &tree, link, folder));
        assert_eq!(made, Ok(1 + u64::from(is_changed)), "seed {seed}");
    }
}

#[test]
fn an_unchanged_tree_still_brings_its_options_and_ends_earlier_changes() {
    let fabric = Memory::default();
    (1..=3).for_each(|seed| _ = fabric.publish("obs", &draw(seed, 5), None).unwrap());
    let revision = || now(fabric.call(Catalog::of("obs").revision("obs".into()))).unwrap();
    let (before, settings) = (revision(), Settings { is_public: Some(true), quota: None });
    let options = Options { settings, ..KEEP_2 };
    now(fabric.datasets().publish("obs", written_at(5, &draw(3, 5)), options)).unwrap();
    assert!(now(fabric.datasets().resolve("obs", None)).unwrap().is_public && revision() > before);
    assert_eq!(kept(&fabric), [2, 3]);
}

#[test]
fn a_repeat_of_an_unchanged_publication_never_brings_its_tree_back() {
    let (fabric, tree) = (Memory::default(), draw(1, 10));
    let datasets = fabric.datasets();
    fabric.publish("obs", &tree, None).unwrap();
    let keyed = |seconds| {
        now(datasets.publish_once("obs", written_at(seconds, &tree), KEEP_2, "monday".into()))
    };
    let commit = now(datasets.prepare("obs", written_at(5, &tree), KEEP_2)).unwrap();
    let first = [keyed(5).unwrap(), now(datasets.commit(commit.clone())).unwrap()];
    assert_eq!(first.map(|it| it.number), [1, 1]);
    fabric.publish("obs", &draw(2, 10), None).unwrap();
    assert_eq!([keyed(5).unwrap(), now(datasets.commit(commit.clone())).unwrap()], first);
    assert!(keyed(6).unwrap_err().to_string().contains("already used"));
    assert!(now(datasets.commit(Commit { key: Some("other".into()), ..commit })).is_err());
    assert_eq!(kept(&fabric), [1, 2]);
}

#[test]
fn a_tree_is_compared_with_the_version_that_is_latest_when_it_commits() {
    let (fabric, tree) = (Memory::default(), draw(1, 10));
    fabric.publish("obs", &tree, None).unwrap();
    let other = fabric.clone();
    let interlude = move || _ = other.publish("obs", &draw(2, 10), None).unwrap();
    fabric.world().before_commit = Some(Box::new(interlude));
    assert_eq!(publish(&fabric, written_at(5, &tree)), Ok(3));
    assert_eq!(fabric.read("obs").unwrap(), tree);
}

#[test]
fn the_version_that_is_answered_is_whole_whatever_it_had_lost_and_a_walk_has_passed() {
    let mut tree = draw(1, 12);
    tree.insert(b"piece".into(), noise(9, 200));
    for (hash, seconds) in chunks_of(&[&tree]).into_iter().flat_map(|it| [(it, 0), (it, 5)]) {
        let fabric = Memory::default();
        fabric.publish("obs", &tree, None).unwrap();
        let lost = fabric.world().chunks.remove(&hash).unwrap();
        let commit = now(fabric.datasets().prepare("obs", written_at(seconds, &tree), KEEP_2));
        let stored_again = fabric.world().chunks.remove(&hash);
        now(fabric.datasets().free()).unwrap();
        fabric.world().pass(5);
        fabric.world().chunks.extend(stored_again.map(|_| (hash, lost)));
        let version = now(fabric.datasets().commit(commit.unwrap())).unwrap();
        assert!(version.number == 1 || seconds == 5 && hash != Hash::of(&noise(9, 200)));
        fabric.world().pass(2 * LEASE.as_secs());
        assert_eq!(fabric.read("obs").unwrap(), tree);
    }
}

#[test]
fn a_version_that_loses_a_page_after_the_comparison_is_followed_by_a_whole_one() {
    let (fabric, tree) = (Memory::default(), draw(1, 12));
    let (root, other) = (fabric.publish("obs", &tree, None).unwrap().root.hash, fabric.clone());
    fabric.world().before_commit = Some(Box::new(move || drop(other.world().chunks.remove(&root))));
    assert_eq!(publish(&fabric, written_at(5, &tree)), Ok(2));
    assert_eq!(fabric.read("obs").unwrap(), tree);
}
