//! Who holds what, and from whom it is taken when it runs short.

use super::activity::{Activity, Connection, SILENT, Stage};
use super::{Held, Resource, lock};
use selvedge_types::{Table, op_id::Patron};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

/// A client with up to one part in so many of a budget loses nothing that moves. In a crowd of such
/// clients, newcomers wait or are refused.
const SAFE_PART: usize = 16;

#[derive(Default)]
pub struct Ledger {
    pub connections: BTreeMap<u64, Arc<Connection>>,
    admitted: u64,
    all: Held,
    each: Table<Patron, Held>,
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

    /// Closes connections until `more` fits in `most`, and says whether it does.
    pub fn make_room(
        &mut self,
        asker: Patron,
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
        asker: Patron,
        resource: Resource,
        more: usize,
        most: usize,
    ) -> Option<Arc<Connection>> {
        let (now, own) = (Instant::now(), self.share(asker, resource));
        // A crowd that only connects displaces itself, and not the clients that have work.
        let unused =
            self.connections.values().filter(|it| lock(&it.activity).stage == Stage::Unused);
        let is_crowd = resource == Resource::Connections && unused.count() > most / 4;
        let rank = |it: &Activity| {
            let held = Some(it.held[resource as usize]).filter(|&held| held > 0)?;
            let (share, quiet) = (self.share(it.client, resource), it.quiet(it.moved, now));
            let is_spare = it.timeout(resource).is_some_and(|timeout| quiet >= timeout)
                && (it.stage == Stage::Unused || !is_crowd)
                && (share >= own || it.is_idle() || quiet >= SILENT);
            let is_excess = self.has_much(it.client, resource, most) && share - held >= own + more;
            let is_empty = it.is_idle() || it.stage == Stage::Unused;
            (is_spare || is_excess).then_some((is_spare, share, is_empty, quiet))
        };
        let ranked =
            self.connections.values().filter_map(|it| Some((rank(&lock(&it.activity))?, it)));
        ranked.max_by_key(|&(rank, it)| (rank, Reverse(it.number))).map(|(_, it)| it.clone())
    }
}
