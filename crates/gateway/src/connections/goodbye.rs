//! Hears a goodbye that the kernel can't. TLS has its own, after which TCP may stay open, and any
//! goodbye waits behind the bytes that were sent before it.

use super::activity::{Activity, Stage};
use super::{Connection, lock};
use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Instant;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// How far it looks.
const AHEAD_BYTES: usize = 16 << 10;

/// A stream that looks ahead for its end while a request takes long.
pub struct Heeded<'a, S> {
    stream: S,
    connection: &'a Connection,
    ahead: Vec<u8>,
    /// The first of those came no earlier.
    ahead_since: Instant,
}

impl<'a, S: AsyncRead + Unpin> Heeded<'a, S> {
    pub fn new(stream: S, connection: &'a Connection) -> Self {
        Heeded { stream, connection, ahead: Vec::new(), ahead_since: Instant::now() }
    }

    fn look_ahead(&mut self, cx: &mut Context) {
        let mut space = [MaybeUninit::uninit(); AHEAD_BYTES];
        while self.ahead.len() < AHEAD_BYTES {
            let mut read = ReadBuf::uninit(&mut space[self.ahead.len()..]);
            let polled = Pin::new(&mut self.stream).poll_read(cx, &mut read);
            let mut activity = lock(&self.connection.activity);
            if self.ahead.is_empty() {
                self.ahead_since = activity.read_since;
            }
            match read.filled() {
                _ if polled.is_pending() => return,
                [] => return activity.presence.note_goodbye(),
                bytes => self.ahead.extend(bytes),
            }
        }
        lock(&self.connection.activity).presence.is_hidden = true;
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Heeded<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.ahead.is_empty() {
            let filled = buffer.filled().len();
            ready!(Pin::new(&mut self.stream).poll_read(cx, buffer))?;
            let activity = &mut *lock(&self.connection.activity);
            let read = &buffer.filled()[filled..];
            let taken = activity.arrival.admit(read, activity.read_since);
            (self.ahead, self.ahead_since) = (read[taken..].into(), activity.read_since);
            buffer.set_filled(filled + taken);
            return Ok(()).into();
        }
        let mut activity = lock(&self.connection.activity);
        let offered = &self.ahead[..self.ahead.len().min(buffer.remaining())];
        let taken = activity.arrival.admit(offered, self.ahead_since);
        buffer.put_slice(&offered[..taken]);
        activity.presence.is_hidden = false;
        self.ahead = self.ahead.split_off(taken);
        Ok(()).into()
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for Heeded<'_, S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let is_followed =
            |it: &Activity| it.stage == Stage::Answering && it.presence.heard.is_some();
        if is_followed(&lock(&self.connection.activity)) {
            self.look_ahead(cx);
        }
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[tokio::test]
async fn a_goodbye_is_heard_behind_later_bytes_and_those_are_kept() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    for bytes in [0, 2, AHEAD_BYTES - 1, AHEAD_BYTES, 3 * AHEAD_BYTES] {
        let on = Connection::new(0, selvedge_types::op_id::Patron(0));
        lock(&on.activity).stage = Stage::Answering;
        lock(&on.activity).presence.heard = Some(Instant::now());
        let (mut sender, stream) = tokio::io::duplex(1 << 20);
        let (mut heeded, later) =
            (Heeded::new(stream, &on), Vec::from_iter((0..bytes).map(|it| it as u8)));
        sender.write_all(&later).await.unwrap();
        heeded.flush().await.unwrap();
        assert_eq!(on.presence().waited_until().is_some(), bytes < AHEAD_BYTES);
        drop(sender);
        heeded.flush().await.unwrap();
        assert_eq!(on.presence().waited_until(), None);
        let mut read = Vec::new();
        heeded.read_to_end(&mut read).await.unwrap();
        assert_eq!(read, later);
    }
}

#[tokio::test]
async fn a_look_ahead_makes_no_waiting_request_young() {
    use tokio::io::AsyncWriteExt;
    use tokio::net::{TcpListener, TcpStream};
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut sender = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let socket = listener.accept().await.unwrap().0;
    sender.write_all(b"later").await.unwrap();
    socket.readable().await.unwrap();
    let on = Connection::new(0, selvedge_types::op_id::Patron(0));
    let long_ago = Instant::now() - std::time::Duration::from_secs(60);
    let mut heeded = Heeded::new(super::watched::Watched::new(socket, &on).unwrap(), &on);
    lock(&on.activity).arrival.admit(b"DELETE /", long_ago);
    lock(&on.activity).arrival.note_answer();
    heeded.look_ahead(&mut Context::from_waker(std::task::Waker::noop()));
    let date = lock(&on.activity).arrival.of_request();
    assert_eq!((&heeded.ahead[..], date), (&b"later"[..], long_ago));
}

#[tokio::test]
async fn an_empty_line_makes_no_request_old_and_no_old_head_young() {
    use hyper::{server::conn::http1, service::service_fn};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let old = Instant::now();
    let young = old + std::time::Duration::from_secs(20);
    let (first, held) = ("GET / HTTP/1.1\r\n\r\n", "DELETE / HTTP/1.1\r\nHost: x\r\n\r\n");
    for cut in 0..held.len() {
        let on = Connection::new(0, selvedge_types::op_id::Patron(0));
        let (dates, (mut sender, stream)) = (std::sync::Mutex::new(vec![]), tokio::io::duplex(999));
        let answer = service_fn(|_| {
            lock(&dates).push(lock(&on.activity).arrival.of_request());
            lock(&on.activity).arrival.note_answer();
            async { io::Result::Ok(hyper::Response::new(String::new())) }
        });
        let (early, late) = held.split_at(cut);
        let late = if cut == 0 { "\r\n" } else { late };
        let client = async {
            lock(&on.activity).read_since = old;
            sender.write_all([first, early].concat().as_bytes()).await.unwrap();
            sender.read_u8().await.unwrap();
            lock(&on.activity).read_since = young;
            let last = [late, "POST / HTTP/1.1\r\nConnection: close\r\n\r\n"].concat();
            sender.write_all(last.as_bytes()).await.unwrap();
        };
        let stream = hyper_util::rt::TokioIo::new(Heeded::new(stream, &on));
        tokio::join!(http1::Builder::new().serve_connection(stream, answer), client).0.unwrap();
        assert_eq!(lock(&dates)[1], if cut == 0 { young } else { old }, "{cut}");
    }
}
