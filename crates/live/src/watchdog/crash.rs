//! Holds a thread whose method has overflowed its stack or aborted, so that the watchdog can act.

use anyhow::Result;
use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, raise, sigaction};
use std::cell::Cell;
use std::ffi::c_int;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicI32, Ordering::SeqCst};
use std::thread::Thread;

thread_local!(static IN_METHOD: Cell<bool> = const { Cell::new(false) });
static CAUGHT: AtomicI32 = AtomicI32::new(0);
static WATCHDOG: OnceLock<Thread> = OnceLock::new();
/// What each signal did before.
static USUAL: [(Signal, OnceLock<SigAction>); 2] =
    [(Signal::SIGSEGV, OnceLock::new()), (Signal::SIGABRT, OnceLock::new())];

/// From now on, a crash within [`blaming`] wakes `watchdog` and does not end the process.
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
pub fn blaming<T>(method: impl FnOnce() -> T) -> T {
    IN_METHOD.set(true);
    let result = method();
    IN_METHOD.set(false);
    result
}

/// What a method has done, if one has crashed.
pub fn seen() -> Option<&'static str> {
    match Signal::try_from(CAUGHT.load(SeqCst)).ok()? {
        Signal::SIGABRT => Some("aborted or ran out of memory"),
        _ => Some("overflowed its stack or used a bad address"),
    }
}

extern "C" fn on_signal(number: c_int) {
    if IN_METHOD.get() {
        CAUGHT.store(number, SeqCst);
        WATCHDOG.get().into_iter().for_each(Thread::unpark);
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
