//! A frame that waits for the journal entries that it acknowledges.

use super::{LocalStore, Pinned};
use crate::caller::Caller;
use alloc::boxed::Box;
use selvedge_store::Lsn;
use selvedge_types::net::{Endpoint, Frame, Lane, Message, Outgoing};
use selvedge_types::{Bytes, Cx, Event, ViewVersion};

/// A message that waits for the journal to be synced.
pub struct Gated {
    /// It leaves once the journal is durable up to here.
    pub lsn: Lsn,
    outgoing: Outgoing,
    /// The fenced write that it acknowledges, with the epoch that it names.
    pub write: Option<Box<(Caller, Pinned, ViewVersion)>>,
    /// Emitted when the frame leaves, since until then a crash takes the acknowledgement back.
    pub event: Option<Box<Event>>,
}

impl Gated {
    /// One that may leave once `lsn` is durable.
    pub fn new<M: Message>(cx: &Cx, lsn: Lsn, to: Endpoint, message: &M) -> Gated {
        let frame = Frame::new(cx.sender, message, Bytes::new());
        let outgoing = Outgoing { to, lane: Lane::Data, frame };
        Gated { lsn, outgoing, write: None, event: None }
    }

    pub(super) fn size(&self) -> usize {
        self.outgoing.frame.size()
    }

    pub(super) fn release(self, cx: &mut Cx, store: &LocalStore) {
        if let Some(&(caller, chunk, epoch)) = self.write.as_deref() {
            // The next epoch's holders may accept a later generation without this holder.
            if store.epoch(chunk.slot(store)) != epoch {
                return;
            } else if let Err(response) = chunk.check_stored(store) {
                return caller.answer(cx, epoch, response);
            }
        }
        if let Some(event) = self.event {
            cx.emit(*event);
        }
        cx.out.sends.push(self.outgoing);
    }
}
