//! One UDP socket, which sends and receives in batches.

use crate::clock::Stamps;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};
use tokio::io::{Interest, unix::AsyncFd};

/// Asked for in both directions. The kernel grants what it allows, often only 208 KiB.
const BUFFER_BYTES: usize = 4 << 20;
/// How many reads one system call makes.
pub const READS: usize = 16;
/// How many calls one socket gets in a round.
const TURNS: usize = 32;
/// The kernel may join the datagrams of one sender into this much.
pub const READ_BYTES: usize = 64 << 10;
/// The most datagrams in one write, which keeps it within 64 KiB.
const MOST_SEGMENTS: usize = 40;

/// Packets come one by one, and waking for each costs far more than the packet. So in the middle
/// of a body the socket is left alone for this long, unless a read finds plenty anyway.
const REST: Duration = Duration::from_millis(1);
const PLENTY_BYTES: usize = 96 << 10;

enum Watch {
    /// Each arrival wakes the task.
    Awake(AsyncFd<Arc<UdpSocket>>),
    /// Nothing does, and the socket is read again at this time.
    Resting(Instant),
}

pub struct Udp {
    socket: Arc<UdpSocket>,
    state: UdpSocketState,
    watch: Watch,
    stamps: Stamps,
}

impl Udp {
    pub fn bind(address: SocketAddr) -> io::Result<Udp> {
        let socket = Arc::new(UdpSocket::bind(address)?);
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), BUFFER_BYTES)?;
        state.set_send_buffer_size((&socket).into(), BUFFER_BYTES)?;
        Ok(Udp { socket, state, watch: Watch::Resting(Instant::now()), stamps: Stamps::new() })
    }

    /// When it must be polled, though nothing wakes the task.
    pub fn deadline(&self) -> Option<Instant> {
        if let Watch::Resting(until) = self.watch { Some(until) } else { None }
    }

    /// Gives `take` each datagram and when it came. That says whether more are about to follow.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        buffer: &mut [u8],
        mut take: impl FnMut(Instant, &RecvMeta, &[u8]) -> Option<bool>,
    ) {
        match &self.watch {
            Watch::Awake(watched) => match watched.poll_read_ready(cx) {
                Poll::Ready(ready) => ready.into_iter().for_each(|mut it| it.clear_ready()),
                Poll::Pending => return,
            },
            Watch::Resting(until) if Instant::now() < *until => return,
            Watch::Resting(_) => {}
        }
        let (mut total, mut is_drained, mut expects_more) = (0, false, false);
        for _ in 0..TURNS {
            let mut metas = [RecvMeta::default(); READS];
            let mut parts = buffer.chunks_mut(READ_BYTES).map(IoSliceMut::new);
            let mut parts = [(); READS].map(|()| parts.next().expect("it is sized so"));
            self.stamps.begin();
            let filled =
                self.state.recv((&self.socket).into(), &mut parts, &mut metas).unwrap_or(0);
            for (meta, bytes) in metas.iter().zip(&parts).take(filled) {
                total += meta.len;
                let arrived = self.stamps.date(meta.timestamp);
                for datagram in bytes[..meta.len].chunks(meta.stride.max(1)) {
                    expects_more = take(arrived, meta, datagram).unwrap_or(expects_more);
                }
            }
            is_drained = filled < READS;
            if is_drained {
                self.stamps.on_emptied();
                break;
            }
        }
        if !is_drained || expects_more && total < PLENTY_BYTES {
            self.watch = Watch::Resting(Instant::now() + REST * is_drained.into());
        } else {
            self.wake_on_arrival(cx);
        }
    }

    #[expect(deprecated, reason = "it is sound for a socket that it keeps open")]
    fn wake_on_arrival(&mut self, cx: &mut Context) {
        if let Watch::Resting(_) = self.watch {
            let watched = AsyncFd::with_interest(self.socket.clone(), Interest::READABLE);
            self.watch = watched.map_or(Watch::Resting(Instant::now() + REST), Watch::Awake);
        }
        if matches!(&self.watch, Watch::Awake(watched) if watched.poll_read_ready(cx).is_ready()) {
            cx.waker().wake_by_ref();
        }
    }

    /// Sends a batch, and empties it. A datagram that the kernel has no room for is lost.
    pub fn send(&self, batch: &mut Batch) {
        let Some((destination, src_ip)) = batch.way.take() else { return };
        for contents in batch.bytes.chunks(batch.segment * self.state.max_gso_segments()) {
            let segment_size = (contents.len() > batch.segment).then_some(batch.segment);
            let transmit = Transmit { destination, ecn: None, contents, segment_size, src_ip };
            if let Err(error) = self.state.try_send((&self.socket).into(), &transmit) {
                tracing::trace!(%destination, %error, "a datagram was not sent");
            }
        }
        batch.bytes.clear();
    }
}

/// A destination, and the local address to send from.
pub type Way = (SocketAddr, Option<IpAddr>);

/// Datagrams for one write. All have one size, but for a shorter last one.
#[derive(Default)]
pub struct Batch {
    way: Option<Way>,
    segment: usize,
    bytes: Vec<u8>,
}

impl Batch {
    /// Where to append a datagram of `size` bytes. What it can't share a write with is sent first.
    pub fn next(&mut self, udp: &Udp, way: Way, size: usize) -> &mut Vec<u8> {
        if self.way != Some(way)
            || size > self.segment
            || !self.bytes.len().is_multiple_of(self.segment)
            || self.bytes.len() >= MOST_SEGMENTS * self.segment
        {
            udp.send(self);
            (self.way, self.segment) = (Some(way), size);
        }
        &mut self.bytes
    }
}
