//! The machine that a peer holds, and its public face.

mod adoption;
mod awaiting;
mod forgetting;
mod founding;
mod frames;
mod grace;
mod greeting;
mod histories;
mod moving;
mod own_address;
mod own_name;
mod proposing;
mod removal;
mod stopping;
mod strangers;
mod strays;
mod take_over;
mod waking;
mod work;

use crate::addresses::Addresses;
use crate::lead::{Doubts, Lead};
use crate::paxos::PeerSet;
use crate::paxos::Votes;
use crate::presence::Presence;
use crate::requests::{
    Began, ChangeRequest, DatedRequest, DuplicateChecks, Origin, PendingRequests, ProposerClient,
};
use crate::tree::{Delegate, Fanout};
use crate::view_log::{Bookmark, ViewLog};
use crate::voter::{PaxosCall, Voter};
use crate::{Identity, Notice, Tuning};
use alloc::{collections::VecDeque, string::String, sync::Arc, vec::Vec};
use awaiting::Awaiting;
use forgetting::Forgetting;
pub use founding::AWAITS_VIEW;
use founding::Greeters;
use greeting::Greetings;
pub use histories::Admission;
use own_address::OwnAddress;
use own_name::OwnName;
use selvedge_detector::Detector;
use selvedge_types::dating::{OrderId, Stamp};
use selvedge_types::disk::{DiskDone, DiskError};
use selvedge_types::net::{Ack, Endpoint, LinkEvent, Sender, SocketAddr};
use selvedge_types::operation::Order;
use selvedge_types::{
    Cx, Duration, Event, Incarnation, PeerId, SmolStr, Time, TrustLevel, ViewVersion,
};
use selvedge_view::{Clocks, Follower, MemberRequest, Planner, View, Views};
pub use strangers::LOST_HISTORY;
use strangers::Strangers;
use strays::Search;
use take_over::TakeOvers;
use waking::Waking;

/// One peer's part in keeping the chain of views.
pub struct Membership {
    tuning: Tuning,
    views: Arc<dyn Views>,
    presence: Presence,
    view_log: ViewLog,
    follower: Follower,
    detector: Detector,
    view: Option<Arc<View>>,
    /// `None` for the view on disk, which may be long out of date.
    adopted_at: Option<Time>,
    /// The newest version that a frame of this batch showed, and who showed it. The fetch waits
    /// for the end of the batch, since the frame often brings the change itself.
    ahead: Option<(Endpoint, Sender)>,
    addresses: Addresses,
    /// When members first and last said that another has this peer's address.
    address_taken: Option<(Time, Time)>,
    own_address: OwnAddress,
    own_name: OwnName,
    voter: Voter,
    /// A call about a version that this peer has yet to reach, or may not vote on yet.
    early_call: Option<PaxosCall>,
    delegate: Delegate,
    pending: PendingRequests,
    proposer_client: ProposerClient,
    duplicate_checks: DuplicateChecks,
    doubts: Doubts,
    awaiting: Awaiting,
    checked_at: Time,
    lead: Lead,
    /// Kept while the view names this process as its proposer.
    planner: Option<Planner>,
    /// Since which version the planner has been due, while it waits for decisions to spread.
    plan_after: Option<ViewVersion>,
    clocks: Clocks,
    save_clocks_at: Option<Time>,
    booted_at: Time,
    waking: Waking,
    /// Decisions of this peer that some groups have not acknowledged.
    spreads: Vec<Fanout>,
    /// The delegates that have answered this peer since its last decision but one.
    proven: PeerSet,
    /// Until then, this peer proposes because an earlier rank asked it to.
    help_until: Time,
    /// When this peer last gave its own earlier ranks and its helpers a chance.
    escalated_at: Time,
    /// When this peer last heard of one that is several views behind.
    laggard_at: Option<Time>,
    /// How long a quorum took when this peer last called all groups at once.
    brisk_time: Option<Duration>,
    greetings: Greetings,
    greeters: Greeters,
    strangers: Strangers,
    take_overs: TakeOvers,
    search: Search,
    forgetting: Forgetting,
    nudged_at: Time,
    /// When this peer last told the proposer of a member that is views behind.
    reported_at: Time,
    /// When this process, if it is still not admitted, next says why.
    complain_at: Time,
    /// When this peer, if it is marked down, next considers asking to come up.
    return_at: Time,
    /// When this peer, which has been removed, next asks whether it may go. Otherwise never.
    confirm_removal_at: Time,
    /// When `work` is next due. Zero after any input that may have given it some.
    work_at: Time,
    /// The same without such inputs, if the process is to wait for it.
    timer: Time,
    has_start: bool,
    is_halted: bool,
    notices: VecDeque<Notice>,
}

