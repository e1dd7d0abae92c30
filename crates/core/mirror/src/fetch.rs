//! Reads one file into chunks, and judges its body, for both sorts of mirror.
//!
//! **A body counts only if it has the length that the origin states and the file has not changed
//! meanwhile, or if two reads agree.** Validators and looks only save the second read.

use crate::notice::{self, Before, begins_as_page};
use crate::slice::shown;
use crate::trail::{Blazer, STRIDE, Trail};
use crate::{Fault, Origin, Source, Validator};
use alloc::{format, vec::Vec};
use core::pin::pin;
use core::sync::atomic::{AtomicU64, Ordering::Relaxed};
use futures_util::future::{Either, select};
use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt, stream};
use selvedge_dataset::{Chunk, Cuts, Datasets, Error, Fabric, File, FileBuilder, Kind};
use selvedge_dataset::{Modified, Sink, Store};
use selvedge_role::stored;
use selvedge_types::file::overlap;
use selvedge_types::{Bytes, Duration, Hash, PinId};

/// How often a file that changes under its reader is begun.
const TRIES: u32 = 3;
/// A server reads so much of a file at once.
const AT_ONCE: u64 = 32 << 10;
/// So many looks find again the one of several servers that has begun a file.
pub(crate) const LOOKS: u32 = 8;

/// The time between two looks at a file that is being read doubles from the first up to the second.
const FIRST_LOOK: Duration = Duration::from_millis(250);
const LAST_LOOK: Duration = Duration::from_secs(16);

/// Why work goes no further.
pub(crate) enum Stop {
    Origin(Fault),
    /// The origin has more than the mirror may store.
    Excess(Fault),
    Fabric(Error),
}

impl From<Fault> for Stop {
    fn from(fault: Fault) -> Stop {
        Stop::Origin(fault)
    }
}

impl From<Error> for Stop {
    fn from(error: Error) -> Stop {
        Stop::Fabric(error)
    }
}

/// What shows that a file has changed while it was read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Rigour {
    /// The next pass does.
    NextPass,
    /// The fetch must.
    Alone,
    /// The same, but a file that never rests is taken as it comes.
    Drift,
}

/// A chunk of a file.
pub(crate) struct Cut {
    pub bytes: Bytes,
    pub hash: Hash,
    pub is_piece: bool,
}

#[derive(Default)]
struct Cutting(Vec<Cut>);

impl Sink for Cutting {
    fn chunk(&mut self, Chunk { bytes, hash, offset, .. }: Chunk) -> Result<(), Error> {
        self.0.push(Cut { bytes: Bytes::copy_from_slice(bytes), hash, is_piece: offset.is_some() });
        Ok(())
    }
}

/// What an origin has said of a file that is taken down, so that it is not stored again.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Ban {
    /// The start of its path's hash.
    path: u64,
    time: (i64, u32),
    bytes: Option<u64>,
}

impl Ban {
    /// How many a whole mirror remembers.
    pub const MOST: usize = 1024;

    fn mark(path: &[u8]) -> u64 {
        u64::from_le_bytes(*Hash::of(path).0.first_chunk().expect("a hash has 32 bytes"))
    }

    /// A `time` with no fraction stands for no validator.
    pub fn of(path: &[u8], time: Modified, bytes: Option<u64>) -> Option<Ban> {
        let time = (time.seconds, time.nanos);
        (time.1 > 0).then(|| Ban { path: Ban::mark(path), time, bytes })
    }

    pub fn among(all: &[Ban], path: &[u8]) -> Option<Ban> {
        let path = all.first().map(|_| Ban::mark(path))?;
        all.iter().find(|it| it.path == path).copied()
    }

    /// Puts it last, in place of any other of its path.
    pub fn join(self, all: &mut Vec<Ban>) {
        all.retain(|it| it.path != self.path);
        all.push(self);
        all.drain(..all.len().saturating_sub(Ban::MOST));
    }

    pub fn covers(&self, source: &Source, validator: &Validator) -> bool {
        let Modified { seconds, nanos } = validator.time(source);
        self.time == (seconds, nanos) && self.bytes.zip(validator.bytes).is_none_or(|(a, b)| a == b)
    }
}

/// Whoever wants the file.
pub(crate) trait Taker: Sync {
    /// Whether it has the file of this validator.
    fn has(&self, validator: &Validator) -> bool;

