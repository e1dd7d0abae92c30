//! Holds a thread whose method has overflowed its stack, aborted or never ends, so that the
//! watchdog can act.

use anyhow::Result;
use nix::libc::{siginfo_t, ucontext_t};
use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, raise, sigaction};
use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicUsize, Ordering::SeqCst};
use std::thread::Thread;

/// Asks a sandbox's thread to stand still for good. It goes on if it may have the heap locked.
pub const HOLD: Signal = Signal::SIGURG;

/// Where a method runs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Place {
    /// Its crash wakes the watchdog.
    EventLoop,
    /// Its crash costs only this thread, unless that may have the heap locked.
    Sandbox,
}

thread_local!(static PLACE: Cell<Option<Place>> = const { Cell::new(None) });
static CAUGHT: AtomicI32 = AtomicI32::new(0);
static HELD: AtomicUsize = AtomicUsize::new(0);
static IS_HEAP_LOCKED: AtomicBool = AtomicBool::new(false);
static WATCHDOG: OnceLock<Thread> = OnceLock::new();
/// What each signal did before.
static USUAL: [(Signal, OnceLock<SigAction>); 3] = [
    (Signal::SIGSEGV, OnceLock::new()),
    (Signal::SIGABRT, OnceLock::new()),
    (HOLD, OnceLock::new()),
];

/// From now on, a crash [`within`] a method does not end the process, and a panic there is
/// reported to the log, which never blocks.
pub fn catch(watchdog: Thread) -> Result<()> {
    WATCHDOG.get_or_init(|| watchdog);
    // The standard library has given each thread a stack for signals.
    let flags = SaFlags::SA_ONSTACK | SaFlags::SA_RESTART;
    let action = SigAction::new(SigHandler::SigAction(on_signal), flags, SigSet::empty());
    for (signal, usual) in &USUAL {
        let before = set_action(*signal, &action)?;
        usual.get_or_init(|| before);
    }
    let usual = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| match PLACE.get() {
        Some(_) => tracing::warn!("a role's method {}", panic.to_string().escape_debug()),
        None => usual(panic),
    }));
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

/// What a method on the event loop has done, if one has crashed.
pub fn seen() -> Option<&'static str> {
    match Signal::try_from(CAUGHT.load(SeqCst)).ok()? {
        Signal::SIGABRT => Some("aborted or ran out of memory"),
        _ => Some("overflowed its stack or used a bad address"),
    }
}

/// How many of the sandbox's threads stand still for good.
pub fn held() -> usize {
    HELD.load(SeqCst)
}

/// Whether one of them crashed inside the C library, and so may have the heap locked.
pub fn is_heap_locked() -> bool {
    IS_HEAP_LOCKED.load(SeqCst)
}

extern "C" fn on_signal(number: c_int, _: *mut siginfo_t, context: *mut c_void) {
    let is_hold = number == HOLD as c_int;
    match PLACE.get() {
        Some(Place::Sandbox) if !is_hold || is_in_program(context) => {
            if number == Signal::SIGSEGV as c_int && !is_in_program(context) {
                IS_HEAP_LOCKED.store(true, SeqCst);
            }
            HELD.fetch_add(1, SeqCst);
        }
        _ if is_hold => return,
        Some(_) => CAUGHT.store(number, SeqCst),
        None => return act_as_usual(number),
    }
    WATCHDOG.get().into_iter().for_each(Thread::unpark);
    loop {
        nix::unistd::pause();
    }
}

fn act_as_usual(number: c_int) {
    for (signal, usual) in USUAL.iter().filter(|(signal, _)| *signal as c_int == number) {
        let _ = usual.get().map(|usual| set_action(*signal, usual));
        // A bad access is made again on return.
        if *signal == Signal::SIGABRT {
            let _ = raise(*signal);
        }
    }
}

/// Whether the signal found its thread in the program's own code, and not in a shared library.
#[expect(unsafe_code, reason = "only the signal's context says where a thread was")]
fn is_in_program(context: *mut c_void) -> bool {
    unsafe extern "C" {
        static __executable_start: u8;
        static etext: u8;
    }
    // SAFETY: the kernel gives each handler of `SigHandler::SigAction` its context.
    let registers = unsafe { &(*context.cast::<ucontext_t>()).uc_mcontext };
    #[cfg(target_arch = "x86_64")]
    let at = registers.gregs[nix::libc::REG_RIP as usize];
    #[cfg(target_arch = "riscv64")]
    let at = registers.__gregs[0];
    #[cfg(target_arch = "arm")]
    let at = registers.arm_pc;
    #[cfg(target_arch = "aarch64")]
    let at = registers.pc;
    ((&raw const __executable_start).addr()..(&raw const etext).addr()).contains(&(at as usize))
}

#[expect(unsafe_code, reason = "there is no safe way to handle a stack overflow")]
fn set_action(signal: Signal, action: &SigAction) -> nix::Result<SigAction> {
    // SAFETY: `on_signal` neither allocates nor locks, and never returns to a method that has
    // crashed. Any other action is one that this signal had before.
    unsafe { sigaction(signal, action) }
}
