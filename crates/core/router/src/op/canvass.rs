//! Asking every peer that is up: whether it has a view, and whether its cache has a chunk.

use super::Run;
use alloc::{collections::BTreeSet, format, vec::Vec};
use selvedge_types::operation::{Done, Outcome};
use selvedge_types::request::{Refusal, Request, RequestKind, Response};
use selvedge_types::{Backoff, Bytes, Duration, Hash, PeerId, Time, ViewVersion};

/// The first wait before those that have not answered are asked again.
const FIRST_WAIT: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Default)]
pub(crate) struct Canvass {
    heard: BTreeSet<PeerId>,
    rounds: u32,
    again: Time,
}

impl Canvass {
    pub fn note(&mut self, peer: PeerId) {
        self.heard.insert(peer);
    }

    fn unheard(&self, run: &Run) -> impl Iterator<Item = PeerId> {
        let up = run.view.members().filter(|(_, member)| member.is_up());
        up.map(|(peer, _)| peer).filter(|peer| !self.heard.contains(peer))
    }

    /// Whether the peers that are up and have not answered are no quorum of any slot.
    pub fn binds_every_slot(&self, run: &Run) -> bool {
        self.unheard(run).flat_map(|peer| run.view.slots_of(peer)).all(|slot| {
            let config = run.view.slot(slot);
            config.up.iter().filter(|peer| !self.heard.contains(peer)).count() < 2
        })
    }

    /// Asks the caches of those that have not answered. Each holds that back until it has `view`.
    pub fn ask(&mut self, run: &mut Run, view: ViewVersion, hash: Hash) {
        if !run.reached(self.again) {
            run.wants_newer_view |= self.rounds > 1;
            return;
        }
        self.again = run.cx.now + Backoff::new(FIRST_WAIT, 3).wait(self.rounds);
        (self.rounds, run.wake) = (self.rounds + 1, run.wake.min(self.again));
        for peer in self.unheard(run).collect::<Vec<_>>() {
            let kind = RequestKind::GetCached { hash, homes: 1, may_fetch: false };
            run.ask_aside(peer, |op| Request {
                epoch: view,
                priority: u16::MAX,
                ..Request::new(op, kind)
            });
        }
    }
}

/// Looks for a chunk in every site's cache.
#[derive(Clone, Debug)]
pub(crate) struct Search {
    pub hash: Hash,
    pub canvass: Canvass,
}

impl Search {
    pub fn drive(&mut self, run: &mut Run) -> Option<Outcome> {
        if self.canvass.unheard(run).next().is_none() {
            return Some(Ok(Done::Absent));
        }
        self.canvass.ask(run, ViewVersion(0), self.hash);
        None
    }

    pub fn hear(
        &mut self,
        run: &mut Run,
        peer: PeerId,
        response: Response,
        body: Bytes,
    ) -> Option<Outcome> {
        match response {
            Response::Cached { .. } if Hash::of(&body) == self.hash => {
                return Some(Ok(Done::Chunk(body)));
            }
            Response::Refused(refusal @ Refusal::TakenDown) => {
                return Some(Err(selvedge_types::operation::Failure::Gone(format!("{refusal}"))));
            }
            Response::Cached { .. } | Response::Refused(Refusal::NotCached) => {
                self.canvass.note(peer)
            }
            _ => {}
        }
        self.drive(run)
    }
}
