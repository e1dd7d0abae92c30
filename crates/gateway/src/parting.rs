//! A peer that is about to be removed begins no transfer, and stays for those under way.
//!
//! Its other routes go on, since the order can still be reversed.

use crate::Gateway;
use crate::connections::Connection;
use crate::error::Error;
use selvedge_live::Host;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

/// How often it says that it still serves.
const REPEAT: Duration = Duration::from_millis(200);

/// Runs for as long as the peer does.
pub async fn follow(gateway: Arc<Gateway>) {
    let Some(mut parting) = gateway.peer.visit(|host| host.parting()).await else { return };
    loop {
        let is_parting = *parting.borrow_and_update();
        let was_parting = gateway.is_parting.swap(is_parting, Ordering::Relaxed);
        if is_parting {
            gateway.connections.close_stalled(true);
        }
        let runs = if is_parting && gateway.connections.has_transfers() {
            if !was_parting {
                tracing::info!("the removal waits until the HTTP transfers have ended");
            }
            let said = gateway.peer.visit(Host::still_serving).await;
            tokio::time::sleep(REPEAT).await;
            said
        } else {
            parting.changed().await.ok()
        };
        if runs.is_none() {
            return;
        }
    }
}

impl Gateway {
    pub(crate) fn check_staying(&self) -> Result<(), Error> {
        match self.is_parting.load(Ordering::Relaxed) {
            true => Err(Error::refused("the peer is being removed: use another", Duration::ZERO)),
            false => Ok(()),
        }
    }

    /// Takes on a request for a chunk, a file or a role, which a removal then waits for.
    pub(crate) fn begin_transfer(&self, on: &Connection) -> Result<(), Error> {
        self.check_staying()?;
        on.set_transfer(true);
        Ok(())
    }
}
