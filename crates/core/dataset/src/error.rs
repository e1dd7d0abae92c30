//! Why something could not be published or read.

use alloc::format;
use alloc::string::{String, ToString};
use alloc::vec::Vec;
use selvedge_role::CallError;
use selvedge_types::Hash;
use selvedge_types::file::FileError;
use selvedge_types::operation::{Failure, RoleError};
use selvedge_types::request::Refusal;

/// How a catalog refuses to resolve a version that it may once have had.
pub(crate) const NOT_KEPT: &str = "that version is no longer kept";

/// How it refuses an edit that was laid over another version than the latest.
pub(crate) const MOVED: &str = "another version has become the latest since this edit was made";

/// How the refusal of an edit begins that can't be laid over the latest version.
pub(crate) const CONFLICT: &str = "this commit conflicts with another, so nothing was published: ";

/// How that ends where a version has come since a tree was read.
pub(crate) const OVERTAKEN: &str = "has come since this tree was read, and may be newer than it";

/// How it refuses the commit of a mirror that has had an order since.
pub(crate) const FENCED: &str = "the mirror has been changed or removed since this run began";

/// How it refuses settings for a name that has had neither a version nor a mirror.
pub(crate) const NO_DATASET: &str = "there is no such dataset";

/// How the refusal of a tree begins that lacks a chunk.
pub(crate) const NOT_WHOLE: &str = "the tree is not whole, so nothing was published: ";

/// The result of anything done to a dataset.
pub type Result<T = (), E = Error> = core::result::Result<T, E>;

/// Why something could not be published or read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// There never was such a dataset or version, or the version has no such path.
    #[error("{0}")]
    NotFound(String),
    /// The version is no longer kept, or none of the dataset's is. It may have had any path.
    #[error("{0}")]
    Retired(String),
    /// A name, or what was to be published, won't do.
    #[error("{0}")]
    Invalid(String),
    /// A chunk of the version is absent, or is not what its tree says.
    #[error("{0}")]
    Broken(String),
    /// The catalog said no.
    #[error(transparent)]
    Role(#[from] RoleError),
    /// The fabric could not do it. A file that is taken down is [`Failure::Gone`].
    #[error(transparent)]
    Fabric(#[from] Failure),
}

impl Error {
    /// Whether a change was refused because its [`Basis`](crate::Basis) has passed.
    pub fn is_outdated(&self) -> bool {
        matches!(self, Error::Role(RoleError::Rejected(cause)) if cause == crate::OUTDATED)
    }

    /// Whether an [edit](crate::Datasets::edit) was refused because another had changed one of its paths.
    pub fn is_conflict(&self) -> bool {
        matches!(self, Error::Role(RoleError::Rejected(cause)) if cause.starts_with(CONFLICT))
    }

    /// Whether a mirror's commit was refused because the catalog has taken a later order of it.
    pub fn is_fenced(&self) -> bool {
        matches!(self, Error::Role(RoleError::Rejected(cause)) if cause == FENCED)
    }

    pub(crate) fn is_overtaken(&self) -> bool {
        matches!(self, Error::Role(RoleError::Rejected(cause)) if cause.ends_with(OVERTAKEN))
    }

    /// Whether a tree lacks a chunk, or the fabric has lost one.
    pub fn is_hole(&self) -> bool {
        match self {
            Error::Role(RoleError::Rejected(cause)) => cause.starts_with(NOT_WHOLE),
            Error::Fabric(Failure::Refused { cause, .. }) => cause == Failure::NO_GOOD_COPY,
            other => matches!(other, Error::Broken(_)),
        }
    }

    /// The first few chunks that a refused tree lacks. See [`Datasets::paths_with`](crate::Datasets::paths_with).
    pub fn holes(&self) -> Vec<Hash> {
        let Error::Role(RoleError::Rejected(cause)) = self else { return Vec::new() };
        let words = cause.strip_prefix(NOT_WHOLE).unwrap_or_default().split([' ', ';']);
        words.filter_map(|it| it.parse().ok()).collect()
    }

    /// Whether a publication has failed for a passing cause, so that another may succeed.
    pub fn needs_new_draft(&self) -> bool {
        matches!(self, Error::Fabric(Failure::Gone(_))) && !self.is_takedown()
            || matches!(self, Error::Role(RoleError::Rejected(cause)) if cause.ends_with("publish it again"))
    }

    pub(crate) fn conflict(cause: &str) -> Error {
        RoleError::Rejected(format!("{CONFLICT}{cause}")).into()
    }

    pub(crate) fn has_moved(&self) -> bool {
        matches!(self, Error::Role(RoleError::Rejected(cause)) if cause == MOVED)
    }

    /// Whether this is a catalog's answer about a version that it no longer keeps.
    pub(crate) fn is_not_kept(&self) -> bool {
        matches!(self, Error::Role(RoleError::Rejected(cause)) if cause.ends_with(NOT_KEPT))
    }

    pub(crate) fn retired(name: &str, version: Option<u64>) -> Error {
        Error::Retired(match version {
            Some(number) => format!("{name}@{number} is retired, or a restore has passed it by"),
            None => format!("all versions of {name} are retired"),
        })
    }

    /// Whether a chunk was refused because it has been taken down.
    pub fn is_takedown(&self) -> bool {
        matches!(self, Error::Fabric(Failure::Gone(cause)) | Error::Role(RoleError::Rejected(cause))
            if Refusal::is_takedown(cause))
    }
}

impl From<CallError> for Error {
    fn from(error: CallError) -> Error {
        match error {
            CallError::Role(error) => error.into(),
            CallError::Fabric(failure) => failure.into(),
        }
    }
}

impl From<FileError> for Error {
    fn from(error: FileError) -> Error {
        Error::Broken(error.to_string())
    }
}

/// Lets a role's method use `?`.
impl From<Error> for RoleError {
    fn from(error: Error) -> RoleError {
        if let Error::Role(error) = error { error } else { selvedge_role::reject(error) }
    }
}

/// Lets a simulated workload use `?`.
impl From<Error> for String {
    fn from(error: Error) -> String {
        error.to_string()
    }
}
