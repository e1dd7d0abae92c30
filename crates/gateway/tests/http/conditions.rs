//! Conditional requests, and requests that HTTP takes to be the same.

use crate::fabric::Fabric;
use selvedge_types::Hash;
use selvedge_types::net::Access;
use serde_json::json;

#[tokio::test]
async fn conditions_are_judged_against_what_exists() {
    let fabric = Fabric::start().await;
    let token = fabric.bearer(Access::Read);
    let file = fabric.ask("POST /v1/files", "text").await.json()["hash"].take();
    let (chunk, absent) = (fabric.put("bytes").await.to_string(), Hash::of(b"absent").to_string());
    for (kind, stored) in [("chunks", &*chunk), ("files", file.as_str().unwrap())] {
        for (hash, header, status) in [
            (stored, "if-none-match: \"HASH\"", 304),
            (stored, "if-none-match: \"other\", W/\"HASH\"", 304),
            (stored, "if-none-match: *", 304),
            (stored, "if-none-match: \"other\"", 200),
            (stored, "if-match: \"other\", \"HASH\"", 200),
            (stored, "if-match: *", 200),
            (stored, "if-match: \"other\"", 412),
            (stored, "if-match: W/\"HASH\"", 412),
            (&absent, "if-none-match: \"HASH\"", 404),
            (&absent, "if-none-match: *", 404),
            (&absent, "if-match: *", 404),
        ] {
            for method in ["GET", "HEAD"] {
                let request = format!("{method} /v1/{kind}/{hash}");
                let answer =
                    fabric.send(&request, &[&token, &header.replace("HASH", hash)], "").await;
                assert_eq!(answer.status, status, "{request}, {header}");
            }
        }
    }
    let head = format!("HEAD /v1/files/{}", file.as_str().unwrap());
    let answer = fabric.send(&head, &[&token, "range: bytes=1-2"], "").await;
    assert_eq!((answer.status, answer.headers["content-length"].as_bytes()), (200, &b"4"[..]));
}

#[tokio::test]
async fn a_conditional_write_is_refused_and_not_done() {
    let fabric = Fabric::start().await;
    let token = fabric.bearer(Access::Admin);
    for (request, header) in [
        ("POST /v1/roles/list/0/append", "if-match: \"1\""),
        ("PUT /v1/pins/new", "if-none-match: *"),
    ] {
        let answer = fabric.send(request, &[&token, header], r#"{"value":1}"#).await;
        answer.assert_error(412, "only reads");
    }
    assert_eq!(fabric.ask("POST /v1/roles/list/0/read", "").await.json()["length"], 0);
}

#[tokio::test]
async fn every_way_to_give_no_argument_is_the_same_call() {
    let fabric = Fabric::start().await;
    fabric.ask("POST /v1/roles/list/0/append", r#"{"value":1}"#).await;
    let token = fabric.bearer(Access::Admin);
    for first in ["", "{}", "null", "{}\n"] {
        let key = format!("idempotency-key: {}", first.len());
        let call = async |body: &'static str| {
            fabric
                .send("POST /v1/roles/list/0/$resume", &[&token, &key, &fabric.stamp().await], body)
                .await
        };
        for body in [first, "", "{}", " null"] {
            assert_eq!(call(body).await.status, 200, "{first:?}, then {body:?}");
        }
        assert_eq!(call(r#"{"a":1}"#).await.json()["error"], json!("key_reused"));
    }
}
