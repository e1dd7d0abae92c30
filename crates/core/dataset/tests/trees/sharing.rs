//! What a version stores and reads follows its change, and not the dataset.

use crate::memory::{Contents, Memory, files, noise, now};
use selvedge_dataset::{Cuts, Options};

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
        let world = fabric.world();
        assert!(world.keeps <= world.chunks.len() as u64);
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
    assert!(requests < 8 && bytes < 1000, "{requests} requests, {bytes} bytes");
    assert!(fabric.read("obs").unwrap() == tree);
}
