//! Detours: two members that can't reach each other talk through a third, the go-between.
//!
//! A detour carries whole frames, so no other protocol knows of it. To them it is a link that
//! broke and came back. A peer probes only after a link has failed, or when an answer that it can't
//! do without is late, so a healthy fabric sends nothing for this.

mod choice;
mod message;
#[cfg(test)]
mod tests;

use alloc::collections::{BTreeMap, VecDeque};
use choice::{Choice, Turn};
pub use message::DetourMessage;
use selvedge_types::net::{
    Endpoint, Frame, Lane, LinkEvent, Outgoing, Protocol, Sender, SocketAddr,
};
use selvedge_types::{Bytes, Cx, Duration, PeerId, Time};
use selvedge_view::View;

/// The time between the steps of a search. The first tries only the ways that are known.
const STEP: Duration = Duration::from_millis(250);
const STEPS: u8 = 4;
/// How long the last step waits. A probe may need two handshakes.
const LAST_WAIT: Duration = Duration::from_millis(1500);
/// How often a detour that is in use is checked, and the direct way with it.
const RECHECK: Duration = Duration::from_secs(2);
/// The rest after a search that found nothing. It doubles up to four times.
const REST: Duration = Duration::from_secs(1);
/// A refused dial mostly means a crash, and a view will have said so in this time.
const CRASH_NEWS: Duration = Duration::from_secs(1);
/// A detour is checked only while it is used, so after this long unused its link may have healed.
const IDLE: Duration = Duration::from_secs(10);
/// A peer that is cut off from everyone must not answer that with a flood.
const MOST_SEARCHES: usize = 16;

/// The way to a member whose link is in doubt.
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
}

struct Search {
    steps: u8,
    next: Time,
    choice: Choice,
}

#[derive(Default)]
pub struct Detours {
    paths: BTreeMap<SocketAddr, Path>,
    searches: BTreeMap<SocketAddr, Search>,
    /// Members that have lately echoed directly, and may not yet have ended their own detours.
    mended: VecDeque<(Time, SocketAddr)>,
    /// The sender of the last frame that came directly from a member.
    pub last_heard: Option<Endpoint>,
}

/// What a [`DetourMessage`] came to.
pub enum Outcome {
    Nothing,
    /// A frame was passed on for two others.
    Carried,
    /// This member can be reached again, and earlier frames to it may have been lost.
    Found(Endpoint),
    /// A frame from this member.
    Arrived(Endpoint, Frame),
}

impl Detours {
    /// How many members have lately been sent frames through a go-between.
    pub fn count(&self, now: Time) -> usize {
        self.paths.values().filter(|path| path.via.is_some() && now - path.used < IDLE).count()
    }

