//! What the two ends say about the link itself.

use super::StreamError;
use crate::trust::proof::Proof;
use selvedge_types::net::{Frame, SocketAddr};
use selvedge_types::{Bytes, History, SmolStr};
use selvedge_view::Claim;
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

/// The first byte of every signal: the oldest version that can read it. A later release may add
/// fields at the end of a signal and keep this, since what follows the known fields is ignored.
/// Every release must read the others' hellos and refusals, to say why they get no link.
pub const VERSION: u8 = 2;

/// The view rules of this build. It has links only to builds with the same.
pub const KNOWN_RULES: u16 = 6;

static RULES: AtomicU16 = AtomicU16::new(KNOWN_RULES);

/// The rules that this process names in its hellos.
pub fn rules() -> u16 {
    RULES.load(Relaxed)
}

/// Lets a test's one program stand for two releases, which refuse each other's links.
#[doc(hidden)]
pub fn pose_as_next_release() {
    RULES.store(KNOWN_RULES + 1, Relaxed);
}

/// A message on lane 0.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Signal {
    /// The dialler's first message, and the answer if it is let in.
    Hello(Hello),
    /// The link is about to be closed for this reason.
    Refuse(String),
    /// No more frames will follow. The link closes once both ends have said so.
    Bye,
    /// The link is about to be closed, as the receiver was removed from the fabric. The hello says
    /// who claims so, and that peer's history follows.
    Removed(Hello, History),
    /// The dialler may add a QUIC connection to this link. It follows the answering hello.
    Quic(Ticket),
    /// The link is about to be closed, as another process has the address in the receiver's hello.
    AddressTaken(String),
    /// Where the dialler's packets come from, and where they arrive. It follows the answering hello.
    Seen([SocketAddr; 2]),
    /// The link is about to be closed, as the receiver has not joined and its time for that is over.
    Expired(String),
}

/// Ties a QUIC connection to the link whose hello was checked.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ticket {
    /// The connection's first id, which anyone on the path can read.
    pub id: [u8; 16],
    /// The first bytes that the dialler sends in it.
    pub secret: [u8; 16],
}

/// Who is at one end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    /// Drawn for each start of the process. It is also a client's id.
    pub instance: u64,
    pub site: Option<SmolStr>,
    pub who: Who,
    /// Its build's view rules, which stand for its release.
    pub rules: u16,
    /// It follows a [`Signal::Hello`], which other releases must be able to read.
    #[serde(skip)]
    pub claim: Claim,
}

/// A claim, which the other end checks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Who {
    Peer { name: SmolStr, address: SocketAddr },
    Client { token: String },
    ProvenClient(Proof),
    NamedClient(Proof),
}

impl Signal {
    pub(super) fn encode(&self) -> Frame {
        let head = match self {
            Signal::Hello(hello) => postcard::to_allocvec(&(VERSION, self, hello.claim)),
            _ => postcard::to_allocvec(&(VERSION, self)),
        };
        let head = head.expect("signals can be encoded");
        Frame { head: head.into(), body: Bytes::new() }
    }

    pub(super) fn decode(bytes: &[u8]) -> Result<Signal, StreamError> {
        match postcard::take_from_bytes(bytes).map_err(StreamError::Malformed)? {
            (VERSION, rest) => match postcard::take_from_bytes(rest) {
                Ok((Signal::Hello(hello), rest)) => {
                    let claim = postcard::from_bytes(rest).unwrap_or_default();
                    Ok(Signal::Hello(Hello { claim, ..hello }))
                }
                other => Ok(other.map_err(StreamError::Malformed)?.0),
            },
            (other, _) => Err(StreamError::Version(other)),
        }
    }
}
