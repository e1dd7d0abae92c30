//! The receiving side: joins one sender's authentic pieces, and restores those that are lost.

use super::{Label, Shape};
use crate::Dropped;
use alloc::{vec, vec::Vec};
use selvedge_line::fec::restore;
use selvedge_types::spans::STALLED;
use selvedge_types::{Bytes, Duration, Time};

/// A sender cuts one datagram at a time, so more are open only where packets pass each other.
const MOST_OPEN: usize = 3;
/// A datagram is given up this soon once the pieces that have yet to leave can't make it whole.
const REORDERED_FOR: Duration = Duration::from_millis(10);

/// A whole datagram.
pub struct Joined {
    pub number: u64,
    pub text: Bytes,
    pub packets: u32,
    pub has_missed: bool,
}

#[derive(Clone)]
struct Open {
    number: u64,
    shape: Shape,
    /// It has zeros where pieces are missing.
    text: Vec<u8>,
    has: Vec<bool>,
    /// How many more pieces each group needs, and all together.
    needs: Vec<u8>,
    needed: u16,
    parity: Vec<(u16, Vec<u8>)>,
    taken: u16,
    /// One more than the highest place that has come.
    end: u16,
    due: Time,
}

impl Open {
    fn new(Label { number, shape, .. }: Label) -> Open {
        let size =
            |group: u8| (shape.pieces - u16::from(group)).div_ceil(shape.groups.into()) as u8;
        Open {
            number,
            shape,
            text: Vec::with_capacity(shape.share() * usize::from(shape.pieces)),
            has: vec![false; shape.packets().into()],
            needs: (0..shape.groups).map(size).collect(),
            needed: shape.pieces,
            parity: Vec::new(),
            taken: 0,
            end: 0,
            due: Time::NEVER,
        }
    }

    fn add(&mut self, place: u16, share: &[u8]) {
        (self.end, self.taken) = (self.end.max(place + 1), self.taken.saturating_add(1));
        let needs = &mut self.needs[self.shape.locate(place).0];
        if *needs == 0 || core::mem::replace(&mut self.has[usize::from(place)], true) {
            return;
        }
        (*needs, self.needed) = (*needs - 1, self.needed - 1);
        match place < self.shape.pieces {
            true => self.write(place.into(), share),
            false => self.parity.push((place, share.to_vec())),
        }
    }

    fn write(&mut self, place: usize, share: &[u8]) {
        let offset = place * share.len();
        if offset < self.text.len() {
            self.text[offset..][..share.len()].copy_from_slice(share);
        } else {
            self.text.resize(offset, 0);
            self.text.extend_from_slice(share);
        }
    }

    /// Restores what is missing. Each group has as much parity as it lacks pieces.
    fn finish(mut self) -> Bytes {
        let (shape, share, groups) = (self.shape, self.shape.share(), self.needs.len());
        while let Some(group) = self.parity.first().map(|&(place, _)| shape.locate(place).0) {
            let rows: Vec<_> =
                self.parity.extract_if(.., |it| shape.locate(it.0).0 == group).collect();
            let rows = rows.iter().map(|(place, sum)| (shape.locate(*place).1, &sum[..]));
            let columns = (0..).zip((group..shape.pieces.into()).step_by(groups));
            let lost: Vec<u8> =
                columns.clone().filter(|it| !self.has[it.1]).map(|it| it.0).collect();
            let known = columns.filter(|it| self.has[it.1]);
            let known = known.map(|(column, place)| (column, &self.text[place * share..][..share]));
            for (symbol, &column) in restore(&lost, known, rows).iter().zip(&lost) {
                self.write(group + usize::from(column) * groups, symbol);
            }
        }
        self.text.truncate(shape.length as usize);
        self.text.into()
    }
}

#[derive(Clone, Default)]
pub struct Joining {
    open: Vec<Open>,
    /// One more than the last number that was given up. Its stragglers begin nothing.
    spoilt: u64,
}

impl Joining {
    /// Takes a piece. It may begin a datagram only if that number `is_wanted`.
    pub fn add(
        &mut self,
        now: Time,
        piece: &[u8],
        is_wanted: impl FnOnce(u64) -> bool,
    ) -> Result<Joined, Dropped> {
        let (label, share) = Label::read(piece).ok_or(Dropped::Unsound)?;
        let Label { number, shape, place } = label;
        let index = self.open.iter().position(|it| it.number == number).unwrap_or(self.open.len());
        if index == self.open.len() {
            if index == MOST_OPEN || number < self.spoilt || !is_wanted(number) {
                return Err(Dropped::Piece);
            }
            self.open.push(Open::new(label));
        }
        let open = Some(&mut self.open[index]).filter(|it| it.shape == shape);
        let open = open.ok_or(Dropped::Unsound)?;
        open.add(place, share);
        if open.needed > 0 {
            let is_hopeless = open.needed > shape.packets() - open.end;
            open.due = now + if is_hopeless { REORDERED_FOR } else { STALLED };
            return Err(Dropped::Piece);
        }
        let open = self.open.remove(index);
        self.open.shrink_to_fit();
        let (packets, has_missed) = (open.taken.into(), open.taken < open.end);
        Ok(Joined { number, text: open.finish(), packets, has_missed })
    }

    /// Gives up a datagram that is overdue, if there is one.
    pub fn give_up(&mut self, now: Time) -> bool {
        let Some(place) = self.open.iter().position(|it| it.due <= now) else { return false };
        self.spoilt = self.spoilt.max(self.open.remove(place).number + 1);
        self.open.shrink_to_fit();
        true
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    /// The most memory that the open datagrams can take.
    pub fn bytes(&self) -> usize {
        self.open.iter().map(|it| (it.shape.share() + 1) * it.has.len()).sum()
    }

    pub fn deadline(&self) -> Time {
        self.open.iter().map(|it| it.due).min().unwrap_or(Time::NEVER)
    }
}
