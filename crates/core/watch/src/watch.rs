//! The state machine, which routes each input to the parts that it concerns.

use crate::contact::{Confirmer, Desk, Grade, Holder, Poller, Prover, Question};
use crate::detect::{Duties, Judge, Observer, Parole, Prober, Sentry, judges};
use crate::post::{Post, group};
use crate::sleep::Sleep;
use crate::strain::Strain;
use crate::{Tuning, WatchMessage};
use alloc::{boxed::Box, collections::BTreeSet, sync::Arc, vec::Vec};
use core::mem;
use selvedge_types::net::{Ack, Endpoint, Envelope, LinkEvent, SocketAddr, WireError};
use selvedge_types::{Cx, Duration, Incarnation, PeerId, SiteId, Time, ViewVersion};
use selvedge_view::{Cause, View};

/// A timer that fires this late shows that the process was stalled.
const STALL: Duration = Duration::from_millis(50);

/// What the watch tells its owner.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notice {
    /// A verdict. It arises at each of the first few up peers of the succession, and again about
    /// once a second until a view reflects it.
    Down {
        /// Who is gone.
        peers: Vec<(PeerId, Incarnation)>,
        /// The evidence.
        cause: Cause,
    },
    /// [`Watch::proven_since`] or [`Watch::current_at`] has moved on.
    Proof,
    /// Confirmations have long waited for the next view, which peers have voted for.
    Undecided,
    /// This peer will soon be accused, unless some way to it is found.
    Unanswered(PeerId),
}

/// One peer's failure detector and proof of majority contact.
#[derive(Clone)]
pub struct Watch {
    tuning: Tuning,
    /// Present while the view lists this process, up or down.
    listed: Option<Box<Listed>>,
    /// The strain until then.
    strain: Strain,
}

#[derive(Clone)]
struct Listed {
    post: Post,
    holder: Holder,
    prover: Prover,
    poller: Poller,
    desk: Desk,
    confirmer: Confirmer,
    /// The prover and the desk for others' confirmations.
    notary: (Prover, Desk),
    sleep: Sleep,
    observer: Observer,
    parole: Parole,
    prober: Prober,
    sentries: Vec<Sentry>,
    /// Sites that a former sentry here accused and never heard again.
    unheard: BTreeSet<SiteId>,
    judge: Judge,
    minds_group: bool,
    /// The judges that it keeps links to, and when it next uses those links.
    warm: (Vec<PeerId>, Time),
    deadline: Time,
    /// Whether the deadline was still to come when it was set.
    is_waiting: bool,
    new_proof: bool,
}

impl Watch {
    /// A watch that does nothing until a view lists its peer.
    pub fn new(tuning: Tuning) -> Watch {
        Watch { tuning, listed: None, strain: Strain::default() }
    }

    /// Takes a new view. `me` is set while that view lists this very process, up or down.
    pub fn on_view(&mut self, cx: &mut Cx, view: Arc<View>, me: Option<PeerId>) {
        self.listed.take_if(|listed| Some(listed.post.me) != me);
        let Some(me) = me else { return };
        let listed = self.listed.get_or_insert_with(|| {
            let mut post = Post::new(cx, view.clone(), me, self.tuning.clone());
            post.strain = mem::take(&mut self.strain);
            Box::new(Listed::new(post, cx.now))
        });
        listed.step(cx, |listed, cx| listed.on_view(cx, view));
    }

    /// Takes a frame of [`Protocol::Watch`](selvedge_types::net::Protocol::Watch).
    pub fn on_frame(
        &mut self,
        cx: &mut Cx,
        from: Endpoint,
        envelope: Envelope,
    ) -> Result<(), WireError> {
        let message = envelope.message()?;
        if let (Some(listed), Some(peer)) = (&mut self.listed, envelope.sender.peer) {
            let sender = (peer, envelope.sender.view);
            listed.post.newest = listed.post.newest.max(sender.1);
            listed.step(cx, |listed, cx| listed.on_message(cx, from, sender, message));
        }
        Ok(())
    }

