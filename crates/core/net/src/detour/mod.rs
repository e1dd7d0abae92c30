//! Detours: a process that can't reach a member talks to it through a third, the forwarder.
//!
//! To the protocols a detour is a link that broke and came back. A process probes only after a link
//! has failed, or when an answer that it can't do without is late, so a healthy fabric sends
//! nothing for this.

mod choice;

use crate::{Forward, Leg, PathMessage, Remotes};
use alloc::collections::{BTreeMap, VecDeque};
pub use choice::Origin;
use choice::{Choice, SearchStep};
use selvedge_types::net::{Endpoint, Frame, Lane, LinkEvent, SocketAddr};
use selvedge_types::spans::{MEMORY, PATIENCE, RECENT};
use selvedge_types::{Backoff, Bytes, Cx, Duration, PeerId, Time};
use selvedge_view::View;

const STEPS: u8 = 4;
/// How long the last step waits. A probe may need two handshakes.
const LAST_WAIT: Duration = Duration::from_millis(1500);
/// How often a detour that is in use is checked, and the direct way with it.
const RECHECK: Duration = Duration::from_secs(2);
/// The rest after a search that found nothing. It doubles up to four times.
const REST: Duration = Duration::from_secs(1);
/// A refused dial mostly means a crash, and a view will have said so in this time.
const CRASH_NEWS: Duration = Duration::from_secs(1);
/// A peer that is cut off from everyone must not answer that with a flood.
pub const MOST_SEARCHES: usize = 16;
/// A process of a large fabric may search in vain this often, after so many times at once. Each detour
/// that it finds earns two searches, so a real cut is soon bridged however wide it is.
const IN_VAIN_APART: Duration = RECENT;
const IN_VAIN_AT_ONCE: u32 = 8;

/// The way to a member whose link is in doubt.
#[derive(Clone)]
struct Path {
    peer: PeerId,
    via: Option<SocketAddr>,
    /// A frame for the member from this time on begins a search.
    check_at: Time,
    /// When a frame was last sent to the member.
    used: Time,
    failures: u8,
    /// Whether its last dial was refused, by its own host or by a firewall on the way.
    is_refused: bool,
    /// How often its link has failed lately. An overloaded host is late but keeps its links, and one
    /// that has restarted breaks each only once.
    breaks: u8,
}

#[derive(Clone)]
struct Search {
    steps: u8,
    next: Time,
    choice: Choice,
}

#[derive(Clone)]
pub struct Detours {
    own: Endpoint,
    paths: BTreeMap<SocketAddr, Path>,
    searches: BTreeMap<SocketAddr, Search>,
    /// Members that have lately echoed directly, and may not yet have ended their own detours.
    mended: VecDeque<(Time, SocketAddr)>,
    /// The sender of the last frame that came directly from a member.
    pub last_heard: Option<Endpoint>,
    /// When the searches so far will have been paid for, if the fabric is large.
    paid_at: Option<Time>,
}

impl Detours {
    pub fn new(own: Endpoint) -> Detours {
        let (paths, searches, mended) = Default::default();
        Detours { own, paths, searches, mended, last_heard: None, paid_at: None }
    }

    /// Forgets the doubts that a silence explains. A link that is still cut will fail again.
    pub fn end_doubts(&mut self, now: Time) {
        self.paths.retain(|_, path| path.via.is_some());
        self.searches.retain(|to, _| self.paths.contains_key(to));
        self.spend_savings(now);
    }

    /// All answers are overdue for a while, so only the searches that find something may be many.
    pub fn spend_savings(&mut self, now: Time) {
        let spent = now + IN_VAIN_APART * (IN_VAIN_AT_ONCE - 1);
        self.paid_at = self.paid_at.map(|at| at.max(spent));
    }

    /// Whether no link is in doubt.
    pub fn is_empty(&self) -> bool {
        self.paths.is_empty()
    }

    /// How many members have lately been sent frames through a forwarder.
    pub fn count(&self, now: Time) -> usize {
        self.in_use(now).count()
    }

    fn in_use(&self, now: Time) -> impl Iterator<Item = &Path> {
        self.paths.values().filter(move |path| path.via.is_some() && now - path.used < MEMORY)
    }

    pub fn on_view(&mut self, cx: &Cx, view: &View) {
        let is_large = view.roster_len() > cx.probe.scale.thrifty_searches;
        self.paid_at = is_large.then(|| self.paid_at.unwrap_or_default());
        // One that was down before it was found to carry frames still does.
        let may_carry = |at| {
            let member = view.peer_at(Endpoint::Peer(at)).and_then(|peer| view.member(peer));
            member.is_some_and(|member| member.is_up() || member.since < view.version())
        };
        self.paths.retain(|&to, path| {
            if path.via.take_if(|via| !may_carry(*via)).is_some() {
                path.check_at = cx.now;
            }
            view.endpoint(path.peer) == Some(Endpoint::Peer(to))
                && (path.via.is_some() || view.is_up(path.peer))
        });
        self.searches.retain(|to, _| self.paths.contains_key(to));
    }

