//! Carries summaries up a tree of two levels, and the whole fabric's back down in the answers.
//!
//! A group is some peers of one site, and its first member that is up is its collector. The first
//! collector is the root. So only one report and one answer for each group cross between sites.

use super::HealthMessage;
use super::clock::Reading;
use super::summary::{Cause, Finding, Losses, Summary};
use alloc::{collections::BTreeMap, vec, vec::Vec};
use selvedge_holder::local_store::LocalStore;
use selvedge_types::net::{Lane, Manner, Mannered};
use selvedge_types::{Cx, Duration, PeerId, ViewVersion, is_shorter};
use selvedge_view::View;

/// The most peers in a group.
const GROUP: usize = 128;

/// How long a report stands for its peers. That outlasts a pause which marks nobody down.
const REPORT_LIFE: Duration = Duration::from_secs(7);
const _: () = assert!(is_shorter(selvedge_detector::Tuning::LONGEST_SILENCE, REPORT_LIFE));

/// How long a report counts in a verdict, however long it took to go up the tree and come down.
pub const NEWS_LIFE: Duration = Duration::from_millis(7500);
const _: () = assert!(is_shorter(REPORT_LIFE, NEWS_LIFE));

/// After this many reports in a row with no answer, the link is taken to be cut.
const UNANSWERED: u32 = 5;

/// One peer's place in the tree of one view.
#[derive(Default)]
struct Place {
    view: ViewVersion,
    last_loss: ViewVersion,
    /// Whom it reports to. The root, and a peer that is down, have nobody.
    parent: Option<PeerId>,
    /// For a collector, its group's members that are up, itself first.
    group: Vec<PeerId>,
    /// For the root, the same of each other group.
    others: Vec<Vec<PeerId>>,
}

impl Place {
    fn new(view: &View, me: PeerId) -> Place {
        let mut groups: Vec<Vec<PeerId>> = vec![];
        let mut sites = BTreeMap::new();
        for (peer, member) in view.members() {
            // Members that are down keep their places, so that a failure moves nobody else.
            let (group, members) = sites.entry(member.site).or_insert((0, 0));
            if *members % GROUP == 0 {
                *group = groups.len();
                groups.push(vec![]);
            }
            *members += 1;
            groups[*group].extend(member.is_up().then_some(peer));
        }
        groups.retain(|group| !group.is_empty());
        let losses = view.members().filter(|(_, it)| !it.is_up()).map(|(_, it)| it.since);
        let last_loss = losses.max().unwrap_or_default();
        let place = Place { view: view.version(), last_loss, ..Place::default() };
        match groups.iter().position(|group| group.contains(&me)) {
            None => place,
            Some(own) if groups[own][0] != me => Place { parent: Some(groups[own][0]), ..place },
            Some(0) => Place { group: groups.remove(0), others: groups, ..place },
            Some(own) => {
                Place { parent: Some(groups[0][0]), group: groups.swap_remove(own), ..place }
            }
        }
    }
}

/// The last report from each sender.
type Reports = BTreeMap<PeerId, Summary>;

/// Quiet frames keep no order. A new process's clock begins again, but its view is newer.
fn is_overtaken(summary: &Summary, by: Option<&Summary>) -> bool {
    let lead =
        by.filter(|it| summary.view <= it.view).map(|it| it.made.saturating_sub(summary.made));
    lead.is_some_and(|lead| !lead.is_zero() && lead < REPORT_LIFE)
}

#[derive(Default)]
pub struct Gather {
    place: Place,
    peers: Reports,
    groups: Reports,
    fabric: Option<Summary>,
    /// The last report about this peer alone, and whether the last look went without one.
    sent: Option<Summary>,
    has_skipped: bool,
    unanswered: u32,
}

