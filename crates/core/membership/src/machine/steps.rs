//! Adopting a view, and the work that follows any input.

use super::Membership;
use crate::Notice;
use crate::asks::{Ask, Dated, Origin, may_come_up};
use crate::folder::Recovered;
use crate::lead::Lead;
use crate::presence::Ending;
use crate::tree::Relay;
use crate::voter::Voter;
use crate::wire::MembershipMessage as Message;
use alloc::{format, string::String, sync::Arc};
use selvedge_types::net::Sender;
use selvedge_types::{Bytes, Cx, Duration, Event, Time};
use selvedge_view::{Followed, Planner, View};

/// A newcomer says that no seed answers after this many greetings, and then ever less often.
const GREETINGS_BEFORE_WARNING: usize = 16;

/// How often a process that has a view, and is not admitted, says why.
pub(super) const COMPLAIN_EVERY: Duration = Duration::from_secs(15);

impl Membership {
    pub(super) fn on_recovered(&mut self, cx: &mut Cx, recovered: Recovered) {
        let identity = &mut self.presence.identity;
        identity.seeds.retain(|&seed| seed != identity.address);
        cx.rng.shuffle(&mut identity.seeds);
        self.greet_at = cx.now;
        let Some(view) = recovered.view else {
            if identity.seeds.is_empty() {
                let cause = "the data folder holds no view, and there is no seed to get one from";
                self.halt(cx, cause.into());
            }
            return;
        };
        self.follower.start_from(view.clone());
        self.adopt(cx, view, true);
        self.adopted_at = None;
        if let Some((_, acceptor)) = recovered.vote.filter(|vote| vote.0 == self.next_version()) {
            self.voter = Voter::resume(acceptor);
        }
    }

    /// Takes the notices of the follower and the failure detector.
    #[inline]
    pub(super) fn drain(&mut self, cx: &mut Cx) {
        self.follow(cx);
        while let Some(notice) = self.watch.poll().filter(|_| !self.is_halted) {
            match notice {
                selvedge_watch::Notice::Proof => self.notices.push_back(Notice::Proof),
                selvedge_watch::Notice::Unanswered(peer) => {
                    self.notices.push_back(Notice::Unanswered(peer));
                }
                selvedge_watch::Notice::Down { peers, cause } => {
                    for (peer, incarnation) in peers {
                        self.ask(cx, Ask::Down { peer, incarnation, cause }, Origin::Passing);
                    }
                }
            }
        }
    }

    /// Adopts the follower's new views.
    fn follow(&mut self, cx: &mut Cx) {
        while let Some(followed) = self.follower.poll().filter(|_| !self.is_halted) {
            match followed {
                Followed::View { view, change } => {
                    let skipped = change.is_none();
                    if !matches!(self.presence.ending, Ending::Closing(_) | Ending::Closed) {
                        self.folder.record_view(cx, &view, change);
                    }
                    self.adopt(cx, view, skipped);
                }
                Followed::Diverged(cause) => self.diverge(cx, cause),
                Followed::Foreign { from, .. } => {
                    cx.warn(format!("the process at {from:?} belongs to another fabric"));
                }
            }
        }
    }

    fn diverge(&mut self, cx: &mut Cx, cause: String) {
        self.halt(cx, format!("this peer stops serving, as it disagrees with the fabric: {cause}"));
    }

    /// Adopts the encoded change that was chosen for the next version.
    pub(super) fn learn(&mut self, cx: &mut Cx, encoded: Bytes) {
        self.follower.adopt(cx, encoded);
        self.follow(cx);
    }

    fn adopt(&mut self, cx: &mut Cx, view: Arc<View>, skipped: bool) {
        if let Err(cause) = self.presence.on_view(&view, &mut self.notices) {
            return self.halt(cx, cause);
        }
        let me = self.me();
        cx.sender = Sender { peer: me, view: view.version(), ..cx.sender };
        cx.emit(Event::ViewAdopted { version: view.version(), digest: view.digest() });
        (self.view, self.adopted_at, self.work_at) = (Some(view.clone()), Some(cx.now), Time(0));
        (self.voter, self.relay, self.lead) = (Voter::default(), Relay::default(), Lead::default());
        self.help_until = Time(0);
        self.desk.on_view(cx.now, &view);
        self.courier.on_view();
        self.roll_calls.tidy(cx.now, &self.tuning);
        if me.is_none() || view.proposer() != me {
            self.planner = None;
        } else {
            let planner = self.planner.get_or_insert_with(|| {
                self.desk.refresh_all();
                Planner::new(self.tuning.view)
            });
            planner.on_view(cx.now, &view);
        }
        self.ask_for_needs(cx);
        self.watch.on_view(cx, view.clone(), me);
        if self.presence.is_released(&view) {
            self.on_released(cx, &view);
        }
        self.notices.push_back(Notice::View { view, skipped });
    }

