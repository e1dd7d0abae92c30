//! Why a draining peer still holds slots, or has not left.

use super::summary::{Cause, Finding};
use alloc::collections::BTreeSet;
use alloc::{format, string::String, vec::Vec};
use selvedge_types::{PeerId, SmolStr};
use selvedge_view::{CopyReports, Edit, Need, View};
use serde::{Deserialize, Serialize};

/// A drain's reason names at most this many peers.
const NAMED: usize = 4;

const WAYS_OUT: &str = "bring it back or declare it lost";

/// A peer that is draining and still holds slots, or whose removal waits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Drain {
    /// Its name.
    pub peer: SmolStr,
    /// How many slots it still has.
    pub slots: u32,
    /// A sentence that says what it waits for.
    pub text: String,
}

pub(super) fn drains(view: &View, findings: &[Finding], reports: &CopyReports) -> Vec<Drain> {
    let needs = view.needs(reports);
    let draining = view.members().filter(|(_, member)| member.draining || member.leaving);
    let drains = draining.filter_map(|(peer, member)| {
        let (name, slots) = (member.name.clone(), view.slots_needing(peer).count() as u32);
        let has_leftovers = |it: &Finding| it.peer == peer && it.cause == Cause::Leftovers;
        let need = (slots == 0 && view.is_parting(peer)).then(|| needs(peer)).flatten();
        let text = match (slots, need) {
            (_, Some(need)) => format!("{name} can't be removed yet: {}", explain(need)),
            (0, _) if member.leaving && findings.iter().any(has_leftovers) => {
                format!("{name} can't be removed yet: it {}", Cause::Leftovers.words())
            }
            (0, _) if !member.is_up() && view.is_parting(peer) => format!(
                "{name} can't be removed yet: it went down before it had handed its data over, so {WAYS_OUT}"
            ),
            (0, _) => {
                let why = view.check(&Edit::Remove(peer)).err().filter(|_| member.leaving)?;
                format!("{name} holds nothing, and can't be removed yet: {why}")
            }
            _ => format!(
                "{name} is draining, with {slots} slots to go: {}",
                why(view, peer, findings)
            ),
        };
        Some(Drain { peer: name, slots, text })
    });
    drains.collect()
}

fn explain(need: Need) -> String {
    match need {
        Need::Owed => format!(
            "the order that declared it lost has ended, and it has not handed its data over since, so {WAYS_OUT}"
        ),
        Need::LostChunks(slot) => format!(
            "it may have the only copy of chunks that slot {slot} has lost, so store them again, accept their loss, {WAYS_OUT}"
        ),
        Need::Unchecked => format!(
            "the holders are reading their copies of its slots, in case it has the only good one, so wait, or else {WAYS_OUT}"
        ),
        Need::FewCopies(slot) => format!(
            "it may have the only copy of something in slot {slot}, of which no two holders are known to have everything, so wait for those or mend them, or else {WAYS_OUT}"
        ),
    }
}