impl Gather {
    /// Passes on what this peer and those below it have found. Returns a parent that is silent.
    pub fn report(
        &mut self,
        cx: &mut Cx,
        store: &LocalStore,
        me: PeerId,
        own: &Summary,
    ) -> Option<PeerId> {
        let (view, now) = (&*store.view, own.made);
        if self.place.view != view.version() {
            let before = core::mem::replace(&mut self.place, Place::new(view, me));
            self.unanswered *= u32::from(before.parent == self.place.parent);
        }
        for reports in [&mut self.peers, &mut self.groups] {
            reports.retain(|_, report| now.saturating_sub(report.made) < REPORT_LIFE);
        }
        let mut manner = Manner::Ordered;
        let message = if self.place.group.is_empty() {
            let is_same = |sent: &Summary| sent.view == own.view && sent.findings == own.findings;
            let is_news = !self.sent.as_ref().is_some_and(is_same) || self.unanswered > 0;
            let is_terse = view.roster_len() > cx.probe.scale.terse_health;
            self.has_skipped = is_terse && !is_news && !self.has_skipped;
            if self.has_skipped {
                return None;
            } else if !is_news {
                manner = Manner::Quiet;
            }
            self.sent = Some(own.clone());
            HealthMessage::Own(Summary { last_loss: self.place.last_loss, ..own.clone() })
        } else {
            self.peers.insert(me, own.clone());
            let summary = self.collect(cx, view, now);
            if self.place.parent.is_none() {
                self.fabric = Some(summary);
                return None;
            }
            HealthMessage::Group(summary)
        };
        let parent = self.place.parent?;
        store.send(cx, parent, Lane::Control, &Mannered(message, manner));
        self.unanswered = self.unanswered.saturating_add(1);
        (self.unanswered > UNANSWERED).then_some(parent)
    }

    fn collect(&self, cx: &Cx, view: &View, made: Reading) -> Summary {
        let last_loss = self.place.last_loss;
        let mut summary = Summary { view: view.version(), last_loss, made, ..Summary::default() };
        let peers = self.place.group.chunks(1).map(|peer| (peer, &self.peers));
        let groups = self.place.others.iter().map(|group| (&group[..], &self.groups));
        let reports = peers.chain(groups).map(|(peers, reports)| {
            (peers, reports.get(&peers[0]).filter(|report| report.last_loss <= view.version()))
        });
        let losses = Losses::after(view, reports.clone().filter_map(|(_, report)| report));
        for (peers, report) in reports {
            if report.is_some() || !cx.bug("health-trusts-silence") {
                summary.add(view, &losses, peers.iter().copied(), report);
            }
        }
        summary.trimmed()
    }

    /// A report is kept whoever this peer's children are, since its sender may have a newer view.
    /// Gives the manner of the answer, which need wake nobody if the report was no news.
    pub fn on_own(&mut self, view: &View, from: PeerId, summary: Summary) -> Manner {
        let last = self.peers.get(&from);
        let is_same =
            last.is_some_and(|it| it.view == summary.view && it.findings == summary.findings);
        if !is_overtaken(&summary, last) {
            self.peers.extend(view.member(from).map(|_| (from, summary.trimmed())));
        }
        if is_same { Manner::Quiet } else { Manner::Ordered }
    }

    pub fn on_group(&mut self, view: &View, from: PeerId, summary: Summary) {
        self.groups.extend(view.member(from).map(|_| (from, summary.trimmed())));
    }

    pub fn on_fabric(&mut self, summary: Summary) {
        if !is_overtaken(&summary, self.fabric.as_ref()) {
            self.fabric = Some(summary.trimmed());
        }
        self.unanswered = 0;
    }

    /// The fabric's summary, unless it is too old to pass on.
    pub fn fabric(&self, now: Reading) -> Option<&Summary> {
        self.fabric.as_ref().filter(|summary| now.saturating_sub(summary.made) < NEWS_LIFE)
    }

    /// The fabric's summary as a verdict may use it, and its age. If it rests on a report that is
    /// too old, it names that peer, unless most of the time was lost on the way down.
    pub fn news(&self, view: &View, now: Reading) -> Option<(Summary, Duration)> {
        let mut summary = self.fabric(now).filter(|it| it.last_loss <= view.version())?.clone();
        let age = now.saturating_sub(summary.made);
        match summary.oldest.filter(|(made, _)| now.saturating_sub(*made) >= NEWS_LIFE) {
            // One that has gone down since may hide others that are nearly as old.
            Some((_, peer)) if age > NEWS_LIFE / 2 || !view.is_up(peer) => return None,
            Some((_, peer)) => {
                summary.oldest_view = None;
                summary.findings.push(Finding { cause: Cause::Unreported, peer, slots: 0 })
            }
            None => {}
        }
        Some((summary, age))
    }
}