    /// Takes news of a link. False if it is no news to the other protocols, which go round it.
    pub fn on_link(
        &mut self,
        cx: &Cx,
        (view, remotes): (&View, &Remotes),
        to: Endpoint,
        event: LinkEvent,
    ) -> bool {
        let Endpoint::Peer(address) = to else { return true };
        for path in self.paths.values_mut().filter(|path| path.via == Some(address)) {
            path.check_at = cx.now;
        }
        if let Some(peer) = view.peer_at(to).filter(|&peer| view.is_up(peer)) {
            let is_spared = remotes.spares(cx, view, peer);
            let waits = is_spared && !self.paths.contains_key(&address);
            // One that refuses and runs shows a firewall, which has most likely refused this dial too.
            let is_walled = self.in_use(cx.now).any(|path| path.is_refused);
            let path = self.path(cx.now, address, peer);
            // A crashed peer refuses every dial, and the view that says so is late too.
            let is_news = !(is_spared && event == LinkEvent::Refused);
            path.breaks = path.breaks.saturating_add(is_news.into());
            path.check_at = if waits { cx.now + MEMORY } else { path.check_at };
            if is_spared && path.breaks == 2 {
                path.check_at = path.check_at.min(cx.now);
            }
            if event == LinkEvent::Refused
                && !core::mem::replace(&mut path.is_refused, true)
                && path.via.is_none()
            {
                path.check_at = if is_walled { cx.now } else { cx.now + CRASH_NEWS };
                self.searches.remove(&address);
            }
        }
        self.paths.get(&address).is_none_or(|path| path.via.is_none())
    }

    /// `peer` is late with an answer that can't wait for its link to be given up. If a conviction or a
    /// view hangs on that, the search `is_vital`.
    pub fn on_unanswered(&mut self, cx: &Cx, view: &View, peer: PeerId, is_vital: bool) {
        if let Some(member) = view.member(peer) {
            let path = self.path(cx.now, member.address, peer);
            if path.via.is_none() && path.failures == 0 {
                path.check_at = cx.now;
            }
            self.search_if_due(cx.now, member.address, is_vital);
        }
    }

    /// A forwarder could not reach `to`, so a detour to it needs checking.
    pub fn on_forwarder_failure(&mut self, now: Time, to: Endpoint) {
        if let Endpoint::Peer(to) = to
            && let Some(path) = self.paths.get_mut(&to).filter(|path| path.via.is_some())
        {
            path.check_at = now;
        }
    }

    /// `to` is reached through its relays, so what its own link did says nothing.
    pub fn forget(&mut self, to: Endpoint) {
        if let Endpoint::Peer(to) = to {
            self.paths.remove(&to);
            self.searches.remove(&to);
        }
    }

    /// The member at `from` has answered a probe on its own link.
    pub fn on_direct_echo(&mut self, cx: &mut Cx, from: SocketAddr) {
        self.searches.remove(&from);
        if self.paths.remove(&from).is_some_and(|path| path.via.is_some()) {
            cx.mark("detour-ends");
            // It may only have beaten a late handshake.
            let most = cx.now + IN_VAIN_APART * IN_VAIN_AT_ONCE;
            self.paid_at = self.paid_at.map(|at| (at.max(cx.now) + 2 * IN_VAIN_APART).min(most));
            while self.mended.pop_front_if(|(until, _)| *until <= cx.now).is_some() {}
            self.mended.push_back((cx.now + 2 * RECHECK, from));
        }
    }

    /// It has answered through `via`. Returns whether that is a new way.
    pub fn on_echo(&mut self, cx: &mut Cx, from: SocketAddr, via: SocketAddr) -> bool {
        let Some(path) = self.paths.get_mut(&from) else { return false };
        // The first echo of a search came by the quickest way.
        if self.searches.remove(&from).is_none() && path.via.is_some() {
            return false;
        }
        (path.check_at, path.failures) = (cx.now + RECHECK, 0);
        if path.via.is_none() {
            self.paid_at = self.paid_at.map(|at| at.before(2 * IN_VAIN_APART));
        }
        let is_new = path.via.replace(via) != Some(via);
        if is_new {
            cx.mark("detour-found");
        }
        is_new
    }

    /// A frame has come by a detour, and its answer must find the way back.
    pub fn adopt(&mut self, now: Time, view: &View, from: SocketAddr, via: SocketAddr) {
        if let Some(peer) = view.peer_at(Endpoint::Peer(from))
            && !self.mended.iter().any(|&(until, mended)| mended == from && now < until)
        {
            let path = self.path(now, from, peer);
            path.via.get_or_insert(via);
            // That ends any rest after a search that found nothing.
            path.check_at = path.check_at.min(now + RECHECK);
        }
    }

