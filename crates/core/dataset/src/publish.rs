//! Stores what a new version adds, and commits it.

use crate::catalog::{Base, Commit, Draft, LEASE};
use crate::{Catalog, Datasets, Error, Known, Node, Result, Settings, Store, Survey, Version};
use alloc::{collections::BTreeSet, format};
use core::future::ready;
use core::pin::pin;
use futures_util::future::{Either, select};
use futures_util::{Stream, TryStreamExt};
use selvedge_types::file::overlap;
use selvedge_types::operation::{Failure, RoleError};
use selvedge_types::request::Refusal;
use selvedge_types::{Bytes, Duration, Hash};

/// The most chunks under way.
const WINDOW: usize = 128;

/// How many chunks are remembered, so that a repeated one is sent once.
const RECENT: usize = 1 << 18;

/// How often a commit whose outcome is unknown is sent.
const COMMITS: usize = 6;

/// A tree to publish.
pub trait Source {
    /// Builds the tree into a [`Survey`]. One that can be read only once gives an empty survey,
    /// and all the pages of the last version are then read.
    fn survey(&mut self) -> impl Future<Output = Result<Survey>>;

    /// Builds the tree, and gives each chunk that is not `known`, and then the root.
    fn build(self, known: Known) -> impl Stream<Item = Result<Built>>;
}

/// What a [`Source`] gives.
#[derive(Clone, Debug)]
pub enum Built {
    /// A chunk to store, with its hash.
    Chunk(Hash, Bytes),
    /// The root's top page.
    Root(Node),
}

/// What else a publication does, in the same step.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// Retires all but this many of the newest versions.
    pub keep: Option<u64>,
    /// Changes the dataset's settings.
    pub settings: Settings,
    /// Asks the holders about every chunk, and takes none on the last version's word.
    // Stores again what an accepted loss took. Off, since its requests follow the dataset and not
    // the change. Turn it on after `accept-loss` or `declare-lost`. See journal/datasets.md.
    pub repair: bool,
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
        let Options { keep, settings, repair } = options;
        if keep == Some(0) {
            return Err(Error::Invalid("keep at least 1 version".into()));
        }
        let mut draft = self.0.call(Catalog::of(name).begin(name.into())).await?;
        draft.base.take_if(|_| repair);
        draft.is_resumed |= repair;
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
            Error::Fabric(Failure::Gone(cause)) if !Refusal::is_takedown(cause) => {
                self.0.call(catalog.abandon(name.into(), id, 0)).await?;
                self.0.call(catalog.replace_pin(pin)).await?;
                let cause = format!("{cause}, so nothing was published; publish it again");
                return Err(Failure::Refused { cause, retry_after: Duration::from_secs(1) }.into());
            }
            // The lease ends by itself, and another call would only make the caller wait.
            Error::Fabric(Failure::Unknown(_)) => {}
            // What the catalog has refused is of no use to another try.
            Error::Role(_) => drop(self.0.call(catalog.abandon(name.into(), id, added)).await),
            _ => drop(self.0.call(catalog.abandon(name.into(), id, 0)).await),
        }
        Err(error)
    }

    async fn upload(
        &self,
        draft: &Draft,
        mut source: impl Source,
        added: &mut u64,
    ) -> Result<Node> {
        let known = match &draft.base {
            Some(base) if base.pin == draft.pin || self.has_its_pin(base).await? => {
                source.survey().await?.against(&self.0, base.root).await?
            }
            _ => Known::default(),
        };
        let (mut root, mut recent) = (None, BTreeSet::new());
        let writes = source.build(known).try_filter_map(|built| {
            if recent.len() == RECENT {
                recent.clear();
            }
            ready(Ok(match built {
                Built::Chunk(hash, bytes) => {
                    recent.insert(hash).then(|| self.store(draft, hash, bytes))
                }
                Built::Root(node) => {
                    root = Some(node);
                    None
                }
            }))
        });
        let mut stored = overlap(writes, WINDOW);
        while let Some(bytes) = stored.try_next().await? {
            *added += bytes;
            crate::catalog::check_quota(&draft.name, *added, draft.quota)?;
        }
        drop(stored);
        let root = root.ok_or_else(|| Error::Invalid("the tree ended before its root".into()))?;
        // A tree that adds nothing has yet to learn whether an operator has dropped the pin.
        if *added == 0 {
            self.0.keep(draft.pin, root.hash).await?;
        }
        Ok(root)
    }

    /// An operator may have dropped it, which no write under a later pin would show.
    async fn has_its_pin(&self, base: &Base) -> Result<bool> {
        match self.0.keep(base.pin, base.root).await {
            Err(Error::Fabric(Failure::Gone(_)) | Error::Role(RoleError::Rejected(_))) => Ok(false),
            kept => kept.map(|_| true),
        }
    }

    async fn store(&self, draft: &Draft, hash: Hash, bytes: Bytes) -> Result<u64> {
        let size = bytes.len() as u64;
        if !(draft.is_resumed && self.0.keep(draft.pin, hash).await?) {
            self.0.put(draft.pin, bytes).await?;
        }
        Ok(size)
    }

    /// Ends only with an error. No safety rests on it: it saves a long upload from being refused.
    async fn renew(&self, draft: &Draft) -> Result<Node> {
        loop {
            self.0.wait(LEASE / 4).await?;
            let _tried_again = self.0.call(Catalog::of(&draft.name).renew(draft.clone())).await;
        }
    }

    async fn commit(&self, commit: Commit) -> Result<Version> {
        let (catalog, mut doubt) = (Catalog::of(&commit.draft.name), None);
        for left in (0..COMMITS).rev() {
            match self.0.call(catalog.commit(commit.clone())).await {
                Err(Error::Fabric(unknown @ Failure::Unknown(_))) => doubt = Some(unknown),
                Err(Error::Fabric(Failure::Refused { retry_after, .. })) if left > 0 => {
                    self.0.wait(retry_after.min(Duration::from_secs(1))).await?;
                }
                // A refusal says nothing about the tries before it.
                Err(_) if doubt.is_some() => break,
                ended => return ended,
            }
        }
        Err(doubt.expect("every other outcome has been returned").into())
    }
}
