//! Reads chunks that `large_store` made, at random, or writes new ones. It prints how many it did,
//! in how many seconds, and the longest in seconds. `bench/large_store.py` runs it.

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use selvedge_client::{Client, ClientCredentials, Options};
use selvedge_types::{Bytes, Duration, Hash, Rng};
use std::time::Instant;

const CLIENTS: usize = 2;

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let args: Vec<_> = std::env::args().skip(1).collect();
    let [credentials, peer, task, amount, seconds, depth] = &args[..] else {
        bail!(
            "give the credentials, the address, `read COUNT` or `write SIZE`, seconds and a depth"
        );
    };
    let (amount, span): (u64, _) = (amount.parse()?, Duration::from_secs_f64(seconds.parse()?));
    let options = Options::new(ClientCredentials::load(credentials)?, vec![peer.parse()?]);
    let clients = try_join_all((0..CLIENTS).map(|_| Client::connect(options.clone()))).await?;
    let (began, mut rng) = (Instant::now(), Rng::new(std::process::id().into()));
    let turns = clients.iter().cycle().take_while(|_| began.elapsed() < span);
    let requests =
        stream::iter(turns.map(|client| (client, rng.fork()))).map(async |(client, mut rng)| {
            let sent = Instant::now();
            if task == "read" {
                let name = Hash::of(&rng.below(amount).to_le_bytes());
                client.get(name).await?.context("a chunk is absent")?;
            } else {
                let mut body = vec![0; amount as usize];
                rng.fill(&mut body);
                client.put(Bytes::from(body)).await?;
            }
            anyhow::Ok(sent.elapsed())
        });
    let times: Vec<_> = requests.buffer_unordered(depth.parse()?).try_collect().await?;
    let longest = times.iter().max().context("there was no time for a request")?;
    println!("{} {} {}", times.len(), began.elapsed().as_secs_f64(), longest.as_secs_f64());
    Ok(())
}
