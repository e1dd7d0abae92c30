//! Whether the peer that has shown a certificate is let in, on a link or an enquiry.

use super::terms;
use selvedge_view::View;

/// Why it is not.
pub enum Barred {
    Removed(String),
    Expired(String),
}

/// The certificate has been found to be that of `name`. `is_removed` is what is known besides `view`.
pub fn judge(
    view: Option<&View>,
    is_removed: bool,
    name: &str,
    tls: &rustls::CommonState,
    was_dialled: bool,
) -> Result<(), Barred> {
    if is_removed || view.is_some_and(|it| it.was_removed(name) || it.is_revoked(name)) {
        return Err(Barred::Removed(format!("the peer {name} was removed from the fabric")));
    }
    // A peer whose view is old must still be able to dial those that have joined since.
    let is_newcomer = !was_dialled && view.is_some_and(|it| it.find(name).is_none());
    let certificate = tls.peer_certificates().and_then(<[_]>::first);
    if is_newcomer && certificate.is_some_and(terms::has_expired) {
        return Err(Barred::Expired(format!(
            "the credentials of {name} expired before it joined: have them issued again"
        )));
    }
    Ok(())
}
