//! The pins of each name. A release's chunks all have the same, so each set is kept once.

use alloc::{collections::BTreeMap, vec::Vec};
use selvedge_types::Pins;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A name's pins, and where they are recorded.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Label {
    pub pins: Pins,
    /// The segment that lists them all, if that is not the segment of the name's place.
    pub segment: Option<u32>,
}

impl From<Pins> for Label {
    fn from(pins: Pins) -> Label {
        Label { pins, segment: None }
    }
}

impl Label {
    fn digest(&self) -> u64 {
        match &self.pins {
            Pins::Permanent => 0,
            Pins::TakenDown => 1,
            Pins::Listed(pins) => {
                pins.iter().fold(2, |seed, pin| xxh3_64_with_seed(&pin.0.to_le_bytes(), seed)) | 2
            }
        }
    }

    /// What it takes in a table of labels, with the tree's nodes half full.
    fn memory(&self) -> usize {
        16 + size_of_val(self.pins.listed()) + 4 * size_of::<(Label, u64)>()
    }
}

/// What an entry has in place of its label. One that a newer entry hides may have a stale id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LabelId(pub u32);

impl LabelId {
    pub const TAKEN_DOWN: LabelId = LabelId(1);
    pub const UNPINNED: LabelId = LabelId(2);
}

#[derive(Clone, Debug)]
pub(crate) struct Labels {
    /// Each with the digest of its pins.
    labels: Vec<Option<(Label, u64)>>,
    ids: BTreeMap<Label, LabelId>,
    spare: Vec<LabelId>,
    pub memory: usize,
}

impl Default for Labels {
    fn default() -> Labels {
        Labels::of(
            [Pins::Permanent, Pins::TakenDown, Pins::none()].map(|it| Some(it.into())).into(),
        )
    }
}

impl Labels {
    /// The opposite of [`all`](Labels::all).
    pub fn of(all: Vec<Option<Label>>) -> Labels {
        let numbered = || all.iter().zip((0..).map(LabelId));
        Labels {
            ids: numbered().filter_map(|(label, id)| Some((label.clone()?, id))).collect(),
            spare: numbered().filter(|it| it.0.is_none()).map(|it| it.1).collect(),
            memory: all.iter().flatten().map(Label::memory).sum(),
            labels: all.iter().map(|it| it.clone().zip(it.as_ref().map(Label::digest))).collect(),
        }
    }

    /// The label of each id.
    pub fn all(&self) -> Vec<Option<Label>> {
        self.labels.iter().map(|it| Some(it.as_ref()?.0.clone())).collect()
    }

    pub fn ids(&self) -> impl Iterator<Item = LabelId> + use<> {
        (0..self.labels.len() as u32).map(LabelId)
    }

    fn find(&self, id: LabelId) -> &(Label, u64) {
        self.labels[id.0 as usize].as_ref().expect("a label outlives its entries")
    }

    pub fn get(&self, id: LabelId) -> &Label {
        &self.find(id).0
    }

    /// Of the pins alone. It is 0 for the permanent pin.
    pub fn digest(&self, id: LabelId) -> u64 {
        self.find(id).1
    }

    pub fn intern(&mut self, label: Label) -> LabelId {
        if let Some(&id) = self.ids.get(&label) {
            return id;
        }
        let id = self.spare.pop().unwrap_or_else(|| {
            self.labels.push(None);
            LabelId(self.labels.len() as u32 - 1)
        });
        self.labels[id.0 as usize] = Some((label.clone(), label.digest()));
        self.memory += label.memory();
        self.ids.insert(label, id);
        id
    }

    /// Frees an id that no name has.
    pub fn release(&mut self, id: LabelId) {
        if let Some((label, _)) = self.labels[id.0 as usize].take_if(|_| id.0 > LabelId::UNPINNED.0)
        {
            self.memory -= label.memory();
            self.ids.remove(&label);
            self.spare.push(id);
        }
    }
}
