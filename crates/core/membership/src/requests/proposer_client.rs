//! Finds the first peer in the succession that answers, and hands it the pending requests.

use super::PendingRequests;
use super::lateness::{Lateness, Sent};
use super::pending::PLANNER_SLOWDOWN;
use crate::Tuning;
use crate::addresses::Addresses;
use crate::wire::MembershipMessage;
use alloc::collections::BTreeSet;
use alloc::vec::Vec;
use selvedge_types::net::{LinkEvent, SocketAddr};
use selvedge_types::{Backoff, Cx, Duration, PeerId, Time};
use selvedge_view::View;

const REQUESTS_PER_SUBMISSION: usize = 4096;

/// Every rank that is tried costs a handshake, and in a large roster silence mostly means overload.
/// So the timeout doubles with each silence, up to this much for each member, and this often at
/// most.
const TIMEOUT_PER_MEMBER: Duration = Duration::from_millis(8);
const MOST_DOUBLINGS: u32 = 3;

/// An overloaded host still takes a dial, so only those that did not let more ranks be tried at
/// once: this many for each, up to a limit for one peer and another for the whole roster.
const RANKS_PER_DARK_HOST: usize = 4;
const MOST_RANKS: usize = 64;
const MOST_DIALS: usize = 16_384;

/// This many unreachable ranks suggest that the view's addresses are out of date.
const MANY_SILENT: usize = 32;

/// How many peers a proposer that gets no quorum asks to try as well.
const HELPERS: usize = 2;

/// The members, and where those are that have moved.
#[derive(Clone, Copy)]
pub(crate) struct AddressBook<'a> {
    pub view: &'a View,
    pub addresses: &'a Addresses,
}

/// A submission that has not been acknowledged.
struct Unacknowledged {
    sent: Sent,
    /// Later ranks that were greeted at the same time, and have not answered.
    greeted: Vec<SocketAddr>,
    deadline: Time,
    /// Otherwise it waits out its deadline even if the link breaks.
    is_urgent: bool,
    is_refused: bool,
}

/// Delivers requests, and knows whether this peer must propose them itself.
pub(crate) struct ProposerClient {
    /// Addresses that have failed to answer since there were last no requests.
    silent: BTreeSet<SocketAddr>,
    silences: u32,
    /// How many of the silent could not even be dialled, since a submission was last taken.
    dark: usize,
    unacknowledged: Option<Unacknowledged>,
    submissions: u64,
    lateness: Lateness,
    /// Picks the gatherer of a peer that has no id yet.
    draw: usize,
    /// Gathers this start's request in place of the first ranks, until it fails to answer.
    gatherer: Option<SocketAddr>,
    /// Who had the first rank among those not suspected, when that was last worked out.
    leader: Option<PeerId>,
    /// Whether that must be worked out again.
    is_stale: bool,
    /// Set when that is this peer, and kept until an earlier rank has taken its requests.
    leads: bool,
    repeat_at: Time,
    repeats: u32,
    /// Whose votes the view waits for, according to whoever last took this peer's requests.
    pub missing: Vec<PeerId>,
    /// Whether that peer said that the voters are a majority, which a list that is cut short can't show.
    pub is_majority_stuck: bool,
}

impl ProposerClient {
    pub fn new(draw: usize) -> ProposerClient {
        ProposerClient {
            draw,
            silent: BTreeSet::new(),
            silences: 0,
            dark: 0,
            unacknowledged: None,
            submissions: 0,
            lateness: Lateness::default(),
            gatherer: None,
            leader: None,
            is_stale: false,
            leads: false,
            repeat_at: Time::NEVER,
            repeats: 0,
            missing: Vec::new(),
            is_majority_stuck: false,
        }
    }

    pub fn deadline(&self) -> Time {
        self.unacknowledged.as_ref().map_or(Time::NEVER, |it| it.deadline).min(self.repeat_at)
    }

    /// Whether this peer is to propose its pending requests.
    pub fn leads(&self) -> bool {
        self.leads
    }

    /// Who is, as far as this peer knows.
    pub fn leader(&self) -> Option<PeerId> {
        self.leader
    }

    /// Whether nobody has answered for a while.
    pub fn is_lost(&self) -> bool {
        self.silences > MOST_DOUBLINGS
            || self.silent.len() > MANY_SILENT
            || (self.leads && !self.silent.is_empty())
    }

    pub fn is_suspect(
        &self,
        AddressBook { view, addresses }: AddressBook,
        pending: &PendingRequests,
        peer: PeerId,
    ) -> bool {
        pending.has_convicted(peer)
            || addresses.of(view, peer).is_none_or(|address| self.silent.contains(&address))
    }

