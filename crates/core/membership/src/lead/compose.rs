//! Turns a proposer's pending requests into a change.

use super::ProposerCx;
use crate::requests::ChangeRequest;
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;
use selvedge_types::{Cx, PeerId, ViewVersion, operation::Order};
use selvedge_view::{Cause, Change, Edit, Member, MemberRequest, RULES, View, skip_target};

/// The most requests that one view takes, which keeps a change well within a frame.
const REQUESTS_PER_VIEW: usize = 1 << 14;

/// The view that admits a fabric's first processes.
const FIRST_START: ViewVersion = ViewVersion(2);

/// Neighbouring ranks are in different sites, so one cut between two peers or sites does not hide
/// this many in a row, and its sides don't take turns as the proposer.
const MANY_RANKS: usize = 3;

/// How many may join while `alive` members stay a majority without them. A view counts a member
/// as up for seconds after it vanishes, so only those who have just voted are taken as alive.
pub(super) fn room_for_joiners(view: &View, alive: usize) -> usize {
    match view.roster_len() {
        1 => 1,
        roster => (2 * alive).saturating_sub(roster + 1),
    }
}

/// How many are asking to join.
pub(super) fn joiners(pcx: &ProposerCx) -> usize {
    pcx.pending.for_views().filter(|dated| is_joiner(pcx.view, &dated.request)).count()
}

fn is_joiner(view: &View, request: &ChangeRequest) -> bool {
    matches!(request, ChangeRequest::Admit { applicant, predecessor: None, .. }
        if view.find(&applicant.name).is_none())
}

/// Whether a history that a restore has undone may have used the next pin's id. No process outlives
/// a restore, but the view may still list some that are gone, so a restart of this one is enough.
fn may_reuse_pins(pcx: &ProposerCx) -> bool {
    let (view, skipped) = (pcx.view, pcx.view.pins_skipped_in());
    let admitted = pcx.me.and_then(|me| view.member(me)).map(|member| member.admitted);
    let is_older = |member: &Member| member.is_up() && member.admitted <= skipped.max(FIRST_START);
    pcx.has_restarted && admitted.is_none_or(|admitted| admitted > skipped)
        || !view.members().any(|(_, member)| is_older(member))
}

fn makes_pin(view: &View, edit: &Edit) -> bool {
    let Edit::Order(Order::CreatePin { name, fence } | Order::CreatePinSince { name, fence, .. }) =
        edit
    else {
        return false;
    };
    view.find_pin(fence.as_ref().map(|fence| &fence.role), name).is_none()
        && view.check(edit).is_ok()
}

/// Makes this peer the proposer, if it stands in for many or has had to admit itself. A view prefers
/// old members, and after the rest have restarted those are the dead. Each view would begin the search
/// through their ranks again, and nobody would plan until the last of them was down.
fn takeover(pcx: &ProposerCx, is_cold: bool) -> Option<Edit> {
    let peer = pcx.proposer_client.leader().filter(|_| !pcx.is_helper)?;
    let passed = pcx.view.succession().iter().take_while(|&&rank| rank != peer);
    let silent = passed.filter(|&&it| pcx.view.is_up(it) && !pcx.pending.has_convicted(it));
    // A process is admitted once, so that can't make two peers take turns either.
    let enough = if pcx.me.is_none() { 1 } else { MANY_RANKS };
    // In a large fabric it alone has the links to every group by now, and the requests.
    let has_woken_it = is_cold && pcx.has_restarted && pcx.pending.is_patient(pcx.view);
    let presides = silent.count() >= enough || pcx.me.is_none() && has_woken_it;
    presides.then_some(Edit::Preside { peer, incarnation: pcx.incarnation })
}

