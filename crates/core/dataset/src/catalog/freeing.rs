//! Frees space: makes a new pin, carries every kept version to it, and drops the old one.
//!
//! An [`Audit`](crate::Audit) carries one dataset at a time. The role only notes which have
//! arrived, so a walk needs a few kilobytes of it however much is kept, and runs in a full fabric.

use super::records::{BY_PIN, DATASETS, DRAFTS, Held, VERSIONS};
use super::{Catalog, former, shares, versions};
use crate::scope::{Fault, Finding, Scope, Terms};
use alloc::{boxed::Box, format, string::String, vec::Vec};
use selvedge_role::{Context, Flow, Result, reject, stored};
use selvedge_types::{Bytes, Duration, PinId};

/// A walk takes work for all that is live. So it waits this long for each byte of that to a dead one,
const PATIENCE: Duration = Duration::from_millis(250);
/// but at least so long that several retirements share it, and at most a day.
const SOONEST: Duration = Duration::from_secs(1);
const LATEST: Duration = Duration::from_secs(24 * 3600);

/// While a walk waits, it asks so often whether the fabric is full. If so, it waits no longer.
const ROOM: Duration = Duration::from_secs(10);

/// The wait after a step that failed.
const RETRY: Duration = Duration::from_secs(1);

/// A full role remembers each request for a walk, so it takes only one in this long.
const ASKED_MS: u64 = 5000;

/// How many versions one turn records as carried.
const ARRIVALS: usize = 128;

#[stored(crate = selvedge_role)]
enum Next {
    Nothing,
    MakePin(u64),
    /// Counts a dataset's versions up to this one, and may carry them to a pin.
    Audit(String, u64, Option<PinId>),
    Carry(Box<Scope>),
}

pub(super) async fn audit(flow: Flow<'_, Catalog>, scope: &Scope) -> Result<Finding> {
    let found = flow.audit(scope.encode()).await?;
    crate::scope::decode(&found)
}

/// Makes the pin that follows the catalog's first `had`, unless another call does.
pub(super) async fn make_pin(flow: Flow<'_, Catalog>, had: u64) -> Result {
    let pin = flow.create_pin(&format!("datasets-{}", had + 1)).await?;
    flow.step_with("turn", (had, pin), |me, cx, (had, pin)| {
        if me.pins == had {
            me.old.extend(me.pin.replace(pin));
            assert!(!me.old.contains(&pin), "the current pin is never dropped");
            (me.pins, me.dead, me.wants_pin) = (had + 1, 0, false);
            // What was carried so far went to a pin that is now old.
            me.carried = None;
            me.is_recounted |= had == 0;
            cx.cancel_timer("free");
            cx.cancel_timer("room");
        }
        Ok(())
    })
}

/// Takes one step of a walk, or counts one dataset.
pub(super) async fn advance(flow: Flow<'_, Catalog>) -> Result {
    let done = match flow.step("plan", Catalog::plan)? {
        Next::Nothing => return Ok(()),
        Next::MakePin(had) => make_pin(flow, had).await,
        Next::Audit(name, last, carry) => {
            go_through(flow, Scope { carry, ..Scope::of(name, last) }).await
        }
        Next::Carry(scope) => go_through(flow, *scope).await,
    };
    flow.step_with("end", done.is_ok(), |me, cx, is_done| {
        me.is_advancing = false;
        me.go_on(cx, if is_done { Duration::ZERO } else { RETRY });
        Ok(())
    })
}

async fn go_through(flow: Flow<'_, Catalog>, scope: Scope) -> Result {
    let found = audit(flow, &scope).await;
    flow.step_with("audited", (scope, found), |me, cx, (scope, found)| {
        me.on_audited(cx, scope, found?)
    })
}

/// Begins the walk that is due later, if the fabric is full.
pub(super) async fn look_at_room(flow: Flow<'_, Catalog>) -> Result {
    flow.step("reserve", |_, cx| {
        cx.use_reserve();
        Ok(())
    })?;
    let is_full = flow.audit(Bytes::new()).await?.first() == Some(&1);
    flow.step_with("room", is_full, |me, cx, is_full| {
        cx.use_reserve();
        if is_full && cx.timer("free").is_some() {
            me.ask_for_walk(cx);
        }
        Ok(())
    })
}

impl Catalog {
    /// The pin that a kept version is known to have by now.
    pub(super) fn pin_of(&self, name: &str, held: &Held) -> PinId {
        let covers = |it: &(String, u64)| it.0 == name && held.version.number <= it.1;
        self.pin.filter(|_| self.carried.as_ref().is_some_and(covers)).unwrap_or(held.pin)
    }

    /// Old pins go together, so any of them stands for all.
    pub(super) fn older(&self, one: PinId, other: PinId) -> PinId {
        if self.pin == Some(one) { other } else { one }
    }

    /// Has a walk begin in time, now that about `bytes` more are of no use.
    pub(super) fn note_dead(&mut self, cx: &mut Context, bytes: u64) {
        cx.use_reserve();
        self.dead = self.dead.saturating_add(bytes);
        let ratio = self.live.checked_div(self.dead).and_then(|it| u32::try_from(it).ok());
        let wait = ratio.map_or(LATEST, |ratio| (PATIENCE * ratio).clamp(SOONEST, LATEST));
        if cx.timer("free").is_none_or(|due| due > cx.now_ms() + wait.as_millis() as u64) {
            cx.set_timer("free", wait, Catalog::at(cx.name()).free_when_due());
        }
        Catalog::watch_room(cx);
    }

