//! Addresses as people write them.

use anyhow::{Context, Result};
use std::net::{SocketAddr, ToSocketAddrs};

/// The lowest address of a host, so that every machine picks the same one.
pub(crate) fn resolve(address: &str) -> Result<SocketAddr> {
    let lowest = || address.to_socket_addrs()?.min().context("the host has no address");
    lowest().with_context(|| format!("can't resolve {address:?} as HOST:PORT"))
}
