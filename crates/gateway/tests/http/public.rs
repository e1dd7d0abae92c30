//! Reads that an operator has opened to anyone.

use super::fabric::Fabric;
use selvedge_types::Hash;

#[tokio::test]
async fn public_reads_are_off_by_default_and_open_nothing_else() {
    let mut fabric = Fabric::start().await;
    let chunk = fabric.put("hello").await;
    let file = fabric.ask("POST /v1/files", "hello").await.json()["hash"].clone();
    let file = format!("/v1/files/{}", file.as_str().unwrap());
    let paths = [format!("/v1/chunks/{chunk}"), format!("{file}/name.txt"), file.clone()];
    for path in &paths {
        let refusal = fabric.send(&format!("GET {path}"), &[], "").await;
        assert!(
            refusal.status == 401 && !refusal.headers.contains_key("access-control-allow-origin")
        );
        let kept = fabric.ask(&format!("GET {path}"), "").await.headers["cache-control"].clone();
        assert_eq!(kept, "private, no-cache");
    }

    fabric.http = fabric.open(fabric.gateway().with_public_reads(true), None);
    for path in &paths {
        let read = fabric.send(&format!("GET {path}"), &[], "").await;
        assert_eq!((read.status, &*read.body), (200, &b"hello"[..]));
        assert_eq!(read.headers["cache-control"], "public, max-age=5, must-revalidate");
        assert_eq!(read.headers["access-control-allow-origin"], "*");
        let preflight = fabric.send(&format!("OPTIONS {path}"), &[], "").await;
        assert_eq!(preflight.headers["access-control-allow-methods"], "GET, HEAD");
    }
    let part = fabric.send(&format!("GET {file}"), &["range: bytes=1-2"], "").await;
    assert_eq!((part.status, &*part.body), (206, &b"el"[..]));
    let absent = fabric.send(&format!("GET /v1/chunks/{}", Hash::of(b"")), &[], "").await;
    assert!(absent.status == 404 && absent.headers["cache-control"] == "no-store");

    let writes = ["POST /v1/chunks", "POST /v1/files", "POST /v1/roles/list/0/read"];
    let looks = ["GET /v1/status", "GET /v1/peers", "GET /v1/overview", "GET /metrics"];
    let about = ["POST /v1", "DELETE /v1", "GET /v1/placement", "GET /v1/explain"];
    let about = about.map(|start| format!("{start}/chunks/{chunk}"));
    for line in writes.into_iter().chain(looks).chain(about.iter().map(String::as_str)) {
        let refusal = fabric.send(line, &[], "").await;
        assert!(
            refusal.status == 401 && !refusal.headers.contains_key("access-control-allow-origin")
        );
    }
}
