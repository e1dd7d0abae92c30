//! The disk port on real files.

mod append;
mod ballast;
mod buffers;
mod cached;
mod files;
mod handles;
mod inventory;
mod pool;
mod probe;
mod readers;
mod reading;
mod spares;
mod spinning;
mod stage;
#[cfg(test)]
mod tests;

pub use reading::open_waiting;

use crate::folder::{DataFolder, Replaced};
use ballast::Ballast;
use cached::CachedReads;
use files::{Files, Switch, disk_error};
use handles::Handles;
use inventory::{Inventory, Listing};
use readers::Readers;
use selvedge_links::{PeerFaults, random};
use selvedge_types::SmolStr;
use selvedge_types::disk::{Area, DiskDone, DiskError, DiskOp, DiskReply, DiskRequest};
use spares::Spares;
use spinning::Spinning;
use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak, mpsc};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

/// The operation comes back with its result, so that its buffers are freed by the thread that
/// allocated them.
type Finished = (Option<DiskOp>, DiskDone);

/// A change keeps the folder locked until it has ended, even if its peer has ended first.
type Queued = (DiskRequest, Option<Arc<DataFolder>>);

/// A thread for file operations. There can be dozens, and a limit on the process's data counts the
/// whole of each stack.
pub(crate) fn thread(name: &str) -> std::thread::Builder {
    std::thread::Builder::new().name(name.into()).stack_size(256 << 10)
}

/// What the disk threads share.
struct Shared {
    folder: Weak<DataFolder>,
    handles: Arc<Handles>,
    readers: Readers,
    inventory: Mutex<Inventory>,
    is_replaced: AtomicBool,
    finished: UnboundedSender<Finished>,
}

impl Shared {
    fn inventory(&self) -> MutexGuard<'_, Inventory> {
        self.inventory.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Tells the core of deleted files, ahead of whatever any thread finishes next.
    fn take_stock(&self, suspects: &[SmolStr]) -> Result<(), DiskError> {
        let Some(folder) = self.folder.upgrade() else { return Ok(()) };
        if self.is_replaced.load(SeqCst) {
            return Err(DiskError::Failed(Replaced.to_string()));
        }
        let mut inventory = self.inventory();
        let gone = inventory.check(&folder, suspects).map_err(|error| {
            self.is_replaced.fetch_or(error.is::<Replaced>(), SeqCst);
            DiskError::Failed(format!("can't use {}: {error}", folder.path().display()))
        })?;
        gone.iter().for_each(|file| self.handles.close(file));
        DiskDone::vanished(gone).for_each(|done| drop(self.finished.send((None, done))));
        Ok(())
    }

    /// Has another thread look for the files that no write watches.
    fn list_folder(self: &Arc<Self>) {
        let mut inventory = self.inventory();
        if let Some(folder) = self.folder.upgrade()
            && inventory.is_listing_due(folder.path())
            && let Ok(turn) = self.readers.reserve()
        {
            inventory.is_listing = true;
            let (shared, path) = (self.clone(), folder.path().to_path_buf());
            turn.run(move || {
                let listing = Listing::of(&path).ok();
                let suspects = shared.inventory().on_listed(listing.as_ref());
                // The next write or survey meets the same error.
                let _failed = shared.take_stock(&suspects);
            });
        }
    }

    fn read(&self, op: &DiskOp, buffer: Vec<u8>) -> Result<DiskReply, DiskError> {
        let read = || reading::run(&self.handles, op, buffer).map_err(disk_error);
        let Some(result) = self.handles.unless_reused(read) else {
            return self.read(op, Vec::new());
        };
        if let (Err(error), DiskOp::Read { file, .. } | DiskOp::ReadUncached { file, .. }) =
            (&result, op)
        {
            // The fault may be the handle's alone.
            self.handles.close(file);
            if *error == DiskError::NotFound {
                self.take_stock(std::slice::from_ref(file))?;
            }
        }
        result
    }

