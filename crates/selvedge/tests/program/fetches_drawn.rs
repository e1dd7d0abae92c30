//! Random fetches, against a plain model of what they may leave.

use crate::support::Fabric;
use selvedge::Rng;
use selvedge::client::{Client, Leftovers};
use selvedge::dataset::{Files, Options, Source};
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;

#[derive(Clone, PartialEq)]
enum Item {
    File(Vec<u8>),
    Link(PathBuf),
    Folder,
}

type Tree = BTreeMap<PathBuf, Item>;

fn read(folder: &Path) -> Tree {
    let mut tree = Tree::new();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let (name, path) = (PathBuf::from(entry.file_name()), entry.path());
        let item = if let Ok(target) = fs::read_link(&path) {
            Item::Link(target)
        } else if path.is_dir() {
            tree.extend(read(&path).into_iter().map(|(inner, it)| (name.join(inner), it)));
            Item::Folder
        } else {
            Item::File(fs::read(path).unwrap())
        };
        tree.insert(name, item);
    }
    tree
}

/// Mostly of a size that puts about ten in a page.
fn draw_file(rng: &mut Rng) -> Item {
    let mut bytes = vec![0; rng.pick(&[0, 3000, 3000, 4000, 4000, 4000, 20_000])];
    rng.fill(&mut bytes);
    Item::File(bytes)
}

fn draw_path(rng: &mut Rng, tree: &Tree, is_wanted: fn(&Item) -> bool) -> Option<PathBuf> {
    let paths = Vec::from_iter(tree.iter().filter(|it| is_wanted(it.1)).map(|it| it.0));
    (!paths.is_empty()).then(|| rng.pick(&paths).clone())
}

fn change(rng: &mut Rng, tree: &mut Tree) {
    let above = draw_path(rng, tree, |it| *it == Item::Folder).filter(|_| rng.one_in(2));
    let path = above.unwrap_or_default().join(rng.pick(&["a", "A", "a.b", "b"]));
    tree.retain(|it, _| !it.starts_with(&path));
    let item = match rng.below(4) {
        0 => draw_file(rng),
        1 => Item::Link(rng.pick(&["..", "a", "nowhere"]).into()),
        _ => {
            (0..rng.below(25))
                .for_each(|it| _ = tree.insert(path.join(format!("{it:02}")), draw_file(rng)));
            Item::Folder
        }
    };
    tree.insert(path, item);
}

/// Cuts off one end of a folder.
fn shorten(rng: &mut Rng, tree: &mut Tree) {
    let Some(cut) = draw_path(rng, tree, |_| true) else { return };
    let (above, keeps_start) = (cut.parent().unwrap(), rng.one_in(2));
    tree.retain(|it, _| it == above || !it.starts_with(above) || (*it < cut) == keeps_start);
}

async fn publish(client: &Client, name: &str, tree: &Tree) {
    let mut files = Files::default();
    for (path, item) in tree {
        let path = path.to_str().unwrap();
        match item {
            Item::File(bytes) => files.file(path, bytes.clone()),
            Item::Link(target) => files.link(path, target.to_str().unwrap().to_owned()),
            Item::Folder => files.folder(path),
        }
        .unwrap();
    }
    client.datasets().publish(name, files.allow_empty(true), Options::default()).await.unwrap();
}

/// What a fetch without `--delete` must keep: all that no version has, and the folders above it.
fn own(before: &Tree, versions: &[Tree]) -> Tree {
    let mut own = Tree::new();
    for (path, item) in before {
        if versions.iter().all(|it| it.get(path) != Some(item)) {
            let above = path.ancestors().filter_map(|it| before.get_key_value(it));
            own.extend(above.map(|(path, item)| (path.clone(), item.clone())));
        }
    }
    own
}

