//! Finding wanted names in the order of their sources' disks, so that a refill takes few seeks.
//!
//! A list only says in which order to ask. Whatever it leaves out is fetched in order of name.

use crate::message::{Bookmark, RepairMessage};
use crate::shared::Shared;
use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;
use selvedge_store::{Place, Presence};
use selvedge_types::net::{Endpoint, Lane};
use selvedge_types::{Cx, Duration, Hash, SlotId, Time};

/// The most names in one list.
const PAGE: usize = 2048;

/// A pass over the index is for at least so many names.
const LEAST_FORESEEN: u64 = 8 * PAGE as u64;

/// The pause after passing over a page of names that others have brought.
const BREATH: Duration = Duration::from_millis(1);

/// With more sources than this, each has so little of what is wanted that it must seek anyway.
const MOST_SOURCES: usize = 6;

/// The same goes for a source of whose slots less than one in so many can be wanted.
const SPARSEST: usize = 8;

/// A source may list so many names for each that is wanted.
const LISTED_PER_WANT: u64 = 4;

/// Unless names are learned, browsing begins again only after so many timeouts.
const REST: u32 = 10;

/// The most holders that wait for a list.
const MOST_ASKERS: usize = 16;

#[derive(Clone, Debug)]
struct Shelf {
    /// What may have been wanted of its lists.
    names: VecDeque<(Hash, Place)>,
    /// How many of the last of those wait for this pass over the index or the next, and for the next.
    unready: usize,
    unasked: usize,
    next: Option<Bookmark>,
    asked: Option<Time>,
    /// How many more names it may list.
    credit: u64,
}

/// The asker's side.
#[derive(Clone, Debug, Default)]
pub(crate) struct Browser {
    shelves: BTreeMap<Endpoint, Shelf>,
    /// How many bodies were wanted when it began.
    wanted: u64,
    rests_until: Time,
    /// Until when a list is worth waiting for.
    hopes_until: Time,
    /// How many names a pass over the index is to serve, if one is needed.
    foresight: Option<u64>,
    is_skipping: bool,
    has_learned: bool,
}

/// This asks for no read, since a seek in the index costs what the order saves.
fn is_wanted(shared: &Shared, name: &Hash) -> bool {
    shared.store.is_loaded(name) && shared.store.lookup(name) == Presence::Wanted
}

impl Browser {
    /// The lists so far may have had names that were not yet wanted.
    pub fn on_learned(&mut self) {
        (self.has_learned, self.rests_until) = (true, Time(0));
    }

    /// Begins, if much is wanted from few sources.
    fn consider(&mut self, now: Time, shared: &Shared) {
        if !self.shelves.is_empty() || now < self.rests_until {
            return;
        }
        self.rests_until = now + shared.tuning.timeout * REST;
        let wanted = shared.store.wanted_count();
        self.wanted = wanted;
        if wanted < shared.tuning.browsed_from {
            return;
        }
        let from = |slot| shared.store.next_unfilled(SlotId(slot));
        let slots = core::iter::successors(from(0), |slot| from(slot.0 + 1)).take(64);
        let sources = slots.filter_map(|slot| Some(shared.sources(slot, &shared.config(slot)?)));
        let (next, credit) = (Some(Bookmark::NEWEST), wanted * LISTED_PER_WANT);
        let shelf =
            Shelf { names: VecDeque::new(), unready: 0, unasked: 0, next, asked: None, credit };
        self.shelves.extend(sources.flatten().map(|source| (source, shelf.clone())));
        let is_sparse = |source: &Endpoint| {
            let held = shared
                .seat
                .as_ref()
                .and_then(|(view, _)| Some(view.slots_of(view.peer_at(*source)?).len()));
            held.is_some_and(|held| held > SPARSEST * shared.store.unfilled_count())
        };
        if self.shelves.len() > MOST_SOURCES || self.shelves.keys().all(is_sparse) {
            self.shelves.clear();
        }
        self.hope(now, shared);
    }

    fn hope(&mut self, now: Time, shared: &Shared) {
        self.hopes_until = now + shared.tuning.pause * 4;
    }

    /// Asks for the lists that will soon be needed, and has their names looked up.
    pub fn ask(&mut self, cx: &mut Cx, shared: &mut Shared) {
        self.shelves.retain(|_, shelf| match shelf.asked {
            Some(at) => cx.now - at < shared.tuning.timeout,
            None => shelf.next.is_some() || !shelf.names.is_empty(),
        });
        let may_be_outdated = core::mem::take(&mut self.has_learned) && !self.shelves.is_empty();
        if may_be_outdated && shared.store.wanted_count() > 2 * self.wanted {
            self.shelves.clear();
        }
        self.consider(cx.now, shared);
        if self.shelves.is_empty() {
            return shared.store.end_foresight();
        }
        // Two sources list each name.
        let share = |all| 2 * all as usize / self.shelves.len().max(2) - PAGE;
        let enough = self.foresight.map_or(PAGE / 2, share);
        for (&source, shelf) in &mut self.shelves {
            if let Some(from) = shelf.next.take_if(|_| shelf.names.len() < enough) {
                shelf.asked = Some(cx.now);
                cx.send(source, Lane::Data, &RepairMessage::Browse(from));
            }
        }
        let starves = |it: &Shelf| it.asked.is_none() && it.unasked == it.names.len();
        if !shared.store.is_looking_ahead() && self.shelves.values().any(starves) {
            self.shelves.values_mut().for_each(|it| it.unready = core::mem::take(&mut it.unasked));
            shared.store.look_ahead();
        }
        match shared.store.is_looking_ahead() {
            true => self.hope(cx.now, shared),
            false => self.shelves.values_mut().for_each(|it| it.unready = it.unasked),
        }
    }

