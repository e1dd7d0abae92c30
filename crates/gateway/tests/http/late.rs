//! Changes that come after their senders may have given them up, or that come twice.

use crate::fabric::{Fabric, any_port, exchange};
use futures_util::future::join_all;
use selvedge_gateway::{Gateway, Server};
use selvedge_role::Registry;
use selvedge_types::net::Access;
use selvedge_types::{Bytes, Duration};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::{net::TcpStream, time::sleep};

const TAR_BYTES: usize = 2048;

/// An archive of one file.
pub fn tar_of(text: &str) -> Bytes {
    let (mut archive, mut header) = (tar::Builder::new(Vec::new()), tar::Header::new_gnu());
    header.set_size(text.len() as u64);
    header.set_mode(0o644);
    archive.append_data(&mut header, "day", text.as_bytes()).unwrap();
    archive.into_inner().unwrap().into()
}

#[tokio::test]
async fn a_change_is_dated_from_its_arrival_or_its_stamp() {
    let fabric = Fabric::start().await;
    let (admin, hash) = (fabric.bearer(Access::Admin), fabric.put("a map").await);
    let pin = fabric.ask("PUT /v1/pins/maps", "").await.json()["id"].clone();
    assert_eq!(fabric.ask("POST /v1/datasets/obs", tar_of("Monday")).await.status, 201);
    let lines = [
        &format!("DELETE /v1/pins/{pin}"),
        &format!("PUT /v1/takedowns/chunks/{hash}"),
        "POST /v1/peers/c/declare-lost",
        "DELETE /v1/roles/list/a",
        "PATCH /v1/datasets/obs?public=true",
        "DELETE /v1/datasets/obs/1",
    ];
    // Only the kernel runs at this gateway, until the requests are old.
    let (listener, stamp) = (selvedge_live::listen(any_port()).unwrap(), fabric.stamp().await);
    let address = listener.local_addr().unwrap();
    let unread = join_all(lines.map(async |line| {
        exchange(TcpStream::connect(address).await.unwrap(), line, &[&admin], Bytes::new()).await
    }));
    let (answers, _server) = tokio::join!(unread, async {
        sleep(Duration::from_secs(12)).await;
        Server::start(fabric.gateway(), listener, None)
    });
    for (line, answer) in lines.into_iter().zip(answers) {
        answer.assert_error(503, "given it up");
        fabric.send(line, &[&admin, &stamp], "").await.assert_error(503, "given it up");
    }
    assert_eq!(fabric.ask(&format!("POST /v1/chunks?pin={pin}"), "a map").await.status, 201);
    assert_eq!(fabric.ask("GET /v1/datasets/obs", "").await.json()["revision"], 1);
}

/// Sends the head of a request whose body has so many bytes.
async fn send_head(
    to: &mut (impl AsyncWriteExt + Unpin),
    line: &str,
    headers: &[&str],
    bytes: usize,
) {
    let headers = headers.join("\r\n");
    let head = format!("{line} HTTP/1.1\r\n{headers}\r\ncontent-length: {bytes}\r\n\r\n");
    to.write_all(head.as_bytes()).await.unwrap();
}

/// Reads a short answer.
async fn status(from: &mut (impl AsyncReadExt + Unpin)) -> u16 {
    let mut answer = [0; 4096];
    assert!(from.read(&mut answer).await.unwrap() > 12);
    str::from_utf8(&answer[9..12]).unwrap().parse().unwrap()
}

#[tokio::test]
async fn later_bytes_do_not_make_a_change_young() {
    let fabric = Fabric::start().await;
    let (admin, line) =
        (fabric.bearer(Access::Admin), "PATCH /v1/datasets/obs?public=true&revision=1");
    assert_eq!(fabric.ask("POST /v1/datasets/obs", tar_of("Monday")).await.status, 201);
    let mut link = TcpStream::connect(fabric.http).await.unwrap();
    send_head(&mut link, line, &[&admin], 0).await;
    assert_eq!(status(&mut link).await, 200);
    send_head(&mut link, line, &[&admin], 0).await;
    // The gateway shares this thread, and so is paused.
    std::thread::sleep(Duration::from_secs(11));
    link.write_all(b"\r\n").await.unwrap();
    assert_eq!(status(&mut link).await, 503);
    send_head(&mut link, "DELETE /v1/young-but-no-route", &[&admin], 0).await;
    assert_eq!(status(&mut link).await, 404);
}

