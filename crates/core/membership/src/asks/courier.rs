//! Finds the first peer in the succession that answers, and hands it the asks on the desk.

use super::Desk;
use super::desk::PLANNER_SLOWDOWN;
use crate::Tuning;
use crate::wire::MembershipMessage;
use alloc::collections::BTreeSet;
use alloc::vec::Vec;
use selvedge_types::net::{Endpoint, LinkEvent, SocketAddr};
use selvedge_types::{Cx, Duration, PeerId, Time, ViewVersion};
use selvedge_view::View;

const ASKS_PER_PETITION: usize = 4096;

/// After each silence twice as many ranks are tried at once, up to two to the power of this.
const MOST_DOUBLINGS: u32 = 6;

/// In a larger roster, silence more likely means overload than a long run of dead ranks, and
/// every rank tried costs a handshake. So the patience doubles first, and then few are tried at once.
pub(crate) const LARGE_ROSTER: usize = 128;
const PATIENT_DOUBLINGS: u32 = 3;

/// An overloaded host still takes a dial, so each that did not lets this many more ranks be tried
/// at once, as long as the whole roster together would make no more dials than the limit.
const RANKS_PER_DARK_HOST: usize = 4;
const MOST_DIALS: usize = 16_384;

/// This many unreachable ranks suggest that the view's addresses are out of date.
const MANY_SILENT: usize = 32;

/// Those whom a view left out reach its maker within this time, and it need not search again.
const MEMORY: Duration = Duration::from_secs(30);

/// How many peers a proposer that gets no quorum asks to try as well.
const HELPERS: usize = 2;

/// A petition that has not been acknowledged.
struct Errand {
    id: u64,
    to: SocketAddr,
    /// Later ranks that were greeted at the same time, and have not answered.
    greeted: Vec<SocketAddr>,
    deadline: Time,
    /// Whether it may wait out its deadline even if the link breaks.
    is_patient: bool,
    is_refused: bool,
}

/// Delivers asks, and knows whether this peer must propose them itself.
pub(crate) struct Courier {
    /// Addresses that have failed to answer since there were last no asks.
    silent: BTreeSet<SocketAddr>,
    silences: u32,
    /// How many of the silent could not even be dialled, since a petition was last taken.
    dark: usize,
    /// While there are no asks: many that were silent before, and until when that counts.
    dead: Option<(BTreeSet<SocketAddr>, Time)>,
    errand: Option<Errand>,
    petitions: u64,
    /// Picks the gatherer of a peer that has no id yet.
    draw: usize,
    /// Who had the first rank among those not suspected, when that was last worked out.
    leader: Option<PeerId>,
    /// Whether that must be worked out again.
    is_stale: bool,
    /// Set when that is this peer, and kept until an earlier rank has taken its asks.
    leads: bool,
    repeat_at: Time,
    repeats: u32,
    /// What overload may add to an exchange.
    pub allowance: Duration,
    /// Whose votes the view waits for, according to whoever last took this peer's asks.
    pub missing: Vec<PeerId>,
}

impl Courier {
    pub fn new(draw: usize) -> Courier {
        Courier {
            draw,
            silent: BTreeSet::new(),
            silences: 0,
            dark: 0,
            dead: None,
            errand: None,
            petitions: 0,
            leader: None,
            is_stale: false,
            leads: false,
            repeat_at: Time::NEVER,
            repeats: 0,
            allowance: Duration::ZERO,
            missing: Vec::new(),
        }
    }

    pub fn deadline(&self) -> Time {
        self.errand.as_ref().map_or(Time::NEVER, |errand| errand.deadline).min(self.repeat_at)
    }

    /// Whether this peer is to propose the asks on its desk.
    pub fn leads(&self) -> bool {
        self.leads
    }

    /// Whether nobody has answered for a while.
    pub fn is_lost(&self) -> bool {
        self.is_among_the_dead() || (self.leads && !self.silent.is_empty())
    }

    /// Whether so many ranks have been silent, and none merely late, that they are probably dead.
    fn is_among_the_dead(&self) -> bool {
        self.silences > PATIENT_DOUBLINGS || self.silent.len() > MANY_SILENT
    }

