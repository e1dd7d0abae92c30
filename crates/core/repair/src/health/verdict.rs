//! The fabric's health as commands, metrics and the web page all show it.

use super::drains::{Drain, drains};
use super::summary::{Cause, Finding, Losses, Space, Summary};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{format, string::String, vec::Vec};
use selvedge_types::operation::{BlockedRole, RefusedEffect};
use selvedge_types::{Duration, PeerId, RoleId, SlotConfig, SlotId, SmolStr, ViewVersion};
use selvedge_view::{Exposure, View};
use serde::{Deserialize, Serialize};

/// The fabric's health in one word.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    /// Every peer that is up has reported, everything has three durable copies, and no role is blocked.
    Healthy,
    /// The copies are as for `Healthy`, but some roles refuse calls or have parked some.
    Blocked,
    /// Something has fewer, is on a disk that can't take the next write, or is all in one site or
    /// on one host while another has room. Or a peer keeps calls that the roles may lack.
    Degraded,
    /// Some slots have no quorum, are incomplete, or wait for an operator, or some chunks are lost.
    Unavailable,
    /// Nothing is known to be wrong, but some peers have not been heard from.
    #[default]
    Unknown,
}

/// One thing that is wrong with one peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trouble {
    /// The peer's name.
    pub peer: SmolStr,
    /// What is wrong.
    pub cause: Cause,
    /// How many slots it concerns.
    pub slots: u32,
    /// The same in a sentence.
    pub text: String,
}

/// The whole fabric's health, as far as one peer has heard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    /// In one word.
    pub condition: Condition,
    /// In one sentence.
    pub text: String,
    /// The view that it rests on.
    pub view: ViewVersion,
    /// How long ago the peers' reports were gathered. `None` if this peer has heard none lately, or
    /// has no majority in reach, so that the rest is only what it knows by itself.
    pub age_ms: Option<u64>,
    /// How many slots there are.
    pub slots: u32,
    /// Those short of three durable copies. One with several causes may be counted for each.
    pub slots_short: u32,
    /// Those that have no quorum, are incomplete, or wait for an operator.
    pub slots_unavailable: u32,
    /// How many chunks the view names as having no good copy.
    pub lost_chunks: u32,
    /// The slots that have lost chunks which it can't name.
    pub slots_with_more_lost: u32,
    /// The gravest first.
    pub troubles: Vec<Trouble>,
    /// How many more there are.
    pub unlisted: u32,
    /// The peers that are draining and still hold slots, or whose removal waits.
    pub drains: Vec<Drain>,
    /// The first few effects that their resources go on refusing. They leave the condition as it is.
    pub refused_effects: Vec<RefusedEffect>,
    /// How many more there are.
    pub unlisted_effects: u32,
    /// The first few roles that refuse calls, or have parked some.
    pub blocked_roles: Vec<BlockedRole>,
    /// How many more there are.
    pub unlisted_roles: u32,
    /// What the loss of one site or one host would cost.
    pub exposure: Exposure,
    /// The free bytes of the peers that reported. A disk that peers share is counted for each.
    pub free_bytes: u64,
    /// The size of their disks.
    pub total_bytes: u64,
    /// The peer with the fewest free bytes.
    pub fullest_peer: Option<SmolStr>,
    /// How many it has.
    pub fullest_free_bytes: u64,
}

