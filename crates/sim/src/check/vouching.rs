//! A holder vouches only for what would survive a power cut, and never takes back a seal.

use super::{Checked, Promise};
use crate::world::Disk;
use selvedge_peer::{Pos, ReplicationMessage, Step};
use selvedge_types::net::{Endpoint, Frame, Outgoing, Protocol};
use selvedge_types::request::{Answer, Ask, Request, Say};
use selvedge_types::{Bytes, Generation, Hash, OpId, RoleId, Table, ViewVersion};

/// A shorter value could be found on a disk by chance.
const SHORTEST_VALUE: usize = 32;

enum Question {
    Put(Hash, Bytes),
    Witness(RoleId),
}

#[derive(Default)]
struct Replica {
    /// The highest seal that it has reported, in the latest epoch in which it reported one.
    sealed: (ViewVersion, Generation),
    /// The last record that it was sent, by a value in it.
    record: Option<(Pos, Bytes)>,
}

/// Watches the frames of one process.
pub struct Vouching {
    watches_roles: bool,
    open: Table<(Endpoint, OpId), Question>,
    replicas: Table<RoleId, Replica>,
}

impl Vouching {
    pub fn new(watches_roles: bool) -> Vouching {
        Vouching { watches_roles, open: Table::default(), replicas: Table::default() }
    }

    pub fn asked(&mut self, from: Endpoint, frame: &Frame) {
        let has_body = !frame.body.is_empty();
        let Some(Ok(envelope)) = (has_body || self.watches_roles).then(|| frame.open()) else {
            return;
        };
        if envelope.protocol == Protocol::Request
            && let Ok(Request { op, ask, .. }) = envelope.message()
        {
            let question = match ask {
                Ask::Put { hash, .. } if has_body => Question::Put(hash, frame.body.clone()),
                Ask::Witness(role) => Question::Witness(role),
                _ => return,
            };
            self.open.insert((from, op), question);
        } else if envelope.protocol == Protocol::Replication
            && let Ok(ReplicationMessage { role, step: Step::Append { mut records, .. }, .. }) =
                envelope.message()
            && let Some(last) = records.pop()
        {
            let values = last.writes.iter().filter_map(|(_, value)| value.as_ref());
            let value = values
                .max_by_key(|value| value.len())
                .filter(|value| value.len() >= SHORTEST_VALUE);
            self.replicas.entry(role).or_default().record =
                value.map(|value| (last.pos, value.clone()));
        }
    }

    pub fn answered(&mut self, send: &Outgoing, disk: &Disk) -> Checked {
        let is_watching = !(self.open.is_empty() && self.replicas.is_empty());
        let Some(Ok(envelope)) = is_watching.then(|| send.frame.open()) else { return Ok(()) };
        let unsynced = |what: String| {
            let detail = format!("it vouched for {what}, which is not in its synced bytes");
            if disk.rotten { Ok(()) } else { Err((Promise::Durability, detail)) }
        };
        if envelope.protocol == Protocol::Answer
            && let Ok(Answer { op, epoch, say }) = envelope.message()
        {
            match (self.open.remove(&(send.to, op)), say) {
                (Some(Question::Put(hash, body)), Say::Stored)
                    if !disk.files.has_durably(&body) =>
                {
                    return unsynced(format!("chunk {hash:?}"));
                }
                (Some(Question::Witness(role)), Say::Sealed(seal)) => {
                    // Within an epoch the slot stays where it is, so nothing excuses forgetting.
                    let (then, before) =
                        self.replicas.get(&role).map(|it| it.sealed).unwrap_or_default();
                    if then == epoch && seal < before {
                        let detail = format!(
                            "it told a reader that it has sealed generation {seal} of {role}, after it had sealed {before}"
                        );
                        return Err((Promise::Fencing, detail));
                    }
                }
                _ => {}
            }
        } else if envelope.protocol == Protocol::Replication
            && let Ok(ReplicationMessage { role, epoch, step: Step::State { seal, last } }) =
                envelope.message()
            && let Some(replica) = self.replicas.get_mut(&role)
        {
            replica.sealed = replica.sealed.max((epoch, seal));
            if let Some((_, value)) = replica.record.take_if(|(pos, _)| *pos == last)
                && disk.is_still_writing(&value)
            {
                return unsynced(format!("record {} of {role}", last.index));
            }
        }
        Ok(())
    }
}
