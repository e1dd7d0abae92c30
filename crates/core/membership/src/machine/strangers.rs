//! What a peer does about processes of other histories and forks: it names them, tells them, or gives way.

use super::Membership;
use crate::presence::Ending;
use crate::wire::MembershipMessage as Message;
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{format, string::String, vec::Vec};
use selvedge_types::net::{Endpoint, Sender, SocketAddr};
use selvedge_types::{Cx, Duration, History, PeerId, RateLimit, Source, Time};
use selvedge_view::View;

/// What a peer says whose folder has lost both its views and its mark.
pub const LOST_HISTORY: &str = "this folder has data but no record of its history (to join, move \
    it aside and start this peer on an empty folder)";

const WARN_EVERY: Duration = Duration::from_secs(30);
/// Such processes are told of this one so often, and for up to a second's worth at once.
const TELL_EVERY: Duration = Duration::from_millis(10);
const TELL_BURST: Duration = Duration::from_secs(1);
/// A peer gives way to a later history after so long without a majority. A rehearsal within reach must
/// not end a fabric that serves.
pub(super) const PATIENCE: Duration = Duration::from_secs(10);
/// An empty folder stays with the history that it first met for so long, unless that admits its peer.
const TRIAL: Duration = Duration::from_secs(8);
/// A view that was refused is fetched again after so long, since who has a majority may have changed.
const REFUSAL: Duration = Duration::from_secs(2);
/// A larger roster needs no vote of an old folder, so that waits until the others have a majority.
const COUNTED: usize = 32;
/// A status names at most so many, for so long after their last frame.
const NAMED: usize = 16;
const NAMED_FOR: Duration = Duration::from_secs(30);

/// What sets a process apart from this one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Difference {
    History(History),
    /// Its views have gone on apart from this one's, with no order.
    Fork,
    /// Its view has started cold on another folder of this peer, and too few others have that view.
    Supplanted,
    /// The same, and this folder may have data which that one never had.
    Outran,
    /// A restore that stored no history may lie between them. An upgrade has made that `is_final`.
    Unnamed {
        is_final: bool,
    },
}

/// What this process has met of other histories.
#[derive(Default)]
pub(super) struct Strangers {
    met: BTreeMap<SocketAddr, (Difference, Time)>,
    /// The members that are past a cold start which this one has not crossed, with their strands and
    /// where they are.
    ahead: BTreeMap<PeerId, (u32, SocketAddr, Time)>,
    /// The strands that are ignored, and until when.
    refused: BTreeMap<u32, Time>,
    /// Since when it has had no majority, whenever it heard of a later history.
    outlived_since: Option<Time>,
    /// Why the process ends, once its folder has given up a borrowed history.
    pub starts_over: Option<String>,
    /// Who sent the frame that is being read, if it is from beyond a cold start.
    pub crossing: Option<(SocketAddr, Sender)>,
    /// Whether it has asked for a view to set against another's.
    pub has_concluded: bool,
    /// When it next greets the seeds that its view does not list, and whether it has yet.
    visit_at: Time,
    has_visited: bool,
    telling: RateLimit,
    warn_at: Time,
}

impl Strangers {
    pub fn refuse(&mut self, now: Time, sender: Sender) {
        self.refused.retain(|_, until| now < *until);
        if self.refused.len() < NAMED {
            self.refused.entry(sender.strand).or_insert(now + REFUSAL);
        }
    }

    /// A view has been adopted, so what waited for one is over.
    pub fn on_view(&mut self) {
        self.has_concluded = false;
        self.met.retain(|_, (difference, _)| *difference != Difference::Supplanted);
    }

    pub fn has_met(&self, address: SocketAddr) -> bool {
        self.met.contains_key(&address)
    }

    pub fn has_refused(&self, now: Time, sender: Sender) -> bool {
        self.refused.get(&sender.strand).is_some_and(|&until| now < until)
    }
}

impl Membership {
    /// A sentence for each process of another history or fork that this one has lately met.
    pub fn strangers(&self, now: Time) -> Vec<String> {
        let recent = self.strangers.met.iter().filter(|(_, (_, at))| now - *at < NAMED_FOR);
        // It has joined since, as the peers of one take-over do one after another.
        let has_joined = |address| {
            let view = self.view.as_ref().filter(|_| self.has_majority(now));
            view.is_some_and(|it| {
                it.peer_at(Endpoint::Peer(address)).is_some_and(|peer| it.is_up(peer))
            })
        };
        let recent = recent.filter(|(address, (difference, _))| {
            !matches!(difference, Difference::History(_)) || !has_joined(**address)
        });
        recent.map(|(&address, &(difference, _))| self.describe(address, difference)).collect()
    }

