//! A log that nobody reads does not stop its peer.

use crate::support::{Fabric, eventually};
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

#[test]
fn a_peer_serves_while_its_log_is_full() {
    let fabric = Fabric::up(env!("CARGO_BIN_EXE_selvedge"), &["--peers=3"]);
    let (mut log, _unread) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(&[b'x'; 1024]).is_ok() {}
    log.set_nonblocking(false).unwrap();

    fabric.stop(0);
    let words = fabric.peer(0)["command"].as_array().unwrap();
    let words: Vec<_> = words.iter().map(|word| word.as_str().unwrap()).collect();
    let mut peer = fabric.command(&words[1..]).stderr(OwnedFd::from(log)).spawn().unwrap();
    let is_ready = || fabric.json(&["status", "peer-0"])["ready"] == true;
    eventually("the peer's return", || {
        fabric.run(&["status", "peer-0"]).status.success() && is_ready()
    });
    peer.kill().and_then(|()| peer.wait()).unwrap();
}
