//! Frees space: makes a new pin, carries every kept version to it, and drops the old one.
//!
//! The walk's stack is in the role's state, and each step is one turn, so any owner goes on with it.

use super::Catalog;
use super::records::{BY_PIN, Batch, DRAFTS, OPENED, TO_CARRY, VERSIONS};
use crate::page::{self, Child};
use alloc::{collections::BTreeSet, format, vec::Vec};
use selvedge_role::{Context, Error, Flow, Kept, Result, stored};
use selvedge_types::{Duration, Hash, PinId};

/// The most pages and pieces in one batch. Pages pass through the role's log, and pieces don't.
const PAGES: usize = 4;
const PIECES: usize = 64;

/// A walk takes work for all that is live. So it waits this long for each byte of that to a dead one,
const PATIENCE: Duration = Duration::from_millis(250);
/// but at least so long that several retirements share it, and at most a day.
const SOONEST: Duration = Duration::from_secs(1);
const LATEST: Duration = Duration::from_secs(24 * 3600);

/// The wait after a step that failed.
const RETRY: Duration = Duration::from_secs(1);

/// How many opened pages one turn forgets.
const FORGOTTEN: usize = 4096;

#[stored(crate = selvedge_role)]
enum Next {
    Nothing,
    MakePin(u64),
    Carry(PinId, u64, Batch),
}

fn slot_of(page: &Hash) -> u16 {
    u16::from_be_bytes([page.0[0], page.0[1]])
}

/// Makes the pin that follows the catalog's first `had`, unless another call does.
pub(super) async fn make_pin(flow: Flow<'_, Catalog>, had: u64) -> Result {
    let pin = flow.create_pin(&format!("datasets-{}", had + 1)).await?;
    flow.step("turn", |me, cx| {
        if me.pins == had {
            me.old.extend(me.pin.replace(pin));
            assert!(!me.old.contains(&pin), "the current pin is never dropped");
            (me.pins, me.dead, me.wants_pin) = (had + 1, 0, false);
            // What was carried so far went to a pin that is now old.
            me.moving.clear();
            cx.cancel_timer("free");
        }
        Ok(())
    })
}

/// Takes one step of the walk. It holds no chunk itself, so a full role can't fail its last turn.
pub(super) async fn step(flow: Flow<'_, Catalog>) -> Result {
    let done = match flow.step("plan", Catalog::plan)? {
        Next::Nothing => return Ok(()),
        Next::MakePin(had) => make_pin(flow, had).await,
        Next::Carry(pin, place, batch) => {
            flow.call(Catalog::at(flow.name()).carry(pin, place, batch)).await
        }
    };
    flow.step("end", |me, cx| {
        me.is_stepping = false;
        me.go_on(cx, if done.is_ok() { Duration::ZERO } else { RETRY });
        if matches!(done, Err(Error::TooLarge(_))) { make_room(cx) } else { Ok(()) }
    })
}

/// Pins the batch at `place` on the stack, and replaces it with what its pages name.
pub(super) async fn carry(flow: Flow<'_, Catalog>, pin: PinId, place: u64, batch: Batch) -> Result {
    let chunks = batch.pages.iter().chain(&batch.pieces);
    let keeps: Vec<_> = chunks.map(|&hash| (hash, flow.keep(pin, hash))).collect();
    let reads: Vec<_> = batch.pages.iter().map(|&hash| flow.get(hash)).collect();
    let (mut is_whole, mut children) = (true, Vec::new());
    for (hash, kept) in keeps {
        match kept.await {
            Ok(Kept::Stored) => {}
            Ok(Kept::TakenDown) => is_whole = false,
            Ok(Kept::NeedsBody) => match flow.get(hash).await? {
                Some(body) => drop(flow.put_pinned(pin, body).await?),
                None => is_whole = false,
            },
            Err(Error::Rejected(_)) => {
                return flow.step("dropped", |me, cx| {
                    me.replace_pin(cx, pin);
                    Ok(())
                });
            }
            Err(error) => return Err(error),
        }
    }
    for read in reads {
        let named = read.await?.and_then(|chunk| page::children(&chunk));
        is_whole &= named.is_some();
        children.extend(named.unwrap_or_default());
    }
    flow.step("carried", |me, cx| {
        assert_eq!(me.pin, Some(pin), "the pin changes only between steps");
        me.met_hole |= !is_whole;
        TO_CARRY.remove(cx, &place);
        batch.pages.iter().for_each(|page| OPENED.insert(cx, &slot_of(page), &(pin, *page)));
        push(cx, pin, &children)
    })
}

/// Puts chunks on the stack, but for pages whose children have been on it.
fn push(cx: &mut Context, pin: PinId, chunks: &[Child]) -> Result {
    let (mut pages, mut pieces) = (BTreeSet::new(), BTreeSet::new());
    for &Child { hash, is_piece } in chunks {
        if is_piece {
            pieces.insert(hash);
        } else if OPENED.get(cx, &slot_of(&hash))? != Some((pin, hash)) {
            pages.insert(hash);
        }
    }
    let take =
        |from: &mut BTreeSet<Hash>, most| (0..most).map_while(|_| from.pop_first()).collect();
    while !pages.is_empty() || !pieces.is_empty() {
        stack(cx, &Batch { pages: take(&mut pages, PAGES), pieces: take(&mut pieces, PIECES) })?;
    }
    Ok(())
}

