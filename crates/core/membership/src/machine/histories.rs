//! Keeps a fabric apart from the processes and folders of its other histories, and of forks of its own.
//!
//! Every frame has a short stand-in for its sender's history and last cold start, and nothing is read
//! whose stand-in is not of the receiver's own past. Frames about views name the history in full.
//!
//! The hosts of a restore are marked apart, so theirs gets its name only with the skip. One that has missed
//! that view must tell it from the skip of another restore of the same backup. It must have taken part,
//! or hear it from a majority's member.

use super::Membership;
use super::strangers::Difference;
use crate::requests::{ChangeRequest, Origin};
use crate::wire::MembershipMessage as Message;
use alloc::format;
use selvedge_types::net::{Endpoint, Envelope, Protocol, Sender, SocketAddr, WireError};
use selvedge_types::{Bytes, Cx, History, Source, TrustLevel, ViewVersion};
use selvedge_view::{Edit, Kinship, MemberRequest, Reach, View};

/// What becomes of a peer's frame. No machine may see one that is not to be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// It is from this history.
    Read,
    /// The next view may show that it is.
    Later,
    /// It is not.
    Ignore,
}

/// Why a newer view is not taken.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Objection {
    /// It may be that of another restore of the same backup.
    Unvouched,
    /// It is judged by the folder's data, which has yet to be read.
    Unread,
    /// Its roles have gone on without this folder's, which must first be kept. It replaced the folder in this version.
    Unkept(ViewVersion),
    /// It has replaced most of the processes that lately made this one's majority.
    Contradicted,
    Differs(Difference),
}

impl Membership {
    /// Takes the operator's word that the folder is from a backup, right after the boot. Each `mark`
    /// begins one history, however many starts are given it. Without the backup's id, that waits for a
    /// take-over.
    pub fn restore(&mut self, mark: u64, backup: Option<u64>) {
        assert!(!self.view_log.is_open(), "a mark is judged as the folder opens");
        self.view_log.lineage.offer(mark, backup.map_or(Source::Archive, Source::Backup));
    }

    /// Whether the folder has recorded its history twice, so that slots may write to it.
    pub fn is_marked(&self) -> bool {
        self.view_log.is_marked()
    }

    /// Whether it has yet to hear where the folder's data ends.
    pub fn awaits_reach(&self) -> bool {
        self.view_log.lineage.reach.is_none()
    }

    /// Takes word of where the start has found the two parts of a [`Reach`] to end, if it has read them.
    pub fn has_data_to(
        &mut self,
        cx: &mut Cx,
        (roles, chunks): (Option<u64>, Option<(u32, u64)>),
        is_damaged: bool,
    ) {
        let first = self.view_log.lineage.chunks_found;
        let may_be_needed = || match self.presence.was_admitted {
            true => self.owes_reach(),
            false => self.has_crashed() && self.view.as_ref().is_some_and(|it| it.rules() >= 6),
        };
        if chunks.is_some() && first.is_none() && may_be_needed() {
            self.view_log.note_chunks_found(chunks);
        }
        if let Some((roles, found)) = roles.zip(chunks) {
            let lineage = &mut self.view_log.lineage;
            lineage.reach = Some(Reach { roles, chunks: first.unwrap_or(found), is_damaged });
            lineage.word = lineage.reach.filter(|_| !is_damaged);
            self.ask_for_needs(cx);
            self.list_reach(cx);
        }
    }

    /// Whether it has yet to record where the segments ended. If they grew meanwhile, a loss of power
    /// would leave a folder that looks longer than it was.
    pub fn is_noting_reach(&self) -> bool {
        self.view_log.is_noting_chunks_found()
    }

    /// Takes word that the damaged folder's slots are blank for good. Until then, a later start might
    /// read it whole and go on from it. `roles` is the journal's last batch, if that outlived the damage.
    pub fn on_damage_recorded(&mut self, cx: &mut Cx, roles: Option<u64>) {
        let lineage = &mut self.view_log.lineage;
        if lineage.word.is_none() {
            let known = roles.zip(lineage.reach).map(|(roles, reach)| Reach { roles, ..reach });
            lineage.word = Some(known.unwrap_or(Reach::UNKNOWN));
            self.on_slots_taken_up();
            self.list_reach(cx);
        }
    }

    /// Set while it takes no view until the files of its roles have been copied, to the view that replaced its folder.
    pub fn must_keep_roles(&self) -> Option<ViewVersion> {
        self.view_log.lineage.must_keep
    }

    /// The copies are durable.
    pub fn on_roles_kept(&mut self) {
        (self.view_log.lineage.must_keep, self.view_log.lineage.has_kept) = (None, true);
    }

