//! What the pool knows about one link.

use super::clients::Unfinished;
use super::loss::LossCheck;
use crate::faults::Path;
use crate::quic::Connection;
use crate::stream::{Dial, Stream};
use crate::wake::Key;
use crate::wire::{Inbox, Outbox, Ticket};
use selvedge_net::transport::Usage;
use selvedge_types::SmolStr;
use selvedge_types::net::{Access, Endpoint, Frame};
use std::task::Waker;
use std::time::Instant;

pub enum Socket {
    /// The last dial failed a moment ago, and the next starts at the link's deadline.
    Resting(Dial),
    Dialling(Dial),
    Open(Box<Stream>),
    /// Lent to the code that is reading from it.
    Lent,
}

/// What the other end's hello proved.
pub struct Remote {
    pub instance: u64,
    pub name: Option<SmolStr>,
    /// Where it says that it is.
    pub claimed: Endpoint,
    pub claim: selvedge_view::Claim,
    /// Whether it has answered a dial of that address, on this link or the one before.
    pub has_answered: bool,
    pub site: Option<SmolStr>,
    pub access: Access,
    /// When the hello came, on the pool's count of happenings.
    pub greeted: u64,
}

/// How far this end is from closing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    InUse,
    /// It takes no more frames, and says bye once those it has are gone.
    Draining,
    SaidBye,
    /// It has sent a refusal, and waits for the other end to read it and hang up.
    Refusing,
}

pub struct Link {
    pub socket: Socket,
    pub waker: Waker,
    pub outbox: Outbox,
    pub inbox: Inbox,
    pub unfinished: Unfinished,
    /// Known from the start if this end dialled, and otherwise from the hello.
    pub endpoint: Option<Endpoint>,
    pub dialled: bool,
    /// The subscriber that it was accepted from.
    pub source: Option<std::net::IpAddr>,
    /// Whether this end's dial got through.
    pub has_connected: bool,
    /// When it was opened, on the pool's count of happenings.
    pub opened: u64,
    pub remote: Option<Remote>,
    pub phase: Phase,
    pub heard_bye: bool,
    /// A link to the same peer whose frames must arrive before any is sent on this one.
    pub behind: Option<Key>,
    /// When a dial, handshake or close has taken too long.
    pub deadline: Option<Instant>,
    pub used: Instant,
    /// Whether it is on the list of links to write to.
    pub dirty: bool,
    /// Whether reading has stopped until the client takes its answers.
    pub throttled: bool,
    /// Lets the dialler add a QUIC connection. It is spent by the first attempt.
    pub ticket: Option<Ticket>,
    /// Whether this end has kept its ticket back, since UDP is throttled on the way.
    pub owes_ticket: bool,

    pub usage: Usage,
    /// Whether its round trip is long enough for QUIC.
    pub is_distant: bool,
    /// What TCP sends in a round trip after an idle spell.
    pub first_window: u32,
    /// What TCP would send at once.
    pub allowance: Option<selvedge_net::Allowance>,
    pub quic: Option<Box<Connection>>,
    pub loss: LossCheck,
    pub emulated: Emulated,
}

/// The fault switch's state for one link.
#[derive(Clone, Copy)]
pub struct Emulated {
    pub path: Path,
    /// No frame may overtake one that is due then.
    pub last_due: Instant,
    /// The same, for the frames that a client sends.
    pub last_sent: Instant,
    /// A cut has swallowed a frame, so the link must break when the cut heals.
    pub severed: bool,
}

impl Link {
    pub fn is_client(&self) -> bool {
        matches!(self.endpoint, Some(Endpoint::Client(_)))
    }

    /// Whether no frame is under way in either direction.
    pub fn is_at_rest(&self) -> bool {
        self.outbox.bytes() == 0 && self.unfinished.bytes == 0
    }

    /// Whether its other end is known to be at another site than `own`.
    pub fn leaves(&self, own: &Option<SmolStr>) -> bool {
        let site = self.remote.as_ref().and_then(|remote| remote.site.as_ref());
        site.zip(own.as_ref()).is_some_and(|(theirs, own)| theirs != own)
    }

    pub fn new(
        socket: Socket,
        waker: Waker,
        to: Option<Endpoint>,
        opened: u64,
        now: Instant,
    ) -> Link {
        Link {
            socket,
            waker,
            outbox: Outbox::default(),
            inbox: Inbox::default(),
            unfinished: Unfinished { bytes: 0, changed: now },
            endpoint: to,
            dialled: to.is_some(),
            source: None,
            has_connected: false,
            opened,
            remote: None,
            phase: Phase::InUse,
            heard_bye: false,
            behind: None,
            deadline: None,
            used: now,
            dirty: false,
            throttled: false,
            ticket: None,
            owes_ticket: false,
            usage: Usage::default(),
            is_distant: false,
            first_window: 0,
            allowance: None,
            quic: None,
            loss: LossCheck::default(),
            emulated: Emulated {
                path: Path::default(),
                last_due: now,
                last_sent: now,
                severed: false,
            },
        }
    }

    /// Whether this end may have sent anything but its side of the handshake.
    pub fn has_spoken(&self) -> bool {
        matches!(&self.socket, Socket::Open(stream) if !stream.tls.is_handshaking())
    }

    /// Notes a frame in either direction.
    pub fn note(&mut self, frame: &Frame, now: Instant) {
        self.used = now;
        self.usage.note(frame);
    }

    pub fn site(&self) -> Option<&SmolStr> {
        self.remote.as_ref()?.site.as_ref()
    }
}
