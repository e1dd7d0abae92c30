//! What publications with a key have made, so that a retry gets the first answer.
//!
//! The role's own memory of keys won't do: each try has its own draft and basis, and a refusal is not final.

use super::{Commit, Settings, Version};
use alloc::{string::String, vec::Vec};
use selvedge_role::{Context, Error, Map, Result, stored};

const RECEIPTS: Map<(String, String), Receipt> = Map::new("k");
/// Each one's dataset and key, by its time and draft.
const BY_AGE: Map<(u64, u64), (String, String)> = Map::new("t");

const KEPT_MS: u64 = 24 * 3600 * 1000;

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

/// Remembers what `commit` has made, if it has a key, and forgets two that are over a day old.
pub(super) fn note(cx: &mut Context, commit: Commit, version: Version) -> Result {
    let Commit { key: Some(key), draft, keep, settings, .. } = commit else { return Ok(()) };
    let old = BY_AGE.range(cx, ..(cx.now_ms().saturating_sub(KEPT_MS), 0)).take(2);
    for (age, key) in old.collect::<Result<Vec<_>>>()? {
        BY_AGE.remove(cx, &age);
        RECEIPTS.remove(cx, &key);
    }
    let key = (draft.name, key);
    BY_AGE.insert(cx, &(version.published_ms, draft.id), &key);
    RECEIPTS.insert(cx, &key, &Receipt { keep, settings, version });
    Ok(())
}
