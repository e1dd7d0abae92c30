//! The role that has datasets' versions, and the pin that keeps their chunks.
//!
//! **Every chunk of a kept version has a pin that the catalog has not dropped.** A version records
//! the pin that all its chunks have, those that were not sent included. A commit is refused
//! once that pin is dropped, and no pin is dropped while a version records it.

mod freeing;
mod records;
mod versions;

pub use records::{Base, Commit, Dataset, Draft, Settings, Version};

use alloc::{format, string::String, vec::Vec};
use records::{Batch, CUT_SHORT, DATASETS, DRAFTS, VERSIONS};
use selvedge_role::{Context, Flow, Result, ensure, reject, role, stored};
use selvedge_types::{Duration, Hash, PinId};

/// How many catalogs share a fabric's datasets. Stored data depends on it.
pub const CATALOGS: u64 = 16;

/// How long a silent publisher keeps a pin from being dropped.
pub const LEASE: Duration = Duration::from_secs(40);

/// The most datasets or versions in one answer.
pub(crate) const PAGE: usize = 1000;

/// The role that has the versions of a sixteenth of the datasets.
#[stored(crate = selvedge_role)]
#[derive(Debug, Default)]
pub struct Catalog {
    /// What publishers write under.
    pin: Option<PinId>,
    /// Earlier pins, which go together once nothing needs any of them.
    old: Vec<PinId>,
    /// How many pins it has had.
    pins: u64,
    /// How many drafts have begun.
    drafts: u64,
    /// The sum of what the kept versions have added.
    live: u64,
    /// About how many bytes under `pin` no version needs.
    dead: u64,
    /// The versions that are under `pin` once the walk's stack is empty.
    moving: Vec<(String, u64)>,
    /// Whether the next step of the walk is to make a new pin.
    wants_pin: bool,
    /// Whether a step is under way.
    is_stepping: bool,
    /// Whether a page that the walk has opened may have a hole under it.
    #[serde(default)]
    met_hole: bool,
}

pub(crate) fn check_quota(name: &str, used: u64, quota: u64) -> Result {
    ensure!(
        quota == 0 || used <= quota,
        "{name} would use {used} bytes or more, and its quota is {quota}; retire a version, or raise the quota"
    );
    Ok(())
}

impl Catalog {
    /// The catalog that has the dataset `name`.
    pub fn of(name: &str) -> CatalogRef {
        Catalog::at(u64::from(Hash::of(name.as_bytes()).0[0]) % CATALOGS)
    }

    fn is_live(&self, pin: PinId) -> bool {
        self.pin == Some(pin) || self.old.contains(&pin)
    }

    fn open_draft(&mut self, cx: &mut Context, name: &String) -> Result<Draft> {
        let latest = versions::latest(cx, name)?.map(|it| it.version);
        let base = latest.map(|it| Base { number: it.number, root: it.root.hash });
        let is_resumed = CUT_SHORT.contains(cx, name) || DRAFTS.under(cx, name).next().is_some();
        let quota = DATASETS.get(cx, name)?.map_or(0, |it| it.quota);
        let pin = self.pin.ok_or(reject("the catalog has no pin"))?;
        self.drafts += 1;
        let draft = Draft { name: name.clone(), id: self.drafts, pin, base, is_resumed, quota };
        self.renew(cx, draft.clone())?;
        Ok(draft)
    }

    /// Says whether it was open.
    fn close_draft(&mut self, cx: &mut Context, name: &str, id: u64) -> bool {
        cx.cancel_timer(&format!("draft-{id}"));
        self.go_on(cx, Duration::ZERO);
        DRAFTS.remove(cx, &(name.into(), id))
    }

    fn check_draft(&self, cx: &Context, draft: &Draft) -> Result {
        check_home(cx, &draft.name)?;
        ensure!(draft.id <= self.drafts, "no such publication has begun");
        // A commit closes its draft. So an open one is no repeat, and a closed one may be.
        let spent = DATASETS.get(cx, &draft.name)?.map_or(0, |it| it.spent);
        ensure!(
            draft.id > spent || DRAFTS.contains(cx, &(draft.name.clone(), draft.id)),
            "that publication has ended, or its publisher was silent for too long; publish it again"
        );
        ensure!(
            self.is_live(draft.pin) || cx.bug("commit-trusts-dropped-pin"),
            "the publisher was silent for so long that some of its chunks may have been freed; \
             nothing was published, so publish it again"
        );
        Ok(())
    }
}

fn check_home(cx: &Context, name: &str) -> Result {
    crate::check_name(name)?;
    let home = Catalog::of(name).free_now().into_invocation()?.role;
    ensure!(home == *cx.role(), "{name} belongs to {home}");
    Ok(())
}

