//! Stores what a new version adds, and commits it.
//!
//! Through the catalog, the holders are asked about every chunk that is left out, a batch at a
//! time. So whatever the fabric has lost is stored again.

use crate::catalog::{Commit, Draft, LEASE, MOST_ASKED, TRY_AGAIN};
use crate::page::{Page, join};
use crate::survey::Survey;
use crate::{Catalog, Chunk, Datasets, Error, Finding, Node, Result, Settings, Store, Version};
use alloc::{boxed::Box, collections::BTreeSet, format, string::String, vec::Vec};
use core::future::ready;
use core::pin::pin;
use futures_util::future::{Either, select, try_join_all};
use futures_util::{Stream, TryStreamExt, stream};
use selvedge_role::{Call, Stored};
use selvedge_types::file::overlap;
use selvedge_types::operation::{Failure, RoleError};
use selvedge_types::{Bytes, Duration, Hash};

/// How many chunks are remembered, so that a repeated one is sent once.
const RECENT: usize = 1 << 18;

/// How often a call to the catalog is sent, if its outcome is unknown.
const TRIES: u64 = 6;

/// While the catalog answers other calls, it gets one more try for so many chunks.
const CHUNKS_PER_TRY: u64 = 100;

/// A tree to publish.
pub trait Source {
    /// About the most bytes of chunks that wait for one question to the holders.
    const ASKED_BYTES: usize = 64 << 20;
    /// The most chunks that are being sent.
    const SENT: usize = 128;

    /// Gives each of the tree's chunks, and then its root.
    fn build(self) -> impl Stream<Item = Result<Built>>;
}

/// What a [`Source`] gives.
#[derive(Clone, Debug)]
pub enum Built {
    /// A chunk to store.
    Chunk(Unsent),
    /// The root's top page.
    Root(Node),
}

/// A copy of a [`Chunk`].
#[derive(Clone, Debug)]
pub struct Unsent {
    hash: Hash,
    bytes: Bytes,
    path: Vec<u8>,
    is_piece: bool,
}

impl From<Chunk<'_>> for Built {
    fn from(Chunk { hash, bytes, path, offset }: Chunk) -> Built {
        let (bytes, path) = (Bytes::copy_from_slice(bytes), path.into());
        Built::Chunk(Unsent { hash, bytes, path, is_piece: offset.is_some() })
    }
}

impl Unsent {
    /// Names its path if `error` is its takedown.
    fn blame(&self, error: Error) -> Error {
        if error.is_takedown() { taken_down("a chunk of", &self.path) } else { error }
    }
}

fn taken_down(what: &str, path: &[u8]) -> Error {
    let path = String::from_utf8_lossy(if path.is_empty() { b"." } else { path });
    Error::Invalid(format!(
        "{what} {path:?} has been taken down, so nothing was published; change it or leave it out"
    ))
}

fn refused(cause: String) -> Error {
    Failure::Refused { cause, retry_after: Duration::from_secs(1) }.into()
}

/// Groups the chunks by `most`, or by about `bytes`.
fn batches(
    chunks: impl Stream<Item = Result<Unsent>> + Unpin,
    (most, bytes): (usize, usize),
) -> impl Stream<Item = Result<Vec<Unsent>>> {
    let (mut chunks, mut batch, mut size) = (futures_util::StreamExt::fuse(chunks), Vec::new(), 0);
    stream::poll_fn(move |cx| {
        while batch.len() < most
            && size < bytes
            && let Some(chunk) = core::task::ready!(chunks.try_poll_next_unpin(cx)?)
        {
            size += chunk.bytes.len();
            batch.push(chunk);
        }
        size = 0;
        Some(core::mem::take(&mut batch)).filter(|it| !it.is_empty()).map(Ok).into()
    })
}

/// What else a publication does, in the same step.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// Retires all but this many of the newest versions.
    pub keep: Option<u64>,
    /// Changes the dataset's settings.
    pub settings: Settings,
}

