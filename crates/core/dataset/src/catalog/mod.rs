//! The role that has datasets' versions, and the pin that keeps their chunks.
//!
//! **Every chunk of a kept version has a pin that the catalog has not dropped.** A version records
//! the pin that all its chunks have, as their holders say at its commit, or else its parent's.
//! A commit is refused
//! once that pin is dropped, and no pin is dropped while a version records it.

mod basis;
mod committing;
mod counting;
mod former;
mod freeing;
mod line;
mod mirroring;
mod receipts;
mod records;
mod rights;
mod shares;
mod skips;
mod succession;
mod tags;
mod versions;
mod wholeness;

pub use basis::{Basis, OUTDATED};
pub(crate) use committing::TRY_AGAIN;
pub(crate) use line::PLACE;
pub use mirroring::Mirroring;
pub use receipts::Receipt;
pub use records::{Base, Commit, Dataset, Draft, Edited, Opening, Settings, Version};

use crate::error::{NO_DATASET, NOT_KEPT};
use alloc::{format, string::String, vec::Vec};
use former::Batch;
use records::{AUTHORS, CUT_SHORT, DATASETS, DRAFTS, KEYS, LINE, PROVEN, PUTS, TAGS, VERSIONS};
use selvedge_role::{Context, Flow, Registry, Result, ensure, reject, role, stored};
use selvedge_types::token::Right;
use selvedge_types::{Duration, Hash, PinId};

/// How many catalogs share a fabric's datasets. Stored data depends on it.
pub const CATALOGS: u64 = 16;

/// How long a silent publisher keeps a pin from being dropped.
pub const LEASE: Duration = Duration::from_secs(40);

/// The most datasets or versions in one answer.
pub(crate) const PAGE: usize = 1000;

/// The role that has the versions of a sixteenth of the datasets.
#[stored(
    crate = selvedge_role,
    removed = "doubted",
    removed = "is_stepping",
    removed = "met_hole",
    removed = "moving"
)]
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
    /// A dataset whose versions up to this one have `pin`, though their records may not say so yet.
    #[serde(default)]
    carried: Option<(String, u64)>,
    /// Whether the next step of the walk is to make a new pin.
    wants_pin: bool,
    /// Whether a step is under way.
    #[serde(default)]
    is_advancing: bool,
    /// The dataset that was counted last, and whether all that earlier releases left have been.
    #[serde(default)]
    counted: String,
    #[serde(default)]
    is_recounted: bool,
    /// When a request for a walk last had the use of the reserve.
    #[serde(default)]
    asked_ms: u64,
}

