//! What publications with a key, or with no new version, were told, so that a retry gets that answer.
//!
//! The role's own memory of keys won't do: each try has its own draft and basis, and a refusal is not final.

use super::{Catalog, Commit, Draft, Settings, Version};
use crate::Node;
use alloc::{format, string::String, vec::Vec};
use selvedge_role::{Context, Error, Map, Result, stored};
use selvedge_types::{Duration, Generation};

const RECEIPTS: Map<(String, String), Receipt> = Map::new("k");
/// Each one's dataset and key, by its place in their order and its time.
const BY_AGE: Map<(u64, u64), (String, String)> = Map::new("t");
/// The time that the owners' steady clocks have measured, and when. No wall clock ages a receipt.
const CLOCK: Map<u8, (u64, (Generation, u64))> = Map::new("kc");

const KEPT_MS: u64 = 24 * 3600 * 1000;
/// So many of the newest stay whatever their age, and need no timer.
const KEPT: u64 = 4096;

/// It keeps an owner for the catalog, without which no time is measured.
const TIMER: &str = "receipts";
const INTERVAL: Duration = Duration::from_secs(60);

/// What was asked under a key, and the answer.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Copy, Debug)]
pub struct Receipt {
    keep: Option<u64>,
    settings: Settings,
    version: Version,
    /// The tree that was sent. Earlier releases always made it the version's.
    #[serde(default)]
    root: Option<Node>,
}

impl Receipt {
    /// The answer to another publication with its key.
    pub(crate) fn answer(
        self,
        root: Node,
        keep: Option<u64>,
        settings: Settings,
    ) -> Result<Version> {
        let sent = self.root.unwrap_or(self.version.root);
        let is_same = (sent, self.keep, self.settings) == (root, keep, settings);
        is_same.then_some(self.version).ok_or(Error::KeyReused)
    }
}

pub(super) fn find(cx: &Context, name: &str, key: &str) -> Result<Option<Receipt>> {
    RECEIPTS.get(cx, &(name.into(), key.into()))
}

/// A commit with no key goes by its draft. No sender's key has a control character.
pub(super) fn key_for(draft: &Draft, key: Option<String>) -> String {
    key.unwrap_or_else(|| format!("\t{}", draft.id))
}

pub(super) fn key_of(commit: &Commit) -> String {
    key_for(&commit.draft, commit.key.clone())
}

/// Remembers the answer to `commit`.
pub(super) fn note(cx: &mut Context, commit: &Commit, version: Version) -> Result {
    let (Commit { keep, settings, .. }, root) = (commit, commit.sent());
    let (keep, settings) = (*keep, *settings);
    let (key, age) = ((commit.draft.name.clone(), key_of(commit)), (count(cx)?, read_clock(cx)?));
    BY_AGE.insert(cx, &age, &key);
    RECEIPTS.insert(cx, &key, &Receipt { keep, settings, version, root: Some(root) });
    forget_old(cx)
}

/// Forgets a few that are old and outnumbered, and keeps the timer while any is outnumbered.
pub(super) fn forget_old(cx: &mut Context) -> Result {
    let (spare, now) = (..(count(cx)?.saturating_sub(KEPT), 0), read_clock(cx)?);
    let oldest = BY_AGE.range(cx, spare).take(16).collect::<Result<Vec<_>>>()?;
    for (age, key) in oldest.iter().filter(|((_, at), _)| now > at + KEPT_MS) {
        BY_AGE.remove(cx, age);
        RECEIPTS.remove(cx, key);
    }
    match oldest.is_empty() {
        true => _ = cx.cancel_timer(TIMER),
        false => cx.every(TIMER, INTERVAL, Catalog::at(cx.name()).age_receipts()),
    }
    Ok(())
}

/// How many there have been.
fn count(cx: &Context) -> Result<u64> {
    Ok(BY_AGE.last_key(cx)?.map_or(0, |(last, _)| last + 1))
}

fn read_clock(cx: &mut Context) -> Result<u64> {
    let now = CLOCK.get(cx, &0)?.map_or(0, |(ms, then)| ms + cx.ms_since(then));
    CLOCK.insert(cx, &0, &(now, cx.steady()));
    Ok(now)
}
