//! The threads of a large run.
//!
//! A run spends most of its time waiting for memory, so each site stays with one thread, in whose
//! caches its peers are. Only a thread that has finished its own sites takes another's.

use super::Site;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};
use std::cmp::Reverse;
use std::sync::Mutex;

pub struct Crew {
    helpers: ThreadPool,
    /// Each helper's sites, and last the caller's, which begin with the largest.
    shares: Vec<Vec<usize>>,
}

impl Crew {
    /// `threads` counts the caller, and is at least 2.
    pub fn new(threads: usize, sites: &[Site]) -> Result<Crew, ThreadPoolBuildError> {
        let size = |site: &usize| sites[*site].nodes.len();
        let mut order: Vec<_> = (0..sites.len()).collect();
        order.sort_by_key(|site| Reverse(size(site)));
        let mut shares = vec![Vec::new(); threads];
        for site in order {
            let load = |share: &&mut Vec<usize>| share.iter().map(size).sum::<usize>();
            shares.iter_mut().rev().min_by_key(load).into_iter().for_each(|share| share.push(site));
        }
        Ok(Crew { helpers: ThreadPoolBuilder::new().num_threads(threads - 1).build()?, shares })
    }

    /// Gives every site to `work` once.
    pub fn each(&self, sites: &mut [Site], work: impl Fn(&mut Site) + Sync) {
        let unclaimed: Vec<_> = sites.iter_mut().map(|site| Mutex::new(Some(site))).collect();
        let run = |own: usize| {
            let (before, after) = (&self.shares[..own], &self.shares[own + 1..]);
            let others = after.iter().chain(before).flat_map(|share| share.iter().rev());
            for &site in self.shares[own].iter().chain(others) {
                let claimed = unclaimed[site].try_lock().ok().and_then(|mut site| site.take());
                claimed.into_iter().for_each(&work);
            }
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
}
