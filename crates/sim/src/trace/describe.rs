//! Inputs and outputs in words.

use super::Detail;
use crate::world::{NodeId, node_at};
use selvedge_net::{Forward, PathMessage};
use selvedge_peer::Input;
use selvedge_role::inspect;
use selvedge_types::disk::{DiskOp, DiskReply, DiskRequest};
use selvedge_types::net::{Endpoint, Frame, Outgoing, Protocol};
use selvedge_types::operation::{Done, Operation, Outcome};
use selvedge_types::request::{Answer, Request, RequestKind};
use selvedge_types::{Bytes, Event, Hash, OpId, RoleId, SmolStr};

const LONGEST_LINE: usize = 900;

/// The name of each node.
#[derive(Default)]
pub struct Names(pub Vec<SmolStr>);

impl Names {
    pub fn of(&self, node: NodeId) -> &str {
        self.0.get(node as usize).map_or("nobody", SmolStr::as_str)
    }

    pub fn node(&self, endpoint: Endpoint) -> NodeId {
        match endpoint {
            Endpoint::Peer(address) => node_at(address).unwrap_or(NodeId::MAX),
            Endpoint::Client(id) | Endpoint::Relayed { client: id, .. } => id.0 as NodeId,
        }
    }

    fn at(&self, endpoint: Endpoint) -> &str {
        self.of(self.node(endpoint))
    }
}

pub struct Text {
    pub text: String,
    pub request: Option<(NodeId, OpId)>,
}

impl From<String> for Text {
    fn from(mut text: String) -> Text {
        text.truncate(text.floor_char_boundary(LONGEST_LINE));
        Text { text, request: None }
    }
}

pub fn detail_of_frame(frame: &Frame) -> Detail {
    match frame.open() {
        Ok(envelope) if envelope.protocol == Protocol::Detector => Detail::Everything,
        _ => Detail::Messages,
    }
}

pub fn detail_of(input: &Input) -> Detail {
    match input {
        Input::Frame { frame, .. } => detail_of_frame(frame),
        Input::Tick | Input::Disk(_) | Input::Datagram { .. } => Detail::Everything,
        _ => Detail::Messages,
    }
}

fn frame(arrow: &str, other: &str, from: NodeId, to: NodeId, frame: &Frame) -> Text {
    let Ok(envelope) = frame.open() else { return format!("{arrow} {other} unreadable").into() };
    let request = match envelope.protocol {
        Protocol::Request => envelope.message::<Request>().ok().map(|request| (from, request.op)),
        Protocol::Answer => envelope.message::<Answer>().ok().map(|answer| (to, answer.op)),
        _ => None,
    };
    let body = match frame.body.len() {
        0 => String::new(),
        len => format!(" + {len} bytes"),
    };
    let message = selvedge_peer::describe(frame).unwrap_or_else(|error| error.to_string());
    Text { request, ..format!("{arrow} {other} {message}{body}").into() }
}

pub fn send(names: &Names, me: NodeId, send: &Outgoing) -> Text {
    frame("->", names.at(send.to), me, names.node(send.to), &send.frame)
}

pub fn input(names: &Names, me: NodeId, input: &Input) -> Text {
    match input {
        Input::Frame { from, frame: received, .. } => {
            return frame("<-", names.at(*from), names.node(*from), me, received);
        }
        Input::Disk(done) => match &done.result {
            Ok(DiskReply::Data(bytes)) => format!("disk {:?}: {} bytes", done.tag, bytes.len()),
            result => format!("disk {:?}: {result:?}", done.tag),
        },
        Input::Submit {
            op,
            operation: Operation::Put { bytes, .. } | Operation::PutPinned { bytes, .. },
        } => {
            format!("submit {op} put {:?} of {} bytes", Hash::of(bytes), bytes.len())
        }
        Input::Submit { op, operation } => format!("submit {op} {operation:?}"),
        _ => handler(names, input),
    }
    .into()
}

/// The envelope of a frame that others have forwarded to its receiver.
fn delivery(frame: &Frame) -> Option<Forward> {
    match frame.open().ok().filter(|it| it.protocol == Protocol::Path)?.message() {
        Ok(PathMessage::Forward(forward)) if forward.is_delivery() => Some(forward),
        _ => None,
    }
}

