//! A holder speaks only for what would survive a power cut, and never takes back a seal.

use super::held_reads::HeldReads;
use super::receipts::Receipts;
use super::role_messages::{RoleMessage, RoleMessages};
use super::{Checked, Promise};
use crate::world::{Disk, Files, Nanos};
use selvedge_flow::Assembly;
use selvedge_net::PathMessage;
use selvedge_peer::{Pos, ReplicationMessage, Step};
use selvedge_types::Probe;
use selvedge_types::net::{Endpoint, Frame, Outgoing, Protocol};
use selvedge_types::request::{Answer, CallId, Portion, Progress, Request, RequestKind, Response};
use selvedge_types::{Bytes, Generation, Hash, OpId, PinId, RoleId, Table, ViewVersion};
use selvedge_view::View;

/// A shorter value could be found on a disk by chance.
const SHORTEST_VALUE: usize = 32;

enum Question {
    /// With whether it is fenced.
    /// A fenced write has its pin.
    Put(Hash, Bytes, Option<PinId>),
    /// With what the peer had said of its seal by then. The answer may wait for a link.
    Witness(RoleId, (ViewVersion, Generation)),
    Progress(RoleId),
    RoleMessage(RoleMessage),
    /// When it first arrived.
    Confirm(Nanos),
}

#[derive(Default)]
struct Replica {
    /// The highest seal that it has reported, in the latest epoch in which it reported one.
    sealed: (ViewVersion, Generation),
    /// The last record that it was sent, by a value in it.
    record: Option<(Pos, Bytes)>,
}

/// Watches the frames of one process.
#[derive(Default)]
pub struct Acks {
    watches_roles: bool,
    open: Table<(Endpoint, OpId), Question>,
    /// When each request to confirm first arrived. A trunk may repeat both it and its answer.
    confirms: Table<(Endpoint, OpId), Nanos>,
    replicas: Table<RoleId, Replica>,
    role_messages: RoleMessages,
    /// The requests to write that have arrived, and one that has done so twice.
    writes: Table<(OpId, u32), ()>,
    uploads: Table<OpId, Assembly>,
    repeated: Option<OpId>,
    /// For each role that it has owned: its generation, and that of the log that it began on.
    bases: Table<RoleId, (Generation, Generation)>,
    /// Only a client has any.
    pub receipts: Receipts,
    pub held_reads: HeldReads,
    /// For each chunk that it has just confirmed absent: when it was asked, and its view.
    pub denials: Vec<(Nanos, ViewVersion)>,
    /// What it has just told readers of its logs.
    pub progress: Vec<(OpId, ViewVersion, Progress)>,
}

/// An answer may go back to a client through another peer than its question came by.
fn asker(endpoint: Endpoint) -> Endpoint {
    match endpoint {
        Endpoint::Relayed { client, .. } => Endpoint::Client(client),
        other => other,
    }
}

impl Acks {
    pub fn new(watches_roles: bool) -> Acks {
        Acks { watches_roles, ..Acks::default() }
    }

    /// The generation of the record after which this process began `generation` of `role`.
    pub fn base_of(&self, role: &RoleId, generation: Generation) -> Option<Generation> {
        self.bases.get(role).filter(|(own, _)| *own == generation).map(|(_, base)| *base)
    }

