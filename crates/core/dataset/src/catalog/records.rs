//! What a catalog stores, and what it is told and answers. The names of fields and maps are stored.

use super::Basis;
use crate::dates::Times;
use crate::payers::{Payer, Shares};
use crate::scope::{Count, Scope};
use crate::{Dates, Entry, Fallbacks, Kind, Modified, Node};
use alloc::string::String;
use selvedge_role::{Context, Map, stored};
use selvedge_types::token::Author;
use selvedge_types::{Bytes, Hash, PinId};

/// A dataset's record outlasts its versions, so that no number is used twice.
pub(super) const DATASETS: Map<String, Record> = Map::new("d");
pub(super) const VERSIONS: Map<(String, u64), Held> = Map::new("v");
/// The runs of numbers that restores have passed by: under each one's last, its first.
pub(super) const SKIPPED: Map<(String, u64), u64> = Map::new("n");
/// The versions, by their [pins](Held::pin).
pub(super) const BY_PIN: Map<(u64, (String, u64)), ()> = Map::new("p");
/// The publications under way, each with the oldest pin that it needs.
pub(super) const DRAFTS: Map<(String, u64), PinId> = Map::new("o");
/// The datasets for which a publication that was cut short may have left chunks.
pub(super) const CUT_SHORT: Map<String, ()> = Map::new("c");
/// The drafts whose trees an audit has found whole, each with what that counted.
pub(super) const PROVEN: Map<(String, u64), (Scope, Count)> = Map::new("a");
/// What an audit has found whole of a large edit's own files, with its size.
pub(super) const PUTS: Map<(String, u64), (Hash, u64)> = Map::new("e");
/// The keys of the drafts that have one.
pub(super) const KEYS: Map<(String, u64), String> = Map::new("f");
/// The drafts that [wait](super::line), each with when it last said so.
pub(super) const LINE: Map<(String, u64), u64> = Map::new("l");
/// The [shares](super::shares) of the versions that have others' bytes than their publisher's.
pub(super) const SHARES: Map<(String, u64), Shares> = Map::new("m");
/// Who has sent each draft's commit.
pub(super) const AUTHORS: Map<(String, u64), Author> = Map::new("b");
/// The version that each of a dataset's tags names, and the same the other way round.
pub(super) const TAGS: Map<(String, String), u64> = Map::new("g");
pub(super) const TAGGED: Map<((String, u64), String), ()> = Map::new("h");
/// The retired versions whose numbers would pass for [skipped](super::skips) ones.
pub(super) const NOT_SKIPPED: Map<(String, u64), ()> = Map::new("r");
/// The datasets whose use is only guessed.
pub(super) const UNCOUNTED: Map<String, ()> = Map::new("u");

/// One immutable tree of a dataset.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Version {
    /// From 1, and never used again.
    pub number: u64,
    /// Its root's top page.
    pub root: Node,
    /// When it was committed, in milliseconds since 1970.
    pub published_ms: u64,
    /// The size of its distinct chunks that no earlier kept version has. See [`Version::counted`].
    pub added: u64,
    /// Whether `added` is a guess. Only the answer to a read says so.
    #[serde(default, skip_serializing_if = "core::ops::Not::not")]
    pub is_guess: bool,
    /// See [`Version::date_of`]. Earlier releases recorded none.
    #[serde(default)]
    pub dates: Option<Dates>,
    /// See [`Version::as_of`].
    #[serde(default)]
    pub fallbacks: Fallbacks,
    /// Who published it. Earlier releases recorded nobody.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub publisher: Option<Author>,
    /// Whether it has only what has been fetched of an origin, so that no path is known to be absent.
    #[serde(default, skip_serializing_if = "core::ops::Not::not")]
    pub is_partial: bool,
}

impl Version {
    /// What it adds, unless that has yet to be counted after a change.
    pub fn counted(&self) -> Option<u64> {
        (!self.is_guess).then_some(self.added)
    }

    pub(crate) fn payer(&self) -> Payer {
        self.publisher.and_then(|it| it.token())
    }

    /// Its root, as a folder with no name.
    pub fn entry(&self) -> Entry {
        let modified = Modified::from_ms(self.published_ms);
        Entry { name: Bytes::new(), modified, kind: Kind::Folder(self.root) }
    }
}

