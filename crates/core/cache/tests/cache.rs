//! The cache on a disk that crashes, fills up and finishes its work in any order.

use selvedge_cache::{Cache, Lookup, Memory};
use selvedge_store::testing::Bench;
use selvedge_types::{Bytes, Duration, Hash, Rng, Time};

const BODY_BYTES: u64 = 1000;

fn chunk(number: u64) -> (Hash, Bytes) {
    let mut body = vec![0; BODY_BYTES as usize];
    Rng::new(number).fill(&mut body);
    (Hash::of(&body), body.into())
}

struct Home {
    bench: Bench,
    cache: Cache,
    limit: u64,
}

impl Home {
    fn new(seed: u64, chunks: u64) -> Home {
        let mut bench = Bench::new(seed);
        let cache = Cache::open(&mut bench.cx());
        let mut home = Home { bench, cache, limit: chunks * BODY_BYTES };
        home.settle();
        home
    }

    fn reopen(&mut self) {
        self.cache = Cache::open(&mut self.bench.cx());
    }

    /// Returns whether the disk had anything to do, and what it read for a lookup.
    fn step(&mut self) -> Option<Option<Bytes>> {
        self.cache.flush(&mut self.bench.cx(), self.limit);
        let done = self.bench.step()?;
        Some(self.cache.on_disk(&mut self.bench.cx(), done).and_then(|read| read.bytes))
    }

    fn settle(&mut self) -> Option<Bytes> {
        std::iter::from_fn(|| self.step()).flatten().last()
    }

    fn rest(&mut self) {
        for _ in 0..3 {
            self.bench.now = self.bench.now + Duration::from_secs(10);
            self.settle();
        }
    }

    /// Reads a chunk as a home does, and says whether that was a hit.
    fn read(&mut self, number: u64) -> bool {
        let (hash, body) = chunk(number);
        let found = match self.cache.lookup(&mut self.bench.cx(), hash, 0) {
            Lookup::Found(bytes) => Some(bytes),
            Lookup::Reading(_) => self.settle(),
            Lookup::Missing => None,
        };
        let is_hit = found.as_ref() == Some(&body);
        if !is_hit {
            self.cache.remove(&hash);
            self.cache.insert(self.bench.now, hash, body);
        }
        is_hit
    }

    fn hits(&mut self, numbers: impl Iterator<Item = u64>) -> usize {
        numbers.filter(|&number| (self.read(number), self.settle()).0).count()
    }

    fn has_on_disk(&self, part: &[u8]) -> bool {
        self.bench.disk.files().any(|(_, file)| file.windows(part.len()).any(|it| it == part))
    }
}

/// With `--nocapture` it prints the figures.
#[test]
fn a_small_cache_keeps_the_popular_chunks_through_a_scan() {
    const CHUNKS: u64 = 20_000;
    let weights = (1..=CHUNKS).map(|rank| (rank as f64).powf(-0.8));
    let sums = Vec::from_iter(weights.scan(0.0, |sum, weight| {
        *sum += weight;
        Some(*sum)
    }));
    let (total, kept) = (sums[CHUNKS as usize - 1], CHUNKS / 20);
    let best = sums[kept as usize - 1] / total;
    let (mut home, mut rng, mut hits) = (Home::new(1, kept), Rng::new(1), 0);
    let (warm_up, measured) = (60_000, 60_000);
    for turn in 0..warm_up + measured {
        let draw = rng.below(1 << 40) as f64 / (1u64 << 40) as f64 * total;
        let is_hit = home.read(sums.partition_point(|&sum| sum < draw) as u64);
        hits += u64::from(is_hit && turn >= warm_up);
        home.hits([turn % CHUNKS].into_iter());
        assert!(home.bench.disk.bytes() as u64 <= home.limit);
    }
    let rate = hits as f64 / measured as f64;
    let written =
        home.cache.usage().written as f64 / (2 * (warm_up + measured) * BODY_BYTES) as f64;
    println!("{rate:.3} hit, {best:.3} at best; {written:.2} bytes written for each read");
    assert!(rate >= 0.9 * best);
}

#[test]
fn new_favourites_displace_old_ones() {
    let mut home = Home::new(1, 200);
    home.hits((0..150).cycle().take(15_000));
    home.hits((1000..1150).cycle().take(30_000));
    assert!(home.hits(1000..1150) > 135);
}

