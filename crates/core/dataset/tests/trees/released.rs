//! What the first release with datasets stored: trees, and a catalog in the middle of a walk.

use crate::memory::{Contents, Memory, files, noise, now};
use selvedge_dataset::{Cuts, Files, Kind, Modified, Options, Settings};
use selvedge_types::{Bytes, Hash, PinId, RoleId};
use std::collections::{BTreeMap, BTreeSet};

/// The chunks with their pins, the live pins, and each catalog's state.
type Sample =
    (BTreeMap<Hash, (Bytes, BTreeSet<PinId>)>, BTreeSet<PinId>, Vec<(RoleId, Vec<(Bytes, Bytes)>)>);

const TIME: Modified = Modified { seconds: -5, nanos: 7 };

fn contents(version: u64) -> Contents {
    let small = (0..30).map(|it| (format!("many/{it}").into(), noise(it, 2 * it as usize)));
    small
        .chain([(b"large\xff".into(), noise(0, 9000)), (b"news".into(), noise(version, 400))])
        .collect()
}

fn tree(version: u64) -> Files {
    let mut tree = files(Cuts::TINY, &contents(version));
    tree.modified = TIME;
    tree.link("link", "../far").and(tree.folder("empty")).unwrap();
    tree
}

#[test]
fn the_sample_opens_whole_and_goes_on() {
    let (chunks, pins, roles): Sample =
        postcard::from_bytes(include_bytes!("../fixtures/format-1/sample")).unwrap();
    let fabric = Memory::default();
    let (mut world, datasets) = (fabric.world(), fabric.datasets());
    (world.chunks, world.pins, world.serial, world.now_ms) = (chunks, pins, 1_000_000, 10_000);
    for (role, state) in roles {
        world
            .roles
            .insert(role, state.into_iter().map(|(key, value)| (key[..].into(), value)).collect());
    }
    assert_eq!(world.pins.len(), 2);
    world.pass(3600);
    assert_eq!(world.pins.len(), 1);
    drop(world);

    assert!(fabric.read("obs@1").is_err());
    assert_eq!(["obs@2", "obs"].map(|it| fabric.read(it).unwrap()), [2, 3].map(contents));
    let open = |address: &str| now(datasets.open(&address.parse().unwrap())).unwrap().1;
    assert_eq!(
        (open("obs/link").kind, open("obs/empty").modified),
        (Kind::Link("../far".into()), TIME)
    );
    let Kind::File(news) = open("obs/news").kind else { panic!() };
    assert_eq!(format!("{:.16}", news.ban()), "bd5a77a0ba77ccb6");
    let dataset = now(datasets.resolve("obs", None)).unwrap();
    assert_eq!((dataset.is_public, dataset.quota, dataset.versions), (true, 1 << 20, 2));
    let stored = fabric.world().chunks.values().map(|(bytes, _)| bytes.len() as u64).sum::<u64>();
    assert_eq!(dataset.used, stored);
    let options = Options { keep: Some(1), settings: Settings::default() };
    let same = now(datasets.publish("obs", tree(3), options)).unwrap();
    assert_eq!((same.number, same.root), (3, dataset.version.root));
    assert_eq!(now(datasets.publish("obs", tree(4), options)).unwrap().number, 4);
}

/// Other cuts would lose nothing, but a new version would share nothing with those that are stored.
#[test]
fn files_and_folders_are_cut_where_they_were() {
    let small = (0..2000).map(|it| (format!("{it}").into(), noise(it, 3 * it as usize)));
    let contents = small.chain([(b"large".into(), noise(0, 8 << 20))]).collect();
    let root = files(Cuts::STANDARD, &contents).write_to(&mut crate::memory::Nowhere);
    assert_eq!(format!("{:.16}", root.unwrap().hash), "07280876a2e0a0bb");
}
