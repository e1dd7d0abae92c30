//! Says where a slow request has waited, in `Server-Timing` and in its peer's list. `Selvedge-Late`
//! tells its client that another gateway may do better.
//!
//! A quick one pays for three readings of the clock.

use crate::Gateway;
use crate::connections::{Connection, lock};
use crate::reply::Reply;
use hyper::header::{AUTHORIZATION, HeaderValue};
use hyper::{Method, Request, StatusCode, Uri};
use selvedge_peer::{SLOW, SlowRequest};
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// When all requests are slow, no more than these in a second are explained and listed.
const MOST_NOTED: u32 = 50;
const PATH_CHARS: usize = 200;

/// When the present second began, and how many have been noted in it.
#[derive(Default)]
pub struct Noted(Mutex<Option<(Instant, u32)>>);

impl Noted {
    fn has_room(&self) -> bool {
        let mut second = lock(&self.0);
        second.take_if(|it| it.0.elapsed() > Duration::from_secs(1));
        let (_, count) = second.get_or_insert((Instant::now(), 0));
        *count += 1;
        *count <= MOST_NOTED
    }
}

/// A request that has passed the turnstile.
pub struct Timing {
    began: Instant,
    passed: Instant,
    method: Method,
    uri: Uri,
    has_token: bool,
}

impl Timing {
    pub fn of<B>(request: &Request<B>, on: &Connection, began: Instant) -> Timing {
        on.upload_micros.store(0, Relaxed);
        let (method, uri) = (request.method().clone(), request.uri().clone());
        let has_token = request.headers().contains_key(AUTHORIZATION);
        Timing { began, passed: Instant::now(), method, uri, has_token }
    }

    pub fn is_slow(&self) -> bool {
        self.began.elapsed() >= SLOW
    }

    pub async fn tell(self, gateway: &Gateway, on: &Connection, reply: &mut Reply, is_s3: bool) {
        let (queue_ms, upload_ms) =
            ((self.passed - self.began).as_millis() as u64, on.upload_micros.load(Relaxed) / 1000);
        let fabric_ms = (self.passed.elapsed().as_millis() as u64).saturating_sub(upload_ms);
        let mut text =
            format!("queue;dur={queue_ms}, upload;dur={upload_ms}, fabric;dur={fabric_ms}");
        if u128::from(queue_ms + fabric_ms) >= SLOW.as_millis() / 2 && gateway.noted.has_room() {
            let (request, status) =
                (format!("{} {:.PATH_CHARS$}", self.method, self.uri.path()), reply.status());
            let slow = SlowRequest {
                request,
                status: status.as_u16(),
                queue_ms,
                upload_ms,
                fabric_ms,
                ..Default::default()
            };
            let patron = crate::patron::current();
            let noted = gateway
                .peer
                .visit(move |it| (it.note_slow(patron, self.began, slow), it.peer().lateness()));
            let (cause, lateness) = noted.await.unwrap_or_default();
            if let Some(delay) = lateness {
                reply.headers_mut().insert("selvedge-late", (delay.as_millis() as u64).into());
            }
            // A cause names peers, which is not for strangers. S3's signatures are not checked.
            let is_known = self.has_token && !is_s3 && status != StatusCode::UNAUTHORIZED;
            if let Some(cause) = cause.filter(|_| is_known) {
                let plain =
                    cause.replace(|it: char| !matches!(it, ' '..='~') || "\"\\".contains(it), "?");
                text += &format!(";desc=\"{plain:.400}\"");
            }
        }
        reply
            .headers_mut()
            .insert("server-timing", HeaderValue::try_from(text).expect("it is plain ASCII"));
    }
}
