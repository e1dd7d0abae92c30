//! Keeps a number of requests of one kind in flight, and prints the peers' CPU for each.
//!
//! `closed_loop CREDENTIALS SEED get|put|read|append BYTES IN_FLIGHT PID...`

use anyhow::{Result, bail, ensure};
use selvedge_client::{Client, ClientCredentials, Options};
use selvedge_types::operation::{Invocation, Operation};
use selvedge_types::{Bytes, Rng, RoleId};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::task::JoinSet;

const RUN: Duration = Duration::from_secs(3);
const ROLES: u64 = 1000;

/// User and system time of the processes, at Linux's 100 ticks a second.
fn cpu(pids: &[String]) -> Result<Duration> {
    let mut ticks = 0;
    for pid in pids {
        let stat = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
        ticks += stat.split(' ').skip(13).take(2).map(str::parse::<u64>).sum::<Result<u64, _>>()?;
    }
    Ok(Duration::from_millis(10 * ticks))
}

fn noise(rng: &mut Rng, size: usize) -> Bytes {
    let mut bytes = vec![0; size];
    rng.fill(&mut bytes);
    bytes.into()
}

fn list(number: u64, method: &str, args: String) -> Invocation {
    let role = RoleId::new("list", number).expect("a number is a name");
    Invocation { role, method: method.into(), args: args.into() }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [credentials, seed, kind, size, in_flight, pids @ ..] = &args[..] else {
        bail!("usage: closed_loop CREDENTIALS SEED get|put|read|append BYTES IN_FLIGHT PID...");
    };
    let (size, mut rng) = (size.parse()?, Rng::new(selvedge_links::random()));
    let options = Options::new(ClientCredentials::load(credentials)?, vec![seed.parse()?]);
    let client = Client::connect(options).await?;
    let append = move |number| {
        let invocation = list(number, "append", format!("{{\"value\":\"{}\"}}", "x".repeat(size)));
        Operation::Call { invocation, key: None }
    };
    let next: Arc<dyn Fn(&mut Rng) -> Operation + Send + Sync> = match kind.as_str() {
        "get" => {
            let mut hashes = Vec::new();
            for _ in 0..256 {
                hashes.push(client.put(noise(&mut rng, size)).await?);
            }
            Arc::new(move |rng| Operation::Get(rng.pick(&hashes)))
        }
        "put" => Arc::new(move |rng| Operation::Put { bytes: noise(rng, size), fence: None }),
        "read" => {
            for done in Vec::from_iter((0..ROLES).map(|number| client.execute(append(number)))) {
                done.await?;
            }
            Arc::new(|rng| Operation::Query(list(rng.below(ROLES), "read", "{}".into())))
        }
        "append" => Arc::new(move |rng| append(rng.below(ROLES))),
        other => bail!("{other} is not a kind of request"),
    };

    let own = ["self".to_owned()];
    let (began, peers_before, own_before) = (Instant::now(), cpu(pids)?, cpu(&own)?);
    let mut callers = JoinSet::new();
    for _ in 0..in_flight.parse::<usize>()? {
        let (client, next, mut rng) = (client.clone(), next.clone(), rng.fork());
        callers.spawn(async move {
            let mut count = 0u32;
            while began.elapsed() < RUN {
                client.execute(next(&mut rng)).await?;
                count += 1;
            }
            anyhow::Ok(count)
        });
    }
    let count = callers.join_all().await.into_iter().sum::<Result<u32>>()?;
    ensure!(count > 0, "no request was made");
    println!(
        "{kind} {size} B: {:.0} a second, {:.1?} of the peers' CPU each and {:.1?} of the client's",
        f64::from(count) / began.elapsed().as_secs_f64(),
        (cpu(pids)? - peers_before) / count,
        (cpu(&own)? - own_before) / count,
    );
    Ok(())
}