pub(crate) fn catalog_of(name: &str) -> u64 {
    u64::from(Hash::of(name.as_bytes()).0[0]) % CATALOGS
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
        Catalog::at(catalog_of(name))
    }

    /// Adds the role to `registry`. A generic call would compile it at the caller's level of optimisation.
    pub fn add_to(registry: Registry) -> Registry {
        registry.with_role::<Catalog>()
    }

    fn is_live(&self, pin: PinId) -> bool {
        self.pin == Some(pin) || self.old.contains(&pin)
    }

    fn open_draft(&mut self, cx: &mut Context, name: &String, opening: Opening) -> Result<Draft> {
        let latest = versions::latest(cx, name)?;
        let base = latest.as_ref().map(|it| it.version).map(|Version { number, root, .. }| Base {
            number,
            root: root.hash,
            bytes: Some(root.totals.bytes),
        });
        let is_resumed = CUT_SHORT.contains(cx, name) || DRAFTS.under(cx, name).next().is_some();
        let quota = DATASETS.get(cx, name)?.map_or(0, |it| it.quota);
        let pin = self.pin.ok_or(reject("the catalog has no pin"))?;
        self.drafts = self.drafts.max(skips::last_skipped(cx)) + 1;
        let draft = Draft { name: name.clone(), id: self.drafts, pin, base, is_resumed, quota };
        self.extend(cx, draft.clone())?;
        let key = (name.clone(), draft.id);
        opening.key.iter().for_each(|it| KEYS.insert(cx, &key, it));
        if let Some(number) = opening.base {
            let read = VERSIONS.get(cx, &(name.clone(), number))?.into_iter().chain(latest);
            DRAFTS.insert(
                cx,
                &key,
                &read.fold(pin, |pin, it| self.older(pin, self.pin_of(name, &it))),
            );
        }
        Ok(draft)
    }

    fn extend(&mut self, cx: &mut Context, draft: Draft) -> Result {
        self.check_draft(cx, &draft)?;
        if versions::made_from(cx, &draft)?.is_none() {
            let Draft { name, id, pin, .. } = draft;
            let needs = DRAFTS.get(cx, &(name.clone(), id))?.map_or(pin, |it| self.older(it, pin));
            DRAFTS.insert(cx, &(name.clone(), id), &needs);
            let timer = lease_of(&name, id);
            cx.set_timer(&timer, LEASE, Catalog::at(cx.name()).abandon(name, id, 0));
        }
        Ok(())
    }

    /// Says whether it was open.
    fn close_draft(&mut self, cx: &mut Context, name: &str, id: u64) -> bool {
        cx.cancel_timer(&lease_of(name, id));
        self.go_on(cx, Duration::ZERO);
        let draft = &(name.into(), id);
        AUTHORS.remove(cx, draft);
        KEYS.remove(cx, draft);
        LINE.remove(cx, draft);
        PROVEN.remove(cx, draft);
        PUTS.remove(cx, draft);
        DRAFTS.remove(cx, draft)
    }

    /// Makes a version, unless the tree is that of the `latest`.
    fn end_draft(
        &mut self,
        cx: &mut Context,
        commit: Commit,
        latest: Option<Version>,
    ) -> Result<Version> {
        self.check_draft(cx, &commit.draft)?;
        let publisher = AUTHORS.get(cx, &(commit.draft.name.clone(), commit.draft.id))?;
        self.close_draft(cx, &commit.draft.name, commit.draft.id);
        CUT_SHORT.remove(cx, &commit.draft.name);
        let version = match latest {
            Some(latest) => self.keep_latest(cx, &commit, latest)?,
            None => self.add_version(cx, &commit, publisher)?,
        };
        if latest.is_some() || commit.key.is_some() {
            receipts::note(cx, &commit, version)?;
        }
        Ok(version)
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

/// The timer that ends a draft. With the name in it, no other dataset's publisher can touch it.
fn lease_of(name: &str, draft: u64) -> String {
    format!("draft-{draft}-{name}")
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
    pub async fn begin(
        flow: Flow<'_, Self>,
        name: String,
        opening: Option<Opening>,
    ) -> Result<Draft> {
        if flow.step_with("check", name.clone(), |me, cx, name| {
            rights::require(cx, Right::Write, &name)?;
            check_home(cx, &name).map(|()| me.pin.is_none())
        })? {
            freeing::make_pin(flow, 0).await?;
        }
        flow.step_with("open", (name, opening), |me, cx, (name, opening)| {
            me.open_draft(cx, &name, opening.unwrap_or_default())
        })
    }

    /// Keeps a draft's pins for another [`LEASE`].
    pub fn renew(&mut self, cx: &mut Context, draft: Draft) -> Result {
        rights::require(cx, Right::Write, &draft.name)?;
        self.extend(cx, draft)
    }

    /// Ends a draft with no version. Its chunks wait for another try, but for `unwanted` bytes.
    pub fn abandon(&mut self, cx: &mut Context, name: String, id: u64, unwanted: u64) -> Result {
        rights::require(cx, Right::Write, &name)?;
        if self.close_draft(cx, &name, id) {
            CUT_SHORT.insert(cx, &name, &());
            self.note_dead(cx, unwanted);
        }
        Ok(())
    }

    /// The same after a refusal. It says whether that is final: whether no other try, with this draft
    /// or this `key`, has made a version or is under way.
    pub fn settle(
        &mut self,
        cx: &mut Context,
        draft: Draft,
        key: Option<String>,
        unwanted: u64,
    ) -> Result<bool> {
        let name = &draft.name;
        self.abandon(cx, name.clone(), draft.id, unwanted)?;
        let has_key = |it: Result<(_, String)>| it.is_ok_and(|it| Some(it.1) == key);
        let is_under_way = key.is_some() && KEYS.under(cx, name).any(has_key);
        Ok(!is_under_way
            && receipts::find(cx, name, &receipts::key_for(&draft, key))?.is_none()
            && versions::made_from(cx, &draft)?.is_none())
    }

    /// The version that a try of this commit has made, if one has.
    pub fn outcome(&self, cx: &Context, commit: Commit) -> Result<Option<Version>> {
        rights::require(cx, Right::Write, &commit.draft.name)?;
        committing::repeated(cx, &commit)
    }

    /// Has an edit wait for its turn for a few seconds more, or no longer. Gives how many are ahead.
    pub fn line_up(&mut self, cx: &mut Context, name: String, id: u64, waits: bool) -> Result<u64> {
        rights::require(cx, Right::Write, &name)?;
        line::set(cx, &name, id, waits)
    }

    /// How many are ahead of it now.
    pub fn place(&self, cx: &Context, name: String, id: u64) -> Result<u64> {
        rights::require(cx, Right::Write, &name)?;
        line::ahead_of(cx, &name, id)
    }

    /// The newest kept version that is at least so old, or 0.
    pub fn latest_before(&self, cx: &Context, name: String, age_ms: u64) -> Result<u64> {
        rights::require(cx, Right::Read, &name)?;
        versions::latest_before(cx, &name, cx.now_ms().saturating_sub(age_ms))
    }

    /// Makes a draft the next version, once the holders have each of its chunks under the draft's pin.
    /// A tree that differs from the latest version's in nothing but times gives that version.
    /// A repeat gives the same version while that is kept or its key is remembered, and is refused after that.
    pub async fn commit(flow: Flow<'_, Self>, commit: Commit) -> Result<Version> {
        committing::commit(flow, commit).await
    }

    /// Whether a commit of this draft is still asking the holders.
    pub fn is_committing(&self, cx: &Context, name: String, id: u64) -> Result<bool> {
        rights::require(cx, Right::Write, &name)?;
        Ok(cx.timer(&lease_of(&name, id)).is_none() && DRAFTS.contains(cx, &(name, id)))
    }

    /// Ends a version. One that has been retired already is left so.
    pub fn retire(
        &mut self,
        cx: &mut Context,
        name: String,
        version: u64,
        basis: Option<Basis>,
    ) -> Result {
        rights::require(cx, Right::Write, &name)?;
        let mut record = DATASETS.get(cx, &name)?.unwrap_or_default();
        ensure!(
            !skips::is_skipped(cx, &name, version)?,
            "there is no {name}@{version} to retire: a restore has passed that number by, or it is long retired"
        );
        ensure!((1..=record.last).contains(&version), "{name}@{version} was never published");
        if !VERSIONS.contains(cx, &(name.clone(), version)) {
            return Ok(());
        }
        basis::check_age(cx, basis)?;
        record.revise(cx, basis)?;
        self.remove_version(cx, &name, &mut record, version)?;
        DATASETS.insert(cx, &name, &record);
        Ok(())
    }

    /// Changes a dataset's settings. An outdated change succeeds only if it would change nothing.
    pub fn set(
        &mut self,
        cx: &mut Context,
        name: String,
        settings: Settings,
        basis: Option<Basis>,
    ) -> Result {
        rights::require(cx, Right::Write, &name)?;
        let record = DATASETS.get(cx, &name)?.filter(|it| it.last > 0 || it.has_mirror);
        let mut record = record.ok_or(reject(NO_DATASET))?;
        let terms = |it: &records::Record| (it.is_public, it.opened_in, it.quota);
        let before = terms(&record);
        record.apply(cx, settings);
        match basis::check_age(cx, basis).and_then(|()| record.revise(cx, basis)) {
            Err(_) if before == terms(&record) => Ok(()),
            revised => revised.map(|()| DATASETS.insert(cx, &name, &record)),
        }
    }

    /// Takes a mirror's order, and gives the generation that its commits must have from now on.
    pub fn mirror(&mut self, cx: &mut Context, name: String, order: Mirroring) -> Result<u64> {
        mirroring::take(cx, name, order)
    }

    /// Gives a version a tag, which keeps it from being retired. With no version it removes the tag.
    pub fn tag(
        &mut self,
        cx: &mut Context,
        name: String,
        tag: String,
        version: Option<u64>,
        basis: Option<Basis>,
    ) -> Result {
        rights::require(cx, Right::Write, &name)?;
        tags::set(cx, name, tag, version, basis)
    }

    /// A dataset's tags with their versions, or `only` that one.
    pub fn tags(
        &self,
        cx: &Context,
        name: String,
        only: Option<String>,
    ) -> Result<Vec<(String, u64)>> {
        rights::require(cx, Right::Read, &name)?;
        match only {
            Some(tag) => {
                Ok(Vec::from_iter(TAGS.get(cx, &(name, tag.clone()))?.map(|it| (tag, it))))
            }
            None => {
                TAGS.under(cx, &name).map(|it| it.map(|((_, tag), number)| (tag, number))).collect()
            }
        }
    }

    /// How far a dataset's changes have come. It need not exist.
    pub fn revision(&self, cx: &Context, name: String) -> Result<u64> {
        rights::require(cx, Right::Read, &name)?;
        Ok(DATASETS.get(cx, &name)?.map_or(0, |it| it.revision))
    }

    /// What a change to a dataset would rest on now. Only the owner can say.
    pub fn basis(&self, cx: &Context, name: String) -> Result<Basis> {
        let revision = self.revision(cx, name.clone())?;
        let edited_since =
            DATASETS.get(cx, &name)?.and_then(|it| it.edited_since).or(Some(revision));
        Ok(Basis { revision, steady: cx.steady(), wall_ms: cx.now_ms(), age_ms: 0, edited_since })
    }

    /// What a publication with this key has made.
    pub fn receipt(&self, cx: &Context, name: String, key: String) -> Result<Option<Receipt>> {
        rights::require(cx, Right::Write, &name)?;
        receipts::find(cx, &name, &key)
    }

    /// A dataset at one version, or at its latest. One that is no longer kept is an error, and so is
    /// a number that the history before a restore may have used.
    pub fn resolve(
        &self,
        cx: &Context,
        name: String,
        version: Option<u64>,
    ) -> Result<Option<Dataset>> {
        rights::require(cx, Right::Read, &name)?;
        let held = match version {
            Some(number) => VERSIONS.get(cx, &(name.clone(), number))?,
            None => versions::latest(cx, &name)?,
        };
        let record = DATASETS.get(cx, &name)?;
        let last = record.as_ref().map_or(0, |it| it.last);
        let was_given =
            version.map_or(last > 0, |it| (1..=last.max(skips::last_skipped(cx))).contains(&it));
        ensure!(held.is_some() || !was_given, "{NOT_KEPT}");
        let version = held.map(|it| versions::not_ahead(cx, &name, it.version)).transpose()?;
        Ok(record.zip(version).map(|(record, version)| record.at(cx, name, version)))
    }

    /// Whether anyone may read a dataset, even while it has no version.
    pub fn is_public(&self, cx: &Context, name: String) -> Result<bool> {
        Ok(DATASETS.get(cx, &name)?.is_some_and(|it| it.is_open(cx)))
    }

    /// Whether each of these versions is kept, and anyone may read it.
    pub fn are_public(&self, cx: &Context, versions: Vec<(String, u64)>) -> Result<Vec<bool>> {
        let is_public = |name: &String| self.is_public(cx, name.clone());
        versions
            .iter()
            .map(|it| is_public(&it.0).map(|is| is && VERSIONS.contains(cx, it)))
            .collect()
    }

    /// The first `most` datasets after a name, and no more than 1,000.
    pub fn list(&self, cx: &Context, after: String, most: usize) -> Result<Vec<Dataset>> {
        let (mut found, mut after) = (Vec::new(), after);
        while found.len() < most.min(PAGE)
            && let Some(next) = VERSIONS.range(cx, (after, u64::MAX)..).next()
        {
            after = next?.0.0;
            if rights::require(cx, Right::Read, &after).is_ok() {
                found.extend(self.resolve(cx, after.clone(), None)?);
            }
        }
        Ok(found)
    }

    /// A dataset's first 1,000 versions after a number.
    pub fn versions(&self, cx: &Context, name: String, after: u64) -> Result<Vec<Version>> {
        rights::require(cx, Right::Read, &name)?;
        let range = (name.clone(), after.saturating_add(1))..=(name.clone(), u64::MAX);
        let page = VERSIONS.range(cx, range).take(PAGE);
        let record = DATASETS.get(cx, &name)?.unwrap_or_default();
        page.map(|entry| versions::not_ahead(cx, &name, record.mark(entry?.1.version))).collect()
    }

    /// Whether a walk is under way.
    pub fn is_freeing(&self) -> bool {
        self.wants_pin || !self.old.is_empty()
    }

    /// Begins a walk, or has another follow the one that is under way.
    pub fn free_now(&mut self, cx: &mut Context) {
        self.on_asked(cx);
    }

    /// Moves on from a pin that an operator has dropped.
    pub fn replace_pin(&mut self, cx: &mut Context, pin: PinId) {
        if self.pin == Some(pin) {
            self.wants_pin = true;
            self.go_on(cx, Duration::ZERO);
        }
    }

    fn on_start(&mut self, cx: &mut Context) {
        Catalog::watch_room(cx);
        if !self.is_recounted {
            self.go_on(cx, Duration::ZERO);
        }
    }

    fn age_receipts(&mut self, cx: &mut Context) -> Result {
        cx.use_reserve();
        receipts::forget_old(cx)
    }

    fn count_when_due(&mut self, cx: &mut Context, name: String) {
        cx.use_reserve();
        self.count_soon(cx, &name);
    }

    fn free_when_due(&mut self, cx: &mut Context) {
        cx.use_reserve();
        self.ask_for_walk(cx);
    }

    async fn look_at_room(flow: Flow<'_, Self>) -> Result {
        freeing::look_at_room(flow).await
    }

    async fn advance(flow: Flow<'_, Self>) -> Result {
        freeing::advance(flow).await
    }

    async fn vouches(flow: Flow<'_, Self>, draft: Draft) -> Result<bool> {
        former::vouches(flow, draft).await
    }

    async fn step(flow: Flow<'_, Self>) -> Result {
        former::step(flow).await
    }

    async fn carry(flow: Flow<'_, Self>, pin: PinId, place: u64, batch: Batch) -> Result {
        former::carry(flow, pin, place, batch).await
    }
}
