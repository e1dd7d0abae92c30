//! `selvedge status`.

use super::rollout::status::{headlines, open_rollout};
use crate::Program;
use crate::cli::{Fabric, Session, output, rotation, sites, standstill, wording};
use anyhow::{Context, Result};
use futures_util::{StreamExt, stream};
use selvedge_peer::survey::{self, SAMPLE, SiteSurvey};
use selvedge_peer::{Condition, Verdict};
use selvedge_types::operation::Topic;
use selvedge_types::{Hash, PeerId, SlotId, SmolStr};
use selvedge_view::{Exposure, Unusable, View};
use serde::Serialize;
use serde_json::Value;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::process::ExitCode;

/// How many of the sample are asked for the fabric's health.
const WITNESSES: usize = 5;
/// Follows the effects that wait.
const AFTER_A_RESTORE: &str = "if the resource has a higher generation from before a restore, and the old fabric is gone, set that to 0";
/// Follows the count of the slots whose full holders refuse writes.
const NO_ROOM: &str = "new chunks are refused, since holders that they need are full; retire versions, drop a pin of your own, or add peers on another host";

/// Follows the peers that have started elsewhere.
const NO_VOTE: &str =
    "so it has no vote. Start it where it is listed, or give `selvedge take-over`";

/// How many problems the text shows.
const SHOWN: usize = 20;

/// Show the fabric's health, and what anything that is stuck waits for
#[derive(clap::Args)]
pub struct Args {
    /// Show this one peer's own status
    peer: Option<String>,
    /// Ask every peer, rather than a sample of 64
    // Finds trouble that a sample misses. Off, since it costs a request to each peer. Turn it on
    // before you stop peers of a large fabric. The gain is not measured, and has no journal entry.
    #[arg(long, conflicts_with = "peer")]
    all: bool,
    #[command(flatten)]
    fabric: Fabric,
}

#[derive(Serialize)]
struct Report {
    view: u64,
    placement_digest: Hash,
    sites: usize,
    peers: usize,
    peers_up: usize,
    /// The peers that other sites can't dial, and reach through relays.
    peers_behind_nat: u64,
    peers_asked: usize,
    /// Of those asked.
    peers_ready: usize,
    /// Whether any peer asked has a fresh proof that a majority is in reach.
    majority: bool,
    redundant: bool,
    /// Those that still accept the tokens that a rotation replaces.
    peers_with_old_tokens: BTreeSet<String>,
    /// Those of them that have yet to be renewed in its second step.
    peers_without_new_key: BTreeSet<String>,
    declared: BTreeMap<SmolStr, u32>,
    slots: Slots,
    exposure: Exposure,
    unusable: Unusable,
    by_region: BTreeMap<SmolStr, super::regions::Summary>,
    by_site: BTreeMap<SmolStr, SiteSurvey>,
    /// `None` if no peer answers.
    health: Option<Verdict>,
    /// One that has yet to be finished or undone.
    rollout: Option<selvedge_rollout::Summary>,
    problems: Vec<String>,
}

#[derive(Default, Serialize)]
struct Slots {
    total: u32,
    /// They have a quorum, and fewer than three durable copies.
    degraded: u32,
    without_quorum: u32,
    moving: u32,
    incomplete: u32,
}

pub fn run(Args { peer, all, fabric }: Args, _: &Program) -> Result<ExitCode> {
    fabric.survey(async |session| match peer {
        Some(name) => show_peer(session, &name).await,
        None => {
            let report = survey(session, all).await;
            session.output.print(&report, || report.text())
        }
    })
}

async fn show_peer(session: &Session, name: &str) -> Result<()> {
    let denial = || format!("no peer is named {name:?}");
    let peer = session.look_up(|view| view.find(name).with_context(denial)).await?;
    let status = session.inspect(peer, Topic::Status).await;
    let status = status.ok_or_else(|| Session::failed(format!("{name} does not answer")))?;
    let fields = status.as_object().into_iter().flatten();
    let text = |value: &Value| value.as_str().map_or_else(|| value.to_string(), Into::into);
    session.output.print(&status, || {
        output::table(&[], fields.map(|(name, value)| [name.clone(), text(value)]))
    })
}

