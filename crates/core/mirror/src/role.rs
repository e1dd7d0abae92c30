//! The role that keeps one mirror's schedule and progress. Its name is the dataset's.

use crate::fetch::Ban;
use crate::job::{Job, Next, Ruin};
use crate::stock::{self, Held, Standing, Stock, Stretch};
use crate::{Edition, Fault, Index, Progress, RESOURCE, Slice, Sliced, Source};
use alloc::string::{String, ToString};
use alloc::{boxed::Box, format, vec::Vec};
use selvedge_dataset::catalog::{Commit, Draft, LEASE, Mirroring};
use selvedge_dataset::{Catalog, Settings, Version};
use selvedge_role::{Call, Caller, Context, Error, Flow, Result, ensure, role, stored};
use selvedge_types::Duration;

const NEXT: &str = "next";
const RENEWAL: &str = "renewal";

/// The wait after a fault doubles from the first of these up to the second, or up to the period.
const FIRST_RETRY_MS: u64 = 1000;
const LAST_RETRY_MS: u64 = 3_600_000;
/// An open draft keeps its catalog from freeing space, so what has been fetched waits for no longer.
/// No origin is left alone for longer either.
const PATIENCE_MS: u64 = 24 * 3_600_000;
/// After so many holes that name no file, one job fetches everything again.
const AFRESH: u32 = 2;
/// A mirror is stale once it has missed two periods and this much, unless its run has moved within this.
const SLACK_MS: u64 = 60_000;

/// What a mirror is to do.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plan {
    /// The origin.
    pub source: Source,
    /// From the start of one run to that of the next, or from one check of a file to the next.
    pub every_ms: u64,
    /// Retires all but this many of the newest versions.
    pub keep: Option<u64>,
    /// Changes to the dataset, which `add` makes at once.
    pub settings: Settings,
    /// A tree that has lost more than this of its files or its bytes is refused.
    pub max_shrink_percent: u8,
    /// Whether one pass is enough, so that a version's files may be from different moments.
    pub allows_drift: bool,
    /// If set, it fetches only what readers ask for, and holds files of at most this size in all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub on_miss: Option<u64>,
}

/// How a mirror stands. Times are in milliseconds since 1970.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// Its origin.
    pub url: String,
    /// Its period.
    pub every_ms: u64,
    /// Of the run that is under way.
    pub progress: Option<Progress>,
    /// When a run last succeeded, and the version that it gave.
    pub success: Option<(u64, u64)>,
    /// When something last failed and why, unless a run has succeeded since.
    pub error: Option<(u64, String)>,
    /// Whether it has long been without success.
    pub is_stale: bool,
    /// How many passes have begun, and the last of them that has led to a version.
    pub begun: u64,
    /// See [`Status::begun`].
    pub succeeded: u64,
    /// How many faults there have been since it last got further.
    pub faults: u32,
    /// Set if it fetches on a miss.
    #[serde(default)]
    pub held: Option<Held>,
    /// Whether an earlier release began it, and the catalog may have yet to hear of that.
    #[serde(default)]
    pub is_inherited: bool,
}

impl Status {
    /// After so many faults in a row, whoever has asked for a run no longer waits for it.
    pub const GRAVE: u32 = 3;
}

/// The role that keeps the dataset of its name equal to an origin.
#[stored(crate = selvedge_role)]
#[derive(Debug, Default)]
pub struct Mirror {
    pub(crate) plan: Option<Plan>,
    /// Rises when the job is dropped, so that a step that is under way comes to nothing.
    pub(crate) epoch: u64,
    /// What the catalog answered to its last order, once it has been told of one.
    #[serde(default)]
    generation: Option<u64>,
    is_stepping: bool,
    job: Option<Job>,
    began_ms: u64,
    /// Whether somebody has asked for a run since the present pass began.
    is_asked: bool,
    may_shrink: bool,
    /// How many jobs have met a hole since the last success.
    holes: u32,
    /// The origin is not asked before this.
    quiet_ms: u64,
    /// How long a pause that was. No clock that is set back makes it longer.
    #[serde(default)]
    pause_ms: u64,
    pub(crate) faults: u32,
    /// When it last got further.
    moved_ms: u64,
    /// When that was, or its slice last stored something.
    #[serde(default)]
    active_ms: u64,
    /// The origin's files that are taken down.
    #[serde(default)]
    banned: Vec<Ban>,
    added_ms: u64,
    pub(crate) begun: u64,
    pub(crate) succeeded: u64,
    pub(crate) success: Option<(u64, u64)>,
    pub(crate) error: Option<(u64, String)>,
    pub(crate) stock: Stock,
}

