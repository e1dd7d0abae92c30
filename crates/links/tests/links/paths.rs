//! TCP links through a proxy whose kernel drops some of the dialler's packets.

use super::{End, any_port, until};
use selvedge_links::{Arrival, Authority, Limits, Links, listen};
use selvedge_types::net::{Access, Frame, KEEPALIVE, Lane, LinkEvent, Outgoing};
use selvedge_view::{Applicant, Cause, Edit};
use socket2::{SockFilter, SockRef, Socket};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// A filter that passes only packets of up to so many bytes.
fn up_to(bytes: u32) -> [SockFilter; 4] {
    let (load_length, jump_if_above, pass) = (0x80, 0x25, 0x06);
    [(load_length, 0, 0), (jump_if_above, 1, bytes), (pass, 0, u32::MAX), (pass, 0, 0)]
        .map(|(code, skip, value)| SockFilter::new(code, skip, 0, value))
}

/// Two peers with an open link, and the proxy's newest socket towards the first.
async fn linked(largest_packet: u32) -> (End, End, Arc<Mutex<Option<Socket>>>) {
    linked_through(listen(any_port()).unwrap(), largest_packet).await
}

async fn linked_through(
    front: TcpListener,
    largest_packet: u32,
) -> (End, End, Arc<Mutex<Option<Socket>>>) {
    let (authority, newest) = (Authority::generate().unwrap(), Arc::new(Mutex::new(None)));
    let back = listen(any_port()).unwrap();
    let (address, hidden) = (front.local_addr().unwrap(), back.local_addr().unwrap());
    let shared = newest.clone();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = front.accept().await {
            let socket = SockRef::from(&near).try_clone().unwrap();
            // The filter sees segments before they are cut, so it stands for their size.
            if socket.tcp_mss().unwrap() > largest_packet {
                socket.attach_filter(&up_to(largest_packet)).unwrap();
            }
            *shared.lock().unwrap() = Some(socket);
            let mut far = TcpStream::connect(hidden).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    });
    let credentials = authority.issue("b").unwrap();
    let links = Links::of_peer(&credentials, "b".into(), address, back, Limits::default()).unwrap();
    let (mut a, mut b) = (End::peer(&authority, "a"), End { links, address, arrivals: Vec::new() });
    a.send(b.address, 0, 0);
    until(&mut a, &mut b, |_, b| b.numbers() == [0]).await;
    (a, b, newest)
}

