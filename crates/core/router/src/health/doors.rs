//! Which peers the caller has links to, and through which of them it asks the others.

use super::{Health, LINK_LIFE, Peer, STALE, WIDE_AREA};
use selvedge_types::{Cx, Duration, PeerId, SiteId, Time};
use selvedge_view::{Member, View};

/// A peer that is asked this often within `STALE` gets a link of its own.
const USES_WORTH_A_LINK: u8 = 3;

/// A peer whose answer is this long overdue is asked through a door.
const CUT_AFTER: Duration = Duration::from_millis(750);

impl Health {
    /// A healthy peer of a distant site to which a link is open.
    pub(super) fn door(&self, cx: &Cx, view: &View, site: SiteId) -> Option<PeerId> {
        let site =
            self.sites.get(usize::from(site.0)).filter(|it| it.round_trip >= Some(WIDE_AREA))?;
        site.doors.into_iter().flatten().find(|&door| self.is_open(cx.now, view, door))
    }

    fn is_open(&self, now: Time, view: &View, door: PeerId) -> bool {
        let is_open =
            |record: &Peer| now < record.linked_until.min(record.due) && record.bar.0 == 0;
        view.is_up(door) && self.peers.get(&door).is_some_and(is_open)
    }

    /// Whether the link to `peer` may be cut, so that only a door can reach it.
    pub fn is_cut_off(&self, now: Time, peer: PeerId) -> bool {
        // A door would only bring a crowded peer more packets.
        let is_silent = |record: &Peer| now - record.due > CUT_AFTER + 4 * record.gap(now);
        self.peers.get(&peer).is_some_and(|record| record.rescuer.is_some() || is_silent(record))
    }

    /// A door to a peer that is cut off: the one that last reached it, or one of its own site.
    /// A whole site may be cut off, so it is any other once such a door has `failed`.
    pub fn rescue(&self, cx: &mut Cx, view: &View, peer: PeerId, failed: bool) -> Option<PeerId> {
        let (now, start) = (cx.now, cx.rng.below(self.sites.len().max(1) as u64) as usize);
        let is_open = |door: &PeerId| *door != peer && self.is_open(now, view, *door);
        let known = self.peers.get(&peer).and_then(|it| it.rescuer).filter(|_| !failed);
        let own = view.member(peer).and_then(|member| self.sites.get(usize::from(member.site.0)));
        let (before, after) = self.sites.split_at(start);
        let sites = own.filter(|_| !failed).into_iter().chain(after).chain(before);
        let mut doors = sites.flat_map(|site| site.doors).flatten().filter(is_open);
        // A link that has brought nothing since this one fell silent may be cut as well.
        let is_proven = |door: &PeerId| self.peers[door].linked_until + CUT_AFTER > now + LINK_LIFE;
        known.filter(is_open).or_else(|| doors.clone().find(is_proven)).or_else(|| doors.next())
    }

    /// Notes that `door` reached `peer`. If that one's own link is silent, requests go on using it.
    pub fn reached_through(&mut self, now: Time, peer: PeerId, door: PeerId) {
        let is_cut_off = self.is_cut_off(now, peer);
        if let Some(record) = self.peers.get_mut(&peer).filter(|_| is_cut_off) {
            (record.rescuer, record.linked_until) = (Some(door), Time(0));
        }
    }

    /// The door through which to ask `peer`, unless a link to it is open. The door then owes an
    /// answer by `due` too, so that one that has stopped is soon passed over.
    pub fn route(
        &mut self,
        cx: &mut Cx,
        view: &View,
        (peer, member): (PeerId, &Member),
        due: Time,
    ) -> Option<PeerId> {
        let now = cx.now;
        if now < self.peer(peer, member).linked_until && !cx.rare("router-hops") {
            return None;
        }
        let door = self.door(cx, view, member.site).filter(|&door| door != peer)?;
        self.peers.get_mut(&door).into_iter().for_each(|door| door.due = door.due.min(due));
        self.want_link(cx, view, peer);
        Some(door)
    }

    /// Counts a use that a link to `peer` would have had, and opens one for a peer in steady use.
    pub fn want_link(&mut self, cx: &mut Cx, view: &View, peer: PeerId) {
        let Some(member) = view.member(peer) else { return };
        let (now, record) = (cx.now, self.peer(peer, member));
        if now >= record.linked_until {
            let (uses, since) = record.uses;
            record.uses =
                if now - since > STALE { (1, now) } else { (uses.saturating_add(1), since) };
            if record.uses.0 == USES_WORTH_A_LINK {
                self.ping(cx, peer, member);
            }
        }
    }

    /// Notes that a frame came on the link to `peer`.
    pub fn linked(&mut self, now: Time, peer: PeerId, member: &Member) {
        let record = self.peer(peer, member);
        (record.linked_until, record.rescuer) = (now + LINK_LIFE, None);
        let doors = &mut self.site(member.site).doors;
        if doors[0] != Some(peer) {
            *doors = [Some(peer), doors[0]];
        }
    }
}
