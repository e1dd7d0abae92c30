//! What the load generator and the checkers cost, with every request answered at once.
//!
//! `cargo run --release -p selvedge-scenario --example cost scenarios/lanternway.toml`

use selvedge_scenario::{Bodies, Errands, Evidence, Report, Scenario, SiteLoad, Source, Workload};
use selvedge_types::operation::{Done, Operation};
use selvedge_types::{Bytes, Generation, Hash, RoleId, Table, Time};
use std::time::Instant;

#[derive(Default)]
struct Fabric {
    chunks: Table<Hash, Bytes>,
    /// Each list's length, and the argument of its last append.
    lists: Table<RoleId, (u32, Bytes)>,
}

impl Fabric {
    fn answer(&mut self, operation: Operation) -> Done {
        let reply = match operation {
            Operation::Get(hash) | Operation::GetHeld(hash) => {
                return Done::Chunk(self.chunks[&hash].clone());
            }
            Operation::Put { bytes, .. } => {
                return Done::Stored(*self.chunks.entry(Hash::of(&bytes)).insert(bytes).key());
            }
            Operation::Call { invocation, .. } => {
                let list = self.lists.entry(invocation.role).or_default();
                *list = (list.0 + 1, invocation.args);
                format!(r#"{{"index":{}}}"#, list.0 - 1)
            }
            Operation::Query(invocation) => {
                let (length, args) = self.lists.entry(invocation.role).or_default();
                let value = args.get(r#"{"value":"#.len()..args.len().saturating_sub(1));
                let value = String::from_utf8_lossy(value.unwrap_or_default());
                format!(r#"{{"length":{length},"values":[{value}]}}"#)
            }
            _ => unreachable!("scenarios send nothing else"),
        };
        Done::Reply { generation: Generation(1), result: Ok(reply.into()) }
    }

    /// Answers everything that is due by `now`.
    fn serve(&mut self, source: &mut impl Source, now: Time) {
        while let Some((op, operation)) = source.poll(now) {
            source.finish(now, op, Ok(self.answer(operation)));
        }
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let path = std::env::args().nth(1).ok_or("name a scenario file")?;
    let scenario = Scenario::parse(&std::fs::read_to_string(path)?)?;
    let workload = Workload::new(&scenario, 1, Bodies::StandIn, 0);
    let (sites, mut fabric) = (0..scenario.fabric.sites, Fabric::default());
    sites.clone().for_each(|site| fabric.serve(&mut Errands::preload(&workload, site), Time(0)));

    let began = Instant::now();
    let mut loads: Vec<_> = sites.map(|site| SiteLoad::new(&workload, site, Time(0))).collect();
    for millisecond in 0..=scenario.duration.as_millis() as u64 {
        loads.iter_mut().for_each(|load| fabric.serve(load, Time(millisecond * 1_000_000)));
    }
    let (loading, began) = (began.elapsed(), Instant::now());
    let records = loads.into_iter().map(SiteLoad::into_record).collect();
    let report = Report::new(&workload, &Evidence { records, ..Evidence::default() });
    let requests: u64 = report.requests.values().map(|kind| kind.ok).sum();
    let each = loading / requests.max(1) as u32;
    println!("{requests} requests: {each:?} each, answers included; report {:?}", began.elapsed());
    Ok(())
}
