//! Starts the process again in place, and carries reports to the next one.
//!
//! A method may have crashed with the heap locked, so all that this needs is allocated beforehand.

use super::lock;
use anyhow::Result;
use nix::sys::signal::{SigSet, Signal, raise};
use selvedge_types::operation::Runaway;
use std::ffi::{CString, c_char};
use std::io::Write;
use std::os::unix::ffi::OsStringExt;
use std::ptr::null;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

/// Has lines of JSON: why the process ended, and then the reports that it knew of. The first is a
/// report too, or else `null` for reads that ran away, or a sentence.
const VARIABLE: &str = "SELVEDGE_PEER_RUNAWAY";
/// Half of what Linux allows a variable.
const VARIABLE_BYTES: usize = 64 << 10;

static CARRIED: Mutex<Vec<(Signal, Arc<AtomicBool>)>> = Mutex::new(Vec::new());

/// Gives a flag that `signal` sets. While it is set, a restart leaves the signal blocked and pending
/// for the next process.
pub fn carry_over(signal: Signal) -> Result<Arc<AtomicBool>> {
    let has_come = Arc::<AtomicBool>::default();
    signal_hook::flag::register(signal as i32, has_come.clone())?;
    lock(&CARRIED).push((signal, has_come.clone()));
    Ok(has_come)
}

pub struct Restart {
    program: CString,
    arguments: Vec<CString>,
    environment: Vec<CString>,
    variable: Vec<u8>,
    /// Room for both lists of pointers.
    pointers: Vec<usize>,
}

/// The reports that the process before this one left, oldest first.
pub fn inherited() -> Vec<Runaway> {
    let Ok(variable) = std::env::var(VARIABLE) else { return Vec::new() };
    let mut reports = variable.lines().map(|line| serde_json::from_str::<Runaway>(line).ok());
    let last = reports.next().flatten();
    match &last {
        Some(Runaway { role, method, cause, .. }) => tracing::error!(
            "this peer has started again because of the method {method:?} of {role}: {cause}"
        ),
        None => match variable.lines().next().map(serde_json::from_str::<String>) {
            Some(Ok(cause)) => tracing::warn!("this peer has started again because {cause}"),
            _ => tracing::error!("this peer has started again to be rid of reads that ran away"),
        },
    }
    reports.flatten().rev().chain(last).collect()
}

/// The lines for [`Restart::run`], from reports that are given oldest first.
pub fn lines_of<'a>(reports: impl DoubleEndedIterator<Item = &'a Runaway>) -> String {
    // Their inputs would leave no room for each other.
    let bare = reports.rev().map(|it| Runaway { input: Default::default(), ..it.clone() });
    let lines = bare.filter_map(|report| serde_json::to_string(&report).ok());
    lines.flat_map(|line| ["\n".into(), line]).collect()
}

impl Restart {
    pub fn prepare() -> Result<Restart> {
        let program = CString::new(std::env::current_exe()?.into_os_string().into_vec())?;
        let arguments = std::env::args_os().map(|argument| CString::new(argument.into_vec()));
        let environment = std::env::vars_os().filter(|(name, _)| name != VARIABLE);
        let environment = environment
            .map(|(name, value)| CString::new([name.into_vec(), value.into_vec()].join(&b'=')));
        let arguments: Vec<_> = arguments.collect::<Result<_, _>>()?;
        let environment: Vec<_> = environment.collect::<Result<_, _>>()?;
        let pointers = Vec::with_capacity(arguments.len() + environment.len() + 3);
        Ok(Restart { program, arguments, environment, variable: vec![0; VARIABLE_BYTES], pointers })
    }

    /// Hands on `last`, and as many of the `known` lines as fit.
    #[expect(unsafe_code, reason = "every safe form of `exec` allocates")]
    pub fn run(&mut self, last: impl serde::Serialize, known: &str) -> ! {
        // The last byte stays 0. A line that is cut short is passed over by its reader.
        let mut room = &mut self.variable[..VARIABLE_BYTES - 1];
        let _ = (write!(room, "{VARIABLE}="), serde_json::to_writer(&mut room, &last));
        let _ = room.write(&known.as_bytes()[..known.floor_char_boundary(room.len())]);

        let address = |text: *const c_char| text.expose_provenance();
        let arguments = self.arguments.iter().map(|it| it.as_ptr()).chain([null()]);
        let environment = self.environment.iter().map(|it| it.as_ptr());
        let environment = environment.chain([self.variable.as_ptr().cast(), null()]);
        self.pointers.extend(arguments.chain(environment).map(address));
        let (arguments, environment) = self.pointers.split_at(self.arguments.len() + 1);
        // The file may have been replaced by a build that is not meant to run yet.
        let identity = |path| rustix::fs::stat(path).map(|it| (it.st_dev, it.st_ino));
        let (named, running) = (self.program.as_c_str(), c"/proc/self/exe");
        let program = if identity(named) == identity(running) { named } else { running };
        for (signal, has_come) in &*lock(&CARRIED) {
            let _ = SigSet::from(*signal).thread_block();
            if has_come.load(SeqCst) {
                let _ = raise(*signal);
            }
        }
        // SAFETY: both lists end with a null pointer, and all their strings with a 0.
        unsafe {
            nix::libc::execve(
                program.as_ptr(),
                arguments.as_ptr().cast(),
                environment.as_ptr().cast(),
            );
        }
        std::process::abort()
    }
}
