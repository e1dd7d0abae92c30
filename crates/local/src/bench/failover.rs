//! How soon a killed peer's roles take writes again.

use super::case::{Kind, ROLES, Via};
use super::closed_loop::runtime;
use super::frontend::{self, Frontend};
use super::rig::Rig;
use super::workload::{Workload, for_each, value};
use anyhow::{Context, Result, bail};
use rustix::process::Signal;
use selvedge_scenario::{peer_index, role_id};
use selvedge_types::{Duration, Rng};
use serde::Serialize;
use std::sync::Arc;
use std::time::Instant;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const INTERVAL: Duration = Duration::from_millis(10);

/// The times from `kill -9` of a peer.
#[derive(Clone, Debug, Serialize)]
pub struct Resumption {
    /// Until an update of one of its roles was acknowledged.
    pub first_s: f64,
    /// Until every one of its roles had acknowledged an update.
    pub all_s: f64,
    /// How many roles it owned.
    pub roles: usize,
}

/// Kills the peer that would have proposed the next view, which is the slowest one to lose. Then
/// starts an update of another of its roles every 10 ms, until one is acknowledged.
pub fn measure(rig: &mut Rig, via: Via) -> Result<Resumption> {
    runtime()?.block_on(async {
        let client = frontend::client(&rig.fleet.folder).await?;
        Workload::fill(Kind::RoleUpdate, &client).await?;
        // The kill must not be in step with the peers' timers.
        let mut rng = Rng::new(crate::now().0);
        sleep(rng.between(Duration::from_millis(200), Duration::from_millis(700))).await;
        let view = client.view().context("the client has no view")?;
        let victim = view.proposer().context("the view names no proposer")?;
        let index = view.member(victim).and_then(|member| peer_index(&member.name));
        let index = index.context("the proposer is not one of this run's peers")?;
        let owned = (0..ROLES).filter(|&role| view.owner(&role_id(role)) == Some(victim));
        let (owned, mut updates) = (owned.collect::<Arc<[u32]>>(), JoinSet::new());

        rig.fleet.signal(index, Signal::KILL);
        let killed = Instant::now();
        for (count, &role) in owned.iter().enumerate() {
            let survivor = index + 1 + count % 2;
            let mut frontend = Frontend::open(via, &client, &rig.fleet.folder, survivor).await?;
            updates.spawn(async move { frontend.list(role, "append", value(role, 1)).await });
            let Ok(Some(ended)) = timeout(INTERVAL, updates.join_next()).await else { continue };
            ended??;
            let (first_s, roles) = (killed.elapsed().as_secs_f64(), owned.len());
            let owned = owned.clone();
            for_each(&client, roles, move |mut frontend, number| {
                let role = owned[number];
                async move { frontend.list(role, "append", value(role, 2)).await.map(drop) }
            })
            .await?;
            return Ok(Resumption { first_s, all_s: killed.elapsed().as_secs_f64(), roles });
        }
        bail!("no update was acknowledged in {:.1?}", killed.elapsed())
    })
}
