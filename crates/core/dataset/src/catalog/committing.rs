//! Makes a version of a draft, once an audit has found its tree whole and within the quota.
//!
//! A tree that the latest version has already makes none, and it is that version which is audited.
//! A walk may have passed a hole that the publisher has filled since, so that audit takes the
//! catalog's newest pin.

use super::basis::check_age;
use super::counting::{Used, most_added, most_after};
use super::freeing::audit;
use super::records::{AUTHORS, DATASETS, KEYS, PROVEN, PUTS};
use super::wholeness::{hint, note_whole};
use super::{
    Catalog, Commit, Draft, Edited, Version, check_quota, lease_of, line, receipts, rights,
    succession, versions,
};
use crate::distinct::MOST_BYTES;
use crate::error::{MOVED, NOT_WHOLE};
use crate::scope::{Count, Fault, Scope, Terms};
use crate::shortcut::Witnessed;
use alloc::format;
use selvedge_role::{Context, Error, Flow, Result, ensure, reject};
use selvedge_types::Hash;
use selvedge_types::token::Right;

/// How a refusal ends if another try may succeed, with the chunks that are stored already.
pub(crate) const TRY_AGAIN: &str = ", so nothing was published; publish it again";

/// How often a dataset near its quota is counted, while others publish or retire.
const COUNTS: usize = 16;
const UNPROVEN: &str = "the dataset is near its quota, and kept changing while it was counted";

const EMPTY: &str = "the tree has no files, as when a volume is not mounted or tar has failed, so nothing \
    was published; if it is meant to be empty, give --allow-empty, or allow_empty from a program";

/// The version that an earlier try was answered with.
pub(super) fn repeated(cx: &Context, commit: &Commit) -> Result<Option<Version>> {
    if let Some(receipt) = receipts::find(cx, &commit.draft.name, &receipts::key_of(commit))? {
        return receipt.answer(commit.sent(), commit.keep, commit.settings).map(Some);
    }
    let Some(held) = versions::made_from(cx, &commit.draft)? else { return Ok(None) };
    let is_same = held.version.root == commit.root
        || commit.edited.is_some_and(|it| held.digest == Some(it.digest));
    ensure!(is_same, "that publication has ended with another tree");
    Ok(Some(held.version))
}

/// The latest version, if the commit would change nothing in it but times.
fn unchanged(cx: &Context, commit: &Commit) -> Result<Option<Version>> {
    let latest = versions::latest(cx, &commit.draft.name)?.map(|it| it.version);
    let is_same = |it: &Version| it.root == commit.root || Some(it.root.hash) == commit.same_as;
    Ok(latest.filter(|it| is_same(it) && it.is_partial == commit.is_partial_after(latest)))
}

pub(super) async fn commit(flow: Flow<'_, Catalog>, commit: Commit) -> Result<Version> {
    let made = flow.step_with("check", commit.clone(), |me, cx, commit| {
        rights::require(cx, Right::Write, &commit.draft.name)?;
        let made = repeated(cx, &commit)?;
        if made.is_none() {
            check_age(cx, commit.basis)?;
            me.hold_open(cx, &commit.draft)?;
            let draft = (commit.draft.name, commit.draft.id);
            AUTHORS.insert(cx, &draft, &rights::author(cx));
            commit.key.iter().for_each(|key| KEYS.insert(cx, &draft, key));
        }
        Ok(made)
    })?;
    let made = match made {
        Some(version) => Ok(version),
        None => audit_and_add(flow, commit.clone()).await,
    };
    if made.is_err() {
        let _has_ended =
            flow.step_with("refused", commit.draft.clone(), |me, cx, draft| me.extend(cx, draft));
    }
    made
}

async fn audit_and_add(flow: Flow<'_, Catalog>, mut commit: Commit) -> Result<Version> {
    for left in (0..=COUNTS).rev() {
        let added =
            flow.step_with("commit", commit.clone(), |me, cx, commit| me.add_proven(cx, &commit));
        if !matches!(&added, Err(Error::Rejected(cause)) if cause == UNPROVEN) {
            return added;
        } else if left > 0 {
            match prove(flow, &commit).await? {
                // The latest version has lost a page, which a tree with other times can't supply.
                Err(Fault::Broken(_)) if commit.same_as.take().is_some() => {}
                // What it shares with a parent that has been retired may have been freed.
                Err(broken @ Fault::Broken(_)) if commit.edited.is_some() => {
                    flow.step_with("parent", commit, |me, cx, it| me.check_parent(cx, &it))?;
                    return Err(refusal(broken));
                }
                found => found.map_err(refusal)?,
            }
        }
    }
    Err(reject(format!("{UNPROVEN}{TRY_AGAIN}")))
}

