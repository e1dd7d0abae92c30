//! Adds and removes versions, and guesses the space that they use.

use super::records::{BY_PIN, DATASETS, Held, Record, Restated, VERSIONS};
use super::succession::{MOST_RETIRED, surplus};
use super::{Catalog, Commit, Draft, Version, shares, tags};
use crate::dates::Times;
use crate::distinct::MOST_BYTES;
use alloc::string::String;
use selvedge_role::{Context, Entries, Rest, Result, ensure, reject};
use selvedge_types::token::Author;

/// How many versions are asked when one was published, if it says a time in the future.
const WITNESSES: usize = 8;

fn newest_first<'c>(
    cx: &'c Context<'c>,
    name: &str,
) -> impl Entries<(String, u64), Held> + use<'c> {
    VERSIONS.range_rev(cx, (String::from(name), 0)..=(String::from(name), u64::MAX))
}

pub(super) fn latest(cx: &Context, name: &str) -> Result<Option<Held>> {
    Ok(newest_first(cx, name).next().transpose()?.map(|(_, held)| held))
}

pub(super) fn latest_before(cx: &Context, name: &str, time_ms: u64) -> Result<u64> {
    let is_later =
        |it: &Result<(_, Held)>| it.as_ref().is_ok_and(|it| it.1.version.published_ms > time_ms);
    Ok(newest_first(cx, name).find(|it| !is_later(it)).transpose()?.map_or(0, |it| it.0.1))
}

fn first_after(cx: &Context, name: &str, number: u64) -> Result<Option<Held>> {
    let mut later = VERSIONS.range(cx, (name.into(), number + 1)..=(name.into(), u64::MAX));
    Ok(later.next().transpose()?.map(|(_, held)| held))
}

/// The kept version that `draft` became.
pub(super) fn made_from(cx: &Context, draft: &Draft) -> Result<Option<Held>> {
    for entry in newest_first(cx, &draft.name) {
        match entry?.1 {
            held if held.draft == draft.id => return Ok(Some(held)),
            held if held.drafts < draft.id => break,
            _ => {}
        }
    }
    Ok(None)
}

/// A version that a fast clock has dated was published no later than the next ones, or than now.
/// Nothing is stored, since it may be this clock that is wrong.
pub(super) fn not_ahead(cx: &Context, name: &str, mut version: Version) -> Result<Version> {
    if version.published_ms > cx.now_ms() {
        version.published_ms = cx.now_ms();
        let later = (String::from(name), version.number)..=(String::from(name), u64::MAX);
        for entry in VERSIONS.range(cx, later).take(WITNESSES) {
            version.published_ms = version.published_ms.min(entry?.1.version.published_ms);
        }
    }
    Ok(version)
}

impl Record {
    /// Takes a commit's basis and settings. Its version is counted already.
    fn take_terms(&mut self, cx: &mut Context, commit: &Commit, is_new: bool) -> Result {
        ensure!(commit.keep != Some(0), "keep at least 1 version");
        self.revise_by(cx, commit)?;
        let leaves_some =
            self.versions.saturating_sub(MOST_RETIRED) > commit.keep.unwrap_or(u64::MAX);
        ensure!(
            self.is_open(cx) || commit.settings.is_public != Some(true) || !leaves_some,
            "a publication retires at most {MOST_RETIRED} versions, and the rest would be public: \
             publish privately until few are left"
        );
        self.was_public = false;
        if commit.may_shrink() && !commit.spares_others {
            self.shrunk_through = self.last.saturating_sub(u64::from(!is_new));
        }
        self.is_mirrored |= commit.is_mirrored;
        self.apply(cx, commit.settings);
        Ok(())
    }
}

