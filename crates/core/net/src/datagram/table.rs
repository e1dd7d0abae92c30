//! To whom datagrams get through, and the frames that wait to be sealed.
//!
//! A pair that has never talked needs no exchange first: one full-sized echo from a site opens it
//! for all its peers. The answer to a question is its acknowledgement, and a late one costs a ping.
//! Any datagram that is lost with its copy closes the site, for longer each time.

use super::{Dropped, Flags, Header, Keyring, Party, ROOM, Session, packed_size};
use crate::transport::LOSSLESS_PACKETS;
use alloc::collections::{BTreeSet, VecDeque};
use alloc::{sync::Arc, vec::Vec};
use selvedge_types::net::{Datagram, Endpoint, Frame, Lane, Manner, Outgoing};
use selvedge_types::{Backoff, Cx, Duration, Event, PeerId, SiteId, Table, Time, ViewVersion};
use selvedge_view::View;

/// By this time after an admission, nearly every member has a view with its key.
const SPREAD: Duration = Duration::from_secs(2);
/// What an answer, or the echo of a ping, may take beyond the round trip.
const PATIENCE: Duration = Duration::from_millis(250);
/// The waits between pings that nobody answers. The longest is half a minute.
const PINGS: Backoff = Backoff::new(PATIENCE, 7);
/// For how long a loss closes a site. Losses less than [`FORGIVEN`] after it could open add a step.
const CLOSED_FOR: Backoff = Backoff::new(Duration::from_secs(1), 10);
const FORGIVEN: Duration = Duration::from_secs(60);
/// A datagram is lost once it has been passed, and is this old or this far behind.
const REORDERED_FOR: Duration = Duration::from_millis(500);
const REORDERED_BY: u64 = 32;
/// For how long frames keep to the trunk because another has taken it.
const FOLLOW_FOR: Duration = Duration::from_secs(1);
/// The only lane that is used so far.
const LANE: Lane = Lane::Data;

/// Whether datagrams get through to a site or a peer.
#[derive(Clone, Copy, Default)]
struct Passage {
    is_open: bool,
    pings: u8,
    ping_at: Time,
}

impl Passage {
    const OPEN: Passage = Passage { is_open: true, pings: 0, ping_at: Time(0) };

    /// Whether it is time to try again. If so, that counts as done.
    fn take_ping(&mut self, now: Time) -> bool {
        let is_due = !self.is_open && now >= self.ping_at;
        if is_due {
            (self.ping_at, self.pings) =
                (now + PINGS.wait(self.pings), self.pings.saturating_add(1));
        }
        is_due
    }
}

#[derive(Clone, Copy, Default)]
struct Site {
    passage: Passage,
    /// How many packets have come from it since one was missed.
    clean: u32,
    closings: u8,
    closed_until: Time,
}

impl Site {
    fn on_loss(&mut self, now: Time) {
        if self.passage.is_open {
            let closings = if now < self.closed_until + FORGIVEN { self.closings } else { 0 };
            self.closed_until = now + CLOSED_FOR.wait(closings);
            (self.closings, self.clean) = (closings.saturating_add(1), 0);
            self.passage = Passage { is_open: false, pings: 0, ping_at: self.closed_until };
        }
    }
}

/// A datagram that should have been acknowledged by `due`.
#[derive(Clone, Copy)]
struct Awaited {
    number: u64,
    due: Time,
    patience: Duration,
    has_pinged: bool,
}

#[derive(Clone)]
struct Remote {
    /// Of this process and of the other.
    admitted: [ViewVersion; 2],
    /// There is none if the two can agree on no key.
    session: Option<Session>,
    site: SiteId,
    passage: Passage,
    /// Its public key, which only a forked view could change.
    key: [u8; 32],
    /// The first padded ping since the passage to it or its site closed.
    trial: Option<u64>,
    /// The latest datagrams with frames that no receipt has shown, and when they were sealed.
    unshown: VecDeque<(u64, Time)>,
    awaited: Option<Awaited>,
    /// Whether the copy of its last datagram has yet to come.
    owes_copy: bool,
    /// What its next datagram will hold, if one is to be sent.
    next: Option<Draft>,
}

#[derive(Clone, Default)]
struct Draft {
    frames: Vec<Outgoing>,
    bytes: usize,
    wants_echo: bool,
    is_doubled: bool,
    is_padded: bool,
}

