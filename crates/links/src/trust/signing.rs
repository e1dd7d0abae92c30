//! Signing programs with the authority's key, which no peer has.

use super::{Authority, Credentials, tls};
use anyhow::Result;
use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use rcgen::SigningKey;
use rustls::server::ParsedCertificate;

/// No certificate begins so, so neither signature can pass for the other.
const PURPOSE: &[u8] = b"selvedge rollout 1\n";

impl Authority {
    /// Signs what hosts may run.
    pub fn sign_release(&self, statement: &[u8]) -> Result<Vec<u8>> {
        Ok(self.key()?.sign(&[PURPOSE, statement].concat())?)
    }
}

impl Credentials {
    /// Whether an authority that they trust has signed this.
    pub fn is_signed_release(&self, statement: &[u8], signature: &[u8]) -> bool {
        let signed = [PURPOSE, statement].concat();
        tls::certificates(&self.authority).iter().flatten().any(|certificate| {
            ParsedCertificate::try_from(certificate).is_ok_and(|it| {
                let key = it.subject_public_key_info();
                UnparsedPublicKey::new(&ED25519, key).verify(&signed, signature).is_ok()
            })
        })
    }
}
