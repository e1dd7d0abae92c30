//! Compares a tree with its origin for a few seconds, and fetches what differs.
//!
//! **A file is deleted only once a listing has gone past its place, and its own address is gone too.**
//! Either is enough if shrinking is allowed. A bucket's listing always is.

use crate::errand::{drop_holes, prune};
use crate::fetch::{Ban, Cut, Fetch, Got, Rigour, Stop, Taker, store};
use crate::job::Ruin;
use crate::notice::Before;
use crate::{Fault, Listed, Origin, Source, Trail, Validator};
use alloc::collections::{BTreeMap, VecDeque};
use alloc::{boxed::Box, format, string::String, string::ToString, vec::Vec};
use core::pin::{Pin, pin};
use core::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use percent_encoding::percent_decode_str;
use selvedge_dataset::{Chunk, Cuts, Datasets, Entry, Error, Fabric, File, Kind, Modified, Node};
use selvedge_dataset::{Sink, Store, TreeBuilder, Walk, escape};
use selvedge_role::stored;
use selvedge_types::file::overlap;
use selvedge_types::{Bytes, Duration, Hash, PinId};

/// A slice begins no file after this long, or once what it holds in memory has this size.
const SPAN: Duration = Duration::from_secs(5);
const HELD_BYTES: usize = 8 << 20;
/// About what a path takes in memory, beside its own bytes and those of a small file.
const PATH_BYTES: usize = 256;

/// A body that states no length is taken for endless beyond this, unless the dataset has a quota.
const UNSTATED_BYTES: u64 = 16 << 30;
/// How many chunks a slice remembers, so as to count none twice against a quota.
const REMEMBERED: usize = 1 << 14;

/// How many files are under way, and how many chunks.
const FILES: usize = 16;
pub(crate) const CHUNKS: usize = 128;

/// A piece of a pass over an origin.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Slice {
    /// The origin.
    pub source: Source,
    pub(crate) pin: PinId,
    /// The tree so far.
    pub(crate) root: Option<Node>,
    /// The last path that the pass is through with, as in a URL.
    pub(crate) after: String,
    /// Whether no later pass will show that a file has changed while it was read.
    pub(crate) is_only_pass: bool,
    /// Tells it from an equal one under an earlier order.
    #[serde(default, skip_serializing_if = "is_default")]
    pub(crate) epoch: u64,
    /// The dataset's, or 0.
    #[serde(default, skip_serializing_if = "is_default")]
    pub(crate) quota: u64,
    /// Whether one sign that a file is gone is enough, and a web page may take its place.
    #[serde(default, skip_serializing_if = "is_default")]
    pub(crate) may_shrink: bool,
    /// How far earlier owners' downloads have come. These alone may change from poll to poll.
    #[serde(default, skip_serializing_if = "is_default")]
    pub(crate) trails: Vec<Trail>,
    /// Chunks that the tree lacks. If there are any, it only takes their files out.
    #[serde(default, skip_serializing_if = "is_default")]
    pub(crate) holes: Vec<Hash>,
    /// The files that earlier slices have found taken down.
    #[serde(default, skip_serializing_if = "is_default")]
    pub(crate) banned: Vec<Ban>,
}

/// A step that an earlier release began must be written as that wrote it.
pub(crate) fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// What a slice shares with its runner while it runs.
#[derive(Debug, Default)]
pub struct Meter {
    stored_bytes: AtomicU64,
    /// The part of that in chunks that were not among the `recent`.
    new_bytes: AtomicU64,
    recent: Vec<AtomicU64>,
    /// The size of the files that have come as the tree had them.
    repeated_bytes: AtomicU64,
    /// How many slices share the memory that is meant for eight.
    rivals: AtomicUsize,
}

impl Meter {
    /// One for `slice`.
    pub fn of(slice: &Slice) -> Meter {
        let recent = (0..if slice.quota > 0 { REMEMBERED } else { 0 }).map(|_| AtomicU64::new(0));
        Meter { recent: recent.collect(), ..Meter::default() }
    }

