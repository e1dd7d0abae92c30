//! A frame that waits for the journal entries that it acknowledges.

use alloc::boxed::Box;
use selvedge_store::Lsn;
use selvedge_types::net::{Endpoint, Frame, Lane, Message, Outgoing};
use selvedge_types::{Bytes, Cx, Event, SlotId, ViewVersion};

pub struct Gated {
    /// It leaves once the journal is durable up to here.
    pub lsn: Lsn,
    outgoing: Outgoing,
    /// The slot and epoch of a fenced acknowledgement. The next epoch's holders may accept a later
    /// generation without this holder, so it is dropped if that epoch comes first.
    pub only_in: Option<(SlotId, ViewVersion)>,
    /// Emitted when the frame leaves, since until then a crash takes the acknowledgement back.
    pub event: Option<Box<Event>>,
}

impl Gated {
    pub fn new<M: Message>(cx: &Cx, lsn: Lsn, to: Endpoint, message: &M) -> Gated {
        let frame = Frame::new(cx.sender, message, Bytes::new());
        let outgoing = Outgoing { to, lane: Lane::Data, frame };
        Gated { lsn, outgoing, only_in: None, event: None }
    }

    pub(super) fn size(&self) -> usize {
        self.outgoing.frame.size()
    }

    pub(super) fn release(self, cx: &mut Cx) {
        if let Some(event) = self.event {
            cx.emit(*event);
        }
        cx.out.sends.push(self.outgoing);
    }
}
