//! Bad input gets an error that names its cause, and changes nothing.

use crate::fabric::{Fabric, any_port};
use base64::{Engine, engine::general_purpose::STANDARD};
use selvedge_client::{Client, ClientCredentials, Options};
use selvedge_live::{Authority, Host, Settings, start};
use selvedge_types::net::Access;
use selvedge_types::operation::Failure;
use selvedge_types::{MAX_CHUNK_BYTES, MAX_MESSAGE_BYTES};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const APPEND: &str = "POST /v1/roles/list/0/append";
const READ: &str = "POST /v1/roles/list/0/read";
const VALUE: &str = r#"{"value":1}"#;

#[tokio::test]
async fn tokens_allow_only_their_own_level() {
    let fabric = Fabric::start().await;
    let (read, write) = (fabric.bearer(Access::Read), fabric.bearer(Access::Write));
    fabric.send("GET /metrics", &[], "").await.assert_error(401, "Bearer TOKEN");
    fabric
        .send(APPEND, &["authorization: Bearer guess"], VALUE)
        .await
        .assert_error(401, "not one of");
    fabric.send(APPEND, &[&read], VALUE).await.assert_error(403, "write token");
    fabric.send("POST /v1/chunks", &[&read], "x").await.assert_error(403, "write token");
    fabric.send("POST /v1/peers/b/remove", &[&write], "").await.assert_error(403, "admin token");
    fabric.send("PUT /v1/roles/list", &[&write], "").await.assert_error(403, "admin token");

    let login = STANDARD.encode(format!("anyone:{}", fabric.authority.token(Access::Admin)));
    let basic = format!("authorization: Basic {login}");
    assert_eq!(fabric.send("GET /v1/status", &[&basic], "").await.status, 200);
    fabric.send(APPEND, &[&basic], VALUE).await.assert_error(401, "Bearer TOKEN");
    assert_eq!(fabric.send(READ, &[&read], "").await.json()["length"], 0);
}

#[tokio::test]
async fn native_clients_are_held_to_their_tokens_too() {
    let fabric = Fabric::start().await;
    let connect = |credentials| {
        Client::connect(Options::new(credentials, vec![fabric.settings[0].advertise]))
    };
    let reader = connect(fabric.authority.client(Access::Read)).await.unwrap();
    assert!(matches!(reader.put("x".into()).await, Err(Failure::Forbidden(_))));
    let guess =
        ClientCredentials { token: "guess".into(), ..fabric.authority.client(Access::Read) };
    let foreign = Authority::generate().unwrap().client(Access::Admin);
    for (credentials, cause) in [(guess, "token is not one of"), (foreign, "another fabric")] {
        let error = connect(credentials).await.err().unwrap().to_string();
        assert!(error.contains(cause), "{error}");
    }
}

