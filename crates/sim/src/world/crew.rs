//! The threads of a large run.
//!
//! A run spends most of its time waiting for memory, so each site stays with one thread, in whose
//! caches its peers are. Only a thread that has finished its own sites takes another's.

use crossbeam_utils::CachePadded;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};
use std::cmp::Reverse;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

pub struct Crew {
    helpers: ThreadPool,
    /// Each helper's sites, largest first, and last the caller's.
    shares: Vec<Vec<usize>>,
    is_taken: Vec<CachePadded<AtomicBool>>,
}

impl Crew {
    /// Deals out sites of these `sizes`. `threads` counts the caller, and is at least 2.
    pub fn new(threads: usize, sizes: &[usize]) -> Result<Crew, ThreadPoolBuildError> {
        let mut order: Vec<_> = (0..sizes.len()).collect();
        order.sort_by_key(|&site| Reverse(sizes[site]));
        let mut shares = vec![Vec::new(); threads];
        for site in order {
            let load = |share: &&mut Vec<usize>| share.iter().map(|&it| sizes[it]).sum::<usize>();
            shares.iter_mut().rev().min_by_key(load).into_iter().for_each(|share| share.push(site));
        }
        let helpers = ThreadPoolBuilder::new().num_threads(threads - 1).build()?;
        Ok(Crew { helpers, shares, is_taken: sizes.iter().map(|_| Default::default()).collect() })
    }

    /// Gives every site's number to `work` once.
    pub fn each(&self, work: impl Fn(usize) + Sync) {
        self.is_taken.iter().for_each(|is_taken| is_taken.store(false, Relaxed));
        let takes = |site: &&usize| {
            !self.is_taken[**site].load(Relaxed) && !self.is_taken[**site].swap(true, Relaxed)
        };
        let run = |own: usize| {
            let (before, after) = (&self.shares[..own], &self.shares[own + 1..]);
            let others = after.iter().chain(before).flat_map(|share| share.iter().rev());
            self.shares[own].iter().chain(others).filter(takes).for_each(|&site| work(site));
        };
        // Every window waits for the largest site, so the caller starts on it at once, and leaves
        // the waking of the other helpers to the first.
        let helpers = self.shares.len() - 1;
        self.helpers.in_place_scope(|scope| {
            scope.spawn(|_| {
                let turns = (0..helpers).into_par_iter().with_max_len(1);
                turns.for_each(|_| run(rayon::current_thread_index().unwrap_or(0)));
            });
            run(helpers);
        });
    }

    /// Runs `work` where parallel iterators use these threads.
    pub fn install<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        self.helpers.install(work)
    }
}
