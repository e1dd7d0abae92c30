//! The sending half of a link that crosses a line: what waits, what is in flight and what is lost.

use super::cubic::Cubic;
use super::flight::{Content, Flight, PAYLOAD_BYTES, Packets, Receipt};
use super::parity::Group;
use super::transport::Transport;
use crate::world::clock::{MILLISECOND, NEVER, Nanos, SECOND, nanos};
use crate::world::conditions::{Conditions, NodeId};
use crate::world::links::{FIRST_REDIAL, FIRST_RETRANSMISSION, STALL_TIMEOUT, Wire};
use crate::world::mailer::Happening;
use selvedge_net::congestion::Congestion;
use selvedge_net::transport::{DISTANT, MOST_SOCKET_BYTES, is_stale, socket_bytes};
use selvedge_scenario::Share;
use selvedge_types::net::{Frame, Lane};
use selvedge_types::{Duration, Table, Time};
use std::{collections::VecDeque, slice};

/// What a round trip of a handshake carries.
const HANDSHAKE_BYTES: u64 = 700;
const QUIC_ACK_DELAY: Nanos = 10 * MILLISECOND;
/// The live adapter pings a connection that has heard nothing for so long.
const QUIC_PING: Nanos = SECOND;

/// A frame, or the start of one.
struct Part {
    bytes: u64,
    /// The frame, if this is its end.
    frame: Option<Happening>,
    /// A frame of the bulk lane, until it begins to go.
    waiting: Option<Frame>,
    /// When it was queued.
    since: Nanos,
}

/// Lost bytes of a piece.
#[derive(Clone, Copy)]
struct Hole {
    piece: u32,
    bytes: u64,
    sent_at: Nanos,
    /// When the sender notices, unless something that it sent later is acknowledged first.
    due: Nanos,
    is_revealed: bool,
}

pub struct Flow {
    id: u64,
    /// The other end, and which start of it.
    to: (NodeId, u32),
    transport: Box<dyn Transport>,
    /// The round trips left before frames may go.
    handshakes: u64,
    lanes: [VecDeque<Part>; 3],
    socket: VecDeque<Part>,
    /// The bytes in the lanes and the socket.
    unsent: u64,
    in_flight: u64,
    /// Holes that the sender has yet to notice, and those that it is to send again.
    unnoticed: Vec<Hole>,
    noticed: VecDeque<Hole>,
    pieces: u32,
    /// Smoothed.
    round_trip: Nanos,
    /// Timeouts since anything was acknowledged.
    timeouts: u32,
    /// When something was last acknowledged, or the flow last began to wait for that.
    progress_at: Nanos,
    /// When its QUIC connection is ready, if it has asked for one.
    quic_at: Nanos,
    group: Group,
    /// When its last flight reaches the other site.
    arrives_at: Nanos,
    /// The earliest `Pump` on its way.
    pump_at: Nanos,
}

/// Takes up to `most` bytes from the front of `parts`.
fn take(parts: &mut VecDeque<Part>, most: u64) -> Option<Part> {
    let first = parts.front_mut().filter(|_| most > 0)?;
    if first.bytes <= most {
        return parts.pop_front();
    }
    (first.bytes, first.waiting) = (first.bytes - most, None);
    Some(Part { bytes: most, frame: None, waiting: None, since: first.since })
}

/// Drops the stale frames at the front of a lane, and gives their size.
fn drop_stale(parts: &mut VecDeque<Part>, now: Nanos) -> u64 {
    let mut dropped = 0;
    while let Some(Part { bytes, waiting: Some(frame), since, .. }) = parts.front()
        && let sojourn = Duration::from_nanos(now.saturating_sub(*since))
        && is_stale(frame, sojourn, usize::MAX)
        && is_stale(frame, sojourn, parts.iter().skip(1).map(|it| it.bytes as usize).sum())
    {
        dropped += bytes;
        parts.pop_front();
    }
    dropped
}

