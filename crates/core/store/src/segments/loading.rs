//! Turning the records that a start reads into holdings, in short steps and within the budget.

use super::format::Place;
use super::holdings::{Counts, Holdings, Segment, costs, fingerprint};
use super::index::{Builder, Finding};
use super::memory::IndexBudget;
use alloc::format;
use selvedge_types::pin::Dropped;
use selvedge_types::{Cx, Event, Hash, Pins, Table};

#[derive(Clone, Debug, Default)]
pub(super) struct Loading {
    entries: Builder,
    /// What the records took when they were last squeezed.
    squeezed: u64,
    is_squeezing: bool,
    is_finishing: bool,
    /// All but the index.
    holdings: Holdings,
    /// The names and the live bytes of each segment. Names come in no order of segment, and this is
    /// small enough for the processor's cache.
    used: Table<u32, (u64, u64)>,
}

impl Loading {
    pub fn new(slots: u32) -> Loading {
        let mut loading = Loading::default();
        loading.holdings.counts = Counts::new(slots);
        loading
    }

    pub fn push(&mut self, name: Hash, place: Place, pins: Pins) {
        assert!(!self.is_squeezing, "a squeeze sees every record of a name");
        self.entries.push(name, place, pins);
    }

    pub fn add_segment(&mut self, number: u32, segment: Segment) {
        self.holdings.counts.segments.insert(number, segment);
    }

    /// Whether more records may be pushed. If not, it has taken a step towards that. A name has a
    /// record for each time that it was wanted, fetched, pinned or moved, and all may not fit.
    pub fn make_room(&mut self, cx: &mut Cx, budget: IndexBudget) -> bool {
        let limit = budget.for_known.max(self.squeezed + self.squeezed / 16).min(budget.at_most);
        if self.is_finishing || !self.is_squeezing && self.entries.memory() <= limit {
            return true;
        }
        cx.mark("segment-start-squeezes");
        let counts = &mut self.holdings.counts;
        self.is_squeezing = !self.entries.squeeze(|name, at, _| counts.bury(&name, at.segment));
        if self.is_squeezing {
            return false;
        }
        self.squeezed = self.entries.memory();
        if self.squeezed > budget.at_most - budget.at_most / 64 {
            let mib = self.squeezed >> 20;
            cx.emit(Event::Fatal(format!(
                "the index of this data folder takes over {mib} MiB, which the peer's memory can't \
                 hold; give it more, and raise its --memory-mib"
            )));
        }
        false
    }

    /// Takes a step once all records are in. The last gives the holdings.
    pub fn finish(&mut self, dropped: &Dropped) -> Option<Holdings> {
        self.is_finishing = true;
        let Loading { entries, holdings, used, .. } = self;
        let index = entries.finish(dropped, |name, place, finding| match finding {
            Finding::Kept(label) => {
                for (number, cost) in costs(place, label) {
                    let (names, live) = used.entry(number).or_default();
                    (*names, *live) = (*names + 1, *live + cost);
                }
                holdings.counts.add_name(&name, place, label);
                if label.pins == Pins::TakenDown {
                    holdings.erasing.insert(fingerprint(&name));
                }
            }
            Finding::Dead => holdings.counts.bury(&name, place.segment),
            Finding::Forgotten => holdings.counts.bury_forgotten(&name, place.segment),
            Finding::Needed => drop(holdings.salvage.insert((name, Place { body: None, ..place }))),
        })?;
        for (number, segment) in &mut holdings.counts.segments {
            (segment.names, segment.live) = used.get(number).copied().unwrap_or_default();
            holdings.counts.live += segment.live;
        }
        Some(core::mem::take(holdings).with_index(index, dropped.clone()))
    }
}
