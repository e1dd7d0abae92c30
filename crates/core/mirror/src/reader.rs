//! Reads a file of a mirror that fetches on a miss, whether the dataset has it yet or not.
//!
//! **A read gets its last byte only once all of its bytes are known to be of one edition.** At the end
//! of a file, that is when the dataset has it.
//!
//! **A copy that is due for a check is given only if the origin has failed or been silent since the read began.**

use crate::errand::{Edition, SILENCE};
use crate::stock::{Standing, Stretch, Word, is_by_hand};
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
/// After this long a reader makes sure that the catalog is there.
const CHECK: Duration = Duration::from_secs(2);
/// A read is refused within 10 s if its fetch does not move.
const STILL: Duration = Duration::from_secs(9);
/// A reader that asks again hears of a fetch's progress after this long.
const PROGRESS: Duration = Duration::from_secs(4);
/// How often a reader asks for a file that keeps making room for others.
const WISHES: u32 = 6;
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
    /// It could not be fetched, and the dataset has no copy that will do.
    Failed(Fault),
    /// It is still being fetched, or waits behind others that are. They have read this much in all.
    Waiting(u64),
}

/// How long a reader waits for a file that is on its way.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Until {
    /// Until its first bytes can be read.
    Coming,
    /// Until it is whole.
    Whole,
    /// The same, but it asks again after [`Found::Waiting`].
    Progress,
}

async fn fetches_on_miss(role: &impl Fabric, name: &str) -> Result<bool> {
    Ok(on_miss_status(role, name).await?.is_some())
}

async fn status(role: &impl Store, name: &str) -> Result<Option<Status>> {
    match role.call(Mirror::at(name).status()).await {
        Err(Error::Fabric(Failure::NoSuchKind(_))) => Ok(None),
        status => status,
    }
}

async fn on_miss_status(role: &impl Fabric, name: &str) -> Result<Option<Status>> {
    Ok(status(role, name).await?.filter(|it| it.held.is_some()))
}

/// What a stranger may read of a dataset that [awaits its mirror](Dataset::awaits_mirror). A question
/// starts that role, which then tells the catalog.
pub async fn settled<S: Store>(
    datasets: &Datasets<S>,
    name: &str,
    version: Option<u64>,
) -> Result<Option<Dataset>> {
    let (has_mirror, mut waited) = (status(&datasets.0, name).await?.is_some(), Duration::ZERO);
    while waited < CHECK {
        match datasets.resolve_public(name, version).await? {
            Some(it) if it.awaits_mirror && has_mirror => datasets.0.wait(LATEST / 4).await?,
            found => return Ok(found),
        }
        waited += LATEST / 4;
    }
    Err(busy("the mirror has yet to say whether the dataset is public"))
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

fn found((dataset, entry): (Dataset, Entry)) -> Found {
    match entry.kind {
        Kind::Folder(_) => Found::Folder,
        _ => Found::Kept(dataset, entry),
    }
}

impl Standing {
    /// The answer, if it has one, for a read that began at the standing `first` and has `waited`.
    fn verdict(
        &self,
        first: &Standing,
        kept: &Option<(Dataset, Entry)>,
        waited: Duration,
    ) -> Option<Result<Found>> {
        let is_valid = !self.is_due || self.number > first.number && self.asked > first.doubted;
        let had = kept.as_ref().and_then(|it| Edition::of(&it.1));
        let is_foreign = |it: &Dataset| match self.held == had {
            true => self.is_foreign,
            false => self.is_stray_foreign || is_by_hand(&it.version),
        };
        let copy = kept.as_ref().filter(|it| had.is_none() || !is_foreign(&it.0));
        let has_failed = match &self.word {
            Word::Failed(it) => self.asked > first.last || it.retry_after_ms > 0 && !self.is_due,
            _ => false,
        };
        if let Some(copy) = copy.filter(|_| has_failed || self.is_silent && waited >= SILENCE) {
            return Some(Ok(found(copy.clone())));
        }
        Some(Ok(match (&self.word, kept) {
            _ if !is_valid => return None,
            (Word::Failed(_), _) if copy.is_some() => return None,
            (Word::Refused(_), Some(_)) if had.is_none() => Found::Folder,
            (Word::Failed(fault) | Word::Refused(fault), _) => Found::Failed(fault.clone()),
            _ if self.held != had => return None,
            (_, Some(kept)) => found(kept.clone()),
            (Word::Answered, None) => return None,
            (Word::Absent, None) => Found::Absent,
            (Word::Folder, None) => Found::Folder,
            (Word::Banned, None) => {
                return Some(Err(Failure::Gone("the file has been taken down".into()).into()));
            }
        }))
    }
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
    /// `kept` is the file or folder that the dataset has.
    pub async fn open(
        &self,
        mut kept: Option<(Dataset, Entry)>,
        until: Until,
    ) -> Result<Option<Found>> {
        let is_legal =
            self.path.len() <= PATH_BYTES && crate::slice::check_names(&self.path).is_ok();
        let (mirror, path) =
            (Mirror::at(&self.name), escape(if is_legal { &self.path } else { b"" }));
        let (mut first, mut read_at, mut wishes, mut waited) = (None, None, 0, Duration::ZERO);
        let (mut progress, mut moved_at) = (None, Duration::ZERO);
        loop {
            let standing = match self.role.call(mirror.standing(path.clone())).await {
                Ok(Some(_)) if !is_legal => {
                    let cause =
                        format!("a mirror fetches only a legal path of up to {PATH_BYTES} bytes");
                    return kept.map(|it| Some(found(it))).ok_or(Error::Invalid(cause));
                }
                Ok(Some(standing)) => standing,
                Ok(None) | Err(Error::Fabric(Failure::NoSuchKind(_))) => return Ok(None),
                // A whole mirror's files need no check.
                Err(_) if kept.as_ref().is_some_and(|it| !it.0.version.is_partial) => {
                    return Ok(kept.map(found));
                }
                Err(error) => return Err(error),
            };
            let first = first.get_or_insert_with(|| standing.clone());
            let had = kept.as_ref().and_then(|it| Edition::of(&it.1));
            if let Some(coming) = standing.coming.filter(|_| until == Until::Coming) {
                return Ok(Some(Found::Coming(coming)));
            } else if standing.held != had && read_at != Some(standing.number) {
                (kept, read_at) = (self.kept().await?, Some(standing.number));
            } else if let Some(verdict) = standing.verdict(first, &kept, waited) {
                return verdict.map(Some);
            } else if (standing.is_fetching || standing.is_silent && had.is_some())
                && !(standing.wants_look && until == Until::Coming)
            {
                if standing.progress.is_none() || standing.progress != progress {
                    (progress, moved_at) = (standing.progress, waited);
                }
                let has_moved = standing.read_bytes != first.read_bytes || progress.is_none();
                if until == Until::Progress && waited >= PROGRESS && has_moved {
                    return Ok(Some(Found::Waiting(standing.read_bytes)));
                } else if waited - moved_at >= STILL {
                    return Err(busy("the mirror's fetch of that file is not moving just now"));
                }
                waited += self.wait(waited).await?;
            } else {
                wishes += 1;
                let is_by_hand = kept.as_ref().map(|it| is_by_hand(&it.0.version));
                let wish = mirror.want(path.clone(), had, standing.number, is_by_hand);
                if wishes > WISHES || self.role.call(wish).await != Ok(true) {
                    return Err(busy("the mirror has too much to fetch just now"));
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
                match self.open(None, Until::Coming).await? {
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