    fn remembers(&self, view: &View) -> bool {
        view.roster_len() > LARGE_ROSTER && self.is_among_the_dead()
    }

    pub fn is_suspect(&self, view: &View, desk: &Desk, peer: PeerId) -> bool {
        desk.has_verdict_on(peer)
            || view.member(peer).is_none_or(|member| self.silent.contains(&member.address))
    }

    /// Gives every rank another chance.
    pub fn forgive(&mut self) {
        self.silent.clear();
        self.is_stale = true;
    }

    /// Starts over with the succession of `view`, which follows the version `before`.
    ///
    /// In a large roster it takes half a minute to get past dozens of dead ranks, and they keep
    /// their places until a verdict. So a view that says nothing new of them forgives only the first.
    pub fn on_view(&mut self, view: &View, before: ViewVersion) {
        let remembers = self.remembers(view);
        let is_unchanged = |peer| {
            view.proposer() != Some(peer)
                && view.member(peer).is_some_and(|it| it.is_up() && it.since <= before)
        };
        let stays = |at: &SocketAddr| view.peer_at(Endpoint::Peer(*at)).is_some_and(is_unchanged);
        self.silent.retain(|at| remembers && stays(at));
        self.dead.iter_mut().for_each(|(dead, _)| dead.retain(stays));
        (self.is_stale, self.leads) = (true, false);
        self.missing.clear();
    }

    /// Notes that the peer at `address` has a view and is running.
    pub fn on_answer(&mut self, address: SocketAddr) {
        self.is_stale |= self.silent.remove(&address);
        if let Some(errand) = &mut self.errand {
            errand.greeted.retain(|&greeted| greeted != address);
        }
    }

    pub fn on_taken(&mut self, id: u64, missing: Vec<PeerId>) {
        // Even a late answer shows that ranks are slow and not dead, so no more are tried at once.
        (self.silences, self.dark) = (self.silences.min(PATIENT_DOUBLINGS), 0);
        if self.errand.take_if(|errand| errand.id == id).is_some() {
            (self.silences, self.leads, self.missing) = (0, false, missing);
        }
    }

    pub fn on_unreachable(&mut self, now: Time, address: SocketAddr, event: LinkEvent) {
        let was_tried = self.silent.contains(&address)
            || self.errand.as_ref().is_some_and(|errand| errand.greeted.contains(&address));
        self.dark = self.dark.saturating_add(usize::from(was_tried && event == LinkEvent::Broken));
        if let Some(errand) = self.errand.as_mut().filter(|errand| errand.to == address)
            && (event == LinkEvent::Refused || !errand.is_patient)
        {
            errand.greeted.clear();
            (errand.deadline, errand.is_refused) = (now, event == LinkEvent::Refused);
        }
    }

    pub fn run(
        &mut self,
        cx: &mut Cx,
        view: &View,
        me: Option<PeerId>,
        desk: &mut Desk,
        tuning: &Tuning,
    ) {
        if desk.is_empty() {
            if self.repeat_at != Time::NEVER {
                let dead = (self.remembers(view))
                    .then(|| (core::mem::take(&mut self.silent), cx.now + MEMORY));
                *self = Courier { petitions: self.petitions, dead, ..Courier::new(self.draw) };
            }
            return;
        }
        if let Some((dead, _)) = self.dead.take().filter(|(_, until)| cx.now < *until) {
            self.silent = dead;
        }
        if let Some(errand) = self.errand.take_if(|errand| errand.deadline <= cx.now) {
            cx.mark("member-petition-unanswered");
            self.silent.extend(errand.greeted.into_iter().chain([errand.to]));
            self.silences += u32::from(!errand.is_refused);
            desk.refresh_all();
        }
        if self.repeat_at <= cx.now {
            self.repeats = self.repeats.wrapping_add(1);
            let with_planners = self.repeats.is_multiple_of(PLANNER_SLOWDOWN);
            desk.refresh_own(with_planners);
            // Only the named proposer plans, so these asks bring no view that would clear its name.
            if with_planners && desk.for_views().next().is_none() {
                self.forgive();
            }
            desk.reconsider(cx.now);
            (self.repeat_at, self.is_stale) = (Time::NEVER, true);
        }
        if self.repeat_at == Time::NEVER {
            self.repeat_at = cx.now + tuning.repeat;
        }
        if core::mem::take(&mut self.is_stale) || desk.has_fresh() {
            self.deliver(cx, view, me, desk, tuning);
        }
    }

