//! What the catalogs are asked.

use crate::catalog::{Basis, CATALOGS, OUTDATED, PAGE};
use crate::error::NO_DATASET;
use crate::{
    Address, Catalog, Dataset, Error, Reference, Result, Settings, Store, Version, check_name,
};
use alloc::{format, string::String, vec::Vec};
use futures_util::future::{join_all, try_join_all};
use selvedge_types::Duration;
use selvedge_types::operation::Failure;

/// How often a change is sent, while others keep getting ahead of it.
const CHANGES: usize = 256;

/// A fabric's datasets, reached through `S`.
#[derive(Clone, Copy, Debug)]
pub struct Datasets<S>(pub S);

fn no_dataset(name: &str) -> Error {
    Error::NotFound(format!("there is no dataset called {name}"))
}

impl<S: Store> Datasets<S> {
    /// A dataset at one version, or at its latest.
    pub async fn resolve(&self, name: &str, version: Option<u64>) -> Result<Dataset> {
        check_name(name)?;
        match (self.0.catalogued(name, version).await, version) {
            (Ok(Some(found)), _) => {
                Ok(Dataset { version: self.0.dated(found.version).await, ..found })
            }
            (Ok(None), None) => Err(no_dataset(name)),
            (Ok(None), Some(number)) => {
                Err(Error::NotFound(format!("{name}@{number} was never published")))
            }
            (Err(error), _) if !error.is_not_kept() => Err(error),
            (Err(_), _) => Err(Error::retired(name, version)),
        }
    }

    /// Every dataset at its latest version, by name.
    pub async fn list(&self) -> Result<Vec<Dataset>> {
        self.list_after("", usize::MAX).await
    }

    /// The first `most` of those whose names sort after `after`.
    pub async fn list_after(&self, after: &str, most: usize) -> Result<Vec<Dataset>> {
        let lists = (0..CATALOGS).map(|catalog| self.list_one(catalog, after.into(), most));
        let mut all = try_join_all(lists).await?.concat();
        all.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        all.truncate(most);
        Ok(all)
    }

    /// The datasets of the wanted catalogs that answer, by name, and the catalogs that don't. It
    /// fails if that would give no dataset.
    pub async fn list_present(
        &self,
        is_wanted: impl Fn(u64) -> bool,
    ) -> Result<(Vec<Dataset>, Vec<u64>)> {
        let wanted = Vec::from_iter((0..CATALOGS).filter(|&it| is_wanted(it)));
        let lists =
            join_all(wanted.iter().map(|&it| self.list_one(it, String::new(), usize::MAX))).await;
        let mut found = Vec::from_iter(lists.iter().flatten().flatten().cloned());
        found.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        let mut away = Vec::new();
        for (catalog, list) in wanted.into_iter().zip(lists) {
            match list {
                Err(error) if found.is_empty() => return Err(error),
                Err(_) => away.push(catalog),
                Ok(_) => {}
            }
        }
        Ok((found, away))
    }

    pub(crate) async fn list_one(
        &self,
        catalog: u64,
        after: String,
        most: usize,
    ) -> Result<Vec<Dataset>> {
        let mut all = Vec::<Dataset>::new();
        loop {
            let (after, left) =
                (all.last().map_or(&after, |it| &it.name).clone(), most - all.len());
            let page = self.0.call(Catalog::at(catalog).list(after, left.min(PAGE))).await?;
            let is_last = page.len() < PAGE || page.len() >= left;
            all.extend(page);
            if is_last {
                return Ok(all);
            }
        }
    }

    /// A dataset's kept versions, from the oldest.
    pub async fn versions(&self, name: &str) -> Result<Vec<Version>> {
        check_name(name)?;
        let mut all = Vec::<Version>::new();
        loop {
            let after = all.last().map_or(0, |it| it.number);
            let page = self.0.call(Catalog::of(name).versions(name.into(), after)).await?;
            let is_last = page.len() < PAGE;
            all.extend(join_all(page.into_iter().map(|it| self.0.dated(it))).await);
            if all.is_empty() {
                // It says whether there ever was one, unless one has come since.
                all.push(self.resolve(name, None).await?.version);
            }
            if is_last {
                return Ok(all);
            }
        }
    }

