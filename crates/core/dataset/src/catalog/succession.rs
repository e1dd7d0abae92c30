//! Which versions a commit's `keep` retires, and whether it has earned that.
//!
//! **A `keep` retires a version only if a later one is not much smaller, or was allowed to be, and
//! only if the commit's tree was read after that version came, or was last published again.**

use super::records::{DATASETS, Record, Restated, VERSIONS};
use super::{Commit, tags, versions};
use crate::Totals;
use crate::error::{CONFLICT, OVERTAKEN};
use alloc::{format, string::String, vec::Vec};
use selvedge_role::{Context, Result, ensure, reject};

/// The most versions that one commit retires, so that it fits a turn. Later commits do the rest.
pub(super) const MOST_RETIRED: u64 = 4096;

/// How much of its files or its bytes a publication may lose.
const PERCENT: u8 = 20;
/// Small trees vary by more. So a loss of no more than this counts only if it is nearly all.
const FEW_FILES: u64 = 1;
const FEW_BYTES: u64 = 64 << 10;
const NEARLY_ALL: u8 = 90;

/// Those of so many `versions` that the commit retires, from the oldest, and the older ones that stay.
pub(super) fn surplus(cx: &Context, commit: &Commit, versions: u64) -> Result<[Vec<u64>; 2]> {
    let (name, older) =
        (&commit.draft.name, versions.saturating_sub(commit.keep.unwrap_or(versions)));
    let (mut retired, mut spared) = (Vec::new(), Vec::new());
    for entry in VERSIONS.under(cx, name).take(older as usize) {
        let ((_, number), held) = entry?;
        let stays = commit.spares_others && !held.version.is_of_a_miss()
            || tags::first_of(cx, name, number)?.is_some();
        if stays { &mut spared } else { &mut retired }.push(number);
        if retired.len() as u64 == MOST_RETIRED {
            break;
        }
    }
    spared.retain(|it| Some(it) < retired.last());
    Ok([retired, spared])
}

fn loses(old: u64, new: u64, percent: u8) -> bool {
    u128::from(new) * 100 < u128::from(old) * u128::from(100_u8.saturating_sub(percent))
}

fn is_much_smaller(new: Totals, old: Totals) -> bool {
    [(old.files, new.files, FEW_FILES), (old.bytes, new.bytes, FEW_BYTES)].iter().any(
        |&(old, new, few)| {
            loses(old, new, if old.saturating_sub(new) > few { PERCENT } else { NEARLY_ALL })
        },
    )
}

fn shrinkage(old: Totals, new: Totals) -> String {
    format!("from {} files of {} bytes to {} of {}", old.files, old.bytes, new.files, new.bytes)
}

/// Refuses a commit that has not earned its place. `is_new` says whether it would make a version.
pub(super) fn check(cx: &Context, commit: &Commit, is_new: bool) -> Result {
    let name = &commit.draft.name;
    let record = DATASETS.get(cx, name)?.unwrap_or_default();
    let Some(latest) = versions::latest(cx, name)?.map(|it| it.version) else { return Ok(()) };
    let [retired, _] = surplus(cx, commit, record.versions + u64::from(is_new))?;
    let replaced = if commit.looks_again { Some(latest.number) } else { retired.last().copied() };
    if let Some((seen, number)) = commit.seen.zip(replaced).filter(|_| is_new) {
        ensure!(number <= seen, "{CONFLICT}{name}@{number} {OVERTAKEN}");
        let is_later = |it: &Restated| {
            commit.looked_at.map_or(commit.draft.id <= it.drafts, |at| at < it.revision)
        };
        let is_overtaken = record.restated.is_some_and(|it| it.number <= number && is_later(&it));
        ensure!(!is_overtaken, "{CONFLICT}another publication of {name}@{number} {OVERTAKEN}");
    }
    let (old, new) = (latest.root.totals, commit.root.totals);
    match commit.max_shrink_percent {
        Some(most) if loses(old.files, new.files, most) || loses(old.bytes, new.bytes, most) => {
            Err(reject(format!(
                "the origin has shrunk by over {most}%, {}; if that is right, give `selvedge mirror \
                 sync {name} --allow-shrink`",
                shrinkage(old, new)
            )))
        }
        _ if commit.may_shrink() => Ok(()),
        _ => retired.iter().try_for_each(|&it| check_successor(cx, commit, &record, it, is_new)),
    }
}

fn check_successor(
    cx: &Context,
    commit: &Commit,
    record: &Record,
    number: u64,
    is_new: bool,
) -> Result {
    let name = &commit.draft.name;
    let mut kept = VERSIONS.range(cx, (name.clone(), number)..=(name.clone(), u64::MAX));
    let Some(old) = kept.next().transpose()?.filter(|_| number > record.shrunk_through) else {
        return Ok(());
    };
    let old = old.1.version.root.totals;
    let later = kept.map(|it| it.map(|(_, it)| (it.version.root.totals, it.is_edit())));
    let own = is_new.then_some(Ok((commit.root.totals, commit.edited.is_some())));
    for (place, successor) in later.chain(own).enumerate() {
        let (new, is_edit) = successor?;
        // An edit has named all that it takes from the version before it.
        if is_edit && place == 0 || !is_much_smaller(new, old) {
            return Ok(());
        }
    }
    Err(reject(format!(
        "the tree has shrunk {} since {name}@{number}, which would be retired, as when a volume is not \
         mounted, so nothing was published; if that is right, give --allow-shrink, or allow_shrink \
         from a program",
        shrinkage(old, commit.root.totals)
    )))
}

impl Commit {
    /// Whoever takes an empty tree takes a smaller one, and a mirror has a limit of its own.
    pub(super) fn may_shrink(&self) -> bool {
        self.allows_shrink || self.allows_empty || self.is_mirrored && !self.spares_others
    }
}
