//! Tokens on requests.

use crate::error::Error;
use base64::{Engine, engine::general_purpose::STANDARD};
use hyper::{Method, StatusCode, header::AUTHORIZATION, http::request::Parts};
use selvedge_live::TokenDigests;
use selvedge_types::net::Access;

/// What a request's token allows.
#[derive(Clone, Copy)]
pub struct Granted(Access);

impl Granted {
    /// Checks the token of `request`.
    pub fn to(request: &Parts, tokens: &TokenDigests) -> Result<Granted, Error> {
        let refusal = |cause| Error::new(StatusCode::UNAUTHORIZED, "unauthorized", cause);
        let header = request.headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
        let access = match header.and_then(|value| value.split_once(' ')) {
            Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => {
                tokens.access(token.trim().as_bytes())
            }
            // A browser sends its saved password on any site's behalf, so that may only look.
            Some((scheme, login))
                if scheme.eq_ignore_ascii_case("basic")
                    && matches!(request.method, Method::GET | Method::HEAD) =>
            {
                let login = STANDARD.decode(login.trim()).unwrap_or_default();
                login.rsplit(|&byte| byte == b':').next().and_then(|token| tokens.access(token))
            }
            _ => return Err(refusal("send the header Authorization: Bearer TOKEN")),
        };
        access.map(Granted).ok_or_else(|| refusal("the token is not one of this fabric's"))
    }

    /// Refuses unless the token allows `needed`.
    pub fn require(self, needed: Access) -> Result<(), Error> {
        if self.0 >= needed {
            return Ok(());
        }
        let cause = format!("this needs the {needed:?} token, and the {:?} token was sent", self.0);
        Err(Error::new(StatusCode::FORBIDDEN, "forbidden", cause.to_lowercase()))
    }
}