/// Until when the frames for one peer keep to the trunk.
#[derive(Clone, Copy, Default)]
struct Following {
    answers: Time,
    questions: Time,
    /// The bytes of the large answers that it has been sent, which count until that time.
    owed: (usize, Time),
}

/// What a datagram has brought.
pub struct Received {
    pub from: PeerId,
    pub site: SiteId,
    /// Whether the way from that site has lately lost nothing.
    pub is_lossless: bool,
    /// The most that may wait for its sender on the trunk, as far as this process can tell.
    pub unsent: usize,
    pub frames: Vec<Frame>,
}

#[derive(Clone, Default)]
pub struct Datagrams {
    pub keyring: Option<Arc<dyn Keyring>>,
    /// This process, while the view lists its card.
    me: Option<PeerId>,
    remotes: Table<PeerId, Remote>,
    sites: Table<SiteId, Site>,
    following: Table<PeerId, Following>,
    /// The newest view that has had the time to spread, and when later ones will have.
    spread: ViewVersion,
    spreading: VecDeque<(Time, ViewVersion)>,
    due: BTreeSet<(Time, PeerId)>,
    drafted: Vec<PeerId>,
}

fn party(view: &View, peer: PeerId) -> Option<Party<'_>> {
    let member = view.member(peer)?;
    let (incarnation, card) = (member.incarnation?, member.card.as_deref()?);
    Some(Party { peer, incarnation, admitted: member.admitted, card })
}

impl Datagrams {
    /// `me` is the member at this process's address.
    pub fn on_view(&mut self, now: Time, view: &View, me: Option<PeerId>) {
        let Some(keyring) = &self.keyring else { return };
        self.me = me.filter(|&me| party(view, me).is_some_and(|it| it.card == keyring.card()));
        self.catch_up(now);
        self.spreading.push_back((now + SPREAD, view.version()));
        self.following.retain(|_, it| now < it.answers.max(it.questions).max(it.owed.1));
        for &peer in view.changed_members().unwrap_or_default() {
            if view.member(peer).is_some_and(|member| !member.is_listed()) {
                self.remotes.remove(&peer);
            }
        }
    }

    fn catch_up(&mut self, now: Time) {
        while let Some((_, version)) = self.spreading.pop_front_if(|(at, _)| *at <= now) {
            self.spread = version;
        }
    }

    /// The record of `peer`, under the keys that `view` gives. A record makes way only for later
    /// admissions, whose keys are new, so no key is ever used with fresh counters and windows.
    fn remote(&mut self, view: &View, peer: PeerId) -> Option<&mut Remote> {
        let (me, other) = (party(view, self.me?)?, party(view, peer)?);
        let admitted = [me.admitted, other.admitted];
        if self.remotes.get(&peer).is_none_or(|known| known.admitted < admitted) {
            let remote = Remote {
                admitted,
                session: Session::new(self.keyring.as_deref()?, view.fabric(), me, other),
                site: view.member(peer)?.site,
                passage: Passage::OPEN,
                key: other.card.key,
                trial: None,
                unshown: VecDeque::new(),
                awaited: None,
                owes_copy: false,
                next: None,
            };
            self.remotes.insert(peer, remote);
        }
        self.remotes.get_mut(&peer).filter(|it| {
            (it.admitted, it.key) == (admitted, other.card.key) && it.session.is_some()
        })
    }

    fn draft(&mut self, peer: PeerId) -> Option<&mut Draft> {
        let remote = self.remotes.get_mut(&peer)?;
        self.drafted.extend(remote.next.is_none().then_some(peer));
        Some(remote.next.get_or_insert_default())
    }

    fn ping(&mut self, peer: PeerId, is_padded: bool) {
        if let Some(draft) = self.draft(peer) {
            (draft.wants_echo, draft.is_doubled) = (true, true);
            draft.is_padded |= is_padded;
        }
    }

    /// `peer` has asked something by a link, so datagrams may not get through to it.
    pub fn on_asked_by_link(&mut self, now: Time, peer: PeerId) {
        if self.me.is_some() {
            self.following.entry(peer).or_default().answers = now + FOLLOW_FOR;
        }
    }

