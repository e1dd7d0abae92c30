//! The `[network]` table: the internet between the sites.

use super::values::{Rate, Share, Text};
use selvedge_types::Duration;
use serde::{Deserialize, Serialize};

/// The `[network]` table. A key that is left out has its profile's value.
#[serde_with::serde_as]
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Network {
    /// Gives the loss and the lines.
    pub profile: Profile,
    /// The share of packets between sites that are lost at random, each way.
    pub loss: Option<Share>,
    /// The share of the time for which the path from one site to another loses every packet.
    pub burst_loss: Option<Share>,
    /// How long each such burst lasts.
    #[serde_as(as = "Option<Text>")]
    pub burst: Option<Duration>,
    /// The most that is added to a path's delay, each way.
    #[serde_as(as = "Option<Text>")]
    pub jitter: Option<Duration>,
    /// Each site's line, each way.
    pub line: Option<Rate>,
    /// Its speed outwards, if that differs, but not at a site whose entry gives a line.
    pub uplink: Option<Rate>,
    /// How much a line buffers before it drops packets.
    #[serde_as(as = "Option<Text>")]
    pub queue: Option<Duration>,
    /// The line between each site's clients and the site.
    pub client_line: Option<Rate>,
    /// How long a NAT remembers a link that carries nothing.
    #[serde_as(as = "Option<Text>")]
    pub nat_timeout: Option<Duration>,
    /// Clients open a link to every peer in this time before the preload, and ping the quiet ones
    /// as often.
    // Keeps handshakes out of a run's first seconds. Off, since ordinary clients start cold. Turn
    // it on to measure a fabric whose clients have long been running. The gain is not measured. See
    // journal/measurements/many-machines.md.
    #[serde_as(as = "Option<Text>")]
    pub keep_links: Option<Duration>,
    /// Round trips between regions, over which the sites are spread in order.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub region_rtt_ms: Vec<Vec<u32>>,
    /// Sites that differ from the rest. A later entry overrides an earlier one.
    #[serde(rename = "site", skip_serializing_if = "Vec::is_empty")]
    pub sites: Vec<SiteNetwork>,
}

/// A named network.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Profile {
    /// No loss, and lines of 1 Gbit/s.
    #[default]
    Clean,
    /// 0.5% loss, and lines of 1 Gbit/s.
    Ordinary,
    /// 0.1% loss, and lines of 100 Mbit/s.
    Thin,
}

impl Network {
    /// Whether other sites can't dial `site`. Its last entry that says so decides.
    pub fn is_behind_nat(&self, site: usize) -> bool {
        let mut entries = self.sites.iter().rev().filter(|entry| entry.sites.contains(&site));
        entries.find_map(|entry| entry.nat).unwrap_or(false)
    }
}

impl Profile {
    /// Its loss and its lines.
    pub fn values(self) -> (Share, Rate) {
        match self {
            Profile::Clean => (Share(0), Rate::mbit(1000)),
            Profile::Ordinary => (Share(5000), Rate::mbit(1000)),
            Profile::Thin => (Share(1000), Rate::mbit(100)),
        }
    }
}

/// A `[[network.site]]`.
#[serde_with::serde_as]
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteNetwork {
    /// The sites that it is about.
    pub sites: Vec<usize>,
    /// Their line, each way.
    pub line: Option<Rate>,
    /// Their line's speed outwards, if that differs.
    pub uplink: Option<Rate>,
    /// How much their lines buffer.
    #[serde_as(as = "Option<Text>")]
    pub queue: Option<Duration>,
    /// The line between their clients and them.
    pub client_line: Option<Rate>,
    /// Whether they can dial other sites, but can't be dialled from them.
    // Tests relays. Off, since a scenario has only the obstacles that it names. Turn it on to model
    // homes and offices. The gain is not measured. See journal/decisions/tools/modelling-the-internet.md.
    pub nat: Option<bool>,
    /// Whether UDP passes between them and other sites.
    pub udp: Option<bool>,
    /// Whether somebody else's endless download shares their line.
    // Tests that repair yields. Off for the same reason as `nat`. Turn it on to model a shared
    // line: a refill that took 52 s alone took 387 s beside one. See
    // journal/decisions/network/flow-control.md.
    pub download: Option<bool>,
}
