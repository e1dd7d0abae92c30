//! Learns from the kernel whether a client moves, and whether it is still there.

use super::activity::{Connection, SILENT, Stage};
use super::{Resource, lock};
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Interval, MissedTickBehavior};

/// How often the kernel is asked whether a client has taken more of a reply that fills its socket.
const LOOK: Duration = Duration::from_millis(250);
/// How often it is asked whether the client of a running request has gone.
const CHECK: Duration = Duration::from_secs(2);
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
}

fn every(period: Duration) -> Interval {
    let mut ticks = tokio::time::interval(period);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    ticks
}

impl Watched<'_> {
    pub fn new(socket: TcpStream, connection: &Connection) -> Watched<'_> {
        Watched { socket, connection, looks: None, acknowledged: 0, checks: None, left: None }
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

    /// Ends a request whose client has gone. One that has only shut its side looks the same, so the
    /// request first gets more time than the fabric may take.
    fn check_presence(&mut self, cx: &mut Context) -> io::Result<()> {
        let checks = self.checks.get_or_insert_with(|| every(CHECK));
        while checks.poll_tick(cx).is_ready() {
            if !selvedge_live::is_open_both_ways(&self.socket)?
                && self.left.get_or_insert_with(Instant::now).elapsed() >= SILENT
                && lock(&self.connection.activity).advanced.elapsed() >= SILENT
            {
                return Err(io::ErrorKind::ConnectionAborted.into());
            }
        }
        Ok(())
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
        // This is all that hyper asks of a socket while a request runs.
        if lock(&self.connection.activity).stage == Stage::Answering {
            self.check_presence(cx)?;
        }
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
