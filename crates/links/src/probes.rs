//! Probe links: bare TCP connections to a peer's port, whose bytes only its kernel need answer.
//!
//! Neither end is known to the runtime, so a probe wakes nobody at the other end.

use crate::socket::{self, tcp_info};
use crate::stream::UNACKNOWLEDGED;
use selvedge_types::Table;
use selvedge_types::net::{Ack, SocketAddr};
use socket2::{Domain, Socket, Type};
use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

/// Every byte of a probe link. No TLS record begins with it.
pub(crate) const PROBE: u8 = b'?';
/// A peer has up to four probers, and a few more while a view spreads. They prove nothing, so
/// beyond this many the oldest link is closed.
const MOST_ACCEPTED: usize = 32;
// TCP's states, as Linux numbers them.
const ESTABLISHED: u8 = 1;
const SYN_SENT: u8 = 2;
const CLOSED: u8 = 7;

struct Link {
    socket: TcpStream,
    probed_at: Instant,
    /// Whether it is known to lead to another socket.
    is_checked: bool,
}

/// The probe links that a peer has dialled.
#[derive(Default)]
pub struct ProbeLinks(Table<SocketAddr, Link>);

impl ProbeLinks {
    /// Reports on the link to `to`, and then probes it or dials.
    pub fn probe(&mut self, to: SocketAddr) -> Ack {
        self.0.get_mut(&to).and_then(|link| link.probe().ok()).unwrap_or_else(|| {
            self.close(to);
            self.0.extend(Link::dial(to).map(|link| (to, link)));
            Ack::Unlinked
        })
    }

    /// Closes the link to `to`, if there is one.
    pub fn close(&mut self, to: SocketAddr) {
        self.0.remove(&to);
    }
}

impl Link {
    fn dial(to: SocketAddr) -> io::Result<Link> {
        let socket = Socket::new(Domain::for_address(to), Type::STREAM.nonblocking(), None)?;
        socket.set_tcp_nodelay(true)?;
        socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED))?;
        // The socket's state tells later how this went.
        let _ = socket.connect(&to.into());
        Ok(Link { socket: socket.into(), probed_at: Instant::now(), is_checked: false })
    }

    fn probe(&mut self) -> io::Result<Ack> {
        let info = tcp_info(&self.socket)?;
        match info.tcpi_state {
            SYN_SENT => return Ok(Ack::Unlinked),
            ESTABLISHED if self.is_checked => {}
            // TCP can connect a socket to itself if nothing listens on a port in the ephemeral range.
            ESTABLISHED if self.socket.local_addr()? != self.socket.peer_addr()? => {
                self.is_checked = true
            }
            _ => return Err(ErrorKind::NotConnected.into()),
        }
        let now = Instant::now();
        let waited = now - std::mem::replace(&mut self.probed_at, now);
        let is_heard = u128::from(info.tcpi_last_ack_recv) < waited.as_millis();
        // Nothing is in flight through a closed window.
        let is_seen = is_heard || info.tcpi_unacked == 0;
        match self.socket.write(&[PROBE]) {
            Err(error) if error.kind() != ErrorKind::WouldBlock => Err(error),
            _ if is_seen => Ok(Ack::Seen { round_trip: socket::round_trip_of(&info) }),
            _ => Ok(Ack::Missing),
        }
    }
}

/// A bare dial, which shows whether a small packet gets an answer at this moment.
pub(crate) struct Trial(Link);

impl Trial {
    /// TCP sends a dial's first packet again after a second.
    pub const LASTS: Duration = Duration::from_millis(950);

    pub fn begin(to: SocketAddr) -> io::Result<Trial> {
        let link = Link::dial(to)?;
        socket2::SockRef::from(&link.socket).set_tcp_user_timeout(Some(Trial::LASTS))?;
        Ok(Trial(link))
    }

    /// Whether its first packet was accepted, once that is known.
    pub fn has_passed(&self) -> Option<bool> {
        let info = tcp_info(&self.0.socket).ok();
        match info.map(|info| (info.tcpi_state, info.tcpi_total_retrans)) {
            Some((SYN_SENT, 0)) => None,
            Some((state, 0)) => Some(state != CLOSED),
            _ => Some(false),
        }
    }
}

/// The probe links that others have dialled.
#[derive(Default)]
pub(crate) struct Probed(VecDeque<TcpStream>);

impl Probed {
    pub fn keep(&mut self, socket: TcpStream) {
        self.0.push_back(socket);
        if self.0.len() > MOST_ACCEPTED {
            self.drain();
            self.0.drain(..self.0.len().saturating_sub(MOST_ACCEPTED));
        }
    }

    /// Keeps their windows open, and closes those that have ended or carry more than probes.
    pub fn drain(&mut self) {
        let mut buffer = [0; 4096];
        self.0.retain_mut(|socket| {
            for _ in 0..4 {
                match socket.read(&mut buffer) {
                    Ok(read @ 1..) if buffer[..read].iter().all(|&byte| byte == PROBE) => {}
                    result => return result.is_err_and(|it| it.kind() == ErrorKind::WouldBlock),
                }
            }
            false
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::TcpListener;

    fn until(links: &mut ProbeLinks, to: SocketAddr, is_wanted: fn(Ack) -> bool) {
        let mut reports = (0..2000).map(|_| {
            std::thread::sleep(Duration::from_millis(5));
            links.probe(to)
        });
        assert!(reports.any(is_wanted));
    }

    #[test]
    fn a_kernel_acknowledges_for_a_process_that_does_nothing_until_its_port_closes() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (to, mut links) = (listener.local_addr().unwrap(), ProbeLinks::default());
        assert_eq!(links.probe(to), Ack::Unlinked);
        for _ in 0..5 {
            until(&mut links, to, |ack| matches!(ack, Ack::Seen { .. }));
        }
        drop(listener);
        until(&mut links, to, |ack| ack == Ack::Unlinked);
    }

    #[test]
    fn a_link_that_carries_anything_but_probes_is_closed() {
        let (listener, mut probed) = (TcpListener::bind("127.0.0.1:0").unwrap(), Probed::default());
        let dial = |bytes: &[u8]| {
            let mut dialled = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            dialled.write_all(bytes).unwrap();
            let accepted = listener.accept().unwrap().0;
            accepted.peek(&mut [0]).unwrap();
            accepted.set_nonblocking(true).unwrap();
            probed.keep(accepted);
            dialled
        };
        let _open = [&b"???"[..], b"?!"].map(dial);
        probed.drain();
        assert_eq!(probed.0.len(), 1);
    }
}
