//! Building responses.

use crate::connections::{Charge, Replying};
use crate::error::Error;
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Either, Full};
use hyper::Response;
use hyper::body::{Body, Frame, SizeHint};
use hyper::header::{CONTENT_LENGTH, CONTENT_TYPE, HeaderValue};
use percent_encoding::{CONTROLS, utf8_percent_encode};
use selvedge_types::Bytes;
use serde::Serialize;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

/// A response, whole or streamed.
pub type Reply = Response<Content>;
type Content = Either<Full<Bytes>, UnsyncBoxBody<Bytes, std::io::Error>>;

/// A reply up to this size fits the socket's buffer, and needs no budget.
pub const SMALL_BYTES: u64 = 128 << 10;
/// About what a streamed reply holds in memory at a time.
pub const STREAM_BYTES: u64 = 4 << 20;

/// An extension of a streamed reply that holds fewer bytes than that, or none that it has not paid for.
#[derive(Clone, Copy)]
pub struct Holds(pub u64);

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

/// A header's value. What is not printable ASCII is escaped as in an address.
pub fn header(text: String) -> HeaderValue {
    let is_plain = text.bytes().all(|it| matches!(it, b' '..=b'~'));
    let text = if is_plain { text } else { utf8_percent_encode(&text, CONTROLS).to_string() };
    text.try_into().unwrap_or(HeaderValue::from_static(""))
}

/// Has `charge` count a large reply's memory until the last of it has been written.
pub fn charged(reply: Reply, charge: impl FnOnce(usize) -> Result<Charge, Error>) -> Reply {
    try_charged(reply, charge).unwrap_or_else(Error::into_reply)
}

pub fn try_charged(
    reply: Reply,
    charge: impl FnOnce(usize) -> Result<Charge, Error>,
) -> Result<Reply, Error> {
    let stated = || reply.headers().get(CONTENT_LENGTH)?.to_str().ok()?.parse().ok();
    let length = reply.body().size_hint().exact().or_else(stated);
    if length.is_some_and(|length| length <= SMALL_BYTES) {
        return Ok(reply);
    }
    let most = reply.extensions().get().map_or(STREAM_BYTES, |&Holds(bytes)| bytes);
    if most == 0 {
        return Ok(reply);
    }
    let charge = Arc::new(charge(length.unwrap_or(most).min(most) as usize)?);
    let mut reply = reply.map(|body| {
        let keep = move |bytes| Bytes::from_owner(Charged { bytes, _charge: charge.clone() });
        let body = body.map_frame(move |frame| frame.map_data(&keep));
        Either::Right(body.map_err(std::io::Error::other).boxed_unsync())
    });
    reply.headers_mut().extend(length.map(|length| (CONTENT_LENGTH, length.into())));
    Ok(reply)
}

struct Charged {
    bytes: Bytes,
    _charge: Arc<Charge>,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// A reply's body, which keeps its connection from counting as idle.
pub struct Outgoing {
    body: Content,
    _replying: Replying,
}

pub fn outgoing(reply: Reply, replying: Replying) -> Response<Outgoing> {
    reply.map(|body| Outgoing { body, _replying: replying })
}

impl Body for Outgoing {
    type Data = Bytes;
    type Error = std::io::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
    ) -> Poll<Option<std::io::Result<Frame<Bytes>>>> {
        Pin::new(&mut self.body).poll_frame(cx).map_err(std::io::Error::other)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
