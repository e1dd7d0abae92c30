//! Datasets under `/d/`.

use crate::support::{Fabric, eventually, noise};
use selvedge::Hash;
use std::fs;
use std::io::{Read, Write};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// The head in lower case, and the body.
fn ask(fabric: &Fabric, path: &str, header: &str) -> (String, Vec<u8>) {
    let mut socket =
        std::net::TcpStream::connect(fabric.peer(0)["http"].as_str().unwrap()).unwrap();
    write!(socket, "GET {path} HTTP/1.0\r\n{header}\r\n\r\n").unwrap();
    let mut answer = Vec::new();
    socket.read_to_end(&mut answer).unwrap();
    let body = answer.split_off(answer.windows(4).position(|it| it == b"\r\n\r\n").unwrap() + 4);
    (String::from_utf8(answer).unwrap().to_lowercase(), body)
}

fn token(fabric: &Fabric) -> String {
    let manifest = fs::read(fabric.path("fabric/fabric.json")).unwrap();
    let manifest: serde_json::Value = serde_json::from_slice(&manifest).unwrap();
    format!("Authorization: Bearer {}", manifest["token"].as_str().unwrap())
}

#[test]
fn strangers_read_a_dataset_only_while_it_is_public() {
    let fabric = Fabric::up(env!("CARGO_BIN_EXE_selvedge"), &["--peers", "3"]);
    let expect = |path: &str, header: &str, lines: &[&str]| {
        let (head, body) = ask(&fabric, path, header);
        assert!(lines.iter().all(|line| head.contains(line)), "{path} lacks {lines:?}: {head}");
        body
    };
    let get = |path: &str, lines: &[&str]| expect(path, "Accept: */*", lines);
    let json = |path: &str| -> serde_json::Value {
        serde_json::from_slice(&expect(path, "Accept: application/json", &["200 ok"])).unwrap()
    };
    let (tree, large) = (fabric.path("tree"), noise(2_000_000));
    fs::create_dir_all(tree.join("many")).unwrap();
    (0..1200).for_each(|it| fs::write(tree.join(format!("many/{it}")), "").unwrap());
    fs::write(tree.join("large.csv"), &large).unwrap();
    fs::write(tree.join("<b>%.html"), "<script></script>").unwrap();
    std::os::unix::fs::symlink("many/7", tree.join("near")).unwrap();
    std::os::unix::fs::symlink("many/../../x", tree.join("far")).unwrap();

    fabric.json(&["dataset", "publish", "obs", "tree"]);
    eventually("the gateway", || {
        fabric.get(0, "/d/obs/1/%3Cb%3E%25.html").unwrap().contains("<script>")
    });
    let assert_hidden = || {
        for path in ["/d/obs/", "/d/obs/1/", "/d/obs/9/", "/d/obs/latest/large.csv", "/d/none/1/"] {
            get(path, &["401 unauthorized", "no-store"]);
        }
        assert_eq!(json("/d/")["datasets"], serde_json::json!([]));
    };
    assert_hidden();

    fs::write(tree.join("many/0"), "changed").unwrap();
    fabric.json(&["dataset", "publish", "obs", "tree", "--public"]);
    let hash = Hash::of(&large);
    let lines = [
        "content-type: text/csv\r\n",
        "last-modified",
        "public, max-age=5, must-revalidate",
        &format!("etag: \"{hash}\""),
    ];
    assert!(get("/d/obs/1/large.csv", &lines) == large);
    let newest = json("/d/")["datasets"][0]["version"].take();
    let numbered = &format!("/d/obs/{newest}/large.csv?latest");
    let to = format!("location: ../{newest}/large.csv?latest");
    get("/d/obs/latest/large.csv", &["302 found", "public, no-cache", &to]);
    let lines = ["206 partial", "public, no-cache", &format!("selvedge-version: {newest}")];
    assert!(expect(numbered, "Range: bytes=700000-", &lines) == large[700_000..]);
    expect(numbered, &format!("If-None-Match: \"{hash}\""), &["304 not"]);
    get("/d/obs/1/%3Cb%3E%25.html", &["text/html", "content-security-policy: sandbox"]);
    let page = String::from_utf8(get("/d/obs/1/", &["text/html"])).unwrap();
    assert!(page.contains(r#"<a href="%3Cb%3E%25.html">&lt;b>%.html</a>"#), "{page}");
    get("/d/obs/1/many", &["location: ./many/"]);
    get("/d/obs/1/near", &[&format!("etag: \"{}\"", Hash::of(b""))]);
    assert_eq!(get("/d/obs/1/many/7", &["200 ok"]), b"");
    ["/d/obs/1/far", "/d/obs/1/x", "/d/obs/9/"].iter().for_each(|it| _ = get(it, &["404 not"]));
    let next = json("/d/obs/1/many/")["next"].take();
    let rest = json(&format!("/d/obs/1/many/{}", next.as_str().unwrap()));
    assert_eq!((rest["entries"].as_array().unwrap().len(), rest["next"].is_null()), (200, true));
    assert_eq!(json("/d/obs/")["versions"][1]["version"], 2);
    get(&format!("/v1/chunks/{hash}"), &["401 unauthorized"]);

    fs::write(tree.join("shorter"), &large[1..]).unwrap();
    fabric.json(&["dataset", "publish", "obs", "tree"]);
    for path in ["obs/large.csv", "obs/<b>%.html"] {
        fabric.json(&["dataset", "takedown", path, "--for-good"]);
    }
    eventually("the ban", || {
        ask(&fabric, "/d/obs/1/%3Cb%3E%25.html", "Accept: */*").0.contains("410 gone")
    });
    get("/d/obs/1/large.csv", &["410 gone"]);
    assert!(get("/d/obs/3/shorter", &["200 ok"]) == large[1..]);
    assert_eq!(fabric.run(&["dataset", "fetch", "obs", "copy"]).status.code(), Some(1));
    let fetched =
        ["shorter", "large.csv", "<b>%.html"].map(|it| fabric.path("copy").join(it).exists());
    assert_eq!(fetched, [true, false, false]);

    fabric.json(&["dataset", "set", "obs", "--private"]);
    assert_hidden();
}

#[test]
fn no_cache_with_a_token_reads_past_what_other_readers_share() {
    let fabric = Fabric::up(env!("CARGO_BIN_EXE_selvedge"), &["--peers", "3"]);
    let bytes = noise(20_000);
    fs::create_dir(fabric.path("tree")).unwrap();
    fs::write(fabric.path("tree/file"), &bytes).unwrap();
    fabric.json(&["dataset", "publish", "obs", "tree", "--public"]);
    let token = token(&fabric);

    // Reads are shared for as long as any request for a dataset is open.
    let mut open = std::net::TcpStream::connect(fabric.peer(0)["http"].as_str().unwrap()).unwrap();
    let headers = "Host: a\r\nExpect: 100-continue\r\nContent-Length: 1024";
    write!(open, "POST /v1/datasets/other?revision=0 HTTP/1.1\r\n{token}\r\n{headers}\r\n\r\n")
        .unwrap();
    open.read_exact(&mut [0]).unwrap();
    eventually("the file", || ask(&fabric, "/d/obs/1/file", &token).1 == bytes);
    // None rots until all are there, or the repair that makes the last would mend the first.
    let copies = [0, 1, 2].map(|peer| {
        let path = fabric.path(&format!("fabric/fabric/peer-{peer}/data/chunks-000000001.seg"));
        let place = || fs::read(&path).ok()?.windows(bytes.len()).position(|it| it == bytes);
        eventually("the copy", || place().is_some());
        (fs::File::options().write(true).open(&path).unwrap(), place().unwrap() as u64)
    });
    for (file, place) in copies {
        std::os::unix::fs::FileExt::write_all_at(&file, &[0; 99], place).unwrap();
    }
    assert!(ask(&fabric, "/d/obs/1/file", "Cache-Control: no-cache").1 == bytes);
    let (head, _) = ask(&fabric, "/d/obs/1/file", &format!("{token}\r\nCache-Control: no-cache"));
    assert!(head.contains("503 service"), "{head}");
}

#[test]
fn links_lead_where_they_do_on_a_disk() {
    let fabric = Fabric::up(env!("CARGO_BIN_EXE_selvedge"), &["--peers", "1"]);
    let tree = fabric.path("tree");
    fs::create_dir_all(tree.join("2026/june")).unwrap();
    ["notes.txt", "2026/notes.txt", "2026/june/1"]
        .iter()
        .for_each(|it| fs::write(tree.join(it), it).unwrap());
    let links = [
        ("current", "2026/june/"),
        ("notes", "./current/../notes.txt"),
        ("2026/readme", "notes.txt"),
        ("2026/top", ".."),
        ("out", "2026/top/../1/notes.txt"),
        ("round", "round"),
    ];
    links.iter().for_each(|(path, to)| std::os::unix::fs::symlink(to, tree.join(path)).unwrap());
    fabric.json(&["dataset", "publish", "obs", "tree", "--public"]);
    for (path, file) in [
        ("notes", "2026/notes.txt"),
        ("2026%2Freadme", "2026/notes.txt"),
        ("current/1", "2026/june/1"),
    ] {
        assert_eq!(ask(&fabric, &format!("/d/obs/1/{path}"), "Accept: */*").1, file.as_bytes());
    }
    for (path, line) in [
        ("2026%2Ftop", "location: ./2026/top/"),
        ("current", "location: ./current/"),
        ("2026/top", "location: ./top/"),
        ("out", "http/1.0 404 not found"),
        ("round", "http/1.0 404 not found"),
    ] {
        let (head, _) = ask(&fabric, &format!("/d/obs/1/{path}"), "Accept: */*");
        assert!(head.lines().any(|it| it == line), "{path}: {head}");
    }
}

#[test]
fn a_long_download_ends_at_a_takedown_or_when_its_dataset_turns_private() {
    let fabric = Fabric::up(env!("CARGO_BIN_EXE_selvedge"), &["--peers", "1"]);
    let size = 40_000_000;
    fs::create_dir(fabric.path("tree")).unwrap();
    fs::write(fabric.path("tree/large"), noise(size)).unwrap();
    let name = fabric.json(&["put", "tree/large"])["hash"].take();
    let (name, file) = (name.as_str().unwrap(), "/d/obs/1/large");
    for (path, change) in [
        (file, ["dataset", "set", "obs", "--private"]),
        (file, ["dataset", "takedown", "obs/large", "--for-good"]),
        (&format!("/v1/files/{name}"), ["takedown", name, "--name-only", "--for-good"]),
    ] {
        if path == file {
            fabric.json(&["dataset", "publish", "obs", "tree", "--public"]);
        }
        let mut socket =
            std::net::TcpStream::connect(fabric.peer(0)["http"].as_str().unwrap()).unwrap();
        let header = if path == file { "Accept: */*".into() } else { token(&fabric) };
        write!(socket, "GET {path} HTTP/1.0\r\n{header}\r\n\r\n").unwrap();
        let mut status = [0; 12];
        socket.read_exact(&mut status).unwrap();
        assert_eq!(&status, b"HTTP/1.0 200");
        fabric.json(&change);
        std::thread::sleep(std::time::Duration::from_millis(2100));
        let sent = socket.read_to_end(&mut Vec::new()).unwrap_or(0);
        assert!(sent < size, "{change:?}");
    }
}

#[test]
fn a_named_tokens_download_ends_once_it_may_not_read_the_dataset() {
    let fabric = Fabric::up(env!("CARGO_BIN_EXE_selvedge"), &["--peers", "1"]);
    let size = 40_000_000;
    fs::create_dir(fabric.path("tree")).unwrap();
    fs::write(fabric.path("tree/large"), noise(size)).unwrap();
    let token = fabric.json(&["token", "create", "t", "--read=own"])["token"].take();
    for (name, change, goes_on) in [
        ("obs", &["dataset", "set", "obs", "--private"][..], false),
        ("own", &["dataset", "set", "own", "--private"], true),
        ("last", &["dataset", "retire", "last@1"], false),
    ] {
        fabric.json(&["dataset", "publish", name, "tree", "--public"]);
        let mut socket =
            std::net::TcpStream::connect(fabric.peer(0)["http"].as_str().unwrap()).unwrap();
        let header = format!("Authorization: Bearer {}", token.as_str().unwrap());
        write!(socket, "GET /d/{name}/1/large HTTP/1.0\r\n{header}\r\n\r\n").unwrap();
        socket.read_exact(&mut [0; 12]).unwrap();
        fabric.json(change);
        std::thread::sleep(std::time::Duration::from_secs(4));
        assert_eq!(socket.read_to_end(&mut Vec::new()).unwrap_or(0) > size, goes_on, "{name}");
    }
}

fn status_of(fabric: &Fabric, path: &str) -> String {
    ask(fabric, path, "Accept: */*").0[9..12].into()
}

#[test]
fn a_crowd_shares_its_questions_and_each_read_sees_the_last_change() {
    let fabric = Fabric::up(env!("CARGO_BIN_EXE_selvedge"), &["--peers", "3"]);
    fs::create_dir(fabric.path("tree")).unwrap();
    fs::write(fabric.path("tree/file"), "text").unwrap();
    fabric.json(&["dataset", "publish", "obs", "tree", "--public"]);
    let (address, is_over) = (&fabric.peer(0)["http"], AtomicBool::new(false));
    let queries = || -> u64 {
        let of = |peer| fabric.status(peer).unwrap()["counters"]["role_queries"].as_u64().unwrap();
        (0..3).map(of).sum()
    };
    // All of a round's requests are sent before any answer is read.
    let crowd = || {
        let connect = |_| std::net::TcpStream::connect(address.as_str().unwrap()).unwrap();
        let mut sockets = Vec::from_iter((0..100).map(connect));
        sockets.iter_mut().for_each(|it| it.write_all(b"GET /d/obs/1/file HTTP/1.0\r\n").unwrap());
        fabric.pause(0);
        sockets.iter_mut().for_each(|it| it.write_all(b"\r\n").unwrap());
        fabric.signal(0, "CONT");
        sockets.iter_mut().for_each(|it| _ = it.read_to_end(&mut Vec::new()).unwrap());
    };
    let before = queries();
    crowd();
    assert!(queries() - before < 50, "each reader has asked the catalog");

    let seen = std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| {
                while !is_over.load(Relaxed) {
                    status_of(&fabric, "/d/obs/1/file");
                }
            });
        }
        let seen = Vec::from_iter(["--private", "--public"].repeat(5).into_iter().map(|setting| {
            fabric.run(&["dataset", "set", "obs", setting]);
            status_of(&fabric, "/d/obs/1/file")
        }));
        is_over.store(true, Relaxed);
        seen
    });
    assert_eq!(seen, ["401", "200"].repeat(5));
}

