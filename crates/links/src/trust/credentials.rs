//! What one peer or one client holds.

use super::{Terms, file};
use anyhow::Result;
use selvedge_types::{FabricId, SmolStr, net::Access};
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};

/// Recognises a fabric's tokens without holding them.
#[derive(Clone, Serialize, Deserialize)]
pub struct TokenDigests {
    #[serde(with = "file::digest")]
    pub(super) read: blake3::Hash,
    #[serde(with = "file::digest")]
    pub(super) write: blake3::Hash,
    #[serde(with = "file::digest")]
    pub(super) admin: blake3::Hash,
    /// The old tokens, while a rotation is under way.
    pub(super) retiring: Option<Box<TokenDigests>>,
}

impl TokenDigests {
    /// What `token` allows, if it is one of the fabric's.
    pub fn access(&self, token: &[u8]) -> Option<Access> {
        // BLAKE3's hash type compares in constant time.
        let digest = blake3::hash(token);
        self.all().find_map(|(known, access)| (known == digest).then_some(access))
    }

    /// Whether it also recognises the tokens that a rotation replaces.
    pub fn has_old(&self) -> bool {
        self.retiring.is_some()
    }

    pub(super) fn all(&self) -> impl Iterator<Item = (blake3::Hash, Access)> {
        std::iter::successors(Some(self), |it| it.retiring.as_deref()).flat_map(|it| {
            [(it.read, Access::Read), (it.write, Access::Write), (it.admin, Access::Admin)]
        })
    }
}

/// One peer's identity. It is kept outside the data folder, so that it outlives a lost disk.
#[derive(Clone, Serialize, Deserialize)]
pub struct Credentials {
    /// The fabric.
    #[serde(with = "file::fabric_id")]
    pub fabric: FabricId,
    /// The peer's name in the roster.
    pub name: SmolStr,
    /// Whether it may serve as a fabric of one peer.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_act_alone: bool,
    /// The peer with which such a fabric began to grow.
    pub first_joiner: Option<SmolStr>,
    /// Its limits, which its certificate has too.
    #[serde(flatten)]
    pub terms: Terms,
    pub(super) authority: String,
    pub(super) certificate: String,
    pub(super) key: String,
    /// The tokens that the peer accepts from clients.
    pub tokens: TokenDigests,
    /// The digests of their public keys. Credentials have these if their certificate says so.
    pub(crate) token_keys: Option<TokenDigests>,
}

impl Credentials {
    const KIND: &str = "a peer's credentials";

    /// This key and certificate, with the tokens that `other` accepts.
    #[must_use]
    pub fn with_tokens_of(self, other: Credentials) -> Credentials {
        Credentials { tokens: other.tokens, token_keys: other.token_keys, ..self }
    }

    /// Whether the two accept the same peers and clients, and allow their peer the same.
    pub fn grants_as(&self, other: &Credentials) -> bool {
        (&self.authority, self.may_act_alone, &self.first_joiner)
            == (&other.authority, other.may_act_alone, &other.first_joiner)
            && self.tokens.all().eq(other.tokens.all())
    }

    /// Writes the file, readable only by its owner.
    pub fn save(&self, path: impl AsRef<Path>) -> Result<()> {
        file::save(path.as_ref(), Self::KIND, self)
    }

    /// Reads the file.
    pub fn load(path: impl AsRef<Path>) -> Result<Credentials> {
        file::load(path.as_ref(), Self::KIND)
    }
}

/// What a native client needs in order to recognise a fabric's peers and be served by them.
#[derive(Clone, Serialize, Deserialize)]
pub struct ClientCredentials {
    /// One of the fabric's tokens.
    pub token: String,
    /// The certificate of the fabric's authority, in PEM.
    pub authority: String,
    /// Where they were loaded from. A named token's file is given the new key after a rotation.
    #[serde(skip)]
    pub file: Option<PathBuf>,
}

impl ClientCredentials {
    const KIND: &str = "a client's credentials";

    /// Writes the file, readable only by its owner.
    pub fn save(&self, path: impl AsRef<Path>) -> Result<()> {
        file::save(path.as_ref(), Self::KIND, self)
    }

    /// The same for a file that exists, whose owner and mode stay.
    pub(super) fn save_over(&self, path: &Path) -> Result<()> {
        let path = path.canonicalize()?;
        file::save_like(&path, Self::KIND, self, Some(path.metadata()?))
    }

    /// Reads the file.
    pub fn load(path: impl AsRef<Path>) -> Result<ClientCredentials> {
        let file = std::path::absolute(&path).ok();
        Ok(ClientCredentials { file, ..file::load(path.as_ref(), Self::KIND)? })
    }
}
