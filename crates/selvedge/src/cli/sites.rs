//! What each site's line carries, what its cache saves, and which builds run.

use super::output;
use selvedge_peer::survey::SiteSurvey;
use std::collections::BTreeMap;

pub fn text(name: &str, site: &SiteSurvey) -> String {
    let [sent, received, kept] =
        [site.sent_bytes, site.received_bytes, site.cache_bytes].map(output::bytes);
    let mut text = format!("{name}: sent {sent}, received {received}");
    let reads = site.cache_hits.saturating_add(site.cache_misses);
    if reads > 0 {
        let percent = 100.0 * site.cache_hits as f64 / reads as f64;
        text += &format!("; {percent:.0}% of {reads} reads hit its cache of {kept}");
    }
    if site.peers_counted < site.peers {
        text += &format!(" (only {} of its {} peers)", site.peers_counted, site.peers);
    }
    text
}

pub fn builds<'a>(sites: impl Iterator<Item = &'a SiteSurvey>) -> Option<String> {
    let mut counts = BTreeMap::<&str, usize>::new();
    for (build, peers) in sites.flat_map(|site| &site.builds) {
        *counts.entry(build).or_default() += peers;
    }
    let counts = counts.iter().map(|(build, peers)| format!("{build} on {peers}"));
    counts.reduce(|a, b| format!("{a}, {b}"))
}