/// Three peers in three sites, which serve through cuts or not.
fn in_three_sites(serves_through_cuts: bool) -> Fabric {
    let option = [("SELVEDGE_PEER_SERVE_THROUGH_CUTS", "true")];
    let flags = ["--peers", "3", "--sites", "3"];
    Fabric::up_with(env!("CARGO_BIN_EXE_selvedge"), &flags, &option[..serves_through_cuts.into()])
}

#[test]
fn a_gateway_that_is_cut_off_serves_nothing_and_ends_its_downloads() {
    let (fabric, size) = (in_three_sites(false), 40_000_000);
    fs::create_dir(fabric.path("tree")).unwrap();
    fs::write(fabric.path("tree/f"), "text").unwrap();
    // Equal pieces, which the gateway has once it has sent the first.
    fs::write(fabric.path("tree/large"), vec![0; size]).unwrap();
    fabric.json(&["dataset", "publish", "obs", "tree", "--public"]);
    assert_eq!(status_of(&fabric, "/d/obs/1/f"), "200");
    assert_eq!(ask(&fabric, "/d/obs/1/large", "Accept: */*").1.len(), size);
    let mut socket =
        std::net::TcpStream::connect(fabric.peer(0)["http"].as_str().unwrap()).unwrap();
    socket.write_all(b"GET /d/obs/1/large HTTP/1.0\r\n\r\n").unwrap();
    socket.read_exact(&mut [0; 12]).unwrap();
    (1..3).for_each(|peer| fabric.pause(peer));
    let status = std::thread::scope(|scope| {
        let status = scope.spawn(|| status_of(&fabric, "/d/obs/1/f"));
        std::thread::sleep(std::time::Duration::from_secs(21));
        status.join().unwrap()
    });
    let sent = socket.read_to_end(&mut Vec::new()).unwrap_or(0);
    (1..3).for_each(|peer| fabric.signal(peer, "CONT"));
    assert!(status.starts_with('5') && sent < size, "{status}, {sent}");
}

