//! Regions: the loss of one that has under half of the peers leaves every slot its quorum.

use crate::fabric::{Fabric, applicant, founded};
use selvedge_types::operation::{Order, SiteRegion};
use selvedge_types::{PeerId, Rng, SlotId};
use selvedge_view::*;
use std::collections::BTreeMap;

fn placed(site: u32, region: &str) -> SiteRegion {
    SiteRegion { site: format!("s{site}").into(), region: Some(region.into()) }
}

/// The first sites go to the first region, and so on.
fn regions(sizes: &[u32]) -> Vec<SiteRegion> {
    let each = sizes.iter().enumerate().flat_map(|(region, &sites)| vec![region; sites as usize]);
    (0..).zip(each).map(|(site, region)| placed(site, &format!("r{region}"))).collect()
}

fn name(fabric: &mut Fabric, named: Vec<SiteRegion>) {
    assert_eq!(fabric.decide(vec![Edit::Order(Order::NameRegions(named))]), 1);
}

/// The slots that the loss of some region with under half of the peers would stop.
fn stopped(view: &View) -> usize {
    let region = |peer| {
        let site = view.member(peer).unwrap().site;
        view.region_name(site).ok_or(site)
    };
    let mut peers = BTreeMap::<_, usize>::new();
    view.members().for_each(|(peer, _)| *peers.entry(region(peer)).or_default() += 1);
    let stops = |slot: &SlotId| {
        let holders = view.slot(*slot).holders;
        let is_pair = |own| holders.iter().filter(|&&it| region(it) == own).count() > 1;
        holders.iter().any(|&it| is_pair(region(it)) && peers[&region(it)] * 2 < view.roster_len())
    };
    (0..view.slot_count()).map(SlotId).filter(stops).count()
}

#[test]
fn no_small_region_holds_a_quorum_in_drawn_fabrics() {
    for seed in 0..300 {
        let rng = &mut Rng::new(seed);
        let sites = 2 + rng.below(12) as u32;
        let peers = sites + 2 + rng.below(40) as u32;
        let site = |rng: &mut Rng, peer| {
            if peer < sites {
                peer
            } else {
                rng.below(sites.into()).min(rng.below(sites.into())) as u32
            }
        };
        let members = (0..peers).map(|peer| Applicant {
            weight: rng.pick(&[1, 1, 1, 5]),
            ..applicant(peer, site(rng, peer))
        });
        let (members, slots) = (members.collect(), rng.pick(&[1, 7, 64, 500]));
        let founding = Founding {
            fabric: selvedge_types::FabricId(7),
            slots,
            members,
            declared: Vec::new(),
            grace: Grace::default(),
        };
        let size = |peer| (seed % 3 == 0).then_some((1 + peer as u64 % 4) << 30);
        let count = 1 + rng.below(5);
        let named = Vec::from_iter((0..sites).filter(|&site| site == 0 || !rng.one_in(6)));
        let named = named.into_iter().map(|site| placed(site, &format!("r{}", rng.below(count))));
        let view = View::found_with_sizes(founding, size)
            .unwrap()
            .in_regions(&Vec::from_iter(named))
            .unwrap();
        assert_eq!(stopped(&view), 0, "seed {seed}");
        assert_eq!(view.exposure().slots_avoidable, 0, "seed {seed}");
        assert_eq!(View::decode(view.snapshot()).as_ref(), Ok(&view));
    }
}

#[test]
fn a_running_fabric_names_its_regions_and_only_then_survives_their_loss() {
    let mut fabric = Fabric::new(120, 20, 4096);
    name(&mut fabric, regions(&[4; 5]));
    let before = stopped(&fabric.view);
    assert!(before > 4096 / 3, "{before}");
    let risk = fabric.view.exposure().region.clone().unwrap();
    assert!(risk.text.starts_with("the loss of region r") && risk.slots_lost > 0, "{risk:?}");
    assert!(fabric.view.exposure().slots_avoidable > 0);
    fabric.run(600);
    fabric.assert_at_target();
    fabric.assert_copies_apart(None, None);
    println!("{before} slots had to move, and there were {} moves", fabric.moves);
    assert!(fabric.moves < before * 2);
}