#[tokio::test]
async fn malformed_requests_name_their_cause() {
    let fabric = Fabric::start().await;
    for (line, body, status, cause) in [
        ("GET /v1/chunks/abc", "", 400, "64 hexadecimal"),
        ("GET /v1/nothing", "", 404, "no such path"),
        ("POST /v1/roles/list/0/append/more/and/more", VALUE, 404, "no such path"),
        ("DELETE /v1/chunks", "", 405, "POST"),
        ("POST /v1/roles/list/a%2Fb/append", VALUE, 400, "is not a role"),
        ("POST /v1/roles/list/%ff/append", VALUE, 400, "UTF-8"),
        ("POST /v1/roles/ghost/0/append", VALUE, 404, "ghost"),
        ("POST /v1/roles/list/0/explode", VALUE, 404, "explode"),
        (APPEND, "{not json", 400, "argument"),
        ("GET /v1/roles?limit=99999", "", 400, "at most 1000"),
        ("PUT /v1/roles/list", r#"{"cuont":1}"#, 400, "cuont"),
        ("PUT /v1/roles/lsit", r#"{"count":1}"#, 400, "lsit"),
        ("POST /v1/peers/nobody/drain", "", 400, "nobody"),
    ] {
        fabric.ask(line, body).await.assert_error(status, cause);
    }
    let key = format!("idempotency-key: {}", "k".repeat(256));
    fabric
        .send(APPEND, &[&fabric.bearer(Access::Write), &key], VALUE)
        .await
        .assert_error(400, "255");
    assert_eq!(fabric.ask(READ, "").await.json()["length"], 0);
}

#[tokio::test]
async fn oversized_bodies_are_refused_before_they_are_sent() {
    let fabric = Fabric::start().await;
    let chunk = || vec![0; MAX_CHUNK_BYTES + 1];
    let token = fabric.bearer(Access::Write);
    fabric.ask("POST /v1/chunks", chunk()).await.assert_error(413, "a chunk is at most");
    let chunked = [&*token, "transfer-encoding: chunked"];
    fabric.send("POST /v1/chunks", &chunked, chunk()).await.assert_error(413, "a chunk is at most");
    fabric.ask(APPEND, vec![b' '; MAX_MESSAGE_BYTES + 1]).await.assert_error(413, "an argument");

    let mut socket = tokio::net::TcpStream::connect(fabric.http).await.unwrap();
    let head =
        format!("POST /v1/chunks HTTP/1.1\r\n{token}\r\ncontent-length: 999999999999\r\n\r\n");
    socket.write_all(head.as_bytes()).await.unwrap();
    let mut answer = String::new();
    socket.read_to_string(&mut answer).await.unwrap();
    assert!(answer.starts_with("HTTP/1.1 413"), "{answer}");
}

#[tokio::test]
async fn a_data_folder_serves_only_its_own_peer_and_one_process() {
    let mut fabric = Fabric::start().await;
    let own = fabric.settings[2].clone();
    let refusal = |settings| {
        format!("{:#}", start(Settings { listen: any_port(), ..settings }).err().unwrap())
    };
    assert!(refusal(own.clone()).contains("another process is using it"));

    let last = fabric.peers.pop().unwrap();
    last.handle.visit(Host::stop).await;
    last.task.await.unwrap().unwrap();
    let credentials = Authority::generate().unwrap().issue("c").unwrap();
    assert!(refusal(Settings { credentials, ..own.clone() }).contains("belongs to fabric"));
    let credentials = fabric.authority.issue("d").unwrap();
    assert!(refusal(Settings { credentials, ..own.clone() }).contains("belongs to the peer c"));

    fabric.until("GET /v1/status", |answer| answer.json()["peers_up"] == 2).await;
    let _again = start(own).unwrap();
    fabric.until("GET /v1/status", |answer| answer.json()["peers_up"] == 3).await;
}

#[tokio::test]
async fn a_coded_body_is_refused() {
    let fabric = Fabric::start().await;
    let token = fabric.bearer(Access::Write);
    for line in ["POST /v1/chunks", "POST /v1/files", APPEND] {
        for (codings, status) in [
            (&["transfer-encoding: gzip, chunked"][..], 501),
            (&["transfer-encoding: gzip", "transfer-encoding: chunked"], 501),
            (&["content-encoding: gzip"], 415),
        ] {
            let headers = [&[&*token], codings].concat();
            fabric.send(line, &headers, VALUE).await.assert_error(status, "gzip");
        }
        let plain = [&*token, "transfer-encoding: Chunked", "content-encoding: identity"];
        assert!(fabric.send(line, &plain, VALUE).await.status < 300);
    }
}

#[tokio::test]
async fn an_idempotency_key_is_understood_or_refused() {
    let fabric = Fabric::start().await;
    let token = fabric.bearer(Access::Write);
    let append = async |key: &str| {
        fabric.send(APPEND, &[&token, &format!("idempotency-key: {key}")], VALUE).await
    };
    for (key, index) in [
        ("k1", 0),
        (r#""k1""#, 0),
        (r#""k1 ""#, 1),
        (r#"a"b\"#, 2),
        (r#""a\"b\\""#, 2),
        ("selvedge-series:s:4294967295", 3),
    ] {
        assert_eq!(append(key).await.json()["index"], index, "{key}");
    }
    for (key, cause) in [
        (r#""k1"#, "quoted"),
        (r#""k1", "k2""#, "quoted"),
        (r#""""#, "1 to 255"),
        ("selvedge-series:s:4294967296", "below 2^32"),
        ("selvedge-series:s:-1", "below 2^32"),
        ("selvedge-series:s", "NAME:N"),
    ] {
        append(key).await.assert_error(400, cause);
    }
    let two = [&*token, "idempotency-key: a", "idempotency-key: b"];
    fabric.send(APPEND, &two, VALUE).await.assert_error(400, "one idempotency key");
    assert_eq!(fabric.ask(READ, "").await.json()["length"], 4);
}

#[tokio::test]
async fn settings_in_a_body_are_not_taken_for_a_change() {
    let fabric = Fabric::start().await;
    assert_eq!(
        fabric
            .ask("POST /v1/datasets/obs?public=true&allow_empty=true", vec![0; 1024])
            .await
            .status,
        201
    );
    fabric.ask("PATCH /v1/datasets/obs", r#"{"public":false}"#).await.assert_error(400, "query");
}
