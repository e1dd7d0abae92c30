//! The closed-loop stages of a run: the preload before the load, and the read-back after it.

use super::bodies::Chunk;
use super::list::{self, Page};
use super::site::put_chunk;
use super::{Findings, Mark, Part, SiteRecord, Source, TIMEOUT, Value, Workload};
use selvedge_types::operation::{Done, Failure, Operation, Outcome};
use selvedge_types::{Duration, Hash, OpId, Time};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

/// Operations that one site has open at once.
const WINDOW: usize = 48;

/// Unless told otherwise, an errand is tried until it has failed for this long.
const PERSISTENCE: Duration = Duration::from_secs(25);

/// How long a failed errand waits, since a refusal can come at once.
const BACK_OFF: Duration = Duration::from_millis(250);

const FIRST_PRELOAD_OP: u64 = 1 << 40;
const FIRST_READ_BACK_OP: u64 = 2 << 40;

enum Errand {
    Store(Hash, Chunk),
    Fetch(Hash, Chunk),
    List(u32, Vec<Value>),
}

/// One site's share of the preload or the read-back.
pub struct Errands {
    workload: Arc<Workload>,
    waiting: VecDeque<Errand>,
    /// With when each was first tried, and whether it has failed before.
    open: BTreeMap<OpId, (Time, bool, Errand)>,
    /// With when each may be tried again.
    resting: VecDeque<(Time, Time, Errand)>,
    /// No other is begun until then, since the line is full.
    held_until: Option<Time>,
    next_op: u64,
    persistence: Duration,
    last_success: Option<Time>,
    findings: Findings,
}

impl Errands {
    /// Stores this site's share of the preloaded chunks.
    pub fn preload(workload: &Arc<Workload>, site: usize) -> Errands {
        Errands::preload_part(workload, site, Part::default())
    }

    /// Stores one part of this site's share.
    pub fn preload_part(workload: &Arc<Workload>, site: usize, part: Part) -> Errands {
        let mut errands = Errands::new(workload, FIRST_PRELOAD_OP);
        let chunks = workload.preloaded_by(site, part);
        errands.waiting.extend(chunks.map(|(hash, chunk)| Errand::Store(hash, chunk)));
        errands
    }

    /// Reads every chunk that the sites of `records` stored or preloaded, and those sites' share
    /// of the lists. The work is dealt out `ways` ways, so that other sites read than wrote.
    pub fn read_back(
        workload: &Arc<Workload>,
        records: &[SiteRecord],
        ways: usize,
    ) -> Vec<Errands> {
        let errands = records.iter().flat_map(|record| {
            let roles =
                record.part.deal(record.site, workload.topology().sites(), workload.roles.len());
            let puts = record.stored.iter().map(|&(put, hash)| {
                (hash, put_chunk(record.client(), put, record.requests[put as usize].key))
            });
            let chunks = puts.chain(workload.preloaded_by(record.site, record.part));
            let lists = roles.map(|role| Errand::List(role as u32, Vec::new()));
            lists.chain(chunks.map(|(hash, chunk)| Errand::Fetch(hash, chunk)))
        });
        let mut shares: Vec<_> =
            (0..ways).map(|_| Errands::new(workload, FIRST_READ_BACK_OP)).collect();
        for (way, errand) in (0..ways).cycle().zip(errands) {
            shares[way].waiting.push_back(errand);
        }
        shares
    }

    /// Tries each errand until it has failed for this long.
    pub fn persisting(self, persistence: Duration) -> Errands {
        Errands { persistence, ..self }
    }

    /// Leaves only the part of a read-back that `earlier` did not manage.
    pub fn left_over(mut self, earlier: &Findings) -> Errands {
        let chunks: BTreeSet<_> = earlier.unread_chunks.iter().map(|(hash, _)| hash).collect();
        let lists: BTreeSet<_> = earlier.unread_lists.iter().map(|(role, _)| role).collect();
        self.waiting.retain(|errand| match errand {
            Errand::Store(hash, _) | Errand::Fetch(hash, _) => chunks.contains(hash),
            Errand::List(role, _) => lists.contains(role),
        });
        self
    }

    /// Ends a preload early. Gives what was found, and the chunks that are still unacknowledged.
    pub fn cut_short(mut self) -> (Findings, Vec<Hash>) {
        let failed = self.findings.unstored.len();
        self.abandon("");
        let late = self.findings.unstored.drain(failed..).map(|(hash, _)| hash).collect();
        (self.findings, late)
    }

    /// What was found. Whatever is unfinished counts as not found.
    pub fn into_findings(mut self) -> Findings {
        self.abandon("the run ended first");
        self.findings
    }

    fn new(workload: &Arc<Workload>, next_op: u64) -> Errands {
        Errands {
            workload: workload.clone(),
            waiting: VecDeque::new(),
            open: BTreeMap::new(),
            resting: VecDeque::new(),
            held_until: None,
            next_op,
            persistence: PERSISTENCE,
            last_success: None,
            findings: Findings::default(),
        }
    }

    /// When nothing has succeeded for this long, the fabric is not coming back.
    fn hopeless_at(&self) -> Time {
        self.last_success.map_or(Time(0), |at| at + self.persistence + TIMEOUT * 3)
    }

    fn abandon(&mut self, cause: &str) {
        let open = std::mem::take(&mut self.open).into_values().map(|(.., errand)| errand);
        let resting = std::mem::take(&mut self.resting).into_iter().map(|(.., errand)| errand);
        for errand in open.chain(resting).chain(std::mem::take(&mut self.waiting)) {
            self.give_up(errand, cause.into());
        }
    }

