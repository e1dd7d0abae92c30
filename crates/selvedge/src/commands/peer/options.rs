//! A peer's options, from flags, the environment and a file, in that order of precedence.

use anyhow::{Context, Result};
use selvedge_scenario::{Capacity, Rate};
use serde::Deserialize;
use std::net::IpAddr;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

/// Each is also a key of the config file.
#[derive(clap::Args, Default, Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
pub struct Options {
    /// The peer's credentials, from `init` or `issue`. Keep them outside the data folder.
    #[arg(long, env = "SELVEDGE_PEER_CREDENTIALS", value_name = "FILE")]
    pub credentials: Option<PathBuf>,
    /// The data folder. A peer whose folder is empty joins through its seeds.
    #[arg(long, env = "SELVEDGE_PEER_DIR")]
    pub dir: Option<PathBuf>,
    /// Names the peers that may fail together with this one [default: as its credentials fix it]
    #[arg(long, env = "SELVEDGE_PEER_SITE")]
    pub site: Option<String>,
    /// Where to listen for peers and native clients [default: 127.0.0.1:7000]
    #[arg(long, env = "SELVEDGE_PEER_LISTEN", value_name = "HOST:PORT")]
    pub listen: Option<String>,
    /// Where others reach this peer [default: where it listens]
    #[arg(long, env = "SELVEDGE_PEER_ADVERTISE", value_name = "HOST:PORT")]
    pub advertise: Option<String>,
    /// The address that a peer of the fabric advertises. Give several.
    #[arg(
        long = "seed",
        env = "SELVEDGE_PEER_SEEDS",
        value_name = "HOST:PORT",
        value_delimiter = ','
    )]
    pub seeds: Option<Vec<String>>,
    /// The most that the data folder may take, such as 500GB. It sets the peer's share of the data
    /// [default: what is free on its disk, less a reserve]
    #[arg(long, env = "SELVEDGE_PEER_SIZE")]
    pub size: Option<Capacity>,
    /// This peer's share of the data, relative to others, if it has no size [default: 1]
    #[arg(long, env = "SELVEDGE_PEER_WEIGHT")]
    pub weight: Option<u16>,
    /// The most of its disk that this peer gives to its site's cache, in MiB [default: 4096]
    #[arg(long, env = "SELVEDGE_PEER_CACHE_MIB", value_name = "MIB")]
    pub cache_mib: Option<u32>,
    /// Where to serve HTTP [default: 127.0.0.1:8000]
    #[arg(long, env = "SELVEDGE_PEER_HTTP", value_name = "HOST:PORT")]
    pub http: Option<String>,
    /// Also serves datasets through S3 here: public ones to anyone, and others for a token's keys.
    // Gains readers that speak only S3. Off, since it takes a second port. Turn it on wherever public
    // datasets are read. See journal/decisions/disks/datasets-over-s3.md.
    #[arg(long, env = "SELVEDGE_PEER_S3", value_name = "HOST:PORT")]
    pub s3: Option<String>,
    /// Serves HTTPS instead, with this certificate chain in PEM.
    // Keeps tokens and data secret on the way. Off, since it takes your own certificate, and the
    // gateway listens on loopback. Turn it on to serve other machines. The gain is not measured,
    // and has no journal entry.
    #[arg(long, env = "SELVEDGE_PEER_HTTPS_CERT", value_name = "FILE")]
    pub https_cert: Option<PathBuf>,
    /// The key of that certificate, in PEM.
    #[arg(long, env = "SELVEDGE_PEER_HTTPS_KEY", value_name = "FILE")]
    pub https_key: Option<PathBuf>,
    /// Serves plain HTTP beyond loopback, although tokens then cross the network unencrypted.
    // Gains a gateway that needs no certificate. Off, since whoever sees the traffic gets the
    // tokens. Turn it on behind a proxy that ends TLS, or on a network that you trust. The gain is
    // not measured, and has no journal entry.
    #[arg(long, env = "SELVEDGE_PEER_ALLOW_PLAIN_HTTP", num_args = 0..=1, default_missing_value = "true", value_name = "BOOL")]
    pub allow_plain_http: Option<bool>,
    /// Lets anyone who knows a hash read that chunk or file over HTTP, with no token.
    // Gains links that a browser or a CDN can fetch. Off, since a hash then works as a password.
    // Turn it on if all that the fabric stores may be public. The gain is not measured, and has no
    // journal entry.
    #[arg(long, env = "SELVEDGE_PEER_PUBLIC_READS", num_args = 0..=1, default_missing_value = "true", value_name = "BOOL")]
    pub public_reads: Option<bool>,
    /// While cut off from most peers, goes on serving the public, numbered versions that it has served.
    // Gains readers at a site whose line is down. Off, since it then serves what is retired, taken down
    // or made private during the cut. Turn it on where that matters less than the outage. See
    // journal/bugs/access/several-checks-of-access.md.
    #[arg(long, env = "SELVEDGE_PEER_SERVE_THROUGH_CUTS", num_args = 0..=1, default_missing_value = "true", value_name = "BOOL")]
    pub serve_through_cuts: Option<bool>,
    /// Lets web pages of these origins, such as https://app.example or *, call the gateway with a token.
    // Gains dashboards that are served elsewhere. Off, since any page that a user on your network opens
    // could then reach the gateway. Turn it on for your own pages. See journal/decisions/disks/watches.md.
    #[arg(long, env = "SELVEDGE_PEER_ALLOW_ORIGIN", value_name = "ORIGIN", value_delimiter = ',')]
    pub allow_origin: Option<Vec<selvedge_gateway::Origin>>,
    /// Lets mirrors read origins at private addresses, such as loopback or 10.0.0.0/8.
    // Gains origins on your own network. Off, since the fabric's admin, or an origin's redirect, could
    // then read any service that this host reaches. Turn it on for all peers of a fabric that mirrors
    // such an origin. See journal/decisions/disks/mirrors.md.
    #[arg(long, env = "SELVEDGE_PEER_PRIVATE_ORIGINS", num_args = 0..=1, default_missing_value = "true", value_name = "BOOL")]
    pub private_origins: Option<bool>,
    /// The addresses of proxies whose X-Forwarded-For tells the gateway's clients apart.
    #[arg(long, env = "SELVEDGE_PEER_PROXIES", value_name = "IP", value_delimiter = ',')]
    pub proxies: Option<Vec<IpAddr>>,
    /// Beyond this many links, the quietest are closed [default: 512]
    #[arg(long, env = "SELVEDGE_PEER_MAX_LINKS", value_name = "N")]
    pub max_links: Option<usize>,
    /// The speed of the site's line, such as 100Mbit/s. Repair then takes at most half of it.
    // Gains what `site_repair` does, from a figure that operators know. Off, since a peer can't
    // know its line. Turn it on when you would that one. The gain is not measured. See
    // journal/decisions/network/flow-control.md.
    #[arg(long, env = "SELVEDGE_PEER_SITE_LINE", value_name = "SPEED")]
    pub site_line: Option<Rate>,
    /// The most that all the site's peers use of its line for repair, each way [default: what is spare]
    // Keeps the line free from repair's first second. Off, since a cap prolongs the time with too
    // few copies, and repair yields by itself: a download kept 79 to 94% of four lines, but 41% of
    // a fifth, where repair took 20 s to notice it. Turn it on if the line is metered, or its other
    // users can't wait that long. The cap's own gain is not measured. See
    // journal/decisions/network/flow-control.md.
    #[arg(long, env = "SELVEDGE_PEER_SITE_REPAIR", value_name = "SPEED")]
    pub site_repair: Option<Rate>,
    /// The most that this peer sends, its HTTP answers included, such as 20Mbit/s [default: no limit]
    // Leaves the rest of a line to its other users. Off, since a thin line is measured and kept to
    // without it. Turn it on if the line is metered or shared. See journal/decisions/network/homes.md.
    #[arg(
        long,
        env = "SELVEDGE_PEER_MAX_UPLOAD",
        value_name = "SPEED",
        allow_hyphen_values = true
    )]
    pub max_upload: Option<Rate>,
    /// The memory that this peer may use. Its roles get two fifths [default: all that the process can]
    #[arg(long, env = "SELVEDGE_PEER_MEMORY_MIB", value_name = "MIB")]
    pub memory_mib: Option<NonZeroU32>,
    /// A method that runs for longer is set aside, and the peer starts again [default: 2500]
    #[arg(long, env = "SELVEDGE_PEER_METHOD_MS", value_name = "MS")]
    pub method_ms: Option<NonZeroU32>,
    /// The least level that is logged to standard error: error, warn, info or debug [default: info]
    #[arg(long, env = "SELVEDGE_PEER_LOG", value_name = "LEVEL")]
    pub log: Option<String>,
    /// Logs one JSON object a line.
    // Gains lines that a collector can parse. Off, since people read plain lines more easily. Turn
    // it on where a program reads the log. The gain is not measured, and has no journal entry.
    #[arg(long, env = "SELVEDGE_PEER_LOG_JSON", num_args = 0..=1, default_missing_value = "true", value_name = "BOOL")]
    pub log_json: Option<bool>,
}