#[test]
fn a_site_that_is_cut_off_serves_the_public_versions_that_it_has_served() {
    let fabric = in_three_sites(true);
    let bytes = noise(300_000);
    fs::create_dir(fabric.path("tree")).unwrap();
    fs::write(fabric.path("tree/f"), &bytes).unwrap();
    for name in ["open", "closed", "retired"] {
        fabric.json(&["dataset", "publish", name, "tree", "--public"]);
        assert!(ask(&fabric, &format!("/d/{name}/1/f"), "Accept: */*").1 == bytes);
    }
    // No reader tells the gateway of these.
    fabric.json(&["dataset", "set", "closed", "--private"]);
    fabric.json(&["dataset", "retire", "retired@1"]);
    std::thread::sleep(std::time::Duration::from_secs(9));
    (1..3).for_each(|peer| fabric.pause(peer));
    let read = ask(&fabric, "/d/open/1/f", "Accept: */*");
    let others = std::thread::scope(|scope| {
        let paths = ["/d/closed/1/f", "/d/retired/1/f", "/d/open/latest/f"];
        paths.map(|path| scope.spawn(|| status_of(&fabric, path))).map(|it| it.join().unwrap())
    });
    (1..3).for_each(|peer| fabric.signal(peer, "CONT"));
    assert!(read.1 == bytes, "{}", read.0);
    assert!(others.iter().all(|it| it.starts_with('5')), "{others:?}");
    eventually("the change", || {
        fabric.run(&["dataset", "set", "open", "--private"]).status.success()
    });
    eventually("the end of the cut", || status_of(&fabric, "/d/open/1/f") == "401");
}

