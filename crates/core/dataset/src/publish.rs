//! Stores what a new version adds, and commits it.
//!
//! It asks the holders about each chunk that it does not send, which has them read it, and so mends
//! whatever the base has lost. The commit's audit takes its word for nothing.

use crate::catalog::{Commit, Draft, LEASE, Opening, Receipt, TRY_AGAIN};
use crate::page::{Page, join};
use crate::survey::Survey;
use crate::{Catalog, Chunk, Datasets, Error, Kind, Node, Result, Settings, Store, Version};
use alloc::{boxed::Box, collections::BTreeSet, format, string::String, vec::Vec};
use core::future::ready;
use core::pin::pin;
use futures_util::future::{BoxFuture, Either, select, try_join_all};
use futures_util::{FutureExt, Stream, TryFutureExt, TryStreamExt};
use selvedge_role::Call;
use selvedge_types::file::overlap;
use selvedge_types::operation::{Failure, RoleError};
use selvedge_types::request::check_key;
use selvedge_types::{Bytes, Duration, Hash, SmolStr};

/// How many chunks are remembered, so that a repeated one is sent once.
const RECENT: usize = 1 << 18;

/// How often a commit whose outcome is unknown is sent.
const COMMITS: usize = 6;

/// How often a tree is looked at again, while other versions keep coming.
const SECOND_LOOKS: usize = 16;

/// How often it asks whether the commit of a large tree has ended.
const LOOK: Duration = Duration::from_millis(500);

/// How often a publisher whose quota is full asks whether its chunks have been freed.
const FREEING_LOOKS: usize = 8;

/// A tree to publish.
pub trait Source {
    /// The most chunks that the holders are being asked about.
    const ASKED: usize = 512;
    /// The most chunks that are being sent.
    const SENT: usize = 128;
    /// Whether its files have times that are worth comparing with the last version's.
    const IS_DATED: bool = false;

    /// Gives each of the tree's chunks, and then its root.
    fn build(self) -> impl Stream<Item = Result<Built>>;

    /// Whether it is meant to be published even if it has no file.
    fn allows_empty(&self) -> bool {
        false
    }

    /// Says so. It is off by default, since a bare mount point and a failed `tar` give such a tree,
    /// and `keep` would retire the real versions for it. Turn it on where a dataset may rightly
    /// have nothing. See journal/bugs/datasets/an-empty-tree-retired-everything.md.
    fn allow_empty(self, is_allowed: bool) -> Allowing<Self>
    where
        Self: Sized,
    {
        Allowing { empty: is_allowed, shrink: self.allows_shrink(), source: self }
    }

    /// Whether it is meant to retire versions that are much larger.
    fn allows_shrink(&self) -> bool {
        false
    }

    /// Says so. It is off by default, since a stray file in a bare mount point gives such a tree.
    /// Turn it on once you have looked at the tree, or where its size rightly varies. See
    /// journal/bugs/datasets/keep-retired-for-an-unsound-successor.md.
    fn allow_shrink(self, is_allowed: bool) -> Allowing<Self>
    where
        Self: Sized,
    {
        Allowing { empty: self.allows_empty(), shrink: is_allowed, source: self }
    }

    /// What can tell later whether the tree is still as it was built, if anything can.
    fn second_look(&self) -> Option<SecondLook> {
        None
    }
}

/// Says whether a tree is still as it was built.
pub type SecondLook = Box<dyn Fn() -> BoxFuture<'static, bool> + Send + Sync>;

/// What [`Source::allow_empty`] and [`Source::allow_shrink`] give.
#[derive(Clone, Debug)]
pub struct Allowing<T> {
    source: T,
    empty: bool,
    shrink: bool,
}

impl<T: Source> Source for Allowing<T> {
    const ASKED: usize = T::ASKED;
    const SENT: usize = T::SENT;
    const IS_DATED: bool = T::IS_DATED;

    fn build(self) -> impl Stream<Item = Result<Built>> {
        self.source.build()
    }

    fn allows_empty(&self) -> bool {
        self.empty
    }

    fn allows_shrink(&self) -> bool {
        self.shrink
    }

