//! Frames as text, for traces.

use crate::{DetourMessage, LevellingMessage, ReplicationMessage};
use alloc::{format, string::String};
use core::fmt::Debug;
use selvedge_types::net::{Envelope, Frame, Message, Protocol, WireError};
use selvedge_types::request::{Answer, Hop, Request};

/// The message in `frame`, or what is wrong with it.
pub fn describe(frame: &Frame) -> Result<String, WireError> {
    fn text<M: Message + Debug>(envelope: Envelope) -> Result<String, WireError> {
        Ok(format!("{:?}", envelope.message::<M>()?))
    }
    let envelope = frame.open()?;
    match envelope.protocol {
        Protocol::Request => text::<Request>(envelope),
        Protocol::Answer => text::<Answer>(envelope),
        Protocol::Hop => text::<Hop>(envelope),
        Protocol::Detour => text::<DetourMessage>(envelope),
        Protocol::Health => text::<crate::health::HealthMessage>(envelope),
        Protocol::Follow => text::<selvedge_view::FollowMessage>(envelope),
        Protocol::Membership => text::<selvedge_membership::MembershipMessage>(envelope),
        Protocol::Watch => text::<selvedge_watch::WatchMessage>(envelope),
        Protocol::Replication => text::<ReplicationMessage>(envelope),
        Protocol::Levelling => text::<LevellingMessage>(envelope),
        Protocol::Mending => text::<selvedge_chunks::MendingMessage>(envelope),
    }
}