    /// Takes news of a link.
    pub fn on_link(&mut self, cx: &mut Cx, to: Endpoint, event: LinkEvent) {
        if let Some(listed) = &mut self.listed {
            listed.step(cx, |listed, cx| listed.on_link(cx, to, event));
        }
    }

    /// Takes the adapter's report on a probe link.
    pub fn on_ack(&mut self, cx: &mut Cx, to: SocketAddr, ack: Ack) {
        if let Some(listed) = &mut self.listed {
            listed.step(cx, |it, cx| it.prober.on_ack(cx, &mut it.post, &mut it.holder, to, ack));
        }
    }

    /// Probes `peer` now, and watches it until it answers.
    pub fn suspect(&mut self, cx: &mut Cx, peer: PeerId) {
        if let Some(listed) = &mut self.listed {
            listed.step(cx, |listed, cx| listed.observer.suspect(cx, &mut listed.post, peer));
        }
    }

    /// Asks for a proof that begins now or later. Calls close together share one.
    pub fn want_proof(&mut self, cx: &mut Cx) {
        if let Some(listed) = &mut self.listed {
            listed.step(cx, |listed, cx| listed.holder.want(&listed.post, cx.now));
        }
    }

    /// Asks that [`Watch::current_at`] reach `moment`, which has passed.
    pub fn confirm(&mut self, cx: &mut Cx, moment: Time) {
        if let Some(listed) = &mut self.listed {
            listed.step(cx, |listed, cx| listed.confirmer.want(cx.now, moment));
        }
    }

    /// Notes that this process has voted for `version`. Call it before the next input.
    pub fn on_vote(&mut self, version: ViewVersion) {
        if let Some(Listed { post, .. }) = self.listed.as_deref_mut() {
            assert_eq!(version.0 - 1, post.view.version().0, "a peer votes on the next view only");
            post.voted = version;
        }
    }

    /// Voids all proofs if the wall clock shows a sleep that the monotonic clock has missed. Call it
    /// before each input.
    pub fn check_clocks(&mut self, cx: &mut Cx) {
        if let Some(listed) = &mut self.listed
            && listed.sleep.has_ended(cx)
            && !cx.bug("watch-misses-sleep")
        {
            cx.mark("watch-slept");
            listed.step(cx, Listed::void_proofs);
        }
    }

    /// Notes how `late` one of the owner's timers fired. The watch has none until it is listed.
    pub fn on_timer(&mut self, now: Time, late: Duration) {
        if self.listed.is_none() {
            self.strain.on_timer(now, late);
        }
    }

    /// Runs what is due.
    pub fn tick(&mut self, cx: &mut Cx) {
        if let Some(listed) = &mut self.listed {
            while listed.deadline <= cx.now {
                listed.step(cx, Listed::tick);
            }
        }
    }

    /// Ends a batch of inputs by starting the work that they called for.
    pub fn flush(&mut self, cx: &mut Cx) {
        self.tick(cx);
    }

    /// When the next tick is wanted.
    pub fn deadline(&self) -> Time {
        self.listed.as_ref().map_or(Time::NEVER, |listed| listed.deadline)
    }

    /// The next notice.
    pub fn poll(&mut self) -> Option<Notice> {
        let listed = self.listed.as_mut()?;
        let notice = listed.judge.poll().or_else(|| listed.observer.poll().map(Notice::Unanswered));
        let notice = notice.or_else(|| mem::take(&mut listed.new_proof).then_some(Notice::Proof));
        notice.or_else(|| {
            mem::take(&mut listed.notary.0.awaits_decision).then_some(Notice::Undecided)
        })
    }

    /// What this machine's overload may add to an exchange with another peer.
    pub fn allowance(&self) -> Duration {
        self.listed.as_ref().map_or(self.strain.allowance(), |listed| listed.post.allowance())
    }

    /// Whether more than half of the roster was in two-way reach within the last 3 s.
    pub fn has_majority(&self, now: Time) -> bool {
        self.listed.as_ref().is_some_and(|listed| listed.holder.has_majority(now))
    }

