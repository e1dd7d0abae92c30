//! Which version of a dataset is known to be whole, so that the next need be checked only where it differs.

use super::freeing::audit;
use super::records::{DATASETS, VERSIONS};
use super::{Catalog, Draft};
use crate::audit::{Count, Scope};
use crate::shortcut::{FEW, Hint, Whole};
use alloc::string::String;
use selvedge_role::{Context, Flow, Result};
use selvedge_types::PinId;

/// What to tell an audit that is to find a tree of so many `chunks` whole under `pin`.
pub(super) fn hint(
    cx: &Context,
    name: &String,
    chunks: u64,
    pin: Option<PinId>,
) -> Result<Option<Hint>> {
    let whole = match DATASETS.get(cx, name)?.and_then(|it| it.whole) {
        Some((number, under, witness)) if Some(under) == pin => {
            let held = VERSIONS.get(cx, &(name.clone(), number))?;
            held.map(|it| Whole { number, root: it.version.root.hash, witness })
        }
        _ => None,
    };
    Ok((chunks > FEW && pin.is_some()).then_some(Hint { chunks, whole }))
}

/// Records that the audit which gave `count` has found a version whole.
pub(super) fn note_whole(
    cx: &mut Context,
    name: &String,
    number: u64,
    pin: Option<PinId>,
    count: &Count,
) -> Result {
    if let (Some(pin), Some(found)) = (pin, count.witnessed)
        && let Some(mut record) = DATASETS.get(cx, name)?
    {
        record.whole = Some((number, pin, found.witness));
        DATASETS.insert(cx, name, &record);
    }
    Ok(())
}

/// Whether an audit would pass over all that the draft's base has, if it began now.
pub(super) async fn vouches(flow: Flow<'_, Catalog>, draft: Draft) -> Result<bool> {
    let scope = flow.step_with("scope", draft, |_, cx, Draft { name, pin, base, .. }| {
        super::rights::require(cx, selvedge_types::token::Right::Write, &name)?;
        let number = base.map_or(0, |it| it.number);
        let held = VERSIONS.get(cx, &(name.clone(), number))?;
        let hint = hint(cx, &name, held.map_or(0, |it| it.version.root.totals.chunks), Some(pin))?;
        let hint = hint.filter(|it| it.whole.is_some_and(|whole| whole.number == number));
        Ok(Scope {
            name,
            after: 0,
            last: 0,
            carry: None,
            new: None,
            hint,
            tagged: Default::default(),
        })
    })?;
    // An audit that would ask nobody is refused.
    Ok(scope.hint.is_some()
        && matches!(audit(flow, &scope).await,
            Ok(Ok(Count { witnessed: Some(it), .. })) if it.beside.is_some()))
}
