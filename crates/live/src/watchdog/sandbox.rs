//! Runs a replica's read on a thread that can be left behind.
//!
//! A replica is asked to read when the owner is late, and this very read may be why. If it ran on
//! the event loop, one endless read would stop all three holders before the first could report it.

use super::crash::{self, Place};
use super::meter::Meter;
use super::{WATCHED, lock};
use nix::sys::pthread::pthread_kill;
use selvedge_role::{Read, Reading};
use selvedge_types::{Bytes, RoleId};
use std::os::unix::thread::JoinHandleExt;
use std::sync::{Mutex, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

/// How long the event loop waits for a read that has begun.
const WAIT: Duration = Duration::from_millis(2);
/// After so long, its thread gives way to the others.
const SLOW: Duration = Duration::from_secs(1);
const STACK_BYTES: usize = 8 << 20;
/// With so many threads left behind, no more reads are tried.
pub const MOST_LEFT: usize = 8;
/// Such a thread gets a tenth of a busy core. At the lowest priority it would take
/// minutes to reach the limit, and might hold a lock all that time.
const NICENESS: i32 = 10;

struct Left {
    role: RoleId,
    thread: JoinHandle<()>,
    meter: Meter,
}

static LEFT: Mutex<Vec<Left>> = Mutex::new(Vec::new());

pub fn run(role: &RoleId, read: Read) -> Option<Reading> {
    let may_try = {
        let mut left = lock(&LEFT);
        left.retain(|it| !it.thread.is_finished());
        left.len() < MOST_LEFT && left.iter().all(|it| it.role != *role)
    };
    may_try.then_some(())?;
    let ((begin, begun), (end, ended)) = (mpsc::sync_channel(1), mpsc::sync_channel(1));
    let thread = std::thread::Builder::new().name("read".into()).stack_size(STACK_BYTES);
    let thread = thread.spawn(move || {
        let Ok(meter) = Meter::of_this_thread() else { return };
        let _ = begin.send((rustix::thread::gettid(), meter));
        let _ = end.send(crash::within(Place::Sandbox, read));
    });
    let (thread, (id, meter)) = (thread.ok()?, begun.recv().ok()?);
    let (mut early, own) = (ended.recv_timeout(WAIT).ok(), thread.thread().id());
    if early.is_none() {
        lock(&LEFT).push(Left { role: role.clone(), thread, meter });
        lock(&WATCHED).wake();
    }
    let (role, mut began) = (role.clone(), Some(Instant::now()));
    Some(Box::new(move || {
        let Some(result) = early.take().or_else(|| ended.try_recv().ok()) else {
            if began.take_if(|it| it.elapsed() > SLOW).is_some() {
                let _ = rustix::process::setpriority_process(Some(id), NICENESS);
                tracing::warn!("a read of {role} has taken over {SLOW:?} here");
            }
            return None;
        };
        lock(&LEFT).retain(|it| it.thread.thread().id() != own);
        // A later thread may crash while it has locked the heap that this one used.
        Some(result.as_deref().map(Bytes::copy_from_slice).map_err(Clone::clone))
    }))
}

/// Asks each thread that has computed for over `limit` to stand still, and says whether any thread
/// is left. It neither allocates nor waits.
pub fn hold_runaways(limit: Duration) -> bool {
    let Ok(left) = LEFT.try_lock() else { return true };
    let unfinished = || left.iter().filter(|it| !it.thread.is_finished());
    for runaway in unfinished().filter(|it| it.meter.computed() > Some(limit)) {
        let _ = pthread_kill(runaway.thread.as_pthread_t(), crash::HOLD);
    }
    unfinished().next().is_some()
}
