//! What the role of a mirror that fetches on a miss keeps: who is fetching what, and when each file
//! was last checked. The dataset alone says which files there are.
//!
//! **A path has one check or fetch at a time, and a reader's wish counts only if none has ended since
//! it looked.**

mod checks;
mod looks;
mod strays;

use crate::errand::{Changes, Edition, Ending, Errand, Order, Report, Terms};
use crate::fetch::Ban;
use crate::slice::is_default;
use crate::{FETCHES, Fault, Mirror, Plan, Source};
use alloc::string::{String, ToString};
use alloc::vec::Vec;
use checks::CHECKS;
use looks::Looks;
use selvedge_dataset::catalog::{Commit, Draft, Edited, LEASE};
use selvedge_dataset::{Catalog, Node};
use selvedge_role::{Context, Flow, Map, Result, stored};
use selvedge_types::{Duration, Hash};
pub(crate) use strays::is_by_hand;

const POLL: &str = "poll";
const COMMIT: &str = "commit";
const HOLDS: &str = "holds";

/// How many fetches run at once, and how many there may be. Checks have as many of their own.
/// Most of those wait for a connection, and a small change to a kept file passes them.
const RUNNING: usize = 64;
const WANTED: u64 = 1024;
/// How many paths are remembered with a file, and how many with none. Strangers choose those.
const MOST_FILES: u64 = 1_000_000;
const MOST_OTHERS: u64 = 4096;
/// The most files that one commit puts, and that it deletes for room.
const BATCHED: usize = 16;
const EVICTED: usize = 128;
/// How many pieces lie together.
const PAGE: usize = 64;

/// How long an absence and a fault are believed at most, unless the origin has asked for a pause.
const ABSENT_MS: u64 = 60_000;
const FAILED_MS: u64 = 2000;
/// A fetch shares the draft of those that began this much earlier.
const SHARED_MS: u64 = 10_000;
/// After so many commits have failed, so have their fetches.
const COMMITS: u32 = 3;

/// The [origin](Stock::origin) of a file that somebody else than the mirror may have published.
const NOWHERE: u64 = u64::MAX;

/// By the hashes of their paths.
const RECORDS: Map<Hash, Record> = Map::new("r");
/// The records with no fetch, by whether they have a file and then by their numbers.
const AGES: Map<(u8, u64), Hash> = Map::new("a");
const ORDERS: Map<u64, Fetch> = Map::new("f");
/// By their fetch, and where they begin in its file.
const PIECES: Map<(u64, u64), Vec<(Hash, u64)>> = Map::new("p");

/// What the origin has last said of a path.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Word {
    /// Nothing against its having a file, though the dataset may lack that.
    #[default]
    Answered,
    /// That it has none.
    Absent,
    /// That it has a folder.
    Folder,
    /// What it has is taken down.
    Banned,
    /// Nothing.
    Failed(Fault),
    /// What it has could not be kept.
    Refused(Fault),
}

#[stored(closed, crate = selvedge_role)]
#[derive(Default)]
struct Record {
    /// As in a URL.
    path: String,
    /// Rises with each fetch that ends.
    number: u64,
    held: Option<Edition>,
    word: Word,
    /// When that was, and for how long it is believed.
    checked_ms: u64,
    good_ms: u64,
    fetch: Option<u64>,
    /// The number of the fetch that has brought the word, or 0 if that is void.
    #[serde(default, skip_serializing_if = "is_default")]
    asked: Option<u64>,
    /// The [origin](Stock::origin) that last had what is held.
    #[serde(default, skip_serializing_if = "is_default")]
    origin: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    ban: Option<Ban>,
}

#[stored(closed, crate = selvedge_role)]
#[derive(Default)]
struct Fetch {
    path: String,
    had: Option<Edition>,
    /// The draft whose pin its chunks have, once it runs.
    hold: Option<u64>,
    /// All that has been reported, but for the pieces.
    report: Report,
    pieces: usize,
    #[serde(default, skip_serializing_if = "is_default")]
    looks: Looks,
}

