//! What watches may take of a gateway.

use super::fabric::Fabric;
use selvedge_gateway::Budgets;
use selvedge_types::net::Access;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

/// Begins a watch, and gives its status and its first event's lines.
async fn watch(fabric: &Fabric, method: &str, args: &str) -> (BufReader<TcpStream>, String) {
    let mut socket = BufReader::new(TcpStream::connect(fabric.http).await.unwrap());
    let (token, length) = (fabric.bearer(Access::Read), args.len());
    let request = format!(
        "{method} /v1/roles/list/0/read?watch HTTP/1.0\r\n{token}\r\nContent-Length: {length}\r\n\r\n{args}"
    );
    socket.write_all(request.as_bytes()).await.unwrap();
    let first = event(&mut socket).await;
    (socket, first)
}

/// All that comes up to the next data.
async fn event(socket: &mut BufReader<TcpStream>) -> String {
    let mut text = String::new();
    while !text.contains("data: ") && socket.read_line(&mut text).await.unwrap() > 0 {}
    text
}

#[tokio::test]
async fn watches_leave_connections_to_others_and_an_event_source_is_told_to_come_back() {
    let mut fabric = Fabric::start().await;
    fabric.publish("obs?public=true", &[("f", b"text")]).await;
    fabric.http = fabric.serve_within(Budgets { connections: 8, ..Budgets::default() }, None);
    let mut open = Vec::new();
    for _ in 0..6 {
        open.push(watch(&fabric, "GET", "").await);
    }
    assert!(open.iter().all(|it| it.1.contains("\nid: ")));
    let told = fabric.send("GET /d/obs/?watch", &[], "").await;
    assert!(told.status == 200 && told.headers["content-type"] == "text/event-stream");
    let refusal = String::from_utf8_lossy(&told.body);
    let parts = ["retry: 1000\nevent: end", "\"status\":503", "at most 6 watches"];
    assert!(parts.iter().all(|it| refusal.contains(it)), "{refusal}");
    assert!(watch(&fabric, "GET", "").await.1.starts_with("HTTP/1.0 503"));
    assert_eq!(fabric.send("GET /healthz", &[], "").await.status, 200);
}

#[tokio::test]
async fn a_watch_pays_for_its_argument_and_for_each_answer() {
    let mut fabric = Fabric::start().await;
    fabric.http = fabric.serve_within(Budgets { reply_bytes: 2 << 20, ..Budgets::default() }, None);
    let padded = format!("{{{}}}", " ".repeat(800_000));
    assert!(watch(&fabric, "POST", &padded).await.1.starts_with("HTTP/1.0 503"));
    let mut open = Vec::new();
    for _ in 0..20 {
        open.push(watch(&fabric, "POST", "").await.0);
    }
    let value = format!("{{\"value\":\"{}\"}}", "a".repeat(200_000));
    assert_eq!(fabric.ask("POST /v1/roles/list/0/append", value).await.status, 200);
    let events = futures_util::future::join_all(open.iter_mut().map(event)).await;
    let (ended, served): (Vec<_>, Vec<_>) = events.iter().partition(|it| it.contains("event: end"));
    assert!((1..=5).contains(&served.len()), "{} were served", served.len());
    assert!(ended.iter().all(|it| it.contains("\"status\":503")));
}