async fn survey(session: &Session, all: bool) -> Report {
    let view = session.view();
    let asked = survey::candidates(&view).iter().take(if all { usize::MAX } else { SAMPLE });
    let asking =
        stream::iter(asked).map(async |&peer| (peer, session.inspect(peer, Topic::Status).await));
    let answers: Vec<_> = asking.buffered(SAMPLE).collect().await;
    let count = |flag| {
        answers.iter().filter(|(_, it)| it.as_ref().is_some_and(|it| it[flag] == true)).count()
    };
    let (mut slots, mut problems) = survey_slots(&view);
    let answered = answers.iter().filter(|(_, status)| status.is_some()).map(|(peer, _)| *peer);
    let statuses = answers.iter().filter_map(|(_, status)| status.as_ref());
    let health = ask_health(session, answered).await.map(|it| unless_outdated(it, statuses));
    let short = health.as_ref().map_or(0, |health| health.slots_short);
    slots.degraded = slots.degraded.max(short.saturating_sub(slots.without_quorum));
    problems.splice(
        ..0,
        answers.iter().flat_map(|(peer, status)| troubles(&view, *peer, status.as_ref())),
    );
    let statuses = answers.iter().filter_map(|(_, status)| status.as_ref());
    problems.splice(..0, standstill::awaited_folders(&view, statuses.clone()));
    problems.splice(..0, standstill::problems(session, statuses).await);
    let mut rollout = None;
    if health.is_some() && count("majority") > 0 {
        let stale;
        (stale, rollout) = tokio::join!(super::mirror::problems(session), open_rollout(session));
        problems.extend(stale);
    }
    let has_both = |it: &Value| it["accepts_old_tokens"] == true;
    let with_both =
        || answers.iter().filter(|it| it.1.as_ref().is_some_and(has_both)).map(|it| it.0);
    Report {
        view: view.version().0,
        placement_digest: view.placement_digest(),
        sites: BTreeSet::from_iter(
            view.succession().iter().filter_map(|&it| Some(view.member(it)?.site)),
        )
        .len(),
        peers: view.roster_len(),
        peers_up: view.up_count(),
        peers_behind_nat: (answers.iter())
            .filter_map(|(_, status)| status.as_ref()?["peers_behind_nat"].as_u64())
            .max()
            .unwrap_or(0),
        peers_asked: answers.len(),
        peers_ready: count("ready"),
        majority: count("majority") > 0,
        redundant: view.is_redundant(),
        peers_without_new_key: (rotation::newest(&view).into_iter())
            .flat_map(|era| rotation::lacking(&view, era))
            .filter(|peer| !with_both().any(|it| it == *peer))
            .map(|peer| wording::name(&view, peer).to_string())
            .collect(),
        peers_with_old_tokens: with_both()
            .chain(rotation::unfinished(&view))
            .map(|peer| wording::name(&view, peer).to_string())
            .collect(),
        declared: view.declared().iter().cloned().collect(),
        slots,
        exposure: view.exposure().clone(),
        unusable: view.unusable(),
        by_region: super::regions::Summary::all(&view),
        by_site: survey::by_site(
            &view,
            answers.iter().filter_map(|(peer, it)| Some((*peer, it.as_ref()?))),
        ),
        health,
        rollout,
        problems,
    }
}

/// The newest verdict that a few of these peers have.
pub(super) async fn ask_health(
    session: &Session,
    peers: impl Iterator<Item = PeerId>,
) -> Option<Verdict> {
    let asking = stream::iter(peers.take(WITNESSES)).map(async |peer| {
        serde_json::from_value::<Verdict>(session.inspect(peer, Topic::Health).await?).ok()
    });
    let verdicts: Vec<_> = asking.buffered(WITNESSES).collect().await;
    verdicts
        .into_iter()
        .flatten()
        .min_by_key(|it| (Reverse(it.view), it.age_ms.is_none(), it.age_ms))
}

/// A verdict rests on the reports of the processes that its view lists. Another process has not
/// reported, and may have an empty folder.
fn unless_outdated<'a>(verdict: Verdict, mut statuses: impl Iterator<Item = &'a Value>) -> Verdict {
    let has_copies = matches!(verdict.condition, Condition::Healthy | Condition::Blocked);
    if !has_copies || statuses.all(|it| it["admitted"] == true) {
        return verdict;
    }
    let text = "some peers have started again, and have not reported".into();
    Verdict { condition: Condition::Unknown, text, ..verdict }
}

