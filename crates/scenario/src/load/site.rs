//! One site's open-loop load.

use super::bodies::Chunk;
use super::list::{self, Page};
use super::{End, Kind, Mark, Part, Reply, Request, SiteRecord, Source, TIMEOUT, Value, Workload};
use crate::stream;
use selvedge_types::operation::{Done, Failure, Operation, Outcome};
use selvedge_types::{Duration, Hash, OpId, Rng, Table, Time};
use std::sync::Arc;

const RECENT: Duration = Duration::from_secs(1);

/// How long after its timeout a client that has said nothing is given up on.
const OVERDUE: Duration = Duration::from_secs(5);

const MOST_CAUSES: usize = 32;

/// The chunk that a client's request number `request` put. Preloaded chunks have lower numbers.
pub(super) fn put_chunk(client: usize, request: u32, size: u32) -> Chunk {
    Chunk { number: Value::new(client + 1, request).0, size }
}

/// Sends a site's share of the requests when they are due, whatever became of earlier ones.
pub struct SiteLoad {
    workload: Arc<Workload>,
    start: Time,
    /// This site's part of the rate.
    share: f64,
    /// When requests are due, and of what kind, never depends on how earlier ones ended.
    schedule: Rng,
    choices: Rng,
    stretch: usize,
    /// How many requests this stretch has scheduled.
    scheduled: u64,
    next_due: Time,
    /// The open reads of chunks, with what each must give: `None` for one never written.
    reads: Table<u32, (Hash, Option<Chunk>)>,
    open: usize,
    /// The first entry of `record.stored` that may still be recent.
    recent: usize,
    give_up: Time,
    record: SiteRecord,
}

impl SiteLoad {
    /// The load of `site`, beginning at `start`.
    pub fn new(workload: &Arc<Workload>, site: usize, start: Time) -> SiteLoad {
        SiteLoad::of_part(workload, site, Part::default(), start)
    }

    /// One part of the load of `site`.
    pub fn of_part(workload: &Arc<Workload>, site: usize, part: Part, start: Time) -> SiteLoad {
        let topology = workload.topology();
        let share = topology.members(site).len() as f64 / topology.founders() as f64;
        let share = share / (f64::from(part.others) + 1.0);
        let expected = (workload.scenario().total(|_| share) as usize) + workload.stretches.len();
        let mut load = SiteLoad {
            workload: workload.clone(),
            start,
            share,
            schedule: stream(workload.seed(), "schedule", part.client(site) as u64),
            choices: stream(workload.seed(), "choices", part.client(site) as u64),
            stretch: 0,
            scheduled: 0,
            next_due: start,
            reads: Table::default(),
            open: 0,
            recent: 0,
            give_up: start + workload.scenario().duration,
            record: SiteRecord {
                site,
                part,
                requests: Vec::with_capacity(expected),
                ..Default::default()
            },
        };
        load.schedule_next();
        load
    }

    /// What was sent and got.
    pub fn into_record(self) -> SiteRecord {
        self.record
    }

    /// One request falls at a random moment in each interval of 1 / rate.
    fn schedule_next(&mut self) {
        while let Some(stretch) = self.workload.stretches.get(self.stretch) {
            let intervals = self.scheduled as f64 + (self.schedule.u64() as f64 / u64::MAX as f64);
            let nanos = intervals * 1e9 / (stretch.rate * self.share);
            if nanos < (stretch.to - stretch.from).as_nanos() as f64 {
                self.scheduled += 1;
                self.next_due = self.start + stretch.from + Duration::from_nanos(nanos as u64);
                return;
            }
            (self.stretch, self.scheduled) = (self.stretch + 1, 0);
        }
        self.next_due = Time::NEVER;
    }

    /// A chunk to read: a recent one, a preloaded one, any that this site has stored, or, when
    /// there is none of those, one that nobody has.
    fn choose_chunk(&mut self, now: Time) -> (Hash, Option<Chunk>) {
        let (stretch, record) = (&self.workload.stretches[self.stretch], &self.record);
        let is_old = |&(put, _): &(u32, Hash)| now - record.requests[put as usize].ended() > RECENT;
        while record.stored.get(self.recent).is_some_and(is_old) {
            self.recent += 1;
        }
        let wants_recent = self.choices.below(1_000_000) < stretch.recent_ppm;
        let own = if wants_recent && self.recent < record.stored.len() {
            &record.stored[self.recent..]
        } else if !self.workload.catalogue.is_empty() {
            let (hash, chunk) = self.workload.preloaded(stretch.chunks.draw(&mut self.choices));
            return (hash, Some(chunk));
        } else {
            &record.stored[..]
        };
        if own.is_empty() {
            return (Hash::of(&self.choices.u64().to_le_bytes()), None);
        }
        let (put, hash) = self.choices.pick(own);
        (hash, Some(put_chunk(record.client(), put, record.requests[put as usize].key)))
    }

