//! What runs short is taken from the client that has most.

use crate::fabric::{Fabric, exchange};
use selvedge_gateway::Budgets;
use selvedge_types::{Bytes, Duration, MAX_CHUNK_BYTES, net::Access};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

const GREEDY: u8 = 2;
const MODEST: u8 = 3;
const STEP: Duration = Duration::from_millis(100);

async fn connect(fabric: &Fabric, client: u8) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4096).unwrap();
    socket.bind(([127, 0, 0, client], 0).into()).unwrap();
    socket.connect(fabric.http).await.unwrap()
}

fn head(fabric: &Fabric, line: &str, length: usize) -> Vec<u8> {
    let token = fabric.bearer(Access::Write);
    format!("{line} HTTP/1.1\r\n{token}\r\ncontent-length: {length}\r\n\r\n").into()
}

async fn begin(fabric: &Fabric, client: u8, line: &str, length: usize) -> TcpStream {
    let mut stream = connect(fabric, client).await;
    stream.write_all(&head(fabric, line, length)).await.unwrap();
    stream
}

/// The status that the modest client gets at its first try.
async fn ask(fabric: &Fabric, line: &str, body: impl Into<Bytes>) -> u16 {
    let (stream, token) = (connect(fabric, MODEST).await, fabric.bearer(Access::Write));
    let answer = timeout(200 * STEP, exchange(stream, line, &[&token], body.into())).await;
    answer.expect("it was locked out").status
}

#[tokio::test]
async fn a_pool_of_kept_connections_locks_nobody_out() {
    let mut fabric = Fabric::start().await;
    fabric.http = fabric.serve_within(Budgets { connections: 8, ..Budgets::default() }, None);
    for _ in 0..12 {
        let (mut stream, head) = (connect(&fabric, GREEDY).await, head(&fabric, "GET /healthz", 0));
        tokio::spawn(async move {
            while stream.write_all(&head).await.is_ok()
                && matches!(stream.read(&mut [0; 1024]).await, Ok(1..))
            {
                sleep(STEP).await;
            }
        });
    }
    assert_eq!(ask(&fabric, "GET /healthz", "").await, 200);
}

#[tokio::test]
async fn endless_uploads_lock_nobody_out_of_connections_or_memory() {
    let mut fabric = Fabric::start().await;
    for (connections, upload_bytes) in [(8, 256 << 20), (4096, 1 << 20)] {
        let budgets = Budgets { connections, upload_bytes, ..Budgets::default() };
        fabric.http = fabric.serve_within(budgets, None);
        let mut uploads = tokio::task::JoinSet::new();
        for _ in 0..20 {
            let mut stream = begin(&fabric, GREEDY, "POST /v1/files", 1 << 40).await;
            uploads.spawn(async move {
                while stream.write_all(&[0; 40_000]).await.is_ok() {
                    sleep(10 * STEP).await;
                }
            });
        }
        sleep(3 * STEP).await;
        assert_eq!(ask(&fabric, "POST /v1/chunks", vec![1; 400_000]).await, 201);
    }
}

#[tokio::test]
async fn downloads_that_move_lock_nobody_out_and_cut_no_lesser_clients_that_pause() {
    let mut fabric = Fabric::start().await;
    let budgets = Budgets { reply_bytes: 4 * MAX_CHUNK_BYTES, ..Budgets::default() };
    fabric.http = fabric.serve_within(budgets, None);
    let line = format!("GET /v1/chunks/{}", fabric.put(vec![7; MAX_CHUNK_BYTES]).await);
    let download_four = async || {
        for _ in 0..4 {
            let mut stream = begin(&fabric, GREEDY, &line, 0).await;
            stream.read_exact(&mut [0]).await.unwrap();
            tokio::spawn(async move {
                while stream.read_exact(&mut [0; 2000]).await.is_ok() {
                    sleep(STEP).await;
                }
            });
        }
    };
    download_four().await;
    let (mut pausing, mut status) = (begin(&fabric, MODEST, &line, 0).await, [0; 12]);
    pausing.read_exact(&mut status).await.unwrap();
    assert_eq!(&status, b"HTTP/1.1 200");
    sleep(30 * STEP).await;
    download_four().await;
    pausing.read_exact(&mut vec![0; MAX_CHUNK_BYTES]).await.expect("it was cut off");
}

