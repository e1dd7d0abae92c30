use crate::fabric::{Fabric, applicant, founded, role};
use selvedge_types::operation::Order;
use selvedge_types::*;
use selvedge_view::*;
use std::collections::BTreeSet;

/// Any edit at all, with ids that are often right and sometimes out of range.
fn any_edit(fabric: &Fabric, rng: &mut Rng) -> Edit {
    let view = &fabric.view;
    let number = rng.below(view.id_limit() as u64 + 1) as u32;
    let (peer, slot) = (PeerId(number), SlotId(rng.below(u64::from(view.slot_count()) + 1) as u32));
    let incarnation = view.member(peer).and_then(|m| m.incarnation).unwrap_or_default();
    let SlotConfig { mut holders, placed, .. } = view.slot(slot);
    holders.truncate(rng.pick(&[1, 2, 2, 2]));
    holders.extend((!rng.one_in(4)).then_some(peer));
    let orders = [Order::Drain, Order::Undrain, Order::Remove, Order::DeclareLost];
    match rng.below(18) {
        0..3 => fabric.admission(number, rng.pick(&[TrustLevel::Blank, TrustLevel::Doubted])),
        3 => fabric.failure(number),
        4 => Edit::Up { peer, incarnation },
        5 => Edit::Stop { peer, incarnation, token: Hash::of(b"token") },
        6 => Edit::Stalled { peer, incarnation, stalled: rng.one_in(2) },
        7 => Edit::Settle(peer),
        8 => Edit::Out(peer),
        9 => Edit::Remove(peer),
        10 => Edit::Yield { slot, peer },
        11 => rng.pick(&[Edit::Unyield(slot), Edit::CancelMove(slot)]),
        12 | 13 => Edit::StartMove { slot, next: holders },
        14 => rng.pick(&[Edit::FinishMove { slot, placed }, Edit::Shift { slot, placed }]),
        15 => Edit::Refill { slot, holders },
        16 => Edit::Order(rng.pick(&orders)(format!("p{number}").into())),
        _ => Edit::Order(Order::DeclareRoles { kind: "list".into(), count: number * 9 }),
    }
}

#[test]
fn any_history_keeps_epochs_indexes_and_snapshots_right() {
    for seed in 0..150 {
        let rng = &mut Rng::new(seed);
        let mut fabric = Fabric::new(1 + rng.below(9) as u32, 1 + rng.below(4) as u32, 6);
        for _ in 0..120 {
            let old = fabric.view.clone();
            let edits = (0..rng.below(6)).map(|_| any_edit(&fabric, rng)).collect();
            fabric.decide(edits);
            let new = &fabric.view;
            let copy = View::decode(new.snapshot()).unwrap();
            let facts = |view: &View| {
                let counts = (view.up_count(), view.roster_len(), view.placement_digest());
                let unusual: Vec<_> = view.unusual_slots().collect();
                (counts, unusual, view.groups().to_vec(), view.succession().to_vec())
            };
            assert_eq!(facts(&copy), facts(new), "seed {seed}");
            assert_eq!(new.succession().len(), new.roster_len());
            assert_eq!(new.succession().first().copied().filter(|&p| new.is_up(p)), new.proposer());
            for (slot, config) in fabric.slots() {
                let before = old.slot(slot);
                let same = |peer| {
                    old.member(peer).map(|m| m.incarnation)
                        == new.member(peer).map(|m| m.incarnation)
                };
                let unchanged = config == before && config.members().all(same);
                assert!(unchanged || config.epoch == new.version(), "seed {seed}");
                assert!(config.members().all(|peer| new.member(peer).unwrap().is_listed()));
            }
            for (peer, _) in new.members() {
                let held = fabric.slots().filter(|(_, config)| config.has_member(peer));
                assert!(new.slots_of(peer).eq(held.map(|(slot, _)| slot)), "seed {seed}");
            }
        }
    }
}

#[test]
fn a_damaged_snapshot_is_refused() {
    let whole = Fabric::new(4, 2, 8).view.snapshot();
    for index in 0..whole.len() {
        assert!(View::decode(whole.slice(..index)).is_err());
        for bit in 0..8 {
            let mut bytes = whole.to_vec();
            bytes[index] ^= 1 << bit;
            assert!(View::decode(bytes.into()).is_err(), "byte {index}, bit {bit}");
        }
    }
}