impl<S: Store> Datasets<S> {
    /// Makes `source` the next version of `name`. Readers see all of it or none, whatever fails.
    /// After a failure, another call sends only what is still missing.
    pub async fn publish(
        &self,
        name: &str,
        source: impl Source,
        options: Options,
    ) -> Result<Version> {
        crate::check_name(name)?;
        let Options { keep, settings } = options;
        if keep == Some(0) {
            return Err(Error::Invalid("keep at least 1 version".into()));
        }
        let mut draft = self.0.call(Catalog::of(name).begin(name.into())).await?;
        draft.quota = settings.quota.unwrap_or(draft.quota);
        let mut added = 0;
        let stored = {
            let (upload, renewal) = (self.upload(&draft, source, &mut added), self.renew(&draft));
            match select(pin!(upload), pin!(renewal)).await {
                Either::Left((ended, _)) | Either::Right((ended, _)) => ended,
            }
        };
        let (id, pin) = (draft.id, draft.pin);
        let error = match stored {
            Ok(root) => match self.commit(Commit { draft, root, added, keep, settings }).await {
                Ok(version) => return Ok(version),
                Err(error) => error,
            },
            Err(error) => error,
        };
        let catalog = Catalog::of(name);
        match &error {
            Error::Fabric(Failure::Gone(cause)) => {
                self.0.call(catalog.abandon(name.into(), id, 0)).await?;
                self.0.call(catalog.replace_pin(pin)).await?;
                let cause = format!("{cause}{TRY_AGAIN}");
                return Err(refused(cause));
            }
            Error::Role(RoleError::Rejected(cause)) if cause.ends_with(TRY_AGAIN) => {
                drop(self.0.call(catalog.abandon(name.into(), id, 0)).await);
                return Err(refused(cause.clone()));
            }
            // What it has stored would go on counting against its token's quota.
            Error::Fabric(Failure::Forbidden(_)) => {
                drop(self.0.call(catalog.abandon(name.into(), id, added)).await);
                drop(self.0.call(catalog.free_now()).await);
            }
            // The lease ends by itself, and another call would only make the caller wait.
            Error::Fabric(Failure::Unknown(_)) => {}
            // What the catalog has refused is of no use to another try.
            Error::Role(_) => drop(self.0.call(catalog.abandon(name.into(), id, added)).await),
            _ => drop(self.0.call(catalog.abandon(name.into(), id, 0)).await),
        }
        Err(error)
    }

    async fn upload<T: Source>(&self, draft: &Draft, source: T, added: &mut u64) -> Result<Node> {
        let (mut root, mut recent) = (None, BTreeSet::new());
        let (mut survey, mut found) = (Survey::default(), 0);
        let chunks = source.build().try_filter_map(|built| {
            if recent.len() == RECENT {
                recent.clear();
            }
            ready(Ok(match built {
                Built::Chunk(it) => recent.insert((it.hash, it.is_piece)).then_some(it),
                Built::Root(node) => {
                    root = Some(node);
                    None
                }
            }))
        });
        let asks = draft.base.is_some() || draft.is_resumed;
        let most = (if asks { MOST_ASKED } else { 1 }, T::ASKED_BYTES);
        let questions = batches(Box::pin(chunks), most).map_ok(|it| self.ask(draft, it, asks));
        let answers = overlap(questions, if asks { 2 } else { T::SENT });
        let answers = answers.map_ok(|it| stream::iter(it.into_iter().map(Ok))).try_flatten();
        let writes = answers.try_filter_map(|(chunk, is_kept)| {
            match is_kept {
                false => return ready(Ok(Some(self.send(draft, chunk)))),
                true if draft.base.is_some() => {
                    survey.add(chunk.hash, &chunk.bytes, chunk.is_piece)
                }
                true => found += chunk.bytes.len() as u64,
            }
            ready(Ok(None))
        });
        let mut stored = overlap(writes, T::SENT);
        while let Some(bytes) = stored.try_next().await? {
            *added += bytes;
            crate::catalog::check_quota(&draft.name, *added, draft.quota)?;
        }
        drop(stored);
        *added += match draft.base {
            Some(base) => survey.beyond(&self.0, base.root).await?,
            None => found,
        };
        root.ok_or_else(|| Error::Invalid("the tree ended before its root".into()))
    }