#[test]
fn the_peers_of_uneven_regions_share_their_regions_copies_evenly() {
    for sizes in [&[27, 15, 9, 6, 3][..], &[30, 20, 10], &[36, 24]] {
        let view = founded(4020, 60, DEFAULT_SLOTS).in_regions(&regions(sizes)).unwrap();
        assert_eq!(stopped(&view), 0);
        for (name, sites) in view.regions() {
            let peers = sites.iter().flat_map(|&site| view.site_members(site));
            let loads = Vec::from_iter(peers.map(|&peer| view.slots_of(peer).len()));
            let (most, mean) =
                (*loads.iter().max().unwrap(), loads.iter().sum::<usize>() / loads.len());
            println!("{sizes:?} {name}: {mean} slots a peer, and at most {most}");
            assert!(most * 100 <= mean * 125, "{sizes:?} {name}: {most} against {mean}");
        }
    }
}

#[test]
fn slots_follow_the_majority_from_one_of_two_regions_to_the_other() {
    let mut fabric = Fabric {
        sites: 5,
        ..Fabric::of(founded(10, 5, 256).in_regions(&regions(&[3, 2])).unwrap())
    };
    fabric.start(0..10);
    assert_eq!(stopped(&fabric.view), 0);
    // Drained peers are out of the target already, so only their removal changes it.
    for order in [Order::Drain, Order::Remove] {
        [0, 1, 2].into_iter().for_each(|peer| fabric.order(order, peer));
        fabric.run(600);
        assert_eq!(stopped(&fabric.view), 0);
        fabric.assert_at_target();
    }
    assert_eq!(fabric.view.roster_len(), 7);
}

#[test]
fn a_lost_peer_is_replaced_in_a_region_that_has_no_copy() {
    let mut fabric = Fabric {
        sites: 8,
        ..Fabric::of(founded(24, 8, 512).in_regions(&regions(&[2; 4])).unwrap())
    };
    fabric.start(0..24);
    fabric.history = Some(Vec::new());
    fabric.kill([3, 11]);
    fabric.order(Order::Drain, 6);
    fabric.grow_to(30);
    fabric.run(7200);
    fabric.assert_at_target();
    assert!(fabric.history.unwrap().iter().all(|view| stopped(view) == 0));
}

#[test]
fn taking_the_names_back_restores_the_placement() {
    let mut fabric = Fabric::new(30, 6, 512);
    let plain = fabric.view.target();
    name(&mut fabric, regions(&[2, 2, 2]));
    assert_ne!(fabric.view.target(), plain);
    name(
        &mut fabric,
        regions(&[6]).into_iter().map(|it| SiteRegion { region: None, ..it }).collect(),
    );
    assert_eq!(fabric.view.target(), plain);
    assert_eq!(View::decode(fabric.view.snapshot()).as_ref(), Ok(&*fabric.view));
    // Credentials don't overrule the operator.
    assert!(fabric.view.reflects(PeerId(0), &MemberRequest::Region("r0".into())));
}

#[test]
fn credentials_name_the_region_of_a_site_that_has_none() {
    let mut fabric = Fabric::new(6, 3, 16);
    name(&mut fabric, vec![placed(0, "West Europe")]);
    let request = MemberRequest::Region("westeurope".into());
    let edits = (0..6).filter_map(|peer| fabric.view.edit_for(PeerId(peer), &request)).collect();
    assert_eq!(fabric.decide(edits), 2);
    assert_eq!(Vec::from_iter(fabric.view.regions().keys().copied()), ["West Europe"]);
}

#[test]
fn a_wrong_order_names_its_fault() {
    let view = founded(6, 3, 16);
    let refusal = |view: &View, named| view.has_order(&Order::NameRegions(named)).unwrap_err();
    assert_eq!(refusal(&view, vec![placed(3, "a")]), r#"the fabric has no site named "s3""#);
    assert!(refusal(&view, vec![placed(0, "a"), placed(0, "b")]).contains("only one region"));
    assert!(refusal(&view, vec![placed(0, "")]).contains("1 to 128 bytes"));
    assert!(refusal(&view.under_rules(5), vec![placed(0, "a")]).contains("upgrade"));
}

#[test]
fn the_first_to_step_in_are_in_other_regions_than_the_proposer() {
    let mut fabric = Fabric::new(48, 16, 16);
    name(&mut fabric, regions(&[4; 4]));
    let first = fabric.view.succession()[..4].iter().map(|&peer| fabric.view.region_of(peer));
    assert_eq!(std::collections::BTreeSet::from_iter(first).len(), 4);
}
