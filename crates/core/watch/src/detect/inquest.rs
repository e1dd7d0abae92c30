//! A patrol's case against a ward whose kernel has missed an acknowledgement.

use super::{judges, wards};
use crate::contact::Holder;
use crate::post::Post;
use crate::{Stamp, Testimony, WatchMessage};
use alloc::vec::Vec;
use selvedge_types::{Cx, Duration, PeerId, Time, ViewVersion};

/// The patrol first probes alone for this much longer than a round trip, which gets past a lost
/// packet and a delayed acknowledgement.
const ALONE: Duration = Duration::from_millis(50);
/// Two silent witnesses are enough once a distant third has had this long to object. Its word may
/// have been lost, and TCP takes longer to send that again.
const TIME_TO_OBJECT: Duration = Duration::from_millis(350);
/// After this the case is left to the ward's neighbours.
const LONGEST: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(super) struct Inquest {
    ward: PeerId,
    since: ViewVersion,
    began: Time,
    called: Option<Time>,
    /// The witnesses that have yet to answer.
    awaited: Vec<PeerId>,
    /// How many have found it silent too.
    silences: usize,
    accusations: u32,
    next_accusation: Time,
}

impl Inquest {
    pub fn new(ward: PeerId, since: ViewVersion, now: Time) -> Inquest {
        let (called, awaited, silences, accusations) = Default::default();
        Inquest {
            ward,
            since,
            began: now,
            called,
            awaited,
            silences,
            accusations,
            next_accusation: now,
        }
    }

    /// Whether it has been more than a lost packet.
    pub fn has_called(&self) -> bool {
        self.called.is_some()
    }

    /// Takes the word of a witness or a bystander. False if that ends the case.
    pub fn hear(&mut self, post: &Post, by: PeerId, stamp: Stamp, testimony: Testimony) -> bool {
        if self.called.map(|at| post.stamp(at)) != Some(stamp) {
            return true;
        }
        if let Some(place) = self.awaited.iter().position(|&witness| witness == by) {
            self.awaited.remove(place);
            self.silences += usize::from(testimony == Testimony::Silent);
        }
        testimony != Testimony::Objection
    }

    /// One more probe has gone unacknowledged. False if the case has run out of time.
    pub fn on_miss(
        &mut self,
        cx: &mut Cx,
        post: &mut Post,
        holder: &mut Holder,
        round_trip: Duration,
    ) -> bool {
        if cx.now - self.began > LONGEST {
            return false;
        }
        match self.called {
            None if cx.now - self.began >= ALONE + round_trip + post.allowance() => {
                self.call(cx, post, holder)
            }
            // The proof tells "it is gone" from "its observers are cut off together".
            Some(at) if holder.proven_since() >= Some(at) && self.is_agreed(cx, at) => {
                self.accuse(cx, post)
            }
            _ => {}
        }
        true
    }

    fn call(&mut self, cx: &mut Cx, post: &mut Post, holder: &mut Holder) {
        cx.mark("probe-calls-witnesses");
        (self.called, self.awaited) =
            (Some(cx.now), wards::witnesses(&post.view, self.ward, post.me));
        let stamp = post.stamp(cx.now);
        let bystanders = wards::bystanders(&post.view, self.ward, post.me);
        for &peer in self.awaited.iter().chain(&bystanders) {
            post.send(cx, peer, WatchMessage::Testify { ward: self.ward, stamp });
        }
        holder.want(post, cx.now);
        // Opening the links now keeps the handshakes out of the time to a verdict.
        let judges = judges(&post.view, 0, cx.rng);
        post.ping(cx, judges);
    }

    fn is_agreed(&self, cx: &Cx, called: Time) -> bool {
        self.awaited.is_empty() && self.silences >= 1
            || cx.now - called >= TIME_TO_OBJECT && self.silences >= 2
            || cx.bug("probe-needs-no-witness")
    }

    fn accuse(&mut self, cx: &mut Cx, post: &mut Post) {
        if self.next_accusation <= cx.now {
            for judge in judges(&post.view, self.accusations, cx.rng) {
                post.send(
                    cx,
                    judge,
                    WatchMessage::AccuseMachine { peer: self.ward, since: self.since },
                );
            }
            self.accusations += 1;
            self.next_accusation = cx.now + post.tuning.repeat;
        }
    }
}
