//! What a mirror asks of its origin.

use alloc::{string::String, vec::Vec};
use futures_util::{Stream, stream::BoxStream};
use selvedge_dataset::{Entry, Kind, Modified};
use selvedge_role::stored;
use selvedge_types::{Bytes, Hash};

/// Where an origin is.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Source {
    /// `http://`, `https://` or `s3://`.
    pub url: String,
    /// For S3, unless it is Amazon's.
    pub endpoint: Option<String>,
    /// For S3, unless it is `us-east-1`.
    pub region: Option<String>,
    /// For S3, unless it is public.
    pub keys: Option<Keys>,
}

impl Source {
    /// It is the same for two that differ only in how they ask.
    pub(crate) fn place(&self) -> Hash {
        Hash::of([&self.url, self.endpoint.as_deref().unwrap_or("")].join("\n").as_bytes())
    }
}

/// What requests to S3 are signed with.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Keys {
    pub id: String,
    pub secret: String,
    /// That of temporary keys.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub session_token: Option<String>,
}

impl core::fmt::Debug for Keys {
    fn fmt(&self, f: &mut core::fmt::Formatter<'_>) -> core::fmt::Result {
        f.debug_struct("Keys").field("id", &self.id).finish_non_exhaustive()
    }
}

/// Why an origin has given no answer.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fault {
    /// For people.
    pub cause: String,
    /// How long the origin wants to be left alone.
    pub retry_after_ms: u64,
    /// Whether it says that a folder has the path of the file that was asked for.
    #[serde(default)]
    pub is_folder: bool,
}

impl Fault {
    /// One with no such wish.
    pub fn new(cause: impl Into<String>) -> Fault {
        Fault { cause: cause.into(), retry_after_ms: 0, is_folder: false }
    }
}

/// What an origin says of a file, which changes whenever its bytes do.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Validator {
    /// Its time, in seconds since 1970.
    pub modified: Option<i64>,
    /// Its entity tag.
    pub tag: Option<String>,
    /// Its size.
    pub bytes: Option<u64>,
    /// Whether it was changed so lately that another change would leave all that as it is.
    pub is_fresh: bool,
    /// Whether the body that comes with it would end in the same way if it were cut short.
    pub may_be_cut: bool,
    /// Whether that body can be had from any byte on.
    pub may_resume: bool,
    /// Set if that body is called HTML, though its name is not a page's.
    pub page: Option<crate::PageName>,
}

impl Validator {
    /// A file's time in the tree, whose fraction stands for the rest of its validator. So the dataset
    /// is its own index. With no fraction, the file is to be fetched again.
    pub(crate) fn time(&self, source: &Source) -> Modified {
        if self.is_fresh || self.modified.is_none() && self.tag.is_none() {
            return Modified::default();
        }
        let parts = [
            &source.url,
            source.endpoint.as_deref().unwrap_or(""),
            self.tag.as_deref().unwrap_or(""),
        ];
        let digest = Hash::of(parts.join("\n").as_bytes()).0;
        let mark = u64::from_le_bytes(*digest.first_chunk().expect("a hash has 32 bytes"));
        Modified { seconds: self.modified.unwrap_or(0), nanos: (mark % 999_999_999) as u32 + 1 }
    }

    /// Whether both may be of the same bytes.
    pub(crate) fn agrees(&self, source: &Source, other: &Validator) -> bool {
        let has_size = self.bytes.zip(other.bytes).is_none_or(|(a, b)| a == b);
        has_size && self.time(source) == other.time(source)
    }

    /// Whether `entry` was fetched under it.
    pub(crate) fn is_that_of(&self, source: &Source, entry: &Entry) -> bool {
        let has_size = matches!(&entry.kind, Kind::File(it) if self.bytes.is_none_or(|bytes| bytes == it.bytes()));
        has_size && entry.modified.nanos > 0 && entry.modified == self.time(source)
    }
}

/// A file in a listing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    /// Names with a `/` between them.
    pub path: Vec<u8>,
    /// Unless it takes a request of its own.
    pub validator: Option<Validator>,
}

/// A file's bytes.
pub type Body = BoxStream<'static, Result<Bytes, Fault>>;

/// A tree of files outside the fabric. Only its own word that a file is absent may give `None`.
/// Whatever is known to be cut short is a [`Fault`].
pub trait Origin: Sync {
    /// Whether its listings are made to name every file, so that they alone prove one absent.
    fn lists_all(&self) -> bool;

    /// The files whose paths sort after `after`, in the order of their bytes.
    fn list(&self, after: &[u8]) -> impl Stream<Item = Result<Listed, Fault>> + Send;

    /// What it says of a file now. This only saves work: it may fail, or find none, where a read does not.
    fn look(&self, path: &[u8]) -> impl Future<Output = Result<Option<Validator>, Fault>> + Send;

    /// The same, with its bytes.
    fn read(
        &self,
        path: &[u8],
    ) -> impl Future<Output = Result<Option<(Validator, Body)>, Fault>> + Send;

    /// The same, without the `first` bytes. The body is of use only if it [may resume](Validator::may_resume).
    fn read_from(
        &self,
        _path: &[u8],
        _first: u64,
    ) -> impl Future<Output = Result<Option<(Validator, Body)>, Fault>> + Send {
        async { Ok(None) }
    }
}
