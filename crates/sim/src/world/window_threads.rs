//! The threads of a large run.
//!
//! A run spends most of its time waiting for memory, so each site stays with one thread, in whose
//! caches its peers are. Only a thread that has finished its own sites takes another's. A window
//! takes about a millisecond, which is too short to wake threads for, so they stay awake.

use crossbeam_utils::CachePadded;
use std::cmp::Reverse;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, RwLock, TryLockError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

/// How long a thread with nothing to do stays awake.
const WAKEFULNESS: Duration = Duration::from_millis(2);

/// The round that tells the helpers to end.
const DISMISSED: u64 = u64::MAX;

/// Something that is done site by site.
pub trait Work: Send + Sync + 'static {
    fn run(&self, site: usize);
}

struct Bench<W> {
    /// Helpers hold it for reading while they work, so whoever can write knows that they are done.
    work: CachePadded<RwLock<Option<W>>>,
    round: CachePadded<AtomicU64>,
    /// Each thread's sites, largest first. The first thread is the caller's.
    shares: Vec<Vec<usize>>,
    is_taken: Vec<CachePadded<AtomicBool>>,
}

pub struct WindowThreads<W> {
    bench: Arc<Bench<W>>,
    helpers: Vec<JoinHandle<()>>,
}

/// Waits without sleeping, and returns `None` if that has gone on for too long.
fn watch_for<T>(mut look: impl FnMut() -> Option<T>) -> Option<T> {
    let began = Instant::now();
    while began.elapsed() < WAKEFULNESS {
        for _ in 0..200 {
            if let Some(found) = look() {
                return Some(found);
            }
            std::hint::spin_loop();
        }
        thread::yield_now();
    }
    None
}

impl<W: Work> Bench<W> {
    fn take_part(&self, own: usize) {
        let work = self.work.read().expect("an exchange can't panic");
        let Some(work) = &*work else { return };
        let takes = |site: &&usize| {
            let is_taken = &self.is_taken[**site];
            !is_taken.load(Ordering::Relaxed) && !is_taken.swap(true, Ordering::Relaxed)
        };
        let (before, after) = (&self.shares[..own], &self.shares[own + 1..]);
        let others = after.iter().chain(before).flat_map(|share| share.iter().rev());
        self.shares[own].iter().chain(others).filter(takes).for_each(|&site| work.run(site));
    }

    fn help(&self, own: usize) {
        let mut last = 0;
        loop {
            match watch_for(|| Some(self.round.load(Ordering::Acquire)).filter(|&it| it != last)) {
                None => thread::park(),
                Some(DISMISSED) => return,
                Some(round) => {
                    last = round;
                    self.take_part(own);
                }
            }
        }
    }
}

impl<W: Work> WindowThreads<W> {
    /// Deals out sites of these `sizes`. `threads` counts the caller.
    pub fn new(threads: usize, sizes: &[usize]) -> std::io::Result<WindowThreads<W>> {
        let mut order: Vec<_> = (0..sizes.len()).collect();
        order.sort_by_key(|&site| Reverse(sizes[site]));
        let mut shares = vec![Vec::new(); threads];
        for site in order {
            let load = |share: &&mut Vec<usize>| share.iter().map(|&it| sizes[it]).sum::<usize>();
            shares.iter_mut().min_by_key(load).into_iter().for_each(|share| share.push(site));
        }
        let is_taken = sizes.iter().map(|_| Default::default()).collect();
        let (work, round) = Default::default();
        let mut window_threads = WindowThreads {
            bench: Arc::new(Bench { work, round, shares, is_taken }),
            helpers: Vec::new(),
        };
        for own in 1..threads {
            let bench = window_threads.bench.clone();
            let helper = thread::Builder::new().stack_size(super::STACK_BYTES);
            window_threads.helpers.push(helper.spawn(move || bench.help(own))?);
        }
        Ok(window_threads)
    }

    /// Does `work` once for every site, and gives it back. It never waits for a helper that has
    /// not begun, since on a busy machine that one may have no core.
    pub fn finish(&self, work: W) -> W {
        self.exchange(Some(work));
        self.announce(self.bench.round.load(Ordering::Relaxed) + 1);
        self.bench.take_part(0);
        self.exchange(None).expect("only the caller takes the work")
    }

    fn exchange(&self, new: Option<W>) -> Option<W> {
        let Bench { work, is_taken, .. } = &*self.bench;
        let free = watch_for(|| match work.try_write() {
            Err(TryLockError::WouldBlock) => None,
            free => free.ok(),
        });
        let mut work = free.unwrap_or_else(|| work.write().expect("an exchange can't panic"));
        is_taken.iter().for_each(|is_taken| is_taken.store(false, Ordering::Relaxed));
        std::mem::replace(&mut work, new)
    }
}

impl<W> WindowThreads<W> {
    fn announce(&self, round: u64) {
        self.bench.round.store(round, Ordering::Release);
        self.helpers.iter().for_each(|helper| helper.thread().unpark());
    }
}

impl<W> Drop for WindowThreads<W> {
    fn drop(&mut self) {
        self.announce(DISMISSED);
        // A helper's panic has already ended the run, through the lock of the site that it had.
        self.helpers.drain(..).for_each(|helper| drop(helper.join()));
    }
}
