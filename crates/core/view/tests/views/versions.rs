//! Owners among holders that run different versions of a kind.

use crate::fabric::{Fabric, role};
use selvedge_types::{PeerId, SlotId, TrustLevel};
use selvedge_view::{Edit, MemberRequest, Outgrown, View};

/// Starts the peer again with this version of `list`.
fn upgrade(fabric: &mut Fabric, peer: u32, version: u32) {
    let admission = fabric.admission(peer, TrustLevel::Trusted);
    let Edit::Admit { applicant, incarnation, .. } = &admission else { unreachable!() };
    let (name, incarnation) = (applicant.name.clone(), *incarnation);
    let versions = Edit::Versions { name, incarnation, kinds: vec![("list".into(), version)] };
    assert_eq!(fabric.decide(vec![admission, versions]), 2);
    assert_eq!(fabric.decide(vec![Edit::Settle(PeerId(peer))]), 1);
}

fn running(versions: [u32; 3]) -> Fabric {
    let mut fabric = Fabric::new(3, 3, 1);
    (0..).zip(versions).for_each(|(peer, version)| upgrade(&mut fabric, peer, version));
    fabric
}

/// Who owns some of a hundred roles, in the view and in its snapshot alike.
fn owners(view: &View) -> Vec<u32> {
    let copy = View::decode(view.snapshot()).unwrap();
    let owner = |number| {
        assert_eq!(copy.owner(&role(number)), view.owner(&role(number)));
        view.owner(&role(number)).unwrap().0
    };
    std::collections::BTreeSet::from_iter((0..100).map(owner)).into_iter().collect()
}

#[test]
fn the_owners_have_the_version_that_two_holders_run_and_none_has_a_lower_one() {
    for code in 0..27 {
        let versions = [code % 3 + 1, code / 3 % 3 + 1, code / 9 + 1];
        let mut sorted = versions;
        sorted.sort_unstable();
        for down in [None, Some(0), Some(1), Some(2)] {
            let mut fabric = running(versions);
            fabric.decide(down.map(|peer| fabric.failure(peer)).into_iter().collect());
            let up = || (0..3).filter(|&peer| Some(peer) != down);
            let best = up().map(|it| versions[it as usize]).filter(|&it| it >= sorted[1]).min();
            let due = Vec::from_iter(up().filter(|&it| Some(versions[it as usize]) == best));
            assert_eq!(owners(&fabric.view), due, "{versions:?} without {down:?}");
        }
    }
}

#[test]
fn a_stalled_holder_gives_way_to_a_higher_version_but_never_to_a_lower_one() {
    let mut fabric = running([1, 2, 3]);
    for (peer, due) in [(1, &[2][..]), (2, &[1, 2])] {
        let incarnation = fabric.incarnation(peer);
        fabric.decide(vec![Edit::Stalled { peer: PeerId(peer), incarnation, stalled: true }]);
        let owners = owners(&fabric.view);
        assert!(owners.iter().all(|it| due.contains(it)), "{owners:?}");
    }
}

#[test]
fn an_outgrown_owner_gives_way_while_a_holder_has_the_version_and_until_it_restarts() {
    let mut fabric = running([1, 1, 2]);
    let request = |slot, kind: &str, version| {
        MemberRequest::Outgrown(Outgrown { slot: SlotId(slot), role: kind.into(), version })
    };
    for idle in [request(1, "list", 2), request(0, "other", 2), request(0, "list", 1)] {
        assert_eq!(fabric.view.edit_for(PeerId(0), &idle), None);
    }
    let edit = fabric.view.edit_for(PeerId(0), &request(0, "list", 2)).unwrap();
    assert_eq!(fabric.decide(vec![edit.clone()]), 1);
    assert_eq!((fabric.decide(vec![edit]), owners(&fabric.view)), (0, vec![2]));
    upgrade(&mut fabric, 2, 1);
    assert_eq!(owners(&fabric.view), [0, 1, 2]);
    upgrade(&mut fabric, 1, 3);
    assert_eq!(owners(&fabric.view), [1]);
    upgrade(&mut fabric, 0, 1);
    assert_eq!(owners(&fabric.view), [0, 2]);
}