/// Audits the draft's tree, and keeps the count. If the commit is outdated by then, its sender's
/// next one needs no audit.
async fn prove(flow: Flow<'_, Catalog>, commit: &Commit) -> Result<Result<(), Fault>> {
    let scope = flow.step_with("scope", commit.clone(), |me, cx, it| me.scope_of(cx, &it))?;
    let found = audit(flow, &scope).await?;
    let input = (commit.clone(), scope, found.clone());
    flow.step_with("found", input, |me, cx, (commit, scope, found)| {
        match found {
            Ok(count) if repeated(cx, &commit)?.is_none() => {
                me.hold_open(cx, &commit.draft)?;
                keep_proof(cx, &commit, scope, count)?;
            }
            Err(Fault::Dropped(_)) => {
                me.replace_pin(cx, scope.new.and_then(|it| it.1).unwrap_or(commit.draft.pin))
            }
            _ => {}
        }
        Ok(())
    })?;
    Ok(found.map(drop))
}

fn keep_proof(cx: &mut Context, commit: &Commit, scope: Scope, mut count: Count) -> Result {
    let draft = (commit.draft.name.clone(), commit.draft.id);
    match (scope.new, scope.terms.as_ref().and_then(|it| it.puts)) {
        (_, Some(puts)) if scope.parent().is_none() => {
            PUTS.insert(cx, &draft, &(puts, count.used));
            return Ok(());
        }
        (Some((root, None)), _) => {
            // This one has only counted, so the first one's witness stands.
            let first = proof_of(cx, commit, root)?.and_then(|it| it.1.witnessed);
            count.witnessed = first.map(|it| Witnessed { beside: None, ..it });
        }
        (_, Some(_)) => {
            let bytes = PUTS.get(cx, &draft)?.map_or(0, |it| it.1);
            (count.used, count.added) = (count.used + bytes, count.added + bytes);
        }
        _ => {}
    }
    PROVEN.insert(cx, &draft, &(scope, count));
    Ok(())
}

/// One that has taken a parent's word holds only for an edit of that.
fn proof_of(cx: &Context, commit: &Commit, root: Hash) -> Result<Option<(Scope, Count)>> {
    Ok(PROVEN.get(cx, &(commit.draft.name.clone(), commit.draft.id))?.filter(|(scope, _)| {
        scope.new.is_some_and(|(proven, _)| proven == root)
            && scope.parent().is_none_or(|it| commit.edited.is_some_and(|edit| edit.parent == it))
    }))
}

/// What a large edit puts, until an audit has found that whole. That needs no turn.
fn unproven_puts(cx: &Context, commit: &Commit) -> Result<Option<Hash>> {
    let proven = PUTS.get(cx, &(commit.draft.name.clone(), commit.draft.id))?.map(|it| it.0);
    Ok(commit.puts.filter(|&it| Some(it) != proven))
}

fn refusal(fault: Fault) -> Error {
    reject(match fault {
        Fault::Forbidden(cause) => return Error::Forbidden(cause),
        Fault::Broken(cause) => format!("{NOT_WHOLE}{cause}"),
        Fault::Dropped(cause) | Fault::Unheard(cause) => cause + TRY_AGAIN,
    })
}