    /// A member that has taken over the address of `peer` would answer in its place, and then hand
    /// the requests back.
    fn may_lead(&self, book: AddressBook, pending: &PendingRequests, peer: PeerId) -> bool {
        !self.is_suspect(book, pending, peer) && !book.addresses.is_taken_over(book.view, peer)
    }

    /// Gives every rank another chance.
    pub fn forgive(&mut self) {
        self.silent.clear();
        self.is_stale = true;
    }

    /// Starts over with the succession of a new view.
    pub fn on_view(&mut self) {
        self.forgive();
        self.leads = false;
        self.missing.clear();
        self.is_majority_stuck = false;
    }

    /// Notes that the peer at `address` has a view and is running.
    pub fn on_answer(&mut self, address: SocketAddr) {
        self.is_stale |= self.silent.remove(&address);
        if let Some(unacknowledged) = &mut self.unacknowledged {
            unacknowledged.greeted.retain(|&greeted| greeted != address);
        }
    }

    /// A start's request goes the way that a call has come. Its links are open, and all on it are running.
    pub fn on_delegated_call(&mut self, delegate: SocketAddr, pending: &mut PendingRequests) {
        if self.gatherer.is_none() {
            (self.gatherer, self.unacknowledged) = (Some(delegate), None);
            pending.refresh_all();
        }
    }

    /// The same for a delegate, which takes its proposer's word that the earlier ranks are silent.
    pub fn on_call_to_pass(&mut self, book: AddressBook, proposer: SocketAddr) {
        let ranks = book.view.succession().iter();
        let addresses = ranks.filter_map(|&peer| book.addresses.of(book.view, peer));
        if let Some(rank) = addresses.clone().position(|it| it == proposer) {
            self.silent.extend(addresses.take(rank));
            self.is_stale = true;
        }
    }

    pub fn on_taken(&mut self, now: Time, id: u64, missing: Vec<PeerId>, is_majority_stuck: bool) {
        self.lateness.on_acknowledged(now, id);
        // Even a late answer shows that ranks are slow and not dead, so no more are tried at once.
        (self.silences, self.dark) = (self.silences.min(MOST_DOUBLINGS), 0);
        if self.unacknowledged.take_if(|it| it.sent.id == id).is_some() {
            (self.silences, self.leads, self.missing) = (0, false, missing);
            self.is_majority_stuck = is_majority_stuck;
        }
    }

    pub fn on_unreachable(&mut self, now: Time, address: SocketAddr, event: LinkEvent) {
        let was_tried = self.silent.contains(&address)
            || self.unacknowledged.as_ref().is_some_and(|it| it.greeted.contains(&address));
        self.dark = self.dark.saturating_add(usize::from(was_tried && event == LinkEvent::Broken));
        if let Some(unacknowledged) =
            self.unacknowledged.as_mut().filter(|it| it.sent.to == address)
            && (event == LinkEvent::Refused || unacknowledged.is_urgent)
        {
            unacknowledged.greeted.clear();
            (unacknowledged.deadline, unacknowledged.is_refused) =
                (now, event == LinkEvent::Refused);
        }
    }

    /// Hands on what is due. Overload may add `timeout_slack` to an exchange.
    pub fn run(
        &mut self,
        cx: &mut Cx,
        AddressBook { view, addresses }: AddressBook,
        me: Option<PeerId>,
        pending: &mut PendingRequests,
        tuning: &Tuning,
        timeout_slack: Duration,
    ) {
        if pending.is_empty() {
            if self.repeat_at != Time::NEVER {
                *self = ProposerClient {
                    submissions: self.submissions,
                    lateness: self.lateness,
                    ..ProposerClient::new(self.draw)
                };
            }
            return;
        }
        if let Some(unacknowledged) = self.unacknowledged.take_if(|it| it.deadline <= cx.now) {
            cx.mark("member-petition-unanswered");
            self.silent.extend(unacknowledged.greeted.into_iter().chain([unacknowledged.sent.to]));
            self.gatherer.take_if(|it| *it == unacknowledged.sent.to);
            self.lateness.on_timeout(unacknowledged.sent);
            self.silences += u32::from(!unacknowledged.is_refused);
            pending.refresh_all();
        }
        if self.repeat_at <= cx.now {
            self.repeats = self.repeats.wrapping_add(1);
            let with_planners = self.repeats.is_multiple_of(PLANNER_SLOWDOWN);
            pending.refresh_own(with_planners);
            // Only the named proposer plans, so these requests bring no view that would clear its
            // name.
            if with_planners && pending.for_views().next().is_none() {
                self.forgive();
            }
            pending.reconsider(cx.now);
            (self.repeat_at, self.is_stale) = (Time::NEVER, true);
        }
        if self.repeat_at == Time::NEVER {
            self.repeat_at = cx.now + tuning.repeat;
        }
        if core::mem::take(&mut self.is_stale) || pending.has_fresh() {
            self.deliver(cx, AddressBook { view, addresses }, me, pending, tuning, timeout_slack);
        }
    }