    /// Tells it how many slices its peer runs.
    pub fn share_among(&self, slices: usize) {
        self.rivals.store(slices, Relaxed);
    }

    fn most_held(&self) -> usize {
        HELD_BYTES * 8 / self.rivals.load(Relaxed).max(8)
    }

    fn added_bytes(&self) -> u64 {
        let stored = if self.recent.is_empty() { &self.stored_bytes } else { &self.new_bytes };
        stored.load(Relaxed).saturating_sub(self.repeated_bytes.load(Relaxed))
    }

    /// Counts a chunk. All that one slice stores is meant for one tree, so more than `quota` can't fit.
    fn count(&self, quota: u64, hash: Hash, bytes: u64) -> Result<(), Stop> {
        self.stored_bytes.fetch_add(bytes, Relaxed);
        let mark = u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"));
        let slot = self.recent.get(mark as usize % REMEMBERED);
        if slot.is_some_and(|it| it.swap(mark, Relaxed) != mark)
            && self.new_bytes.fetch_add(bytes, Relaxed) + bytes > quota
        {
            let cause =
                format!("the origin has more than the quota of {quota} bytes; raise the quota");
            return Err(Stop::Excess(Fault::new(cause)));
        }
        Ok(())
    }
}

/// What has come of a slice.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug, Default)]
pub struct Sliced {
    pub(crate) root: Option<Node>,
    /// Where the pass goes on, unless it has ended.
    pub(crate) after: Option<String>,
    pub(crate) fault: Option<Fault>,
    /// Set if the work must begin again.
    pub(crate) ruin: Option<Ruin>,
    pub(crate) compared: u64,
    pub(crate) fetched: u64,
    pub(crate) stored_bytes: u64,
    /// The earliest time of a file that it has fetched.
    pub(crate) oldest: Option<i64>,
    /// One of the paths whose bytes it has changed.
    pub(crate) changed: Option<String>,
    /// Whether a file was [fresh](Validator::is_fresh).
    pub(crate) has_fresh: bool,
    /// The part of its stored bytes that is not known to have been stored before.
    #[serde(default, skip_serializing_if = "is_default")]
    pub(crate) new_bytes: u64,
    /// The files that it has found taken down.
    #[serde(default, skip_serializing_if = "is_default")]
    pub(crate) banned: Vec<Ban>,
    /// How far its downloads have come since the last poll.
    #[serde(default, skip_serializing_if = "is_default")]
    pub(crate) trails: Vec<Trail>,
    /// Set if it has not ended, to the wait until it is to be asked for again.
    #[serde(default, skip_serializing_if = "is_default")]
    pub(crate) pause_ms: Option<u64>,
}

impl Sliced {
    /// Whether another slice of its pass follows at once.
    pub fn goes_on(&self) -> bool {
        self.after.is_some() && self.fault.is_none()
    }
}

/// What a pass comes to, in the order of paths.
enum Place {
    /// The tree has this file, or this folder with a `/` after it, and the listing has not.
    Gone(Vec<u8>),
    Listed(Listed, Option<Box<Entry>>),
}

/// What has become of a place.
enum Ending {
    Same,
    Deleted,
    /// It is taken down. It says whether the tree has a file there.
    Banned(Option<Ban>, bool),
    /// It says whether the bytes are others than the tree had.
    Fetched(Validator, File, bool),
    /// The listing has come to its end.
    Over,
}

#[derive(Default)]
pub(crate) struct Chunks(VecDeque<Bytes>);

impl Chunks {
    /// Gives their size.
    pub async fn store<S: Fabric>(self, datasets: &Datasets<S>, pin: PinId) -> Result<u64, Error> {
        let bytes = self.0.iter().map(|it| it.len() as u64).sum();
        let writes = stream::iter(self.0).map(|page| Ok(datasets.0.put(pin, page)));
        overlap(writes, CHUNKS).try_collect::<()>().await.map(|()| bytes)
    }
}