impl Flow {
    /// A flow to this start of `to`, if a line lies on the way.
    pub fn open(wire: &mut Wire, to: NodeId, boot: u32, handshakes: u64) -> Option<Box<Flow>> {
        let wan = wire.wan.as_mut().filter(|wan| wan.carries(wire.net, wire.me, to))?;
        wan.flows += 1;
        Some(Box::new(Flow {
            id: u64::from(wire.mailer.site) << 48 | wan.flows,
            to: (to, boot),
            transport: Box::new(Cubic::default()),
            handshakes,
            lanes: Default::default(),
            socket: VecDeque::new(),
            unsent: 0,
            in_flight: 0,
            unnoticed: Vec::new(),
            noticed: VecDeque::new(),
            pieces: 0,
            round_trip: 2 * wire.net.latency(wire.me, to),
            timeouts: 0,
            progress_at: wire.now,
            quic_at: NEVER,
            group: Group::default(),
            arrives_at: 0,
            pump_at: NEVER,
        }))
    }

    /// The bytes that the socket has had no room for.
    pub fn unsent(&self) -> u64 {
        self.unsent.saturating_sub(if self.transport.has_streams() {
            0
        } else {
            self.socket_bytes()
        })
    }

    /// How long the oldest frame of the data lane has waited, once the link is open.
    pub fn queued(&self, now: Nanos) -> Duration {
        let oldest = self.lanes[Lane::Data as usize].front().filter(|_| self.handshakes == 0);
        Duration::from_nanos(oldest.map_or(0, |part| now.saturating_sub(part.since)))
    }

    /// What the live adapter lets wait in a socket, where no lane can pass it. That is a batch in
    /// the kernel, and on average half of the next, which has been encrypted.
    fn socket_bytes(&self) -> u64 {
        let window = usize::try_from(self.transport.window()).unwrap_or(usize::MAX);
        let is_distant = self.round_trip >= nanos(DISTANT);
        (if is_distant { socket_bytes(window) } else { MOST_SOCKET_BYTES }) as u64 * 3 / 2
    }

    pub fn congestion(&self) -> Option<&Congestion> {
        self.transport.congestion()
    }

    pub fn arrives_at(&self) -> Nanos {
        self.arrives_at
    }

    /// Sets up a QUIC connection in the background, if the path is distant and passes UDP.
    pub fn ask_for_quic(&mut self, wire: &Wire) {
        let (net, me, to) = (wire.net, wire.me, self.to.0);
        let passes_udp = |here, there| net.gateway(here, there).is_some_and(|gateway| gateway.udp);
        let is_distant = 2 * net.latency(me, to) >= nanos(DISTANT);
        if self.quic_at == NEVER && is_distant && passes_udp(me, to) && passes_udp(to, me) {
            self.quic_at = wire.now + (self.handshakes + 1) * self.round_trip;
        }
    }

    /// Trades what it has learned with the other links to the same site, if it leads to a peer.
    pub fn share(&mut self, net: &Conditions, sites: &mut Table<u32, Congestion>) {
        if self.transport.has_streams() && self.to.0 < net.peers {
            let known = sites.entry(net.host(self.to.0).site);
            self.transport.share(known.or_insert_with(|| Congestion::new(Time(0))));
        }
    }

    /// Whether QUIC is ready, and waits only for TCP to deliver what it has taken.
    fn is_moving(&self, now: Nanos) -> bool {
        now >= self.quic_at && self.handshakes == 0 && !self.transport.has_streams()
    }

    /// Queues a frame of `bytes`. Those of one batch leave together.
    pub fn push(&mut self, wire: &mut Wire, lane: usize, bytes: u64, frame: Frame, toll: u32) {
        let waiting = (lane == Lane::Bulk as usize).then(|| frame.clone());
        let frame = Happening::Frame { from: wire.me, boot: wire.boot, toll, parcel: frame.into() };
        if self.unsent + self.in_flight == 0 && self.noticed.is_empty() {
            let idle = wire.now.saturating_sub(self.progress_at);
            self.transport.resume(idle, FIRST_RETRANSMISSION + self.round_trip);
            self.progress_at += idle;
        }
        self.lanes[lane].push_back(Part { bytes, frame: Some(frame), waiting, since: wire.now });
        self.unsent += bytes;
        self.pump_by(wire, wire.now);
    }

    fn pump_by(&mut self, wire: &mut Wire, at: Nanos) {
        if at < self.pump_at {
            self.pump_at = at;
            wire.mailer.send(wire.net, at, wire.me, wire.boot, Happening::Pump { to: self.to.0 });
        }
    }