/// How one path stands.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug)]
pub struct Standing {
    pub(crate) number: u64,
    pub(crate) held: Option<Edition>,
    pub(crate) word: Word,
    pub(crate) is_due: bool,
    pub(crate) is_fetching: bool,
    /// What new readers may have as it comes, and whether that waits for a look that none has asked for.
    pub(crate) coming: Option<Edition>,
    #[serde(default)]
    pub(crate) wants_look: bool,
    /// The number of the fetch that has brought the word. Then the last that is no longer believed,
    /// and the last that has begun.
    pub(crate) asked: u64,
    pub(crate) doubted: u64,
    pub(crate) last: u64,
    /// Whether what is held has come from elsewhere than the present origin.
    pub(crate) is_foreign: bool,
    /// The same for any other file that the mirror's version has there.
    #[serde(default)]
    pub(crate) is_stray_foreign: bool,
    /// Whether the origin owes a first answer, and has for long.
    pub(crate) is_silent: bool,
    /// Its fetch's number and what that has read, unless it waits only for its commit.
    pub(crate) progress: Option<(u64, u64)>,
    /// What all of the mirror's fetches have read.
    pub(crate) read_bytes: u64,
}

/// Some pieces of a file that is coming.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug)]
pub struct Stretch {
    pub(crate) start: u64,
    pub(crate) pieces: Vec<(Hash, u64)>,
    pub(crate) confirmed: u64,
}

/// What a mirror that fetches on a miss holds.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Held {
    /// How many files.
    pub files: u64,
    /// Their size.
    pub bytes: u64,
    /// How many more are being fetched or checked.
    pub wanted: u64,
}

#[stored(closed, crate = selvedge_role)]
#[derive(Debug, Default)]
pub(crate) struct Stock {
    pub held: Held,
    others: u64,
    /// The last number of a fetch or a record, and the last record's that is no longer believed.
    last: u64,
    doubted: u64,
    /// Open drafts, each with its time. They keep fetches' chunks from being freed until a commit.
    holds: Vec<(Draft, u64)>,
    /// The size of what failed fetches have stored.
    unwanted: u64,
    is_polling: bool,
    is_committing: bool,
    /// Whether a commit is due though no file has come.
    is_asked: bool,
    /// How many of those that are wanted are checks, and whether none that runs gets an answer.
    #[serde(default)]
    checks: u64,
    #[serde(default)]
    is_silent: bool,
    #[serde(default)]
    read_bytes: u64,
    /// Rises when the mirror turns to another origin, which `place` stands for.
    #[serde(default)]
    origin: u64,
    #[serde(default)]
    place: Option<Hash>,
    /// The origin of the files that have no record.
    #[serde(default)]
    strays_origin: u64,
    /// How far the search for those has come, as in a URL.
    #[serde(default)]
    surveyed: String,
    /// The chunks for which the last commit was refused. The next drops their files.
    #[serde(default)]
    holes: Vec<Hash>,
}

#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Default)]
struct Batch {
    epoch: u64,
    begun: u64,
    fetches: Vec<(u64, String, Ending)>,
    evicted: Vec<String>,
    added: u64,
    keep: u64,
    /// The most bytes that the tree may have before, so that it fits afterwards.
    #[serde(default, skip_serializing_if = "is_default")]
    room: Option<u64>,
    #[serde(default, skip_serializing_if = "is_default")]
    holes: Vec<Hash>,
    #[serde(default, skip_serializing_if = "is_default")]
    surveyed: String,
}

fn key_of(path: &str) -> Hash {
    Hash::of(path.as_bytes())
}

fn edition_of(ending: &Ending) -> Option<Edition> {
    if let Ending::Fetched(entry) = ending { Edition::of(&entry.0) } else { None }
}

fn drop_pieces(cx: &mut Context, id: u64) -> Result {
    let keys: Vec<_> = PIECES.under(cx, &id).map(|it| Ok(it?.0)).collect::<Result<_>>()?;
    keys.iter().for_each(|it| _ = PIECES.remove(cx, it));
    Ok(())
}

