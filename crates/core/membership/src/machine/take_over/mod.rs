//! Begins a history with the peers that run, wherever they are.
//!
//! The peer that has the order leads a [`campaign`]. It finds the others, and has each store the new,
//! pending history. From then on those read nothing of the old one. Only once all have, it gives each a
//! *warrant* to vote where it is. Their votes and views are as they were, so the next decision finds
//! whatever one of them had accepted, and the first new view skips and names the history.
//!
//! A warrant ends with its process. After any crash the order is given again, and goes on with the
//! pending history that it finds.

mod campaign;
mod replacing;

use super::Membership;
use crate::presence::Ending;
use crate::wire::{MembershipMessage as Message, Standing, TakeOverMessage};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{boxed::Box, vec::Vec};
use campaign::Campaign;
use replacing::Replacing;
use selvedge_types::dating::Stamp;
use selvedge_types::directive::Lacks;
use selvedge_types::net::{Sender, SocketAddr};
use selvedge_types::{Cx, Duration, History, PeerId, Source, Time, TrustLevel};
use selvedge_view::View;

/// For so long, the peers that were left out are given up as by `declare-lost`, for votes alone.
const WARRANT_LIFE: Duration = Duration::from_secs(60);
/// A peer without a majority remembers for so long where it has heard from.
const CONTACT_LIFE: Duration = Duration::from_secs(10);
const MOST_CONTACTS: usize = 1 << 14;

/// This process's part in take-overs.
#[derive(Default)]
pub(super) struct TakeOvers {
    campaign: Option<Campaign>,
    warrant: Option<Warrant>,
    replacing: Replacing,
    /// Those who wait for its standing.
    askers: BTreeSet<SocketAddr>,
    lacks: Lacks,
    /// Where peers were lately, while this one had no majority.
    contacts: BTreeMap<SocketAddr, Time>,
}

struct Warrant {
    absent: Vec<PeerId>,
    until: Time,
}

impl TakeOvers {
    /// The members that a take-over has left out, until it has its majority.
    pub fn absent(&self, now: Time, history: History) -> Option<&[PeerId]> {
        let warrant = self.warrant.as_ref().filter(|it| history.is_pending() || now < it.until)?;
        Some(&warrant.absent)
    }

    /// Whether the process waits to hear if a take-over has ended its history, and acknowledges nothing meanwhile.
    #[inline]
    pub fn is_in_question(&self, now: Time) -> bool {
        now < self.replacing.in_question_until
    }

    /// Views go on, so no vote is waived any more.
    pub fn on_majority(&mut self, history: History, proven_since: Option<Time>) {
        self.replacing.proven_since = proven_since.unwrap_or_default();
        if let Some(warrant) = self.warrant.as_mut().filter(|_| !history.is_pending()) {
            warrant.until = Time(0);
        }
    }
}

impl Membership {
    /// Works out where the order that began this history lets the process vote.
    pub(super) fn review_rights(&mut self, view: &View) {
        let (history, is_warranted) = (self.history(), self.take_overs.warrant.is_some());
        // Once a restore has admitted a process of this name, its address counts again.
        let member = view.find(&self.presence.identity.name).and_then(|peer| view.member(peer));
        let lineage = &self.view_log.lineage;
        let restored = lineage.backed_up.max(lineage.borrowed.unwrap_or_default());
        let is_unclaimed = member.is_some_and(|it| it.admitted <= restored);
        let is_restored = matches!(history.source(), Source::Backup(_))
            && (history.is_pending() || self.presence.is_warranted && is_unclaimed);
        self.presence.is_warranted = is_warranted || is_restored;
        self.presence.is_withheld = history.is_pending() && !self.presence.is_warranted;
    }

    /// Asks for the view that skips, while the history of a take-over has none.
    pub(super) fn ask_for_skip(&mut self, cx: &mut Cx) {
        if self.take_overs.warrant.is_some() && self.history().is_pending() {
            self.ask_for_view(cx);
        }
    }

    pub(super) fn note_contact(&mut self, now: Time, from: SocketAddr) {
        if !self.has_majority(now) {
            let contacts = &mut self.take_overs.contacts;
            if contacts.len() == MOST_CONTACTS {
                contacts.retain(|_, at| now - *at < CONTACT_LIFE);
            }
            if contacts.len() < MOST_CONTACTS {
                contacts.insert(from, now);
            }
        }
    }

