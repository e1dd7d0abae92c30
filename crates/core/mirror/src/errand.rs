//! What a mirror that fetches on a miss has its owner do.

use crate::fetch::{Ban, Fetch, Got, LOOKS, Rigour, Stop, Taker, store};
use crate::notice::Before;
use crate::slice::{CHUNKS, Chunks, entry_at, is_default, shown};
use crate::{Fault, Origin, Source, Trail, Validator};
use alloc::{collections::BTreeSet, format, string::String, vec::Vec};
use core::pin::pin;
use futures_util::future::{Either, select, try_join_all};
use futures_util::{StreamExt, stream};
use percent_encoding::percent_decode_str;
use selvedge_dataset::escape;
use selvedge_dataset::{Cuts, Datasets, Entry, Error, Fabric, Kind, Modified, Node, TreeBuilder};
use selvedge_role::{Foreign, stored};
use selvedge_types::{Duration, Hash, PinId};

/// The most pieces in one report of a file, and in all. Readers get later ones once it is whole.
const REPORTED: usize = 256;
const STREAMED: usize = 1 << 16;

/// An origin that leaves a check unanswered for this long counts as failing.
pub(crate) const SILENCE: Duration = Duration::from_secs(2);
/// It is then asked again this often, since it may be only that connection which hangs.
const AGAIN: Duration = Duration::from_secs(1);

/// How many files one [`Survey`] gives.
const SURVEYED: usize = 256;

/// What the resource [`FETCHES`](crate::FETCHES) is given.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug)]
pub enum Errand {
    /// To have these under way and no others, and to answer soon with a [`Report`] of each.
    Poll(Terms, Vec<Order>),
    /// To answer with what [`Changes::lay`] gives.
    Lay(Changes),
    /// To answer with what [`Survey::take`] gives.
    Survey(Survey),
}

/// What all of a mirror's fetches go by.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug)]
pub struct Terms {
    /// The origin.
    pub source: Source,
    pub(crate) max_bytes: u64,
    /// The dataset.
    #[serde(default, skip_serializing_if = "is_default")]
    pub(crate) name: String,
}

/// One version of a file at the origin.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Edition {
    /// It is the same before and after the file is whole.
    pub mark: Hash,
    /// Its size.
    pub bytes: u64,
}

impl Edition {
    fn at(Modified { seconds, nanos }: Modified, bytes: u64) -> Option<Edition> {
        let mark = Hash::of(format!("{seconds}.{nanos} {bytes}").as_bytes());
        (nanos > 0).then_some(Edition { mark, bytes })
    }

    fn is_that_of(self, source: &Source, validator: &Validator) -> bool {
        Edition::at(validator.time(source), validator.bytes.unwrap_or(self.bytes)) == Some(self)
    }

    /// That of a file in the tree. If the origin gave no validator, only its bytes can tell.
    pub fn of(entry: &Entry) -> Option<Edition> {
        let Kind::File(file) = &entry.kind else { return None };
        let by_bytes = || Edition { mark: file.hash(), bytes: file.bytes() };
        Some(Edition::at(entry.modified, file.bytes()).unwrap_or_else(by_bytes))
    }
}

/// One file to check or to fetch.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug)]
pub struct Order {
    /// Tells it from the mirror's others.
    pub id: u64,
    /// As in a URL.
    pub(crate) path: String,
    /// With none it only checks.
    pub(crate) pin: Option<PinId>,
    /// What the dataset has there.
    pub(crate) had: Option<Edition>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub(crate) ban: Option<Ban>,
    /// How far an earlier owner has come.
    #[serde(default, skip_serializing_if = "is_default")]
    pub(crate) trail: Option<Trail>,
    /// What the role has heard is coming, and of how many pieces.
    pub(crate) coming: Option<Edition>,
    pub(crate) pieces: usize,
}