/// A dataset, at one of its versions.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Dataset {
    /// Its name.
    pub name: String,
    /// Whether anyone may read it.
    pub is_public: bool,
    /// Whether it was public before a restore, and waits to be made so again.
    #[serde(default, skip_serializing_if = "core::ops::Not::not")]
    pub is_suspended: bool,
    /// How many versions it keeps.
    pub versions: u64,
    /// The sum of what they have [added](Version::added). After a change it may be more, until they are counted.
    pub used: u64,
    /// The most that it may use, or 0 for no limit.
    pub quota: u64,
    /// Whether a mirror has committed to it, whoever has made this version.
    #[serde(default, skip_serializing_if = "core::ops::Not::not")]
    pub is_mirrored: bool,
    /// Whether an earlier release's mirror has yet to say if it was to be made private.
    #[serde(default, skip_serializing_if = "core::ops::Not::not")]
    pub awaits_mirror: bool,
    /// The version that was asked for, or else the latest.
    pub version: Version,
}

/// Changes to a dataset. What is `None` stays as it is. A new dataset is private, with no quota.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Settings {
    /// Whether anyone may read all its versions.
    pub is_public: Option<bool>,
    /// The most bytes that its versions may use together, or 0 for no limit.
    pub quota: Option<u64>,
}

impl Settings {
    fn is_empty(&self) -> bool {
        *self == Settings::default()
    }

    /// These, and then `others` for what these leave.
    pub(super) fn or(self, others: Settings) -> Settings {
        Settings {
            is_public: self.is_public.or(others.is_public),
            quota: self.quota.or(others.quota),
        }
    }
}

/// A publication under way.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Draft {
    /// The dataset.
    pub name: String,
    /// Tells it from all others in its catalog.
    pub id: u64,
    /// The pin to write under.
    pub pin: PinId,
    /// A version whose chunks the holders are likely to have.
    pub base: Option<Base>,
    /// Whether the holders may have chunks beyond the base's, so that it pays to ask them first.
    pub is_resumed: bool,
    /// The dataset's quota.
    pub quota: u64,
}

/// What a catalog is to know of a draft from its start.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug, Default)]
pub struct Opening {
    /// The [key](Commit::key) that its commit will have.
    pub key: Option<String>,
    /// For an edit, the version that its author has seen, or 0. That one and the latest stay readable.
    pub base: Option<u64>,
}

/// The version that a draft builds on.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Base {
    /// Its number.
    pub number: u64,
    /// Its root.
    pub root: Hash,
    /// The size of its files.
    #[serde(default)]
    pub bytes: Option<u64>,
}

/// A tree whose chunks are all stored, to be the draft's version.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Commit {
    /// What `begin` gave.
    pub draft: Draft,
    /// The tree.
    pub root: Node,
    /// The size of the chunks that it stored.
    pub added: u64,
    /// Retires all but this many of the newest versions.
    pub keep: Option<u64>,
    /// Changes to the dataset.
    pub settings: Settings,
    /// What it rests on, if its sender may give it up.
    #[serde(default)]
    pub basis: Option<Basis>,
    /// The earliest time of a file that differs from the base's, in seconds, if it is known.
    #[serde(default)]
    pub oldest_change: Option<i64>,
    /// The latest time of such a file, or else of any.
    #[serde(default)]
    pub newest_time: Option<i64>,
    /// A root whose tree differs from this one in nothing but times.
    #[serde(default)]
    pub same_as: Option<Hash>,
    /// Whether the tree may have no file.
    #[serde(default)]
    pub allows_empty: bool,
    /// A dataset's commits with the same key count as one.
    #[serde(default)]
    pub key: Option<String>,
    /// Set if its tree was made from another version's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub edited: Option<Edited>,
    /// The tree of what that edit puts, if it is large. It is audited once, whatever it is laid over.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub puts: Option<Hash>,
    /// Whether a mirror sends it.
    #[serde(default, skip_serializing_if = "core::ops::Not::not")]
    pub is_mirrored: bool,
    /// Says nothing. A commit that an earlier release has left under way may have it.
    #[doc(hidden)]
    #[serde(default, skip_serializing_if = "core::ops::Not::not")]
    pub keeps_access: bool,
    /// What the catalog answered to that mirror's last [order](super::Mirroring).
    #[serde(default, skip_serializing_if = "is_zero")]
    pub generation: u64,
    /// How much of the latest version's files or bytes that mirror's tree may lack.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_shrink_percent: Option<u8>,
    /// Makes a [partial](Version::is_partial) version. So does any edit of one.
    #[serde(default, skip_serializing_if = "core::ops::Not::not")]
    pub is_partial: bool,
    /// Whether `keep` retires only the partial versions that the mirror has made.
    #[serde(default, skip_serializing_if = "core::ops::Not::not")]
    pub spares_others: bool,
    /// Whether `keep` may retire versions that are much larger than all later ones.
    #[serde(default, skip_serializing_if = "core::ops::Not::not")]
    pub allows_shrink: bool,
    /// The latest version before its tree was read from a disk, or 0. It retires no later one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seen: Option<u64>,
    /// The dataset's revision before that tree was last looked at, if that was not for its reading.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub looked_at: Option<u64>,
    /// Whether any later version has it refused, since its sender can look at the tree again.
    #[serde(default, skip_serializing_if = "core::ops::Not::not")]
    pub looks_again: bool,
}

