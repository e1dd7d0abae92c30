//! Brings what roles log with `tracing` into the log of a run.

use selvedge_types::RoleId;
use std::cell::RefCell;
use std::io::{self, Write};
use std::sync::OnceLock;
use tracing::{Dispatch, Level};

/// Set by the first run that has a log. Until then, roles log as the program has arranged.
static DISPATCH: OnceLock<Dispatch> = OnceLock::new();

thread_local! {
    /// The lines of the step that this thread runs, if that step is logged.
    static LINES: RefCell<Option<Vec<String>>> = const { RefCell::new(None) };
}

/// Runs a role's `code` so that its log lines reach the log of the run, if there is one.
pub fn with_role_log<T>(role: &RoleId, code: impl FnOnce() -> T) -> T {
    let Some(dispatch) = DISPATCH.get() else { return code() };
    let first = LINES.with_borrow(|lines| lines.as_ref().map_or(0, Vec::len));
    let result = tracing::dispatcher::with_default(dispatch, code);
    LINES.with_borrow_mut(|lines| {
        lines.iter_mut().flatten().skip(first).for_each(|line| *line = format!("{role} {line}"))
    });
    result
}

/// A step begins on this thread.
pub(super) fn begin(is_logged: bool) {
    DISPATCH.get_or_init(|| {
        let lines = tracing_subscriber::fmt().with_max_level(Level::TRACE).with_writer(|| Line);
        Dispatch::new(lines.without_time().with_target(false).with_ansi(false).finish())
    });
    LINES.set(is_logged.then(Vec::new));
}

/// The step's lines since the last call.
pub(super) fn take() -> Vec<String> {
    LINES.with_borrow_mut(|lines| lines.as_mut().map(std::mem::take).unwrap_or_default())
}

/// Is given one whole line at a time.
struct Line;

impl Write for Line {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let text = || String::from_utf8_lossy(line).trim().into();
        LINES.with_borrow_mut(|lines| lines.iter_mut().for_each(|lines| lines.push(text())));
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