#[stored(crate = selvedge_role)]
enum Step {
    Nothing,
    Begin,
    Slice(Box<Slice>),
}

/// Whoever names an origin has peers make requests.
pub(crate) fn check_admin(cx: &Context) -> Result {
    match cx.caller() {
        Caller::Admin => Ok(()),
        other => {
            Err(Error::Forbidden(format!("mirrors take the admin token, and {other} has called")))
        }
    }
}

impl Mirror {
    pub(crate) fn polling(cx: &Context) -> Call<()> {
        Mirror::at(cx.name()).poll()
    }

    pub(crate) fn stocking(cx: &Context) -> Call<()> {
        Mirror::at(cx.name()).stock_up()
    }

    pub(crate) fn renewal(cx: &Context) -> Call<()> {
        Mirror::at(cx.name()).renew()
    }

    /// Has the next step taken after `wait`, or once the origin may be asked again.
    fn go_on(&self, cx: &mut Context, wait: Duration) {
        let quiet =
            Duration::from_millis(self.quiet_ms.saturating_sub(cx.now_ms()).min(self.pause_ms));
        if self.fetches_on_miss() {
            self.stock.go_on(cx, wait);
        } else if self.plan.is_some() {
            cx.set_timer(NEXT, wait.max(quiet), Mirror::at(cx.name()).advance());
        }
    }

    fn drop_job(&mut self, cx: &mut Context) {
        self.epoch += 1;
        cx.cancel_timer(RENEWAL);
        if let Some(Job { draft, progress, .. }) = self.job.take() {
            cx.send_outside(RESOURCE, &None::<Slice>);
            cx.send(Catalog::of(&draft.name).abandon(draft.name, draft.id, progress.stored_bytes));
        }
    }

    fn fetches_on_miss(&self) -> bool {
        self.plan.as_ref().is_some_and(|it| it.on_miss.is_some())
    }

    pub(crate) fn period(&self) -> u64 {
        self.plan.as_ref().map_or(0, |it| it.every_ms)
    }

    pub(crate) fn note_error(&mut self, cx: &Context, fault: &Fault) {
        self.error = Some((cx.now_ms(), format!("{:.2000}", fault.cause)));
    }

    /// Notes that the pass `begun` has led to a version.
    pub(crate) fn note_success(&mut self, cx: &Context, number: u64, begun: u64) {
        (self.success, self.succeeded) = (Some((cx.now_ms(), number)), begun);
        (self.error, self.faults) = (None, 0);
    }

    /// Adds what all its commits say.
    pub(crate) fn sign(&self, commit: Commit) -> Commit {
        let is_partial = self.fetches_on_miss();
        let spares_others = is_partial && self.plan.as_ref().is_some_and(|it| it.keep.is_none());
        let generation = self.generation.unwrap_or(0);
        Commit { is_mirrored: true, generation, is_partial, spares_others, ..commit }
    }

    fn on_fault(&mut self, cx: &mut Context, fault: Fault) -> Duration {
        let now = cx.now_ms();
        let wait = (FIRST_RETRY_MS << self.faults.min(32)).min(LAST_RETRY_MS).min(self.period());
        self.faults = self.faults.saturating_add(1);
        self.may_shrink &= self.faults < Status::GRAVE;
        self.pause_ms = fault.retry_after_ms.min(PATIENCE_MS);
        self.quiet_ms = now + self.pause_ms;
        self.note_error(cx, &fault);
        if !self.job.as_ref().is_some_and(Job::has_work) && self.faults > 8
            || now > self.moved_ms + PATIENCE_MS
        {
            self.drop_job(cx);
        }
        Duration::from_millis(wait)
    }

    /// Gives the commit that is due, if one is.
    fn on_sliced(&mut self, cx: &mut Context, sliced: Sliced) -> Option<Commit> {
        let (job, plan) = self.job.as_mut().zip(self.plan.as_ref())?;
        let stored = job.progress.stored_bytes;
        let pause = job.count(&sliced);
        if job.progress.stored_bytes > stored || sliced.compared > 0 {
            self.active_ms = cx.now_ms();
        }
        if let Some(pause) = pause {
            self.go_on(cx, pause);
            return None;
        }
        sliced.banned.iter().for_each(|it| it.join(&mut self.banned));
        let passes = job.progress.passes;
        let next = job.take(plan, sliced, self.may_shrink);
        let has_passed = job.progress.passes > passes;
        let is_further =
            matches!(next, Next::Slice(_) | Next::Retry(_, true)) && !job.is_restless();
        if is_further || matches!(next, Next::Commit(_)) {
            (self.faults, self.moved_ms) = (0, cx.now_ms());
        }
        let wait = match next {
            Next::Commit(commit) => return Some(self.sign(*commit)),
            Next::Slice(wait) => wait,
            Next::Retry(fault, _) => self.on_fault(cx, fault),
            Next::GiveUp(fault, ruin) => self.give_up(cx, fault, ruin),
        };
        if has_passed && self.job.is_some() {
            (self.begun, self.is_asked) = (self.begun + 1, false);
        }
        self.go_on(cx, wait);
        None
    }

