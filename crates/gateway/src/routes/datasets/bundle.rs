//! A stretch of all that is under a folder, with the bytes of its small files, for a client that
//! copies it.
//!
//! The body is a line of JSON, which is like a list's but has paths for names, and then those bytes.

use super::Peer;
use crate::reply;
use crate::routes::{Answer, chunks::OCTETS};
use futures_util::{StreamExt, TryStreamExt, stream};
use hyper::header::{CACHE_CONTROL, HeaderValue};
use selvedge_dataset::{Datasets, Described, Entry, File, Kind, Node, escape};
use serde::Serialize;

/// A larger file is left to a request of its own.
const FILE_BYTES: u64 = 256 << 10;

/// It ends once it has so many entries, or so many bytes of files and names.
const ENTRIES: usize = 2000;
const BYTES: u64 = 2 << 20;

/// How many files are read at once.
const AT_ONCE: usize = 32;

#[derive(Serialize)]
struct Index<'a> {
    entries: Vec<Described<'a, Entry>>,
    /// The size up to which files have their bytes here.
    most_bytes: u64,
    next: Option<String>,
}

fn small(entry: &Entry) -> Option<&File> {
    if let Kind::File(file) = &entry.kind {
        Some(file).filter(|it| it.bytes() <= FILE_BYTES)
    } else {
        None
    }
}

/// Begins at the path `from`.
pub async fn reply(datasets: &Datasets<Peer>, folder: Node, from: &[u8]) -> Answer {
    let (mut walk, mut entries, mut bytes, mut next) = (datasets.walk(folder), Vec::new(), 0, None);
    walk.seek(from);
    while let Some((path, entry)) = walk.next().await? {
        let entry = Entry { name: path.into(), ..entry };
        if entries.len() == ENTRIES || bytes >= BYTES {
            next = Some(format!("?bundle={}", escape(&entry.key())));
            break;
        }
        let target = if let Kind::Link(target) = &entry.kind { target.len() } else { 0 };
        bytes += (entry.name.len() + target) as u64 + small(&entry).map_or(0, File::bytes);
        entries.push(entry);
    }
    let index =
        Index { entries: entries.iter().map(Described).collect(), most_bytes: FILE_BYTES, next };
    let mut body = serde_json::to_vec(&index).expect("it has only text for keys");
    body.push(b'\n');
    let reads = Vec::from_iter(entries.iter().filter_map(small).cloned());
    let read = |file: File| async move { Box::pin(datasets.bytes(&file)).await };
    let mut files = stream::iter(reads).map(read).buffered(AT_ONCE);
    while let Some(file) = files.try_next().await? {
        body.extend(file);
    }
    let mut reply = reply::bytes(OCTETS, body);
    reply.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    Ok(reply)
}
