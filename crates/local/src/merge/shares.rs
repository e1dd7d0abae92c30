//! Putting the hosts' records together, with what is missing from them and how their clocks differ.

use super::MergeOptions;
use crate::load::{Reading, Share, share_of_run};
use anyhow::{Context, Result, ensure};
use selvedge_scenario::{Bodies, Evidence, HostClock, Hosts, Part, SiteRecord, Workload};
use selvedge_types::{Duration, PeerId};
use std::collections::{BTreeMap, BTreeSet};

pub struct Summary {
    pub seed: u64,
    /// The bytes that clients got from other sites.
    pub wan_bytes: u64,
    pub hosts: Hosts,
}

pub fn read(options: &MergeOptions, evidence: &mut Evidence) -> Result<Summary> {
    let scenario = &options.scenario;
    let Share { seed, start, .. } = Share::load(options.records.first().context("no records")?)?;
    let (mut wan_bytes, mut clients, mut clocks) = (0, BTreeSet::new(), Vec::new());
    let (mut parts, mut unacknowledged) = (vec![None; scenario.fabric.sites], BTreeSet::new());
    let mut table = super::clients::Table::default();
    for path in &options.records {
        let (mut share, name) = (share_of_run(path, scenario, seed, start)?, path.display());
        for &SiteRecord { site, part, .. } in &share.records {
            let others = *parts[site].get_or_insert(part.others);
            ensure!(others == part.others, "{name} parts site {site} another way");
            ensure!(clients.insert((site, part.index)), "{name} repeats a part of site {site}");
        }
        (evidence.start, evidence.end) = (start, evidence.end.max(share.end));
        wan_bytes += share.wan_bytes;
        unacknowledged.extend(&share.late);
        clocks.push((share.records.iter().map(SiteRecord::client).collect(), share.clocks.clone()));
        table.add(&share);
        let unread = share.take_unread();
        share.findings.push(unread);
        share.add_to(evidence);
    }
    if let Some(path) = &options.clients {
        table.write(path).with_context(|| format!("can't write {}", path.display()))?;
    }
    ensure!(clients.iter().any(|(_, index)| *index == 0), "give the record of a site's first part");

    let expected = parts.iter().enumerate().flat_map(|(site, others)| {
        let others = others.unwrap_or(0);
        (0..=others).map(move |index| (site, Part { index, others }))
    });
    let missing: Vec<_> =
        expected.filter(|(site, part)| !clients.contains(&(*site, part.index))).collect();
    if !missing.is_empty() {
        let workload = Workload::new(scenario, seed, Bodies::Real, start.0);
        unacknowledged
            .extend(missing.iter().flat_map(|&(site, part)| workload.preload_of(site, part)));
    }
    evidence.records.iter_mut().for_each(|record| record.allow_absence(&unacknowledged));

    let (missing_clients, not_preloaded) = (missing.len(), unacknowledged.len());
    let hosts = Hosts { missing_clients, not_preloaded, ..bound_clocks(clocks, evidence) };
    Ok(Summary { seed, wan_bytes, hosts })
}

/// Takes the peer that most hosts read as the common clock.
fn bound_clocks(hosts: Vec<(Vec<usize>, Vec<Reading>)>, evidence: &mut Evidence) -> Hosts {
    let mut readers = BTreeMap::<PeerId, usize>::new();
    for (_, readings) in &hosts {
        let peers: BTreeSet<_> = readings.iter().map(|reading| reading.peer).collect();
        peers.into_iter().for_each(|peer| *readers.entry(peer).or_default() += 1);
    }
    let common = readers.into_iter().max_by_key(|(_, count)| *count).map(|(peer, _)| peer);
    let assumed = i64::try_from(evidence.clock_error.as_nanos()).unwrap_or(i64::MAX);
    let (mut measured, mut unmeasured_clocks) = (Vec::new(), 0);
    for (clients, readings) in hosts {
        // The span of the readings before and after the load covers a steady drift between them.
        let bounds =
            readings.iter().filter(|it| Some(it.peer) == common).map(|it| (it.least, it.most));
        let bounds = bounds.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
        measured.extend(bounds);
        unmeasured_clocks += usize::from(bounds.is_none());
        let (least, most) = bounds.unwrap_or((-assumed, assumed));
        evidence.clocks.push(HostClock { clients, offset_ns: least..=most });
    }
    let (leasts, mosts) = (measured.iter().map(|it| it.0), measured.iter().map(|it| it.1));
    let apart = leasts.max().zip(mosts.min()).map_or(0, |(least, most)| (least - most).max(0));
    let doubt = measured.iter().map(|(least, most)| most - least).max().unwrap_or(0);
    evidence.clock_error = evidence.clock_error.max(Duration::from_nanos(apart as u64));
    let (clocks_apart_ms, clock_doubt_ms) = (apart as f64 / 1e6, doubt as f64 / 1e6);
    Hosts { unmeasured_clocks, clocks_apart_ms, clock_doubt_ms, ..Hosts::default() }
}