    /// The forwarder for a frame to the member at `to`, if it has one.
    pub fn take(&mut self, now: Time, to: SocketAddr) -> Option<SocketAddr> {
        let path = self.paths.get_mut(&to)?;
        path.used = now;
        let via = path.via;
        self.search_if_due(now, to, via.is_some());
        via
    }

    /// Sends a message of a search on the link to `to`, or through `via`.
    pub fn send(&self, cx: &mut Cx, to: Endpoint, via: Option<SocketAddr>, message: &PathMessage) {
        send(cx, self.own, to, via.map(|via| (via, Leg::ToDetour)), message);
    }

    /// Takes each search a step further. Overload adds `timeout_slack` to every wait.
    pub fn tick(
        &mut self,
        cx: &mut Cx,
        (view, remotes): (&View, &Remotes),
        origin: Origin,
        timeout_slack: Duration,
    ) {
        let in_use = self.paths.values().filter_map(|path| path.via).next_back();
        let known = [in_use.map(Endpoint::Peer), self.last_heard].map(|at| view.peer_at(at?));
        self.searches.retain(|&to, search| {
            let Some(path) = self.paths.get_mut(&to) else { return false };
            let is_sparing =
                remotes.spares(cx, view, path.peer) && path.breaks < 2 && path.via.is_none();
            let leg = if is_sparing { Leg::ToLinked } else { Leg::ToDetour };
            let probe = |cx: &mut Cx, via: Option<_>| {
                let via = via.map(|via| (via, leg));
                send(cx, self.own, Endpoint::Peer(to), via, &PathMessage::Probe)
            };
            if cx.now < search.next {
                return true;
            }
            if search.steps == STEPS {
                cx.mark("detour-not-found");
                (path.via, path.check_at) =
                    (None, cx.now + Backoff::new(REST, 4).wait(path.failures));
                (path.failures, path.breaks) =
                    (path.failures.saturating_add(1), path.breaks.min(1));
                return false;
            }
            if search.steps == 0 {
                probe(cx, None);
                path.via.into_iter().for_each(|via| probe(cx, Some(via)));
            } else {
                let is_sure = path.failures > 0 || path.is_refused || path.via.is_some();
                let is_sparse = view.roster_len() > cx.probe.scale.sparse_links;
                let turn = SearchStep {
                    step: search.steps,
                    is_sure,
                    is_strained: is_sparing || timeout_slack > PATIENCE,
                    is_sparse,
                };
                let tried = search.choice.forwarders(view, origin, path.peer, known, turn, cx.rng);
                for via in tried.into_iter().filter_map(|peer| view.member(peer)) {
                    probe(cx, Some(via.address));
                }
            }
            search.steps += 1;
            // A detour is longer than a link, and one that works should not be searched past.
            let wait = match search.steps {
                1 if path.via.is_some() => 2 * PATIENCE,
                1 if path.is_refused => Duration::ZERO,
                STEPS => LAST_WAIT,
                _ => PATIENCE,
            };
            search.next = cx.now + wait + timeout_slack;
            true
        });
    }

    pub fn deadline(&self) -> Time {
        self.searches.values().map(|search| search.next).min().unwrap_or(Time::NEVER)
    }

    fn path(&mut self, now: Time, to: SocketAddr, peer: PeerId) -> &mut Path {
        self.paths.entry(to).or_insert(Path {
            peer,
            via: None,
            check_at: now,
            used: now,
            failures: 0,
            is_refused: false,
            breaks: 0,
        })
    }

    fn search_if_due(&mut self, now: Time, to: SocketAddr, is_free: bool) {
        let is_due = self.paths.get(&to).is_some_and(|path| path.check_at <= now);
        if !is_due || self.searches.len() >= MOST_SEARCHES || self.searches.contains_key(&to) {
            return;
        }
        if let Some(paid_at) = self.paid_at.as_mut().filter(|_| !is_free) {
            if *paid_at - now > IN_VAIN_APART * (IN_VAIN_AT_ONCE - 1) {
                return;
            }
            *paid_at = now.max(*paid_at) + IN_VAIN_APART;
        }
        self.searches.insert(to, Search { steps: 0, next: now, choice: Choice::default() });
    }
}

fn send(
    cx: &mut Cx,
    own: Endpoint,
    to: Endpoint,
    via: Option<(SocketAddr, Leg)>,
    message: &PathMessage,
) {
    let Some((via, leg)) = via else { return cx.send(to, Lane::Control, message) };
    let Frame { head, body } = Frame::new(cx.sender, message, Bytes::new());
    let forward = Forward::new(own, to, Lane::Control, head);
    cx.out.sends.push(forward.by(cx.sender, Endpoint::Peer(via), leg, body));
}

#[cfg(test)]
impl Detours {
    pub fn via(&self, to: SocketAddr) -> Option<SocketAddr> {
        self.paths.get(&to)?.via
    }

    pub fn searches(&self) -> usize {
        self.searches.len()
    }
}
