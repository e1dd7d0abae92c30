//! A change is as old as its first byte.

use crate::fabric::Fabric;
use futures_util::future::join_all;
use selvedge_types::{Duration, net::Access};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::{net::TcpStream, time::sleep};

#[tokio::test]
async fn the_late_rest_of_a_change_does_not_make_it_young() {
    let fabric = Fabric::start().await;
    let (token, hash) = (fabric.bearer(Access::Admin), fabric.put(vec![7; 1 << 20]).await);
    let download = format!("GET /v1/chunks/{hash} HTTP/1.1\r\n{token}\r\n\r\n");
    let line = "POST /v1/roles/list/a/$delete HTTP/1.1\r\nconnection: close";
    let head = format!("{line}\r\n{token}\r\ncontent-length: 5\r\n\r\n");
    // The last body looks like the start of a request.
    let cuts = [1, 20, head.len() - 2, head.len()].map(|cut| (cut, "{}   "));
    let cuts = cuts.into_iter().chain([(head.len(), "POST ")]);
    // Eight downloads that nobody reads hold the change up until its rest has come.
    let cases = cuts.flat_map(|(cut, body)| [0, 1, 8].map(|before| (cut, body, before)));
    let late = cases.map(async |(cut, body, before)| {
        let mut link = TcpStream::connect(fabric.http).await.unwrap();
        link.write_all((download.repeat(before) + &head[..cut]).as_bytes()).await.unwrap();
        sleep(Duration::from_secs(11)).await;
        link.write_all([&head[cut..], body].concat().as_bytes()).await.unwrap();
        let mut answers = String::new();
        link.read_to_string(&mut answers).await.unwrap();
        (!answers.contains("given it up")).then_some((cut, body, before))
    });
    assert_eq!(Vec::from_iter(join_all(late).await.into_iter().flatten()), []);
}