    /// Says of each chunk whether the holders have put it under the draft's pin with no need of its
    /// bytes. Unless it `asks`, none is.
    async fn ask(
        &self,
        draft: &Draft,
        chunks: Vec<Unsent>,
        asks: bool,
    ) -> Result<Vec<(Unsent, bool)>> {
        for chunk in &chunks {
            if let Some(page) = (!chunk.is_piece).then(|| Page::decode(&chunk.bytes)).flatten() {
                let check = |(name, file): (&[u8], &crate::File)| {
                    self.check_ban(file.ban(), join(&chunk.path, name))
                };
                let checks = Vec::from_iter(page.files().map(check));
                try_join_all(checks).await?;
            }
        }
        let lacking = if asks { self.keep(draft, &chunks).await? } else { [(0, u32::MAX)].into() };
        let is_kept = |place| !lacking.iter().any(|&(from, to)| (from..to).contains(&place));
        Ok(chunks.into_iter().zip((0..).map(is_kept)).collect())
    }

    /// Gives the ranges of the chunks that must be sent.
    async fn keep(&self, draft: &Draft, chunks: &[Unsent]) -> Result<Vec<(u32, u32)>> {
        let hashes = Vec::from_iter(chunks.iter().map(|it| it.hash));
        let name = Hash::of(&Vec::from_iter(hashes.iter().flat_map(|it| it.0)));
        let call = || Catalog::of(&draft.name).keep(draft.clone(), hashes.clone());
        match self.settle(draft, ("keep", name), chunks.len() as u64, call).await? {
            Finding::Lacks(ranges) => Ok(ranges),
            Finding::TakenDown(hash) => {
                let chunk = chunks.iter().find(|it| it.hash == hash);
                Err(taken_down("a chunk of", chunk.map_or(&[], |it| &it.path)))
            }
            Finding::Dropped(cause) => Err(Failure::Gone(cause).into()),
            Finding::Broken(cause) => Err(Error::Broken(cause)),
            Finding::Forbidden(cause) => Err(Failure::Forbidden(cause).into()),
            Finding::Unheard(cause) => Err(refused(cause)),
        }
    }

    async fn send(&self, draft: &Draft, chunk: Unsent) -> Result<u64> {
        self.0.put(draft.pin, chunk.bytes.clone()).await.map_err(|it| chunk.blame(it))?;
        Ok(chunk.bytes.len() as u64)
    }

    async fn check_ban(&self, ban: Hash, path: Vec<u8>) -> Result {
        if self.0.is_banned(ban).await? { Err(taken_down("the file", &path)) } else { Ok(()) }
    }

    /// Ends only with an error. No safety rests on it: it saves a long upload from being refused.
    async fn renew(&self, draft: &Draft) -> Result<Node> {
        loop {
            self.0.wait(LEASE / 4).await?;
            let _tried_again = self.0.call(Catalog::of(&draft.name).renew(draft.clone())).await;
        }
    }

    async fn commit(&self, commit: Commit) -> Result<Version> {
        let Commit { draft, root, .. } = &commit;
        let call = || Catalog::of(&draft.name).commit(commit.clone());
        self.settle(draft, ("commit", root.hash), root.totals.chunks, call).await
    }

    /// Waits for the end of a call that asks about so many `chunks`, which have this `name`.
    async fn settle<T: Stored>(
        &self,
        draft: &Draft,
        (method, name): (&str, Hash),
        chunks: u64,
        call: impl Fn() -> Call<T>,
    ) -> Result<T> {
        let (key, mut doubt) = (format!("{method}-{}-{name}", draft.id), None);
        let (mut left, mut more) = (TRIES, chunks / CHUNKS_PER_TRY);
        while left > 0 {
            left -= 1;
            match self.0.call_as(&key, call()).await {
                Err(Error::Fabric(unknown @ Failure::Unknown(_))) => doubt = Some(unknown),
                Err(Error::Fabric(Failure::Refused { retry_after, .. })) if left > 0 => {
                    self.0.wait(retry_after.min(Duration::from_secs(1))).await?;
                    continue;
                }
                // A refusal says nothing about the tries before it.
                Err(_) if doubt.is_some() => break,
                ended => return ended,
            }
            if more > 0 && self.0.call(Catalog::of(&draft.name).renew(draft.clone())).await.is_ok()
            {
                (left, more) = (TRIES, more - 1);
            }
        }
        Err(doubt.expect("every other outcome has been returned").into())
    }
}
