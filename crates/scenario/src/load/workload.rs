//! What all the sites of one run share, and none changes.

use super::bodies::{Bodies, Chunk, Mint};
use crate::{Part, Scenario, Topology, role_id, stream};
use selvedge_types::{Bytes, Duration, Hash, Rng, RoleId};
use std::{collections::BTreeMap, sync::Arc};

/// Preloading less than this is hashed faster than threads start.
const BYTES_PER_THREAD: f64 = 64e6;

/// Where the holders start with the chunks, about so many are preloaded and read back all the same.
const SAMPLE: usize = 2048;

/// Draws an index in proportion to its weight.
pub struct Weighted(Vec<u64>);

impl Weighted {
    fn new(weights: impl Iterator<Item = f64> + Clone) -> Weighted {
        let scale = (1u64 << 62) as f64 / weights.clone().sum::<f64>();
        let sums = weights.scan(0, |sum, weight| {
            *sum += (weight * scale) as u64;
            Some(*sum)
        });
        Weighted(sums.collect())
    }

    /// `libm` gives the same bits on every machine, which the platform's own `pow` need not.
    pub fn zipf(keys: u32, skew: f64) -> Weighted {
        Weighted::new((1..=keys).map(|rank| libm::pow(rank.into(), -skew)))
    }

    /// An index, as likely as its weight.
    pub fn draw(&self, rng: &mut Rng) -> usize {
        let point = rng.below(self.0.last().copied().unwrap_or(0));
        self.0.partition_point(|&sum| sum <= point)
    }
}

/// Keys in order of popularity, from `hottest` on.
pub(super) struct Popularity {
    ranks: Arc<Weighted>,
    hottest: usize,
}

impl Popularity {
    pub fn draw(&self, rng: &mut Rng) -> usize {
        (self.hottest + self.ranks.draw(rng)) % self.ranks.0.len()
    }
}

/// The load between two phase changes.
pub(super) struct Stretch {
    pub from: Duration,
    pub to: Duration,
    pub rate: f64,
    pub mix: Weighted,
    pub chunks: Popularity,
    pub roles: Popularity,
    pub recent_ppm: u64,
    sizes: Vec<u32>,
    size_weights: Weighted,
}

impl Stretch {
    pub fn draw_size(&self, rng: &mut Rng) -> u32 {
        self.sizes[self.size_weights.draw(rng)]
    }
}

/// A scenario with its seed: the keys, their popularity and the preloaded chunks.
pub struct Workload {
    scenario: Scenario,
    seed: u64,
    topology: Topology,
    bodies: Bodies,
    pub(super) salt: u64,
    pub(super) mint: Mint,
    pub(super) stretches: Vec<Stretch>,
    /// Each preloaded chunk's hash and size. Its number is its index.
    pub(super) catalogue: Vec<(Hash, u32)>,
    pub(crate) roles: Vec<RoleId>,
}

impl Workload {
    /// Prepares a valid scenario. Runs on one fabric must differ in `seed` or in `run`, so that
    /// each can tell its own chunks and values from the others'.
    pub fn new(scenario: &Scenario, seed: u64, bodies: Bodies, run: u64) -> Arc<Workload> {
        let salt = stream(seed, "salt", run).u64();
        let stretches = stretches(scenario, seed);
        let sizes = stretches.iter().flat_map(|stretch| &stretch.sizes);
        let mint = Mint::new(bodies, salt, sizes.max().map_or(0, |&size| size as usize));

        let load = &scenario.loads()[0].1;
        let rng = &mut stream(seed, "preload", 0);
        let sizes = (0..load.preload_chunks).map(|_| stretches[0].draw_size(rng));
        let mut catalogue: Vec<_> = sizes.map(|size| (Hash::default(), size)).collect();
        let hash = |first: usize, entries: &mut [(Hash, u32)]| {
            for (number, (hash, size)) in (first as u64..).zip(entries) {
                *hash = Hash::of(&mint.body(Chunk { number, size: *size }));
            }
        };
        let share =
            ((BYTES_PER_THREAD / load.mean_chunk_bytes()) as usize).max(catalogue.len() / 32);
        if bodies != Bodies::Real || share >= catalogue.len() {
            hash(0, &mut catalogue);
        } else {
            std::thread::scope(|threads| {
                for (index, entries) in catalogue.chunks_mut(share).enumerate() {
                    threads.spawn(move || hash(index * share, entries));
                }
            });
        }
        Arc::new(Workload {
            scenario: scenario.clone(),
            seed,
            topology: Topology::new(scenario, seed),
            bodies,
            salt,
            mint,
            stretches,
            catalogue,
            roles: (0..scenario.fabric.roles).map(role_id).collect(),
        })
    }

