//! Which version of a dataset is known to be whole, so that the next need be checked only where it differs.

use super::records::{DATASETS, VERSIONS};
use crate::scope::{Count, Scope};
use crate::shortcut::{FEW, Hint, Whole};
use alloc::string::String;
use selvedge_role::{Context, Result};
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
    scope @ Scope { name, .. }: &Scope,
    number: u64,
    pin: Option<PinId>,
    count: &Count,
) -> Result {
    if let (Some(pin), Some(found)) = (pin, count.witnessed)
        && scope.parent().is_none()
        && let Some(mut record) = DATASETS.get(cx, name)?
    {
        record.whole = Some((number, pin, found.witness));
        DATASETS.insert(cx, name, &record);
    }
    Ok(())
}