/// How far a fetch has come.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug, Default)]
pub struct Report {
    pub(crate) id: u64,
    /// Set if readers may have its pieces before it is whole.
    pub(crate) coming: Option<Edition>,
    /// Each is stored, and comes with its size.
    pub(crate) pieces: Vec<(Hash, u64)>,
    /// So many bytes are known to be of that edition.
    pub(crate) confirmed: u64,
    pub(crate) stored_bytes: u64,
    /// What has come from the origin, also for a second time.
    #[serde(default, skip_serializing_if = "is_default")]
    pub(crate) read_bytes: u64,
    /// Whether the origin has owed an answer for long.
    #[serde(default, skip_serializing_if = "is_default")]
    pub(crate) is_silent: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub(crate) ban: Option<Ban>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub(crate) trail: Option<Trail>,
    pub(crate) ending: Option<Ending>,
}

#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug)]
pub(crate) enum Ending {
    Same,
    Fetched(Foreign<Entry>),
    Absent,
    Folder,
    Banned,
    /// The origin has failed.
    Failed(Fault),
    /// A check has not found the dataset's file.
    Differs,
    /// The origin's file could not be kept.
    Refused(Fault),
}

impl Report {
    /// That of a fetch which could not begin.
    pub fn failed(fault: Fault) -> Report {
        Report { ending: Some(Ending::Failed(fault)), ..Report::default() }
    }

    /// Whether its fetch has yet to get a body.
    pub(crate) fn is_blank(&self) -> bool {
        self.read_bytes + self.stored_bytes == 0 && self.coming.is_none() && !self.has_ended()
    }

    /// Whether nothing more will come of it.
    pub fn has_ended(&self) -> bool {
        self.ending.is_some()
    }

    /// Whether readers wait for what it says beyond `order`.
    pub fn is_urgent(&self, order: &Order) -> bool {
        self.has_ended() || self.coming.is_some() && self.coming != order.coming
    }

    /// The same, where the origin has owed an answer for this long.
    pub fn after_silence(self, span: Duration) -> Report {
        Report { is_silent: span >= SILENCE, ..self }
    }

    /// What it says beyond `order`. One edition is always cut alike, whichever owner reads it.
    pub fn beyond(&self, order: &Order) -> Report {
        let known = if self.coming == order.coming { order.pieces } else { 0 };
        let pieces = self.pieces.iter().skip(known).take(REPORTED).copied().collect();
        Report {
            id: order.id,
            pieces,
            trail: self.trail.clone(),
            ending: self.ending.clone(),
            ..*self
        }
    }
}

/// Makes a change to a fetch's report.
pub trait Note: Sync {
    /// Calls `change` once.
    fn note(&self, change: impl FnOnce(&mut Report));
}

/// Takes a file for the readers that have missed it.
struct Missed<'a, N> {
    terms: &'a Terms,
    path: &'a [u8],
    order: &'a Order,
    on_trail: &'a (dyn Fn(Trail) + Sync),
    /// What a look has said just before.
    seen: Option<Validator>,
    cuts: Cuts,
    report: &'a N,
}

