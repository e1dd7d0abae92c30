//! Questions for whoever listens at an address, which no view need list.

use alloc::collections::BTreeMap;
use selvedge_types::net::{Endpoint, Lane, SocketAddr};
use selvedge_types::operation::{Done, Failure, Outcome, Topic};
use selvedge_types::request::{Answer, Refusal, Request, RequestKind, Response};
use selvedge_types::{Bytes, Cx, Duration, OpId, Time};

/// Each is sent once, and given up after so long.
const PATIENCE: Duration = Duration::from_secs(2);

/// The open ones by their numbers, which rise with their deadlines.
#[derive(Clone, Debug, Default)]
pub(crate) struct Enquiries(BTreeMap<u64, (OpId, Time)>);

impl Enquiries {
    pub fn send(&mut self, cx: &mut Cx, op: OpId, number: u64, to: SocketAddr, topic: Topic) {
        self.0.insert(number, (op, cx.now + PATIENCE));
        let request = Request::new(OpId::request(number, 0), RequestKind::Inspect(topic));
        cx.send(Endpoint::Peer(to), Lane::Data, &request);
    }

    /// The outcome, if `answer` is to one of these.
    pub fn on_answer(&mut self, answer: &Answer, body: &Bytes) -> Option<(OpId, Outcome)> {
        let (op, _) = self.0.remove(&answer.op.number())?;
        let outcome = match answer.response {
            Response::Report => Ok(Done::Report(body.clone())),
            Response::Refused(Refusal::Forbidden(_)) => {
                Err(Failure::Forbidden("this takes the admin's token".into()))
            }
            Response::Refused(Refusal::Invalid(ref why)) => Err(Failure::Invalid(why.clone())),
            _ => Err(Failure::Unknown("the peer has no report".into())),
        };
        Some((op, outcome))
    }

    pub fn take_overdue(&mut self, now: Time) -> Option<(OpId, Outcome)> {
        let (op, _) = self.0.first_entry().filter(|first| first.get().1 <= now)?.remove();
        Some((op, Err(Failure::Unknown("the peer does not answer".into()))))
    }

    pub fn deadline(&self) -> Time {
        self.0.first_key_value().map_or(Time::NEVER, |(_, &(_, until))| until)
    }
}