fn is_zero(number: &u64) -> bool {
    *number == 0
}

/// What the commit of an [edit](crate::Datasets::edit) says of it.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Edited {
    /// The version that must still be the latest, or 0 for none.
    pub parent: u64,
    /// Stands for what was asked, whichever version that is laid over.
    pub digest: Hash,
}

impl Edited {
    pub(crate) fn sent(digest: Hash) -> Node {
        Node { hash: digest, totals: Default::default() }
    }
}

impl Commit {
    /// A commit that asks for nothing else.
    pub fn of(draft: Draft, root: Node) -> Commit {
        Commit {
            draft,
            root,
            added: 0,
            keep: None,
            settings: Settings::default(),
            basis: None,
            oldest_change: None,
            newest_time: None,
            same_as: None,
            allows_empty: false,
            key: None,
            edited: None,
            puts: None,
            is_mirrored: false,
            keeps_access: false,
            generation: 0,
            max_shrink_percent: None,
            is_partial: false,
            spares_others: false,
            allows_shrink: false,
            seen: None,
            looked_at: None,
            looks_again: false,
        }
    }

    /// Whether its tree is partial, where this version is the `latest`.
    pub(super) fn is_partial_after(&self, latest: Option<Version>) -> bool {
        self.is_partial || self.edited.is_some() && latest.is_some_and(|it| it.is_partial)
    }

    /// What all tries of it have in common.
    pub(super) fn sent(&self) -> Node {
        self.edited.map_or(self.root, |it| Edited::sent(it.digest))
    }
}

#[stored(crate = selvedge_role)]
#[derive(Default)]
pub(super) struct Record {
    /// The highest number that it has had.
    pub last: u64,
    pub versions: u64,
    pub used: u64,
    pub quota: u64,
    /// Readers go by [`Record::is_open`].
    pub is_public: bool,
    /// The last restore before it was made public. A later one may have undone an order that closed it.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub opened_in: u64,
    /// The highest draft that has been committed, and has no kept version to show for it.
    #[serde(default)]
    pub spent: u64,
    /// See [`Basis::revision`].
    #[serde(default)]
    pub revision: u64,
    /// See [`Basis::edited_since`]. It is `None` unless the last change was such an edit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub edited_since: Option<u64>,
    /// The last number that an earlier release gave, which noted no skips.
    #[serde(default)]
    pub unnoted: Option<u64>,
    /// Those of the version with the highest number.
    #[serde(default)]
    pub dates: Option<Dates>,
    #[serde(default)]
    pub fallbacks: Fallbacks,
    /// The last version that an audit found whole, under which pin, and with what witness.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub whole: Option<(u64, PinId, Hash)>,
    /// Its versions use no more than this, unless that is unknown.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub most: Option<u64>,
    /// How many changes there have been since it was last counted, and about how many bytes in them.
    #[serde(default)]
    pub drift: (u64, u64),
    /// What retired versions had added, and later ones than their next may still have.
    #[serde(default)]
    pub spilt: u64,
    /// What the versions from this number on have added is a guess.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub guessed_from: Option<u64>,
    #[serde(default, skip_serializing_if = "core::ops::Not::not")]
    pub is_mirrored: bool,
    /// Whether an earlier release closed it when its only version was retired, until its mirror's next.
    #[serde(default, skip_serializing_if = "core::ops::Not::not")]
    pub was_public: bool,
    /// Whether it has a mirror now, and how many [orders](super::Mirroring) its mirrors have had.
    #[serde(default, skip_serializing_if = "core::ops::Not::not")]
    pub has_mirror: bool,
    #[serde(default, skip_serializing_if = "is_zero")]
    pub generation: u64,
    /// What has been set while it had heard of no mirror. That outranks an earlier release's pending settings.
    #[serde(default, skip_serializing_if = "Settings::is_empty")]
    pub stated: Settings,
    /// The versions up to this one have had a successor that was allowed to be smaller.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub shrunk_through: u64,
    /// Each version from this number on is an edit of the one before it, with its change under this pin.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub edits: Option<(u64, PinId)>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restated: Option<Restated>,
}

