//! Tells the view of the chunks that have no good copy, and of those that have one again.

use crate::shared::{Shared, Ticket};
use crate::{Chunks, Notice};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;
use selvedge_store::{Presence, Span};
use selvedge_types::{Cx, Duration, Hash, PeerId, PinId, Pins, Time, ViewVersion};
use selvedge_view::{Sighting, View};

/// How often the listed chunks are looked for here.
const LOOK: Duration = Duration::from_secs(1);
/// The most bodies that are checked at once.
const CHECKS: usize = 8;
/// About how many names and pins one request to the view, or one write, has.
const BATCH: usize = 2048;
/// Bytes that sound disks have failed to read for this long are no good copy.
const UNREADABLE_FOR: Duration = Duration::from_secs(10);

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
    /// Since when each of these has been only in bad sectors.
    unreadable: BTreeMap<Hash, Time>,
    /// Those that were wanted here when they left the list. That they were once held is no news.
    pub accepted: BTreeSet<Hash>,
    /// Whether the view waits for this peer to erase an accepted loss.
    must_erase: bool,
}

impl Losses {
    pub fn deadline(&self) -> Time {
        self.look_at.unwrap_or(Time::NEVER)
    }

    /// Forgets what it knew of the chunk's earlier losses.
    pub fn forget(&mut self, name: &Hash) {
        self.unreadable.remove(name);
        self.accepted.remove(name);
    }

    pub fn forget_all_in(&mut self, span: Span) {
        self.unreadable.retain(|name, _| !span.contains(name));
        self.accepted.retain(|name| !span.contains(name));
    }
}

impl Chunks {
    /// A writer's chunk is durable here, and good. It may wait for the view to hear of that.
    pub fn on_stored(&mut self, name: Hash, epoch: ViewVersion) {
        if self.shared.seat.as_ref().is_some_and(|(view, me)| view.counts_as_lost(*me, &name)) {
            self.shared.tell(name, epoch, true);
        }
    }

