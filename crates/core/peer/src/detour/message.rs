//! What peers say in order to find and use a detour.

use selvedge_types::Bytes;
use selvedge_types::net::{Lane, Message, Protocol, SocketAddr};
use serde::{Deserialize, Serialize};

/// A frame that is carried has its head in the message, and its body as the message's body.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum DetourMessage {
    /// Asks for an `Echo` by the way that this came.
    Probe,
    /// Shows that a way works in both directions.
    Echo,
    /// To the go-between: a frame for another member.
    Pass { to: SocketAddr, lane: Lane, head: Bytes },
    /// From the go-between: a frame that another member sent.
    Passed { from: SocketAddr, head: Bytes },
}

impl Message for DetourMessage {
    const PROTOCOL: Protocol = Protocol::Detour;
}