    fn deliver(
        &mut self,
        cx: &mut Cx,
        AddressBook { view, addresses }: AddressBook,
        me: Option<PeerId>,
        pending: &mut PendingRequests,
        tuning: &Tuning,
        timeout_slack: Duration,
    ) {
        let ranks = view.succession();
        let will_do = |peer: PeerId| {
            Some(peer) == me || self.may_lead(AddressBook { view, addresses }, pending, peer)
        };
        let Some(first) = ranks.iter().position(|&peer| will_do(peer)) else {
            // A newcomer has tried everyone, and starts again at the next repeat.
            pending.take_fresh(usize::MAX);
            self.silences += 1;
            return self.silent.clear();
        };
        // A conviction must not wait behind a submission that is in no hurry.
        let is_urgent = pending.is_urgent();
        if is_urgent && self.unacknowledged.as_ref().is_some_and(|it| !it.is_urgent) {
            self.unacknowledged = None;
            pending.refresh_all();
        }
        if self.leader.replace(ranks[first]).is_some_and(|before| before != ranks[first]) {
            pending.refresh_all();
            self.unacknowledged = None;
        }
        if self.leader == me && !core::mem::replace(&mut self.leads, true) {
            pending.reconsider(cx.now);
        }
        if self.leader == me || self.unacknowledged.is_some() || !pending.has_fresh() {
            return;
        }
        // Requests that many peers make at once go by way of one of the first few ranks, which
        // gathers them, and by way of the next if that one is silent. The proposer could not open a
        // link to each, or send each a view.
        let earlier = |upto: usize| ranks[..upto].iter().take_while(|&&peer| Some(peer) != me);
        let gatherers = ranks.len().isqrt();
        let is_gathered = ranks.len() > tuning.direct_roster
            && earlier(gatherers).count() == gatherers
            && pending.is_leisurely();
        // A view mostly forgives the silent, so without the count a cut link would be tried for ever.
        let draw = me.map_or(self.draw, |me| me.0 as usize).wrapping_add(self.silences as usize);
        let start = if is_gathered { draw % gatherers } else { 0 };
        let turn = ranks[start..gatherers].iter().chain(&ranks[..start]).chain(&ranks[gatherers..]);

        let mut tried = turn
            .take_while(|&&peer| Some(peer) != me)
            .filter(|&&peer| self.may_lead(AddressBook { view, addresses }, pending, peer))
            .filter_map(|&peer| addresses.of(view, peer))
            .take(self.width(ranks.len()));
        let gatherer = self.gatherer.filter(|_| is_gathered);
        let Some(to) = gatherer.or_else(|| tried.next()) else { return };
        let greeted: Vec<_> = tried.filter(|_| gatherer.is_none()).collect();
        greeted.iter().for_each(|&address| MembershipMessage::Hello.send(cx, address));
        self.submissions += 1;
        let (id, requests) = (self.submissions, pending.take_fresh(REQUESTS_PER_SUBMISSION));
        let ages = pending.dates(cx.now, &requests, None);
        MembershipMessage::Submit { id, help: false, requests }.send_with(cx, to, &ages);
        let timeout = self.timeout(is_urgent, ranks.len(), tuning) + timeout_slack;
        let deadline = cx.now + timeout.max(self.lateness.least_timeout(cx.now, to));
        let sent = Sent { id, to, at: cx.now };
        self.unacknowledged =
            Some(Unacknowledged { sent, greeted, deadline, is_urgent, is_refused: false });
    }

    /// How long a rank may take to answer.
    fn timeout(&self, is_urgent: bool, roster: usize, tuning: &Tuning) -> Duration {
        let most = if is_urgent { Duration::ZERO } else { TIMEOUT_PER_MEMBER * roster as u32 };
        let doubled = Backoff::new(2 * tuning.timeout, MOST_DOUBLINGS - 1).wait(self.silences);
        doubled.min(most).max(tuning.timeout)
    }

