//! The files of the tree that no record stands for, such as a whole mirror's. They make room first.

use super::{Batch, RECORDS, key_of};
use crate::errand::{Edition, Errand, Survey};
use crate::{FETCHES, Fault, Mirror};
use alloc::{string::String, vec::Vec};
use selvedge_dataset::{Node, Version};
use selvedge_role::{Flow, Result};

/// Whether a version may have files that no origin has had. The first releases recorded no publisher.
pub(crate) fn is_by_hand(version: &Version) -> bool {
    version.publisher.is_some() && !version.is_of_a_mirror()
}

/// Some of those that must leave. If more must, another commit follows.
pub(super) async fn in_the_way(
    flow: Flow<'_, Mirror>,
    batch: &Batch,
    root: Option<Node>,
) -> Result<Vec<String>> {
    let Some((root, room)) = root.zip(batch.room).filter(|it| it.0.totals.bytes > it.1) else {
        return Ok(Vec::new());
    };
    let survey = Errand::Survey(Survey { root, after: batch.surveyed.clone() });
    let files: Result<Vec<(String, Edition)>, Fault> = flow.outside(FETCHES, &survey).await?;
    // The next commit begins the search again.
    let input = (files.unwrap_or_default(), root.totals.bytes, root.totals.bytes - room);
    flow.step_with("surveyed", input, |me, cx, (files, bytes, mut excess)| {
        let (mut strays, mut unknown) = (Vec::new(), bytes.saturating_sub(me.stock.held.bytes));
        for (path, edition) in files {
            let record = RECORDS.get(cx, &key_of(&path))?.unwrap_or_default();
            if excess.min(unknown) > 0 && record.fetch.is_none() && record.held != Some(edition) {
                excess = excess.saturating_sub(edition.bytes);
                unknown = unknown.saturating_sub(edition.bytes);
                strays.push(path.clone());
            }
            me.stock.surveyed = path;
        }
        if excess.min(unknown) == 0 {
            me.stock.surveyed.clear();
        }
        me.stock.is_asked |= !me.stock.surveyed.is_empty();
        Ok(strays)
    })
}