/// The kind of an input, and the role's method where it runs one.
pub fn handler(names: &Names, input: &Input) -> String {
    match input {
        Input::Datagram { .. } => "a datagram".into(),
        Input::Frame { from, frame, .. } => {
            let (mut from, mut frame) = (*from, frame.clone());
            while let Some(forward) = delivery(&frame) {
                (from, frame) = (forward.from, forward.inner(frame.body));
            }
            let Ok(envelope) = frame.open() else { return "an unreadable frame".into() };
            let from = names.at(from);
            let request = (envelope.protocol == Protocol::Request).then(|| envelope.message());
            match request {
                Some(Ok(Request {
                    kind:
                        RequestKind::Call { invocation, .. }
                        | RequestKind::Query { invocation, .. }
                        | RequestKind::QueryReplica { invocation, .. }
                        | RequestKind::Gather { invocation, .. },
                    ..
                })) => format!("{} {:?} from {from}", invocation.role, invocation.method),
                _ => format!("{:?} from {from}", envelope.protocol),
            }
        }
        Input::Link { to, event } => format!("link to {} {event:?}", names.at(*to)),
        Input::Disk(done) => format!("disk {:?}", done.tag.area),
        Input::Runaway(runaway) => format!("{} {:?} ran away", runaway.role, runaway.method),
        Input::Tick => "tick".into(),
        Input::Submit { op, .. } => format!("submit {op}"),
        Input::Outside { op, .. } => format!("outside answer {op}"),
        Input::BackupRecorded(_) => "backup recorded".into(),
        Input::Stop => "stop".into(),
        Input::Leave => "leave".into(),
        Input::StillServing => "still serving".into(),
        Input::Dialled { to, connected } => format!("dial back to {to}: connected {connected}"),
        Input::Probed { to, ack } => format!("probe of {to}: {ack:?}"),
        Input::Removed => "removed".into(),
        Input::AddressChecked { address, found } => format!("{found:?} listens at {address}"),
        Input::AddressTaken(_) => "address taken".into(),
        Input::Moved(address) => format!("moved to {address}"),
        Input::Foothold(foothold) => format!("anchored at {:?}", foothold.anchor),
        Input::LookedUp { name, found } => format!("{name} leads to {found:?}"),
        Input::Seeds(_) => "new seeds".into(),
        Input::FirstJoiner(name) => format!("credentials that let {name} join"),
        Input::Restored { .. } => "a restored folder".into(),
    }
}

pub fn event(event: &Event) -> String {
    match event {
        Event::ViewAdopted { version, digest } => format!("adopted view {version} {digest:?}"),
        Event::Activated { role, generation } => {
            format!("activated {role} in generation {generation} (view {})", generation.view())
        }
        Event::Deactivated { role, generation } => {
            format!("deactivated {role} in generation {generation}")
        }
        Event::Mark(name) => format!("mark {name}"),
        Event::Note(severity, text) => format!("{severity:?}: {text}"),
        other => format!("{other:?}"),
    }
}

/// A turn, with its changes as JSON.
pub fn turn(role: &RoleId, method: &str, writes: &Bytes) -> String {
    let own = selvedge_role::decode_writes(writes).filter(|(key, _)| !inspect::is_bookkeeping(key));
    let changes = inspect::changes(own.map(|(key, new)| (key, new.map(|it| writes.slice_ref(it)))));
    changes.iter().fold(format!("ran {role} {method:?}"), |line, change| line + " " + change.get())
}

pub fn disk(DiskRequest { tag, op }: &DiskRequest) -> String {
    match op {
        DiskOp::Append { file, parts, sync } => {
            let len: usize = parts.iter().map(|part| part.len()).sum();
            format!("start {tag:?}: append {len} bytes to {file}, sync {sync}")
        }
        op => format!("start {tag:?}: {op:?}"),
    }
}

pub fn outcome(op: OpId, outcome: &Outcome) -> String {
    match outcome {
        Ok(Done::Chunk(bytes)) => format!("outcome {op}: chunk {:?}", Hash::of(bytes)),
        outcome => format!("outcome {op}: {outcome:?}"),
    }
}