/// The first few fetches that have not ended.
fn running(cx: &Context) -> Result<Vec<(u64, Fetch)>> {
    let has_ended = |it: &(u64, Fetch)| it.1.report.ending.is_some();
    ORDERS.iter(cx).filter(|it| !it.as_ref().is_ok_and(has_ended)).take(RUNNING).collect()
}

pub(crate) fn stretch(cx: &Context, path: &str, of: Edition, at: u64) -> Result<Option<Stretch>> {
    let Some(id) = RECORDS.get(cx, &key_of(path))?.and_then(|it| it.fetch) else { return Ok(None) };
    let Some(fetch) = ORDERS.get(cx, &id)?.filter(|it| it.report.coming == Some(of)) else {
        return Ok(None);
    };
    let page = PIECES.range_rev(cx, (id, 0)..=(id, at)).next().transpose()?;
    let ((_, start), pieces) = page.unwrap_or_default();
    Ok(Some(Stretch { start, pieces, confirmed: fetch.report.confirmed }))
}

impl Stock {
    fn blank(&self, path: &str) -> Record {
        Record { path: path.into(), origin: self.strays_origin, ..Record::default() }
    }

    /// Notes the origin of a new plan, and that of any plan before.
    pub fn turn_to(&mut self, source: &Source, former: Option<&Source>) {
        let place = Some(source.place());
        self.origin += u64::from(former.map(Source::place).or(self.place) != place);
        self.place = place;
    }

    /// Notes that the dataset has all its files from the present origin.
    pub fn on_whole_tree(&mut self) {
        self.strays_origin = self.origin;
    }

    /// Takes a record out, or else gives a blank one.
    fn take(&mut self, cx: &mut Context, path: &str) -> Result<Record> {
        let Some(record) = RECORDS.get(cx, &key_of(path))? else {
            return Ok(self.blank(path));
        };
        RECORDS.remove(cx, &key_of(path));
        AGES.remove(cx, &(record.held.is_some().into(), record.number));
        match record.held {
            Some(it) => {
                (self.held.files, self.held.bytes) =
                    (self.held.files - 1, self.held.bytes - it.bytes);
            }
            None => self.others -= 1,
        }
        Ok(record)
    }

    fn put(&mut self, cx: &mut Context, record: &Record) -> Result {
        RECORDS.insert(cx, &key_of(&record.path), record);
        if record.fetch.is_none() {
            AGES.insert(cx, &(record.held.is_some().into(), record.number), &key_of(&record.path));
        }
        match record.held {
            Some(it) => {
                (self.held.files, self.held.bytes) =
                    (self.held.files + 1, self.held.bytes + it.bytes);
            }
            None => self.others += 1,
        }
        if self.others > MOST_OTHERS {
            let oldest = AGES.under(cx, &0).next().transpose()?;
            if let Some(oldest) = oldest.map(|it| RECORDS.get(cx, &it.1)).transpose()?.flatten() {
                self.take(cx, &oldest.path)?;
            }
        }
        Ok(())
    }

    pub fn standing(&self, cx: &Context, path: &str, every_ms: u64) -> Result<Standing> {
        let Record { number, held, word, checked_ms, good_ms, fetch: id, asked, origin, .. } =
            RECORDS.get(cx, &key_of(path))?.unwrap_or_else(|| self.blank(path));
        let asked = asked.unwrap_or(number);
        let fetch = id.map(|id| ORDERS.get(cx, &id)).transpose()?.flatten();
        let report = fetch.as_ref().map(|it| &it.report);
        let looks = id.zip(fetch.as_ref());
        let is_vouched =
            looks.is_some_and(|(id, it)| it.looks.vouch(cx, id, self.doubted, every_ms));
        Ok(Standing {
            number,
            held,
            word,
            is_due: asked <= self.doubted || cx.now_ms().abs_diff(checked_ms) >= good_ms,
            is_fetching: id.is_some(),
            coming: report.and_then(|it| it.coming).filter(|_| is_vouched),
            wants_look: !is_vouched && fetch.as_ref().is_some_and(Fetch::may_look),
            asked,
            doubted: self.doubted,
            last: self.last,
            is_foreign: origin != self.origin,
            is_stray_foreign: self.strays_origin != self.origin,
            is_silent: match &fetch {
                Some(it) => it.had.is_none() && it.report.is_silent,
                None => self.is_unanswered(cx, id)?,
            },
            progress: (report.is_none_or(|it| it.ending.is_none()))
                .then(|| (id.unwrap_or(0), report.map_or(0, |it| it.read_bytes))),
            read_bytes: self.read_bytes,
        })
    }

