//! Budgets for connections, uploads and unread replies, which clients that have stalled give up first.

use crate::error::Error;
use std::collections::BTreeMap;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{Interval, MissedTickBehavior};

/// How long a connection must have moved no byte before it may be closed to make room: if it has
/// never sent a request, between requests, amid a body in either direction, and while its request runs.
const UNUSED: Duration = Duration::from_millis(250);
const IDLE: Duration = Duration::from_secs(1);
const STALLED: Duration = Duration::from_secs(2);
const SILENT: Duration = Duration::from_secs(30);
/// How long a gateway that is closing waits for a client that makes no progress.
const CLOSING: Duration = Duration::from_secs(10);
/// How often the kernel is asked whether a client has taken more of a reply that fills its socket.
const LOOK: Duration = Duration::from_millis(250);

/// What a gateway's clients may take.
#[derive(Clone, Copy, Debug)]
pub struct Budgets {
    /// Open connections.
    pub connections: usize,
    /// The memory of large replies that are on their way out.
    pub reply_bytes: usize,
    /// The memory of the large bodies of unanswered requests.
    pub upload_bytes: usize,
}

impl Budgets {
    /// For a process with so many file handles, most of which the links and the disk need.
    pub fn within(file_handles: u64, memory_bytes: u64) -> Budgets {
        Budgets {
            connections: (file_handles / 4).clamp(8, 4096) as usize,
            reply_bytes: (memory_bytes / 8).clamp(16 << 20, 512 << 20) as usize,
            upload_bytes: (memory_bytes / 4).clamp(16 << 20, 256 << 20) as usize,
        }
    }
}

impl Default for Budgets {
    fn default() -> Budgets {
        Budgets::within(u64::MAX, u64::MAX)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Unused,
    Idle,
    /// It waits for more of a request's body.
    Receiving,
    Answering,
}

/// What memory is counted for.
#[derive(Clone, Copy)]
enum Purpose {
    Reply,
    Upload,
}

/// What a reply answers, which decides how much of the budget it may use.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Asked {
    /// A read with no token. Those leave half to the others.
    Anonymously,
    ToRead,
    /// What may have been done by now. Those get half as much again, which downloads can't take.
    ToChange,
}

struct Activity {
    stage: Stage,
    /// When it last moved a byte or changed its stage.
    moved: Instant,
    /// When a request last advanced at all, however little. The bytes of a head don't count, since
    /// anyone can send those.
    advanced: Instant,
    /// When the kernel had the bytes that were last read.
    arrived: Instant,
    /// Whether its last write found the socket full.
    is_blocked: bool,
    /// Whether its last request was taken on, and is for a chunk, a file or a role.
    is_transfer: bool,
    /// What it takes, for each purpose.
    bytes: [usize; 2],
}

impl Activity {
    /// Whether the next step is its client's. A wait for the fabric has a limit of its own.
    fn awaits_client(&self) -> bool {
        self.is_blocked
            || match self.stage {
                Stage::Unused | Stage::Receiving => true,
                Stage::Idle => self.bytes == [0; 2],
                Stage::Answering => false,
            }
    }

    /// Whether it holds memory for `purpose` that only its client can release.
    fn holds_up(&self, purpose: Purpose) -> bool {
        self.bytes[purpose as usize] > 0
            && match purpose {
                Purpose::Reply => self.is_blocked,
                Purpose::Upload => self.stage == Stage::Receiving,
            }
    }
}

/// One open connection.
pub struct Connection {
    number: u64,
    activity: Mutex<Activity>,
    closed: Notify,
}

#[derive(Default)]
struct Open {
    connections: BTreeMap<u64, Arc<Connection>>,
    admitted: u64,
    bytes: [usize; 2],
}

/// A gateway's open connections.
pub struct Connections {
    budgets: Budgets,
    open: Mutex<Open>,
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Open {
    fn close(&mut self, number: u64) {
        if let Some(connection) = self.connections.remove(&number) {
            let held = std::mem::take(&mut lock(&connection.activity).bytes);
            self.bytes.iter_mut().zip(held).for_each(|(total, held)| *total -= held);
            connection.closed.notify_one();
        }
    }

    /// Closes the quietest connection that has been quiet for as long as `timeout` says.
    fn close_quietest(&mut self, timeout: impl Fn(&Activity) -> Option<Duration>) -> bool {
        let now = Instant::now();
        let overdue = self.connections.values().filter_map(|connection| {
            let activity = lock(&connection.activity);
            (activity.moved + timeout(&activity)? <= now)
                .then_some((activity.moved, connection.number))
        });
        overdue.min().map(|(_, number)| self.close(number)).is_some()
    }
}

impl Connections {
    pub fn new(budgets: Budgets) -> Connections {
        Connections { budgets, open: Mutex::default() }
    }