#[test]
fn it_outlives_its_process_and_shrinks_to_its_limit() {
    let mut home = Home::new(1, 200);
    assert_eq!(home.hits(0..100), 0);
    home.rest();
    home.bench.kill();
    home.reopen();
    home.settle();
    assert_eq!(home.hits(0..100), 100);
    for limit in [20 * BODY_BYTES, 0] {
        home.limit = limit;
        home.rest();
        assert!(home.bench.disk.bytes() as u64 <= limit);
    }
}

#[test]
fn it_recovers_from_a_full_disk() {
    let mut home = Home::new(1, 200);
    home.bench.disk.full = true;
    home.hits(0..1000);
    home.bench.disk.full = false;
    home.rest();
    home.hits(2000..2050);
    home.rest();
    assert_eq!(home.hits(2000..2050), 50);
}

#[test]
fn an_erased_chunk_leaves_the_disk_whenever_it_is_erased() {
    for seed in 0..60 {
        let (mut home, mut rng) = (Home::new(seed, 160), Rng::new(seed));
        let mut last = 0;
        for _ in 0..rng.below(600) {
            last = rng.below(250).min(rng.below(250));
            home.read(last);
            (0..rng.below(5)).for_each(|_| drop(home.step()));
        }
        if seed % 3 > 0 {
            if seed % 3 == 1 {
                home.bench.kill()
            } else {
                home.bench.crash()
            }
            home.reopen();
        }
        let erased = [0, 7, last].map(chunk);
        home.cache.erase(erased.iter().map(|it| it.0).collect());
        home.rest();
        for (hash, body) in erased {
            assert!(!home.cache.has(&hash) && !home.has_on_disk(&body[..32]), "seed {seed}");
        }
    }
}

#[test]
fn erasing_a_chunk_keeps_its_neighbours() {
    let mut home = Home::new(1, 2000);
    home.hits(0..100);
    home.rest();
    home.cache.erase([chunk(0).0].into());
    home.rest();
    assert_eq!(home.hits(0..100), 99);
}

/// A file that is cut short while it is written leaves bytes where the index has another chunk.
#[test]
fn erased_bytes_are_not_copied_under_a_neighbours_name() {
    let (mut home, (hash, body)) = (Home::new(1, 2000), chunk(0));
    home.hits(0..10);
    home.cache.insert(home.bench.now, chunk(10).0, body.clone());
    home.rest();
    home.cache.erase([hash].into());
    home.rest();
    assert!(!home.has_on_disk(&body[..32]));
}

/// With a pass over the cache for each takedown, this would run for minutes.
#[test]
fn a_start_with_very_many_takedowns_takes_one_pass_over_the_cache() {
    let mut home = Home::new(1, 100_000);
    home.hits(0..20_000);
    home.rest();
    home.bench.kill();
    home.reopen();
    let others = (0..500_000_u64).map(|number| Hash::of(&number.to_le_bytes()));
    home.cache.erase(others.chain([chunk(7).0]).collect());
    // A wait for a processor is no work of the cache's.
    let computed = || rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    let began = computed();
    home.rest();
    let taken = computed() - began;
    assert!(taken.tv_sec < 5, "it took {taken:?}");
    assert!(!home.has_on_disk(&chunk(7).1[..32]) && home.read(8));
}

/// Reads a chunk of `size` through `memory`, and says whether it was there.
fn hits(memory: &mut Memory<u64>, number: u64, size: u32) -> bool {
    let hash = Hash::of(&number.to_le_bytes());
    let found = memory.get(Time(0), &hash).copied();
    match found {
        Some(found) => assert_eq!(found, number),
        None => memory.offer(hash, size, Time::NEVER, || number),
    }
    found.is_some()
}

#[test]
fn memory_keeps_its_budget_and_its_hot_chunks_through_a_scan() {
    let (mut memory, mut rng, mut hot_hits) = (Memory::new(4 << 20), Rng::new(1), 0);
    for cold in 1000..21_000 {
        hot_hits += u32::from(hits(&mut memory, rng.below(100), 16 << 10));
        assert!(!hits(&mut memory, cold, rng.pick(&[1, 4 << 10, 64 << 10, 1 << 20])));
        assert!(memory.used() <= 4 << 20);
    }
    assert!(hot_hits > 19_500, "{hot_hits}");
}

#[test]
fn a_download_takes_no_memory() {
    let mut memory = Memory::new(64 << 20);
    assert!((0..200).all(|part| !hits(&mut memory, part, 1 << 20)));
    assert_eq!(memory.used(), 0);
}
