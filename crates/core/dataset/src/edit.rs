//! Makes a version by changing some files of the latest.
//!
//! **The catalog takes an edit only onto the version that it was laid over.** If another has come,
//! it is laid over that, unless both change one path.

use crate::catalog::{Base, Commit, Edited};
use crate::graft::{Deletions, Graft, Layers};
use crate::{Catalog, Cuts, Datasets, Error, Kind, Node, Options, Result, Source, Store, Version};
use alloc::{format, string::String, vec::Vec};
use percent_encoding::percent_decode_str;
use selvedge_types::operation::Failure;
use selvedge_types::{Duration, Hash, PinId, SmolStr};
use serde::{Deserialize, Serialize};

/// How often an edit is laid over a newer version, while others keep getting ahead of it.
const TRIES: usize = 256;

/// What an edit does beside putting files.
#[derive(Clone, Debug, Default)]
pub struct Edit {
    /// Files and folders to delete first. The base must have each.
    pub delete: Vec<Vec<u8>>,
    /// The version that its author has seen, or else the latest when it begins.
    pub base: Option<u64>,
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
        let (commit, change) = self.prepare_edit(name, puts, edit, options).await?;
        self.commit_edit(commit, &change).await
    }

    /// The first half of [`edit`](Datasets::edit), which changes no dataset.
    pub async fn prepare_edit<T: Source>(
        &self,
        name: &str,
        puts: T,
        edit: Edit,
        options: Options,
    ) -> Result<(Commit, Change)> {
        let begin = options.begin(name)?;
        deletions(edit.delete.iter())?;
        let base = match edit.base {
            Some(number) => Some(self.resolve(name, Some(number)).await?.version),
            None => self.latest(name).await?,
        };
        let mut draft = self.0.call(begin).await?;
        // What the puts add is not found by going through the whole base.
        draft.is_resumed |= draft.base.take().is_some();
        let mut commit = self.fill(draft, puts, options).await?;
        let delete = edit.delete.iter().map(|it| crate::escape(it)).collect();
        let change =
            Change { base: base.map(|it| it.root), puts: commit.root, delete, cuts: edit.cuts };
        commit.edited = Some(Edited { parent: 0, digest: edit.digest(change.puts) });
        commit.key = edit.key.map(Into::into);
        let draft = commit.draft.clone();
        let laid = self.renewing(&draft, async {
            commit.oldest_change =
                if T::IS_DATED { Some(self.oldest_in(change.puts).await?) } else { None };
            self.lay(&mut commit, &change).await
        });
        match laid.await {
            Ok(()) => Ok((commit, change)),
            Err(error) => Err(self.give_up(&draft, commit.added, error).await),
        }
    }

    /// The second half. A repeat gives the same version.
    pub async fn commit_edit(&self, mut commit: Commit, change: &Change) -> Result<Version> {
        let draft = commit.draft.clone();
        for _ in 0..TRIES {
            let laid = match self.send_commit(&commit).await {
                Err(error) if error.has_moved() => {
                    self.renewing(&draft, self.lay(&mut commit, change)).await
                }
                ended => return self.end_commit(&commit, ended).await,
            };
            if let Err(error) = laid {
                return Err(self.give_up(&draft, commit.added, error).await);
            }
        }
        let cause = "other commits kept getting ahead of this one, so nothing was published".into();
        Err(Failure::Refused { cause, retry_after: Duration::from_secs(1) }.into())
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
        let delete =
            deletions(change.delete.iter().map(|it| Vec::from_iter(percent_decode_str(it))))?;
        let latest = self.latest(&commit.draft.name).await?;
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
        commit.root = match laid {
            Err(Error::Broken(cause))
                if old != change.base
                    || self.latest(&commit.draft.name).await?.map(|it| it.root) != old =>
            {
                Err(Error::conflict(&format!(
                    "the base has been replaced, and can't be compared ({cause})"
                )))?
            }
            laid => laid?,
        };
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
