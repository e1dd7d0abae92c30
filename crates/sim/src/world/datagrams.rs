//! Datagrams, which are lost, repeated and overtaken, and a cheap stand-in for their cipher.

use super::clock::{MICROSECOND, MILLISECOND, Nanos};
use super::conditions::Life;
use super::links::Wire;
use super::mailer::Happening;
use selvedge_net::datagram::{Cipher, Keyring, Nonce, TAG_BYTES};
use selvedge_types::net::{Card, Datagram, Endpoint};
use selvedge_types::{Hash, Time};
use std::sync::Arc;

/// IP's and UDP's.
const HEADER_BYTES: u64 = 28;
/// One datagram in so many comes once more, up to [`LATEST`] later. On a host that loses packets,
/// one in [`ERRATIC`] does, and as many are held up.
const REPEATED: u64 = 512;
const ERRATIC: u64 = 8;
const LATEST: Nanos = 700 * MILLISECOND;

pub fn send(wire: &mut Wire, Datagram { to, bytes, copies, .. }: Datagram) {
    let (net, me, toll) = (wire.net, wire.me, wire.host.packet_us);
    wire.now += u64::from(toll) * MICROSECOND * wire.slowness / 100;
    wire.mailer.packets += u64::from(copies);
    let Some(to) = net.node(Endpoint::Peer(to)) else { return };
    let (here, there, size) = (net.host(me), net.host(to), bytes.len() as u64 + HEADER_BYTES);
    let is_blocked =
        [net.gateway(me, to), net.gateway(to, me)].into_iter().flatten().any(|it| !it.udp)
            || net.nat(to, me).is_some()
            || there.life != Life::Running;
    let is_erratic = here.loss + there.loss > 0;
    let mut delay = wire.mailer.jitter(net.latency(me, to), wire.rng);
    if is_erratic && wire.rng.one_in(ERRATIC) {
        delay += wire.rng.below(LATEST);
    }
    let (mut arrived, mut at) = (0, 0);
    for _ in 0..copies {
        let left = match wire.wan {
            Some(wan) => wan.send_packet(net, wire.now, me, to, size),
            None => Some(wire.now),
        };
        let Some(left) = left else { continue };
        wire.mailer.wan_bytes += if net.is_far(me, to) { size } else { 0 };
        let is_lost = net.internet.as_ref().is_some_and(|internet| {
            internet.loss.happens(wire.rng)
                || internet.is_in_burst(here.site as usize, there.site as usize, Time(left))
        });
        if !is_blocked && !is_lost && net.passes(me, to, wire.rng) {
            (arrived, at) = (arrived + 1, left + net.delay(me, to, left) + delay);
        }
    }
    let is_repeated = wire.rng.one_in(if is_erratic { ERRATIC } else { REPEATED });
    let again = is_repeated.then(|| (at + wire.rng.below(LATEST), 1));
    // Copies leave in one write, and are read together.
    for (at, copies) in [(at, arrived)].into_iter().chain(again).filter(|_| arrived > 0) {
        let mut happening = Happening::Datagram { toll, bytes: bytes.clone(), copies };
        if wire.wan.is_some() {
            let bytes = size * u64::from(copies);
            happening = Happening::Inbound { from: me, bytes, content: Box::new(happening) };
        }
        wire.mailer.send(net, at, to, there.boot, happening);
    }
}

/// Hides nothing, but takes only what was sealed under the same label.
pub struct StandInKeyring(Card);

impl StandInKeyring {
    pub fn new(seed: u64) -> StandInKeyring {
        StandInKeyring(Card {
            key: Hash::of(&seed.to_le_bytes()).0,
            eras: [0].into_iter().collect(),
        })
    }
}

impl Keyring for StandInKeyring {
    fn card(&self) -> &Card {
        &self.0
    }

    fn agree(&self, _: &Card, sealing: &[u8], opening: &[u8]) -> Option<Arc<dyn Cipher>> {
        let tag = |label| *Hash::of(label).0.first_chunk().expect("a hash is longer than a tag");
        Some(Arc::new(Tags { sealing: tag(sealing), opening: tag(opening) }))
    }
}

struct Tags {
    sealing: [u8; TAG_BYTES],
    opening: [u8; TAG_BYTES],
}

impl Cipher for Tags {
    fn seal(&self, _: Nonce, _: &[u8], _: &mut [u8]) -> [u8; TAG_BYTES] {
        self.sealing
    }

    fn open(&self, _: Nonce, _: &[u8], sealed: &mut [u8]) -> bool {
        sealed.ends_with(&self.opening)
    }
}