/// The change that meets as many requests as the view allows, with at most `room` joiners, and
/// without the starts that are `held` back.
/// Orders with a deadline wait for a ballot that `is_announced`. It `is_cold` if no majority of listed
/// processes is known to run.
pub(super) fn compose(
    cx: &mut Cx,
    pcx: &mut ProposerCx,
    (planned, absent): (&[Edit], &[Edit]),
    held: &BTreeSet<PeerId>,
    mut room: usize,
    is_announced: bool,
    is_cold: bool,
) -> Option<Change> {
    let ProposerCx { view, tuning, me, sole, pending, duplicate_checks, addresses, .. } = pcx;
    pending.sweep_for_proposal(cx.now);
    pending.arrivals = None;
    // If that many were down no quorum could say so, so the observers are the ones cut off.
    let convictions =
        pending.for_views().filter(|dated| matches!(dated.request, ChangeRequest::Down { .. }));
    let is_plausible = convictions.count() * 2 < view.roster_len();
    let stalls = pending.heeded_stalls(cx.now, view, tuning);
    let (mut edits, mut must_conclude) = (Vec::new(), false);
    // No two members are up at one address. One that has left it may not be listed anew yet, and
    // one that an order gives up goes down in this very view.
    let has_left = |rival| {
        addresses.new_of(rival).is_some()
            || planned.iter().any(|edit| matches!(*edit, Edit::Down { peer, .. } if peer == rival))
    };
    let mut claims = BTreeMap::new();
    let mut is_first = |(name, address)| *claims.entry(address).or_insert(name) == name;
    let (mut ousted, mut reaches) = (Vec::new(), Vec::new());
    for dated in pending.for_views().filter(|dated| dated.view <= view.version()) {
        must_conclude |= matches!(dated.request, ChangeRequest::Conclude(_))
            || dated.request.declared_loss().is_some();
        let claim = dated.request.claim(view);
        let rival = claim.and_then(|(name, address)| view.rival_at(address, name));
        let rival = rival.filter(|&(peer, _)| !has_left(peer));
        // A rival's observers may be too few to convict it until this member is admitted.
        let ousting = rival.filter(|it| dated.request.is_restart() && Some(it.0) != *me);
        let ousting = ousting.and_then(|(peer, member)| {
            let (incarnation, claimant) = (member.incarnation?, dated.request.incarnation());
            duplicate_checks
                .has_made_way(cx, (member.address, incarnation), claimant, tuning)
                .then_some(Edit::Down { peer, incarnation, cause: Cause::Silent })
        });
        let is_ready = match &dated.request {
            _ if rival.is_some() && ousting.is_none() => false,
            _ if !claim.is_none_or(&mut is_first) => false,
            _ if dated.is_stale_from(view, *me) => false,
            request if pending.has_deadline(request) => is_announced,
            ChangeRequest::Down { peer, .. } => is_plausible && Some(*peer) != *me,
            request if pending.follows_loss(view, request) => false,
            request if request.is_restart() => {
                request.displaced(view).is_none_or(|(address, listed)| {
                    duplicate_checks.is_gone(cx, address, listed, tuning)
                })
            }
            ChangeRequest::Member {
                peer, member_request: MemberRequest::Stalled(true), ..
            } => stalls.contains(peer),
            request @ ChangeRequest::Admit { applicant, .. } if is_joiner(view, request) => {
                (view.roster_len() > 1 || sole.first_joiner.as_ref() == Some(&applicant.name))
                    && room.checked_sub(1).map(|left| room = left).is_some()
            }
            _ => true,
        };
        let peer = claim.filter(|_| dated.request.is_restart()).and_then(|it| view.find(it.0));
        if let Some(peer) = peer.filter(|it| held.contains(it)) {
            cx.mark("member-holds-empty-start-back");
            let incarnation = view.member(peer).and_then(|it| it.incarnation).filter(|_| is_ready);
            let down = |incarnation| Edit::Down { peer, incarnation, cause: Cause::EmptyFolder };
            edits.extend(incarnation.map(down));
        } else if is_ready && edits.len() < REQUESTS_PER_VIEW {
            edits.extend(pending.edit(view, &dated.request));
            edits.extend(dated.request.versions());
            edits.extend(dated.request.card());
            edits.extend(dated.request.anchor());
            ousted.extend(ousting);
            reaches.extend(dated.request.reach(view));
        }
    }
    let view = pcx.view;
    if edits.iter().any(|edit| makes_pin(view, edit)) && may_reuse_pins(pcx) {
        edits.insert(0, Edit::SkipPins(pcx.incarnation.0 as u32));
    }
    edits.extend(ousted);
    edits.extend_from_slice(planned);
    if let Some(left_out) = pcx.left_out.filter(|_| pcx.history.is_pending()) {
        // Too few processes may be listed for anybody to convict them.
        edits.extend(left_out.iter().filter_map(|&peer| {
            Some(Edit::Down {
                peer,
                incarnation: view.member(peer)?.incarnation?,
                cause: Cause::Silent,
            })
        }));
        edits.push(Edit::Skip(skip_target(cx, pcx.history.source(), view.version())));
    }
    if edits.is_empty() && !must_conclude {
        return None;
    }
    if edits.iter().any(|it| matches!(it, Edit::Admit { .. })) {
        edits.extend_from_slice(absent);
    }
    edits.extend(takeover(pcx, is_cold));
    let meets_start =
        |it: &Edit| matches!(it, Edit::Admit { .. } | Edit::Down { cause: Cause::EmptyFolder, .. });
    if view.rules() < RULES || is_cold && edits.iter().any(meets_start) {
        // A process's number is random, so no clone's proposer has it.
        let number = pcx.incarnation.0 ^ pcx.incarnation.0 >> 32 ^ view.version().0;
        edits.push(Edit::ColdStart(number as u32));
    }
    // Only the cold start makes them owed.
    edits.extend(reaches);
    // No process is admitted under older rules, so nothing else has to know them.
    if view.rules() < RULES {
        edits.insert(0, Edit::Rules(RULES));
    }
    let (change, next) = view.prepare(edits);
    let may_decide = view.roster_len().max(next.roster_len()) > 1
        || pcx.sole.may_act_alone
        || cx.bug("member-acts-alone-unbidden");
    let has_news = change.edits.iter().any(|edit| !matches!(edit, Edit::ColdStart(_)));
    (may_decide && (must_conclude || has_news)).then_some(change)
}
