//! `selvedge issue`: makes credentials for a host's peers.

use crate::Program;
use anyhow::{Context, Result, ensure};
use selvedge_live::{Authority, HostTerms, check_size};
use selvedge_scenario::Capacity;
use selvedge_types::SmolStr;
use std::io::{Write, stdout};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

/// Make credentials for a host's peers: to join the fabric, or anew after `rotate`.
#[derive(clap::Args)]
pub struct Args {
    /// The folder that `init` made.
    #[arg(long)]
    dir: PathBuf,
    /// The host's name. Its peers are NAME-0, NAME-1 and so on.
    #[arg(long, value_name = "NAME")]
    host: String,
    /// How many peers the host runs.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    peers: u16,
    /// Fixes the host's site. This limit and the next two stay when the host is renewed.
    #[arg(long, value_parser = parse_site)]
    site: Option<SmolStr>,
    /// The most that the host may hold, such as 2TB. Its peers get equal parts.
    #[arg(long, value_name = "SIZE")]
    max_size: Option<Capacity>,
    /// How long the credentials may lie unused, such as 7d. A peer that has joined keeps its own.
    #[arg(long, value_name = "TIME", value_parser = parse_seconds)]
    expires: Option<u32>,
    /// Puts the host's site in this region as it joins, if the site is new or was never given one.
    #[arg(long, value_parser = super::regions::parse_name)]
    region: Option<SmolStr>,
    /// Declares that the last of them is the fabric's only peer, and lets it act alone. Give it only
    /// if the fabric has no other peer, up or down.
    // Lets a fabric of one from an earlier release start. Off, since an old copy of a folder would
    // act as a fabric of its own. Turn it on for that upgrade. See
    // journal/bugs/views/copy-from-a-fabric-of-one.md.
    #[arg(long)]
    alone: bool,
}

fn parse_site(text: &str) -> Result<SmolStr> {
    selvedge_view::Applicant::check_text("site", text).map_err(anyhow::Error::msg)?;
    Ok(text.into())
}

fn parse_seconds(text: &str) -> Result<u32> {
    let seconds = u32::try_from(humantime::parse_duration(text)?.as_secs());
    seconds.ok().filter(|&it| it > 0).context("give a time from 1s to 136 years")
}

pub fn run(args: Args, _: &Program) -> Result<ExitCode> {
    let (mut authority, _lock) = Authority::lock(&args.dir)?;
    let bundle = Bundle::of_host(&args.dir, &args.host);
    let first = if args.alone { args.peers - 1 } else { 0 };
    let names = Vec::from_iter((first..args.peers).map(|it| Bundle::peer_name(&args.host, it)));
    if args.alone {
        authority.let_act_alone(&names[0]);
    }
    let sole = authority.sole_peer();
    if let Some(joiner) = sole.and_then(|sole| names.iter().find(|it| *it != sole)) {
        authority.grow(joiner)?;
    }
    // Everything is checked before anything is written.
    let (site, max_size, expires) = (args.site, args.max_size.map(|it| it.0), args.expires);
    ensure!(max_size <= Some(i64::MAX as u64), "--max-size is too large");
    let given = HostTerms { site, region: args.region, max_size, expires };
    let terms = authority.amend_terms(&args.host, given.clone()).for_each_of(args.peers);
    terms.max_size.map(check_size).transpose().context("--max-size is too small")?;
    let beyond = bundle.credentials(&Bundle::peer_name(&args.host, args.peers));
    ensure!(
        terms.max_size.is_none() || !beyond.exists(),
        "{} has more peers than {}, which would pass its --max-size together: give --peers, or \
         delete {} if that peer has been removed",
        args.host,
        args.peers,
        beyond.display()
    );
    let issue = |name: &String| authority.issue_on(name, terms.clone());
    let issued: Vec<_> = names.iter().map(issue).collect::<Result<_>>()?;
    // A repeat writes everything again, since the first try may have been cut short.
    let growth = authority.growth().filter(|(_, joiner)| names.iter().any(|it| it == *joiner));
    if args.alone || growth.is_some() || given != HostTerms::default() {
        authority.save_in(&args.dir)?;
    }
    for credentials in issued {
        credentials.save(bundle.credentials(&credentials.name))?;
    }
    writeln!(stdout(), "Copy {} to the host, and start or restart its peers.", bundle.0.display())?;
    if let Some((sole, joiner)) = growth {
        let host = sole.rsplit_once('-').map_or(&**sole, |(host, _)| host);
        let file = Bundle::of_host(&args.dir, host).credentials(sole);
        authority.issue_on(sole, authority.terms_of(host).for_each_of(1))?.save(&file)?;
        writeln!(
            stdout(),
            "The fabric had one peer, so it gets a new key and new tokens:\n  \
             1. Copy {} over the credentials of {sole}, which needs no restart.\n  \
             2. Start {joiner}. Until it has joined, no other peer can, {sole} serves nothing after \
             a restart, and clients need the old files, now in {}/.\n  \
             3. Hand out the new read.toml, write.toml and admin.toml, and use `rotate --finish`.",
            file.display(),
            Authority::RETIRING,
        )?;
    } else if let Some((_, joiner)) = authority.growth() {
        writeln!(stdout(), "No other peer can join before {joiner} has.")?;
    }
    Ok(ExitCode::SUCCESS)
}

/// The folder of one host: its peers' credentials, data and logs.
pub(super) struct Bundle(pub PathBuf);

impl Bundle {
    pub fn of_host(fabric: &Path, host: &str) -> Bundle {
        Bundle(fabric.join("hosts").join(host))
    }

    pub fn peer_name(host: &str, number: u16) -> String {
        format!("{host}-{number}")
    }

    /// A peer's port follows from its number, so it stays the same when others come and go.
    pub fn peer_address(first: SocketAddr, number: u16) -> Result<SocketAddr> {
        let port = first.port().checked_add(number);
        let port = port.with_context(|| format!("there are too few ports above {first}"))?;
        Ok(SocketAddr::new(first.ip(), port))
    }

    pub fn credentials(&self, peer: &str) -> PathBuf {
        self.0.join("credentials").join(format!("{peer}.toml"))
    }

    pub fn data(&self, peer: &str) -> PathBuf {
        self.0.join("data").join(peer)
    }

    /// The numbers and names of the peers that have credentials here, in order.
    pub fn peers(&self) -> Result<Vec<(u16, String)>> {
        let folder = self.0.join("credentials");
        let entries =
            folder.read_dir().with_context(|| format!("can't read {}", folder.display()))?;
        let parse = |file: &str| {
            let name = file.strip_suffix(".toml")?;
            Some((name.rsplit_once('-')?.1.parse().ok()?, name.to_owned()))
        };
        let mut peers = Vec::new();
        for entry in entries {
            peers.extend(entry?.file_name().to_str().and_then(parse));
        }
        peers.sort_unstable();
        Ok(peers)
    }
}
