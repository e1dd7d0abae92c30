//! Turns a panic in simulated code into a finding.

use std::cell::{Cell, RefCell};
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

thread_local! {
    static CATCHING: Cell<bool> = const { Cell::new(false) };
    static PANICS: RefCell<Vec<String>> = const { RefCell::new(Vec::new()) };
}

/// Runs `code`. An error is its panic's message and place. Nothing is printed, unless
/// `RUST_BACKTRACE` asks for it, and panics elsewhere in the program are left as they were.
pub fn catch<T>(code: impl FnOnce() -> T) -> Result<T, String> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        let verbose = std::env::var("RUST_BACKTRACE").is_ok_and(|value| value != "0");
        panic::set_hook(Box::new(move |info| {
            if CATCHING.get() {
                PANICS.with_borrow_mut(|all| all.push(info.to_string().replace('\n', " ")));
            }
            if verbose || !CATCHING.get() {
                usual(info);
            }
        }));
    });
    let outer = CATCHING.replace(true);
    let result = panic::catch_unwind(AssertUnwindSafe(code));
    CATCHING.set(outer);
    result.map_err(|_| PANICS.take().pop().unwrap_or_default())
}

/// As [`catch`], and also gives each panic that `code` caught for itself.
pub fn catch_all<T>(code: impl FnOnce() -> T) -> Result<(T, Vec<String>), String> {
    PANICS.take();
    catch(code).map(|value| (value, PANICS.take()))
}
