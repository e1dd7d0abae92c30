//! Building responses.

use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{Either, Full};
use hyper::Response;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use selvedge_types::Bytes;
use serde::Serialize;

/// A response, whole or streamed.
pub type Reply = Response<Either<Full<Bytes>, UnsyncBoxBody<Bytes, std::io::Error>>>;

pub const JSON: &str = "application/json";

pub fn bytes(content_type: &'static str, body: impl Into<Bytes>) -> Reply {
    let mut reply = Response::new(Either::Left(Full::new(body.into())));
    reply.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    reply
}

pub fn json(value: &impl Serialize) -> Reply {
    let mut body = serde_json::to_vec(value).expect("replies have only text for keys");
    body.push(b'\n');
    bytes(JSON, body)
}

/// A header's value from text that the gateway itself has made.
pub fn header(text: String) -> HeaderValue {
    text.try_into().expect("hashes and numbers are printable")
}