    /// Drops the job, and gives the wait until the next.
    fn give_up(&mut self, cx: &mut Context, fault: Fault, ruin: Ruin) -> Duration {
        // The first hole may be in the job's own chunks, and a later one is in the dataset's.
        self.holes = if ruin == Ruin::Hole { self.holes.saturating_add(1) } else { self.holes };
        self.drop_job(cx);
        let soon = self.on_fault(cx, fault);
        self.may_shrink &= self.is_asked || ruin != Ruin::Refused;
        match ruin {
            Ruin::Passing => soon,
            Ruin::Hole if self.holes <= AFRESH => soon,
            Ruin::Hole | Ruin::Refused => self.until_next_run(cx),
        }
    }

    fn until_next_run(&self, cx: &Context) -> Duration {
        let passed = cx.now_ms().saturating_sub(self.began_ms);
        Duration::from_millis(if self.is_asked { 0 } else { self.period().saturating_sub(passed) })
    }

    fn on_committed(&mut self, cx: &mut Context, committed: Result<u64>) {
        let wait = match committed {
            Ok(number) => {
                self.job = None;
                self.drop_job(cx);
                self.note_success(cx, number, self.begun);
                self.stock.on_whole_tree();
                self.holes = 0;
                self.may_shrink &= self.is_asked;
                self.until_next_run(cx)
            }
            Err(error) => {
                let error = selvedge_dataset::Error::from(error);
                let fault = Fault::new(error.to_string());
                match Ruin::of(&error) {
                    _ if self.job.as_mut().is_some_and(|it| it.mend(error.holes())) => {
                        Duration::from_millis(FIRST_RETRY_MS)
                    }
                    // The order that has fenced it is on its way here, and decides about its work.
                    _ if error.is_fenced() => self.on_fault(cx, fault),
                    ruin => self.give_up(cx, fault, ruin.unwrap_or(Ruin::Refused)),
                }
            }
        };
        self.go_on(cx, wait);
    }

    fn plan_step(&mut self, _: &mut Context) -> Result<(Step, u64)> {
        let step = match (&self.plan, &self.job) {
            _ if self.fetches_on_miss() => return Ok((Step::Nothing, 0)),
            (Some(_), None) if !self.is_stepping => Step::Begin,
            (Some(plan), Some(job)) if !self.is_stepping => {
                Step::Slice(job.slice(plan, self.epoch, self.may_shrink, &self.banned).into())
            }
            _ => return Ok((Step::Nothing, 0)),
        };
        self.is_stepping = true;
        Ok((step, self.epoch))
    }
}

/// Gives a draft, and its base.
pub(crate) async fn open_draft(flow: Flow<'_, Mirror>) -> Result<(Draft, Option<Version>)> {
    let (name, catalog) = (String::from(flow.name()), Catalog::of(flow.name()));
    let draft = flow.call(catalog.begin(name.clone(), None)).await?;
    let base = match draft.base {
        Some(base) => {
            flow.call(catalog.resolve(name, Some(base.number))).await?.map(|it| it.version)
        }
        None => None,
    };
    Ok((draft, base))
}

/// Gives the generation for its commits. Answers come in the order in which the catalog was told.
async fn tell_catalog(flow: Flow<'_, Mirror>, order: Mirroring) -> Result<u64> {
    flow.call(Catalog::of(flow.name()).mirror(flow.name().into(), order)).await
}

async fn begin(flow: Flow<'_, Mirror>, epoch: u64) -> Result {
    let (draft, base) = open_draft(flow).await?;
    let base = base.map(|it| it.root);
    flow.step_with("begun", (draft, base, epoch), |me, cx, (draft, base, epoch)| {
        // Otherwise the draft ends with its lease.
        if me.epoch == epoch {
            cx.every(RENEWAL, LEASE / 4, Mirror::renewal(cx));
            me.job = Some(Job::new(draft, base, me.holes == AFRESH));
            (me.began_ms, me.moved_ms, me.begun, me.is_asked) =
                (cx.now_ms(), cx.now_ms(), me.begun + 1, false);
            me.active_ms = cx.now_ms();
            me.go_on(cx, Duration::ZERO);
        }
        Ok(())
    })
}

