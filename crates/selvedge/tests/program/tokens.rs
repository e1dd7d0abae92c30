//! Named tokens, from the command line, over HTTP and from Rust.

use crate::backups::{back_up, shell};
use crate::support::{Fabric, assert_refused, eventually, noise};
use selvedge::client::{Client, ClientCredentials, Options};
use selvedge::dataset::catalog::{Catalog, Commit};
use selvedge::{CallError, Error};
use serde_json::Value;
use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

/// A fabric with the token `weather`, and that token.
fn start() -> (Fabric, String) {
    let fabric = Fabric::up(env!("CARGO_BIN_EXE_selvedge"), &["--peers", "3"]);
    let words = "token create weather --write weather-* --write list/weather-* --read shared \
                 --quota 5MB --expires 90d --out weather.toml";
    let made = fabric.json(&Vec::from_iter(words.split_whitespace()));
    (fabric, made["token"].as_str().unwrap().into())
}

fn as_weather(fabric: &Fabric, words: &str) -> Command {
    let mut command = fabric.command(&Vec::from_iter(words.split(' ')));
    command.args([
        "--client",
        "weather.toml",
        "--seed",
        fabric.peer(0)["address"].as_str().unwrap(),
    ]);
    command
}

#[track_caller]
fn succeeds(fabric: &Fabric, words: &str) -> String {
    let output = as_weather(fabric, words).output().unwrap();
    assert!(output.status.success(), "{words}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

async fn connect(fabric: &Fabric) -> Client {
    let credentials = ClientCredentials::load(fabric.path("weather.toml")).unwrap();
    let seed = fabric.peer(0)["address"].as_str().unwrap().parse().unwrap();
    Client::connect(Options::new(credentials, vec![seed])).await.unwrap()
}

fn http(fabric: &Fabric, token: &str, line: &str) -> String {
    let mut socket = TcpStream::connect(fabric.peer(1)["http"].as_str().unwrap()).unwrap();
    let body = if line.ends_with("append") { r#"{"value":1}"# } else { "" };
    let mut head = format!("Authorization: Bearer {token}\r\nContent-Length: {}", body.len());
    if !line.starts_with("GET") {
        let stamp: Value = serde_json::from_str(&fabric.get(1, "/v1/stamp").unwrap()).unwrap();
        head += &format!("\r\nSelvedge-Stamp: {}", stamp["stamp"].as_str().unwrap());
    }
    socket.write_all(format!("{line} HTTP/1.0\r\n{head}\r\n\r\n{body}").as_bytes()).unwrap();
    std::io::read_to_string(socket).unwrap()
}

fn plant(fabric: &Fabric, bytes: usize) {
    fs::create_dir_all(fabric.path("tree")).unwrap();
    fs::write(fabric.path("tree/note"), "text").unwrap();
    fs::write(fabric.path("tree/data"), noise(bytes)).unwrap();
}

fn used(fabric: &Fabric) -> u64 {
    fabric.json(&["token", "list"])["tokens"][0]["used"].as_u64().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_reaches_only_what_it_names_until_it_is_revoked() {
    let (fabric, token) = start();
    plant(&fabric, 1000);
    for name in [&["private"][..], &["shared"], &["open", "--public"]] {
        fabric.json(&[&["dataset", "publish"], name, &["tree"]].concat());
    }
    succeeds(&fabric, "dataset publish weather-eu tree");
    succeeds(&fabric, "dataset fetch shared copy");
    succeeds(&fabric, r#"call list/weather-1 append {"value":1}"#);
    for listing in [succeeds(&fabric, "dataset list --json"), http(&fabric, &token, "GET /d/")] {
        assert_eq!(
            ["open", "private", "shared"].map(|it| listing.contains(it)),
            [true, false, true]
        );
    }
    for (words, cause) in [
        ("dataset publish shared tree", "write the dataset shared"),
        ("dataset retire open@1", "write the dataset open"),
        ("dataset set shared --public", "write the dataset shared"),
        ("dataset fetch private copy", "read the dataset private"),
        ("dataset versions none", "read the dataset none"),
        ("call list/0 read {}", "read the role list/0"),
        ("call dataset-catalog/16 free_now {}", "make a catalog"),
        ("put tree/data", "store chunks"),
        ("pin create p", "make pins"),
        ("status", "look at the fabric's peers"),
        ("space", "look at the fabric's peers"),
        ("token list", "see or change tokens"),
    ] {
        assert_refused(
            &mut as_weather(&fabric, words),
            &format!("the token weather may not {cause}"),
        );
    }
    for (line, status) in [
        ("GET /d/weather-eu/1/note", 200),
        ("GET /d/open/1/note", 200),
        ("POST /v1/roles/list/weather-1/append", 200),
        ("PATCH /v1/datasets/weather-eu?public=true", 200),
        ("GET /d/private/1/note", 403),
        ("POST /v1/roles/list/0/append", 403),
        ("DELETE /v1/datasets/shared/1", 403),
        ("DELETE /v1/roles/list/weather-1", 403),
        ("POST /v1/files", 403),
        ("GET /v1/stored-roles", 403),
        ("GET /metrics", 403),
    ] {
        let answer = http(&fabric, &token, line);
        assert!(answer.starts_with(&format!("HTTP/1.0 {status}")), "{line}: {answer}");
    }
    let search = Command::new("grep").args(["-rqF", &token]).arg(fabric.path("fabric")).status();
    assert_eq!(search.unwrap().code(), Some(1), "the secret is stored or logged");

    let (client, read) =
        (connect(&fabric).await, Catalog::of("shared").resolve("shared".into(), None));
    client.invoke(read.clone()).await.unwrap();
    plant(&fabric, 60_000_000);
    fabric.json(&["dataset", "publish", "shared", "tree"]);
    let mut download = TcpStream::connect(fabric.peer(0)["http"].as_str().unwrap()).unwrap();
    write!(download, "GET /d/shared/2/data HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n")
        .unwrap();
    download.read_exact(&mut [0; 1000]).unwrap();
    fabric.json(&["token", "revoke", "weather"]);
    let renewed = fabric.json(&["token", "create", "weather", "--read", "*"]);
    for _ in 0..20 {
        tokio::time::sleep(selvedge::Duration::from_secs(1)).await;
        _ = download.read_exact(&mut vec![0; 500_000]);
    }
    let mut rest = Vec::new();
    _ = download.read_to_end(&mut rest);
    assert!(rest.len() < 40_000_000, "the download went on");
    for refusal in [
        client.invoke(read).await.unwrap_err().to_string(),
        http(&fabric, &token, "GET /d/shared/1/note"),
        String::from_utf8(as_weather(&fabric, "dataset list").output().unwrap().stderr).unwrap(),
    ] {
        assert!(refusal.contains("the token weather has been revoked"), "{refusal}");
    }
    let renewed = renewed["token"].as_str().unwrap();
    assert!(http(&fabric, renewed, "GET /d/private/1/note").ends_with("text"));
    let by_hash = format!("GET /v1/chunks/{}", selvedge::Hash::of(b"text"));
    assert!(http(&fabric, renewed, &by_hash).contains("may not read by hash"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_quota_counts_what_is_kept_whatever_its_publisher_says() {
    let (fabric, _) = start();
    plant(&fabric, 12_000_000);
    assert_refused(&mut as_weather(&fabric, "dataset publish weather-eu tree"), "quota of 5000000");
    // Neither what was refused nor what is retired goes on counting.
    for round in 0..4 {
        plant(&fabric, 2_000_000 + round);
        eventually("room", || {
            as_weather(&fabric, "dataset publish weather-eu tree --keep 1")
                .status()
                .unwrap()
                .success()
        });
    }
    let (client, catalog) = (connect(&fabric).await, Catalog::of("weather-eu"));
    let mut root = client.datasets().resolve("weather-eu", None).await.unwrap().version.root;
    root.totals.stored = 0;
    let draft = client.invoke(catalog.begin("weather-eu".into(), None)).await.unwrap();
    let mut commit = Commit { keep: Some(1), ..Commit::of(draft, root) };
    client.invoke(catalog.commit(commit.clone())).await.unwrap();
    commit.draft.name = "other".into();
    let foreign = client.invoke(Catalog::of("other").commit(commit)).await;
    assert!(matches!(foreign, Err(CallError::Role(Error::Forbidden(_)))), "{foreign:?}");

    let last =
        fabric.json(&["pin", "list"])["pins"].as_array().unwrap().last().unwrap()["id"].as_u64();
    succeeds(&fabric, "dataset free");
    eventually("a new pin", || fabric.json(&["pin", "list"])["pins"][0]["id"].as_u64() > last);
    eventually("the true use", || (2_000_000..2_100_000).contains(&used(&fabric)));
    plant(&fabric, 3_500_000);
    assert_refused(&mut as_weather(&fabric, "dataset publish weather-us tree"), "quota");
}

#[test]
fn a_quota_that_is_given_later_counts_what_was_stored_before() {
    let fabric = Fabric::up(env!("CARGO_BIN_EXE_selvedge"), &["--peers", "3"]);
    fabric.json(&["token", "create", "weather", "--write=weather-*", "--out=weather.toml"]);
    plant(&fabric, 3_000_000);
    succeeds(&fabric, "dataset publish weather-eu tree");
    eventually("the use", || (3_000_000..3_100_000).contains(&used(&fabric)));
    fabric.json(&["token", "set", "weather", "--quota=4MB"]);
    // The leases from before the change end.
    std::thread::sleep(selvedge::Duration::from_secs(20));
    plant(&fabric, 2_000_000);
    assert_refused(&mut as_weather(&fabric, "dataset publish weather-us tree"), "quota of 4000000");
    fabric.json(&["token", "set", "weather", "--quota=8MB"]);
    succeeds(&fabric, "dataset publish weather-us tree");
    assert!(!fabric.run(&["token", "set", "unknown", "--quota=none"]).status.success());

    fabric.json(&["dataset", "publish", "weather-eu", "tree"]);
    let versions = fabric.json(&["dataset", "versions", "weather-eu"])["versions"].take();
    assert_eq!([0, 1].map(|it| &versions[it]["publisher"]), ["token:weather", "admin"]);
}

#[test]
fn a_quota_counts_all_of_a_chunk_while_one_of_its_holders_is_down() {
    let (fabric, _) = start();
    fabric.stop(2);
    plant(&fabric, 3_000_000);
    succeeds(&fabric, "dataset publish weather-eu tree");
    plant(&fabric, 3_000_001);
    assert_refused(&mut as_weather(&fabric, "dataset publish weather-us tree"), "quota of 5000000");
}

#[test]
fn a_quota_counts_all_of_a_chunk_that_a_holder_misses_before_it_is_marked_down() {
    let (fabric, _) = start();
    plant(&fabric, 6_000_000);
    fabric.signal(2, "KILL");
    assert_refused(&mut as_weather(&fabric, "dataset publish weather-eu tree"), "quota of 5000000");
}

#[test]
fn neither_a_restart_nor_a_restore_brings_a_revoked_token_back() {
    let (mut fabric, weather) = start();
    let kept = fabric.json(&["token", "create", "kept", "--read=*"])["token"].take();
    let answers = |fabric: &Fabric, token: &str, text: &str| {
        eventually("readiness", || fabric.status(1).is_some_and(|it| it["ready"] == true));
        eventually("a verdict", || !http(fabric, token, "GET /d/").starts_with("HTTP/1.0 503"));
        let answer = http(fabric, token, "GET /d/");
        assert!(answer.contains(text), "{answer}");
    };
    back_up(&fabric, 0..3, "copy");
    fabric.json(&["token", "revoke", "weather"]);
    (0..3).for_each(|peer| fabric.stop(peer));
    (0..3).for_each(|peer| fabric.restart(peer));
    answers(&fabric, &weather, "has been revoked");
    answers(&fabric, kept.as_str().unwrap(), "200 OK");

    (0..3).for_each(|peer| fabric.stop(peer));
    shell(&fabric, 0..3, "rm -r $1; mv $1.copy $1; $0 restore --dir $1");
    (0..3).for_each(|peer| fabric.restart(peer));
    answers(&fabric, &weather, "is suspended");
    assert_eq!(fabric.json(&["token", "list"])["tokens"][0]["suspended"], true);
    fabric.json(&["token", "reinstate", "kept"]);
    answers(&fabric, kept.as_str().unwrap(), "200 OK");
    answers(&fabric, &weather, "is suspended");
}

/// Each operation that takes a token must be among the `lines`.
fn assert_covers_openapi(lines: &[&str]) {
    let document: Value =
        serde_json::from_str(include_str!("../../../gateway/openapi.json")).unwrap();
    for (path, operations) in document["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            let fits = |line: &&str| {
                let (verb, asked) = line.split('?').next().unwrap().split_once(' ').unwrap();
                let [asked, path] = [asked, path].map(|it| Vec::from_iter(it.split('/')));
                verb.replace("HEAD", "GET").eq_ignore_ascii_case(method)
                    && asked.len() == path.len()
                    && asked.iter().zip(path).all(|(a, p)| *a == p || p.starts_with('{'))
            };
            let is_open = method == "parameters" || operation["security"] == serde_json::json!([]);
            assert!(is_open || lines.iter().any(fits), "no token is tried on {method} {path}");
        }
    }
}

#[test]
fn each_route_takes_only_the_tokens_that_it_should() {
    let fabric = Fabric::up(env!("CARGO_BIN_EXE_selvedge"), &["--peers", "3"]);
    let mut tokens = vec![('?', "ab".repeat(24)), ('?', format!("named-{}", "ab".repeat(24)))];
    for (sign, level) in [('R', "read"), ('W', "write"), ('A', "admin")] {
        let file = fs::read_to_string(fabric.path(&format!("fabric/fabric/{level}.toml"))).unwrap();
        let token = file.lines().find_map(|it| it.strip_prefix("token = ")).unwrap();
        tokens.push((sign, token.trim_matches('"').into()));
    }
    for (sign, words) in [
        ('?', "expired --write * --write */* --expires 1s"),
        ('?', "revoked --write * --write */*"),
        ('f', "fetcher --read own"),
        ('p', "publisher --write own --quota 5MB"),
        ('q', "querier --read list/own"),
        ('c', "caller --write list/own --quota 5MB"),
        ('*', "all --write * --write */*"),
    ] {
        let made = fabric.json(&Vec::from_iter(format!("token create {words}").split(' ')));
        tokens.push((sign, made["token"].as_str().unwrap().into()));
    }
    fabric.json(&["token", "revoke", "revoked"]);
    plant(&fabric, 10);
    ["own", "other"]
        .into_iter()
        .for_each(|it| _ = fabric.json(&["dataset", "publish", it, "tree"]));
    eventually("the expiry", || http(&fabric, &tokens[5].1, "GET /d/").contains("expired"));
    let routes = [
        ("RWAfpqc*", "GET /d/, GET /v1/stamp, GET /v1/s3-keys"),
        ("RWAfp*", "GET /d/own/, GET /d/own/1/note, GET /v1/datasets/own"),
        ("RWA*", "GET /d/other/, GET /d/other/1/note, GET /d/none/, POST /v1/roles/list/x/read"),
        (
            "RWAqc*",
            "GET /v1/chunks/HASH, GET /v1/files/HASH, HEAD /v1/files/HASH/x, POST /v1/roles/list/own/read",
        ),
        (
            "RWA",
            "GET /metrics, GET /v1/status, GET /v1/health, GET /v1/sites, GET /v1/overview, \
             GET /v1/peers, GET /v1/roles, GET /v1/stored-roles, GET /v1/pins, GET /v1/space, \
             GET /v1/rollout, GET /v1/lost-chunks, GET /v1/placement/roles/list/own, GET /v1/explain/chunks/HASH, \
             GET /v1/placement/chunks/HASH, GET /v1/explain/roles/list/own",
        ),
        (
            "WAp*",
            "POST /v1/datasets/own, PATCH /v1/datasets/own?public=false, DELETE /v1/datasets/own/99",
        ),
        ("WAp*", "POST /v1/datasets/own/draft, POST /v1/datasets/own/commit"),
        ("WA*", "POST /v1/datasets/other/draft, POST /v1/datasets/other/commit"),
        ("WA*", "PATCH /v1/datasets/other?public=false"),
        ("RWA*", "GET /v1/datasets/other, GET /v1/datasets/other/tags, GET /d/other/tag/note"),
        ("RWAfp*", "GET /v1/datasets/own/tags, HEAD /d/own/?watch"),
        ("RWAqc*", "HEAD /v1/roles/list/own/read?watch"),
        ("RWA*", "HEAD /v1/roles/list/x/read?watch, HEAD /d/other/?watch"),
        ("A", "HEAD /v1/roles/token-directory/0/list?watch, GET /v1/roles/list/own/$show?watch"),
        ("WAp*", "PUT /v1/datasets/own/tags/t?version=1, DELETE /v1/datasets/own/tags/t"),
        ("WA*", "PUT /v1/datasets/other/tags/t?version=1, DELETE /v1/datasets/other/tags/t"),
        ("WAp*", "POST /v1/chunks?pin=1, POST /v1/files?pin=1"),
        ("WAc*", "POST /v1/roles/list/own/append"),
        (
            "WA*",
            "POST /v1/datasets/other, DELETE /v1/datasets/other/99, POST /v1/roles/list/x/append",
        ),
        ("WA", "POST /v1/chunks, POST /v1/files, PUT /v1/pins/p"),
        (
            "A",
            "POST /v1/roles/list/own/%24suspend, DELETE /v1/lost-chunks/HASH, \
             POST /v1/roles/list/own/$suspend, POST /v1/roles/list/own/$resume, \
             POST /v1/roles/list/own/$discard, DELETE /v1/roles/list/own, PUT /v1/roles/list, \
             GET /v1/roles/list/own, GET /v1/captures/list/own, POST /v1/roles/list/own/$show, \
             POST /v1/roles/list/own/$forget, \
             POST /v1/roles/token-directory/0/list, POST /v1/peers/x/drain, DELETE /v1/pins/99, \
             DELETE /v1/lost-chunks, PUT /v1/takedowns/files/HASH, PUT /v1/takedowns/chunks/HASH",
        ),
    ];
    assert_covers_openapi(&Vec::from_iter(routes.iter().flat_map(|it| it.1.split(", "))));
    for (allowed, lines) in routes {
        for line in lines.replace("HASH", &"1".repeat(64)).split(", ") {
            for (sign, token) in &tokens {
                let answer = http(&fabric, token, line);
                let refusal = Some(&answer[9..12]).filter(|it| ["401", "403"].contains(it));
                let status = if *sign == '?' { "401" } else { "403" };
                let expected = (!allowed.contains(*sign)).then_some(status);
                assert_eq!(refusal, expected, "{line} with {sign}: {answer}");
            }
        }
    }
}