    /// Says whether there was room for the wish.
    pub fn want(
        &mut self,
        cx: &mut Context,
        path: String,
        (had, is_by_hand): (Option<Edition>, bool),
        seen: u64,
        every_ms: u64,
    ) -> Result<bool> {
        let standing = self.standing(cx, &path, every_ms)?;
        if standing.wants_look {
            return self.begin_look(cx, &path).map(|()| true);
        } else if standing.is_fetching || standing.number != seen {
            return Ok(true);
        } else if !self.has_room(had.is_some()) {
            return Ok(false);
        }
        let mut record = self.take(cx, &path)?;
        if record.held != had {
            (record.held, record.asked) = (had, Some(0));
            record.origin = if is_by_hand { NOWHERE } else { self.strays_origin };
        }
        self.enqueue(cx, record, had.is_some())?;
        self.go_on(cx, Duration::ZERO);
        Ok(true)
    }

    /// A check that finds a change becomes a fetch, whether there is room for that or not.
    fn has_room(&self, is_check: bool) -> bool {
        let fetches = self.held.wanted - self.checks;
        if is_check { self.checks < WANTED && fetches < 2 * WANTED } else { fetches < WANTED }
    }

    fn enqueue(&mut self, cx: &mut Context, record: Record, is_check: bool) -> Result {
        (self.last, self.held.wanted) = (self.last + 1, self.held.wanted + 1);
        self.checks += u64::from(is_check);
        let fetch = Fetch { path: record.path.clone(), had: record.held, ..Fetch::default() };
        if is_check { CHECKS } else { ORDERS }.insert(cx, &self.last, &fetch);
        self.put(cx, &Record { fetch: Some(self.last), ..record })
    }

    /// Takes out a check or a fetch, and its path's record.
    fn dequeue(&mut self, cx: &mut Context, id: u64) -> Result<Option<(Fetch, Record)>> {
        let Some(fetch) = ORDERS.get(cx, &id)?.or(CHECKS.get(cx, &id)?) else { return Ok(None) };
        if CHECKS.remove(cx, &id) {
            self.checks -= 1;
        } else {
            ORDERS.remove(cx, &id);
            drop_pieces(cx, id)?;
        }
        self.held.wanted -= 1;
        let record = Record { fetch: None, ..self.take(cx, &fetch.path)? };
        Ok(Some((fetch, record)))
    }

    /// Ends a check or a fetch, whose change the dataset has by now.
    fn end(&mut self, cx: &mut Context, id: u64, ending: &Ending, every_ms: u64) -> Result {
        let Some((fetch, mut record)) = self.dequeue(cx, id)? else { return Ok(()) };
        (record.held, record.word, record.good_ms) = match ending {
            Ending::Differs => return self.enqueue(cx, record, false),
            Ending::Same => (fetch.had, Word::Answered, every_ms),
            Ending::Fetched(_) => (edition_of(ending), Word::Answered, every_ms),
            Ending::Absent => (None, Word::Absent, every_ms.min(ABSENT_MS)),
            Ending::Folder => (None, Word::Folder, every_ms.min(ABSENT_MS)),
            Ending::Banned => (None, Word::Banned, every_ms),
            Ending::Failed(it) => {
                (fetch.had, Word::Failed(it.clone()), it.retry_after_ms.max(FAILED_MS))
            }
            Ending::Refused(it) => (fetch.had, Word::Refused(it.clone()), FAILED_MS),
        };
        if !matches!(ending, Ending::Failed(_) | Ending::Refused(_)) {
            (record.origin, record.ban) = (self.origin, fetch.report.ban);
        }
        if record.word != Word::Answered {
            self.unwanted += fetch.report.stored_bytes;
        }
        self.last += 1;
        self.put(
            cx,
            &Record { number: self.last, asked: Some(id), checked_ms: cx.now_ms(), ..record },
        )
    }

