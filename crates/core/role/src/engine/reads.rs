//! Which parts of its state a turn has looked at, so that one that fails can be kept with them.

use super::overlay::{Direction, Span};
use alloc::vec::Vec;
use core::cell::RefCell;
use selvedge_types::Bytes;

/// What a turn reads once its notes have this size is not noted.
const MOST_BYTES: usize = 256 << 10;

/// The keys that a turn has read, present or not. One is used for many turns, to allocate nothing.
#[derive(Debug, Default)]
pub struct Reads(RefCell<Vec<u8>>);

impl Reads {
    pub(crate) fn clear(&mut self) {
        self.0.get_mut().clear();
    }

    #[inline]
    pub(crate) fn note_key(&self, key: &[u8]) {
        self.note(key, false);
    }

    /// Adds a key and its length. One that `ends_span` belongs with the key before it.
    #[inline]
    fn note(&self, key: &[u8], ends_span: bool) {
        let mut notes = self.0.borrow_mut();
        if notes.len() < MOST_BYTES {
            notes
                .extend_from_slice(&((key.len() as u32) << 1 | u32::from(ends_span)).to_le_bytes());
            notes.extend_from_slice(key);
        }
    }

    /// Whether it has all that the turn read.
    pub(crate) fn is_whole(&self) -> bool {
        self.0.borrow().len() < MOST_BYTES
    }

    pub(crate) fn spans(&self) -> Vec<Span> {
        let (notes, mut spans) = (self.0.borrow(), Vec::<Span>::new());
        let mut rest = &notes[..];
        while let Some((head, after)) = rest.split_first_chunk() {
            let head = u32::from_le_bytes(*head);
            let (key, after) = after.split_at(head as usize >> 1);
            match spans.last_mut() {
                Some(span) if head & 1 == 1 => span.end = key.into(),
                _ => spans.push(Span::of_key(key)),
            }
            rest = after;
        }
        spans
    }
}

/// How far a scan has come among the stored entries. That much is noted when it ends.
pub(crate) struct Frontier<'s> {
    pub reads: Option<&'s Reads>,
    pub span: Span,
    pub direction: Direction,
    pub next: Option<(&'s [u8], &'s Bytes)>,
}

impl Drop for Frontier<'_> {
    fn drop(&mut self) {
        let (Some(reads), Span { start, end }) = (self.reads, &self.span) else { return };
        let (start, end) = match (self.next, self.direction) {
            (None, _) => (&start[..], &end[..]),
            (Some((key, _)), Direction::Down) => (key, &end[..]),
            (Some((key, _)), Direction::Up) => {
                reads.note_key(key);
                (&start[..], key)
            }
        };
        reads.note(start, false);
        reads.note(end, true);
    }
}