/// The last commit that has made no version, since the latest had its tree.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Copy, Debug)]
pub(super) struct Restated {
    /// That version.
    pub number: u64,
    /// The last draft that had begun, and the revision that it left.
    pub drafts: u64,
    pub revision: u64,
}

impl Record {
    /// What a version adds depends only on those before it, so a change leaves those as they were.
    pub fn guess_from(&mut self, number: u64) {
        self.guessed_from = Some(self.guessed_from.map_or(number, |it| it.min(number)));
    }

    /// `version` as a reader is told of it.
    pub fn mark(&self, version: Version) -> Version {
        Version { is_guess: self.guessed_from.is_some_and(|it| it <= version.number), ..version }
    }

    /// Gives `version` dates above all that the dataset has had.
    pub fn date(&mut self, version: &mut Version, times: Times, now_ms: u64) {
        let now = Modified::from_ms(now_ms).seconds;
        let next = Dates::next((self.dates, self.fallbacks), self.last, times, now);
        [(self.dates, self.fallbacks), (version.dates, version.fallbacks)] = [next; 2];
    }

    /// Whether anyone may read it now.
    pub fn is_open(&self, cx: &Context) -> bool {
        self.is_public && self.opened_in == cx.restored_in()
    }

    pub fn apply(&mut self, cx: &Context, settings: Settings) {
        if self.is_mirrored && !self.has_heard_of_mirror() {
            self.stated = settings.or(self.stated);
        }
        if settings.is_public == Some(true) {
            self.opened_in = cx.restored_in();
        }
        self.is_public = settings.is_public.unwrap_or(self.is_public);
        self.quota = settings.quota.unwrap_or(self.quota);
    }

    pub fn at(&self, cx: &Context, name: String, version: Version) -> Dataset {
        let Record { versions, used, quota, is_mirrored, .. } = *self;
        let (is_public, version) = (self.is_open(cx), self.mark(version));
        let is_suspended = self.is_public && !is_public;
        let used = used.saturating_add(self.spilt);
        let awaits_mirror = is_mirrored && !self.has_heard_of_mirror();
        Dataset {
            name,
            is_public,
            is_suspended,
            versions,
            used,
            quota,
            is_mirrored,
            awaits_mirror,
            version,
        }
    }
}

/// A kept version.
#[stored(crate = selvedge_role)]
pub(super) struct Held {
    pub version: Version,
    /// Each of its chunks has this pin or a later one of the catalog's.
    pub pin: PinId,
    /// The draft that it came from.
    pub draft: u64,
    /// The last draft that had begun when it was committed.
    pub drafts: u64,
    /// What [stands for](Edited::digest) the edit that has made it. Earlier releases recorded none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub digest: Option<Hash>,
    /// Whether a whole tree has been retired from between it and the kept version before it.
    #[serde(default, skip_serializing_if = "core::ops::Not::not")]
    pub is_adrift: bool,
}

impl Held {
    /// Whether edits alone have made it from the kept version before it.
    pub fn is_edit(&self) -> bool {
        self.digest.is_some() && !self.is_adrift
    }
}
