//! Compares a tree with its origin for a few seconds, and fetches what differs.
//!
//! **A file is deleted only once a listing has gone past its place, or the origin has called it absent.**

use crate::job::Ruin;
use crate::{Body, Fault, Listed, Origin, Source, Validator};
use alloc::collections::{BTreeMap, VecDeque};
use alloc::{boxed::Box, format, string::String, string::ToString, vec::Vec};
use core::pin::{Pin, pin};
use core::sync::atomic::{AtomicBool, Ordering::Relaxed};
use futures_util::stream::BoxStream;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use percent_encoding::percent_decode_str;
use selvedge_dataset::{
    Chunk, Cuts, Datasets, Entry, Error, Fabric, FileBuilder, Kind, Modified, Node,
};
use selvedge_dataset::{Sink, Store, TreeBuilder, Walk, escape};
use selvedge_role::stored;
use selvedge_types::file::overlap;
use selvedge_types::{Bytes, Duration, PinId};

/// A slice begins no file after this long, or once what it holds in memory has this size.
const SPAN: Duration = Duration::from_secs(5);
const HELD_BYTES: usize = 8 << 20;
/// About what a path takes in memory, beside its own bytes and those of a small file.
const PATH_BYTES: usize = 256;

/// How many files are under way, and how many chunks.
const FILES: usize = 16;
pub(crate) const CHUNKS: usize = 128;

/// A piece of a pass over an origin.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug)]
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
    /// One of the paths that it has changed.
    pub(crate) changed: Option<String>,
    /// Whether a file was [fresh](Validator::is_fresh).
    pub(crate) has_fresh: bool,
}

impl Sliced {
    /// Whether another slice of its pass follows at once.
    pub fn goes_on(&self) -> bool {
        self.after.is_some() && self.fault.is_none()
    }
}

/// What a pass comes to, in the order of paths.
enum Place {
    /// The tree has this file, or this folder with a `/` after it, and the origin has not.
    Gone(Vec<u8>),
    Listed(Listed, Option<Box<Entry>>),
}

/// What has become of a place.
enum Ending {
    Same,
    Deleted,
    Fetched(Validator, Kind),
    Failed(Fault),
}

enum Event {
    /// The next place has this path.
    Begun(Vec<u8>),
    Chunk(Bytes),
    Ended(Ending),
    /// Why the listing goes no further, or else that it has come to its end.
    Over(Option<Stop>),
}

