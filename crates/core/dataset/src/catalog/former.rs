//! Winds up the walks and calls that earlier releases have left in a catalog's state.
//!
//! Its calls must do again what their journals record, and then end. Nothing waits for them.

use super::freeing::{audit, make_pin};
use super::{Catalog, Draft};
use crate::scope::Scope;
use alloc::vec::Vec;
use selvedge_role::{Context, Flow, Kept, Map, Result, reject, stored};
use selvedge_types::{Hash, PinId};

/// That walk's stack, and the pages that it had opened.
const TO_CARRY: Map<u64, Batch> = Map::new("w");
const OPENED: Map<u16, (PinId, Hash)> = Map::new("s");

/// How many entries of each one turn forgets.
const FORGOTTEN: usize = 512;

/// What one of its steps carried.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug, Default)]
pub struct Batch {
    pages: Vec<Hash>,
    pieces: Vec<Hash>,
}

#[stored(crate = selvedge_role)]
enum Next {
    Nothing,
    MakePin(u64),
    Carry(PinId, u64, Batch),
}

pub(super) async fn step(flow: Flow<'_, Catalog>) -> Result {
    match flow.step("plan", |_, _| Ok(Next::Nothing))? {
        Next::Nothing => Ok(()),
        Next::MakePin(had) => make_pin(flow, had).await,
        Next::Carry(pin, place, batch) => {
            flow.call(Catalog::at(flow.name()).carry(pin, place, batch)).await
        }
    }
}

pub(super) async fn carry(
    flow: Flow<'_, Catalog>,
    pin: PinId,
    _place: u64,
    batch: Batch,
) -> Result {
    let chunks = batch.pages.iter().chain(&batch.pieces);
    let keeps: Vec<_> = chunks.map(|&hash| (hash, flow.keep(pin, hash))).collect();
    let reads: Vec<_> = batch.pages.iter().map(|&hash| flow.get(hash)).collect();
    for (hash, kept) in keeps {
        if kept.await? == Kept::NeedsBody
            && let Some(body) = flow.get(hash).await?
        {
            flow.put_pinned(pin, body).await?;
        }
    }
    for read in reads {
        read.await?;
    }
    Ok(())
}

pub(super) async fn vouches(flow: Flow<'_, Catalog>, draft: Draft) -> Result<bool> {
    let scope: Scope =
        flow.step_with("scope", draft, |_, _, _| Err(reject("nothing asks that")))?;
    audit(flow, &scope).await.map(|_| false)
}

/// Says whether there was anything to forget.
pub(super) fn forget_walk(cx: &mut Context) -> Result<bool> {
    let stack: Vec<_> = TO_CARRY.iter(cx).take(FORGOTTEN).collect::<Result<_>>()?;
    let opened: Vec<_> = OPENED.iter(cx).take(FORGOTTEN).collect::<Result<_>>()?;
    stack.iter().for_each(|(place, _)| _ = TO_CARRY.remove(cx, place));
    opened.iter().for_each(|(slot, _)| _ = OPENED.remove(cx, slot));
    Ok(stack.len() + opened.len() > 0)
}
