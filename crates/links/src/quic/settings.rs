//! How quinn is set up.

use super::control::Control;
use super::streams::STREAMS;
use quinn_proto::{AckFrequencyConfig, MtuDiscoveryConfig, TransportConfig, VarInt};
use selvedge_net::congestion::{FIRST_ROUND_TRIP, LARGEST_WINDOW};
use selvedge_net::fec::HEADER_BYTES;
use selvedge_types::net::KEEPALIVE;
use std::sync::Arc;
use std::time::Duration;

/// What fits a packet of 1,500 bytes, behind IPv6's and UDP's headers.
const LARGEST_DATAGRAM: u16 = 1452;
const IDLE_MS: u32 = 60_000;
const _: () = assert!(2 * KEEPALIVE.as_millis() < IDLE_MS as u128, "one keepalive may be lost");
/// An acknowledgement costs as much CPU as any packet, so one waits for so many, or so long.
const PACKETS_PER_ACK: u32 = 12;
const ACK_DELAY: Duration = Duration::from_millis(10);
/// A packet counts as lost only when its group's parity has had the chance to restore it.
const REORDERING: u32 = 48;

/// What a client may have on its way, or waiting to be read, in all its streams together.
const CLIENT_WINDOW: u32 = 16 << 20;

/// How this end comes by a connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    Dialled,
    FromPeer,
    FromClient,
}

pub fn transport(control: Control, origin: Origin) -> Arc<TransportConfig> {
    let mut acks = AckFrequencyConfig::default();
    acks.ack_eliciting_threshold((PACKETS_PER_ACK - 1).into())
        .max_ack_delay(Some(ACK_DELAY))
        .reordering_threshold((REORDERING - 1).into());
    let mut discovery = MtuDiscoveryConfig::default();
    discovery.upper_bound(LARGEST_DATAGRAM - HEADER_BYTES as u16);
    let mut config = TransportConfig::default();
    config
        .congestion_controller_factory(Arc::new(control))
        .max_concurrent_bidi_streams(0_u8.into())
        .max_concurrent_uni_streams(STREAMS.into())
        // A stream's window also covers what waits behind a loss.
        .stream_receive_window(VarInt::from_u32(2 * LARGEST_WINDOW as u32))
        .receive_window(if origin == Origin::FromClient {
            CLIENT_WINDOW.into()
        } else {
            VarInt::MAX
        })
        .send_window(u64::from(STREAMS) * 2 * LARGEST_WINDOW)
        .datagram_receive_buffer_size(None)
        .packet_threshold(REORDERING)
        .ack_frequency_config(Some(acks))
        .mtu_discovery_config(Some(discovery))
        .initial_rtt(FIRST_ROUND_TRIP)
        .keep_alive_interval((origin == Origin::Dialled).then_some(KEEPALIVE))
        .max_idle_timeout(Some(VarInt::from_u32(IDLE_MS).into()));
    Arc::new(config)
}
