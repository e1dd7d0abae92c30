//! What this process does about its uplink: measuring it, reporting it and keeping to it.

use super::Paths;
use super::sending::member_at;
use crate::datagram::channel::Terms;
use crate::uplink::{Car, Gauge, Spending};
use crate::{PathMessage, UplinkMessage};
use selvedge_types::net::{Endpoint, Frame, LATE, Lane, Outgoing};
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
        // A train needs two other sites. A line that stayed listed without them would be for ever.
        let sites = (0..view.site_count()).map(|site| view.site_members(SiteId(site as u16)));
        if self.uplink.line.is_some() && sites.filter(|it| !it.is_empty()).nth(2).is_none() {
            self.gauge.finding = Some(None);
        }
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

    /// A frame has come from `client`, on a link that leaves the site.
    pub fn on_distant_client(&mut self, client: ClientId) {
        self.distant_clients.extend(self.uplink.line.map(|_| client));
    }

    fn leaves_site(&self, to: Endpoint) -> bool {
        match to {
            Endpoint::Client(client) => self.distant_clients.contains(&client),
            Endpoint::Relayed { client, via } if Some(via) == self.me => {
                self.distant_clients.contains(&client)
            }
            _ if matches!(self.own, Endpoint::Client(_)) && !self.has_distant_link => false,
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
        if !self.budget.is_in_force() {
            return Duration::ZERO;
        }
        self.budget.queued(now) + self.budget.chunks_on_line(now).min(self.uplink.slack())
    }

    /// The part of that which small frames cause, and which only refusing calls can shorten.
    pub fn queued_behind_calls(&self, now: Time) -> Duration {
        self.budget.queued(now)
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
        view: &View,
        from: Endpoint,
        message: UplinkMessage,
    ) {
        match message {
            UplinkMessage::Marker { train, place, is_behind_nat } => {
                let Some(peer) = view.peer_at(from) else { return };
                let Some(spread) = self.witness.on_marker(peer, train, place, self.last_arrived)
                else {
                    return;
                };
                let answer = UplinkMessage::Spread(spread);
                match is_behind_nat {
                    true => cx.send(from, Lane::Control, &PathMessage::Uplink(answer)),
                    false => self.send_at_once(cx, view, peer, answer, &[]),
                }
            }
            // A starved host sends unevenly, and a view would only add to its work.
            UplinkMessage::Spread(_)
                if self.is_last_a_datagram && cx.now - self.last_arrived > LATE
                    || self.gauge.finding.is_some() && self.remotes.own(cx.now) > LATE =>
            {
                self.gauge.abandon(cx.now)
            }
            UplinkMessage::Spread(spread) => {
                self.gauge.on_spread(cx, spread, self.uplink.line);
                self.may_have_news = true;
            }
            UplinkMessage::Spent(it) if !self.leaves_site(from) => self.budget.on_spent(cx.now, it),
            UplinkMessage::Spent(_) | UplinkMessage::Padding => {}
        }
    }

    /// Two sites have few enough links for those links' own controllers.
    pub(super) fn gauge_deadline(&self) -> Time {
        let is_able = self.is_gauger
            && self.datagrams.members.is_party()
            && self.view.as_ref().is_some_and(|view| view.site_count() > 2);
        if is_able { self.gauge.due } else { Time::NEVER }
    }

    pub(super) fn tick_gauge(&mut self, cx: &mut Cx, view: &View) {
        if cx.now < self.gauge_deadline() {
            return;
        }
        let witness = self.draw_receiver(cx, view, None);
        let sink = witness.and_then(|(_, site)| self.draw_receiver(cx, view, Some(site)));
        let Some(((witness, _), (sink, _))) = witness.zip(sink) else {
            return self.gauge.put_off(cx.now);
        };
        let (train, cars) = self.gauge.begin(cx.now);
        self.datagrams.flush(cx);
        let is_behind_nat = self.relays.is_some();
        for car in cars {
            match car {
                Car::Marker(place) => {
                    let marker = UplinkMessage::Marker { train, place, is_behind_nat };
                    self.send_at_once(cx, view, witness, marker, &[])
                }
                Car::Padding => self.send_at_once(
                    cx,
                    view,
                    sink,
                    UplinkMessage::Padding,
                    &[0; Gauge::PADDING_BYTES],
                ),
            }
        }
    }

    /// Sends a datagram ahead of any that is sealed later.
    fn send_at_once(
        &mut self,
        cx: &mut Cx,
        view: &View,
        peer: PeerId,
        message: UplinkMessage,
        body: &'static [u8],
    ) {
        let Some(to) = view.endpoint(peer) else { return };
        let frame = Frame::new(cx.sender, &PathMessage::Uplink(message), Bytes::from_static(body));
        self.datagrams.push(
            cx,
            view,
            peer,
            Outgoing { to, lane: Lane::Control, frame },
            Terms::default(),
        );
        self.datagrams.flush(cx);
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
                && (taken.is_some() || self.directory.hidden(peer).is_none());
            is_fit.then_some((peer, site))
        })
    }
}
