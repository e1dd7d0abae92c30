//! Frames as text, for traces.

use crate::{AntiEntropyMessage, ReplicationMessage};
use alloc::{format, string::String};
use core::fmt::Debug;
use selvedge_net::{Forward, PathMessage};
use selvedge_types::Bytes;
use selvedge_types::net::{Envelope, Frame, Message, Protocol, WireError};
use selvedge_types::request::{Answer, Request};

/// The message in `frame`, or what is wrong with it.
pub fn describe(frame: &Frame) -> Result<String, WireError> {
    fn text<M: Message + Debug>(envelope: Envelope) -> Result<String, WireError> {
        Ok(format!("{:?}", envelope.message::<M>()?))
    }
    let envelope = frame.open()?;
    match envelope.protocol {
        Protocol::Request => text::<Request>(envelope),
        Protocol::Answer => text::<Answer>(envelope),
        Protocol::Path => match envelope.message()? {
            PathMessage::Forward(forward) => {
                let (Forward { from, to, leg, .. }, inner) =
                    (&forward, forward.inner(Bytes::new()));
                // Nothing is forwarded twice over, so a trace need not look deeper.
                let inner = match inner.open()? {
                    inner if inner.protocol == Protocol::Path => text::<PathMessage>(inner)?,
                    _ => describe(&inner)?,
                };
                Ok(format!("{leg:?} from {from:?} to {to:?}: {inner}"))
            }
            message => Ok(format!("{message:?}")),
        },
        Protocol::Health => text::<selvedge_repair::health::HealthMessage>(envelope),
        Protocol::Follow => text::<selvedge_view::FollowMessage>(envelope),
        Protocol::Membership => text::<selvedge_membership::MembershipMessage>(envelope),
        Protocol::Detector => text::<selvedge_detector::DetectorMessage>(envelope),
        Protocol::Replication => text::<ReplicationMessage>(envelope),
        Protocol::AntiEntropy => text::<AntiEntropyMessage>(envelope),
        Protocol::Repair => text::<selvedge_chunks::RepairMessage>(envelope),
    }
}
