//! The limits that an authority sets on a peer. They are names in its certificate, so they are
//! signed, and whoever accepts its link can read them.

use rustls::pki_types::CertificateDer;
use selvedge_types::{Hash, SmolStr};
use serde::{Deserialize, Serialize};
use std::time::UNIX_EPOCH;

const DOMAIN: &str = ".terms.selvedge.invalid";

/// What one peer's credentials fix.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// Its site.
    pub site: Option<SmolStr>,
    /// The region that it proposes for its site. This is no limit, so no certificate has it.
    pub region: Option<SmolStr>,
    /// The most bytes that it may hold.
    pub max_size: Option<u64>,
    /// The last second, since 1970, in which it may join. A member's credentials never expire.
    pub join_by: Option<u64>,
}

impl Terms {
    /// As a certificate has them.
    pub(super) fn names(&self) -> impl Iterator<Item = String> {
        let size = self.max_size.map(|bytes| format!("size-{bytes}"));
        let date = self.join_by.map(|second| format!("by-{second}"));
        let labels = [self.site.as_deref().map(site_label), size, date];
        labels.into_iter().flatten().map(|label| label + DOMAIN)
    }

    /// Whether `certificate` has these terms, and no others.
    pub(super) fn are_those_of(&self, certificate: &CertificateDer) -> bool {
        self.names().eq(labels(certificate).into_iter().map(|label| label + DOMAIN))
    }
}

/// A site's name is hashed, as a peer's is.
fn site_label(site: &str) -> String {
    format!("site-{:.32}", Hash::of(site.as_bytes()))
}

fn labels(certificate: &CertificateDer) -> Vec<String> {
    let parsed = webpki::EndEntityCert::try_from(certificate);
    let names = parsed.iter().flat_map(|it| it.valid_dns_names());
    names.filter_map(|name| Some(name.strip_suffix(DOMAIN)?.to_owned())).collect()
}

/// Whether the peer with this certificate may be in `site`.
pub fn allows_site(certificate: &CertificateDer, site: &str) -> bool {
    labels(certificate).iter().all(|it| !it.starts_with("site-") || *it == site_label(site))
}

/// Whether it is too late for the peer with this certificate to join.
pub fn has_expired(certificate: &CertificateDer) -> bool {
    let date = labels(certificate).iter().find_map(|it| it.strip_prefix("by-")?.parse().ok());
    date.is_some_and(|second: u64| second < unix_seconds())
}

pub(super) fn unix_seconds() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

/// What an operator has fixed for a host. The authority keeps it, so that renewing lifts nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostTerms {
    /// Its site.
    pub site: Option<SmolStr>,
    /// The region that it proposes for its site.
    pub region: Option<SmolStr>,
    /// The most bytes that its peers may hold together.
    pub max_size: Option<u64>,
    /// For how many seconds its credentials may lie unused.
    pub expires: Option<u32>,
}

impl HostTerms {
    /// The terms of each of its `peers`, from now.
    pub fn for_each_of(&self, peers: u16) -> Terms {
        Terms {
            site: self.site.clone(),
            region: self.region.clone(),
            max_size: self.max_size.map(|bytes| bytes / u64::from(peers.max(1))),
            join_by: self.expires.map(|seconds| unix_seconds() + u64::from(seconds)),
        }
    }
}
