//! When a request was given, so that a change which its sender has given up is not made later.
//!
//! It counts from its arrival. That misses a wait in a proxy or in the sender's kernel, so a sender
//! may first get a stamp of any peer's clock, and then it counts from that.
//! **Whatever destroys, exposes or publishes has a stamp or a revision,** and takes its age along
//! to where it commits.

use super::Answer;
use crate::connections::Connection;
use crate::error::Error;
use crate::witnesses::{Reading, Witnesses};
use crate::{Gateway, reply};
use hyper::header::{CACHE_CONTROL, HeaderName, HeaderValue};
use hyper::{StatusCode, http::request::Parts};
use selvedge_live::PeerHandle;
use selvedge_types::dating::Stamp;
use selvedge_types::operation::{Done, Failure, Invocation, Operation, Order, Outcome, Topic};
use selvedge_types::{Duration, Incarnation, SmolStr, Time};
use serde_json::json;
use std::{pin::pin, time::Instant};

const STAMP: HeaderName = HeaderName::from_static("selvedge-stamp");

/// How long a sender is taken to wait.
const LIFE: Duration = Duration::from_secs(10);

pub const SEND_AGAIN: &str = "send it again within 10 s, with this answer's stamp, \
    or one from GET /v1/stamp, as the header Selvedge-Stamp";

/// The last moment at which a request's sender is known to have waited for it.
#[derive(Clone, Copy)]
pub struct Given {
    at: Instant,
    /// With a stamp, the clock that this peer had then. It takes another when it finds that its
    /// machine has slept or was missed, for `at` counts neither.
    clock: Option<Incarnation>,
}

impl Given {
    fn now() -> Given {
        Given { at: Instant::now(), clock: None }
    }

    /// Refuses a change that is too old. A request that `is_query` is none, whatever its stamp.
    pub async fn of(
        gateway: &Gateway,
        on: &Connection,
        head: &Parts,
        is_query: bool,
    ) -> Result<Given, Error> {
        let given = match head.headers.get(STAMP) {
            _ if head.method.is_safe() || is_query => return Ok(Given::now()),
            Some(stamp) => Box::pin(Given::by_stamp(gateway, stamp)).await?,
            None => Given { at: on.presence().arrived, clock: None },
        };
        Ok(given.check().map(|()| given)?)
    }

    async fn by_stamp(gateway: &Gateway, text: &HeaderValue) -> Result<Given, Error> {
        let bad = || Error::invalid("Selvedge-Stamp is not one that GET /v1/stamp gives");
        let ((stamp, name), asked) = (parse(text).ok_or_else(bad)?, Instant::now());
        let own = gateway.visit(|host| host.peer().stamp(host.now().time)).await?;
        let mut present = Some(own);
        // A balancer may have sent the request for the stamp elsewhere.
        if own.clock != stamp.clock
            && let Some(peer) = gateway.view().await?.find(name)
            && let Done::Report(json) =
                gateway.peer.execute(Operation::Inspect { peer, topic: Topic::Stamp }).await?
        {
            present = serde_json::from_slice(&json).ok();
        }
        let present = present.filter(|it| it.clock == stamp.clock && it.at >= stamp.at);
        let at = asked - present.map_or(LIFE, |it| LIFE.min(it.at - stamp.at));
        Ok(Given { at, clock: Some(own.clock) })
    }

    /// Refuses a stamped change if the machine has stood still since. Only the others can tell it
    /// of a freeze, so it asks them.
    pub async fn confirm(self, peer: &PeerHandle) -> Result<(), Failure> {
        if self.is_stamped() {
            peer.execute(Operation::ConfirmView).await?;
            self.check_clock(peer).await?;
        }
        Ok(())
    }

    /// The same, but a few peers' clocks can often tell instead. Unless they are most of the roster,
    /// they only speak for the time since the request `was_confirmed`.
    pub async fn confirm_often(
        self,
        peer: &PeerHandle,
        witnesses: &Witnesses,
        was_confirmed: bool,
    ) -> Result<(), Failure> {
        let Some(clock) = self.clock else { return Ok(()) };
        let Some(reading) = Reading::take(peer, clock).await else {
            return self.confirm(peer).await;
        };
        if (reading.is_of_all || was_confirmed) && witnesses.vouch_for(&reading) {
            return self.check_clock(peer).await;
        }
        self.confirm(peer).await.map(|()| witnesses.note_confirmed(reading))
    }

    /// The same for a standstill that the peer has heard of already.
    async fn check_clock(self, peer: &PeerHandle) -> Result<(), Failure> {
        let now = peer.visit(|host| host.peer().stamp(host.now().time).clock).await;
        if now == self.clock { Ok(()) } else { Err(too_old()) }
    }

