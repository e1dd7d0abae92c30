//! How long a server has owed an answer.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// Of some requests: how many are unanswered, and since when none has been answered.
pub struct Silence(Mutex<(usize, Instant)>);

/// A request that has been sent, until it is dropped.
pub struct Owed<'a>(&'a Silence);

impl Silence {
    pub fn new() -> Silence {
        Silence(Mutex::new((0, Instant::now())))
    }

    fn lock(&self) -> MutexGuard<'_, (usize, Instant)> {
        self.0.lock().expect("nothing panics with it")
    }

    pub fn on_sent(&self) -> Owed<'_> {
        let (owed, since) = &mut *self.lock();
        if *owed == 0 {
            *since = Instant::now();
        }
        *owed += 1;
        Owed(self)
    }

    /// Its length, unless no answer is owed.
    pub fn span(&self) -> Option<Duration> {
        let (owed, since) = *self.lock();
        (owed > 0).then(|| since.elapsed())
    }
}

impl Owed<'_> {
    pub fn on_answered(self) {
        self.0.lock().1 = Instant::now();
    }
}

impl Drop for Owed<'_> {
    fn drop(&mut self) {
        self.0.lock().0 -= 1;
    }
}
