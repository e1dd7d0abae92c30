//! Who may join a fabric and who may use it.

pub(crate) mod admission;
mod authority;
mod credentials;
mod file;
mod keyring;
pub mod named;
pub mod proof;
mod s3_keys;
mod signing;
mod succession;
pub(crate) mod terms;
pub(crate) mod tls;

pub use authority::Authority;
pub use credentials::{ClientCredentials, Credentials, TokenDigests};
pub use file::parse_secret;
pub use keyring::{ClientKeyring, ProcessKeyring};
pub use s3_keys::S3Keys;
pub use terms::{HostTerms, Terms};
