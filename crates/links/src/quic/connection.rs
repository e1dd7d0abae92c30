//! The QUIC connection of one link.

use super::control::Control;
use super::losses::{Losses, Totals};
use super::streams::Streams;
use super::udp::{Batch, Udp, Way};
use crate::stream::UNACKNOWLEDGED;
use crate::wire::{Outbox, Ticket};
use quinn_proto::{ConnectionHandle, Event};
use selvedge_net::fec::{self, Decoder, Encoder, HEADER_BYTES};
use selvedge_types::net::Frame;
use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

/// The most packets that one link sends before the others have their turn.
const PACKETS_PER_TURN: usize = 512;
const IP_AND_UDP_BYTES: usize = 28;
const PING_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Handshake,
    /// Each end waits for the other to send the ticket's secret.
    Proving,
    Ready,
}

pub struct Connection {
    pub(super) handle: ConnectionHandle,
    pub(super) inner: quinn_proto::Connection,
    /// Which of the pool's sockets it uses.
    pub(super) socket: usize,
    /// The address under which the pool looks for it when parity comes.
    pub(super) heard_from: SocketAddr,
    pub(super) decoder: Decoder,
    /// Its entry among the pool's timers.
    pub(super) timer: Option<Instant>,
    pub(super) control: Control,
    secret: [u8; 16],
    stage: Stage,
    streams: Streams,
    encoder: Encoder,
    losses: Losses,
    /// Whether quinn has frames that it has not sent.
    has_unsent: bool,
    pinged: Option<Instant>,
    /// When pacing next lets it send what it has.
    next_turn: Option<Instant>,
    /// When its newest packet reached the kernel, and the first since it last wrote.
    pub arrived: Instant,
    stirred: Option<Instant>,
    /// The bytes of all its packets, with their headers, since this was last taken.
    pub sent_bytes: usize,
}

impl Connection {
    pub(super) fn new(
        handle: ConnectionHandle,
        inner: quinn_proto::Connection,
        socket: usize,
        control: Control,
        ticket: Ticket,
    ) -> Connection {
        Connection {
            handle,
            inner,
            socket,
            heard_from: (Ipv4Addr::UNSPECIFIED, 0).into(),
            decoder: Decoder::default(),
            timer: None,
            control,
            secret: ticket.secret,
            stage: Stage::Handshake,
            streams: Streams::default(),
            encoder: Encoder::default(),
            losses: Losses::default(),
            has_unsent: false,
            pinged: None,
            next_turn: None,
            arrived: Instant::now(),
            stirred: None,
            sent_bytes: 0,
        }
    }

    /// Quinn is about to get a packet that `arrived` then. If that acknowledges another, the two
    /// have `waited` so long on the hosts.
    pub(super) fn on_packet(&mut self, arrived: Instant, waited: Duration) {
        self.arrived = self.arrived.max(arrived);
        self.stirred.get_or_insert(arrived);
        self.control.lock().waited = waited;
    }

    /// Whether it carries the link's frames.
    pub fn is_ready(&self) -> bool {
        self.stage == Stage::Ready
    }

    /// The share of its packets that the path loses when it has no queue.
    pub fn random_loss(&self) -> f64 {
        self.control.lock().congestion.random_loss()
    }

    /// What its path is known to carry, unless it is saturated.
    pub fn allowance(&self) -> Option<selvedge_net::Allowance> {
        let packet_bytes = HEADER_BYTES + usize::from(self.inner.current_mtu());
        self.control.lock().congestion.allowance(packet_bytes)
    }

    /// Whether the other end has acknowledged every frame that it was given.
    pub fn is_settled(&self) -> bool {
        !self.has_unsent && self.streams.is_written() && self.control.lock().waiting_since.is_none()
    }

    /// When to send a ping, if nothing is acknowledged by then. What is awaited may have been a
    /// probe that quinn has written off.
    fn pings_at(&self) -> Option<Instant> {
        let since = self.control.lock().waiting_since?;
        Some(self.pinged.map_or(since, |pinged| pinged.max(since)) + PING_AFTER)
    }

    pub(super) fn deadline(&mut self) -> Option<Instant> {
        [self.inner.poll_timeout(), self.pings_at(), self.next_turn].into_iter().flatten().min()
    }

    /// Runs its timers, and follows the handshake. Fails if the connection has ended.
    pub fn advance(&mut self, now: Instant) -> io::Result<()> {
        if self.inner.poll_timeout().is_some_and(|due| due <= now) {
            self.inner.handle_timeout(now);
        }
        while let Some(event) = self.inner.poll() {
            match event {
                Event::ConnectionLost { reason } => return Err(reason.into()),
                Event::Connected => self.stage = Stage::Proving,
                _ => continue,
            }
            if self.inner.side().is_client() {
                Streams::open(&mut self.inner, &self.secret)?;
                self.has_unsent = true;
            }
        }
        if self.stage == Stage::Proving {
            self.prove()?;
        }
        if self.pings_at().is_some_and(|due| due <= now) {
            if self.control.lock().waiting_since.is_some_and(|since| since + UNACKNOWLEDGED <= now)
            {
                return Err(ErrorKind::TimedOut.into());
            }
            self.pinged = Some(now);
            self.inner.ping();
        }
        Ok(())
    }

