//! Turns suspicions into convictions.

use super::duties::AGGREGATORS;
use crate::context::DetectorCx;
use crate::{Notice, Unreachable};
use alloc::{collections::BTreeMap, vec::Vec};
use selvedge_types::{Cx, Duration, Incarnation, PeerId, SiteId, Time, ViewVersion};
use selvedge_view::Cause;

/// How long a suspicion or a conviction stands unless it is repeated.
const STANDS: Duration = Duration::from_millis(1200);
/// How often a conviction is given again while no view reflects it.
const RESTATE: Duration = Duration::from_millis(500);
/// Everyone who watches a peer sees it crash at once. Refusals that fewer than this many see may
/// come from a firewall, so each reporter short of it gives the others one repeat to find a detour.
const CRASH_OBSERVERS: usize = 3;
/// A process that has outlived a conviction for refusals is behind a firewall, so all its reporters
/// get this long to find a detour.
const DETOUR_SEARCH: Duration = Duration::from_secs(2);
/// In a large fabric, later ranks check on a suspect only after it has had one reporter for this
/// long. It may merely be starved, and a link from each of them would starve it more.
const LONE_REPORT: Duration = Duration::from_secs(2);
const MAX_REPORTERS: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Suspected {
    /// A peer, with the version since which it has been up.
    Peer(PeerId, ViewVersion),
    Site(SiteId),
}

#[derive(Clone, Copy)]
struct Suspicion {
    by: PeerId,
    at: Time,
    /// When this reporter began.
    first: Time,
    as_of: ViewVersion,
}

#[derive(Clone, Default)]
pub(crate) struct Aggregator {
    cases: BTreeMap<Suspected, Vec<Suspicion>>,
    /// When each peer was last found down.
    convicted: BTreeMap<PeerId, Time>,
    next_sweep: Time,
    /// Convictions not yet handed over, by cause.
    convictions: Vec<(Cause, Vec<(PeerId, Incarnation)>)>,
}

impl Aggregator {
    pub fn poll(&mut self) -> Option<Notice> {
        self.convictions.pop().map(|(cause, peers)| Notice::Down { peers, cause })
    }

    /// Hears a case against one peer. True if it needs a second opinion. With `is_last`,
    /// there is nobody to give one.
    pub fn on_suspect(
        &mut self,
        cx: &mut Cx,
        dcx: &DetectorCx,
        by: PeerId,
        Unreachable { peer, since, cause }: Unreachable,
        is_last: bool,
    ) -> bool {
        let view = &dcx.view;
        if !view.is_up(peer) || view.member(peer).is_none_or(|member| member.since != since) {
            return false;
        }
        let suspicion = Suspicion { by, at: cx.now, first: cx.now, as_of: since };
        let case = self.record(dcx, Suspected::Peer(peer, since), suspicion);
        let short = match cause {
            Cause::Refused => CRASH_OBSERVERS.min(view.up_count() - 1).saturating_sub(case.len()),
            _ => 0,
        };
        let wait = (dcx.tuning.repeat * short as u32).saturating_sub(dcx.tuning.repeat / 4);
        let was_hidden = cause == Cause::Refused && dcx.was_wrongly_convicted(cx.now, peer, cause);
        let wait = if was_hidden { wait.max(DETOUR_SEARCH) } else { wait };
        let reporters = case.iter().filter(|each| each.at - each.first >= wait).count();
        let proven = reporters >= 2 || (by == dcx.me && (is_last || view.up_count() <= 2));
        if proven {
            self.convict(cx, dcx, peer, cause);
        }
        let is_due = !dcx.is_large()
            || view.succession().iter().take(AGGREGATORS).any(|&rank| rank == dcx.me)
            || case.iter().any(|each| each.at - each.first >= LONE_REPORT);
        !proven && view.is_up(by) && is_due
    }

    /// Hears a monitor, which speaks for its helpers too.
    pub fn on_suspect_machine(
        &mut self,
        cx: &mut Cx,
        dcx: &DetectorCx,
        by: PeerId,
        peer: PeerId,
        since: ViewVersion,
    ) {
        let view = &dcx.view;
        if view.is_up(peer)
            && view.member(peer).is_some_and(|member| member.since == since)
            && self.is_credible(dcx, by, cx.now)
        {
            cx.mark("watch-machine-verdict");
            self.convict(cx, dcx, peer, Cause::Unacknowledged);
        }
    }

    fn is_credible(&self, dcx: &DetectorCx, by: PeerId, now: Time) -> bool {
        dcx.view.is_up(by) && self.convicted.get(&by).is_none_or(|&at| now - at >= STANDS)
    }

    pub fn on_suspect_site(
        &mut self,
        cx: &mut Cx,
        dcx: &DetectorCx,
        by: PeerId,
        site: SiteId,
        as_of: ViewVersion,
    ) {
        let view = &dcx.view;
        if usize::from(site.0) >= view.site_count() {
            return;
        }
        let suspicion = Suspicion { by, at: cx.now, first: cx.now, as_of };
        let credible = self.record(dcx, Suspected::Site(site), suspicion);
        let mut versions: Vec<ViewVersion> = credible.iter().map(|each| each.as_of).collect();
        versions.sort_unstable();
        // Only the peers that two reporters knew to be up, and none that has returned since.
        let Some(&as_of) = versions.iter().rev().nth(1) else { return };
        cx.mark("watch-site-verdict");
        for &peer in view.site_members(site) {
            if view.is_up(peer) && view.member(peer).is_some_and(|member| member.since <= as_of) {
                self.convict(cx, dcx, peer, Cause::SiteSilent);
            }
        }
    }

    /// Files a suspicion, and returns those that stand in its case. Of two parties that suspect
    /// each other, the first to be convicted is not heard.
    fn record(
        &mut self,
        dcx: &DetectorCx,
        suspected: Suspected,
        mut new: Suspicion,
    ) -> Vec<Suspicion> {
        let now = new.at;
        let stands = |at: Time| now - at < STANDS;
        if self.next_sweep <= new.at {
            self.next_sweep = new.at + STANDS;
            self.cases.retain(|_, case| case.iter().any(|old| stands(old.at)));
            self.convicted.retain(|_, at| stands(*at));
        }
        let case = self.cases.entry(suspected).or_default();
        let earlier = case.iter().find(|old| old.by == new.by && stands(old.at));
        new.first = earlier.map_or(now, |old| old.first);
        case.retain(|old| old.by != new.by && stands(old.at));
        if case.len() == MAX_REPORTERS {
            case.remove(0);
        }
        case.push(new);
        let mut case = case.clone();
        case.retain(|each| self.is_credible(dcx, each.by, now));
        case
    }

    fn convict(&mut self, cx: &mut Cx, dcx: &DetectorCx, peer: PeerId, cause: Cause) {
        let Some(incarnation) = dcx.view.member(peer).and_then(|member| member.incarnation) else {
            return;
        };
        if peer == dcx.me || self.convicted.get(&peer).is_some_and(|&at| cx.now - at < RESTATE) {
            return;
        }
        self.convicted.insert(peer, cx.now);
        match self.convictions.iter_mut().find(|(other, _)| *other == cause) {
            Some((_, peers)) => peers.push((peer, incarnation)),
            None => self.convictions.push((cause, alloc::vec![(peer, incarnation)])),
        }
    }
}
