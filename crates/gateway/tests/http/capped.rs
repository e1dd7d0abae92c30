//! Clients share a cap equally, however many connections each has.

use crate::fabric::{Fabric, exchange};
use selvedge_live::{Settings, start};
use selvedge_types::{Bytes, Duration, net::Access};
use tokio::{net::TcpSocket, task::JoinSet};

const CAP: Option<u64> = Some(8_000_000);

/// A fabric whose first peer has the cap, and the request for a chunk of this size.
async fn capped(bytes: usize) -> (Fabric, String) {
    let mut fabric = Fabric::start().await;
    let line = format!("GET /v1/chunks/{}", fabric.put(vec![7; bytes]).await);
    fabric.peers[0].task.abort();
    let _ended = (&mut fabric.peers[0].task).await;
    fabric.peers[0] = loop {
        match start(Settings { max_upload: CAP, ..fabric.settings[0].clone() }) {
            Ok(running) => break running,
            Err(_) => tokio::time::sleep(Duration::from_millis(20)).await,
        }
    };
    fabric.http = fabric.open(fabric.gateway().with_max_upload(CAP), None);
    fabric.until(&line, |answer| answer.status == 200).await;
    (fabric, line)
}

#[tokio::test]
async fn one_download_ends_before_most_of_another_clients_many() {
    let (fabric, line) = capped(500_000).await;
    let mut downloads = JoinSet::new();
    for client in [2; 32].into_iter().chain([3]) {
        if client == 3 {
            tokio::time::sleep(Duration::from_secs(2)).await;
        }
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, client], 0).into()).unwrap();
        let stream = socket.connect(fabric.http).await.unwrap();
        let (line, token) = (line.clone(), fabric.bearer(Access::Read));
        downloads.spawn(async move {
            (exchange(stream, &line, &[&token], Bytes::new()).await.status == 200).then_some(client)
        });
    }
    let mut before = 0;
    while downloads.join_next().await.unwrap().unwrap() != Some(3) {
        before += 1;
    }
    assert!(before < 16, "{before} of the other's 32 ended first");
    downloads.shutdown().await;
}

#[tokio::test]
async fn a_stop_cuts_no_small_reply_that_waits_for_the_cap() {
    let (fabric, line) = capped(30_000).await;
    let mut downloads = JoinSet::new();
    // Each gets a turn every 12 s.
    for _ in 0..480 {
        let stream = tokio::net::TcpStream::connect(fabric.http).await.unwrap();
        let (line, token) = (line.clone(), fabric.bearer(Access::Read));
        downloads.spawn(async move { exchange(stream, &line, &[&token], Bytes::new()).await });
    }
    tokio::time::sleep(Duration::from_secs(5)).await;
    fabric.servers.last().unwrap().close().await;
    assert!(downloads.join_all().await.iter().all(|it| it.body.len() == 30_000));
}