    /// Makes room for one more connection, unless all are in use.
    pub fn admit(&self) -> Option<Arc<Connection>> {
        let mut open = lock(&self.open);
        if open.connections.len() >= self.budgets.connections {
            // A crowd that only connects displaces itself, and not the clients that have work.
            let stages = open.connections.values().map(|it| lock(&it.activity).stage);
            let unused = stages.filter(|stage| *stage == Stage::Unused).count();
            let is_crowd = unused > self.budgets.connections / 4;
            let timeout = |activity: &Activity| match activity.stage {
                Stage::Unused => Some(UNUSED),
                _ if is_crowd => None,
                _ if activity.is_blocked => Some(STALLED),
                Stage::Receiving => Some(STALLED),
                Stage::Idle if activity.bytes == [0; 2] => Some(IDLE),
                Stage::Idle | Stage::Answering => Some(SILENT),
            };
            open.close_quietest(timeout).then_some(())?;
        }
        open.admitted += 1;
        let now = Instant::now();
        let activity = Mutex::new(Activity {
            stage: Stage::Unused,
            moved: now,
            advanced: now,
            arrived: now,
            is_blocked: false,
            is_transfer: false,
            bytes: [0; 2],
        });
        let connection =
            Arc::new(Connection { number: open.admitted, activity, closed: Notify::new() });
        open.connections.insert(connection.number, connection.clone());
        Some(connection)
    }

    /// Closes the connections that would keep the gateway from closing, or only such transfers.
    pub fn close_stalled(&self, only_transfers: bool) {
        let mut open = lock(&self.open);
        let is_stalled = |it: &Activity| {
            (it.is_transfer || !only_transfers)
                && it.awaits_client()
                && it.advanced.elapsed() >= CLOSING
        };
        let stalled = open.connections.values().filter(|it| is_stalled(&lock(&it.activity)));
        Vec::from_iter(stalled.map(|it| it.number)).into_iter().for_each(|it| open.close(it));
    }

    /// Whether a transfer has yet to end.
    pub fn has_transfers(&self) -> bool {
        let has_ended =
            |it: &Activity| it.stage == Stage::Idle && it.bytes == [0; 2] && !it.is_blocked;
        let open = lock(&self.open);
        let mut activities = open.connections.values().map(|it| lock(&it.activity));
        activities.any(|it| it.is_transfer && !has_ended(&it))
    }

    pub fn most(&self) -> usize {
        self.budgets.connections
    }

    pub fn is_full(&self) -> bool {
        lock(&self.open).connections.len() >= self.budgets.connections
    }

    pub fn reply_budget(&self) -> usize {
        self.budgets.reply_bytes
    }

    pub fn remove(&self, connection: &Connection) {
        lock(&self.open).close(connection.number);
    }

    /// Counts a reply's memory until the result is dropped.
    pub fn charge_reply(
        self: &Arc<Self>,
        to: &Arc<Connection>,
        bytes: usize,
        asked: Asked,
    ) -> Result<Charge, Error> {
        let budget = self.budgets.reply_bytes;
        let most = match asked {
            Asked::Anonymously => budget / 2,
            Asked::ToRead => budget,
            Asked::ToChange => budget + budget / 2,
        };
        let mut charge = self.charge(to, Purpose::Reply, most);
        match charge.raise_to(bytes) {
            Ok(()) => Ok(charge),
            Err(refusal) if asked == Asked::ToChange => {
                Err(refusal.after("the request has run, and its reply was dropped"))
            }
            Err(refusal) => Err(refusal),
        }
    }

    /// An empty charge for a request's body.
    pub fn charge_upload(self: &Arc<Self>, to: &Arc<Connection>) -> Charge {
        self.charge(to, Purpose::Upload, self.budgets.upload_bytes)
    }

