//! The work of the peer that was given the order: finding the others, and judging whether they are enough.

use crate::Sighting;
use crate::machine::Membership;
use crate::wire::{MembershipMessage as Message, Standing, TakeOverMessage};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{format, string::String, vec::Vec};
use selvedge_types::dating::Stamp;
use selvedge_types::directive::{Lacks, TakeOver, TakingOver};
use selvedge_types::net::{Sender, SocketAddr};
use selvedge_types::{Cx, Duration, History, PeerId, SmolStr, Source, Time};
use selvedge_view::{Kinship, View};

const ROUND: Duration = Duration::from_millis(250);
/// Members that have not answered are waited for so long. Each stray asks some seeds every second.
const SEARCH: Duration = Duration::from_secs(4);
/// How long an answer counts.
const ANSWER_LIFE: Duration = Duration::from_secs(3);
const MOST_ASKED: usize = 1 << 15;
/// A refusal names at most so many peers.
const NAMED: usize = 8;

pub(super) struct Campaign {
    order: TakeOver,
    began: Time,
    next_round: Time,
    asked: BTreeSet<SocketAddr>,
    answers: BTreeMap<SocketAddr, Answer>,
    /// Set once warrants are being given.
    party: Option<Party>,
    progress: TakingOver,
}

struct Answer {
    sender: Sender,
    standing: Standing,
    at: Time,
}

/// Those who take the fabric over.
struct Party {
    order: u64,
    /// The address and the clock of each one's process.
    members: BTreeMap<PeerId, (SocketAddr, Stamp)>,
    absent: Vec<PeerId>,
}

impl Campaign {
    /// The order's end on the clock of the one who has answered. Its stamp is older than its arrival,
    /// so any delay only makes that too early.
    fn until_for(&self, answer: &Answer) -> Stamp {
        let stamp = answer.standing.stamp;
        let left = (self.order.until.at - answer.at).as_nanos() as u64;
        Stamp { at: Time(stamp.at.0.saturating_add(left)), ..stamp }
    }

    /// The answers of the members whose folders are of this history, or are being taken over from it.
    fn gather(&self, view: &View, own: History) -> Result<BTreeMap<PeerId, SocketAddr>, String> {
        let mut found = BTreeMap::new();
        for (&address, Answer { sender, standing, .. }) in &self.answers {
            let name = &standing.name;
            if standing.has_majority {
                return Err(format!("the peer {name}, at {address}, has a majority"));
            }
            let is_ours = sender.history.taken_over(0) == own.taken_over(0)
                && view.kinship(sender.history, *sender) != Kinship::Fork;
            let peer = view.find(name).filter(|_| is_ours && !view.was_removed(name));
            if let Some(other) = peer.and_then(|peer| found.insert(peer, address)) {
                return Err(format!("{name} runs both at {other} and at {address}; stop one"));
            }
        }
        Ok(found)
    }

    /// Refuses peers that may lack a decided view or an acknowledged write.
    fn judge(&self, view: &View, found: &BTreeMap<PeerId, SocketAddr>) -> Result<(), String> {
        let standing = |peer| Some(&self.answers[found.get(&peer)?].standing);
        let has_data = |peer| standing(peer).is_some_and(|it| !it.is_blank);
        let lacking = view.members().filter(|&(peer, _)| !has_data(peer)).map(|it| &it.1.name);
        let (roster, lacking) = (view.roster_len(), Vec::from_iter(lacking.map(SmolStr::as_str)));
        let names = lacking[..lacking.len().min(NAMED)].join(", ");
        let advice = format!("Start the others ({names}) on their folders, with the same seeds");
        if found.len() * 2 <= roster {
            return Err(format!("only {} of {roster} peers have answered. {advice}", found.len()));
        }
        if !found
            .keys()
            .any(|&peer| standing(peer).is_some_and(|it| it.is_stuck || it.is_warranted))
        {
            return Err("no peer that runs is without a vote".into());
        }
        // A peer on an empty folder counts as absent. Its own may be on a volume that is not mounted.
        let lacks_of = |peer| standing(peer).filter(|it| !it.is_blank).map(|it| &it.lacks);
        let short = view.slots_left_short(lacks_of);
        let is_loading = |peer: &&PeerId| lacks_of(**peer) == Some(&Lacks::Unknown);
        if let Some(standing) =
            found.keys().find(is_loading).and_then(|&it| standing(it)).filter(|_| short > 0)
        {
            return Err(format!(
                "{} is still reading its folder. Give the order again",
                standing.name
            ));
        }
        match short > 0 || lacking.len() * 2 > roster {
            true if !self.order.accepts_loss => Err(format!(
                "views, or the writes of {short} slots, may be only with peers that are absent or have \
                 empty folders, since the other holders are too few, refilling, or were not stopped in order. {advice}. If those are gone for good, add --accept-data-loss"
            )),
            _ => Ok(()),
        }
    }

