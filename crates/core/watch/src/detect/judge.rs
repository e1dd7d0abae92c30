//! Turns accusations into verdicts.

use crate::Notice;
use crate::post::Post;
use alloc::{collections::BTreeMap, vec::Vec};
use selvedge_types::{Cx, Duration, Incarnation, PeerId, SiteId, Time, ViewVersion};
use selvedge_view::Cause;

/// How long an accusation or a verdict stands unless it is repeated.
const STANDS: Duration = Duration::from_millis(1200);
/// How often a verdict is given again while no view reflects it.
const RESTATE: Duration = Duration::from_millis(500);
/// Everyone who watches a peer sees it crash at once. Refusals that fewer than this many see may
/// come from a firewall, so each accuser short of it gives the others one repeat to find a detour.
const CRASH_WITNESSES: usize = 3;
const MAX_ACCUSERS: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Accused {
    /// A peer, with the version since which it has been up.
    Peer(PeerId, ViewVersion),
    Site(SiteId),
}

#[derive(Clone, Copy)]
struct Accusation {
    by: PeerId,
    at: Time,
    /// When this accuser began.
    first: Time,
    as_of: ViewVersion,
}

#[derive(Clone, Default)]
pub(crate) struct Judge {
    cases: BTreeMap<Accused, Vec<Accusation>>,
    /// When each peer was last found down.
    convicted: BTreeMap<PeerId, Time>,
    next_sweep: Time,
    /// Verdicts not yet handed over, by cause.
    verdicts: Vec<(Cause, Vec<(PeerId, Incarnation)>)>,
}

impl Judge {
    pub fn poll(&mut self) -> Option<Notice> {
        self.verdicts.pop().map(|(cause, peers)| Notice::Down { peers, cause })
    }

    /// Hears a case against one peer. True if it needs a second opinion. With `is_last`,
    /// there is nobody to give one.
    pub fn on_accuse(
        &mut self,
        cx: &mut Cx,
        post: &Post,
        by: PeerId,
        (peer, since, cause): (PeerId, ViewVersion, Cause),
        is_last: bool,
    ) -> bool {
        let view = &post.view;
        if !view.is_up(peer) || view.member(peer).is_none_or(|member| member.since != since) {
            return false;
        }
        let accusation = Accusation { by, at: cx.now, first: cx.now, as_of: since };
        let case = self.record(post, Accused::Peer(peer, since), accusation);
        let short = match cause {
            Cause::Refused => CRASH_WITNESSES.min(view.up_count() - 1).saturating_sub(case.len()),
            _ => 0,
        };
        let wait = (post.tuning.repeat * short as u32).saturating_sub(post.tuning.repeat / 4);
        let accusers = case.iter().filter(|each| each.at - each.first >= wait).count();
        let proven = accusers >= 2 || (by == post.me && (is_last || view.up_count() <= 2));
        if proven {
            self.convict(cx, post, peer, cause);
        }
        !proven && view.is_up(by)
    }

    /// Hears a patrol, which speaks for its witnesses too.
    pub fn on_accuse_machine(
        &mut self,
        cx: &mut Cx,
        post: &Post,
        by: PeerId,
        peer: PeerId,
        since: ViewVersion,
    ) {
        let view = &post.view;
        if view.is_up(peer)
            && view.member(peer).is_some_and(|member| member.since == since)
            && self.is_credible(post, by, cx.now)
        {
            cx.mark("watch-machine-verdict");
            self.convict(cx, post, peer, Cause::Unacknowledged);
        }
    }

    fn is_credible(&self, post: &Post, by: PeerId, now: Time) -> bool {
        post.view.is_up(by) && self.convicted.get(&by).is_none_or(|&at| now - at >= STANDS)
    }

    pub fn on_accuse_site(
        &mut self,
        cx: &mut Cx,
        post: &Post,
        by: PeerId,
        site: SiteId,
        as_of: ViewVersion,
    ) {
        let view = &post.view;
        if usize::from(site.0) >= view.site_count() {
            return;
        }
        let accusation = Accusation { by, at: cx.now, first: cx.now, as_of };
        let credible = self.record(post, Accused::Site(site), accusation);
        let mut versions: Vec<ViewVersion> = credible.iter().map(|each| each.as_of).collect();
        versions.sort_unstable();
        // Only the peers that two accusers knew to be up, and none that has returned since.
        let Some(&as_of) = versions.iter().rev().nth(1) else { return };
        cx.mark("watch-site-verdict");
        for &peer in view.site_members(site) {
            if view.is_up(peer) && view.member(peer).is_some_and(|member| member.since <= as_of) {
                self.convict(cx, post, peer, Cause::SiteSilent);
            }
        }
    }

    /// Files an accusation, and returns those that stand in its case. Of two parties that accuse
    /// each other, the first to be convicted is not heard.
    fn record(&mut self, post: &Post, accused: Accused, mut new: Accusation) -> Vec<Accusation> {
        let now = new.at;
        let stands = |at: Time| now - at < STANDS;
        if self.next_sweep <= new.at {
            self.next_sweep = new.at + STANDS;
            self.cases.retain(|_, case| case.iter().any(|old| stands(old.at)));
            self.convicted.retain(|_, at| stands(*at));
        }
        let case = self.cases.entry(accused).or_default();
        let earlier = case.iter().find(|old| old.by == new.by && stands(old.at));
        new.first = earlier.map_or(now, |old| old.first);
        case.retain(|old| old.by != new.by && stands(old.at));
        if case.len() == MAX_ACCUSERS {
            case.remove(0);
        }
        case.push(new);
        let mut case = case.clone();
        case.retain(|each| self.is_credible(post, each.by, now));
        case
    }

    fn convict(&mut self, cx: &mut Cx, post: &Post, peer: PeerId, cause: Cause) {
        let Some(incarnation) = post.view.member(peer).and_then(|member| member.incarnation) else {
            return;
        };
        if peer == post.me || self.convicted.get(&peer).is_some_and(|&at| cx.now - at < RESTATE) {
            return;
        }
        self.convicted.insert(peer, cx.now);
        match self.verdicts.iter_mut().find(|(other, _)| *other == cause) {
            Some((_, peers)) => peers.push((peer, incarnation)),
            None => self.verdicts.push((cause, alloc::vec![(peer, incarnation)])),
        }
    }
}