    pub fn asked(&mut self, at: Nanos, from: Endpoint, frame: &Frame) {
        let has_body = !frame.body.is_empty();
        let is_storing = !self.receipts.is_empty();
        let is_checking = !self.held_reads.is_empty();
        let is_watching = has_body || self.watches_roles || is_storing || is_checking;
        let Some(Ok(envelope)) = is_watching.then(|| frame.open()) else { return };
        if envelope.protocol == Protocol::Path {
            if let Ok(PathMessage::Forward(forward)) = envelope.message()
                && forward.is_delivery()
            {
                self.asked(at, forward.from, &forward.inner(frame.body.clone()));
            }
        } else if (is_storing || is_checking) && envelope.protocol == Protocol::Answer {
            match envelope.message() {
                Ok(Answer { op, epoch, response: Response::Stored | Response::Shared(_) }) => {
                    self.receipts.stored(op, (from, epoch));
                }
                Ok(Answer { response: Response::Chunk | Response::Hot { .. }, .. })
                    if is_checking =>
                {
                    self.held_reads.arrived(&frame.body);
                }
                Ok(Answer { op, response: Response::Part { offset, total, hints }, .. })
                    if is_checking && hints.source.is_none() =>
                {
                    // The parts of one read may answer several of its requests.
                    let whole = self.join(OpId(op.0 | 127), offset, total, &frame.body);
                    whole.into_iter().for_each(|chunk| self.held_reads.arrived(&chunk));
                }
                _ => {}
            }
        } else if envelope.protocol == Protocol::Request
            && let Ok(Request { op, kind, portion, .. }) = envelope.message()
        {
            // An operation's requests from the 128th on share one id.
            let shares_id = op.0 & 127 == 127;
            if self.watches_roles
                && kind.writes()
                && !shares_id
                && self.writes.insert((op, portion.offset()), ()).is_some()
            {
                self.repeated = Some(op);
            }
            let question = match kind {
                RequestKind::Put { hash, pin, fence, .. } if has_body => {
                    let body = match portion {
                        Portion::Write(part) => {
                            let earlier = part.resumes.filter(|_| !self.uploads.contains_key(&op));
                            let parts = earlier.and_then(|earlier| self.uploads.remove(&earlier));
                            self.uploads.extend(parts.map(|parts| (op, parts)));
                            self.join(op, part.offset, part.total, &frame.body)
                        }
                        _ => Some(frame.body.clone()),
                    };
                    let Some(body) = body else { return };
                    Question::Put(hash, body, fence.map(|_| pin))
                }
                // A request that a trunk has sent twice was asked when it first came.
                RequestKind::Confirm(_) if self.open.contains_key(&(asker(from), op)) => return,
                RequestKind::Confirm(_) if shares_id => Question::Confirm(at),
                RequestKind::Confirm(_) => {
                    Question::Confirm(*self.confirms.entry((asker(from), op)).or_insert(at))
                }
                RequestKind::Progress { role, .. } => Question::Progress(role),
                RequestKind::QueryReplica { invocation, .. } => Question::Progress(invocation.role),
                RequestKind::Witness(role) => {
                    let sealed = self.replicas.get(&role).map(|it| it.sealed).unwrap_or_default();
                    Question::Witness(role, sealed)
                }
                RequestKind::Call { invocation, id: CallId::Message { from, .. }, .. } => {
                    Question::RoleMessage(self.role_messages.arrived(invocation.role, from))
                }
                _ => return,
            };
            self.open.insert((asker(from), op), question);
        } else if envelope.protocol == Protocol::Replication
            && let Ok(ReplicationMessage { role, step: Step::Append { mut records, .. }, .. }) =
                envelope.message()
            && let Some(last) = records.pop()
        {
            let values = last.writes().filter_map(|(_, value)| value);
            let value = values
                .max_by_key(|value| value.len())
                .filter(|value| value.len() >= SHORTEST_VALUE);
            self.replicas.entry(role).or_default().record =
                value.map(|value| (last.pos, value.clone()));
        }
    }

    /// The chunk that is coming in parts, once all of it has arrived.
    fn join(&mut self, op: OpId, offset: u32, total: u32, body: &Bytes) -> Option<Bytes> {
        let probe = Probe { stand_ins: true, ..Probe::default() };
        let parts = self.uploads.entry(op).or_insert(Assembly::new(total)?);
        parts.add(&probe, offset, body);
        parts.whole(&probe).inspect(|_| drop(self.uploads.remove(&op)))
    }

