//! What one connection is doing, and whether its client has stalled.

use super::arrival::Arrival;
use super::presence::Presence;
use super::{Held, Resource, lock};
use crate::threads::Seat;
use selvedge_types::op_id::Patron;
use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::{Duration, Instant};
use tokio::sync::Notify;

/// How long a connection must have moved no byte before it may be closed to make room: if it has
/// never sent a request, between requests, amid a body in either direction, and while its request runs.
const UNUSED: Duration = Duration::from_millis(250);
const IDLE: Duration = Duration::from_secs(1);
pub const STALLED: Duration = Duration::from_secs(2);
pub const SILENT: Duration = Duration::from_secs(30);
/// How long a gateway that is closing waits for a client that makes no progress.
const CLOSING: Duration = Duration::from_secs(10);
/// A reader that limits its rate takes megabytes at once, and then rests. It may rest for as long
/// as they would take at this rate, up to `LONGEST_REST`.
const SLOWEST_BYTES_PER_S: u64 = 16 << 10;
const LONGEST_REST: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    Unused,
    Idle,
    /// It waits for more of a request's body.
    Receiving,
    Answering,
    /// A reply's body has yet to end.
    Replying,
}

pub struct Activity {
    /// Whose it is: at first its address's, and then its last request's.
    pub client: Patron,
    pub stage: Stage,
    /// When it last moved a byte or changed its stage.
    pub moved: Instant,
    /// When a request last advanced at all, however little. The bytes of a head don't count, since
    /// anyone can send those.
    pub advanced: Instant,
    /// When a chunk of its request was last on its way to the holders.
    stored: Instant,
    pub presence: Presence,
    /// The last bytes that were read from the socket came no earlier.
    pub read_since: Instant,
    pub arrival: Arrival,
    /// When its last request's head was parsed.
    pub asked: Instant,
    /// Until when its reader may rest.
    rests_until: Instant,
    /// Whether its last write found the socket full.
    pub is_blocked: bool,
    /// Whether a write waits for the peer's cap.
    is_capped: bool,
    /// Whether its last request was taken on, and is for a chunk, a file or a role.
    pub is_transfer: bool,
    /// Whether a request's body was left unread.
    has_unread_body: bool,
    pub held: Held,
}

impl Activity {
    fn begin_request(&mut self) {
        (self.stage, self.advanced) = (Stage::Answering, Instant::now());
        self.presence = Presence::since(self.arrival.of_request());
    }

    /// Whether its last reply has been written, and no request has come since.
    pub fn is_idle(&self) -> bool {
        self.stage == Stage::Idle
            && self.held[Resource::Replies as usize] == 0
            && !(self.is_blocked || self.is_capped)
    }

    /// Whether it holds memory that only its client can release.
    pub fn holds_up(&self, resource: Resource) -> bool {
        self.held[resource as usize] > 0
            && match resource {
                Resource::Replies | Resource::AnonymousReplies | Resource::Watches => {
                    self.is_blocked
                }
                Resource::Uploads => self.stage == Stage::Receiving,
                Resource::Connections => self.is_blocked || self.stage == Stage::Receiving,
            }
    }

    /// How long it must have been quiet before it counts as having no use for `resource`.
    pub fn timeout(&self, resource: Resource) -> Option<Duration> {
        match self.stage {
            _ if self.is_capped => None,
            Stage::Unused => Some(UNUSED),
            _ if self.holds_up(resource) => Some(STALLED),
            _ if self.is_idle() => Some(IDLE),
            _ => (resource == Resource::Connections).then_some(SILENT),
        }
    }

    /// How much of the time from `since` to `now` counts against its client.
    pub fn quiet(&self, since: Instant, now: Instant) -> Duration {
        now - if self.is_blocked { since.max(self.rests_until) } else { since }
    }

    /// Whether it would keep the gateway from closing. A request that runs gets all its time while
    /// it stores chunks or its client is known to wait. A goodbye may wait behind an unread body.
    pub fn holds_up_closing(&self) -> bool {
        let quiet = self.quiet(self.advanced, Instant::now());
        let awaits_client =
            self.stage == Stage::Unused || self.is_idle() || self.holds_up(Resource::Connections);
        let wanted = self.stored.max(self.presence.waited_until().unwrap_or(self.stored));
        let is_unwanted = self.stage == Stage::Answering && wanted.elapsed() >= 2 * SILENT;
        awaits_client && quiet >= CLOSING || is_unwanted && quiet >= 2 * SILENT
    }

    /// Notes that its reader has taken so many more bytes.
    pub fn credit(&mut self, bytes: u64, now: Instant) {
        let earned = Duration::from_millis(bytes * 1000 / SLOWEST_BYTES_PER_S);
        self.rests_until = (self.rests_until.max(now) + earned).min(now + LONGEST_REST);
    }
}

/// One open connection.
pub struct Connection {
    pub(super) number: u64,
    pub(super) activity: Mutex<Activity>,
    pub(super) closed: Notify,
    pub seat: Seat,
    /// How long its request has waited for its own body.
    pub upload_micros: std::sync::atomic::AtomicU64,
}

