//! What publications with a key have made, so that a retry gets the first answer.
//!
//! The role's own memory of keys won't do: each try has its own draft and basis, and a refusal is not final.

use super::{Commit, Settings, Version};
use alloc::{string::String, vec::Vec};
use selvedge_role::{Context, Error, Map, Result, stored};

const RECEIPTS: Map<(String, String), Receipt> = Map::new("k");
/// Each one's dataset and key, by its place in their order and its time.
const BY_AGE: Map<(u64, u64), (String, String)> = Map::new("t");

const KEPT_MS: u64 = 24 * 3600 * 1000;
/// So many of the newest stay whatever their age, since an owner's clock may be wrong.
const KEPT: u64 = 4096;

/// What was asked under a key, and the answer.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Copy, Debug)]
pub struct Receipt {
    keep: Option<u64>,
    settings: Settings,
    version: Version,
}

impl Receipt {
    /// The answer to another publication with its key.
    pub(crate) fn answer(
        self,
        root: crate::Node,
        keep: Option<u64>,
        settings: Settings,
    ) -> Result<Version> {
        let is_same = (self.version.root, self.keep, self.settings) == (root, keep, settings);
        is_same.then_some(self.version).ok_or(Error::KeyReused)
    }
}

pub(super) fn find(cx: &Context, name: &str, key: &str) -> Result<Option<Receipt>> {
    RECEIPTS.get(cx, &(name.into(), key.into()))
}

/// Remembers what `commit` has made, if it has a key, and forgets two that are old.
pub(super) fn note(cx: &mut Context, commit: Commit, version: Version) -> Result {
    let Commit { key: Some(key), draft, keep, settings, .. } = commit else { return Ok(()) };
    let (place, now) = (BY_AGE.last_key(cx)?.map_or(0, |(last, _)| last + 1), cx.now_ms());
    let old = BY_AGE.range(cx, ..(place.saturating_sub(KEPT), 0)).take(2);
    let old = old.collect::<Result<Vec<_>>>()?.into_iter();
    for (age, key) in old.filter(|((_, at), _)| now.abs_diff(*at) > KEPT_MS) {
        BY_AGE.remove(cx, &age);
        RECEIPTS.remove(cx, &key);
    }
    let key = (draft.name, key);
    BY_AGE.insert(cx, &(place, now), &key);
    RECEIPTS.insert(cx, &key, &Receipt { keep, settings, version });
    Ok(())
}