    fn second_look(&self) -> Option<SecondLook> {
        self.source.second_look()
    }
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
    pub(crate) hash: Hash,
    pub(crate) bytes: Bytes,
    pub(crate) path: Vec<u8>,
    pub(crate) is_piece: bool,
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

fn no_root() -> Error {
    Error::Invalid("the tree ended before its root".into())
}

fn contested() -> Error {
    Failure::Unknown("another try of this commit may make a version, or has; send it again".into())
        .into()
}

/// Builds a tree, and stores none of it.
pub(crate) async fn root_of(source: impl Source) -> Result<Node> {
    let mut built = pin!(source.build());
    loop {
        if let Built::Root(root) = built.try_next().await?.ok_or_else(no_root)? {
            return Ok(root);
        }
    }
}

fn taken_down(what: &str, path: &[u8]) -> Error {
    let path = String::from_utf8_lossy(if path.is_empty() { b"." } else { path });
    Error::Invalid(format!(
        "{what} {path:?} has been taken down, so nothing was published; change it or leave it out"
    ))
}

/// What else a publication does, in the same step.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// Retires all but this many of the newest versions.
    pub keep: Option<u64>,
    /// Changes the dataset's settings.
    pub settings: Settings,
}

impl Options {
    pub(crate) fn begin(&self, name: &str, opening: Option<Opening>) -> Result<Call<Draft>> {
        crate::check_name(name)?;
        if self.keep == Some(0) {
            return Err(Error::Invalid("keep at least 1 version".into()));
        }
        Ok(Catalog::of(name).begin(name.into(), opening))
    }
}

impl<S: Store> Datasets<S> {
    /// Like [`Datasets::publish`], but a dataset's publications with the same `key` count as one.
    pub async fn publish_once(
        &self,
        name: &str,
        source: impl Source,
        options: Options,
        key: SmolStr,
    ) -> Result<Version> {
        let Some(receipt) = self.receipt(name, &key).await? else {
            return self.publish_as(name, source, options, Some(key.into())).await;
        };
        Ok(receipt.answer(root_of(source).await?, options.keep, options.settings)?)
    }

    pub(crate) async fn receipt(&self, name: &str, key: &str) -> Result<Option<Receipt>> {
        check_key(key).map_err(Error::Invalid)?;
        self.0.call(Catalog::of(name).receipt(name.into(), key.into())).await
    }

    /// Makes `source` the next version of `name`. Readers see all of it or none, whatever fails.
    /// After a failure, another call sends only what is still missing.
    ///
    /// A tree that differs from the latest version's in nothing but times gives that version, and
    /// `options` still apply. One with no file is refused unless it [allows](Source::allow_empty) that.
    pub async fn publish(
        &self,
        name: &str,
        source: impl Source,
        options: Options,
    ) -> Result<Version> {
        self.publish_as(name, source, options, None).await
    }

    async fn publish_as(
        &self,
        name: &str,
        source: impl Source,
        options: Options,
        key: Option<String>,
    ) -> Result<Version> {
        let look = source.second_look();
        let looks_again = look.is_some();
        let mut commit =
            Commit { looks_again, ..self.prepare_as(name, source, options, key).await? };
        let mut sent = self.send_commit(&commit).await;
        for left in (0..SECOND_LOOKS).rev() {
            let is_overtaken = sent.as_ref().is_err_and(Error::is_overtaken);
            let Some(look) = look.as_ref().filter(|_| is_overtaken) else { break };
            commit.looked_at = Some(self.0.call(Catalog::of(name).revision(name.into())).await?);
            let seen = self.latest(name).await?.map_or(0, |it| it.number);
            if !self.renewing(&commit.draft, look().map(Ok)).await? {
                break;
            }
            // Beside a busy writer no look is the last, but this one has outlasted many versions.
            (commit.seen, commit.looks_again) = (Some(seen), left > 0);
            sent = self.send_commit(&commit).await;
        }
        self.end_commit(&commit, sent).await
    }

    /// The first half of [`publish`](Datasets::publish): stores the tree, and changes no dataset.
    pub async fn prepare(
        &self,
        name: &str,
        source: impl Source,
        options: Options,
    ) -> Result<Commit> {
        self.prepare_as(name, source, options, None).await
    }

    async fn prepare_as<T: Source>(
        &self,
        name: &str,
        source: T,
        options: Options,
        key: Option<String>,
    ) -> Result<Commit> {
        let opening = key.is_some().then(|| Opening { key: key.clone(), base: None });
        let draft = self.0.call(options.begin(name, opening)?).await?;
        let seen = T::IS_DATED.then(|| draft.base.map_or(0, |it| it.number));
        Ok(Commit { seen, ..self.fill(draft, source, options, key).await? })
    }

