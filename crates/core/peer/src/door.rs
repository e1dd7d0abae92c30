//! Passes requests on for callers that have no link to their target, or whose link is cut.
//!
//! A door decides nothing. The answer goes back with its own sender and epoch, so the caller
//! judges it as if it had come directly.

use crate::holding::Caller;
use alloc::collections::VecDeque;
use selvedge_types::net::{Endpoint, Lane, Sender};
use selvedge_types::request::{Answer, Hop, Request};
use selvedge_types::{Bytes, Cx, Duration, OpId, Rng, Time};

/// Marks the ids of requests passed on. A router's own ids are below this, and its pings above.
const PASSED: u64 = 1 << 62;
/// Callers have asked again directly long before this.
const MEMORY: Duration = Duration::from_secs(5);
const MOST_PASSED: usize = 16_384;

pub struct Door {
    /// The id of the first of `passed`. It starts at random, so that an answer to an earlier
    /// process at this address matches nothing.
    first: u64,
    passed: VecDeque<(Time, Caller)>,
}

impl Door {
    pub fn new(rng: &mut Rng) -> Door {
        Door { first: PASSED | rng.u64() >> 3, passed: VecDeque::new() }
    }

    pub fn is_for_door(answer: &Answer) -> bool {
        answer.op.0 >> 62 == 1
    }

    pub fn pass(
        &mut self,
        cx: &mut Cx,
        (from, to): (Endpoint, Endpoint),
        request: Request,
        body: Bytes,
    ) {
        while self.passed.len() >= MOST_PASSED
            || self.passed.front().is_some_and(|(at, _)| cx.now - *at > MEMORY)
        {
            self.passed.pop_front();
            self.first += 1;
        }
        cx.mark("door-passes");
        let op = OpId(self.first + self.passed.len() as u64);
        self.passed.push_back((cx.now, Caller { to: from, op: request.op }));
        cx.send_with(to, Lane::for_body(&body), &Request { op, ..request }, body);
    }

    pub fn on_answer(
        &self,
        cx: &mut Cx,
        (from, sender): (Endpoint, Sender),
        answer: Answer,
        body: Bytes,
    ) {
        let place = answer.op.0.checked_sub(self.first).and_then(|place| place.try_into().ok());
        if let Some((_, caller)) = place.and_then(|place| self.passed.get(place)) {
            let back = Hop::Back { from, sender, answer: Answer { op: caller.op, ..answer } };
            cx.send_with(caller.to, Lane::for_body(&body), &back, body);
        }
    }
}
