//! One UDP socket, which sends and receives in batches.

use crate::clock::Stamps;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use selvedge_net::datagram::{FOLLOWED, MARK, PILED_UP, QUIET};
use selvedge_types::net::Lane;
use socket2::{Domain, SockRef, Socket, Type};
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
const WRITE_BYTES: usize = 65_000;

/// Packets come one by one, and waking for each costs far more than the packet. So in the middle
/// of a body the socket is left alone for this long, unless a read finds plenty anyway.
const REST: Duration = Duration::from_millis(1);
const PLENTY_BYTES: usize = 96 << 10;
/// A last piece may pass others by this much. The core waits for longer than that, and then wakes.
const PASSED_BY: Duration = Duration::from_millis(5);

enum Watch {
    /// Each arrival wakes the task.
    Awake(AsyncFd<Arc<UdpSocket>>),
    /// Nothing does, and the socket is read again at this time.
    Resting(Instant),
}

pub struct Udp {
    socket: Arc<UdpSocket>,
    state: UdpSocketState,
    /// The size of the receive buffer that the kernel has granted.
    pub room: u32,
    watch: Watch,
    stamps: Stamps,
    /// A second socket on a listener's port, which nothing watches.
    followed: Option<Box<Udp>>,
    /// From when that is worth another look, should the task wake anyway.
    stragglers_at: Option<Instant>,
    /// A third, for [`QUIET`] datagrams, which nothing watches either.
    pub quiet: Option<Box<Udp>>,
}

impl Udp {
    pub fn bind(address: SocketAddr) -> io::Result<Udp> {
        Udp::new(UdpSocket::bind(address)?)
    }

    /// The same for a port that gets long datagrams. The kernel puts their pieces aside until one comes
    /// that is not [`FOLLOWED`], so a body wakes the process once, however its packets are spaced.
    pub fn listen(address: SocketAddr) -> io::Result<Udp> {
        // Shared only once it is bound, or the kernel may give it a port that another process shares.
        let udp = Udp::bind(address)?;
        SockRef::from(&udp.socket).set_reuse_port(true)?;
        let beside = || {
            let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
            socket.set_reuse_port(true)?;
            socket.bind(&udp.socket.local_addr()?.into())?;
            Udp::new(socket.into()).map(Box::new)
        };
        let (followed, quiet) = (Some(beside()?), Some(beside()?));
        udp.steer()?;
        Ok(Udp { followed, quiet, ..udp })
    }

    /// With all the room that it asked for, it also sleeps through pieces that are [`PILED_UP`].
    fn steer(&self) -> io::Result<()> {
        let ends = [FOLLOWED, if self.room as usize >= BUFFER_BYTES { PILED_UP } else { FOLLOWED }];
        crate::socket::steer(&self.socket, [Lane::Bulk as u8, MARK], ends, QUIET)
    }

