//! Starts that a full disk has no room to record in the journal.
//!
//! Each is the name of an empty file, until the journal has it. The name includes the journal's last
//! start, so a mark counts for nothing beside a journal that has lost that one, or has gone on.

use super::record::PREFIX;
use alloc::{format, vec::Vec};
use selvedge_types::disk::{Area, DiskDone, DiskOp, DiskReply, DiskTag};
use selvedge_types::{Cx, Incarnation, SmolStr};

/// No journal's operation has these tags.
const WRITE: DiskTag = DiskTag { area: Area::Views, id: u64::MAX - 1 };
const REMOVE: DiskTag = DiskTag { area: Area::Views, id: u64::MAX - 2 };

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Mark {
    /// Puts the marks in the order of their starts.
    number: u64,
    after: Incarnation,
    start: Incarnation,
}

impl Mark {
    fn name(self) -> SmolStr {
        format!("{PREFIX}-start-{:x}-{:x}-{:x}", self.number, self.after.0, self.start.0).into()
    }

    fn parse(name: &str) -> Option<Mark> {
        let fields = name.strip_prefix(PREFIX)?.strip_prefix("-start-")?.split('-');
        let mut fields = fields.map(|field| u64::from_str_radix(field, 16).ok());
        let (number, after, start) = (fields.next()??, fields.next()??, fields.next()??);
        let mark = Mark { number, after: Incarnation(after), start: Incarnation(start) };
        (mark.name() == name).then_some(mark)
    }
}

#[derive(Default)]
pub(super) struct StartMarks {
    /// Those that may be on the disk, in order.
    marks: Vec<Mark>,
    /// This process's, if the journal has a start for it to follow.
    own: Option<Mark>,
    is_writing: bool,
    is_written: bool,
}

impl StartMarks {
    /// Sees every result, the journal's listing included. Says whether it was one of its own.
    pub fn on_disk(&mut self, done: &DiskDone) -> bool {
        if let Ok(DiskReply::Files(listing)) = &done.result {
            self.marks = listing.iter().filter_map(|(name, _)| Mark::parse(name)).collect();
            self.marks.sort_unstable();
        } else if done.tag == WRITE {
            (self.is_writing, self.is_written) = (false, done.result.is_ok());
        }
        [WRITE, REMOVE].contains(&done.tag)
    }

    /// Takes the journal's last start, and gives those that have followed it, ending with `start`.
    pub fn begin(&mut self, last: Option<Incarnation>, start: Incarnation) -> Vec<Incarnation> {
        let number = self.marks.last().map_or(0, |mark| mark.number.saturating_add(1));
        self.own = last.map(|after| Mark { number, after, start });
        let marked = self.marks.iter().filter(|mark| Some(mark.after) == last);
        marked.map(|mark| mark.start).chain([start]).collect()
    }

    pub fn write(&mut self, cx: &mut Cx) {
        let Some(own) = self.own.filter(|_| !self.is_writing && !self.is_written) else { return };
        cx.mark("member-marks-start");
        if cx.bug("member-starts-unmarked") {
            self.is_written = true;
            return;
        }
        self.is_writing = true;
        if !self.marks.contains(&own) {
            self.marks.push(own);
        }
        cx.disk(WRITE, DiskOp::Append { file: own.name(), parts: Vec::new(), sync: true });
    }

    pub fn is_written(&self) -> bool {
        self.is_written
    }

    /// The journal has these starts now. A mark that can't be removed is left to the next start.
    pub fn remove(&mut self, cx: &mut Cx) {
        for mark in self.marks.drain(..) {
            cx.disk(REMOVE, DiskOp::Remove { file: mark.name() });
        }
    }
}
