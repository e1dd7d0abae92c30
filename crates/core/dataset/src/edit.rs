//! Makes a version by changing some files of the latest.
//!
//! **The catalog takes an edit only onto the version that it was laid over.** If another has come,
//! it waits for [its turn](crate::turns), and is laid over the latest then, unless both change one path.

use crate::catalog::{Base, Commit, Edited, Opening};
use crate::graft::{Deletions, Graft, Layers};
use crate::{Catalog, Cuts, Datasets, Error, Kind, Node, Options, Result, Source, Store, Version};
use alloc::{format, string::String, vec::Vec};
use percent_encoding::percent_decode_str;
use selvedge_types::operation::{Failure, RoleError};
use selvedge_types::{Duration, Hash, PinId, SmolStr};
use serde::{Deserialize, Serialize};

/// How often an edit is laid over a newer version, while others keep getting ahead of it.
const TRIES: usize = 256;

/// What an edit puts is audited by itself if it has more chunks than this.
const LARGE: u64 = 256;

/// What an edit does beside putting files.
#[derive(Clone, Debug, Default)]
pub struct Edit {
    /// Files and folders to delete first. The base must have each.
    pub delete: Vec<Vec<u8>>,
    /// The version that its author has seen, or else the latest when it begins.
    pub base: Option<u64>,
    /// How long ago it began, if this is a later try.
    pub age: Duration,
    /// A dataset's edits and publications with the same key count as one.
    pub key: Option<SmolStr>,
    /// How pages are cut.
    pub cuts: Cuts,
}

/// What it takes to lay an edit over another version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    base: Option<Node>,
    puts: Node,
    /// As in a URL.
    delete: Vec<String>,
    #[serde(skip)]
    cuts: Cuts,
}

impl Change {
    /// The tree of what it puts.
    pub fn puts(&self) -> Node {
        self.puts
    }
}

impl Edit {
    /// Stands for all that the edit asks for.
    fn digest(&self, puts: Node) -> Hash {
        let asked = postcard::to_allocvec(&(puts.hash, &self.delete, self.base));
        Hash::of(&asked.expect("it has only encodable fields"))
    }
}

fn deletions<P: AsRef<[u8]>>(paths: impl Iterator<Item = P>) -> Result<Deletions> {
    let mut all = Deletions::default();
    for path in paths {
        all.add(path.as_ref())?;
    }
    Ok(all)
}

impl<S: Store> Datasets<S> {
    /// Makes the next version from the latest: deletes some paths, and then adds or replaces the files
    /// that `puts` has. Its cost follows the change. A dataset with no version begins empty.
    ///
    /// Edits at the same time all stand, unless two change one path. The later one then ends with a
    /// [conflict](Error::is_conflict). One that changes nothing gives the latest version.
    pub async fn edit(
        &self,
        name: &str,
        puts: impl Source,
        edit: Edit,
        options: Options,
    ) -> Result<Version> {
        if let Some(key) = &edit.key
            && let Some(receipt) = self.receipt(name, key).await?
        {
            let sent = Edited::sent(edit.digest(crate::publish::root_of(puts).await?));
            return Ok(receipt.answer(sent, options.keep, options.settings)?);
        }
        let (mut commit, change) = self.upload_edit(name, puts, edit, options).await?;
        let made = match self.lay(&mut commit, &change).await {
            Ok(()) => self.send_edit(&mut commit, &change, false).await,
            Err(error) => Err(error),
        };
        self.end_commit(&commit, made).await
    }

    /// The first half of [`edit`](Datasets::edit), which changes no dataset.
    pub async fn prepare_edit(
        &self,
        name: &str,
        puts: impl Source,
        edit: Edit,
        options: Options,
    ) -> Result<(Commit, Change)> {
        let (mut commit, change) = self.upload_edit(name, puts, edit, options).await?;
        match self.lay(&mut commit, &change).await {
            Ok(()) => Ok((commit, change)),
            Err(error) => Err(self.give_up(&commit.draft, &commit.key, commit.added, error).await),
        }
    }

