//! Native clients that carry a scenario's requests.

use super::gateways::Gateways;
use crate::now;
use anyhow::Result;
use selvedge_client::{Client, ClientCredentials, Faults, Options};
use selvedge_links::Next;
use selvedge_scenario::{
    Errands, Findings, Part, SiteLoad, SiteRecord, Source, Workload, site_name,
};
use selvedge_types::net::SocketAddr;
use selvedge_types::{Duration, Hash, Time};
use std::task::{Context, Poll};
use std::{collections::BTreeMap, sync::Arc, time::Instant};
use tokio::sync::mpsc;

/// Keeps the sleep of a source that has no deadline within what timers take.
const LONGEST_SLEEP: Duration = Duration::from_secs(1);

/// With the alarm's own slack, a request leaves 1 ms late, unless an answer wakes the process sooner.
/// That counts in its latency.
const LAG: Duration = Duration::from_micros(500);

/// How to reach the fabric, and what to ask of it.
#[derive(Clone)]
pub struct Target {
    pub workload: Arc<Workload>,
    pub credentials: ClientCredentials,
    pub seeds: Vec<SocketAddr>,
    pub keep_links: Option<Duration>,
}

/// One client at each of some sites.
#[derive(Clone)]
pub struct Clients {
    workload: Arc<Workload>,
    pub at: Vec<(usize, Client)>,
    /// By site: they carry some of the requests in its client's place.
    gateways: BTreeMap<usize, Arc<Gateways>>,
}

impl Clients {
    pub async fn connect(
        target: &Target,
        sites: &[usize],
        faults: Option<Arc<Faults>>,
    ) -> Result<Clients> {
        let mut at = Vec::new();
        for &site in sites {
            let options = Options {
                site: Some(site_name(site)),
                // A link to every peer, so that no request waits for a handshake twice.
                max_links: target.workload.scenario().most_peers() + 1,
                keep_links: target.keep_links,
                cache_bytes: target.workload.scenario().client_cache_bytes(),
                faults: faults.clone(),
                ..Options::new(target.credentials.clone(), target.seeds.clone())
            };
            at.push((site, Client::start(options)?));
        }
        Ok(Clients { workload: target.workload.clone(), at, gateways: BTreeMap::new() })
    }

    pub fn through(&self, of_site: impl Fn(usize) -> Arc<Gateways>) -> Clients {
        let gateways = self.at.iter().map(|&(site, _)| (site, of_site(site))).collect();
        Clients { gateways, ..self.clone() }
    }

    pub async fn preload(&self, part: Part) -> Result<Vec<Findings>> {
        let errands =
            self.at.iter().map(|(site, _)| Errands::preload_part(&self.workload, *site, part));
        Ok(self.drive(errands).await?.into_iter().map(Errands::into_findings).collect())
    }

    /// Preloads until `deadline` at the latest. Also gives the chunks that came too late.
    pub async fn preload_until(
        &self,
        part: Part,
        deadline: Time,
    ) -> Result<(Vec<Findings>, Vec<Hash>)> {
        let errands = self.at.iter().map(|(site, _)| {
            Errands::preload_part(&self.workload, *site, part).persisting(deadline - now())
        });
        let errands = self.drive_until(errands, deadline).await?.into_iter();
        let (findings, late): (_, Vec<_>) = errands.map(Errands::cut_short).unzip();
        Ok((findings, late.concat()))
    }

    pub async fn load(&self, part: Part, start: Time) -> Result<Vec<SiteRecord>> {
        let loads =
            self.at.iter().map(|(site, _)| SiteLoad::of_part(&self.workload, *site, part, start));
        Ok(self.drive(loads).await?.into_iter().map(SiteLoad::into_record).collect())
    }

    pub async fn read_back(&self, records: &[SiteRecord]) -> Result<Vec<Findings>> {
        let errands = Errands::read_back(&self.workload, records, self.at.len());
        Ok(self.drive(errands.into_iter()).await?.into_iter().map(Errands::into_findings).collect())
    }

    /// Reads what `earlier` left unread, and tries each item for `patience`.
    pub async fn read_again(
        &self,
        records: &[SiteRecord],
        earlier: &Findings,
        patience: Duration,
    ) -> Result<Vec<Findings>> {
        let errands = Errands::read_back(&self.workload, records, self.at.len()).into_iter();
        let errands = errands.map(|errands| errands.left_over(earlier).persisting(patience));
        Ok(self.drive(errands).await?.into_iter().map(Errands::into_findings).collect())
    }

    /// The bytes that these clients have received from other sites.
    pub async fn wan_bytes(&self) -> u64 {
        let mut bytes = 0;
        for (_, client) in &self.at {
            bytes += client.traffic().await.wan_bytes;
        }
        bytes
    }

    /// Runs one source on each client, all at once, until they are done.
    async fn drive<S: Source + 'static>(&self, sources: impl Iterator<Item = S>) -> Result<Vec<S>> {
        self.drive_until(sources, Time::NEVER).await
    }

    async fn drive_until<S: Source + 'static>(
        &self,
        sources: impl Iterator<Item = S>,
        end: Time,
    ) -> Result<Vec<S>> {
        let spawn = |(source, (site, client)): (S, &(usize, Client))| {
            tokio::spawn(drive(client.clone(), self.gateways.get(site).cloned(), source, end))
        };
        let mut sources_done = Vec::new();
        for task in sources.zip(&self.at).map(spawn).collect::<Vec<_>>() {
            sources_done.push(task.await??);
        }
        Ok(sources_done)
    }
}

/// Submits what `source` asks, until it is done or `end` has come.
pub async fn drive<S: Source>(
    client: Client,
    gateways: Option<Arc<Gateways>>,
    mut source: S,
    end: Time,
) -> Result<S> {
    // It holds one entry at most for each open request, and those end within their patience.
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let round = |cx: &mut Context| {
        while let Poll::Ready(Some((at, op, outcome))) = receiver.poll_recv(cx) {
            source.finish(at, op, outcome);
        }
        while let Some((op, operation)) = source.poll(now()) {
            let sender = sender.clone();
            let done = move |outcome| drop(sender.send((now(), op, outcome)));
            match gateways.as_ref().filter(|gateways| gateways.carries(op.0)).cloned() {
                Some(gateways) => {
                    drop(tokio::spawn(async move { done(gateways.execute(operation).await) }))
                }
                None => client.submit_with(operation, done),
            }
        }
        let now = now();
        if source.is_done() || now >= end {
            return Next::Exit(());
        }
        Next::Wait(Some(
            Instant::now() + (source.deadline().min(end) - now).min(LONGEST_SLEEP) + LAG,
        ))
    };
    selvedge_links::drive(round)?.await;
    Ok(source)
}
