//! The network port, and the envelope around every message.
//!
//! Sending to a peer opens a link to it if there is none. Sending to a client works only while
//! that client has a link open here. Frames of one lane arrive once and in order while the link
//! lasts. Any frame may be lost, with or without a [`LinkEvent`]. One that other peers forward may
//! pass those sent before it, and may arrive twice unless it is a request to write.
//! A frame may also pass others at the moment when its link changes from TCP to QUIC, or if it
//! [is urgent](Message::is_urgent) and they are not.
//! One whose [`Manner`] allows it may go in a [`Datagram`], which arrives at most once, in any order.

use crate::{ClientId, Duration, History, MAX_CHUNK_BYTES, PeerId, ViewVersion};
use alloc::vec::Vec;
use bytes::Bytes;
pub use core::net::SocketAddr;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// The first byte of every frame.
pub const WIRE_VERSION: u8 = 5;

/// The most that a frame's head and body may hold together.
pub const MAX_FRAME_BYTES: usize = 4 * MAX_CHUNK_BYTES;

/// An idle link through a NAT carries a packet this often, so that it is not forgotten.
pub const KEEPALIVE: Duration = Duration::from_secs(10);

/// Shorter round trips are not worth going through another peer.
pub const WIDE_AREA: Duration = Duration::from_millis(5);

/// A part of a chunk has been given up for lost by this time.
pub const LONGEST_STALL: Duration = Duration::from_secs(5);

/// The other end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Endpoint {
    /// A peer, by the address that it advertises, whichever side dialled.
    Peer(SocketAddr),
    /// A native client.
    Client(ClientId),
    /// A native client that has a link to `via`. Only the core sees these, never the port.
    #[allow(missing_docs)]
    Relayed { client: ClientId, via: PeerId },
}

/// What the other end proved when the link opened. Each level includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Access {
    /// Has the secret of this named token, if there is one. That includes no level.
    Named(crate::token::TokenId),
    /// May read chunks, roles and views.
    Read,
    /// May also store chunks and call roles.
    Write,
    /// May also give operators' orders.
    Admin,
    /// Has a certificate from the fabric's authority.
    Peer,
}

/// A link sends from its most urgent lane first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Views, heartbeats and proofs.
    Control,
    /// Small requests, answers and replication.
    Data,
    /// Chunk bodies, snapshots and repair.
    Bulk,
}

impl Lane {
    /// The lane for a request or answer with a body of this size. A small one is not worth putting behind
    /// large ones.
    pub fn for_size(bytes: usize) -> Lane {
        if bytes > 16 << 10 { Lane::Bulk } else { Lane::Data }
    }
}

/// What became of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum LinkEvent {
    /// The host answered that nothing listens at the address.
    Refused,
    /// The link broke, overflowed or could not be opened, and frames may have been lost.
    Broken,
}

/// What to do with a probe link: a bare TCP connection whose bytes only a kernel acknowledges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum KernelProbe {
    /// Report an [`Ack`] at once, and then send one byte, or dial if there is no link.
    Send(SocketAddr),
    /// Close the link.
    Close(SocketAddr),
}

/// What the other machine has done since the last [`KernelProbe::Send`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Ack {
    /// It has acknowledged something, or owes nothing, as when its window is closed.
    #[allow(missing_docs)]
    Seen { round_trip: Duration },
    /// It owes an acknowledgement, and has given none.
    Missing,
    /// The link is not open yet, or has been reset or given up.
    Unlinked,
}

/// One message on a link.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Frame {
    /// The envelope and the encoded message.
    pub head: Bytes,
    /// A payload that is passed on without being copied.
    pub body: Bytes,
}

/// A frame to send.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Outgoing {
    /// Where to.
    pub to: Endpoint,
    /// How urgently.
    pub lane: Lane,
    /// What.
    pub frame: Frame,
}

