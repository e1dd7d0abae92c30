//! TLS 1.3 under a fabric's authority.

use super::{ClientCredentials, Credentials, named, succession::Follower};
use anyhow::{Context, Result, ensure};
use rustls::client::{Resumption, verify_server_name};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject};
use rustls::server::{NoServerSessionStorage, ParsedCertificate, WebPkiClientVerifier};
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, CommonState, ConfigBuilder, RootCertStore, ServerConfig};
use std::{sync::Arc, time::Duration};

/// Every peer's certificate has this name, since a dialler knows only an address.
pub const ANY_PEER: &str = "peer.selvedge.invalid";

/// The certificate of a peer that can check a token's proof has this name too. The authority has
/// signed that, so such a peer can't ask for the token itself.
pub const TAKES_PROOFS: &str = "proofs.selvedge.invalid";

/// The name that only the certificate of the peer called `name` has. It is hashed because DNS
/// names ignore case and are more restricted than peers' names.
pub fn subject(name: &str) -> String {
    format!("p{:.32}.selvedge.invalid", selvedge_types::Hash::of(name.as_bytes()))
}

/// Whether the other end showed the certificate of the peer called `name`.
pub fn is_peer(tls: &CommonState, name: &str) -> bool {
    has_name(tls, &subject(name))
}

/// Whether the other end's certificate has this DNS name.
pub fn has_name(tls: &CommonState, name: &str) -> bool {
    let check = || {
        let certificate = ParsedCertificate::try_from(tls.peer_certificates()?.first()?).ok()?;
        verify_server_name(&certificate, &ServerName::try_from(name).ok()?).ok()
    };
    check().is_some()
}

/// How a native client dials.
pub fn client(credentials: &ClientCredentials) -> Result<Arc<ClientConfig>> {
    let mut config = dialler(&credentials.authority)?.with_no_client_auth();
    if named::is_named(&credentials.token) {
        config.dangerous().set_certificate_verifier(Arc::new(Follower::of(credentials)?));
    }
    Ok(finish(config))
}

/// How a peer dials and accepts.
pub fn peer(credentials: &Credentials) -> Result<(Arc<ClientConfig>, Arc<ServerConfig>)> {
    let chain =
        certificates(&credentials.certificate).context("the peer's certificate is damaged")?;
    ensure!(
        credentials.terms.are_those_of(&chain[0]),
        "the site, size or date in the credentials is not the one that they were issued with"
    );
    // The parser's error may quote the key.
    let key = PrivateKeyDer::from_pem_slice(credentials.key.as_bytes())
        .ok()
        .context("the peer's key is damaged")?;
    let dial =
        dialler(&credentials.authority)?.with_client_auth_cert(chain.clone(), key.clone_key())?;
    // A client has no certificate, and must show a token in its hello instead.
    let verifier =
        WebPkiClientVerifier::builder_with_provider(roots(&credentials.authority)?, provider())
            .allow_unauthenticated()
            .clear_root_hint_subjects()
            .build()?;
    let mut accept = ServerConfig::builder_with_details(provider(), Arc::new(FixedTime))
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier)
        .with_single_cert(chain, key)?;
    accept.session_storage = Arc::new(NoServerSessionStorage {});
    accept.send_tls13_tickets = 0;
    Ok((finish(dial), Arc::new(accept)))
}

fn dialler(
    authority: &str,
) -> Result<ConfigBuilder<ClientConfig, rustls::client::WantsClientCert>> {
    Ok(ClientConfig::builder_with_details(provider(), Arc::new(FixedTime))
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(roots(authority)?))
}

fn finish(mut config: ClientConfig) -> Arc<ClientConfig> {
    config.resumption = Resumption::disabled();
    config.enable_sni = false;
    Arc::new(config)
}

pub(super) fn roots(authority: &str) -> Result<Arc<RootCertStore>> {
    let damaged = "the authority's certificate is damaged";
    let mut roots = RootCertStore::empty();
    for certificate in certificates(authority).context(damaged)? {
        roots.add(certificate).context(damaged)?;
    }
    Ok(Arc::new(roots))
}

pub(super) fn certificates(pem: &str) -> Option<Vec<CertificateDer<'static>>> {
    let all: Vec<_> =
        CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<_, _>>().ok()?;
    (!all.is_empty()).then_some(all)
}

pub(super) fn provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    })
}

/// A machine that boots believing that it is 1970 must still be able to join.
#[derive(Debug)]
struct FixedTime;

impl TimeProvider for FixedTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_secs(2_000_000_000)))
    }
}
