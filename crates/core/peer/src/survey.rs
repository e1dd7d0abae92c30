//! What a sample of the peers' statuses says of each site: its line, its cache and its builds.

use alloc::collections::BTreeMap;
use selvedge_types::{PeerId, SmolStr};
use selvedge_view::View;
use serde::Serialize;
use serde_json::Value;

/// How many peers a survey asks by default.
pub const SAMPLE: usize = 64;

/// Sums over the peers of one site that answered, each since it started.
#[derive(Default, Serialize)]
pub struct SiteSurvey {
    /// How many peers the site has.
    pub peers: usize,
    /// How many of them answered.
    pub peers_counted: usize,
    /// Bytes to other sites.
    pub sent_bytes: u64,
    /// Bytes from other sites.
    pub received_bytes: u64,
    /// The size of the cache.
    pub cache_bytes: u64,
    /// Reads that the cache answered with no fetch.
    pub cache_hits: u64,
    /// Reads that began a fetch.
    pub cache_misses: u64,
    /// How many peers run each build.
    pub builds: BTreeMap<SmolStr, usize>,
}

/// The peers to ask, best first.
pub fn candidates(view: &View) -> &[PeerId] {
    // The succession goes round the sites and ends with the peers that are down. Those are
    // asked only when they are many, since a fabric that is stuck may list nobody as up.
    let (succession, has_majority) = (view.succession(), view.up_count() * 2 > view.roster_len());
    succession.get(..view.up_count()).filter(|_| has_majority).unwrap_or(succession)
}

/// Adds up the peers' statuses, by the names of their sites.
pub fn by_site<'a>(
    view: &View,
    statuses: impl Iterator<Item = (PeerId, &'a Value)>,
) -> BTreeMap<SmolStr, SiteSurvey> {
    let mut sites = BTreeMap::<SmolStr, SiteSurvey>::new();
    for (peer, status) in statuses {
        let Some(member) = view.member(peer) else { continue };
        let site = sites.entry(view.site_name(member.site).into()).or_default();
        site.peers = view.site_members(member.site).len();
        site.peers_counted += 1;
        *site.builds.entry(status["build"].as_str().unwrap_or("unknown").into()).or_default() += 1;
        for (sum, field) in [
            (&mut site.sent_bytes, "/counters/wan_sent_bytes"),
            (&mut site.received_bytes, "/counters/wan_received_bytes"),
            (&mut site.cache_bytes, "/cache/bytes"),
            (&mut site.cache_hits, "/counters/cache/hits"),
            (&mut site.cache_misses, "/counters/cache/misses"),
        ] {
            *sum = sum.saturating_add(status.pointer(field).and_then(Value::as_u64).unwrap_or(0));
        }
    }
    sites
}
