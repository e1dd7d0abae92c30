//! What each site's line carries, and what its cache saves.

use super::output;
use selvedge_types::{PeerId, SmolStr};
use selvedge_view::View;
use serde::Serialize;
use serde_json::Value;
use std::collections::BTreeMap;

/// Sums over the peers of one site that answered, each since it started.
#[derive(Default, Serialize)]
pub struct SiteTraffic {
    peers: usize,
    peers_counted: usize,
    sent_bytes: u64,
    received_bytes: u64,
    cache_bytes: u64,
    cache_hits: u64,
    cache_misses: u64,
}

/// Adds up the peers' statuses, by the names of their sites.
pub fn traffic<'a>(
    view: &View,
    statuses: impl Iterator<Item = (PeerId, &'a Value)>,
) -> BTreeMap<SmolStr, SiteTraffic> {
    let mut sites = BTreeMap::<SmolStr, SiteTraffic>::new();
    for (peer, status) in statuses {
        let Some(member) = view.member(peer) else { continue };
        let site = sites.entry(view.site_name(member.site).into()).or_default();
        site.peers = view.site_members(member.site).len();
        site.peers_counted += 1;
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

impl SiteTraffic {
    pub fn text(&self, name: &str) -> String {
        let [sent, received, kept] =
            [self.sent_bytes, self.received_bytes, self.cache_bytes].map(output::bytes);
        let mut text = format!("{name}: sent {sent}, received {received}");
        let reads = self.cache_hits.saturating_add(self.cache_misses);
        if reads > 0 {
            let percent = 100.0 * self.cache_hits as f64 / reads as f64;
            text += &format!("; {percent:.0}% of {reads} reads hit its cache of {kept}");
        }
        if self.peers_counted < self.peers {
            text += &format!(" (only {} of its {} peers)", self.peers_counted, self.peers);
        }
        text
    }
}