    fn deliver(
        &mut self,
        cx: &mut Cx,
        view: &View,
        me: Option<PeerId>,
        desk: &mut Desk,
        tuning: &Tuning,
    ) {
        let ranks = view.succession();
        let will_do = |peer: PeerId| Some(peer) == me || !self.is_suspect(view, desk, peer);
        let Some(first) = ranks.iter().position(|&peer| will_do(peer)) else {
            // A newcomer has tried everyone, and starts again at the next repeat.
            desk.take_fresh(usize::MAX);
            self.silences += 1;
            return self.silent.clear();
        };
        // A verdict must not wait behind a petition that is in no hurry.
        if self.errand.as_ref().is_some_and(|errand| errand.is_patient)
            && desk.arrivals.is_some_and(|arrivals| arrivals.is_urgent)
            && desk.for_views().any(|dated| dated.ask.is_urgent())
        {
            self.errand = None;
            desk.refresh_all();
        }
        if self.leader.replace(ranks[first]).is_some_and(|before| before != ranks[first]) {
            desk.refresh_all();
            self.errand = None;
        }
        if self.leader == me && !core::mem::replace(&mut self.leads, true) {
            desk.reconsider(cx.now);
        }
        if self.leader == me || self.errand.is_some() || !desk.has_fresh() {
            return;
        }
        // Asks that many peers make at once go by way of one of the first few ranks, which
        // gathers them, and by way of the next if that one is silent. The proposer could not
        // open a link to each, or send each a view.
        let earlier = |upto: usize| ranks[..upto].iter().take_while(|&&peer| Some(peer) != me);
        let gatherers = ranks.len().isqrt();
        let is_gathered = ranks.len() > tuning.direct_roster
            && earlier(gatherers).count() == gatherers
            && desk.is_leisurely();
        // A view mostly forgives the silent, so without the count a cut link would be tried for ever.
        let draw = me.map_or(self.draw, |me| me.0 as usize).wrapping_add(self.silences as usize);
        let start = if is_gathered { draw % gatherers } else { 0 };
        let turn = ranks[start..gatherers].iter().chain(&ranks[..start]).chain(&ranks[gatherers..]);

        let is_large = ranks.len() > LARGE_ROSTER;
        let is_patient = desk.is_patient(view);
        let (width, waits) = match is_patient {
            true => (
                self.silences.saturating_sub(PATIENT_DOUBLINGS).min(PATIENT_DOUBLINGS),
                (self.silences + 1).min(PATIENT_DOUBLINGS),
            ),
            false => {
                (self.silences.min(if is_large { PATIENT_DOUBLINGS } else { MOST_DOUBLINGS }), 0)
            }
        };
        // A small roster's patience does not double, so overload would have it greet every rank.
        let may_wait = !is_large && !desk.for_views().any(|dated| dated.ask.is_urgent());
        let allowance = if may_wait { self.allowance } else { Duration::ZERO };
        let deadline = cx.now + tuning.patience * (1 << waits) + allowance;
        let most = (MOST_DIALS / ranks.len()).min(1 << MOST_DOUBLINGS);
        let count = self.dark.saturating_mul(RANKS_PER_DARK_HOST).min(most).max(1 << width);
        let mut addresses = turn
            .take_while(|&&peer| Some(peer) != me)
            .filter(|&&peer| !self.is_suspect(view, desk, peer))
            .filter_map(|&peer| Some(view.member(peer)?.address))
            .take(count);
        let Some(to) = addresses.next() else { return };
        let greeted: Vec<_> = addresses.collect();
        greeted.iter().for_each(|&address| MembershipMessage::Hello.send(cx, address));
        self.petitions += 1;
        let (id, asks) = (self.petitions, desk.take_fresh(ASKS_PER_PETITION));
        MembershipMessage::Petition { id, help: false, asks }.send(cx, to);
        self.errand = Some(Errand { id, to, greeted, deadline, is_patient, is_refused: false });
    }

