//! Holds a thread whose method has overflowed its stack or aborted, so that the watchdog can act.

use anyhow::Result;
use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, raise, sigaction};
use std::cell::Cell;
use std::ffi::c_int;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicI32, Ordering::SeqCst};
use std::thread::Thread;

/// Where a method runs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Place {
    /// Its crash wakes the watchdog.
    EventLoop,
    /// Its crash costs only this thread.
    Sandbox,
}

thread_local!(static PLACE: Cell<Option<Place>> = const { Cell::new(None) });
static CAUGHT: AtomicI32 = AtomicI32::new(0);
static WATCHDOG: OnceLock<Thread> = OnceLock::new();
/// What each signal did before.
static USUAL: [(Signal, OnceLock<SigAction>); 2] =
    [(Signal::SIGSEGV, OnceLock::new()), (Signal::SIGABRT, OnceLock::new())];

/// From now on, a crash [`within`] a method does not end the process.
pub fn catch(watchdog: Thread) -> Result<()> {
    WATCHDOG.get_or_init(|| watchdog);
    // The standard library has given each thread a stack for signals.
    let action =
        SigAction::new(SigHandler::Handler(on_signal), SaFlags::SA_ONSTACK, SigSet::empty());
    for (signal, usual) in &USUAL {
        let before = set_action(*signal, &action)?;
        usual.get_or_init(|| before);
    }
    Ok(())
}

/// Runs a method.
pub fn within<T>(place: Place, method: impl FnOnce() -> T) -> T {
    PLACE.set(Some(place));
    let result = method();
    PLACE.set(None);
    result
}

pub fn is_in_sandbox() -> bool {
    PLACE.get() == Some(Place::Sandbox)
}

/// What a method has done, if one has crashed.
pub fn seen() -> Option<&'static str> {
    match Signal::try_from(CAUGHT.load(SeqCst)).ok()? {
        Signal::SIGABRT => Some("aborted or ran out of memory"),
        _ => Some("overflowed its stack or used a bad address"),
    }
}

extern "C" fn on_signal(number: c_int) {
    if let Some(place) = PLACE.get() {
        if place == Place::EventLoop {
            CAUGHT.store(number, SeqCst);
            WATCHDOG.get().into_iter().for_each(Thread::unpark);
        }
        loop {
            nix::unistd::pause();
        }
    }
    for (signal, usual) in USUAL.iter().filter(|(signal, _)| *signal as c_int == number) {
        let _ = usual.get().map(|usual| set_action(*signal, usual));
        // A bad access is made again on return.
        if *signal == Signal::SIGABRT {
            let _ = raise(*signal);
        }
    }
}

#[expect(unsafe_code, reason = "there is no safe way to handle a stack overflow")]
fn set_action(signal: Signal, action: &SigAction) -> nix::Result<SigAction> {
    // SAFETY: `on_signal` neither allocates nor locks, and never returns to a method that has
    // crashed. Any other action is one that this signal had before.
    unsafe { sigaction(signal, action) }
}