async fn slice(flow: Flow<'_, Mirror>, slice: Slice, epoch: u64) -> Result {
    let sliced: Sliced = flow.outside(RESOURCE, &slice).await?;
    let commit = flow.step_with("sliced", (sliced, epoch), |me, cx, (sliced, epoch)| {
        Ok((me.epoch == epoch).then(|| me.on_sliced(cx, sliced)).flatten())
    })?;
    let Some(commit) = commit else { return Ok(()) };
    let committed = flow.call(Catalog::of(flow.name()).commit(commit)).await.map(|it| it.number);
    flow.step_with("committed", (committed, epoch), |me, cx, (committed, epoch)| {
        if me.epoch == epoch {
            me.on_committed(cx, committed);
        } else if committed.is_ok() {
            // An order has kept the job, whose draft is now spent.
            me.drop_job(cx);
        }
        Ok(())
    })
}

#[role(kind = "dataset-mirror", crate = selvedge_role)]
impl Mirror {
    /// Begins to mirror an origin, or changes how. Another origin ends the run that is under way.
    pub async fn add(flow: Flow<'_, Self>, plan: Plan) -> Result {
        flow.step_with("check", plan.clone(), |_, cx, plan| {
            check_admin(cx)?;
            selvedge_dataset::check_name(cx.name())?;
            ensure!(
                (FIRST_RETRY_MS..1 << 42).contains(&plan.every_ms),
                "a period is from a second to a century"
            );
            ensure!(plan.on_miss != Some(0), "a mirror holds at least 1 byte");
            ensure!(plan.keep != Some(0), "keep at least 1 version");
            ensure!(plan.max_shrink_percent <= 100, "nothing shrinks by over 100%");
            Ok(())
        })?;
        flow.call(Index::of_fabric().note(flow.name().into(), true)).await?;
        let generation = tell_catalog(flow, Mirroring::Add(plan.settings)).await?;
        flow.step_with("set", (plan, generation), |me, cx, (plan, generation)| {
            (me.generation, me.may_shrink) = (Some(generation), false);
            let former = me.plan.as_ref().map(|it| &it.source);
            me.stock.turn_to(&plan.source, former);
            if former.map(Source::place) != Some(plan.source.place()) {
                me.drop_job(cx);
                (me.added_ms, me.quiet_ms, me.success, me.error) = (cx.now_ms(), 0, None, None);
            }
            if plan.on_miss.is_some() {
                me.drop_job(cx);
            }
            me.stock.reset(cx)?;
            // The pass under way has gone by other rules, and a removal may have come in between.
            if let Some(job) = &mut me.job {
                job.begin_pass();
                job.draft.quota = plan.settings.quota.unwrap_or(job.draft.quota);
            }
            (me.epoch, me.begun) = (me.epoch + 1, me.begun + 1);
            cx.send(Index::of_fabric().note(cx.name().into(), true));
            (me.plan, me.faults, me.is_asked) = (Some(plan), 0, true);
            me.go_on(cx, Duration::ZERO);
            Ok(())
        })
    }

    /// Ends the mirror. Its dataset stays.
    pub async fn remove(flow: Flow<'_, Self>) -> Result {
        flow.step("check", |me, cx| {
            check_admin(cx)?;
            ensure!(me.plan.is_some(), "there is no mirror called {}", cx.name());
            Ok(())
        })?;
        let generation = tell_catalog(flow, Mirroring::Remove).await?;
        flow.step_with("end", generation, |me, cx, generation| {
            (me.plan, me.generation, me.may_shrink) = (None, Some(generation), false);
            me.drop_job(cx);
            me.stock.reset(cx)?;
            cx.cancel_timer(NEXT);
            cx.send(Index::of_fabric().note(cx.name().into(), false));
            Ok(())
        })
    }

    /// Has it look at the origin now. That is done once [`Status::succeeded`] is above the answer.
    pub fn sync(&mut self, cx: &mut Context, may_shrink: bool) -> Result<u64> {
        check_admin(cx)?;
        ensure!(self.plan.is_some(), "there is no mirror called {}", cx.name());
        (self.is_asked, self.faults) = (true, 0);
        self.may_shrink |= may_shrink;
        let begun = self.begun;
        if self.fetches_on_miss() {
            self.stock.doubt();
            self.begun += 1;
        }
        // A pause between two passes is no longer than it must be.
        if self.job.is_none() || self.error.is_some() {
            self.go_on(cx, Duration::ZERO);
        }
        Ok(begun)
    }