impl<N: Note> Taker for Missed<'_, N> {
    fn has(&self, validator: &Validator) -> bool {
        self.order.had.is_some_and(|it| it.is_that_of(&self.terms.source, validator))
    }

    fn ban(&self) -> Option<Ban> {
        self.order.ban
    }

    fn trail(&self) -> Option<&Trail> {
        self.order.trail.as_ref()
    }

    fn on_trail(&self) -> Option<&(dyn Fn(Trail) + Sync)> {
        Some(self.on_trail)
    }

    fn on_noted(&self, hash: Hash, bytes: u64) {
        let _has_no_limit = self.on_stored(hash, bytes, true);
    }

    fn on_read(&self, bytes: u64) {
        self.report.note(|it| it.read_bytes += bytes);
    }

    fn admit(&self, bytes: u64, _: bool) -> Result<(), Stop> {
        let cause = || format!("{} is larger than the mirror's --max-size", shown(self.path));
        if bytes <= self.terms.max_bytes { Ok(()) } else { Err(Stop::Excess(Fault::new(cause()))) }
    }

    /// Readers would be cut off from a file whose validator differs with each answer.
    fn streams(&self, validator: &Validator) -> bool {
        let source = &self.terms.source;
        let is_steady =
            self.seen.as_ref().is_none_or(|it| it.is_fresh || it.agrees(source, validator));
        let large =
            validator.bytes.filter(|&it| is_steady && it > self.cuts.largest_piece() as u64);
        let coming = large.and_then(|it| Edition::at(validator.time(source), it));
        self.report.note(|it| it.coming = coming);
        coming.is_some()
    }

    fn on_confirmed(&self, bytes: u64) {
        self.report.note(|it| it.confirmed = bytes);
    }

    fn on_stored(&self, hash: Hash, bytes: u64, is_piece: bool) -> Result<(), Stop> {
        self.report.note(|it| {
            let is_wanted = is_piece && it.coming.is_some() && it.pieces.len() < STREAMED;
            it.pieces.extend(is_wanted.then_some((hash, bytes)));
            it.stored_bytes += bytes;
        });
        Ok(())
    }
}

impl Order {
    /// Whether the dataset has a file there, whose readers wait for this.
    pub fn is_of_kept_file(&self) -> bool {
        self.had.is_some()
    }

    /// Does it, and keeps `report` up to date.
    pub async fn run<S: Fabric>(
        &self,
        terms: &Terms,
        datasets: &Datasets<S>,
        origin: &impl Origin,
        cuts: Cuts,
        report: &impl Note,
    ) {
        let (path, source) = (&Vec::from_iter(percent_decode_str(&self.path)), &terms.source);
        let fetch = async {
            let Some(pin) = self.pin else {
                let is_same = |it| self.had.is_some_and(|had| had.is_that_of(source, &it));
                // Another of several servers may have begun what is coming.
                for _ in 0..if self.coming.is_some() { LOOKS } else { 1 } {
                    match ask(datasets, origin, path).await.map(|it| it.is_some_and(is_same)) {
                        Ok(true) => return Ok(Ending::Same),
                        Ok(false) | Err(Fault { is_folder: true, .. }) => {}
                        Err(fault) => return Err(fault.into()),
                    }
                }
                return Ok(Ending::Differs);
            };
            let seen = origin.look(path).await.ok().flatten();
            let on_trail = &|trail| report.note(|it| it.trail = Some(trail));
            let missed = Missed { terms, path, order: self, on_trail, seen, cuts, report };
            if let Some(seen) = &missed.seen {
                if missed.has(seen) {
                    return Ok(Ending::Same);
                }
                if self.ban.is_some_and(|it| it.covers(source, seen)) {
                    report.note(|it| it.ban = self.ban);
                    return Ok(Ending::Banned);
                }
                missed.admit(seen.bytes.unwrap_or(0), true)?;
                if seen.is_fresh {
                    datasets.0.sleep(crate::job::SETTLING).await;
                }
            }
            let (window, rigour) = (CHUNKS / 4, Rigour::Alone);
            let (had, before) = (self.had.map(|it| it.mark), Before::Latest(&terms.name));
            let fetch =
                Fetch { datasets, origin, source, path, pin, cuts, window, rigour, had, before };
            Ok(match fetch.run(&missed).await? {
                Got::Same => Ending::Same,
                Got::Absent => Ending::Absent,
                Got::Banned(ban) => {
                    report.note(|it| it.ban = ban);
                    Ending::Banned
                }
                Got::File(validator, file, rest) => {
                    let stored = |hash, bytes, is_piece| missed.on_stored(hash, bytes, is_piece);
                    store(datasets, pin, stream::iter(rest).map(Ok).boxed(), window, &stored)
                        .await?;
                    let (_, entry) = entry_at(path, validator.time(source), Kind::File(file));
                    Ending::Fetched(Foreign(entry))
                }
            })
        };
        let ending = fetch.await.unwrap_or_else(|stop| match stop {
            Stop::Origin(fault) if fault.is_folder => Ending::Folder,
            Stop::Origin(fault) => Ending::Failed(fault),
            Stop::Excess(fault) => Ending::Refused(fault),
            Stop::Fabric(error) => Ending::Refused(error.into()),
        });
        report.note(|it| it.ending = Some(ending));
    }
}

