//! The load and the read-back, against a fabric that is one map in memory.

use selvedge_scenario::*;
use selvedge_types::operation::{Done, Operation};
use selvedge_types::{Bytes, Duration, Event, Generation, Hash, RoleId, Time, ViewVersion};
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;

const SCENARIO: &str = r#"
    name = "x"
    duration = "10s"
    fabric = { peers = 4, sites = 2, largest_site = 3, roles = 20 }
    phase = [{ at = "5s", rate = 1200, reshuffle = true }]
    [load]
    rate = 400
    preload_chunks = 100
    chunk_sizes = { "16B" = 1, "3KiB" = 1 }
    role_skew = 2
    read_recent = 0.2
"#;

#[derive(Default)]
struct Model {
    now: Time,
    chunks: BTreeMap<Hash, Bytes>,
    lists: BTreeMap<RoleId, Vec<Json>>,
    puts: usize,
}

impl Model {
    fn answer(&mut self, operation: Operation) -> Done {
        let reply = match operation {
            Operation::Get(hash) | Operation::GetHeld(hash) => {
                return self.chunks.get(&hash).cloned().map_or(Done::Absent, Done::Chunk);
            }
            Operation::Put { bytes, .. } => {
                let hash = Hash::of(&bytes);
                self.chunks.insert(hash, bytes);
                self.puts += 1;
                return Done::Stored(hash);
            }
            Operation::Call { invocation, .. } | Operation::Query(invocation) => {
                let args: Json = serde_json::from_slice(&invocation.args).unwrap();
                let list = self.lists.entry(invocation.role).or_default();
                if invocation.method == "append" {
                    assert_eq!(args["value"].to_string().len(), 100);
                    list.push(args["value"].clone());
                    json!({ "index": list.len() - 1 })
                } else {
                    let from = args["from"]
                        .as_u64()
                        .map_or(list.len().saturating_sub(1), |from| from as usize);
                    json!({ "length": list.len(), "values": list[from..list.len().min(from + 7)] })
                }
            }
            other => panic!("a scenario sent {other:?}"),
        };
        Done::Reply { generation: Generation(1), result: Ok(reply.to_string().into()) }
    }

    fn drive<S: Source>(&mut self, mut sources: Vec<S>) -> Vec<S> {
        while let Some(source) =
            sources.iter_mut().filter(|it| !it.is_done()).min_by_key(|it| it.deadline())
        {
            self.now = self.now.max(source.deadline());
            while let Some((op, operation)) = source.poll(self.now) {
                source.finish(self.now, op, Ok(self.answer(operation)));
            }
        }
        sources
    }
}

/// Site 0's load comes in two parts. `damage` is done before the read-back.
fn run(bodies: Bodies, damage: impl FnOnce(&mut Model)) -> (Evidence, Report) {
    let workload = Workload::new(&Scenario::parse(SCENARIO).unwrap(), 7, bodies, 0);
    let clients = [(0, 0, 1), (0, 1, 1), (1, 0, 0)]
        .map(|(site, index, others)| (site, Part { index, others }));
    let mut model = Model::default();
    let preloads = model
        .drive(clients.map(|(site, part)| Errands::preload_part(&workload, site, part)).into());
    let loads = model.drive(
        clients.map(|(site, part)| SiteLoad::of_part(&workload, site, part, Time(0))).into(),
    );
    let records: Vec<_> = loads.into_iter().map(SiteLoad::into_record).collect();
    assert_eq!(model.puts, model.chunks.len(), "every chunk is unique");
    assert!(model.chunks.values().all(|body| [16, 3072].contains(&nominal_len(body))));
    damage(&mut model);
    let errands =
        preloads.into_iter().chain(model.drive(Errands::read_back(&workload, &records, 2)));
    let seen = Seen::of(&Event::ViewAdopted { version: ViewVersion(1), digest: Hash::default() });
    let evidence = Evidence {
        end: model.now,
        sightings: (0..4)
            .map(|peer| Sighting { at: Time(0), peer, seen: seen.clone().unwrap() })
            .collect(),
        findings: errands.map(Errands::into_findings).collect(),
        records,
        ..Evidence::default()
    };
    let report = Report::new(&workload, &evidence);
    (evidence, report)
}

#[test]
fn a_right_fabric_passes_with_everything_read_back() {
    for bodies in [Bodies::Real, Bodies::StandIn] {
        let (evidence, report) = run(bodies, |_| {});
        assert!(report.ok, "{report}");
        let sent: Vec<_> = evidence.records.iter().map(|record| record.requests.len()).collect();
        assert_eq!(sent, [3000, 3000, 2000]);
        let chunks: u64 = evidence.findings.iter().map(|findings| findings.chunks_read).sum();
        let lists = evidence.findings.iter().flat_map(|findings| &findings.lists);
        let values: usize = lists.map(|(_, values)| values.len()).sum();
        assert_eq!(chunks + values as u64, report.acknowledged);
        assert_eq!(run(bodies, |_| {}).0.records, evidence.records);
    }
}

#[test]
fn a_reshuffle_makes_another_role_the_hottest() {
    let workload = Workload::new(&Scenario::parse(SCENARIO).unwrap(), 7, Bodies::Real, 0);
    let (evidence, _) = run(Bodies::Real, |_| {});
    let hottest = [0, 5].map(|second| {
        let (from, mut counts) = (Duration::from_secs(second), [0; 20]);
        let phase = Time(0) + from..Time(0) + from + Duration::from_secs(5);
        let requests = evidence.records[0].requests.iter().filter(|it| phase.contains(&it.due));
        requests.filter(|it| it.kind == Kind::RoleRead).for_each(|it| counts[it.key as usize] += 1);
        let hottest = (0..20).max_by_key(|&role| counts[role as usize]).unwrap();
        assert_eq!(role_id(hottest), workload.hottest_role(from));
        hottest
    });
    assert_ne!(hottest[0], hottest[1]);
}

#[test]
fn the_read_back_finds_each_kind_of_loss() {
    let broken = |damage: fn(&mut Model)| {
        let (_, report) = run(Bodies::Real, damage);
        assert_eq!(report.acknowledged_lost, 1, "{report}");
        report.violations[0].promise
    };
    assert_eq!(broken(|model| drop(model.chunks.pop_last())), Promise::Durability);
    assert_eq!(
        broken(|model| model.chunks.last_entry().unwrap().get_mut().truncate(15)),
        Promise::RightAnswers
    );
    let (_, report) =
        run(Bodies::Real, |model| drop(model.lists.get_mut(&role_id(0)).unwrap().pop()));
    assert_eq!((report.ok, report.acknowledged_lost), (false, 1));
}