enum Stop {
    Origin(Fault),
    Tree(Error),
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
            self.listed = self.listing.try_next().await.map_err(Stop::Origin)?;
            self.is_listed = self.listed.is_none();
            self.listed.clone().map_or(Ok(()), |it| self.check(it.path)).map_err(Stop::Origin)?;
        }
        loop {
            if let (None, Some(walk)) = (&self.old, &mut self.walk) {
                let keyed = |(path, it): (Vec<u8>, Entry)| {
                    (Entry::key_of(&path, matches!(it.kind, Kind::Folder(_))), it)
                };
                self.old = walk.next().await.map_err(Stop::Tree)?.map(keyed);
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
            } else if listed.is_none_or(|it| !it.starts_with(&key)) {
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

/// How far one place has come.
enum Stage<'a> {
    Due(Place),
    Reading(Vec<u8>, Validator, Body, Box<FileBuilder<'a>>),
    Ended(Ending),
    Told,
}

impl Slice {
    /// Does it. A fault of the origin's keeps what was fetched before, and one of the fabric's nothing.
    pub async fn run<S: Fabric>(
        &self,
        datasets: &Datasets<S>,
        origin: &impl Origin,
        cuts: Cuts,
    ) -> Sliced {
        self.try_run(datasets, origin, cuts)
            .await
            .unwrap_or_else(|error| Sliced { ruin: Ruin::of(&error), ..self.failed(error.into()) })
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
    ) -> Result<Sliced, Error> {
        let (after, is_full) =
            (Vec::from_iter(percent_decode_str(&self.after)), AtomicBool::new(false));
        let mut walk = self.root.map(|root| datasets.walk(root));
        walk.iter_mut().for_each(|it| it.seek(&[&after[..], b"\0"].concat()));
        let (listing, last) = (Box::pin(origin.list(&after)), after.clone());
        let join = Join {
            listing,
            listed: None,
            is_listed: false,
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
        let events = places.boxed().map(|(number, place)| match place {
            Ok(place) => self.visit(datasets, origin, cuts, number, place),
            Err(stop) => stream::iter([(number, Event::Over(stop))]).boxed(),
        });
        let mut tally = Tally::default();
        let writes = events.flatten_unordered(FILES).boxed().filter_map(|(number, event)| {
            let chunk = tally.take(number, event);
            is_full.store(tally.held >= HELD_BYTES || tally.fault.is_some(), Relaxed);
            core::future::ready(chunk.map(|it| Ok(datasets.0.put(self.pin, it))))
        });
        let clock = async {
            datasets.0.wait(SPAN).await?;
            is_late.store(true, Relaxed);
            core::future::pending().await
        };
        let storing = overlap(writes, CHUNKS).try_collect::<()>();
        futures_util::future::select(pin!(storing), pin!(clock)).await.factor_first().0?;
        self.apply(datasets, cuts, tally).await
    }

    /// What happens at one place.
    fn visit<'a, S: Fabric, O: Origin>(
        &'a self,
        datasets: &'a Datasets<S>,
        origin: &'a O,
        cuts: Cuts,
        number: usize,
        place: Place,
    ) -> BoxStream<'a, (usize, Event)> {
        let (Place::Gone(path) | Place::Listed(Listed { path, .. }, _)) = &place;
        let begun = stream::iter([Event::Begun(path.clone())]);
        let steps = stream::unfold(
            (Stage::Due(place), Chunks::default()),
            move |(mut stage, mut chunks)| async move {
                while chunks.0.is_empty() {
                    let next = match stage {
                        Stage::Told => return None,
                        Stage::Ended(ending) => {
                            return Some((Event::Ended(ending), (Stage::Told, chunks)));
                        }
                        Stage::Due(place) => match self.is_wanted(datasets, origin, place).await {
                            Ok(Ok(path)) => origin.read(&path).await.map(|found| match found {
                                Some((validator, body)) => Stage::Reading(
                                    path,
                                    validator,
                                    body,
                                    FileBuilder::new(cuts, b"").into(),
                                ),
                                None => Stage::Ended(Ending::Deleted),
                            }),
                            Ok(Err(ending)) => Ok(Stage::Ended(ending)),
                            Err(fault) => Err(fault),
                        },
                        Stage::Reading(path, validator, mut body, mut file) => {
                            match body.next().await {
                                Some(bytes) => bytes
                                    .and_then(|it| Ok(file.write(&it, &mut chunks)?))
                                    .map(|()| Stage::Reading(path, validator, body, file)),
                                None => {
                                    drop(body);
                                    let kind = file.finish(false, &mut chunks);
                                    self.judge(datasets, origin, &path, validator, kind)
                                        .await
                                        .map(Stage::Ended)
                                }
                            }
                        }
                    };
                    stage = next.unwrap_or_else(|fault| Stage::Ended(Ending::Failed(fault)));
                }
                Some((Event::Chunk(chunks.0.pop_front()?), (stage, chunks)))
            },
        );
        begun.chain(steps).map(move |event| (number, event)).boxed()
    }

    /// The path to fetch, or else what becomes of the place.
    async fn is_wanted<S: Fabric>(
        &self,
        datasets: &Datasets<S>,
        origin: &impl Origin,
        place: Place,
    ) -> Result<Result<Vec<u8>, Ending>, Fault> {
        let (Listed { path, validator }, old) = match place {
            Place::Gone(_) => return Ok(Err(Ending::Deleted)),
            Place::Listed(listed, old) => (listed, old),
        };
        let Some(old) = old.filter(|it| it.modified.nanos > 0) else { return Ok(Ok(path)) };
        if let Kind::File(file) = &old.kind
            && datasets.0.is_banned(file.ban()).await?
        {
            return Ok(Ok(path));
        }
        let validator = if validator.is_some() { validator } else { origin.look(&path).await? };
        Ok(if validator.is_some_and(|it| it.is_that_of(&self.source, &old)) {
            Err(Ending::Same)
        } else {
            Ok(path)
        })
    }

    /// Says what becomes of a file that has been read to its end.
    async fn judge<S: Fabric>(
        &self,
        datasets: &Datasets<S>,
        origin: &impl Origin,
        path: &[u8],
        validator: Validator,
        kind: Result<Kind, Error>,
    ) -> Result<Ending, Fault> {
        let Kind::File(file) = kind? else { unreachable!("a file's builder gives a file") };
        let is_whole = validator.bytes.is_none_or(|it| it == file.bytes())
            && (!self.is_only_pass
                || !validator.is_fresh && origin.look(path).await?.as_ref() == Some(&validator));
        if !is_whole {
            return Err(Fault::new(format!(
                "{} changed at the origin while it was read",
                shown(path)
            )));
        }
        let is_banned = datasets.0.is_banned(file.ban()).await?;
        Ok(if is_banned { Ending::Deleted } else { Ending::Fetched(validator, Kind::File(file)) })
    }

    /// Makes the new tree.
    async fn apply<S: Fabric>(
        &self,
        datasets: &Datasets<S>,
        cuts: Cuts,
        tally: Tally,
    ) -> Result<Sliced, Error> {
        let Tally { paths, changes, fault, is_over, stored_bytes, unread, .. } = tally;
        unread.map_or(Ok(()), Err)?;
        let done = fault.as_ref().map_or(paths.len(), |it| it.0);
        let after = done.checked_sub(1).map_or(self.after.clone(), |last| escape(&paths[&last]));
        let after = (!is_over || fault.is_some()).then_some(after);
        let (fault, compared) = (fault.map(|it| it.1), done as u64);
        let mut sliced =
            Sliced { root: self.root, after, fault, compared, stored_bytes, ..Sliced::default() };
        let (mut tree, mut pages, mut delete) =
            (TreeBuilder::new(cuts), Chunks::default(), Vec::new());
        for (number, change) in changes {
            let path = &paths[&number];
            sliced.changed = Some(shown(path));
            let Some((validator, kind)) = change else {
                delete.push(path.clone());
                continue;
            };
            let modified = validator.time(&self.source);
            let (above, entry) = entry_at(path, modified, kind);
            tree.add(&above, entry, &mut pages)?;
            sliced.fetched += 1;
            sliced.has_fresh |= validator.is_fresh;
            sliced.oldest = Some(modified.seconds.min(sliced.oldest.unwrap_or(i64::MAX)));
        }
        if sliced.changed.is_some() {
            let puts = tree.finish(&mut pages)?;
            sliced.stored_bytes += pages.store(datasets, self.pin).await?;
            let (root, bytes) =
                datasets.overwrite(self.pin, cuts, self.root, puts, &delete).await?;
            (sliced.root, sliced.stored_bytes) = (Some(root), sliced.stored_bytes + bytes);
        }
        Ok(sliced)
    }
}

/// What a slice has found, by the places' numbers.
#[derive(Default)]
struct Tally {
    paths: BTreeMap<usize, Vec<u8>>,
    changes: BTreeMap<usize, Option<(Validator, Kind)>>,
    /// The first place that has failed.
    fault: Option<(usize, Fault)>,
    /// Why the tree could not be read.
    unread: Option<Error>,
    is_over: bool,
    held: usize,
    stored_bytes: u64,
}

impl Tally {
    /// Gives back a chunk to store.
    fn take(&mut self, number: usize, event: Event) -> Option<Bytes> {
        match event {
            Event::Begun(path) => {
                self.held += PATH_BYTES + path.len();
                self.paths.insert(number, path);
            }
            Event::Chunk(bytes) => {
                self.stored_bytes += bytes.len() as u64;
                return Some(bytes);
            }
            Event::Ended(Ending::Same) => {}
            Event::Ended(Ending::Deleted) => drop(self.changes.insert(number, None)),
            Event::Ended(Ending::Fetched(validator, kind)) => {
                let totals = kind.totals();
                self.held += if totals.chunks == 0 { totals.bytes as usize } else { 0 };
                self.changes.insert(number, Some((validator, kind)));
            }
            Event::Ended(Ending::Failed(fault)) | Event::Over(Some(Stop::Origin(fault))) => {
                let wait = self
                    .fault
                    .as_ref()
                    .map_or(0, |it| it.1.retry_after_ms)
                    .max(fault.retry_after_ms);
                let first = self.fault.take().filter(|it| it.0 < number).unwrap_or((number, fault));
                self.fault = Some((first.0, Fault { retry_after_ms: wait, ..first.1 }));
            }
            Event::Over(Some(Stop::Tree(error))) => self.unread = Some(error),
            Event::Over(None) => self.is_over = true,
        }
        None
    }
}
