//! A peer's side of its site's cache: it serves what it has kept, and fetches the rest once.

use crate::heat::Heat;
use crate::parts::{PROMPT_BYTES, SendChunk};
use alloc::{collections::BTreeSet, vec::Vec};
use selvedge_cache::{Cache, Lookup, Read, Usage};
use selvedge_flow::{Recent, Supplier};
use selvedge_holder::caller::Caller;
use selvedge_holder::upcalls::Upcalls;
use selvedge_load::admission::{Place, ReadQueue};
use selvedge_types::disk::{DiskDone, DiskHealth, DiskState};
use selvedge_types::operation::{Done, Operation, Outcome};
use selvedge_types::request::{Hints, Refusal, Response, Source};
use selvedge_types::{Bytes, Cx, Duration, Hash, OpId, PeerId, Table, Time, ViewVersion};
use selvedge_view::View;
use serde::Serialize;

/// The most readers that may wait for fetches at once.
const MAX_WAITING: usize = 8192;
const BUSY: Refusal = Refusal::Busy { retry_after_ms: 50 };

/// Readers are sent away once a fetch has not moved for this long, and no other has ended meanwhile. They
/// may reach holders that this peer can't.
const STUCK_AFTER: Duration = Duration::from_secs(2);

/// The cache takes at most one part in this many of the space that chunks could still use.
const SPACE_SHARE: u64 = 4;

/// The peer's share of its site's cache.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct CacheStatus {
    /// The chunks in it.
    pub chunks: u64,
    /// The size of its files.
    pub bytes: u64,
    /// The most that they may take: the budget, or less on a disk that is short of space.
    pub limit_bytes: u64,
}

/// The reads that the peer has answered as a home.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct CacheCounters {
    /// Reads that needed no fetch of their own.
    pub hits: u64,
    /// Reads that began a fetch.
    pub misses: u64,
    /// The bytes that hits got.
    pub hit_bytes: u64,
    /// The bytes that misses got.
    pub miss_bytes: u64,
}

/// One who reads through the cache.
#[derive(Clone, Copy)]
pub struct Reader {
    /// Where its answer goes.
    caller: Caller,
    /// How many homes the reader spreads this chunk's reads over.
    homes: u8,
    /// False while too many of its reads wait for the line already.
    may_fetch: bool,
    /// Its id, if it is a peer of another site, which a holder has referred here.
    stranger: Option<PeerId>,
}

impl Reader {
    /// The one behind a request of `caller`'s.
    pub fn new(cx: &Cx, view: &View, caller: Caller, homes: u8, may_fetch: bool) -> Reader {
        let site = |peer: Option<PeerId>| Some(view.member(peer?)?.site);
        let peer = if may_fetch { None } else { view.peer_at(caller.to) };
        let stranger = peer.filter(|_| site(peer) != site(cx.sender.peer));
        Reader { caller, homes, may_fetch, stranger }
    }
}

struct Fetch {
    op: OpId,
    began: Time,
    /// When it last got further.
    moved: Option<Time>,
    supplier: Option<Supplier>,
    readers: Vec<Reader>,
}

impl Fetch {
    /// A holder refers to caches that once asked it, perhaps in an earlier fetch. So a stranger waits
    /// only for one that has asked too, and that does not wait for the stranger.
    fn takes(&self, reader: &Reader) -> bool {
        let is_sound = |peer| self.supplier.is_some_and(|it| it != Supplier::Cache(peer));
        reader.stranger.is_none_or(is_sound)
    }

    /// A reader's time runs from the last movement. A start is none, and may be long after its own.
    fn news(&self, now: Time) -> Response {
        let idle_ms = self.moved.and_then(|at| (now - at).as_millis().try_into().ok());
        Response::Coming { idle_ms: idle_ms.unwrap_or(u16::MAX) }
    }
}

