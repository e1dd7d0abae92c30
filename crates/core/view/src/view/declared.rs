//! The roles that are always on, and an index of them by slot.

use crate::{MAX_DECLARED, member::check_kind};
use alloc::{boxed::Box, format, string::String, vec::Vec};
use once_cell::race::OnceBox;
use selvedge_types::{RoleId, SlotId, SmolStr};

/// Shared by every view until an order changes it.
pub(super) struct Declared {
    pub kinds: Vec<(SmolStr, u32)>,
    /// Sorted pairs of a slot and a role's number, counted through all kinds.
    index: OnceBox<Vec<(SlotId, u32)>>,
}

impl Declared {
    pub fn new(mut kinds: Vec<(SmolStr, u32)>) -> Result<Declared, String> {
        kinds.retain(|(_, count)| *count > 0);
        kinds.sort();
        kinds.iter().try_for_each(|(kind, _)| check_kind(kind))?;
        if let Some(pair) = kinds.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            return Err(format!("the kind {:?} is declared twice", pair[0].0));
        }
        let total: u64 = kinds.iter().map(|(_, count)| u64::from(*count)).sum();
        if total > u64::from(MAX_DECLARED) || kinds.len() > 1024 {
            return Err(format!("at most {MAX_DECLARED} roles of 1024 kinds may be declared"));
        }
        Ok(Declared { kinds, index: OnceBox::new() })
    }

    /// These declarations, with `count` roles of `kind`.
    pub fn with(&self, kind: &SmolStr, count: u32) -> Result<Declared, String> {
        check_kind(kind)?;
        let others = self.kinds.iter().filter(|(own, _)| own != kind).cloned();
        Declared::new(others.chain([(kind.clone(), count)]).collect())
    }

    pub fn in_slot(&self, slot: SlotId, slots: u32) -> impl Iterator<Item = RoleId> + '_ {
        let index = self.index.get_or_init(|| {
            let total = self.kinds.iter().map(|(_, count)| count).sum();
            let entry = |number| Some((self.role(number)?.slot(slots), number));
            let mut index: Vec<_> = (0..total).filter_map(entry).collect();
            index.sort_unstable();
            index.shrink_to_fit();
            Box::new(index)
        });
        let from = &index[index.partition_point(|entry| entry.0 < slot)..];
        from.iter().take_while(move |entry| entry.0 == slot).filter_map(|entry| self.role(entry.1))
    }

    pub fn contains(&self, role: &RoleId) -> bool {
        let Some((_, count)) = self.kinds.iter().find(|(kind, _)| kind == role.kind()) else {
            return false;
        };
        let name = role.name();
        let is_plain = name == "0" || !name.starts_with(['0', '+']);
        is_plain && name.parse().is_ok_and(|number: u32| number < *count)
    }

    fn role(&self, mut number: u32) -> Option<RoleId> {
        for (kind, count) in &self.kinds {
            if number < *count {
                return RoleId::new(kind, number).ok();
            }
            number -= count;
        }
        None
    }
}
