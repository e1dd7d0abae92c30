//! Which roles and clients have the slowest requests.

use crate::{End, Kind, Request, SiteRecord, Workload, site_name};
use serde::Serialize;
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// The slowest requests are one in so many.
const ONE_IN: usize = 50;
/// How many roles or clients are named.
const NAMED: usize = 10;

/// A role or a client, and what it has of the slowest fiftieth of the requests.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct Laggard {
    pub name: String,
    pub percent: f64,
    /// How many of all its requests failed.
    pub failed: u64,
}

/// Who has most of the slowest requests, without the stranded. A failed request is among the slowest.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Slowest {
    /// Of the calls and reads of roles.
    pub roles: Vec<Laggard>,
    /// Of the reads and writes of chunks. A client is named by its site, and its number there.
    pub chunk_clients: Vec<Laggard>,
}

/// Each request's time, with a failure's as the longest, and whose it is.
#[derive(Default)]
pub(super) struct Tally {
    roles: Vec<(u32, u32)>,
    chunks: Vec<(u32, (u16, u16))>,
}

impl Tally {
    pub fn add(&mut self, record: &SiteRecord, request: &Request) {
        let took = if request.end == End::Ok { request.latency_us } else { u32::MAX };
        match request.kind {
            Kind::RoleRead | Kind::RoleWrite => self.roles.push((took, request.key)),
            _ => self.chunks.push((took, (record.site as u16, record.part.index))),
        }
    }

    pub fn finish(self, workload: &Workload) -> Slowest {
        let role = |role: u32| workload.roles[role as usize].to_string();
        let client = |(site, index): (u16, u16)| format!("{}/{index}", site_name(site.into()));
        Slowest { roles: laggards(self.roles, role), chunk_clients: laggards(self.chunks, client) }
    }
}

fn laggards<K: Copy + Ord>(mut times: Vec<(u32, K)>, name: impl Fn(K) -> String) -> Vec<Laggard> {
    let failures = times.iter().filter(|it| it.0 == u32::MAX).count();
    let count = (times.len() / ONE_IN).max(failures);
    if count < times.len() {
        times.select_nth_unstable_by_key(count, |it| Reverse(it.0));
    }
    let mut counts = BTreeMap::<K, (u64, u64)>::new();
    for &(took, key) in &times[..count] {
        let (slow, failed) = counts.entry(key).or_default();
        (*slow, *failed) = (*slow + 1, *failed + u64::from(took == u32::MAX));
    }
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|&(_, counts)| Reverse(counts));
    let laggard = |&(key, (slow, failed)): &(K, (u64, u64))| Laggard {
        name: name(key),
        percent: (1000.0 * slow as f64 / count as f64).round() / 10.0,
        failed,
    };
    counts.iter().take(NAMED).map(laggard).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failures_and_the_slowest_answers_are_put_down_to_their_owners() {
        let times = (0..196).map(|took| (took, 'a')).chain([(900, 'b'), (900, 'c')]);
        let named = laggards(times.chain([(u32::MAX, 'c'); 2]).collect(), String::from);
        let figures = Vec::from_iter(named.iter().map(|it| (&*it.name, it.percent, it.failed)));
        assert_eq!(figures, [("c", 75.0, 2), ("b", 25.0, 0)]);
    }
}
