//! Pins, takedowns and space.

use crate::Fabric;
use selvedge_types::Hash;
use selvedge_types::file::{ListBuilder, PART_BYTES, Part};
use selvedge_types::net::Access;
use serde_json::json;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// The limit only keeps a broken test from hanging.
async fn eventually(holds: impl AsyncFn() -> bool) {
    let waiting = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), waiting).await.expect("it never came true");
}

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
    // The third copy of a chunk or of a pin may come later.
    let one = json!({
        "id": 1, "name": "one", "role": null, "chunks": 6, "bytes": 27, "unshared_bytes": 9
    });
    eventually(async || fabric.ask("GET /v1/space", "").await.json()["pins"][1] == one).await;

    assert_eq!(fabric.ask("DELETE /v1/pins/1", "").await.status, 200);
    assert_eq!(fabric.ask("POST /v1/chunks?pin=1", "late").await.json()["error"], "gone");
    let pins = fabric.ask("GET /v1/pins", "").await.json();
    assert_eq!(pins["pins"], json!([{ "id": 2, "name": "two", "role": null }]));
    eventually(async || fabric.ask(&format!("GET /v1/chunks/{own}"), "").await.status == 404).await;
    assert_eq!(fabric.ask(&format!("GET /v1/chunks/{shared}"), "").await.status, 200);

    let file = put("files", "shared").await;
    for _ in 0..2 {
        let request = format!("PUT /v1/takedowns/files/{file}?mode=erase-parts");
        assert_eq!(fabric.ask(&request, "").await.status, 200);
    }
    for request in [format!("GET /v1/files/{file}"), format!("GET /v1/chunks/{shared}")] {
        assert_eq!(fabric.ask(&request, "").await.status, 410, "{request}");
    }
    assert_eq!(fabric.ask("POST /v1/files", "shared").await.status, 410);
}

#[tokio::test]
async fn a_files_takedown_spares_a_part_that_another_shares_until_it_is_told_to_erase_it() {
    let fabric = Fabric::start().await;
    let image = |end: &str| [&vec![0; PART_BYTES], end.as_bytes()].concat();
    let put = async |end| fabric.ask("POST /v1/files", image(end)).await;
    let (bad, good) =
        (put("bad").await.json()["hash"].take(), put("good").await.json()["hash"].take());
    let (bad, good) = (bad.as_str().unwrap(), good.as_str().unwrap());
    let take_down =
        async |query| fabric.ask(&format!("PUT /v1/takedowns/files/{bad}{query}"), "").await;
    let read = async |path: String| fabric.ask(&format!("GET /v1/{path}"), "").await;

    for query in ["", "?mode=name", "?mode=name-only&mode=erase-parts", "?erase"] {
        assert_eq!(take_down(query).await.status, 400, "{query}");
    }
    let cause = take_down("").await.json()["cause"].to_string();
    assert!(cause.contains("?mode=name-only") && cause.contains("?mode=erase-parts"), "{cause}");
    assert_eq!(read(format!("files/{bad}")).await.status, 200);
    let list = read(format!("chunks/{bad}")).await.body;
    let record = Hash::of(&[b"selvedge gone 1\n", &list[16..]].concat());

    assert_eq!(take_down("?mode=name-only").await.json(), json!({ "hash": bad, "chunks": 1 }));
    assert_eq!((read(format!("files/{bad}")).await.status, put("bad").await.status), (410, 410));
    assert!(read(format!("files/{good}")).await.body == image("good"));
    assert_eq!(put("new").await.status, 201);
    assert_eq!(read(format!("chunks/{record}")).await.status, 410);

    assert_eq!(take_down("?mode=erase-parts").await.json()["chunks"], 3);
    for part in [Hash::of(b"bad"), Hash::of(&image(""))] {
        assert_eq!(read(format!("chunks/{part}")).await.status, 410);
    }
}

