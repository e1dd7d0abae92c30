//! `?watch`: server-sent events, as a read-only method's answer changes or a dataset gets versions.
//!
//! **Each event is from a linearizable read that began after the last event's had ended.** So a watch
//! never goes back, and neither the fabric nor a gateway keeps anything that a failover could lose.

use super::Answer;
use super::datasets::permit;
use crate::Gateway;
use crate::auth::{Granted, Keyring};
use crate::connections::{Charge, Connection};
use crate::error::Error;
use crate::questions::Asker;
use crate::reply::{self, Reply};
use futures_util::{StreamExt, stream};
use http_body_util::{BodyExt, Either, StreamBody};
use hyper::StatusCode;
use hyper::body::Frame;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::http::request::Parts;
use selvedge_dataset::{Catalog, Datasets, Described, Fabric, Store, Version};
use selvedge_types::operation::{Invocation, Operation, RoleError};
use selvedge_types::{Bytes, Duration, Hash};
use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use tokio::time::Instant;

/// The time between two reads doubles from the first of these to the second, while nothing changes.
const SOONEST: Duration = Duration::from_millis(32);
const LATEST: Duration = Duration::from_millis(512);
/// A watch whose reads succeed is never silent for much longer than this, and its token is checked as often.
const PULSE: Duration = Duration::from_secs(4);
/// One whose reads have failed for so long ends, so that its client tries another gateway.
const PATIENCE: Duration = Duration::from_secs(20);
/// An `EventSource` waits so long before it asks again.
const RETRY_MS: u32 = 1000;
const EVENTS: &str = "text/event-stream";
/// About what a watch holds, beside its argument and an answer.
const HELD_BYTES: usize = 16 << 10;

static CLOCK: LazyLock<(Instant, RandomState)> =
    LazyLock::new(|| (Instant::now(), RandomState::new()));

pub fn is_asked(head: &Parts) -> bool {
    head.uri.query().is_some_and(|it| it.split('&').any(|it| it.split('=').next() == Some("watch")))
}

/// Whether a watch is asked for as a browser's `EventSource` does it, which can't send a token.
pub fn may_be_event_source(head: &Parts) -> bool {
    head.method == hyper::Method::GET && is_asked(head) && !crate::auth::is_meant(head)
}

fn last_id(head: &Parts) -> Option<&str> {
    head.headers.get("last-event-id")?.to_str().ok().filter(|it| !it.is_empty())
}

/// JSON has line breaks only where a space will do.
fn event(fields: std::fmt::Arguments, json: &[u8]) -> Vec<u8> {
    let data = json.iter().map(|&it| if matches!(it, b'\n' | b'\r') { b' ' } else { it });
    format!("{fields}\ndata: ").bytes().chain(data).chain(*b"\n\n").collect()
}

/// Turns a refusal that may pass into an event, since an `EventSource` gives up at any status but 200.
pub fn keep_coming(mut reply: Reply) -> Reply {
    let status = reply.status();
    if let (StatusCode::SERVICE_UNAVAILABLE | StatusCode::GATEWAY_TIMEOUT, Either::Left(body)) =
        (status, reply.body())
    {
        let error = body.clone().into_inner().unwrap_or_default();
        let mut error: serde_json::Map<_, _> = serde_json::from_slice(&error).unwrap_or_default();
        error.insert("status".into(), status.as_u16().into());
        let end = end(serde_json::Value::from(error).to_string().as_bytes());
        (*reply.status_mut(), *reply.body_mut()) = (StatusCode::OK, Either::Left(end.into()));
        reply.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(EVENTS));
    }
    reply
}

fn end(error: &[u8]) -> Vec<u8> {
    event(format_args!("retry: {RETRY_MS}\nevent: end"), error)
}

/// What a watch holds of the gateway's budgets.
struct Room {
    _place: Charge,
    memory: Charge,
    /// What it holds whatever the answer is.
    fixed: usize,
    is_short: bool,
}