    /// Has each file checked at its next read, and a commit made.
    pub fn doubt(&mut self) {
        (self.doubted, self.is_asked) = (self.last, true);
    }

    /// Calls off all checks and fetches. Their readers ask again.
    pub fn reset(&mut self, cx: &mut Context) -> Result {
        while let Some((id, _)) = ORDERS.first(cx)?.or(CHECKS.first(cx)?)
            && let Some((fetch, record)) = self.dequeue(cx, id)?
        {
            (self.last, self.unwanted) = (self.last + 1, self.unwanted + fetch.report.stored_bytes);
            self.put(cx, &Record { number: self.last, asked: Some(0), ..record })?;
        }
        self.doubt();
        self.release(cx)
    }

    /// Ends the drafts that no fetch needs.
    fn release(&mut self, cx: &mut Context) -> Result {
        // Fetches begin in the order of their numbers.
        let least = ORDERS.first(cx)?.and_then(|it| it.1.hold).unwrap_or(u64::MAX);
        let spare = usize::from(self.held.wanted > self.checks);
        while self.holds.len() > spare && self.holds[0].0.id < least {
            let (Draft { name, id, .. }, _) = self.holds.remove(0);
            cx.send(Catalog::of(&name).abandon(name, id, core::mem::take(&mut self.unwanted)));
        }
        if self.holds.is_empty() {
            cx.cancel_timer(HOLDS);
        }
        Ok(())
    }

    pub fn renew(&self, cx: &mut Context) {
        self.holds.iter().for_each(|it| cx.send(Catalog::of(&it.0.name).renew(it.0.clone())));
    }

    pub fn go_on(&self, cx: &mut Context, wait: Duration) {
        if !self.is_polling && self.held.wanted > 0 {
            cx.set_timer(POLL, wait, Mirror::polling(cx));
        }
        if !self.is_committing && self.is_asked {
            cx.set_timer(COMMIT, wait, Mirror::stocking(cx));
        }
    }

    fn plan_poll(&mut self, cx: &mut Context) -> Result<Vec<Order>> {
        let mut orders = Vec::new();
        for (id, mut fetch) in running(cx)? {
            let is_its = |it: &&(Draft, u64)| fetch.hold.is_none_or(|hold| hold == it.0.id);
            let Some((draft, _)) = self.holds.iter().rfind(is_its) else { continue };
            if fetch.hold.replace(draft.id).is_none() {
                ORDERS.insert(cx, &id, &fetch);
            }
            orders.extend(fetch.look());
            let Fetch { path, had, report, pieces, .. } = fetch;
            let (pin, ban) =
                (Some(draft.pin), RECORDS.get(cx, &key_of(&path))?.and_then(|it| it.ban));
            let Report { coming, trail, .. } = report;
            orders.push(Order { id, path, pin, had, ban, trail, coming, pieces });
        }
        orders.extend(checks::running(cx)?);
        Ok(orders)
    }

