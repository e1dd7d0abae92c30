//! Spreads word of a role's heat to every peer, and to the clients that follow views there.
//!
//! Most callers ask even the hottest role only every few seconds, so answers would tell them too
//! late. The owner pays for three packets. Those who miss the word get it when they ask a holder.

use super::choice::{has_room, machine};
use alloc::vec::Vec;
use selvedge_types::net::{Endpoint, Lane};
use selvedge_types::request::{Answer, Heat, Reach, Response};
use selvedge_types::{
    Cx, Duration, OpId, PeerId, RateLimit, Rng, SiteId, Table, Time, ViewVersion,
};
use selvedge_view::View;

/// A busy client asks some peer for the next view more often than this.
const FOLLOWS_FOR: Duration = Duration::from_secs(3);
const MOST_FOLLOWERS: usize = 4096;
/// Single callers are told this far apart at least, since each costs a packet.
const SPACING: Duration = Duration::from_millis(5);
const BURST: u32 = 8;
/// A site with fewer peers is probably one machine, whatever their addresses say.
const SMALL_SITE: usize = 5;
/// So many peers of a site are drawn, to find one that has room.
const DRAWS: usize = 8;
/// The owner has so many neighbours tell the fabric, since the crowd may be swamping one of them too.
const RELAYS: usize = 3;
/// For so long a word is news: it is passed on only once, and to each client that begins to follow.
const NEWS_FOR: Duration = Duration::from_secs(3);
const MOST_NEWS: usize = 64;

#[derive(Clone, Debug, Default)]
pub struct Herald {
    /// The clients that have asked here for a view, and until when that counts.
    followers: Table<Endpoint, Time>,
    next_sweep: Time,
    told: RateLimit,
    /// The words that this peer has passed on, how far, and until when they are news.
    news: Vec<(Heat, Reach, Time)>,
}

fn send(cx: &mut Cx, to: Endpoint, heat: Heat, reach: Reach) {
    let response = Response::Heat(heat, reach);
    cx.send(to, Lane::Data, &Answer { op: OpId(0), epoch: ViewVersion(0), response });
}

/// A peer of `site` that is up, and if it can be, one with room on another machine than `busy`.
fn draw(rng: &mut Rng, view: &View, site: SiteId, busy: Option<PeerId>) -> Option<PeerId> {
    let (peers, busy) = (view.site_members(site), busy.and_then(|peer| machine(view, peer)));
    let drawn = (0..DRAWS.min(DRAWS * peers.len())).map(|_| rng.pick(peers));
    drawn
        .filter(|&it| view.is_up(it))
        .min_by_key(|&it| (machine(view, it) == busy, !has_room(view, it)))
}

impl Herald {
    /// Notes a client that follows views here.
    pub fn on_follower(&mut self, cx: &mut Cx, client: Endpoint) {
        let now = cx.now;
        if now >= self.next_sweep {
            self.next_sweep = now + FOLLOWS_FOR;
            self.followers.retain(|_, until| now < *until);
        }
        if self.followers.len() < MOST_FOLLOWERS
            && self.followers.insert(client, now + FOLLOWS_FOR).is_none_or(|until| until <= now)
        {
            for &(heat, ..) in self.news.iter().filter(|it| now < it.2) {
                send(cx, client, heat, Reach::Receiver);
            }
        }
    }

    /// Tells one caller, unless too many have been told lately.
    pub fn tell(&mut self, cx: &mut Cx, to: Endpoint, heat: Heat) {
        if self.told.debt(cx.now) < SPACING * BURST {
            self.told.charge(cx.now, SPACING);
            send(cx, to, heat, Reach::Receiver);
        }
    }

    /// Has neighbours tell the fabric.
    pub fn announce(&mut self, cx: &mut Cx, view: &View, heat: Heat) {
        let Some(home) = cx.sender.peer.and_then(|me| Some(view.member(me)?.site)) else { return };
        let is_large = view.site_members(home).len() >= SMALL_SITE;
        for _ in 0..RELAYS {
            let (me, anywhere) =
                (cx.sender.peer, SiteId(cx.rng.below(view.site_count() as u64) as u16));
            let is_apart =
                |&peer: &PeerId| machine(view, peer) != me.and_then(|me| machine(view, me));
            let neighbour = draw(cx.rng, view, home, me).filter(|it| is_large && is_apart(it));
            if let Some(peer) = neighbour.or_else(|| draw(cx.rng, view, anywhere, me)) {
                self.hand_to(cx, view, peer, heat, Reach::Fabric);
            }
        }
    }

    fn hand_to(&mut self, cx: &mut Cx, view: &View, peer: PeerId, heat: Heat, reach: Reach) {
        match view.endpoint(peer) {
            _ if cx.sender.peer == Some(peer) => self.pass_on(cx, view, heat, reach),
            Some(to) => send(cx, to, heat, reach),
            None => {}
        }
    }

    /// Does what a word of this `reach` asks of the peer that gets it.
    pub fn pass_on(&mut self, cx: &mut Cx, view: &View, heat: Heat, reach: Reach) {
        let Some(me) = cx.sender.peer.and_then(|me| view.member(me)) else { return };
        let now = cx.now;
        let is_done = |it: &(Heat, Reach, Time)| it.0 == heat && it.1 >= reach && now < it.2;
        if reach == Reach::Receiver || self.news.iter().any(is_done) {
            return;
        }
        if reach > Reach::Clients {
            self.pass_on(cx, view, heat, Reach::Clients);
        }
        self.news.retain(|it| now < it.2 && it.0.role != heat.role);
        if self.news.len() < MOST_NEWS {
            self.news.push((heat, reach, now + NEWS_FOR));
        }
        match reach {
            Reach::Receiver => {}
            Reach::Clients => {
                for (&client, &until) in &self.followers {
                    if cx.now < until {
                        send(cx, client, heat, Reach::Receiver);
                    }
                }
            }
            Reach::Site | Reach::Fabric => {
                // All relays choose the same peers, and other ones the next time.
                let mut rng =
                    Rng::new(heat.role ^ u64::from(heat.gatherers) ^ cx.wall_ms >> 13 << 16);
                let sites = (0..view.site_count()).map(|site| SiteId(site as u16));
                for site in sites.filter(|_| reach == Reach::Fabric) {
                    match draw(&mut rng, view, site, None).and_then(|it| view.endpoint(it)) {
                        Some(to) if site != me.site => send(cx, to, heat, Reach::Site),
                        _ => {}
                    }
                }
                for &peer in view.site_members(me.site).iter().filter(|&&it| view.is_up(it)) {
                    self.hand_to(cx, view, peer, heat, Reach::Clients);
                }
            }
        }
    }
}