    /// What it knows to be taken down at this path.
    fn ban(&self) -> Option<Ban>;

    /// How far an earlier owner has come at this path.
    fn trail(&self) -> Option<&Trail> {
        None
    }

    /// What hears how far this one has come, if anything does.
    fn on_trail(&self) -> Option<&(dyn Fn(Trail) + Sync)> {
        None
    }

    /// Hears of each piece that an earlier owner has stored, in order and before all others.
    fn on_noted(&self, _hash: Hash, _bytes: u64) {}

    /// Hears that so many more bytes have come.
    fn on_read(&self, _bytes: u64) {}

    /// Refuses a file that has at least this size. `is_stated` if the origin has said so in advance.
    fn admit(&self, bytes: u64, is_stated: bool) -> Result<(), Stop>;

    /// Says whether readers are given this body as it comes.
    fn streams(&self, _validator: &Validator) -> bool {
        false
    }

    /// Hears that so many bytes of such a body are of its validator.
    fn on_confirmed(&self, _bytes: u64) {}

    /// Hears of each chunk that has been stored, in order.
    fn on_stored(&self, hash: Hash, bytes: u64, is_piece: bool) -> Result<(), Stop>;
}

pub(crate) enum Got {
    Same,
    Absent,
    /// The file is taken down, or one of its chunks is.
    Banned(Option<Ban>),
    /// With its last chunks, which have yet to be [stored](store).
    File(Validator, File, Vec<Cut>),
}

pub(crate) struct Fetch<'a, S, O> {
    pub datasets: &'a Datasets<S>,
    pub origin: &'a O,
    pub source: &'a Source,
    pub path: &'a [u8],
    pub pin: PinId,
    pub cuts: Cuts,
    /// How many chunks may be under way.
    pub window: usize,
    pub rigour: Rigour,
    /// What an earlier read has given.
    pub had: Option<Hash>,
    pub before: Before<'a>,
}

type Opened<'a> = (Validator, BoxStream<'a, Result<Bytes, Fault>>, Option<Trail>);

/// Stores chunks as they come, and gives each one's hash and size, and whether it is a piece.
fn storing<'a, S: Fabric>(
    datasets: &'a Datasets<S>,
    pin: PinId,
    chunks: BoxStream<'a, Result<Cut, Stop>>,
    window: usize,
) -> BoxStream<'a, Result<(Hash, u64, bool), Stop>> {
    let put = move |Cut { bytes, hash, is_piece }| async move {
        let size = bytes.len() as u64;
        datasets.0.put(pin, bytes).await?;
        Ok((hash, size, is_piece))
    };
    overlap(chunks.map_ok(put).boxed(), window).boxed()
}

/// The same, and tells `taker`.
pub(crate) async fn store<S: Fabric>(
    datasets: &Datasets<S>,
    pin: PinId,
    chunks: BoxStream<'_, Result<Cut, Stop>>,
    window: usize,
    taker: &(dyn Fn(Hash, u64, bool) -> Result<(), Stop> + Sync),
) -> Result<(), Stop> {
    let mut stored = storing(datasets, pin, chunks, window);
    while let Some((hash, size, is_piece)) = stored.try_next().await? {
        taker(hash, size, is_piece)?;
    }
    Ok(())
}

