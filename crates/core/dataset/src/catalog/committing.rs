//! Makes a version of a draft, once an audit has found its tree whole and within the quota.

use super::counting::Used;
use super::freeing::audit;
use super::records::{DATASETS, DRAFTS, PROVEN};
use super::{Catalog, Commit, Draft, Version, check_quota, lease_of, versions};
use crate::audit::{Count, Fault, Scope};
use alloc::format;
use selvedge_role::{Context, Error, Flow, Result, ensure, reject};

/// How a refusal ends if another try may succeed, with the chunks that are stored already.
pub(crate) const TRY_AGAIN: &str = ", so nothing was published; publish it again";

/// How often a dataset near its quota is counted, while others publish or retire.
const COUNTS: usize = 16;
const OVERTAKEN: &str = "the dataset is near its quota, and kept changing while it was counted";

/// The version that an earlier try has made.
fn repeated(cx: &Context, commit: &Commit) -> Result<Option<Version>> {
    let version = versions::made_from(cx, &commit.draft)?;
    let is_same = version.is_none_or(|it| it.root == commit.root);
    ensure!(is_same, "that publication has ended with another tree");
    Ok(version)
}

pub(super) async fn commit(flow: Flow<'_, Catalog>, commit: Commit) -> Result<Version> {
    let made = flow.step("check", |me, cx| {
        let made = repeated(cx, &commit)?;
        if made.is_none() {
            super::basis::check_age(cx, commit.basis)?;
            me.renew(cx, commit.draft.clone())?;
            // The draft stays open for as long as the audit takes.
            cx.cancel_timer(&lease_of(commit.draft.id));
        }
        Ok(made)
    })?;
    let made = match made {
        Some(version) => Ok(version),
        None => audit_and_add(flow, &commit).await,
    };
    if made.is_err() {
        let _has_ended = flow.step("refused", |me, cx| me.renew(cx, commit.draft.clone()));
    }
    made
}

async fn audit_and_add(flow: Flow<'_, Catalog>, commit: &Commit) -> Result<Version> {
    let (Draft { name, id, pin, .. }, root) = (commit.draft.clone(), commit.root.hash);
    let draft = (name.clone(), id);
    for _ in 0..COUNTS {
        let (after, last, is_proven) = flow.step("scope", |_, cx| {
            let mut record = DATASETS.get(cx, &name)?.unwrap_or_default();
            record.apply(commit.settings);
            let retired = || versions::last_retired(cx, &name, record.versions + 1, commit.keep);
            let is_proven =
                PROVEN.get(cx, &draft)? == Some(root) || cx.bug("commit-trusts-dropped-pin");
            Ok(((record.quota > 0).then(retired).transpose()?, record.last, is_proven))
        })?;
        let new = Some((root, (!is_proven).then_some(pin)));
        let scope =
            Scope { name: name.clone(), after: after.unwrap_or(last), last, carry: None, new };
        let mut count = None;
        if !is_proven || after.is_some() {
            let found = audit(flow, &scope).await?;
            flow.step("found", |me, cx| {
                match found {
                    // Another change may get ahead of the commit, which is then sent again.
                    Ok(_) if DRAFTS.contains(cx, &draft) => PROVEN.insert(cx, &draft, &root),
                    Err(Fault::Dropped(_)) => me.replace_pin(cx, pin),
                    _ => {}
                }
                Ok(())
            })?;
            count = Some(found.map_err(refusal)?);
        }
        let added = flow.step("commit", |me, cx| match (repeated(cx, commit)?, count) {
            (Some(version), _) => Ok(version),
            (None, Some(count)) => me.add_counted(cx, commit, &scope, &count),
            // It is still the turn that found no quota.
            (None, None) => me.end_draft(cx, commit.clone()),
        });
        if !matches!(&added, Err(Error::Rejected(cause)) if cause == OVERTAKEN) {
            return added;
        }
    }
    Err(reject(format!("{OVERTAKEN}{TRY_AGAIN}")))
}

fn refusal(fault: Fault) -> Error {
    reject(match fault {
        Fault::Broken(cause) => format!("the tree is not whole, so nothing was published: {cause}"),
        Fault::Dropped(cause) | Fault::Unheard(cause) => cause + TRY_AGAIN,
    })
}

impl Catalog {
    fn add_counted(
        &mut self,
        cx: &mut Context,
        commit: &Commit,
        scope: &Scope,
        count: &Count,
    ) -> Result<Version> {
        let added = commit.added.min(count.added);
        let version = self.end_draft(cx, Commit { added, ..commit.clone() })?;
        let quota = DATASETS.get(cx, &scope.name)?.map_or(0, |it| it.quota);
        match self.take_count(cx, scope, count, Some(version.number))? {
            Used::Exactly(used) => check_quota(&scope.name, used, quota)?,
            Used::AtMost(most) => {
                check_quota(&scope.name, most, quota).or(Err(reject(OVERTAKEN)))?
            }
        }
        Ok(repeated(cx, commit)?.unwrap_or(version))
    }
}