    /// Gives a fetch's ending, if it needs no commit.
    fn on_report(&mut self, cx: &mut Context, mut report: Report) -> Result<Option<Ending>> {
        let id = report.id;
        let Some(mut fetch) = ORDERS.get(cx, &id)? else {
            self.on_looked(cx, &report)?;
            return self.on_checked(cx, report);
        };
        if report.is_blank() && report.is_silent == fetch.report.is_silent {
            return Ok(None);
        }
        self.read_bytes += report.read_bytes.saturating_sub(fetch.report.read_bytes);
        if report.coming.is_some() && report.coming != fetch.report.coming {
            (fetch.pieces, fetch.report) = (0, Report::default());
            fetch.looks.on_edition(cx);
            drop_pieces(cx, id)?;
        }
        let last = PIECES.range_rev(cx, (id, 0)..=(id, u64::MAX)).next().transpose()?;
        let ((_, mut start), mut page) = last.unwrap_or_default();
        for (at, &piece) in report.pieces.iter().enumerate() {
            if page.len() == PAGE {
                start += page.drain(..).map(|it| it.1).sum::<u64>();
            }
            page.push(piece);
            if page.len() == PAGE || at + 1 == report.pieces.len() {
                PIECES.insert(cx, &(id, start), &page);
            }
        }
        fetch.pieces += core::mem::take(&mut report.pieces).len();
        // A new owner may begin the file again, and readers keep what they have.
        report.trail = report.trail.or(fetch.report.trail);
        report.coming = report.coming.or(fetch.report.coming);
        report.confirmed = report.confirmed.max(fetch.report.confirmed);
        fetch.report = report;
        ORDERS.insert(cx, &id, &fetch);
        Ok(match fetch.report.ending {
            None | Some(Ending::Same | Ending::Failed(_) | Ending::Refused(_)) => {
                fetch.report.ending
            }
            Some(Ending::Absent | Ending::Folder | Ending::Banned) if fetch.had.is_none() => {
                fetch.report.ending
            }
            Some(_) => {
                self.is_asked = true;
                None
            }
        })
    }

    /// Chooses what the next commit puts, and which of the files that were checked longest ago make room.
    fn plan_batch(&mut self, cx: &Context, max_bytes: u64, batch: &mut Batch) -> Result {
        let (Held { mut files, mut bytes, .. }, mut has_more) = (self.held, false);
        for entry in ORDERS.iter(cx) {
            let (id, Fetch { path, had, report, hold, .. }) = entry?;
            let Some(ending) = report.ending else { if hold.is_none() { break } else { continue } };
            let is_under =
                |a: &str, b: &str| a.strip_prefix(b).is_some_and(|it| it.starts_with('/'));
            let clashes = |it: &(u64, String, _)| is_under(&it.1, &path) || is_under(&path, &it.1);
            if batch.fetches.len() == BATCHED || batch.fetches.iter().any(clashes) {
                has_more = true;
                break;
            }
            let new = edition_of(&ending);
            files = (files + u64::from(new.is_some())).saturating_sub(had.is_some().into());
            bytes += new.map_or(0, |it| it.bytes);
            bytes = bytes.saturating_sub(had.map_or(0, |it| it.bytes));
            batch.added += report.stored_bytes;
            batch.fetches.push((id, path, ending));
        }
        for entry in AGES.under(cx, &1).take(EVICTED) {
            if files <= MOST_FILES && bytes <= max_bytes {
                break;
            }
            let Record { path, held, .. } = RECORDS.get(cx, &entry?.1)?.unwrap_or_default();
            (files, bytes) =
                (files.saturating_sub(1), bytes.saturating_sub(held.map_or(0, |it| it.bytes)));
            batch.evicted.push(path);
        }
        batch.room = Some(max_bytes.saturating_add(self.held.bytes).saturating_sub(bytes));
        batch.holes = core::mem::take(&mut self.holes);
        // It goes on only if this commit finds the tree too large still.
        batch.surveyed = core::mem::take(&mut self.surveyed);
        self.is_asked =
            has_more || !batch.evicted.is_empty() && (files > MOST_FILES || bytes > max_bytes);
        Ok(())
    }
}

impl Mirror {
    fn on_miss(&self) -> Option<(&Plan, u64)> {
        self.plan.as_ref().and_then(|it| Some((it, it.on_miss?)))
    }

