//! What clients sent and got. Records from several processes or hosts merge by concatenation.

use crate::file::MOST_SITES;
use selvedge_types::{Duration, Generation, Hash, Time};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The kinds of request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Kind {
    ChunkGet,
    ChunkPut,
    RoleRead,
    RoleWrite,
}

impl Kind {
    /// Every kind.
    pub const ALL: [Kind; 4] = [Kind::ChunkGet, Kind::ChunkPut, Kind::RoleRead, Kind::RoleWrite];

    /// Its name in scenario files and reports.
    pub fn name(self) -> &'static str {
        ["chunk_get", "chunk_put", "role_read", "role_write"][self as usize]
    }
}

/// How a request ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum End {
    /// It has not, or it never did.
    Open,
    /// With the answer wanted.
    Ok,
    /// The client was told that it was certainly not done.
    Refused,
    /// The client was told that it may have been done.
    Unknown,
    /// With an answer that is wrong on its face. The site's record has a [`Mark`] for it.
    Wrong,
}

/// One request, in 24 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// When it should have been sent.
    pub due: Time,
    /// From then until it was sent, rounded down.
    pub lag_us: u32,
    /// From when it was due until it ended, rounded up.
    pub latency_us: u32,
    /// The number of the role, or the size of the chunk.
    pub key: u32,
    /// What it asked.
    pub kind: Kind,
    /// How it ended.
    pub end: End,
}

impl Request {
    /// It was not sent before this.
    pub fn sent(&self) -> Time {
        self.due + Duration::from_micros(self.lag_us.into())
    }

    /// It had ended by this.
    pub fn ended(&self) -> Time {
        self.due + Duration::from_micros(self.latency_us.into())
    }
}

/// Which of a site's clients made a record. A site has one, unless several hosts share its load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// From 0.
    pub index: u16,
    /// How many other parts the site has.
    pub others: u16,
}

impl Part {
    /// A number that no other client of the run has.
    pub(crate) fn client(self, site: usize) -> usize {
        usize::from(self.index) * MOST_SITES + site
    }

    /// This client's share of the numbers below `count`.
    pub(crate) fn deal(
        self,
        site: usize,
        sites: usize,
        count: usize,
    ) -> impl Iterator<Item = usize> {
        let first = site + sites * usize::from(self.index);
        (first..count).step_by(sites * (usize::from(self.others) + 1))
    }
}

/// A value in a list, known by the request that appended it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Value(pub u64);

impl Value {
    /// A value that this run did not write.
    pub const FOREIGN: Value = Value(u64::MAX);

    /// The value of a client's request number `request`.
    pub fn new(client: usize, request: u32) -> Value {
        Value((client as u64) << 32 | u64::from(request))
    }

    /// The client and the number of the request.
    pub fn origin(self) -> (usize, usize) {
        ((self.0 >> 32) as usize, self.0 as u32 as usize)
    }
}

/// A role's answer: after the request, the list had `length` values and ended in `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply {
    /// The request's place in the site's record.
    pub request: u32,
    /// For an append, its index plus one.
    pub length: u32,
    /// Means nothing when `length` is 0.
    pub last: Value,
    /// The generation that answered.
    pub generation: Generation,
}

/// An answer that is wrong whatever else happened.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Mark {
    /// An acknowledged chunk was called absent.
    Absent { hash: Hash, at: Time },
    /// A read gave other bytes than were stored.
    WrongBytes { hash: Hash, at: Time },
    /// The answer does not fit the question.
    Nonsense { what: String, at: Time },
}

/// Everything that one site's clients did during the load.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteRecord {
    /// The site.
    pub site: usize,
    /// Which of its clients.
    pub part: Part,
    /// In the order in which they were due.
    pub requests: Vec<Request>,
    /// One for each role request that ended well.
    pub replies: Vec<Reply>,
    /// Each acknowledged put's place in `requests`, with its hash.
    pub stored: Vec<(u32, Hash)>,
    /// Every wrong answer, with its request's place in `requests`.
    pub marks: Vec<(u32, Mark)>,
    /// How many requests failed for each cause.
    pub causes: BTreeMap<String, u64>,
}

impl SiteRecord {
    /// A number that no other client of the run has.
    pub fn client(&self) -> usize {
        self.part.client(self.site)
    }

    /// "Absent" is a right answer for a chunk that nobody is known to have had acknowledged.
    pub fn allow_absence(&mut self, unacknowledged: &BTreeSet<Hash>) {
        self.marks.retain(|(request, mark)| match mark {
            Mark::Absent { hash, .. } if unacknowledged.contains(hash) => {
                self.requests[*request as usize].end = End::Ok;
                false
            }
            _ => true,
        });
    }
}

/// What one share of the preload or the read-back found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    /// Preloaded chunks that were acknowledged.
    pub chunks_stored: u64,
    /// Chunks that could not be preloaded, with the last cause.
    pub unstored: Vec<(Hash, String)>,
    /// Acknowledged chunks that were read back intact.
    pub chunks_read: u64,
    /// Acknowledged chunks that were not, with the last cause.
    pub unread_chunks: Vec<(Hash, String)>,
    /// Each role's whole list.
    pub lists: Vec<(u32, Vec<Value>)>,
    /// Roles whose list could not be read, with the last cause.
    pub unread_lists: Vec<(u32, String)>,
    /// Wrong answers.
    pub marks: Vec<Mark>,
}
