//! What each kind of request asks, and how its answer is checked.

use super::case::{Kind, ROLES};
use super::frontend::{Frontend, matches};
use anyhow::{Result, ensure};
use selvedge_client::Client;
use selvedge_scenario::Weighted;
use selvedge_types::{Bytes, Hash, Rng};
use serde::Deserialize;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use tokio::task::JoinSet;

/// How many of each caller's chunk writes are read back.
const READ_BACK: usize = 16;

/// What all the callers of one run share.
pub struct Workload {
    kind: Kind,
    popularity: Weighted,
    chunks: Vec<(Hash, Bytes)>,
    lists: Vec<List>,
}

/// What has been acknowledged of one role's list.
#[derive(Default)]
struct List {
    appends: AtomicU64,
    /// One more than the highest index.
    length: AtomicU64,
}

/// A request that is ready to be sent.
pub enum Prepared {
    Read(u32),
    Append(u32, Bytes),
    Get(usize),
    /// A body, and the seed that makes it again.
    Put(Bytes, u64),
}

/// An acknowledged chunk's name and seed.
pub type Written = (Hash, u64);

fn body(seed: u64, bytes: usize) -> Bytes {
    let mut body = vec![0; bytes];
    Rng::new(seed).fill(&mut body);
    body.into()
}

/// The arguments that append 100 bytes, which start with the role's number.
pub fn value(role: u32, noise: u64) -> Bytes {
    const FILLER: &str =
        "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789+-*/=<>()[].,:;!?#%&@";
    format!(r#"{{"value":"{role}-{noise:016x}{}"}}"#, &FILLER[role.max(1).ilog10() as usize..])
        .into()
}

/// Runs `each` on every number below `count`, through 64 native callers.
pub async fn for_each<F: Future<Output = Result<()>> + Send>(
    client: &Client,
    count: usize,
    each: impl Fn(Frontend, usize) -> F + Clone + Send + 'static,
) -> Result<()> {
    let share = |first: usize| {
        let (client, each) = (client.clone(), each.clone());
        async move {
            for number in (first..count).step_by(64) {
                each(Frontend::Native(client.clone()), number).await?;
            }
            Ok(())
        }
    };
    (0..64).map(share).collect::<JoinSet<_>>().join_all().await.into_iter().collect()
}

impl Workload {
    /// Stores what the requests will need.
    pub async fn fill(kind: Kind, client: &Client) -> Result<Arc<Workload>> {
        let (mut popularity, mut chunks) = (Weighted::zipf(ROLES, 0.9), Vec::new());
        if let Kind::ChunkRead { bytes, chunks: count } = kind {
            popularity = Weighted::zipf(count, 0.99);
            let bodies = (0..count.into()).map(|seed| body(seed, bytes));
            chunks.extend(bodies.map(|body| (Hash::of(&body), body)));
        }
        let lists = (0..if kind.is_for_roles() { ROLES } else { 0 }).map(|_| List::default());
        let workload = Arc::new(Workload { kind, popularity, chunks, lists: lists.collect() });
        let (shared, count) = (workload.clone(), workload.chunks.len().max(workload.lists.len()));
        for_each(client, count, move |mut frontend, number| {
            let (workload, role) = (shared.clone(), number as u32);
            async move {
                match workload.chunks.get(number) {
                    Some((_, body)) => frontend.put(body.clone()).await.map(drop),
                    None => workload.append(&mut frontend, role, value(role, 0)).await,
                }
            }
        })
        .await?;
        Ok(workload)
    }

    /// Makes a request. This is not timed.
    pub fn prepare(&self, rng: &mut Rng) -> Prepared {
        let (key, seed) = (self.popularity.draw(rng), rng.u64());
        match self.kind {
            Kind::RoleRead => Prepared::Read(key as u32),
            Kind::RoleUpdate => Prepared::Append(key as u32, value(key as u32, seed)),
            Kind::ChunkRead { .. } => Prepared::Get(key),
            Kind::ChunkWrite { bytes } => Prepared::Put(body(seed, bytes), seed),
        }
    }

    /// Sends a request and checks its answer.
    pub async fn send(
        &self,
        frontend: &mut Frontend,
        request: Prepared,
    ) -> Result<Option<Written>> {
        match request {
            Prepared::Read(role) => self.read(frontend, role).await?,
            Prepared::Append(role, args) => self.append(frontend, role, args).await?,
            Prepared::Get(key) => {
                let (hash, body) = &self.chunks[key];
                ensure!(matches(&frontend.get(*hash).await?, body), "{hash} has the wrong bytes");
            }
            Prepared::Put(body, seed) => return Ok(Some((frontend.put(body).await?, seed))),
        }
        Ok(None)
    }

    /// No append may be under way, so that the length is known.
    async fn read(&self, frontend: &mut Frontend, role: u32) -> Result<()> {
        #[derive(Deserialize)]
        struct Page<'a> {
            length: u64,
            #[serde(borrow)]
            values: [&'a str; 1],
        }
        let reply = frontend.list(role, "read", Bytes::from_static(b"{}")).await?;
        let Page { length, values: [value] } = serde_json::from_slice(&reply)?;
        let appends = self.lists[role as usize].appends.load(SeqCst);
        ensure!(length == appends, "list {role} has {length} values after {appends} appends");
        let owner = value.split_once('-').and_then(|(number, _)| number.parse().ok());
        ensure!(owner == Some(role), "list {role} has the wrong value {value:?}");
        Ok(())
    }

    async fn append(&self, frontend: &mut Frontend, role: u32, args: Bytes) -> Result<()> {
        #[derive(Deserialize)]
        struct Appended {
            index: u64,
        }
        let list = &self.lists[role as usize];
        let known = list.length.load(SeqCst);
        let Appended { index } =
            serde_json::from_slice(&frontend.list(role, "append", args).await?)?;
        ensure!(index >= known, "list {role} gave the index {index} when it had {known} values");
        list.length.fetch_max(index + 1, SeqCst);
        list.appends.fetch_add(1, SeqCst);
        Ok(())
    }

    /// Reads back some of one caller's chunks, evenly spaced, and says how many.
    pub async fn check_chunks(
        &self,
        frontend: &mut Frontend,
        written: &[Written],
    ) -> Result<usize> {
        let Kind::ChunkWrite { bytes } = self.kind else { return Ok(0) };
        let sample = written.iter().rev().step_by(written.len() / READ_BACK + 1);
        for &(hash, seed) in sample.clone() {
            let expected = body(seed, bytes);
            ensure!(matches(&frontend.get(hash).await?, &expected), "{hash} has the wrong bytes");
        }
        Ok(sample.len())
    }

    /// Checks that each list has as many values as were acknowledged, and says how many lists.
    pub async fn check_lists(self: Arc<Self>, client: &Client) -> Result<usize> {
        let count = self.lists.len();
        for_each(client, count, move |mut frontend, role| {
            let workload = self.clone();
            async move { workload.read(&mut frontend, role as u32).await }
        })
        .await?;
        Ok(count)
    }
}
