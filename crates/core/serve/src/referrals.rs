//! The caches that have lately fetched a chunk from this holder's thin uplink, and can serve it instead.
//!
//! A cache that is sent on is listed too, so a crowd's readers make a tree. Each is sent only to one
//! that asked before it, so none waits for itself.

use alloc::vec::Vec;
use selvedge_holder::caller::Caller;
use selvedge_types::request::Sharing;
use selvedge_types::{Cx, Duration, Hash, PeerId, Table, Time};
use selvedge_view::View;

/// About what a reader loses by asking elsewhere. A chunk that would have left by then is sent.
const DETOUR: Duration = Duration::from_millis(120);
/// A chunk that nobody has asked for in this time is forgotten.
const MEMORY: Duration = Duration::from_secs(60);
const MOST_CHUNKS: usize = 4096;
const MOST_CACHES: usize = 16;

struct Fetched {
    bytes: u32,
    at: Time,
    /// In the order in which they asked.
    caches: Vec<PeerId>,
    /// How many readers have been sent on.
    referred: usize,
}

#[derive(Default)]
pub struct Referrals(Table<Hash, Fetched>);

/// That of a read which begins, and would cross a thin uplink.
fn sharing(caller: Caller) -> Sharing {
    let first = caller.part.filter(|(part, _)| part.offset == 0 && caller.backlog_ms.is_some());
    first.map(|(part, _)| part.sharing).unwrap_or_default()
}

impl Referrals {
    /// Notes that `caller` is getting a chunk of so many `bytes`.
    pub fn note(&mut self, now: Time, view: &View, caller: Caller, hash: Hash, bytes: u32) {
        let Some(cache) = sharing(caller).keeps.then(|| view.peer_at(caller.to)).flatten() else {
            return;
        };
        if self.0.len() >= MOST_CHUNKS {
            self.0.clear();
        }
        let fetched = self.0.entry(hash).or_insert(Fetched {
            bytes,
            at: now,
            caches: Vec::new(),
            referred: 0,
        });
        let Fetched { at, caches, .. } = fetched;
        if now - core::mem::replace(at, now) >= MEMORY {
            caches.clear();
        }
        caches.extend((!caches.contains(&cache)).then_some(cache));
        if caches.len() > MOST_CACHES {
            let thinnest = (0..caches.len()).min_by_key(|&it| view.speed(caches[it]));
            caches.remove(thinnest.unwrap_or(0));
        }
    }

    /// The cache that `caller` is better off asking, if there is one.
    pub fn refer(
        &mut self,
        cx: &mut Cx,
        view: &View,
        caller: Caller,
        hash: Hash,
    ) -> Option<PeerId> {
        let backlog = caller.backlog_ms.filter(|_| sharing(caller).follows)?;
        let Fetched { bytes, caches, referred, .. } =
            self.0.get_mut(&hash).filter(|it| cx.now - it.at < MEMORY)?;
        let (own, bytes) = (view.member(cx.sender.peer?)?.uplink, *bytes);
        let speed = own.line.into_iter().chain(own.cap).min()?;
        if Duration::from_millis(backlog.into()) + speed.time_for(bytes) < DETOUR {
            return None;
        }
        let asker = view.peer_at(caller.to);
        let earlier = caches.iter().copied().take_while(|&cache| Some(cache) != asker);
        let fit = earlier
            .filter(|&it| view.is_up(it) && view.speed(it).steps_below(Some(own.speed())) == 0);
        let mut fit = Vec::from_iter(fit);
        let best = view.best_speed(&fit);
        fit.retain(|&it| view.speed(it).steps_below(best) == 0);
        // Each gets two readers in turn, which keeps the tree shallow.
        let cache = fit[(*referred / 2).checked_rem(fit.len())?];
        *referred += 1;
        self.note(cx.now, view, caller, hash, bytes);
        Some(cache)
    }
}
