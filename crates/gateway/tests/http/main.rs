//! The gateway, the native client and the live adapters together, on real sockets and files.

mod access;
mod bad_input;
mod capped;
mod certificates;
mod conditions;
mod deletion;
mod fabric;
mod first_bytes;
mod fuzz;
mod late;
mod lifecycle;
mod public;
mod settling;
mod shares;
mod stalled;
mod starved;
mod undated;
mod watches;

use fabric::{Fabric, exchange};
use selvedge_client::{Client, Options};
use selvedge_live::Host;
use selvedge_types::file::{ListBuilder, Part};
use selvedge_types::net::Access;
use selvedge_types::{Bytes, Hash, MAX_CHUNK_BYTES, Rng};
use serde_json::json;
use std::sync::Arc;

#[tokio::test]
async fn chunks_of_every_size_read_back_over_http_and_natively() {
    let fabric = Fabric::start().await;
    let options =
        Options::new(fabric.authority.client(Access::Read), vec![fabric.settings[1].advertise]);
    let client = Client::connect(options).await.unwrap();
    for size in [0, 1, 70_000, MAX_CHUNK_BYTES] {
        let mut bytes = vec![0; size];
        Rng::new(1).fill(&mut bytes);
        let hash = fabric.put(bytes.clone()).await;
        assert_eq!(hash, Hash::of(&bytes));
        assert!(fabric.ask(&format!("GET /v1/chunks/{hash}"), "").await.body == bytes);
        assert!(client.get(hash).await.unwrap().unwrap() == bytes);
    }
    let absent = Hash::of(b"absent");
    fabric
        .ask(&format!("GET /v1/chunks/{absent}"), "")
        .await
        .assert_error(404, "not in the fabric");
    assert_eq!(client.get(absent).await, Ok(None));
}