    pub(super) fn ask(&mut self, cx: &mut Cx, ask: Ask, origin: Origin) {
        if let Some(view) = &self.view {
            self.desk.add(cx.now, view, Dated { view: view.version(), ask }, origin, &self.tuning);
            self.work_at = Time(0);
        }
    }

    pub(super) fn ask_for_needs(&mut self, cx: &mut Cx) {
        let need = self.view.as_ref().and_then(|view| self.presence.needs(cx, view, &self.folder));
        need.into_iter().for_each(|ask| self.ask(cx, ask, Origin::Own));
    }

    /// Does whatever is due, and works out when something next will be.
    pub(super) fn work(&mut self, cx: &mut Cx) {
        if self.timer <= cx.now {
            self.watch.on_timer(cx.now, cx.now - self.timer);
        }
        let next = self.next_version();
        let mut due = self.greet(cx);
        if let Some(view) = self.view.clone() {
            if !matches!(self.presence.ending, Ending::Closing(_) | Ending::Closed) {
                self.folder.mend(&view, &self.voter.acceptor);
            }
            if let Some(summons) = self.early_call.take_if(|call| call.topic.version <= next) {
                self.on_call(cx, summons);
            }
            self.voter.release(cx, self.folder.journal.durable());
            self.relay.flush(cx);
            self.desk.sweep(cx.now);
            self.explain_wait(cx, &view);
            due = due.min(self.seek_return(cx, &view)).min(self.bid_farewell(cx, &view));
            let (id, allowance) = (self.presence.id, self.watch.allowance());
            self.courier.run(cx, &view, id, &mut self.desk, &self.tuning, allowance);
            due = due.min(self.propose(cx, &view)).min(self.press_decisions(cx));
            due = due.min(self.relay.deadline()).min(self.desk.sweep_at);
            due = due.min(self.courier.deadline());
        }
        due = due.min(self.wind_down(cx));
        // A new view is more work. Anything else that is due at once can wait for a tick.
        let soonest = Time(cx.now.0 + 1);
        self.work_at = if self.next_version() == next { due.max(soonest) } else { Time(0) };
        self.timer = if self.work_at > soonest { self.work_at } else { Time::NEVER };
    }

    fn explain_wait(&mut self, cx: &mut Cx, view: &View) {
        if self.presence.was_admitted || cx.now < self.complain_at {
            return;
        }
        self.complain_at = cx.now + COMPLAIN_EVERY;
        let edit = self.presence.needs(cx, view, &self.folder).and_then(|ask| ask.edit(view));
        let cause = match edit.map(|edit| view.check(&edit)) {
            None => "its start is not on its disk",
            Some(Err(cause)) => cause,
            Some(Ok(())) => "too few members have voted",
        };
        cx.warn(format!("this peer is not admitted yet, because {cause}"));
    }

    /// Asks to come up while this process is marked down and its observers would let it stay.
    fn seek_return(&mut self, cx: &mut Cx, view: &View) -> Time {
        let me = self.me().filter(|&me| view.member(me).is_some_and(may_come_up));
        let Some(peer) = me.filter(|_| self.presence.ending == Ending::No) else {
            return Time::NEVER;
        };
        if self.return_at <= cx.now {
            self.return_at = cx.now + self.tuning.patience / 4;
            if self.watch.may_return(cx.now) {
                let incarnation = self.presence.incarnation;
                self.ask(cx, Ask::Up { peer, incarnation }, Origin::Own);
            } else {
                self.drop_own(|ask| matches!(ask, Ask::Up { .. }));
            }
        }
        self.return_at
    }

    /// Greets a seed while this peer has no view, or nobody in its view answers.
    fn greet(&mut self, cx: &mut Cx) -> Time {
        let seeds = &self.presence.identity.seeds;
        if seeds.is_empty() || (self.view.is_some() && !self.courier.is_lost()) {
            return Time::NEVER;
        }
        if self.greet_at <= cx.now {
            Message::Hello.send(cx, seeds[self.greetings % seeds.len()]);
            self.greetings += 1;
            let is_early = self.view.is_none() && self.greetings < GREETINGS_BEFORE_WARNING;
            let pause = if is_early { self.tuning.patience / 2 } else { self.tuning.repeat };
            self.greet_at = cx.now + pause;
            if self.view.is_none() && !is_early && self.greetings.is_power_of_two() {
                cx.warn(format!("still waiting for a view from the seeds {seeds:?}"));
            }
        }
        self.greet_at
    }

    fn wind_down(&mut self, cx: &mut Cx) -> Time {
        let (ending, notice) = match self.presence.ending {
            Ending::Asked(until) if until <= cx.now => (Ending::Free, Notice::MayStop),
            Ending::Closing(until) if until <= cx.now || self.folder.is_settled() => {
                (Ending::Closed, Notice::Closed)
            }
            Ending::Asked(until) | Ending::Closing(until) => return until,
            _ => return Time::NEVER,
        };
        self.presence.ending = ending;
        self.notices.push_back(notice);
        Time::NEVER
    }
}