/// This peer's part of its site's cache.
pub struct Home {
    cache: Cache,
    heat: Heat,
    recent: Recent,
    tickets: Table<u64, (Reader, Hash, Place)>,
    issued: u64,
    reads: ReadQueue,
    fetches: Table<Hash, Fetch>,
    operations: Table<OpId, Hash>,
    waiting: usize,
    last_fetched: Time,
    /// What it has done so far.
    pub counters: CacheCounters,
}

impl Home {
    /// Starts to read the cache's files.
    pub fn open(cx: &mut Cx) -> Home {
        Home {
            cache: Cache::open(cx),
            heat: Heat::default(),
            recent: Recent::default(),
            tickets: Table::default(),
            issued: 0,
            reads: ReadQueue::default(),
            fetches: Table::default(),
            operations: Table::default(),
            waiting: 0,
            last_fetched: Time(0),
            counters: CacheCounters::default(),
        }
    }

    /// Answers from the cache, or fetches the chunk for it.
    pub fn get(&mut self, cx: &mut Cx, upcalls: &mut Upcalls, reader: Reader, hash: Hash) {
        let Reader { caller, homes, .. } = reader;
        if caller.send_more(cx, &self.recent, Hints { homes, source: Some(Source::Kept) }, &hash) {
            return;
        } else if self.reads.is_full() {
            return caller.refuse(cx, ViewVersion(0), BUSY);
        } else if let Err(refusal) = caller.check_uplink(cx) {
            return caller.refuse(cx, ViewVersion(0), refusal);
        }
        self.issued += 1;
        match self.cache.lookup(cx, hash, self.issued) {
            Lookup::Found(bytes) => self.serve(cx, reader, hash, bytes, Source::Kept),
            Lookup::Reading(bytes) => {
                if bytes > PROMPT_BYTES as usize {
                    caller.answer(cx, ViewVersion(0), Response::Left);
                }
                self.tickets.insert(self.issued, (reader, hash, self.reads.join(cx.now)));
            }
            Lookup::Missing => self.fetch(cx, upcalls, reader, hash),
        }
    }

    fn fetch(&mut self, cx: &mut Cx, upcalls: &mut Upcalls, reader: Reader, hash: Hash) {
        let may_wait = self.fetches.get(&hash).map_or(reader.may_fetch, |it| it.takes(&reader));
        if self.cache.usage().limit == 0 || !may_wait {
            return reader.caller.refuse(cx, ViewVersion(0), Refusal::NotCached);
        } else if self.waiting >= MAX_WAITING || self.is_stuck(cx.now, &hash) {
            return reader.caller.refuse(cx, ViewVersion(0), BUSY);
        }
        let fetch = self.fetches.entry(hash).or_insert_with(|| {
            let op = upcalls.submit(Operation::Fill(hash));
            self.operations.insert(op, hash);
            Fetch { op, began: cx.now, moved: None, supplier: None, readers: Vec::new() }
        });
        fetch.readers.push(reader);
        self.waiting += 1;
        reader.caller.answer(cx, ViewVersion(0), fetch.news(cx.now));
    }

    /// Notes that the fetch `op` made progress.
    pub fn on_moved(&mut self, op: OpId, at: Time) {
        let fetch = self.operations.get(&op).and_then(|hash| self.fetches.get_mut(hash));
        fetch.into_iter().for_each(|fetch| fetch.moved = Some(at));
    }

    /// Notes whom the fetch `op` has turned to. If that is a cache, it may be waiting for this one by
    /// way of any of the strangers here, so they are sent away.
    pub fn on_turned(&mut self, cx: &mut Cx, op: OpId, supplier: Supplier) {
        let Some(fetch) = self.operations.get(&op).and_then(|hash| self.fetches.get_mut(hash))
        else {
            return;
        };
        fetch.supplier = Some(supplier);
        let must_go = |it: &mut Reader| it.stranger.is_some() && supplier != Supplier::Holder;
        for reader in fetch.readers.extract_if(.., must_go) {
            self.waiting -= 1;
            reader.caller.refuse(cx, ViewVersion(0), Refusal::NotCached);
        }
    }