impl Verdict {
    pub(super) fn new(view: &View, heard: Option<(&Summary, Duration)>, own: &Summary) -> Verdict {
        let mut summary = Summary::default();
        let members = view.members().map(|(peer, _)| peer).filter(|_| heard.is_some());
        let report = heard.map(|(summary, _)| summary);
        let losses = Losses::after(view, report.into_iter());
        summary.add(view, &losses, members, report.or(Some(own)));
        // The peer's own findings take seconds to go up the tree and come back.
        let is_news = |own: &&Finding| {
            let is_same = |it: &Finding| (it.cause, it.peer) == (own.cause, own.peer);
            view.is_up(own.peer) && !summary.findings.iter().any(is_same)
        };
        let news: Vec<_> = own.findings.iter().filter(is_news).collect();
        summary.findings.extend(news);
        for (role, count) in of_unknown_kinds(view) {
            summary.roles.push(role);
            summary.unlisted_roles = summary.unlisted_roles.saturating_add(count - 1);
        }
        let Summary {
            findings: reported,
            unlisted,
            unlisted_slots,
            space,
            effects,
            unlisted_effects,
            roles,
            unlisted_roles,
            ..
        } = summary.trimmed();
        let (mut findings, short) = from_view(view);
        // Several peers may have reported the same slot of one.
        findings.extend(reported.into_iter().map(|finding| {
            let held = match finding.cause {
                Cause::Leftovers => view.slot_count(),
                _ => view.slots_of(finding.peer).len() as u32,
            };
            Finding { slots: finding.slots.min(held), ..finding }
        }));
        findings.sort_unstable();
        // Writes stall on a full or failing disk too, and that is the cause to name.
        let bad =
            findings.iter().filter(|it| matches!(it.cause, Cause::DiskFull | Cause::DiskFailing));
        let bad: BTreeSet<_> = bad.map(|it| it.peer).collect();
        findings.retain(|it| it.cause != Cause::DiskStalled || !bad.contains(&it.peer));

        let is_unavailable = |slot: &&SlotId| {
            let config = view.slot(**slot);
            !config.is_quorum(|_| true)
                || !config.missing.is_empty()
                || heard.is_none() && may_wait_for_folder(view, &config)
        };
        // The slots of one peer's causes mostly overlap.
        let mut by_peer = BTreeMap::<PeerId, u32>::new();
        for finding in findings.iter().filter(|finding| finding.cause > Cause::Down) {
            let slots = by_peer.entry(finding.peer).or_default();
            *slots = finding.slots.max(*slots);
        }
        let counts = by_peer.into_values().chain([unlisted_slots, short.len() as u32]);
        let stuck = findings.iter().filter(|it| it.cause == Cause::Stuck).map(|it| it.slots);
        let unavailable = stuck.fold(short.iter().filter(is_unavailable).count() as u32, u32::max);
        let troubles: Vec<_> = findings.iter().filter_map(|it| Trouble::new(view, it)).collect();
        let Space { free, total, least } = space;
        let verdict = Verdict {
            view: view.version(),
            age_ms: heard.map(|(_, age)| age.as_millis() as u64),
            slots: view.slot_count(),
            slots_short: counts.fold(0, u32::saturating_add).min(view.slot_count()),
            slots_unavailable: unavailable,
            lost_chunks: view.lost_chunks().len() as u32,
            slots_with_more_lost: view.slots_with_unnamed_losses().len() as u32,
            drains: drains(view, &findings, &report.map(Summary::copies).unwrap_or_default()),
            refused_effects: effects,
            unlisted_effects,
            blocked_roles: roles,
            unlisted_roles,
            exposure: view.exposure().clone(),
            troubles,
            unlisted,
            free_bytes: free,
            total_bytes: total,
            fullest_peer: least.and_then(|(_, peer)| Some(view.member(peer)?.name.clone())),
            fullest_free_bytes: least.map_or(0, |(free, _)| free),
            ..Verdict::default()
        };
        let (condition, text) = verdict.judge();
        Verdict { condition, text, ..verdict }
    }

    /// The verdict of a peer that has no view yet.
    pub fn unknown() -> Verdict {
        let (condition, text) = Verdict::default().judge();
        Verdict { condition, text, ..Verdict::default() }
    }

    fn losses(&self) -> Option<String> {
        let chunks = match (self.lost_chunks, self.slots_with_more_lost) {
            (0, 0) => return None,
            (0, _) => "chunks that nobody can name are".into(),
            (1, 0) => "1 chunk is".into(),
            (named, 0) => format!("{named} chunks are"),
            (named, _) => format!("more than {named} chunks are"),
        };
        Some(format!(
            "{chunks} lost, with no good copy: see `lost-chunks`, then store again or `accept-loss`"
        ))
    }

    fn judge(&self) -> (Condition, String) {
        let Verdict { slots, slots_short: short, slots_unavailable: unavailable, .. } = *self;
        let unserved =
            (unavailable > 0).then(|| format!("{unavailable} of {slots} slots can't serve"));
        let grave: Vec<_> = unserved.into_iter().chain(self.losses()).collect();
        if !grave.is_empty() {
            (Condition::Unavailable, grave.join(", and "))
        } else if short > 0 {
            let text = format!("up to {short} of {slots} slots are short of three durable copies");
            (Condition::Degraded, text)
        } else if let Some(risk) = self.exposure.worst()
            && self.exposure.slots_avoidable > 0
        {
            (Condition::Degraded, format!("{}, until they are copied elsewhere", risk.text))
        } else if let Some(kept) = self.troubles.iter().find(|it| it.cause == Cause::KeptRoles) {
            let text = format!("roles may lack acknowledged calls, which {} has kept", kept.peer);
            (Condition::Degraded, text)
        } else if self.age_ms.is_none() {
            (Condition::Unknown, "there is no recent report from the fabric".into())
        } else if self.unlisted > 0 || self.troubles.iter().any(|it| it.cause >= Cause::Unreported)
        {
            (Condition::Unknown, "some peers have not reported".into())
        } else if let [BlockedRole { role, .. }, others @ ..] = &self.blocked_roles[..] {
            let roles = match others.len() as u64 + u64::from(self.unlisted_roles) {
                0 => format!("{role}"),
                more => format!("{role} and {more} more"),
            };
            let text = format!("calls to {roles} are refused or parked, though no copy is missing");
            (Condition::Blocked, text)
        } else {
            let risk = self.exposure.worst().map(|risk| format!(", but {}", risk.text));
            let text = format!("everything has three durable copies{}", risk.unwrap_or_default());
            (Condition::Healthy, text)
        }
    }
}