fn stack(cx: &mut Context, batch: &Batch) -> Result {
    let place = TO_CARRY.last_key(cx)?.map_or(0, |last| last + 1);
    TO_CARRY.insert(cx, &place, batch);
    Ok(())
}

/// Has the next step need less of a role that can't grow.
fn make_room(cx: &mut Context) -> Result {
    if let Some((place, mut batch)) = TO_CARRY.last(cx)?.filter(|(_, it)| it.pages.len() > 1) {
        let pages = batch.pages.split_off(batch.pages.len() / 2);
        TO_CARRY.insert(cx, &place, &batch);
        stack(cx, &Batch { pages, pieces: Vec::new() })?;
    }
    forget_opened(cx).map(drop)
}

/// Says whether there was anything to forget.
fn forget_opened(cx: &mut Context) -> Result<bool> {
    let some: Vec<_> = OPENED.iter(cx).take(FORGOTTEN).collect::<Result<_>>()?;
    some.iter().for_each(|(slot, _)| _ = OPENED.remove(cx, slot));
    Ok(!some.is_empty())
}

impl Catalog {
    /// Has a walk begin in time, now that about `bytes` more are of no use.
    pub(super) fn note_dead(&mut self, cx: &mut Context, bytes: u64) {
        self.dead = self.dead.saturating_add(bytes);
        let ratio = self.live.checked_div(self.dead).and_then(|it| u32::try_from(it).ok());
        let wait = ratio.map_or(LATEST, |ratio| (PATIENCE * ratio).clamp(SOONEST, LATEST));
        if cx.timer("free").is_none_or(|due| due > cx.now_ms() + wait.as_millis() as u64) {
            cx.set_timer("free", wait, Catalog::at(cx.name()).free_now());
        }
    }

    pub(super) fn ask_for_walk(&mut self, cx: &mut Context) {
        if self.old.is_empty() {
            self.wants_pin = self.pin.is_some();
            self.go_on(cx, Duration::ZERO);
        } else {
            // To begin again would keep a busy catalog from ever dropping a pin.
            cx.set_timer("free", SOONEST, Catalog::at(cx.name()).free_now());
        }
    }

    /// Has the walk take its next step, if one is under way.
    pub(super) fn go_on(&self, cx: &mut Context, wait: Duration) {
        if self.is_freeing() && !self.is_stepping {
            cx.set_timer("step", wait, Catalog::at(cx.name()).step());
        }
    }

    fn plan(&mut self, cx: &mut Context) -> Result<Next> {
        let Some(pin) = self.pin.filter(|_| self.is_freeing() && !self.is_stepping) else {
            return Ok(Next::Nothing);
        };
        if self.wants_pin {
            self.is_stepping = true;
            return Ok(Next::MakePin(self.pins));
        }
        if TO_CARRY.last_key(cx)?.is_none() {
            // A later version may have filled the hole under an old pin, so it skips no page.
            self.met_hole = self.met_hole && forget_opened(cx)?;
            if self.met_hole {
                self.go_on(cx, Duration::ZERO);
                return Ok(Next::Nothing);
            }
            self.take_next_versions(cx, pin)?;
        }
        if let Some((place, batch)) = TO_CARRY.last(cx)? {
            self.is_stepping = true;
            return Ok(Next::Carry(pin, place, batch));
        }
        if !self.moving.is_empty() {
            self.go_on(cx, Duration::ZERO);
        } else if DRAFTS.iter(cx).all(|draft| draft.is_ok_and(|(_, needs)| needs == pin)) {
            // Otherwise the end of that draft brings the next step.
            match forget_opened(cx)? {
                true => self.go_on(cx, Duration::ZERO),
                false => self.drop_old_pins(cx),
            }
        }
        Ok(Next::Nothing)
    }

    /// Records that the versions that were moving have arrived, and starts on some more.
    fn take_next_versions(&mut self, cx: &mut Context, pin: PinId) -> Result {
        for key in core::mem::take(&mut self.moving) {
            if let Some(mut held) = VERSIONS.get(cx, &key)? {
                BY_PIN.remove(cx, &(held.pin.0, key.clone()));
                held.pin = pin;
                VERSIONS.insert(cx, &key, &held);
                BY_PIN.insert(cx, &(pin.0, key), &());
            }
        }
        let mut roots = Vec::new();
        for entry in self.old.iter().flat_map(|old| BY_PIN.under(cx, &old.0)).take(4 * PAGES) {
            let ((_, key), ()) = entry?;
            let held = VERSIONS.get(cx, &key)?.expect("only kept versions are listed by pin");
            roots.push(Child { hash: held.version.root.hash, is_piece: false });
            self.moving.push(key);
        }
        push(cx, pin, &roots)
    }

    fn drop_old_pins(&mut self, cx: &mut Context) {
        for old in self.old.drain(..) {
            assert!(BY_PIN.under(cx, &old.0).next().is_none(), "no version needs a dropped pin");
            cx.drop_pin(old);
        }
    }
}
