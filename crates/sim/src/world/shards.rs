//! A large site in three shards, which can run on three threads.
//!
//! Shards are only [`LOCAL_LATENCY`] apart, far less than a window. So each publishes the time that
//! it has reached, and runs no further than that latency past the slowest of the others. Mail
//! between shards carries its own place in the order, so it does not matter when it is collected.

use super::clock::{NEVER, Nanos};
use super::conditions::LOCAL_LATENCY;
use super::mailer::Note;
use super::site::Site;
use super::window::{Lent, Window};
use crossbeam_utils::CachePadded;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, PoisonError, TryLockError};

/// How often a thread looks at its own shard before it runs the one that holds it up. This is some
/// tens of microseconds, after which the other shard's thread is likely not to have a core.
const TIMEOUT: u32 = 300;

struct Shard {
    site: usize,
    /// It will do nothing earlier than this.
    reached: CachePadded<AtomicU64>,
    mail: CachePadded<Mutex<Vec<Note>>>,
}

pub struct Shards([Shard; 3]);

impl Shards {
    pub fn new(sites: [usize; 3]) -> Shards {
        Shards(sites.map(|site| Shard {
            site,
            reached: Default::default(),
            mail: Default::default(),
        }))
    }

    pub fn sites(&self) -> [usize; 3] {
        self.0.each_ref().map(|shard| shard.site)
    }

    pub fn begin(&self, start: Nanos) {
        self.0.iter().for_each(|shard| shard.reached.store(start, Ordering::Relaxed));
    }

    /// Returns when the shard at `site` has finished the window. One thread is enough for that.
    pub fn run(&self, site: usize, sites: &[Lent], window: &Window) {
        let Some(own) = self.0.iter().find(|shard| shard.site == site) else { return };
        let (mut waited, mut is_alone) = (0, !window.has_threads);
        while own.reached() != NEVER {
            let slowest = self.slowest_besides(own);
            let helps = slowest.reached().saturating_add(LOCAL_LATENCY) <= own.reached();
            if helps && !is_alone && waited < TIMEOUT {
                waited += 1;
                std::hint::spin_loop();
                continue;
            }
            let shard = if helps { slowest } else { own };
            match sites[shard.site].try_lock() {
                Ok(mut site) => {
                    self.advance(shard, &mut site, window);
                    (waited, is_alone) = (0, is_alone || helps);
                }
                Err(TryLockError::WouldBlock) => {
                    (waited, is_alone) = (0, false);
                    std::thread::yield_now();
                }
                // The thread that panicked ends the run.
                Err(TryLockError::Poisoned(_)) => return,
            }
        }
    }

    fn slowest_besides(&self, shard: &Shard) -> &Shard {
        let others = self.0.iter().filter(|other| other.site != shard.site);
        others.min_by_key(|other| other.reached()).expect("a site has several shards")
    }

    /// Runs `shard` until it has to wait for another.
    fn advance(&self, shard: &Shard, site: &mut Site, window: &Window) {
        if shard.reached() == NEVER {
            return;
        }
        site.open(window);
        loop {
            let others = self.0.iter().filter(|other| other.site != shard.site);
            let slowest = others.map(Shard::reached).fold(NEVER, Nanos::min);
            let horizon = slowest.saturating_add(LOCAL_LATENCY).min(window.end);
            for Note { at, serial, packet, .. } in shard.mail().drain(..) {
                site.local.mailer.queue.insert(at, serial, packet);
            }
            let has_stepped = site.step(window.shared, horizon);
            for note in site.local.mailer.notes.drain(..) {
                if let Some(to) = self.0.iter().find(|to| to.site == note.site as usize) {
                    to.mail().push(note);
                }
            }
            if !has_stepped && horizon == window.end {
                site.close();
                return shard.reached.store(NEVER, Ordering::Release);
            }
            shard.reached.store(site.local.mailer.queue.next().min(horizon), Ordering::Release);
            if !has_stepped {
                return;
            }
        }
    }
}

impl Shard {
    fn reached(&self) -> Nanos {
        self.reached.load(Ordering::Acquire)
    }

    fn mail(&self) -> std::sync::MutexGuard<'_, Vec<Note>> {
        self.mail.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
