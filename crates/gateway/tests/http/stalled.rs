//! Clients that stall hurt only themselves.

use crate::fabric::Fabric;
use selvedge_client::{Client, Options};
use selvedge_gateway::Budgets;
use selvedge_live::{Limits, Settings, start};
use selvedge_types::net::Access;
use selvedge_types::{Duration, MAX_CHUNK_BYTES};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

/// Sends a request's head, from a socket that takes in next to nothing until it is read.
async fn begin(fabric: &Fabric, line: &str, more: &str) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4096).unwrap();
    let mut stream = socket.connect(fabric.http).await.unwrap();
    let head = format!("{line} HTTP/1.1\r\n{}\r\n{more}", fabric.bearer(Access::Write));
    stream.write_all(head.as_bytes()).await.unwrap();
    stream
}

async fn status(stream: &mut TcpStream) -> String {
    let mut start = [0; 12];
    stream.read_exact(&mut start).await.unwrap();
    String::from_utf8_lossy(&start[9..]).into()
}

#[tokio::test]
async fn unread_downloads_stay_within_the_budget_and_give_way() {
    let mut fabric = Fabric::start().await;
    let budgets = Budgets { reply_bytes: MAX_CHUNK_BYTES, ..Budgets::default() };
    fabric.http = fabric.serve_within(budgets, None);
    let line = format!("GET /v1/chunks/{}", fabric.put(vec![7; MAX_CHUNK_BYTES]).await);
    let mut stalled = begin(&fabric, &line, "\r\n").await;
    assert_eq!(status(&mut stalled).await, "200");
    assert_eq!(fabric.ask("POST /v1/roles/list/0/append", r#"{"value":1}"#).await.status, 200);

    let is_served = |answer: &crate::fabric::Answer| {
        if answer.status != 200 {
            answer.assert_error(503, "take this gateway's 4 MiB");
        }
        answer.body.len() == MAX_CHUNK_BYTES
    };
    fabric.until(&line, is_served).await;
    let mut rest = Vec::new();
    let _cut_short = stalled.read_to_end(&mut rest).await;
    assert!(rest.len() < MAX_CHUNK_BYTES, "two replies were held at once");
}

#[tokio::test]
async fn a_slow_download_that_moves_keeps_its_room() {
    let mut fabric = Fabric::start().await;
    let budgets = Budgets { reply_bytes: MAX_CHUNK_BYTES, ..Budgets::default() };
    fabric.http = fabric.serve_within(budgets, None);
    let line = format!("GET /v1/chunks/{}", fabric.put(vec![7; MAX_CHUNK_BYTES]).await);
    let mut slow = begin(&fabric, &line, "\r\n").await;
    assert_eq!(status(&mut slow).await, "200");
    for _ in 0..35 {
        slow.read_exact(&mut [0; 2000]).await.unwrap();
        assert_eq!(fabric.ask(&line, "").await.status, 503);
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn a_call_is_answered_though_its_sender_has_shut_its_side() {
    let fabric = Fabric::start().await;
    let body = "content-length: 11\r\n\r\n{\"value\":1}";
    let mut stream = begin(&fabric, "POST /v1/roles/list/0/append", body).await;
    stream.shutdown().await.unwrap();
    assert_eq!(status(&mut stream).await, "200");
}

#[tokio::test]
async fn a_refused_body_is_taken_for_as_long_as_it_keeps_coming() {
    let fabric = Fabric::start().await;
    let mut stream = begin(&fabric, "POST /v1/chunks", "content-length: 9000000\r\n\r\n").await;
    for _ in 0..30 {
        stream.write_all(&[0; 1000]).await.unwrap();
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(status(&mut stream).await, "413");
}

#[test]
fn uploads_and_replies_leave_most_of_a_small_memory_to_the_peer() {
    let Budgets { upload_bytes, reply_bytes, .. } = Budgets::within(1024, 256 << 20);
    assert!(upload_bytes + reply_bytes < 128 << 20);
}

#[tokio::test]
async fn idle_connections_make_room_and_spare_a_client_that_has_work() {
    let mut fabric = Fabric::start().await;
    fabric.http = fabric.serve_within(Budgets { connections: 8, ..Budgets::default() }, None);
    let mut working = begin(&fabric, "POST /v1/chunks", "content-length: 1\r\n\r\n").await;
    let mut idle = Vec::new();
    for _ in 0..24 {
        idle.push(TcpStream::connect(fabric.http).await.unwrap());
    }
    assert_eq!(fabric.ask("GET /healthz", "").await.status, 200);
    assert_eq!(idle[0].read(&mut [0]).await.unwrap(), 0);
    working.write_all(b"x").await.unwrap();
    assert_eq!(status(&mut working).await, "201");
}

#[tokio::test]
async fn uploads_that_stall_take_no_room_for_what_they_have_not_sent() {
    let fabric = Fabric::start().await;
    let (mut stalled, length) = (Vec::new(), format!("content-length: {MAX_CHUNK_BYTES}\r\n\r\nx"));
    for line in ["POST /v1/chunks", "POST /v1/files"].repeat(70) {
        stalled.push(begin(&fabric, line, &length).await);
    }
    for line in ["POST /v1/chunks", "POST /v1/files"] {
        assert_eq!(fabric.ask(line, vec![1; MAX_CHUNK_BYTES]).await.status, 201);
    }
}

#[tokio::test]
async fn idle_connections_to_a_peers_own_port_keep_no_client_out() {
    let mut fabric = Fabric::start().await;
    fabric.peers[1].task.abort();
    let _ended = (&mut fabric.peers[1].task).await;
    // No idle connection times out, so the client can't outwait them, however slow the machine is.
    let limits = Limits { handshake: Duration::from_secs(86_400), ..Limits::default().within(32) };
    let settings = Settings { limits, ..fabric.settings[1].clone() };
    let _restarted = loop {
        match start(settings.clone()) {
            Ok(running) => break running,
            Err(_) => tokio::time::sleep(Duration::from_millis(20)).await,
        }
    };
    let mut idle = Vec::new();
    for _ in 0..64 {
        idle.push(TcpStream::connect(settings.advertise).await.unwrap());
    }
    let options = Options::new(fabric.authority.client(Access::Read), vec![settings.advertise]);
    Client::connect(options).await.unwrap();
    // The newest is still open, so only the oldest made room.
    let last = idle[63].try_read(&mut [0]);
    assert_eq!(last.unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
}

/// Sends the start of an upload, and then, if it `trickles`, a byte now and then.
async fn stall(fabric: &Fabric, path: &str, sent: usize, trickles: bool) {
    let length = format!("content-length: {}\r\n\r\n", sent + 10_000);
    let mut stream = begin(fabric, &format!("POST {path}"), &length).await;
    stream.write_all(&vec![0; sent]).await.unwrap();
    tokio::spawn(async move {
        while !trickles || stream.write_all(b"x").await.is_ok() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    });
}

#[tokio::test]
async fn stalled_uploads_give_up_their_room() {
    let mut fabric = Fabric::start().await;
    for (path, trickles) in [("/v1/chunks", false), ("/v1/files", true)] {
        let budgets = Budgets { upload_bytes: 1 << 20, ..Budgets::default() };
        fabric.http = fabric.serve_within(budgets, None);
        stall(&fabric, path, 1_000_000, trickles).await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        let mut statuses = Vec::new();
        while statuses.last() != Some(&201) {
            assert!(statuses.len() < 40, "{path}: {statuses:?}");
            statuses.push(fabric.ask("POST /v1/chunks", vec![1; 60_000]).await.status);
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    }
}

#[tokio::test]
async fn stalled_uploads_give_up_their_connections() {
    let mut fabric = Fabric::start().await;
    fabric.http = fabric.serve_within(Budgets { connections: 8, ..Budgets::default() }, None);
    for _ in 0..8 {
        stall(&fabric, "/v1/chunks", 3, true).await;
    }
    let asked = tokio::time::timeout(Duration::from_secs(25), fabric.ask("GET /healthz", ""));
    assert_eq!(asked.await.unwrap().status, 200);
}

#[tokio::test]
async fn a_head_has_a_limit() {
    let (fabric, long) = (Fabric::start().await, format!("x: {}", "y".repeat(40_000)));
    assert_eq!(fabric.send("GET /healthz", &[&long], "").await.status, 431);
}

#[tokio::test]
async fn a_call_that_has_run_is_never_refused_for_the_size_of_its_reply() {
    let mut fabric = Fabric::start().await;
    let value = format!(r#"{{"value":"{}"}}"#, "x".repeat(200_000));
    assert_eq!(fabric.ask("POST /v1/roles/list/0/append", value).await.status, 200);
    for (reply_bytes, status) in [(150_000, 200), (1000, 504)] {
        fabric.http = fabric.serve_within(Budgets { reply_bytes, ..Budgets::default() }, None);
        assert_eq!(fabric.ask("POST /v1/roles/list/0/read", "").await.status, status);
    }
}

#[tokio::test]
async fn a_file_is_refused_only_if_none_of_it_was_stored() {
    let mut fabric = Fabric::start().await;
    for (upload_bytes, expected) in [(100_000, "503"), (3 << 19, "504")] {
        fabric.http = fabric.serve_within(Budgets { upload_bytes, ..Budgets::default() }, None);
        let mut stream = begin(&fabric, "POST /v1/files", "content-length: 9000000\r\n\r\n").await;
        stream.write_all(&vec![1; upload_bytes + 1]).await.unwrap();
        assert_eq!(status(&mut stream).await, expected);
    }
}

#[tokio::test]
async fn a_stop_waits_for_a_very_slow_upload() {
    let fabric = Fabric::start().await;
    let (mut stream, token) =
        (TcpStream::connect(fabric.http).await.unwrap(), fabric.bearer(Access::Write));
    let head =
        format!("POST /v1/chunks HTTP/1.1\r\nhost: a\r\n{token}\r\ncontent-length: 150\r\n\r\n");
    stream.write_all(head.as_bytes()).await.unwrap();
    let upload = async {
        for _ in 0..150 {
            stream.write_all(b"x").await?;
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        let mut status = [0; 12];
        stream.read_exact(&mut status).await.map(|_| status)
    };
    let stop = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        fabric.servers[0].close().await;
    };
    let (status, ()) = tokio::join!(upload, stop);
    assert_eq!(status.ok(), Some(*b"HTTP/1.1 201"), "the upload was cut off");
}

#[tokio::test]
async fn a_stop_waits_for_a_very_slow_download() {
    let fabric = Fabric::start().await;
    let line = format!("GET /v1/chunks/{}", fabric.put(vec![7; MAX_CHUNK_BYTES]).await);
    let mut stream = begin(&fabric, &line, "\r\n").await;
    assert_eq!(status(&mut stream).await, "200");
    let download = async move {
        let mut read = vec![0; 150 * 200];
        for piece in read.chunks_mut(200) {
            stream.read_exact(piece).await.unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        let _cut_short = stream.read_to_end(&mut read).await;
        read.len()
    };
    let (read, ()) = tokio::join!(download, fabric.servers[0].close());
    assert!(read > MAX_CHUNK_BYTES, "the download was cut off after {read} bytes");
}

#[tokio::test]
async fn a_head_that_trickles_in_does_not_hold_up_a_stop() {
    let fabric = Fabric::start().await;
    let mut stream = TcpStream::connect(fabric.http).await.unwrap();
    stream.write_all(b"GET /v1/status HTTP/1.1\r\nx: ").await.unwrap();
    tokio::spawn(async move {
        while stream.write_all(b"x").await.is_ok() {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    });
    tokio::time::sleep(Duration::from_secs(2)).await;
    let stop = tokio::time::timeout(Duration::from_secs(13), fabric.servers[0].close());
    assert!(stop.await.is_ok(), "the stop was held up");
}

#[tokio::test]
async fn a_client_that_keeps_every_connection_busy_gives_some_up() {
    let mut fabric = Fabric::start().await;
    fabric.http = fabric.serve_within(Budgets { connections: 8, ..Budgets::default() }, None);
    let token = fabric.bearer(Access::Write);
    let request = format!("POST /v1/roles/list/0/read HTTP/1.1\r\nhost: x\r\n{token}\r\n\r\n");
    for _ in 0..8 {
        let (mut socket, request) =
            (TcpStream::connect(fabric.http).await.unwrap(), request.clone());
        tokio::spawn(async move {
            while socket.write_all(request.as_bytes()).await.is_ok()
                && matches!(socket.read(&mut [0; 1024]).await, Ok(1..))
            {}
        });
    }
    let other = tokio::time::timeout(Duration::from_secs(20), fabric.put("another's")).await;
    assert_eq!(other, Ok(selvedge_types::Hash::of(b"another's")));
}
