//! What a version stores and reads follows its change, and not the dataset.

use crate::memory::{Contents, Memory, Nowhere, draw, files, noise, now};
use selvedge_dataset::{
    Content, Cuts, Entry, File, FileBuilder, Kind, Modified, Options, Settings, TreeBuilder,
};
use selvedge_types::Rng;

#[test]
fn a_few_bytes_inserted_or_a_folder_renamed_cost_little() {
    let small = (0..6000)
        .map(|it| (format!("raw/{}/{it}.csv", it % 20).into(), noise(it, 3000 + it as usize / 4)));
    let mut tree = Contents::from_iter(small.chain([(b"large".into(), noise(0, 40 << 20))]));
    let fabric = Memory::default();
    let cost = |tree: &Contents| {
        fabric.world().requests = 0;
        fabric.world().keeps = 0;
        fabric.world().sent = 0;
        now(fabric.datasets().publish("obs", files(Cuts::STANDARD, tree), Options::default()))
            .unwrap();
        let alone = Memory::default();
        now(alone.datasets().publish("obs", files(Cuts::STANDARD, tree), Options::default()))
            .unwrap();
        let world = fabric.world();
        assert!(world.keeps <= alone.stored().len() as u64);
        (world.requests - world.keeps, world.sent)
    };
    assert!(cost(&tree).0 > 2000);
    tree.get_mut(&b"large"[..]).unwrap().splice(1000..1000, *b"eighteen new bytes");
    let (requests, bytes) = cost(&tree);
    assert!(requests < 24 && bytes < 500_000, "{requests} requests, {bytes} bytes");
    let rename =
        |path: Vec<u8>| String::from_utf8(path).unwrap().replace("raw/", "old/2026/").into();
    let tree = tree.into_iter().map(|(path, bytes)| (rename(path), bytes)).collect();
    let (requests, bytes) = cost(&tree);
    assert!(requests < 14 && bytes < 1000, "{requests} requests, {bytes} bytes");
    assert!(fabric.read("obs").unwrap() == tree);
}

#[test]
fn a_tree_that_is_built_path_by_path_is_the_same_however_large() {
    for count in [0, 30, 5000] {
        let contents = draw(count, count);
        let mut paths = Vec::from_iter(
            contents.keys().map(|it| Vec::from_iter(it.split(|&byte| byte == b'/'))),
        );
        // As `tar --sort=name` has them, which is not the order of their keys.
        paths.sort();
        let mut tree = TreeBuilder::new(Cuts::STANDARD);
        let bytes = |path: &[u8]| [&contents[path][..], &[0; 3000]].concat();
        for mut names in paths {
            let mut file = FileBuilder::new(Cuts::STANDARD, b"");
            file.write(&bytes(&names.join(&b'/')), &mut Nowhere).unwrap();
            let (name, kind) =
                (names.pop().unwrap().to_vec().into(), file.finish(false, &mut Nowhere).unwrap());
            tree.add(&names, Entry { name, modified: Modified::default(), kind }, &mut Nowhere)
                .unwrap();
        }
        let mut padded = Contents::from_iter(contents.keys().map(|it| (it.clone(), bytes(it))));
        for number in 10_000..10_000 + count {
            let (name, bytes) = (format!("z{}", number ^ 7), noise(number, 4000));
            let kind = Kind::File(File {
                is_executable: false,
                content: Content::Inline(bytes.clone().into()),
            });
            padded.insert(name.clone().into(), bytes);
            tree.add(
                &[],
                Entry { name: name.into(), modified: Modified::default(), kind },
                &mut Nowhere,
            )
            .unwrap();
        }
        assert_eq!(
            tree.finish(&mut Nowhere),
            files(Cuts::STANDARD, &padded).write_to(&mut Nowhere)
        );
    }
}

/// Publishes, and gives how many requests that takes with the count that may follow, beyond the
/// publisher's one question about each chunk.
fn requests_for(fabric: &Memory, tree: &Contents, options: Options) -> u64 {
    let all = || {
        let world = fabric.world();
        world.requests + world.audited - world.keeps
    };
    let (before, keeps) = (all(), fabric.world().keeps);
    now(fabric.datasets().publish("obs", files(Cuts::STANDARD, tree), options)).unwrap();
    let asked = fabric.world().keeps - keeps;
    assert!(asked <= fabric.stored().len() as u64);
    fabric.world().pass(1);
    all() - before
}

fn large_tree() -> Contents {
    let path =
        |it| format!("{}/{it}", if it % 2 == 0 { "flat".into() } else { format!("d/{}", it % 40) });
    let small = (0..12_000).map(|it| (path(it).into(), noise(it, 2000 + it as usize / 3)));
    Contents::from_iter(small.chain([(b"large".into(), noise(0, 40 << 20))]))
}