/// The names of the folders above `path`, and its entry.
pub(crate) fn entry_at(path: &[u8], modified: Modified, kind: Kind) -> (Vec<&[u8]>, Entry) {
    let mut names = Vec::from_iter(path.split(|&it| it == b'/'));
    let name = Bytes::copy_from_slice(names.pop().unwrap_or_default());
    (names, Entry { name, modified, kind })
}

/// Refuses a path that no tree can have.
pub(crate) fn check_names(path: &[u8]) -> Result<(), Error> {
    let check = |name| entry_at(name, Modified::default(), Kind::Link("-".into())).1.check();
    path.split(|&it| it == b'/').try_for_each(check).and(selvedge_dataset::check_depth(path))
}

impl Sink for Chunks {
    fn chunk(&mut self, chunk: Chunk) -> Result<(), Error> {
        self.0.push_back(Bytes::copy_from_slice(chunk.bytes));
        Ok(())
    }
}

impl From<Error> for Fault {
    fn from(error: Error) -> Fault {
        Fault::new(error.to_string())
    }
}

pub(crate) fn shown(path: &[u8]) -> String {
    format!("{:.300?}", String::from_utf8_lossy(path))
}

/// Goes through the origin's listing and the tree side by side.
struct Join<S, L> {
    listing: Pin<Box<L>>,
    listed: Option<Listed>,
    is_listed: bool,
    /// Whether a folder that the listing lacks is gone with all its files.
    is_trusted: bool,
    walk: Option<Walk<S>>,
    /// With its path, and a `/` after that for a folder.
    old: Option<(Vec<u8>, Entry)>,
    /// The last path of the listing, and the lengths of the files' paths that it begins with.
    last: Vec<u8>,
    stems: Vec<usize>,
}

impl<S: Fabric, L: Stream<Item = Result<Listed, Fault>>> Join<S, L> {
    async fn next(&mut self) -> Result<Option<Place>, Stop> {
        if self.listed.is_none() && !self.is_listed {
            self.listed = self.listing.try_next().await?;
            self.is_listed = self.listed.is_none();
            self.listed.clone().map_or(Ok(()), |it| self.check(it.path))?;
        }
        loop {
            if let (None, Some(walk)) = (&self.old, &mut self.walk) {
                let keyed = |(path, it): (Vec<u8>, Entry)| {
                    (Entry::key_of(&path, matches!(it.kind, Kind::Folder(_))), it)
                };
                self.old = walk.next().await?.map(keyed);
            }
            let listed = self.listed.as_ref().map(|it| &it.path);
            let Some((key, entry)) = self.old.take_if(|it| listed.is_none_or(|path| it.0 <= *path))
            else {
                return Ok(self.listed.take().map(|it| Place::Listed(it, None)));
            };
            if listed == Some(&key) {
                return Ok(self.listed.take().map(|it| Place::Listed(it, Some(entry.into()))));
            } else if !key.ends_with(b"/") {
                return Ok(Some(Place::Gone(key)));
            } else if listed.is_none_or(|it| !it.starts_with(&key))
                && (self.is_trusted || entry.kind.totals().files == 0)
            {
                // The next byte after `/` ends all that is in it.
                let beyond = [&key[..key.len() - 1], b"0"].concat();
                self.walk.iter_mut().for_each(|it| it.seek(&beyond));
                return Ok(Some(Place::Gone(key)));
            }
        }
    }

    /// A listing that is out of order would pass for deletions.
    fn check(&mut self, path: Vec<u8>) -> Result<(), Fault> {
        self.stems.retain(|&length| path.starts_with(&self.last[..length]));
        let why = if path <= self.last {
            "out of order"
        } else if self.stems.iter().any(|&length| path.get(length) == Some(&b'/')) {
            "under a name that is also a file's"
        } else if check_names(&path).is_err() {
            "with a name that no file system allows"
        } else {
            self.stems.push(path.len());
            self.last = path;
            return Ok(());
        };
        Err(Fault::new(format!("the origin lists {} {why}", shown(&path))))
    }
}