#[role(kind = "dataset-catalog", crate = selvedge_role)]
impl Catalog {
    /// Begins a publication.
    pub async fn begin(flow: Flow<'_, Self>, name: String) -> Result<Draft> {
        if flow.step("check", |me, cx| check_home(cx, &name).map(|()| me.pin.is_none()))? {
            freeing::make_pin(flow, 0).await?;
        }
        flow.step("open", |me, cx| me.open_draft(cx, &name))
    }

    /// Keeps a draft's pins for another [`LEASE`].
    pub fn renew(&mut self, cx: &mut Context, draft: Draft) -> Result {
        self.check_draft(cx, &draft)?;
        if versions::made_from(cx, &draft)?.is_none() {
            DRAFTS.insert(cx, &(draft.name.clone(), draft.id), &draft.pin);
            let lapse = Catalog::at(cx.name()).abandon(draft.name, draft.id, 0);
            cx.set_timer(&format!("draft-{}", draft.id), LEASE, lapse);
        }
        Ok(())
    }

    /// Ends a draft with no version. Its chunks wait for another try, but for `unwanted` bytes.
    pub fn abandon(&mut self, cx: &mut Context, name: String, id: u64, unwanted: u64) {
        if self.close_draft(cx, &name, id) {
            CUT_SHORT.insert(cx, &name, &());
            self.note_dead(cx, unwanted);
        }
    }

    /// Makes a draft the next version. A repeat gives the same version while that is kept, and is
    /// refused after that.
    pub fn commit(&mut self, cx: &mut Context, commit: Commit) -> Result<Version> {
        if let Some(version) = versions::made_from(cx, &commit.draft)? {
            ensure!(version.root == commit.root, "that publication has ended with another tree");
            return Ok(version);
        }
        self.check_draft(cx, &commit.draft)?;
        self.close_draft(cx, &commit.draft.name, commit.draft.id);
        CUT_SHORT.remove(cx, &commit.draft.name);
        self.add_version(cx, commit)
    }

    /// Ends a version. One that has been retired already is left so.
    pub fn retire(&mut self, cx: &mut Context, name: String, version: u64) -> Result {
        let mut record = DATASETS.get(cx, &name)?.unwrap_or_default();
        ensure!((1..=record.last).contains(&version), "{name}@{version} was never published");
        self.remove_version(cx, &name, &mut record, version)?;
        DATASETS.insert(cx, &name, &record);
        Ok(())
    }

    /// Changes a dataset's settings.
    pub fn set(&mut self, cx: &mut Context, name: String, settings: Settings) -> Result {
        let record = DATASETS.get(cx, &name)?.filter(|it| it.versions > 0);
        let mut record = record.ok_or(reject("there is no such dataset"))?;
        record.apply(settings);
        DATASETS.insert(cx, &name, &record);
        Ok(())
    }

    /// A dataset at one version, or at its latest.
    pub fn resolve(
        &self,
        cx: &Context,
        name: String,
        version: Option<u64>,
    ) -> Result<Option<Dataset>> {
        let held = match version {
            Some(number) => VERSIONS.get(cx, &(name.clone(), number))?,
            None => versions::latest(cx, &name)?,
        };
        Ok(DATASETS.get(cx, &name)?.zip(held).map(|(record, held)| record.at(name, held.version)))
    }

    /// The first `most` datasets after a name, and no more than 1,000.
    pub fn list(&self, cx: &Context, after: String, most: usize) -> Result<Vec<Dataset>> {
        let (mut found, mut after) = (Vec::new(), after);
        while found.len() < most.min(PAGE)
            && let Some(next) = VERSIONS.range(cx, (after, u64::MAX)..).next()
        {
            after = next?.0.0;
            found.extend(self.resolve(cx, after.clone(), None)?);
        }
        Ok(found)
    }

    /// A dataset's first 1,000 versions after a number.
    pub fn versions(&self, cx: &Context, name: String, after: u64) -> Result<Vec<Version>> {
        let range = (name.clone(), after.saturating_add(1))..=(name, u64::MAX);
        VERSIONS.range(cx, range).take(PAGE).map(|entry| Ok(entry?.1.version)).collect()
    }

    /// Whether a walk is under way.
    pub fn is_freeing(&self) -> bool {
        self.wants_pin || !self.old.is_empty()
    }

    /// Begins a walk, or has another follow the one that is under way.
    pub fn free_now(&mut self, cx: &mut Context) {
        self.ask_for_walk(cx);
    }

    /// Moves on from a pin that an operator has dropped.
    pub fn replace_pin(&mut self, cx: &mut Context, pin: PinId) {
        if self.pin == Some(pin) {
            self.wants_pin = true;
            self.go_on(cx, Duration::ZERO);
        }
    }

    async fn step(flow: Flow<'_, Self>) -> Result {
        freeing::step(flow).await
    }

    async fn carry(flow: Flow<'_, Self>, pin: PinId, place: u64, batch: Batch) -> Result {
        freeing::carry(flow, pin, place, batch).await
    }
}
