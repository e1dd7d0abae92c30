//! Probe links, whose bytes the other machine acknowledges whether or not its process runs.

use super::clock::{MILLISECOND, Nanos};
use super::conditions::{Life, NodeId};
use super::links::{FIRST_RETRANSMISSION, STALL_TIMEOUT, Wire};
use super::mailer::{Happening, Packet};
use super::wan::WanCx;
use selvedge_peer::Input;
use selvedge_types::net::{Ack, Endpoint, KernelProbe};
use selvedge_types::{Duration, Table, Time};

/// TCP's window after a loss. Beyond it only retransmissions leave.
const MOST_UNACKNOWLEDGED: u32 = 3;
/// The longest that Linux holds back an acknowledgement on such a link.
const DELAYED_ACK: Nanos = 40 * MILLISECOND;
const PACKET_BYTES: u64 = 53;

#[derive(Default)]
struct Link {
    /// Which start of the other process it leads to.
    boot: u32,
    opens_at: Nanos,
    unacknowledged: u32,
    first_unacknowledged: Nanos,
    last_sent: Nanos,
    /// The round trip with its queues, smoothed as TCP does.
    timed: Option<Nanos>,
    is_heard: bool,
    is_reset: bool,
}

#[derive(Default)]
pub struct ProbeLinks(Table<NodeId, Link>);

impl ProbeLinks {
    /// Gives the report, if there is one.
    pub fn carry_out(&mut self, wire: &mut Wire, probe: KernelProbe) -> Option<Input> {
        let (KernelProbe::Send(to) | KernelProbe::Close(to)) = probe;
        let node = wire.net.node(Endpoint::Peer(to))?;
        if let KernelProbe::Close(_) = probe {
            self.0.remove(&node);
            return None;
        }
        Some(Input::Probed { to, ack: self.probe(wire, node) })
    }

    fn probe(&mut self, wire: &mut Wire, to: NodeId) -> Ack {
        let (net, now, host) = (wire.net, wire.now, wire.net.host(to));
        let round_trip = 2 * net.latency(wire.me, to);
        let has_ended = |it: &Link| {
            it.is_reset || it.unacknowledged > 0 && now > it.first_unacknowledged + STALL_TIMEOUT
        };
        let Some(link) = self.0.get_mut(&to).filter(|link| !has_ended(link)) else {
            self.0.remove(&to);
            let is_open = host.life == Life::Running && net.nat(to, wire.me).is_none();
            if is_open && gets_through(wire, to) && !net.is_cut(to, wire.me) {
                let link = Link { boot: host.boot, opens_at: now + round_trip, ..Link::default() };
                self.0.insert(to, link);
            }
            return Ack::Unlinked;
        };
        if now < link.opens_at {
            return Ack::Unlinked;
        }
        let is_seen = std::mem::take(&mut link.is_heard) || link.unacknowledged == 0;
        if link.unacknowledged == 0 {
            link.first_unacknowledged = now;
        }
        if link.unacknowledged < MOST_UNACKNOWLEDGED
            || now >= link.last_sent + FIRST_RETRANSMISSION + round_trip
        {
            (link.unacknowledged, link.last_sent) = (link.unacknowledged + 1, now);
            let is_gone = host.boot != link.boot || host.life == Life::Exited;
            let is_turned_away = net.cuts_refuse && net.is_cut(wire.me, to);
            link.is_reset = is_turned_away || is_gone && gets_through(wire, to);
            let probe = Happening::Probe { from: wire.me, boot: wire.boot, sent: now };
            send(wire, 0, Packet { to, boot: link.boot, happening: probe });
        }
        if is_seen {
            Ack::Seen { round_trip: Duration::from_nanos(link.timed.unwrap_or(round_trip)) }
        } else {
            Ack::Missing
        }
    }

    pub fn on_ack(&mut self, from: NodeId, sent: Nanos, now: Nanos) {
        if let Some(link) = self.0.get_mut(&from) {
            let taken = (now - sent).saturating_sub(DELAYED_ACK);
            link.timed = Some(link.timed.map_or(taken, |usual| (7 * usual + taken) / 8));
            (link.unacknowledged, link.is_heard) = (0, true);
        }
    }
}

/// Answers a probe from this start of `to`.
pub fn acknowledge(wire: &mut Wire, to: NodeId, boot: u32, sent: Nanos) {
    let happening = Happening::ProbeAck { from: wire.me, sent };
    send(wire, DELAYED_ACK, Packet { to, boot, happening });
}

fn gets_through(wire: &mut Wire, to: NodeId) -> bool {
    let (net, me) = (wire.net, wire.me);
    let (here, there) = (net.host(me).site as usize, net.host(to).site as usize);
    let is_lost = net.internet.as_ref().filter(|_| here != there).is_some_and(|internet| {
        internet.loss.happens(wire.rng) || internet.is_in_burst(here, there, Time(wire.now))
    });
    !is_lost && net.passes(me, to, wire.rng)
}

fn send(wire: &mut Wire, wait: Nanos, packet: Packet) {
    let (net, me, to) = (wire.net, wire.me, packet.to);
    if !gets_through(wire, to) {
        return;
    }
    match wire.wan.as_mut().filter(|wan| wan.carries(net, me, to)) {
        Some(wan) => wan.send_small(
            WanCx { net, mailer: wire.mailer, now: wire.now },
            wait,
            PACKET_BYTES,
            me,
            packet,
        ),
        None => {
            wire.mailer.wan_bytes += if net.is_far(me, to) { PACKET_BYTES } else { 0 };
            let at = wire.now + wait + net.latency(me, to);
            wire.mailer.send(net, at, to, packet.boot, packet.happening);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_acknowledgement_is_timed_from_its_own_probe() {
        let (round_trip, mut links) = (177 * MILLISECOND, ProbeLinks::default());
        let arrives = round_trip + DELAYED_ACK;
        let last_sent = arrives - DELAYED_ACK - 7 * MILLISECOND;
        links.0.insert(1, Link { unacknowledged: 1, last_sent, ..Link::default() });
        links.on_ack(1, 0, arrives);
        assert_eq!(links.0[&1].timed, Some(round_trip));
    }
}
