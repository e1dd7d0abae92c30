//! A large site in three wings, which can run on three threads.
//!
//! Wings are only [`LOCAL_LATENCY`] apart, far less than a window. So each publishes the time that
//! it has reached, and runs no further than that latency past the slowest of the others. Mail
//! between wings carries its own place in the order, so it does not matter when it is collected.

use super::clock::{NEVER, Nanos};
use super::conditions::LOCAL_LATENCY;
use super::post::Note;
use super::site::Site;
use super::window::{Lent, Window};
use crossbeam_utils::CachePadded;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, PoisonError, TryLockError};

/// How often a thread looks at its own wing before it runs the one that holds it up. This is some
/// tens of microseconds, after which the other wing's thread is likely not to have a core.
const PATIENCE: u32 = 300;

struct Wing {
    site: usize,
    /// It will do nothing earlier than this.
    reached: CachePadded<AtomicU64>,
    mail: CachePadded<Mutex<Vec<Note>>>,
}

pub struct Wings([Wing; 3]);

impl Wings {
    pub fn new(sites: [usize; 3]) -> Wings {
        Wings(sites.map(|site| Wing {
            site,
            reached: Default::default(),
            mail: Default::default(),
        }))
    }

    pub fn sites(&self) -> [usize; 3] {
        self.0.each_ref().map(|wing| wing.site)
    }

    pub fn begin(&self, start: Nanos) {
        self.0.iter().for_each(|wing| wing.reached.store(start, Ordering::Relaxed));
    }

    /// Returns when the wing at `site` has finished the window. One thread is enough for that.
    pub fn run(&self, site: usize, sites: &[Lent], window: &Window) {
        let Some(own) = self.0.iter().find(|wing| wing.site == site) else { return };
        let (mut waited, mut is_alone) = (0, !window.has_threads);
        while own.reached() != NEVER {
            let slowest = self.slowest_besides(own);
            let helps = slowest.reached().saturating_add(LOCAL_LATENCY) <= own.reached();
            if helps && !is_alone && waited < PATIENCE {
                waited += 1;
                std::hint::spin_loop();
                continue;
            }
            let wing = if helps { slowest } else { own };
            match sites[wing.site].try_lock() {
                Ok(mut site) => {
                    self.advance(wing, &mut site, window);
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

    fn slowest_besides(&self, wing: &Wing) -> &Wing {
        let others = self.0.iter().filter(|other| other.site != wing.site);
        others.min_by_key(|other| other.reached()).expect("a site has several wings")
    }

    /// Runs `wing` until it has to wait for another.
    fn advance(&self, wing: &Wing, site: &mut Site, window: &Window) {
        if wing.reached() == NEVER {
            return;
        }
        site.open(window);
        loop {
            let others = self.0.iter().filter(|other| other.site != wing.site);
            let slowest = others.map(Wing::reached).fold(NEVER, Nanos::min);
            let horizon = slowest.saturating_add(LOCAL_LATENCY).min(window.end);
            for Note { at, serial, packet, .. } in wing.mail().drain(..) {
                site.local.post.queue.insert(at, serial, packet);
            }
            let has_stepped = site.step(window.shared, horizon);
            for note in site.local.post.notes.drain(..) {
                if let Some(to) = self.0.iter().find(|to| to.site == note.site as usize) {
                    to.mail().push(note);
                }
            }
            if !has_stepped && horizon == window.end {
                site.close();
                return wing.reached.store(NEVER, Ordering::Release);
            }
            wing.reached.store(site.local.post.queue.next().min(horizon), Ordering::Release);
            if !has_stepped {
                return;
            }
        }
    }
}

impl Wing {
    fn reached(&self) -> Nanos {
        self.reached.load(Ordering::Acquire)
    }

    fn mail(&self) -> std::sync::MutexGuard<'_, Vec<Note>> {
        self.mail.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