/// What the origin says of a file, by whichever request it answers first.
async fn ask<S: Fabric>(
    datasets: &Datasets<S>,
    origin: &impl Origin,
    path: &[u8],
) -> Result<Option<Validator>, Fault> {
    let once = || async {
        match origin.look(path).await {
            Err(_) => Ok(origin.read(path).await?.map(|it| it.0)),
            seen => seen,
        }
    };
    let again = async {
        datasets.0.sleep(SILENCE).await;
        loop {
            let pause = pin!(datasets.0.sleep(AGAIN));
            if let Either::Left((seen, _)) = select(pin!(once()), pause).await {
                break seen;
            }
        }
    };
    select(pin!(once()), pin!(again)).await.factor_first().0
}

/// A look at the files of a tree that follow a path. Paths are as in a URL.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug)]
pub struct Survey {
    pub(crate) root: Node,
    pub(crate) after: String,
}

impl Survey {
    /// Gives the next few, or none at the tree's end.
    pub async fn take<S: Fabric>(
        &self,
        datasets: &Datasets<S>,
    ) -> Result<Vec<(String, Edition)>, Fault> {
        let (mut walk, mut files, mut bytes) = (datasets.walk(self.root), Vec::new(), 0);
        walk.seek(&Vec::from_iter(percent_decode_str(&self.after).chain([0])));
        while files.len() < SURVEYED
            && bytes < SURVEYED * 256
            && let Some((path, entry)) = walk.next().await?
        {
            if let Some(edition) = Edition::of(&entry) {
                bytes += path.len();
                files.push((escape(&path), edition));
            }
        }
        Ok(files)
    }
}

/// Files to put into a tree, and to take out. Paths are as in a URL, and no put lies under another.
/// A put replaces whatever is in its way, and a deletion spares a folder that has taken its path.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug)]
pub struct Changes {
    pub(crate) pin: PinId,
    pub(crate) root: Option<Node>,
    pub(crate) puts: Vec<(String, Foreign<Entry>)>,
    pub(crate) delete: Vec<String>,
    /// Chunks that the tree lacks. What has them is taken out first.
    #[serde(default, skip_serializing_if = "is_default")]
    pub(crate) holes: Vec<Hash>,
}

impl Changes {
    /// Gives the new tree, and the size of its new pages.
    pub async fn lay<S: Fabric>(
        &self,
        datasets: &Datasets<S>,
        cuts: Cuts,
    ) -> Result<(Node, u64), Fault> {
        let (root, dropped) = match self.root.filter(|_| !self.holes.is_empty()) {
            Some(root) => drop_holes(datasets, self.pin, cuts, root, &self.holes).await?,
            None => (self.root, 0),
        };
        let decode = |it: &String| Vec::from_iter(percent_decode_str(it));
        let mut puts = Vec::from_iter(self.puts.iter().map(|it| (decode(&it.0), it.1.0.clone())));
        puts.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        let delete = Vec::from_iter(self.delete.iter().map(decode));
        let is_file = |it: &Kind| !matches!(it, Kind::Folder(_));
        let paths = delete.iter().chain(puts.iter().map(|it| &it.0));
        let files = try_join_all(paths.map(|it| first_on(datasets, root, it, is_file))).await?;
        // It is the file itself for a deletion, and one above it for a put.
        let (deleted, displaced) = files.split_at(delete.len());
        let deleted = deleted.iter().zip(&delete).filter(|it| it.0.as_ref() == Some(it.1));
        let displaced = displaced.iter().zip(&puts).filter(|it| it.0.as_ref() != Some(&it.1.0));
        let delete = deleted.map(|it| it.0).chain(displaced.map(|it| it.0));
        let delete = Vec::from_iter(delete.flatten().cloned());
        let (mut tree, mut pages) = (TreeBuilder::new(cuts), Chunks::default());
        for (path, Entry { modified, kind, .. }) in puts {
            let (above, entry) = entry_at(&path, modified, kind);
            tree.add(&above, entry, &mut pages)?;
        }
        let puts = tree.finish(&mut pages)?;
        let stored = pages.store(datasets, self.pin).await?;
        let (root, laid) = datasets.overwrite(self.pin, cuts, root, puts, &delete).await?;
        let (root, pruned) = prune(datasets, self.pin, cuts, root, &delete).await?;
        Ok((root, dropped + stored + laid + pruned))
    }
}