#[test]
fn a_bad_founding_names_its_fault() {
    let found = |slots, members| {
        let (fabric, declared, grace) = (FabricId(1), Vec::new(), Grace::default());
        View::found(Founding { fabric, slots, members, declared, grace }).unwrap_err().to_string()
    };
    assert!(found(0, vec![applicant(0, 0)]).contains("slots"));
    assert!(found(8, Vec::new()).contains("founder"));
    assert!(found(8, vec![applicant(0, 0), applicant(0, 1)]).contains("named \"p0\""));
    assert!(found(8, vec![Applicant { weight: 0, ..applicant(0, 0) }]).contains("weight"));
}

#[test]
fn every_declared_role_is_in_its_slot() {
    let view = founded(3, 1, 16);
    let listed =
        (0..16).flat_map(|slot| view.declared_in(SlotId(slot)).map(move |role| (role, slot)));
    let expected = (0..100).map(|number| (role(number), role(number).slot(16).0));
    assert_eq!(listed.collect::<BTreeSet<_>>(), expected.collect());
}

#[test]
fn an_owner_runs_the_kind_and_is_reluctant_only_as_a_last_resort() {
    let mut fabric = Fabric::new(3, 3, 1);
    assert_eq!(fabric.view.owner(&RoleId::new("other", 0).unwrap()), None);
    let (peer, incarnation) = (PeerId(0), Incarnation(1));
    fabric.decide(vec![
        Edit::Stalled { peer, incarnation, stalled: true },
        Edit::Yield { slot: SlotId(0), peer: PeerId(1) },
    ]);
    assert_eq!(fabric.owners(), vec![Some(PeerId(2)); 600]);
    fabric.kill([2]);
    assert_eq!(fabric.owners(), vec![Some(PeerId(1)); 600]);
}

#[test]
fn successors_are_in_other_sites_and_groups_cover_the_roster() {
    let fabric = Fabric::new(400, 7, 16);
    let site = |peer: &PeerId| fabric.view.member(*peer).unwrap().site;
    assert_eq!(fabric.view.succession()[..7].iter().map(site).collect::<BTreeSet<_>>().len(), 7);
    for (peer, _) in fabric.view.members() {
        let (group, index) = fabric.view.group_of(peer).unwrap();
        assert_eq!(fabric.view.groups()[group][index], peer);
        assert!(fabric.view.groups()[group].len() <= 40);
    }
}

#[test]
fn a_loss_can_be_declared_again_once_a_fellow_holder_has_restarted() {
    let mut fabric = Fabric::new(3, 3, 1);
    let order = Order::DeclareLost("p0".into());
    fabric.kill([0]);
    fabric.order(Order::DeclareLost, 0);
    fabric.kill([1]);
    assert_eq!(fabric.view.has_order(&order), Ok(true));
    fabric.start([1]);
    fabric.order(Order::DeclareLost, 0);
    assert_eq!(fabric.view.slot(SlotId(0)).floor, fabric.view.version());
    assert_eq!(fabric.view.has_order(&order), Ok(true));
}

#[test]
fn a_removed_peer_keeps_no_list_of_kinds() {
    let mut fabric = Fabric::new(4, 2, 8);
    let mut joiner = applicant(9, 0);
    joiner.kinds = (0..40).map(|kind| format!("some-role-kind-{kind}").into()).collect();
    let (name, before) = (joiner.name.clone(), fabric.view.snapshot().len());
    let admit = Edit::Admit {
        applicant: Box::new(joiner),
        incarnation: Incarnation(99),
        predecessor: None,
        trust_level: TrustLevel::Trusted,
        rules: RULES,
    };
    for edit in [admit, Edit::Order(Order::Remove(name)), Edit::Remove(PeerId(4))] {
        fabric.view = fabric.view.prepare(vec![edit]).1.into();
    }
    assert_eq!((fabric.view.roster_len(), fabric.view.id_limit()), (4, 5));
    assert!(fabric.view.snapshot().len() < before + 100);
}

#[test]
fn the_peers_that_are_up_speak_for_the_fabric_only_while_every_slot_has_a_quorum() {
    let mut fabric = Fabric::new(7, 7, 16);
    let holders = fabric.view.slot(SlotId(0)).holders;
    let informants = [holders[0], holders[1]].map(|peer| {
        let incarnation = fabric.view.member(peer).unwrap().incarnation.unwrap();
        fabric.decide(vec![Edit::Down { peer, incarnation, cause: Cause::Silent }]);
        fabric.view.informants().map(|up| (up.len(), up.contains(&peer))).ok()
    });
    assert_eq!(informants, [Some((6, false)), None]);
}
