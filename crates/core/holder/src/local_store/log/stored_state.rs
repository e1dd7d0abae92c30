//! A role's state in memory: a tree, or a few packed bytes once the role has been deleted.

use alloc::{borrow::Cow, boxed::Box, sync::Arc, vec::Vec};
use selvedge_role::{Lifecycle, State, is_idle};
use selvedge_types::Bytes;

/// With more entries, the tree's first node is no longer most of the cost.
const MOST_PACKED: usize = 32;

pub enum StoredState {
    /// It is shared only with a read that was given up.
    Open(Arc<State>),
    Packed(Box<[u8]>),
}

impl Default for StoredState {
    fn default() -> StoredState {
        StoredState::Open(Arc::default())
    }
}

impl StoredState {
    pub fn read(&self) -> Cow<'_, Arc<State>> {
        match self {
            StoredState::Open(state) => Cow::Borrowed(state),
            StoredState::Packed(packed) => {
                let pairs: Vec<(&[u8], Bytes)> =
                    postcard::from_bytes(packed).expect("it was packed by this process");
                let pairs = pairs.into_iter().map(|(key, value)| (key.into(), value));
                Cow::Owned(Arc::new(pairs.collect()))
            }
        }
    }

    pub fn open(&mut self) -> &mut State {
        match self {
            StoredState::Open(state) => Arc::make_mut(state),
            StoredState::Packed(_) => {
                *self = StoredState::Open(self.read().into_owned());
                self.open()
            }
        }
    }

    /// How many entries its tree has.
    pub fn tree_len(&self) -> usize {
        if let StoredState::Open(state) = self { state.len() } else { 0 }
    }

    pub fn can_pack(&self) -> bool {
        matches!(self, StoredState::Open(state)
            if state.len() <= MOST_PACKED && Lifecycle::of(state).is_deleted() && is_idle(state))
    }

    /// Packs it if it can, and says whether it did.
    pub fn pack(&mut self) -> bool {
        let can_pack = self.can_pack();
        if can_pack {
            let state = self.read();
            let pairs: Vec<_> = state.iter().map(|(key, value)| (&key[..], value)).collect();
            let packed = postcard::to_allocvec(&pairs).expect("bytes are encodable");
            *self = StoredState::Packed(packed.into());
        }
        can_pack
    }
}