/// Takes a file for a slice.
struct Visit<'a> {
    slice: &'a Slice,
    meter: &'a Meter,
    path: &'a [u8],
    /// What the tree has there, unless that is taken down.
    old: Option<&'a Entry>,
    /// What the origin may have there that is.
    ban: Option<Ban>,
    on_trail: &'a (dyn Fn(Trail) + Sync),
}

impl Taker for Visit<'_> {
    fn has(&self, validator: &Validator) -> bool {
        self.old.is_some_and(|it| validator.is_that_of(&self.slice.source, it))
    }

    fn ban(&self) -> Option<Ban> {
        self.ban
    }

    fn trail(&self) -> Option<&Trail> {
        let is_its = |it: &&Trail| percent_decode_str(&it.path).eq(self.path.iter().copied());
        self.slice.trails.iter().find(is_its)
    }

    fn on_trail(&self) -> Option<&(dyn Fn(Trail) + Sync)> {
        Some(self.on_trail)
    }

    fn admit(&self, bytes: u64, is_stated: bool) -> Result<(), Stop> {
        let most = if self.slice.quota > 0 { self.slice.quota } else { UNSTATED_BYTES };
        if is_stated || bytes <= most {
            return Ok(());
        }
        Err(Stop::Excess(Fault::new(format!(
            "{} states no length, and has not ended within {most} bytes; a larger quota allows more",
            shown(self.path)
        ))))
    }

    fn on_stored(&self, hash: Hash, bytes: u64, _: bool) -> Result<(), Stop> {
        self.meter.count(self.slice.quota, hash, bytes)
    }
}

impl Slice {
    /// Does it. A fault of the origin's keeps what was fetched before, and one of the fabric's nothing.
    pub async fn run<S: Fabric>(
        &self,
        datasets: &Datasets<S>,
        origin: &impl Origin,
        cuts: Cuts,
        meter: &Meter,
        on_trail: &(dyn Fn(Trail) + Sync),
    ) -> Sliced {
        let mut sliced = match self.try_run(datasets, origin, cuts, meter, on_trail).await {
            Ok(sliced) => sliced,
            Err(Stop::Origin(fault)) => self.failed(fault),
            Err(Stop::Excess(fault)) => Sliced { ruin: Some(Ruin::Refused), ..self.failed(fault) },
            Err(Stop::Fabric(error)) => {
                Sliced { ruin: Ruin::of(&error), ..self.failed(error.into()) }
            }
        };
        sliced.stored_bytes += meter.stored_bytes.load(Relaxed);
        sliced.new_bytes = meter.added_bytes();
        sliced
    }

    /// What is said of it while it runs. The role asks again after `pause`.
    pub fn under_way(&self, meter: &Meter, trails: Vec<Trail>, pause: Duration) -> Sliced {
        let stored_bytes = meter.stored_bytes.load(Relaxed);
        Sliced {
            stored_bytes,
            trails,
            pause_ms: Some(pause.as_millis() as u64),
            ..Sliced::default()
        }
    }

    /// Whether `poll` asks for this one.
    pub fn is_asked_by(&self, poll: &Slice) -> bool {
        *self == Slice { trails: self.trails.clone(), ..poll.clone() }
    }

    /// Whether nothing that the origin has said before may be used.
    pub fn begins_pass(&self) -> bool {
        self.after.is_empty()
    }

    /// The end of one that has got nowhere.
    pub fn failed(&self, fault: Fault) -> Sliced {
        Sliced {
            root: self.root,
            after: Some(self.after.clone()),
            fault: Some(fault),
            ..Sliced::default()
        }
    }

