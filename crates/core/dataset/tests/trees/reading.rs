//! Lookups, listings and ranges agree with a plain map, and bad trees are refused.

use crate::memory::{Contents, Memory, draw, noise, now};
use futures_util::{Stream, TryStreamExt, stream};
use selvedge_dataset::{Built, Error, Files, Kind, Node, Options, Result, Source, Totals};
use selvedge_types::{Hash, Rng};

#[test]
fn a_walk_from_any_place_gives_the_later_paths_in_order() {
    for seed in 0..20 {
        let (fabric, tree) = (Memory::default(), draw(seed, seed * 12));
        let (datasets, version) = (fabric.datasets(), fabric.publish("obs", &tree, None).unwrap());
        assert_eq!(fabric.read("obs").unwrap(), tree);
        assert_eq!(version.root.totals.files, tree.len() as u64);
        for (cut, path) in draw(seed + 1, 12).keys().chain(tree.keys().step_by(9)).enumerate() {
            assert_eq!(
                now(datasets.find(&version, path)).unwrap().is_some(),
                tree.contains_key(path)
            );
            let (from, mut walk) =
                (path[..path.len() - cut % 4].to_vec(), datasets.walk(version.root));
            walk.seek(&from);
            let found = std::iter::from_fn(|| now(walk.next()).unwrap());
            let found =
                found.filter(|(_, it)| matches!(it.kind, Kind::File(_))).map(|(path, _)| path);
            assert!(found.eq(tree.range(from..).map(|(path, _)| path.clone())), "seed {seed}");
        }
    }
}

#[test]
fn any_range_of_any_file_is_read() {
    let (fabric, mut rng) = (Memory::default(), Rng::new(1));
    for bytes in [0, 1, 32, 33, 1536, 1537, 300_000]
        .map(|size| noise(1, size))
        .into_iter()
        .chain([vec![0; 50_000]])
    {
        fabric.publish("obs", &Contents::from([(b"f".into(), bytes.clone())]), None).unwrap();
        let datasets = fabric.datasets();
        let Kind::File(file) = now(datasets.open(&"obs/f".parse().unwrap())).unwrap().1.kind else {
            panic!()
        };
        for _ in 0..20 {
            let [a, b] = [(); 2].map(|()| rng.below(bytes.len() as u64 + 1));
            let pieces = now(datasets.read(&file, a.min(b)..a.max(b), 4)).unwrap();
            let read = now(pieces.try_collect::<Vec<_>>()).unwrap().concat();
            assert!(read == bytes[a.min(b) as usize..a.max(b) as usize]);
        }
    }
}

#[test]
fn names_that_no_folder_can_have_are_refused() {
    let datasets = Memory::default().datasets();
    for path in ["..", "a/../b", "./a", "a\0b", "", &"n".repeat(256), &"d/".repeat(300)] {
        let mut files = Files::default();
        let added = files.file(path, "x");
        let published =
            added.and_then(|()| now(datasets.publish("obs", files, Options::default())));
        assert!(matches!(published, Err(Error::Invalid(_))), "{path:?}");
    }
}

/// A tree whose root is any bytes.
struct Raw(Vec<u8>);

impl Source for Raw {
    fn build(self) -> impl Stream<Item = Result<Built>> {
        let hash = Hash::of(&self.0);
        let root = Built::Root(Node { hash, totals: Totals::default() });
        stream::iter(
            [
                selvedge_dataset::Chunk { hash, bytes: &self.0, path: b"", offset: None }.into(),
                root,
            ]
            .map(Ok),
        )
    }
}

#[test]
fn a_malformed_page_is_an_error_for_readers_and_does_not_stop_freeing() {
    let fabric = Memory::default();
    let tree = Contents::from([(b"AA".into(), vec![]), (b"ZZ".into(), vec![])]);
    let root = fabric.publish("obs", &tree, None).unwrap().root.hash;
    let page = fabric.world().chunks[&root].0.to_vec();
    let at = page.windows(2).position(|it| it == b"AA").unwrap();
    for name in [&b".."[..], b"/a", b"A\0", b"ZZ", b"zz", b"AAA"] {
        let forged = [&page[..at], name, &page[at + 2..]].concat();
        let options = Options { keep: Some(1), ..Options::default() };
        let refusal =
            now(fabric.datasets().publish("obs", Raw(forged.clone()).allow_empty(true), options));
        assert!(refusal.unwrap_err().to_string().contains("is no page"));
        // An earlier release took such a version.
        fabric.world().chunks.get_mut(&root).unwrap().0 = forged.into();
        assert!(matches!(fabric.read("obs"), Err(Error::Broken(_))));
        fabric.world().pass(5);
        assert_eq!(fabric.stored().len(), 1);
    }
}

#[test]
fn only_what_never_was_there_is_not_found() {
    let fabric = Memory::default();
    for seed in 1..=2 {
        fabric.publish("obs", &Contents::from([(b"a".into(), noise(seed, 9))]), Some(1)).unwrap();
    }
    let read = |address: &str| now(fabric.datasets().read_all(&address.parse().unwrap()));
    for address in ["obs@2/b", "obs@3/a", "obs@0/a", "none/a", "none@1/a"] {
        assert!(matches!(read(address), Err(Error::NotFound(_))), "{address}");
    }
    now(fabric.datasets().retire("obs", 2)).unwrap();
    for address in ["obs@1/a", "obs@1/b", "obs@2/a", "obs/a"] {
        assert!(matches!(read(address), Err(Error::Retired(_))), "{address}");
    }
}
