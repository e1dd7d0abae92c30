//! A sorted map of numbers that only rise, whose copies share every page that neither has written.
//!
//! It may grow for as long as a fabric lives, so no change or digest takes a pass over it.

use alloc::{sync::Arc, vec::Vec};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A page is split when it has this many entries.
const PAGE: usize = 512;

/// It is encoded as a `BTreeMap<K, u64>` would be. A key that it lacks has the number 0.
#[derive(Clone)]
pub(crate) struct Tally<K> {
    /// None is empty.
    pages: Vec<Arc<Page<K>>>,
    len: usize,
    /// The sum of the hashes of all entries.
    sum: u128,
}

#[derive(Clone)]
struct Page<K> {
    entries: Vec<(K, u64)>,
    /// No entry has a higher number.
    highest: u64,
}

impl<K> Default for Tally<K> {
    fn default() -> Self {
        Tally { pages: Vec::new(), len: 0, sum: 0 }
    }
}

impl<K: Ord + Clone + Serialize> Tally<K> {
    pub fn len(&self) -> usize {
        self.len
    }

    /// Stands for all entries in a digest.
    pub fn sum(&self) -> u128 {
        self.sum
    }

    #[inline]
    pub fn get(&self, key: &K) -> u64 {
        let Some(page) = self.pages.get(self.page_of(key)) else { return 0 };
        page.find(key).map_or(0, |index| page.entries[index].1)
    }

    /// Gives `key` this number, unless it has a higher one.
    pub fn raise(&mut self, key: K, number: u64) {
        let old = self.get(&key);
        if number <= old {
            return;
        } else if self.pages.is_empty() {
            self.pages.push(Arc::new(Page { entries: Vec::new(), highest: 0 }));
        }
        let term = |number| if number == 0 { 0 } else { hash_of(&(&key, number)) };
        self.sum = self.sum.wrapping_sub(term(old)).wrapping_add(term(number));
        self.len += usize::from(old == 0);
        let place = self.page_of(&key);
        let page = Arc::make_mut(&mut self.pages[place]);
        page.highest = page.highest.max(number);
        match page.find(&key) {
            Ok(index) => page.entries[index].1 = number,
            Err(index) => page.entries.insert(index, (key, number)),
        }
        if page.entries.len() == PAGE {
            let upper = Page { entries: page.entries.split_off(PAGE / 2), highest: page.highest };
            page.entries.shrink_to_fit();
            self.pages.insert(place + 1, Arc::new(upper));
        }
    }

    /// The entries whose numbers are above `number`, in order of key.
    pub fn above(&self, number: u64) -> impl Iterator<Item = &(K, u64)> {
        let pages = self.pages.iter().filter(move |page| page.highest > number);
        pages.flat_map(|page| &page.entries).filter(move |entry| entry.1 > number)
    }

    /// The keys in order, but for the first ones, for which `is_before` holds.
    pub fn keys_from(&self, is_before: impl Fn(&K) -> bool) -> impl Iterator<Item = &K> {
        let first = self.pages.partition_point(|page| is_before(&page.entries[0].0));
        let entries = self.pages[first.saturating_sub(1)..].iter().flat_map(|page| &page.entries);
        entries.map(|entry| &entry.0).skip_while(move |key| is_before(key))
    }

    fn page_of(&self, key: &K) -> usize {
        self.pages.get(1..).map_or(0, |rest| rest.partition_point(|it| it.entries[0].0 <= *key))
    }
}

impl<K: Ord> Page<K> {
    fn find(&self, key: &K) -> Result<usize, usize> {
        self.entries.binary_search_by(|entry| entry.0.cmp(key))
    }
}

fn hash_of(entry: &impl Serialize) -> u128 {
    xxhash_rust::xxh3::xxh3_128(&postcard::to_allocvec(entry).expect("keys can be encoded"))
}

impl<K: Ord + Clone + Serialize> FromIterator<(K, u64)> for Tally<K> {
    fn from_iter<I: IntoIterator<Item = (K, u64)>>(entries: I) -> Self {
        let mut tally = Tally::default();
        entries.into_iter().for_each(|(key, number)| tally.raise(key, number));
        tally
    }
}

impl<K: Ord + Clone + Serialize> Serialize for Tally<K> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut list = serializer.serialize_seq(Some(self.len))?;
        self.above(0).try_for_each(|entry| list.serialize_element(entry))?;
        list.end()
    }
}

impl<'de, K: Ord + Clone + Serialize + Deserialize<'de>> Deserialize<'de> for Tally<K> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Tally::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloc::collections::BTreeMap;
    use selvedge_types::Rng;

    #[test]
    fn it_agrees_with_a_plain_map() {
        let (mut tally, mut map, mut rng) = (Tally::default(), BTreeMap::new(), Rng::new(1));
        for step in 1..20_000 {
            let (key, number) = (rng.below(5000), 1 + rng.below(step));
            tally.raise(key, number);
            map.entry(key).and_modify(|old| *old = number.max(*old)).or_insert(number);
        }
        assert!((0..5001).all(|key| tally.get(&key) == map.get(&key).copied().unwrap_or(0)));
        assert!(tally.keys_from(|key| *key < 777).eq(map.range(777..).map(|it| it.0)));
        let high = map.iter().filter(|it| *it.1 > 19_000).map(|it| (*it.0, *it.1));
        assert!(tally.above(19_000).copied().eq(high));
        let bytes = postcard::to_allocvec(&map).unwrap();
        assert_eq!(postcard::to_allocvec(&tally).unwrap(), bytes);
        assert_eq!(postcard::from_bytes::<Tally<u64>>(&bytes).unwrap().sum(), tally.sum());
    }
}
