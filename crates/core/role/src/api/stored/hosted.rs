//! The types that only `std` has. The engine itself uses none of them.

extern crate std;

use super::rest::Visit;
use super::standard::{drop_each, leaves, visit_each};
use super::{Closed, Outline, Stored};
use core::hash::{BuildHasher, Hash};
use std::collections::{HashMap, HashSet};

leaves!(false: std::path::PathBuf, std::time::SystemTime);

impl<T: Closed + Eq + Hash, S: BuildHasher + Default> Stored for HashSet<T, S> {
    fn is_same(&self, other: &Self) -> bool {
        self.len() == other.len()
            && self.iter().all(|ours| other.get(ours).is_some_and(|theirs| ours.is_same(theirs)))
    }
}
impl<T: Closed + Eq + Hash, S: BuildHasher + Default> Closed for HashSet<T, S> {}

impl<K: Closed + Eq + Hash, V: Stored, S: BuildHasher + Default> Stored for HashMap<K, V, S> {
    fn outline(&self, to: &mut Outline) {
        to.map(self);
    }

    fn is_same(&self, other: &Self) -> bool {
        let is_there = |(key, value): (&K, &V)| {
            other.get_key_value(key).is_some_and(|it| key.is_same(it.0) && value.is_same(it.1))
        };
        self.len() == other.len() && self.iter().all(is_there)
    }

    fn each_rest(&self, visit: &mut Visit) {
        visit_each(self.values(), visit);
    }

    fn drop_rest(&mut self) -> bool {
        drop_each(self.values_mut())
    }
}
impl<K: Closed + Eq + Hash, V: Closed, S: BuildHasher + Default> Closed for HashMap<K, V, S> {}