    pub fn on_view(&mut self, cx: &Cx, view: &View) {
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
    pub fn on_link(&mut self, cx: &Cx, view: &View, to: Endpoint, event: LinkEvent) -> bool {
        let Endpoint::Peer(address) = to else { return true };
        for path in self.paths.values_mut().filter(|path| path.via == Some(address)) {
            path.check_at = cx.now;
        }
        if let Some(peer) = view.peer_at(to).filter(|&peer| view.is_up(peer)) {
            let path = self.path(cx.now, address, peer);
            if event == LinkEvent::Refused
                && !core::mem::replace(&mut path.is_refused, true)
                && path.via.is_none()
            {
                path.check_at = cx.now + CRASH_NEWS;
                self.searches.remove(&address);
            }
        }
        self.paths.get(&address).is_none_or(|path| path.via.is_none())
    }

    /// `peer` is late with an answer that can't wait for its link to be given up.
    pub fn on_unanswered(&mut self, cx: &Cx, view: &View, peer: PeerId) {
        if let Some(member) = view.member(peer).filter(|member| member.is_up()) {
            let path = self.path(cx.now, member.address, peer);
            if path.via.is_none() && path.failures == 0 {
                path.check_at = cx.now;
            }
            self.search_if_due(cx.now, member.address);
        }
    }

    /// Takes a message that came directly from the member at `from`.
    pub fn on_message(
        &mut self,
        cx: &mut Cx,
        view: &View,
        from: SocketAddr,
        (message, body): (DetourMessage, Bytes),
    ) -> Outcome {
        match message {
            DetourMessage::Probe => send(cx, from, None, &DetourMessage::Echo),
            DetourMessage::Echo => {
                self.searches.remove(&from);
                if self.paths.remove(&from).is_some_and(|path| path.via.is_some()) {
                    cx.mark("detour-ends");
                    while self.mended.pop_front_if(|(until, _)| *until <= cx.now).is_some() {}
                    self.mended.push_back((cx.now + 2 * RECHECK, from));
                }
            }
            DetourMessage::Pass { to, lane, head } => {
                if view.peer_at(Endpoint::Peer(to)).is_some() {
                    let passed = DetourMessage::Passed { from, head };
                    cx.send_with(Endpoint::Peer(to), lane, &passed, body);
                    return Outcome::Carried;
                }
            }
            DetourMessage::Passed { from: origin, head } => {
                return self.on_passed(cx, view, (origin, from), Frame { head, body });
            }
        }
        Outcome::Nothing
    }

    fn on_passed(
        &mut self,
        cx: &mut Cx,
        view: &View,
        (from, via): (SocketAddr, SocketAddr),
        frame: Frame,
    ) -> Outcome {
        let origin = Endpoint::Peer(from);
        let Some((peer, envelope)) = view.peer_at(origin).zip(frame.open().ok()) else {
            return Outcome::Nothing;
        };
        if envelope.protocol != Protocol::Detour {
            // The answer must find its way back.
            if !self.mended.iter().any(|&(until, mended)| mended == from && cx.now < until) {
                let path = self.path(cx.now, from, peer);
                path.via.get_or_insert(via);
                // That ends any rest after a search that found nothing.
                path.check_at = path.check_at.min(cx.now + RECHECK);
            }
            return Outcome::Arrived(origin, frame);
        }
        match (envelope.message(), self.paths.get_mut(&from)) {
            (Ok(DetourMessage::Probe), _) => send(cx, from, Some(via), &DetourMessage::Echo),
            // The first echo of a search came by the quickest way.
            (Ok(DetourMessage::Echo), Some(path))
                if self.searches.remove(&from).is_some() || path.via.is_none() =>
            {
                (path.check_at, path.failures) = (cx.now + RECHECK, 0);
                if path.via.replace(via) != Some(via) {
                    cx.mark("detour-found");
                    return Outcome::Found(origin);
                }
            }
            _ => {}
        }
        Outcome::Nothing
    }

    /// Sends the frames from index `first` on through their go-betweens, where they have any.
    pub fn divert(&mut self, cx: &mut Cx, first: usize) {
        if self.paths.is_empty() {
            return;
        }
        for index in first..cx.out.sends.len() {
            let send = &mut cx.out.sends[index];
            let Endpoint::Peer(to) = send.to else { continue };
            let Some(path) = self.paths.get_mut(&to) else { continue };
            let Ok(envelope) = send.frame.open() else { continue };
            if envelope.protocol == Protocol::Detour {
                continue;
            }
            path.used = cx.now;
            if let Some(via) = path.via {
                *send = pass(cx.sender, (to, via), send.lane, core::mem::take(&mut send.frame));
            }
            self.search_if_due(cx.now, to);
        }
    }

    /// Takes each search a step further. Overload adds `allowance` to every wait.
    pub fn tick(&mut self, cx: &mut Cx, view: &View, me: Option<PeerId>, allowance: Duration) {
        let in_use = self.paths.values().filter_map(|path| path.via).next_back();
        let known = [in_use.map(Endpoint::Peer), self.last_heard].map(|at| view.peer_at(at?));
        self.searches.retain(|&to, search| {
            let Some((path, me)) = self.paths.get_mut(&to).zip(me) else { return false };
            if cx.now < search.next {
                return true;
            }
            if search.steps == STEPS {
                cx.mark("detour-not-found");
                (path.via, path.check_at) = (None, cx.now + REST * (1 << path.failures.min(4)));
                path.failures = path.failures.saturating_add(1);
                return false;
            }
            if search.steps == 0 {
                send(cx, to, None, &DetourMessage::Probe);
                path.via.into_iter().for_each(|via| send(cx, to, Some(via), &DetourMessage::Probe));
            } else {
                let is_sure = path.failures > 0 || path.is_refused || path.via.is_some();
                let turn = Turn { step: search.steps, is_sure, is_strained: allowance > STEP };
                let tried = search.choice.go_betweens(view, (me, path.peer), known, turn, cx.rng);
                for via in tried.into_iter().filter_map(|peer| view.member(peer)) {
                    send(cx, to, Some(via.address), &DetourMessage::Probe);
                }
            }
            search.steps += 1;
            // A detour is longer than a link, and one that works should not be searched past.
            let wait = match search.steps {
                1 if path.via.is_some() => 2 * STEP,
                1 if path.is_refused => Duration::ZERO,
                STEPS => LAST_WAIT,
                _ => STEP,
            };
            search.next = cx.now + wait + allowance;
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
        })
    }

    fn search_if_due(&mut self, now: Time, to: SocketAddr) {
        let is_due = self.paths.get(&to).is_some_and(|path| path.check_at <= now);
        if is_due && self.searches.len() < MOST_SEARCHES {
            self.searches.entry(to).or_insert(Search {
                steps: 0,
                next: now,
                choice: Choice::default(),
            });
        }
    }
}

fn send(cx: &mut Cx, to: SocketAddr, via: Option<SocketAddr>, message: &DetourMessage) {
    let (lane, frame) = (Lane::Control, Frame::new(cx.sender, message, Bytes::new()));
    cx.out.sends.push(match via {
        Some(via) => pass(cx.sender, (to, via), lane, frame),
        None => Outgoing { to: Endpoint::Peer(to), lane, frame },
    });
}

/// What asks `via` to pass a frame on to `to`.
fn pass(
    sender: Sender,
    (to, via): (SocketAddr, SocketAddr),
    lane: Lane,
    Frame { head, body }: Frame,
) -> Outgoing {
    let frame = Frame::new(sender, &DetourMessage::Pass { to, lane, head }, body);
    Outgoing { to: Endpoint::Peer(via), lane, frame }
}
