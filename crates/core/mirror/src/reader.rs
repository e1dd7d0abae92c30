//! Reads a file of a mirror that fetches on a miss, whether the dataset has it yet or not.
//!
//! **A read gets its last byte only once all of its bytes are known to be of one edition.** At the end
//! of a file, that is when the dataset has it.

use crate::errand::Edition;
use crate::stock::{Stretch, Word};
use crate::{Fault, Mirror, Status};
use alloc::{format, string::String, vec::Vec};
use core::ops::Range;
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use selvedge_dataset::{Dataset, Datasets, Entry, Error, Fabric, Kind, Result, Store, escape};
use selvedge_types::file::{self, ChunkList, Part};
use selvedge_types::operation::Failure;
use selvedge_types::{Bytes, Duration};

/// The wait between two looks at a fetch grows from the first of these up to the second.
const SOONEST: Duration = Duration::from_millis(10);
const LATEST: Duration = Duration::from_millis(200);
/// A reader waits so long for the origin to confirm the dataset's copy.
const CHECK: Duration = Duration::from_secs(2);
/// How often a reader asks for a file that keeps making room for others.
const WISHES: u32 = 4;
/// S3's limit on a key.
const PATH_BYTES: usize = 1024;

/// A reader of one path. `role` calls the mirror's role, which takes only peers and the admin.
#[derive(Clone)]
#[allow(missing_docs)]
pub struct Reader<S, R> {
    pub datasets: Datasets<S>,
    pub role: R,
    pub name: String,
    pub path: Vec<u8>,
}

/// What there is at a path.
#[allow(clippy::large_enum_variant)]
pub enum Found {
    /// The dataset has the file.
    Kept(Dataset, Entry),
    /// It is being fetched.
    Coming(Edition),
    /// The origin has a folder, or the dataset does and the origin gives no file.
    Folder,
    /// The origin says that there is none.
    Absent,
    /// The origin has given no answer, and the dataset has no copy.
    Failed(Fault),
}

async fn fetches_on_miss(role: &impl Fabric, name: &str) -> Result<bool> {
    Ok(on_miss_status(role, name).await?.is_some())
}

async fn on_miss_status(role: &impl Fabric, name: &str) -> Result<Option<Status>> {
    match role.call(Mirror::at(name).status()).await {
        Err(Error::Fabric(Failure::NoSuchKind(_))) => Ok(None),
        status => Ok(status?.filter(|it| it.held.is_some())),
    }
}

/// Whether a version is one of a mirror that fetches on a miss.
pub async fn is_partial(role: &impl Fabric, dataset: &Dataset) -> Result<bool> {
    if dataset.version.is_partial || !dataset.is_mirrored {
        return Ok(dataset.version.is_partial);
    }
    // An earlier release marked no version.
    Ok(on_miss_status(role, &dataset.name).await?.is_some_and(|it| it.is_inherited))
}

/// Has such a mirror make an empty version, if all have been retired. Says whether it is one, and
/// has a version now.
pub async fn reopen<S: Fabric>(
    datasets: &Datasets<S>,
    role: &impl Fabric,
    name: &str,
) -> Result<bool> {
    let latest = || datasets.resolve(name, None);
    let first = latest().await;
    if !matches!(first, Err(Error::Retired(_))) {
        // Another reader may have had it made.
        return Ok(first.is_ok_and(|it| it.is_mirrored));
    } else if !fetches_on_miss(role, name).await? {
        return Ok(false);
    }
    role.call(Mirror::at(name).sync(false)).await?;
    let mut waited = Duration::ZERO;
    while waited < CHECK {
        waited += pause(role, waited).await;
        if latest().await.is_ok() {
            return Ok(true);
        }
    }
    Err(busy("the mirror has yet to make a version"))
}

async fn pause(fabric: &impl Fabric, waited: Duration) -> Duration {
    let span = (waited / 4).clamp(SOONEST, LATEST);
    fabric.sleep(span).await;
    span
}

fn busy(cause: &str) -> Error {
    Failure::Refused { cause: cause.into(), retry_after: Duration::from_secs(1) }.into()
}

impl<S: Fabric + 'static, R: Fabric + 'static> Reader<S, R> {
    /// The file or folder that the latest version has there.
    pub async fn kept(&self) -> Result<Option<(Dataset, Entry)>> {
        let mut broken = None;
        loop {
            let dataset = match self.datasets.resolve(&self.name, None).await {
                Err(Error::Retired(_)) => return Ok(None),
                latest => latest?,
            };
            let number = Some(dataset.version.number);
            match self.datasets.find(&dataset.version, &self.path).await {
                // Its pages may have been freed for a later version.
                Err(Error::Broken(_)) if broken != number => broken = number,
                found => {
                    let is_kept = |it: &Entry| matches!(it.kind, Kind::File(_) | Kind::Folder(_));
                    return Ok(found?.filter(is_kept).map(|it| (dataset, it)));
                }
            }
        }
    }