impl<S: Fabric, O: Origin> Fetch<'_, S, O> {
    pub async fn run(&self, taker: &impl Taker) -> Result<Got, Stop> {
        for tries in 1..=TRIES {
            let trail = taker.trail().filter(|_| tries == 1);
            let Some((validator, body, trail)) = self.open(trail).await? else {
                return Ok(Got::Absent);
            };
            if taker.has(&validator) {
                return Ok(Got::Same);
            } else if taker.ban().is_some_and(|it| it.covers(self.source, &validator)) {
                return Ok(Got::Banned(taker.ban()));
            }
            let banned =
                |it: &Validator| Got::Banned(Ban::of(self.path, it.time(self.source), it.bytes));
            validator.bytes.map_or(Ok(()), |it| taker.admit(it, true))?;
            let body = self.unless_notice(&validator, body).await?;
            let streams = taker.streams(&validator);
            let (file, rest) = match self.take(&validator, body, trail, streams, taker).await {
                Err(Stop::Fabric(error)) if error.is_takedown() => return Ok(banned(&validator)),
                taken => taken?,
            };
            let validator = match self.judge(&validator, &file, streams, taker).await? {
                Some(validator) => validator,
                None if streams => break,
                None if tries == TRIES && self.is_whole_alone(&validator, &file) => {
                    Validator::default()
                }
                None => continue,
            };
            let is_banned = rest.iter().any(|it| self.datasets.0.knows_ban(&it.hash))
                || self.datasets.0.is_banned(file.ban()).await?;
            return Ok(if is_banned {
                banned(&validator)
            } else {
                Got::File(validator, file, rest)
            });
        }
        let cause = "changed at the origin while it was read, or came cut short";
        Err(Fault::new(format!("{} {cause}", shown(self.path))).into())
    }

    /// Gives a body, with its trail if it can have one. What that has noted comes from the fabric.
    async fn open(&self, known: Option<&Trail>) -> Result<Option<Opened<'_>>, Fault> {
        let trail_of = |it: &Validator| Trail::of(self.path, self.source, it);
        if let Some(known) = known
            && let Some((validator, rest)) = self.origin.read_from(self.path, known.stored).await?
            && trail_of(&validator).is_some_and(|it| it.is_of_same_file(known))
        {
            let body = known.read(self.datasets, self.window / 4).chain(rest).boxed();
            return Ok(Some((validator, body, Some(known.clone()))));
        }
        let Some((validator, body)) = self.origin.read(self.path).await? else { return Ok(None) };
        let trail = trail_of(&validator);
        Ok(Some((validator, body, trail)))
    }

    async fn unless_notice<'b>(
        &self,
        validator: &Validator,
        mut body: BoxStream<'b, Result<Bytes, Fault>>,
    ) -> Result<BoxStream<'b, Result<Bytes, Fault>>, Stop> {
        if validator.page.is_none() {
            return Ok(body);
        }
        let Some(start) = body.try_next().await? else { return Ok(stream::empty().boxed()) };
        if begins_as_page(&start) {
            notice::check(self.datasets, self.path, self.before, validator).await?;
        }
        Ok(stream::iter([Ok(start)]).chain(body).boxed())
    }

    /// Stores a body's chunks, and leaves a trail if the taker wants one.
    async fn keep(
        &self,
        chunks: BoxStream<'_, Result<Cut, Stop>>,
        trail: Option<Trail>,
        taker: &impl Taker,
    ) -> Result<(), Stop> {
        let Some((mut blazer, tell)) = trail.map(Blazer::new).zip(taker.on_trail()) else {
            let stored = |hash, bytes, is_piece| taker.on_stored(hash, bytes, is_piece);
            return store(self.datasets, self.pin, chunks, self.window, &stored).await;
        };
        let mut noted = blazer.trail.stored;
        let chunks = chunks.try_filter(move |it| {
            let is_noted = it.is_piece && noted > 0;
            if is_noted {
                noted = noted.saturating_sub(it.bytes.len() as u64);
                taker.on_noted(it.hash, it.bytes.len() as u64);
            }
            core::future::ready(!is_noted)
        });
        let mut stored = storing(self.datasets, self.pin, chunks.boxed(), self.window);
        let mut stride = pin!(self.datasets.0.sleep(STRIDE));
        loop {
            let is_due = match select(stride.as_mut(), stored.try_next()).await {
                Either::Left(_) => true,
                Either::Right((next, _)) => {
                    let Some((hash, bytes, is_piece)) = next? else { return Ok(()) };
                    taker.on_stored(hash, bytes, is_piece)?;
                    is_piece && blazer.add(hash, bytes)
                }
            };
            if is_due {
                if blazer.note(self.datasets, self.pin).await? {
                    tell(blazer.trail.clone());
                }
                stride.set(self.datasets.0.sleep(STRIDE));
            }
        }
    }

    /// Reads a body to its end.
    async fn take(
        &self,
        validator: &Validator,
        body: BoxStream<'_, Result<Bytes, Fault>>,
        trail: Option<Trail>,
        streams: bool,
        taker: &impl Taker,
    ) -> Result<(File, Vec<Cut>), Stop> {
        let (mut file, read) = (FileBuilder::new(self.cuts, b""), &AtomicU64::new(0));
        {
            let chunks = body.map(|bytes| {
                let (bytes, mut cut) = (bytes?, Cutting::default());
                let size = read.fetch_add(bytes.len() as u64, Relaxed) + bytes.len() as u64;
                taker.admit(size, validator.bytes.is_some_and(|it| size <= it))?;
                taker.on_read(bytes.len() as u64);
                file.write(&bytes, &mut cut)?;
                Ok::<_, Stop>(stream::iter(cut.0).map(Ok))
            });
            let reading = self.keep(chunks.try_flatten().boxed(), trail, taker);
            // A reader of a range need not wait for the end of the file.
            let confirming = async {
                let (mut pause, mut is_same) = (FIRST_LOOK, streams);
                while is_same {
                    self.datasets.0.sleep(pause).await;
                    pause = LAST_LOOK.min(2 * pause);
                    let so_far = read.load(Relaxed);
                    let Ok(now) = self.look().await else { continue };
                    is_same = now.is_some_and(|it| it.agrees(self.source, validator));
                    if is_same {
                        taker.on_confirmed(so_far);
                    }
                }
                core::future::pending().await
            };
            select(pin!(reading), pin!(confirming)).await.factor_first().0?;
        }
        let mut rest = Cutting::default();
        let Kind::File(file) = file.finish(false, &mut rest)? else {
            unreachable!("a file's builder gives a file")
        };
        Ok((file, rest.0))
    }

    /// What the origin says of the file now. No look that has failed decides that.
    async fn look(&self) -> Result<Option<Validator>, Fault> {
        match self.origin.look(self.path).await {
            Ok(Some(validator)) => Ok(Some(validator)),
            _ => Ok(self.origin.read(self.path).await?.map(|it| it.0)),
        }
    }

    /// Gives the validator under which `file` is to be kept, unless it is in doubt.
    async fn judge(
        &self,
        first: &Validator,
        file: &File,
        streams: bool,
        taker: &impl Taker,
    ) -> Result<Option<Validator>, Fault> {
        let has_size = |it: &Validator| it.bytes == Some(file.bytes());
        let agrees = |now: &Validator| !now.is_fresh && now.agrees(self.source, first);
        if first.bytes.is_some() && !has_size(first) {
            return Ok(None);
        } else if self.had == Some(file.hash())
            || has_size(first) && self.rigour == Rigour::NextPass
            || !first.is_fresh
                && self
                    .look()
                    .await?
                    .is_some_and(|it| agrees(&it) && (has_size(first) || has_size(&it)))
        {
            return Ok(Some(first.clone()));
        }
        let Some((second, mut body)) = self.origin.read(self.path).await? else { return Ok(None) };
        let (mut hasher, mut read) = (blake3::Hasher::new(), 0);
        while read <= file.bytes()
            && let Some(bytes) = body.try_next().await?
        {
            hasher.update(&bytes[..(file.bytes() - read).min(bytes.len() as u64) as usize]);
            read += bytes.len() as u64;
            taker.on_read(bytes.len() as u64);
        }
        drop(body);
        if *hasher.finalize().as_bytes() != file.hash().0 {
            return Ok(None);
        } else if read > file.bytes() {
            // It has only grown since, as a log does.
            return Ok((self.rigour == Rigour::Drift && has_size(first)).then(Validator::default));
        } else if second.bytes.is_some() && !has_size(&second) {
            return Ok(None);
        }
        // Readers hold the first validator's bytes, so they go on if the origin still gives that.
        for _ in 0..if streams && !agrees(&second) { LOOKS } else { 0 } {
            if self.look().await?.is_some_and(|it| agrees(&it)) {
                return Ok(Some(first.clone()));
            }
        }
        Ok(Some(second))
    }

    /// Whether one read is enough for a file that no two reads find alike: the origin makes it for each
    /// request, or it is small and drift is allowed.
    fn is_whole_alone(&self, validator: &Validator, file: &File) -> bool {
        let is_made = validator.modified.is_none() && validator.tag.is_none();
        let is_framed =
            !validator.may_be_cut && validator.bytes.is_none_or(|it| it == file.bytes());
        is_framed && (is_made || self.rigour == Rigour::Drift && file.bytes() <= AT_ONCE)
    }
}
