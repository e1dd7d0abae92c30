//! What makes a well-formed scenario one that can be run.

use super::{Amount, Fault, FaultKind, Load, Network, Scenario, ScenarioError, Who};
use crate::load::SMALLEST_CHUNK_BYTES;
use selvedge_types::{Duration, MAX_CHUNK_BYTES};
use selvedge_view::{MAX_DECLARED, MAX_SLOTS};
use std::{fmt::Debug, ops::RangeInclusive};

const MOST_PEERS: usize = 20_000;
pub(crate) const MOST_SITES: usize = 2_000;
const MOST_KEYS: u32 = 10_000_000;
const MOST_REQUESTS: f64 = 200e6;
const MOST_FIRINGS: usize = 100_000;
const MOST_PHASES: usize = 1_000;
const LONGEST_QUEUE: Duration = Duration::from_secs(10);
const DAY: Duration = Duration::from_secs(86_400);

type Checked = Result<(), ScenarioError>;

/// A table of the file, which names the keys in its errors.
struct Table(String);

impl Table {
    fn require(&self, holds: bool, key: &str, cause: impl Into<String>) -> Checked {
        let error = || ScenarioError::Invalid { key: self.0.clone() + key, cause: cause.into() };
        holds.then_some(()).ok_or_else(error)
    }

    fn within<T: PartialOrd + Debug>(&self, key: &str, is: T, range: RangeInclusive<T>) -> Checked {
        let cause = format!("is {is:?}, and must be from {:?} to {:?}", range.start(), range.end());
        self.require(range.contains(&is), key, cause)
    }

    fn weights(&self, key: &str, weights: &[f64]) -> Checked {
        weights.iter().try_for_each(|&weight| self.within(key, weight, 0.0..=1e12))?;
        self.require(weights.iter().sum::<f64>() > 0.0, key, "needs a weight above 0")
    }
}

impl Scenario {
    /// Checks the limits that the crate's README states.
    pub fn validate(&self) -> Checked {
        let top = Table(String::new());
        top.within("duration", self.duration, Duration::from_millis(1)..=DAY)?;
        self.validate_fabric()?;
        self.network.iter().try_for_each(|network| self.validate_network(network))?;
        top.within("phase", self.phases.len(), 0..=MOST_PHASES)?;
        top.require(self.load.is_some() || self.phases.is_empty(), "phase", "needs a [load]")?;
        if let Some(load) = &self.load {
            self.validate_load(&Table("load.".into()), load)?;
            for (index, phase) in self.phases.iter().enumerate() {
                let table = Table(format!("phase[{index}]."));
                table.within("at", phase.at, Duration::ZERO..=self.duration)?;
                self.validate_load(&table, &phase.applied_to(load))?;
            }
        }
        let requests = self.total(|_| 1.0);
        let cause = format!("makes {requests:.0} requests, and the most is {MOST_REQUESTS}");
        top.require(requests <= MOST_REQUESTS, "load.rate", cause)?;

        let mut firings = 0;
        for (index, fault) in self.faults.iter().enumerate() {
            firings += fault.firings(self.duration).take(MOST_FIRINGS + 1).count();
            let cause = format!("makes faults fire more than {MOST_FIRINGS} times");
            top.require(firings <= MOST_FIRINGS, &format!("fault[{index}].every"), cause)?;
        }
        let peers = self.most_peers();
        let cause = format!("lets the fabric grow to {peers} peers, and the most is {MOST_PEERS}");
        top.require(peers <= MOST_PEERS, "fault", cause)?;
        self.faults.iter().enumerate().try_for_each(|(index, fault)| {
            self.validate_fault(&Table(format!("fault[{index}].")), fault, peers)
        })
    }