fn why(view: &View, peer: PeerId, findings: &[Finding]) -> String {
    if view.stand_ins().contains(&peer) {
        return "too few other peers can take them, so add a peer".into();
    }
    let (mut fellows, mut incoming) = (BTreeSet::new(), BTreeSet::new());
    for config in view.slots_needing(peer).map(|slot| view.slot(slot)) {
        fellows.extend(config.members().chain(config.missing.iter().copied()));
        incoming.extend(config.members().filter(|member| !config.holders.contains(member)));
    }
    let name = |peer| view.member(peer).map_or("", |member| &member.name);
    let takes_slots = |peer| view.member(peer).is_some_and(|member| member.takes_slots());
    // With no move under way, a bad disk or a peer that is down anywhere may be where the slots were to go.
    let is_obstacle = |finding: &&Finding| match finding.cause {
        _ if finding.peer == peer => finding.cause == Cause::Down,
        Cause::DiskFailing | Cause::DiskFull | Cause::DiskStalled if incoming.is_empty() => true,
        Cause::Down if incoming.is_empty() && takes_slots(finding.peer) => true,
        cause => cause <= Cause::Refilling && fellows.contains(&finding.peer),
    };
    let obstacles = findings.iter().filter(is_obstacle).take(NAMED);
    let obstacles = obstacles.map(|it| format!("{} {}", name(it.peer), it.cause.words()));
    let targets: Vec<_> = incoming.iter().take(NAMED).map(|&peer| name(peer)).collect();
    let more = if incoming.len() > NAMED { " and others" } else { "" };
    let progress = match targets.is_empty() {
        true if view.has_no_room_for_slots_of(peer) => {
            "no other peer can take them and stay under nine tenths full, so add a peer".into()
        }
        true => "no move of them is under way".into(),
        false => format!("they are being copied to {}{more}", targets.join(", ")),
    };
    let text = obstacles.fold(progress, |text, obstacle| format!("{text}; {obstacle}"));
    let lacks = |it: &Finding| it.peer != peer && it.cause <= Cause::MissingBodies;
    let may_be_needed = findings.iter().any(|it| lacks(it) && fellows.contains(&it.peer));
    match may_be_needed && !view.is_up(peer) && !view.is_given_up(peer) {
        true => format!("{text}; it may have an only copy, so if this lasts, {WAYS_OUT}"),
        false => text,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloc::{boxed::Box, vec};
    use selvedge_types::operation::Order;
    use selvedge_types::{FabricId, Incarnation, TrustLevel};
    use selvedge_view::{Applicant, Founding, RULES};

    fn drains(view: &View, findings: &[Finding]) -> Vec<Drain> {
        super::drains(view, findings, &CopyReports::default())
    }

    #[test]
    fn a_drain_names_a_peer_that_is_down_and_shares_no_slot_with_it() {
        let applicant = |number: usize| Applicant {
            name: format!("p{number}").into(),
            site: format!("s{}", number % 3).into(),
            address: selvedge_testkit::address(number),
            weight: 1,
            kinds: Default::default(),
        };
        let view = selvedge_testkit::running_view((0..4).map(applicant).collect(), 16);
        let view = view.prepare(vec![Edit::Order(Order::Drain("p0".into()))]).1;
        let down = Finding { cause: Cause::Down, peer: PeerId(3), slots: 8 };
        let text = &drains(&view, &[down])[0].text;
        assert!(text.ends_with("no move of them is under way; p3 is down"), "{text}");
    }

    #[test]
    fn a_removal_that_would_leave_no_majority_says_so() {
        let applicant = |number: usize| Applicant {
            name: format!("p{number}").into(),
            site: "s".into(),
            address: selvedge_testkit::address(number),
            weight: 1,
            kinds: Default::default(),
        };
        let admit = |number| Edit::Admit {
            applicant: Box::new(applicant(number)),
            incarnation: Incarnation(1),
            predecessor: None,
            trust_level: TrustLevel::Doubted,
            rules: RULES,
        };
        let (members, (declared, grace)) = ((0..7).map(applicant).collect(), Default::default());
        let founding = Founding { fabric: FabricId(1), slots: 1, members, declared, grace };
        let view = View::found(founding).unwrap();
        let mut spare = (0..7).filter(|&it| view.slots_of(PeerId(it as u32)).len() == 0);
        let (leaving, absent) = (spare.next().unwrap(), Vec::from_iter(spare));
        let view = view.prepare((0..7).filter(|it| !absent.contains(it)).map(admit).collect()).1;
        let view = view.prepare(vec![Edit::Order(Order::Remove(applicant(leaving).name))]).1;
        let [Drain { slots: 0, text, .. }] = &drains(&view, &[])[..] else { panic!("no reason") };
        assert!(text.ends_with("the members that are up would be no majority"), "{text}");
        assert_eq!(drains(&view.prepare(vec![admit(absent[0])]).1, &[]), []);
        let (peer, cause) = (PeerId(leaving as u32), selvedge_view::Cause::Silent);
        let down = Edit::Down { peer, incarnation: Incarnation(1), cause };
        let text = &drains(&view.prepare(vec![admit(absent[0]), down]).1, &[])[0].text;
        assert!(text.ends_with("bring it back or declare it lost"), "{text}");
    }
}