    /// Greets the seeds that the view does not list, which a fabric with a majority would never meet. It
    /// goes on only with those of another history, so that both sides keep naming each other.
    pub(super) fn visit_seeds(&mut self, cx: &mut Cx, view: &View) -> Time {
        if !self.presence.was_admitted {
            return Time::NEVER;
        }
        let Strangers { visit_at, has_visited, met, .. } = &mut self.strangers;
        if *visit_at <= cx.now {
            *visit_at = Time::NEVER;
            let now = cx.now;
            let is_wanted = |seed: &&SocketAddr| {
                let is_stranger = met.get(seed).is_some_and(|(_, at)| now - *at < NAMED_FOR);
                view.peer_at(Endpoint::Peer(**seed)).is_none() && (!*has_visited || is_stranger)
            };
            for &seed in self.presence.identity.seeds.iter().filter(is_wanted).take(NAMED) {
                Message::Hello.send(cx, seed);
                *visit_at = cx.now + NAMED_FOR / 3;
            }
            *has_visited = true;
        }
        *visit_at
    }

    /// Whether the process has ended only to be started again, with no view.
    pub fn starts_over(&self) -> bool {
        self.strangers.starts_over.is_some()
    }

    fn describe(&self, address: SocketAddr, difference: Difference) -> String {
        let own = self.history();
        let is_nameless = self.view.is_none() && !self.is_unbound() && own == History::default();
        match difference {
            Difference::History(theirs) if is_nameless => {
                format!("{LOST_HISTORY}, and the peer at {address} belongs to {theirs}")
            }
            Difference::History(theirs) => {
                format!("this folder belongs to {own}, and the peer at {address} to {theirs}")
            }
            Difference::Fork => format!(
                "the peer at {address} is of a fork: its views have gone on apart from this peer's, as those of clones do"
            ),
            Difference::Supplanted => format!(
                "the peer at {address} has gone on with another folder of this peer, so this one is an \
                 old copy or that one is of a fork, and too few peers have started to tell"
            ),
            Difference::Outran => format!(
                "the peer at {address} is of a fork: it has gone on with another folder of this \
                 peer, which may have lacked the last writes that this one has"
            ),
            Difference::Unnamed { .. } => format!(
                "a restore by an earlier release may lie between this folder and the peer at {address}"
            ),
        }
    }

    pub(super) fn note_stranger(
        &mut self,
        cx: &mut Cx,
        address: SocketAddr,
        sender: Sender,
        difference: Difference,
    ) {
        let Strangers { met, warn_at, .. } = &mut self.strangers;
        met.retain(|other, (_, at)| *other != address && cx.now - *at < NAMED_FOR);
        if met.len() < NAMED {
            met.insert(address, (difference, cx.now));
        }
        if cx.now >= *warn_at {
            *warn_at = cx.now + WARN_EVERY;
            let own = self.history();
            let advice = match (difference, own.source()) {
                (Difference::Fork, _) => ". Both keep their data. Stop one side for good",
                (Difference::Outran, _) => {
                    ". Both keep their data. To join that side, start this peer on an empty folder"
                }
                (_, Source::Backup(_) | Source::Archive) if own.is_pending() => {
                    ". Restore all hosts from one backup, or start this peer on an empty folder"
                }
                _ => "",
            };
            let found = self.describe(address, difference);
            cx.warn(format!("{found}, so each ignores the other{advice}"));
        }
        if !self.history().may_become(sender.history) {
            self.strangers.refuse(cx.now, sender);
        }
    }

    /// Counts a process that is past a cold start. Once they are enough, their view is judged anew.
    pub(super) fn note_ahead(&mut self, now: Time, address: SocketAddr, sender: Sender) {
        let Some(view) = self.view.as_ref().filter(|it| it.roster_len() <= COUNTED) else { return };
        // This view may be too old to show who is where.
        let known = self.strangers.ahead.iter().find(|(_, it)| it.1 == address).map(|it| *it.0);
        let Some(peer) = sender.peer.or(known).or(view.peer_at(Endpoint::Peer(address))) else {
            return;
        };
        let was_backed = self.is_backed(now, sender);
        self.strangers.ahead.retain(|_, (_, other, at)| *other != address && now - *at < PATIENCE);
        self.strangers.ahead.insert(peer, (sender.strand, address, now));
        if !was_backed && self.is_backed(now, sender) {
            self.strangers.refused.remove(&sender.strand);
        }
    }

    /// Whether half of the roster has lately shown the strand of `sender`.
    pub(super) fn is_backed(&self, now: Time, sender: Sender) -> bool {
        let is_backer =
            |(strand, _, at): &&(u32, _, Time)| *strand == sender.strand && now - *at < PATIENCE;
        let backers = self.strangers.ahead.values().filter(is_backer).count();
        self.view.as_ref().is_some_and(|view| backers * 2 >= view.roster_len())
    }

