//! The operator's HTTPS certificate.

use anyhow::{Context, Result, anyhow, ensure};
use rustls::CertificateError::{BadSignature, UnknownIssuer};
use rustls::Error::InvalidCertificate;
use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::{RootCertStore, ServerConfig};
use std::path::Path;
use std::sync::Arc;

/// Reads a certificate chain and its key, both in PEM. One that is not valid now only gets a
/// warning, since a peer must start and hold its data even so.
pub fn https(certificate: &Path, key: &Path) -> Result<Arc<ServerConfig>> {
    let (config, validity) = read(certificate, key)?;
    if let Err(error) = validity {
        tracing::warn!("clients will refuse HTTPS: {error:#}");
    }
    Ok(config)
}

/// Also says whether the chain is valid now.
pub fn read(certificate: &Path, key: &Path) -> Result<(Arc<ServerConfig>, Result<()>)> {
    let chain: Vec<_> = CertificateDer::pem_file_iter(certificate)
        .and_then(Iterator::collect)
        .map_err(unquoted)
        .with_context(|| format!("can't read certificates from {}", certificate.display()))?;
    let key = PrivateKeyDer::from_pem_file(key)
        .map_err(unquoted)
        .with_context(|| format!("can't read a key from {}", key.display()))?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let validity = check_chain(&chain, &provider);
    let config = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .context("can't serve HTTPS with this certificate and key")?;
    Ok((Arc::new(config), validity.with_context(|| format!("{}", certificate.display()))))
}

/// The parser's errors quote the file, and either file may hold the key.
fn unquoted(error: pem::Error) -> anyhow::Error {
    match error {
        pem::Error::Io(error) => error.into(),
        pem::Error::NoItemsFound => anyhow!("it has none in PEM"),
        _ => anyhow!("its PEM is damaged; is it cut short, or has it lost its line breaks?"),
    }
}

/// Clients need the first certificate and the one that signed it. They may do without a later one,
/// such as an old root's signature, but must be able to read it.
fn check_chain(chain: &[CertificateDer], provider: &CryptoProvider) -> Result<()> {
    let Some((own, later)) = chain.split_first() else { return Ok(()) };
    check_dates(own)??;
    let mut signers = RootCertStore::empty();
    for certificate in later {
        if check_dates(certificate).context("a certificate of the chain is damaged")?.is_ok() {
            signers.add(certificate.clone())?;
        }
    }
    if later.iter().all(|it| it == own) {
        return Ok(());
    }
    let (now, algorithms) = (UnixTime::now(), provider.signature_verification_algorithms.all);
    let verdict =
        verify_server_cert_signed_by_trust_anchor(&own.try_into()?, &signers, &[], now, algorithms);
    // Clients may well take what this verifier merely can't judge, such as RSA-PSS. Names decide then.
    let is_false = matches!(verdict, Err(InvalidCertificate(UnknownIssuer | BadSignature)));
    let (_, own) = x509_parser::parse_x509_certificate(own)?;
    let mut later = later.iter().flat_map(|it| x509_parser::parse_x509_certificate(it));
    let is_named = later.any(|(_, it)| it.subject() == own.issuer() && it.validity().is_valid());
    ensure!(
        is_named && !is_false,
        "no certificate of the chain that is valid now vouches for the first"
    );
    Ok(())
}

/// The outer error is for a certificate that can't be read.
fn check_dates(certificate: &CertificateDer) -> Result<Result<()>> {
    let (_, certificate) = x509_parser::parse_x509_certificate(certificate)?;
    let dates = certificate.validity();
    let (from, to) = (dates.not_before, dates.not_after);
    let refusal = || format!("the certificate is valid only from {from} to {to}");
    Ok(dates.is_valid().then_some(()).with_context(refusal))
}
