//! What a gateway's slow operations have waited for. Words are found only when somebody asks.

use super::{Obstacle, Op, Standing, Task};
use alloc::{collections::VecDeque, format, string::String, vec::Vec};
use arrayvec::ArrayVec;
use selvedge_types::op_id::Patron;
use selvedge_types::{Duration, Hash, OpId, PeerId, RoleId, Time};
use selvedge_view::View;

/// An operation, or a gateway's request, that takes so long is slow.
pub const SLOW: Duration = Duration::from_millis(250);
const MOST_KEPT: usize = 64;

#[derive(Clone, Debug)]
struct Delay {
    patron: Patron,
    role: Option<RoleId>,
    chunk: Option<Hash>,
    began: Time,
    /// When its caller's window let it begin.
    admitted: Time,
    ended: Time,
    asked: ArrayVec<PeerId, 5>,
    obstacle: Option<Obstacle>,
}

/// The last few.
#[derive(Clone, Debug, Default)]
pub(crate) struct Delays(VecDeque<Delay>);

impl Delays {
    /// `op` has its outcome now.
    pub fn on_end(&mut self, now: Time, op: &Op) {
        let began = op.contacts.began;
        let Some(patron) = op.caller.filter(|_| now >= began + SLOW).and_then(OpId::patron) else {
            return;
        };
        if self.0.len() == MOST_KEPT {
            self.0.pop_front();
        }
        let is_waiting = matches!(op.standing, Standing::Waiting);
        self.0.push_back(Delay {
            patron,
            role: op.task.role().cloned(),
            chunk: match &op.task {
                Task::Get(get) => Some(get.hash),
                Task::Put(put) => Some(put.hash),
                _ => None,
            },
            began,
            admitted: if is_waiting { now } else { op.contacts.precedence.admitted.max(began) },
            ended: now,
            asked: op.contacts.asked().collect(),
            obstacle: op.contacts.obstacle.clone(),
        });
    }

    /// Describes the slowest of `patron`'s that began after `since`. One that `path` names comes first.
    pub fn explain(&self, view: &View, patron: Patron, since: Time, path: &str) -> Option<String> {
        let subject = |it: &Delay| match (&it.role, it.chunk) {
            (Some(role), _) => format!("{role}"),
            (_, Some(chunk)) => format!("{chunk:.12}"),
            _ => "the fabric".into(),
        };
        let own = self.0.iter().filter(|it| it.patron == patron && it.began >= since);
        let it = own.max_by_key(|it| (path.contains(&subject(it)), it.ended - it.began))?;
        let name = |peer: PeerId| view.member(peer).map_or("a former member", |it| &it.name);
        let (held, asking) = (it.admitted - it.began, it.ended - it.admitted);
        let mut parts = Vec::new();
        if held >= Duration::from_millis(1) {
            parts.push(format!("{} ms for this peer's other requests", held.as_millis()));
        }
        let asked = Vec::from_iter(it.asked.iter().copied().map(name)).join(", ");
        let asked = if asked.is_empty() { "a peer to ask" } else { &asked };
        parts.push(format!("{} ms for {asked}", asking.as_millis()));
        let obstacle = it.obstacle.as_ref().map(|Obstacle { refusal, peer }| match peer {
            Some(peer) => format!("; {} said: {refusal}", name(*peer)),
            None => format!("; {refusal}"),
        });
        Some(format!(
            "{} waited {}{}",
            subject(it),
            parts.join(" and "),
            obstacle.unwrap_or_default()
        ))
    }
}
