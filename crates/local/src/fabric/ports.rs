//! Ports that stay a fabric's own while its peers come and go.

use anyhow::{Context, Result, ensure};
use selvedge_types::Rng;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;

/// Below Linux's ephemeral range, so that no outgoing connection takes a dead peer's port.
const RANGE: Range<u16> = 10_240..32_768;
const BLOCK: u16 = 32;

/// Each peer has a port for links and one for HTTP.
const PEERS_PER_BLOCK: usize = BLOCK as usize / 2;

/// The port for links of a peer that has a host to itself.
const USUAL: u16 = 7400;

/// Where each peer listens.
pub enum Ports {
    /// Blocks of ports. A UDP socket on the last port of each keeps other fabrics from choosing
    /// it, and the kernel releases that however this process ends.
    Loopback(Vec<(u16, UdpSocket)>),
    /// Each peer's address on an emulated network.
    Hosts(Vec<Ipv4Addr>),
}

fn loopback(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

/// Claims a block, if the ports of so many `peers` are free in it.
fn claim(first: u16, peers: usize) -> Result<(u16, UdpSocket)> {
    let taken = |port| move || format!("port {port} is in use");
    ensure!(RANGE.contains(&first), "port {first} is not from {} to {}", RANGE.start, RANGE.end);
    let marker =
        UdpSocket::bind(loopback(first + BLOCK - 1)).with_context(taken(first + BLOCK - 1))?;
    for port in first..first + 2 * peers.min(PEERS_PER_BLOCK) as u16 {
        TcpListener::bind(loopback(port)).with_context(taken(port))?;
    }
    Ok((first, marker))
}

impl Ports {
    /// Claims free ports for `peers` peers. They are drawn at random, which makes it unlikely
    /// that they are those of a fabric that is stopped just now.
    pub fn choose(peers: usize, rng: &mut Rng) -> Result<Ports> {
        let mut firsts: Vec<_> = RANGE.step_by(BLOCK.into()).collect();
        rng.shuffle(&mut firsts);
        let wanted = peers.div_ceil(PEERS_PER_BLOCK);
        let free = firsts.into_iter().filter_map(|first| claim(first, PEERS_PER_BLOCK).ok());
        let blocks: Vec<_> = free.take(wanted).collect();
        let room = blocks.len() * PEERS_PER_BLOCK;
        ensure!(room >= peers, "this machine has free ports for {room} peers, not {peers}");
        Ok(Ports::Loopback(blocks))
    }

    /// Claims the blocks that [`Ports::blocks`] gave before. A listener on a port that no peer
    /// needs is no obstacle, so it can keep the block for a fabric that is stopped.
    pub fn reclaim(blocks: &[u16], peers: usize) -> Result<Ports> {
        ensure!(blocks.len() * PEERS_PER_BLOCK >= peers, "there are too few for {peers} peers");
        Ok(Ports::Loopback(blocks.iter().map(|&it| claim(it, peers)).collect::<Result<_>>()?))
    }

    /// The first port of each block.
    pub fn blocks(&self) -> Vec<u16> {
        match self {
            Ports::Loopback(blocks) => blocks.iter().map(|(first, _)| *first).collect(),
            Ports::Hosts(_) => Vec::new(),
        }
    }

    pub fn links(&self, peer: usize) -> SocketAddr {
        match self {
            Ports::Loopback(blocks) => {
                loopback(blocks[peer / PEERS_PER_BLOCK].0 + (peer % PEERS_PER_BLOCK * 2) as u16)
            }
            Ports::Hosts(hosts) => (hosts[peer], USUAL).into(),
        }
    }

    pub fn http(&self, peer: usize) -> SocketAddr {
        let links = self.links(peer);
        SocketAddr::new(links.ip(), links.port() + 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_fabrics_with_the_same_draw_get_different_ports() {
        let first = Ports::choose(40, &mut Rng::new(1)).unwrap();
        let second = Ports::choose(40, &mut Rng::new(1)).unwrap();
        assert!(first.blocks().iter().all(|block| !second.blocks().contains(block)));
        let error = Ports::reclaim(&first.blocks(), 40).err().unwrap();
        assert!(error.to_string().contains("is in use"), "{error}");
    }

    #[test]
    fn a_listener_on_a_spare_port_keeps_a_block_for_its_fabric() {
        let blocks = |ports: Result<Ports>| ports.unwrap().blocks();
        let running = Ports::choose(3, &mut Rng::new(2)).unwrap();
        let own = running.blocks();
        let _kept = TcpListener::bind(loopback(own[0] + BLOCK - 1)).unwrap();
        drop(running);
        assert_ne!(blocks(Ports::choose(3, &mut Rng::new(2))), own);
        assert_eq!(blocks(crate::fabric::folder::once_released(|| Ports::reclaim(&own, 3))), own);
    }
}
