//! `selvedge regions`.

use crate::Program;
use crate::cli::{Fabric, output};
use anyhow::{Context, Result, ensure};
use selvedge_types::SmolStr;
use selvedge_types::operation::{Operation, Order, SiteRegion};
use selvedge_view::{Applicant, View};
use serde::Serialize;
use std::collections::BTreeMap;
use std::process::ExitCode;

/// List the regions, or put sites in them, so that no blackout takes two copies of a slot
#[derive(clap::Args)]
pub struct Args {
    /// A region, and sites to put in it. Name all regions at once, so that slots move only once
    #[arg(value_name = "REGION=SITE,...", value_parser = parse)]
    regions: Vec<Sites>,
    /// Takes a site out of its region, so that it counts as one by itself
    #[arg(long, value_name = "SITE")]
    none: Vec<SmolStr>,
    #[command(flatten)]
    fabric: Fabric,
}

/// The sites of one region, as an option gives them.
#[derive(Clone)]
pub(super) struct Sites(pub Vec<SiteRegion>);

pub(super) fn parse(text: &str) -> Result<Sites> {
    let (region, sites) = text.split_once('=').context("write REGION=SITE,SITE and so on")?;
    let region = parse_name(region)?;
    let placed = |site: &str| {
        ensure!(!site.trim().is_empty(), "a site's name is missing");
        Ok(SiteRegion { site: site.into(), region: Some(region.clone()) })
    };
    sites.split(',').map(placed).collect::<Result<_>>().map(Sites)
}

pub(super) fn parse_name(text: &str) -> Result<SmolStr> {
    Applicant::check_text("region", text.trim()).map_err(anyhow::Error::msg)?;
    Ok(text.trim().into())
}

/// One named region.
#[derive(Serialize)]
pub(super) struct Summary {
    sites: Vec<SmolStr>,
    peers: usize,
    peers_up: usize,
}

impl Summary {
    pub fn all(view: &View) -> BTreeMap<SmolStr, Summary> {
        let summary = |sites: Vec<_>| {
            let peers = || sites.iter().flat_map(|&site| view.site_members(site));
            Summary {
                sites: sites.iter().map(|&site| view.site_name(site).into()).collect(),
                peers: peers().count(),
                peers_up: peers().filter(|&&peer| view.is_up(peer)).count(),
            }
        };
        view.regions().into_iter().map(|(name, sites)| (name.into(), summary(sites))).collect()
    }

    pub fn text(&self, name: &str) -> String {
        format!(
            "{name}: {} of {} peers up, in {} sites",
            self.peers_up,
            self.peers,
            self.sites.len()
        )
    }
}

pub fn run(Args { regions, none, fabric }: Args, _: &Program) -> Result<ExitCode> {
    let alone = none.into_iter().map(|site| SiteRegion { site, region: None });
    let named = Vec::from_iter(regions.into_iter().flat_map(|it| it.0).chain(alone));
    if named.is_empty() {
        return fabric.survey(async |session| show(session.output, &session.view()));
    }
    fabric.run(async |session| {
        session.client.execute(Operation::Order(Order::NameRegions(named))).await?;
        let view = super::orders::catch_up(async || session.client.current_view().await).await?;
        show(session.output, &view)
    })
}

fn show(output: output::Output, view: &View) -> Result<()> {
    let regions = Summary::all(view);
    let mut alone: Vec<_> =
        view.describe_all().filter(|it| it.region.is_none()).map(|it| it.site).collect();
    let peers_alone = alone.len();
    alone.sort_unstable();
    alone.dedup();
    let report = serde_json::json!({ "regions": regions, "sites_without_region": alone });
    output.print(&report, || {
        let named = regions
            .iter()
            .map(|(name, it)| [name.to_string(), it.peers.to_string(), it.sites.join(", ")]);
        let rest = (!alone.is_empty())
            .then(|| ["(none)".into(), peers_alone.to_string(), alone.join(", ")]);
        output::table(&["REGION", "PEERS", "SITES"], named.chain(rest))
    })
}
