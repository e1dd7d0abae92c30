//! Who gives way when links run short: clients to members, and a host with many to one with few.

use super::Links;
use super::link::Link;
use crate::wake::Key;
use selvedge_types::Table;
use selvedge_types::net::{Access, LinkEvent};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::IpAddr;
use std::time::Duration;

/// One part in so many is kept for connections that have yet to say who they are.
const KEPT_PART: usize = 16;
/// One part in so many of a party's strangers goes at once, so that a flood seldom costs a search.
const BATCH_PART: usize = 16;
/// A client's link that has been quiet for this long gives way to any other client's.
const QUIET: Duration = Duration::from_secs(1);

/// What counts as one client: an address, with each token.
type Party = (Option<IpAddr>, Option<Access>);

fn party(link: &Link) -> Party {
    (link.source, link.remote.as_ref().map(|remote| remote.access))
}

fn is_stranger(link: &Link) -> bool {
    link.endpoint.is_none()
}

impl Links {
    /// Makes room for a connection that may be a member's, unless members have every link.
    pub(super) fn make_room(&mut self) -> bool {
        if self.links.len() < self.limits.most_links {
            return true;
        }
        let [strangers, clients] = [is_stranger, Link::is_client].map(|it| self.shares(it));
        let has_enough =
            strangers.values().sum::<usize>() >= self.limits.most_links.div_ceil(KEPT_PART);
        if !has_enough && !clients.is_empty() {
            return self.displace(&clients, 1, |_, _| true);
        }
        let batch = strangers.values().max().map_or(0, |most| most.div_ceil(BATCH_PART));
        self.displace(&strangers, batch, |_, _| true)
    }

    /// Whether the link `key`, which has turned out to be a client's, may stay.
    pub(super) fn make_room_for_client(&mut self, key: Key) -> bool {
        let most = self.limits.most_links - self.limits.most_links.div_ceil(KEPT_PART);
        if self.links.len() <= most
            || self.links.values().filter(|it| !is_stranger(it)).count() <= most
        {
            return true;
        }
        let (shares, now) = (self.shares(Link::is_client), self.now);
        let own = shares[&party(&self.links[key])];
        self.links[key].used = now;
        let may = |link: &Link, share| share > own || now - link.used >= QUIET && link.is_at_rest();
        if self.displace(&shares, 1, may) {
            return true;
        }
        self.traffic.rejected += 1;
        if self.traffic.rejected.is_power_of_two() {
            tracing::warn!(
                "clients are turned away, since {most} links are in use: raise max-links or the limit on open files"
            );
        }
        false
    }

    fn shares(&self, counts: fn(&Link) -> bool) -> Table<Party, usize> {
        let mut shares = Table::default();
        for link in self.links.values().filter(|link| counts(link)) {
            *shares.entry(party(link)).or_default() += 1;
        }
        shares
    }

    /// Closes so many of the quietest links of the party that has most, among those that `may` go.
    fn displace(
        &mut self,
        shares: &Table<Party, usize>,
        count: usize,
        may: impl Fn(&Link, usize) -> bool,
    ) -> bool {
        let ranked = self.links.iter().filter_map(|(key, link)| {
            let share = *shares.get(&party(link))?;
            may(link, share).then_some((share, Reverse((link.used, link.opened)), key))
        });
        let mut ranked = BinaryHeap::from_iter(ranked);
        let has_any = !ranked.is_empty();
        for (.., key) in std::iter::from_fn(|| ranked.pop()).take(count) {
            self.break_off(key, LinkEvent::Broken);
        }
        has_any
    }
}
