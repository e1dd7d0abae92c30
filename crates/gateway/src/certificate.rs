//! The operator's HTTPS certificate.

use anyhow::{Context, Result, ensure};
use rustls::ServerConfig;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use std::path::Path;
use std::sync::Arc;

/// Reads a certificate chain and its key, both in PEM. One that is not valid now only gets a
/// warning, since a peer must start and hold its data even so.
pub fn https(certificate: &Path, key: &Path) -> Result<Arc<ServerConfig>> {
    let (config, dates) = read(certificate, key)?;
    if let Err(error) = dates {
        tracing::warn!("clients will refuse HTTPS: {error:#}");
    }
    Ok(config)
}

/// Also says whether the certificate is valid now.
pub fn read(certificate: &Path, key: &Path) -> Result<(Arc<ServerConfig>, Result<()>)> {
    let chain: Vec<_> = CertificateDer::pem_file_iter(certificate)
        .and_then(Iterator::collect)
        .with_context(|| format!("can't read certificates from {}", certificate.display()))?;
    let key = PrivateKeyDer::from_pem_file(key)
        .with_context(|| format!("can't read a key from {}", key.display()))?;
    // Clients may do without a later one of the chain, such as an old root's signature.
    let dates = chain.first().map_or(Ok(()), check_dates);
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let config = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .context("can't serve HTTPS with this certificate and key")?;
    Ok((Arc::new(config), dates.with_context(|| format!("{}", certificate.display()))))
}

fn check_dates(certificate: &CertificateDer) -> Result<()> {
    let (_, certificate) = x509_parser::parse_x509_certificate(certificate)?;
    let dates = certificate.validity();
    let (from, to) = (dates.not_before, dates.not_after);
    ensure!(dates.is_valid(), "the certificate is valid only from {from} to {to}");
    Ok(())
}
