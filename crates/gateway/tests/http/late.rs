//! Changes that come after their senders may have given them up, or that come twice.

use crate::fabric::{Fabric, any_port, exchange};
use selvedge_gateway::{Gateway, Server};
use selvedge_role::Registry;
use selvedge_types::net::Access;
use selvedge_types::{Bytes, Duration};
use tokio::net::TcpStream;

const EMPTY_TAR: Bytes = Bytes::from_static(&[0; 1024]);

async fn stamp(fabric: &Fabric) -> String {
    let answer = fabric.ask("GET /v1/stamp", "").await.json();
    format!("selvedge-stamp: {}", answer["stamp"].as_str().unwrap())
}

#[tokio::test]
async fn a_change_is_dated_from_its_arrival_or_its_stamp() {
    let fabric = Fabric::start().await;
    let (admin, hash) = (fabric.bearer(Access::Admin), fabric.put("a map").await);
    let pin = fabric.ask("PUT /v1/pins/maps", "").await.json()["id"].clone();
    assert_eq!(fabric.ask("POST /v1/datasets/obs", EMPTY_TAR).await.status, 201);
    let lines = [
        &format!("DELETE /v1/pins/{pin}"),
        &format!("PUT /v1/takedowns/chunks/{hash}"),
        "POST /v1/peers/c/declare-lost",
        "DELETE /v1/roles/list/a",
        "PATCH /v1/datasets/obs?public=true",
        "DELETE /v1/datasets/obs/1",
    ];
    // Only the kernel runs at this gateway, until the requests are old.
    let (listener, stamp) = (selvedge_live::listen(any_port()).unwrap(), stamp(&fabric).await);
    let address = listener.local_addr().unwrap();
    let unread = futures_util::future::join_all(lines.map(async |line| {
        exchange(TcpStream::connect(address).await.unwrap(), line, &[&admin], Bytes::new()).await
    }));
    let (answers, _server) = tokio::join!(unread, async {
        tokio::time::sleep(Duration::from_secs(12)).await;
        Server::start(fabric.gateway(), listener, None)
    });
    for (line, answer) in lines.into_iter().zip(answers) {
        answer.assert_error(503, "given it up");
        fabric.send(line, &[&admin, &stamp], "").await.assert_error(503, "given it up");
    }
    assert_eq!(fabric.ask(&format!("POST /v1/chunks?pin={pin}"), "a map").await.status, 201);
    assert_eq!(fabric.ask("GET /v1/datasets/obs", "").await.json()["revision"], 1);
}

#[tokio::test]
async fn a_loss_needs_a_stamp_which_any_peer_may_have_given() {
    let mut fabric = Fabric::start().await;
    let (admin, line) = (fabric.bearer(Access::Admin), "POST /v1/peers/c/declare-lost");
    fabric.ask(line, "").await.assert_error(428, "/v1/stamp");
    for (bad, status) in [("now", 400), ("1.2.a", 503), ("1.2.nobody", 503)] {
        let bad = format!("selvedge-stamp: {bad}");
        assert_eq!(fabric.send(line, &[&admin, &bad], "").await.status, status);
    }
    let (stamp, tokens) = (stamp(&fabric).await, fabric.settings[1].credentials.tokens.clone());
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
        assert_eq!(publish(EMPTY_TAR).await.json()["version"], 1);
        assert_eq!(
            fabric.ask("PATCH /v1/datasets/obs?public=true&revision=1", "").await.status,
            200
        );
    }
    let (mut other, mut header) = (tar::Builder::new(Vec::new()), tar::Header::new_gnu());
    header.set_size(0);
    header.set_mode(0o644);
    other.append_data(&mut header, "a", &[][..]).unwrap();
    assert_eq!(publish(other.into_inner().unwrap().into()).await.status, 422);

    assert_eq!(fabric.ask("PATCH /v1/datasets/obs?public=false", "").await.status, 200);
    for (line, body) in [
        ("PATCH /v1/datasets/obs?public=true&revision=1", Bytes::new()),
        ("DELETE /v1/datasets/obs/1?revision=2", Bytes::new()),
        ("POST /v1/datasets/obs?keep=1&revision=2", EMPTY_TAR),
    ] {
        fabric.ask(line, body).await.assert_error(412, "has changed since");
    }
    assert_eq!(fabric.send("GET /d/obs/1/", &[], "").await.status, 401);
    assert_eq!(fabric.ask("DELETE /v1/datasets/obs/1?revision=3", "").await.status, 200);
    publish(EMPTY_TAR).await.assert_error(409, "has ended");
}