async fn idle(a: &mut End, b: &mut End, span: Duration) {
    let end = Instant::now() + span;
    while Instant::now() < end {
        a.turn().await;
        b.turn().await;
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test]
async fn an_idle_link_outlives_a_lost_keepalive() {
    let (mut a, mut b, newest) = linked(u32::MAX).await;
    let socket = newest.lock().unwrap().take().unwrap();
    idle(&mut a, &mut b, Duration::from_secs(1)).await;
    socket.attach_filter(&up_to(0)).unwrap();
    idle(&mut a, &mut b, KEEPALIVE).await;
    socket.detach_filter().unwrap();
    idle(&mut a, &mut b, Duration::from_secs(6)).await;
    assert!(!a.saw(LinkEvent::Broken));
}

/// In how many seconds the kernel next probes the connection that was dialled to `port`.
fn next_keepalive(port: u16) -> u64 {
    let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
    let mut rows = table.lines().map(|line| Vec::from_iter(line.split_whitespace()));
    let row = rows.find(|row| row[2] == format!("0100007F:{port:04X}") && row[3] == "01").unwrap();
    u64::from_str_radix(row[5].strip_prefix("02:").unwrap(), 16).unwrap() / 100
}

#[tokio::test]
async fn only_a_link_whose_addresses_are_translated_has_frequent_keepalives() {
    let ((mut a, mut b, _), (_, mut c, mut d)) = (linked(u32::MAX).await, super::pair());
    c.send(d.address, 0, 0);
    until(&mut c, &mut d, |_, d| d.numbers() == [0]).await;
    idle(&mut a, &mut b, Duration::from_millis(500)).await;
    idle(&mut c, &mut d, Duration::from_millis(500)).await;
    assert!(next_keepalive(b.address.port()) <= KEEPALIVE.as_secs());
    assert!(next_keepalive(d.address.port()) > 60);
}

#[tokio::test]
async fn a_link_whose_large_packets_vanish_comes_back_with_small_ones() {
    let (mut a, mut b, _) = linked(1400).await;
    a.send(b.address, 1, 50_000);
    until(&mut a, &mut b, |a, _| a.saw(LinkEvent::Broken)).await;
    a.send(b.address, 2, 50_000);
    until(&mut a, &mut b, |_, b| b.numbers() == [0, 2]).await;
}

#[tokio::test]
async fn a_peer_that_was_down_gets_large_packets_when_it_returns() {
    for is_listed_down_first in [true, false] {
        let (mut a, mut b, newest) = linked(u32::MAX).await;
        let (name, address) = ("b", b.address);
        let member =
            Applicant { name: name.into(), site: name.into(), address, weight: 1, kinds: vec![] };
        let other = Applicant { name: "a".into(), address: a.address, ..member.clone() };
        let up = Arc::new(selvedge_testkit::running_view(vec![other, member], 64));
        let peer = up.find(name).unwrap();
        let incarnation = up.member(peer).unwrap().incarnation.unwrap();
        let down = up.prepare(vec![Edit::Down { peer, incarnation, cause: Cause::SiteSilent }]).1;
        let down = Arc::new(down);
        a.links.locate(if is_listed_down_first { down.clone() } else { up });

        let socket = newest.lock().unwrap().take().unwrap();
        let large = socket.tcp_mss().unwrap();
        socket.attach_filter(&up_to(0)).unwrap();
        a.send(b.address, 1, 50_000);
        until(&mut a, &mut b, |a, _| a.saw(LinkEvent::Broken)).await;
        a.links.locate(down);
        a.send(b.address, 2, 50_000);
        until(&mut a, &mut b, |_, b| b.numbers() == [0, 2]).await;
        let bytes = newest.lock().unwrap().take().unwrap().tcp_mss().unwrap();
        assert!(bytes > 1400, "segments of {bytes} bytes, after {large}");
    }
}

/// No view marks the peer down, as in a minority or at a client.
#[tokio::test]
async fn a_link_that_a_cut_has_stalled_comes_back_with_large_packets() {
    for is_dialled_in_the_cut in [false, true] {
        let front = listen(any_port()).unwrap();
        let port = SockRef::from(&front).try_clone().unwrap();
        let (mut a, mut b, newest) = linked_through(front, u32::MAX).await;
        let socket = newest.lock().unwrap().take().unwrap();
        socket.attach_filter(&up_to(0)).unwrap();
        port.attach_filter(&up_to(0)).unwrap();
        a.send(b.address, 1, 50_000);
        until(&mut a, &mut b, |a, _| a.saw(LinkEvent::Broken)).await;
        if is_dialled_in_the_cut {
            a.send(b.address, 1, 0);
        }
        idle(&mut a, &mut b, Duration::from_millis(1500)).await;
        port.detach_filter().unwrap();
        a.send(b.address, 2, 50_000);
        until(&mut a, &mut b, |_, b| b.numbers().contains(&2)).await;
        let bytes = newest.lock().unwrap().take().unwrap().tcp_mss().unwrap();
        assert!(bytes > 1400, "segments of {bytes} bytes");
    }
}

/// The tunnel takes 64 KiB at once and passes on 5 kB/s, so its window is shut for 13 s at a time.
#[tokio::test]
#[should_panic(expected = "the link broke while its frame still arrived")]
async fn known_issue_a_clients_link_breaks_behind_a_slow_tunnel_with_a_large_buffer() {
    let (authority, front) = (Authority::generate().unwrap(), listen(any_port()).unwrap());
    let mut peer = End::peer(&authority, "a");
    let (address, hidden) = (front.local_addr().unwrap(), peer.address);
    tokio::spawn(async move {
        let (near, far) = (front.accept().await.unwrap().0, TcpSocket::new_v4().unwrap());
        far.set_recv_buffer_size(64 << 10).unwrap();
        let (mut asked, mut answers) = near.into_split();
        let (mut answered, mut questions) = far.connect(hidden).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut asked, &mut questions).await });
        let mut buffer = vec![0; 64 << 10];
        while let Ok(taken @ 1..) = answered.read(&mut buffer).await {
            for packet in buffer[..taken].chunks(512) {
                answers.write_all(packet).await.unwrap();
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    });
    let mut client = End::client(&authority.client(Access::Read));
    client.send(address, 0, 0);
    until(&mut peer, &mut client, |peer, _| peer.numbers() == [0]).await;
    let Some(Arrival::Frame { from: to, frame, .. }) = peer.arrivals.pop() else { panic!() };
    let view = Frame { body: vec![0; 460_000].into(), ..frame.clone() };
    peer.links.send(Outgoing { to, lane: Lane::Data, frame: view });
    while client.numbers().is_empty() && !peer.saw(LinkEvent::Broken) {
        // A link that has nothing new to write may pass for idle, and get more time.
        peer.links.send(Outgoing { to, lane: Lane::Data, frame: frame.clone() });
        peer.turn().await;
        client.turn().await;
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    if peer.saw(LinkEvent::Broken) {
        let arrived = client.links.arriving();
        until(&mut peer, &mut client, |_, client| client.links.arriving() > arrived).await;
        panic!("the link broke while its frame still arrived");
    }
}