/// Sealed frames, which need no link.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Datagram {
    /// The receiver's address, for UDP.
    pub to: SocketAddr,
    /// The payloads of its packets, which leave together: a datagram and its copy, or some of the
    /// pieces of a long one.
    pub bytes: Bytes,
    /// The size of each.
    pub stride: usize,
    /// The size that each stands for, which is larger only with a [stand-in](crate::stand_in).
    pub weight: usize,
    /// The frames that begin in it, for counters and checkers.
    pub frames: Vec<Outgoing>,
}

impl Datagram {
    /// The payloads.
    pub fn packets(&self) -> core::slice::Chunks<'_, u8> {
        self.bytes.chunks(self.stride)
    }
}

/// What others need in order to seal datagrams for one process.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Card {
    /// Its public X25519 key.
    pub key: [u8; 32],
    /// Names the issues of credentials whose secrets it has. Each rotation begins another.
    pub eras: arrayvec::ArrayVec<u32, 3>,
}

/// What a message needs of its path.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Manner {
    /// A link, which keeps order and mends losses.
    #[default]
    Ordered,
    /// It is answered, and its sender asks again if it is not.
    Asks,
    /// Whoever misses it asks for it, by a message that [`Manner::Asks`].
    Tells,
    /// The same two for chunks, whose frames keep to the way of their bodies. They measure its queue.
    AsksOfChunk,
    /// See [`Manner::AsksOfChunk`].
    TellsOfChunk,
    /// Its like is sent every second or two, and its sender turns to a link if that goes unanswered.
    Routine,
    /// The same, and it need not wake its receiver, which reads it when it next looks.
    Quiet,
    /// Like [`Manner::Tells`], but as a datagram it wakes nobody either.
    Mentions,
}

impl Manner {
    /// Whether the message is answered.
    pub fn asks(self) -> bool {
        matches!(self, Manner::Asks | Manner::AsksOfChunk)
    }

    /// Whether it is [`Manner::Routine`] or [`Manner::Quiet`].
    pub fn is_routine(self) -> bool {
        matches!(self, Manner::Routine | Manner::Quiet)
    }

    /// Whether it belongs to reading, writing or comparing chunks.
    pub fn is_of_chunk(self) -> bool {
        matches!(self, Manner::AsksOfChunk | Manner::TellsOfChunk)
    }
}

/// Which state machine a message is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Protocol {
    /// From a caller to a holder or owner.
    Request,
    /// Back to the caller.
    Answer,
    /// Fetching views. Clients speak it too.
    Follow,
    /// Joining and agreeing on views.
    Membership,
    /// Heartbeats and proofs of majority contact.
    Detector,
    /// Seals and role logs.
    Replication,
    /// Holders catching up with each other.
    AntiEntropy,
    /// Comparing and fetching chunks.
    Repair,
    /// Frames that other peers forward, and the upkeep of their paths. Clients speak it too.
    Path,
    /// Receipts for third copies, and reports on every peer's copies.
    Health,
}

impl Protocol {
    pub(crate) fn names_history(self) -> bool {
        matches!(self, Protocol::Follow | Protocol::Membership)
    }
}

/// The messages of one protocol.
pub trait Message: Serialize + DeserializeOwned {
    /// Whose they are.
    const PROTOCOL: Protocol;

    /// What this one needs of its path.
    fn manner(&self) -> Manner {
        Manner::Ordered
    }

    /// Whether a failover waits for this one, so that its receiver takes it before any request.
    fn is_urgent(&self) -> bool {
        matches!(Self::PROTOCOL, Protocol::Follow | Protocol::Membership | Protocol::Detector)
    }
}

/// A message that [is urgent](Message::is_urgent), though most of its kind are not.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
pub struct Urgent<M>(pub M);

impl<M: Message> Message for Urgent<M> {
    const PROTOCOL: Protocol = M::PROTOCOL;

    fn manner(&self) -> Manner {
        self.0.manner()
    }