    /// Takes a message from a peer of any history.
    pub(super) fn on_take_over(
        &mut self,
        cx: &mut Cx,
        from: SocketAddr,
        sender: Sender,
        message: TakeOverMessage,
    ) {
        if self.view.is_none() || self.presence.ending != Ending::No {
            return;
        }
        self.work_at = Time(0);
        let stamp = self.stamp(cx.now);
        let is_in_time = |until: Stamp| until.clock == stamp.clock && stamp.at < until.at;
        match message {
            TakeOverMessage::Standing(standing) => {
                return self.on_standing(cx, from, sender, *standing);
            }
            TakeOverMessage::Replaced { by, age } => {
                return self.on_replaced(cx, (from, sender), by, age);
            }
            TakeOverMessage::Runs { by, goes_on } => {
                return self.on_replaced_runs(cx, (from, sender), by, goes_on);
            }
            TakeOverMessage::AskWhetherItRan { by, age } => {
                return self.on_ask_whether_it_ran(cx, from, by, age);
            }
            TakeOverMessage::Ran { by } => return self.take_overs.replacing.on_fellow_ran(by),
            TakeOverMessage::AskAge { by } => {
                let answer = self.age_of(cx, by).map(|age| TakeOverMessage::Age { by, age });
                return answer.into_iter().for_each(|it| Message::TakeOver(it).send(cx, from));
            }
            TakeOverMessage::Age { by, age } => {
                return self.date_take_over(by, cx.wall_ms.saturating_sub(age.as_millis() as u64));
            }
            TakeOverMessage::Fetch(contact) => {
                if self.take_overs.contacts.contains_key(&contact) {
                    Message::TakeOver(TakeOverMessage::Report(from)).send(cx, contact);
                }
                return;
            }
            TakeOverMessage::Report(to) => {
                self.take_overs.askers.insert(to);
                return;
            }
            TakeOverMessage::Enlist { was, order, until }
                if is_in_time(until) && was == self.history() =>
            {
                self.enlist(cx, order)
            }
            TakeOverMessage::Warrant { order, absent, sightings, until }
                if is_in_time(until) && self.history().source() == Source::TakeOver(order) =>
            {
                self.take_warrant(cx, absent, &sightings)
            }
            _ => {}
        }
        self.take_overs.askers.insert(from);
    }

    /// Whether a take-over waits to hear what the folder lacks, which the next flush tells it.
    pub fn is_asked_what_it_lacks(&self) -> bool {
        !self.take_overs.askers.is_empty()
    }

    /// Whether the process has yet to be admitted, and nothing shows that its folder is not an old one.
    pub fn starts_in_doubt(&self) -> bool {
        let member = self.view.as_ref().and_then(|view| self.presence.member(view));
        !self.presence.is_listed && member.is_some_and(|it| !self.view_log.is_vouched_for(it))
    }

    /// Takes what the folder lacks.
    pub fn set_lacks(&mut self, lacks: Lacks) {
        self.take_overs.lacks = lacks;
    }

    pub(super) fn answer_take_overs(&mut self, cx: &mut Cx, view: &View) {
        if !self.is_asked_what_it_lacks() {
            return;
        }
        let is_recent =
            |(&address, &at): (_, &Time)| (cx.now - at < CONTACT_LIFE).then_some(address);
        let contacts = self.take_overs.contacts.iter().filter_map(is_recent);
        let has_run = self.presence.member(view).filter(|it| it.incarnation.is_some());
        let trust_level = has_run.map(|it| self.view_log.unlisted_trust_level(cx, it));
        let standing = Standing {
            name: self.presence.identity.name.clone(),
            stamp: self.stamp(cx.now),
            lacks: self.take_overs.lacks.clone(),
            has_majority: self.has_majority(cx.now),
            is_stuck: self.presence.is_stray(view),
            is_blank: !self.presence.is_listed && trust_level == Some(TrustLevel::Blank),
            is_warranted: self.take_overs.warrant.is_some(),
            has_stored_history: self.view_log.has_stored_history(),
            contacts: contacts.chain(self.presence.identity.seeds.iter().copied()).collect(),
        };
        let answer = Message::TakeOver(TakeOverMessage::Standing(Box::new(standing)));
        core::mem::take(&mut self.take_overs.askers).into_iter().for_each(|to| answer.send(cx, to));
    }

    /// A pending history with a warrant may have been named already, so it keeps its order.
    fn enlist(&mut self, cx: &mut Cx, order: u64) {
        let is_bound = self.history().is_pending() && self.take_overs.warrant.is_some();
        let history = self.history().taken_over(order);
        let Some(view) = self.view.clone().filter(|_| !is_bound && !self.has_majority(cx.now))
        else {
            return;
        };
        if history != self.history() {
            cx.mark("member-enlisted");
            self.take_overs.warrant = None;
            self.view_log.change_history(history, view.version());
            self.follower.set_history(history);
            cx.sender = view.sent_in(history, cx.sender);
            self.review_rights(&view);
        }
    }

    fn take_warrant(&mut self, cx: &mut Cx, absent: Vec<PeerId>, sightings: &[crate::Sighting]) {
        let Some(view) = self.view.clone() else { return };
        let warrant = Warrant { absent, until: cx.now + WARRANT_LIFE };
        if self.take_overs.warrant.replace(warrant).is_none() {
            cx.info("an operator has taken the fabric over with this peer".into());
        }
        self.note_replaced(cx, &view, sightings);
        self.review_rights(&view);
        self.on_addresses(cx, sightings);
        self.proposer_client.forgive();
        self.ask_for_needs(cx);
        self.ask_for_skip(cx);
    }
}