/// Begins a download that moves slowly for 3 s. The task says whether it was whole.
async fn download(
    fabric: &Fabric,
    client: u8,
    line: &str,
    header: &str,
) -> Option<JoinHandle<bool>> {
    let (mut stream, mut status) = (connect(fabric, client).await, [0; 12]);
    let head = format!("{line} HTTP/1.1\r\n{}\r\n{header}\r\n", fabric.bearer(Access::Read));
    stream.write_all(head.as_bytes()).await.unwrap();
    stream.read_exact(&mut status).await.unwrap();
    (&status == b"HTTP/1.1 200").then(|| {
        tokio::spawn(async move {
            let mut body = vec![0; MAX_CHUNK_BYTES];
            let (start, rest) = body.split_at_mut(60_000);
            for piece in start.chunks_mut(2000) {
                let _seen_below = stream.read_exact(piece).await;
                sleep(STEP).await;
            }
            stream.read_exact(rest).await.is_ok()
        })
    })
}

#[tokio::test]
async fn neither_a_near_equal_nor_a_proxys_newcomer_cuts_a_download() {
    let mut fabric = Fabric::start().await;
    let line = format!("GET /v1/chunks/{}", fabric.put(vec![7; MAX_CHUNK_BYTES]).await);
    let budgets = Budgets { reply_bytes: 4 * MAX_CHUNK_BYTES, ..Budgets::default() };
    fabric.http = fabric.serve_within(budgets, None);
    let mut downloads = Vec::new();
    for client in [MODEST, GREEDY, GREEDY, GREEDY, MODEST] {
        downloads.extend(download(&fabric, client, &line, "").await);
    }
    let gateway = fabric.gateway().with_budgets(Budgets { connections: 8, ..Budgets::default() });
    fabric.http = fabric.open(gateway.behind(vec![[127, 0, 0, GREEDY].into()]), None);
    for _ in 0..10 {
        downloads.push(
            download(&fabric, GREEDY, &line, "x-forwarded-for: 192.0.2.1\r\n").await.unwrap(),
        );
    }
    for (number, download) in downloads.into_iter().enumerate() {
        assert!(download.await.unwrap(), "download {number} was cut off");
    }
}

#[tokio::test]
async fn a_reader_that_stops_for_good_after_a_burst_soon_gives_way() {
    let mut fabric = Fabric::start().await;
    fabric.http =
        fabric.serve_within(Budgets { reply_bytes: MAX_CHUNK_BYTES, ..Budgets::default() }, None);
    let line = format!("GET /v1/chunks/{}", fabric.put(vec![7; MAX_CHUNK_BYTES]).await);
    let mut stream = begin(&fabric, GREEDY, &line, 0).await;
    stream.read_exact(&mut vec![0; 3 << 20]).await.unwrap();
    let served = async {
        while ask(&fabric, &line, "").await != 200 {
            sleep(5 * STEP).await;
        }
    };
    timeout(400 * STEP, served).await.expect("it kept its room");
}

#[tokio::test]
async fn a_stop_waits_for_a_reader_that_rests_after_a_burst() {
    let fabric = Fabric::start().await;
    let line = format!("GET /v1/chunks/{}", fabric.put(vec![7; MAX_CHUNK_BYTES]).await);
    let mut stream = begin(&fabric, MODEST, &line, 0).await;
    stream.read_exact(&mut vec![0; 1 << 20]).await.unwrap();
    let rest = async move {
        sleep(140 * STEP).await;
        stream.read_to_end(&mut Vec::new()).await.unwrap_or(0)
    };
    let (read, ()) = tokio::join!(rest, fabric.servers[0].close());
    assert!(read > 3 << 20, "it was cut off after {read} more bytes");
}

#[tokio::test]
async fn a_publication_ends_when_its_client_has_left() {
    let (fabric, mut header) = (Fabric::start().await, tar::Header::new_gnu());
    header.set_entry_type(tar::EntryType::GNUSparse);
    header.set_path("image").unwrap();
    header.set_size(0);
    header.set_mode(0o644);
    let gnu = header.as_gnu_mut().unwrap();
    gnu.set_real_size(1 << 42);
    gnu.sparse[0].set_offset(1 << 42);
    gnu.sparse[0].set_length(0);
    header.set_cksum();
    let archive = [header.as_bytes(), &[0; 512], &[0; 512]].map(|it| &it[..]).concat();
    let mut stream =
        begin(&fabric, MODEST, "POST /v1/datasets/holes?revision=0", archive.len()).await;
    stream.write_all(&archive).await.unwrap();
    assert!(timeout(10 * STEP, stream.read(&mut [0])).await.is_err(), "it did not begin");
    drop(stream);
    timeout(600 * STEP, fabric.servers[0].close()).await.expect("it held up the stop");
}
