//! Names for versions. **No version that has a tag is retired,** and a tag moves only once removed.

use super::records::{DATASETS, TAGGED, TAGS, VERSIONS};
use super::{Basis, PAGE, basis};
use alloc::string::String;
use selvedge_role::{Context, Result, ensure};

/// One of the version's tags, if it has any.
pub(super) fn first_of(cx: &Context, name: &str, number: u64) -> Result<Option<String>> {
    Ok(TAGGED.under(cx, &(name.into(), number)).next().transpose()?.map(|((_, tag), ())| tag))
}

/// Gives `tag` to a version, or with `None` removes it. An outdated change succeeds only if it would
/// change nothing.
pub(super) fn set(
    cx: &mut Context,
    name: String,
    tag: String,
    number: Option<u64>,
    basis: Option<Basis>,
) -> Result {
    crate::address::check_tag(&tag)?;
    let key = (name.clone(), tag.clone());
    match (TAGS.get(cx, &key)?, number) {
        (old, new) if old == new => {
            // It counts all the same, or its opposite could still come late and undo it.
            if let Some(mut record) = DATASETS.get(cx, &name)?
                && basis::check_age(cx, basis).and_then(|()| record.revise(cx, basis)).is_ok()
            {
                DATASETS.insert(cx, &name, &record);
            }
            return Ok(());
        }
        (Some(old), _) => {
            ensure!(number.is_none(), "{tag} names {name}@{old} already; untag it first");
            TAGS.remove(cx, &key);
            TAGGED.remove(cx, &((name.clone(), old), tag));
        }
        (None, new) => {
            let version = (name.clone(), new.unwrap_or_default());
            ensure!(VERSIONS.contains(cx, &version), "{name}@{} is not kept", version.1);
            ensure!(TAGS.under(cx, &name).count() < PAGE, "a dataset has at most {PAGE} tags");
            TAGS.insert(cx, &key, &version.1);
            TAGGED.insert(cx, &(version, tag), &());
        }
    }
    let mut record = DATASETS.get(cx, &name)?.unwrap_or_default();
    basis::check_age(cx, basis)?;
    record.revise(cx, basis)?;
    DATASETS.insert(cx, &name, &record);
    Ok(())
}