    /// A question for `peer`, or its answer to one, was too large for a datagram. Later records must
    /// not pass that one, and only a question that takes the trunk learns of the answers' queue.
    pub fn on_large_exchange(&mut self, now: Time, peer: PeerId) {
        if self.me.is_some() {
            self.following.entry(peer).or_default().questions = now + FOLLOW_FOR;
        }
    }

    /// An answer for `peer` is too large for a datagram. Until that peer has seen it, its questions
    /// tell nothing of the trunk's queue, so all such answers count as unsent.
    pub fn on_large_answer(&mut self, now: Time, peer: PeerId, bytes: usize) {
        if self.me.is_some() {
            let (sum, until) = &mut self.following.entry(peer).or_default().owed;
            (*sum, *until) = (bytes + if now < *until { *sum } else { 0 }, now + FOLLOW_FOR);
        }
    }

    /// Whether a small frame for `peer` may go as a datagram. Finds out if that is in doubt.
    pub fn takes(&mut self, now: Time, view: &View, peer: PeerId, manner: Manner) -> bool {
        self.catch_up(now);
        let is_known = |peer| view.member(peer).is_some_and(|it| it.admitted <= self.spread);
        let Following { answers, questions, .. } =
            self.following.get(&peer).copied().unwrap_or_default();
        if !(self.me.is_some_and(is_known) && is_known(peer))
            || now < if manner == Manner::Asks { questions } else { answers }
        {
            return false;
        }
        let Some(remote) = self.remote(view, peer) else { return false };
        let (site, is_open, mut pings) =
            (remote.site, remote.passage.is_open, remote.passage.take_ping(now));
        let site = &mut self.sites.entry(site).or_default().passage;
        pings |= is_open && site.take_ping(now);
        let passes = is_open && site.is_open;
        if pings {
            self.ping(peer, true);
        }
        passes
    }

    /// Adds a frame that [`Datagrams::takes`] to the next datagram for `peer`. If it is a question,
    /// its answer needs `round_trip`.
    pub fn push(
        &mut self,
        cx: &mut Cx,
        view: &View,
        peer: PeerId,
        send: Outgoing,
        round_trip: Option<Duration>,
        is_lossless: bool,
    ) {
        let size = packed_size(&send.frame);
        if self.draft(peer).is_some_and(|draft| draft.bytes + size > ROOM) {
            self.seal(cx, view, peer);
        }
        let Some(draft) = self.draft(peer) else { return };
        (draft.bytes, draft.is_doubled) = (draft.bytes + size, draft.is_doubled || !is_lossless);
        draft.frames.push(send);
        if let Some((remote, round_trip)) = self.remotes.get_mut(&peer).zip(round_trip)
            && let (None, Some(session)) = (remote.awaited, &remote.session)
        {
            let (number, patience) = (session.next(LANE), round_trip + PATIENCE);
            let due = cx.now + patience;
            remote.awaited = Some(Awaited { number, due, patience, has_pinged: false });
            self.due.insert((due, peer));
        }
    }

    /// Seals what has been added.
    pub fn flush(&mut self, cx: &mut Cx, view: &View) {
        while let Some(peer) = self.drafted.pop() {
            self.seal(cx, view, peer);
        }
    }

    fn seal(&mut self, cx: &mut Cx, view: &View, peer: PeerId) {
        let Some(Draft { frames, wants_echo, is_doubled, is_padded, .. }) =
            self.remotes.get_mut(&peer).and_then(|remote| remote.next.take())
        else {
            return;
        };
        // A view that has come since may have ended the keys.
        if let Some(Remote { session: Some(session), trial, unshown, .. }) = self.remote(view, peer)
            && let Some(Endpoint::Peer(to)) = view.endpoint(peer)
        {
            let number = session.next(LANE);
            if is_padded && wants_echo {
                trial.get_or_insert(number);
            }
            if !frames.is_empty() {
                unshown.pop_front_if(|(oldest, _)| number - *oldest > 2 * REORDERED_BY);
                unshown.push_back((number, cx.now));
            }
            let flags = Flags { wants_echo, has_copy: is_doubled, is_padded };
            let bytes = session.seal(LANE, flags, frames.iter().map(|send| &send.frame));
            cx.out.datagrams.push(Datagram { to, bytes, copies: 1 + u8::from(is_doubled), frames });
        }
    }

