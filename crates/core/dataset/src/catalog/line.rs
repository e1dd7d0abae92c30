//! The edits that wait for their turn, since another has got ahead of them.
//!
//! **While any waits, only those that wait are taken.** So a backlog costs one more try for each,
//! and no edit is overtaken for ever. No safety rests on it.

use super::records::{DRAFTS, LINE};
use super::{Draft, PAGE};
use selvedge_role::{Context, Result};
use selvedge_types::Duration;

/// How long a silent edit keeps its place.
pub(crate) const PLACE: Duration = Duration::from_secs(3);

/// How many wait with an older draft than this.
pub(super) fn ahead_of(cx: &Context, name: &str, id: u64) -> Result<u64> {
    let mut ahead = 0;
    for entry in LINE.range(cx, (name.into(), 0)..(name.into(), id)).take(PAGE) {
        ahead += u64::from(u128::from(cx.now_ms().abs_diff(entry?.1)) < PLACE.as_millis());
    }
    Ok(ahead)
}

pub(super) fn set(cx: &mut Context, name: &str, id: u64, waits: bool) -> Result<u64> {
    let (key, now) = ((name.into(), id), cx.now_ms());
    match waits && DRAFTS.contains(cx, &key) {
        true => LINE.insert(cx, &key, &now),
        false => _ = LINE.remove(cx, &key),
    }
    ahead_of(cx, name, id)
}

pub(super) fn admits(cx: &Context, Draft { name, id, .. }: &Draft) -> Result<bool> {
    Ok(LINE.contains(cx, &(name.clone(), *id)) || ahead_of(cx, name, u64::MAX)? == 0)
}