    /// The dialler sends the secret, and the other end repeats it once it has checked it.
    fn prove(&mut self) -> io::Result<()> {
        let shown = Streams::read_first(&mut self.inner)?;
        if shown.is_empty() {
            return Ok(());
        }
        // A hash compares in constant time.
        if blake3::hash(&shown) != blake3::hash(&self.secret) {
            return Err(ErrorKind::PermissionDenied.into());
        }
        if self.inner.side().is_server() {
            Streams::open(&mut self.inner, &self.secret)?;
            self.has_unsent = true;
        }
        self.stage = Stage::Ready;
        Ok(())
    }

    /// Whether it has just been found to lose many packets for a long time, or until it `has_failed`.
    pub fn take_lasting_loss(&mut self, now: Instant, has_failed: bool) -> bool {
        let totals = || {
            let path = self.inner.stats().path;
            Totals { sent: path.sent_packets, lost: path.lost_packets }
        };
        self.losses.review(now, has_failed, totals)
    }

    /// What has arrived of unfinished frames.
    pub fn unfinished(&self) -> usize {
        self.streams.unfinished()
    }

    /// Adds the frames that have arrived to `frames`. Each may have `limit` bytes.
    pub fn read(&mut self, limit: usize, frames: &mut Vec<Frame>) -> io::Result<()> {
        if self.is_ready() { self.streams.read(&mut self.inner, limit, frames) } else { Ok(()) }
    }

    /// Sends what the path allows. Says whether it stopped only to give others their turn.
    pub(super) fn write(
        &mut self,
        now: Instant,
        mut outbox: Option<&mut Outbox>,
        out: &mut Output,
    ) -> bool {
        let (mut sent, mut is_empty, mut is_held_back) = (0, !self.has_unsent, false);
        if let Some(due) = self.next_turn.take().or(self.stirred) {
            let mut state = self.control.lock();
            let (now, due) = (state.time(now), state.time(due));
            state.congestion.on_woken(now, due);
        }
        self.stirred = None;
        while sent < PACKETS_PER_TURN {
            let fed = (outbox.as_deref_mut().filter(|_| self.stage == Stage::Ready))
                .is_some_and(|outbox| self.streams.feed(&mut self.inner, outbox, is_empty));
            self.has_unsent |= fed;
            match self.transmit(now, out) {
                Sent::Packets(packets) => (sent, is_empty) = (sent + packets, false),
                Sent::HeldBack => {
                    is_held_back = true;
                    break;
                }
                Sent::Nothing if is_empty && !fed => break,
                Sent::Nothing => (self.has_unsent, is_empty) = (false, true),
            }
        }
        let is_unfinished = sent >= PACKETS_PER_TURN;
        if !is_held_back && !is_unfinished {
            self.has_unsent = false;
            self.send_parity((self.inner.remote_address(), self.inner.local_ip()), out);
        }
        out.udp.send(out.batch);
        let mut state = self.control.lock();
        let time = state.time(now);
        state.congestion.on_stopped(time, is_held_back || is_unfinished);
        is_unfinished
    }

    fn transmit(&mut self, now: Instant, out: &mut Output) -> Sent {
        let pace = self.control.lock().pace(now);
        let most = self.encoder.room().min(pace.unwrap_or(1) as usize);
        out.packets.clear();
        let transmit = self.inner.poll_transmit(now, most, out.packets);
        let mut state = self.control.lock();
        state.is_paced = false;
        let Some(transmit) = transmit else {
            self.next_turn = pace.err().filter(|_| state.was_asked);
            return if state.was_asked { Sent::HeldBack } else { Sent::Nothing };
        };
        if state.was_asked && state.room() > 0 && pace.is_ok() {
            state.in_flight += transmit.size as u64;
        }
        // Acknowledgements, probes and second tries go without parity.
        let has_frames = self.has_unsent && state.was_asked && pace.is_ok();
        if has_frames {
            state.waiting_since.get_or_insert(now);
            let time = state.time(now);
            state.congestion.on_sent(time, transmit.size as u64);
        }
        let is_protected = has_frames && !state.congestion.is_saturated();
        let loss = state.congestion.random_loss();
        drop(state);
        self.streams.on_sent(transmit.size);
        let way = (transmit.destination, transmit.src_ip);
        let packets =
            out.packets[..transmit.size].chunks(transmit.segment_size.unwrap_or(usize::MAX));
        let count = packets.len();
        for packet in packets {
            let datagram = out.batch.next(out.udp, way, HEADER_BYTES + packet.len());
            self.sent_bytes += IP_AND_UDP_BYTES + HEADER_BYTES + packet.len();
            let start = datagram.len();
            match is_protected {
                true => self.encoder.protected(packet, loss, datagram),
                false => Encoder::unprotected(packet, datagram),
            }
            fec::set_held(&mut datagram[start..], now.saturating_duration_since(self.arrived));
        }
        if self.encoder.room() == 0 {
            self.send_parity(way, out);
        }
        Sent::Packets(count)
    }

    fn send_parity(&mut self, way: Way, out: &mut Output) {
        for (label, symbol) in self.encoder.close() {
            let datagram = out.batch.next(out.udp, way, label.len() + symbol.len());
            self.sent_bytes += IP_AND_UDP_BYTES + label.len() + symbol.len();
            datagram.extend(label);
            datagram.extend(symbol);
        }
    }
}

enum Sent {
    Packets(usize),
    /// By the window or by pacing.
    HeldBack,
    Nothing,
}

/// A socket, and the buffers that all connections share.
pub(super) struct Output<'a> {
    pub udp: &'a Udp,
    pub batch: &'a mut Batch,
    pub packets: &'a mut Vec<u8>,
}
