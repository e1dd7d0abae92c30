//! A chain of views with a planner, in which every move becomes ready at once unless told not to.

use selvedge_types::net::{Sender, SocketAddr};
use selvedge_types::operation::Order;
use selvedge_types::*;
use selvedge_view::*;
use std::sync::Arc;

pub fn applicant(number: u32, site: u32) -> Applicant {
    Applicant {
        name: format!("p{number}").into(),
        site: format!("s{site}").into(),
        address: SocketAddr::from((number.to_be_bytes(), 7000)),
        weight: 1,
        kinds: vec!["list".into()],
    }
}

pub fn founded(peers: u32, sites: u32, slots: u32) -> View {
    let members = (0..peers).map(|number| applicant(number, number % sites)).collect();
    let (fabric, declared) = (FabricId(7), vec![("list".into(), 100)]);
    View::found(Founding { fabric, slots, members, declared, grace: Grace::default() }).unwrap()
}

pub fn role(number: u32) -> RoleId {
    RoleId::new("list", number).unwrap()
}

pub fn with_cx<T>(now: Time, out: &mut Outputs, act: impl FnOnce(&mut Cx) -> T) -> T {
    let (rng, probe, sender) = (&mut Rng::new(now.0), &Probe::default(), Sender::default());
    act(&mut Cx { now, wall_ms: 0, sender, rng, probe, out })
}

pub struct Fabric {
    pub view: Arc<View>,
    pub planner: Planner,
    pub now: Time,
    pub sites: u32,
    /// The peers that never say that a move is ready, or that they have caught up.
    pub slow: Vec<PeerId>,
    pub moves: usize,
    /// Who the first peers are, if not the usual applicants.
    pub cast: Vec<Applicant>,
    /// Every view from now on, if set.
    pub history: Option<Vec<Arc<View>>>,
}

impl Fabric {
    /// Every founder is up.
    pub fn new(peers: u32, sites: u32, slots: u32) -> Fabric {
        let mut fabric = Fabric { sites, ..Fabric::of(founded(peers, sites, slots)) };
        fabric.start(0..peers);
        fabric
    }

    pub fn of(view: View) -> Fabric {
        let (view, planner) = (Arc::new(view), Planner::new(Tuning::default()));
        let (slow, cast, history) = Default::default();
        Fabric { view, planner, now: Time(0), sites: 1, slow, moves: 0, cast, history }
    }

    /// Decides those of `edits` that apply, and returns how many do.
    pub fn decide(&mut self, edits: Vec<Edit>) -> usize {
        let (change, view) = self.view.prepare(edits);
        assert_eq!(self.view.apply(&change).as_ref(), Ok(&view));
        self.moves += change.edits.iter().filter(|e| matches!(e, Edit::FinishMove { .. })).count();
        self.view = Arc::new(view);
        self.history.iter_mut().for_each(|views| views.push(self.view.clone()));
        self.planner.on_view(self.now, &self.view);
        change.edits.len()
    }

    pub fn admission(&self, number: u32, trust_level: TrustLevel) -> Edit {
        let applicant = self.cast.get(number as usize).cloned();
        let applicant =
            Box::new(applicant.unwrap_or_else(|| self::applicant(number, number % self.sites)));
        let member = self.view.find(&applicant.name).and_then(|peer| self.view.member(peer));
        let predecessor = member.and_then(|member| member.incarnation);
        let incarnation = Incarnation(self.view.version().0);
        Edit::Admit { applicant, incarnation, predecessor, trust_level, rules: RULES }
    }

    pub fn start(&mut self, numbers: impl IntoIterator<Item = u32>) -> usize {
        self.decide(numbers.into_iter().map(|n| self.admission(n, TrustLevel::Doubted)).collect())
    }

    pub fn incarnation(&self, number: u32) -> Incarnation {
        self.view.member(PeerId(number)).and_then(|m| m.incarnation).unwrap_or_default()
    }