impl Membership {
    /// Starts to read the data folder. A start never founds a fabric: an empty folder joins one,
    /// or waits for [`Membership::found`].
    pub fn boot(cx: &mut Cx, identity: Identity, views: Arc<dyn Views>, tuning: Tuning) -> Self {
        let presence = Presence::new(cx, identity);
        let identity = &presence.identity;
        let checked = identity.applicant().check();
        let mut membership = Membership {
            view_log: ViewLog::open(cx, identity, presence.incarnation, &tuning),
            follower: Follower::new(views.clone(), Some(identity.fabric), tuning.view),
            detector: Detector::new(tuning.detector.clone()),
            tuning,
            views,
            presence,
            view: None,
            adopted_at: None,
            ahead: None,
            addresses: Addresses::default(),
            address_taken: None,
            own_address: OwnAddress::default(),
            own_name: OwnName::default(),
            voter: Voter::default(),
            early_call: None,
            delegate: Delegate::default(),
            pending: PendingRequests::new(cx.probe.scale),
            proposer_client: ProposerClient::new(cx.rng.below(1 << 31) as usize),
            duplicate_checks: DuplicateChecks::default(),
            doubts: Doubts::default(),
            awaiting: Awaiting::default(),
            checked_at: Time(0),
            lead: Lead::default(),
            planner: None,
            plan_after: None,
            clocks: Clocks::default(),
            save_clocks_at: None,
            booted_at: cx.now,
            waking: Waking::default(),
            spreads: Vec::new(),
            proven: PeerSet::default(),
            help_until: Time(0),
            escalated_at: Time(0),
            laggard_at: None,
            brisk_time: None,
            greetings: Greetings::NOT_BEGUN,
            greeters: Greeters::new(),
            strangers: Strangers::default(),
            take_overs: TakeOvers::default(),
            search: Search::default(),
            forgetting: Forgetting::default(),
            nudged_at: Time(0),
            reported_at: Time(0),
            complain_at: cx.now + work::COMPLAIN_EVERY,
            return_at: Time(0),
            confirm_removal_at: Time::NEVER,
            work_at: Time::NEVER,
            timer: Time::NEVER,
            has_start: false,
            is_halted: false,
            notices: VecDeque::new(),
        };
        if let Err(cause) = checked {
            membership.halt(cx, cause);
        }
        membership
    }

    /// Takes the last process's last [`Membership::bookmark`], right after the boot. It must have
    /// been kept apart from the data folder, and no other start may get it.
    pub fn resume(&mut self, bookmark: Bookmark) {
        assert!(!self.view_log.is_open(), "a bookmark is judged as the folder opens");
        self.view_log.bookmark = Some(bookmark);
    }

    /// Whether it has read its votes. Until then it has added nothing to them, and said nothing.
    pub fn has_read_folder(&self) -> bool {
        self.view_log.is_open()
    }

    /// Whether the folder has turned out to be as the process with that bookmark left it.
    pub fn is_resumed(&self) -> bool {
        self.view_log.is_open() && self.view_log.bookmark.is_some()
    }

    /// How far this process has written, if it has been admitted or has its predecessor's bookmark.
    pub fn bookmark(&self) -> Option<Bookmark> {
        let own = self.presence.was_admitted.then(|| self.view_log.own_bookmark(false));
        own.or_else(|| self.bookmark_as_heir())
    }