    pub(super) fn watch_room(cx: &mut Context) {
        if cx.timer("free").is_some() {
            cx.every("room", ROOM, Catalog::at(cx.name()).look_at_room());
        }
    }

    /// Takes a caller's request for a walk.
    pub(super) fn on_asked(&mut self, cx: &mut Context) {
        if cx.now_ms().abs_diff(self.asked_ms) >= ASKED_MS {
            self.asked_ms = cx.now_ms();
            cx.use_reserve();
        }
        self.ask_for_walk(cx);
    }

    pub(super) fn ask_for_walk(&mut self, cx: &mut Context) {
        if self.old.is_empty() {
            self.wants_pin = self.pin.is_some();
            self.go_on(cx, Duration::ZERO);
        } else {
            // To begin again would keep a busy catalog from ever dropping a pin.
            cx.set_timer("free", SOONEST, Catalog::at(cx.name()).free_when_due());
        }
    }

    /// Has the next step taken, if there is a walk or a count to do.
    pub(super) fn go_on(&self, cx: &mut Context, wait: Duration) {
        if (self.is_freeing() || self.has_uncounted(cx)) && !self.is_advancing {
            cx.set_timer("step", wait, Catalog::at(cx.name()).advance());
        }
    }

    fn plan(&mut self, cx: &mut Context) -> Result<Next> {
        cx.use_reserve();
        let Some(pin) = self.pin.filter(|_| !self.is_advancing) else { return Ok(Next::Nothing) };
        if former::forget_walk(cx)? || self.note_arrivals(cx, pin)? {
            self.go_on(cx, Duration::ZERO);
            return Ok(Next::Nothing);
        }
        let behind = self.old.iter().flat_map(|old| BY_PIN.under(cx, &old.0)).next().transpose()?;
        let (name, carry) = match behind {
            _ if self.wants_pin => {
                self.is_advancing = true;
                return Ok(Next::MakePin(self.pins));
            }
            Some(((_, (name, _)), ())) => (name, Some(pin)),
            None => {
                // Otherwise the end of that draft brings the next step.
                if DRAFTS.iter(cx).all(|draft| draft.is_ok_and(|(_, needs)| needs == pin)) {
                    self.old.drain(..).for_each(|old| cx.drop_pin(old));
                }
                let Some(name) = self.next_uncounted(cx)? else { return Ok(Next::Nothing) };
                (name, None)
            }
        };
        self.is_advancing = true;
        let last = DATASETS.get(cx, &name)?.map_or(0, |it| it.last);
        if carry.is_none() {
            return Ok(Next::Audit(name, last, None));
        }
        let stem = versions::latest(cx, &name)?.map(|it| it.version).filter(|it| it.number == last);
        let (payer, stem) = (stem.and_then(|it| it.payer()), stem.map(|it| it.root.hash));
        let terms =
            Some(Terms { payer, stem, shares: shares::all(cx, &name)?, ..Terms::default() });
        Ok(Next::Carry(Scope { carry, terms, ..Scope::of(name, last) }.into()))
    }

    fn on_audited(&mut self, cx: &mut Context, scope: Scope, found: Finding) -> Result {
        match found {
            Ok(count) => {
                self.take_count(cx, &scope, &count, None)?;
                if scope.carry == self.pin {
                    let record = DATASETS.get(cx, &scope.name)?.unwrap_or_default();
                    // Later edits have only the stem's chunks and their own. To go through them
                    // too would never end while they keep coming.
                    let grows = |(first, pin)| first <= scope.last + 1 && Some(pin) == self.pin;
                    let has_all = scope.terms.is_some_and(|it| it.stem.is_some())
                        && record.edits.is_some_and(grows);
                    self.carried =
                        Some((scope.name, if has_all { record.last } else { scope.last }));
                }
            }
            Err(Fault::Dropped(_)) => self.wants_pin |= scope.carry == self.pin,
            Err(Fault::Broken(cause) | Fault::Unheard(cause) | Fault::Forbidden(cause)) => {
                return Err(reject(cause));
            }
        }
        Ok(())
    }

    /// Records that some of the versions that have been carried have `pin`, and says whether any did.
    fn note_arrivals(&mut self, cx: &mut Context, pin: PinId) -> Result<bool> {
        let Some((name, last)) = &self.carried else { return Ok(false) };
        let under = |old: &PinId| (old.0, (name.clone(), 0))..=(old.0, (name.clone(), *last));
        let arrived = self.old.iter().flat_map(|old| BY_PIN.range(cx, under(old)));
        let arrived: Vec<_> = arrived.take(ARRIVALS).collect::<Result<_>>()?;
        for (listed @ (_, key), ()) in &arrived {
            let mut held = VERSIONS.get(cx, key)?.expect("only kept versions are listed by pin");
            held.pin = pin;
            VERSIONS.insert(cx, key, &held);
            BY_PIN.remove(cx, listed);
            BY_PIN.insert(cx, &(pin.0, key.clone()), &());
        }
        self.carried.take_if(|_| arrived.len() < ARRIVALS);
        Ok(!arrived.is_empty())
    }
}