#[tokio::test]
async fn a_late_body_counts_only_while_its_sender_is_known_to_wait() {
    let fabric = Fabric::start().await;
    let (admin, stamp) = (fabric.bearer(Access::Admin), fabric.stamp().await);
    let (plain, stamped, value) = (&[&*admin][..], &[&*admin, &stamp][..], &br#"{"value":1}"#[..]);
    let tar = &tar_of("Monday")[..];
    let mut idle = TcpStream::connect(fabric.http).await.unwrap();
    let cases = [
        ("POST /v1/roles/list/a/$delete", plain, &b"{}"[..], false, 503),
        ("POST /v1/roles/list/b/append", plain, value, false, 200),
        ("POST /v1/roles/list/c/append", plain, value, true, 503),
        ("POST /v1/roles/list/d/append", stamped, value, false, 503),
        ("POST /v1/datasets/patient?revision=0", plain, tar, false, 201),
        ("POST /v1/datasets/overtaken?revision=0", plain, tar, false, 412),
        ("POST /v1/datasets/overtaken?keep=1&revision=0", plain, tar, true, 503),
        ("POST /v1/datasets/overtaken?public=true", stamped, tar, false, 503),
        ("POST /v1/datasets/alone?revision=0", plain, tar, true, 503),
    ];
    let late = cases.map(async |(line, headers, body, leaves, _)| {
        let mut link = TcpStream::connect(fabric.http).await.unwrap();
        send_head(&mut link, line, headers, body.len()).await;
        sleep(Duration::from_secs(11)).await;
        assert_eq!(fabric.ask("POST /v1/datasets/overtaken", tar_of("Monday")).await.status, 201);
        link.write_all(body).await.unwrap();
        if leaves {
            link.shutdown().await.unwrap();
        }
        (line, status(&mut link).await)
    });
    assert_eq!(join_all(late).await, cases.map(|it| (it.0, it.4)));
    send_head(&mut idle, "PUT /v1/pins/young", plain, 0).await;
    assert_eq!(status(&mut idle).await, 200);
}

/// No gateway can be sure that a sender has left, so it is the sender that settles the outcome.
#[tokio::test]
async fn an_upload_whose_sender_has_left_never_acts_after_a_later_change() {
    let fabric = Fabric::start().await;
    let token = fabric.bearer(Access::Write);
    for pause_ms in [0, 1, 2, 4, 8, 16, 32, 64, 500] {
        let revision = fabric.ask("GET /v1/datasets/obs", "").await.json()["revision"].take();
        let mut link = TcpStream::connect(fabric.http).await.unwrap();
        let line = format!("POST /v1/datasets/obs?keep=1&revision={revision}");
        send_head(&mut link, &line, &[&token], TAR_BYTES).await;
        link.write_all(&tar_of("given up")).await.unwrap();
        link.shutdown().await.unwrap();
        sleep(Duration::from_millis(pause_ms)).await;
        let later = fabric.ask("POST /v1/datasets/obs", tar_of("meant")).await.json();
        assert!(matches!(status(&mut link).await, 201 | 412));
        let latest = fabric.ask("GET /d/obs/latest/day", "").await;
        assert_eq!(latest.headers["selvedge-version"], later["version"].to_string());
    }
}

#[tokio::test]
async fn an_upload_whose_sender_has_left_acts_only_while_its_stamp_is_young() {
    let fabric = Fabric::start().await;
    let headers = [&*fabric.bearer(Access::Write), &fabric.stamp().await];
    sleep(Duration::from_secs(9)).await;
    let mut link = TcpStream::connect(fabric.http).await.unwrap();
    send_head(&mut link, "POST /v1/datasets/obs", &headers, TAR_BYTES).await;
    sleep(Duration::from_secs(1)).await;
    let _may_be_refused = link.write_all(&tar_of("given up")).await.and(link.shutdown().await);
    assert_eq!(status(&mut link).await, 503);
    assert_eq!(fabric.ask("GET /v1/datasets/obs", "").await.json()["revision"], 0);
}

#[tokio::test]
async fn a_goodbye_in_tls_alone_shows_that_a_sender_has_left() {
    let mut fabric = Fabric::start().await;
    let mut links = Vec::new();
    for leaves in [false, true] {
        let mut link = crate::over_https(&mut fabric).await;
        send_head(
            &mut link,
            "POST /v1/datasets/obs?revision=0",
            &[&fabric.bearer(Access::Write)],
            TAR_BYTES,
        )
        .await;
        links.push((link, leaves));
    }
    sleep(Duration::from_secs(11)).await;
    for (mut link, leaves) in links {
        link.write_all(&tar_of("Monday")).await.unwrap();
        if leaves {
            link.get_mut().1.send_close_notify();
        }
        link.flush().await.unwrap();
        assert_eq!(status(&mut link).await, if leaves { 503 } else { 201 });
    }
}

#[tokio::test]
async fn a_sender_is_not_known_to_wait_while_its_goodbye_may_be_far_behind() {
    let mut fabric = Fabric::start().await;
    let mut link = crate::over_https(&mut fabric).await;
    send_head(
        &mut link,
        "POST /v1/datasets/obs?revision=0",
        &[&fabric.bearer(Access::Write)],
        TAR_BYTES,
    )
    .await;
    sleep(Duration::from_secs(11)).await;
    link.write_all(&[&tar_of("Monday")[..], &[b'\n'; 60_000]].concat()).await.unwrap();
    link.flush().await.unwrap();
    assert_eq!(status(&mut link).await, 503);
}

#[tokio::test]
async fn a_fresh_change_is_not_dated_by_earlier_bytes_of_its_connection() {
    let fabric = Fabric::start().await;
    let (line, token) = ("POST /v1/chunks", fabric.bearer(Access::Write));
    let cases = [false, true].map(async |is_pipelined| {
        let (mut link, mut rest) = (TcpStream::connect(fabric.http).await.unwrap(), Vec::new());
        if is_pipelined {
            send_head(&mut link, line, &[&token], 1).await;
            rest.push(b'a');
        } else {
            send_head(&mut link, "GET /healthz", &[&token], 0).await;
            assert_eq!(status(&mut link).await, 200);
            link.write_all(b"\r\n").await.unwrap();
        }
        sleep(Duration::from_secs(11)).await;
        send_head(&mut rest, line, &[&token, "connection: close"], 1).await;
        rest.push(b'b');
        link.write_all(&rest).await.unwrap();
        let mut answers = String::new();
        link.read_to_string(&mut answers).await.unwrap();
        answers.matches("HTTP/1.1 201").count()
    });
    assert_eq!(join_all(cases).await, [1, 2]);
}

#[tokio::test]
async fn a_body_that_is_left_unread_ends_its_connection_and_so_dates_no_later_request() {
    let fabric = Fabric::start().await;
    let refused = fabric.send("POST /v1/chunks", &[], vec![0; 12_000]).await;
    assert_eq!((refused.status, refused.headers["connection"].as_bytes()), (401, &b"close"[..]));
    let stored = fabric.ask("POST /v1/chunks", vec![0; 12_000]).await;
    assert!(stored.status == 201 && !stored.headers.contains_key("connection"));
}

#[tokio::test]
async fn a_change_that_has_waited_gets_no_new_time() {
    let mut fabric = Fabric::start().await;
    let file = fabric.ask("POST /v1/files", "a map").await.json()["hash"].take();
    let file = format!("files/{}", file.as_str().unwrap());
    let others = fabric.peers.split_off(1);
    let append = async || fabric.ask("POST /v1/roles/list/a/append", r#"{"value":1}"#).await;
    let first = append().await;
    for peer in others {
        peer.task.abort();
        drop(peer.task.await);
    }
    let (admin, stamp) = (fabric.bearer(Access::Admin), fabric.stamp().await);
    sleep(Duration::from_secs(9)).await;
    let lines = [
        "DELETE /v1/roles/list/a",
        &format!("PUT /v1/takedowns/{file}?mode=erase-parts"),
        &format!("PUT /v1/takedowns/{file}?mode=name-only"),
    ];
    let changes = lines.map(async |line| {
        let answer = fabric.send(line, &[&admin, &stamp], "").await;
        assert!(matches!(answer.status, 503 | 504), "{line}: {answer:?}");
    });
    let _peers = tokio::join!(join_all(changes), async {
        sleep(Duration::from_millis(1500)).await;
        [1, 2].map(|it| selvedge_live::start(fabric.settings[it].clone()).unwrap())
    });
    fabric.until("GET /v1/pins", |answer| answer.status == 200).await;
    assert_eq!(fabric.ask(&format!("GET /v1/{file}"), "").await.body, "a map");
    let second = append().await;
    assert!(second.status == 200 && second.body != first.body, "{second:?}");
}

#[tokio::test]
async fn a_read_takes_a_stamp_that_is_too_old_for_a_change() {
    let fabric = Fabric::start().await;
    let (admin, value) = (fabric.bearer(Access::Admin), r#"{"value":1}"#);
    assert_eq!(fabric.ask("POST /v1/datasets/obs", tar_of("Monday")).await.status, 201);
    let (append, young, old) =
        ("POST /v1/roles/list/a/append", fabric.stamp().await, "selvedge-stamp: 1.2.a");
    assert_eq!(fabric.send(append, &[&admin, &young], value).await.status, 200);
    fabric.send(append, &[&admin, old], value).await.assert_error(503, "given it up");
    for (name, length) in [("a", 1), ("unused", 0)] {
        let line = format!("POST /v1/roles/list/{name}/read");
        assert_eq!(
            fabric.send(&line, &[&admin, old], r#"{"from":0}"#).await.json()["length"],
            length
        );
    }
    assert_eq!(fabric.send("GET /d/obs/1/day", &[&admin, old], "").await.body, "Monday");
}

#[tokio::test]
async fn a_loss_needs_a_stamp_which_any_peer_may_have_given() {
    let mut fabric = Fabric::start().await;
    let (admin, line) = (fabric.bearer(Access::Admin), "POST /v1/peers/c/declare-lost");
    fabric.send(line, &[&admin], "").await.assert_error(428, "/v1/stamp");
    for (bad, status) in [("now", 400), ("1.2.a", 503), ("1.2.nobody", 503)] {
        let bad = format!("selvedge-stamp: {bad}");
        assert_eq!(fabric.send(line, &[&admin, &bad], "").await.status, status);
    }
    let (stamp, tokens) = (fabric.stamp().await, fabric.settings[1].credentials.tokens.clone());
    fabric.http =
        fabric.open(Gateway::new(fabric.peers[1].handle.clone(), tokens, Registry::stock()), None);
    assert_eq!(fabric.send(line, &[&admin, &stamp], "").await.status, 200);
}

#[tokio::test]
async fn a_datasets_change_rests_on_its_revision_and_a_retry_is_the_same_change() {
    let fabric = Fabric::start().await;
    let keyed = [&fabric.bearer(Access::Write), "idempotency-key: monday"];
    let publish = async |tar| fabric.send("POST /v1/datasets/obs?revision=0", &keyed, tar).await;
    for _ in 0..2 {
        assert_eq!(publish(tar_of("Monday")).await.json()["version"], 1);
        assert_eq!(
            fabric.ask("PATCH /v1/datasets/obs?public=true&revision=1", "").await.status,
            200
        );
    }
    assert_eq!(publish(tar_of("Tuesday")).await.status, 422);

    assert_eq!(fabric.ask("PATCH /v1/datasets/obs?public=false", "").await.status, 200);
    for (line, body) in [
        ("PATCH /v1/datasets/obs?public=true&revision=1", Bytes::new()),
        ("DELETE /v1/datasets/obs/1?revision=2", Bytes::new()),
        ("POST /v1/datasets/obs?keep=1&revision=2", tar_of("Monday")),
    ] {
        fabric.ask(line, body).await.assert_error(412, "has changed since");
    }
    assert_eq!(fabric.send("GET /d/obs/1/", &[], "").await.status, 401);
    assert_eq!(fabric.ask("DELETE /v1/datasets/obs/1?revision=3", "").await.status, 200);
    assert_eq!(publish(tar_of("Monday")).await.json()["version"], 1);
    assert_eq!(
        fabric
            .send("POST /v1/datasets/obs?public=true&revision=4", &keyed, tar_of("Monday"))
            .await
            .status,
        422
    );
    assert_eq!(fabric.ask("GET /d/obs/latest/a", "").await.status, 410);
}

#[tokio::test]
async fn a_draft_takes_no_key_and_its_answer_has_only_exact_numbers() {
    let fabric = Fabric::start().await;
    let keyed = [&fabric.bearer(Access::Write), "idempotency-key: monday"];
    for line in ["POST /v1/datasets/obs/draft", "POST /v1/datasets/obs/commit"] {
        fabric.send(line, &keyed, tar_of("Monday")).await.assert_error(400, "Idempotency-Key");
    }
    assert_eq!(fabric.ask("POST /v1/datasets/obs", tar_of("Monday")).await.status, 201);
    let draft = fabric.ask("POST /v1/datasets/obs/draft", tar_of("Monday")).await;
    assert!(draft.json()["commit"]["oldest_change"].as_i64().unwrap() < 1 << 53);
    assert_eq!(fabric.ask("POST /v1/datasets/obs/commit", draft.body).await.status, 201);
}

#[tokio::test]
async fn a_setting_takes_no_key_that_it_would_forget() {
    let fabric = Fabric::start().await;
    assert_eq!(fabric.ask("POST /v1/datasets/obs", tar_of("Monday")).await.status, 201);
    let keyed = [&fabric.bearer(Access::Write), "idempotency-key: monday"];
    let answer = fabric.send("PATCH /v1/datasets/obs?public=true", &keyed, "").await;
    answer.assert_error(400, "Idempotency-Key");
    assert_eq!(fabric.send("GET /d/obs/1/", &[], "").await.status, 401);
}
