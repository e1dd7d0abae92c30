//! Learns from the kernel whether a client moves, and whether it is still there.

use super::activity::{Connection, SILENT, Stage};
use super::arrival::Arrival;
use super::{Resource, lock};
use socket2::{SockRef, TcpKeepalive};
use std::io::{self, IoSlice};
use std::mem::{self, MaybeUninit};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Interval, MissedTickBehavior};

/// How often the kernel is asked whether a client has taken more of a reply that fills its socket.
const LOOK: Duration = Duration::from_millis(250);
/// How often it is asked whether an idle socket is still empty, or a running request's client has gone.
const CHECK: Duration = Duration::from_secs(1);
/// Once a request is this old, its client's kernel is asked so often for a sign of life.
const PROBE: Duration = Duration::from_secs(2);
/// As many as Linux allows, since other limits are to end a silent connection.
const PROBES: u32 = 127;
/// A client's kernel takes up to this much though nobody reads it.
const BUFFERED_BYTES: u64 = 256 << 10;

/// A socket that notes its connection's progress.
pub struct Watched<'a> {
    socket: TcpStream,
    connection: &'a Connection,
    looks: Option<Interval>,
    acknowledged: u64,
    checks: Option<Interval>,
    /// When its client was first seen to have closed its side.
    left: Option<Instant>,
    /// Every unread byte has come since.
    emptied: Instant,
    is_probed: bool,
}

fn every(period: Duration) -> Interval {
    let mut ticks = tokio::time::interval(period);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    ticks
}

impl Watched<'_> {
    pub fn new(socket: TcpStream, connection: &Connection) -> io::Result<Watched<'_>> {
        let emptied = Instant::now() - selvedge_live::unanswered_for(&socket)?;
        lock(&connection.activity).arrival = Arrival::since(emptied);
        Ok(Watched {
            connection,
            looks: None,
            acknowledged: 0,
            checks: None,
            left: None,
            emptied,
            is_probed: false,
            socket,
        })
    }

    /// A full socket takes more only once half of it has gone, which can take a slow client long.
    /// Only a large reply is followed that closely, since anyone can ask for small ones.
    fn watch_drain(&mut self, cx: &mut Context) {
        let looks = self.looks.get_or_insert_with(|| every(LOOK));
        while looks.poll_tick(cx).is_ready() {
            let (bytes, is_under_way) = selvedge_live::delivery(&self.socket).unwrap_or_default();
            let (mut activity, now) = (lock(&self.connection.activity), Instant::now());
            if !activity.holds_up(Resource::Replies) {
                continue;
            } else if bytes > self.acknowledged {
                activity.credit(bytes.saturating_sub(self.acknowledged.max(BUFFERED_BYTES)), now);
                (self.acknowledged, activity.moved, activity.advanced) = (bytes, now, now);
            } else if is_under_way && now - activity.advanced < SILENT {
                // The client has room, so it is the line that is slow.
                activity.moved = now;
            }
        }
    }

    /// Has the connection's new thread hear of the socket by itself. Otherwise the old one tells it.
    fn follow_move(&mut self) {
        if self.connection.seat.has_just_moved() {
            let copy = SockRef::from(&self.socket).try_clone();
            if let Ok(socket) = copy.and_then(|it| TcpStream::from_std(it.into())) {
                (self.socket, self.looks, self.checks) = (socket, None, None);
            }
        }
    }

    /// Has the connection polled again within [`CHECK`].
    fn keep_checking(&mut self, cx: &mut Context) {
        let checks = self.checks.get_or_insert_with(|| every(CHECK));
        while checks.poll_tick(cx).is_ready() {}
    }

    /// The kernel is asked, since after a pause the runtime fires its timers before it learns of bytes.
    fn check_empty(&mut self) {
        let now = Instant::now();
        if now - self.emptied >= LOOK
            && SockRef::from(&self.socket).peek(&mut [MaybeUninit::uninit()]).is_err()
        {
            self.emptied = now;
        }
    }

    /// Ends a request whose client has gone. One that has only shut its side looks the same, so the
    /// request first gets more time than the fabric may take.
    fn check_presence(&mut self) -> io::Result<()> {
        let (mut activity, now) = (lock(&self.connection.activity), Instant::now());
        let is_running = matches!(activity.stage, Stage::Receiving | Stage::Answering);
        if !is_running || now - activity.presence.arrived < PROBE {
            return Ok(());
        }
        if !mem::replace(&mut self.is_probed, true) {
            let probes = TcpKeepalive::new().with_time(PROBE).with_interval(PROBE);
            SockRef::from(&self.socket).set_tcp_keepalive(&probes.with_retries(PROBES))?;
        }
        activity.presence.note(now, selvedge_live::silence(&self.socket)?);
        if activity.stage == Stage::Answering
            && activity.presence.heard.is_none()
            && now - *self.left.get_or_insert(now) >= SILENT
            && now - activity.advanced >= SILENT
        {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        Ok(())
    }

    /// Notes a read that began at `began`.
    fn note_read(&mut self, began: Instant, is_empty: bool, has_emptied: bool) {
        let mut activity = lock(&self.connection.activity);
        if !is_empty {
            activity.read_since = self.emptied;
        }
        if has_emptied {
            self.emptied = began;
        }
        match activity.stage {
            _ if activity.is_blocked => {}
            Stage::Receiving => activity.advanced = Instant::now(),
            _ => activity.moved = Instant::now(),
        }
    }
}

impl AsyncRead for Watched<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.follow_move();
        let (began, room) = (Instant::now(), buffer.remaining());
        if Pin::new(&mut self.socket).poll_read(cx, buffer)?.is_pending() {
            self.keep_checking(cx);
            self.check_empty();
            return Poll::Pending;
        }
        self.note_read(began, buffer.remaining() == room, buffer.remaining() > 0);
        self.check_presence().into()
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
        self.follow_move();
        self.check_empty();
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
        // This is all that hyper asks of a socket while a request runs.
        self.keep_checking(cx);
        self.check_presence()?;
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