    /// The folder's data is about to go on from there.
    pub fn on_slots_taken_up(&mut self) {
        if self.view_log.lineage.chunks_found.is_some() && self.view_log.lineage.word.is_some() {
            self.view_log.note_chunks_found(None);
        }
    }

    /// Whether nothing shows that the folder is as the last process left it.
    fn has_crashed(&self) -> bool {
        let member = self.view.as_ref().and_then(|view| self.presence.member(view));
        member.is_some_and(|it| !self.view_log.is_vouched_for(it))
    }

    /// Whether this process must wait for a view before any slot goes on from its folder.
    pub fn owes_reach(&self) -> bool {
        let member = self.view.as_ref().zip(self.me()).and_then(|(view, me)| view.member(me));
        member.is_some_and(|it| it.owes_reach())
    }

    pub(super) fn list_reach(&mut self, cx: &mut Cx) {
        if let Some(reach) = self.view_log.lineage.word.filter(|_| self.owes_reach()) {
            self.request_edit(cx, MemberRequest::Reach(reach));
        }
    }

    /// Asks for one more view, even if it changes nothing.
    pub fn ask_for_view(&mut self, cx: &mut Cx) {
        self.request(cx, ChangeRequest::Conclude(self.presence.incarnation), Origin::Own);
    }

    /// Whether the folder has neither views nor data, and so may join any history.
    pub(super) fn is_unbound(&self) -> bool {
        self.view.is_none() && !self.view_log.lineage.has_data
    }

    /// Whether the word of a peer of `history` counts here.
    pub fn shares(&self, history: History) -> bool {
        self.view_log.is_open() && (self.is_unbound() || history == self.history())
    }

    /// Whether the view of `sender` is known to be on this peer's own chain.
    #[inline]
    pub fn is_kin(&self, sender: Sender) -> bool {
        self.view.as_ref().is_some_and(|it| it.kinship(self.history(), sender) == Kinship::Same)
    }

    pub(super) fn history(&self) -> History {
        self.view_log.lineage.history
    }

    /// Judges a peer's frame, just before it would be read.
    #[inline]
    pub fn admits(&mut self, cx: &mut Cx, from: Endpoint, envelope: &Envelope) -> Admission {
        let (own, sender) = (self.history(), envelope.sender);
        let kinship = match &self.view {
            _ if sender.view.0 == 0 => Some(Kinship::Same),
            _ if self.is_unbound() => {
                let is_shunned = envelope.names_history() && self.shuns(cx.now, sender.history);
                return if is_shunned { Admission::Ignore } else { Admission::Read };
            }
            _ if envelope.names_history() && sender.history != own => None,
            Some(view) => Some(view.kinship(own, sender)),
            None => Some(if envelope.names_history() { Kinship::Same } else { Kinship::Ahead }),
        };
        self.strangers.crossing = None;
        if let (Endpoint::Peer(address), Protocol::Membership) = (from, envelope.protocol) {
            self.note_contact(cx.now, address);
        }
        match (kinship, from) {
            (Some(Kinship::Same), _) => Admission::Read,
            (_, Endpoint::Peer(address)) if !self.is_halted => {
                self.meet(cx, address, envelope, kinship)
            }
            _ => Admission::Ignore,
        }
    }