    /// The second half. A repeat gives the same version.
    pub async fn commit(&self, commit: Commit) -> Result<Version> {
        self.end_commit(&commit, self.send_commit(&commit).await).await
    }

    pub(crate) async fn end_commit(
        &self,
        commit: &Commit,
        sent: Result<Version>,
    ) -> Result<Version> {
        match sent {
            // The draft keeps its audit for the next try.
            refused @ Err(Error::Fabric(Failure::Refused { .. })) => refused,
            Err(error) => match self.give_up(&commit.draft, &commit.key, commit.added, error).await
            {
                error if error == contested() => {
                    let made = self.0.call(Catalog::of(&commit.draft.name).outcome(commit.clone()));
                    match made.await {
                        Err(Error::Fabric(_)) => Err(error),
                        made => made?.ok_or(error),
                    }
                }
                error => Err(error),
            },
            made => made,
        }
    }

    pub(crate) async fn fill(
        &self,
        mut draft: Draft,
        source: impl Source,
        options: Options,
        key: Option<String>,
    ) -> Result<Commit> {
        let Options { keep, settings } = options;
        draft.quota = settings.quota.unwrap_or(draft.quota);
        let (mut added, allows_empty, allows_shrink) =
            (0, source.allows_empty(), source.allows_shrink());
        match self.renewing(&draft, self.upload(&draft, source, &mut added)).await {
            Ok(commit) => {
                Ok(Commit { added, keep, settings, allows_empty, allows_shrink, key, ..commit })
            }
            Err(error) => Err(self.give_up(&draft, &key, added, error).await),
        }
    }

    /// Ends a draft that has met `error`, and gives what its publisher is to be told. No refusal is
    /// final until the catalog has said that no other try has made a version, or may yet.
    pub(crate) async fn give_up(
        &self,
        draft: &Draft,
        key: &Option<String>,
        added: u64,
        error: Error,
    ) -> Error {
        let catalog = Catalog::of(&draft.name);
        let settle = |unwanted| self.0.call(catalog.settle(draft.clone(), key.clone(), unwanted));
        let refused =
            |cause| Failure::Refused { cause, retry_after: Duration::from_secs(1) }.into();
        let is_over_quota = matches!(error, Error::Fabric(Failure::Forbidden(_))) && added > 0;
        let settled = match &error {
            Error::Fabric(Failure::Gone(cause)) => {
                let replaced = settle(0).and_then(|_| self.0.call(catalog.replace_pin(draft.pin)));
                return replaced
                    .await
                    .err()
                    .unwrap_or_else(|| refused(format!("{cause}{TRY_AGAIN}")));
            }
            // The lease ends by itself, and another call would only make the caller wait.
            Error::Fabric(Failure::Unknown(_)) => return error,
            // Its sender may commit it again, from the newest revision.
            _ if error.is_outdated() => return error,
            Error::Role(RoleError::Rejected(cause)) if cause.ends_with(TRY_AGAIN) => {
                drop(settle(0).await);
                return refused(cause.clone());
            }
            // What has been refused is of no use to another try.
            _ => {
                settle(if is_over_quota || matches!(error, Error::Role(_)) { added } else { 0 })
                    .await
            }
        };
        if is_over_quota && settled.is_ok() {
            // What it has stored would keep its quota full.
            drop(self.free_soon(&draft.name).await);
        }
        match settled {
            _ if matches!(error, Error::Fabric(Failure::Refused { .. })) => error,
            Ok(false) => contested(),
            Err(Error::Fabric(Failure::Refused { .. } | Failure::Unknown(_)))
                if key.is_some() || error.is_conflict() =>
            {
                contested()
            }
            _ => error,
        }
    }

    /// Has a walk begin, and waits a little for its end.
    async fn free_soon(&self, name: &str) -> Result {
        let catalog = Catalog::of(name);
        self.0.call(catalog.free_now()).await?;
        for _ in 0..FREEING_LOOKS {
            let is_freeing = self.0.call(catalog.is_freeing()).await?;
            // A view follows the walk's end.
            self.0.wait(LOOK).await?;
            if !is_freeing {
                break;
            }
        }
        Ok(())
    }

