//! Keeps answers to the peer's `--max-upload`, in the same budget as its frames.

use crate::connections::{Connection, lock};
use selvedge_live::PeerHandle;
use selvedge_types::{Table, op_id::Patron};
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::Semaphore;

/// A client books one part in so many of a second at a time, however many connections it has.
const TURNS_A_SECOND: u64 = 40;
/// So many turns are booked ahead, however many clients wait, so the peer's frames find room too.
const TURNS_AHEAD: usize = 8;
/// Shorter answers have turns of their own, so that they wait for no download.
const SHORT_BYTES: usize = 4096;
const SHORT_TURNS_AHEAD: usize = 2;

/// What all connections share.
#[derive(Clone)]
pub struct Cap {
    peer: PeerHandle,
    turn_bytes: usize,
    long: Arc<Turns>,
    short: Arc<Turns>,
}

/// The bytes that may be booked and unsent, in all and for each client.
struct Turns {
    all: Semaphore,
    /// Clients have 16-bit numbers, so this stays small.
    each: Mutex<Table<Patron, Arc<Semaphore>>>,
}

impl Cap {
    pub fn new(peer: PeerHandle, bits_per_s: u64) -> Cap {
        let wanted = (bits_per_s / 8 / TURNS_A_SECOND) as usize;
        let turn_bytes = wanted.clamp(2 * SHORT_BYTES, 1 << 20);
        let [long, short] = [TURNS_AHEAD, SHORT_TURNS_AHEAD].map(|ahead| {
            let all = Semaphore::new((ahead * wanted).clamp(turn_bytes, Semaphore::MAX_PERMITS));
            Arc::new(Turns { all, each: Mutex::default() })
        });
        Cap { peer, turn_bytes, long, short }
    }

    /// Waits until some of `bytes` may go to `patron`, and says how many.
    async fn book(self, patron: Patron, bytes: usize) -> usize {
        let bytes = bytes.min(self.turn_bytes);
        let turns = if bytes > SHORT_BYTES { &self.long } else { &self.short };
        let first = || Arc::new(Semaphore::new(self.turn_bytes));
        let own = lock(&turns.each).entry(patron).or_insert_with(first).clone();
        let _own = own.acquire_many(bytes as u32).await;
        let _turn = turns.all.acquire_many(bytes as u32).await;
        let wait = self.peer.visit(move |host| host.book_upload(bytes as u32)).await;
        if let Some(wait) = wait.filter(|wait| !wait.is_zero()) {
            tokio::time::sleep(wait).await;
        }
        bytes
    }
}

/// A socket that writes only what it has booked, if there is a cap.
pub struct Capped<'a, S> {
    socket: S,
    cap: Option<Cap>,
    connection: &'a Connection,
    booked: usize,
    booking: Option<Pin<Box<dyn Future<Output = usize> + Send>>>,
}

impl<S> Capped<'_, S> {
    pub fn new(socket: S, cap: Option<Cap>, connection: &Connection) -> Capped<'_, S> {
        Capped { socket, cap, connection, booked: 0, booking: None }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Capped<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(cx, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Capped<'_, S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let Capped { socket, cap, connection, booked, booking } = self.get_mut();
        let Some(cap) = cap else { return Pin::new(socket).poll_write_vectored(cx, parts) };
        if *booked == 0 {
            let bytes = parts.iter().map(|part| part.len()).sum();
            let pending = booking
                .get_or_insert_with(|| Box::pin(cap.clone().book(connection.client(), bytes)));
            *booked = ready!(connection.note_booking(pending.as_mut().poll(cx)));
            *booking = None;
        }
        let mut left = *booked;
        let allowed = parts.iter().map(|part| {
            let part = &part[..part.len().min(left)];
            left -= part.len();
            IoSlice::new(part)
        });
        let written = ready!(Pin::new(socket).poll_write_vectored(cx, &Vec::from_iter(allowed)))?;
        *booked -= written;
        Poll::Ready(Ok(written))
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
