//! Pins, takedowns and space.

use crate::Fabric;
use serde_json::json;

#[tokio::test]
async fn a_chunk_goes_with_its_last_pin_and_a_file_with_its_takedown() {
    let fabric = Fabric::start().await;
    for (name, id) in [("one", 1), ("two", 2), ("one", 1)] {
        assert_eq!(fabric.ask(&format!("PUT /v1/pins/{name}"), "").await.json()["id"], id);
    }
    let put = async |path: &str, body: &'static str| {
        let hash = &fabric.ask(&format!("POST /v1/{path}"), body).await.json()["hash"];
        hash.as_str().unwrap().to_owned()
    };
    let (own, shared) = (put("chunks?pin=1", "own").await, put("chunks?pin=1", "shared").await);
    put("chunks?pin=2", "shared").await;
    let space = fabric.ask("GET /v1/space", "").await.json();

    assert_eq!(space["pins"][1]["name"], "one");
    assert!((1..=3).contains(&(space["pins"][1]["unshared_bytes"].as_u64().unwrap() / 3)));

    assert_eq!(fabric.ask("DELETE /v1/pins/1", "").await.status, 200);
    assert_eq!(fabric.ask("POST /v1/chunks?pin=1", "late").await.json()["error"], "gone");
    let pins = fabric.ask("GET /v1/pins", "").await.json();
    assert_eq!(pins["pins"], json!([{ "id": 2, "name": "two", "role": null }]));
    while fabric.ask(&format!("GET /v1/chunks/{own}"), "").await.status != 404 {
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    }
    assert_eq!(fabric.ask(&format!("GET /v1/chunks/{shared}"), "").await.status, 200);

    let file = put("files", "shared").await;
    for _ in 0..2 {
        assert_eq!(fabric.ask(&format!("PUT /v1/takedowns/files/{file}"), "").await.status, 200);
    }
    for request in [format!("GET /v1/files/{file}"), format!("GET /v1/chunks/{shared}")] {
        assert_eq!(fabric.ask(&request, "").await.status, 410, "{request}");
    }
    assert_eq!(fabric.ask("POST /v1/files", "shared").await.status, 410);
}

#[tokio::test]
async fn a_wrong_pin_is_refused_with_its_cause() {
    let fabric = Fabric::start().await;
    for (request, cause) in [
        ("POST /v1/chunks?pin=9", "no pin 9"),
        ("POST /v1/files?pin=maps", "by its id"),
        ("POST /v1/chunks?pins=1", "unknown field"),
        ("DELETE /v1/pins/9", "no pin 9"),
        ("DELETE /v1/pins/0", "permanent"),
        ("PUT /v1/pins/17", "not only digits"),
    ] {
        let answer = fabric.ask(request, "x").await;
        assert_eq!(answer.status, 400, "{request}");
        assert!(answer.json()["cause"].as_str().unwrap().contains(cause), "{request}");
    }
}
