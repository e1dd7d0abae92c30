use crate::fabric::{Fabric, applicant};
use selvedge_types::operation::{Assurance, Order};
use selvedge_types::*;
use selvedge_view::*;

/// Founders p0, p1 and so on, and then `guests` peers of the host `vol`, which have just joined.
fn with_guests(founders: u32, guests: u32) -> Fabric {
    let mut fabric = Fabric::new(founders, founders, 64);
    let guest = |n| Applicant { name: format!("vol-{n}").into(), ..applicant(founders + n, 99) };
    fabric.cast = (0..founders).map(|n| applicant(n, n)).chain((0..9).map(guest)).collect();
    fabric.grow_to(founders + guests);
    fabric
}

fn order(fabric: &Fabric, host: &str) -> Order {
    Order::Revoke { host: host.into(), assurance: Assurance::Given(fabric.view.version()) }
}

fn revoke(fabric: &mut Fabric, host: &str) -> bool {
    fabric.decide(vec![Edit::Order(order(fabric, host))]) == 1
}

#[track_caller]
fn assert_refused(fabric: &mut Fabric, host: &str, cause: &str) {
    let error = fabric.view.has_order(&order(fabric, host)).unwrap_err();
    assert!(error.contains(cause) && !revoke(fabric, host), "{error}");
}

#[test]
fn a_host_that_has_not_joined_never_does_also_after_a_snapshot() {
    let mut fabric = with_guests(4, 0);
    assert!(revoke(&mut fabric, "vol"));
    fabric.view = View::decode(fabric.view.snapshot()).unwrap().into();
    assert_eq!(fabric.view.has_order(&order(&fabric, "vol")), Ok(true));
    assert_eq!(fabric.start([4, 5]), 0);
    assert!(["vol-0-0", "volga-0", "p0"].iter().all(|it| !fabric.view.is_revoked(it)));
}

#[test]
fn a_revoked_host_gets_no_more_copies_cannot_return_and_is_removed_once_repaired() {
    for has_copied in [false, true] {
        let mut fabric = with_guests(4, 2);
        fabric.slow.extend([PeerId(4), PeerId(5)].into_iter().filter(|_| !has_copied));
        fabric.run(60);
        assert!(fabric.view.slots_of(PeerId(4)).len() > 0 && revoke(&mut fabric, "vol"));
        assert_eq!((fabric.view.unusual_slots().len(), fabric.view.up_count()), (0, 4));
        let (peer, incarnation) = (PeerId(4), fabric.incarnation(4));
        let returns = vec![
            fabric.admission(4, TrustLevel::Trusted),
            Edit::Up { peer, incarnation },
            Edit::Stop { peer, incarnation, token: Hash::of(b"") },
            Edit::Order(Order::Undrain("vol-0".into())),
        ];
        assert_eq!(fabric.decide(returns), 0);
        fabric.run(30);
        fabric.assert_at_target();
        assert!(fabric.view.roster_len() == 4 && fabric.view.is_redundant());
    }
}

#[test]
fn a_host_with_two_of_a_slots_copies_is_revoked_only_if_the_operator_accepts_the_loss() {
    let mut fabric = with_guests(5, 2);
    (0..4).for_each(|number| fabric.order(Order::Drain, number));
    fabric.run(120);
    assert_refused(&mut fabric, "vol", "may have the only copy");
    let waived = Order::Revoke { host: "vol".into(), assurance: Assurance::Waived };
    assert_eq!(fabric.decide(vec![Edit::Order(waived)]), 1);
}

#[test]
fn a_holder_that_has_gone_down_or_restarted_since_its_word_vouches_for_nothing() {
    let mut fabric = with_guests(7, 0);
    let first = Edit::Order(order(&fabric, "p0"));
    let other = Edit::Order(order(&fabric, "p1"));
    for earlier in [fabric.failure(1), fabric.admission(1, TrustLevel::Blank), other] {
        let (change, _) = fabric.view.prepare(vec![earlier.clone(), first.clone()]);
        assert_eq!(change.edits, [earlier]);
    }
    let unvouched = Order::Revoke { host: "p0".into(), assurance: Assurance::default() };
    assert_eq!(fabric.decide(vec![Edit::Order(unvouched)]), 0);
    assert_eq!(fabric.decide(vec![first]), 1);
}

#[test]
fn a_revocation_is_refused_for_a_peers_name_a_bad_name_or_the_loss_of_the_majority() {
    let mut fabric = with_guests(3, 3);
    assert_refused(&mut fabric, "vol", "no majority");
    assert_refused(&mut fabric, "vol-0", "its host is vol");
    assert_refused(&mut fabric, "", "1 to 64");
}