#[tokio::test]
async fn a_takedown_says_when_it_cannot_find_a_files_parts() {
    let fabric = Fabric::start().await;
    let file = fabric.ask("POST /v1/files", "part").await.json()["hash"].take();
    let (file, absent) = (file.as_str().unwrap(), &*"7".repeat(64));
    assert_eq!(fabric.ask(&format!("PUT /v1/takedowns/chunks/{file}"), "").await.status, 200);
    for name in [file, absent, absent] {
        let answer =
            fabric.ask(&format!("PUT /v1/takedowns/files/{name}?mode=erase-parts"), "").await;
        assert_eq!(answer.status, 410);
        assert!(answer.json()["cause"].as_str().unwrap().contains("that it names are left"));
        assert_eq!(fabric.ask(&format!("GET /v1/files/{name}"), "").await.status, 410);
    }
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

#[tokio::test]
async fn a_download_that_begins_at_a_part_that_is_gone_says_so() {
    let (fabric, mut builder) = (Fabric::start().await, ListBuilder::default());
    let hashes = [fabric.put("0123").await, fabric.put("4567").await, Hash::of(b"89ab")];
    hashes.iter().for_each(|&hash| _ = builder.push(Part { hash, bytes: 4 }));
    let get = format!("GET /v1/files/{}", fabric.put(builder.finish().1).await);
    assert_eq!(
        fabric.ask(&format!("PUT /v1/takedowns/chunks/{}", hashes[1]), "").await.status,
        200
    );
    let token = fabric.bearer(Access::Read);
    for (range, status) in [("0-3", 206), ("4-", 410), ("9-", 410)] {
        let answer = fabric.send(&get, &[&token, &format!("range: bytes={range}")], "").await;
        assert_eq!(answer.status, status, "{range}");
    }
}

#[tokio::test]
async fn a_download_from_just_before_a_part_that_is_gone_gets_the_bytes_up_to_it() {
    let fabric = Fabric::start().await;
    let bytes = [vec![b'a'; PART_BYTES], vec![b'b'; PART_BYTES]];
    let file = fabric.ask("POST /v1/files", bytes.concat()).await.json()["hash"].take();
    let (file, gone) = (file.as_str().unwrap(), Hash::of(&bytes[1]));
    assert_eq!(fabric.ask(&format!("PUT /v1/takedowns/chunks/{gone}"), "").await.status, 200);
    let (token, start) = (fabric.bearer(Access::Read), PART_BYTES - 1000);
    let request = format!(
        "GET /v1/files/{file} HTTP/1.1\r\nhost: a\r\n{token}\r\nrange: bytes={start}-\r\n\r\n"
    );
    for _ in 0..5 {
        let mut stream = tokio::net::TcpStream::connect(fabric.http).await.unwrap();
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut answer = String::new();
        stream.read_to_string(&mut answer).await.unwrap();
        assert!(answer.starts_with("HTTP/1.1 206"), "{answer:?}");
        assert!(answer.ends_with(&format!("\r\n\r\n{}", "a".repeat(1000))));
    }
}

#[tokio::test]
async fn a_chunk_with_no_good_copy_gets_503_until_its_loss_is_accepted() {
    let (fabric, body) = (Fabric::start().await, "a body that will rot");
    let hash = fabric.put(body).await;
    let find = |entry: std::fs::DirEntry| {
        let bytes = std::fs::read(entry.path()).ok()?;
        Some((entry.path(), bytes.windows(body.len()).position(|it| it == body.as_bytes())?))
    };
    let copies = |dir: &std::path::Path| std::fs::read_dir(dir).unwrap().flatten().filter_map(find);
    // None rots until all are there, since repair may have to make the last from the first.
    eventually(async || fabric.settings.iter().all(|it| copies(&it.dir).count() > 0)).await;
    for (path, at) in Vec::from_iter(fabric.settings.iter().flat_map(|it| copies(&it.dir))) {
        let file = std::fs::File::options().write(true).open(path).unwrap();
        std::os::unix::fs::FileExt::write_all_at(&file, b"rot", at as u64).unwrap();
    }
    let get = format!("GET /v1/chunks/{hash}");
    fabric.ask(&get, "").await.assert_error(503, "no holder has a good copy");
    let listed = fabric.ask("GET /v1/lost-chunks", "").await.json();
    assert_eq!(listed["chunks"], json!([hash]));
    assert_eq!(fabric.ask("GET /v1/health", "").await.json()["lost_chunks"], 1);

    let writer = fabric.bearer(Access::Write);
    assert_eq!(fabric.send("DELETE /v1/lost-chunks", &[&writer], "").await.status, 403);
    assert_eq!(fabric.ask("DELETE /v1/lost-chunks?veiw=1", "").await.status, 400);
    assert_eq!(fabric.ask("DELETE /v1/lost-chunks?view=1", "").await.json()["accepted"], 0);
    let accept = format!("DELETE /v1/lost-chunks/{hash}");
    fabric.ask(&accept, "").await.assert_error(428, "?view=N");
    let accepted = fabric.ask(&format!("{accept}?view={}", listed["view"]), "").await;
    assert_eq!(accepted.json()["accepted"], 1);
    fabric.until(&get, |answer| answer.status == 404).await;
}
