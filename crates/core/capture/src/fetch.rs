//! Takes a capture from a role's holders, which keep nothing for the purpose.
//!
//! The role goes on while its state is read page by page. Each page brings the turns since the one
//! before, and undoing them all gives every key that changed its first value.

use crate::{Capture, Part, PastTurn, Stretch};
use alloc::{format, string::String, vec::Vec};
use futures_util::future::join_all;
use selvedge_role::{State, Tuning};
use selvedge_types::operation::{Done, Failure, HistoryCursor, Operation, Outcome, Topic};
use selvedge_types::{Bytes, Duration, PeerId, Pos, RoleId, SmolStr};
use serde::{Deserialize, Serialize};

/// A holder's answer to [`Topic::History`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Page {
    /// The build that it runs.
    pub build: SmolStr,
    /// Its engine's settings.
    pub tuning: Tuning,
    /// Where its log ends.
    pub last: Pos,
    /// The last place that has committed, if it acts as the owner.
    pub committed: Option<Pos>,
    /// Why it gives nothing of the role, if so.
    pub withheld: Option<String>,
    /// Where each of its closed stretches ends.
    pub closed: Vec<Pos>,
    /// What was asked for, if it is still kept.
    pub part: Option<Part>,
}

impl Page {
    /// The body of a report.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_allocvec(self).expect("a page is only bytes")
    }
}

/// Asks each of `holders` that is up. It needs no majority.
pub async fn fetch<F: Future<Output = Outcome>>(
    role: RoleId,
    holders: &[(SmolStr, Option<PeerId>)],
    execute: impl Fn(Operation) -> F,
) -> Result<Capture, Failure> {
    let start = HistoryCursor { role, closed: None, known_to: 0, after_key: Bytes::new() };
    let first_page = async |(name, peer): &(SmolStr, Option<PeerId>)| {
        let holder = Holder { name: name.clone(), peer: (*peer)?, execute: &execute };
        Some((holder.ask(&start).await, holder))
    };
    let (mut found, mut missing, mut stretches) = (Vec::new(), Vec::new(), Vec::new());
    for ((name, _), answer) in holders.iter().zip(join_all(holders.iter().map(first_page)).await) {
        match answer {
            Some((Ok(page), holder)) => found.push((page, holder)),
            Some((Err(forbidden @ Failure::Forbidden(_)), _)) => return Err(forbidden),
            Some((Err(failure), _)) => missing.push(format!("{name}: {failure}")),
            None => missing.push(format!("{name}: it is down")),
        }
    }
    // The first is the owner, or else the holder with the newest log.
    let rank = |page: &Page| (page.last.generation, page.committed.is_some(), page.last.index);
    found.sort_by_key(|(page, _)| core::cmp::Reverse(rank(page)));
    let newest = found.first().map(|(page, _)| page);
    if let Some(why) = newest.and_then(|page| page.withheld.clone()) {
        return Err(Failure::Gone(why));
    }
    let committed = newest.and_then(|page| page.committed);
    for (rank, (page, holder)) in found.into_iter().enumerate() {
        // A log that ends in the owner's generation is a part of the owner's.
        let committed = committed.filter(|it| it.generation == page.last.generation);
        let (closed, mut read) = (page.closed.clone(), Vec::new());
        if rank == 0 || page.part.as_ref().is_some_and(|it| !it.turns.is_empty()) {
            read.push(holder.read(start.clone(), Some(page), committed).await);
        }
        for end in closed {
            let cursor = HistoryCursor { closed: Some(end), ..start.clone() };
            read.push(holder.read(cursor, None, committed).await);
        }
        for stretch in read {
            let note = |why| missing.push(format!("{}: {why}", holder.name));
            stretch.map_or_else(note, |it| stretches.push(it));
        }
    }
    if stretches.is_empty() {
        return Err(Failure::Refused { cause: missing.join("; "), retry_after: Duration::ZERO });
    }
    stretches.sort_by_key(|it| it.end);
    Ok(Capture { role: start.role, stretches, missing })
}

struct Holder<E> {
    name: SmolStr,
    peer: PeerId,
    execute: E,
}

impl<F: Future<Output = Outcome>, E: Fn(Operation) -> F> Holder<E> {
    async fn ask(&self, cursor: &HistoryCursor) -> Result<Page, Failure> {
        let topic = Topic::History(cursor.clone().into());
        match (self.execute)(Operation::Inspect { peer: self.peer, topic }).await? {
            Done::Report(page) if let Ok(page) = postcard::from_bytes(&page) => Ok(page),
            _ => Err(Failure::Invalid("its answer is malformed".into())),
        }
    }

    /// Reads one stretch, without the turns that are known not to have committed by then.
    async fn read(
        &self,
        mut cursor: HistoryCursor,
        mut first: Option<Page>,
        committed: Option<Pos>,
    ) -> Result<Stretch, String> {
        const OUTRUN: &str =
            "the role changed faster than it could be read; try again, or suspend it";
        let (mut state, mut turns) = (State::new(), Vec::<PastTurn>::new());
        loop {
            let Page { build, tuning, part, withheld, .. } = match first.take() {
                Some(page) => page,
                None => self.ask(&cursor).await.map_err(|failure| format!("{failure}"))?,
            };
            let part = part.ok_or_else(|| withheld.unwrap_or(OUTRUN.into()))?;
            let (mut rest, known) = (&part.turns[..], turns.len());
            while let Ok((turn, after)) = postcard::take_from_bytes::<PastTurn>(rest) {
                turns.extend(Some(turn).filter(|it| it.pos.index > cursor.known_to));
                rest = after;
            }
            let has_all = cursor.known_to + (turns.len() - known) as u64 == part.end.index;
            if !has_all && !cursor.after_key.is_empty() {
                return Err(OUTRUN.into());
            }
            cursor.known_to = part.end.index;
            cursor.after_key = part.pairs.last().map(|it| it.0.clone()).unwrap_or_default();
            state.extend(part.pairs.into_iter().map(|(key, value)| (key[..].into(), value)));
            if part.is_last {
                turns.iter_mut().rev().for_each(|turn| turn.undo(&mut state));
                let before = turns.first().map(|it| Pos { index: it.pos.index - 1, ..it.pos });
                let last = committed.map_or(part.stands_to, |it| it.index.min(part.stands_to));
                turns.retain(|turn| turn.pos.index <= last);
                let end = turns.last().map(|it| it.pos).or(before).unwrap_or(part.end);
                let state = state.into_iter().map(|(key, value)| (key.into_vec().into(), value));
                let (peer, is_committed) = (self.name.clone(), committed.is_some());
                let state = state.collect();
                return Ok(Stretch { peer, build, tuning, state, turns, end, is_committed });
            }
        }
    }
}
