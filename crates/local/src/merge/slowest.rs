//! A table of the requests that decide the p99.

use selvedge_scenario::{End, Evidence, Kind, Request};
use std::io::{BufWriter, Write};
use std::{cmp::Reverse, fs::File, path::Path};

/// One request in this many of each kind is listed.
const SHARE: usize = 50;

pub fn write(path: &Path, evidence: &Evidence) -> std::io::Result<()> {
    let mut out = BufWriter::new(File::create(path)?);
    writeln!(out, "kind,site,part,role_or_bytes,due_s,lag_ms,latency_ms,end")?;
    for kind in Kind::ALL {
        let mut slowest = Vec::new();
        for record in &evidence.records {
            let requests = record.requests.iter().filter(|request| request.kind == kind);
            slowest.extend(requests.map(|request| (record, request)));
        }
        slowest.sort_by_key(|(_, request)| Reverse((request.end != End::Ok, request.latency_us)));
        slowest.truncate(slowest.len().div_ceil(SHARE));
        for (record, &Request { due, lag_us, latency_us, key, end, .. }) in slowest {
            let due = (due - evidence.start).as_secs_f64();
            let [lag, latency] = [lag_us, latency_us].map(|micros| f64::from(micros) / 1e3);
            let (kind, site, part) = (kind.name(), record.site, record.part.index);
            writeln!(out, "{kind},{site},{part},{key},{due:.3},{lag:.1},{latency:.1},{end:?}")?;
        }
    }
    out.flush()
}
