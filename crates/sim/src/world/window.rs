//! A stretch of time in which no site can affect another.

use super::mailer::Packet;
use super::window_threads::Work;
use super::{Nanos, Shards, Shared, Site};
use crossbeam_utils::CachePadded;
use std::sync::Mutex;

/// What every site reads while it runs.
pub struct Window<'a> {
    pub shared: &'a Shared,
    /// What each site has sent since the window before began.
    pub bags: &'a [Vec<Packet>],
    pub start: Nanos,
    pub end: Nanos,
    pub has_threads: bool,
}

/// A site that any thread may take.
pub type Lent = CachePadded<Mutex<Box<Site>>>;

/// The world, lent to the threads for one window.
pub struct Loan {
    pub sites: Vec<Lent>,
    pub shards: Vec<Shards>,
    pub shared: Shared,
    pub bags: Vec<Vec<Packet>>,
    pub span: (Nanos, Nanos),
    pub has_threads: bool,
}

impl Work for Loan {
    fn run(&self, site: usize) {
        let &Loan { ref sites, ref shared, ref bags, span: (start, end), has_threads, .. } = self;
        let window = Window { shared, bags, start, end, has_threads };
        match self.shards.iter().find(|shards| shards.sites().contains(&site)) {
            Some(shards) => shards.run(site, sites, &window),
            None => sites[site].lock().into_iter().for_each(|mut site| site.run(&window)),
        }
    }
}