impl Room {
    /// Makes room for an answer, and for its event.
    fn fit(&mut self, bytes: usize) -> Result<(), Error> {
        self.memory.raise_to(self.fixed + 2 * bytes).inspect_err(|_| self.is_short = true)
    }
}

/// What is watched.
trait Subject: Send + 'static {
    /// The events that are due. It pays for them before it keeps any.
    fn read(&mut self, room: &mut Room) -> impl Future<Output = Result<Vec<u8>, Error>> + Send;
}

struct Method {
    asker: Asker,
    invocation: Invocation,
    /// The last answer, and its id, which stands for its bytes.
    answer: Option<Result<Bytes, RoleError>>,
    id: Option<String>,
}

impl Subject for Method {
    async fn read(&mut self, room: &mut Room) -> Result<Vec<u8>, Error> {
        let query = Operation::Query(self.invocation.clone());
        let (_, answer) = self.asker.execute(query).await?.into_reply()?;
        if self.answer.as_ref() == Some(&answer) {
            return Ok(Vec::new());
        }
        let (name, json) = match answer.clone() {
            Ok(json) => ("", json),
            // It may say yes later.
            Err(no @ RoleError::Rejected(_)) => {
                ("event: rejected\n", Error::from(no).json().into())
            }
            Err(error) => return Err(error.into()),
        };
        room.fit(json.len())?;
        let id = format!("{:.32}", Hash::of(&[name.as_bytes(), &json].concat()).to_string());
        let is_new = self.id.replace(id.clone()).is_none_or(|it| it != id);
        self.answer = Some(answer);
        Ok(if is_new { event(format_args!("{name}id: {id}"), &json) } else { Vec::new() })
    }
}

struct Versions {
    datasets: Datasets<Asker>,
    name: String,
    is_for_stranger: bool,
    /// The last that the client has had.
    number: Option<u64>,
}

#[derive(serde::Serialize)]
struct Sent<'a> {
    #[serde(flatten)]
    version: Described<'a, Version>,
    /// The first and the last of the numbers since the last event's, whose versions are no longer kept.
    #[serde(skip_serializing_if = "Option::is_none")]
    missed: Option<[u64; 2]>,
}

impl Subject for Versions {
    async fn read(&mut self, room: &mut Room) -> Result<Vec<u8>, Error> {
        let Versions { datasets, name, .. } = &*self;
        let latest = permit::ask(datasets, self.is_for_stranger, name, None).await?;
        let latest = latest.ok_or_else(|| permit::closed(name))?.version;
        let mut new = match self.number {
            Some(had) if had >= latest.number => Vec::new(),
            Some(had) if had + 1 < latest.number => {
                datasets.0.call(Catalog::of(name).versions(name.clone(), had)).await?
            }
            _ => vec![latest],
        };
        // What came since may have come after the dataset was made private.
        new.retain(|it| it.number <= latest.number);
        let (mut events, mut had) = (Vec::new(), self.number);
        for version in &new {
            let (number, missed) = (version.number, had.replace(version.number));
            let missed = missed.filter(|&it| it + 1 < number).map(|it| [it + 1, number - 1]);
            let json = serde_json::to_vec(&Sent { version: Described(version), missed });
            events.extend(event(format_args!("id: {number}"), &json.expect("it is plain data")));
        }
        room.fit(events.len())?;
        self.number = had;
        Ok(events)
    }
}

pub async fn method(
    gateway: &Gateway,
    on: &Arc<Connection>,
    head: &Parts,
    granted: &Granted,
    invocation: Invocation,
) -> Answer {
    let (phase, asker) = (CLOCK.1.hash_one(&invocation), gateway.asker(Some(granted.access())));
    // Its buffer may be larger, and each read sends a copy.
    let held = 3 * invocation.args.len();
    let subject = Method { asker, invocation, answer: None, id: last_id(head).map(String::from) };
    begin(gateway, on, head, granted, (phase, held), subject).await
}