    /// Judges a frame that shows another history, or another last cold start.
    fn meet(
        &mut self,
        cx: &mut Cx,
        address: SocketAddr,
        envelope: &Envelope,
        kinship: Option<Kinship>,
    ) -> Admission {
        let (from, sender, protocol) =
            (Endpoint::Peer(address), envelope.sender, envelope.protocol);
        let message = (protocol == Protocol::Membership).then(|| envelope.message().ok()).flatten();
        if kinship == Some(Kinship::Ahead) {
            let author = message.as_ref().and_then(Message::author).zip(self.view.as_ref());
            let named = author.and_then(|(name, view)| view.find(name));
            self.note_ahead(cx.now, address, Sender { peer: sender.peer.or(named), ..sender });
        }
        let is_refused = self.strangers.has_refused(cx.now, sender);
        let read_if = |holds| if holds { Admission::Read } else { Admission::Ignore };
        if !envelope.names_history() {
            // Either question names this history, and so does its answer.
            if kinship != Some(Kinship::Ahead) || self.strangers.has_met(address) {
                self.tell(cx, address, Message::Hello);
            } else if !is_refused && protocol != Protocol::Path {
                self.heard(cx, from, sender);
            }
            return match (protocol, kinship) {
                _ if is_refused => Admission::Ignore,
                (Protocol::Path, _) => Admission::Read,
                (Protocol::Detector, _) => Admission::Ignore,
                (_, Some(Kinship::Ahead)) => Admission::Later,
                _ => Admission::Ignore,
            };
        }
        match (kinship, message) {
            (kinship, Some(Message::TakeOver(message))) => {
                if kinship == Some(Kinship::Ahead) && !is_refused {
                    self.heard(cx, from, sender);
                }
                self.on_take_over(cx, address, sender, message);
                Admission::Ignore
            }
            (None, message) => {
                let is_behind = self.history().may_become(sender.history) && !is_refused;
                let is_ahead = sender.history.may_become(self.history());
                if is_behind {
                    self.heard(cx, from, sender);
                } else {
                    self.on_other_history(cx, address, sender, message);
                }
                read_if((is_behind || is_ahead) && protocol == Protocol::Follow)
            }
            (_, Some(Message::Forked { has_grown })) => {
                self.on_told_of_fork(cx, address, sender, has_grown);
                Admission::Ignore
            }
            (Some(Kinship::Fork), _) => {
                self.on_fork(cx, address, sender);
                Admission::Ignore
            }
            (Some(Kinship::Ahead), _) if is_refused => Admission::Ignore,
            (Some(Kinship::Ahead), message) => {
                self.strangers.crossing = Some((address, sender));
                self.heard(cx, from, sender);
                let is_next = matches!(message, Some(Message::Decided { version, .. })
                    if version == self.next_version());
                match is_next || protocol == Protocol::Follow {
                    true => Admission::Read,
                    false => Admission::Later,
                }
            }
            (Some(_), _) => {
                if protocol != Protocol::Follow {
                    self.tell(cx, address, Message::Nudge);
                }
                read_if(protocol == Protocol::Follow)
            }
        }
    }

    /// Whether the change of the frame that is being read may be applied. A process that has served
    /// looks at all that has become of a cold start, unless it has voted for that itself. So does one
    /// on whose folder another may have followed.
    pub(super) fn takes_change(&self, change: &Bytes) -> bool {
        let crossing = self.strangers.crossing;
        if self.presence.was_admitted {
            return crossing.is_none() || self.voter.acceptor.value() == Some(change);
        }
        let is_far = crossing.is_some_and(|(_, sender)| sender.view > self.next_version());
        match self.has_crashed() {
            true => !is_far && !self.is_supplanted_by(change, TrustLevel::Doubted),
            false => {
                !(self.view_log.lineage.has_data
                    && self.is_supplanted_by(change, TrustLevel::Blank))
            }
        }
    }

    /// Whether `change` admits a process of this peer that its folder never had, with at `most` that trust.
    fn is_supplanted_by(&self, change: &Bytes, most: TrustLevel) -> bool {
        let supplants = |edit: &Edit| {
            matches!(edit, Edit::Admit { applicant, incarnation, trust_level, .. }
                if *trust_level <= most && applicant.name == self.presence.identity.name && !self.view_log.was_used_by(*incarnation))
        };
        self.views.change(change.clone()).is_some_and(|it| it.edits.iter().any(supplants))
    }

    /// Takes a frame of the Follow protocol.
    pub(super) fn on_follow(
        &mut self,
        cx: &mut Cx,
        from: Endpoint,
        envelope: Envelope,
        body: Bytes,
    ) -> Result<(), WireError> {
        let (own, sender, id) = (self.history(), envelope.sender, cx.sender.peer);
        let has_majority = self.has_majority(cx.now);
        // To a peer that has yet to skip or to cross a cold start, an id in the envelope stands for a majority.
        let is_behind = matches!(from, Endpoint::Peer(_)) && sender.strand != cx.sender.strand;
        if is_behind && !has_majority {
            cx.sender.peer = None;
        }
        let is_backed = sender.peer.is_some() || self.is_backed(cx.now, sender);
        let takes_change = sender.history == own
            && self.takes_change(&body)
            && (is_backed
                || self.strangers.crossing.is_none()
                || !self.is_supplanted_by(&body, TrustLevel::Trusted));
        let Membership { follower, view, view_log, presence, .. } = self;
        let judge = Judge { view_log, presence, sender, has_majority, is_backed };
        let mut objection = None;
        let result = follower.on_vetted_frame(cx, from, envelope, body, &mut |offered| {
            let Some(offered) = offered else { return takes_change };
            objection = view.as_deref().and_then(|view| judge.objection(view, offered));
            objection.is_none()
        });
        cx.sender.peer = id;
        if let (Some(objection), Endpoint::Peer(address)) = (objection, from) {
            self.object(cx, address, sender, objection);
        }
        result
    }

