//! What a peer keeps on disk about its identity, its view and its votes.

mod history_mark;
mod lineage;
mod record;
mod start_marks;
mod verdict;

pub(crate) use record::Token;
pub use record::founding_files;

use crate::paxos::Acceptor;
use crate::{Identity, Tuning};
use alloc::{format, string::String, sync::Arc, vec::Vec};
use history_mark::{HistoryMark, Mark};
use lineage::Lineage;
use record::{PREFIX, Record};
use selvedge_store::{Journal, JournalEnd, JournalNotice, Lsn};
use selvedge_types::disk::{Area, DiskDone, DiskError};
use selvedge_types::{
    Bytes, Cx, FabricId, Hash, History, Incarnation, SmolStr, Time, TrustLevel, ViewVersion,
};
use selvedge_view::{ApplyError, Clocks, Member, Replaced, View, Views};
use serde::{Deserialize, Serialize};
use start_marks::StartMarks;
use verdict::{Evidence, Facts, Files, Verdict, judge};

/// A process that fails this often without being admitted finds its disk taken for an old one.
const STARTS_KEPT: usize = 1024;

/// A larger change is written at once, so that it does not add to the time of the next vote.
const RIDING_BYTES: usize = 32 << 10;

/// Any number of copies of such a folder may exist, and its fabric may have run long since.
const FIRST_FOLDER: &str = "an earlier release's `init` made this data folder, and no peer has run on \
    it. If that fabric runs, empty the folder, and this peer will join. If it never has, run \
    `selvedge init` again";

/// How far a process has written its votes and views.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    by: Incarnation,
    end: JournalEnd,
    /// The last process to take up the folder's slots, if that is not `by`. Every start since then has
    /// taken over its predecessor's bookmark.
    #[serde(skip)]
    pub heir_of: Option<Incarnation>,
    /// The start before `by`, until that is on disk itself.
    #[serde(skip)]
    pub follows: Option<Incarnation>,
    /// The earliest process from which bookmarks have come down to `by`, if that is another.
    #[serde(skip)]
    pub unbroken_since: Option<Incarnation>,
}

/// What the folder held at the start.
#[derive(Default)]
pub(crate) struct Recovered {
    pub view: Option<Arc<View>>,
    pub vote: Option<(ViewVersion, Acceptor)>,
    pub clocks: Clocks,
    /// Why a change that follows the view could not be applied.
    refusal: Option<String>,
}

/// The journal, and what it says about the processes that used this folder before.
pub(crate) struct ViewLog {
    pub journal: Journal,
    pub lineage: Lineage,
    pub replaced: Vec<Replaced>,
    fabric: FabricId,
    name: SmolStr,
    incarnation: Incarnation,
    /// Until the journal has been replayed.
    recovered: Option<Recovered>,
    /// Whether replay found it empty, and whether damaged, until the folder has been surveyed too.
    replayed: Option<(bool, bool)>,
    /// The record replayed last, if it announced a change.
    announced: Option<Record>,
    starts: Vec<Incarnation>,
    start_marks: StartMarks,
    mark: HistoryMark,
    /// The start that the mark named when the journal was last found damaged.
    served_by: Option<Incarnation>,
    closed: Option<(Incarnation, Token)>,
    /// What the machine remembers of the last process. Once the folder is open, only if it is
    /// just as that process left it.
    pub bookmark: Option<Bookmark>,
    /// Whether the folder was empty or damaged at the start.
    is_blank: bool,
    /// Where this process's own start is recorded.
    started_at: Option<Lsn>,
    /// Whether the journal lacks views, so that only a checkpoint can continue it.
    has_gap: bool,
    has_view: bool,
    /// The rules of the last snapshot. The first release refuses a journal only by these.
    snapshot_rules: Option<u16>,
    /// The last record of the clocks.
    clocks: Option<Bytes>,
    /// Where this process last changed its history.
    history_at: Lsn,
    /// Where it last noted the end of the segments.
    chunks_found_at: Lsn,
    checkpoint_end: Lsn,
    /// The size of that checkpoint's snapshot.
    snapshot_bytes: u64,
    /// The size past which compaction is next considered.
    compact_at: u64,
    compact_bytes: u64,
    backlog_bytes: u64,
}

