//! The bytes of a frame's head: its envelope, and then its message.
//!
//! Most frames are small, so the envelope leaves out each field that has its default.

use crate::net::{Envelope, Frame, Manner, Message, Protocol, Sender, WIRE_VERSION, WireError};
use crate::{Bytes, Duration, History};
use alloc::vec::Vec;
use serde::ser::{SerializeTuple, Serializer};
use serde::{Serialize, de::DeserializeOwned};

/// The second byte has the protocol in its low four bits, the manner in the next three, and this.
const URGENT: u8 = 1 << 7;

/// The third says which of the sender's fields follow its view's version.
const PEER: u8 = 1;
const STRAND: u8 = 1 << 1;
const HISTORY: u8 = 1 << 2;
const OVERLOAD: u8 = 1 << 3;
const DELAY: u8 = 1 << 4;

/// A field that takes no byte if it is absent.
struct Optional<T>(Option<T>);

impl<T: Serialize> Serialize for Optional<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut tuple = serializer.serialize_tuple(self.0.iter().count())?;
        self.0.iter().try_for_each(|field| tuple.serialize_element(field))?;
        tuple.end()
    }
}

/// The field at the start of `bytes`, if it `is_there`.
#[inline]
fn take<T: DeserializeOwned>(bytes: &mut &[u8], is_there: bool) -> Result<Option<T>, WireError> {
    if !is_there {
        return Ok(None);
    }
    let field;
    (field, *bytes) = postcard::take_from_bytes(bytes).map_err(WireError::Malformed)?;
    Ok(Some(field))
}

impl Frame {
    /// Encodes `message`.
    pub fn new<M: Message>(sender: Sender, message: &M, body: Bytes) -> Frame {
        let Sender { peer, view, history, strand, shed_below, send_interval_ms, delay_ms } = sender;
        let kind = M::PROTOCOL as u8
            | (message.manner() as u8) << 4
            | if message.is_urgent() { URGENT } else { 0 };
        let strand = (strand != 0).then_some(strand.to_le_bytes());
        let history =
            Some(history).filter(|&it| M::PROTOCOL.names_history() && it != History::default());
        let overload = sender.is_overloaded().then_some((shed_below, send_interval_ms));
        let delay = (delay_ms > 0).then_some(delay_ms);
        let flag = |bit, is_there| if is_there { bit } else { 0 };
        let fields = flag(PEER, peer.is_some())
            | flag(STRAND, strand.is_some())
            | flag(HISTORY, history.is_some())
            | flag(OVERLOAD, overload.is_some())
            | flag(DELAY, delay.is_some());
        let sender = (
            Optional(peer),
            Optional(strand),
            Optional(history),
            Optional(overload),
            Optional(delay),
        );
        let envelope = (WIRE_VERSION, kind, fields, view, sender, message);
        // A buffer of the exact size takes one allocation, and one with room to spare takes two.
        let head = match postcard::to_slice(&envelope, &mut [0; 512]) {
            Ok(short) => Ok(Bytes::copy_from_slice(short)),
            Err(_) => postcard::to_extend(&envelope, Vec::with_capacity(2048)).map(Bytes::from),
        };
        Frame { head: head.expect("messages have only encodable fields"), body }
    }

    /// Reads the envelope.
    pub fn open(&self) -> Result<Envelope<'_>, WireError> {
        let (version, rest) =
            postcard::take_from_bytes(&self.head).map_err(WireError::Malformed)?;
        if version != WIRE_VERSION {
            return Err(WireError::Version(version));
        }
        let ((kind, fields, view), mut rest): ((u8, u8, _), _) =
            postcard::take_from_bytes(rest).map_err(WireError::Malformed)?;
        // A variant's number is its encoding.
        let protocol: Protocol =
            postcard::from_bytes(&[kind & 0xf]).map_err(WireError::Malformed)?;
        let manner: Manner =
            postcard::from_bytes(&[kind >> 4 & 7]).map_err(WireError::Malformed)?;
        let has = |bit| fields & bit != 0;
        let peer = take(&mut rest, has(PEER))?;
        let strand = take(&mut rest, has(STRAND))?.map_or(0, u32::from_le_bytes);
        let history = take(&mut rest, has(HISTORY))?.unwrap_or_default();
        let (shed_below, send_interval_ms) = take(&mut rest, has(OVERLOAD))?.unwrap_or_default();
        let delay_ms = take(&mut rest, has(DELAY))?.unwrap_or_default();
        let sender = Sender { peer, view, history, strand, shed_below, send_interval_ms, delay_ms };
        let is_urgent = kind & URGENT != 0;
        Ok(Envelope {
            protocol,
            sender,
            manner,
            is_urgent,
            unread_for: Duration::ZERO,
            message: rest,
        })
    }
}

const _: () = assert!(Protocol::Health as u8 <= 0xf && Manner::Mentions as u8 <= 7);

#[cfg(test)]
mod tests {
    use super::*;
    use crate::net::Mannered;
    use crate::request::{Answer, Response};
    use crate::{OpId, PeerId, ViewVersion};

    #[test]
    fn every_field_comes_back_and_a_peers_usual_envelope_has_ten_bytes() {
        let answer = Answer { op: OpId(1), epoch: ViewVersion(0), response: Response::Pong };
        let message = Mannered(answer, Manner::Mentions);
        for bits in 0..32u16 {
            let bit = |place: u16| bits >> place & 1;
            let sender = Sender {
                peer: (bit(0) == 1).then_some(PeerId(0)),
                view: ViewVersion(9),
                history: History::default(),
                strand: u32::MAX * u32::from(bit(1)),
                shed_below: bit(2),
                send_interval_ms: bit(3),
                delay_ms: bit(4),
            };
            let frame = Frame::new(
                Sender { history: History::founded(7), ..sender },
                &message,
                Bytes::new(),
            );
            let envelope = frame.open().unwrap();
            assert_eq!((envelope.sender, envelope.manner), (sender, Manner::Mentions));
            assert_eq!(envelope.message::<Answer>().unwrap().op, OpId(1));
            assert!(bits != 0b10011 || frame.head.len() - envelope.message.len() == 10);
        }
    }
}
