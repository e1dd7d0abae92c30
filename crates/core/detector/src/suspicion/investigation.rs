//! A monitor's case against a target whose kernel has missed an acknowledgement.

use super::{aggregators, targets};
use crate::context::DetectorCx;
use crate::quorum_check::Renewer;
use crate::{DetectorMessage, ProbeResult, Stamp};
use alloc::vec::Vec;
use selvedge_types::{Cx, Duration, PeerId, Time, ViewVersion};

/// The monitor first probes alone for this much longer than a round trip, which gets past a lost
/// packet and a delayed acknowledgement.
const ALONE: Duration = Duration::from_millis(50);
/// Among hundreds of rented machines, one is frozen for a second every few minutes.
const ALONE_IF_LARGE: Duration = Duration::from_millis(750);
/// Two silent helpers are enough once a distant third has had this long to object. Its word may
/// have been lost, and TCP takes longer to send that again.
const TIME_TO_OBJECT: Duration = Duration::from_millis(350);
/// After this the case is left to the target's neighbours.
const LONGEST: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(super) struct Investigation {
    target: PeerId,
    since: ViewVersion,
    began: Time,
    called: Option<Time>,
    /// The helpers that have yet to answer.
    awaited: Vec<PeerId>,
    /// How many have found it silent too.
    silences: usize,
    suspicions: u32,
    next_suspicion: Time,
}

impl Investigation {
    pub fn new(target: PeerId, since: ViewVersion, now: Time) -> Investigation {
        let (called, awaited, silences, suspicions) = Default::default();
        Investigation {
            target,
            since,
            began: now,
            called,
            awaited,
            silences,
            suspicions,
            next_suspicion: now,
        }
    }

    /// Whether it has been more than a lost packet.
    pub fn has_called(&self) -> bool {
        self.called.is_some()
    }

    /// Takes the word of a helper or a bystander. False if that ends the case.
    pub fn hear(
        &mut self,
        dcx: &DetectorCx,
        by: PeerId,
        stamp: Stamp,
        probe_result: ProbeResult,
    ) -> bool {
        if self.called.map(|at| dcx.stamp(at)) != Some(stamp) {
            return true;
        }
        if let Some(place) = self.awaited.iter().position(|&helper| helper == by) {
            self.awaited.remove(place);
            self.silences += usize::from(probe_result == ProbeResult::Silent);
        }
        probe_result != ProbeResult::Objection
    }

    /// One more probe has gone unacknowledged. False if the case has run out of time.
    pub fn on_miss(
        &mut self,
        cx: &mut Cx,
        dcx: &mut DetectorCx,
        renewer: &mut Renewer,
        round_trip: Duration,
    ) -> bool {
        let alone =
            if dcx.view.roster_len() > dcx.scale.sparse_links { ALONE_IF_LARGE } else { ALONE };
        if cx.now - self.began > LONGEST + alone - ALONE {
            return false;
        }
        match self.called {
            None if cx.now - self.began >= alone + round_trip + dcx.timeout_slack() => {
                self.call(cx, dcx, renewer)
            }
            // The proof tells "it is gone" from "its observers are cut off together".
            Some(at) if renewer.proven_since() >= Some(at) && self.is_agreed(cx, at) => {
                self.suspect(cx, dcx)
            }
            _ => {}
        }
        true
    }

    fn call(&mut self, cx: &mut Cx, dcx: &mut DetectorCx, renewer: &mut Renewer) {
        cx.mark("probe-calls-witnesses");
        (self.called, self.awaited) =
            (Some(cx.now), targets::helpers(&dcx.view, self.target, dcx.me));
        let stamp = dcx.stamp(cx.now);
        let bystanders = targets::bystanders(&dcx.view, self.target, dcx.me);
        for &peer in self.awaited.iter().chain(&bystanders) {
            dcx.send(cx, peer, DetectorMessage::RequestProbe { target: self.target, stamp });
        }
        renewer.want(dcx, cx.now);
        // Opening the links now keeps the handshakes out of the time to a conviction.
        let aggregators = aggregators(&dcx.view, 0, cx.rng);
        dcx.ping(cx, aggregators);
    }

    fn is_agreed(&self, cx: &Cx, called: Time) -> bool {
        self.awaited.is_empty() && self.silences >= 1
            || cx.now - called >= TIME_TO_OBJECT && self.silences >= 2
            || cx.bug("probe-needs-no-witness")
    }

    fn suspect(&mut self, cx: &mut Cx, dcx: &mut DetectorCx) {
        if self.next_suspicion <= cx.now {
            for aggregator in aggregators(&dcx.view, self.suspicions, cx.rng) {
                dcx.send(
                    cx,
                    aggregator,
                    DetectorMessage::SuspectMachine { peer: self.target, since: self.since },
                );
            }
            self.suspicions += 1;
            self.next_suspicion = cx.now + dcx.tuning.repeat;
        }
    }
}
