//! Which keys this process has for each member, by the view.

use super::pass::{Rebuff, Visit};
use super::{Bearer, Keyring, Party, Session};
use alloc::collections::BTreeSet;
use alloc::{collections::VecDeque, sync::Arc};
use selvedge_types::net::Access;
use selvedge_types::token::TokenId;
use selvedge_types::{Duration, PeerId, Table, Time, ViewVersion};
use selvedge_view::View;

/// By this time after one member has adopted an admission, nearly all have a view with its key. A
/// datagram that comes sooner is repeated like a lost one.
const SPREAD: Duration = Duration::from_millis(300);
/// For how long a client keeps to links after a member has rebuffed it.
const REBUFFED_FOR: Duration = Duration::from_secs(2);

/// What a session was made for.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Admissions {
    /// Of this process and of the other.
    versions: [ViewVersion; 2],
    /// The other's public key, which only a forked view could change.
    key: [u8; 32],
}

/// How a view's keys for a member compare with those in use.
pub enum Keys {
    Same,
    /// Those in use have ended. There is no session if the two can agree on no key.
    New(Option<Session>),
    /// A client's next visit to a member that has rebuffed it, and may do so again.
    Doubtful(Session),
}

#[derive(Clone, Default)]
pub struct Members {
    pub keyring: Option<Arc<dyn Keyring>>,
    /// The named tokens whose passes it takes. Their rights are checked with each request.
    pub named: BTreeSet<TokenId>,
    /// A client has this instead of a keyring.
    pub bearer: Option<Arc<dyn Bearer>>,
    /// The serial and the stamp of its next visit.
    pub serial: u32,
    pub wall_ms: u64,
    tickets: Table<PeerId, PeerId>,
    rebuffed_until: Table<PeerId, Time>,
    /// This process, while the view lists its card.
    me: Option<PeerId>,
    known: Table<PeerId, Admissions>,
    /// The newest view that has had the time to spread, and when later ones will have.
    spread: ViewVersion,
    /// The members that have shown the keys of a later admission than that.
    early: Table<PeerId, ViewVersion>,
    spreading: VecDeque<(Time, ViewVersion)>,
}

fn party(view: &View, peer: PeerId) -> Option<Party<'_>> {
    let member = view.member(peer)?;
    let (incarnation, card) = (member.incarnation?, member.card.as_deref()?);
    Some(Party { peer, incarnation, admitted: member.admitted, card })
}

impl Members {
    /// `me` is the member at this process's address.
    pub fn on_view(&mut self, now: Time, view: &View, me: Option<PeerId>) {
        let card = self.keyring.as_ref().map(|keyring| keyring.card());
        self.me = me.filter(|&me| party(view, me).is_some_and(|it| Some(it.card) == card));
        self.catch_up(now);
        self.spreading.push_back((now + SPREAD, view.version()));
    }

    fn catch_up(&mut self, now: Time) {
        while let Some((_, version)) = self.spreading.pop_front_if(|(at, _)| *at <= now) {
            self.spread = version;
            self.early.retain(|_, admitted| *admitted > version);
        }
    }

    /// A datagram from `peer` has been opened, so that has the keys.
    pub fn on_opened(&mut self, view: &View, peer: PeerId) {
        let admitted = view.member(peer).map(|it| it.admitted).filter(|&it| it > self.spread);
        self.early.extend(admitted.map(|it| (peer, it)));
    }

    /// Whether this process can have keys at all.
    pub fn is_party(&self) -> bool {
        self.me.is_some() || self.bearer.is_some()
    }

    /// Whether this process has a card that the view does not list.
    pub fn awaits_admission(&self) -> bool {
        self.keyring.is_some() && self.me.is_none()
    }

    /// Whether `peer` can have sealed anything for this process. A client always speaks first.
    pub fn may_send(&self, peer: PeerId) -> bool {
        self.bearer.is_none() || self.tickets.contains_key(&peer)
    }

    /// What the token with this public key allows, while this process is a member.
    pub fn access(&self, token: &[u8; 32]) -> Option<Access> {
        let named = || Some(TokenId::of(token)).filter(|it| self.named.contains(it));
        self.me.and(self.keyring.as_ref())?.access(token).or_else(|| named().map(Access::Named))
    }

    /// This member's end of a visit.
    pub fn host(&self, view: &View, visit: &Visit) -> Option<Session> {
        Session::host(self.keyring.as_deref()?, view.fabric(), visit, party(view, self.me?)?)
    }

    pub fn draw(&self) -> Option<u32> {
        Some(self.keyring.as_ref()?.draw())
    }

    /// Says whether `rebuff` names a visit of this client's.
    pub fn on_rebuff(&mut self, now: Time, Rebuff { member, ticket }: Rebuff) -> bool {
        let is_meant = self.tickets.get(&member) == Some(&ticket);
        self.rebuffed_until.extend(is_meant.then_some((member, now + REBUFFED_FOR)));
        is_meant
    }

    /// Forgets a member that has been removed, or a visit. Neither's keys come back.
    pub fn forget(&mut self, peer: PeerId) {
        self.known.remove(&peer);
        self.tickets.remove(&peer);
    }

    /// Whether `peer` can be expected to have the keys too. A process is among the last to learn of its
    /// own admission.
    pub fn is_mutual(&mut self, now: Time, view: &View, peer: PeerId) -> bool {
        self.catch_up(now);
        let is_known = view.member(peer).is_some_and(|it| {
            it.admitted <= self.spread || self.early.get(&peer) == Some(&it.admitted)
        });
        let may_visit = || self.rebuffed_until.get(&peer).is_none_or(|&until| now >= until);
        (self.me.is_some() || self.bearer.is_some() && may_visit()) && is_known
    }

    /// The keys that `view` gives for `peer`, if any. Keys make way only for those of later
    /// admissions, so none is ever used with fresh counters and windows.
    pub fn keys(&mut self, view: &View, peer: PeerId) -> Option<Keys> {
        let (me, other) = (self.me.and_then(|me| party(view, me)), party(view, peer)?);
        let admitted = if self.bearer.is_some() { ViewVersion(0) } else { me?.admitted };
        let listed = Admissions { versions: [admitted, other.admitted], key: other.card.key };
        if let Some(known) = self.known.get(&peer).filter(|it| it.versions >= listed.versions) {
            return (*known == listed).then_some(Keys::Same);
        }
        let session = match self.bearer.as_deref() {
            Some(bearer) => {
                let visit = Visit::new(self.serial, self.wall_ms, *bearer.pass());
                self.serial = self.serial.wrapping_add(1);
                self.tickets.insert(peer, visit.ticket);
                Session::visit(bearer, view.fabric(), &visit, other)
            }
            None => Session::new(self.keyring.as_deref()?, view.fabric(), me?, other),
        };
        self.known.insert(peer, listed);
        Some(match (session, self.rebuffed_until.remove(&peer)) {
            (Some(session), Some(_)) => Keys::Doubtful(session),
            (session, _) => Keys::New(session),
        })
    }
}