    fn validate_fabric(&self) -> Checked {
        let (table, fabric) = (Table("fabric.".into()), &self.fabric);
        table.within("peers", fabric.peers, 1..=MOST_PEERS)?;
        table.within("sites", fabric.sites, 1..=fabric.peers.min(MOST_SITES))?;
        table.within("roles", fabric.roles, 0..=MAX_DECLARED)?;
        table.within("slots", fabric.slots.unwrap_or(1), 1..=MAX_SLOTS)?;
        let is_usable = fabric.sizes.iter().all(|size| size.0 >= 1 << 20);
        table.require(is_usable, "sizes", "has a size under 1MiB")?;
        if let Some(largest) = fabric.largest_site {
            let fewest = if fabric.sites == 1 { fabric.peers } else { 1 };
            table.within("largest_site", largest, fewest..=fabric.peers - (fabric.sites - 1))?;
        }
        if !fabric.next_sites.is_empty() {
            let (key, named) = ("next_sites", 1 + fabric.next_sites.len());
            table.require(fabric.largest_site.is_some(), key, "needs `largest_site`")?;
            let largest = fabric.largest_site.unwrap_or(0);
            fabric
                .next_sites
                .iter()
                .try_for_each(|&peers| table.within(key, peers, 1..=largest))?;
            table.require(
                named < fabric.sites,
                key,
                "must leave at least one site for the rest",
            )?;
            let needed = largest + fabric.next_sites.iter().sum::<usize>() + fabric.sites - named;
            table.require(needed <= fabric.peers, key, "leaves some site without a peer")?;
        }
        fabric
            .regions
            .iter()
            .try_for_each(|&sites| table.within("regions", sites, 1..=fabric.sites))?;
        let fits = fabric.regions.iter().sum::<usize>() <= fabric.sites;
        table.require(fits, "regions", "has more sites than the fabric")?;
        let longest = fabric.wan_rtt.unwrap_or_default().high;
        table.within("wan_rtt", longest, Duration::ZERO..=Duration::from_secs(2))
    }

    fn validate_network(&self, network: &Network) -> Checked {
        let table = Table("network.".into());
        let time = |table: &Table, key, span: Option<Duration>, least_ms, most| {
            let range = Duration::from_millis(least_ms)..=most;
            span.map_or(Ok(()), |span| table.within(key, span, range))
        };
        time(&table, "burst", network.burst, 1, LONGEST_QUEUE)?;
        time(&table, "jitter", network.jitter, 0, Duration::from_secs(1))?;
        time(&table, "queue", network.queue, 1, LONGEST_QUEUE)?;
        time(&table, "nat_timeout", network.nat_timeout, 1000, DAY)?;
        time(&table, "keep_links", network.keep_links, 1000, Duration::from_secs(600))?;
        let has_bursts = network.burst_loss.is_some();
        table.require(has_bursts || network.burst.is_none(), "burst", "needs `burst_loss`")?;

        let (rows, key) = (&network.region_rtt_ms, "region_rtt_ms");
        let is_alone = rows.is_empty() || self.fabric.wan_rtt.is_none();
        table.require(is_alone, key, "can't be given with `fabric.wan_rtt`")?;
        let is_square = rows.iter().all(|row| row.len() == rows.len());
        table.require(is_square, key, "needs as many numbers in each row as it has rows")?;
        let named = &self.fabric.regions;
        let is_same = named.len() == rows.len() && named.iter().sum::<usize>() == self.fabric.sites;
        let cause = "needs a row for each of `fabric.regions`, which must have every site";
        table.require(rows.is_empty() || named.is_empty() || is_same, key, cause)?;
        for (a, b) in (0..rows.len()).flat_map(|a| (0..=a).map(move |b| (a, b))) {
            table.within(key, rows[a][b], 0..=2000)?;
            let cause = format!("has two round trips between regions {b} and {a}");
            table.require(rows[a][b] == rows[b][a], key, cause)?;
        }
        network.sites.iter().enumerate().try_for_each(|(index, entry)| {
            let (table, last) = (Table(format!("network.site[{index}].")), self.fabric.sites - 1);
            time(&table, "queue", entry.queue, 1, LONGEST_QUEUE)?;
            entry.sites.iter().try_for_each(|&site| table.within("sites", site, 0..=last))
        })
    }

    fn validate_load(&self, table: &Table, load: &Load) -> Checked {
        table.within("rate", load.rate, 0.0..=1e7)?;
        table.within("preload_chunks", load.preload_chunks, 0..=10 * MOST_KEYS)?;
        table.weights("mix", &load.mix.weights())?;
        let has_roles = self.fabric.roles > 0 || load.mix.role_read + load.mix.role_write == 0.0;
        table.require(has_roles, "mix", "has role requests, but `fabric.roles` is 0")?;
        table.weights("chunk_sizes", &load.chunk_sizes.values().copied().collect::<Vec<_>>())?;
        for size in load.chunk_sizes.keys() {
            let fits = (SMALLEST_CHUNK_BYTES..=MAX_CHUNK_BYTES).contains(&(size.0 as usize));
            let cause = format!("has {size}, and chunks are from {SMALLEST_CHUNK_BYTES}B to 4MiB");
            table.require(fits, "chunk_sizes", cause)?;
        }
        table.within("chunk_skew", load.chunk_skew, 0.0..=100.0)?;
        table.within("role_skew", load.role_skew, 0.0..=100.0)?;
        table.within("read_recent", load.read_recent, 0.0..=1.0)
    }

