//! Tells the view of the chunks that have no good copy, and of those that have one again.

use crate::Notice;
use crate::shared::{Shared, Ticket};
use alloc::{collections::BTreeMap, vec::Vec};
use selvedge_store::Presence;
use selvedge_types::{Cx, Duration, Hash, PinId, Time, ViewVersion};
use selvedge_view::{Sighting, View};

/// How often the listed chunks are looked for here.
const LOOK: Duration = Duration::from_secs(1);
/// The most bodies that are checked at once.
const CHECKS: usize = 8;
/// About how many names and pins one request to the view, or one write, has.
const BATCH: usize = 2048;

#[derive(Clone, Debug, Default)]
pub(crate) struct Losses {
    /// What the view has yet to say.
    untold: BTreeMap<Hash, Sighting>,
    /// Whether some of that has been asked for since the last view.
    has_asked: bool,
    /// When to look next, while the view lists any.
    look_at: Option<Time>,
    /// The listed chunks that seem to be here. A restart makes a bad body seem so.
    unchecked: Vec<Hash>,
    checking: usize,
}

impl Losses {
    pub fn deadline(&self) -> Time {
        self.look_at.unwrap_or(Time::NEVER)
    }
}

impl Shared {
    /// Says whether the view has what this peer has found of `name` in `epoch`, and asks if not.
    pub fn tell(&mut self, name: Hash, epoch: ViewVersion, is_held: bool) -> bool {
        let Some(((view, me), pins)) =
            self.seat.as_ref().zip(self.store.pins(&name).ok().flatten())
        else {
            return false;
        };
        let sighting = Sighting { name, pins: pins.clone(), epoch, is_held };
        if view.needs_sighting(*me, &sighting) {
            self.losses.untold.insert(name, sighting);
            return false;
        }
        let config = view.slot(name.slot(self.slots));
        config.epoch == epoch && config.has_member(*me)
    }

    /// Call it once the seat has a new view. `before` is the last that it had.
    pub fn follow_losses(&mut self, cx: &mut Cx, before: Option<&View>) {
        let Shared { seat, losses, store, .. } = self;
        (losses.has_asked, losses.look_at) = (false, None);
        let Some((view, me)) = seat else { return losses.untold.clear() };
        losses.untold.retain(|_, sighting| view.needs_sighting(*me, sighting));
        losses.look_at = view.lost_chunks().next().map(|_| cx.now);
        // A restart would find the bad bytes of an accepted loss again. Until now they were kept, in
        // case only the reading had gone wrong.
        let Some(before) = before else { return };
        let names = before.lost_chunks().map(|(name, _)| name);
        names.filter(|name| view.lost_chunk(name).is_none()).for_each(|name| store.erase(name));
        if view.slots_with_unnamed_losses().len() < before.slots_with_unnamed_losses().len() {
            store.erase_all_dead(cx);
        }
    }

    pub fn flush_losses(&mut self, cx: &mut Cx) {
        if self.losses.look_at.is_some_and(|at| cx.now >= at) {
            self.losses.look_at = Some(cx.now + LOOK);
            self.look_for_lost(cx);
        }
        while self.losses.checking < CHECKS
            && let Some(name) = self.losses.unchecked.pop()
        {
            if let Some(config) = self.config(name.slot(self.slots))
                && let Some(pins) = self.store.pins(&name).ok().flatten().filter(|it| !it.is_none())
            {
                let pin = pins.listed().first().copied().unwrap_or(PinId::PERMANENT);
                self.losses.checking += 1;
                self.store.ack(cx, name, pin, Ticket::Check(name, config.epoch));
            }
        }
        if !self.losses.untold.is_empty() && !core::mem::replace(&mut self.losses.has_asked, true) {
            let batch = batch(self.losses.untold.values(), |it| it.pins.listed().len());
            self.notices.push_back(Notice::Sightings(batch.cloned().collect()));
        }
    }

    /// A chunk that is stored again gets back the pins that it had, and is then checked.
    fn look_for_lost(&mut self, cx: &mut Cx) {
        let is_idle = self.losses.unchecked.is_empty() && self.losses.checking == 0;
        let Some((view, me)) = self.seat.clone().filter(|_| is_idle && self.store.is_open()) else {
            return;
        };
        let here = view.lost_chunks().filter(|(name, lost)| {
            self.store.lookup(name) == Presence::Held
                && !lost.held_by.contains(&me)
                && self.losses.untold.get(name).is_none_or(|it| !it.is_held)
                && view.slot(name.slot(self.slots)).holders.contains(&me)
        });
        let (whole, bare): (Vec<_>, Vec<_>) =
            here.partition(|(name, lost)| self.store.covers(name, &lost.pins) == Ok(true));
        self.losses.unchecked = whole.into_iter().map(|(name, _)| *name).collect();
        let bare = batch(bare.into_iter(), |(_, lost)| lost.pins.listed().len());
        let bare: Vec<_> = bare.map(|(name, lost)| (*name, lost.pins.clone())).collect();
        for names in bare.chunk_by(|a, b| a.0.slot(self.slots) == b.0.slot(self.slots)) {
            let ticket = Ticket::Unawaited(names[0].0.slot(self.slots));
            let _refused = self.store.want(cx, names.into(), ticket);
        }
    }

    pub fn on_checked(&mut self, name: Hash, epoch: ViewVersion, is_good: bool) {
        self.losses.checking -= 1;
        if is_good {
            self.tell(name, epoch, true);
        }
    }
}

/// The first few of `items`, each of which has so many `pins`.
fn batch<T>(items: impl Iterator<Item = T>, pins: impl Fn(&T) -> usize) -> impl Iterator<Item = T> {
    items.scan(0, move |size, item| {
        (core::mem::replace(size, *size + 1 + pins(&item)) < BATCH).then_some(item)
    })
}
