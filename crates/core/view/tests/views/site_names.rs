//! Names that differ only in case and white space are one site.

use selvedge_types::{FabricId, Incarnation, PeerId, SiteId, TrustLevel};
use selvedge_view::{Applicant, Edit, Founding, Grace, RULES, View};

const SITES: [&str; 8] =
    ["oslo", "Oslo", "oslo ", "Tromsø", " TROMSØ", "oslo-2", "new york", "New\u{a0}York"];

fn applicant(peer: usize) -> Applicant {
    let (name, site) = (format!("p{peer}").into(), SITES[peer].into());
    let address = ([10, 0, 0, peer as u8], 7000).into();
    Applicant { name, site, address, weight: 1, kinds: Vec::new() }
}

fn admit(peer: usize) -> Edit {
    let (applicant, incarnation) = (applicant(peer).into(), Incarnation(1));
    let (trust_level, rules) = (TrustLevel::Blank, RULES);
    Edit::Admit { applicant, incarnation, predecessor: None, trust_level, rules }
}

#[test]
fn founders_and_joiners_take_the_first_spelling() {
    for founders in [4, 5, 6, 8] {
        let (members, declared) = ((0..founders).map(applicant).collect(), Vec::new());
        let (fabric, grace) = (FabricId(1), Grace::default());
        let mut view =
            View::found(Founding { fabric, slots: 8, members, declared, grace }).unwrap();
        // The last two join in one change.
        for peers in [0..4, 4..5, 5..6, 6..8] {
            let (change, next) = view.prepare(peers.map(admit).collect());
            assert_eq!(view.apply(&change).unwrap().digest(), next.digest());
            view = next;
        }
        let sites = (0..8).map(|peer| view.member(PeerId(peer)).unwrap().site.0);
        assert_eq!(sites.collect::<Vec<_>>(), [0, 0, 0, 1, 1, 2, 3, 3]);
        assert_eq!(view.find_site("OSLO"), Some(SiteId(0)));
    }
}
