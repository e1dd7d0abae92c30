//! A second process of a peer, which claims an address that its machine does not have.

use crate::{End, any_port, until, until_among};
use selvedge_links::{Arrival, Authority, Limits, Links, listen};
use selvedge_types::net::SocketAddr;
use selvedge_types::{FabricId, Incarnation, TrustLevel};
use selvedge_view::{Applicant, Claim, Edit, Founding, Grace, RULES, View};
use std::sync::Arc;

const LISTED: Incarnation = Incarnation(7);

/// A member, the peer `b`, and a copy of that.
fn fabric() -> (End, End, End) {
    let authority = Authority::generate().unwrap();
    let (member, mut original) = (End::peer(&authority, "a"), End::peer(&authority, "b"));
    original.links.set_claim(Claim { has_address: true, was_admitted: true, heir_of: None });
    let (credentials, address) = (authority.issue("b").unwrap(), original.address);
    let listener = listen(any_port()).unwrap();
    let links = Links::of_peer(&credentials, "b".into(), address, listener, Limits::default());
    (member, original, End { links: links.unwrap(), address, arrivals: Vec::new() })
}

fn view_with_b_up(address: SocketAddr) -> Option<Arc<View>> {
    let applicant =
        Applicant { name: "b".into(), site: "b".into(), address, weight: 1, kinds: vec![] };
    let (members, grace) = (vec![applicant.clone()], Grace::default());
    let founding = Founding { fabric: FabricId(1), slots: 1, members, declared: vec![], grace };
    let admit = Edit::Admit {
        applicant: applicant.into(),
        incarnation: LISTED,
        predecessor: None,
        trust_level: TrustLevel::Trusted,
        rules: RULES,
    };
    Some(View::found(founding).unwrap().prepare(vec![admit]).1.into())
}

fn is_turned_away(end: &End) -> bool {
    let is_told =
        |it: &_| matches!(it, Arrival::AddressTaken(it) if it.contains("already running"));
    end.arrivals.iter().any(is_told)
}

async fn assert_frames_reach(member: &mut End, original: &mut End, copy: End) {
    member.send(original.address, 9, 0);
    let mut copy = [copy];
    until_among(member, original, &mut copy, |_, original| original.numbers() == [9]).await;
    assert!(copy[0].numbers().is_empty());
}

#[tokio::test]
async fn a_copy_gets_no_link_of_a_member_that_is_up() {
    let (mut member, mut original, mut copy) = fabric();
    member.links.reserve(view_with_b_up(original.address));
    copy.send(member.address, 1, 0);
    until(&mut member, &mut copy, |_, copy| is_turned_away(copy)).await;
    assert!(member.numbers().is_empty());
    assert_frames_reach(&mut member, &mut original, copy).await;
}

#[tokio::test]
async fn nor_does_it_take_one_that_is_open_at_a_member_without_a_majority() {
    let (mut member, mut original, mut copy) = fabric();
    original.send(member.address, 1, 0);
    until(&mut member, &mut original, |member, _| member.numbers() == [1]).await;
    copy.send(member.address, 2, 0);
    until(&mut member, &mut copy, |_, copy| is_turned_away(copy)).await;
    assert_frames_reach(&mut member, &mut original, copy).await;
}

#[tokio::test]
async fn one_that_it_has_opened_ends_once_the_member_has_a_majority() {
    let (mut member, mut original, mut copy) = fabric();
    copy.send(member.address, 1, 0);
    until(&mut member, &mut copy, |member, _| member.numbers() == [1]).await;
    member.links.reserve(view_with_b_up(original.address));
    until(&mut member, &mut copy, |_, copy| is_turned_away(copy)).await;
    assert_frames_reach(&mut member, &mut original, copy).await;
}

#[tokio::test]
async fn a_start_with_the_listed_processs_boot_record_gets_its_link() {
    let (mut member, original, mut heir) = fabric();
    member.links.reserve(view_with_b_up(original.address));
    heir.links.set_claim(Claim { heir_of: Some(LISTED), ..Claim::default() });
    heir.send(member.address, 1, 0);
    until(&mut member, &mut heir, |member, _| member.numbers() == [1]).await;
}