    /// The same for a record that passes on the last process's word on the slots.
    pub fn bookmark_as_heir(&self) -> Option<Bookmark> {
        (self.is_resumed() && !self.is_halted).then(|| self.view_log.own_bookmark(true))
    }

    /// The peer's credentials have been replaced, and now name the fabric's second peer.
    pub fn allow_first_joiner(&mut self, cx: &Cx, name: SmolStr) {
        self.presence.identity.sole.first_joiner = Some(name);
        self.pending.reconsider(cx.now);
        self.work_at = Time(0);
    }

    /// The newest view.
    pub fn view(&self) -> Option<&Arc<View>> {
        self.view.as_ref()
    }

    /// Has the admission of this process list `card`.
    pub fn set_card(&mut self, card: selvedge_types::net::Card) {
        self.presence.card = Some(card);
    }

    /// This peer's id, while the view lists this very process, up or down.
    pub fn me(&self) -> Option<PeerId> {
        self.presence.me()
    }

    /// Whether there is fresh proof that more than half of the roster is in reach.
    pub fn has_majority(&self, now: Time) -> bool {
        self.me().is_some()
            && self.detector.has_majority(now)
            && !self.take_overs.is_in_question(now)
    }

    /// The latest moment before which no view newer than this peer's was decided.
    pub fn current_at(&self) -> Option<Time> {
        self.me().and(self.detector.current_at())
    }

    /// Asks that [`Membership::current_at`] reach `moment`, which has passed.
    pub fn confirm(&mut self, cx: &mut Cx, moment: Time) {
        if !self.is_halted {
            self.detector.confirm(cx, moment);
        }
    }

    /// Voids the proof of majority contact if the machine has slept, and says for how long. Call it
    /// before each input.
    pub fn check_clocks(&mut self, cx: &mut Cx) -> Option<Duration> {
        if let Some((slept, view)) =
            self.waking.on_input(cx.now, cx.wall_ms).zip(self.view.as_ref())
        {
            self.pending.age_orders(cx.now, view, slept);
        }
        if self.is_halted { None } else { self.detector.check_clocks(cx) }
    }

    /// The length of a pause that an input may have waited through.
    pub fn recent_pause(&self, now: Time) -> Option<Duration> {
        self.waking.recent_pause(now)
    }

    /// What this machine's overload may add to an exchange with another peer.
    pub fn timeout_slack(&self) -> Duration {
        self.detector.timeout_slack()
    }

    /// When the challenge of the newest proof for activations was issued. It rests on no clock,
    /// since a peer whose clock stood still would pass an old proof off as a fresh one.
    pub fn proven_since(&self) -> Option<Time> {
        self.me().and(self.detector.reached_at())
    }

    /// Begins such a proof now.
    pub fn want_proof(&mut self, cx: &mut Cx) {
        if !self.is_halted {
            self.detector.want_contact(cx);
        }
    }

    /// The last process that left a stop token. A peer that is trusted without one, and is not
    /// resumed, has never been admitted before.
    pub fn stopped_by(&self) -> Option<Incarnation> {
        self.view_log.stopped_by()
    }

    /// Takes whether the volume makes no more files.
    pub fn set_lacks_files(&mut self, lacks_files: bool) {
        self.view_log.journal.set_lacks_files(lacks_files);
    }

    /// Why the last write of its journal failed, if it did.
    pub fn disk_failure(&self) -> Option<&DiskError> {
        self.view_log.journal.failure()
    }

    /// The members whose votes are missing, if this peer wants a view that has long had no quorum.
    pub fn waiting_for(&self, now: Time) -> Vec<PeerId> {
        self.missing_voters(now).collect()
    }