#[tokio::test]
async fn a_read_through_a_gateway_that_lacks_its_method_creates_no_role() {
    let mut fabric = Fabric::start().await;
    let (peer, tokens) = (fabric.peers[0].handle.clone(), &fabric.settings[0].credentials.tokens);
    let gateway = selvedge_gateway::Gateway::new(peer, tokens.clone(), Default::default());
    fabric.http = fabric.open(gateway, None);
    let bearer = fabric.bearer(Access::Write);
    let keyed = [&*bearer, "idempotency-key: once"];
    for headers in [&keyed[..1], &keyed] {
        let read = fabric.send("POST /v1/roles/list/unused/read", headers, "").await;
        assert_eq!(read.json(), json!({"length": 0, "values": []}));
        assert!(read.headers["selvedge-generation"] == "0", "the read created the role");
    }
    let append = fabric.send("POST /v1/roles/list/unused/append", &keyed, r#"{"value":1}"#).await;
    assert_eq!(append.json(), json!({"index": 0}), "the read has not used the key");
}

#[tokio::test]
async fn a_keyed_call_runs_once_and_outlives_its_owner() {
    let fabric = Fabric::start().await;
    let mut name = 0;
    while fabric.ask(&format!("GET /v1/placement/roles/list/{name}"), "").await.json()["owner"]
        != "b"
    {
        name += 1;
    }
    let append = format!("POST /v1/roles/list/{name}/append");
    let headers = [&*fabric.bearer(Access::Write), "idempotency-key: once"];
    let first = fabric.send(&append, &headers, r#"{"value":"x"}"#).await;
    assert_eq!(first.json(), json!({"index": 0}));
    fabric.peers[1].task.abort();
    assert_eq!(fabric.send(&append, &headers, r#"{"value":"x"}"#).await.json(), first.json());
    fabric.send(&append, &headers, r#"{"value":"y"}"#).await.assert_error(422, "already used");

    let read = fabric.ask(&format!("POST /v1/roles/list/{name}/read"), r#"{"from":0}"#).await;
    assert_eq!(read.json(), json!({"length": 1, "values": ["x"]}));
    let [before, after] = [first, read].map(|answer| {
        answer.headers["selvedge-generation"].to_str().unwrap().parse::<u64>().unwrap()
    });
    assert!(after > before);
}

#[tokio::test]
async fn an_orderly_stop_is_named_in_the_roster() {
    let mut fabric = Fabric::start().await;
    let last = fabric.peers.pop().unwrap();
    last.handle.visit(Host::stop).await;
    last.task.await.unwrap().unwrap();
    fabric
        .until("GET /v1/peers", |answer| answer.json()["peers"][2]["down_because"] == "Stopped")
        .await;
}

#[tokio::test]
async fn files_are_served_whole_and_by_range() {
    let (fabric, mut builder) = (Fabric::start().await, ListBuilder::default());
    for part in ["0123", "4567", "89"] {
        builder.push(Part { hash: fabric.put(part).await, bytes: part.len() as u64 });
    }
    let hash = fabric.put(builder.finish().1).await;
    let (get, token) = (format!("GET /v1/files/{hash}/digits.txt"), fabric.bearer(Access::Read));
    let (same, unchanged) = (format!("if-range: \"{hash}\""), format!("if-none-match: \"{hash}\""));
    for (headers, status, body) in [
        (["", ""], 200, "0123456789"),
        (["range: bytes=3-8", &same], 206, "345678"),
        (["range: bytes=-3", ""], 206, "789"),
        (["range: bytes=8-99", ""], 206, "89"),
        (["range: bytes=3-8", "if-range: \"other\""], 200, "0123456789"),
        (["range: nonsense", ""], 200, "0123456789"),
        ([&unchanged, ""], 304, ""),
    ] {
        let answer = fabric.send(&get, &[&token, headers[0], headers[1]], "").await;
        assert_eq!((answer.status, answer.body), (status, body.into()), "{headers:?}");
        assert_eq!(answer.headers["etag"], format!("\"{hash}\""));
    }
    fabric.send(&get, &[&token, "range: bytes=10-"], "").await.assert_error(416, "10 bytes");
    let head = fabric.ask(&format!("HEAD /v1/files/{hash}"), "").await;
    assert_eq!(head.headers["content-length"], "10");
    let part = format!("GET /v1/files/{}", Hash::of(b"89"));
    fabric.ask(&part, "").await.assert_error(400, "not a file");
}

#[tokio::test]
async fn every_described_read_is_served_with_its_fields() {
    let fabric = Fabric::start().await;
    let hash = fabric.put(ListBuilder::default().finish().1).await.to_string();
    assert_eq!(
        fabric.ask("POST /v1/datasets/obs?allow_empty=true", vec![0; 1024]).await.status,
        201
    );
    let description = fabric.send("GET /v1/openapi.json", &[], "").await.json();
    for (path, item) in description["paths"].as_object().unwrap() {
        let Some(get) = item.get("get") else { continue };
        let path = path.replace("{hash}", &hash).replace("{kind}", "list").replace("{name}", "0");
        let path = path.replace("{dataset}", "obs").replace("{version}/{path}", "1/");
        let headers =
            [&fabric.bearer(selvedge_types::net::Access::Admin), "accept: application/json"];
        // A watch has no end to wait for.
        let line = match path.strip_suffix("{method}") {
            Some(role) => format!("HEAD {role}read?watch"),
            None => format!("GET {path}"),
        };
        let answer = fabric.send(&line, &headers, "").await;
        assert_eq!(answer.status, 200, "{path}");
        let schema = &get["responses"]["200"]["content"]["application/json"]["schema"];
        for field in schema["required"].as_array().into_iter().flatten() {
            assert!(answer.json().get(field.as_str().unwrap()).is_some(), "{path} lacks {field}");
        }
    }
}

/// A connection to a new gateway that serves HTTPS.
async fn over_https(fabric: &mut Fabric) -> tokio_rustls::client::TlsStream<tokio::net::TcpStream> {
    over_https_with(fabric, rustls::DEFAULT_VERSIONS).await
}

async fn over_https_with(
    fabric: &mut Fabric,
    versions: &[&'static rustls::SupportedProtocolVersion],
) -> tokio_rustls::client::TlsStream<tokio::net::TcpStream> {
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let [certificate, key] = ["cert.pem", "key.pem"].map(|name| fabric.dir.path().join(name));
    std::fs::write(&certificate, made.cert.pem()).unwrap();
    std::fs::write(&key, made.signing_key.serialize_pem()).unwrap();
    let address = fabric.serve(Some(selvedge_gateway::https(&certificate, &key).unwrap()));

    let mut roots = rustls::RootCertStore::empty();
    roots.add(made.cert.der().clone()).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let config = rustls::ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(versions)
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let socket = tokio::net::TcpStream::connect(address).await.unwrap();
    let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
    connector.connect("localhost".try_into().unwrap(), socket).await.unwrap()
}

#[tokio::test]
async fn https_serves_a_proxy_that_has_only_tls_1_2() {
    let mut fabric = Fabric::start().await;
    let stream = over_https_with(&mut fabric, &[&rustls::version::TLS12]).await;
    assert_eq!(exchange(stream, "GET /healthz", &[], Bytes::new()).await.status, 200);
}

#[tokio::test]
async fn https_serves_with_the_operators_certificate() {
    let mut fabric = Fabric::start().await;
    let stream = over_https(&mut fabric).await;
    let answer =
        exchange(stream, "GET /v1/status", &[&fabric.bearer(Access::Read)], Bytes::new()).await;
    assert_eq!(answer.json()["id"], "a");
}

#[tokio::test]
async fn the_page_needs_no_token_but_its_data_and_uploads_do() {
    let fabric = Fabric::start().await;
    let page = fabric.send("GET /", &[], "").await;
    assert!(
        page.headers["content-security-policy"].to_str().unwrap().contains("default-src 'none'")
    );
    assert_eq!(fabric.send("GET /page/..%2FCargo.toml", &[], "").await.status, 404);
    assert_eq!(fabric.send("GET /v1/overview", &[], "").await.status, 401);
    let reader = fabric.bearer(Access::Read);
    assert_eq!(fabric.send("POST /v1/files", &[&reader], "text").await.status, 403);
    let hash = fabric.ask("POST /v1/files", "text").await.json()["hash"].take();
    let get = format!("GET /v1/files/{}", hash.as_str().unwrap());
    assert_eq!(fabric.send(&get, &[&reader], "").await.body, "text");
}

#[tokio::test]
async fn a_renewal_that_is_not_valid_now_is_refused_but_does_not_stop_a_start() {
    let fabric = Fabric::start().await;
    let [certificate, key] = ["cert.pem", "key.pem"].map(|name| fabric.dir.path().join(name));
    for (from, to, is_valid) in [(2000, 2001, false), (3000, 3001, false), (2000, 3000, true)] {
        let mut asked = rcgen::CertificateParams::new(["localhost".into()]).unwrap();
        [asked.not_before, asked.not_after] = [from, to].map(|it| rcgen::date_time_ymd(it, 1, 1));
        let pair = rcgen::KeyPair::generate().unwrap();
        std::fs::write(&certificate, asked.self_signed(&pair).unwrap().pem()).unwrap();
        std::fs::write(&key, pair.serialize_pem()).unwrap();
        selvedge_gateway::https(&certificate, &key).unwrap();
        match fabric.servers[0].renew(&certificate, &key) {
            Ok(()) => assert!(is_valid),
            Err(error) => assert!(!is_valid && format!("{error:#}").contains("valid only from")),
        }
    }
}

#[tokio::test]
async fn a_range_of_an_empty_file_is_the_whole_of_it() {
    let fabric = Fabric::start().await;
    let hash = fabric.ask("POST /v1/files", "").await.json()["hash"].take();
    let get = format!("GET /v1/files/{}", hash.as_str().unwrap());
    let answer = fabric.send(&get, &[&fabric.bearer(Access::Read), "range: bytes=0-99"], "").await;
    assert_eq!((answer.status, answer.body.len()), (200, 0));
}