impl ViewLog {
    pub fn open(cx: &mut Cx, me: &Identity, incarnation: Incarnation, tuning: &Tuning) -> ViewLog {
        ViewLog {
            journal: Journal::open(cx, Area::Views, PREFIX, tuning.journal.clone()),
            lineage: Lineage::default(),
            replaced: Vec::new(),
            fabric: me.fabric,
            name: me.name.clone(),
            incarnation,
            recovered: Some(Recovered::default()),
            replayed: None,
            announced: None,
            starts: Vec::new(),
            start_marks: StartMarks::default(),
            mark: HistoryMark::new(),
            served_by: None,
            closed: None,
            bookmark: None,
            is_blank: false,
            started_at: None,
            has_gap: false,
            has_view: false,
            snapshot_rules: None,
            clocks: None,
            history_at: Lsn(0),
            chunks_found_at: Lsn(0),
            checkpoint_end: Lsn(0),
            snapshot_bytes: 0,
            compact_at: tuning.compact_bytes,
            compact_bytes: tuning.compact_bytes,
            backlog_bytes: tuning.backlog_bytes,
        }
    }

    pub fn is_open(&self) -> bool {
        self.recovered.is_none()
    }

    pub fn on_disk(&mut self, cx: &mut Cx, done: DiskDone) -> Result<(), String> {
        if self.mark.on_disk(cx, &done)? || self.start_marks.on_disk(&done) {
            return Ok(());
        }
        self.journal.on_disk(cx, done);
        if self.has_journaled_start() {
            self.start_marks.remove(cx);
        } else if self.journal.failure() == Some(&DiskError::Full) {
            self.start_marks.write(cx);
        }
        Ok(())
    }

    /// Starts the writes that are due.
    pub fn flush(&mut self, cx: &mut Cx) {
        self.journal.flush(cx);
        self.mark.flush(cx);
    }

    pub fn deadline(&self) -> Time {
        self.journal.deadline().min(self.mark.retry_at)
    }

    /// Takes the journal's notices, and gives what was recovered once replay ends. An error
    /// means that the folder is not this peer's, and nothing has been added to it.
    pub fn poll(&mut self, cx: &mut Cx, views: &dyn Views) -> Result<Option<Recovered>, String> {
        while let Some(notice) = self.journal.poll() {
            match notice {
                JournalNotice::Record(bytes) => self.replay(views, bytes)?,
                JournalNotice::Opened { empty, damaged, .. } => {
                    let view = self.recovered.as_ref().and_then(|it| it.view.as_ref());
                    if view.is_some_and(|it| it.version().0 == 1)
                        && self.starts.is_empty()
                        && !damaged
                    {
                        return Err(FIRST_FOLDER.into());
                    }
                    let has_views = view.is_some() && !damaged && !self.has_gap;
                    let refusal = self.recovered.as_mut().and_then(|it| it.refusal.take());
                    if let Some(why) = refusal.filter(|_| !damaged) {
                        return Err(format!("another release wrote the data folder: {why}"));
                    }
                    self.replayed = Some((empty, damaged));
                    self.mark.survey(cx, has_views);
                }
                JournalNotice::Durable => {}
            }
        }
        if let Some(files) = self.mark.files
            && let Some((empty, damaged)) = self.replayed.take()
        {
            return self.begin(cx, files, empty, damaged).map(Some);
        }
        if self.is_open() && self.journal.needs_checkpoint() {
            // Without a view there is nothing to wait for, and admission waits for the record.
            if self.has_view { self.has_gap = true } else { self.checkpoint(None, None) }
        }
        Ok(None)
    }

    fn replay(&mut self, views: &dyn Views, bytes: Bytes) -> Result<(), String> {
        let recovered = self.recovered.as_mut().expect("replay ends before the folder opens");
        // An announcement that is followed by another record was cut short by a crash.
        let announced = self.announced.take();
        let Some(mut record) = Record::decode(&bytes)? else {
            return self.replay_payload(views, announced, bytes);
        };
        match record {
            Record::Owner { fabric, ref name } => {
                self.check_fabric(fabric)?;
                if *name != self.name {
                    let me = &self.name;
                    return Err(format!("the data folder belongs to peer {name:?}, not {me:?}"));
                }
            }
            Record::Started(start) if self.starts.contains(&start) => {}
            Record::Started(start) => self.starts.push(start),
            Record::Served(start) => self.served_by = Some(start),
            Record::Changed => self.announced = Some(record),
            Record::OldLineage(_) => unreachable!("it is converted as it is decoded"),
            Record::Voted(version, ref mut acceptor) => match acceptor.value_mut() {
                Some(_) => self.announced = Some(record),
                None => recovered.vote = Some((version, acceptor.clone())),
            },
            Record::Closed(incarnation, token) => self.closed = Some((incarnation, token)),
            Record::Lineage(stored) => {
                if stored.is_given_up {
                    (*recovered, self.clocks, self.has_gap) = (Recovered::default(), None, true);
                }
                self.lineage.replay(stored);
            }
            Record::Replaced(all) => self.replaced = all,
            Record::Partings(..) => {}
            Record::Clocks(clocks) => (recovered.clocks, self.clocks) = (clocks, Some(bytes)),
        }
        Ok(())
    }

