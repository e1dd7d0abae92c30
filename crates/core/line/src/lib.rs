//! What a line between sites can take: how fast to send on it, and how much parity mends its losses.
#![no_std]

extern crate alloc;

mod allowance;
pub mod congestion;
pub mod fec;

pub use allowance::Allowance;

/// What every path that carries QUIC also carries.
pub const MOST_BYTES: usize = 1200;
/// A piece is as large as its path allows, up to this.
pub const MOST_PIECE_BYTES: usize = 60_000;

/// A link that loses fewer than one of so many packets counts as lossless. Loss then delays far
/// under 1% of requests, even by TCP.
pub const LOSSLESS_PACKETS: u32 = 2000;

/// A TCP segment of this size is a jumbo frame.
pub const JUMBO_BYTES: u32 = 8000;