impl Catalog {
    pub(super) fn add_version(
        &mut self,
        cx: &mut Context,
        commit: &Commit,
        publisher: Option<Author>,
    ) -> Result<Version> {
        let (Draft { name, pin, id, base, .. }, root) = (&commit.draft, commit.root);
        let mut record = DATASETS.get(cx, name)?.unwrap_or_default();
        record.versions += 1;
        record.take_terms(cx, commit, true)?;
        let former = latest(cx, name)?;
        let is_partial = commit.is_partial_after(former.as_ref().map(|it| it.version));
        let added = commit.added.min(MOST_BYTES);
        self.recount(&mut record, 0, added);

        let (number, published_ms) = (record.next_number(cx, name), cx.now_ms());
        let parent = former.filter(|_| commit.edited.is_some());
        let goes_on = parent.as_ref().is_some_and(|it| it.version.number == number - 1);
        let first = record.edits.filter(|it| it.1 == *pin).map_or(number, |it| it.0);
        record.edits = goes_on.then_some((first, *pin));
        // What an edit shares with its parent may have only that one's pin.
        let pin = &parent.map_or(*pin, |it| self.older(*pin, self.pin_of(name, &it)));
        let follows_base = base.is_some_and(|it| it.number == number - 1)
            && VERSIONS.contains(cx, &(name.clone(), number - 1));
        let oldest_change = commit.oldest_change.filter(|_| follows_base);
        let (dates, fallbacks) = Default::default();
        let mut version = Version {
            number,
            root,
            published_ms,
            added,
            is_guess: false,
            dates,
            fallbacks,
            publisher,
            is_partial,
        };
        record.guess_from(number);
        record.date(
            &mut version,
            Times { oldest_change, newest: commit.newest_time },
            published_ms,
        );
        let key = (name.clone(), version.number);
        let held = Held {
            version,
            pin: *pin,
            draft: *id,
            drafts: self.drafts,
            digest: commit.edited.map(|it| it.digest),
            is_adrift: false,
            rest: Rest::NONE,
        };
        VERSIONS.insert(cx, &key, &held);
        BY_PIN.insert(cx, &(pin.0, key), &());

        self.doubt_count(cx, name, &mut record, added);
        if !follows_base {
            // Its publisher has counted against another version.
            self.count_soon(cx, name);
        }
        self.retire_surplus(cx, commit, record).map(|()| version)
    }

    /// Does all else that a commit asks for, where its tree is that of the `latest` version.
    pub(super) fn keep_latest(
        &mut self,
        cx: &mut Context,
        commit: &Commit,
        latest: Version,
    ) -> Result<Version> {
        let mut record = DATASETS.get(cx, &commit.draft.name)?.unwrap_or_default();
        record.take_terms(cx, commit, false)?;
        record.spent = record.spent.max(commit.draft.id);
        let (number, drafts, revision) = (latest.number, self.drafts, record.revision);
        record.restated = Some(Restated { number, drafts, revision });
        if commit.root != latest.root {
            // The pages with the new times.
            self.note_dead(cx, commit.added.min(MOST_BYTES));
        }
        self.retire_surplus(cx, commit, record).map(|()| latest)
    }

    /// Retires what a commit does not keep, and stores the dataset's record.
    fn retire_surplus(&mut self, cx: &mut Context, commit: &Commit, mut record: Record) -> Result {
        let name = &commit.draft.name;
        let [retired, _] = surplus(cx, commit, record.versions)?;
        for number in retired {
            self.remove_version(cx, name, &mut record, number)?;
        }
        DATASETS.insert(cx, name, &record);
        Ok(())
    }

    pub(super) fn remove_version(
        &mut self,
        cx: &mut Context,
        name: &str,
        record: &mut Record,
        number: u64,
    ) -> Result {
        let key = (String::from(name), number);
        let Some(held) = VERSIONS.get(cx, &key)? else { return Ok(()) };
        let (Held { version, pin, draft, .. }, shares) = (&held, shares::take(cx, name, &held)?);
        if let Some(tag) = tags::first_of(cx, name, number)? {
            return Err(reject(format_args!("{name}@{number} has the tag {tag}; untag it first")));
        }
        record.note_retired(cx, &key);
        VERSIONS.remove(cx, &key);
        BY_PIN.remove(cx, &(pin.0, key));
        record.versions -= 1;
        record.spent = record.spent.max(*draft);
        self.recount(record, version.added, 0);
        record.guess_from(number);
        let mut dead = version.added;
        // The next version may share what this one added, and so takes over as much as it can hold.
        if let Some(mut next) = first_after(cx, name, number)? {
            let Version { added: own, root, number, .. } = next.version;
            let inherited = version.added.min(root.totals.stored.saturating_sub(own));
            dead = (version.added - inherited).max(own.min(version.added));
            shares::pass_on(cx, name, shares, inherited, &next)?;
            next.version.added += inherited;
            next.is_adrift |= !held.is_edit();
            if first_after(cx, name, number)?.is_some() {
                record.spilt = record.spilt.saturating_add(version.added - inherited);
            }
            self.recount(record, 0, inherited);
            VERSIONS.insert(cx, &(name.into(), number), &next);
        } else if let Some(mut former) = latest(cx, name)? {
            // It is the latest again, and mirrors fetch only what has a later date.
            record.date(&mut former.version, Times::default(), cx.now_ms());
            VERSIONS.insert(cx, &(name.into(), former.version.number), &former);
        }
        if record.versions == 0 {
            // Whoever uses the name next has not asked for that.
            (record.is_public, record.spilt) = (record.is_public && record.has_mirror, 0);
        }
        self.note_dead(cx, dead);
        self.doubt_count(cx, name, record, dead);
        Ok(())
    }

    pub(super) fn recount(&mut self, record: &mut Record, less: u64, more: u64) {
        for count in [&mut record.used, &mut self.live] {
            *count = count.saturating_sub(less).saturating_add(more);
        }
    }
}
