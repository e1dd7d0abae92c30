//! 4,000 hosts do nothing but send 100 bytes to one of 8 neighbours, ten times a second.
//!
//! Run `cargo run --release` in this folder, so that its configuration applies.

use madsim::time::sleep;
// The simulator's module exists only under `--cfg madsim`, so no build opens real sockets.
use madsim::{net::UdpSocket, runtime::Runtime};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

const HOSTS: u32 = 4000;
const NEIGHBOURS: [u32; 8] = [1, 2, 3, 5, 8, 13, 21, 34];

static DELIVERED: AtomicU64 = AtomicU64::new(0);

fn address(host: u32) -> SocketAddr {
    (Ipv4Addr::from_bits(0x0a00_0001 + host % HOSTS), 9000).into()
}

async fn run_host(host: u32) {
    let socket = Arc::new(UdpSocket::bind(address(host)).await.expect("the address is its own"));
    let receiver = socket.clone();
    madsim::task::spawn(async move {
        let mut buffer = [0; 100];
        while receiver.recv_from(&mut buffer).await.is_ok() {
            DELIVERED.fetch_add(1, Relaxed);
        }
    });
    sleep(Duration::from_millis((host % 100).into())).await;
    let mut period = madsim::time::interval(Duration::from_millis(100));
    for step in NEIGHBOURS.into_iter().cycle() {
        period.tick().await;
        socket.send_to(address(host + step), &[1; 100]).await.expect("nothing fails here");
    }
}

fn main() {
    let mut config = madsim::Config::default();
    config.net.send_latency = Duration::from_millis(5)..Duration::from_millis(60);
    let runtime = Runtime::with_seed_and_config(1, config);
    for host in 0..HOSTS {
        runtime.create_node().ip(address(host).ip()).build().spawn(run_host(host));
    }
    let advance =
        |millis| runtime.block_on(async move { sleep(Duration::from_millis(millis)).await });
    advance(60);
    let (before, began) = (DELIVERED.load(Relaxed), Instant::now());
    advance(60_000);
    let (messages, wall) = (DELIVERED.load(Relaxed) - before, began.elapsed().as_secs_f64());
    println!("madsim: {messages} messages in {wall:.2} s, {:.0} a second", messages as f64 / wall);
}