    /// Takes in what became of a flight. [`Flow::pump`] is to follow.
    pub fn hear(&mut self, now: Nanos, receipt: Receipt) {
        let Receipt { flow, piece, sent_at, arrived, lost, restored, is_tail_lost } = receipt;
        if flow != self.id {
            return;
        }
        // A real sender allows a quarter of a round trip for packets that are only late.
        let revealed_at = now + self.round_trip / 4;
        if arrived > 0 {
            (self.progress_at, self.timeouts) = (self.progress_at.max(now), 0);
            self.in_flight -= u64::from(arrived);
            self.round_trip = (7 * self.round_trip + now - sent_at) / 8;
            self.transport.acknowledged(now, arrived.into(), now - sent_at);
            (0..restored).for_each(|_| self.transport.lost(now, sent_at, PAYLOAD_BYTES));
            self.handshakes = self.handshakes.saturating_sub(1);
            for hole in &mut self.unnoticed {
                (hole.due, hole.is_revealed) = (hole.due.min(revealed_at), true);
            }
        }
        if lost > 0 {
            let is_revealed = arrived > 0 && !is_tail_lost;
            let due = if is_revealed { revealed_at } else { sent_at + self.timeout() };
            self.unnoticed.push(Hole { piece, bytes: lost.into(), sent_at, due, is_revealed });
        }
    }

    /// How long the sender waits for an answer before it sends again.
    fn timeout(&self) -> Nanos {
        let first = match self.timeouts {
            _ if self.handshakes > 1 => FIRST_REDIAL,
            timeouts if self.transport.has_streams() => {
                let first = 3 * self.round_trip / 2 + QUIC_ACK_DELAY;
                return (first << timeouts.min(16)).min(QUIC_PING.max(first));
            }
            // A tail loss probe. A lone packet's acknowledgement may have been delayed.
            0 if self.in_flight > PAYLOAD_BYTES => 2 * self.round_trip + 2 * MILLISECOND,
            _ => FIRST_RETRANSMISSION + self.round_trip,
        };
        (first << self.timeouts.saturating_sub(1).min(16)).min(60 * SECOND)
    }

    /// Sends what is due and allowed. Returns whether the link still stands.
    pub fn pump(&mut self, wire: &mut Wire) -> bool {
        let now = wire.now;
        if self.pump_at <= now {
            self.pump_at = NEVER;
        }
        if !self.unnoticed.is_empty() && now >= self.progress_at + STALL_TIMEOUT {
            return false;
        }
        for hole in self.unnoticed.extract_if(.., |hole| hole.is_revealed && hole.due <= now) {
            self.in_flight -= hole.bytes;
            self.transport.lost(now, hole.sent_at, hole.bytes);
            self.noticed.push_back(hole);
        }
        if let Some(first) = self.unnoticed.iter().position(|hole| hole.due <= now) {
            self.probe(wire, first);
        }
        let is_drained = self.in_flight == 0 && self.socket.is_empty() && self.noticed.is_empty();
        if is_drained && self.is_moving(now) {
            self.transport = Box::new(Congestion::new(Time(now)));
        }
        while self.send_next(wire) {}
        self.transport.stopped(now, self.unsent > 0 || !self.noticed.is_empty());
        if let Some(due) = self.unnoticed.iter().map(|hole| hole.due).min() {
            self.pump_by(wire, due.min(self.progress_at + STALL_TIMEOUT));
        }
        true
    }

    /// After a timeout, a real sender tries a packet or two of the `first` hole, whatever its window.
    /// All else waits until one of those is answered, or for a longer timeout.
    fn probe(&mut self, wire: &mut Wire, first: usize) {
        let packets = if self.transport.has_streams() { 2 } else { 1 };
        let Hole { piece, bytes, sent_at, .. } = self.unnoticed[first];
        let bytes = bytes.min(packets * PAYLOAD_BYTES);
        self.unnoticed[first].bytes -= bytes;
        self.unnoticed.retain(|hole| hole.bytes > 0);
        (self.in_flight, self.timeouts) = (self.in_flight - bytes, self.timeouts + 1);
        self.transport.lost(wire.now, sent_at, bytes);
        if self.timeouts > 1 {
            self.transport.timed_out(wire.now);
        }
        let next = wire.now + self.timeout();
        self.unnoticed.iter_mut().filter(|it| !it.is_revealed).for_each(|hole| hole.due = next);
        self.launch(wire, piece, bytes, None);
    }