    /// `view` is the one that the process holds now.
    pub fn answered(
        &mut self,
        send: &Outgoing,
        disk: &Disk,
        before_damage: &[Files],
        view: Option<&View>,
    ) -> Checked {
        if let Some(op) = self.repeated.take() {
            let detail = format!("write {op} arrived twice, so a refusal of it proves nothing");
            return Err((Promise::RightAnswers, detail));
        }
        let is_storing = !self.receipts.is_empty();
        let is_watching = self.watches_roles || is_storing || !self.open.is_empty();
        let Some(Ok(envelope)) = is_watching.then(|| send.frame.open()) else { return Ok(()) };
        if envelope.protocol == Protocol::Path {
            let Ok(PathMessage::Forward(forward)) = envelope.message() else { return Ok(()) };
            let (to, lane, frame) =
                (forward.to, forward.lane, forward.inner(send.frame.body.clone()));
            // What it passes on for others is not its own word.
            let is_own = frame.open().is_ok_and(|inner| inner.sender.peer == envelope.sender.peer);
            return if is_own {
                self.answered(&Outgoing { to, lane, frame }, disk, before_damage, view)
            } else {
                Ok(())
            };
        }
        // A fenced write's answer waits for the journal, and a later view may drop its pin.
        let is_dropped = |pin| view.is_some_and(|view| view.dropped().contains(pin));
        let unsynced = |what: String| {
            let detail = format!("it acknowledged {what}, which is not in its synced bytes");
            Err((Promise::Durability, detail))
        };
        let has_rotted =
            |body: &[u8]| disk.rotten && before_damage.iter().any(|it| it.has_durably(body));
        if is_storing && envelope.protocol == Protocol::Request {
            if let Ok(Request { op, kind: RequestKind::Put { hash, .. }, .. }) = envelope.message()
            {
                self.receipts.requested(op, hash);
            }
        } else if envelope.protocol == Protocol::Answer
            && let Ok(Answer { op, epoch, response }) = envelope.message()
            && !matches!(response, Response::Received { .. } | Response::Charged(_))
        {
            if let Response::Progress { progress, .. } = response {
                self.progress.push((op, epoch, progress));
            }
            match (self.open.remove(&(asker(send.to), op)), response) {
                (Some(Question::Put(hash, body, pin)), Response::Stored | Response::Shared(_))
                    if !(pin.is_some_and(is_dropped)
                        || disk.has_synced(&body)
                        || has_rotted(&body)) =>
                {
                    return unsynced(format!("chunk {hash:?}"));
                }
                (Some(Question::Confirm(at)), Response::StillAbsent) => {
                    self.denials.push((at, envelope.sender.view));
                }
                (Some(Question::RoleMessage(message)), Response::Reply { .. }) => {
                    return self
                        .role_messages
                        .answered(message)
                        .map_err(|why| (Promise::Fencing, why));
                }
                (Some(Question::Progress(role)), Response::Progress { progress, .. }) => {
                    let record = self.replicas.get(&role).and_then(|it| it.record.as_ref());
                    if let Some((pos, value)) = record.filter(|(pos, _)| *pos == progress.last)
                        && disk.is_still_writing(value)
                    {
                        return unsynced(format!("record {} of {role}", pos.index));
                    }
                }
                // Within an epoch the slot stays where it is, so nothing excuses forgetting.
                (Some(Question::Witness(role, (then, before))), Response::Sealed(seal))
                    if then == epoch && seal < before =>
                {
                    let detail = format!(
                        "it told a reader that it has sealed generation {seal} of {role}, after it had sealed {before}"
                    );
                    return Err((Promise::Fencing, detail));
                }
                _ => {}
            }
        } else if envelope.protocol == Protocol::Replication
            && let Ok(ReplicationMessage { role, epoch, step }) = envelope.message()
        {
            match (step, self.replicas.get_mut(&role)) {
                (
                    Step::State { seal, last, .. }
                    | Step::Crowded { seal, last }
                    | Step::Full { seal, last },
                    Some(replica),
                ) => {
                    replica.sealed = replica.sealed.max((epoch, seal));
                    if let Some((_, value)) = replica.record.take_if(|(pos, _)| *pos == last)
                        && disk.is_still_writing(&value)
                    {
                        return unsynced(format!("record {} of {role}", last.index));
                    }
                }
                (Step::Append { generation, after, .. }, _) if after.generation < generation => {
                    self.bases.insert(role, (generation, after.generation));
                }
                _ => {}
            }
        }
        Ok(())
    }
}
