//! Budgets for connections, uploads and unread replies, which are shared out by client.

mod activity;
mod arrival;
mod goodbye;
mod ledger;
mod presence;
mod watched;

pub use activity::{Connection, Replying};
pub use goodbye::Heeded;
pub use watched::Watched;

use crate::error::Error;
use activity::{Activity, STALLED};
use ledger::Ledger;
use selvedge_types::op_id::Patron;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// What a gateway's clients may take.
#[derive(Clone, Copy, Debug)]
pub struct Budgets {
    /// Open connections.
    pub connections: usize,
    /// The memory of large replies that are on their way out.
    pub reply_bytes: usize,
    /// The memory of the large bodies of unanswered requests.
    pub upload_bytes: usize,
}

impl Budgets {
    /// For a process with so many file handles, most of which the links and the disk need.
    pub fn within(file_handles: u64, memory_bytes: u64) -> Budgets {
        Budgets {
            connections: (file_handles / 4).clamp(8, 4096) as usize,
            reply_bytes: (memory_bytes / 8).clamp(16 << 20, 512 << 20) as usize,
            upload_bytes: (memory_bytes / 4).clamp(16 << 20, 256 << 20) as usize,
        }
    }
}

impl Default for Budgets {
    fn default() -> Budgets {
        Budgets::within(u64::MAX, u64::MAX)
    }
}

/// What has a budget.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Resource {
    Connections,
    Replies,
    /// These count among the replies too.
    AnonymousReplies,
    Uploads,
    /// The connections that watch. They never end, so they leave a quarter to other requests.
    Watches,
}

/// An amount of each resource.
type Held = [usize; 5];

/// What a reply answers, which decides how much of the budget it may use.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Asked {
    /// A read with no token. Those leave half to the others.
    Anonymously,
    ToRead,
    /// What may have been done by now. Those get half as much again, which downloads can't take.
    ToChange,
}