    pub fn on_listed(
        &mut self,
        cx: &mut Cx,
        shared: &mut Shared,
        from: Endpoint,
        mut names: Vec<(Hash, Place)>,
        next: Option<Bookmark>,
    ) {
        let Some(shelf) = self.shelves.get_mut(&from).filter(|it| it.asked.is_some()) else {
            return;
        };
        names.truncate(PAGE);
        let listed = names.len().max(1) as u64;
        let mut wanted = 0;
        self.foresight = shared.store.foresight(LEAST_FORESEEN);
        names.retain(|(name, _)| {
            let is_wanted = is_wanted(shared, name);
            wanted += u64::from(is_wanted);
            is_wanted || self.foresight.is_some() && !shared.store.is_loaded(name)
        });
        if self.foresight.is_some() || shelf.unready > 0 {
            names.iter().for_each(|(name, _)| shared.store.foresee(*name));
            shelf.unready += names.len();
            shelf.unasked += names.len();
        }
        // More names may have been learned since it began.
        shelf.credit = (shelf.credit + wanted * LISTED_PER_WANT).saturating_sub(listed);
        (shelf.asked, shelf.next) = (None, next.filter(|_| shelf.credit > 0));
        shelf.names.extend(&names);
        if !names.is_empty() {
            self.hope(cx.now, shared);
        }
        self.ask(cx, shared);
    }

    /// The sources that have names to take.
    pub fn sources(&self) -> Vec<Endpoint> {
        self.shelves.iter().filter(|it| it.1.names.len() > it.1.unready).map(|it| *it.0).collect()
    }

    /// The next name on the disk of `source` that is still wanted.
    pub fn take(&mut self, now: Time, shared: &Shared, source: Endpoint) -> Option<(Hash, Place)> {
        let Shelf { names, unready, .. } = self.shelves.get_mut(&source)?;
        let most = PAGE.min(names.len() - *unready);
        let next = core::iter::from_fn(|| names.pop_front())
            .take(most)
            .find(|it| is_wanted(shared, &it.0));
        self.is_skipping |= next.is_none() && names.len() > *unready;
        if next.is_some() || self.is_skipping {
            self.hope(now, shared);
        }
        next
    }

    /// Frees the lists, if little more is wanted.
    pub fn end(&mut self, shared: &mut Shared) {
        if shared.store.wanted_count() < shared.tuning.browsed_from {
            self.shelves.clear();
            shared.store.end_foresight();
        }
    }

    pub fn is_active(&self) -> bool {
        !self.shelves.is_empty()
    }

    pub fn forget(&mut self, source: Endpoint) {
        self.shelves.remove(&source);
    }

    /// Until when to ask for nothing in order of name, which would make the sources seek.
    pub fn holds_up_until(&mut self, now: Time, shared: &Shared) -> Option<Time> {
        let is_waiting = self.shelves.values().any(|it| it.unready > it.unasked);
        let until = match core::mem::take(&mut self.is_skipping) {
            true => now + BREATH,
            false if is_waiting => now + shared.tuning.pause / 4,
            false => self.hopes_until,
        };
        Some(until).filter(|&until| now < until && !self.shelves.is_empty())
    }
}

/// The source's side: who waits for which list.
#[derive(Clone, Debug, Default)]
pub(crate) struct Lister(BTreeMap<Endpoint, Bookmark>);

impl Lister {
    pub fn on_browse(&mut self, cx: &mut Cx, shared: &mut Shared, to: Endpoint, from: Bookmark) {
        // One that begins again gets the list that it was waiting for.
        if self.0.contains_key(&to) {
            return;
        }
        let has_room = self.0.len() < MOST_ASKERS;
        match has_room.then(|| shared.store.list(cx, from.segment)).flatten() {
            Some(segment) => {
                let skip = if segment == from.segment { from.skip } else { 0 };
                self.0.insert(to, Bookmark { segment, skip });
            }
            None => {
                cx.send(to, Lane::Data, &RepairMessage::Listed { names: Vec::new(), next: None })
            }
        }
    }

    pub fn on_listed(&mut self, cx: &mut Cx, segment: u32, names: &[(Hash, Place)]) {
        for (to, Bookmark { skip, .. }) in self.0.extract_if(.., |_, it| it.segment == segment) {
            let rest = names.get(skip as usize..).unwrap_or_default();
            let next = match rest.len() > PAGE {
                true => Some(Bookmark { segment, skip: skip + PAGE as u32 }),
                false => segment.checked_sub(1).map(|segment| Bookmark { segment, skip: 0 }),
            };
            let names = rest.iter().take(PAGE).copied().collect();
            cx.send(to, Lane::Bulk, &RepairMessage::Listed { names, next });
        }
    }
}