    fn end_fetch(&mut self, cx: &mut Context, id: u64, ending: &Ending) -> Result {
        match ending {
            Ending::Failed(fault) | Ending::Refused(fault) => self.note_error(cx, fault),
            _ => self.error = None,
        }
        let every_ms = self.period();
        self.stock.end(cx, id, ending, every_ms)?;
        // A batch's own files make no room for each other, and an adopted one has had no commit.
        let Held { files, bytes, .. } = self.stock.held;
        let is_over = files > MOST_FILES || self.on_miss().is_some_and(|it| bytes > it.1);
        self.stock.is_asked |= is_over && !matches!(ending, Ending::Failed(_) | Ending::Refused(_));
        Ok(())
    }

    fn on_stocked(&mut self, cx: &mut Context, batch: Batch, made: Result<u64, Fault>) -> Result {
        self.stock.is_committing = false;
        let mut wait = Duration::ZERO;
        match made {
            Ok(number) => {
                for path in &batch.evicted {
                    let record = self.stock.take(cx, path)?;
                    if record.fetch.is_some() {
                        self.stock.put(cx, &Record { held: None, ..record })?;
                    }
                }
                for (id, _, ending) in &batch.fetches {
                    self.end_fetch(cx, *id, ending)?;
                }
                if self.epoch == batch.epoch {
                    self.note_success(cx, number, batch.begun);
                }
            }
            Err(_) if !self.stock.holes.is_empty() && batch.holes.is_empty() => {
                self.stock.is_asked = true;
            }
            Err(fault) if self.epoch == batch.epoch => {
                self.faults = self.faults.saturating_add(1);
                if self.faults >= COMMITS {
                    wait = Duration::from_millis(FAILED_MS);
                    self.note_error(cx, &fault);
                    for (id, ..) in &batch.fetches {
                        self.end_fetch(cx, *id, &Ending::Refused(fault.clone()))?;
                    }
                }
                self.stock.is_asked |= self.faults < COMMITS || self.success.is_none();
            }
            Err(_) => {}
        }
        self.stock.release(cx)?;
        self.stock.go_on(cx, wait);
        Ok(())
    }
}

/// Has the first few fetches run, and takes their reports.
pub(crate) async fn poll(flow: Flow<'_, Mirror>) -> Result {
    let needs_hold = flow.step("begin", |me, cx| {
        let first = running(cx)?;
        let is_due = !me.stock.is_polling && (!first.is_empty() || me.stock.checks > 0);
        me.stock.is_polling |= is_due;
        let is_old = me.stock.holds.last().is_none_or(|it| cx.now_ms().abs_diff(it.1) > SHARED_MS);
        Ok(is_due.then(|| is_old && first.iter().any(|it| it.1.hold.is_none())))
    })?;
    let Some(needs_hold) = needs_hold else { return Ok(()) };
    let polled = async {
        let begin = || flow.call(Catalog::of(flow.name()).begin(flow.name().into(), None));
        let hold = if needs_hold { Some(begin().await?) } else { None };
        let errand = flow.step_with("plan", hold, |me, cx, hold| {
            if let Some(draft) = hold {
                me.stock.holds.push((draft, cx.now_ms()));
                cx.every(HOLDS, LEASE / 4, Mirror::renewal(cx));
            }
            let orders = me.stock.plan_poll(cx)?;
            let terms = |(it, max_bytes): (&Plan, _)| Terms {
                source: it.source.clone(),
                max_bytes,
                name: cx.name().into(),
            };
            Ok(me.on_miss().map(|it| Errand::Poll(terms(it), orders)))
        })?;
        let Some(errand) = errand else { return Ok(()) };
        let reports: Vec<Report> = flow.outside(FETCHES, &errand).await?;
        flow.step_with("reported", reports, |me, cx, reports| {
            me.stock.note_silence(cx, &reports);
            for report in reports {
                let id = report.id;
                if let Some(ending) = me.stock.on_report(cx, report)? {
                    me.end_fetch(cx, id, &ending)?;
                }
            }
            Ok(())
        })
    };
    let fault = polled.await.err().map(|it| Fault::new(it.to_string()));
    flow.step_with("end", fault, |me, cx, fault| {
        me.stock.is_polling = false;
        if let Some(fault) = fault {
            let checks = checks::running(cx)?.into_iter().map(|it| it.id);
            for id in running(cx)?.into_iter().map(|it| it.0).chain(checks) {
                me.end_fetch(cx, id, &Ending::Refused(fault.clone()))?;
            }
        }
        me.stock.release(cx)?;
        me.stock.go_on(cx, Duration::ZERO);
        Ok(())
    })
}