/// Keeps a connection from counting as idle. A reply's body holds it.
pub struct Replying(Arc<Connection>);

impl Drop for Replying {
    fn drop(&mut self) {
        self.0.enter(Stage::Idle, Instant::now());
        lock(&self.0.activity).arrival.note_answer();
    }
}

impl Connection {
    pub(super) fn new(number: u64, client: Patron) -> Connection {
        let now = Instant::now();
        let activity = Mutex::new(Activity {
            client,
            stage: Stage::Unused,
            moved: now,
            advanced: now,
            stored: now,
            presence: Presence::since(now),
            read_since: now,
            arrival: Arrival::since(now),
            asked: now,
            rests_until: now,
            is_blocked: false,
            is_capped: false,
            is_transfer: false,
            has_unread_body: false,
            held: Held::default(),
        });
        Connection {
            number,
            activity,
            closed: Notify::new(),
            seat: Seat::default(),
            upload_micros: 0.into(),
        }
    }

    /// Dates a request whose head has just been parsed, before any more is read.
    pub fn note_head(&self, now: Instant) {
        let mut activity = lock(&self.activity);
        activity.arrival.of_request();
        activity.asked = now;
    }

    /// Notes that a request is being answered, for as long as `answer` takes.
    pub async fn answering<T>(self: &Arc<Self>, answer: impl Future<Output = T>) -> (T, Replying) {
        lock(&self.activity).begin_request();
        let reply = answer.await;
        self.enter(Stage::Replying, Instant::now());
        (reply, Replying(self.clone()))
    }

    pub fn client(&self) -> Patron {
        lock(&self.activity).client
    }

    /// Notes whether a write waits for the peer's cap.
    pub fn note_booking<T>(&self, polled: Poll<T>) -> Poll<T> {
        lock(&self.activity).is_capped = polled.is_pending();
        polled
    }

    pub fn presence(&self) -> Presence {
        lock(&self.activity).presence
    }

    pub fn note_unread_body(&self) {
        lock(&self.activity).has_unread_body = true;
    }

    pub fn has_unread_body(&self) -> bool {
        lock(&self.activity).has_unread_body
    }

    /// Notes whether the request that is being answered is a transfer.
    pub fn set_transfer(&self, is_transfer: bool) {
        lock(&self.activity).is_transfer = is_transfer;
    }

    /// Notes that the client is waited for during `arrival`, and has made no progress `since`.
    pub async fn receiving<T>(&self, since: Instant, arrival: impl Future<Output = T>) -> T {
        self.enter(Stage::Receiving, since);
        let arrived = arrival.await;
        self.enter(Stage::Answering, Instant::now());
        arrived
    }

    /// Notes that a chunk of the request is on its way during `put`, which a slow line makes long.
    pub async fn storing<T>(&self, put: impl Future<Output = T>) -> T {
        let mut put = std::pin::pin!(put);
        loop {
            lock(&self.activity).stored = Instant::now();
            if let Ok(outcome) = tokio::time::timeout(CLOSING, &mut put).await {
                return outcome;
            }
        }
    }

    fn enter(&self, stage: Stage, moved: Instant) {
        let mut activity = lock(&self.activity);
        (activity.stage, activity.moved, activity.advanced) = (stage, moved, Instant::now());
    }

    /// Ends when the connection must be closed to make room. No reply is given up for less, since a
    /// proxy may pause for minutes while its own client catches up.
    pub async fn displaced(&self) {
        self.closed.notified().await;
    }

    pub(super) fn note_write<T>(&self, polled: Poll<T>) -> Poll<T> {
        let mut activity = lock(&self.activity);
        if polled.is_ready() || !activity.is_blocked {
            activity.moved = Instant::now();
            activity.advanced = activity.moved;
        }
        activity.is_blocked = polled.is_pending();
        polled
    }
}

#[test]
fn the_time_that_a_connection_was_idle_does_not_count_against_its_next_request() {
    use futures_util::FutureExt;
    let connection = Arc::new(Connection::new(0, Patron(0)));
    lock(&connection.activity).advanced -= 2 * SILENT;
    lock(&connection.activity).stored -= 2 * SILENT;
    let answer = async { lock(&connection.activity).holds_up_closing() };
    assert!(!connection.answering(answer).now_or_never().unwrap().0);
}

#[tokio::test]
async fn a_stop_waits_for_a_request_that_stores_chunks_or_whose_client_waits() {
    let on = Connection::new(0, Patron(0));
    let is_cut = || lock(&on.activity).holds_up_closing();
    let long_ago = Instant::now() - 2 * SILENT;
    for (heard, is_hidden, expected) in [
        (None, false, true),
        (Some(long_ago), false, true),
        (Some(Instant::now()), true, true),
        (Some(Instant::now()), false, false),
    ] {
        {
            let it = &mut *lock(&on.activity);
            (it.stage, it.advanced, it.stored) = (Stage::Answering, long_ago, long_ago);
            (it.presence.heard, it.presence.is_hidden) = (heard, is_hidden);
        }
        assert_eq!(is_cut(), expected);
        assert!(!on.storing(async { is_cut() }).await);
    }
}
