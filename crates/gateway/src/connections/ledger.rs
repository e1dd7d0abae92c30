//! Who holds what, and from whom it is taken when it runs short.

use super::activity::{Activity, Connection, SILENT, Stage};
use super::{Held, Resource, lock};
use selvedge_types::{Table, op_id::Patron};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A client with up to one part in so many of a budget loses nothing that moves. In a crowd of such
/// clients, newcomers wait or are refused.
const SAFE_PART: usize = 16;
/// Nor does any that would not keep so many times the asker's memory or connections.
const FAR_MORE: usize = 3;
/// For how long room is kept for a client that was refused.
const WANTED_FOR: Duration = Duration::from_secs(5);
/// The longest rest of a reader that keeps a client with no more from being served.
const SHORT_REST: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Ledger {
    pub connections: BTreeMap<u64, Arc<Connection>>,
    admitted: u64,
    all: Held,
    each: Table<Patron, Held>,
    /// When each client was last refused each resource.
    refused: [Table<Patron, Instant>; 5],
}

impl Ledger {
    pub fn open(&mut self, client: Patron) -> Arc<Connection> {
        self.admitted += 1;
        let connection = Arc::new(Connection::new(self.admitted, client));
        self.connections.insert(connection.number, connection.clone());
        self.change(&connection, |it| it.held[Resource::Connections as usize] = 1);
        connection
    }

    pub fn close(&mut self, connection: &Connection) {
        self.change(connection, |it| it.held = Held::default());
        self.connections.remove(&connection.number);
        connection.closed.notify_one();
    }

    /// Changes what a connection holds, or whose it is, unless it has been closed.
    pub fn change(&mut self, connection: &Connection, change: impl FnOnce(&mut Activity)) {
        if self.connections.contains_key(&connection.number) {
            let mut activity = lock(&connection.activity);
            self.count(&activity, |sum, held| sum - held);
            change(&mut activity);
            self.count(&activity, |sum, held| sum + held);
        }
    }

    fn count(&mut self, activity: &Activity, count: fn(usize, usize) -> usize) {
        let own = self.each.entry(activity.client).or_default();
        for sums in [&mut self.all, own] {
            sums.iter_mut().zip(activity.held).for_each(|(sum, held)| *sum = count(*sum, held));
        }
        if *own == Held::default() {
            self.each.remove(&activity.client);
        }
    }

    fn share(&self, client: Patron, resource: Resource) -> usize {
        self.each.get(&client).map_or(0, |held| held[resource as usize])
    }

    /// Whether `client` has so much of a budget of `most` that others come first.
    pub fn has_much(&self, client: Patron, resource: Resource, most: usize) -> bool {
        self.share(client, resource) > most / SAFE_PART
    }

    pub fn note_refusal(&mut self, client: Patron, resource: Resource) {
        self.refused[resource as usize].insert(client, Instant::now());
    }

    /// Whether `client` has its equal part while one that was refused has not. It then begins
    /// nothing more, so shares even out as transfers end, and none need be cut.
    pub fn must_yield(&mut self, client: Patron, resource: Resource, most: usize) -> bool {
        self.refused[resource as usize].retain(|_, at| at.elapsed() < WANTED_FOR);
        let refused = &self.refused[resource as usize];
        if refused.is_empty() || self.all[resource as usize] < most - most / 4 {
            return false;
        }
        let others = self
            .each
            .iter()
            .filter(|(it, held)| held[resource as usize] > 0 && !refused.contains_key(*it));
        let equal = most / (others.count() + refused.len());
        self.share(client, resource) >= equal
            && refused.keys().any(|&it| self.share(it, resource) < equal)
    }

    /// Closes connections until `more` fits in `most`, and says whether it does. An asker that is
    /// not known yet counts as one that has much.
    pub fn make_room(
        &mut self,
        asker: Option<Patron>,
        resource: Resource,
        more: usize,
        most: usize,
    ) -> bool {
        while self.all[resource as usize] + more > most {
            let victim = (more <= most).then(|| self.choose(asker, resource, more, most));
            let Some(victim) = victim.flatten() else { return false };
            self.close(&victim);
        }
        true
    }

    /// One that is idle or has stalled, or else one of a client that has far more than the asker.
    /// Either way it is taken from the client that has most.
    fn choose(
        &self,
        asker: Option<Patron>,
        resource: Resource,
        more: usize,
        most: usize,
    ) -> Option<Arc<Connection>> {
        let (now, own) =
            (Instant::now(), asker.map_or(most / SAFE_PART + 1, |it| self.share(it, resource)));
        // A crowd that only connects displaces itself, and not the clients that have work.
        let unused =
            self.connections.values().filter(|it| lock(&it.activity).stage == Stage::Unused);
        let is_crowd = resource == Resource::Connections && unused.count() > most / 4;
        let rank = |it: &Activity| {
            let held = Some(it.held[resource as usize]).filter(|&held| held > 0)?;
            let (share, mut quiet) = (self.share(it.client, resource), it.quiet(it.moved, now));
            if share >= own {
                quiet = quiet.max((now - it.moved).saturating_sub(SHORT_REST));
            }
            let is_spare = it.timeout(resource).is_some_and(|timeout| quiet >= timeout)
                && (it.stage == Stage::Unused || !is_crowd)
                && (share >= own || it.is_idle() || quiet >= SILENT);
            let is_excess = share > most / SAFE_PART
                && asker.is_some_and(|asker| {
                    let [theirs, ours] =
                        [it.client, asker].map(|it| self.share(it, Resource::Connections));
                    share - held
                        >= (own + more) * if theirs > FAR_MORE * ours.max(1) { 1 } else { FAR_MORE }
                });
            let is_empty = it.is_idle() || it.stage == Stage::Unused;
            (is_spare || is_excess).then_some((is_spare, share, is_empty, quiet))
        };
        let ranked =
            self.connections.values().filter_map(|it| Some((rank(&lock(&it.activity))?, it)));
        ranked.max_by_key(|&(rank, it)| (rank, Reverse(it.number))).map(|(_, it)| it.clone())
    }
}

/// A client whose workers wait out a refusal has no connection, so it passes for a far smaller one.
#[test]
#[should_panic(expected = "a download that moves was cut")]
fn known_issue_equal_clients_can_cut_each_others_downloads() {
    let mut ledger = Ledger::default();
    for download in 0..32 {
        let connection = ledger.open(Patron(download / 4));
        ledger.change(&connection, |it| {
            (it.stage, it.held[Resource::Replies as usize]) = (Stage::Replying, 1);
        });
    }
    ledger.open(Patron(8));
    ledger.make_room(Some(Patron(8)), Resource::Replies, 1, 32);
    assert_eq!(ledger.connections.len(), 33, "a download that moves was cut");
}
