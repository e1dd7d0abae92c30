//! Measures the target and the cost of views, beside rendezvous hashing that scores every pair.
//!
//! `cargo run --release -p selvedge-view --example placement`

use selvedge_types::net::SocketAddr;
use selvedge_types::{FabricId, Holders, Incarnation, PeerId, SiteId, SlotId, TrustLevel};
use selvedge_view::*;
use std::{hint::black_box, time::Instant};

const SLOTS: u32 = DEFAULT_SLOTS;

/// 60 sites, of which the first has 7.5% of the first 4,000 peers.
fn roster(peers: u32) -> Vec<Candidate> {
    let site = |id: u32| SiteId(if id < 4000 && id % 40 < 3 { 0 } else { 1 + id % 59 } as u16);
    (0..peers)
        .map(|id| Candidate {
            region: None,
            peer: PeerId(id),
            site: site(id),
            host: PeerId(id),
            weight: 1,
            size: None,
            ration: None,
            is_firm: false,
        })
        .collect()
}

fn plain_rendezvous(roster: &[Candidate], slots: u32) -> Vec<Holders> {
    let holders = |slot: u32| {
        let mut best = [(0, 0); 60];
        for candidate in roster {
            let pair = u64::from(slot) << 32 | u64::from(candidate.peer.0);
            let entry = &mut best[usize::from(candidate.site.0)];
            *entry =
                (*entry).max((xxhash_rust::xxh3::xxh3_64(&pair.to_le_bytes()), candidate.peer.0));
        }
        best.sort_unstable();
        best[57..].iter().map(|&(_, id)| PeerId(id)).collect()
    };
    (0..slots).map(holders).collect()
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let start = Instant::now();
    (black_box(work()), start.elapsed().as_secs_f64() * 1000.0)
}

fn moved(old: &[Holders], new: &[Holders]) -> f64 {
    let moved = |(old, new): (&Holders, &Holders)| new.iter().filter(|p| !old.contains(p)).count();
    old.iter().zip(new).map(moved).sum::<usize>() as f64
}

fn measure(name: &str, place: fn(&[Candidate], u32) -> Vec<Holders>, peers: u32, singles: u32) {
    let share = |peers: u32| f64::from(3 * SLOTS) / f64::from(peers);
    let (table, ms) = timed(|| place(&roster(peers), SLOTS));
    let mut loads = vec![0u32; peers as usize];
    table.iter().flatten().for_each(|peer| loads[peer.0 as usize] += 1);
    let fullest = f64::from(loads.into_iter().max().unwrap_or(0)) / share(peers);
    let crowd = peers * 3 / 40;
    let batch = moved(&table, &place(&roster(peers + crowd), SLOTS))
        / share(peers + crowd)
        / f64::from(crowd);
    let (mut last, mut single) = (table, 0.0);
    for total in peers + 1..=peers + singles {
        let next = place(&roster(total), SLOTS);
        single += moved(&last, &next) / share(total) / f64::from(singles);
        last = next;
    }
    println!(
        "{name}, {peers} peers: {ms:.1} ms, fullest {fullest:.3}x, {crowd} joins move {batch:.2}x \
         the minimum, {singles} single joins {single:.2}x"
    );
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    for peers in [200, 1000, 4000, 10_000] {
        measure("every pair, no cap", plain_rendezvous, peers, 2);
        measure("target", target, peers, 100);
    }
    let applicant = |candidate: Candidate| Applicant {
        name: format!("peer-{}", candidate.peer).into(),
        site: format!("site-{}", candidate.site).into(),
        address: SocketAddr::from((candidate.peer.0.to_be_bytes(), 7000)),
        weight: 1,
        kinds: vec!["list".into()],
    };
    let members: Vec<_> = roster(4000).into_iter().map(applicant).collect();
    let (incarnation, trust_level) = (Incarnation(u64::MAX), TrustLevel::Trusted);
    let admit = |applicant: &Applicant| {
        let applicant = Box::new(applicant.clone());
        Edit::Admit { applicant, incarnation, predecessor: None, trust_level, rules: RULES }
    };
    let admissions = members.iter().map(admit).collect();
    let (declared, grace) = (vec![("list".into(), 1_000_000)], Grace::default());
    let founding = Founding { fabric: FabricId(1), slots: SLOTS, members, declared, grace };
    let view = View::found(founding)?.prepare(admissions).1;
    for count in [1, 300] {
        let down = |&peer| Edit::Down { peer, incarnation, cause: Cause::SiteSilent };
        let change =
            view.prepare(view.site_members(SiteId(0))[..count].iter().map(down).collect()).0;
        println!("apply {count} exits: {:.3} ms", timed(|| view.apply(&change)).1);
    }
    let (snapshot, ms) = timed(|| view.snapshot());
    println!("snapshot: {} bytes in {ms:.1} ms", snapshot.len());
    println!("decode: {:.1} ms", timed(|| View::decode(snapshot)).1);
    println!("index a million roles: {:.1} ms", timed(|| view.declared_in(SlotId(0)).count()).1);
    Ok(())
}