    /// Asks that the view add `pin` to a chunk that it lists as lost, so that the loss outlasts
    /// the drop of its other pins.
    pub fn pin_if_lost(&mut self, name: Hash, pin: PinId) {
        let Shared { seat: Some((view, _)), losses, slots, .. } = &mut self.shared else { return };
        let (pins, epoch) = (pin.into(), view.slot(name.slot(*slots)).epoch);
        if view.lost_chunk(&name).is_some_and(|lost| !lost.pins.covers(&pins)) {
            let sighting = Sighting { name, pins, epoch, is_held: false };
            losses.untold.entry(name).or_insert(sighting);
        }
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

    /// Whether the view lists the chunk as lost.
    pub fn is_listed(&self, name: &Hash) -> bool {
        self.seat.as_ref().is_some_and(|(view, _)| view.may_have_lost(name))
    }

    /// Whether any bad body of the chunk here is of a loss that has been accepted.
    pub fn is_accepted(&self, name: &Hash) -> bool {
        self.seat.as_ref().is_some_and(|(view, me)| view.has_accepted_loss(*me, name))
    }

    /// Whether to record that `peer` has the body. If nobody has it later, a disk has forgotten it,
    /// however well that is hidden.
    pub fn must_record_seen(&self, name: &Hash, peer: PeerId) -> bool {
        let is_good = self.seat.as_ref().is_some_and(|(view, _)| {
            !view.may_have_lost(name) && !view.has_accepted_loss(peer, name)
        });
        is_good && self.store.lookup(name) != Presence::Held
    }

    /// Stops trying the sectors of an accepted loss, and erases its records.
    fn erase_loss(&mut self, name: Hash) {
        if self.losses.unreadable.remove(&name).is_some() {
            self.losses.accepted.insert(name);
            self.store.abandon(name);
        }
        self.store.erase(&name);
    }

    /// Lists a chunk whose only copies stay unreadable. They are still tried, and may end that.
    pub fn on_unreadable(&mut self, cx: &mut Cx, name: Hash, epoch: ViewVersion) {
        let since = *self.losses.unreadable.entry(name).or_insert(cx.now);
        if self.is_accepted(&name) {
            self.erase_loss(name);
        } else if cx.now >= since + UNREADABLE_FOR {
            cx.mark("mending-lists-unreadable");
            self.tell(name, epoch, false);
        }
    }

    /// Call it once the seat has a new view. `before` is the last that it had.
    pub fn follow_losses(&mut self, cx: &mut Cx, before: Option<&View>) {
        let Shared { seat, losses, store, .. } = self;
        (losses.has_asked, losses.look_at) = (false, None);
        let Some((view, me)) = seat else { return losses.untold.clear() };
        losses.untold.retain(|_, sighting| view.needs_sighting(*me, sighting));
        // A pin that was to be added to an entry must not make another.
        losses.untold.retain(|name, _| {
            view.lost_chunk(name).is_some()
                || view.has_accepted_loss(*me, name)
                || matches!(store.pins(name), Ok(Some(_)))
        });
        store.set_listed(listed_in(view));
        store.set_unnamed_losses(view.slots_with_unnamed_losses().len() > 0);
        losses.must_erase = view.accepted_losses(*me).next().is_some();
        losses.look_at = (!store.listed().is_empty() || losses.must_erase).then_some(cx.now);
        let is_news = |name: &Hash| before.is_none_or(|it| !it.has_accepted_loss(*me, name));
        view.accepted_losses(*me).filter(is_news).for_each(|name| store.erase(&name));
        // A restart would find the bad bytes of an accepted loss again. Until now they were kept, in
        // case only the reading had gone wrong.
        let Some(before) = before else { return };
        let names = before.lost_chunks().map(|(name, _)| name);
        let unlisted = Vec::from_iter(names.filter(|name| view.lost_chunk(name).is_none()));
        if view.slots_with_unnamed_losses().len() < before.slots_with_unnamed_losses().len() {
            store.erase_all_dead(cx);
        }
        unlisted.into_iter().for_each(|&name| self.erase_loss(name));
    }

    pub fn flush_losses(&mut self, cx: &mut Cx) {
        if self.losses.look_at.is_some_and(|at| cx.now >= at) {
            self.look_for_lost(cx);
            self.losses.look_at =
                (!self.store.listed().is_empty() || self.losses.must_erase).then(|| cx.now + LOOK);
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

    /// A chunk that came back before this peer knew of its loss gets its pins, and each is checked.
    fn look_for_lost(&mut self, cx: &mut Cx) {
        let is_idle = self.losses.unchecked.is_empty() && self.losses.checking == 0;
        let Some((view, me)) = self.seat.clone().filter(|_| is_idle && self.store.is_open()) else {
            return;
        };
        self.store.set_listed(listed_in(&view));
        let whole = view.lost_chunks().filter(|(name, lost)| {
            self.store.lookup(name) == Presence::Held
                && self.store.covers(name, &lost.pins) == Ok(true)
                && !lost.held_by.contains(&me)
                && self.losses.untold.get(name).is_none_or(|it| !it.is_held)
                && view.slot(name.slot(self.slots)).holders.contains(&me)
        });
        self.losses.unchecked = whole.map(|(name, _)| *name).collect();
        let is_erased = self.losses.must_erase && !self.store.is_erasing();
        for name in view.accepted_losses(me) {
            match self.store.lookup(&name) {
                Presence::Held => self.losses.unchecked.push(name),
                Presence::Absent | Presence::TakenDown if is_erased => {
                    let (pins, epoch) = (Pins::none(), view.slot(name.slot(self.slots)).epoch);
                    self.losses.untold.insert(name, Sighting { name, pins, epoch, is_held: true });
                }
                _ => {}
            }
        }
        let bare = self.store.listed().iter().filter(|(name, pins)| {
            self.store.lookup(name) == Presence::Held && self.store.covers(name, pins) == Ok(false)
        });
        let bare = batch(bare, |(_, pins)| pins.listed().len());
        let bare: Vec<_> = bare.map(|(name, pins)| (*name, pins.clone())).collect();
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

fn listed_in(view: &View) -> impl Iterator<Item = (Hash, Pins)> {
    view.lost_chunks().map(|(name, lost)| (*name, lost.pins.clone()))
}

/// The first few of `items`, each of which has so many `pins`.
fn batch<T>(items: impl Iterator<Item = T>, pins: impl Fn(&T) -> usize) -> impl Iterator<Item = T> {
    items.scan(0, move |size, item| {
        (core::mem::replace(size, *size + 1 + pins(&item)) < BATCH).then_some(item)
    })
}