    fn replay_payload(
        &mut self,
        views: &dyn Views,
        announced: Option<Record>,
        bytes: Bytes,
    ) -> Result<(), String> {
        let recovered = self.recovered.as_mut().expect("replay ends before the folder opens");
        match announced {
            Some(Record::Voted(version, mut acceptor)) => {
                acceptor.value_mut().into_iter().for_each(|value| *value = bytes.clone());
                recovered.vote = Some((version, acceptor));
            }
            Some(_) => {
                let apply = |base| views.change(bytes).map(|change| views.apply(base, &change));
                let why = match recovered.view.as_ref().map(apply) {
                    Some(Some(Ok(next))) => {
                        recovered.clocks.follow(&next);
                        recovered.view = Some(next);
                        return Ok(());
                    }
                    // What is missing before this change is fetched again.
                    None | Some(Some(Err(ApplyError::Version { .. }))) => None,
                    Some(Some(Err(error))) => Some(format!("{error}")),
                    Some(None) => Some("it has an edit that this build does not know".into()),
                };
                recovered.refusal = recovered.refusal.take().or(why);
                self.has_gap = true;
            }
            None => {
                self.compact_at = 2 * bytes.len() as u64 + self.compact_bytes;
                let view = views
                    .decode(bytes)
                    .map_err(|error| format!("the data folder's view can't be read: {error}"))?;
                self.snapshot_rules = Some(view.rules());
                let fabric = recovered.view.insert(view).fabric();
                self.check_fabric(fabric)?;
            }
        }
        Ok(())
    }

    fn check_fabric(&self, found: FabricId) -> Result<(), String> {
        if found == self.fabric {
            return Ok(());
        }
        Err(format!(
            "the data folder belongs to another fabric ({:016x}, not {:016x})",
            found.0, self.fabric.0
        ))
    }

    /// Acts on the verdict on the folder.
    fn settle_history(&mut self, cx: &mut Cx, files: Files) -> Result<(), String> {
        let forgets = self.is_blank && cx.bug("folder-forgets-its-history");
        let mark = if forgets { Some(Mark::Unused) } else { self.mark.durable };
        let knows_start =
            matches!(mark, Some(Mark::Used { start: Some(it), .. }) if self.was_used_by(it));
        let recovered = self.recovered.as_mut().expect("a folder opens once");
        // A crash may have cut off the snapshot that followed the history's record.
        let journal = recovered.view.as_ref().map(|it| self.lineage.history.at(it.version()));
        let (is_whole, is_restored) = (!self.is_blank, self.lineage.is_offered());
        let given_up =
            core::mem::take(&mut self.lineage.is_given_up).then_some(self.lineage.history);
        match judge(Facts { files, mark, journal, is_whole, knows_start, is_restored }) {
            Verdict::Unused => {
                (self.lineage.history, self.lineage.shunned) =
                    (journal.unwrap_or_default(), given_up);
                self.served_by = None;
                // Data without a mark counts as of the journal's history, or else of the first founding.
                if journal.is_none() || mark.is_some() {
                    self.mark.set(Mark::Unused);
                }
            }
            Verdict::Bound { history, keeps_view, served_by } => {
                if !keeps_view && recovered.view.is_some() {
                    (*recovered, self.clocks) = (Recovered::default(), None);
                    self.lineage.forget_restore();
                }
                (self.lineage.history, self.lineage.has_data) = (history, true);
                self.served_by = if is_whole { self.served_by } else { served_by };
            }
            Verdict::Mixed { views, data } => {
                return Err(format!(
                    "the data folder mixes two folders: its views are of {views}, and its data is of \
                     {data}. Put one of them back whole"
                ));
            }
        }
        Ok(())
    }

