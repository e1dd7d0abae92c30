//! What a version stores and reads follows its change, and not the dataset.

use crate::memory::{Contents, Memory, Nowhere, draw, files, noise, now};
use selvedge_dataset::{
    Content, Cuts, Entry, File, FileBuilder, Kind, Modified, Options, TreeBuilder,
};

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
    assert!(requests < 12 && bytes < 500_000, "{requests} requests, {bytes} bytes");
    let rename =
        |path: Vec<u8>| String::from_utf8(path).unwrap().replace("raw/", "old/2026/").into();
    let tree = tree.into_iter().map(|(path, bytes)| (rename(path), bytes)).collect();
    let (requests, bytes) = cost(&tree);
    assert!(requests < 10 && bytes < 1000, "{requests} requests, {bytes} bytes");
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

#[test]
#[should_panic(expected = "it asked about every chunk")]
fn known_issue_an_unchanged_tree_costs_a_request_for_each_chunk() {
    let (fabric, tree) = (Memory::default(), draw(1, 60));
    (0..2).for_each(|_| _ = fabric.publish("obs", &tree, None).unwrap());
    let chunks = fabric.stored().len() as u64;
    assert!(fabric.world().keeps < chunks, "it asked about every chunk");
}
