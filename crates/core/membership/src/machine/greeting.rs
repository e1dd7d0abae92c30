//! Finding the fabric through the seeds.

use super::Membership;
use crate::wire::MembershipMessage as Message;
use alloc::{format, sync::Arc};
use selvedge_types::net::{Endpoint, Sender, SocketAddr};
use selvedge_types::{Cx, Duration, FabricId, PeerId, Time};
use selvedge_view::View;

/// A newcomer says that no seed answers after this many greetings, and then ever less often.
const GREETINGS_BEFORE_WARNING: usize = 16;

/// After this many referrals have come to nothing, a newcomer fetches from the seed itself.
const REFERRALS: usize = 3;

/// A peer without a majority asks the seeds after this long. A large fabric is slow to start.
const ADRIFT: Duration = Duration::from_secs(5);
const ADRIFT_PER_MEMBER: Duration = Duration::from_millis(20);

/// How far the greeting of seeds has come.
pub(super) struct Greetings {
    next: Time,
    sent: usize,
    referrals: usize,
    /// Since when this peer has had a view, and no majority.
    adrift_since: Option<Time>,
}

impl Greetings {
    pub const NOT_BEGUN: Greetings =
        Greetings { next: Time::NEVER, sent: 0, referrals: 0, adrift_since: None };
}

impl Membership {
    /// Lets greetings begin, once the folder is known to be this peer's.
    pub(super) fn begin_greeting(&mut self, cx: &mut Cx) {
        let identity = &mut self.presence.identity;
        identity.seeds.retain(|&seed| seed != identity.address);
        cx.rng.shuffle(&mut identity.seeds);
        self.greetings.next = cx.now;
    }

    /// Greets a seed while this peer has no view, or nobody in its view answers.
    pub(super) fn greet(&mut self, cx: &mut Cx) -> Time {
        if self.presence.identity.seeds.is_empty() {
            return Time::NEVER;
        }
        let lost_at = self.lost_at(cx.now);
        if cx.now < lost_at {
            return lost_at;
        }
        let (seeds, Greetings { next, sent, .. }) =
            (&self.presence.identity.seeds, &mut self.greetings);
        if *next <= cx.now {
            let seed = seeds[*sent % seeds.len()];
            Message::Hello.send(cx, seed);
            *sent += 1;
            let is_early = self.view.is_none() && *sent < GREETINGS_BEFORE_WARNING;
            *next = cx.now + if is_early { self.tuning.timeout / 2 } else { self.tuning.repeat };
            if self.view.is_none() && !is_early && sent.is_power_of_two() {
                cx.warn(format!("{}. Its seeds are {seeds:?}", super::AWAITS_VIEW));
            }
            self.offer_to_found(cx, seed);
        }
        self.greetings.next
    }

    /// From when the view's addresses are in doubt. The first in rank submits to nobody, and would
    /// never find out by that.
    fn lost_at(&mut self, now: Time) -> Time {
        let has_leads = |view: &&Arc<View>| {
            !self.proposer_client.is_lost() && (view.roster_len() > 1 || self.presence.is_listed)
        };
        let Some(view) = self.view.as_ref().filter(has_leads) else {
            return Time(0);
        };
        let wait = ADRIFT + ADRIFT_PER_MEMBER * view.roster_len() as u32;
        let since = self.greetings.adrift_since.unwrap_or(now);
        self.greetings.adrift_since = (!self.has_majority(now)).then_some(since);
        self.greetings.adrift_since.map_or(Time::NEVER, |since| since + wait)
    }

    pub(super) fn welcome(&mut self, cx: &mut Cx, newcomer: SocketAddr) {
        let Some(view) = &self.view else { return };
        let drawn = PeerId(cx.rng.below(view.id_limit() as u64) as u32);
        let source = view
            .member(drawn)
            .filter(|member| member.is_up() && view.roster_len() > self.tuning.direct_roster)
            .map_or(self.presence.identity.address, |member| member.address);
        let by = self.presence.identity.name.clone();
        Message::Welcome { fabric: view.fabric(), source, by }.send(cx, newcomer);
        // It may have lost its views, and have data of another history.
        if self.outlives_others(cx.now) {
            Message::Outlived.send(cx, newcomer);
        }
    }

    pub(super) fn on_welcome(
        &mut self,
        cx: &mut Cx,
        from: SocketAddr,
        sender: Sender,
        fabric: FabricId,
        source: SocketAddr,
    ) {
        if fabric != self.presence.identity.fabric {
            if self.view.is_none() {
                self.halt(cx, format!("the seed at {from} belongs to another fabric"));
            }
            self.ahead = None;
            return;
        }
        self.proposer_client.on_answer(from);
        if self.view.is_none() && self.greetings.referrals < REFERRALS {
            self.greetings.referrals += 1;
            if source != self.presence.identity.address {
                self.ahead = Some((Endpoint::Peer(source), sender));
            }
        }
    }
}