    fn charge(self: &Arc<Self>, to: &Arc<Connection>, purpose: Purpose, most: usize) -> Charge {
        Charge { connections: self.clone(), connection: to.clone(), purpose, most, bytes: 0 }
    }
}

/// A reply's or an upload's part of its budget.
pub struct Charge {
    connections: Arc<Connections>,
    connection: Arc<Connection>,
    purpose: Purpose,
    /// What all charges of its purpose may add up to.
    most: usize,
    bytes: usize,
}

impl Charge {
    /// Raises it to `bytes`, and closes stalled connections if that makes room.
    pub fn raise_to(&mut self, bytes: usize) -> Result<(), Error> {
        let (purpose, more) = (self.purpose, bytes.saturating_sub(self.bytes));
        let mut open = lock(&self.connections.open);
        while open.bytes[purpose as usize] + more > self.most {
            if !open.close_quietest(|it| it.holds_up(purpose).then_some(STALLED)) {
                let what = match purpose {
                    Purpose::Reply => "downloads",
                    Purpose::Upload => "uploads",
                };
                let cause = format!("{what} under way take this gateway's {} MiB", self.most >> 20);
                return Err(Error::refused(cause, STALLED));
            }
        }
        if open.connections.contains_key(&self.connection.number) {
            open.bytes[purpose as usize] += more;
            lock(&self.connection.activity).bytes[purpose as usize] += more;
            self.bytes += more;
        }
        Ok(())
    }

    pub fn connection(&self) -> &Connection {
        &self.connection
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        if self.bytes == 0 {
            return;
        }
        let mut open = lock(&self.connections.open);
        if open.connections.contains_key(&self.connection.number) {
            open.bytes[self.purpose as usize] -= self.bytes;
            lock(&self.connection.activity).bytes[self.purpose as usize] -= self.bytes;
        }
    }
}

impl Connection {
    /// Notes that a request is being answered, for as long as `answer` takes.
    pub async fn answering<T>(&self, answer: impl Future<Output = T>) -> T {
        lock(&self.activity).stage = Stage::Answering;
        let reply = answer.await;
        self.enter(Stage::Idle, Instant::now());
        reply
    }

    /// When the bytes that were last read arrived, however much later that was done.
    pub fn arrived(&self) -> Instant {
        lock(&self.activity).arrived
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

    fn enter(&self, stage: Stage, moved: Instant) {
        let mut activity = lock(&self.activity);
        (activity.stage, activity.moved, activity.advanced) = (stage, moved, Instant::now());
    }

    /// Ends when the connection must be closed to make room. No reply is given up for less, since a
    /// proxy may pause for minutes while its own client catches up.
    pub async fn displaced(&self) {
        self.closed.notified().await;
    }

    fn note_write<T>(&self, polled: Poll<T>) -> Poll<T> {
        let mut activity = lock(&self.activity);
        if polled.is_ready() || !activity.is_blocked {
            activity.moved = Instant::now();
            activity.advanced = activity.moved;
        }
        activity.is_blocked = polled.is_pending();
        polled
    }
}

/// A socket that notes its connection's progress.
pub struct Watched<'a> {
    socket: TcpStream,
    connection: &'a Connection,
    looks: Option<Interval>,
    acknowledged: u64,
}

impl Watched<'_> {
    pub fn new(socket: TcpStream, connection: &Connection) -> Watched<'_> {
        Watched { socket, connection, looks: None, acknowledged: 0 }
    }

    /// A full socket takes more only once half of it has gone, which can take a slow client long.
    /// Only a large reply is followed that closely, since anyone can ask for small ones.
    fn watch_drain(&mut self, cx: &mut Context) {
        let looks = self.looks.get_or_insert_with(|| {
            let mut looks = tokio::time::interval(LOOK);
            looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
            looks
        });
        while looks.poll_tick(cx).is_ready() {
            let (bytes, is_under_way) = selvedge_live::delivery(&self.socket).unwrap_or_default();
            let (mut activity, now) = (lock(&self.connection.activity), Instant::now());
            if !activity.holds_up(Purpose::Reply) {
                continue;
            } else if bytes > self.acknowledged {
                (self.acknowledged, activity.moved, activity.advanced) = (bytes, now, now);
            } else if is_under_way && now - activity.advanced < SILENT {
                // The client has room, so it is the line that is slow.
                activity.moved = now;
            }
        }
    }
}

impl AsyncRead for Watched<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        // A read makes room for newer bytes, so the kernel is asked first.
        std::task::ready!(self.socket.poll_read_ready(cx))?;
        let arrived = Instant::now() - selvedge_live::age_of_data(&self.socket)?;
        let polled = Pin::new(&mut self.socket).poll_read(cx, buffer);
        if polled.is_ready() {
            let mut activity = lock(&self.connection.activity);
            activity.arrived = arrived;
            match activity.stage {
                _ if activity.is_blocked => {}
                Stage::Receiving => activity.advanced = Instant::now(),
                _ => activity.moved = Instant::now(),
            }
        }
        polled
    }
}

impl AsyncWrite for Watched<'_> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let polled =
            self.connection.note_write(Pin::new(&mut self.socket).poll_write_vectored(cx, parts));
        if polled.is_pending() {
            self.watch_drain(cx);
        }
        polled
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