    /// Asks some of the next ranks after `me` to propose, since they may reach more of the roster.
    pub fn call_helpers(&self, cx: &mut Cx, view: &View, me: PeerId, desk: &Desk) {
        let after = view.succession().iter().skip_while(|&&peer| peer != me).skip(1);
        let mut able: Vec<_> =
            after.filter(|&&peer| !self.is_suspect(view, desk, peer)).take(4 * HELPERS).collect();
        cx.rng.shuffle(&mut able);
        let asks = desk.for_views().take(ASKS_PER_PETITION).cloned().collect();
        let petition = MembershipMessage::Petition { id: 0, help: true, asks };
        for member in able.into_iter().take(HELPERS).filter_map(|&peer| view.member(peer)) {
            petition.send(cx, member.address);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::asks::{Ask, Dated, Origin};
    use alloc::{boxed::Box, format, vec};
    use selvedge_types::{FabricId, Incarnation, Outputs, Probe, Rng, Standing};
    use selvedge_view::{Applicant, Founding, Grace, RULES};

    fn applicant(id: u16) -> Applicant {
        let (name, address) = (format!("p{id}").into(), ([127, 0, 0, 1], id).into());
        Applicant { name, site: "s".into(), address, weight: 1, kinds: vec![] }
    }

    fn admit(id: u16, start: u64) -> Ask {
        Ask::Admit {
            applicant: Box::new(applicant(id)),
            incarnation: Incarnation(start),
            predecessor: (start > 1).then(|| Incarnation(start - 1)),
            standing: Standing::Doubted,
            rules: RULES,
        }
    }

    fn after(view: &View, asks: impl IntoIterator<Item = Ask>) -> View {
        view.prepare(asks.into_iter().filter_map(|ask| ask.edit(view)).collect()).1
    }

    /// How long rank 50 takes to lead for `ask`, if no earlier rank answers.
    fn search(courier: &mut Courier, view: &View, start: Time, ask: Ask) -> Duration {
        let (mut rng, probe, mut out) = (Rng::new(1), Probe::default(), Outputs::default());
        let (sender, rng, out) = (Default::default(), &mut rng, &mut out);
        let cx = &mut Cx { now: start, wall_ms: 0, sender, rng, probe: &probe, out };
        let (mut desk, tuning, me) = (Desk::new(), Tuning::default(), Some(PeerId(50)));
        courier.run(cx, view, me, &mut desk, &tuning);
        desk.add(start, view, Dated { view: view.version(), ask }, Origin::Own, &tuning);
        loop {
            courier.run(cx, view, me, &mut desk, &tuning);
            if courier.leads() {
                return cx.now - start;
            }
            cx.now = courier.deadline();
        }
    }

    #[test]
    fn a_long_run_of_dead_ranks_is_not_searched_again_after_each_view() {
        let (members, grace) = ((0..140).map(applicant).collect(), Grace::default());
        let founding = Founding { fabric: FabricId(1), slots: 8, members, declared: vec![], grace };
        let view = after(&View::found(founding).unwrap(), (0..140).map(|id| admit(id, 1)));
        let mut courier = Courier::new(0);
        let first = search(&mut courier, &view, Time(0), admit(100, 2));
        assert!(first > Duration::from_secs(25));

        let next = after(&view, [admit(100, 2), admit(7, 2)]);
        courier.on_view(&next, view.version());
        let is_suspect = |id| courier.is_suspect(&next, &Desk::new(), PeerId(id));
        assert_eq!([0, 7, 8].map(is_suspect), [false, false, true]);
        let second = search(&mut courier, &next, Time(0) + first, admit(101, 2));
        assert!(second < Duration::from_secs(1));
    }
}
