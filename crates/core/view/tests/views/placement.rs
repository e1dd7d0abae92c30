use selvedge_types::{Hash, Holders, PeerId, Rng, SiteId};
use selvedge_view::{Candidate, target};
use std::collections::BTreeSet;

fn roster(site_sizes: &[u32]) -> Vec<Candidate> {
    let sites =
        (0..).zip(site_sizes).flat_map(|(site, &size)| (0..size).map(move |_| SiteId(site)));
    (0..)
        .zip(sites)
        .map(|(id, site)| Candidate {
            region: None,
            peer: PeerId(id),
            site,
            host: PeerId(id),
            weight: 1,
            size: None,
            ration: None,
            is_firm: false,
        })
        .collect()
}

fn loads(table: &[Holders], peers: usize) -> Vec<u64> {
    let mut loads = vec![0; peers];
    table.iter().flatten().for_each(|peer| loads[peer.0 as usize] += 1);
    loads
}

fn sites_of(holders: &Holders, roster: &[Candidate]) -> usize {
    holders.iter().map(|peer| roster[peer.0 as usize].site).collect::<BTreeSet<_>>().len()
}

/// A build that changes this table needs a new rules version.
#[test]
fn placement_matches_the_golden_fixture() {
    let mut small = roster(&[4, 3, 2, 2, 1]);
    small[0].weight = 3;
    small[7].weight = 2;
    let line = |holders: &Holders| format!("{} {} {}\n", holders[0], holders[1], holders[2]);
    let mut text: String = target(&small, 24).iter().map(line).collect();
    let large: String = target(&roster(&[50; 20]), 65_536).iter().map(line).collect();
    text += &format!("{}\n", Hash::of(large.as_bytes()));
    assert_eq!(text, include_str!("placement.txt"));
}

#[test]
fn any_roster_fills_every_slot_whatever_its_order() {
    for seed in 0..300 {
        let rng = &mut Rng::new(seed);
        let sizes: Vec<_> = (0..=rng.below(6)).map(|_| rng.pick(&[0, 1, 1, 2, 5, 20])).collect();
        let mut roster = roster(&sizes);
        let weights = rng.pick(&[&[1][..], &[1, 2, 3], &[1, u16::MAX]]);
        roster.iter_mut().for_each(|candidate| candidate.weight = rng.pick(weights));
        let slots = rng.pick(&[1, 2, 7, 64, 1000]);
        let table = target(&roster, slots);
        assert_eq!(table.len(), slots as usize);
        for holders in &table {
            assert_eq!(BTreeSet::from_iter(holders).len(), roster.len().min(3), "seed {seed}");
        }
        rng.shuffle(&mut roster);
        assert_eq!(target(&roster, slots), table, "seed {seed}");
    }
}

#[test]
fn lanternway_is_balanced_and_spread_over_sites() {
    let mut sizes = vec![63; 60];
    sizes[0] = 283;
    let roster = roster(&sizes);
    let table = target(&roster, 65_536);
    assert!(loads(&table, 4000).iter().all(|load| load * 4000 * 10 <= 3 * 65_536 * 11));
    assert!(table.iter().all(|holders| sites_of(holders, &roster) == 3));
}

#[test]
fn shares_follow_weights() {
    let mut roster = roster(&[10; 10]);
    roster.iter_mut().for_each(|candidate| candidate.weight = 1 + candidate.peer.0 as u16 % 4);
    for (candidate, load) in roster.iter().zip(loads(&target(&roster, 65_536), 100)) {
        let share = 3 * 65_536 * u64::from(candidate.weight) / 250;
        assert!((share * 85..=share * 111).contains(&(load * 100)), "{load} against {share}");
    }
}

#[test]
fn spread_yields_to_capacity_and_no_sooner() {
    for (sizes, sites) in [(&[5, 5, 5][..], 3), (&[3, 3, 3, 3], 3), (&[6, 6], 2), (&[10, 1, 1], 1)]
    {
        let mut roster = roster(sizes);
        let table = target(&roster, 4096);
        assert!(table.iter().all(|holders| sites_of(holders, &roster) == sizes.len().min(3)));
        roster.iter_mut().for_each(|candidate| candidate.ration = Some(0));
        let table = target(&roster, 4096);
        assert_eq!(table.iter().map(|holders| sites_of(holders, &roster)).min(), Some(sites));
        let fullest = loads(&table, roster.len()).into_iter().max().unwrap();
        assert!(fullest * roster.len() as u64 * 100 <= 3 * 4096 * 111, "{sizes:?}");
    }
}

#[test]
fn a_new_site_moves_little_more_than_its_share() {
    let before = target(&roster(&[50; 20]), 65_536);
    let after = target(&roster(&[50; 21]), 65_536);
    let moved = |(old, new): (&Holders, &Holders)| new.iter().filter(|p| !old.contains(p)).count();
    let moved: usize = before.iter().zip(&after).map(moved).sum();
    assert!(moved * 10 <= 3 * 65_536 / 21 * 12, "{moved}");
}