    fn run(
        self: &Arc<Self>,
        files: &mut Files,
        area: Area,
        op: &DiskOp,
    ) -> Result<DiskReply, DiskError> {
        if *op == DiskOp::Probe {
            return files.run(area, op);
        }
        self.take_stock(&[])?;
        if let DiskOp::Remove { file } = op {
            self.inventory().forget(file);
        }
        if *op == DiskOp::Survey {
            self.list_folder();
        }
        let result = files.run(area, op);
        self.is_replaced.fetch_or(files.is_replaced, SeqCst);
        if let DiskOp::Remove { file } = op {
            self.handles.close(file);
        }
        match &result {
            Ok(DiskReply::Data(_)) => {}
            Ok(reply) => self.inventory().note(area, op, reply),
            Err(DiskError::NotFound) => self.take_stock(&[])?,
            Err(_) => {}
        }
        result
    }
}

/// A thread that changes files. Its queue is as long as the core lets it be: each store bounds its own
/// unfinished work.
struct Worker {
    requests: mpsc::Sender<Queued>,
    files: Arc<Mutex<Files>>,
}

impl Worker {
    fn start(name: &str, files: Files, shared: Arc<Shared>) -> io::Result<Worker> {
        let (requests, queue) = mpsc::channel::<Queued>();
        let files = Arc::new(Mutex::new(files));
        let own = files.clone();
        thread(name).spawn(move || {
            for (DiskRequest { tag, op }, lock) in queue {
                let result = shared.run(
                    &mut own.lock().unwrap_or_else(PoisonError::into_inner),
                    tag.area,
                    &op,
                );
                drop(lock);
                if shared.finished.send((Some(op), DiskDone { tag, result })).is_err() {
                    return;
                }
            }
        })?;
        Ok(Worker { requests, files })
    }
}

/// One data folder's operations.
pub struct Disk {
    folder: Arc<DataFolder>,
    journals: Worker,
    chunks: Worker,
    cache: Worker,
    /// A probe shows whether the disk answers, and not how long a queue is.
    probes: Worker,
    shared: Arc<Shared>,
    finished: UnboundedReceiver<Finished>,
    cached: CachedReads,
    /// Those that no thread has been given yet.
    reads: VecDeque<DiskRequest>,
    switch: Arc<Switch>,
    /// What the fault switch adds to each operation, and the results that wait for it.
    delay: Duration,
    spinning: Option<Spinning>,
    delayed: VecDeque<(Instant, DiskDone)>,
}

impl Disk {
    pub fn start(folder: DataFolder) -> io::Result<Disk> {
        let folder = Arc::new(folder);
        let path = folder.path();
        let (switch, (sender, finished)) = (Arc::<Switch>::default(), unbounded_channel());
        let (weak, inventory) = (Arc::downgrade(&folder), Mutex::default());
        let shared = Arc::new(Shared {
            folder: weak,
            handles: Arc::new(Handles::new(path)),
            readers: Readers::default(),
            inventory,
            is_replaced: AtomicBool::new(false),
            finished: sender,
        });
        let ballast = Arc::new(Ballast::new(path));
        let spares = Arc::new(Spares::new(shared.handles.clone()));
        let files = || Files::new(path, ballast.clone(), spares.clone(), switch.clone(), random());
        let worker = |name| Worker::start(name, files(), shared.clone());
        Ok(Disk {
            journals: worker("journals")?,
            chunks: worker("chunks")?,
            cache: worker("cache")?,
            probes: worker("probes")?,
            shared,
            finished,
            cached: CachedReads::default(),
            reads: VecDeque::new(),
            switch,
            delay: Duration::ZERO,
            spinning: None,
            delayed: VecDeque::new(),
            folder,
        })
    }

    /// Starts an operation. A read from the page cache ends at once.
    pub fn submit(&mut self, request: DiskRequest) -> Option<DiskDone> {
        let handles = &self.shared.handles;
        if let DiskOp::Read { file, offset, len } = &request.op
            && self.delay.is_zero()
            && self.spinning.is_none()
            && let Some(Some(bytes)) =
                handles.unless_reused(|| self.cached.read(handles, file, *offset, *len as usize))
        {
            return Some(DiskDone { tag: request.tag, result: Ok(DiskReply::Data(bytes)) });
        }
        self.start_on_thread(request);
        None
    }