fn survey_slots(view: &View) -> (Slots, Vec<String>) {
    let mut slots = Slots { total: view.slot_count(), ..Slots::default() };
    let mut stuck = BTreeMap::<String, u32>::new();
    for id in (0..slots.total).map(SlotId) {
        let slot = view.slot(id);
        let has_quorum = slot.is_quorum(|_| true);
        slots.degraded += u32::from(has_quorum && slot.up.len() < slot.members().count());
        slots.without_quorum += u32::from(!has_quorum);
        slots.moving += u32::from(slot.next.is_some());
        slots.incomplete += u32::from(!slot.missing.is_empty());
        if !has_quorum || !slot.missing.is_empty() {
            *stuck.entry(wording::waits(view, id).swap_remove(0)).or_default() += 1;
        }
    }
    let full = (NO_ROOM.into(), view.full_slots() as u32);
    let stuck = [full].into_iter().filter(|it| it.1 > 0).chain(stuck);
    (slots, stuck.map(|(why, count)| format!("{count} slots: {why}")).collect())
}

fn troubles(view: &View, peer: PeerId, status: Option<&Value>) -> Vec<String> {
    let name = wording::name(view, peer);
    let Some(status) = status else { return vec![format!("{name} does not answer")] };
    let mut troubles = Vec::new();
    if status["view"] == view.version().0
        && status["placement_digest"] != view.placement_digest().to_string()
    {
        troubles.push(format!("{name} has another placement for view {}", view.version()));
    }
    if status["majority"] != true {
        troubles.push(format!("{name} has no proof that a majority is in reach"));
    }
    if let Some(peers) = wording::listed(&status["peers_moved"]) {
        troubles.push(format!("{name}: no view lists the new address of {peers} yet"));
    }
    if let Some(peers) = wording::listed(&status["peers_elsewhere"]) {
        troubles.push(format!("{name}: {peers} has started at a new address, {NO_VOTE}"));
    }
    if let Some(peers) = wording::listed(&status["view_waits_for"]) {
        troubles.push(format!("{name}: the next view waits for {peers}"));
    }
    let mut waiting = status["waiting"].as_array().into_iter().flatten();
    troubles.extend(waiting.find_map(|slot| {
        let peers = wording::listed(&slot["waits_for"])?;
        Some(format!("{name}: slot {} waits for {peers}", slot["slot"]))
    }));
    troubles
}

impl Report {
    fn text(&self) -> String {
        let Slots { total, degraded, without_quorum, moving, incomplete } = self.slots;
        let declared = self.declared.iter().map(|(kind, count)| format!("{count} {kind}"));
        let mut rows = vec![
            ("Health", self.health.as_ref().map_or("unknown: no peer answers".into(), headline)),
            ("View", format!("{}, placement {:.12}", self.view, self.placement_digest)),
            ("Peers", format!("{} of {} up, in {} sites", self.peers_up, self.peers, self.sites)),
            ("Ready", format!("{} of {} asked", self.peers_ready, self.peers_asked)),
            ("Majority", if self.majority { "yes" } else { "no, so writes are refused" }.into()),
            (
                "Roles",
                declared.reduce(|a, b| format!("{a}, {b}")).unwrap_or("none declared".into()),
            ),
            (
                "Slots",
                format!(
                    "{total}: {degraded} degraded, {without_quorum} without a quorum, \
                     {moving} moving, {incomplete} incomplete"
                ),
            ),
        ];
        rows.extend(sites::builds(self.by_site.values()).map(|text| ("Builds", text)));
        rows.extend(self.rollout.iter().flat_map(headlines).map(|text| ("Rollout", text)));
        if self.peers_behind_nat > 0 {
            let (hidden, peers) = (self.peers_behind_nat, self.peers);
            rows.push(("NAT", format!("{hidden} of {peers} peers are reached through relays")));
        }
        let regions = Vec::from_iter(self.by_region.iter().map(|(name, it)| it.text(name)));
        list(&mut rows, "Region", regions.iter(), 0);
        if self.sites > 1 {
            let lines: Vec<_> =
                self.by_site.iter().map(|(name, site)| sites::text(name, site)).collect();
            list(&mut rows, "Site", lines.iter(), 0);
        }
        if !self.redundant {
            rows.push(("Warning", "not redundant: some slots have fewer than 3 holders".into()));
        }
        let lacking = &self.peers_without_new_key;
        let unrenewed = |peer| format!("not ready to finish: {peer} lacks the new key");
        let unfinished = |peer| format!("not finished: {peer} still accepts the old tokens");
        let others = self.peers_with_old_tokens.difference(lacking).map(unfinished);
        let rotating = Vec::from_iter(lacking.iter().map(unrenewed).chain(others));
        list(&mut rows, "Rotation", rotating.iter(), 0);
        rows.extend(self.exposure.risks().map(|risk| ("Risk", risk.text.clone())));
        rows.extend(unusable(self.unusable).map(|text| ("Unusable", text)));
        if let Some(health) = &self.health {
            rows.extend(space(health).map(|text| ("Disks", text)));
            let troubles = health.troubles.iter().map(|trouble| &trouble.text);
            list(&mut rows, "Trouble", troubles, health.unlisted as usize);
            list(&mut rows, "Drain", health.drains.iter().map(|drain| &drain.text), 0);
            let blocked = health.blocked_roles.iter().map(|role| &role.text);
            list(&mut rows, "Blocked", blocked, 0);
            if health.unlisted_roles > 0 {
                rows.push((
                    "",
                    format!("and {} more; see `roles --stored`", health.unlisted_roles),
                ));
            }
            let effects = health.refused_effects.iter().map(|effect| &effect.text);
            list(&mut rows, "Effect", effects, 0);
            if health.unlisted_effects > 0 {
                rows.push(("", format!("and {} more", health.unlisted_effects)));
            }
            if health.refused_effects.iter().any(|it| it.role.kind() != "dataset-catalog") {
                rows.push(("", AFTER_A_RESTORE.into()));
            }
        }
        list(&mut rows, "Problem", self.problems.iter(), 0);
        output::table(&[], rows.into_iter().map(|(label, text)| [label.into(), text]))
    }
}

