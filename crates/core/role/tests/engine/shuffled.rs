//! Hash tables that each have another order, as the standard ones do, but the same in every run.

use std::cell::Cell;
use std::hash::{BuildHasher, DefaultHasher, Hasher};

pub type HashMap<K, V> = std::collections::HashMap<K, V, Order>;
pub type HashSet<T> = std::collections::HashSet<T, Order>;

#[derive(Clone)]
pub struct Order(u64);

impl Default for Order {
    fn default() -> Order {
        thread_local!(static TABLES: Cell<u64> = const { Cell::new(0) });
        Order(TABLES.replace(TABLES.get() + 1))
    }
}

impl BuildHasher for Order {
    type Hasher = DefaultHasher;

    fn build_hasher(&self) -> DefaultHasher {
        let mut hasher = DefaultHasher::new();
        hasher.write_u64(self.0);
        hasher
    }
}