    async fn try_run<S: Fabric>(
        &self,
        datasets: &Datasets<S>,
        origin: &impl Origin,
        cuts: Cuts,
        meter: &Meter,
        on_trail: &(dyn Fn(Trail) + Sync),
    ) -> Result<Sliced, Stop> {
        if let Some(root) = self.root.filter(|_| !self.holes.is_empty()) {
            // The pass that follows fetches those files again, or finds them taken down.
            let (root, stored_bytes) =
                drop_holes(datasets, self.pin, cuts, root, &self.holes).await?;
            return Ok(Sliced {
                root,
                stored_bytes,
                after: Some(String::new()),
                ..Sliced::default()
            });
        }
        let (after, is_full) =
            (Vec::from_iter(percent_decode_str(&self.after)), AtomicBool::new(false));
        let mut walk = self.root.map(|root| datasets.walk(root));
        walk.iter_mut().for_each(|it| it.seek(&[&after[..], b"\0"].concat()));
        let (listing, last) = (Box::pin(origin.list(&after)), after.clone());
        let join = Join {
            listing,
            listed: None,
            is_listed: false,
            is_trusted: self.may_shrink || origin.lists_all(),
            walk,
            old: None,
            last,
            stems: Vec::new(),
        };
        let (is_late, is_full) = (&AtomicBool::new(false), &is_full);
        // The first place is taken however long its listing has taken.
        let places = stream::unfold(Some((join, 0)), move |state| async move {
            let (mut join, number) =
                state.filter(|it| it.1 == 0 || !is_late.load(Relaxed) && !is_full.load(Relaxed))?;
            Some(match join.next().await {
                Ok(Some(place)) => ((number, Ok(place)), Some((join, number + 1))),
                ended => ((number, Err(ended.err())), None),
            })
        });
        let visit = |(number, place): (usize, Result<Place, Option<Stop>>)| async move {
            let place = match place {
                Ok(place) => place,
                Err(stop) => {
                    return (number, None, stop.map_or(Ok((Ending::Over, Vec::new())), Err));
                }
            };
            let (Place::Gone(path) | Place::Listed(Listed { path, .. }, _)) = &place;
            (
                number,
                Some(path.clone()),
                self.visit(datasets, origin, cuts, meter, on_trail, place).await,
            )
        };
        let mut tally = Tally::default();
        // A small file's chunks are stored while the next files are read.
        let rests = places.boxed().map(visit).buffer_unordered(FILES).boxed().map(
            |(number, path, ended)| {
                let rest = tally.take(number, path, ended);
                is_full.store(tally.held >= meter.most_held() || tally.fault.is_some(), Relaxed);
                rest.map(|it| stream::iter(it).map(Ok))
            },
        );
        let clock = async {
            datasets.0.wait(SPAN).await?;
            is_late.store(true, Relaxed);
            core::future::pending().await
        };
        let stored = |hash, bytes, _| meter.count(self.quota, hash, bytes);
        let storing = store(datasets, self.pin, rests.try_flatten().boxed(), CHUNKS, &stored);
        futures_util::future::select(pin!(storing), pin!(clock)).await.factor_first().0?;
        Ok(self.apply(datasets, cuts, tally).await?)
    }

