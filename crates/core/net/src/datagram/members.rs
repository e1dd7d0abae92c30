//! Which keys this process has for each member, by the view.

use super::{Keyring, Party, Session};
use alloc::{collections::VecDeque, sync::Arc};
use selvedge_types::{Duration, PeerId, Table, Time, ViewVersion};
use selvedge_view::View;

/// By this time after an admission, nearly every member has a view with its key.
const SPREAD: Duration = Duration::from_secs(2);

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
}

#[derive(Clone, Default)]
pub struct Members {
    pub keyring: Option<Arc<dyn Keyring>>,
    /// This process, while the view lists its card.
    me: Option<PeerId>,
    known: Table<PeerId, Admissions>,
    /// The newest view that has had the time to spread, and when later ones will have.
    spread: ViewVersion,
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
        let Some(keyring) = &self.keyring else { return };
        self.me = me.filter(|&me| party(view, me).is_some_and(|it| it.card == keyring.card()));
        self.catch_up(now);
        self.spreading.push_back((now + SPREAD, view.version()));
    }

    fn catch_up(&mut self, now: Time) {
        while let Some((_, version)) = self.spreading.pop_front_if(|(at, _)| *at <= now) {
            self.spread = version;
        }
    }

    /// Whether this process can have keys at all.
    pub fn is_party(&self) -> bool {
        self.me.is_some()
    }

    /// Forgets a member that has been removed.
    pub fn forget(&mut self, peer: PeerId) {
        self.known.remove(&peer);
    }

    /// Whether `peer` can be expected to have the keys too.
    pub fn is_mutual(&mut self, now: Time, view: &View, peer: PeerId) -> bool {
        self.catch_up(now);
        let is_known = |peer| view.member(peer).is_some_and(|it| it.admitted <= self.spread);
        self.me.is_some_and(is_known) && is_known(peer)
    }

    /// The keys that `view` gives for `peer`, if any. Keys make way only for those of later
    /// admissions, so none is ever used with fresh counters and windows.
    pub fn keys(&mut self, view: &View, peer: PeerId) -> Option<Keys> {
        let (me, other) = (party(view, self.me?)?, party(view, peer)?);
        let listed = Admissions { versions: [me.admitted, other.admitted], key: other.card.key };
        if let Some(known) = self.known.get(&peer).filter(|it| it.versions >= listed.versions) {
            return (*known == listed).then_some(Keys::Same);
        }
        let session = Session::new(self.keyring.as_deref()?, view.fabric(), me, other);
        self.known.insert(peer, listed);
        Some(Keys::New(session))
    }
}
