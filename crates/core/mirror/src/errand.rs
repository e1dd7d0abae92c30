//! What a mirror that fetches on a miss has its owner do.
//!
//! **A file's bytes count only once the origin, asked after they were read, still gives the validator
//! that it gave before.**

use crate::slice::{CHUNKS, Chunks, entry_at};
use crate::{Fault, Origin, Source, Validator};
use alloc::{collections::BTreeSet, format, string::String, vec::Vec};
use core::pin::pin;
use core::sync::atomic::{AtomicU64, Ordering::Relaxed};
use futures_util::future::{select, try_join_all};
use futures_util::{StreamExt, TryStreamExt, stream};
use percent_encoding::percent_decode_str;
use selvedge_dataset::{Chunk, Cuts, Datasets, Entry, Error, Fabric, FileBuilder, Kind, Modified};
use selvedge_dataset::{Node, Sink, Store, TreeBuilder};
use selvedge_role::{Foreign, stored};
use selvedge_types::file::overlap;
use selvedge_types::{Bytes, Duration, Hash, PinId};

/// The most pieces in one report of a file, and in all. Readers get later ones once it is whole.
const REPORTED: usize = 256;
const STREAMED: usize = 1 << 16;

/// The time between two looks at a file that is being read doubles from the first up to the second.
const FIRST_LOOK: Duration = Duration::from_millis(250);
const LAST_LOOK: Duration = Duration::from_secs(16);

/// What the resource [`FETCHES`](crate::FETCHES) is given.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug)]
pub enum Errand {
    /// To have these under way and no others, and to answer soon with a [`Report`] of each.
    Poll(Terms, Vec<Order>),
    /// To answer with what [`Changes::lay`] gives.
    Lay(Changes),
}

/// What all of a mirror's fetches go by.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug)]
pub struct Terms {
    /// The origin.
    pub source: Source,
    pub(crate) max_bytes: u64,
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

    /// That of a file in the tree. If the origin gave no validator, only its bytes can tell.
    pub fn of(entry: &Entry) -> Option<Edition> {
        let Kind::File(file) = &entry.kind else { return None };
        let by_bytes = || Edition { mark: file.hash(), bytes: file.bytes() };
        Some(Edition::at(entry.modified, file.bytes()).unwrap_or_else(by_bytes))
    }
}

/// One file to fetch.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug)]
pub struct Order {
    /// Tells it from the mirror's others.
    pub id: u64,
    /// As in a URL.
    pub(crate) path: String,
    pub(crate) pin: PinId,
    /// What the dataset has there.
    pub(crate) had: Option<Edition>,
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
    Failed(Fault),
}

impl Report {
    /// That of a fetch which could not begin.
    pub fn failed(fault: Fault) -> Report {
        Report { ending: Some(Ending::Failed(fault)), ..Report::default() }
    }

    /// Whether readers wait for what it says beyond `order`.
    pub fn is_urgent(&self, order: &Order) -> bool {
        self.ending.is_some() || self.coming.is_some() && self.coming != order.coming
    }

    /// What it says beyond `order`. One edition is always cut alike, whichever owner reads it.
    pub fn beyond(&self, order: &Order) -> Report {
        let known = if self.coming == order.coming { order.pieces } else { 0 };
        let pieces = self.pieces.iter().skip(known).take(REPORTED).copied().collect();
        Report { id: order.id, pieces, ending: self.ending.clone(), ..*self }
    }
}

/// Chunks to store, each with its name if it is a piece.
#[derive(Default)]
struct Cut(Vec<(Bytes, Option<Hash>)>);

impl Sink for Cut {
    fn chunk(&mut self, chunk: Chunk) -> Result<(), Error> {
        self.0.push((Bytes::copy_from_slice(chunk.bytes), chunk.offset.map(|_| chunk.hash)));
        Ok(())
    }
}

/// Makes a change to a fetch's report.
pub trait Note: Sync {
    /// Calls `change` once.
    fn note(&self, change: impl FnOnce(&mut Report));
}

