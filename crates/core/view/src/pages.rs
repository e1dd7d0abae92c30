//! A list whose copies share every page that neither has written.

use alloc::{sync::Arc, vec::Vec};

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
        let mut items = items.into_iter().peekable();
        let mut pages = Vec::new();
        while items.peek().is_some() {
            pages.push(Arc::new(items.by_ref().take(PAGE).collect()));
        }
        Pages(pages)
    }
}
