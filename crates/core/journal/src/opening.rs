//! Reading a journal's files at a start, for as long as that takes.

use super::format::past;
use super::replay::Replay;
use super::{Journal, JournalEnd, JournalNotice, Loss};
use alloc::format;
use selvedge_types::disk::{DiskError, DiskReply};
use selvedge_types::{Cx, Event};

impl Journal {
    /// Says whether others have what this journal does. Only then does replay go on without a file
    /// that it has long failed to read. It reports damage, and keeps the old files.
    pub fn may_skip_unreadable(&mut self, may: bool) {
        self.may_skip_unreadable = may;
    }

    /// Lets the next checkpoint remove such files after all. Call it if a skip means that others are
    /// known to have every record. Nothing becomes durable until that checkpoint has ended.
    pub fn discard_unread(&mut self) {
        self.discards_unread = true;
    }

    /// Whether replay went on without a file that is there, and that it could not read.
    pub fn has_skipped(&self) -> bool {
        self.has_skipped
    }

    /// Has the next checkpoint remove the files that a start went on without, and says whether there
    /// are any.
    pub fn release_unread(&mut self) -> bool {
        self.replay.is_none() && self.files.release_unread()
    }

    /// Whether the start found bytes that are no part of a whole batch. What they say is not known.
    pub fn was_torn(&self) -> bool {
        self.is_torn
    }

    /// The last batch that the start found, if damage kept replay from getting that far.
    pub fn end_past_damage(&self) -> Option<u64> {
        self.end_past_damage
    }

    pub(super) fn on_listed(&mut self, cx: &mut Cx, result: Result<DiskReply, DiskError>) {
        match result {
            Ok(DiskReply::Files(listing)) => {
                self.backoff.succeed();
                let start = self.files.listed(&listing);
                let ends = [JournalEnd { batch: start.after, checksum: 0 }; 2];
                let replay =
                    Replay { last: start.after, highest: start.after, ends, ..Replay::default() };
                self.replay = Some(Replay { damaged: self.files.lacks_first(), ..replay });
                self.read_next(cx);
            }
            Err(error @ DiskError::Failed(_)) => self.read_later(cx, "the data folder", &error),
            result => {
                let (prefix, why) = (self.files.prefix(), selvedge_disk::cause(result));
                cx.emit(Event::Fatal(format!("can't list the {prefix} journal: {why}")));
            }
        }
    }

    pub(super) fn on_read(&mut self, cx: &mut Cx, result: Result<DiskReply, DiskError>) {
        let replay = self.replay.as_mut().expect("only replay reads");
        let (file, name) = self.files.reading();
        let gives_up = self.may_skip_unreadable && self.backoff.is_hopeless(cx.now)
            || cx.bug("journal-gives-up-reading");
        match result {
            Ok(DiskReply::Data(bytes)) => {
                self.backoff.succeed();
                let before = self.notices.len();
                if !replay.read(cx, file, &name, &bytes, &mut self.notices) {
                    return;
                }
                self.replayed_file = file;
                self.empty &= self.notices.len() == before;
            }
            _ if self.files.read_again(cx) => return,
            Err(error @ DiskError::Failed(_)) if !gives_up => {
                return self.read_later(cx, &name, &error);
            }
            result => {
                if result != Err(DiskError::NotFound) {
                    self.has_skipped = true;
                    if self.discards_unread {
                        // A start that can read the file again would leave out all that follows it.
                        if !cx.bug("journal-acks-after-a-skip") {
                            self.loss = Some(Loss::AwaitsCheckpoint);
                        }
                    } else {
                        self.files.set_aside();
                    }
                }
                cx.warn(format!("going on without {name}: {}", selvedge_disk::cause(result)));
                replay.damage();
                // A later start may read the file, and must not take new batches for repeats of its.
                replay.highest = replay.highest.max(past(file));
            }
        }
        self.read_next(cx);
    }

    fn read_later(&mut self, cx: &mut Cx, what: &str, error: &DiskError) {
        cx.mark("journal-read-waits");
        self.rereads = true;
        let error = DiskError::Failed(format!("can't read {what}: {error}"));
        if self.backoff.fail(cx, self.tuning.retry, &error) {
            cx.warn(format!("{error}; trying again"));
        }
    }

    fn read_next(&mut self, cx: &mut Cx) {
        if self.files.read_next(cx) {
            return;
        }
        let Replay { last, highest, unproven, place, ends, damaged, is_torn, starts, torn_files } =
            self.replay.take().expect("only replay reads");
        (self.head, self.highest, self.is_torn) = (last, highest, is_torn);
        self.resumable = starts.into_iter().filter(|it| self.files.is_later(it.file)).collect();
        // A torn file may be all that shows the damage.
        let is_spare = |file: &u64| !damaged && self.files.is_later(*file);
        self.torn_files = torn_files.into_iter().filter(is_spare).collect();
        (self.end, self.found) = (ends[1], (!damaged).then_some(ends));
        self.end_past_damage = (damaged && highest > last).then_some(highest);
        self.backoff.succeed();
        if damaged {
            cx.mark("journal-damaged");
            cx.warn(format!("the {} journal has lost records", self.files.prefix()));
        }
        let opened = JournalNotice::Opened { empty: self.empty, damaged };
        // The last batch may be only in the page cache, even after a sync that failed, so it is
        // written again rather than synced.
        match unproven {
            Some(batch) => {
                (self.opened, self.unproven_at) = (Some(opened), Some(place));
                self.commit = Some(self.commit_of(batch, cx.now));
                self.flush(cx);
            }
            None => {
                self.files.tidy_by(cx.now + self.tuning.retry * 32);
                self.notices.push_back(opened);
            }
        }
    }

    /// With no room to write the last batch again, it is synced where it lies and read back from
    /// the disk itself. That read shows what an earlier failed sync left only in the page cache.
    pub(super) fn prove_in_place(&mut self, cx: &mut Cx) {
        if let (Some((file, _)), Some(commit)) = (self.unproven_at, &mut self.commit) {
            commit.in_flight = true;
            self.files.sync(cx, file);
        }
    }

    pub(super) fn on_synced(&mut self, cx: &mut Cx, ok: bool) {
        let commit = self.commit.as_mut().expect("the last batch waits to be written again");
        commit.in_flight = ok;
        if let Some(place) = self.unproven_at.filter(|_| ok) {
            self.files.verify(cx, place, &commit.batch);
        }
    }

    pub(super) fn on_verified(&mut self, cx: &mut Cx, result: Result<DiskReply, DiskError>) {
        let commit = self.commit.as_mut().expect("the last batch waits to be written again");
        commit.in_flight = false;
        if let Ok(DiskReply::Data(bytes)) = result
            && let Some((file, offset)) = self.unproven_at.take()
            && bytes == commit.batch.parts(file, offset).concat()
        {
            cx.mark("journal-proven-in-place");
            self.commit = None;
            self.backoff.succeed();
            self.files.tidy(cx);
            self.notices.extend(self.opened.take());
        }
    }
}