    /// Says what becomes of one place, and gives the chunks that it has yet to store.
    async fn visit<S: Fabric>(
        &self,
        datasets: &Datasets<S>,
        origin: &impl Origin,
        cuts: Cuts,
        meter: &Meter,
        on_trail: &(dyn Fn(Trail) + Sync),
        place: Place,
    ) -> Result<(Ending, Vec<Cut>), Stop> {
        let (Listed { path, validator }, old) = match place {
            Place::Listed(listed, old) => (listed, old),
            Place::Gone(path) => {
                if !self.may_shrink && !origin.lists_all() && !path.ends_with(b"/") {
                    check_gone(origin, &path).await?;
                }
                return Ok((Ending::Deleted, Vec::new()));
            }
        };
        let had = old.as_ref().and_then(|it| match &it.kind {
            Kind::File(file) => Some(file.hash()),
            _ => None,
        });
        let (path, source) = (&path, &self.source);
        let row = validator.clone().filter(|_| origin.lists_all());
        let ban = Ban::among(&self.banned, path);
        let mut visit = Visit { slice: self, meter, path, old: None, ban, on_trail };
        if let Some((old, had)) = old.as_deref().filter(|it| it.modified.nanos > 0).zip(had) {
            match datasets.0.is_banned(File::ban_of(had)).await? {
                true => visit.ban = Ban::of(path, old.modified, Some(old.kind.totals().bytes)),
                false => visit.old = Some(old),
            }
        }
        if visit.old.is_some() || visit.ban.is_some() {
            let seen = if validator.is_some() {
                validator
            } else {
                origin.look(path).await.ok().flatten()
            };
            match seen {
                Some(it) if visit.has(&it) => return Ok((Ending::Same, Vec::new())),
                Some(it) if visit.ban.is_some_and(|ban| ban.covers(source, &it)) => {
                    return Ok((Ending::Banned(visit.ban, old.is_some()), Vec::new()));
                }
                _ => {}
            }
        }
        let rigour = if self.is_only_pass { Rigour::Drift } else { Rigour::NextPass };
        let (pin, window) = (self.pin, CHUNKS);
        let before = if self.may_shrink { Before::Allowed } else { Before::Tree(old.as_deref()) };
        let fetch =
            Fetch { datasets, origin, source, path, pin, cuts, window, rigour, had, before };
        // What has another size than its bucket's listing says must be newer than that.
        let is_behind = |modified: Option<i64>, bytes: u64| {
            row.as_ref()
                .is_some_and(|it| it.bytes.is_some_and(|it| it != bytes) && modified < it.modified)
        };
        let is_old_behind =
            |it: &Entry| is_behind(Some(it.modified.seconds), it.kind.totals().bytes);
        let behind = || {
            Fault::new(format!(
                "{} comes with another size than its listing has, and is not newer",
                shown(path)
            ))
        };
        let ending = match fetch.run(&visit).await? {
            Got::File(validator, file, _) if is_behind(validator.modified, file.bytes()) => {
                Err(behind())?
            }
            Got::Same if visit.old.is_some_and(is_old_behind) => Err(behind())?,
            Got::File(validator, file, rest) => {
                let is_new = had != Some(file.hash());
                meter.repeated_bytes.fetch_add(if is_new { 0 } else { file.bytes() }, Relaxed);
                return Ok((Ending::Fetched(validator, file, is_new), rest));
            }
            // A page may list a link that leads nowhere.
            Got::Absent if !self.may_shrink && (old.is_some() || origin.lists_all()) => {
                Err(in_doubt(path, "is listed, but the origin says that there is no such file"))?
            }
            Got::Banned(ban) => Ending::Banned(ban, old.is_some()),
            Got::Absent if old.is_some() => Ending::Deleted,
            Got::Absent | Got::Same => Ending::Same,
        };
        Ok((ending, Vec::new()))
    }

