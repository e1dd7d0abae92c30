//! Following a journal's chain of batches through its files.

use super::format::{self, Batch, Start};
use super::{JournalEnd, JournalNotice};
use alloc::{collections::VecDeque, vec, vec::Vec};
use selvedge_disk::block::{HEADER, Header};
use selvedge_types::{Bytes, Cx};

/// What the files read so far have shown.
#[derive(Clone, Debug, Default)]
pub(super) struct Replay {
    /// The last batch replayed.
    pub last: u64,
    /// The highest number on any batch, so that none is used twice.
    pub highest: u64,
    /// The last batch replayed, while nothing proves that it was ever synced.
    pub unproven: Option<Batch>,
    /// Its file and offset.
    pub place: (u64, u64),
    /// The batch before the last one replayed, and that one.
    pub ends: [JournalEnd; 2],
    pub damaged: bool,
    /// Whether any bytes were no part of a whole batch.
    pub is_torn: bool,
    /// The files since the last damage that add a batch, each as a place to start from.
    pub starts: Vec<Start>,
    /// The files that have no whole block.
    pub torn_files: Vec<u64>,
}

impl Replay {
    /// Notes that something is lost in the file that is being read.
    pub fn damage(&mut self) {
        self.damaged = true;
        self.starts.clear();
    }

    /// Replays one file. False if it is in another release's format.
    pub fn read(
        &mut self,
        cx: &mut Cx,
        file: u64,
        name: &str,
        bytes: &Bytes,
        notices: &mut VecDeque<JournalNotice>,
    ) -> bool {
        let (mut at, mut has_block, after) = (0, false, self.last);
        self.starts.push(Start { file, after });
        while let Some(rest) = bytes.get(at..).filter(|rest| !rest.is_empty()) {
            let Some((skipped, header)) = Header::find(rest, format::location(file, at as u64))
            else {
                cx.mark("journal-torn-tail");
                self.is_torn = true;
                break;
            };
            if header.is_foreign(cx, name) {
                return false;
            }
            let payload = header.payload(&rest[skipped..]).map(|payload| bytes.slice_ref(payload));
            self.is_torn |= skipped > 0 || payload.is_none();
            has_block |= payload.is_some();
            let is_whole = payload.is_some();
            self.follow(cx, header, payload, notices);
            // A batch is written again where an earlier copy may not be on the disk.
            if is_whole && self.unproven.as_ref().is_some_and(|it| it.header == header) {
                self.place = (file, (at + skipped) as u64);
            }
            at = (at + skipped + HEADER).saturating_add(header.len as usize);
        }
        self.starts.pop_if(|_| self.last == after);
        self.torn_files.extend((!has_block).then_some(file));
        true
    }

    fn follow(
        &mut self,
        cx: &mut Cx,
        header: Header,
        payload: Option<Bytes>,
        notices: &mut VecDeque<JournalNotice>,
    ) {
        let [number, previous] = header.words;
        if !format::is_sane(number) || previous > number {
            return self.damage();
        }
        self.highest = self.highest.max(number);
        if number == previous && number == self.last {
            self.unproven = None;
        } else if number <= self.last {
            cx.mark("journal-batch-repeated");
        } else if previous != self.last {
            // The batch before this one was durable once, and is not here. Records after the
            // hole are left out, so that the user's state is one that it really had.
            self.damage();
        } else if let Some(payload) = payload {
            self.last = number;
            self.ends = [self.ends[1], JournalEnd::of(header).unwrap_or(self.ends[1])];
            notices.extend(format::records(payload.clone()).map(JournalNotice::Record));
            self.unproven = Some(Batch { header, payload: vec![payload] });
        } else {
            cx.mark("journal-torn-batch");
        }
    }
}