/// Whether a slot may be one of those for which views hold an empty start back. Only reports tell
/// which they are, and such a start gets none.
fn may_wait_for_folder(view: &View, config: &SlotConfig) -> bool {
    let holders = || config.holders.iter().filter_map(|&peer| view.member(peer));
    let mut held = holders().filter(|it| it.awaits_folder() && !it.lost);
    held.any(|held| holders().any(|it| it.is_up() && it.has_restarted_since(held)))
}

/// The first role of each declared kind that no member runs, and how many it has.
fn of_unknown_kinds(view: &View) -> impl Iterator<Item = (BlockedRole, u32)> {
    let unknown =
        view.declared().iter().filter(|(kind, count)| *count > 0 && !view.runs_kind(kind));
    unknown.filter_map(|(kind, count)| {
        let role = RoleId::new(kind, 0).ok()?;
        let text = format!("{role} has no owner, since no peer's build has its kind");
        Some((BlockedRole { role, text }, *count))
    })
}

/// What the view alone shows, and the slots that it leaves short.
fn from_view(view: &View) -> (Vec<Finding>, BTreeSet<SlotId>) {
    let (mut findings, mut short) = (Vec::new(), BTreeSet::new());
    for (peer, member) in view.members().filter(|(_, it)| !it.is_up() || it.stalled) {
        let cause = if member.is_up() { Cause::DiskStalled } else { Cause::Down };
        let slots = view.slots_of(peer).filter(|&slot| view.slot(slot).holders.contains(&peer));
        let slots: Vec<_> = slots.collect();
        findings.push(Finding { cause, peer, slots: slots.len() as u32 });
        short.extend(slots.into_iter().filter(|_| cause == Cause::Down));
    }
    let mut missed = BTreeMap::<PeerId, u32>::new();
    for slot in view.unusual_slots() {
        let config = view.slot(slot);
        config.missing.iter().for_each(|&peer| *missed.entry(peer).or_default() += 1);
        short.extend((!config.missing.is_empty() || !config.is_quorum(|_| true)).then_some(slot));
    }
    let missed = missed.into_iter();
    findings.extend(missed.map(|(peer, slots)| Finding {
        cause: Cause::NotHandedOver,
        peer,
        slots,
    }));
    if !view.is_redundant() {
        let slots = (0..view.slot_count()).map(SlotId);
        short.extend(slots.filter(|&slot| view.slot(slot).holders.len() < 3));
    }
    (findings, short)
}

impl Cause {
    /// What follows the peer's name in a sentence.
    pub(super) fn words(self) -> &'static str {
        match self {
            Cause::NotHandedOver => "was replaced before it handed its data over",
            Cause::Stuck => {
                "can't serve until a holder that `status` names is back, or is given `declare-lost`"
            }
            Cause::Down => "is down",
            Cause::DiskFailing => "has a failing disk",
            Cause::DiskFull => "has a full disk",
            Cause::DiskStalled => "has a stalled disk",
            Cause::Refilling => "is refilling",
            Cause::MissingBodies => "lacks the bodies of some chunks",
            Cause::RoleBehind => "is behind with its copy of some roles",
            Cause::Uncompared => "has yet to compare its copies since it lost a fellow holder",
            Cause::Undelivered => "has not received its copy of some new chunks",
            Cause::Leftovers => "keeps data of slots that it has left, until their holders have it",
            Cause::KeptRoles => {
                "is back on a folder that `declare-lost` gave up. Calls that only it had are in its \
                 files `kept-*`, and not in the roles. Move those files away to end this report"
            }
            Cause::Unreported => "has not reported on its copies",
        }
    }
}

impl Trouble {
    fn new(view: &View, &Finding { cause, peer, slots }: &Finding) -> Option<Trouble> {
        let owes = view.member(peer)?.owes.is_some() && !view.is_given_up(peer);
        let peer = view.describe(peer)?;
        let mut text = format!("{} {}", peer.id, cause.words());
        if let Some(why) = peer.notes.first().filter(|_| cause == Cause::Down) {
            text += &format!(": {why}");
        }
        if owes && matches!(cause, Cause::DiskStalled | Cause::DiskFailing) {
            text += ", and was declared lost before it had handed its data over, so mend the disk or `declare-lost` it again";
        }
        match slots {
            0 => {}
            1 => text += " (1 slot)",
            _ => text += &format!(" ({slots} slots)"),
        }
        Some(Trouble { peer: peer.id, cause, slots, text })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use selvedge_view::Risk;

    #[test]
    fn copies_that_need_not_share_a_host_are_not_healthy() {
        for (slots_avoidable, condition) in [(0, Condition::Healthy), (7, Condition::Degraded)] {
            let text = String::from("the loss of host big would lose 7 of 8 slots");
            let risk = Risk { name: "big".into(), slots_lost: 7, slots_stopped: 0, text };
            let exposure =
                Exposure { host: Some(risk.clone()), slots_avoidable, ..Exposure::default() };
            let judged = Verdict { age_ms: Some(0), exposure, ..Verdict::default() }.judge();
            assert!(judged.0 == condition && judged.1.contains(&risk.text), "{judged:?}");
        }
    }
}