    /// The latest moment before which no view newer than this peer's was decided. It is right
    /// whatever any clock does.
    pub fn current_at(&self) -> Option<Time> {
        self.listed.as_ref()?.confirmer.current_at()
    }

    /// When the newest complete proof began.
    pub fn proven_since(&self) -> Option<Time> {
        self.listed.as_ref()?.holder.proven_since()
    }

    /// Whether this peer, if it is listed as down, could come up without being accused again.
    /// A fabric with no majority of up peers needs everyone, and may have no judge left.
    pub fn may_return(&self, now: Time) -> bool {
        self.listed.as_ref().is_some_and(|listed| {
            let Listed { post, holder, observer, parole, .. } = &**listed;
            post.view.up_count() * 2 <= post.view.roster_len()
                || parole.is_granted(post, holder, observer, now)
        })
    }
}

impl Listed {
    fn new(post: Post, now: Time) -> Listed {
        Listed {
            post,
            holder: Holder::default(),
            prover: Prover::default(),
            poller: Poller::default(),
            desk: Desk::default(),
            confirmer: Confirmer::default(),
            notary: (Prover::default(), Desk::of(Grade::Confirmation)),
            sleep: Sleep::default(),
            observer: Observer::default(),
            parole: Parole::default(),
            prober: Prober::default(),
            sentries: Vec::new(),
            unheard: BTreeSet::new(),
            judge: Judge::default(),
            minds_group: false,
            warm: (Vec::new(), Time::NEVER),
            deadline: now,
            is_waiting: false,
            new_proof: false,
        }
    }

    /// Runs `input`, and then whatever it sent to this same peer.
    fn step(&mut self, cx: &mut Cx, input: impl FnOnce(&mut Listed, &mut Cx)) {
        let late = cx.now - self.deadline;
        if self.is_waiting && self.deadline <= cx.now {
            self.post.strain.on_timer(cx.now, late);
        }
        if late > STALL {
            // What arrived during the stall may still be queued, so it gets time to be read.
            cx.mark("watch-own-stall");
            let span = late + late.min(STALL * 6);
            self.observer.discount(cx.now, span);
            self.holder.discount(cx.now, span);
            self.prover.discount(cx.now, span);
            self.confirmer.discount(cx.now, span);
            self.notary.0.discount(cx.now, span);
            self.sentries.iter_mut().for_each(|sentry| sentry.discount(span));
        }
        input(self, cx);
        while let Some(message) = self.post.loopback.pop_front() {
            if let Some(from) = self.post.view.endpoint(self.post.me) {
                self.on_message(cx, from, (self.post.me, self.post.view.version()), message);
            }
        }
        let proofs = self.holder.deadline().min(self.prover.deadline()).min(self.poller.deadline());
        let proofs = proofs.min(self.confirmer.deadline()).min(self.notary.0.deadline());
        let others =
            proofs.min(self.observer.deadline()).min(self.prober.deadline()).min(self.warm.1);
        self.deadline =
            self.sentries.iter().map(Sentry::deadline).fold(others, Time::min).max(cx.now);
        self.is_waiting = self.deadline > cx.now;
    }

    /// Forgets all evidence whose age this peer's clock would understate.
    fn void_proofs(&mut self, cx: &mut Cx) {
        self.post.void_stamps(cx);
        self.holder.void(cx.now);
        (self.prover, self.poller, self.desk) = Default::default();
    }