async fn run(client: &Client, seed: u64, copy: &Path) {
    let (rng, name) = (&mut Rng::new(seed), format!("drawn-{seed}"));
    let (address, mut tree, mut versions) = (name.parse().unwrap(), Tree::new(), Vec::new());
    let is_file = |it: &Item| matches!(it, Item::File(_));
    for round in 0..12 {
        let place = format!("seed {seed}, round {round}");
        match rng.one_in(3) {
            true => shorten(rng, &mut tree),
            false => (0..3).for_each(|_| change(rng, &mut tree)),
        }
        publish(client, &name, &tree).await;
        versions.push(tree.clone());
        if let Some(path) = draw_path(rng, &read(copy), is_file).filter(|_| rng.one_in(3)) {
            fs::write(copy.join(rng.pick(&[path.with_extension("mine"), path])), &place).unwrap();
        }
        let mut before = read(copy);
        let rule = rng.pick(&[Leftovers::RemoveAll, Leftovers::RemovePublished]);
        let mut victim = draw_path(rng, &before, is_file).filter(|_| rng.one_in(3));
        if rng.one_in(4) {
            let moved = tokio::sync::Notify::new();
            tokio::select! {
                _ = client.fetch(&address, copy, rule, |_, _| moved.notify_one()) => {}
                () = moved.notified() => {}
            }
            victim = None;
        }

        let (edit, edited) = (format!("{place}, meanwhile"), OnceLock::new());
        let edit_once = || {
            let path = victim.as_ref()?;
            // This must be sure of which file it edits, so the changes under way end first.
            std::thread::sleep(Duration::from_millis(30));
            let file = copy.join(path);
            (file.canonicalize().ok()? == file
                && Item::File(fs::read(&file).ok()?) == before[path])
                .then(|| fs::write(file, &edit).unwrap())?;
            Some(path.clone())
        };
        let fetched = client.fetch(&address, copy, rule, |_, _| _ = edited.get_or_init(edit_once));
        let (fetched, edited) = (fetched.await, edited.get().cloned().flatten());
        let edit = edited.map(|path| (path, Item::File(edit.into())));
        before.extend(edit.clone());

        let mut kept = own(&before, &versions);
        kept.retain(|_, _| rule == Leftovers::RemovePublished);
        kept.extend(edit.clone());
        let after = read(copy);
        let lost = Vec::from_iter(kept.keys().filter(|it| after.get(*it) != kept.get(*it)));
        assert!(lost.is_empty(), "{place}: the user has lost {lost:?}");
        let mut wanted = tree.clone();
        if let Err(error) = fetched {
            let is_in_the_way = |(path, item)| tree.get(path).is_some_and(|it| it != item);
            let is_no_mirror = rule == Leftovers::RemoveAll && edit.is_some();
            assert!(kept.iter().any(is_in_the_way) || is_no_mirror, "{place}: {error:#}");
            client.fetch(&address, copy, Leftovers::RemoveAll, |_, _| ()).await.unwrap();
        } else {
            wanted.extend(kept);
        }
        let after = read(copy);
        let wrong =
            wanted.keys().chain(after.keys()).filter(|it| after.get(*it) != wanted.get(*it));
        assert_eq!(Vec::from_iter(wrong), Vec::<&PathBuf>::new(), "{place}");
    }
}

#[tokio::test]
async fn a_fetch_leaves_just_the_version_and_what_is_the_users() {
    let fabric = Fabric::up(env!("CARGO_BIN_EXE_selvedge"), &["--peers", "1"]);
    let client = fabric.client().await;
    for seed in 0..12 {
        // In memory, since thousands of syncs would take long.
        let home = tempfile::tempdir_in("/dev/shm").unwrap();
        run(&client, seed, &home.path().canonicalize().unwrap()).await;
    }
}

#[tokio::test]
async fn a_folder_that_shrinks_to_one_of_its_pages_loses_the_others() {
    let fabric = Fabric::up(env!("CARGO_BIN_EXE_selvedge"), &["--peers", "1"]);
    let (client, copy) = (fabric.client().await, fabric.path("copy"));
    for last in [31, 7] {
        let day = |day| (format!("jan-{day:02}.csv").into(), Item::File(vec![day; 3000]));
        let tree = Tree::from_iter((1..=last).map(day));
        publish(&client, "obs", &tree).await;
        client
            .fetch(&"obs".parse().unwrap(), &copy, Leftovers::RemoveAll, |_, _| ())
            .await
            .unwrap();
        assert!(read(&copy) == tree);
    }
}
