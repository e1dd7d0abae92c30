//! Lets simulated peers share each view, which thousands of them could not each afford.

use selvedge_types::{Bytes, Hash, Table};
use selvedge_view::{ApplyError, Change, DecodeError, Unshared, View, Views};
use std::sync::{Arc, Mutex, PoisonError};
use xxhash_rust::xxh3::xxh3_128;

/// Results by what they were computed from. Failures are not kept, so each peer meets them itself.
struct Memo<K, V>(Mutex<Table<K, Arc<V>>>);

impl<K, V> Default for Memo<K, V> {
    fn default() -> Self {
        Memo(Mutex::default())
    }
}

impl<K: std::hash::Hash + Eq, V> Memo<K, V> {
    fn get<E>(&self, key: K, compute: impl FnOnce() -> Result<Arc<V>, E>) -> Result<Arc<V>, E> {
        let mut known = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(value) = known.get(&key) {
            return Ok(value.clone());
        }
        Ok(known.entry(key).or_insert(compute()?).clone())
    }
}

/// Computes each view, and decodes each change, once.
#[derive(Default)]
pub struct SharedViews {
    applied: Memo<(Hash, Hash), View>,
    snapshots: Memo<u128, View>,
    changes: Memo<u128, Change>,
}

impl Views for SharedViews {
    fn apply(&self, base: &Arc<View>, change: &Change) -> Result<Arc<View>, ApplyError> {
        self.applied.get((base.digest(), change.digest), || Unshared.apply(base, change))
    }

    fn decode(&self, snapshot: Bytes) -> Result<Arc<View>, DecodeError> {
        self.snapshots.get(xxh3_128(&snapshot), || Unshared.decode(snapshot))
    }

    fn change(&self, encoded: Bytes) -> Option<Arc<Change>> {
        self.changes.get(xxh3_128(&encoded), || Unshared.change(encoded).ok_or(())).ok()
    }
}
