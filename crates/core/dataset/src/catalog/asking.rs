//! What the catalog asks of the holders: which of a publisher's chunks they lack, and whether a
//! tree is whole.

use super::{Catalog, Commit, Draft, Version, rights, versions};
use crate::Finding;
use alloc::{format, vec::Vec};
use selvedge_role::{Audited, Context, Error, Flow, Result, ensure, reject};
use selvedge_types::token::{Right, TokenId};
use selvedge_types::{Hash, PinId};

/// The most chunks in one question.
pub const MOST_ASKED: usize = 4096;

/// How a refusal ends if another try may succeed, with the chunks that are stored already.
pub(crate) const TRY_AGAIN: &str = ", so nothing was published; publish it again";

async fn audit(
    flow: Flow<'_, Catalog>,
    payer: Option<TokenId>,
    pin: PinId,
    what: Audited,
) -> Result<Finding> {
    let finding = postcard::from_bytes(&flow.audit(payer, pin, what).await?);
    finding.map_err(|_| Error::Crashed("the audit's result is malformed".into()))
}

pub(super) async fn keep(
    flow: Flow<'_, Catalog>,
    draft: Draft,
    chunks: Vec<Hash>,
) -> Result<Finding> {
    let payer = flow.step("check", |me, cx| {
        rights::require(cx, Right::Write, &draft.name)?;
        ensure!((1..=MOST_ASKED).contains(&chunks.len()), "ask about 1 to {MOST_ASKED} chunks");
        me.check_draft(cx, &draft).map(|()| rights::payer(cx))
    })?;
    audit(flow, payer, draft.pin, Audited::Chunks(chunks[0], chunks[1..].into())).await
}

/// The version that an earlier try has made.
fn repeated(cx: &Context, commit: &Commit) -> Result<Option<Version>> {
    let version = versions::made_from(cx, &commit.draft)?;
    let is_same = version.is_none_or(|it| it.root == commit.root);
    ensure!(is_same, "that publication has ended with another tree");
    Ok(version)
}

pub(super) async fn commit(flow: Flow<'_, Catalog>, commit: Commit) -> Result<Version> {
    let Commit { draft, root, .. } = &commit;
    let (made, payer, trusts) = flow.step("check", |me, cx| {
        rights::require(cx, Right::Write, &draft.name)?;
        let made = repeated(cx, &commit)?;
        if made.is_none() {
            me.extend(cx, draft.clone())?;
        }
        Ok((made, rights::payer(cx), cx.bug("commit-trusts-dropped-pin")))
    })?;
    let finding = match made {
        Some(version) => return Ok(version),
        None if trusts => Finding::Lacks(Vec::new()),
        None => audit(flow, payer, draft.pin, Audited::Tree(root.hash)).await?,
    };
    match finding {
        Finding::Lacks(_) => flow.step("commit", |me, cx| match repeated(cx, &commit)? {
            Some(version) => Ok(version),
            None => me.end_draft(cx, commit.clone(), payer),
        }),
        Finding::TakenDown(hash) => Err(reject(format!("the tree's chunk {hash} is taken down"))),
        Finding::Broken(cause) => Err(reject(format!("{cause}, so nothing was published"))),
        Finding::Forbidden(cause) => Err(Error::Forbidden(cause)),
        Finding::Unheard(cause) => Err(reject(cause + TRY_AGAIN)),
        Finding::Dropped(cause) => {
            flow.call(Catalog::at(flow.name()).replace_pin(draft.pin)).await?;
            Err(reject(cause + TRY_AGAIN))
        }
    }
}