    /// How many ranks are tried at once.
    fn width(&self, roster: usize) -> usize {
        let most = (MOST_DIALS / roster).min(MOST_RANKS);
        self.dark.saturating_mul(RANKS_PER_DARK_HOST).min(most).max(1)
    }

    /// Asks some of the next ranks after `me` to propose, since they may reach more of the roster.
    pub fn call_helpers(
        &self,
        cx: &mut Cx,
        AddressBook { view, addresses }: AddressBook,
        me: PeerId,
        pending: &PendingRequests,
    ) {
        let after = view.succession().iter().skip_while(|&&peer| peer != me).skip(1);
        let mut able: Vec<_> = after
            .filter(|&&peer| !self.is_suspect(AddressBook { view, addresses }, pending, peer))
            .take(4 * HELPERS)
            .collect();
        cx.rng.shuffle(&mut able);
        let requests = Vec::from_iter(pending.for_views().take(REQUESTS_PER_SUBMISSION).cloned());
        let ages = pending.dates(cx.now, &requests, None);
        let submission = MembershipMessage::Submit { id: 0, help: true, requests };
        for to in able.into_iter().take(HELPERS).filter_map(|&peer| addresses.of(view, peer)) {
            submission.send_with(cx, to, &ages);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::requests::{ChangeRequest, DatedRequest, Origin};
    use alloc::{boxed::Box, collections::VecDeque, format, vec};
    use selvedge_types::net::Endpoint;
    use selvedge_types::{FabricId, Incarnation, Outputs, Probe, Rng, TrustLevel};
    use selvedge_view::{Applicant, Founding, Grace, RULES};

    fn applicant(id: u16) -> Applicant {
        let (name, address) = (format!("p{id}").into(), ([127, 0, 0, 1], id).into());
        Applicant { name, site: "s".into(), address, weight: 1, kinds: vec![] }
    }

    fn admit(id: u16, start: u64) -> ChangeRequest {
        ChangeRequest::Admit {
            applicant: Box::new(applicant(id)),
            incarnation: Incarnation(start),
            predecessor: (start > 1).then(|| Incarnation(start - 1)),
            trust_level: TrustLevel::Doubted,
            rules: RULES,
            versions: vec![],
            card: None,
            anchor: None,
            has_address: true,
            is_empty: false,
            reach: None,
        }
    }

    /// How many ranks the last of 140 tries in 15 s if none answers. Dials fail after `dial_time`.
    fn ranks_tried(dial_time: Duration) -> usize {
        let (members, grace) = ((0..140).map(applicant).collect(), Grace::default());
        let founding = Founding { fabric: FabricId(1), slots: 8, members, declared: vec![], grace };
        let view = View::found(founding).unwrap();
        let view = view.prepare((0..140).filter_map(|id| admit(id, 1).edit(&view)).collect()).1;
        let (mut rng, probe, mut out) = (Rng::new(1), Probe::default(), Outputs::default());
        let (sender, rng, out) = (Default::default(), &mut rng, &mut out);
        let cx = &mut Cx { now: Time(0), wall_ms: 0, sender, rng, probe: &probe, out };
        let (mut proposer_client, mut pending, tuning) =
            (ProposerClient::new(0), PendingRequests::new(Default::default()), Tuning::default());
        let me = view.succession()[139];
        let dated = DatedRequest { view: view.version(), request: admit(me.0 as u16, 2) };
        pending.add(cx.now, &view, dated, cx.now.into(), Origin::Own, &tuning);
        let (mut dials, mut tried) = (VecDeque::new(), BTreeSet::new());
        while cx.now < Time(0) + Duration::from_secs(15) {
            while let Some((_, to)) = dials.pop_front_if(|(ends, _)| *ends <= cx.now) {
                proposer_client.on_unreachable(cx.now, to, LinkEvent::Broken);
            }
            proposer_client.run(
                cx,
                AddressBook { view: &view, addresses: &Addresses::default() },
                Some(me),
                &mut pending,
                &tuning,
                Duration::ZERO,
            );
            for send in cx.out.sends.drain(..) {
                let Endpoint::Peer(to) = send.to else { unreachable!() };
                dials.push_back((cx.now + dial_time, to));
                tried.insert(to);
            }
            cx.now = cx.now + Duration::from_millis(10);
        }
        tried.len()
    }

    #[test]
    fn slow_ranks_are_tried_one_by_one_and_dead_ones_by_the_dozen() {
        assert_eq!(ranks_tried(Duration::from_secs(3600)), 14);
        assert_eq!(ranks_tried(Duration::from_millis(3500)), 139);
    }
}
