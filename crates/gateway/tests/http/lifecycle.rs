//! Listing, suspending and deleting roles.

use crate::fabric::Fabric;
use selvedge_client::{Client, Control, Options, Selection};
use selvedge_types::net::Access;

const ONE: &str = r#"{"value":1}"#;

#[tokio::test]
async fn only_the_admin_token_suspends_and_deletes() {
    let fabric = Fabric::start().await;
    let (append, read) = ("POST /v1/roles/list/a/append", "POST /v1/roles/list/a/read");
    fabric.ask(append, ONE).await;
    let writer = fabric.bearer(Access::Write);
    for line in ["DELETE /v1/roles/list/a", "POST /v1/roles/list/a/%24suspend"] {
        fabric.send(line, &[&writer], "").await.assert_error(403, "admin");
    }
    let options =
        Options::new(fabric.authority.client(Access::Write), vec![fabric.settings[1].advertise]);
    let client = Client::connect(options).await.unwrap();
    client.control("list/a".parse().unwrap(), Control::Delete).await.unwrap_err();

    assert_eq!(fabric.ask("POST /v1/roles/list/a/$suspend", "").await.status, 200);
    for refusal in [fabric.ask(append, ONE).await, fabric.ask(read, "").await] {
        refusal.assert_error(503, "list/a is suspended");
        assert!(refusal.headers.contains_key("retry-after"), "{refusal:?}");
        assert_eq!(refusal.headers["selvedge-needs-operator"], "true");
    }
    assert_eq!(fabric.ask("POST /v1/roles/list/a/$resume", "").await.status, 200);
    assert_eq!(fabric.ask(read, "").await.json()["length"], 1);
    assert_eq!(fabric.ask("DELETE /v1/roles/list/a", "").await.status, 200);
    assert_eq!(fabric.ask(read, "").await.json()["length"], 0);
    assert_eq!(fabric.ask(append, ONE).await.json()["index"], 0);
    fabric.ask("DELETE /v1/roles/list/0", "").await.assert_error(400, "is declared");
}

#[tokio::test]
async fn a_keyed_deletion_keeps_its_answer_once_the_role_is_declared() {
    let fabric = Fabric::start().await;
    let (token, append) = (fabric.bearer(Access::Admin), "POST /v1/roles/list/4/append");
    let delete = async |key: &str| {
        let key = format!("idempotency-key: {key}");
        fabric
            .send("POST /v1/roles/list/4/$delete", &[&token, &key, &fabric.stamp().await], "")
            .await
    };
    assert_eq!(fabric.ask(append, ONE).await.status, 200);
    assert_eq!(delete("first").await.status, 200);
    assert_eq!(fabric.ask("PUT /v1/roles/list", r#"{"count":5}"#).await.status, 200);
    assert_eq!(fabric.ask(append, ONE).await.status, 200);
    delete("second").await.assert_error(400, "is declared");
    assert_eq!(delete("first").await.status, 200);
    assert_eq!(fabric.ask("POST /v1/roles/list/4/read", "").await.json()["length"], 1);
}

#[tokio::test]
async fn a_list_of_many_pages_has_every_role_but_the_deleted() {
    let fabric = Fabric::start().await;
    let options =
        Options::new(fabric.authority.client(Access::Admin), vec![fabric.settings[1].advertise]);
    let client = Client::connect(options).await.unwrap();
    let name = |number| format!("list/x{number:03}");
    for numbers in Vec::from_iter(0..600).chunks(50) {
        let lines =
            Vec::from_iter(numbers.iter().map(|&it| format!("POST /v1/roles/{}/append", name(it))));
        futures_util::future::join_all(lines.iter().map(|line| fabric.ask(line, ONE))).await;
    }
    client.control(name(300).parse().unwrap(), Control::Delete).await.unwrap();
    let after = Some(name(9).parse().unwrap());
    let listed = client.roles(Selection { kind: Some("list".into()), after, limit: 1000 }).await;
    let listed = Vec::from_iter(listed.unwrap().into_iter().map(|it| it.role.to_string()));
    assert_eq!(listed, Vec::from_iter((10..600).filter(|&it| it != 300).map(name)));
    let page = fabric.ask("GET /v1/stored-roles?after=list%2Fx299&limit=1", "").await.json();
    assert_eq!(page["roles"][0]["role"], name(301));
    assert_eq!(
        fabric.ask("GET /v1/stored-roles?kind=lis", "").await.json()["roles"],
        serde_json::json!([])
    );
}

#[tokio::test]
async fn a_client_that_was_idle_does_not_list_roles_by_its_old_view() {
    let mut fabric = Fabric::start().await;
    let options =
        Options::new(fabric.authority.client(Access::Read), vec![fabric.settings[0].advertise]);
    let client = Client::connect(options).await.unwrap();
    let last = fabric.peers.pop().unwrap();
    last.handle.visit(selvedge_live::Host::stop).await;
    last.task.await.unwrap().unwrap();
    fabric.until("GET /v1/status", |answer| answer.json()["peers_up"] == 2).await;
    assert_eq!(fabric.ask("POST /v1/roles/list/a/append", ONE).await.status, 200);
    let selection = Selection { kind: None, after: "list/9".parse().ok(), limit: 10 };
    assert_eq!(client.roles(selection).await.unwrap().len(), 1);
}

#[tokio::test]
async fn roles_are_listed_while_a_peer_is_down() {
    let mut fabric = Fabric::start().await;
    assert_eq!(fabric.ask("POST /v1/roles/list/a/append", ONE).await.status, 200);
    let last = fabric.peers.pop().unwrap();
    last.handle.visit(selvedge_live::Host::stop).await;
    last.task.await.unwrap().unwrap();
    fabric.until("GET /v1/status", |answer| answer.json()["peers_up"] == 2).await;
    let page = fabric.ask("GET /v1/stored-roles?after=list%2F9", "").await;
    assert_eq!(page.json()["roles"][0]["role"], "list/a", "{page:?}");
    let options =
        Options::new(fabric.authority.client(Access::Read), vec![fabric.settings[0].advertise]);
    let selection = Selection { kind: None, after: "list/9".parse().ok(), limit: 10 };
    assert_eq!(Client::connect(options).await.unwrap().roles(selection).await.unwrap().len(), 1);
}