    /// Takes a datagram from anywhere. Only its key says who sent it.
    pub fn open(&mut self, cx: &mut Cx, view: &View, bytes: &[u8]) -> Option<Received> {
        let from = Header::read(bytes).filter(|header| header.lane == LANE)?.sender;
        let remote = self.remote(view, from)?;
        let session = remote.session.as_mut()?;
        let opened = match session.open(bytes) {
            Ok(opened) => opened,
            Err(Dropped::Repeated) => {
                remote.owes_copy = false;
                cx.mark("datagram-repeated");
                return None;
            }
            Err(Dropped::Unsound) => return None,
            Err(Dropped::RolledBack) => {
                let cause = "this process was rolled back or cloned with its memory";
                cx.emit(Event::Fatal(cause.into()));
                self.keyring = None;
                self.me = None;
                return None;
            }
        };
        let has_missed = core::mem::replace(&mut remote.owes_copy, opened.flags.has_copy);
        let (receipt, mut lost) = (opened.receipt, None);
        remote.unshown.retain(|&(number, sealed)| {
            let is_missing = receipt.shows(number) == Some(false);
            let is_lost = is_missing
                && number < receipt.end
                && (cx.now - sealed > REORDERED_FOR || receipt.end - number > REORDERED_BY);
            lost = lost.max(is_lost.then_some(sealed));
            is_missing && !is_lost
        });
        // Only a padded ping has a padded echo.
        let is_echo = opened.flags.is_padded && !opened.flags.wants_echo;
        let has_passed = remote.trial.take_if(|&mut it| is_echo && it < receipt.end).is_some();
        if has_passed {
            remote.passage = Passage::OPEN;
        }
        let answered = remote.awaited.take_if(|it| receipt.shows(it.number) != Some(false));
        let site = remote.site;
        answered.into_iter().for_each(|it| _ = self.due.remove(&(it.due, from)));
        let known = self.sites.entry(site).or_default();
        // One outage closes a site once, however late its losses come to light.
        if lost >= Some(known.closed_until) {
            cx.mark("datagram-lost");
            known.on_loss(cx.now);
        } else if has_passed && cx.now >= known.closed_until {
            known.passage = Passage::OPEN;
        }
        let clean = &mut known.clean;
        let packets = 1 + u32::from(opened.flags.has_copy);
        *clean = if opened.is_next && !has_missed { clean.saturating_add(packets) } else { 0 };
        let is_lossless = *clean >= LOSSLESS_PACKETS;
        if opened.flags.wants_echo {
            // An echo of its own, which a ping in the other direction can't be taken for.
            self.seal(cx, view, from);
            let draft = self.draft(from)?;
            (draft.is_doubled, draft.is_padded) = (true, opened.flags.is_padded);
            self.seal(cx, view, from);
        }
        let owed = self.following.get(&from).map(|it| it.owed).filter(|(_, until)| cx.now < *until);
        let unsent = owed.map_or(0, |(bytes, _)| bytes);
        Some(Received { from, site, is_lossless, unsent, frames: opened.frames })
    }

    /// Keeps frames for `peer` off datagrams until it has echoed another ping.
    pub fn doubt(&mut self, peer: PeerId) {
        if let Some(remote) = self.remotes.get_mut(&peer).filter(|it| it.passage.is_open) {
            (remote.passage.is_open, remote.trial) = (false, None);
            remote.unshown.clear();
        }
    }

    /// Pings those that are late, and gives the next whose question has not arrived even then. Overload
    /// adds `slack` to that wait.
    pub fn poll_silent(&mut self, now: Time, slack: Duration) -> Option<PeerId> {
        while self.deadline() <= now {
            let (due, peer) = self.due.pop_first()?;
            let Some(remote) = self.remotes.get_mut(&peer) else { continue };
            let Some(awaited) = remote.awaited.take_if(|it| it.due == due) else { continue };
            if awaited.has_pinged {
                self.sites.entry(remote.site).or_default().on_loss(now);
                self.doubt(peer);
                return Some(peer);
            }
            let due = now + awaited.patience + slack;
            remote.awaited = Some(Awaited { due, has_pinged: true, ..awaited });
            self.due.insert((due, peer));
            self.ping(peer, false);
        }
        None
    }

    pub fn deadline(&self) -> Time {
        self.due.first().map_or(Time::NEVER, |&(due, _)| due)
    }
}