    fn begin(
        &mut self,
        cx: &mut Cx,
        files: Files,
        empty: bool,
        damaged: bool,
    ) -> Result<Recovered, String> {
        self.is_blank = empty || damaged || self.has_gap;
        self.settle_history(cx, files)?;
        if self.is_blank {
            // Forgetting the earlier starts makes later ones know too that something is missing.
            cx.mark(if empty { "member-empty-folder" } else { "member-damaged-folder" });
            self.starts.clear();
        }
        let unrecorded = self.start_marks.begin(self.starts.last().copied(), self.incarnation);
        self.starts.extend(&unrecorded);
        self.bookmark = self.bookmark.filter(|bookmark| {
            let is_whole =
                self.journal.was_found_at(bookmark.end) || cx.bug("record-ignores-files");
            let last = self.starts.iter().copied().nth_back(1);
            is_whole && last.is_some() && [Some(bookmark.by), bookmark.follows].contains(&last)
        });
        self.starts.drain(..self.starts.len().saturating_sub(STARTS_KEPT));
        let recovered = self.recovered.take().expect("a folder opens once");
        self.has_view = recovered.view.is_some();
        let has_risen = recovered.view.as_ref().map(|view| view.rules()) > self.snapshot_rules;
        let is_restored = self.lineage.begin(recovered.view.as_deref());
        if self.is_blank || has_risen || is_restored || self.journal.needs_checkpoint() {
            let vote = recovered.vote.as_ref().map(|(version, acceptor)| (*version, acceptor));
            self.checkpoint(recovered.view.as_deref(), vote);
        } else {
            for start in unrecorded {
                self.journal.append(Record::Started(start).encode());
            }
        }
        self.started_at = Some(self.journal.last());
        Ok(recovered)
    }

    /// Whether this process's start is on disk, so that it may ask to be admitted.
    pub fn has_start(&self) -> bool {
        self.has_journaled_start() || self.start_marks.is_written()
    }

    pub fn has_journaled_start(&self) -> bool {
        self.started_at.is_some_and(|lsn| lsn <= self.journal.durable())
    }

    /// How far this folder can be believed as the successor of what the view lists.
    pub fn trust_level(&self, cx: &Cx, member: Option<&Member>) -> TrustLevel {
        let Some((member, listed)) = member.and_then(|member| Some((member, member.incarnation?)))
        else {
            return TrustLevel::Trusted;
        };
        self.evidence(cx, member, listed).of_data()
    }

    fn evidence(&self, cx: &Cx, member: &Member, listed: Incarnation) -> Evidence {
        Evidence {
            has_skipped: self.journal.has_skipped(),
            is_blank: self.is_blank,
            has_start: self.starts.contains(&listed),
            has_served: self.served_by == Some(listed),
            is_vouched_for: self.is_vouched_for(member) || cx.bug("member-trusts-restart"),
            is_unbroken: self.resumes(member) || self.is_unbroken_since(listed),
        }
    }

    /// Whether a stop token or a boot record shows that the folder is as the listed process left it.
    pub fn is_vouched_for(&self, member: &Member) -> bool {
        let left = self.closed.map(|(by, token)| (by, Some(Hash::of(&token))));
        member
            .incarnation
            .is_none_or(|it| left == Some((it, member.stop_token)) || self.resumes(member))
    }

    /// Whether the folder is known to have all that the listed process wrote, and nothing since but
    /// its heirs' votes and views.
    pub fn resumes(&self, member: &Member) -> bool {
        // An heir that was admitted with doubts may have passed on more than it would have taken up.
        let is_trusted = member.trust_level == TrustLevel::Trusted;
        member.incarnation.is_some_and(|listed| {
            self.testator() == Some(listed) || is_trusted && self.has_handed_down(listed)
        })
    }

    /// The process whose bookmark has come down to this one.
    fn testator(&self) -> Option<Incarnation> {
        self.bookmark.map(|it| it.heir_of.unwrap_or(it.by))
    }

    /// Whether `process` is that one, or one of its heirs.
    fn has_handed_down(&self, process: Incarnation) -> bool {
        let mut line = self.starts.iter().skip_while(|&&start| Some(start) != self.testator());
        self.testator() == Some(process) || line.any(|&start| start == process)
    }

    /// Whether `process` has started on this folder.
    pub fn was_used_by(&self, process: Incarnation) -> bool {
        self.starts.contains(&process) || self.served_by == Some(process)
    }

    /// The earliest process from which bookmarks have come down to this one.
    fn unbroken_since(&self) -> Option<Incarnation> {
        self.bookmark.and_then(|it| it.unbroken_since).or(self.testator())
    }