    fn is_stuck(&self, now: Time, hash: &Hash) -> bool {
        let stirred = self.fetches.get(hash).map(|it| it.moved.unwrap_or(it.began));
        stirred.is_some_and(|at| now - at.max(self.last_fetched) > STUCK_AFTER)
    }

    /// Tells a reader to go on waiting. If its answer has left, a refusal could overtake that.
    pub fn on_awaited(&mut self, cx: &mut Cx, caller: Caller, hash: Hash) {
        if self.is_stuck(cx.now, &hash) {
            cx.mark("cache-fetch-stuck");
            caller.refuse(cx, ViewVersion(0), Refusal::NotCached);
        } else if let Some(fetch) = self.fetches.get(&hash) {
            caller.answer(cx, ViewVersion(0), fetch.news(cx.now));
        } else {
            caller.answer(cx, ViewVersion(0), Response::Left);
        }
    }

    /// Drops a chunk whose bytes do not match its hash.
    pub fn on_rotten(&mut self, hash: &Hash) {
        self.cache.remove(hash);
        self.recent.forget(hash);
    }

    /// Removes chunks from the disk too, and sends away those who wait for them.
    pub fn erase(&mut self, cx: &mut Cx, hashes: BTreeSet<Hash>) {
        for hash in &hashes {
            self.recent.forget(hash);
            let readers = self.take_readers(hash).into_iter();
            readers.for_each(|it| it.caller.refuse(cx, ViewVersion(0), Refusal::NotCached));
        }
        self.cache.erase(hashes);
    }

    /// Erases every chunk.
    pub fn clear(&mut self, cx: &mut Cx) {
        self.erase(cx, self.fetches.keys().copied().collect());
        self.cache.clear();
    }

    fn take_readers(&mut self, hash: &Hash) -> Vec<Reader> {
        let Some(Fetch { op, readers, .. }) = self.fetches.remove(hash) else { return Vec::new() };
        self.operations.remove(&op);
        self.waiting -= readers.len();
        readers
    }

    /// Takes the result of an operation on the cache's files, and says whether it was for a reader.
    pub fn on_disk(&mut self, cx: &mut Cx, upcalls: &mut Upcalls, done: DiskDone) -> bool {
        let Some(Read { ticket, bytes }) = self.cache.on_disk(cx, done) else { return false };
        let Some((reader, hash, place)) = self.tickets.remove(&ticket) else { return false };
        self.reads.leave(cx.now, place);
        match bytes {
            Some(bytes) => self.serve(cx, reader, hash, bytes, Source::Kept),
            None => self.fetch(cx, upcalls, reader, hash),
        }
        true
    }

    /// Takes the outcome of `op` if it is a fetch, and otherwise gives it back.
    pub fn on_outcome(&mut self, cx: &mut Cx, op: OpId, outcome: Outcome) -> Option<Outcome> {
        let Some(&hash) = self.operations.get(&op) else { return Some(outcome) };
        let readers = self.take_readers(&hash);
        let Ok(Done::Chunk(bytes)) = outcome else {
            // Only holders can say that a chunk is absent, and only to the reader itself.
            let response = match cx.bug("cache-says-absent") {
                true => Response::StillAbsent,
                false => Response::Refused(Refusal::NotCached),
            };
            readers.iter().for_each(|it| it.caller.answer(cx, ViewVersion(0), response.clone()));
            return None;
        };
        self.last_fetched = cx.now;
        let mut source = Source::Fetched { is_full: self.cache.is_full() };
        for reader in readers {
            self.serve(cx, reader, hash, bytes.clone(), source);
            source = Source::Kept;
        }
        self.cache.insert(cx.now, hash, cx.probe.padded(bytes));
        None
    }