    fn is_urgent(&self) -> bool {
        true
    }
}

/// A message that is sent in this manner, whatever its kind has.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
pub struct Mannered<M>(pub M, #[serde(skip)] pub Manner);

impl<M: Message> Message for Mannered<M> {
    const PROTOCOL: Protocol = M::PROTOCOL;

    fn manner(&self) -> Manner {
        self.1
    }
}

/// Who sent a frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Sender {
    /// `None` for a client, and for a process that its own view does not list.
    pub peer: Option<PeerId>,
    /// The newest view that the sender has adopted, or 0.
    pub view: ViewVersion,
    /// The history of that view, if the envelope [names it](Envelope::names_history). A client's is not read.
    pub history: History,
    /// Stands for that history together with the view's last cold start.
    pub strand: u32,
    /// The least priority of a request that the sender serves. It is 0 unless it is overloaded.
    pub shed_below: u16,
    /// The time that a caller should leave between its packets to the sender. It is 0 unless the
    /// sender's machine is overloaded.
    pub send_interval_ms: u16,
    /// See [`Sender::delay`].
    pub delay_ms: u16,
}

/// A process whose [delay](Sender::delay) is longer is short of processor or of uplink.
pub const LATE: Duration = Duration::from_millis(50);

impl Sender {
    /// How long frames have lately waited on the sender's machine: from the kernel to their
    /// handler, and for room on its links. A burst or a pause does not show in it.
    pub fn delay(&self) -> Duration {
        Duration::from_millis(self.delay_ms.into())
    }

    /// Whether its delay is over [`LATE`].
    pub fn is_late(&self) -> bool {
        self.delay() > LATE
    }

    /// Whether it is refusing requests, or asking for them to be spaced.
    pub fn is_overloaded(&self) -> bool {
        self.shed_below > 0 || self.send_interval_ms > 0
    }
}

/// The most that a peer asks for as [`Sender::send_interval_ms`].
pub const LONGEST_SEND_INTERVAL: Duration = Duration::from_millis(800);

/// Why a frame can't be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WireError {
    /// Another release's format.
    #[error("the frame has wire version {0}, and this build speaks {WIRE_VERSION}")]
    Version(u8),
    /// Not a message.
    #[error("the frame is malformed: {0}")]
    Malformed(postcard::Error),
}

/// A frame whose envelope has been read.
#[derive(Clone, Copy, Debug)]
pub struct Envelope<'a> {
    /// Whose message is inside.
    pub protocol: Protocol,
    /// Who sent it.
    pub sender: Sender,
    /// What it needs of its path.
    pub manner: Manner,
    /// See [`Message::is_urgent`].
    pub is_urgent: bool,
    /// For how long a [quiet](Manner::Quiet) one lay on this machine, if the receiver has said.
    pub unread_for: Duration,
    pub(crate) message: &'a [u8],
}

impl Frame {
    /// The bytes in the head and body.
    pub fn size(&self) -> usize {
        self.head.len() + self.body.len()
    }
}

impl Envelope<'_> {
    /// Whether it has its sender's history in full, as only the frames about views do.
    pub fn names_history(&self) -> bool {
        self.protocol.names_history()
    }

    /// Decodes only the start of the message.
    pub fn peek<T: DeserializeOwned>(&self) -> Result<T, WireError> {
        postcard::from_bytes(self.message).map_err(WireError::Malformed)
    }

    /// Decodes the message, which the caller has matched with [`Envelope::protocol`].
    pub fn message<M: Message>(&self) -> Result<M, WireError> {
        self.peek()
    }
}

/// What counts as one client's address when something is shared out. One subscriber has a whole /64.
pub fn subscriber(address: core::net::IpAddr) -> core::net::IpAddr {
    match address.to_canonical() {
        core::net::IpAddr::V6(it) => {
            core::net::Ipv6Addr::from_bits(it.to_bits() >> 64 << 64).into()
        }
        address => address,
    }
}
