//! Takes a capture from a role's holders, which keep nothing for the purpose.
//!
//! The role goes on while its state is read page by page. Each page brings the turns since the one
//! before, and undoing them all gives every key that changed its first value.

use crate::{Capture, Part, PastTurn, Stretch};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{format, string::String, vec::Vec};
use futures_util::future::join_all;
use selvedge_role::incident::{self, Incident};
use selvedge_role::{State, Tuning};
use selvedge_types::operation::{Done, Failure, HistoryCursor, Operation, Outcome, Topic};
use selvedge_types::{Bytes, Duration, PeerId, Pos, RoleId, SmolStr};
use selvedge_view::View;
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
    /// The size of its state.
    pub state_bytes: u64,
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

/// The names of the role's holders, each with its id if it is up.
pub fn holders_of(view: &View, role: &RoleId) -> Vec<(SmolStr, Option<PeerId>)> {
    let holders = view.slot(role.slot(view.slot_count())).holders.into_iter();
    let named = |it| Some((view.member(it)?.name.clone(), view.is_up(it).then_some(it)));
    holders.filter_map(named).collect()
}

/// Asks each of `holders` that is up. It needs no majority. Of a role whose state has more than
/// `most_bytes`, it takes only the kept failures.
pub async fn fetch<F: Future<Output = Outcome>>(
    role: RoleId,
    holders: &[(SmolStr, Option<PeerId>)],
    most_bytes: u64,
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
            Some((Err(failure), _)) => missing.push(format!("what {name} has: {failure}")),
            None => missing.push(format!("what {name} has: it is down")),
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
    let Some((newest, holder)) = found.first() else {
        return Err(Failure::Refused { cause: missing.join("; "), retry_after: Duration::ZERO });
    };
    let incidents = holder.read_incidents(start.clone()).await?;
    let mut chunks = BTreeMap::new();
    let readable = Vec::from_iter(incidents.iter().filter_map(|it| Incident::decode(it)));
    if readable.len() < incidents.len() {
        missing.push("failures that another release of Selvedge has kept".into());
    }
    let hashes = BTreeSet::from_iter(readable.iter().flat_map(Incident::chunks));
    for hash in hashes {
        match execute(Operation::GetHeld(hash)).await.and_then(Done::into_chunk) {
            Ok(Some(chunk)) => drop(chunks.insert(hash, chunk)),
            Ok(None) => missing.push(format!("the chunk {hash}: it is stored no more")),
            Err(failure) => missing.push(format!("the chunk {hash}: {failure}")),
        }
    }
    if newest.state_bytes > most_bytes {
        let why = format!("the state and its recent turns: it has over {most_bytes} bytes");
        missing.extend((most_bytes > 0).then_some(why));
        found.clear();
    }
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
            let note = |why| missing.push(format!("what {} has: {why}", holder.name));
            stretch.map_or_else(note, |it| stretches.push(it));
        }
    }
    if stretches.is_empty() && incidents.is_empty() && !missing.is_empty() {
        return Err(Failure::Refused { cause: missing.join("; "), retry_after: Duration::ZERO });
    }
    stretches.sort_by_key(|it| it.end);
    Ok(Capture { role: start.role, stretches, incidents, chunks, missing })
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

    /// Each is one entry that never changes, so it does not matter that the role goes on.
    async fn read_incidents(&self, start: HistoryCursor) -> Result<Vec<Bytes>, Failure> {
        let after_key = Bytes::from_static(incident::key_before_all());
        let mut cursor = HistoryCursor { known_to: u64::MAX, after_key, ..start };
        let mut incidents = Vec::new();
        loop {
            let Page { part, withheld, .. } = self.ask(&cursor).await?;
            let part = part.ok_or_else(|| Failure::Gone(withheld.unwrap_or_default()))?;
            cursor.after_key = part.pairs.last().map(|it| it.0.clone()).unwrap_or_default();
            let pairs = part.pairs.into_iter().filter(|it| incident::is_of_an_incident(&it.0));
            incidents.extend(pairs.map(|it| it.1));
            if part.is_last {
                return Ok(incidents);
            }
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
