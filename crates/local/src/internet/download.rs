//! Competing downloads: one endless TCP connection into each site that has one.

use super::hosts::{Hosts, Role};
use anyhow::{Context, Result};
use std::io;
use std::net::{TcpListener, TcpStream};

pub fn start(hosts: &Hosts) -> Result<()> {
    let server = hosts.of(Role::Server);
    let listener = server.namespace.within(|| TcpListener::bind((server.address, 0)))??;
    let address = listener.local_addr()?;
    for host in hosts.all.iter().filter(|host| matches!(host.role, Role::Downloader(_))) {
        let receiver = host.namespace.within(|| TcpStream::connect(address))?;
        let mut receiver = receiver.context("can't start a competing download")?;
        let (mut sender, _) = listener.accept()?;
        std::thread::spawn(move || io::copy(&mut io::repeat(0), &mut sender));
        std::thread::spawn(move || io::copy(&mut receiver, &mut io::sink()));
    }
    Ok(())
}