/// Commits what has been fetched.
pub(crate) async fn stock_up(flow: Flow<'_, Mirror>) -> Result {
    let batch = flow.step("plan", |me, cx| {
        let Some((plan, max_bytes)) = me.on_miss().filter(|_| !me.stock.is_committing) else {
            return Ok(None);
        };
        let keep = plan.keep.unwrap_or(1);
        let mut batch = Batch { epoch: me.epoch, begun: me.begun, keep, ..Batch::default() };
        me.stock.is_committing = true;
        me.stock.plan_batch(cx, max_bytes, &mut batch).map(|()| Some(batch))
    })?;
    let Some(batch) = batch else { return Ok(()) };
    let made = commit(flow, &batch).await.unwrap_or_else(|it| Err(Fault::new(it.to_string())));
    flow.step_with("end", (batch, made), |me, cx, (batch, made)| me.on_stocked(cx, batch, made))
}

async fn commit(flow: Flow<'_, Mirror>, batch: &Batch) -> Result<Result<u64, Fault>> {
    let (draft, base) = crate::role::open_draft(flow).await?;
    let root = base.map(|it| it.root);
    // A batch of an earlier release has no room, and its journal no such step.
    if batch.room.is_some() && base.is_some_and(|it| strays::is_by_hand(&it)) {
        flow.step("by-hand", |me, _| {
            me.stock.strays_origin = NOWHERE;
            Ok(())
        })?;
    }
    let (mut puts, mut delete) = (Vec::new(), batch.evicted.clone());
    delete.extend(strays::in_the_way(flow, batch, root).await?);
    for (_, path, ending) in batch.fetches.clone() {
        match ending {
            Ending::Fetched(entry) => puts.push((path, entry)),
            _ => delete.push(path),
        }
    }
    let oldest_change =
        Some(puts.iter().map(|it| it.1.0.modified.seconds).fold(i64::MAX, i64::min));
    let errand =
        Errand::Lay(Changes { pin: draft.pin, root, puts, delete, holes: batch.holes.clone() });
    let laid: Result<(Node, u64), Fault> = flow.outside(FETCHES, &errand).await?;
    // A draft that is not committed ends with its lease.
    let (root, pages) = match laid {
        Ok(laid) => laid,
        Err(fault) => return Ok(Err(fault)),
    };
    let parent = draft.base.map_or(0, |it| it.number);
    let commit = Commit {
        added: batch.added + pages,
        keep: Some(batch.keep),
        oldest_change,
        allows_empty: true,
        edited: Some(Edited { parent, digest: root.hash }),
        ..Commit::of(draft, root)
    };
    let commit = flow.step_with("laid", (commit, batch.epoch), |me, _, (commit, epoch)| {
        Ok((me.epoch == epoch).then(|| me.sign(commit)))
    })?;
    let Some(commit) = commit else { return Ok(Err(Fault::new("the mirror has changed"))) };
    let made = flow.call(Catalog::of(flow.name()).commit(commit)).await;
    let holes = made.clone().err().map(|it| selvedge_dataset::Error::from(it).holes());
    if let Some(holes) = holes.filter(|it| !it.is_empty() && *it != batch.holes) {
        flow.step_with("holes", holes, |me, _, holes| {
            me.stock.holes = holes;
            Ok(())
        })?;
    }
    Ok(Ok(made?.number))
}
