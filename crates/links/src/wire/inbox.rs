//! Joins pieces into frames.

use super::{LANES, LENGTHS_BYTES, MAX_SIGNAL_BYTES, SIGNAL_LANE, Signal, StreamError};
use selvedge_types::Bytes;
use selvedge_types::net::Frame;

/// A whole message.
#[derive(Debug, PartialEq)]
pub enum Received {
    Signal(Signal),
    Frame(Frame),
}

/// A fixed-size field that may arrive a byte at a time.
struct Field<const N: usize> {
    bytes: [u8; N],
    filled: usize,
}

impl<const N: usize> Default for Field<N> {
    fn default() -> Self {
        Field { bytes: [0; N], filled: 0 }
    }
}

impl<const N: usize> Field<N> {
    fn fill(&mut self, input: &mut &[u8]) -> Option<[u8; N]> {
        let taken = take(input, N - self.filled);
        self.bytes[self.filled..][..taken.len()].copy_from_slice(taken);
        self.filled = (self.filled + taken.len()) % N;
        (self.filled == 0 && !taken.is_empty()).then_some(self.bytes)
    }
}

fn take<'a>(input: &mut &'a [u8], most: usize) -> &'a [u8] {
    let (taken, rest) = input.split_at(most.min(input.len()));
    *input = rest;
    taken
}

/// The frame that one lane is in the middle of.
#[derive(Default)]
pub struct Partial {
    lengths: Field<LENGTHS_BYTES>,
    /// The length of the head and of the whole, once known.
    sizes: Option<(usize, usize)>,
    bytes: Vec<u8>,
}

impl Partial {
    pub fn arrived(&self) -> usize {
        self.bytes.len()
    }

    /// Consumes `input` up to the end of the frame, which may have `limit` bytes.
    pub fn fill(&mut self, input: &mut &[u8], limit: usize) -> Result<Option<Frame>, StreamError> {
        if self.sizes.is_none() {
            let Some(lengths) = self.lengths.fill(input).map(u64::from_le_bytes) else {
                return Ok(None);
            };
            let head = lengths & u64::from(u32::MAX);
            let size = head + (lengths >> 32);
            if size > limit as u64 {
                return Err(StreamError::TooLarge { size, limit });
            }
            self.sizes = Some((head as usize, size as usize));
            self.bytes = Vec::with_capacity(size as usize);
        }
        let (head, size) = self.sizes.unwrap_or_default();
        self.bytes.extend_from_slice(take(input, size - self.bytes.len()));
        if self.bytes.len() < size {
            return Ok(None);
        }
        self.sizes = None;
        let mut bytes = Bytes::from(std::mem::take(&mut self.bytes));
        let body = bytes.split_off(head);
        Ok(Some(Frame { head: bytes, body }))
    }
}

/// One link's receiving state. It holds no buffer between frames.
#[derive(Default)]
pub struct Inbox {
    header: Field<4>,
    lane: usize,
    left_in_piece: usize,
    lanes: [Partial; LANES],
    /// The largest frame. Until the other end has proved who it is, it can't make this end allocate.
    pub limit: Option<usize>,
}

impl Inbox {
    /// What has arrived of unfinished frames.
    pub fn unfinished(&self) -> usize {
        self.lanes.iter().map(Partial::arrived).sum()
    }

    /// Consumes `input` up to the end of the next whole message, if there is one.
    pub fn next(&mut self, input: &mut &[u8]) -> Result<Option<Received>, StreamError> {
        while !input.is_empty() {
            if self.left_in_piece == 0 {
                let Some(header) = self.header.fill(input).map(u32::from_le_bytes) else { break };
                (self.lane, self.left_in_piece) =
                    (header as usize >> 24, header as usize & 0xff_ffff);
                continue;
            }
            let limit = match self.lane {
                SIGNAL_LANE => MAX_SIGNAL_BYTES,
                LANES.. => return Err(StreamError::NoSuchLane(self.lane)),
                _ => self.limit.ok_or(StreamError::NoHello)?,
            };
            let offered = self.left_in_piece.min(input.len());
            let mut piece = &input[..offered];
            let frame = self.lanes[self.lane].fill(&mut piece, limit)?;
            self.left_in_piece -= take(input, offered - piece.len()).len();
            match frame {
                Some(frame) if self.lane == SIGNAL_LANE => {
                    return Ok(Some(Received::Signal(Signal::decode(&frame.head)?)));
                }
                Some(frame) => return Ok(Some(Received::Frame(frame))),
                None => {}
            }
        }
        Ok(None)
    }
}
