//! `selvedge init`: makes the credentials and the plan of a fabric for several hosts.

use super::found::Papers;
use super::issue::Bundle;
use super::{regions, scenario_file};
use crate::Program;
use crate::cli::{is_name, resolve_peer};
use anyhow::{Context, Result, bail, ensure};
use selvedge_live::{Authority, HostTerms, check_size};
use selvedge_scenario::{Capacity, Scenario, peer_name};
use selvedge_types::{Duration, SmolStr};
use selvedge_view::{Applicant, DEFAULT_SLOTS, Founding, Grace, View};
use std::collections::BTreeMap;
use std::io::{Write, stdout};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

/// Plan a fabric: make its authority, its tokens and credentials for each founding host.
///
/// Start the hosts, and then give `found`.
#[derive(clap::Args)]
pub struct Args {
    /// A new folder for the results.
    #[arg(long)]
    dir: PathBuf,
    /// A founding host, whose peers take ports from PORT up and each have SIZE. More hosts can join later.
    #[arg(long = "host", required = true, value_name = "NAME,SITE,HOST:PORT[,PEERS[,SIZE]]", value_parser = parse_host)]
    hosts: Vec<FoundingHost>,
    /// Sites that one blackout may take together. A slot's copies go to different regions.
    #[arg(long = "region", value_name = "REGION=SITE,...", value_parser = regions::parse)]
    regions: Vec<regions::Sites>,
    /// Keeps KIND/0 to KIND/(COUNT - 1) always on. A bare count is for the kind `list`.
    #[arg(long, value_name = "[KIND=]COUNT", value_parser = parse_roles)]
    roles: Vec<(SmolStr, u32)>,
    /// The units of placement. It can't be changed later.
    #[arg(long, default_value_t = DEFAULT_SLOTS)]
    slots: u32,
    /// How long a peer may be down before its data is copied elsewhere
    /// [default: 10m, and 1h when most of its site is down]
    #[arg(long, value_parser = humantime::parse_duration)]
    grace: Option<Duration>,
    /// Plans this scenario's fabric, for `load` and `report`. Give the hosts site by site.
    /// Their peers are named peer-0, peer-1 and so on, and peer-N takes PORT + N.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["roles", "slots", "grace", "regions"], help_heading = "Testing")]
    scenario: Option<PathBuf>,
}

#[derive(Clone)]
struct FoundingHost {
    name: String,
    site: SmolStr,
    address: SocketAddr,
    /// The host of that address, if it was given as a name.
    dns_name: Option<String>,
    peers: u16,
    size: Option<Capacity>,
}

impl FoundingHost {
    /// How to write one of its addresses. A name may come to stand for another.
    fn at(&self, address: SocketAddr) -> String {
        self.dns_name.as_ref().map_or(address.to_string(), |it| format!("{it}:{}", address.port()))
    }
}

fn parse_host(text: &str) -> Result<FoundingHost> {
    let (name, site, address, peers, size) = match text.split(',').collect::<Vec<_>>()[..] {
        [name, site, address] => (name, site, address, 1, None),
        [name, site, address, peers] => (name, site, address, peers.parse()?, None),
        [name, site, address, peers, size] => (name, site, address, peers.parse()?, Some(size)),
        _ => bail!("write NAME,SITE,HOST:PORT, and then perhaps ,PEERS or ,PEERS,SIZE"),
    };
    let size: Option<Capacity> = size.map(str::parse).transpose().map_err(anyhow::Error::msg)?;
    size.map(|size| check_size(size.0)).transpose()?;
    ensure!(peers > 0, "a host has at least one peer");
    let dns_name = address.rsplit_once(':').filter(|_| is_name(address)).map(|it| it.0.into());
    let address = resolve_peer(address)?[0];
    ensure!(!address.ip().is_unspecified() && address.port() != 0, "others can't dial {address}");
    Ok(FoundingHost { name: name.into(), site: site.into(), address, dns_name, peers, size })
}

fn parse_roles(text: &str) -> Result<(SmolStr, u32)> {
    let (kind, count) = text.split_once('=').unwrap_or(("list", text));
    Ok((kind.into(), count.parse()?))
}

/// The scenario's founding at the addresses of `given`, whose peers must be at the same sites.
fn fit(given: Founding, scenario: &Scenario, kinds: &[SmolStr]) -> Result<Founding> {
    let (has, wants) = (given.members.len(), scenario.fabric.peers);
    ensure!(has == wants, "the hosts have {has} peers, and the scenario has {wants}");
    let wanted = scenario.founding(given.fabric, kinds, |peer| given.members[peer].address);
    for (Applicant { name, site, .. }, has) in wanted.members.iter().zip(&given.members) {
        ensure!(*site == has.site, "the scenario has {name} at {site}, not at {}", has.site);
    }
    Ok(wanted)
}

