//! Has a named token's file follow the fabric's key, since that token outlasts rotations.
//!
//! **Once it has met a peer that was renewed after a rotation's end, it trusts only that peer's
//! authority.** The old key has signed the new one, and that has signed the peer's word.

use super::{ClientCredentials, tls};
use anyhow::{Result, ensure};
use pem::{EncodeConfig, LineEnding, Pem};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};

/// A peer's certificate has this name if no rotation was under way when it was issued.
pub const SETTLED: &str = "settled.selvedge.invalid";

#[derive(Debug)]
struct Trust {
    authority: String,
    roots: Arc<RootCertStore>,
    verifier: Arc<WebPkiServerVerifier>,
}

impl Trust {
    fn of(authority: String) -> Result<Trust> {
        let roots = tls::roots(&authority)?;
        let verifier =
            WebPkiServerVerifier::builder_with_provider(roots.clone(), tls::provider()).build()?;
        Ok(Trust { authority, roots, verifier })
    }

    /// That in the peer's own authority, if it is a later one and no earlier key counts any more.
    fn successor(
        &self,
        peer: &CertificateDer,
        chain: &[CertificateDer],
        now: UnixTime,
    ) -> Option<Trust> {
        let peer = webpki::EndEntityCert::try_from(peer).ok()?;
        peer.valid_dns_names().find(|&it| it == SETTLED)?;
        let (methods, usage) = (
            tls::provider().signature_verification_algorithms.all,
            webpki::KeyUsage::server_auth(),
        );
        let path = peer.verify_for_usage(methods, &self.roots.roots, chain, now, usage, None, None);
        let issuer = path.ok()?.intermediate_certificates().next()?.der().to_vec();
        let config = EncodeConfig::new().set_line_ending(LineEnding::LF);
        Trust::of(pem::encode_config(&Pem::new("CERTIFICATE", issuer), config)).ok()
    }
}

#[derive(Debug)]
pub struct Follower {
    trust: Mutex<Trust>,
    file: Option<PathBuf>,
}

impl Follower {
    pub fn of(credentials: &ClientCredentials) -> Result<Follower> {
        let trust = Trust::of(credentials.authority.clone())?.into();
        Ok(Follower { trust, file: credentials.file.clone() })
    }

    fn trust(&self) -> MutexGuard<'_, Trust> {
        self.trust.lock().expect("nothing panics with it")
    }

    fn store(&self, old: &str, new: &str) -> Result<()> {
        let Some(path) = &self.file else { return Ok(()) };
        // A pipe has been read, and may never be written again.
        ensure!(path.is_file(), "{} is no regular file", path.display());
        let found = ClientCredentials::load(path)?;
        // Otherwise somebody has replaced it meanwhile.
        if found.authority == old {
            ClientCredentials { authority: new.into(), ..found }.save_over(path)?;
        }
        Ok(())
    }
}

impl ServerCertVerifier for Follower {
    fn verify_server_cert(
        &self,
        peer: &CertificateDer,
        chain: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let mut trust = self.trust();
        let verified = trust.verifier.verify_server_cert(peer, chain, name, ocsp, now)?;
        if let Some(next) = trust.successor(peer, chain, now) {
            if let Err(error) = self.store(&trust.authority, &next.authority) {
                tracing::warn!(
                    "the token's file still trusts a retired key, so make a new one: {error:#}"
                );
            }
            *trust = next;
        }
        Ok(verified)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        peer: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.trust().verifier.verify_tls12_signature(message, peer, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        peer: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.trust().verifier.verify_tls13_signature(message, peer, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.trust().verifier.supported_verify_schemes()
    }
}

#[cfg(test)]
fn takes(client: &Follower, peer: &super::Credentials) -> bool {
    let (chain, name) = (tls::certificates(&peer.certificate).unwrap(), tls::ANY_PEER.try_into());
    client.verify_server_cert(&chain[0], &chain[1..], &name.unwrap(), &[], UnixTime::now()).is_ok()
}

#[test]
fn a_named_tokens_file_drops_the_old_key_once_a_rotation_has_ended() {
    use selvedge_types::net::Access;
    use std::os::unix::fs::{PermissionsExt, symlink};
    let (mut authority, folder) =
        (super::Authority::generate().unwrap(), tempfile::tempdir().unwrap());
    let (file, link) = (folder.path().join("own.toml"), folder.path().join("link"));
    let token = super::named::draw();
    ClientCredentials { token, ..authority.client(Access::Read) }.save(&file).unwrap();
    std::fs::set_permissions(&file, PermissionsExt::from_mode(0o640)).unwrap();
    symlink(&file, &link).unwrap();
    let start = || Follower::of(&ClientCredentials::load(&link).unwrap()).unwrap();
    let running = start();
    // More than any chain of bridges is long.
    for _ in 0..6 {
        let old = authority.issue("a").unwrap();
        authority.begin_rotation().unwrap();
        let between = authority.issue("a").unwrap();
        assert!(takes(&running, &between) && takes(&running, &old) && takes(&start(), &old));
        authority.finish_rotation().unwrap();
        assert!(takes(&running, &authority.issue("a").unwrap()));
        assert!([&running, &start()].iter().all(|it| takes(it, &between) && !takes(it, &old)));
    }
    assert!(link.is_symlink() && file.metadata().unwrap().permissions().mode() & 0o777 == 0o640);
}

#[test]
fn credentials_from_a_pipe_are_not_read_again() {
    let (mut authority, folder) =
        (super::Authority::generate().unwrap(), tempfile::tempdir().unwrap());
    let pipe = folder.path().join("pipe");
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let given = authority.client(selvedge_types::net::Access::Read);
    let client = Follower::of(&ClientCredentials { file: Some(pipe), ..given }).unwrap();
    let old = authority.issue("a").unwrap();
    authority.begin_rotation().and_then(|()| authority.finish_rotation()).unwrap();
    let (renewed, (done, verdicts)) = (authority.issue("a").unwrap(), std::sync::mpsc::channel());
    std::thread::spawn(move || done.send([takes(&client, &renewed), takes(&client, &old)]));
    assert_eq!(verdicts.recv_timeout(std::time::Duration::from_secs(60)), Ok([true, false]));
}

#[test]
#[should_panic(expected = "it takes a retired peer")]
fn known_issue_a_file_that_has_met_no_renewed_peer_takes_a_retired_one() {
    let mut authority = super::Authority::generate().unwrap();
    let (file, old) =
        (authority.client(selvedge_types::net::Access::Read), authority.issue("a").unwrap());
    authority.begin_rotation().and_then(|()| authority.finish_rotation()).unwrap();
    assert!(!takes(&Follower::of(&file).unwrap(), &old), "it takes a retired peer");
}
