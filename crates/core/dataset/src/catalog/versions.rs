//! Adds and removes versions, and counts the space that they use.

use super::records::{BY_PIN, DATASETS, Held, Record, VERSIONS};
use super::{Catalog, Commit, Draft, Version, check_quota};
use alloc::string::String;
use selvedge_role::{Context, Entries, Rest, Result, ensure};

/// The most versions that one commit retires, so that it fits a turn. Later commits do the rest.
const MOST_RETIRED: u64 = 4096;

/// No version counts for more, so that no publisher's word can overflow a sum.
const MOST_ADDED: u64 = 1 << 50;

fn newest_first<'c>(
    cx: &'c Context<'c>,
    name: &str,
) -> impl Entries<(String, u64), Held> + use<'c> {
    VERSIONS.range_rev(cx, (String::from(name), 0)..=(String::from(name), u64::MAX))
}

pub(super) fn latest(cx: &Context, name: &str) -> Result<Option<Held>> {
    Ok(newest_first(cx, name).next().transpose()?.map(|(_, held)| held))
}

fn first_after(cx: &Context, name: &str, number: u64) -> Result<Option<Held>> {
    let mut later = VERSIONS.range(cx, (name.into(), number + 1)..=(name.into(), u64::MAX));
    Ok(later.next().transpose()?.map(|(_, held)| held))
}

/// The kept version that `draft` became.
pub(super) fn made_from(cx: &Context, draft: &Draft) -> Result<Option<Version>> {
    for entry in newest_first(cx, &draft.name) {
        match entry?.1 {
            held if held.draft == draft.id => return Ok(Some(held.version)),
            held if held.drafts < draft.id => break,
            _ => {}
        }
    }
    Ok(None)
}

impl Catalog {
    pub(super) fn add_version(&mut self, cx: &mut Context, commit: Commit) -> Result<Version> {
        let Commit { draft, root, added, keep, settings } = commit;
        ensure!(keep != Some(0), "keep at least 1 version");
        let name = &draft.name;
        let mut record = DATASETS.get(cx, name)?.unwrap_or_default();
        record.apply(settings);
        let lost_base =
            draft.base.is_some_and(|it| !VERSIONS.contains(cx, &(name.clone(), it.number)));
        let added = if lost_base { root.totals.stored } else { added }.min(MOST_ADDED);
        (record.last, record.versions) = (record.last + 1, record.versions + 1);
        self.recount(&mut record, 0, added);

        let version = Version { number: record.last, root, published_ms: cx.now_ms(), added };
        let pin = draft.pin;
        let key = (name.clone(), version.number);
        let held = Held { version, pin, draft: draft.id, drafts: self.drafts, rest: Rest::NONE };
        VERSIONS.insert(cx, &key, &held);
        BY_PIN.insert(cx, &(pin.0, key), &());

        for _ in 0..record.versions.saturating_sub(keep.unwrap_or(u64::MAX)).min(MOST_RETIRED) {
            let oldest = first_after(cx, name, 0)?.expect("the record counts its versions");
            self.remove_version(cx, name, &mut record, oldest.version.number)?;
        }
        check_quota(name, record.used, record.quota)?;
        DATASETS.insert(cx, name, &record);
        Ok(version)
    }

    pub(super) fn remove_version(
        &mut self,
        cx: &mut Context,
        name: &str,
        record: &mut Record,
        number: u64,
    ) -> Result {
        let key = (String::from(name), number);
        let Some(Held { version, pin, draft, .. }) = VERSIONS.get(cx, &key)? else { return Ok(()) };
        VERSIONS.remove(cx, &key);
        BY_PIN.remove(cx, &(pin.0, key));
        record.versions -= 1;
        record.spent = record.spent.max(draft);
        self.recount(record, version.added, 0);
        let mut dead = version.added;
        // The next version may share what this one added, and so takes over as much as it can hold.
        if let Some(mut next) = first_after(cx, name, number)? {
            let Version { added: own, root, number, .. } = next.version;
            let inherited =
                version.added.min(root.totals.stored.min(MOST_ADDED).saturating_sub(own));
            dead = (version.added - inherited).max(own.min(version.added));
            next.version.added += inherited;
            self.recount(record, 0, inherited);
            VERSIONS.insert(cx, &(name.into(), number), &next);
        }
        if record.versions == 0 {
            // Whoever uses the name next has not asked for that.
            record.is_public = false;
        }
        self.note_dead(cx, dead);
        Ok(())
    }

    fn recount(&mut self, record: &mut Record, less: u64, more: u64) {
        for count in [&mut record.used, &mut self.live] {
            *count = count.saturating_sub(less).saturating_add(more);
        }
    }
}