    fn give_up(&mut self, errand: Errand, cause: String) {
        match errand {
            Errand::Store(hash, _) => self.findings.unstored.push((hash, cause)),
            Errand::Fetch(hash, _) => self.findings.unread_chunks.push((hash, cause)),
            Errand::List(role, _) => self.findings.unread_lists.push((role, cause)),
        }
    }

    fn judge(&mut self, at: Time, errand: &mut Errand, done: &Done) -> Result<(), Mark> {
        let nonsense =
            || Mark::Nonsense { what: format!("the answer {:.200}", format!("{done:?}")), at };
        match (errand, done) {
            (Errand::Store(hash, _), Done::Stored(stored)) if hash == stored => {
                self.findings.chunks_stored += 1;
            }
            (&mut Errand::Fetch(hash, chunk), Done::Chunk(bytes)) => {
                if !self.workload.mint.matches(chunk, bytes) {
                    return Err(Mark::WrongBytes { hash, at });
                }
                self.findings.chunks_read += 1;
            }
            (&mut Errand::Fetch(hash, _), Done::Absent) => return Err(Mark::Absent { hash, at }),
            (Errand::List(role, values), Done::Reply { result: Ok(json), .. }) => {
                let (page, before) = (Page::parse(json).ok_or_else(nonsense)?, values.len());
                values.extend(page.values(self.workload.salt));
                if values.len() == page.length as usize {
                    self.findings.lists.push((*role, std::mem::take(values)));
                } else if (before + 1..page.length as usize).contains(&values.len()) {
                    self.waiting.push_front(Errand::List(*role, std::mem::take(values)));
                } else {
                    return Err(nonsense());
                }
            }
            _ => return Err(nonsense()),
        }
        Ok(())
    }
}

impl Source for Errands {
    fn poll(&mut self, now: Time) -> Option<(OpId, Operation)> {
        self.last_success.get_or_insert(now);
        if now >= self.hopeless_at() {
            self.abandon("the fabric stopped answering");
        }
        self.held_until.take_if(|until| *until <= now);
        let has_room = self.open.len() < WINDOW && self.held_until.is_none();
        let (since, errand) = match self.resting.pop_front_if(|(until, ..)| *until <= now) {
            Some((_, since, errand)) => (since, errand),
            None if has_room => (now, self.waiting.pop_front()?),
            None => return None,
        };
        let operation = match &errand {
            Errand::Store(_, chunk) => {
                Operation::Put { bytes: self.workload.mint.body(*chunk), fence: None }
            }
            Errand::Fetch(hash, _) => Operation::GetHeld(*hash),
            Errand::List(role, values) => {
                list::read(self.workload.roles[*role as usize].clone(), Some(values.len()))
            }
        };
        self.next_op += 1;
        self.open.insert(OpId(self.next_op), (since, since < now, errand));
        Some((OpId(self.next_op), operation))
    }

    fn finish(&mut self, now: Time, op: OpId, outcome: Outcome) {
        let Some((since, has_failed, mut errand)) = self.open.remove(&op) else { return };
        let is_full = matches!(&outcome,
            Err(Failure::Refused { cause, .. }) if cause == Failure::LINE_IS_FULL);
        if is_full {
            self.held_until = Some(now + BACK_OFF);
        }
        let moved_at = self.last_success.unwrap_or(now);
        match outcome {
            Ok(done) => {
                self.last_success = Some(now);
                if let Err(mark) = self.judge(now, &mut errand, &done) {
                    self.findings.marks.push(mark);
                    self.give_up(errand, "a wrong answer".into());
                }
            }
            // The other errands fill the line, and no holder was asked. It keeps its turn.
            Err(_) if is_full && !has_failed && now - moved_at < self.persistence => {
                self.waiting.push_front(errand);
            }
            Err(failure) if is_full && !has_failed || now - since >= self.persistence => {
                self.give_up(errand, failure.to_string())
            }
            Err(_) => self.resting.push_back((now + BACK_OFF, since, errand)),
        }
    }

    fn deadline(&self) -> Time {
        if self.is_done() {
            return Time::NEVER;
        }
        let rested = self.resting.front().map(|(until, ..)| *until);
        self.held_until.into_iter().chain(rested).fold(self.hopeless_at(), Time::min)
    }

    fn is_done(&self) -> bool {
        self.waiting.is_empty() && self.open.is_empty() && self.resting.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Bodies, Scenario};

    /// How many of 200 chunks stay unstored if the line takes one in each `interval`.
    fn unstored(interval: Duration) -> usize {
        let text = "name = 't'\nduration = '1s'\n[fabric]\npeers = 1\nsites = 1\nroles = 1\n\
                    [load]\npreload_chunks = 200\n[load.chunk_sizes]\n32B = 1";
        let workload = Workload::new(&Scenario::parse(text).unwrap(), 1, Bodies::Real, 0);
        let (mut errands, mut now, mut free_at) =
            (Errands::preload(&workload, 0), Time(0), Time(0));
        while !errands.is_done() {
            let Some((op, Operation::Put { bytes, .. })) = errands.poll(now) else {
                now = errands.deadline();
                continue;
            };
            let (cause, retry_after) = (Failure::LINE_IS_FULL.into(), BACK_OFF);
            if now < free_at {
                errands.finish(now, op, Err(Failure::Refused { cause, retry_after }));
            } else {
                errands.finish(now, op, Ok(Done::Stored(Hash::of(&bytes))));
                free_at = now + interval;
            }
        }
        errands.into_findings().unstored.len()
    }

    #[test]
    fn errands_wait_for_a_full_line_only_while_it_moves() {
        assert_eq!(unstored(Duration::from_secs(1)), 0);
        assert_eq!(unstored(Duration::from_secs(20)), 0);
        assert_ne!(unstored(Duration::from_secs(26)), 0);
        assert_eq!(unstored(Duration::from_secs(100)), 199);
    }
}