    fn validate_fault(&self, table: &Table, fault: &Fault, peers: usize) -> Checked {
        use FaultKind::*;
        table.within("at", fault.at, Duration::ZERO..=self.duration)?;
        table.within("lasts", fault.lasts.unwrap_or_default().high, Duration::ZERO..=DAY)?;
        table.require(fault.until.is_none() || fault.every.is_some(), "until", "needs `every`")?;
        table.require(fault.until.is_none_or(|at| at >= fault.at), "until", "is before `at`")?;
        self.validate_who(table, "who", fault.who, peers)?;
        fault.from.map_or(Ok(()), |from| self.validate_who(table, "from", from, peers))?;

        let (kind, only_cuts) = (fault.kind, "is only for a partition");
        table.require(kind == Partition || !fault.one_way, "one_way", only_cuts)?;
        table.require(kind == Partition || fault.from.is_none(), "from", only_cuts)?;
        let ends = !matches!(
            kind,
            NewAddress
                | Join
                | Leave
                | Corrupt
                | LoseFiles
                | DeclareLost
                | Remove
                | Revoke
                | NameRegions
        );
        table.require(ends || fault.lasts.is_none(), "lasts", "is not for a fault with no end")?;
        let is_marked = fault.who == Who::Marked || fault.from == Some(Who::Marked);
        table.require(
            !is_marked || fault.on_mark.is_some(),
            "on_mark",
            "is needed for \"marked\"",
        )?;
        let has_regions = !self.fabric.regions.is_empty();
        table.require(kind != NameRegions || has_regions, "kind", "needs `fabric.regions`")?;
        let counted = matches!(fault.who, Who::Peers(_));
        table.require(kind != Join || counted, "who", "must be \"peers:N\" for a join")?;
        let (fits, cause) = match (kind, fault.amount) {
            (Lossy | FailingSync | FailingReads | LoseFiles, amount) => {
                (matches!(amount, Some(Amount::Share(_))), "must be a share, such as \"10%\"")
            }
            (SmallDisk, amount) => {
                (matches!(amount, Some(Amount::Count(_))), "must be a count of bytes")
            }
            (SlowDisk, amount) => {
                (matches!(amount, Some(Amount::Micros(0..))), "must be a time, such as \"200ms\"")
            }
            (ClockJump, amount) => {
                (matches!(amount, Some(Amount::Micros(_))), "must be a time, such as \"-1h\"")
            }
            (Corrupt, amount) => (
                matches!(amount, Some(Amount::Share(_) | Amount::Count(_))),
                "must be a count of blocks, or a share such as \"1%\"",
            ),
            (_, amount) => (amount.is_none(), "means nothing for this kind of fault"),
        };
        table.require(fits, "amount", cause)
    }

    fn validate_who(&self, table: &Table, key: &str, who: Who, peers: usize) -> Checked {
        let sites = self.fabric.sites;
        let (number, range) = match who {
            Who::Region(region) => {
                let regions = self.fabric.regions.len();
                table.require(regions > 0, key, "needs `fabric.regions`")?;
                (region, 0..=regions - 1)
            }
            Who::Site(site) => (site, 0..=sites - 1),
            Who::Sites(count) => (count, 1..=sites),
            Who::Peer(peer) => (peer, 0..=peers - 1),
            Who::Peers(count) | Who::Next(count) => (count, 1..=peers),
            Who::Holders(count) => (count, 1..=3),
            Who::Share(ppm) => return table.require(ppm > 0, key, "names nobody"),
            Who::HottestOwner | Who::Proposer | Who::Marked => (0, 0..=0),
        };
        let needs_role = matches!(who, Who::Holders(_) | Who::HottestOwner);
        table.require(!needs_role || self.fabric.roles > 0, key, "needs `fabric.roles` above 0")?;
        let (low, high) = (range.start(), range.end());
        let cause = format!("is \"{who}\", and here the number must be from {low} to {high}");
        table.require(range.contains(&number), key, cause)
    }
}
