//! A frame that waits for the journal entries that it acknowledges.

use alloc::boxed::Box;
use selvedge_store::Lsn;
use selvedge_types::net::{Endpoint, Frame, Lane, Message, Outgoing};
use selvedge_types::{Bytes, Cx, Event};

pub struct Gated {
    /// It leaves once the journal is durable up to here.
    pub lsn: Lsn,
    outgoing: Outgoing,
    /// Emitted when the frame leaves, since until then a crash takes the acknowledgement back.
    pub event: Option<Box<Event>>,
}

impl Gated {
    pub fn new<M: Message>(cx: &Cx, lsn: Lsn, to: Endpoint, message: &M) -> Gated {
        let frame = Frame::new(cx.sender, message, Bytes::new());
        Gated { lsn, outgoing: Outgoing { to, lane: Lane::Data, frame }, event: None }
    }

    pub(super) fn release(self, cx: &mut Cx) {
        if let Some(event) = self.event {
            cx.emit(*event);
        }
        cx.out.sends.push(self.outgoing);
    }
}
