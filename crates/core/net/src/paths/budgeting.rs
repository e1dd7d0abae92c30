//! What this process does about its uplink: measuring it, reporting it and keeping to it.

use super::Paths;
use super::sending::member_at;
use crate::datagram::channel::Terms;
use crate::uplink::{Car, Gauge, Mark, Spending};
use crate::{PathMessage, UplinkMessage};
use selvedge_types::net::{Endpoint, Frame, Lane, Outgoing};
use selvedge_types::{Bytes, ClientId, Cx, Duration, PeerId, SiteId, Time};
use selvedge_view::{MemberRequest, Speed, Uplink, UplinkReport, View};

/// How many members are drawn in search of one to send a train to.
const DRAWS: usize = 16;

impl Paths {
    /// Keeps all that this peer sends to `cap`.
    pub fn set_cap(&mut self, cap: Option<Speed>) {
        self.uplink.cap = cap;
        self.budget.set(self.uplink);
    }

    /// Books against the cap what the process sends besides frames, and says how long that should wait.
    pub fn book_upload(&mut self, now: Time, bytes: u32) -> Duration {
        self.budget.book(now, bytes)
    }

    /// Takes the site's line from `view`.
    pub(super) fn find_line(&mut self, view: &View) {
        self.uplink.line = self.trunks.home.and_then(|home| view.uplink_of_site(home).line);
        self.budget.set(self.uplink);
        self.gates.is_budgeted = self.uplink != Uplink::default();
        let peers = self.trunks.home.map_or(&[][..], |home| view.site_members(home));
        self.is_gauger =
            self.me.is_some() && peers.iter().copied().find(|&it| view.is_up(it)) == self.me;
        self.may_have_news = true;
    }

    /// What the view should say of this peer's uplink, and does not.
    pub fn take_uplink_reports(&mut self) -> impl Iterator<Item = MemberRequest> {
        let is_due = core::mem::take(&mut self.may_have_news);
        let line = self.gauge.finding.filter(|_| self.is_gauger).map(UplinkReport::Line);
        let place = self.view.as_deref().zip(self.me).filter(|_| is_due);
        let reports = line.into_iter().chain([UplinkReport::Cap(self.uplink.cap)]);
        reports
            .map(MemberRequest::Uplink)
            .filter(move |report| place.is_some_and(|(view, me)| !view.reflects(me, report)))
    }

    /// A frame has come from `client`, on a link that is long enough to leave the site.
    pub fn on_distant_client(&mut self, client: ClientId) {
        self.distant_clients.extend(self.uplink.line.map(|_| client));
    }

    fn leaves_site(&self, to: Endpoint) -> bool {
        match to {
            Endpoint::Client(client) => self.distant_clients.contains(&client),
            Endpoint::Relayed { client, via } if Some(via) == self.me => {
                self.distant_clients.contains(&client)
            }
            _ => {
                let member = self.view.as_ref().and_then(|view| member_at(view, to));
                member.map(|(_, site)| site) != self.trunks.home
            }
        }
    }

    /// How long a chunk for `to` would wait for the uplink, if that limits it at all.
    pub fn backlog(&self, now: Time, to: Endpoint) -> Option<Duration> {
        (self.budget.is_in_force() && to != self.own)
            .then(|| self.budget.backlog(now, self.leaves_site(to)))?
    }

    /// How long small frames wait for it: here, and on a line that chunks keep full.
    pub fn queued(&self, now: Time) -> Duration {
        let backlog = self.budget.backlog(now, true);
        backlog.map_or(Duration::ZERO, |it| self.budget.queued(now) + it.min(self.uplink.slack()))
    }

    /// Holds back those of the frames from index `first` that must wait, and adds those that have.
    pub(super) fn keep_to_budget(&mut self, cx: &mut Cx, first: usize) {
        if !self.budget.is_in_force() {
            return;
        }
        for send in cx.out.sends.split_off(first) {
            let leaves_site = self.leaves_site(send.to);
            self.budget.send(cx, send, leaves_site);
        }
        self.budget.release(cx);
        // A client may be behind a line of its own, so it speaks for nobody else.
        let (Some(view), Some(me), Some(home)) = (&self.view, self.me, self.trunks.home) else {
            return;
        };
        let peers = view.site_members(home);
        let Some(spending) = self.budget.take_untold(cx.now, peers.len()) else { return };
        let message = PathMessage::Uplink(UplinkMessage::Spent(spending));
        let frame = Frame::new(cx.sender, &message, Bytes::new());
        let fellows = peers.iter().filter(|&&peer| peer != me && view.is_up(peer));
        for to in fellows.filter_map(|&peer| view.endpoint(peer)) {
            self.budget.send(cx, Outgoing { to, lane: Lane::Control, frame: frame.clone() }, false);
        }
    }