    /// The second half. A repeat gives the same version.
    pub async fn commit_edit(&self, mut commit: Commit, change: &Change) -> Result<Version> {
        let made = self.send_edit(&mut commit, change, true).await;
        self.end_commit(&commit, made).await
    }

    async fn base_of(&self, name: &str, edit: &Edit) -> Result<Option<Version>> {
        let number = match edit.base {
            Some(number) => return Ok(Some(self.resolve(name, Some(number)).await?.version)),
            None if edit.age.is_zero() => return self.latest(name).await,
            None => {
                let age_ms = edit.age.as_millis() as u64;
                self.0.call(Catalog::of(name).latest_before(name.into(), age_ms)).await?
            }
        };
        // With none to compare, only paths that the latest version lacks are known to be free.
        match self.resolve(name, Some(number)).await {
            Err(Error::NotFound(_) | Error::Retired(_)) if edit.delete.is_empty() => Ok(None),
            Err(Error::NotFound(_) | Error::Retired(_)) => {
                Err(Error::conflict("no version is kept from when it began"))
            }
            found => Ok(Some(found?.version)),
        }
    }

    /// Stores what an edit puts.
    async fn upload_edit<T: Source>(
        &self,
        name: &str,
        puts: T,
        edit: Edit,
        options: Options,
    ) -> Result<(Commit, Change)> {
        options.begin(name, None).and(deletions(edit.delete.iter()))?;
        let key = edit.key.clone().map(String::from);
        let seen = match self.base_of(name, &edit).await {
            Err(error) if key.is_none() => return Err(error),
            seen => seen,
        };
        let number = seen.iter().flatten().map(|it| it.number).next().unwrap_or(0);
        let opening = Opening { key: key.clone(), base: Some(number) };
        let mut draft = self.0.call(options.begin(name, Some(opening))?).await?;
        let base = match (seen, draft.base) {
            // Another try with its key may have retired the base.
            (Err(error), _) => return Err(self.give_up(&draft, &key, 0, error).await),
            // The draft can't keep what has been retired before it began. Only the hash is read.
            (_, Some(newer))
                if newer.number != number && edit.base.is_none() && edit.age.is_zero() =>
            {
                Some(Node { hash: newer.root, totals: Default::default() })
            }
            (Ok(seen), _) => seen.map(|it| it.root),
        };
        // What the puts add is not found by going through the whole base.
        draft.is_resumed |= draft.base.take().is_some();
        let mut commit = self.fill(draft, puts, options, key).await?;
        let (puts, delete) =
            (commit.root, edit.delete.iter().map(|it| crate::escape(it)).collect());
        commit.edited = Some(Edited { parent: 0, digest: edit.digest(puts) });
        commit.puts = (puts.totals.chunks > LARGE).then_some(puts.hash);
        commit.oldest_change = None;
        if T::IS_DATED {
            match self.renewing(&commit.draft, self.oldest_in(puts)).await {
                Ok(oldest) => commit.oldest_change = Some(oldest),
                Err(error) => {
                    return Err(self
                        .give_up(&commit.draft, &commit.key, commit.added, error)
                        .await);
                }
            }
        }
        Ok((commit, Change { base, puts, delete, cuts: edit.cuts }))
    }

    /// A sender that `may_repeat` it with a newer revision keeps its turn for a moment.
    async fn send_edit(
        &self,
        commit: &mut Commit,
        change: &Change,
        may_repeat: bool,
    ) -> Result<Version> {
        let first = self.send_commit(commit).await;
        if !first.as_ref().is_err_and(Error::has_moved) {
            return first;
        }
        let draft = commit.draft.clone();
        let tries = async {
            for _ in 0..TRIES {
                self.renewing(&draft, self.await_turn(&draft)).await?;
                self.lay(commit, change).await?;
                match self.send_commit(commit).await {
                    Err(error) if error.has_moved() => {}
                    ended => return ended,
                }
            }
            let cause =
                "other commits kept getting ahead of this one, so nothing was published".into();
            Err(Failure::Refused { cause, retry_after: Duration::from_secs(1) }.into())
        };
        let made = self.in_line(&draft, tries).await;
        let stays_open = |it: &Error| {
            matches!(it, Error::Fabric(Failure::Refused { .. })) || it.is_outdated() && !may_repeat
        };
        if made.as_ref().is_err_and(stays_open) {
            let _ends_by_itself = self.line_up(&draft, false).await;
        }
        made
    }

