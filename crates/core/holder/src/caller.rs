//! The sender of a request, and how it is answered.

use selvedge_types::dating::{self, Stamp};
use selvedge_types::net::{Access, Endpoint, Lane};
use selvedge_types::request::{Answer, ReadPart, Refusal, Response};
use selvedge_types::{Cx, OpId, Time, ViewVersion};

/// Where an answer goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caller {
    /// Where it listens.
    pub to: Endpoint,
    /// Its request.
    pub op: OpId,
    /// The part of a chunk that it wants, and when it asked.
    pub part: Option<(ReadPart, Time)>,
    /// If the way to it has a budget, how many milliseconds of chunks were ahead when it asked.
    pub backlog_ms: Option<u16>,
    /// What it has proved, or the client that it asks for.
    pub access: Access,
    /// If its call is dated, when that may no longer begin. Otherwise it is `NEVER`.
    pub deadline: Time,
}

impl Caller {
    /// A peer that wants no part of a chunk.
    pub fn new(to: Endpoint, op: OpId) -> Caller {
        Caller { to, op, part: None, backlog_ms: None, access: Access::Peer, deadline: Time::NEVER }
    }

    /// Whether its call has a deadline.
    pub fn is_dated(self) -> bool {
        self.deadline != Time::NEVER
    }

    /// What a request that is passed on for it must say.
    pub fn behalf(self) -> Option<Access> {
        Some(self.access).filter(|&it| it != Access::Peer)
    }

    /// Sends the response to its request.
    pub fn answer(self, cx: &mut Cx, epoch: ViewVersion, response: Response) {
        cx.send(self.to, Lane::Data, &Answer { op: self.op, epoch, response });
    }

    /// Has the caller date its order by `stamp`, and send it again.
    pub fn ask_for_date(self, cx: &mut Cx, stamp: Stamp) {
        let response = Response::Refused(Refusal::CatchingUp);
        let answer = Answer { op: self.op, epoch: ViewVersion(0), response };
        cx.send_with(self.to, Lane::Data, &answer, dating::encode(&[], &stamp));
    }

    /// Answers with a refusal.
    pub fn refuse(self, cx: &mut Cx, epoch: ViewVersion, why: Refusal) {
        self.answer(cx, epoch, Response::Refused(why));
    }
}