    /// Books the datagrams from index `first`. They are small, and never wait.
    pub fn book_datagrams(&mut self, cx: &Cx, first: usize) {
        if self.budget.is_in_force() {
            for datagram in &cx.out.datagrams[first..] {
                let small = (datagram.packets().len() * (datagram.weight + 28)) as u32;
                let leaves_site = self.leaves_site(Endpoint::Peer(datagram.to));
                self.budget.charge(cx.now, Spending { small, bulk: 0 }, leaves_site);
            }
        }
    }

    pub(super) fn on_uplink_message(
        &mut self,
        cx: &mut Cx,
        from: Endpoint,
        message: UplinkMessage,
    ) {
        match message {
            UplinkMessage::Marker { train, place } => {
                let marked = UplinkMessage::Marked(Mark { train, place, at: self.last_arrived.0 });
                cx.send(from, Lane::Control, &PathMessage::Uplink(marked));
            }
            UplinkMessage::Marked(mark) => {
                let Some(witness) = self.view.as_ref().and_then(|it| it.peer_at(from)) else {
                    return;
                };
                self.gauge.on_marked(cx.now, witness, mark, self.uplink.line);
                self.may_have_news = true;
            }
            UplinkMessage::Spent(it) if !self.leaves_site(from) => self.budget.on_spent(cx.now, it),
            UplinkMessage::Spent(_) | UplinkMessage::Padding => {}
        }
    }

    /// A peer measures the line once it knows how answers reach it. Two sites have few
    /// enough links for their own controllers.
    pub(super) fn gauge_deadline(&self) -> Time {
        let is_able = self.is_gauger
            && self.dial_back.as_ref().is_some_and(|it| it.finding.is_some())
            && self.datagrams.members.is_party()
            && self.view.as_ref().is_some_and(|view| view.site_count() > 2);
        if is_able { self.gauge.due } else { Time::NEVER }
    }

    pub(super) fn tick_gauge(&mut self, cx: &mut Cx, view: &View) {
        if cx.now < self.gauge_deadline() {
            return;
        }
        let proven = self.gauge.witness.and_then(|peer| Some((peer, view.member(peer)?.site)));
        // Trains would add to a full line, and lose their padding there.
        let is_idle = self.budget.backlog(cx.now, true) <= Some(Duration::ZERO);
        let witness = proven.or_else(|| self.draw_receiver(cx, view, None)).filter(|_| is_idle);
        let sink = witness.and_then(|(_, site)| self.draw_receiver(cx, view, Some(site)));
        let Some(((witness, _), (sink, _))) = witness.zip(sink) else {
            return self.gauge.put_off(cx.now);
        };
        let (train, cars) = self.gauge.begin(cx.now);
        self.datagrams.flush(cx);
        for car in cars {
            let (peer, message, body): (_, _, &[u8]) = match car {
                Car::Marker(place) => (witness, UplinkMessage::Marker { train, place }, &[]),
                Car::Padding => (sink, UplinkMessage::Padding, &[0; Gauge::PADDING_BYTES]),
            };
            let Some(to) = view.endpoint(peer) else { return };
            let frame =
                Frame::new(cx.sender, &PathMessage::Uplink(message), Bytes::from_static(body));
            let send = Outgoing { to, lane: Lane::Control, frame };
            self.datagrams.push(cx, view, peer, send, Terms::default());
            self.datagrams.flush(cx);
        }
    }

    /// A member that datagrams may reach, in neither this site nor the one that is `taken`.
    fn draw_receiver(
        &mut self,
        cx: &mut Cx,
        view: &View,
        taken: Option<SiteId>,
    ) -> Option<(PeerId, SiteId)> {
        (0..DRAWS).find_map(|_| {
            let site = SiteId(cx.rng.below(view.site_count() as u64) as u16);
            let peers = Some(view.site_members(site)).filter(|peers| !peers.is_empty())?;
            let peer = cx.rng.pick(peers);
            let is_fit = ![self.trunks.home, taken].contains(&Some(site))
                && view.is_up(peer)
                && (taken.is_some() || self.directory.hidden(peer).is_none())
                && self.datagrams.members.is_mutual(cx.now, view, peer);
            is_fit.then_some((peer, site))
        })
    }
}
