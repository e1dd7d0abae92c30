//! Tokens on requests.

use crate::Gateway;
use crate::error::Error;
use base64::{Engine, engine::general_purpose::STANDARD};
use hyper::{Method, StatusCode, header::AUTHORIZATION, http::request::Parts};
use selvedge_access::{Need, authorise};
use selvedge_live::{PeerHandle, TokenDigests, named};
use selvedge_types::net::Access;
use selvedge_types::operation::{Done, Failure, Operation};
use selvedge_types::token::Principal;
use std::borrow::Cow;
use tokio::sync::watch;

/// What a request's token allows.
pub struct Granted(Principal);

fn unauthorized(cause: impl ToString) -> Error {
    Error::new(StatusCode::UNAUTHORIZED, "unauthorized", cause)
}

pub fn token_of(request: &Parts) -> Option<Cow<'_, str>> {
    let (scheme, value) = request.headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("bearer") {
        return Some(value.trim().into());
    }
    // A browser sends its saved password on any site's behalf, so that may only look.
    let only_looks = matches!(request.method, Method::GET | Method::HEAD);
    (scheme.eq_ignore_ascii_case("basic") && only_looks).then(|| {
        let login = STANDARD.decode(value.trim()).unwrap_or_default();
        String::from_utf8_lossy(&login).rsplit(':').next().unwrap_or_default().to_owned().into()
    })
}

/// What tokens are checked against.
#[derive(Clone)]
pub struct Keyring {
    pub peer: PeerHandle,
    pub tokens: watch::Receiver<TokenDigests>,
}

impl Keyring {
    pub async fn check(&self, token: &str) -> Result<Granted, Error> {
        let access = named::id_of(token).map(Access::Named);
        let access = access.or_else(|| self.tokens.borrow().access(token.as_bytes()));
        self.grant(access.ok_or_else(|| unauthorized("the token is not one of this fabric's"))?)
            .await
    }

    /// What is allowed to a client that has proved `access`.
    pub async fn grant(&self, access: Access) -> Result<Granted, Error> {
        let Access::Named(id) = access else {
            return Ok(Granted(Principal::new(access, |_| None)));
        };
        match self.peer.execute(Operation::Identify(id)).await {
            Ok(Done::Report(grant)) => {
                let grant = serde_json::from_slice(&grant).expect("this process wrote it");
                Ok(Granted(Principal::Named(id, grant)))
            }
            Ok(other) => unreachable!("a token's check ended with {other:?}"),
            Err(Failure::Forbidden(cause)) => Err(unauthorized(cause)),
            Err(failure) => Err(failure.into()),
        }
    }
}

impl Granted {
    /// Checks the token of `request`.
    pub async fn to(request: &Parts, gateway: &Gateway) -> Result<Granted, Error> {
        let token = token_of(request);
        let token =
            token.ok_or_else(|| unauthorized("send the header Authorization: Bearer TOKEN"))?;
        gateway.keyring.check(&token).await
    }

    /// What anybody may ask for. Its user sees to it that only public data is shown.
    pub const STRANGER: Granted = Granted(Principal::Reader);

    /// What the token proves.
    pub fn access(&self) -> Access {
        self.0.access()
    }

    /// Refuses unless the token has what is needed.
    pub fn allow(&self, need: Need) -> Result<(), Error> {
        Ok(authorise(&self.0, need).map_err(Failure::Forbidden)?)
    }

    /// The peer, as the caller for this client. Holders and owners judge its requests again.
    pub fn caller(&self, gateway: &Gateway) -> PeerHandle {
        gateway.caller().on_behalf(self.access())
    }
}