    /// Asks for `member_request` until a view reflects it or it is moot.
    ///
    /// The token in [`MemberRequest::Stop`] is ignored, as the machine draws its own. Orders may be
    /// given before admission, and [`selvedge_types::operation::Order::Remove`] is how a peer
    /// leaves.
    pub fn request_edit(&mut self, cx: &mut Cx, member_request: MemberRequest) {
        self.work_at = Time(0);
        match member_request {
            MemberRequest::Stop { .. } => return self.stop(cx),
            MemberRequest::Stalled(stalled) => {
                self.presence.is_stalled = stalled;
                self.drop_own(|request| {
                    matches!(
                        request,
                        ChangeRequest::Member { member_request: MemberRequest::Stalled(_), .. }
                    )
                });
                return self.ask_for_needs(cx);
            }
            // The view may have the new word already, and then that would not replace the old.
            MemberRequest::Disk(_) => self.drop_own(|request| {
                matches!(
                    request,
                    ChangeRequest::Member { member_request: MemberRequest::Disk(_), .. }
                )
            }),
            _ => {}
        }
        if let Some(peer) = self.presence.id {
            let incarnation = self.presence.incarnation;
            self.request(
                cx,
                ChangeRequest::Member { peer, incarnation, member_request },
                Origin::Own,
            );
        }
    }

    /// Whether the caller of `order`, who had `seen` that view, may have had its answer and undone it.
    pub fn may_be_over(&self, order: &Order, seen: ViewVersion) -> bool {
        self.pending.verdicts.may_be_over(order, seen)
    }

    /// The recent view that has carried out this very order to declare a peer lost.
    pub fn carried_out(&self, id: OrderId) -> Option<ViewVersion> {
        self.pending.declared.of_order(id)
    }

    /// What another process needs to date an order on this one's clock. A clock that may have stood
    /// still counts as another.
    pub fn stamp(&self, now: Time) -> Stamp {
        Stamp {
            clock: Incarnation(self.presence.incarnation.0.wrapping_add(self.waking.sleeps)),
            at: now,
        }
    }

    /// Asks for an order that a caller gave no sooner than `given`, for as long as a caller waits.
    /// Returns false for a declared loss that would cover something later.
    pub fn take_order(&mut self, cx: &mut Cx, order: Order, given: impl Into<Began>) -> bool {
        let Some((view, peer)) = self.view.as_ref().zip(self.presence.id) else { return true };
        let (incarnation, member_request) =
            (self.presence.incarnation, MemberRequest::Order(order));
        let request = ChangeRequest::Member { peer, incarnation, member_request };
        let dated = DatedRequest { view: view.version(), request };
        self.work_at = Time(0);
        self.pending.add_for_caller(cx.now, view, dated, given.into(), &self.tuning)
    }

    /// Notes the envelope of any frame.
    #[inline]
    pub fn heard(&mut self, cx: &mut Cx, from: Endpoint, sender: Sender) {
        if sender.view != self.version() && !self.is_halted {
            self.on_other_version(cx, from, sender);
        }
    }

    /// Takes news of a link.
    pub fn on_link(&mut self, cx: &mut Cx, to: Endpoint, event: LinkEvent) {
        let (Endpoint::Peer(address), false) = (to, self.is_halted) else { return };
        self.detector.on_link(cx, to, event);
        self.follower.on_link(to, event);
        self.proposer_client.on_unreachable(cx.now, address, event);
        for fanout in self.lead.fanout.iter_mut().chain(&mut self.spreads) {
            fanout.on_unreachable(cx, &self.addresses, address);
        }
        if event == LinkEvent::Refused {
            self.addresses.on_refused(address);
        }
        if event == LinkEvent::Refused && self.duplicate_checks.on_found(address, None) {
            self.pending.reconsider(cx.now);
        }
        self.work_at = Time(0);
        self.drain(cx);
    }

    /// Takes the adapter's report on a probe link.
    pub fn on_ack(&mut self, cx: &mut Cx, to: SocketAddr, ack: Ack) {
        if !self.is_halted {
            self.detector.on_ack(cx, to, ack);
            self.drain(cx);
        }
    }