pub fn run(args: Args, program: &Program) -> Result<ExitCode> {
    let (dir, kinds) = (&args.dir, program.registry().kinds());
    let is_new = dir.read_dir().map_or(true, |mut entries| entries.next().is_none());
    ensure!(is_new, "{} is not empty, and a fabric is founded only once", dir.display());
    for (kind, _) in &args.roles {
        ensure!(kinds.contains(kind), "this program has no role kind {kind:?}");
    }

    // Everything is checked before anything is written.
    let scenario = args.scenario.as_deref().map(scenario_file::read).transpose()?;
    let mut authority = Authority::generate()?;
    let (mut members, mut founders, mut firsts) = (Vec::new(), Vec::new(), Vec::new());
    for host in &args.hosts {
        let first = members.len();
        // A peer that is started with a mistyped site is then refused.
        let site = HostTerms { site: Some(host.site.clone()), ..HostTerms::default() };
        let terms = authority.amend_terms(&host.name, site).for_each_of(host.peers);
        for mut number in 0..host.peers {
            // The host's name becomes a folder's, and this checks it.
            let name = Bundle::peer_name(&host.name, number);
            let mut credentials = authority.issue_on(&name, terms.clone())?;
            if scenario.is_some() {
                number = members.len().try_into()?;
                credentials = authority.issue_on(&peer_name(members.len()), terms.clone())?;
            }
            members.push(Applicant {
                name: credentials.name.clone(),
                site: host.site.clone(),
                address: Bundle::peer_address(host.address, number)?,
                weight: 1,
                kinds: kinds.clone(),
            });
            founders.push((Bundle::of_host(dir, &host.name), credentials));
        }
        firsts.push(members[first].address);
    }
    let mut taken = BTreeMap::new();
    for Applicant { name, address, .. } in &members {
        if let Some(other) = taken.insert(address, name) {
            bail!("{other} and {name} would both be at {address}: each peer takes the next port");
        }
    }
    let (fabric, grace) = (authority.fabric(), args.grace.map_or_else(Grace::default, Grace::of));
    let founding = Founding { fabric, slots: args.slots, members, declared: args.roles, grace };
    let founding = match &scenario {
        Some(scenario) => fit(founding, scenario, &kinds)?,
        None => founding,
    };
    let regions = args.regions.into_iter().flat_map(|it| it.0);
    let regions =
        Vec::from_iter(regions.chain(scenario.iter().flat_map(Scenario::founding_regions)));
    let each = args.hosts.iter().flat_map(|host| vec![host.size; host.peers.into()]);
    let sizes: Vec<_> = each.map(|size| size.map(|it| it.0)).collect();
    ensure!(
        scenario.is_none_or(|it| {
            it.fabric.sizes.is_empty()
                || (0..).zip(&sizes).all(|(n, &size)| size == it.fabric.size_of(n))
        }),
        "the hosts' sizes are not the scenario's"
    );
    let view = View::found_with_sizes(founding, |peer| sizes[peer])
        .and_then(|view| view.in_regions(&regions))
        .context("can't found the fabric")?;
    super::found::check_plan(&view)?;

    if let [(_, sole)] = &mut founders[..] {
        authority.let_act_alone(&sole.name);
        *sole = authority.issue_on(&sole.name, sole.terms.clone())?;
    }
    authority.save_in(dir)?;
    let hosts = args.hosts.iter().flat_map(|host| vec![host; host.peers.into()]);
    let dialled = hosts.zip(view.members()).map(|(host, (_, member))| host.at(member.address));
    Papers(dir).save_plan(&view, dialled.collect())?;
    for (bundle, credentials) in &founders {
        credentials.save(bundle.credentials(&credentials.name))?;
    }

    writeln!(
        stdout(),
        "Planned fabric {fabric} with {} peers in {}.",
        founders.len(),
        dir.display()
    )?;
    writeln!(
        stdout(),
        "Keep {} secret. Clients use read.toml, write.toml or admin.toml.",
        Authority::FILE
    )?;
    writeln!(stdout(), "Move each folder under hosts/ to its host, and start it there:")?;
    let program = crate::cli::wording::program();
    let each = args.hosts.iter().zip(&firsts).map(|(host, &first)| host.at(first));
    let mut seeds: Vec<_> = each.take(5).collect();
    // On an empty folder, the first peer needs a seed besides itself.
    if matches!(&args.hosts[..], [only] if only.peers > 1) {
        seeds.push(args.hosts[0].at(Bundle::peer_address(firsts[0], 1)?));
    }
    for host @ FoundingHost { name, site, size, .. } in &args.hosts {
        let address = host.at(host.address);
        let (site, seeds) = (shlex::try_quote(site)?, seeds.join(","));
        let size = size.map_or(String::new(), |size| format!(" --size {size}"));
        writeln!(
            stdout(),
            "  {program} host --dir {name} --site {site} --advertise {address} --seed {seeds}{size}"
        )?;
    }
    let dir = dir.to_string_lossy();
    writeln!(stdout(), "Then, from here:\n  {program} found --dir {}", shlex::try_quote(&dir)?)?;
    Ok(ExitCode::SUCCESS)
}