    /// Stores the tree `old` with the same changes, for whoever commits whole trees. Here a put
    /// replaces whatever is in its way, and brings its time. It also gives the size of the new pages.
    #[doc(hidden)]
    pub async fn overwrite(
        &self,
        pin: PinId,
        cuts: Cuts,
        old: Option<Node>,
        puts: Node,
        delete: &[Vec<u8>],
    ) -> Result<(Node, u64)> {
        let graft = Graft { datasets: self, cuts, pin, overwrites: true, added: 0.into() };
        let root = graft
            .folder(b"", Layers { base: old, old, puts: Some(puts) }, &deletions(delete.iter())?)
            .await?;
        Ok((root, graft.added.into_inner()))
    }

    pub(crate) async fn latest(&self, name: &str) -> Result<Option<Version>> {
        match self.0.call(Catalog::of(name).resolve(name.into(), None)).await {
            Err(error) if error.is_not_kept() => Ok(None),
            found => Ok(found?.map(|it| it.version)),
        }
    }

    /// Makes `commit` that of the latest version with the change.
    async fn lay(&self, commit: &mut Commit, change: &Change) -> Result {
        let draft = commit.draft.clone();
        let laid = async {
            let mut latest = self.latest(&draft.name).await?;
            loop {
                let Err(error) = self.lay_over(latest, commit, change).await else { return Ok(()) };
                let Error::Broken(cause) = &error else { return Err(error) };
                // The one that it was laid over may have been retired and freed meanwhile.
                let before = core::mem::replace(&mut latest, self.latest(&draft.name).await?);
                let root = latest.map(|it| it.root.hash);
                if root == before.map(|it| it.root.hash) {
                    let lapsed = format!(
                        "the version that this commit began from can no longer be read ({cause}); \
                         nothing was published, so publish it again"
                    );
                    let is_base = root == change.base.map(|it| it.hash);
                    return Err(if is_base { error } else { RoleError::Rejected(lapsed).into() });
                }
            }
        };
        self.renewing(&draft, laid).await
    }

    async fn lay_over(
        &self,
        latest: Option<Version>,
        commit: &mut Commit,
        change: &Change,
    ) -> Result {
        let delete =
            deletions(change.delete.iter().map(|it| Vec::from_iter(percent_decode_str(it))))?;
        let (number, old) = (latest.map_or(0, |it| it.number), latest.map(|it| it.root));
        let graft = Graft {
            datasets: self,
            cuts: change.cuts,
            pin: commit.draft.pin,
            overwrites: false,
            added: 0.into(),
        };
        let laid = graft
            .folder(b"", Layers { base: change.base, old, puts: Some(change.puts) }, &delete)
            .await;
        commit.added = commit.added.saturating_add(graft.added.into_inner());
        commit.root = laid?;
        commit.draft.base =
            old.map(|it| Base { number, root: it.hash, bytes: Some(it.totals.bytes) });
        commit.edited.iter_mut().for_each(|it| it.parent = number);
        Ok(())
    }

    /// The earliest time of a file in a tree.
    async fn oldest_in(&self, root: Node) -> Result<i64> {
        let (mut walk, mut oldest) = (self.walk(root), i64::MAX);
        while let Some((_, entry)) = walk.next().await? {
            if let Kind::File(_) = entry.kind {
                oldest = oldest.min(entry.modified.seconds);
            }
        }
        Ok(oldest)
    }
}