    fn judge(&mut self, at: Time, request: u32, done: Done) -> Result<(), Mark> {
        let kind = self.record.requests[request as usize].kind;
        let nonsense = |done: &Done| Mark::Nonsense {
            what: format!("a {} was answered {:.200}", kind.name(), format!("{done:?}")),
            at,
        };
        match (kind, &done) {
            (Kind::ChunkGet, Done::Chunk(bytes)) => match self.reads[&request] {
                (_, Some(chunk)) if self.workload.mint.matches(chunk, bytes) => {}
                (hash, _) => return Err(Mark::WrongBytes { hash, at }),
            },
            (Kind::ChunkGet, Done::Absent) => {
                if let (hash, Some(_)) = self.reads[&request] {
                    return Err(Mark::Absent { hash, at });
                }
            }
            (Kind::ChunkPut, Done::Stored(hash)) => self.record.stored.push((request, *hash)),
            (Kind::RoleWrite, &Done::Reply { generation, result: Ok(ref json) }) => {
                let length = list::appended(json).and_then(|index| index.checked_add(1));
                let length = length.ok_or_else(|| nonsense(&done))?;
                let last = Value::new(self.record.client(), request);
                self.record.replies.push(Reply { request, length, last, generation });
            }
            (Kind::RoleRead, &Done::Reply { generation, result: Ok(ref json) }) => {
                let page = Page::parse(json).ok_or_else(|| nonsense(&done))?;
                let (length, mut values) = (page.length, page.values(self.workload.salt));
                if values.len() != usize::from(length > 0) {
                    return Err(nonsense(&done));
                }
                let last = values.next().unwrap_or(Value::FOREIGN);
                self.record.replies.push(Reply { request, length, last, generation });
            }
            _ => return Err(nonsense(&done)),
        }
        Ok(())
    }

    fn fail(&mut self, failure: &Failure) -> End {
        let (causes, mut cause) = (&mut self.record.causes, failure.to_string());
        // The peers that are named at its end would make each request a cause of its own.
        cause.truncate(cause.find(" (").unwrap_or(cause.len()));
        // So would the one that gave it.
        if let Some((before, after)) = cause.split_once("peer-") {
            cause = format!("{before}a peer{}", after.trim_start_matches(char::is_numeric));
        }
        let has_room = causes.len() < MOST_CAUSES || causes.contains_key(&cause);
        *causes.entry(if has_room { cause } else { "other causes".into() }).or_default() += 1;
        if matches!(failure, Failure::Unknown(_)) { End::Unknown } else { End::Refused }
    }
}

fn micros(nanos: u64) -> u32 {
    u32::try_from(nanos / 1000).unwrap_or(u32::MAX)
}

impl Source for SiteLoad {
    fn poll(&mut self, now: Time) -> Option<(OpId, Operation)> {
        let due = self.next_due;
        if due > now {
            if due == Time::NEVER && now >= self.deadline() {
                (self.open, self.give_up) = (0, Time::NEVER);
            }
            return None;
        }
        let (client, request) = (self.record.client(), self.record.requests.len() as u32);
        let (workload, rng) = (&self.workload, &mut self.schedule);
        let stretch = &workload.stretches[self.stretch];
        let kind = Kind::ALL[stretch.mix.draw(rng)];
        let (key, operation) = match kind {
            Kind::ChunkGet => {
                let (hash, chunk) = self.choose_chunk(now);
                self.reads.insert(request, (hash, chunk));
                (chunk.map_or(0, |chunk| chunk.size), Operation::Get(hash))
            }
            Kind::ChunkPut => {
                let size = stretch.draw_size(rng);
                let bytes = workload.mint.body(put_chunk(client, request, size));
                (size, Operation::Put { bytes, fence: None })
            }
            Kind::RoleRead => {
                let role = stretch.roles.draw(rng);
                (role as u32, list::read(workload.roles[role].clone(), None))
            }
            Kind::RoleWrite => {
                let (role, value) = (stretch.roles.draw(rng), Value::new(client, request));
                (role as u32, list::append(workload.roles[role].clone(), workload.salt, value.0))
            }
        };
        let (lag_us, latency_us) = (micros(now.0 - due.0), TIMEOUT.as_micros() as u32);
        self.record.requests.push(Request { due, lag_us, latency_us, key, kind, end: End::Open });
        self.open += 1;
        self.give_up = self.give_up.max(now);
        self.schedule_next();
        Some((OpId(request.into()), operation))
    }

    fn finish(&mut self, now: Time, op: OpId, outcome: Outcome) {
        let index = op.0 as usize;
        if self.record.requests.get(index).is_none_or(|request| request.end != End::Open) {
            return;
        }
        let end = match outcome.map(|done| self.judge(now, index as u32, done)) {
            Ok(Ok(())) => End::Ok,
            Ok(Err(mark)) => {
                self.record.marks.push((index as u32, mark));
                End::Wrong
            }
            Err(failure) => self.fail(&failure),
        };
        let request = &mut self.record.requests[index];
        request.end = end;
        request.latency_us = micros(now.0.saturating_sub(request.due.0) + 999);
        if request.kind == Kind::ChunkGet {
            self.reads.remove(&(index as u32));
        }
        self.open = self.open.saturating_sub(1);
    }

    fn deadline(&self) -> Time {
        match (self.next_due, self.open) {
            (Time::NEVER, 0) => self.give_up,
            (Time::NEVER, _) => self.give_up + TIMEOUT + OVERDUE,
            (due, _) => due,
        }
    }

    /// The load lasts its whole duration, even if its last request is answered sooner.
    fn is_done(&self) -> bool {
        self.give_up == Time::NEVER
    }
}
