//! A fabric's own certificate authority, and its tokens.

use super::{ClientCredentials, Credentials, TokenDigests, file, tls};
use crate::random;
use anyhow::{Result, ensure};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, PKCS_ED25519};
use selvedge_types::{FabricId, net::Access};
use serde::{Deserialize, Serialize};
use std::path::Path;

/// The secret from which every credential of one fabric comes. No running peer needs it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Authority {
    #[serde(with = "file::fabric_id")]
    fabric: FabricId,
    read_token: String,
    write_token: String,
    admin_token: String,
    certificate: String,
    key: String,
}

impl Authority {
    /// The name of its file.
    pub const FILE: &str = "authority.toml";
    const KIND: &str = "a fabric's authority";

    /// Draws a new fabric's id, key and tokens.
    pub fn generate() -> Result<Authority> {
        let fabric = FabricId(random());
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        let token = |level| format!("{level}-{:016x}{:016x}{:016x}", random(), random(), random());
        Ok(Authority {
            fabric,
            read_token: token("read"),
            write_token: token("write"),
            admin_token: token("admin"),
            certificate: own_params(fabric).self_signed(&key)?.pem(),
            key: key.serialize_pem(),
        })
    }

    /// Writes the authority's file and one for each kind of client, readable only by their owner.
    pub fn save_in(&self, folder: &Path) -> Result<()> {
        file::save(&folder.join(Self::FILE), Self::KIND, self)?;
        [("read.toml", Access::Read), ("write.toml", Access::Write), ("admin.toml", Access::Admin)]
            .into_iter()
            .try_for_each(|(name, access)| self.client(access).save(folder.join(name)))
    }

    /// Reads the authority that was saved in `folder`.
    pub fn load_from(folder: &Path) -> Result<Authority> {
        file::load(&folder.join(Self::FILE), Self::KIND)
    }

    /// The fabric's id.
    pub fn fabric(&self) -> FabricId {
        self.fabric
    }

    /// The token for `access`. No token allows more than the admin's.
    pub fn token(&self, access: Access) -> &str {
        match access {
            Access::Read => &self.read_token,
            Access::Write => &self.write_token,
            Access::Admin | Access::Peer => &self.admin_token,
        }
    }

    /// Credentials for a native client.
    pub fn client(&self, access: Access) -> ClientCredentials {
        ClientCredentials { token: self.token(access).into(), authority: self.certificate.clone() }
    }

    /// A key and a certificate for the peer called `name`.
    pub fn issue(&self, name: &str) -> Result<Credentials> {
        let plain = |c: u8| c.is_ascii_alphanumeric() || b"-_.".contains(&c);
        ensure!(
            name.len() <= 64
                && name.starts_with(|c: char| c.is_ascii_alphanumeric())
                && name.bytes().all(plain),
            "{name:?} is not a peer's name: use 1 to 64 letters, digits, '-', '_' or '.', \
             starting with a letter or digit"
        );
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        let mut params = CertificateParams::new([tls::ANY_PEER.into(), tls::subject(name)])?;
        params.distinguished_name.push(DnType::CommonName, name);
        let issuer = Issuer::new(own_params(self.fabric), KeyPair::from_pem(&self.key)?);
        let digest = |access| blake3::hash(self.token(access).as_bytes());
        Ok(Credentials {
            fabric: self.fabric,
            name: name.into(),
            authority: self.certificate.clone(),
            certificate: params.signed_by(&key, &issuer)?.pem(),
            key: key.serialize_pem(),
            tokens: TokenDigests {
                read: digest(Access::Read),
                write: digest(Access::Write),
                admin: digest(Access::Admin),
            },
        })
    }
}

/// Certificates keep rcgen's validity of two millennia, so that no wrong clock can split a fabric.
fn own_params(fabric: FabricId) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, format!("Selvedge fabric {fabric}"));
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params
}
