//! Requests that are put together from awkward pieces. A panic would leave one with no answer.

use super::fabric::Fabric;
use futures_util::{StreamExt, stream};
use selvedge_types::Rng;
use selvedge_types::net::{Access, SocketAddr};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const PIECES: &str = "é|\u{1F600}|%|%00|%0d%0a|%ff|%c3%a9|%2F|..|.|/|//|\"|<|+|=|&|,|;|-|0|1|2|-1|\
    18446744073709551615|18446744073709551616|9223372036854775808|latest|tag|obs|a|b|f|loop|*|\
    0-0|1-|-5|0-1,1-2|0-18446744073709551615|SELVEDGE|named-|MSDDqQ|1:obs|url|Thu, 01 Jan 1970 00:00:00 GMT";
const PATHS: &str = "/d|/d/|/d/obs|/d/obs/|/d/obs/1|/d/obs/1/|/d/obs/1/a|/d/obs/1/a/f|/d/obs/latest/a|\
    /d/obs/latest/a/|/d/obs/tag/a/f|/d/obs/1/loop/|/v1/chunks/|/v1/files/|/v1/roles/list/0/read|/v1/roles|\
    /v1/stored-roles|/v1/datasets/obs|/v1/datasets/obs/tags|/v1/placement/roles/list/|/v1/captures/list/0|/page/";
const KEYS: &str = "/|/obs|/obs/|/obs/1/|/obs/1/a/f|/obs/tag/a/f|/obs/latest/|/obs/1/loop/";
const PARAMETERS: &str = "|from=|to=|version=|bytes=|parts|parts=|at=|bundle=|latest=|list|args=|after=|limit=|\
    kind=|list-type=2|prefix=|prefix=1/|delimiter=|marker=|start-after=|continuation-token=|max-keys=|\
    max-buckets=|encoding-type=|versions|acl|attributes|partNumber=|response-content-type=|\
    X-Amz-Credential=SELVEDGE|X-Amz-Signature=|AWSAccessKeyId=SELVEDGE|Signature=|Expires=";
const HEADERS: &str = "Range: bytes=|If-Range: |If-Match: |If-None-Match: |If-Modified-Since: |\
    If-Unmodified-Since: |Accept: |Accept: application/json;q=|Accept: text/html,|User-Agent: rclone/|\
    User-Agent: lftp/|X-Forwarded-For: |Cache-Control: |Origin: |Selvedge-Stamp: |Idempotency-Key: |\
    Authorization: Basic |Authorization: Bearer |Authorization: AWS |x-amz-date: |\
    Authorization: AWS4-HMAC-SHA256 SignedHeaders=x-amz-date, Credential=SELVEDGE";

fn one_of<'a>(rng: &mut Rng, all: &'a str) -> &'a str {
    let all = Vec::from_iter(all.split('|'));
    all[rng.u64() as usize % all.len()]
}

/// One of `starts`, and up to `most` pieces.
fn drawn(rng: &mut Rng, starts: &str, most: u64) -> String {
    let start = one_of(rng, starts);
    (0..rng.u64() % (most + 1)).fold(start.into(), |text, _| text + one_of(rng, PIECES))
}

async fn answer(to: SocketAddr, request: &str) -> String {
    let (mut socket, mut answer) = (TcpStream::connect(to).await.unwrap(), Vec::new());
    socket.write_all(request.as_bytes()).await.unwrap();
    let _reset = socket.read_to_end(&mut answer).await;
    String::from_utf8_lossy(&answer).into()
}

#[tokio::test]
async fn a_redirect_escapes_what_its_query_has() {
    let fabric = Fabric::start().await;
    let answer = answer(fabric.http, "GET /d?é HTTP/1.0\r\n\r\n").await;
    assert!(answer.contains("location: ./d/?%C3%A9\r\n"), "{answer}");
}

#[tokio::test]
async fn every_request_gets_an_answer() {
    let mut fabric = Fabric::start().await;
    fabric
        .publish("obs?public=true", &[("a/f", b"text"), ("a/\u{e9}", b""), ("loop", b"->.")])
        .await;
    assert_eq!(fabric.ask("PUT /v1/datasets/obs/tags/tag?version=1", "").await.status, 200);
    let (s3, rng, mut requests) = (fabric.serve_s3(), &mut Rng::new(1), Vec::new());
    for (to, paths) in [(fabric.http, PATHS), (s3, KEYS)].repeat(2500) {
        let query = Vec::from_iter((0..rng.u64() % 3).map(|_| drawn(rng, PARAMETERS, 2)));
        let target = format!("{}?{}", drawn(rng, paths, 1), query.join("&")).replace(' ', "%20");
        let mut headers = Vec::from_iter((0..rng.u64() % 3).map(|_| drawn(rng, HEADERS, 2)));
        headers.extend((rng.u64() % 2 == 0).then(|| fabric.bearer(Access::Admin)));
        headers.insert(0, format!("{} {target} HTTP/1.0", one_of(rng, "GET|GET|GET|HEAD")));
        requests.push((to, headers.join("\r\n") + "\r\n\r\n"));
    }
    let is_served = async |(to, request): (_, String)| {
        let answer = answer(to, &request).await;
        assert!(answer.starts_with("HTTP/1.") && &answer[9..12] != "500", "{request}{answer}");
        usize::from(&answer[9..10] == "2")
    };
    let served = stream::iter(requests).map(is_served).buffer_unordered(64);
    let served: usize = served.collect::<Vec<_>>().await.into_iter().sum();
    assert!(served > 500, "only {served} came as far as their data");
}
