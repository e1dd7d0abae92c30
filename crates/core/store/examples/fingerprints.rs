//! Compares the stored index with a table of fingerprints in memory, on the same folder and traffic.
//!
//! The folder is one that `large_store` has filled and a peer has opened. Nothing in it is changed.

use clap::Parser;
use selvedge_store::testing::Bench;
use selvedge_store::{Presence, SegmentNotice, Segments, Space, Span, Tuning};
use selvedge_types::disk::{DiskDone, DiskError, DiskOp, DiskReply};
use selvedge_types::{Duration, Hash, Rng};
use std::{cell::Cell, fs, os::unix::fs::FileExt, path::PathBuf, time::Instant};

#[derive(Parser)]
struct Args {
    dir: PathBuf,
    #[arg(long)]
    count: u64,
}

/// It counts its reads, and their bytes.
struct Folder(PathBuf, Cell<(u64, u64)>);

type Listed = (Hash, Option<(u32, u32)>);

impl Folder {
    fn read(&self, file: &str, offset: u64, len: u32) -> Option<Vec<u8>> {
        let mut bytes = vec![0; len as usize];
        let len = fs::File::open(self.0.join(file)).ok()?.read_at(&mut bytes, offset).ok()?;
        bytes.truncate(len);
        self.1.update(|(reads, all)| (reads + 1, all + len as u64));
        Some(bytes)
    }

    fn files(&self) -> impl Iterator<Item = (String, u64)> {
        let all = fs::read_dir(&self.0).expect("it is a folder").flatten();
        all.filter_map(|it| Some((it.file_name().into_string().ok()?, it.metadata().ok()?.len())))
    }

    fn lists(&self) -> impl Iterator<Item = (u32, Vec<Listed>)> {
        self.files().filter_map(|(name, size)| {
            let number = name.strip_prefix("chunks-")?.strip_suffix(".idx")?.parse().ok()?;
            let bytes = self.read(&name, 0, size as u32)?;
            Some((number, postcard::take_from_bytes(bytes.get(40..)?).ok()?.0))
        })
    }

    fn time(&self, what: &str, count: usize, work: impl FnOnce()) {
        let (began, _) = (Instant::now(), self.1.take());
        work();
        let (us, (reads, bytes)) = (began.elapsed().as_micros(), self.1.get());
        let [us, reads, bytes] = [us as u64, reads, bytes].map(|it| it as f64 / count as f64);
        println!("{what}: {us:.2} us, {reads:.4} reads, {bytes:.0} bytes");
    }
}

trait Design {
    fn read(&mut self, folder: &Folder, name: Hash) -> bool;
    /// By its full name.
    fn has(&mut self, folder: &Folder, name: Hash) -> bool;
    fn list(&mut self, folder: &Folder, span: Span) -> usize;
}

/// Open addressing, seven eighths full. A slot has 16 bits of fingerprint, 18 of segment, 26 of offset,
/// 23 of length and 13 for a label.
struct Fingerprints(Vec<[u8; 12]>);

impl Fingerprints {
    fn home(&self, name: &Hash) -> (usize, [u8; 2]) {
        let word = u64::from_be_bytes(name.0.as_chunks().0[1]);
        (
            ((u128::from(word) * self.0.len() as u128) >> 64) as usize,
            [name.0[16].max(1), name.0[17]],
        )
    }

    fn insert(&mut self, name: &Hash, segment: u32, (offset, len): (u32, u32)) {
        let (home, print) = self.home(name);
        let free = (home..self.0.len()).chain(0..).find(|&at| self.0[at][0] == 0);
        let slot = &mut self.0[free.expect("it has room")];
        let place = u128::from(segment) << 49 | u128::from(offset) << 23 | u128::from(len);
        slot[..2].copy_from_slice(&print);
        slot[2..].copy_from_slice(&place.to_le_bytes()[..10]);
    }
}

impl Design for Fingerprints {
    fn read(&mut self, folder: &Folder, name: Hash) -> bool {
        let (home, print) = self.home(&name);
        let slots = self.0[home..].iter().chain(&self.0).take_while(|slot| slot[0] != 0);
        slots.filter(|slot| slot[..2] == print).any(|slot| {
            let mut place = [0; 16];
            place[..10].copy_from_slice(&slot[2..]);
            let bits =
                |from: u32, n: u32| (u128::from_le_bytes(place) >> from) as u32 & ((1 << n) - 1);
            let file = format!("chunks-{:09}.seg", bits(49, 18));
            folder
                .read(&file, bits(23, 26).into(), bits(0, 23))
                .is_some_and(|it| Hash::of(&it) == name)
        })
    }

    fn has(&mut self, folder: &Folder, name: Hash) -> bool {
        self.read(folder, name)
    }

