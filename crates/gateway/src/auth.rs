//! Tokens on requests.

use crate::Gateway;
use crate::error::Error;
use crate::moment::Moment;
use base64::{Engine, engine::general_purpose::STANDARD};
use hyper::{Method, StatusCode, header::AUTHORIZATION, http::request::Parts};
use selvedge_access::{LEASE, Need, authorise};
use selvedge_live::{PeerHandle, TokenDigests, named};
use selvedge_types::net::Access;
use selvedge_types::operation::{Done, Failure, Operation};
use selvedge_types::token::Principal;
use std::borrow::Cow;
use tokio::sync::watch;

const RECHECK: std::time::Duration = std::time::Duration::from_secs(2);

/// What a request's token allows.
pub struct Granted {
    principal: Principal,
    /// Whether it has proved nothing.
    pub is_stranger: bool,
}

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

/// Whether the sender has meant to show one of the fabric's tokens.
pub fn is_meant(request: &Parts) -> bool {
    let header = request.headers.get(AUTHORIZATION).map_or(&[][..], |it| it.as_bytes());
    header.get(..7).is_some_and(|it| it.eq_ignore_ascii_case(b"bearer "))
        || token_of(request).is_some_and(|it| named::id_of(&it).is_some())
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

    /// Ends once a named token has, or can't be checked any more.
    pub async fn until_refused(&self, access: Access) -> Error {
        let mut checked = Moment::now();
        loop {
            tokio::time::sleep(RECHECK).await;
            match self.grant(access).await {
                Ok(_) => checked = Moment::now(),
                Err(error) if error.may_pass() && checked.age() < LEASE / 2 => {}
                Err(error) => return error,
            }
        }
    }

    /// What is allowed to a client that has proved `access`.
    pub async fn grant(&self, access: Access) -> Result<Granted, Error> {
        let Access::Named(id) = access else {
            return Ok(Granted::proved(Principal::new(access, |_| None)));
        };
        match self.peer.execute(Operation::Identify(id)).await {
            Ok(Done::Report(grant)) => {
                let grant = serde_json::from_slice(&grant).expect("this process wrote it");
                Ok(Granted::proved(Principal::Named(id, grant)))
            }
            Ok(other) => unreachable!("a token's check ended with {other:?}"),
            Err(Failure::Forbidden(cause)) => Err(unauthorized(cause)),
            Err(failure) => Err(failure.into()),
        }
    }
}

impl Gateway {
    /// For the present client, so that the tokens which it makes up count against it alone.
    pub(crate) fn keyring(&self) -> Keyring {
        Keyring { peer: self.caller(), tokens: self.keyring.tokens.clone() }
    }
}

impl Granted {
    fn proved(principal: Principal) -> Granted {
        Granted { principal, is_stranger: false }
    }

    /// For a route that shows anyone what is public. Credentials that fail count as none, since a proxy
    /// may pass on a password of its own. A stranger comes with the error for all that is not public.
    pub async fn or_stranger(request: &Parts, gateway: &Gateway) -> (Granted, Option<Error>) {
        match Granted::to(request, gateway).await {
            Ok(granted) => (granted, None),
            Err(refusal) => (Granted::STRANGER, Some(refusal)),
        }
    }

    /// Checks the token of `request`.
    pub async fn to(request: &Parts, gateway: &Gateway) -> Result<Granted, Error> {
        let token = token_of(request);
        let token =
            token.ok_or_else(|| unauthorized("send the header Authorization: Bearer TOKEN"))?;
        gateway.keyring().check(&token).await
    }

    /// What anybody may ask for. Its user sees to it that only public data is shown.
    pub const STRANGER: Granted = Granted { principal: Principal::Reader, is_stranger: true };

    /// What the token proves.
    pub fn access(&self) -> Access {
        self.principal.access()
    }

    /// Refuses unless the token has what is needed.
    pub fn allow(&self, need: Need) -> Result<(), Error> {
        Ok(authorise(&self.principal, need).map_err(Failure::Forbidden)?)
    }

    /// The peer, as the caller for this client. Holders and owners judge its requests again.
    pub fn caller(&self, gateway: &Gateway) -> PeerHandle {
        gateway.caller().on_behalf(self.access())
    }
}
