//! How a native client makes itself known to a member. `journal/decisions/views/passes.md` has the
//! arguments.
//!
//! Each session between the two is a *visit*. Until the client has heard the member, each of its
//! datagrams has this preface:
//!
//! | Bytes | |
//! |---|---|
//! | 2 | [`START`] |
//! | 8 | The visit's stamp |
//! | 32, 32, 64 | The [`Pass`] |

use super::keys::{Party, name};
use super::{HEADER_BYTES, Header, MARK, TAG_BYTES};
use alloc::vec::Vec;
use selvedge_types::net::{Datagram, Lane, SocketAddr, WIRE_VERSION};
use selvedge_types::{FabricId, PeerId};

/// No lane has this number.
const START: [u8; 2] = [3, MARK];
const _: () = assert!(START[0] != super::QUIET[0], "a preface must wake its receiver");
/// What a visit's first datagrams carry before their header.
pub const PREFACE_BYTES: usize = START.len() + 8 + 128;
/// Set in every ticket, and in no member's id.
const TICKET_BIT: u32 = 1 << 31;

/// A token's word that a key is its holder's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pass {
    /// The public X25519 key of one client.
    pub key: [u8; 32],
    /// The token's public key.
    pub token: [u8; 32],
    /// The token's signature of `key`.
    pub signature: [u8; 64],
}

/// One session of one client with one member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Visit {
    /// Stands for the client in the headers of its datagrams.
    pub ticket: PeerId,
    /// The client's wall clock when it began, in milliseconds.
    pub stamp: u64,
    /// Whose it is.
    pub pass: Pass,
}

impl Visit {
    /// A client counts its visits from a random `serial`.
    pub fn new(serial: u32, stamp: u64, pass: Pass) -> Visit {
        Visit { ticket: PeerId(serial | TICKET_BIT), stamp, pass }
    }

    /// What the preface of `packet` claims, if it has one.
    pub fn read(packet: &[u8]) -> Option<Visit> {
        let header = Header::read(packet).filter(|header| header.is_clients())?;
        let (stamp, rest) = packet.strip_prefix(&START)?.split_first_chunk()?;
        let (&key, rest) = rest.split_first_chunk()?;
        let (&token, rest) = rest.split_first_chunk()?;
        let pass = Pass { key, token, signature: *rest.first_chunk()? };
        Some(Visit { ticket: header.sender, stamp: u64::from_le_bytes(*stamp), pass })
    }

    pub(super) fn preface(&self) -> Vec<u8> {
        let Pass { key, token, signature } = &self.pass;
        [&START[..], &self.stamp.to_le_bytes(), key, token, signature].concat()
    }

    /// Names the keys for what the client sends `member`, and for what it is sent.
    pub(super) fn labels(&self, fabric: FabricId, member: Party) -> [Vec<u8>; 2] {
        [0, 1].map(|direction| {
            let mut label = Vec::from(*b"selvedge datagram of a visit");
            label.extend([WIRE_VERSION, direction]);
            label.extend(fabric.0.to_le_bytes());
            name(&mut label, member);
            label.extend(self.ticket.0.to_le_bytes());
            label.extend(self.stamp.to_le_bytes());
            label.extend(self.pass.key);
            label.extend(self.pass.token);
            label
        })
    }
}

/// The datagram in `packet`.
pub(super) fn past_preface(packet: &[u8]) -> &[u8] {
    packet.get(PREFACE_BYTES..).filter(|_| packet.starts_with(&START)).unwrap_or(packet)
}

impl Header {
    /// Whether its sender is a ticket.
    pub fn is_clients(self) -> bool {
        self.sender.0 & TICKET_BIT != 0
    }
}

/// Tells a client that a member has no keys for its visit. It can't be authentic, so it says nothing
/// of what has run. It is a header and a blank tag, and so shorter than any datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rebuff {
    /// Who says so.
    pub member: PeerId,
    /// Which visit it does not know.
    pub ticket: PeerId,
}

impl Rebuff {
    const BYTES: usize = HEADER_BYTES + TAG_BYTES;

    /// Reads `packet`, if it is one.
    pub fn read(packet: &[u8]) -> Option<Rebuff> {
        let Header { sender, number, .. } =
            (packet.len() == Self::BYTES).then(|| Header::read(packet))??;
        Some(Rebuff { member: sender, ticket: PeerId(number.try_into().ok()?) })
    }

    /// The packet for this address.
    pub fn to(self, to: SocketAddr) -> Datagram {
        let header = Header {
            lane: Lane::Data,
            is_quiet: false,
            sender: self.member,
            number: self.ticket.0.into(),
        };
        let bytes = [&header.encode()[..], &[0; TAG_BYTES]].concat().into();
        Datagram { to, bytes, stride: Self::BYTES, weight: Self::BYTES, frames: Vec::new() }
    }
}
