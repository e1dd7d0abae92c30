//! Threads for reads that the page cache can't answer. They never write or sync, and a disk is
//! fastest with many reads at once. An idle peer has none of them.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// A SATA disk's queue is this long. With more, a sync would wait behind them in the kernel.
const MOST_THREADS: usize = 32;

/// A thread that is so old ends once it has nothing to do. Only that gives back the memory which
/// the allocator has kept for it, and a trickle of reads leaves no thread idle for long.
const LIFE: Duration = Duration::from_millis(if cfg!(test) { 200 } else { 10_000 });

type Job = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    threads: usize,
    idle: usize,
    /// Whether an idle thread has been told to wake, and has yet to look at the jobs.
    is_waking: bool,
}

/// Wakes one thread at a time, and that one wakes the next. So the event loop pays for one wake-up,
/// however many reads a round has.
fn wake_one(mut queue: MutexGuard<Queue>, has_jobs: &Condvar) {
    if !queue.jobs.is_empty() && queue.idle > 0 && !queue.is_waking {
        queue.is_waking = true;
        drop(queue);
        has_jobs.notify_one();
    }
}

#[derive(Clone, Default)]
pub struct Readers(Arc<(Mutex<Queue>, Condvar)>);

impl Readers {
    /// Makes sure of a thread for one more job. It fails only if there is none, and none can start.
    /// The job must be given to the result.
    pub fn reserve(&self) -> io::Result<QueuePlace<'_>> {
        let mut queue = self.queue();
        if queue.jobs.len() >= queue.idle && queue.threads < MOST_THREADS {
            let readers = self.clone();
            match super::thread("reads").spawn(move || readers.work()) {
                Ok(_) => queue.threads += 1,
                Err(error) if queue.threads == 0 => return Err(error),
                Err(_) => {}
            }
        }
        Ok(QueuePlace(queue, &self.0.1))
    }

    /// Whether few jobs wait.
    pub fn has_room(&self) -> bool {
        self.queue().jobs.len() < 2 * MOST_THREADS
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.0.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn work(&self) {
        let end = Instant::now() + LIFE;
        while let Some(job) = self.next_job(end.saturating_duration_since(Instant::now())) {
            job();
        }
    }

    fn next_job(&self, patience: Duration) -> Option<Job> {
        let mut queue = self.queue();
        queue.idle += 1;
        let waited = self.0.1.wait_timeout_while(queue, patience, |queue| {
            queue.is_waking = false;
            queue.jobs.is_empty()
        });
        let (mut queue, _) = waited.unwrap_or_else(PoisonError::into_inner);
        let job = queue.jobs.pop_front();
        queue.idle -= 1;
        queue.threads -= usize::from(job.is_none());
        wake_one(queue, &self.0.1);
        job
    }
}

/// A place in the queue.
pub struct QueuePlace<'a>(MutexGuard<'a, Queue>, &'a Condvar);

impl QueuePlace<'_> {
    pub fn run(self, job: impl FnOnce() + Send + 'static) {
        let QueuePlace(mut queue, has_jobs) = self;
        queue.jobs.push_back(Box::new(job));
        wake_one(queue, has_jobs);
    }
}

#[test]
fn a_trickle_of_reads_keeps_no_thread_for_good() {
    let (readers, (sender, ran)) = (Readers::default(), std::sync::mpsc::channel());
    let next = |_| {
        let sender = sender.clone();
        readers.reserve().unwrap().run(move || sender.send(std::thread::current().id()).unwrap());
        std::thread::sleep(LIFE / 10);
        ran.recv().unwrap()
    };
    let threads = Vec::from_iter((0..40).map(next));
    assert!(threads[..5].iter().all(|it| !threads[35..].contains(it)));
}
