//! Who is given a dataset's bytes, and under which names.

use super::fabric::{Fabric, exchange};
use selvedge_access::Directory;
use selvedge_live::named;
use selvedge_types::{Duration, net::Access};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

#[tokio::test]
async fn credentials_that_fail_read_what_a_stranger_can() {
    let fabric = Fabric::start().await;
    fabric.publish("open?public=true", &[("f", b"open")]).await;
    fabric.publish("closed", &[("f", b"closed")]).await;
    let (password, token) =
        ("authorization: Basic Z3Vlc3Q6bGF0Y2g=", "authorization: Bearer wrong");
    for header in [password, token, "authorization: Bearer named-wrong"] {
        assert_eq!(fabric.send("GET /d/open/1/f", &[header], "").await.body, "open");
        for path in ["closed/1/f", "closed/", "closed/?watch", "closed/tag/f", "none/1/f"] {
            let answer = fabric.send(&format!("GET /d/{path}"), &[header], "").await;
            answer.assert_error(401, "not one of this fabric's");
        }
    }
    let all = fabric.send("GET /d/", &[password, "accept: application/json"], "").await.json();
    assert_eq!(all["datasets"].as_array().unwrap().len(), 1);
    for line in ["GET /d/", "GET /d/open/1/f?parts", "GET /d/open/1/?bundle="] {
        assert_eq!(fabric.send(line, &[token], "").await.status, 401);
    }

    let mut watch = TcpStream::connect(fabric.http).await.unwrap();
    let request = format!("GET /d/open/?watch HTTP/1.0\r\n{token}\r\n\r\n");
    watch.write_all(request.as_bytes()).await.unwrap();
    watch.read_u8().await.unwrap();
    fabric.publish("open?public=false", &[("f", b"later")]).await;
    let mut events = String::new();
    watch.read_to_string(&mut events).await.unwrap();
    assert!(events.contains("id: 1") && !events.contains("id: 2"), "{events}");
}

#[tokio::test]
async fn both_servers_keep_a_strangers_copy_apart() {
    let mut fabric = Fabric::start().await;
    fabric.publish("obs?public=true", &[("f", b"text")]).await;
    for (to, line) in [(fabric.serve_s3(), "GET /obs/1/f"), (fabric.http, "GET /d/obs/1/f")] {
        let answer = exchange(TcpStream::connect(to).await.unwrap(), line, &[], "".into()).await;
        assert_eq!(answer.headers["vary"], "Authorization");
    }
}

#[tokio::test]
async fn a_tag_has_no_bytes_of_its_own() {
    let fabric = Fabric::start().await;
    fabric.publish("obs?public=true", &[("a/f", b"one")]).await;
    fabric.publish("obs", &[("a/f", b"two")]).await;
    let get =
        async |path: &str, header| fabric.send(&format!("GET /d/obs/{path}"), &[header], "").await;
    get("stable/a/f", "").await.assert_error(400, "has no tag stable");
    assert_eq!(fabric.ask("PUT /v1/datasets/obs/tags/stable?version=1", "").await.status, 200);
    let led = get("stable/a/f", "if-modified-since: Fri, 01 Jan 2100 00:00:00 GMT").await;
    assert_eq!(led.status, 302);
    assert_eq!(led.headers["location"], "../../1/a/f?latest");
    assert_eq!(led.headers["cache-control"], "public, no-cache");
    get("stable/a/", "").await.assert_error(400, "read /d/obs/1/");
    assert_eq!(get("stable/a/", "accept: application/json").await.headers["selvedge-version"], "1");
    assert_eq!(get("stable/a/none", "").await.status, 404);
}

#[tokio::test]
async fn latest_leads_to_a_version_that_is_kept_beside_quick_commits() {
    let fabric = Fabric::start().await;
    let publish = async |count: u32| {
        fabric.publish("obs?public=true&keep=1", &[("f", &count.to_le_bytes())]).await
    };
    // Their dates run ahead of the clock.
    for count in 0..20 {
        publish(count).await;
    }
    let commits = std::cell::Cell::new(20);
    let write = async {
        loop {
            publish(commits.replace(commits.get() + 1)).await;
        }
    };
    let read = async {
        let before = commits.get();
        for _ in 0..20 {
            assert_eq!(fabric.send("GET /d/obs/latest/f", &[], "").await.status, 302);
        }
        commits.get() - before
    };
    let overtaken = tokio::select! { count = read => count, never = write => never };
    assert!(overtaken <= 40, "{overtaken} versions came during 20 redirects");
}

#[tokio::test]
async fn a_list_gives_up_on_links_that_take_countless_steps() {
    let fabric = Fabric::start().await;
    let chain =
        (0..39).map(|it| (format!("c{it}"), format!("->{}c{}", "a/../".repeat(800), it + 1)));
    let links = Vec::from_iter(chain.chain((0..2000).map(|it| (format!("l{it}"), "->c0".into()))));
    let files = links.iter().map(|it| (&*it.0, it.1.as_bytes()));
    fabric.publish("obs", &Vec::from_iter([("a/f", &b"text"[..])].into_iter().chain(files))).await;
    fabric.ask("GET /d/obs/1/", "").await.assert_error(400, "links lead to over");
    let headers = [&*fabric.bearer(Access::Read), "accept: application/json"];
    assert_eq!(fabric.send("GET /d/obs/1/", &headers, "").await.status, 200);
}

#[tokio::test]
async fn an_upload_of_holes_ends_with_its_token() {
    let (fabric, token) = (Fabric::start().await, named::draw());
    let id = named::id_of(&token).unwrap();
    let is_at_home = |name: &String| Directory::of_name(name) == Directory::of_id(id);
    let name = (0..).map(|it| format!("t{it}")).find(is_at_home).unwrap();
    let grant = serde_json::json!({ "name": name, "read": [], "write": ["holes"], "quota": null });
    let grant = serde_json::from_value(grant).unwrap();
    let create = Directory::at(Directory::of_id(id)).create(id, grant, Some(8000));
    let created = fabric.peers[0].handle.execute(create.into_operation().unwrap()).await;
    created.unwrap().into_reply().unwrap().1.unwrap();

    let mut header = tar::Header::new_gnu();
    header.set_entry_type(tar::EntryType::GNUSparse);
    header.set_path("image").unwrap();
    header.set_size(0);
    header.set_mode(0o644);
    let gnu = header.as_gnu_mut().unwrap();
    gnu.set_real_size(1 << 42);
    gnu.sparse[0].set_offset(1 << 42);
    gnu.sparse[0].set_length(0);
    header.set_cksum();
    let archive = [&header.as_bytes()[..], &[0; 1024]].concat();
    let bearer = format!("authorization: Bearer {token}");
    let bearer = [&*bearer];
    let upload = fabric.send("POST /v1/datasets/holes?revision=0", &bearer, archive);
    let ended = tokio::time::timeout(Duration::from_secs(120), upload).await;
    let answer = ended.expect("the upload has outlasted its token");
    assert!(answer.json()["cause"].as_str().unwrap().contains("has expired"), "{answer:?}");
}