impl Order {
    /// Does it, and keeps `report` up to date.
    pub async fn run<S: Fabric>(
        &self,
        Terms { source, max_bytes }: &Terms,
        datasets: &Datasets<S>,
        origin: &impl Origin,
        cuts: Cuts,
        report: &impl Note,
    ) {
        let path = &Vec::from_iter(percent_decode_str(&self.path));
        let fault = |why: &str| Fault::new(format!("{} {why}", crate::slice::shown(path)));
        let fits = |bytes: Option<u64>| match bytes.is_none_or(|it| it <= *max_bytes) {
            true => Ok(()),
            false => Err(fault("is larger than the mirror's --max-size")),
        };
        let changed = || fault("changed at the origin while it was read");
        let fetch = async {
            let Some(seen) = origin.look(path).await? else { return Ok(Ending::Absent) };
            if let Some(had) = self.had
                && Edition::at(seen.time(source), seen.bytes.unwrap_or(had.bytes)) == self.had
            {
                return Ok(Ending::Same);
            }
            fits(seen.bytes)?;
            if seen.is_fresh {
                datasets.0.sleep(crate::job::SETTLING).await;
            }
            let Some((validator, body)) = origin.read(path).await? else {
                return Ok(Ending::Absent);
            };
            if validator.is_fresh {
                return Err(changed());
            }
            fits(validator.bytes)?;
            let (modified, read) = (validator.time(source), &AtomicU64::new(0));
            let is_same = |it: Option<Validator>, bytes: Option<u64>| {
                it.is_some_and(|it| {
                    it.time(source) == modified && it.bytes.zip(bytes).is_none_or(|(a, b)| a == b)
                })
            };
            let large = validator.bytes.filter(|&it| it > cuts.largest_piece() as u64);
            let coming = large.and_then(|it| Edition::at(modified, it));
            report.note(|it| it.coming = coming);
            let store = |(bytes, piece): (Bytes, Option<Hash>)| async move {
                let size = bytes.len() as u64;
                datasets.0.put(self.pin, bytes).await?;
                Ok::<_, Fault>((piece, size))
            };
            let stored = |(piece, size): (Option<Hash>, u64)| {
                report.note(|it| {
                    let is_wanted = coming.is_some() && it.pieces.len() < STREAMED;
                    it.pieces.extend(piece.filter(|_| is_wanted).map(|hash| (hash, size)));
                    it.stored_bytes += size;
                });
            };
            let mut file = FileBuilder::new(cuts, b"");
            {
                let chunks = body.map(|bytes| {
                    let (bytes, mut cut) = (bytes?, Cut::default());
                    fits(Some(read.fetch_add(bytes.len() as u64, Relaxed) + bytes.len() as u64))?;
                    file.write(&bytes, &mut cut)?;
                    Ok::<_, Fault>(stream::iter(cut.0).map(|it| Ok::<_, Fault>(store(it))))
                });
                let reading = overlap(chunks.try_flatten().boxed(), CHUNKS / 4).map_ok(stored);
                // A reader of a range need not wait for the end of the file.
                let confirming = async {
                    let mut pause = FIRST_LOOK;
                    loop {
                        datasets.0.sleep(pause).await;
                        pause = LAST_LOOK.min(2 * pause);
                        let so_far = read.load(Relaxed);
                        match origin.look(path).await {
                            Ok(now) if !is_same(now.clone(), validator.bytes) => {
                                return Err(changed());
                            }
                            Ok(_) => report.note(|it| it.confirmed = so_far),
                            Err(_) => {}
                        }
                    }
                };
                select(pin!(reading.try_collect::<()>()), pin!(confirming))
                    .await
                    .factor_first()
                    .0?;
            }
            let mut cut = Cut::default();
            let kind = file.finish(false, &mut cut)?;
            try_join_all(cut.0.into_iter().map(store)).await?.into_iter().for_each(stored);
            let bytes = kind.totals().bytes;
            let is_whole = validator.bytes.is_none_or(|it| it == bytes);
            if !is_whole || !is_same(origin.look(path).await?, Some(bytes)) {
                return Err(changed());
            }
            if let Kind::File(file) = &kind
                && datasets.0.is_banned(file.ban()).await?
            {
                return Ok(Ending::Banned);
            }
            Ok(Ending::Fetched(Foreign(entry_at(path, modified, kind).1)))
        };
        let failed = |it: Fault| if it.is_folder { Ending::Folder } else { Ending::Failed(it) };
        let ending = fetch.await.unwrap_or_else(failed);
        report.note(|it| it.ending = Some(ending));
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
}

impl Changes {
    /// Gives the new tree, and the size of its new pages.
    pub async fn lay<S: Fabric>(
        &self,
        datasets: &Datasets<S>,
        cuts: Cuts,
    ) -> Result<(Node, u64), Fault> {
        let decode = |it: &String| Vec::from_iter(percent_decode_str(it));
        let mut puts = Vec::from_iter(self.puts.iter().map(|it| (decode(&it.0), it.1.0.clone())));
        puts.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        let delete = Vec::from_iter(self.delete.iter().map(decode));
        let is_file = |it: &Kind| !matches!(it, Kind::Folder(_));
        let paths = delete.iter().chain(puts.iter().map(|it| &it.0));
        let files =
            try_join_all(paths.map(|it| first_on(datasets, self.root, it, is_file))).await?;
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
        let (root, laid) = datasets.overwrite(self.pin, cuts, self.root, puts, &delete).await?;
        let above =
            delete.iter().map(|it| &it[..it.iter().rposition(|&it| it == b'/').unwrap_or(0)]);
        let above = Vec::from_iter(BTreeSet::from_iter(above));
        let is_empty = |it: &Kind| matches!(it, Kind::Folder(it) if it.totals.files == 0);
        let empty = above.into_iter().map(|it| first_on(datasets, Some(root), it, is_empty));
        let empty = try_join_all(empty).await?;
        let empty = Vec::from_iter(empty.into_iter().flatten());
        if empty.is_empty() {
            return Ok((root, stored + laid));
        }
        let mut pages = Chunks::default();
        let nothing = TreeBuilder::new(cuts).finish(&mut pages)?;
        pages.store(datasets, self.pin).await?;
        let (root, pruned) =
            datasets.overwrite(self.pin, cuts, Some(root), nothing, &empty).await?;
        Ok((root, stored + laid + pruned))
    }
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