impl Catalog {
    /// What the next audit of a commit is to do.
    fn scope_of(&self, cx: &Context, commit: &Commit) -> Result<Scope> {
        let (Draft { name, id, pin, .. }, root) = (&commit.draft, commit.root.hash);
        let mut record = DATASETS.get(cx, name)?.unwrap_or_default();
        let (last, chunks) = (record.last, commit.root.totals.chunks);
        let payer = AUTHORS.get(cx, &(name.clone(), *id))?.and_then(|it| it.token());
        let scope = |new, hint, parent, puts| Scope {
            after: last,
            new: Some(new),
            hint,
            terms: Some(Terms { payer, parent, puts, ..Terms::default() }),
            ..Scope::of(name.clone(), last)
        };
        if let Some(puts) = unproven_puts(cx, commit)? {
            return Ok(scope((puts, Some(*pin)), None, None, Some(puts)));
        }
        let parent = versions::latest(cx, name)?.filter(|_| commit.edited.is_some());
        let parent = parent.map(|it| (it.version.number, it.version.root.hash));
        if let Some(latest) = unchanged(cx, commit)? {
            let (hint, parent) =
                (hint(cx, name, chunks, self.pin)?, parent.filter(|_| self.pin == Some(*pin)));
            return Ok(scope((latest.root.hash, self.pin), hint, parent, None));
        }
        record.apply(cx, commit.settings);
        let pin = proof_of(cx, commit, root)?.is_none().then_some(*pin);
        let may_fit = record.most.is_some_and(|it| it.saturating_add(commit.added) <= record.quota);
        let mut scope =
            scope((root, pin), hint(cx, name, chunks, pin)?, parent, parent.and(commit.puts));
        if record.quota > 0 && (pin.is_none() || !may_fit && parent.is_none()) {
            // A count needs every page.
            scope.hint.iter_mut().for_each(|it| it.whole = None);
            let [retired, spared] = succession::surplus(cx, commit, record.versions + 1)?;
            (scope.after, scope.tagged) = (retired.last().copied().unwrap_or(0), spared);
        }
        Ok(scope)
    }

    /// Keeps a draft open for as long as its audit takes.
    fn hold_open(&mut self, cx: &mut Context, draft: &Draft) -> Result {
        self.extend(cx, draft.clone())?;
        cx.cancel_timer(&lease_of(&draft.name, draft.id));
        Ok(())
    }

    /// Refuses an edit that would undo another's change. Its sender may rely on the draft's being open.
    fn check_parent(&self, cx: &Context, commit: &Commit) -> Result {
        let Some(Edited { parent, .. }) = commit.edited else { return Ok(()) };
        self.check_draft(cx, &commit.draft)?;
        let latest = versions::latest(cx, &commit.draft.name)?.map_or(0, |it| it.version.number);
        ensure!(parent == latest && line::admits(cx, &commit.draft)?, "{MOVED}");
        Ok(())
    }

    fn add_proven(&mut self, cx: &mut Context, commit: &Commit) -> Result<Version> {
        if let Some(version) = repeated(cx, commit)? {
            // Another draft with its key may have made it, while this one was held open.
            self.close_draft(cx, &commit.draft.name, commit.draft.id);
            return Ok(version);
        }
        DATASETS.get(cx, &commit.draft.name)?.unwrap_or_default().check_generation(commit)?;
        ensure!(unproven_puts(cx, commit)?.is_none(), "{UNPROVEN}");
        self.check_parent(cx, commit)?;
        check_age(cx, commit.basis)?;
        ensure!(commit.root.totals.files > 0 || commit.allows_empty, "{EMPTY}");
        let unchanged = unchanged(cx, commit)?;
        succession::check(cx, commit, unchanged.is_none())?;
        if let Some(latest) = unchanged {
            let proof = proof_of(cx, commit, latest.root.hash)?;
            let proof = proof.filter(|it| it.0.new.is_some_and(|(_, pin)| pin == self.pin));
            let (scope, count) = proof.ok_or(reject(UNPROVEN))?;
            note_whole(cx, &scope, latest.number, self.pin, &count)?;
            return self.end_draft(cx, commit.clone(), Some(latest));
        }
        if cx.bug("commit-trusts-dropped-pin") {
            return self.end_draft(cx, commit.clone(), None);
        }
        let proof = proof_of(cx, commit, commit.root.hash)?;
        let (scope, count) = &proof.ok_or(reject(UNPROVEN))?;
        let added = most_added(cx, commit, scope, count)?;
        let most = most_after(cx, scope, count, commit.root)?;
        let version = self.end_draft(cx, Commit { added, ..commit.clone() }, None)?;
        if commit.edited.is_some() && commit.added > added {
            // The pages of its puts, and of its tries over other parents.
            self.note_dead(cx, (commit.added - added).min(MOST_BYTES));
        }
        note_whole(cx, scope, version.number, Some(commit.draft.pin), count)?;
        let quota = DATASETS.get(cx, &scope.name)?.map_or(0, |it| it.quota);
        match self.take_commits_count(cx, scope, count, version.number, most)? {
            Used::Exactly(used) => check_quota(&scope.name, used, quota)?,
            Used::AtMost(most) => {
                check_quota(&scope.name, most, quota).or(Err(reject(UNPROVEN)))?
            }
        }
        Ok(repeated(cx, commit)?.unwrap_or(version))
    }
}
