//! The sender of a request, and how it is answered.

use selvedge_types::net::{Endpoint, Lane};
use selvedge_types::request::{Answer, ReadPart, Refusal, Response};
use selvedge_types::{Cx, OpId, Time, ViewVersion};

/// Where an answer goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caller {
    pub to: Endpoint,
    pub op: OpId,
    /// The part of a chunk that it wants, and when it asked.
    pub part: Option<(ReadPart, Time)>,
}

impl Caller {
    pub fn new(to: Endpoint, op: OpId) -> Caller {
        Caller { to, op, part: None }
    }

    pub fn answer(self, cx: &mut Cx, epoch: ViewVersion, response: Response) {
        cx.send(self.to, Lane::Data, &Answer { op: self.op, epoch, response });
    }

    pub fn refuse(self, cx: &mut Cx, epoch: ViewVersion, why: Refusal) {
        self.answer(cx, epoch, Response::Refused(why));
    }
}