    fn object(&mut self, cx: &mut Cx, address: SocketAddr, sender: Sender, objection: Objection) {
        self.strangers.refuse(cx.now, sender);
        match objection {
            Objection::Unvouched | Objection::Unread => return,
            Objection::Unkept(replaced_in) => {
                return self.view_log.lineage.must_keep = Some(replaced_in);
            }
            Objection::Contradicted => {}
            Objection::Differs(Difference::Unnamed { is_final: true }) if sender.peer.is_some() => {
                let advice = "Its data is as it was. Start this peer on an empty folder";
                let cause = format!(
                    "an earlier release may have restored the fabric at {address}, and nothing shows \
                     that this folder took part. {advice}"
                );
                return self.halt(cx, cause);
            }
            Objection::Differs(Difference::Supplanted) => {
                self.note_stranger(cx, address, sender, Difference::Supplanted);
                return self.count_backers(cx);
            }
            Objection::Differs(Difference::Fork) => self.on_fork(cx, address, sender),
            Objection::Differs(Difference::Outran) => {
                cx.mark("member-outran-successor");
                self.note_stranger(cx, address, sender, Difference::Outran);
                self.tell(cx, address, Message::Forked { has_grown: self.has_grown() });
            }
            Objection::Differs(difference) => self.note_stranger(cx, address, sender, difference),
        }
        // If its majority is real, the next view makes the fork plain to both sides, and for good.
        if self.presence.was_admitted
            && !core::mem::replace(&mut self.strangers.has_concluded, true)
        {
            self.ask_for_view(cx);
        }
    }
}

/// What a newer view is judged by.
struct Judge<'a> {
    view_log: &'a crate::view_log::ViewLog,
    presence: &'a crate::presence::Presence,
    sender: Sender,
    has_majority: bool,
    /// Whether the sender has a majority, or half of the roster is on its side.
    is_backed: bool,
}

impl Judge<'_> {
    fn objection(&self, own: &View, offered: &View) -> Option<Objection> {
        let (history, presence) = (self.view_log.lineage.history, self.presence);
        let has_used = |process| self.view_log.was_used_by(process);
        if self.sender.history != history {
            // Only one history comes of a take-over's order.
            let is_vouched = matches!(history.source(), Source::TakeOver(_))
                || self.sender.peer.is_some()
                || self.has_taken_part(own, offered);
            return (!is_vouched).then_some(Objection::Unvouched);
        }
        // An order has chosen the folders of any other history.
        if history == History::default()
            && self.view_log.lineage.borrowed.is_none_or(|first| first < own.version())
            && offered.may_have_abandoned(own, &presence.identity.name, has_used)
        {
            return Some(Objection::Differs(Difference::Unnamed {
                is_final: offered.rules() >= 6,
            }));
        }
        let has_crossed = presence.was_admitted && offered.has_started_cold_since(own);
        let has_clone = presence.member(offered).is_some_and(|it| {
            it.incarnation != Some(presence.incarnation) && it.address == presence.identity.address
        });
        if offered.has_branched_from(own) && own.roster_len() > 1 || has_crossed && has_clone {
            return Some(Objection::Differs(Difference::Fork));
        }
        let reach = self.view_log.lineage.reach;
        let peer = offered.find(&presence.identity.name);
        match peer.map(|it| offered.may_lack_data_of(it, own, has_used, reach)) {
            Some(None) => return Some(Objection::Unread),
            Some(Some(true)) => return Some(Objection::Differs(Difference::Outran)),
            _ => {}
        }
        // Taking it would make this folder an old one for good. One clone must not do that to a majority.
        let has_other_folder = presence.member(offered).is_some_and(|it| {
            presence.identity.is_at(it) && it.incarnation.is_some_and(|process| !has_used(process))
        });
        let is_first_seen = presence.member(own).map(|it| it.incarnation)
            != presence.member(offered).map(|it| it.incarnation);
        if has_other_folder
            && is_first_seen
            && offered.has_started_cold_since(own)
            && !self.is_backed
            && own.roster_len() > 1
        {
            return Some(Objection::Differs(Difference::Supplanted));
        }
        let lineage = &self.view_log.lineage;
        let given_up = peer.and_then(|it| offered.has_given_up_folder(it, own, has_used));
        if given_up.is_some() && lineage.has_data && !lineage.has_kept && !presence.was_admitted {
            return given_up.map(Objection::Unkept);
        }
        let is_contradicted = has_crossed && self.has_majority && !offered.keeps_most_of(own);
        is_contradicted.then_some(Objection::Contradicted)
    }

    /// A process that was admitted since the backup belongs to one restore alone.
    fn has_taken_part(&self, own: &View, offered: &View) -> bool {
        offered.members().any(|(peer, member)| {
            let is_known = |process| {
                self.view_log.was_used_by(process)
                    || own.member(peer).is_some_and(|it| it.incarnation == Some(process))
            };
            member.admitted > self.view_log.lineage.backed_up
                && member.incarnation.is_some_and(is_known)
        })
    }
}