    fn list(&mut self, folder: &Folder, span: Span) -> usize {
        folder.lists().flat_map(|it| it.1).filter(|it| span.contains(&it.0)).count()
    }
}

struct Runs(Bench, Segments<()>);

impl Runs {
    /// Does all that is due within `span`.
    fn run(&mut self, folder: &Folder, span: Duration) {
        let Runs(bench, store) = self;
        bench.now = bench.now + span;
        store.flush(&mut bench.cx());
        while let Some(request) = bench.out.disk.pop() {
            let reply = match request.op {
                DiskOp::List { prefix } => {
                    let files = folder.files().filter(|it| it.0.starts_with(&*prefix));
                    Some(DiskReply::Files(files.map(|it| (it.0.into(), it.1)).collect()))
                }
                DiskOp::Read { file, offset, len } => {
                    folder.read(&file, offset, len).map(|it| DiskReply::Data(it.into()))
                }
                _ => None,
            };
            let result = reply.ok_or(DiskError::Full);
            store.on_disk(&mut bench.cx(), DiskDone { tag: request.tag, result });
        }
    }
}

/// As at 10,000 requests a second.
const GAP: Duration = Duration::from_micros(100);

impl Design for Runs {
    fn read(&mut self, folder: &Folder, name: Hash) -> bool {
        self.1.read(&mut self.0.cx(), name, ());
        self.run(folder, GAP);
        let last = std::iter::from_fn(|| self.1.poll()).last();
        matches!(last, Some(SegmentNotice::Read { bytes: Some(it), .. }) if Hash::of(&it) == name)
    }

    fn has(&mut self, folder: &Folder, name: Hash) -> bool {
        self.1.load(&mut self.0.cx(), &[name], ());
        self.run(folder, GAP);
        self.1.poll();
        self.1.lookup(&name) == Presence::Held
    }

    fn list(&mut self, folder: &Folder, span: Span) -> usize {
        while self.1.pinned(span).is_err() {
            self.run(folder, GAP);
        }
        self.1.pinned(span).map_or(0, |names| names.len())
    }
}

fn main() {
    const ASKED: usize = 100_000;
    let Args { dir, count } = Args::parse();
    let (folder, mut bench) = (Folder(dir, Cell::default()), Bench::new(1));
    let tuning = Tuning { scrub_every: Duration::from_secs(86_400), ..Tuning::default() };
    let mut store = Segments::open(&mut bench.cx(), 49, tuning);
    store.set_space(Space { is_measured: false, ..Space::AMPLE });
    store.keep_segments(bench.now, true);
    let mut runs = Runs(bench, store);
    folder.time("runs, start", 1, || {
        while runs.1.stats().chunks == 0 {
            runs.run(&folder, 10 * GAP);
        }
    });
    let names = runs.1.stats().chunks as usize;
    let mut table = Fingerprints(vec![[0; 12]; names / 7 * 8]);
    folder.time("fingerprints, insert", names, || {
        for (segment, list) in folder.lists() {
            list.iter()
                .for_each(|it| it.1.into_iter().for_each(|at| table.insert(&it.0, segment, at)));
        }
    });
    let sizes = [runs.1.index_memory() as usize, size_of_val(&table.0[..])];
    println!("bytes a name: {:.2?}", sizes.map(|size| size as f64 / names as f64));
    for round in 0..3 {
        let mut rng = Rng::new(round);
        let mut draw = |number: &dyn Fn(&mut Rng) -> u64| {
            Vec::from_iter((0..ASKED).map(|_| Hash::of(&number(&mut rng).to_le_bytes())))
        };
        let zipf =
            draw(&|rng| (count as f64).powf(rng.below(1 << 40) as f64 / 2f64.powi(40)) as u64);
        let (even, absent) = (draw(&|rng| rng.below(count)), draw(&|rng| count + rng.below(count)));
        let others = draw(&|rng| rng.below(count));
        let first = rng.u64() / 2;
        let (span, mut listed) =
            (Span { first, last: first + u64::MAX / count * 2000 }, Vec::new());
        for (own, design) in [("runs", &mut runs as &mut dyn Design), ("fingerprints", &mut table)]
        {
            for (what, names) in [("zipf", &zipf), ("even", &even), ("absent", &absent)] {
                folder.time(&format!("{own}, {what}"), ASKED, || {
                    assert!(names.iter().all(|&it| design.read(&folder, it) == (what != "absent")));
                });
            }
            folder.time(&format!("{own}, has"), ASKED, || {
                assert!(others.iter().all(|&name| design.has(&folder, name)));
            });
            folder.time(&format!("{own}, list"), 1, || listed.push(design.list(&folder, span)));
        }
        println!("listed: {listed:?}");
    }
}
