//! Views for the commands' tests.

use selvedge_types::{FabricId, Incarnation, TrustLevel};
use selvedge_view::{Applicant, Edit, Founding, Grace, RULES, View};

/// Peers on these hosts, of which the first `down` are down and the last has `size`.
pub fn fabric(hosts: &[u8], down: usize, size: Option<u64>) -> View {
    let applicant = |(number, &host): (u16, &u8)| Applicant {
        name: format!("h{host}-{number}").into(),
        site: format!("s{host}").into(),
        address: ([10, 0, 0, host], 7000 + number).into(),
        weight: 1,
        kinds: Vec::new(),
    };
    let members: Vec<_> = (0..).zip(hosts).map(applicant).collect();
    let admit = |applicant: &Applicant| Edit::Admit {
        applicant: applicant.clone().into(),
        incarnation: Incarnation(1),
        predecessor: None,
        trust_level: TrustLevel::Doubted,
        rules: RULES,
    };
    let edits = members[down..].iter().map(admit).collect();
    let (fabric, grace) = (FabricId(7), Grace::default());
    let founding = Founding { fabric, slots: 16, members, declared: Vec::new(), grace };
    let size_of = |number| size.filter(|_| number == hosts.len() - 1);
    View::found_with_sizes(founding, size_of).unwrap().prepare(edits).1
}
