//! Measuring this host's clock against peers', so that hosts' records can be compared.

use crate::now;
use selvedge_client::Client;
use selvedge_types::operation::{Done, Operation, Topic};
use selvedge_types::{Duration, PeerId};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

/// Every host reads the same few peers, so that one is likely to have answered them all.
const REFERENCES: usize = 3;
const SAMPLES: usize = 5;
const TIMEOUT: Duration = Duration::from_secs(3);
const MILLISECOND: i64 = 1_000_000;

/// A peer's clock less this host's, in nanoseconds. The bounds hold however the delay was split
/// between the two ways.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reading {
    pub peer: PeerId,
    pub least: i64,
    pub most: i64,
}

/// The narrowest of several readings of each reference that answers.
pub async fn read_clocks(client: &Client) -> Vec<Reading> {
    let Some(view) = client.view() else { return Vec::new() };
    let peers: Vec<_> = view.members().map(|(peer, _)| peer).collect();
    let mut tasks = JoinSet::new();
    for &peer in peers.iter().rev().step_by(peers.len().div_ceil(REFERENCES).max(1)) {
        let client = client.clone();
        tasks.spawn(async move {
            let mut readings = Vec::new();
            let sample = async {
                for _ in 0..SAMPLES {
                    readings.extend(read(&client, peer).await);
                }
            };
            _ = tokio::time::timeout(TIMEOUT, sample).await;
            readings.into_iter().min_by_key(|reading| reading.most - reading.least)
        });
    }
    tasks.join_all().await.into_iter().flatten().collect()
}

async fn read(client: &Client, peer: PeerId) -> Option<Reading> {
    let sent = now().0 as i64;
    let outcome = client.execute(Operation::Inspect { peer, topic: Topic::Clock }).await;
    let Ok(Done::Report(json)) = outcome else { return None };
    let theirs = serde_json::from_slice::<i64>(&json).ok()?.checked_mul(MILLISECOND)?;
    let least = theirs.checked_sub(now().0 as i64)?;
    Some(Reading { peer, least, most: theirs - sent + MILLISECOND })
}