    /// For a request whose body may rightly take long. With no stamp, its sender is taken to wait
    /// while it keeps its connection open. Bytes show nothing, since they outlast a close in buffers.
    pub fn while_open(self, on: &Connection) -> Given {
        let heard = on.presence().waited_until().filter(|_| !self.is_stamped());
        Given { at: self.at.max(heard.unwrap_or(self.at)), ..self }
    }

    /// The same, unless the line was ever cut for so long that the sender may have gone on elsewhere.
    pub fn while_unbroken(self, on: &Connection) -> Given {
        if on.presence().silence < LIFE { self.while_open(on) } else { self }
    }

    pub fn age(self) -> Duration {
        self.at.elapsed()
    }

    pub fn check(self) -> Result<(), Failure> {
        if self.age() < LIFE { Ok(()) } else { Err(too_old()) }
    }

    pub fn is_stamped(self) -> bool {
        self.clock.is_some()
    }

    /// Refuses a change that may have waited for any time before it arrived.
    pub fn stamped(self) -> Result<Stamped, Error> {
        self.check()?;
        self.is_stamped().then_some(Stamped(self)).ok_or_else(|| undated(SEND_AGAIN))
    }

    /// An order that undoes nothing however late it comes, with the time that it has left.
    pub fn harmless_order(self, order: Order) -> Operation {
        Operation::LateOrder { order, waited: self.age() }
    }
}

/// A request whose age is known from its sender on.
#[derive(Clone, Copy)]
pub struct Stamped(Given);

impl Stamped {
    /// The order, with the time that it has left.
    pub fn order(self, order: Order) -> Operation {
        Operation::LateOrder { order, waited: self.0.age() }
    }

    /// Gives an order that has waited for other steps.
    pub async fn give(self, peer: &PeerHandle, order: Order) -> Outcome {
        self.0.confirm(peer).await?;
        peer.execute(self.order(order)).await
    }

    /// A call, with the time that it has left. The core allows only for a standstill that it hears of.
    pub async fn call(
        self,
        gateway: &Gateway,
        invocation: Invocation,
        key: Option<SmolStr>,
    ) -> Result<Operation, Failure> {
        self.0.confirm_often(&gateway.peer, &gateway.witnesses, false).await?;
        Ok(Operation::LateCall { invocation, key, waited: self.0.age() })
    }
}

fn too_old() -> Failure {
    let cause = "the request or its stamp may be over 10 s old, so its sender may have given it up; \
        send it again with a new stamp, or give a long upload ?revision=N in place of one";
    Failure::Refused { cause: cause.into(), retry_after: Duration::ZERO }
}

pub fn has_stamp(head: &Parts) -> bool {
    head.headers.contains_key(STAMP)
}

fn parse(text: &HeaderValue) -> Option<(Stamp, &str)> {
    let mut parts = str::from_utf8(text.as_bytes()).ok()?.splitn(3, '.');
    let (clock, at) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
    Some((Stamp { clock: Incarnation(clock), at: Time(at) }, parts.next()?))
}

async fn fresh(gateway: &Gateway) -> Result<String, Error> {
    gateway
        .visit(|host| {
            let Stamp { clock, at } = host.peer().stamp(host.now().time);
            format!("{}.{}.{}", clock.0, at.0, host.peer().name())
        })
        .await
}

pub async fn stamp(gateway: &Gateway) -> Answer {
    let mut reply = reply::json(&json!({ "stamp": fresh(gateway).await? }));
    reply.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    Ok(reply)
}

/// Refuses a change that has no date. The `remedy` says how to give it one.
pub fn undated(remedy: &str) -> Error {
    let cause = format!(
        "nothing was done, since this request may have been held up for any time; {remedy}"
    );
    Error::new(StatusCode::PRECONDITION_REQUIRED, "precondition_required", cause)
}

/// Gives a refusal for want of a date the stamp with which to try again.
pub async fn offer_stamp(gateway: &Gateway, answer: Answer) -> Answer {
    match answer {
        Err(error) if error.wants_stamp() => Err(error.with_stamp(Box::pin(fresh(gateway)).await?)),
        answer => answer,
    }
}

/// Runs a change of many steps, and takes no more once the gateway has stood still for a sender's wait.
pub async fn unless_paused(steps: impl Future<Output = Answer>) -> Answer {
    let (mut steps, mut polled) = (pin!(steps), Given::now());
    let mut beats = tokio::time::interval(LIFE / 10);
    std::future::poll_fn(|cx| {
        while beats.poll_tick(cx).is_ready() {}
        match std::mem::replace(&mut polled, Given::now()).check() {
            Ok(()) => steps.as_mut().poll(cx),
            Err(late) => Err(Error::from(late).after("the gateway was paused")).into(),
        }
    })
    .await
}
