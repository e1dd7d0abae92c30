//! A list whose copies share every page that neither has written.

use alloc::{sync::Arc, vec::Vec};
use core::{fmt, marker::PhantomData};
use serde::de::{SeqAccess, Visitor};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Clone, Debug)]
pub(crate) struct Pages<T, const PAGE: usize>(Vec<Arc<Vec<T>>>);

impl<T, const PAGE: usize> Default for Pages<T, PAGE> {
    fn default() -> Self {
        Pages(Vec::new())
    }
}

impl<T: Clone, const PAGE: usize> Pages<T, PAGE> {
    pub fn len(&self) -> usize {
        self.0.last().map_or(0, |last| (self.0.len() - 1) * PAGE + last.len())
    }

    #[inline]
    pub fn get(&self, index: u32) -> Option<&T> {
        self.0.get(index as usize / PAGE)?.get(index as usize % PAGE)
    }

    /// The item at `index`, which must exist.
    pub fn get_mut(&mut self, index: u32) -> &mut T {
        &mut Arc::make_mut(&mut self.0[index as usize / PAGE])[index as usize % PAGE]
    }

    pub fn push(&mut self, item: T) {
        if self.len().is_multiple_of(PAGE) {
            self.0.push(Arc::new(Vec::with_capacity(PAGE)));
        }
        let last = self.0.len() - 1;
        Arc::make_mut(&mut self.0[last]).push(item);
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.0.iter().flat_map(|page| page.iter())
    }
}

impl<T: Clone, const PAGE: usize> FromIterator<T> for Pages<T, PAGE> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        let mut items = items.into_iter().fuse().peekable();
        let mut pages = Vec::new();
        while items.peek().is_some() {
            let mut page = Vec::with_capacity(PAGE);
            page.extend(items.by_ref().take(PAGE));
            pages.push(Arc::new(page));
        }
        Pages(pages)
    }
}

impl<T: Clone + Serialize, const PAGE: usize> Serialize for Pages<T, PAGE> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut list = serializer.serialize_seq(Some(self.len()))?;
        self.iter().try_for_each(|item| list.serialize_element(item))?;
        list.end()
    }
}

/// Items go straight into their pages, since a list of them all would take megabytes.
impl<'de, T: Clone + Deserialize<'de>, const PAGE: usize> Deserialize<'de> for Pages<T, PAGE> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Reader(PhantomData))
    }
}

struct Reader<T, const PAGE: usize>(PhantomData<T>);

impl<'de, T: Clone + Deserialize<'de>, const PAGE: usize> Visitor<'de> for Reader<T, PAGE> {
    type Value = Pages<T, PAGE>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a list")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Self::Value, A::Error> {
        core::iter::from_fn(|| list.next_element().transpose()).collect()
    }
}