impl Options {
    /// The limit on the site's repair, in bytes a second.
    pub fn site_repair_bytes_per_s(&self) -> Option<u64> {
        let bits = self.site_repair.map(|it| it.0).or(self.site_line.map(|it| it.0 / 2));
        bits.map(|bits| bits / 8)
    }

    /// Fills what is unset from the file at `path`, whose own paths are relative to its folder.
    pub fn or_file(self, path: &Path) -> Result<Options> {
        // It may be a file of credentials, given by mistake.
        let read = || selvedge_live::parse_secret(&std::fs::read_to_string(path)?);
        let file: Options = read().with_context(|| format!("can't read {}", path.display()))?;
        let beside = |other: Option<PathBuf>| Some(path.parent()?.join(other?));
        Ok(Options {
            credentials: self.credentials.or(beside(file.credentials)),
            dir: self.dir.or(beside(file.dir)),
            site: self.site.or(file.site),
            listen: self.listen.or(file.listen),
            advertise: self.advertise.or(file.advertise),
            seeds: self.seeds.or(file.seeds),
            size: self.size.or(file.size),
            weight: self.weight.or(file.weight),
            cache_mib: self.cache_mib.or(file.cache_mib),
            http: self.http.or(file.http),
            s3: self.s3.or(file.s3),
            https_cert: self.https_cert.or(beside(file.https_cert)),
            https_key: self.https_key.or(beside(file.https_key)),
            allow_plain_http: self.allow_plain_http.or(file.allow_plain_http),
            public_reads: self.public_reads.or(file.public_reads),
            serve_through_cuts: self.serve_through_cuts.or(file.serve_through_cuts),
            private_origins: self.private_origins.or(file.private_origins),
            allow_origin: self.allow_origin.or(file.allow_origin),
            proxies: self.proxies.or(file.proxies),
            max_links: self.max_links.or(file.max_links),
            site_line: self.site_line.or(file.site_line),
            site_repair: self.site_repair.or(file.site_repair),
            max_upload: self.max_upload.or(file.max_upload),
            memory_mib: self.memory_mib.or(file.memory_mib),
            method_ms: self.method_ms.or(file.method_ms),
            log: self.log.or(file.log),
            log_json: self.log_json.or(file.log_json),
        })
    }
}