pub async fn dataset(
    gateway: &Gateway,
    on: &Arc<Connection>,
    head: &Parts,
    granted: &Granted,
    name: &str,
) -> Answer {
    let number = last_id(head).map(str::parse).transpose();
    let subject = Versions {
        datasets: Datasets(gateway.asker(Some(granted.access()))),
        name: name.into(),
        is_for_stranger: granted.is_stranger,
        number: number.map_err(|_| Error::invalid("Last-Event-ID is not a version's number"))?,
    };
    begin(gateway, on, head, granted, (CLOCK.1.hash_one(name), 0), subject).await
}

struct Watch<S> {
    subject: S,
    room: Room,
    token: Option<String>,
    keyring: Keyring,
    is_closing: Arc<AtomicBool>,
    /// Equal watches read at the same moments, and so share their reads. Others are spread out.
    phase: u64,
    pause: Duration,
}

impl<S: Subject> Watch<S> {
    /// The next events, or a comment that shows that there are none.
    async fn next(&mut self, checked: &mut Instant) -> Result<Vec<u8>, Error> {
        let began = Instant::now();
        loop {
            let (period, now) =
                (self.pause.as_millis() as u64, CLOCK.0.elapsed().as_millis() as u64);
            let due = now + period - now.wrapping_add(self.phase) % period;
            tokio::time::sleep_until(CLOCK.0 + Duration::from_millis(due)).await;
            self.pause = LATEST.min(2 * self.pause);
            if self.is_closing.load(Relaxed) {
                return Err(Error::refused("the peer is stopping: use another", Duration::ZERO));
            }
            let read = async {
                if let Some(token) = self.token.as_deref().filter(|_| checked.elapsed() >= PULSE) {
                    self.keyring.check(token).await?;
                    *checked = Instant::now();
                }
                self.subject.read(&mut self.room).await
            };
            match read.await {
                Ok(events) if !events.is_empty() => {
                    self.pause = SOONEST;
                    return Ok(events);
                }
                Ok(_) if began.elapsed() >= PULSE => return Ok(b":\n\n".into()),
                // Its client may find room at another gateway.
                Err(error) if self.room.is_short => return Err(error),
                Err(error) if !error.may_pass() || began.elapsed() >= PATIENCE => {
                    return Err(error);
                }
                _ => {}
            }
        }
    }
}

async fn begin(
    gateway: &Gateway,
    on: &Arc<Connection>,
    head: &Parts,
    granted: &Granted,
    (phase, held): (u64, usize),
    mut subject: impl Subject,
) -> Answer {
    // A peer's removal does not wait for what never ends.
    on.set_transfer(false);
    gateway.check_staying()?;
    let (_place, memory) = gateway.connections.charge_watch(on, granted.is_stranger)?;
    let mut room = Room { _place, memory, fixed: HELD_BYTES + held, is_short: false };
    room.fit(0)?;
    // Some clients show nothing of an answer before its first byte.
    let first = [&b":\n\n"[..], &subject.read(&mut room).await?].concat();
    let mut reply = reply::bytes(EVENTS, "");
    reply.headers_mut().insert("x-accel-buffering", HeaderValue::from_static("no"));
    reply.extensions_mut().insert(reply::Holds(0));
    let watch = Watch {
        subject,
        room,
        token: crate::auth::token_of(head).filter(|_| !granted.is_stranger).map(Into::into),
        keyring: gateway.keyring.clone(),
        is_closing: gateway.is_closing.clone(),
        phase,
        pause: SOONEST,
    };
    let later = stream::unfold(Some((watch, Instant::now())), async |state| {
        let (mut watch, mut checked) = state?;
        Some(match watch.next(&mut checked).await {
            Ok(events) => (events, Some((watch, checked))),
            Err(error) => (end(&error.json()), None),
        })
    });
    let frames = stream::iter([first]).chain(later).map(|it| Ok(Frame::data(Bytes::from(it))));
    *reply.body_mut() = Either::Right(StreamBody::new(frames).boxed_unsync());
    Ok(reply)
}