    fn serve(&mut self, cx: &mut Cx, reader: Reader, hash: Hash, bytes: Bytes, source: Source) {
        let bytes = cx.probe.unpadded(bytes);
        let CacheCounters { hits, misses, hit_bytes, miss_bytes } = &mut self.counters;
        let (reads, sum) =
            if source == Source::Kept { (hits, hit_bytes) } else { (misses, miss_bytes) };
        (*reads, *sum) = (*reads + 1, *sum + bytes.len() as u64);
        let homes = self.heat.count(cx, hash, bytes.len(), reader.homes);
        reader.caller.send_chunk(
            cx,
            &mut self.recent,
            Hints { homes, source: Some(source) },
            hash,
            bytes,
        );
    }

    /// The cache's limit falls as the peer's own data grows, and is 0 before the disk is full.
    pub fn flush(&mut self, cx: &mut Cx, budget: u64, disk: &DiskHealth) {
        let bytes = self.cache.usage().bytes;
        let limit = match disk.state {
            // It has yet to be measured, or its file system gives no size.
            DiskState::Sound if disk.total == 0 => budget,
            DiskState::Sound => budget.min(disk.room().saturating_add(bytes) / SPACE_SHARE),
            DiskState::Full => 0,
            DiskState::Failing(_) => budget.min(bytes),
        };
        self.cache.flush(cx, limit);
    }

    /// Whether enough waits for a flush to write it.
    pub fn has_batch(&self) -> bool {
        self.cache.has_batch()
    }

    /// What it takes of the disk.
    pub fn usage(&self) -> Usage {
        self.cache.usage()
    }

    /// What it holds, for the peer's status.
    pub fn status(&self) -> CacheStatus {
        let Usage { bytes, limit, .. } = self.cache.usage();
        CacheStatus { chunks: self.cache.chunks() as u64, bytes, limit_bytes: limit }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use selvedge_types::net::{Endpoint, Sender};
    use selvedge_types::{Outputs, Probe, Rng};

    /// Each of so many caches fetches one chunk, and is referred to the next. The first `early` ask
    /// there before the others have heard of their own referrals. Gives how many then wait for another.
    fn waiting_in_ring(count: usize, early: usize) -> usize {
        let (rng, probe, out) = (&mut Rng::new(1), &Probe::default(), &mut Outputs::default());
        let cx = &mut Cx { now: Time(0), wall_ms: 0, sender: Sender::default(), rng, probe, out };
        let (upcalls, hash) = (&mut Upcalls::default(), Hash::of(b"hot"));
        let caller = Caller::new(Endpoint::Peer(([10, 0, 0, 1], 7400).into()), OpId(1));
        let reader = |stranger: Option<_>| Reader {
            caller,
            homes: 1,
            may_fetch: stranger.is_none(),
            stranger,
        };
        let mut homes = Vec::from_iter((0..count).map(|_| Home::open(cx)));
        for home in &mut homes {
            home.cache.flush(cx, 1 << 20);
            home.get(cx, upcalls, reader(None), hash);
            home.on_turned(cx, home.fetches[&hash].op, Supplier::Holder);
        }
        for group in [0..early, early..count] {
            for at in group.clone() {
                let (home, next) = (&mut homes[at], PeerId(((at + 1) % count) as u32));
                home.on_turned(cx, home.fetches[&hash].op, Supplier::Cache(next));
            }
            for at in group {
                homes[(at + 1) % count].get(cx, upcalls, reader(Some(PeerId(at as u32))), hash);
            }
        }
        homes.iter().map(|home| home.waiting - 1).sum()
    }

    #[test]
    fn two_caches_that_are_referred_to_each_other_do_not_both_wait() {
        assert_eq!([0, 1].map(|early| waiting_in_ring(2, early)), [0, 0]);
    }

    #[test]
    fn a_cache_that_is_referred_last_breaks_a_ring() {
        assert_eq!(waiting_in_ring(3, 2), 2);
    }

    #[test]
    #[should_panic(expected = "they all wait")]
    fn known_issue_three_caches_that_are_referred_at_once_can_wait_in_a_ring() {
        assert!(waiting_in_ring(3, 0) < 3, "they all wait");
    }
}