    /// Has the members show their strands.
    pub(super) fn count_backers(&mut self, cx: &mut Cx) {
        let Some(view) = self.view.clone().filter(|it| it.roster_len() <= COUNTED) else { return };
        let seeds = self.presence.identity.seeds.iter().copied().take(COUNTED);
        let all =
            BTreeSet::from_iter(view.members().map(|(_, member)| member.address).chain(seeds));
        all.into_iter().for_each(|address| self.tell(cx, address, Message::Hello));
    }

    /// Sends a message whose envelope shows this history, unless too many have been sent.
    pub(super) fn tell(&mut self, cx: &mut Cx, address: SocketAddr, message: Message) {
        if self.strangers.telling.debt(cx.now) < TELL_BURST {
            self.strangers.telling.charge(cx.now, TELL_EVERY);
            message.send(cx, address);
        }
    }

    /// Whether a folder that has given `history` up must still keep away from it.
    pub(super) fn shuns(&self, now: Time, history: History) -> bool {
        self.view_log.lineage.shunned == Some(history) && now - self.booted_at < TRIAL
    }

    /// Whether this peer may end those of earlier histories. A restore that has decided nothing may be one
    /// folder that was marked by mistake, and a peer without a majority a stray whose skip went further.
    pub(super) fn outlives_others(&self, now: Time) -> bool {
        self.history().restored_in().is_some() && self.has_majority(now) && !self.is_rehearsal()
    }

    /// Whether the folder has nothing but the views that it took when it was empty.
    pub(super) fn is_borrowing(&self) -> bool {
        let member = self.view.as_ref().and_then(|view| self.presence.member(view));
        let is_unused = |first| member.is_none_or(|it| it.admitted <= first);
        let lineage = &self.view_log.lineage;
        !self.presence.was_admitted && !lineage.has_data && lineage.borrowed.is_some_and(is_unused)
    }

    pub(super) fn has_grown(&self) -> bool {
        self.view.as_ref().is_some_and(|view| view.roster_len() > 1)
    }

    pub(super) fn on_fork(&mut self, cx: &mut Cx, address: SocketAddr, sender: Sender) {
        cx.mark("member-meets-fork");
        self.note_stranger(cx, address, sender, Difference::Fork);
        self.tell(cx, address, Message::Forked { has_grown: self.has_grown() });
    }

    /// No fabric returns to one peer, so of such a fork it is plain which side is the copy.
    pub(super) fn on_told_of_fork(
        &mut self,
        cx: &mut Cx,
        address: SocketAddr,
        sender: Sender,
        has_grown: bool,
    ) {
        match (has_grown, self.has_grown()) {
            (true, false) => self.disagree(cx, format!("view {} has another past", sender.view)),
            (false, true) => self.on_fork(cx, address, sender),
            _ => self.note_stranger(cx, address, sender, Difference::Fork),
        }
    }

    /// Takes a frame that names a history which this one can't become.
    pub(super) fn on_other_history(
        &mut self,
        cx: &mut Cx,
        address: SocketAddr,
        sender: Sender,
        message: Option<Message>,
    ) {
        let (own, theirs) = (self.history(), sender.history);
        if theirs.may_become(own) {
            return self.tell(cx, address, Message::Nudge);
        }
        let is_answer = matches!(message, Some(Message::Nudge | Message::Outlived));
        if own.is_later_than(theirs) && self.outlives_others(cx.now) {
            self.tell(cx, address, Message::Outlived);
        } else if !is_answer {
            self.tell(cx, address, Message::Nudge);
        }
        let is_told = theirs.is_later_than(own) && message == Some(Message::Outlived);
        let is_adrift = !self.has_majority(cx.now);
        let is_outlived = is_told && is_adrift;
        let since = self.strangers.outlived_since.or(is_told.then_some(cx.now));
        self.strangers.outlived_since = since.filter(|_| is_adrift);
        let (since, difference) = (since.unwrap_or(cx.now), Difference::History(theirs));
        if self.is_borrowing() {
            // A take-over may be about to enlist it, or to finish with it.
            let is_in_take_over = own.taken_over(0) == theirs.taken_over(0);
            let is_due = is_outlived || cx.now - self.booted_at >= TRIAL && !is_in_take_over;
            if is_due && self.presence.ending == Ending::No {
                let found = self.describe(address, difference);
                self.strangers.starts_over = Some(format!("{found}, and it has no data yet"));
                self.view_log.give_up_history();
                self.close(cx);
            }
        } else if is_outlived && (!self.presence.was_admitted || cx.now - since >= PATIENCE) {
            let advice = match theirs.source() {
                Source::Backup(_) => {
                    "an empty folder, or on its own from that backup after `selvedge restore`"
                }
                _ => "an empty folder",
            };
            let found = self.describe(address, difference);
            self.halt(cx, format!("{found}. To join that, start this peer on {advice}"));
        } else {
            self.note_stranger(cx, address, sender, difference);
        }
    }
}