    /// Has the file fetched or checked if that is due, and gives `None` if there is no such mirror.
    /// `kept` is the file or folder that the dataset has. Unless it `streams`, it waits until the file is whole.
    pub async fn open(
        &self,
        mut kept: Option<(Dataset, Entry)>,
        streams: bool,
    ) -> Result<Option<Found>> {
        let is_legal =
            self.path.len() <= PATH_BYTES && crate::slice::check_names(&self.path).is_ok();
        let (mirror, path) =
            (Mirror::at(&self.name), escape(if is_legal { &self.path } else { b"" }));
        let (mut first, mut read_at, mut wishes, mut waited) = (None, None, 0, Duration::ZERO);
        let found = |(dataset, entry): (_, Entry)| match entry.kind {
            Kind::Folder(_) => Found::Folder,
            _ => Found::Kept(dataset, entry),
        };
        loop {
            let standing = match self.role.call(mirror.standing(path.clone())).await {
                Ok(Some(_)) if !is_legal => {
                    let cause =
                        format!("a mirror fetches only a legal path of up to {PATH_BYTES} bytes");
                    return kept.map(|it| Some(found(it))).ok_or(Error::Invalid(cause));
                }
                Ok(Some(standing)) => standing,
                Ok(None) | Err(Error::Fabric(Failure::NoSuchKind(_))) => return Ok(None),
                Err(error) => return kept.map(|it| Some(found(it))).ok_or(error),
            };
            let had = kept.as_ref().and_then(|it| Edition::of(&it.1));
            let has_ended = *first.get_or_insert(standing.number) < standing.number;
            let has_failed = matches!(standing.word, Word::Failed(_));
            if let Some(coming) = standing.coming.filter(|_| streams) {
                return Ok(Some(Found::Coming(coming)));
            } else if standing.held != had && read_at != Some(standing.number) {
                (kept, read_at) = (self.kept().await?, Some(standing.number));
            } else if (has_ended || !standing.is_due)
                && (standing.held == had || has_failed)
                && (kept.is_some() || standing.word != Word::Answered)
            {
                return Ok(Some(match (kept, standing.word) {
                    (Some(kept), _) => found(kept),
                    (None, Word::Absent) => Found::Absent,
                    (None, Word::Folder) => Found::Folder,
                    (None, Word::Answered) => unreachable!("such a file is fetched"),
                    (None, Word::Failed(fault)) => Found::Failed(fault),
                    (None, Word::Banned) => {
                        Err(Failure::Gone("the file has been taken down".into()))?
                    }
                }));
            } else if standing.is_fetching {
                let is_late = standing.coming.is_none() && (has_failed || waited >= CHECK);
                if let Some(kept) = kept.take_if(|_| is_late) {
                    return Ok(Some(found(kept)));
                }
                match self.wait(waited).await {
                    Ok(span) => waited += span,
                    Err(error) => return kept.map(|it| Some(found(it))).ok_or(error),
                }
            } else {
                wishes += 1;
                let wished = match wishes {
                    ..=WISHES => {
                        self.role.call(mirror.want(path.clone(), had, standing.number)).await
                    }
                    _ => Ok(false),
                };
                if wished != Ok(true) {
                    let error = busy("the mirror has too much to fetch just now");
                    return kept.map(|it| Some(found(it))).ok_or(error);
                }
            }
        }
    }

    /// No fetch ends while the catalog is away, so a reader that has waited for long fails then.
    async fn wait(&self, waited: Duration) -> Result<Duration> {
        if waited >= CHECK
            && let Err(error @ Error::Fabric(_)) = self.datasets.resolve(&self.name, None).await
        {
            return Err(error);
        }
        Ok(pause(&self.role, waited).await)
    }

    /// The bytes `range` of a file that is coming, with at most `window` pieces under way.
    pub fn read(
        self,
        edition: Edition,
        range: Range<u64>,
        window: usize,
    ) -> BoxStream<'static, Result<Bytes>> {
        let stretches = stream::try_unfold((self, range), move |(reader, range)| async move {
            if range.is_empty() {
                return Ok::<_, Error>(None);
            }
            let (bytes, end) = reader.next(edition, range.clone(), window).await?;
            Ok(Some((bytes, (reader, end..range.end))))
        });
        stretches.try_flatten().boxed()
    }

    /// The first bytes of `range` that there are, and where they end.
    async fn next(
        &self,
        edition: Edition,
        range: Range<u64>,
        window: usize,
    ) -> Result<(BoxStream<'static, Result<Bytes>>, u64)> {
        let (mirror, path, mut waited) =
            (Mirror::at(&self.name), escape(&self.path), Duration::ZERO);
        loop {
            let stretch =
                self.role.call(mirror.stretch(path.clone(), edition, range.start)).await?;
            if let Some(Stretch { start, pieces, confirmed }) = stretch {
                let is_sure = range.end <= confirmed && range.end < edition.bytes;
                let end = start + pieces.iter().map(|it| it.1).sum::<u64>();
                let end = end.min(range.end - u64::from(!is_sure));
                if end > range.start {
                    let parts = pieces.into_iter().map(|(hash, bytes)| Part { hash, bytes });
                    let list = ChunkList { depth: 0, parts: parts.collect() };
                    let datasets = self.datasets.clone();
                    let fetch = move |hash| {
                        let datasets = datasets.clone();
                        async move { datasets.chunk(hash).await }
                    };
                    let within = range.start - start..end - start;
                    return Ok((file::read(&list, within, window, fetch).boxed(), end));
                }
            } else {
                let changed = "the file has changed at the origin, or its mirror has";
                match self.open(None, true).await? {
                    Some(Found::Coming(it)) if it == edition => {}
                    Some(Found::Kept(_, ref entry @ Entry { kind: Kind::File(ref file), .. }))
                        if Edition::of(entry) == Some(edition) =>
                    {
                        let rest = self.datasets.read(file, range.clone(), window).await?;
                        return Ok((rest.boxed(), range.end));
                    }
                    Some(Found::Failed(it)) => {
                        Err(busy(&format!("the origin has failed: {}", it.cause)))?
                    }
                    _ => Err(Error::Retired(changed.into()))?,
                }
            }
            waited += self.wait(waited).await?;
        }
    }
}