    /// The order that an earlier attempt has given some of them, or else this one.
    fn choose_order(&self, found: &BTreeMap<PeerId, SocketAddr>) -> u64 {
        let begun = found.values().map(|it| &self.answers[it]).filter_map(|answer| {
            let history = answer.sender.history;
            match history.source() {
                Source::TakeOver(order) if history.is_pending() => {
                    Some((answer.standing.is_warranted, order))
                }
                _ => None,
            }
        });
        begun.max().map_or(self.order.id, |(_, order)| order)
    }

    /// Has each contact that has not answered asked by one of those who have named it.
    fn fetch_silent(&self, cx: &mut Cx) {
        let mut answers = Vec::from_iter(&self.answers);
        cx.rng.shuffle(&mut answers);
        let mut fetched = BTreeSet::new();
        for (&by, answer) in answers {
            for &contact in &answer.standing.contacts {
                if !self.answers.contains_key(&contact) && fetched.insert(contact) {
                    Message::TakeOver(TakeOverMessage::Fetch(contact)).send(cx, by);
                }
            }
        }
    }

    /// Enlists those who are not yet, once they are enough, and then makes them the party.
    fn recruit(&mut self, cx: &mut Cx, view: &View, own: History) -> Result<(), String> {
        self.answers.retain(|_, answer| cx.now - answer.at < ANSWER_LIFE);
        let found = self.gather(view, own)?;
        if found.len() < view.roster_len() && cx.now - self.began < SEARCH {
            return Ok(());
        }
        self.judge(view, &found)?;
        let order = self.choose_order(&found);
        let mut is_ready = true;
        for (&address, answer) in found.values().map(|it| (it, &self.answers[it])) {
            let was = answer.sender.history;
            if was != own.taken_over(order) {
                let enlist = TakeOverMessage::Enlist { was, order, until: self.until_for(answer) };
                Message::TakeOver(enlist).send(cx, address);
                is_ready = false;
            }
            // The party was judged by this peer's view, which must be the newest.
            is_ready &= answer.standing.has_stored_history && answer.sender.view <= view.version();
        }
        if is_ready {
            let absent =
                view.members().map(|it| it.0).filter(|it| !found.contains_key(it)).collect();
            let place =
                |(peer, address)| (peer, (address, self.until_for(&self.answers[&address])));
            self.party =
                Some(Party { order, members: found.into_iter().map(place).collect(), absent });
        }
        Ok(())
    }

    /// Sends the warrants that have yet to be confirmed, and says whether all are.
    fn warrant(&self, cx: &mut Cx, party: &Party) -> bool {
        let sighting = |(&peer, &(address, _))| Sighting { peer, address, age_ms: 0 };
        let sightings = Vec::from_iter(party.members.iter().map(sighting));
        let mut is_done = true;
        for &(address, until) in party.members.values() {
            if !self.answers.get(&address).is_some_and(|it| it.standing.is_warranted) {
                let (order, absent, sightings) =
                    (party.order, party.absent.clone(), sightings.clone());
                let warrant = TakeOverMessage::Warrant { order, absent, sightings, until };
                Message::TakeOver(warrant).send(cx, address);
                is_done = false;
            }
        }
        is_done
    }
}

