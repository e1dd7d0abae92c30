//! A process that carries some sites' load for a live run, and takes its cues on standard input.

use super::{Clients, GatewayOptions, Gateways, Share, Target, runtime};
use anyhow::{Context, Result, bail};
use selvedge_client::{ClientCredentials, Faults};
use selvedge_scenario::{Bodies, Part, Scenario, Workload};
use selvedge_types::net::SocketAddr;
use selvedge_types::{Duration, Time};
use serde::{Deserialize, Serialize};
use std::{path::PathBuf, sync::Arc};

/// With more links than this between clients and peers, they are opened before the preload, at a
/// pace that one machine can keep. Otherwise the load would measure their handshakes.
const MANY_LINKS: usize = 20_000;
const TIME_PER_LINK: Duration = Duration::from_micros(100);

/// One line of JSON. The worker prints an empty line when it has finished each stage.
#[derive(Clone, Serialize, Deserialize)]
pub enum Cue {
    Preload(Box<Setup>),
    Load {
        start: Time,
    },
    ReadBack {
        sites: Vec<usize>,
        share: PathBuf,
    },
    /// The fault file has changed. This may come at any time.
    Faults,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Setup {
    pub scenario: String,
    pub seed: u64,
    pub sites: Vec<usize>,
    pub seeds: Vec<SocketAddr>,
    /// Each founder's HTTP address.
    pub gateways: Vec<SocketAddr>,
    pub credentials: PathBuf,
    pub faults: PathBuf,
}

fn next_cue() -> Result<Cue> {
    Ok(serde_json::from_str(&std::io::stdin().lines().next().context("no cue")??)?)
}

/// Does what the `run` that started this process tells it to.
pub fn work() -> Result<()> {
    let Cue::Preload(setup) = next_cue()? else { bail!("the first cue must be to preload") };
    let scenario = Scenario::parse(&setup.scenario)?;
    let links = scenario.fabric.sites * scenario.most_peers();
    let asked = scenario.network.as_ref().and_then(|network| network.keep_links);
    let target = Target {
        workload: Workload::new(&scenario, setup.seed, Bodies::Real, 0),
        credentials: ClientCredentials::load(&setup.credentials)?,
        seeds: setup.seeds,
        keep_links: asked.or((links > MANY_LINKS).then(|| TIME_PER_LINK * links as u32)),
    };
    let faults = || Faults::load(&setup.faults).map(Arc::new);
    let runtime = runtime(setup.sites.len())?;
    let clients = runtime.block_on(Clients::connect(&target, &setup.sites, Some(faults()?)))?;
    let opening = target.keep_links.unwrap_or_default() * 5 / 4;
    runtime.block_on(async { tokio::time::sleep(opening).await });
    let findings = runtime.block_on(clients.preload(Part::default()))?;
    println!();

    let mut load = None;
    let (sites, path) = loop {
        match runtime.block_on(runtime.spawn_blocking(next_cue))?? {
            Cue::Load { start } => {
                let clients = clients.through(|site| {
                    let peers = target.workload.topology().members(site);
                    let addresses = peers.map(|peer| setup.gateways[peer]).collect();
                    let options = GatewayOptions { addresses, share: scenario.loads()[0].1.http };
                    Arc::new(Gateways::new(options, &target.credentials.token, site as u64))
                });
                load = Some(runtime.spawn(async move {
                    let before = clients.wan_bytes().await;
                    let records = clients.load(Part::default(), start).await;
                    let wan_bytes = clients.wan_bytes().await - before;
                    println!();
                    records.map(|records| Share { records, wan_bytes, ..Share::default() })
                }));
            }
            Cue::Faults => {
                let faults = faults()?;
                for (_, client) in &clients.at {
                    runtime.block_on(client.set_faults(faults.clone()));
                }
            }
            Cue::ReadBack { sites, share } => break (sites, share),
            Cue::Preload(_) => bail!("the preload is over"),
        }
    };
    drop(clients);
    let target = Target { keep_links: None, ..target };
    runtime.block_on(async {
        let mut share = Share { findings, ..load.context("there was no load")?.await?? };
        let readers = Clients::connect(&target, &sites, Some(faults()?)).await?;
        share.findings.extend(readers.read_back(&share.records).await?);
        share.save(&path)
    })?;
    println!();
    Ok(())
}