/// Takes out the files and folders that have these chunks. It also gives the size of the new pages.
pub(crate) async fn drop_holes<S: Fabric>(
    datasets: &Datasets<S>,
    pin: PinId,
    cuts: Cuts,
    root: Node,
    holes: &[Hash],
) -> Result<(Option<Node>, u64), Error> {
    let paths = datasets.paths_with(root, holes).await?;
    if paths.iter().any(Vec::is_empty) {
        return Ok((None, 0));
    }
    let (root, laid) = without(datasets, pin, cuts, root, &paths).await?;
    let (root, pruned) = prune(datasets, pin, cuts, root, &paths).await?;
    Ok((Some(root), laid + pruned))
}

/// Takes out the folders that the paths `deleted` have left empty. It also gives the size of the new pages.
pub(crate) async fn prune<S: Fabric>(
    datasets: &Datasets<S>,
    pin: PinId,
    cuts: Cuts,
    root: Node,
    deleted: &[Vec<u8>],
) -> Result<(Node, u64), Error> {
    let above = deleted.iter().map(|it| &it[..it.iter().rposition(|&it| it == b'/').unwrap_or(0)]);
    let (above, mut empty) = (Vec::from_iter(BTreeSet::from_iter(above)), BTreeSet::new());
    let is_empty = |it: &Kind| matches!(it, Kind::Folder(it) if it.totals.files == 0);
    for some in above.chunks(CHUNKS) {
        let found = some.iter().map(|it| first_on(datasets, Some(root), it, is_empty));
        empty.extend(try_join_all(found).await?.into_iter().flatten());
    }
    without(datasets, pin, cuts, root, &Vec::from_iter(empty)).await
}

async fn without<S: Fabric>(
    datasets: &Datasets<S>,
    pin: PinId,
    cuts: Cuts,
    root: Node,
    paths: &[Vec<u8>],
) -> Result<(Node, u64), Error> {
    if paths.is_empty() {
        return Ok((root, 0));
    }
    let mut pages = Chunks::default();
    let nothing = TreeBuilder::new(cuts).finish(&mut pages)?;
    pages.store(datasets, pin).await?;
    datasets.overwrite(pin, cuts, Some(root), nothing, paths).await
}

/// The path of the first entry on the way to `path` that is sought.
async fn first_on<S: Fabric>(
    datasets: &Datasets<S>,
    root: Option<Node>,
    path: &[u8],
    is_sought: impl Fn(&Kind) -> bool,
) -> Result<Option<Vec<u8>>, Error> {
    let (mut above, Some(mut folder)) = (Vec::new(), root) else { return Ok(None) };
    for name in path.split(|&it| it == b'/') {
        above = selvedge_dataset::join(&above, name);
        match datasets.child(folder, name).await?.map(|it| it.kind) {
            Some(kind) if is_sought(&kind) => return Ok(Some(above)),
            Some(Kind::Folder(inner)) => folder = inner,
            _ => break,
        }
    }
    Ok(None)
}
