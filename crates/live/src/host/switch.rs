//! A peer's side of the fault switch.

use super::Host;
use crate::records::Happened;
use anyhow::{Context, Result};
use selvedge_links::Faults;
use std::sync::Arc;

impl Host {
    /// Reads the fault switch's file again and makes its faults. Without the switch it does nothing.
    pub fn read_faults(&mut self) -> Result<()> {
        let Some(path) = &self.fault_switch else { return Ok(()) };
        let faults = Faults::load(path)?;
        let own = faults.of(self.address);
        self.logbook.record_wan_bytes(self.links.traffic().wan_bytes);
        if own.powered_off {
            self.boot_record.erase();
            self.disk.cut_power().context("can't drop the unsynced bytes")?;
            self.logbook.record(Happened::PoweredOff);
            self.logbook.flush();
            // Exiting would close the sockets, and tell the others what a dead machine can't.
            loop {
                std::thread::park();
            }
        }
        self.clock.offset_ms = own.clock_offset_ms;
        self.disk.set_faults(&own);
        self.links.set_faults(Arc::new(faults));
        Ok(())
    }
}