    /// Ends a version for good. What only it had is freed in the background.
    pub async fn retire(&self, name: &str, version: u64) -> Result {
        check_name(name)?;
        self.change(name, |basis| {
            self.0.call(Catalog::of(name).retire(name.into(), version, basis))
        })
        .await
    }

    /// Names a version, which is then never retired. A tag that names another is not moved.
    pub async fn tag(&self, name: &str, version: u64, tag: &str) -> Result {
        self.set_tag(name, tag, Some(version)).await
    }

    /// Removes a tag, if the dataset has it.
    pub async fn untag(&self, name: &str, tag: &str) -> Result {
        self.set_tag(name, tag, None).await
    }

    async fn set_tag(&self, name: &str, tag: &str, version: Option<u64>) -> Result {
        check_name(name).and(crate::address::check_tag(tag))?;
        self.change(name, |basis| {
            self.0.call(Catalog::of(name).tag(name.into(), tag.into(), version, basis))
        })
        .await
    }

    /// A dataset's tags, each with its version.
    pub async fn tags(&self, name: &str) -> Result<Vec<(String, u64)>> {
        check_name(name)?;
        self.0.call(Catalog::of(name).tags(name.into(), None)).await
    }

    /// The address, with its tag's number in place of that.
    pub async fn locate(&self, Reference { address, tag }: Reference) -> Result<Address> {
        let (Some(tag), name) = (tag, &address.name) else { return Ok(address) };
        let found =
            self.0.call(Catalog::of(name).tags(name.clone(), Some(tag.clone()))).await?.pop();
        let found = found.ok_or_else(|| Error::NotFound(format!("{name} has no tag {tag}")))?;
        Ok(Address { version: Some(found.1), ..address })
    }

    /// Changes a dataset's settings.
    pub async fn set(&self, name: &str, settings: Settings) -> Result {
        self.set_and_describe(name, settings).await.map(drop)
    }

    /// The same, and gives the dataset as it was found, with those settings, if it has a version. A
    /// read afterwards could be refused, which would deny the change.
    pub async fn set_and_describe(
        &self,
        name: &str,
        settings: Settings,
    ) -> Result<Option<Dataset>> {
        let found = match self.resolve(name, None).await {
            Err(Error::NotFound(_) | Error::Retired(_)) => None,
            found => Some(found?),
        };
        let set = |basis| self.0.call(Catalog::of(name).set(name.into(), settings, basis));
        self.change(name, set).await.map_err(|error| match error {
            Error::Role(selvedge_role::Error::Rejected(it)) if it == NO_DATASET => no_dataset(name),
            error => error,
        })?;
        Ok(found.map(|found| {
            let is_public = settings.is_public.unwrap_or(found.is_public);
            let is_suspended = found.is_suspended && settings.is_public.is_none();
            Dataset {
                is_public,
                is_suspended,
                quota: settings.quota.unwrap_or(found.quota),
                ..found
            }
        }))
    }

    /// Sends a change with the dataset's newest basis, until that is still the newest where it commits.
    pub(crate) async fn change<T, Sent: Future<Output = Result<T>>>(
        &self,
        name: &str,
        send: impl Fn(Option<Basis>) -> Sent,
    ) -> Result<T> {
        for _ in 0..CHANGES {
            match send(self.0.basis(name).await?).await {
                Err(error) if error.is_outdated() => {}
                ended => return ended,
            }
        }
        Err(Failure::Refused { cause: OUTDATED.into(), retry_after: Duration::from_secs(1) }.into())
    }

    /// Begins at once to free all that no version needs, what cut-short publications left included.
    pub async fn free(&self) -> Result {
        try_join_all((0..CATALOGS).map(|it| self.0.call(Catalog::at(it).free_now())))
            .await
            .map(drop)
    }
}