    /// How it stands, unless there is no such mirror.
    pub fn status(&self, cx: &Context) -> Option<Status> {
        let &Plan { ref source, every_ms, on_miss, .. } = self.plan.as_ref()?;
        let since = cx.now_ms().saturating_sub(self.success.map_or(self.added_ms, |it| it.0));
        let active_ms = self.active_ms.max(self.moved_ms);
        let is_active = self.job.is_some() && cx.now_ms().saturating_sub(active_ms) < SLACK_MS;
        let is_moving = is_active && self.error.is_none() || on_miss.is_some();
        let is_stale = !is_moving && since > 2 * every_ms + SLACK_MS;
        let stall = || match &self.job {
            Some(job) => (active_ms, format!("its run stands still, {}", job.place())),
            None => (cx.now_ms(), "no run can begin, since its catalog does not answer".into()),
        };
        Some(Status {
            url: source.url.clone(),
            every_ms,
            progress: self.job.as_ref().map(|it| it.progress),
            success: self.success,
            error: self.error.clone().or_else(|| is_stale.then(stall)),
            is_stale,
            begun: self.begun,
            succeeded: self.succeeded,
            faults: self.faults,
            held: on_miss.map(|_| self.stock.held),
            is_inherited: self.generation.unwrap_or(0) == 0,
        })
    }

    /// How a path stands, if it fetches on a miss. Paths are as in a URL.
    pub fn standing(&self, cx: &Context, path: String) -> Result<Option<Standing>> {
        check_admin(cx)?;
        self.fetches_on_miss().then(|| self.stock.standing(cx, &path, self.period())).transpose()
    }

    /// Has a path fetched or checked, unless that has happened since the standing that was `seen`.
    /// The dataset `had` this there. It says whether there was room for the wish.
    /// `is_by_hand` if somebody else than a mirror has made that version.
    pub fn want(
        &mut self,
        cx: &mut Context,
        path: String,
        had: Option<Edition>,
        seen: u64,
        is_by_hand: Option<bool>,
    ) -> Result<bool> {
        check_admin(cx)?;
        if !self.fetches_on_miss() {
            return Ok(true);
        }
        self.stock.want(cx, path, (had, is_by_hand == Some(true)), seen, self.period())
    }

    /// The pieces around a place in a file, while that edition is coming.
    pub fn stretch(
        &self,
        cx: &Context,
        path: String,
        edition: Edition,
        at: u64,
    ) -> Result<Option<Stretch>> {
        check_admin(cx)?;
        stock::stretch(cx, &path, edition, at)
    }

    fn on_start(&mut self, cx: &mut Context) {
        if self.generation.is_none() && (self.plan.is_some() || self.epoch > 0) {
            let order = self.plan.as_ref().map_or(Mirroring::Ended, |it| Mirroring::Inherited {
                pending: it.settings,
                is_partial: it.on_miss.is_some(),
            });
            cx.send(Catalog::of(cx.name()).mirror(cx.name().into(), order));
            self.generation = Some(0);
        }
    }

    async fn poll(flow: Flow<'_, Self>) -> Result {
        stock::poll(flow).await
    }

    async fn stock_up(flow: Flow<'_, Self>) -> Result {
        stock::stock_up(flow).await
    }

    fn renew(&mut self, cx: &mut Context) {
        self.stock.renew(cx);
        if let Some(Job { draft, .. }) = &self.job {
            cx.send(Catalog::of(&draft.name).renew(draft.clone()));
        }
    }

    async fn advance(flow: Flow<'_, Self>) -> Result {
        let ended = match flow.step("plan", Mirror::plan_step)? {
            (Step::Nothing, _) => return Ok(()),
            (Step::Begin, epoch) => begin(flow, epoch).await,
            (Step::Slice(it), epoch) => slice(flow, *it, epoch).await,
        };
        flow.step_with("end", ended, |me, cx, ended| {
            me.is_stepping = false;
            if let Err(error) = ended {
                let wait = me.on_fault(cx, Fault::new(error.to_string()));
                me.go_on(cx, wait);
            } else if cx.timer(NEXT).is_none() {
                me.go_on(cx, Duration::ZERO);
            }
            Ok(())
        })
    }
}
