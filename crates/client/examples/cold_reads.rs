//! Reads each chunk that `measure fill` stored once, in random order, beside a stream of writes.
//! `bench/cold_reads.py` runs it.

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use selvedge_client::{Client, ClientCredentials, Options};
use selvedge_types::{Bytes, Duration, Hash, Rng};
use std::time::Instant;

const DEPTH: usize = 32;

/// One client checks less than a peer can send.
const CLIENTS: usize = 4;

/// A write of this size is due this often.
const WRITES: (usize, Duration) = (256 << 10, Duration::from_millis(10));

fn body(number: u64, size: usize) -> Bytes {
    let mut body = vec![0; size];
    Rng::new(number).fill(&mut body);
    body.into()
}

async fn write(client: &Client) -> Result<Vec<Duration>> {
    let (mut rng, mut due) = (Rng::new(std::process::id().into()), tokio::time::interval(WRITES.1));
    loop {
        due.tick().await;
        client.put(body(rng.u64(), WRITES.0)).await?;
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let args: Vec<_> = std::env::args().skip(1).collect();
    let [credentials, peer, count, size] = &args[..] else {
        bail!("give the credentials, the peer's address, and the chunks' count and size");
    };
    let (count, size): (u64, usize) = (count.parse()?, size.parse()?);
    let mut names: Vec<_> = (0..count).map(|number| Hash::of(&body(number, size))).collect();
    Rng::new(1).shuffle(&mut names);
    let options = Options::new(ClientCredentials::load(credentials)?, vec![peer.parse()?]);
    let clients = try_join_all((0..CLIENTS).map(|_| Client::connect(options.clone()))).await?;
    let began = Instant::now();
    let reads =
        stream::iter(names.into_iter().zip(clients.iter().cycle())).map(async |(name, client)| {
            let sent = Instant::now();
            client.get(name).await?.context("a chunk is absent").map(|_| sent.elapsed())
        });
    let mut times: Vec<_> = tokio::select! {
        times = reads.buffer_unordered(DEPTH).try_collect() => times?,
        failure = write(&clients[0]) => failure?,
    };
    let rate = count as f64 / began.elapsed().as_secs_f64();
    times.sort_unstable();
    println!("{rate:.0} reads/s, p99 {:.1?}", times[times.len() * 99 / 100]);
    Ok(())
}
