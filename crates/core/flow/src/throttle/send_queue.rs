//! Holds requests until their peer's send interval lets a packet go.

use alloc::{collections::BTreeMap, vec::Vec};
use selvedge_types::net::Outgoing;
use selvedge_types::{Cx, Time};

/// Requests that wait for their packets, by when those leave.
#[derive(Clone, Debug, Default)]
pub struct SendQueue(BTreeMap<Time, Vec<Outgoing>>);

impl SendQueue {
    /// Sends a request at its `departure`.
    pub fn push(&mut self, cx: &mut Cx, departure: Time, request: Outgoing) {
        self.release(cx);
        if departure > cx.now {
            cx.mark("router-holds-for-packet");
            self.0.entry(departure).or_default().push(request);
        } else {
            cx.out.sends.push(request);
        }
    }

    /// Sends the requests whose time has come.
    pub fn release(&mut self, cx: &mut Cx) {
        while let Some(packet) = self.0.first_entry().filter(|it| *it.key() <= cx.now) {
            cx.out.sends.extend(packet.remove());
        }
    }

    /// When [`SendQueue::release`] is due.
    pub fn deadline(&self) -> Time {
        self.0.first_key_value().map_or(Time::NEVER, |(&at, _)| at)
    }
}
