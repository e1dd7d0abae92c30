//! What the kernel has counted of the peers' packets and wake-ups.

use anyhow::Result;
use nix::sys::resource::{UsageWho, getrusage};
use procfs::process::Process;
use selvedge_scenario::Cost;
use std::collections::BTreeMap;

/// One reading.
pub struct Counts {
    wakeups: u64,
    /// The packets sent in each network namespace that has a running peer.
    packets: BTreeMap<u64, u64>,
}

impl Counts {
    /// Of these processes, and of the children that have ended.
    pub fn read(pids: impl Iterator<Item = u32>) -> Result<Counts> {
        let mut wakeups = getrusage(UsageWho::RUSAGE_CHILDREN)?.voluntary_context_switches() as u64;
        let mut packets = BTreeMap::new();
        for process in pids.filter_map(|pid| Process::new(pid as i32).ok()) {
            let threads = process.tasks().into_iter().flatten().flatten();
            wakeups +=
                threads.filter_map(|it| it.status().ok()?.voluntary_ctxt_switches).sum::<u64>();
            let namespace = std::fs::metadata(format!("/proc/{}/ns/net", process.pid));
            if let (Ok(namespace), Ok(devices)) = (namespace, process.dev_status()) {
                let sent = devices.values().map(|device| device.sent_packets).sum();
                packets.insert(std::os::unix::fs::MetadataExt::ino(&namespace), sent);
            }
        }
        Ok(Counts { wakeups, packets })
    }

    /// What has been counted since `before`. Packets count only if the run `has_namespaces`.
    pub fn since(&self, before: &Counts, frames: u64, has_namespaces: bool) -> Cost {
        let sent = |(namespace, now): (_, &u64)| now.checked_sub(*before.packets.get(namespace)?);
        Cost {
            frames: frames as f64,
            packets: has_namespaces
                .then(|| self.packets.iter().filter_map(sent).sum::<u64>() as f64),
            wakeups: self.wakeups.saturating_sub(before.wakeups) as f64,
        }
    }
}
