//! Keeps answers to the peer's `--max-upload`, in the same budget as its frames.

use selvedge_live::PeerHandle;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::Semaphore;

/// A connection books one part in so many of a second at a time.
const TURNS_A_SECOND: u64 = 40;
/// So many turns are booked ahead, however many connections wait, so peers' reads find room too.
const TURNS_AHEAD: usize = 8;
/// A shorter answer needs no turn.
const SHORT_BYTES: usize = 4096;

/// What all connections share.
#[derive(Clone)]
pub struct Cap {
    peer: PeerHandle,
    turn_bytes: usize,
    turns: Arc<Semaphore>,
}

impl Cap {
    pub fn new(peer: PeerHandle, bits_per_s: u64) -> Cap {
        let wanted = (bits_per_s / 8 / TURNS_A_SECOND) as usize;
        let turn_bytes = wanted.clamp(2 * SHORT_BYTES, 1 << 20);
        let turns = (TURNS_AHEAD * wanted / turn_bytes).max(1);
        Cap { peer, turn_bytes, turns: Arc::new(Semaphore::new(turns)) }
    }

    /// Waits until some of `bytes` may go, and says how many.
    async fn book(self, bytes: usize) -> usize {
        let bytes = bytes.min(self.turn_bytes);
        let _turn = if bytes > SHORT_BYTES { self.turns.acquire().await.ok() } else { None };
        let wait = self.peer.visit(move |host| host.book_upload(bytes as u32)).await;
        if let Some(wait) = wait.filter(|wait| !wait.is_zero()) {
            tokio::time::sleep(wait).await;
        }
        bytes
    }
}

/// A socket that writes only what it has booked, if there is a cap.
pub struct Capped<S> {
    socket: S,
    cap: Option<Cap>,
    booked: usize,
    booking: Option<Pin<Box<dyn Future<Output = usize> + Send>>>,
}

impl<S> Capped<S> {
    pub fn new(socket: S, cap: Option<Cap>) -> Capped<S> {
        Capped { socket, cap, booked: 0, booking: None }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Capped<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(cx, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Capped<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let Capped { socket, cap, booked, booking } = self.get_mut();
        let Some(cap) = cap else { return Pin::new(socket).poll_write_vectored(cx, parts) };
        if *booked == 0 {
            let bytes = parts.iter().map(|part| part.len()).sum();
            let pending = booking.get_or_insert_with(|| Box::pin(cap.clone().book(bytes)));
            *booked = ready!(pending.as_mut().poll(cx));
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