/// A gateway's open connections.
pub struct Connections {
    budgets: Budgets,
    ledger: Mutex<Ledger>,
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Connections {
    pub fn new(budgets: Budgets) -> Connections {
        Connections { budgets, ledger: Mutex::default() }
    }

    /// Makes room for one more connection of `client`'s, unless all are in use.
    pub fn admit(self: &Arc<Self>, client: Patron, is_proxy: bool) -> Option<Place> {
        let mut ledger = lock(&self.ledger);
        let has_room = ledger.make_room(
            (!is_proxy).then_some(client),
            Resource::Connections,
            1,
            self.budgets.connections,
        );
        has_room.then(|| Place { connections: self.clone(), connection: ledger.open(client) })
    }

    /// Counts a connection as `client`'s from now on, since a proxy's serves one after another.
    pub fn assign(&self, connection: &Connection, client: Patron) {
        if connection.client() != client {
            lock(&self.ledger).change(connection, |it| it.client = client);
        }
    }

    /// Closes the connections that would keep the gateway from closing, or only such transfers.
    pub fn close_stalled(&self, only_transfers: bool) {
        let mut ledger = lock(&self.ledger);
        let is_stalled =
            |it: &Activity| (it.is_transfer || !only_transfers) && it.holds_up_closing();
        let stalled = ledger.connections.values().filter(|it| is_stalled(&lock(&it.activity)));
        Vec::from_iter(stalled.cloned()).iter().for_each(|it| ledger.close(it));
    }

    /// Whether a transfer has yet to end.
    pub fn has_transfers(&self) -> bool {
        let ledger = lock(&self.ledger);
        let mut activities = ledger.connections.values().map(|it| lock(&it.activity));
        activities.any(|it| it.is_transfer && !it.is_idle())
    }

    pub fn busy_for(&self, span: std::time::Duration) -> usize {
        let ledger = lock(&self.ledger);
        let activities = ledger.connections.values().map(|it| lock(&it.activity));
        activities
            .filter(|it| {
                !it.is_idle() && it.stage != activity::Stage::Unused && it.asked.elapsed() > span
            })
            .count()
    }

    pub fn is_full(&self) -> bool {
        lock(&self.ledger).connections.len() >= self.budgets.connections
    }

    /// Whether all connections are taken, and `client` has many of them.
    pub fn is_hogged_by(&self, client: Patron) -> bool {
        self.is_full()
            && lock(&self.ledger).has_much(client, Resource::Connections, self.budgets.connections)
    }

    pub fn reply_budget(&self) -> usize {
        self.budgets.reply_bytes
    }

    /// Counts a reply's memory until the result is dropped.
    pub fn charge_reply(
        self: &Arc<Self>,
        to: &Arc<Connection>,
        bytes: usize,
        asked: Asked,
    ) -> Result<Charge, Error> {
        let mut charge = self.for_reply(to, asked);
        match charge.raise_to(bytes) {
            Ok(()) => Ok(charge),
            Err(refusal) if asked == Asked::ToChange => {
                Err(refusal.after("the request has run, and its reply was dropped"))
            }
            Err(refusal) => Err(refusal),
        }
    }

    fn for_reply(self: &Arc<Self>, to: &Arc<Connection>, asked: Asked) -> Charge {
        let budget = self.budgets.reply_bytes;
        match asked {
            Asked::Anonymously => {
                self.charge(to, &[Resource::AnonymousReplies, Resource::Replies], budget)
            }
            Asked::ToRead => self.charge(to, &[Resource::Replies], budget),
            Asked::ToChange => self.charge(to, &[Resource::Replies], budget + budget / 2),
        }
    }

    /// A watch's place, and an empty charge for its memory.
    pub fn charge_watch(
        self: &Arc<Self>,
        to: &Arc<Connection>,
        is_stranger: bool,
    ) -> Result<(Charge, Charge), Error> {
        let most = self.budgets.connections - self.budgets.connections / 4;
        let mut place = self.charge(to, &[Resource::Watches], most);
        place.raise_to(1)?;
        let asked = if is_stranger { Asked::Anonymously } else { Asked::ToRead };
        Ok((place, self.for_reply(to, asked)))
    }

    /// An empty charge for a request's body.
    pub fn charge_upload(self: &Arc<Self>, to: &Arc<Connection>) -> Charge {
        self.charge(to, &[Resource::Uploads], self.budgets.upload_bytes)
    }

    fn charge(
        self: &Arc<Self>,
        to: &Arc<Connection>,
        of: &'static [Resource],
        most: usize,
    ) -> Charge {
        Charge { connections: self.clone(), connection: to.clone(), of, most, bytes: 0 }
    }
}

/// A connection's part of its budget, which is freed however its task ends.
pub struct Place {
    connections: Arc<Connections>,
    pub connection: Arc<Connection>,
}

impl Drop for Place {
    fn drop(&mut self) {
        lock(&self.connections.ledger).close(&self.connection);
    }
}

/// A reply's or an upload's part of its budget.
pub struct Charge {
    connections: Arc<Connections>,
    connection: Arc<Connection>,
    of: &'static [Resource],
    /// What all replies, or all uploads, may add up to.
    most: usize,
    bytes: usize,
}

impl Charge {
    /// Raises it to `bytes`, and closes other connections if they must give way.
    pub fn raise_to(&mut self, bytes: usize) -> Result<(), Error> {
        let (client, more) = (self.connection.client(), bytes.saturating_sub(self.bytes));
        let mut ledger = lock(&self.connections.ledger);
        for &resource in self.of {
            let (what, most) = match resource {
                Resource::Uploads => ("uploads", self.most),
                Resource::AnonymousReplies => ("downloads", self.most / 2),
                _ => ("downloads", self.most),
            };
            let yields = self.bytes == 0 && ledger.must_yield(client, resource, most);
            if yields || !ledger.make_room(Some(client), resource, more, most) {
                ledger.note_refusal(client, resource);
                let cause = match resource {
                    Resource::Watches => format!("this gateway serves at most {most} watches"),
                    _ => format!("{what} under way take this gateway's {} MiB", most >> 20),
                };
                return Err(Error::refused(cause, STALLED));
            }
        }
        let raise = |it: &mut Activity| self.of.iter().for_each(|&of| it.held[of as usize] += more);
        ledger.change(&self.connection, raise);
        self.bytes += more;
        Ok(())
    }

    pub fn connection(&self) -> &Arc<Connection> {
        &self.connection
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        if self.bytes > 0 {
            let lower = |it: &mut Activity| {
                self.of.iter().for_each(|&of| it.held[of as usize] -= self.bytes)
            };
            lock(&self.connections.ledger).change(&self.connection, lower);
        }
    }
}

#[tokio::test]
async fn a_task_that_panics_frees_its_place() {
    let connections = Arc::new(Connections::new(Budgets { connections: 1, ..Budgets::default() }));
    let place = connections.admit(Patron(0), false);
    assert!(connections.is_full());
    let task = tokio::spawn(async move { place.map(|_place| panic!("on purpose")) });
    assert!(task.await.is_err() && !connections.is_full());
}