    /// Takes the result of a file operation in [`selvedge_types::disk::Area::Views`].
    pub fn on_disk(&mut self, cx: &mut Cx, done: DiskDone) {
        if self.is_halted {
            return;
        }
        match self.view_log.on_disk(cx, done).and_then(|()| self.view_log.poll(cx, &*self.views)) {
            Ok(Some(recovered)) => self.on_recovered(cx, recovered),
            Ok(None) => {}
            Err(cause) => return self.halt(cx, cause),
        }
        if self.has_start != self.view_log.has_start() {
            self.has_start = true;
            self.ask_for_needs(cx);
        }
        self.work_at = Time(0);
    }

    /// Runs what is due.
    pub fn tick(&mut self, cx: &mut Cx) {
        if !self.is_halted {
            self.follower.tick(cx);
            self.detector.flush(cx);
            self.drain(cx);
            self.flush(cx);
        }
    }

    /// Ends a batch of inputs. Notices may follow.
    pub fn flush(&mut self, cx: &mut Cx) {
        if self.is_halted {
            return;
        }
        if let Some((from, sender)) = self.ahead.take() {
            self.follower.heard(cx, from, sender);
        }
        self.detector.flush(cx);
        self.drain(cx);
        while self.work_at <= cx.now && !self.is_halted {
            self.work(cx);
        }
        self.say_whom_it_awaits(cx);
        self.view_log.flush(cx);
        self.waking.on_sleep(self.deadline().max(cx.now));
    }

    /// When [`Membership::tick`] is due.
    pub fn deadline(&self) -> Time {
        if self.is_halted {
            return Time::NEVER;
        }
        let parts = self.detector.deadline().min(self.follower.deadline());
        parts.min(self.view_log.deadline()).min(self.work_at)
    }

    /// See [`Detector::looks_from`].
    pub fn looks_from(&self) -> Time {
        self.detector.looks_from()
    }

    /// The next notice.
    pub fn poll(&mut self) -> Option<Notice> {
        self.notices.pop_front()
    }

    #[inline]
    fn version(&self) -> ViewVersion {
        self.view.as_ref().map_or(ViewVersion(0), |view| view.version())
    }

    fn next_version(&self) -> ViewVersion {
        ViewVersion(self.version().0 + 1)
    }

    fn missing_voters(&self, now: Time) -> impl Iterator<Item = PeerId> {
        let own = self.view.as_ref().zip(self.too_few_votes(now));
        let told = self.proposer_client.missing.iter().copied().filter(move |_| own.is_none());
        let missing = own.into_iter().flat_map(|(view, votes)| {
            // If all have voted, the view waits for the disks that those who are blank once had.
            let awaited = (votes.count() >= view.roster_len()).then_some(TrustLevel::Blank);
            let members = view.members().map(|(peer, _)| peer);
            members.filter(move |&peer| votes.trust_level_of(peer) == awaited)
        });
        missing.chain(told)
    }

    /// The votes on this peer's own ballot, if it has long been without a quorum.
    fn too_few_votes(&self, now: Time) -> Option<&Votes> {
        let is_long = |&since: &Time| now - since >= self.tuning.stuck_after;
        // A call that has just gone out lacks every vote.
        let votes = self.lead.unanswered_since().filter(is_long).and(self.lead.votes());
        self.lead.waiting_since.filter(is_long).and(self.lead.too_few.as_ref().or(votes))
    }

    /// Ends this process's part in the fabric, whether or not its host exits at once.
    fn halt(&mut self, cx: &mut Cx, cause: String) {
        (self.is_halted, self.presence.is_listed, cx.sender.peer) = (true, false, None);
        self.notices.clear();
        cx.emit(Event::Fatal(cause));
    }

    fn drop_own(&mut self, is_kind: impl Fn(&ChangeRequest) -> bool) {
        let own = self.presence.incarnation;
        self.pending.drop_if(|dated| dated.request.incarnation() == own && is_kind(&dated.request));
    }
}
