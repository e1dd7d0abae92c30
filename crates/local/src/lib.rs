//! Selvedge peers as processes on this machine, and scenarios on live peers.
//!
//! [`up`] keeps a fabric running, and [`run`] puts a new one through a scenario. On a fabric that
//! spans hosts, each host runs a share of the [`load`], and [`merge`] checks the shares together.
//! [`bench`](bench()) measures what a few peers can serve.

mod bench;
mod fabric;
mod internet;
mod load;
mod merge;
mod run;
mod up;

pub use bench::{BenchOptions, Case, Cores, Figures, Rate, Resumption, bench};
pub use load::{GatewayOptions, LoadOptions, Reach, load, read_back, work};
pub use merge::{MergeOptions, merge, planned_faults};
pub use run::{RunOptions, run};
pub use up::{DEFAULT_DIR, UpOptions, up};

use anyhow::Result;
use selvedge_types::Time;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::SystemTime;

/// The wall clock, which is the one clock that all the processes and hosts of a run share.
fn now() -> Time {
    Time(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Notes the signals that ask this process to end.
struct Interrupt(Arc<AtomicBool>);

impl Interrupt {
    fn catch() -> Result<Interrupt> {
        let flag = Arc::new(AtomicBool::new(false));
        for signal in [SIGHUP, SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, flag.clone())?;
        }
        Ok(Interrupt(flag))
    }

    /// Whether one has come since the last call.
    fn take(&self) -> bool {
        self.0.swap(false, Ordering::Relaxed)
    }
}