    /// Gives a commit with what it has found of the tree.
    async fn upload<T: Source>(&self, draft: &Draft, source: T, added: &mut u64) -> Result<Commit> {
        let (mut root, mut recent) = (None, BTreeSet::new());
        let (mut survey, mut found) = (Survey::default(), 0);
        let mut newest_time = None;
        let built = pin!(source.build());
        let questions = built.try_filter_map(|built| {
            if recent.len() == RECENT {
                recent.clear();
            }
            ready(Ok(match built {
                Built::Chunk(it) => {
                    recent.insert((it.hash, it.is_piece)).then(|| self.ask(draft, it))
                }
                Built::Root(node) => {
                    root = Some(node);
                    None
                }
            }))
        });
        let writes = overlap(questions, T::ASKED).try_filter_map(|(chunk, is_kept, time)| {
            newest_time = newest_time.max(time);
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
        let root = root.ok_or_else(no_root)?;
        let mut commit = Commit { newest_time, ..Commit::of(draft.clone(), root) };
        if let Some(base) = draft.base
            && (T::IS_DATED || base.bytes == Some(root.totals.bytes))
            // The base may have been freed or lost, which must not stop a publication.
            && let Ok(difference) = self.compare(root, Node { hash: base.root, ..root }, T::IS_DATED).await
        {
            if T::IS_DATED {
                commit.oldest_change = Some(difference.oldest);
                commit.newest_time = Some(difference.newest);
            }
            commit.same_as = Some(base.root).filter(|_| difference.is_only_times);
        }
        Ok(commit)
    }

    /// Says whether the holders have put a chunk under the draft's pin with no need of its bytes,
    /// and gives the latest time of a file in it.
    async fn ask(&self, draft: &Draft, chunk: Unsent) -> Result<(Unsent, bool, Option<i64>)> {
        let mut newest_time = None;
        if !chunk.is_piece
            && let Some(page) = Page::decode(&chunk.bytes)
        {
            let check = |(name, file): (&[u8], &crate::File)| {
                self.check_ban(file.ban(), join(&chunk.path, name))
            };
            let checks = Vec::from_iter(page.files().map(check));
            try_join_all(checks).await?;
            if let Page::Entries(entries) = &page {
                let files = entries.iter().filter(|it| matches!(it.kind, Kind::File(_)));
                newest_time = files.map(|it| it.modified.seconds).max();
            }
        }
        let is_kept = (draft.base.is_some() || draft.is_resumed)
            && self.0.keep(draft.pin, chunk.hash).await.map_err(|it| chunk.blame(it))?;
        Ok((chunk, is_kept, newest_time))
    }

    async fn send(&self, draft: &Draft, chunk: Unsent) -> Result<u64> {
        self.0.put(draft.pin, chunk.bytes.clone()).await.map_err(|it| chunk.blame(it))?;
        Ok(chunk.bytes.len() as u64)
    }

    async fn check_ban(&self, ban: Hash, path: Vec<u8>) -> Result {
        if self.0.is_banned(ban).await? { Err(taken_down("the file", &path)) } else { Ok(()) }
    }

    /// Keeps a draft open while `work` runs.
    pub(crate) async fn renewing<T>(
        &self,
        draft: &Draft,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        match select(pin!(work), pin!(self.renew(draft))).await {
            Either::Left((ended, _)) | Either::Right((ended, _)) => ended,
        }
    }

    /// Ends only with an error. No safety rests on it: it saves a long upload from being refused.
    async fn renew<T>(&self, draft: &Draft) -> Result<T> {
        loop {
            self.0.wait(LEASE / 4).await?;
            let _tried_again = self.0.call(Catalog::of(&draft.name).renew(draft.clone())).await;
        }
    }

    pub(crate) async fn send_commit(&self, commit: &Commit) -> Result<Version> {
        let (catalog, mut doubt) = (Catalog::of(&commit.draft.name), None);
        for left in (0..COMMITS).rev() {
            let send = |basis| self.0.call(catalog.commit(Commit { basis, ..commit.clone() }));
            match self.change(&commit.draft.name, send).await {
                Err(Error::Fabric(unknown @ Failure::Unknown(_))) => {
                    doubt = Some(unknown);
                    let Draft { name, id, .. } = &commit.draft;
                    while self.0.call(catalog.is_committing(name.clone(), *id)).await == Ok(true) {
                        self.0.wait(LOOK).await?;
                    }
                }
                Err(Error::Fabric(Failure::Refused { retry_after, .. })) if left > 0 => {
                    self.0.wait(retry_after.min(Duration::from_secs(1))).await?;
                }
                // A refusal says nothing about the tries before it, unless the draft was found open.
                Err(error) if doubt.is_some() && !error.has_moved() => break,
                ended => return ended,
            }
        }
        Err(doubt.expect("every other outcome has been returned").into())
    }
}