#[test]
fn the_requests_for_a_version_follow_its_change_whatever_is_kept() {
    for (keep, quota) in [(None, 0), (Some(1), 0), (Some(3), 1 << 30)] {
        let (fabric, mut tree) = (Memory::default(), large_tree());
        let options = Options { keep, settings: Settings { quota: Some(quota), is_public: None } };
        assert!(requests_for(&fabric, &tree, options) > 10_000);
        assert!(requests_for(&fabric, &tree, options) < 50, "the audit asked about every chunk");
        for path in ["flat/7000", "d/7/11007", "large", "new/er"] {
            tree.entry(path.into()).or_default().splice(..0, *b"new");
            let requests = requests_for(&fabric, &tree, options);
            assert!(requests < 80, "{requests} requests for {path}");
        }
        assert!(fabric.read("obs").unwrap() == tree);
        fabric.world().pass(24 * 3600);
        let stored: usize = fabric.world().chunks.values().map(|it| it.0.len()).sum();
        assert_eq!(now(fabric.datasets().resolve("obs", None)).unwrap().used, stored as u64);
        assert!(fabric.read("obs").unwrap() == tree);
    }
}

#[test]
fn many_kept_versions_are_seldom_gone_through() {
    let fabric = Memory::default();
    let publish = |it: u64| {
        requests_for(&fabric, &[(b"n".into(), it.to_string().into())].into(), Options::default())
    };
    let requests: u64 = (0..1000).map(publish).skip(500).sum();
    assert!(requests < 500 * 50, "{requests}");
}

/// Trees change at random, while chunks are lost, pins move on, and publishers leave chunks out.
#[test]
fn no_version_that_is_checked_only_where_it_differs_lacks_a_chunk() {
    for seed in 0..30 {
        let (fabric, rng, mut tree) = (Memory::default(), &mut Rng::new(seed), draw(seed, 60));
        for _ in 0..12 {
            let gone = rng.pick(&Vec::from_iter(tree.keys().map(Vec::as_slice))).to_vec();
            let bytes = tree.remove(&gone).unwrap();
            tree.insert([rng.pick(&[&b"m/"[..], b"m/n/", b"z"]), &gone].concat(), bytes);
            tree.extend(draw(rng.u64(), 2));
            let lose = |fabric: &Memory, chance: u64| {
                let all = Vec::from_iter(fabric.stored());
                all.get((chance % (3 * all.len() as u64 + 1)) as usize)
                    .map(|hash| fabric.world().chunks.remove(hash))
            };
            lose(&fabric, rng.u64());
            let options = Options { keep: rng.pick(&[None, Some(2)]), ..Options::default() };
            let source = files(Cuts::TINY, &tree);
            let commit = now(fabric.datasets().prepare("obs", source, options)).unwrap();
            let is_hit = lose(&fabric, rng.u64()).is_some();
            fabric.world().pass(rng.pick(&[0, 0, 5]));
            match now(fabric.datasets().commit(commit)) {
                Ok(_) => assert!(fabric.read("obs").unwrap() == tree, "seed {seed}"),
                Err(error) => assert!(is_hit, "seed {seed}: {error}"),
            }
        }
    }
}

#[test]
fn a_file_that_looks_like_a_page_vouches_for_nothing_that_it_names() {
    let (fabric, other) = (Memory::default(), Memory::default());
    let small = Contents::from([(b"f".into(), noise(1, 200))]);
    let root = other.publish("obs", &small, None).unwrap().root;
    let mut tree = draw(1, 60);
    tree.insert(b"page".into(), other.world().chunks[&root.hash].0.to_vec());
    fabric.publish("obs", &tree, None).unwrap();
    assert!(fabric.stored().contains(&root.hash));
    tree.insert(b"inner/f".into(), noise(1, 200));
    fabric.publish("obs", &tree, None).unwrap();
    assert_eq!(fabric.read("obs").unwrap(), tree);
}

#[test]
fn a_publication_mends_a_hole_that_no_holder_has_met() {
    let (fabric, mut tree) = (Memory::default(), draw(1, 200));
    tree.insert(b"rots".into(), noise(9, 200));
    fabric.publish("obs", &tree, None).unwrap();
    fabric.world().rotten.insert(selvedge_types::Hash::of(&noise(9, 200)));
    tree.insert(b"new".into(), noise(8, 200));
    fabric.publish("obs", &tree, Some(1)).unwrap();
    assert!(fabric.read("obs").unwrap() == tree);
}