impl Membership {
    /// Takes an operator's order, or its repeat, and says how far it has come.
    pub fn take_over(&mut self, cx: &mut Cx, order: TakeOver) -> TakingOver {
        let now = self.stamp(cx.now);
        match (&self.take_overs.campaign, &self.view) {
            (Some(campaign), _) if campaign.order.id == order.id => campaign.progress.clone(),
            _ if order.until.clock != now.clock || order.until.at <= now.at => {
                TakingOver::Refused("the order has come too late".into())
            }
            (Some(campaign), _) if campaign.progress == TakingOver::UnderWay => {
                TakingOver::UnderWay
            }
            (_, None) => TakingOver::Refused("this peer has no view".into()),
            (_, Some(view)) => {
                let listed = view.members().map(|(_, member)| member.address);
                let given = order.addresses.iter().copied().take(MOST_ASKED);
                let asked = listed.chain(given).chain([self.presence.identity.address]).collect();
                self.take_overs.campaign = Some(Campaign {
                    order,
                    began: cx.now,
                    next_round: cx.now,
                    asked,
                    answers: BTreeMap::new(),
                    party: None,
                    progress: TakingOver::UnderWay,
                });
                self.work_at = Time(0);
                TakingOver::UnderWay
            }
        }
    }

    pub(super) fn on_standing(
        &mut self,
        cx: &mut Cx,
        from: SocketAddr,
        sender: Sender,
        standing: Standing,
    ) {
        let Some(campaign) = &mut self.take_overs.campaign else { return };
        if campaign.progress == TakingOver::UnderWay && campaign.asked.contains(&from) {
            for &address in &standing.contacts {
                if campaign.asked.len() < MOST_ASKED && campaign.asked.insert(address) {
                    Message::TakeOver(TakeOverMessage::Ask).send(cx, address);
                }
            }
            campaign.answers.insert(from, Answer { sender, standing, at: cx.now });
        }
    }

    /// Runs the next round if it is due, and says when one will be.
    pub(in crate::machine) fn campaign(&mut self, cx: &mut Cx, view: &View) -> Time {
        let (own, now) = (self.history(), self.stamp(cx.now));
        let campaign = self.take_overs.campaign.as_mut();
        let Some(campaign) = campaign.filter(|it| it.progress == TakingOver::UnderWay) else {
            return Time::NEVER;
        };
        if cx.now < campaign.next_round {
            return campaign.next_round;
        }
        campaign.next_round = cx.now + ROUND;
        let until = campaign.order.until;
        let is_over = until.clock != now.clock || until.at <= now.at;
        if campaign.party.is_none() {
            let late = "the peers were not ready in time. Give the order again";
            match if is_over { Err(late.into()) } else { campaign.recruit(cx, view, own) } {
                Err(cause) => campaign.progress = TakingOver::Refused(cause),
                Ok(()) if campaign.party.is_some() => {
                    // A warrant of an earlier attempt has another party.
                    campaign.answers.clear();
                }
                Ok(()) => {
                    let ask = Message::TakeOver(TakeOverMessage::Ask);
                    campaign.asked.iter().for_each(|&address| ask.send(cx, address));
                    campaign.fetch_silent(cx);
                }
            }
        }
        if let Some(party) =
            campaign.party.as_ref().filter(|it| is_over || campaign.warrant(cx, it))
        {
            let names = party.absent.iter().filter_map(|&peer| view.member(peer));
            campaign.progress =
                TakingOver::Begun { absent: names.map(|it| it.name.clone()).collect() };
        }
        campaign.next_round
    }
}
