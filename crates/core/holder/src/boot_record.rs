//! The record that tells a crash from a rollback.
//!
//! A disk can't be rolled back unseen while the machine's memory lives. So a process notes there
//! how far its files are durable, before anything that rests on them leaves it. The next start that
//! finds the files so gets back the trust level that its vote and its slots had, and never more.
//! Until it has taken up its slots, it passes on what it was given, with its own bookmark. So a kill at
//! any moment leaves a record.
//!
//! The head changes with every sync, and is small. The lists after it seldom change.

use crate::local_store::{Contents, Ends, LocalStore, Remembered};
use alloc::vec::Vec;
use selvedge_membership::{Bookmark, Membership};
use selvedge_types::{Bytes, Cx, Hash, Incarnation, ViewVersion};
use serde::{Deserialize, Serialize};

/// A record in another format counts as none.
const FORMAT: u8 = 1;
/// That of one which is passed on, and which an older build would take for more.
const PASSED_ON: u8 = 2;
/// The head is padded to this, so that it can be written alone.
const HEAD_BYTES: usize = 192;
const CHECKSUM_BYTES: usize = 32;

#[derive(Serialize, Deserialize)]
struct Head {
    format: u8,
    bookmark: Bookmark,
    ends: Ends,
    contents: Digest,
    /// Whose record this passes on, and the last view that it speaks for. Padding reads as `None`.
    origin: Option<(Incarnation, ViewVersion)>,
    /// The bookmark's.
    follows: Option<Incarnation>,
    unbroken_since: Option<Incarnation>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Digest {
    len: u32,
    hash: Hash,
}

/// What the last process left, if `bytes` are a whole record.
pub fn read(bytes: &[u8]) -> Option<(Bookmark, Remembered)> {
    let (head, rest) = bytes.split_at_checked(HEAD_BYTES)?;
    let (checksum, head) = head.split_at(CHECKSUM_BYTES);
    let Head { format, mut bookmark, ends, contents: digest, origin, follows, unbroken_since } =
        postcard::from_bytes(head).ok()?;
    let contents = rest.get(..digest.len as usize)?;
    if format != format_of(origin)
        || checksum != Hash::of(head).0
        || Hash::of(contents) != digest.hash
    {
        return None;
    }
    let (mut contents, rest): (Contents, _) = postcard::take_from_bytes(contents).ok()?;
    let (unsure, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
    (contents.unsure, contents.unvouched) =
        (unsure, postcard::from_bytes(rest).unwrap_or_default());
    let seen;
    (bookmark.heir_of, seen) = origin.unzip();
    (bookmark.follows, bookmark.unbroken_since) = (follows, unbroken_since);
    Some((bookmark, Remembered { ends, contents, seen }))
}

fn format_of(origin: Option<(Incarnation, ViewVersion)>) -> u8 {
    if origin.is_some() { PASSED_ON } else { FORMAT }
}

/// Keeps this process's record up to date.
#[derive(Default)]
pub struct BootRecord {
    written: Option<Head>,
    is_spent: bool,
}

impl BootRecord {
    /// Makes the record unreadable, so that it serves only one start.
    pub fn spend(&mut self, cx: &mut Cx) {
        if self.written.take().is_some() | !core::mem::replace(&mut self.is_spent, true) {
            cx.out.boot_record.push(Bytes::from_static(&[0; HEAD_BYTES]));
        }
    }

    /// Call it after each input, before the outputs are carried out. `given` is the last process's
    /// record, for as long as this one may still take up its slots from that.
    pub fn update(
        &mut self,
        cx: &mut Cx,
        membership: &Membership,
        store: &LocalStore,
        given: Option<&Remembered>,
    ) {
        let given = given.and_then(|it| {
            let bookmark = membership.bookmark_as_heir()?;
            Some((it, bookmark, bookmark.heir_of.zip(store.still_matches(it))?))
        });
        if let Some((given, bookmark, origin)) = given {
            return self.write(cx, bookmark, given.ends, Some(origin), || encode(&given.contents));
        }
        match membership.bookmark().filter(|it| it.heir_of.is_none()) {
            Some(own) => self.write(cx, own, store.ends(), None, || encode(&store.contents())),
            None => self.spend(cx),
        }
    }

    fn write(
        &mut self,
        cx: &mut Cx,
        bookmark: Bookmark,
        ends: Ends,
        origin: Option<(Incarnation, ViewVersion)>,
        contents: impl FnOnce() -> (Digest, Vec<u8>),
    ) {
        if self.written.as_ref().is_some_and(|it| it.bookmark == bookmark && it.ends == ends) {
            return;
        }
        let (contents, rest) = match self.written.take() {
            Some(old) if old.origin == origin && old.ends.has_same_contents(&ends) => {
                (old.contents, Vec::new())
            }
            _ => contents(),
        };
        let (format, Bookmark { follows, unbroken_since, .. }) = (format_of(origin), bookmark);
        let head = Head { format, bookmark, ends, contents, origin, follows, unbroken_since };
        let head = self.written.insert(head);
        let mut bytes = [0; HEAD_BYTES];
        let (checksum, fields) = bytes.split_at_mut(CHECKSUM_BYTES);
        postcard::to_slice(head, fields).expect("a head has room for the largest numbers");
        checksum.copy_from_slice(&Hash::of(fields).0);
        cx.out.boot_record.push([&bytes[..], &rest].concat().into());
    }
}

fn encode(contents: &Contents) -> (Digest, Vec<u8>) {
    let bytes = postcard::to_allocvec(&(contents, &contents.unsure, &contents.unvouched))
        .expect("lists of numbers can be encoded");
    (Digest { len: bytes.len() as u32, hash: Hash::of(&bytes) }, bytes)
}