    /// Sends one flight, if there is one that the window allows.
    fn send_next(&mut self, wire: &mut Wire) -> bool {
        let Some(wan) = wire.wan else { return false };
        let largest = wan.flight_packets(wire.net, wire.me, self.to.0) * PAYLOAD_BYTES;
        let room = self.transport.window().saturating_sub(self.in_flight);
        if room < PAYLOAD_BYTES || self.unsent == 0 && self.noticed.is_empty() {
            return false;
        }
        let most = match self.transport.pace(wire.now) {
            Ok(paced) => largest.min(paced.min(room / PAYLOAD_BYTES) * PAYLOAD_BYTES),
            Err(turn) => {
                self.pump_by(wire, turn.max(wire.now + 1));
                return false;
            }
        };
        if let Some(hole) = self.noticed.front_mut() {
            let (piece, bytes) = (hole.piece, hole.bytes.min(most));
            hole.bytes -= bytes;
            self.noticed.pop_front_if(|hole| hole.bytes == 0);
            self.launch(wire, piece, bytes, None);
            return true;
        }
        let (bytes, content) = match self.handshakes {
            0 => self.next_piece(wire.now, most),
            _ => (if self.in_flight == 0 { HANDSHAKE_BYTES } else { 0 }, Content::default()),
        };
        if bytes > 0 {
            self.pieces += 1;
            self.launch(wire, self.pieces, bytes, Some(content));
        }
        bytes > 0
    }

    /// Takes up to `most` unsent bytes, from the most urgent lane or through TCP's socket.
    fn next_piece(&mut self, now: Nanos, most: u64) -> (u64, Content) {
        let has_streams = self.transport.has_streams();
        if !has_streams && !self.is_moving(now) {
            let mut room = (most + self.socket_bytes())
                .saturating_sub(self.socket.iter().map(|part| part.bytes).sum::<u64>());
            while let Some(part) = self.lanes.iter_mut().find_map(|lane| take(lane, room)) {
                room -= part.bytes;
                self.socket.push_back(part);
            }
        }
        let (mut bytes, mut content) = (0, Content::default());
        let sources =
            if has_streams { &mut self.lanes[..] } else { slice::from_mut(&mut self.socket) };
        for (stream, parts) in sources.iter_mut().enumerate() {
            while let Some(part) = {
                self.unsent -= if has_streams { drop_stale(parts, now) } else { 0 };
                take(parts, most - bytes)
            } {
                bytes += part.bytes;
                content.streams |= 1 << stream;
                content.frames.extend(part.frame);
            }
        }
        self.unsent -= bytes;
        (bytes, content)
    }

    /// Puts a flight through the sender's lines and the internet's loss.
    fn launch(&mut self, wire: &mut Wire, piece: u32, bytes: u64, content: Option<Content>) {
        let (net, me, (to, boot)) = (wire.net, wire.me, self.to);
        let (Some(wan), Some(internet)) = (&mut *wire.wan, &net.internet) else { return };
        // A handshake also fails if its answer is lost.
        let loss = Share(internet.loss.0 << u32::from(self.handshakes > 0));
        let mut packets = Packets::of(bytes);
        let waiting = (bytes + self.unsent).div_ceil(PAYLOAD_BYTES);
        self.group.open(&*self.transport, waiting, loss, wire.rng);
        self.group.protect(&mut packets);
        self.transport.sent(wire.now, bytes);
        let lines = wan.outwards(net, me, to).into_iter().flatten();
        let left_at = lines.fold(wire.now, |at, line| packets.cross(line, at));
        wan.overflows += packets.sent - packets.left;
        if net.is_far(me, to) {
            wire.mailer.wan_bytes += packets.bytes();
            let (here, there) = (net.host(me).site as usize, net.host(to).site as usize);
            self.group.lose(&mut packets, loss, wire.rng);
            if internet.is_in_burst(here, there, Time(left_at)) {
                packets.truncate(0);
            }
        }
        if net.host(to).boot != boot || !net.passes(me, to, wire.rng) {
            packets.truncate(0);
        }
        self.in_flight += bytes;
        let jitter = wire.mailer.jitter(net.latency(me, to), wire.rng);
        self.arrives_at = self.arrives_at.max(left_at + net.delay(me, to, left_at) + jitter);
        let (flow, sent_at) = (self.id, wire.now);
        let flight =
            Flight { from: me, boot: wire.boot, flow, sent_at, piece, bytes, packets, content };
        wire.mailer.send(net, self.arrives_at, to, boot, Happening::Flight(Box::new(flight)));
    }
}
