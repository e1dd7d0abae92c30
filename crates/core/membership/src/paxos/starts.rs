//! When the processes started whose votes are doubted or blank. Votes carry this in the frame's
//! body, since an order waives the doubt only about a process that is older than itself.

use super::Votes;
use alloc::{collections::BTreeMap, vec::Vec};
use selvedge_types::{Bytes, Duration, Incarnation, PeerId, Time, dating};

/// The latest that each can have started, among those that have answered one call.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Starts(BTreeMap<(PeerId, Incarnation), Time>);

impl Starts {
    pub fn of(peer: PeerId, process: Incarnation, at: Time) -> Starts {
        Starts([((peer, process), at)].into())
    }

    /// The body that goes with `votes`. A trusted vote needs no order, and so no age.
    pub fn encode(&self, now: Time, votes: &Votes) -> Bytes {
        let in_doubt = self.0.iter().filter(|&(&(peer, _), _)| votes.has_in_doubt(peer));
        let ages = Vec::from_iter(in_doubt.map(|(&voter, &at)| (voter, now - at)));
        if ages.is_empty() { Bytes::new() } else { dating::encode(&[], &ages) }
    }

    /// Adds those in such a body. Its delay makes them late, so the earliest word is the best.
    pub fn merge(&mut self, now: Time, body: &[u8]) {
        let ages: Vec<(_, Duration)> = dating::decode(body).unwrap_or_default();
        for (voter, age) in ages {
            let at = self.0.entry(voter).or_insert(now);
            *at = now.before(age).min(*at);
        }
    }

    /// The processes of `peer` that may have started after `moment`.
    pub fn after(&self, peer: PeerId, moment: Time) -> impl Iterator<Item = Incarnation> {
        let processes = self.0.range((peer, Incarnation(0))..=(peer, Incarnation(u64::MAX)));
        processes.filter(move |&(_, &at)| at > moment).map(|(&(_, process), _)| process)
    }
}