    /// Starts an operation whose result [`Disk::poll`] will give.
    pub fn start_on_thread(&mut self, request: DiskRequest) {
        self.spinning.iter_mut().for_each(|disk| disk.begin(request.tag));
        // A read covers only finished appends, so it needn't wait behind any.
        if let DiskOp::Read { .. } | DiskOp::ReadUncached { .. } = request.op {
            self.reads.push_back(request);
            return self.start_reads();
        }
        self.give_to_worker(request);
    }

    /// Hands reads on while the threads have few. Each takes its buffer along, since 32 threads that
    /// allocated their own would keep hundreds of megabytes.
    fn start_reads(&mut self) {
        while let Some(request) = self.reads.pop_front_if(|_| self.shared.readers.has_room()) {
            let Ok(turn) = self.shared.readers.reserve() else {
                self.give_to_worker(request);
                continue;
            };
            let (DiskRequest { tag, op }, shared) = (request, self.shared.clone());
            let buffer = reading::buffer_for(&op);
            turn.run(move || {
                let result = shared.read(&op, buffer);
                drop(shared.finished.send((Some(op), DiskDone { tag, result })));
            });
        }
    }

    fn give_to_worker(&self, request: DiskRequest) {
        let worker = match request.tag.area {
            _ if request.op == DiskOp::Probe => &self.probes,
            Area::Views | Area::Roles => &self.journals,
            Area::Chunks => &self.chunks,
            Area::Cache => &self.cache,
        };
        let lock = request.op.changed_file().map(|_| self.folder.clone());
        worker
            .requests
            .send((request, lock))
            .expect("a disk thread runs for as long as its queue is open");
    }

    /// The next result, or `None` with the task's waker registered.
    pub fn poll(&mut self, cx: &mut Context) -> Option<DiskDone> {
        while let Poll::Ready(Some((op, done))) = self.finished.poll_recv(cx) {
            self.start_reads();
            let spun = self.spinning.as_mut().zip(op).map(|(disk, op)| disk.end_of(&op, &done));
            if self.delay.is_zero() && self.delayed.is_empty() && spun.is_none() {
                return Some(done);
            }
            self.delayed.push_back((spun.unwrap_or_else(Instant::now) + self.delay, done));
        }
        self.cached.buffers.expire();
        self.delayed.pop_front_if(|(due, _)| *due <= Instant::now()).map(|(_, done)| done)
    }

    /// Its folder.
    pub fn path(&self) -> &std::path::Path {
        self.folder.path()
    }

    /// Whether it has met [`Replaced`]. No later change succeeds.
    pub fn is_replaced(&self) -> bool {
        self.shared.is_replaced.load(SeqCst)
    }

    /// Whether a change of a file has yet to end. Each has a share of the folder's lock.
    pub fn is_changing(&self) -> bool {
        Arc::strong_count(&self.folder) > 1
    }

    /// When a delayed result is due.
    pub fn deadline(&self) -> Option<Instant> {
        self.delayed.front().map(|&(due, _)| due)
    }

    /// Makes it as slow as a spinning disk with no cache.
    pub fn spin(&mut self) {
        self.spinning = Some(Spinning::new());
    }

    pub fn set_faults(&mut self, faults: &PeerFaults) {
        self.delay = faults.disk_delay;
        self.switch.full.store(faults.disk_full, SeqCst);
        self.switch.failing_sync_ppm.store(faults.failing_sync_ppm, SeqCst);
    }

    /// Loses every unsynced byte. No later operation changes anything.
    pub fn cut_power(&mut self) -> io::Result<()> {
        self.switch.powered_off.store(true, SeqCst);
        [&self.journals, &self.chunks, &self.cache].into_iter().try_for_each(|worker| {
            worker.files.lock().unwrap_or_else(PoisonError::into_inner).drop_unsynced()
        })
    }
}