    /// Makes the new tree.
    async fn apply<S: Fabric>(
        &self,
        datasets: &Datasets<S>,
        cuts: Cuts,
        Tally { paths, changes, banned, fault, is_over, .. }: Tally,
    ) -> Result<Sliced, Error> {
        let done = fault.as_ref().map_or(paths.len(), |it| it.0);
        let after = done.checked_sub(1).map_or(self.after.clone(), |last| escape(&paths[&last]));
        let after = (!is_over || fault.is_some()).then_some(after);
        let (fault, compared) = (fault.map(|it| it.1), done as u64);
        let mut sliced =
            Sliced { root: self.root, after, fault, compared, banned, ..Sliced::default() };
        if changes.is_empty() {
            return Ok(sliced);
        }
        let (mut tree, mut pages, mut delete) =
            (TreeBuilder::new(cuts), Chunks::default(), Vec::new());
        for (number, change) in changes {
            let path = &paths[&number];
            if change.as_ref().is_none_or(|it| it.2) && sliced.changed.is_none() {
                sliced.changed = Some(shown(path));
            }
            let Some((validator, file, _)) = change else {
                delete.push(path.clone());
                continue;
            };
            let modified = validator.time(&self.source);
            let (above, entry) = entry_at(path, modified, Kind::File(file));
            tree.add(&above, entry, &mut pages)?;
            sliced.fetched += 1;
            sliced.has_fresh |= validator.is_fresh;
            sliced.oldest = Some(modified.seconds.min(sliced.oldest.unwrap_or(i64::MAX)));
        }
        let puts = tree.finish(&mut pages)?;
        let stored = pages.store(datasets, self.pin).await?;
        let (root, laid) = datasets.overwrite(self.pin, cuts, self.root, puts, &delete).await?;
        let (root, pruned) = prune(datasets, self.pin, cuts, root, &delete).await?;
        Ok(Sliced { root: Some(root), stored_bytes: stored + laid + pruned, ..sliced })
    }
}

fn in_doubt(path: &[u8], why: &str) -> Fault {
    let remedy = "if it is to leave the mirror, give `selvedge mirror sync` with --allow-shrink";
    Fault::new(format!("{} {why}; {remedy}", shown(path)))
}

/// Asks for a file that its folder's listing lacks.
async fn check_gone(origin: &impl Origin, path: &[u8]) -> Result<(), Fault> {
    match origin.read(path).await {
        Ok(None) | Err(Fault { is_folder: true, .. }) => Ok(()),
        Ok(Some(_)) => Err(in_doubt(path, "is no longer listed, but the origin still serves it")),
        Err(Fault { cause, retry_after_ms, .. }) => {
            let why = format!("is no longer listed, but is not known to be gone ({cause})");
            Err(Fault { retry_after_ms, ..in_doubt(path, &why) })
        }
    }
}

/// What a slice has found, by the places' numbers.
#[derive(Default)]
struct Tally {
    paths: BTreeMap<usize, Vec<u8>>,
    changes: BTreeMap<usize, Option<(Validator, File, bool)>>,
    banned: Vec<Ban>,
    /// The first place that has failed.
    fault: Option<(usize, Fault)>,
    is_over: bool,
    held: usize,
}

impl Tally {
    /// Gives back the chunks to store, or what ends the slice with nothing.
    fn take(
        &mut self,
        number: usize,
        path: Option<Vec<u8>>,
        ended: Result<(Ending, Vec<Cut>), Stop>,
    ) -> Result<Vec<Cut>, Stop> {
        if let Some(path) = path {
            self.held += PATH_BYTES + path.len();
            self.paths.insert(number, path);
        }
        let (ending, rest) = match ended {
            Err(Stop::Origin(fault)) => {
                let wait = self.fault.as_ref().map_or(0, |it| it.1.retry_after_ms);
                let retry_after_ms = wait.max(fault.retry_after_ms);
                let first = self.fault.take().filter(|it| it.0 < number).unwrap_or((number, fault));
                self.fault = Some((first.0, Fault { retry_after_ms, ..first.1 }));
                return Ok(Vec::new());
            }
            ended => ended?,
        };
        match ending {
            Ending::Same => {}
            Ending::Deleted => drop(self.changes.insert(number, None)),
            Ending::Banned(ban, is_held) => {
                self.banned.extend(ban.filter(|_| self.banned.len() < Ban::MOST));
                self.changes.extend(is_held.then_some((number, None)));
            }
            Ending::Fetched(validator, file, is_new) => {
                self.held += if rest.is_empty() { file.bytes() as usize } else { 0 };
                self.held += validator.tag.as_ref().map_or(0, String::len);
                self.changes.insert(number, Some((validator, file, is_new)));
            }
            Ending::Over => self.is_over = true,
        }
        Ok(rest)
    }
}
