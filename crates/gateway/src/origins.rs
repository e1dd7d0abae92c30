//! Lets pages of the origins that an operator has named use the API.
//!
//! No answer allows credentials, so a page must have a token of its own. The browser's saved one won't do.

use crate::reply::Reply;
use crate::{Gateway, public};
use hyper::header::{self, HeaderValue};
use hyper::{Method, http::request::Parts};

/// A page's origin, as browsers write it, or `*`.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
#[serde(try_from = "String")]
pub struct Origin(String);

impl std::str::FromStr for Origin {
    type Err = String;

    fn from_str(text: &str) -> Result<Origin, String> {
        let url = url::Url::parse(text).ok().filter(|it| it.path() == "/" && !text.contains('*'));
        match url.map(|it| it.origin()).filter(url::Origin::is_tuple) {
            Some(origin) => Ok(Origin(origin.ascii_serialization())),
            None if text == "*" => Ok(Origin(text.into())),
            None => Err("an origin is like https://app.example:8443, with no path, or is *".into()),
        }
    }
}

impl TryFrom<String> for Origin {
    type Error = String;

    fn try_from(text: String) -> Result<Origin, String> {
        text.parse()
    }
}

impl Gateway {
    /// Has it answer pages of these origins, or with `*` of any.
    pub fn allowing(self, origins: Vec<Origin>) -> Gateway {
        Gateway { origins, ..self }
    }

    /// The origin of the page that has sent a request, if it is allowed.
    pub(crate) fn page_of(&self, head: &Parts) -> Option<HeaderValue> {
        let is_allowed =
            |it: &&HeaderValue| self.origins.iter().any(|one| one.0 == "*" || *it == &one.0);
        head.headers.get(header::ORIGIN).filter(is_allowed).cloned()
    }
}

/// The answer to a browser that asks what such a page may send.
pub fn preflight(head: &Parts) -> Option<Reply> {
    let mut reply = (head.method == Method::OPTIONS).then(public::preflight)?;
    reply.headers_mut().remove(header::ALLOW);
    reply.headers_mut().insert(header::ACCESS_CONTROL_ALLOW_METHODS, HeaderValue::from_static("*"));
    Some(reply)
}

pub fn share(reply: &mut Reply, page: HeaderValue) {
    let headers = reply.headers_mut();
    if !headers.contains_key(header::ACCESS_CONTROL_ALLOW_ORIGIN) {
        headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, page);
        headers.insert(header::ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from_static("*"));
        headers.append(header::VARY, HeaderValue::from_static("Origin"));
    }
}
