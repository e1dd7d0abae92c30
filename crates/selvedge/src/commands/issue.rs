//! `selvedge issue`: makes credentials for a host's peers.

use crate::Program;
use anyhow::{Context, Result};
use selvedge_live::Authority;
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
}

pub fn run(args: Args, _: &Program) -> Result<ExitCode> {
    let authority = Authority::load_from(&args.dir)?;
    let bundle = Bundle::of_host(&args.dir, &args.host);
    for number in 0..args.peers {
        let credentials = authority.issue(&Bundle::peer_name(&args.host, number))?;
        credentials.save(bundle.credentials(&credentials.name))?;
    }
    writeln!(stdout(), "Copy {} to the host, and start or restart its peers.", bundle.0.display())?;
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
