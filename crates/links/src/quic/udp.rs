//! One UDP socket, which sends and receives in batches.

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::task::{Context, Poll, ready};
use tokio::io::Interest;
use tokio::net::UdpSocket;

/// Asked for in both directions. The kernel grants what it allows, often only 208 KiB.
const BUFFER_BYTES: usize = 4 << 20;
/// How many reads one system call makes.
pub const READS: usize = 16;
/// The kernel may join the datagrams of one sender into this much.
pub const READ_BYTES: usize = 64 << 10;
/// The most datagrams in one write, which keeps it within 64 KiB.
const MOST_SEGMENTS: usize = 40;

pub struct Udp {
    socket: UdpSocket,
    state: UdpSocketState,
}

impl Udp {
    pub fn bind(address: SocketAddr) -> io::Result<Udp> {
        let socket = std::net::UdpSocket::bind(address)?;
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), BUFFER_BYTES)?;
        state.set_send_buffer_size((&socket).into(), BUFFER_BYTES)?;
        Ok(Udp { socket: UdpSocket::from_std(socket)?, state })
    }

    /// Reads into the `READS` parts of `buffer`, and says how many it filled.
    pub fn poll_read(
        &self,
        cx: &mut Context,
        buffer: &mut [u8],
        metas: &mut [RecvMeta; READS],
    ) -> Poll<io::Result<usize>> {
        ready!(self.socket.poll_recv_ready(cx))?;
        let mut parts = buffer.chunks_mut(READ_BYTES).map(IoSliceMut::new);
        let mut parts: [_; READS] = std::array::from_fn(|_| parts.next().expect("it is sized so"));
        let mut filled = 0;
        // A short batch has emptied the socket, and saying so spares a call that finds nothing.
        let result = self.socket.try_io(Interest::READABLE, || {
            filled = self.state.recv((&self.socket).into(), &mut parts, metas)?;
            if filled < READS { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
        });
        match result {
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => Poll::Ready(Err(error)),
            _ => Poll::Ready(Ok(filled)),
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
