//! Following a journal's chain of batches through its files.

use super::format::{self, Batch};
use super::{JournalEnd, JournalNotice};
use crate::block::{HEADER, Header};
use alloc::{collections::VecDeque, vec};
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
}

impl Replay {
    /// Replays one file. False if it is in another release's format.
    pub fn read(
        &mut self,
        cx: &mut Cx,
        file: u64,
        name: &str,
        bytes: &Bytes,
        notices: &mut VecDeque<JournalNotice>,
    ) -> bool {
        let mut at = 0;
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
            let before = self.last;
            self.follow(cx, header, payload, notices);
            if self.last != before {
                self.place = (file, (at + skipped) as u64);
            }
            at = (at + skipped + HEADER).saturating_add(header.len as usize);
        }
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
            self.damaged = true;
            return;
        }
        self.highest = self.highest.max(number);
        if number == previous && number == self.last {
            self.unproven = None;
        } else if number <= self.last {
            cx.mark("journal-batch-repeated");
        } else if previous != self.last {
            // The batch before this one was durable once, and is not here. Records after the
            // hole are left out, so that the user's state is one that it really had.
            self.damaged = true;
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