    fn on_view(&mut self, cx: &mut Cx, view: Arc<View>) {
        let post = &mut self.post;
        let old = mem::replace(&mut post.view, view);
        assert!(old.version() <= post.view.version(), "views never go back");
        post.newest = post.newest.max(post.view.version());
        self.new_proof |= self.confirmer.on_view(post, &old, cx.now);
        self.notary.1.on_view(post);
        self.notary.0.on_view(cx, post, &mut self.notary.1, &old);
        self.desk.on_view(post);
        self.prover.on_view(cx, post, &mut self.desk, &old);
        let duties = Duties::of(post);
        self.holder.on_view(post, &old, cx.now);
        let lost_neighbour =
            self.observer.neighbours().any(|old| !duties.neighbours.contains(&old));
        self.parole.on_view(cx, post, &mut self.holder, lost_neighbour);
        self.observer.on_view(cx, post, &duties.neighbours);
        self.prober.on_view(cx, post);

        let mut former = mem::take(&mut self.sentries);
        for (site, panel) in duties.sites {
            let mut sentry = match former.iter().position(|sentry| sentry.site == site) {
                Some(at) => former.swap_remove(at),
                None => {
                    let unsure = self.unheard.remove(&site) || self.parole.is_on_probation(cx.now);
                    Sentry::new(site, cx.now, !unsure)
                }
            };
            sentry.set_panel(cx, post, &panel);
            self.sentries.push(sentry);
        }
        self.unheard.extend(former.iter().filter(|old| !old.armed).map(|old| old.site));

        let newly_minds = duties.minds_group && !self.minds_group;
        self.minds_group = duties.minds_group;
        if !self.minds_group && self.sentries.is_empty() {
            self.warm = (Vec::new(), Time::NEVER);
        } else {
            let judges = judges(&post.view, 0, cx.rng);
            if newly_minds || judges != self.warm.0 {
                self.warm = (judges, self.warm.1.min(cx.now + cx.rng.between(STALL, STALL * 10)));
            }
        }
    }

    fn on_link(&mut self, cx: &mut Cx, to: Endpoint, event: LinkEvent) {
        let post = &mut self.post;
        let Some(peer) = post.view.peer_at(to) else { return };
        let minded = self.minds_group && group(&post.view, post.me).contains(&peer);
        if minded || self.observer.watches(peer) {
            self.observer.on_link(cx, post, peer, event);
        }
    }

    fn on_message(
        &mut self,
        cx: &mut Cx,
        from: Endpoint,
        (peer, view): (PeerId, ViewVersion),
        message: WatchMessage,
    ) {
        let (post, now) = (&mut self.post, cx.now);
        let question = |stamp, max_lead| Question { from, peer, stamp, arrived: now, max_lead };
        match message {
            WatchMessage::Beat => self.observer.on_life(peer, now),
            WatchMessage::Ping(stamp) => {
                let has_voted = post.voted > post.view.version() && !cx.bug("watch-hides-vote");
                post.reply(cx, from, WatchMessage::Pong { stamp, has_voted });
            }
            WatchMessage::Pong { stamp, has_voted } => {
                let vote = (peer, voted(view, has_voted));
                let Some(asked) = post.read(stamp, now) else { return };
                post.rush.iter_mut().for_each(|rush| rush.on_answer(now - asked));
                self.observer.on_pong(peer, now);
                self.prober.on_pong(cx, post, peer, asked);
                self.poller.on_pong(cx, post, vote, asked);
                self.prover.on_pong(cx, post, &mut self.desk, vote, asked);
                self.notary.0.on_pong(cx, post, &mut self.notary.1, vote, asked);
                for sentry in &mut self.sentries {
                    if post.view.member(peer).is_some_and(|member| member.site == sentry.site) {
                        sentry.on_pong(peer, asked, now);
                    }
                }
            }
            WatchMessage::Prove { stamp, max_lead } => {
                self.prover.on_prove(cx, post, &mut self.desk, question(stamp, max_lead));
            }
            WatchMessage::Borrow { stamp, max_lead } => {
                self.desk.take(cx, post, question(stamp, max_lead));
            }
            WatchMessage::Proven { stamp, lead, roster } => {
                let Some(asked) = post.read(stamp, now) else { return };
                let had_lapsed = self.holder.has_lapsed(now);
                if self.holder.on_proven(cx, post, &mut self.desk, peer, (asked, lead), roster) {
                    self.on_proof(cx, had_lapsed);
                }
            }
            WatchMessage::Confirm(stamp) => {
                let (prover, desk) = &mut self.notary;
                prover.on_prove(cx, post, desk, question(stamp, Duration::ZERO));
            }
            WatchMessage::Confirmed { stamp, roster, newest } => {
                let Some(asked) = post.read(stamp, now) else { return };
                self.new_proof |=
                    self.confirmer.on_confirmed(now, post, (peer, asked), (roster, newest));
            }
            WatchMessage::Unproven => self.holder.on_unproven(now, peer),
            WatchMessage::Count { stamp, max_lead } => {
                self.poller.on_count(cx, post, question(stamp, max_lead));
            }
            WatchMessage::Counted { stamp, lead, peers, newest, ahead } => {
                post.newest = post.newest.max(newest);
                let Some(asked) = post.read(stamp, now) else { return };
                let ahead = BTreeSet::from_iter(ahead);
                let votes = || peers.iter().map(|&it| (it, voted(newest, ahead.contains(&it))));
                self.prover.on_counted(cx, post, &mut self.desk, peer, (asked, lead), votes());
                self.notary.0.on_counted(
                    cx,
                    post,
                    &mut self.notary.1,
                    peer,
                    (asked, lead),
                    votes(),
                );
            }
            WatchMessage::Accuse(accused) => {
                let is_last = self.observer.is_last(post);
                for case in accused {
                    if self.judge.on_accuse(cx, post, peer, case, is_last) {
                        self.observer.suspect(cx, post, case.0);
                    }
                }
            }
            WatchMessage::AccuseSite { site, as_of } => {
                self.judge.on_accuse_site(cx, post, peer, site, as_of);
            }
            WatchMessage::Testify { ward, stamp } => {
                self.prober.on_testify(cx, post, peer, ward, stamp)
            }
            WatchMessage::Testified { ward, stamp, testimony } => {
                self.prober.on_testified(cx, post, peer, ward, stamp, testimony);
            }
            WatchMessage::AccuseMachine { peer: accused, since } => {
                if !self.prober.is_spared(now, &post.view, accused) {
                    self.judge.on_accuse_machine(cx, post, peer, accused, since);
                }
            }
            WatchMessage::Swamped => self.prober.on_swamped(cx, peer),
        }
    }