    /// The scenario.
    pub fn scenario(&self) -> &Scenario {
        &self.scenario
    }

    /// The seed.
    pub fn seed(&self) -> u64 {
        self.seed
    }

    /// The sites.
    pub fn topology(&self) -> &Topology {
        &self.topology
    }

    /// What chunks are made of.
    pub fn bodies(&self) -> Bodies {
        self.bodies
    }

    /// The most popular role, `elapsed` after the load began.
    pub fn hottest_role(&self, elapsed: Duration) -> RoleId {
        role_id(self.hottest_number(elapsed))
    }

    pub(crate) fn hottest_number(&self, elapsed: Duration) -> u32 {
        let stretch = self.stretches.partition_point(|stretch| stretch.from <= elapsed) - 1;
        self.stretches[stretch].roles.hottest as u32
    }

    /// The hashes of the chunks that one client preloads.
    pub fn preload_of(&self, site: usize, part: Part) -> impl Iterator<Item = Hash> {
        self.preloaded_by(site, part).map(|(hash, _)| hash)
    }

    pub(super) fn preloaded_by(
        &self,
        site: usize,
        part: Part,
    ) -> impl Iterator<Item = (Hash, Chunk)> {
        let stride = self.stride();
        let indexes = part.deal(site, self.topology.sites(), self.catalogue.len().div_ceil(stride));
        indexes.map(move |index| self.preloaded(index * stride))
    }

    /// The clients preload one chunk in so many.
    fn stride(&self) -> usize {
        if self.bodies == Bodies::Held { self.catalogue.len().div_ceil(SAMPLE).max(1) } else { 1 }
    }

    /// The numbers of the chunks that no client preloads, since their holders start with them.
    pub fn held(&self) -> impl Iterator<Item = u32> {
        let stride = self.stride() as u32;
        (0..self.catalogue.len() as u32).filter(move |number| !number.is_multiple_of(stride))
    }

    /// The hash and size of such a chunk.
    pub fn held_chunk(&self, number: u32) -> (Hash, u32) {
        self.catalogue[number as usize]
    }

    /// Its body.
    pub fn held_body(&self, number: u32) -> Bytes {
        self.mint.body(self.preloaded(number as usize).1)
    }

    pub(super) fn preloaded(&self, index: usize) -> (Hash, Chunk) {
        let (hash, size) = self.catalogue[index];
        (hash, Chunk { number: index as u64, size })
    }
}

fn stretches(scenario: &Scenario, seed: u64) -> Vec<Stretch> {
    let rng = &mut stream(seed, "popularity", 0);
    let mut tables = BTreeMap::new();
    let mut stretches: Vec<Stretch> = Vec::new();
    for (from, load, reshuffle) in scenario.loads() {
        let mut popularity = |keys: u32, skew: f64, before: Option<usize>| {
            let ranks = tables.entry((keys, skew.to_bits()));
            let ranks = Arc::clone(ranks.or_insert_with(|| Arc::new(Weighted::zipf(keys, skew))));
            // A shift of a quarter to three quarters leaves none of the popular keys popular.
            let shift = u64::from(keys.div_ceil(4)) + rng.below(u64::from(keys / 2));
            let hottest = before.unwrap_or(0) + if reshuffle { shift as usize } else { 0 };
            Popularity { ranks, hottest: hottest % keys.max(1) as usize }
        };
        let before = stretches.last_mut().map(|last| {
            last.to = from;
            (last.chunks.hottest, last.roles.hottest)
        });
        stretches.push(Stretch {
            from,
            to: scenario.duration,
            rate: load.rate,
            mix: Weighted::new(load.mix.weights().into_iter()),
            chunks: popularity(load.preload_chunks, load.chunk_skew, before.map(|pair| pair.0)),
            roles: popularity(scenario.fabric.roles, load.role_skew, before.map(|pair| pair.1)),
            recent_ppm: (load.read_recent * 1e6) as u64,
            sizes: load.chunk_sizes.keys().map(|size| size.0).collect(),
            size_weights: Weighted::new(load.chunk_sizes.values().copied()),
        });
    }
    stretches
}