#[test]
fn whoever_closes_a_version_is_told_of_the_sites_that_have_not_heard() {
    let fabric = Fabric::up(env!("CARGO_BIN_EXE_selvedge"), &["--peers", "3", "--sites", "3"]);
    fs::create_dir(fabric.path("tree")).unwrap();
    fs::write(fabric.path("tree/f"), "text").unwrap();
    fabric.json(&["dataset", "publish", "obs", "tree", "--public"]);
    let close = || fabric.json(&["dataset", "set", "obs", "--private"])["unreached_sites"].take();
    assert!(close().is_null());
    let sites = serde_json::json!([fabric.peer(2)["site"]]);
    fabric.stop(2);
    eventually("the view", || close() == sites);
    let taken = fabric.json(&["dataset", "takedown", "obs@1/f", "--for-good"]);
    assert_eq!(taken["unreached_sites"], sites);
    let said = fabric.run(&["dataset", "retire", "obs@1"]).stderr;
    assert!(String::from_utf8(said).unwrap().contains(sites[0].as_str().unwrap()));
}

#[test]
fn a_gateway_that_wakes_with_no_line_serves_nothing_that_it_has_not_checked() {
    let fabric = in_three_sites(true);
    fs::create_dir(fabric.path("tree")).unwrap();
    fs::write(fabric.path("tree/f"), "text").unwrap();
    fabric.json(&["dataset", "publish", "obs", "tree", "--public"]);
    assert_eq!(status_of(&fabric, "/d/obs/1/f"), "200");
    fabric.pause(0);
    std::thread::sleep(std::time::Duration::from_secs(5));
    eventually("the change", || {
        fabric.run(&["dataset", "set", "obs", "--private"]).status.success()
    });
    (1..3).for_each(|peer| fabric.pause(peer));
    fabric.signal(0, "CONT");
    let status = status_of(&fabric, "/d/obs/1/f");
    (1..3).for_each(|peer| fabric.signal(peer, "CONT"));
    assert_ne!(status, "200");
}