    /// Whether `process` is that one, or has started here since. Views reach the journal late, so its
    /// last may list any of them.
    fn is_unbroken_since(&self, process: Incarnation) -> bool {
        self.unbroken_since().is_some_and(|first| {
            let first = self.starts.iter().position(|&start| start == first);
            self.starts[first.unwrap_or(0)..].contains(&process)
        })
    }

    /// Where this process has got to. One that `is_heir` passes on what it was given.
    pub fn own_bookmark(&self, is_heir: bool) -> Bookmark {
        Bookmark {
            by: self.incarnation,
            end: self.journal.end(),
            heir_of: self.testator().filter(|_| is_heir),
            follows: self.starts.iter().copied().nth_back(1).filter(|_| !self.has_start()),
            unbroken_since: self.unbroken_since(),
        }
    }

    /// The last process that left a stop token here, unless a later one is known to have run.
    pub fn stopped_by(&self) -> Option<Incarnation> {
        self.closed
            .map(|(by, _)| by)
            .filter(|&by| self.bookmark.is_none() || self.has_handed_down(by))
    }

    /// How far its votes can be believed before a view lists this process.
    pub fn unlisted_trust_level(&self, cx: &Cx, member: &Member) -> TrustLevel {
        let remembers = match (member.incarnation, member.first_disk) {
            (Some(listed), _) => return self.evidence(cx, member, listed).of_votes(),
            (None, Some(disk)) => self.starts.contains(&disk),
            (None, None) => !self.is_blank,
        };
        if remembers { TrustLevel::Doubted } else { TrustLevel::Blank }
    }

    /// Records `view`, by its encoded change if it follows the one before.
    pub fn record_view(&mut self, cx: &mut Cx, view: &View, change: Option<Bytes>) {
        if !core::mem::replace(&mut self.has_view, true) && !self.lineage.has_data {
            self.lineage.borrowed = Some(view.version());
        }
        // The first release would take a change to newer rules for damage, and erase all that follows.
        self.has_gap |= Some(view.rules()) > self.snapshot_rules;
        let is_listed = |&peer| view.member(peer).is_some_and(Member::is_listed);
        let removes = !view.changed_members().unwrap_or_default().iter().all(is_listed);
        match change {
            // A quorum has the change on disk as its vote, and the next vote is written after this
            // record. Only a peer that the view removes waits for more.
            Some(change) if self.has_room() && !removes && change.len() <= RIDING_BYTES => {
                for record in [Record::Changed.encode(), change] {
                    self.journal.append_later(cx, record, view.roster_len());
                }
            }
            Some(change) if self.has_room() => {
                self.journal.append(Record::Changed.encode());
                self.journal.append(change);
            }
            _ => self.has_gap = true,
        }
        self.compact(cx, view, None);
    }

    /// Rewrites the journal if it has grown long. `vote` is on the version after `view`.
    pub fn compact(&mut self, cx: &mut Cx, view: &View, vote: Option<(ViewVersion, &Acceptor)>) {
        let is_long =
            |it: &ViewLog| it.journal.bytes() > it.compact_at || it.journal.wastes_files();
        if is_long(self) && self.journal.durable() >= self.checkpoint_end {
            self.compact_at = 2 * view.snapshot().len() as u64 + self.compact_bytes;
            if is_long(self) && self.has_room() {
                cx.mark("member-compacted");
                self.checkpoint(Some(view), vote);
            }
        }
    }

    /// Records the clocks, unless the disk is in trouble.
    pub fn record_clocks(&mut self, cx: &mut Cx, clocks: &Clocks, members: usize) {
        if self.has_room() && self.journal.failure().is_none() {
            let record = self.clocks.insert(Record::Clocks(clocks.clone()).encode());
            self.journal.append_later(cx, record.clone(), members);
        }
    }

    /// Records what the acceptor has said about `version`. `None` if the disk is too far behind.
    pub fn record_vote(&mut self, version: ViewVersion, acceptor: &Acceptor) -> Option<Lsn> {
        assert!(self.is_open(), "a peer votes only once it knows its earlier votes");
        self.has_room().then(|| self.append_vote(version, acceptor))
    }

    fn append_vote(&mut self, version: ViewVersion, acceptor: &Acceptor) -> Lsn {
        let mut acceptor = acceptor.clone();
        let value = acceptor.value_mut().map(core::mem::take);
        let lsn = self.journal.append(Record::Voted(version, acceptor).encode());
        value.map_or(lsn, |value| self.journal.append(value))
    }

