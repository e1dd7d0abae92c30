//! The disk port: flat files in one folder.
//!
//! Changes to one file run in the order given. Everything else may complete in any order, so a
//! read must cover only bytes whose append has completed. Nothing survives a power cut for sure
//! until a sync has completed after it.
//!
//! Someone else may delete files. Every area is then told, by [`DiskDone::vanished`], before any
//! later append or survey completes if one is a journal's or among the newest, and else soon after
//! the next survey. An append to such a file may still seem to succeed.

use crate::Time;
use alloc::{string::String, vec::Vec};
use bytes::Bytes;
use smol_str::SmolStr;

/// Which machine's files an operation concerns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Area {
    /// Views, votes and the peer's identity.
    Views,
    /// Role logs, seals and fences.
    Roles,
    /// Chunk segments.
    Chunks,
    /// The site's cache, which nothing depends on.
    Cache,
}

/// Comes back with an operation's result. No result outlives the process that asked for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct DiskTag {
    /// Who asked.
    pub area: Area,
    /// The asker's own number.
    pub id: u64,
}

/// A file operation.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs)]
pub enum DiskOp {
    /// Lists the files whose names start with `prefix`.
    List { prefix: SmolStr },
    /// Appends `parts`, creating the file if needed. With `sync`, the whole file and its name
    /// are durable on completion. After a failure, any part of the unsynced bytes may remain. Once
    /// the sync of a file with bytes has failed, this process's later ones may too, until it is removed.
    Append { file: SmolStr, parts: Vec<Bytes>, sync: bool },
    /// Reads up to `len` bytes; fewer only where the file ends.
    Read { file: SmolStr, offset: u64, len: u32 },
    /// The same from the disk itself, whatever the page cache holds.
    ReadUncached { file: SmolStr, offset: u64, len: u32 },
    /// Durably removes a file, if it exists.
    Remove { file: SmolStr },
    /// Measures the disk's space. It fails if the folder can't be used.
    Survey,
    /// Reads some block from the disk itself, behind no other operation, to see that it answers.
    Probe,
}

impl DiskOp {
    /// The file that it changes. Such operations on one file run in the order given.
    pub fn changed_file(&self) -> Option<&SmolStr> {
        match self {
            DiskOp::Append { file, .. } | DiskOp::Remove { file } => Some(file),
            _ => None,
        }
    }
}

/// An operation to start.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct DiskRequest {
    /// Returned with the result.
    pub tag: DiskTag,
    /// What to do.
    pub op: DiskOp,
}

/// What an operation gave.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum DiskReply {
    /// The change was made.
    Done,
    /// The bytes read.
    Data(Bytes),
    /// Names and lengths, sorted by name.
    Files(Vec<(SmolStr, u64)>),
    /// The bytes that this user may still write, and the size of the file system. One that
    /// `lacks_files` makes only a few more than are removed.
    #[allow(missing_docs)]
    Space { free: u64, total: u64, lacks_files: bool },
}

/// Why an operation failed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum DiskError {
    /// No space is left.
    #[error("the disk is full")]
    Full,
    /// There is no such file.
    #[error("the file does not exist")]
    NotFound,
    /// A listing found a file that this user may not read.
    #[error("this user may not read {0}")]
    Denied(SmolStr),
    /// These files were deleted behind the process's back. No operation fails with this.
    #[error("files were deleted from the data folder")]
    Vanished(Vec<SmolStr>),
    /// Anything else, a failed sync included.
    #[error("{0}")]
    Failed(String),
}

/// A finished operation.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct DiskDone {
    /// From the request.
    pub tag: DiskTag,
    /// How it went.
    pub result: Result<DiskReply, DiskError>,
}

impl DiskDone {
    /// Tells each area, unasked, that `files` are gone.
    pub fn vanished(files: Vec<SmolStr>) -> impl Iterator<Item = DiskDone> {
        let areas = [Area::Views, Area::Roles, Area::Chunks, Area::Cache];
        let areas = (!files.is_empty()).then_some(areas);
        areas.into_iter().flatten().map(move |area| DiskDone {
            tag: DiskTag { area, id: 0 },
            result: Err(DiskError::Vanished(files.clone())),
        })
    }
}

/// What a disk can still do.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum DiskState {
    /// It takes everything.
    #[default]
    Sound,
    /// It refuses new chunks for want of space. Votes and seals go on while the reserve lasts.
    Full,
    /// Its operations fail, for this cause.
    Failing(String),
}

/// How a peer's disk is doing, over all areas that hold data.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DiskHealth {
    /// The bytes that the peer may still write, as of a few seconds ago at most.
    pub free: u64,
    /// The size of the file system, or 0 until it has been measured.
    pub total: u64,
    /// How much of `free` is kept back from chunks.
    pub reserve: u64,
    /// What it can still do. A single failed write changes this, so judge it with `since`.
    pub state: DiskState,
    /// When it last became sound, or last ceased to be.
    pub since: Time,
}

impl DiskHealth {
    /// How many more bytes of chunks fit.
    pub fn room(&self) -> u64 {
        self.free.saturating_sub(self.reserve)
    }
}

/// What chunks always leave free of a disk of `total` bytes.
pub fn base_reserve(total: u64) -> u64 {
    (total / 16).clamp(1 << 20, 128 << 20).min(total / 2)
}
