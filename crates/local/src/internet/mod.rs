//! A scenario's `[network]` for live peers, made below the transport.
//!
//! Each peer, and each site's clients, have a network namespace whose only way out is a TUN device.
//! A relay in this process carries the IP packets between those, so the kernel's own TCP and UDP
//! meet the delay, the loss, the lines and the faults.

mod carrier;
mod download;
mod faults;
mod hosts;
mod namespace;
mod nat;
mod packet;
mod relay;

pub use carrier::RELAY_THREAD;
pub use hosts::peer_addresses;
pub use namespace::{Namespace, isolate};

use anyhow::Result;
use hosts::{Hosts, Role};
use relay::Relay;
use selvedge_scenario::{Action, Internet, Place, Share, Workload};
use std::sync::Arc;
use std::sync::atomic::Ordering;

/// What the relay has done so far.
#[derive(Clone, Copy, Default)]
pub struct Counts {
    /// In packets that left one site's line for another site, headers included.
    pub bytes: u64,
    /// The packets that found a queue full.
    pub overflows: u64,
}

/// The hosts of a run and the relay between them, which stops when this is dropped.
pub struct Emulator(Arc<Relay>);

impl Emulator {
    /// Makes every host, and moves this thread into one that reaches all others directly.
    /// [`isolate`] must have been called.
    pub fn start(workload: &Workload, internet: Internet) -> Result<Emulator> {
        let hosts = Hosts::make(workload, &internet)?;
        hosts.of(Role::Runner).namespace.join()?;
        let emulator = Emulator(Relay::start(workload, internet, hosts)?);
        download::start(&emulator.0.hosts)?;
        Ok(emulator)
    }

    /// Where the processes of a peer, or of a site's clients, belong.
    pub fn namespace(&self, place: Place) -> &Namespace {
        &self.0.hosts.of(Role::Fabric(place)).namespace
    }

    /// Carries out the network's part of `action`.
    pub fn act(&self, action: &Action) {
        let mut faults = self.0.faults.write();
        match action {
            Action::Cut(cut) => faults.cuts.push(cut.clone()),
            Action::Heal(id) => faults.cuts.retain(|cut| cut.id != *id),
            Action::Impair { peer, impairment } => {
                faults.peers[*peer].loss = Share(impairment.loss_ppm)
            }
            Action::PowerLoss(peer) => {
                faults.peers[*peer].is_dark = true;
                faults.peers[*peer].power_losses += 1;
            }
            _ => {}
        }
    }

    /// Ends a loss of power, once the peer's old process is gone.
    pub fn restore_power(&self, peer: usize) {
        self.0.faults.write().peers[peer].is_dark = false;
    }

    /// From now on, cuts treat the clients of `site` as those of `other`.
    pub fn move_clients(&self, site: usize, other: usize) {
        self.0.faults.write().client_sites[site] = other;
    }

    pub fn counts(&self) -> Counts {
        let (bytes, overflows) = (&self.0.bytes, &self.0.overflows);
        Counts {
            bytes: bytes.load(Ordering::Relaxed),
            overflows: overflows.load(Ordering::Relaxed),
        }
    }
}

impl Drop for Emulator {
    fn drop(&mut self) {
        self.0.is_stopped.store(true, Ordering::Relaxed);
    }
}
