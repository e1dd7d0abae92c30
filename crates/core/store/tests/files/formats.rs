//! Files of each released format still open, and no file, however mangled, causes a panic.

use crate::common::Rig;
use selvedge_store::testing::Bench;
use selvedge_store::{Journal, JournalNotice, Presence, Tuning};
use selvedge_types::disk::Area;
use selvedge_types::{Bytes, Duration, Rng};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-1");

fn fixture() -> Vec<(String, Vec<u8>)> {
    let read = |entry: std::io::Result<std::fs::DirEntry>| {
        let entry = entry.unwrap();
        (entry.file_name().into_string().unwrap(), std::fs::read(entry.path()).unwrap())
    };
    let mut files: Vec<_> = std::fs::read_dir(FOLDER).unwrap().map(read).collect();
    files.sort();
    files
}

fn run(bench: &mut Bench, journal: &mut Journal) -> Vec<JournalNotice> {
    journal.flush(&mut bench.cx());
    while let Some(done) = bench.step() {
        journal.on_disk(&mut bench.cx(), done);
        journal.flush(&mut bench.cx());
    }
    std::iter::from_fn(|| journal.poll()).collect()
}

fn journal(bench: &mut Bench) -> Journal {
    Journal::open(&mut bench.cx(), Area::Roles, "sample", Tuning::default())
}

#[test]
fn format_1_opens() {
    let mut rig = Rig::new(1, Tuning::default());
    for (name, bytes) in fixture() {
        rig.bench.disk.insert(&name, &[bytes.into()]);
    }
    let mut journal = journal(&mut rig.bench);
    let record = |text: &'static str| JournalNotice::Record(text.into());
    let opened = JournalNotice::Opened { empty: false, damaged: false };
    assert_eq!(run(&mut rig.bench, &mut journal), [record("one"), record("two"), opened]);
    assert!(!rig.reopen() && !rig.store.was_torn());
    assert!((0..5).all(|number| rig.reads_back(number)));
    assert_eq!(rig.lookup(9), Presence::Wanted);
}

/// Mangles a file. Checksums would stop most of that at the door, so they are often made to fit.
fn mangle(rng: &mut Rng, name: &str, bytes: &mut Vec<u8>) {
    let headers: Vec<_> = (0..bytes.len()).filter(|&at| bytes[at..].starts_with(b"Sv")).collect();
    if headers.is_empty() {
        return;
    }
    let at = rng.pick(&headers);
    for _ in 0..=rng.below(3) {
        let start = at + 4 + rng.below(120) as usize;
        let (len, value) = (rng.pick(&[1, 4, 8]), rng.u64() as u8);
        let value = rng.pick(&[0, 1, 127, 255, value]);
        bytes.iter_mut().skip(start).take(len).for_each(|byte| *byte = value);
    }
    if !rng.one_in(4) && bytes.len() >= at + 40 {
        let len = u32::from_le_bytes(*bytes[at + 4..].first_chunk().unwrap()) as usize;
        let sum = bytes[at + 40..].get(..len).map_or(0, xxh3_64);
        bytes[at + 24..at + 32].copy_from_slice(&sum.to_le_bytes());
        let file: u64 = name.split(['-', '.']).nth(1).unwrap().parse().unwrap();
        let check = xxh3_64_with_seed(&bytes[at..at + 32], file << 32 ^ at as u64);
        bytes[at + 32..at + 40].copy_from_slice(&check.to_le_bytes());
    }
    if rng.one_in(4) {
        bytes.truncate(rng.below(bytes.len() as u64) as usize);
    }
}

#[test]
fn mangled_files_never_panic_and_the_store_works_afterwards() {
    let files = fixture();
    for seed in 0..5000 {
        let scan_bytes = Rng::new(seed).pick(&[64, 4096]);
        let mut rig = Rig::new(seed, Tuning { scan_bytes, ..Tuning::default() });
        for (name, mut bytes) in files.clone() {
            if rig.bench.rng.one_in(2) {
                mangle(&mut rig.bench.rng, &name, &mut bytes);
            }
            if !rig.bench.rng.one_in(10) {
                rig.bench.disk.insert(&name, &[bytes.into()]);
            }
        }
        let mut first = journal(&mut rig.bench);
        first.append(Bytes::from("new"));
        run(&mut rig.bench, &mut first);
        let mut second = journal(&mut rig.bench);
        let replayed = run(&mut rig.bench, &mut second);
        assert!(replayed.contains(&JournalNotice::Record("new".into())), "seed {seed}");
        rig.reopen();
        rig.wait(Duration::from_secs(90));
        assert!((0..6).all(|number| rig.keep(number) && rig.reads_back(number)), "seed {seed}");
    }
}