    fn on_proof(&mut self, cx: &mut Cx, had_lapsed: bool) {
        self.new_proof = true;
        if had_lapsed {
            // The silence that this peer saw while it was cut off says nothing about the others.
            self.observer.discount(cx.now, Duration::MAX);
        }
        let since = self.holder.proven_since().unwrap_or_default();
        for sentry in &mut self.sentries {
            sentry.on_proof(cx, &mut self.post, since);
        }
    }

    fn tick(&mut self, cx: &mut Cx) {
        let post = &mut self.post;
        post.rush = post.rush.and_then(|rush| {
            let hears_all = self.observer.missed(post, cx.now) == 0;
            rush.advance(cx.now, hears_all && self.holder.has_majority(cx.now))
        });
        for sentry in &mut self.sentries {
            sentry.tick(cx, post, &mut self.holder);
        }
        self.holder.tick(cx, post, self.observer.neighbours());
        self.prover.tick(cx, post, &mut self.desk, self.holder.lenience(post));
        self.confirmer.tick(cx, post, self.holder.has_majority(cx.now));
        self.notary.0.tick(cx, post, &mut self.notary.1, self.holder.lenience(post));
        self.poller.tick(cx, post);
        self.observer.tick(cx, post, self.holder.has_majority(cx.now));
        self.prober.tick(cx, post);
        if self.warm.1 <= cx.now {
            self.warm.1 = cx.now + post.tuning.keep_warm;
            let view = post.view.clone();
            let minded = if self.minds_group { group(&view, post.me) } else { &[] };
            post.ping(
                cx,
                minded.iter().chain(&self.warm.0).copied().filter(|&peer| view.is_up(peer)),
            );
        }
    }
}

/// The newest version that a peer with `view` can have helped to decide.
fn voted(view: ViewVersion, has_voted: bool) -> ViewVersion {
    ViewVersion(view.0.saturating_add(has_voted.into()))
}