    pub fn failure(&self, number: u32) -> Edit {
        let (peer, incarnation) = (PeerId(number), self.incarnation(number));
        Edit::Down { peer, incarnation, cause: Cause::Silent }
    }

    pub fn kill(&mut self, numbers: impl IntoIterator<Item = u32>) {
        self.decide(numbers.into_iter().map(|number| self.failure(number)).collect());
    }

    pub fn order(&mut self, order: fn(SmolStr) -> Order, number: u32) {
        assert_eq!(self.decide(vec![Edit::Order(order(format!("p{number}").into()))]), 1);
    }

    /// Joins peers as fast as views admit them, until there are `total`.
    pub fn grow_to(&mut self, total: u32) {
        while self.view.id_limit() < total as usize {
            assert!(self.start(self.view.id_limit() as u32..total) > 0);
        }
    }

    pub fn run(&mut self, seconds: u64) {
        let end = self.now + Duration::from_secs(seconds);
        for _ in 0..100_000 {
            for slot in self.view.unusual_slots() {
                let SlotConfig { next, placed, .. } = self.view.slot(slot);
                let able = |peer: &PeerId| self.view.is_up(*peer) && !self.slow.contains(peer);
                for peer in next.into_iter().flatten().filter(able) {
                    self.planner.request_edit(
                        self.now,
                        &self.view,
                        peer,
                        MemberRequest::MoveReady { slot, placed },
                    );
                }
            }
            for (peer, member) in self.view.members().filter(|(it, _)| !self.slow.contains(it)) {
                self.planner.request_edit(
                    self.now,
                    &self.view,
                    peer,
                    MemberRequest::CaughtUp { since: member.since },
                );
                let request = MemberRequest::HandedOver { since: self.view.version() };
                self.planner.request_edit(self.now, &self.view, peer, request);
            }
            let lacking = self.slow.iter().copied().collect();
            let seen = self.view.version();
            self.planner.on_copies(self.now, CopyReports { seen, lacking, checked: seen });
            self.now = self.now.max(self.planner.deadline().min(end));
            if self.now == end {
                return;
            }
            let edits =
                with_cx(self.now, &mut Outputs::default(), |cx| self.planner.plan(cx, &self.view));
            if !edits.is_empty() {
                assert!(self.decide(edits) > 0, "the planner proposed only what does not apply");
            }
        }
        panic!("the planner never rests");
    }

    pub fn slots(&self) -> impl Iterator<Item = (SlotId, SlotConfig)> + '_ {
        (0..self.view.slot_count()).map(|slot| (SlotId(slot), self.view.slot(SlotId(slot))))
    }

    pub fn owners(&self) -> Vec<Option<PeerId>> {
        (0..600).map(|number| self.view.owner(&role(number))).collect()
    }

    /// No two copies of any slot share a site or a host, and nothing is at risk but the roster's
    /// majority, from the site and the host that are named.
    #[track_caller]
    pub fn assert_copies_apart(&self, site: Option<&str>, host: Option<&str>) {
        assert!(
            self.slots()
                .all(|(_, it)| it.holders.is_full() && self.view.crowding(&it.holders) == (0, 0, 0))
        );
        let all = self.view.slot_count();
        let risk = |what, name: &str| {
            let text = format!("the loss of {what} {name} would stop {all} of {all} slots");
            Risk { name: name.into(), slots_lost: 0, slots_stopped: all, text }
        };
        let (site, host) = (site.map(|it| risk("site", it)), host.map(|it| risk("host", it)));
        assert_eq!(*self.view.exposure(), Exposure { site, host, ..Exposure::default() });
    }

    #[track_caller]
    pub fn assert_at_target(&self) {
        for ((slot, mut config), mut goal) in self.slots().zip(self.view.target()) {
            config.holders.sort();
            goal.sort();
            assert_eq!((config.holders, config.next), (goal, None), "slot {slot}");
        }
    }
}