    fn new(socket: UdpSocket) -> io::Result<Udp> {
        let socket = Arc::new(socket);
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), BUFFER_BYTES)?;
        state.set_send_buffer_size((&socket).into(), BUFFER_BYTES)?;
        Ok(Udp {
            room: state.recv_buffer_size((&socket).into())? as u32,
            socket,
            state,
            watch: Watch::Resting(Instant::now()),
            stamps: Stamps::new(),
            followed: None,
            stragglers_at: None,
            quiet: None,
        })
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
        let (mut total, mut expects_more) = (0, false);
        let is_drained = self.read(buffer, |arrived, meta, datagram| {
            total += datagram.len();
            expects_more = take(arrived, meta, datagram).unwrap_or(expects_more);
        });
        if !is_drained || expects_more && total < PLENTY_BYTES {
            self.watch = Watch::Resting(Instant::now() + REST * is_drained.into());
        } else {
            self.wake_on_arrival(cx);
        }
    }

    /// Whether pieces may have been put aside, given whether this poll has brought a `last` one.
    pub fn has_followed(&mut self, last: bool) -> bool {
        let is_due = self.stragglers_at.take_if(|at| *at <= Instant::now()).is_some();
        if last {
            self.stragglers_at = Some(Instant::now() + PASSED_BY);
        }
        last || is_due
    }

    /// Gives `take` the pieces that have been put aside.
    pub fn read_followed(
        &mut self,
        buffer: &mut [u8],
        take: impl FnMut(Instant, &RecvMeta, &[u8]),
    ) {
        if let Some(followed) = &mut self.followed {
            followed.read(buffer, take);
        }
    }

    /// Says whether nothing is left.
    pub fn read(
        &mut self,
        buffer: &mut [u8],
        mut take: impl FnMut(Instant, &RecvMeta, &[u8]),
    ) -> bool {
        for _ in 0..TURNS {
            let mut metas = [RecvMeta::default(); READS];
            let mut parts = buffer.chunks_mut(READ_BYTES).map(IoSliceMut::new);
            let mut parts = [(); READS].map(|()| parts.next().expect("it is sized so"));
            self.stamps.begin();
            let filled =
                self.state.recv((&self.socket).into(), &mut parts, &mut metas).unwrap_or(0);
            for (meta, bytes) in metas.iter().zip(&parts).take(filled) {
                let arrived = self.stamps.date(meta.timestamp);
                for datagram in bytes[..meta.len].chunks(meta.stride.max(1)) {
                    take(arrived, meta, datagram);
                }
            }
            if filled < READS {
                self.stamps.on_emptied();
                return true;
            }
        }
        false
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
        batch
            .way
            .take()
            .into_iter()
            .for_each(|way| self.send_all(way, &batch.bytes, batch.segment));
        batch.bytes.clear();
    }

    /// Sends datagrams of `stride` bytes each, in as few writes as the kernel allows.
    pub fn send_all(&self, (destination, src_ip): Way, bytes: &[u8], stride: usize) {
        let segments = self.state.max_gso_segments().min(WRITE_BYTES / stride);
        for contents in bytes.chunks(stride * segments) {
            let segment_size = (contents.len() > stride).then_some(stride);
            let transmit = Transmit { destination, ecn: None, contents, segment_size, src_ip };
            if let Err(error) = self.state.try_send((&self.socket).into(), &transmit) {
                tracing::trace!(%destination, %error, "a datagram was not sent");
            }
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_port_that_one_listener_has_is_given_to_no_other() {
        let first = Udp::listen(([127, 0, 0, 1], 0).into()).unwrap();
        let second = Udp::listen(first.socket.local_addr().unwrap());
        assert_eq!(second.err().map(|it| it.kind()), Some(io::ErrorKind::AddrInUse));
    }

    #[test]
    fn pieces_that_have_piled_up_wake_only_a_process_with_small_sockets() {
        let [mut to, from] = [(); 2].map(|()| Udp::listen(([127, 0, 0, 1], 0).into()).unwrap());
        let piece = [&[Lane::Bulk as u8, MARK], &[7; 96][..], &PILED_UP].concat();
        for (room, expected) in [(BUFFER_BYTES, [0, 1]), (416 << 10, [1, 0])] {
            to.room = room as u32;
            to.steer().unwrap();
            from.send_all((to.socket.local_addr().unwrap(), None), &piece, piece.len());
            let (mut counts, buffer) = ([0; 2], &mut vec![0; READS * READ_BYTES]);
            while counts == [0; 2] {
                to.read(buffer, |_, _, _| counts[0] += 1);
                to.read_followed(buffer, |_, _, _| counts[1] += 1);
            }
            assert_eq!(counts, expected);
        }
    }

    #[test]
    fn only_quiet_datagrams_and_pieces_that_others_follow_are_put_aside_even_when_packets_are_joined()
     {
        let [mut to, from] = [(); 2].map(|()| Udp::listen(([127, 0, 0, 1], 0).into()).unwrap());
        let way = (to.socket.local_addr().unwrap(), None);
        let packet = |lane: Lane, end: [u8; 2]| [&[lane as u8, MARK], &[7; 96][..], &end].concat();
        let (early, last) = (packet(Lane::Bulk, FOLLOWED), packet(Lane::Bulk, [0; 2]));
        let mut send = |bytes: &[u8]| {
            from.send_all(way, bytes, 100);
            let (mut counts, buffer) = ([0; 3], &mut vec![0; READS * READ_BYTES]);
            while counts.iter().sum::<usize>() < bytes.len().div_ceil(100) {
                to.read(buffer, |_, _, _| counts[0] += 1);
                to.read_followed(buffer, |_, _, _| counts[1] += 1);
                to.quiet.as_mut().unwrap().read(buffer, |_, _, _| counts[2] += 1);
            }
            counts
        };
        assert_eq!(send(&early.repeat(3)), [0, 3, 0]);
        assert_eq!(send(&[&QUIET[..], &[7; 98]].concat().repeat(2)), [0, 0, 2]);
        assert!(send(&[early.repeat(3), last.clone()].concat())[0] > 0);
        for other in [last, packet(Lane::Data, FOLLOWED), vec![2]] {
            assert_eq!(send(&other), [1, 0, 0]);
        }
    }
}
