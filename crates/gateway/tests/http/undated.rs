//! Goes through every change in the OpenAPI document, so that none can be left out: each is held, or
//! repeated, across a later change.

use crate::fabric::{Answer, Fabric};
use crate::late::tar_of;
use selvedge_types::net::Access;
use selvedge_types::{Bytes, Duration};
use serde_json::Value;

/// These only add, so they need no date.
const HARMLESS: [&str; 5] = [
    "POST /v1/chunks",
    "POST /v1/files",
    "PUT /v1/pins/maps",
    "POST /v1/datasets/obs/draft",
    "POST /v1/roles/list/a/append",
];

const METHODS: [&str; 5] = ["append", "$suspend", "$resume", "$discard", "$delete"];

struct Change {
    line: String,
    body: Bytes,
    /// Whether the document lists the header.
    takes_stamp: bool,
    takes_key: bool,
}

/// Stores something for each change to harm, and gives a request for each.
async fn changes(fabric: &Fabric) -> Vec<Change> {
    let hash = fabric.ask("POST /v1/files", "").await.json()["hash"].take();
    let pin = fabric.ask("PUT /v1/pins/maps", "").await.json()["id"].to_string();
    fabric.ask("POST /v1/datasets/obs", tar_of("Sunday")).await;
    // A tag would keep a version of `obs` from being retired.
    fabric.ask("POST /v1/datasets/tagged", tar_of("Sunday")).await;
    assert_eq!(fabric.ask("PUT /v1/datasets/tagged/tags/old?version=1", "").await.status, 200);
    let draft = fabric.ask("POST /v1/datasets/obs/draft", tar_of("drafted")).await.body;
    let document = fabric.ask("GET /v1/openapi.json", "").await.json();
    let mut all = Vec::new();
    for (path, item) in document["paths"].as_object().unwrap() {
        let operations = item.as_object().unwrap().iter();
        for (method, operation) in operations.filter(|it| !["get", "head"].contains(&&**it.0)) {
            let resolve = |it: &Value| match it["$ref"].as_str() {
                Some(place) => document.pointer(&place[1..]).unwrap().clone(),
                None => it.clone(),
            };
            let listed = operation["parameters"].as_array().into_iter().flatten().map(resolve);
            let listed = Vec::from_iter(listed);
            let (query, body) = match operation["operationId"].as_str().unwrap() {
                "publishDataset" | "draftDataset" => ("?keep=1", tar_of("Monday")),
                "commitDataset" => ("", draft.clone()),
                "setDataset" => ("?public=true", "".into()),
                "tagVersion" => ("?version=1", "".into()),
                "declareRoles" => ("", r#"{"count":20}"#.into()),
                _ => ("", "".into()),
            };
            let mut lines = vec![format!("{} {path}{query}", method.to_uppercase())];
            for parameter in listed.iter().filter(|it| it["in"] == "path") {
                let name = parameter["name"].as_str().unwrap();
                let values = match name {
                    "hash" => vec![hash.as_str().unwrap()],
                    "pin" => vec![if method == "put" { "maps" } else { &pin }],
                    "name" => vec![if path.contains("/peers/") { "c" } else { "a" }],
                    "method" => METHODS.into(),
                    "kind" => vec!["list"],
                    "dataset" => vec![if path.contains("/tags/") { "tagged" } else { "obs" }],
                    "tag" => vec![if method == "put" { "new" } else { "old" }],
                    "version" => vec!["1"],
                    _ => {
                        let all = parameter["schema"]["enum"].as_array().expect(name);
                        all.iter().flat_map(Value::as_str).collect()
                    }
                };
                let fill = |line: &String| {
                    Vec::from_iter(values.iter().map(|it| line.replace(&format!("{{{name}}}"), it)))
                };
                lines = lines.iter().flat_map(fill).collect();
            }
            let lists = |name| listed.iter().any(|it| it["name"] == name);
            all.extend(lines.into_iter().map(|line| Change {
                body: match line.rsplit('/').next() {
                    Some("append") => r#"{"value":1}"#.into(),
                    Some("$discard") => r#"{"from":"list/b"}"#.into(),
                    _ => body.clone(),
                },
                line,
                takes_stamp: lists("Selvedge-Stamp"),
                takes_key: lists("Idempotency-Key"),
            }));
        }
    }
    assert!(all.len() > 20);
    all
}

impl Change {
    fn is_harmless(&self) -> bool {
        HARMLESS.contains(&self.line.split('?').next().unwrap())
    }

    async fn send(&self, fabric: &Fabric, headers: &[&str]) -> Answer {
        let admin = fabric.bearer(Access::Admin);
        fabric.send(&self.line, &[&[&*admin], headers].concat(), self.body.clone()).await
    }
}

/// Undoes, or builds on, what each change does. Gives all that they can touch.
async fn change_later(fabric: &Fabric, day: &str) -> Vec<Value> {
    for (line, body) in [
        ("POST /v1/roles/list/a/$resume", "".into()),
        ("POST /v1/roles/list/a/append", r#"{"value":2}"#.into()),
        ("POST /v1/datasets/obs?public=false", tar_of(day)),
        ("PUT /v1/datasets/tagged/tags/old?version=1", "".into()),
        ("DELETE /v1/datasets/tagged/tags/new", "".into()),
        ("PUT /v1/roles/list", r#"{"count":30}"#.into()),
        ("POST /v1/peers/c/undrain", "".into()),
    ] {
        assert!(fabric.ask(line, body).await.status < 300, "{line}");
    }
    state(fabric).await
}

async fn state(fabric: &Fabric) -> Vec<Value> {
    let file = fabric.ask("POST /v1/files", "").await;
    let mut all = vec![file.status.into(), fabric.send("GET /d/obs/", &[], "").await.status.into()];
    for (line, part) in [
        ("POST /v1/roles/list/a/read", "/length"),
        ("GET /v1/datasets/obs", "/revision"),
        ("GET /v1/datasets/tagged/tags", "/tags"),
        ("GET /v1/pins", "/pins"),
        ("GET /v1/roles?kind=list", "/total"),
        ("GET /v1/peers", "/peers/2/draining"),
    ] {
        let mut value = fabric.ask(line, "").await.json().pointer(part).expect(line).clone();
        // A catalog changes its own pins as it frees.
        value.as_array_mut().into_iter().for_each(|pins| pins.retain(|it| it["role"].is_null()));
        all.push(value);
    }
    all
}

#[tokio::test]
async fn no_change_that_was_held_across_a_later_one_acts() {
    let fabric = Fabric::start().await;
    let (changes, stamp) = (changes(&fabric).await, fabric.stamp().await);
    tokio::time::sleep(Duration::from_secs(10)).await;
    let before = change_later(&fabric, "Tuesday").await;
    for change in &changes {
        change.send(&fabric, &[&stamp]).await.assert_error(503, "given it up");
        if !change.is_harmless() {
            let answer = change.send(&fabric, &[]).await;
            assert_eq!(answer.status, 428, "{}", change.line);
            let is_by_view = change.line.contains("lost-chunks");
            answer.assert_error(428, if is_by_view { "?view=N" } else { "Selvedge-Stamp" });
            assert!(change.takes_stamp || is_by_view, "{} lists no stamp", change.line);
        }
        assert_eq!(state(&fabric).await, before, "{}", change.line);
    }
}

#[tokio::test]
async fn the_stamp_of_a_428_lets_its_change_through() {
    let fabric = Fabric::start().await;
    let mut changes = changes(&fabric).await;
    // The last of these leave the fabric a peer short.
    changes.sort_by_key(|it| it.line.contains("/peers/"));
    for change in changes.iter().filter(|it| it.takes_stamp && !it.is_harmless()) {
        let stamp = change.send(&fabric, &[]).await.stamp();
        let answer = change.send(&fabric, &[&stamp]).await;
        assert!(!matches!(answer.status, 428 | 500..), "{}: {answer:?}", change.line);
    }
}

#[tokio::test]
async fn no_change_that_is_repeated_under_its_key_undoes_a_later_one() {
    let fabric = Fabric::start().await;
    for (number, change) in changes(&fabric).await.iter().enumerate() {
        let key = format!("idempotency-key: {number}");
        let first = change.send(&fabric, &[&key, &fabric.stamp().await]).await;
        if !change.takes_key {
            first.assert_error(400, "Idempotency-Key");
        } else if !change.line.ends_with("$discard") {
            assert!(first.status < 300, "{}: {first:?}", change.line);
        }
        let before = change_later(&fabric, &number.to_string()).await;
        let second = change.send(&fabric, &[&key, &fabric.stamp().await]).await;
        assert_eq!(second.status, first.status, "{}", change.line);
        assert_eq!(state(&fabric).await, before, "{}", change.line);
    }
}

#[tokio::test]
async fn a_tags_change_that_finds_its_work_done_ends_an_earlier_one() {
    let fabric = Fabric::start().await;
    fabric.ask("POST /v1/datasets/obs", tar_of("Sunday")).await;
    let [put, delete] =
        ["PUT /v1/datasets/obs/tags/v?version=1&", "DELETE /v1/datasets/obs/tags/v?"];
    let writer = fabric.bearer(Access::Write);
    let get = async |line, part| fabric.ask(line, "").await.json()[part].take();
    let revision = async || get("GET /v1/datasets/obs", "revision").await;
    let send = async |line: &str, revision: &Value| {
        fabric.send(&format!("{line}revision={revision}"), &[&writer], "").await.status
    };
    for (held, later) in [(put, delete), (delete, put)] {
        assert_eq!(send(later, &revision().await).await, 200);
        let (old, tags) = (revision().await, get("GET /v1/datasets/obs/tags", "tags").await);
        assert_eq!(send(later, &old).await, 200);
        assert_eq!(send(held, &old).await, 412, "{held}");
        assert_eq!(send(later, &old).await, 200, "a repeat changes nothing");
        assert_eq!(get("GET /v1/datasets/obs/tags", "tags").await, tags);
    }
}

#[tokio::test]
async fn a_catalogs_own_methods_are_no_way_round() {
    let fabric = Fabric::start().await;
    fabric.ask("POST /v1/datasets/obs", tar_of("Sunday")).await;
    let call = selvedge_dataset::Catalog::of("obs").retire("obs".into(), 1, None);
    let call = call.into_invocation().unwrap();
    let line = format!("POST /v1/roles/{}/retire", call.role);
    let answer = fabric.send(&line, &[&fabric.bearer(Access::Write)], call.args).await;
    answer.assert_error(428, "Selvedge-Stamp");
    assert_eq!(fabric.ask("GET /d/obs/1/day", "").await.body, "Sunday");
}
