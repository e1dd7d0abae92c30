//! The roles and clients with the most failed requests.

use crate::{End, Kind, Request, SiteRecord};
use serde::Serialize;
use std::{cmp::Reverse, collections::BTreeMap};

const LISTED: usize = 5;

/// Names with their counts of failed requests, the highest first, and without the stranded.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct MostFailed {
    /// By number, with 0 for the hottest.
    pub roles: Vec<(String, u64)>,
    /// As `SITE/PART`.
    pub clients: Vec<(String, u64)>,
}

#[derive(Default)]
pub(super) struct Tally {
    roles: BTreeMap<u32, u64>,
    clients: BTreeMap<(usize, u16), u64>,
}

impl Tally {
    pub fn add(&mut self, record: &SiteRecord, request: &Request) {
        if request.end != End::Ok {
            *self.clients.entry((record.site, record.part.index)).or_default() += 1;
            if matches!(request.kind, Kind::RoleRead | Kind::RoleWrite) {
                *self.roles.entry(request.key).or_default() += 1;
            }
        }
    }

    pub fn finish(self) -> MostFailed {
        MostFailed {
            roles: highest(self.roles, |role| role.to_string()),
            clients: highest(self.clients, |(site, part)| format!("{site}/{part}")),
        }
    }
}

fn highest<K>(counts: BTreeMap<K, u64>, name: fn(K) -> String) -> Vec<(String, u64)> {
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|(_, count)| Reverse(*count));
    counts.into_iter().take(LISTED).map(|(key, count)| (name(key), count)).collect()
}
