//! The pins of each name. A release's chunks all have the same, so each set is kept once.

use alloc::{collections::BTreeMap, vec::Vec};
use selvedge_types::Pins;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A name's pins, and where they are recorded.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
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

/// What an entry has in place of its label.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LabelId(pub u32);

impl LabelId {
    pub const PERMANENT: LabelId = LabelId(0);
    pub const TAKEN_DOWN: LabelId = LabelId(1);
    pub const UNPINNED: LabelId = LabelId(2);
}

/// A label, and what has it.
#[derive(Clone, Debug)]
pub(crate) struct Use {
    pub label: Label,
    /// Of the pins alone. It is 0 for the permanent pin.
    pub digest: u64,
    pub names: u64,
    /// The names that have a body, and its size.
    pub chunks: u64,
    pub bytes: u64,
}

#[derive(Clone, Debug)]
pub(crate) struct Labels {
    uses: Vec<Use>,
    ids: BTreeMap<Label, LabelId>,
    spare: Vec<LabelId>,
    /// The memory that their lists of pins take.
    pin_bytes: usize,
}

fn pin_bytes(label: &Label) -> usize {
    16 + size_of_val(label.pins.listed())
}

impl Default for Labels {
    fn default() -> Labels {
        let mut labels =
            Labels { uses: Vec::new(), ids: BTreeMap::new(), spare: Vec::new(), pin_bytes: 0 };
        for pins in [Pins::Permanent, Pins::TakenDown, Pins::none()] {
            labels.intern(pins.into());
        }
        labels
    }
}

impl Labels {
    pub fn get(&self, id: LabelId) -> &Use {
        &self.uses[id.0 as usize]
    }

    /// The labels that some name has.
    pub fn iter(&self) -> impl Iterator<Item = &Use> {
        self.uses.iter().filter(|it| it.names > 0)
    }

    /// The id lasts until the last name that is [added](Labels::add) under it is subtracted.
    pub fn intern(&mut self, label: Label) -> LabelId {
        if let Some(&id) = self.ids.get(&label) {
            return id;
        }
        let digest = match &label.pins {
            Pins::Permanent => 0,
            Pins::TakenDown => 1,
            Pins::Listed(pins) => {
                pins.iter().fold(2, |seed, pin| xxh3_64_with_seed(&pin.0.to_le_bytes(), seed)) | 2
            }
        };
        let fresh = Use { label: label.clone(), digest, names: 0, chunks: 0, bytes: 0 };
        let id = self.spare.pop().unwrap_or(LabelId(self.uses.len() as u32));
        match self.uses.get_mut(id.0 as usize) {
            Some(spare) => *spare = fresh,
            None => self.uses.push(fresh),
        }
        self.pin_bytes += pin_bytes(&label);
        self.ids.insert(label, id);
        id
    }

    /// Counts a name, whose body has this size if it has one.
    pub fn add(&mut self, id: LabelId, size: Option<u32>) {
        let it = &mut self.uses[id.0 as usize];
        it.names += 1;
        it.chunks += u64::from(size.is_some());
        it.bytes += u64::from(size.unwrap_or(0));
    }

    pub fn subtract(&mut self, id: LabelId, size: Option<u32>) {
        let it = &mut self.uses[id.0 as usize];
        it.names -= 1;
        it.chunks -= u64::from(size.is_some());
        it.bytes -= u64::from(size.unwrap_or(0));
        if it.names == 0 && id.0 > LabelId::UNPINNED.0 {
            self.pin_bytes -= pin_bytes(&it.label);
            self.ids.remove(&core::mem::replace(&mut it.label, Pins::none().into()));
            self.spare.push(id);
        }
    }

    /// The memory in use, taking the tree's nodes to be half full.
    pub fn memory(&self) -> usize {
        self.pin_bytes
            + self.uses.capacity() * size_of::<Use>()
            + self.ids.len() * 2 * size_of::<(Label, LabelId)>()
    }
}