fn headline(health: &Verdict) -> String {
    let word = match health.condition {
        Condition::Healthy => "healthy",
        Condition::Blocked => "BLOCKED",
        Condition::Degraded => "DEGRADED",
        Condition::Unavailable => "UNAVAILABLE",
        Condition::Unknown => "unknown",
    };
    format!("{word}: {}", health.text)
}

fn space(health: &Verdict) -> Option<String> {
    let [free, total, least] =
        [health.free_bytes, health.total_bytes, health.fullest_free_bytes].map(output::bytes);
    let fullest = health.fullest_peer.as_ref()?;
    Some(format!("{free} free of {total}; the least is {least}, on {fullest}"))
}

fn unusable(Unusable { percent, bytes }: Unusable) -> Option<String> {
    let amount = match bytes {
        Some(bytes) => format!("{}, {percent}% of the sizes,", output::bytes(bytes)),
        None => format!("{percent}% of the space, by weight,"),
    };
    let text = "fills only once smaller sites and hosts are full, and copies must share one";
    (percent > 0).then(|| format!("{amount} {text}"))
}

/// Adds the first few of `lines`, and counts the rest with those that were `unlisted` already.
fn list<'a>(
    rows: &mut Vec<(&str, String)>,
    label: &'static str,
    lines: impl ExactSizeIterator<Item = &'a String>,
    unlisted: usize,
) {
    let more = lines.len().saturating_sub(SHOWN) + unlisted;
    rows.extend(lines.take(SHOWN).map(|line| (label, line.clone())));
    rows.extend((more > 0).then(|| ("", format!("and {more} more; see --json"))));
}

#[test]
fn status_says_when_full_holders_refuse_new_chunks() {
    use selvedge_view::{Condition, Disk, Edit};
    let problems = |hosts: &[u8]| {
        let disk = Disk { condition: Condition::Full, ..Disk::default() };
        let incarnation = selvedge_types::Incarnation(1);
        let full = Edit::Disk { peer: PeerId(2), incarnation, disk };
        survey_slots(&super::test_views::fabric(hosts, 0, None).prepare(vec![full]).1).1
    };
    assert_eq!(problems(&[1, 1, 2]), [format!("16 slots: {NO_ROOM}")]);
    assert!(problems(&[1, 2, 3]).is_empty());
}

#[test]
fn status_does_not_say_healthy_beside_a_process_that_is_not_admitted() {
    let shown = |condition, admitted: [bool; 2]| {
        let status = |admitted| selvedge_peer::Status { admitted, ..Default::default() };
        let statuses = admitted.map(|it| serde_json::to_value(status(it)).unwrap());
        unless_outdated(Verdict { condition, ..Verdict::default() }, statuses.iter()).condition
    };
    assert_eq!(shown(Condition::Healthy, [true, true]), Condition::Healthy);
    assert_eq!(shown(Condition::Healthy, [true, false]), Condition::Unknown);
    assert_eq!(shown(Condition::Degraded, [true, false]), Condition::Degraded);
}
