//! Keeps a start on an empty folder from replacing the listed one while slots may wait for that.
//!
//! Its volume may only be late. Once a view had admitted it, the true folder would count as an old copy.
//! So it waits until no fellow holder is in doubt about a slot that they share, or an order names it.

use super::ProposerCx;
use crate::paxos::Votes;
use crate::requests::ChangeRequest;
use crate::wire::MembershipMessage;
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;
use selvedge_types::{Cx, Duration, Incarnation, PeerId, Time, TrustLevel};
use selvedge_view::{Cause, Member, State, View};

const ASK_EVERY: Duration = Duration::from_millis(250);
/// A start waits so long for a fellow that is off. That may be for good, and meanwhile it has no
/// part in a majority and its other slots have two copies.
const WAIT_FOR_BOOT: Duration = Duration::from_secs(60);

/// What members have said of the slots that they can't answer for.
#[derive(Default)]
pub(crate) struct Doubts {
    /// The holders of those slots, for each process that has answered.
    awaited: BTreeMap<Incarnation, Vec<PeerId>>,
    asked: BTreeMap<Incarnation, Time>,
}

impl Doubts {
    /// Says whether the answer is news.
    pub fn on_answer(&mut self, process: Incarnation, peers: Vec<PeerId>) -> bool {
        self.asked.contains_key(&process)
            && self.awaited.insert(process, peers.clone()) != Some(peers)
    }

    /// Whether `member` may be waiting for the folder of `peer`. If so, it is asked again.
    fn may_await(&mut self, cx: &mut Cx, member: &Member, peer: PeerId) -> bool {
        let Some(process) = member.incarnation else { return false };
        let may_await = self.awaited.get(&process).is_none_or(|peers| peers.contains(&peer));
        if may_await && self.asked.get(&process).is_none_or(|&at| cx.now - at >= ASK_EVERY) {
            self.asked.insert(process, cx.now);
            MembershipMessage::AskWhomItAwaits.send(cx, member.address);
        }
        may_await
    }
}

/// The members whose empty starts the next view must leave out. It `is_cold` if no majority of listed
/// processes is known to run, and has these `votes` so far.
pub(super) fn held_back(
    cx: &mut Cx,
    pcx: &mut ProposerCx,
    votes: Option<&Votes>,
    is_cold: bool,
) -> BTreeSet<PeerId> {
    let (view, pending, doubts) = (&**pcx.view, &*pcx.pending, &mut *pcx.doubts);
    let (mut restarts, mut empty) = (BTreeMap::new(), Vec::new());
    for dated in pending.for_views().take_while(|it| it.request.is_restart()) {
        if let ChangeRequest::Admit { applicant, trust_level, is_empty, .. } = &dated.request
            && let Some(peer) = view.find(&applicant.name)
        {
            restarts.insert(peer, *trust_level);
            empty.extend((*is_empty && *trust_level == TrustLevel::Blank).then_some(peer));
        }
    }
    // The order that begins a history has chosen its folders.
    if empty.is_empty() || pcx.history.is_pending() || cx.bug("empty-start-replaces-folder") {
        *doubts = Doubts::default();
        return BTreeSet::new();
    }
    let named = BTreeSet::from_iter(pending.declared_losses().filter_map(|name| view.find(name)));
    // The fellow holders' own requests may be a view late.
    let is_after_power_cut = is_cold
        && view.members().any(|(peer, member)| {
            let vote = votes.and_then(|it| it.trust_level_of(peer));
            let has_crashed = member.incarnation.is_some() && member.stop_token.is_none();
            restarts.get(&peer).copied().or(vote.filter(|_| has_crashed))
                == Some(TrustLevel::Doubted)
        });
    // Disks that fail in turn must not cost a running fabric its majority.
    let listed_up = empty.iter().filter(|&&peer| view.is_up(peer)).count();
    let has_vote_to_spare = is_cold || (view.up_count() - listed_up) * 2 > view.roster_len() + 2;
    let mut is_held = |peer: PeerId| {
        let Some(own) = view.member(peer).filter(|it| !it.lost && !named.contains(&peer)) else {
            return false;
        };
        let is_young = pending.applicant(&own.name).is_some_and(|it| cx.now - it.1 < WAIT_FOR_BOOT);
        let may_wait = is_young && !is_cold && !own.is_up() && !own.out;
        let mut is_in_doubt = |fellow: PeerId| {
            let Some(member) = view.member(fellow) else { return false };
            let has_restarted_since = member.has_restarted_since(own);
            match restarts.get(&fellow) {
                // Of two blank ones the first goes in, and can then say whether it needs the other.
                Some(TrustLevel::Blank) => fellow < peer,
                Some(&trust_level) => trust_level != TrustLevel::Trusted || has_restarted_since,
                None if may_wait && may_be_rebooting(member) && !named.contains(&fellow) => true,
                None if member.trust_level == TrustLevel::Blank && !has_vote_to_spare => false,
                None if has_restarted_since && member.is_up() => doubts.may_await(cx, member, peer),
                None => false,
            }
        };
        // Each is asked, so that one round of answers will do.
        let fellows = fellows(view, peer).into_iter();
        fellows.filter(|&it| is_in_doubt(it) || is_after_power_cut).count() > 0
    };
    empty.retain(|&peer| is_held(peer));
    // An order's view must leave a majority listed, or the next would need the order again.
    let is_needed = votes.filter(|_| !named.is_empty()).is_some_and(|votes| {
        let voters = empty.iter().filter(|&&peer| votes.has(peer)).count();
        votes.count().saturating_sub(voters) * 2 <= view.roster_len()
    });
    if is_needed { BTreeSet::new() } else { empty.into_iter().collect() }
}

/// Whether it is down and may soon be back in doubt. It has crashed, or was stopped on a blank folder,
/// as for mounting its volume.
fn may_be_rebooting(member: &Member) -> bool {
    use Cause::{Refused, Silent, SiteSilent, Stopped, Unacknowledged};
    match member.state {
        _ if member.out => false,
        State::Down(Refused | Silent | SiteSilent | Unacknowledged) => true,
        State::Down(Stopped) => member.trust_level == TrustLevel::Blank,
        _ => false,
    }
}

fn fellows(view: &View, peer: PeerId) -> BTreeSet<PeerId> {
    let holders = view.slots_of(peer).map(|slot| view.slot(slot).holders);
    holders.filter(|it| it.contains(&peer)).flatten().filter(|&it| it != peer).collect()
}
