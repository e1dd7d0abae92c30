//! Addresses and views for numbered nodes.

use alloc::{boxed::Box, vec::Vec};
use selvedge_types::net::SocketAddr;
use selvedge_types::{Duration, FabricId, Incarnation, TrustLevel};
use selvedge_view::{Applicant, Edit, Founding, Grace, RULES, View};

const FIRST_PORT: u16 = 1000;

/// That many milliseconds.
pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// Where `node` listens.
pub fn address(node: usize) -> SocketAddr {
    ([127, 0, 0, 1], FIRST_PORT + node as u16).into()
}

/// The inverse of [`address`]. A damaged address may give a node that does not exist.
pub fn node_at(address: SocketAddr) -> usize {
    address.port().wrapping_sub(FIRST_PORT).into()
}

/// Admits a peer's first process.
pub fn admission(applicant: Applicant) -> Edit {
    Edit::Admit {
        applicant: Box::new(applicant),
        incarnation: Incarnation(1),
        predecessor: None,
        trust_level: TrustLevel::Trusted,
        rules: RULES,
    }
}

/// The view of a new fabric whose founders are all up.
pub fn running_view(members: Vec<Applicant>, slots: u32) -> View {
    let admissions = members.iter().cloned().map(admission).collect();
    let (fabric, declared, grace) = (FabricId(1), Vec::new(), Grace::default());
    let founded = View::found(Founding { fabric, slots, members, declared, grace });
    founded.expect("the founders are valid").prepare(admissions).1
}