    fn has_room(&self) -> bool {
        // A snapshot may be larger than the backlog, and each gap would call for another.
        let is_pending = self.journal.durable() < self.checkpoint_end;
        let snapshot = if is_pending { self.snapshot_bytes } else { 0 };
        !self.has_gap && self.journal.pending_bytes() <= self.backlog_bytes + snapshot
    }

    /// Closes a gap once the backlog allows. `acceptor` is that of the version after `view`.
    pub fn mend(&mut self, view: &View, acceptor: &Acceptor) {
        if self.has_gap && self.journal.pending_bytes() <= self.backlog_bytes {
            self.checkpoint(Some(view), Some((ViewVersion(view.version().0 + 1), acceptor)));
        }
    }

    fn checkpoint(&mut self, view: Option<&View>, vote: Option<(ViewVersion, &Acceptor)>) {
        let owner = Record::Owner { fabric: self.fabric, name: self.name.clone() };
        let starts = self.starts.iter().map(|&start| Record::Started(start));
        let closed = self.closed.map(|(by, token)| Record::Closed(by, token));
        let replaced = (!self.replaced.is_empty()).then(|| Record::Replaced(self.replaced.clone()));

        let rest = closed.into_iter().chain(self.served_by.map(Record::Served)).chain(replaced);
        let about = [owner].into_iter().chain(starts).chain(rest).map(|record| record.encode());
        self.journal.begin_checkpoint();
        // On both sides, so that no one bad spot leaves the view without its history.
        let lineage = self.lineage.record();
        let rest = [lineage.clone(), view.map(View::snapshot), lineage, self.clocks.clone()];
        for record in about.chain(rest.into_iter().flatten()) {
            self.journal.append(record);
        }
        if let Some((version, acceptor)) = vote {
            self.append_vote(version, acceptor);
        }
        self.checkpoint_end = self.journal.last();
        self.snapshot_bytes = view.map_or(0, |view| view.snapshot().len() as u64);
        self.journal.end_checkpoint();
        // After a crash, any build writes the last file's last batch again before it looks at that
        // file's records. So the snapshot, by which it would refuse the folder, is not in the last.
        self.journal.begin_checkpoint();
        (self.has_gap, self.snapshot_rules) = (false, view.map(View::rules));
    }

    /// Makes the folder one of `history`, from its view `version` on.
    pub fn change_history(&mut self, history: History, version: ViewVersion) {
        (self.lineage.history, self.lineage.backed_up) = (history, version);
        self.history_at = self.journal.append(Record::Lineage(self.lineage).encode());
    }

    pub fn change_replaced(&mut self, change: impl FnOnce(&mut Vec<Replaced>)) {
        change(&mut self.replaced);
        self.journal.append(Record::Replaced(self.replaced.clone()).encode());
    }

    pub fn note_chunks_found(&mut self, end: Option<(u32, u64)>) {
        self.lineage.chunks_found = end;
        self.chunks_found_at = self.journal.append(Record::Lineage(self.lineage).encode());
    }

    /// Whether such a note is on its way to the disk.
    pub fn is_noting_chunks_found(&self) -> bool {
        self.lineage.chunks_found.is_some()
            && self.journal.failure().is_none()
            && (self.journal.durable() < self.chunks_found_at || !self.has_start())
    }

    /// Notes in the mark that a view lists this process.
    pub fn on_listed(&mut self) {
        self.mark.set(Mark::Used { history: self.lineage.history, start: Some(self.incarnation) });
    }

    /// Whether a start that has lost the journal would still know the folder's history.
    pub fn is_marked(&self) -> bool {
        match self.mark.durable {
            Some(Mark::Used { history, .. }) => history == self.lineage.history,
            Some(Mark::Unused) => false,
            None => self.lineage.history == History::default(),
        }
    }

    pub fn has_stored_history(&self) -> bool {
        self.history_at <= self.journal.durable() && self.has_journaled_start()
    }

    /// Has the next start find no view.
    pub fn give_up_history(&mut self) {
        self.lineage.is_given_up = true;
        self.journal.append(Record::Lineage(self.lineage).encode());
    }

    /// Ends the journal, with the token if this process has anything to stand by.
    pub fn close(&mut self, token: Option<Token>) {
        if let Some(token) = token {
            self.journal.append(Record::Closed(self.incarnation, token).encode());
        }
        self.journal.close();
    }

    pub fn is_settled(&self) -> bool {
        self.journal.durable() >= self.journal.last()
    }
}
