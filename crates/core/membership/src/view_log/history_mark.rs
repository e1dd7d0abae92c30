//! A folder's history and its last admitted start, in the name of an empty file, which can't rot.

use super::verdict::Files;
use alloc::{format, string::String, vec::Vec};
use selvedge_types::disk::{Area, DiskDone, DiskError, DiskOp, DiskReply, DiskTag};
use selvedge_types::{Cx, Duration, History, Incarnation, SmolStr, Time};

/// The journal's listing has such a file too, and a pattern for the journal's files has not.
const PREFIX: &str = "views.history-";
/// That of earlier releases.
const OLD_PREFIX: &str = "HISTORY-";
const UNUSED: &str = "none";
/// What a survey lists, in turn. The segments may be very many, so they are left out beside a role journal.
const LISTED: [&str; 3] = [OLD_PREFIX, "roles-", "chunks-"];
const RETRY: Duration = Duration::from_millis(250);

/// No journal's operation has these tags, nor a start's mark.
const LIST: DiskTag = DiskTag { area: Area::Views, id: u64::MAX - 3 };
const WRITE: DiskTag = DiskTag { area: Area::Views, id: u64::MAX - 4 };
const REMOVE: DiskTag = DiskTag { area: Area::Views, id: u64::MAX - 5 };

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Mark {
    /// The folder began without data, and no start has been admitted on it.
    Unused,
    /// Earlier releases named no start.
    Used { history: History, start: Option<Incarnation> },
}

impl Mark {
    /// A crash may leave the last one too, so each has the next `number`.
    fn name(self, number: u64) -> SmolStr {
        match self {
            Mark::Unused => format!("{PREFIX}{UNUSED}"),
            Mark::Used { history, start: None } => format!("{OLD_PREFIX}{}", history.to_text()),
            Mark::Used { history, start: Some(start) } => {
                format!("{PREFIX}{}.{number:x}.{:x}", history.to_text(), start.0)
            }
        }
        .into()
    }

    fn parse(name: &str) -> Option<(u64, Mark)> {
        let hex = |field| u64::from_str_radix(field, 16).ok();
        let text = name.strip_prefix(PREFIX).or(name.strip_prefix(OLD_PREFIX))?;
        let (history, number, start) = match Vec::from_iter(text.split('.'))[..] {
            [UNUSED] => return Some((0, Mark::Unused)),
            [history] => (history, 0, None),
            [history, number, start] => (history, hex(number)?, Some(Incarnation(hex(start)?))),
            _ => return None,
        };
        Some((number, Mark::Used { history: History::from_text(history)?, start }))
    }
}

/// Reads the mark, and then keeps it up to date.
pub(super) struct HistoryMark {
    /// How many of [`LISTED`] have been.
    listed: usize,
    /// Known once the survey is over.
    pub files: Option<Files>,
    /// The newest one that is on the disk for sure.
    pub durable: Option<Mark>,
    number: u64,
    /// Those that may be on the disk.
    names: Vec<SmolStr>,
    wanted: Option<Mark>,
    writing: Option<Mark>,
    /// When an operation that has failed is made again.
    pub retry_at: Time,
}

impl HistoryMark {
    pub fn new() -> HistoryMark {
        let (files, durable, names, wanted, writing) = Default::default();
        let retry_at = Time::NEVER;
        HistoryMark { listed: 0, files, durable, number: 0, names, wanted, writing, retry_at }
    }

    /// Finds out what data the folder has. A start that `has_views` whole beside a mark need not look.
    pub fn survey(&mut self, cx: &mut Cx, has_views: bool) {
        match self.durable {
            Some(_) if has_views => self.files = Some(Files::Present),
            mark => {
                self.listed = usize::from(mark.is_some());
                self.list(cx);
            }
        }
    }

    fn list(&self, cx: &mut Cx) {
        cx.disk(LIST, DiskOp::List { prefix: LISTED[self.listed].into() });
    }

    /// Sees every result, the journal's listing included. Says whether it was one of its own. An error ends the process.
    pub fn on_disk(&mut self, cx: &mut Cx, done: &DiskDone) -> Result<bool, String> {
        match (done.tag, &done.result) {
            (_, Err(DiskError::Vanished(names))) => {
                self.durable.take_if(|it| names.contains(&it.name(self.number)));
                return Ok(false);
            }
            (LIST, Ok(DiskReply::Files(listing))) => self.on_listed(cx, listing),
            (LIST, Err(DiskError::Failed(_))) => self.retry_at = cx.now + RETRY,
            (LIST, Err(error)) => return Err(format!("can't list the data folder: {error}")),
            (_, Ok(DiskReply::Files(listing))) => self.find(listing),
            (WRITE, Ok(_)) => self.on_written(cx),
            (WRITE, Err(_)) => (self.writing, self.retry_at) = (None, cx.now + RETRY),
            _ => {}
        }
        Ok([LIST, WRITE, REMOVE].contains(&done.tag))
    }

    fn find(&mut self, listing: &[(SmolStr, u64)]) {
        self.names = listing.iter().map(|it| it.0.clone()).collect();
        self.names.retain(|name| Mark::parse(name).is_some());
        let marks = self.names.iter().filter_map(|name| Mark::parse(name));
        let newest = marks.max_by_key(|&(number, mark)| (number, mark != Mark::Unused));
        (self.number, self.durable) = newest.map_or((0, None), |it| (it.0, Some(it.1)));
    }

    fn on_listed(&mut self, cx: &mut Cx, listing: &[(SmolStr, u64)]) {
        match (self.listed, listing.is_empty()) {
            (0, _) => self.find(listing),
            (1, false) => self.files = Some(Files::Present),
            (1, true) => {}
            (_, false) => self.files = Some(Files::Partial),
            (_, true) => self.files = Some(Files::Absent),
        }
        if self.files.is_none() {
            self.listed += 1;
            self.list(cx);
        }
    }

    /// One that can't be removed is left to the next start.
    fn on_written(&mut self, cx: &mut Cx) {
        self.number = self.number.saturating_add(1);
        self.durable = self.writing.take();
        let own = self.durable.map(|it| it.name(self.number));
        for file in self.names.extract_if(.., |name| Some(&*name) != own.as_ref()) {
            cx.disk(REMOVE, DiskOp::Remove { file });
        }
    }

    pub fn set(&mut self, mark: Mark) {
        self.wanted = Some(mark);
    }

    /// Starts the operation that is due.
    pub fn flush(&mut self, cx: &mut Cx) {
        if self.retry_at <= cx.now {
            self.retry_at = Time::NEVER;
            if self.files.is_none() {
                self.list(cx);
            }
        }
        let is_idle = self.writing.is_none() && self.retry_at == Time::NEVER;
        if let Some(mark) = self.wanted.filter(|_| is_idle && self.wanted != self.durable) {
            let file = mark.name(self.number.saturating_add(1));
            if !self.names.contains(&file) {
                self.names.push(file.clone());
            }
            self.writing = Some(mark);
            cx.disk(WRITE, DiskOp::Append { file, parts: Vec::new(), sync: true });
        }
    }
}
