//! A run of one link's packets, and putting them in order again.

use crate::world::clock::Nanos;
use crate::world::conditions::NodeId;
use crate::world::mailer::Happening;
use selvedge_scenario::Line;
use selvedge_types::{Table, Time};

pub const PACKET_BYTES: u64 = 1500;
/// IP's and TCP's, or about those of IP, UDP and QUIC.
pub const HEADER_BYTES: u64 = 52;
pub const PAYLOAD_BYTES: u64 = PACKET_BYTES - HEADER_BYTES;

/// Packets of equal size that left together.
#[derive(Clone, Copy)]
pub struct Packets {
    pub sent: u64,
    /// Those that have not been lost.
    pub left: u64,
    /// Whether the last is lost, so that none of these reveals the loss.
    pub is_tail_lost: bool,
    /// Those that were lost, and count as left since parity restored them.
    pub restored: u8,
    each: u64,
}

impl Packets {
    /// Those that carry `bytes`.
    pub fn of(bytes: u64) -> Packets {
        let sent = bytes.div_ceil(PAYLOAD_BYTES).max(1);
        Packets {
            sent,
            left: sent,
            is_tail_lost: false,
            restored: 0,
            each: bytes / sent + HEADER_BYTES,
        }
    }

    pub fn enlarge(&mut self, percent: u64) {
        self.each += self.each * percent / 100;
    }

    /// Loses all but the first `kept`.
    pub fn truncate(&mut self, kept: u64) {
        self.is_tail_lost |= kept < self.left;
        self.left = self.left.min(kept);
    }

    /// Loses those that find the line's queue full, and returns when the rest have crossed.
    pub fn cross(&mut self, line: &mut Line, at: Nanos) -> Nanos {
        self.truncate(line.room(Time(at)).map_or(0, |room| room / self.each + 1));
        line.push(Time(at), self.bytes()).0
    }

    /// The bytes of those that are left, headers included.
    pub fn bytes(&self) -> u64 {
        self.left * self.each
    }

    /// How much is lost of the `bytes` that they carried.
    pub fn lost_of(&self, bytes: u64) -> u64 {
        (bytes * (self.sent - self.left)).div_ceil(self.sent)
    }
}

/// Some of a flow's bytes, on their way for the first time or again.
#[derive(Clone)]
pub struct Flight {
    pub from: NodeId,
    pub boot: u32,
    pub flow: u64,
    pub sent_at: Nanos,
    /// Which piece of the flow it carries, or carries the rest of.
    pub piece: u32,
    pub bytes: u64,
    pub packets: Packets,
    /// On a piece's first flight, what it holds.
    pub content: Option<Content>,
}

/// What a piece of a flow holds.
#[derive(Clone, Default)]
pub struct Content {
    /// A bit for each stream that it has bytes of. It waits for earlier pieces of those.
    pub streams: u8,
    /// The frames that end in it.
    pub frames: Vec<Happening>,
}

/// What became of a flight.
#[derive(Clone, Copy)]
pub struct Receipt {
    pub flow: u64,
    pub piece: u32,
    pub sent_at: Nanos,
    pub arrived: u32,
    pub lost: u32,
    /// In packets.
    pub restored: u8,
    pub is_tail_lost: bool,
}

impl Flight {
    pub fn receipt(&self) -> Receipt {
        let lost = self.packets.lost_of(self.bytes);
        let Flight { flow, piece, sent_at, .. } = *self;
        let (arrived, lost) = ((self.bytes - lost) as u32, lost as u32);
        let Packets { restored, is_tail_lost, .. } = self.packets;
        Receipt { flow, piece, sent_at, arrived, lost, restored, is_tail_lost }
    }
}

struct Piece {
    number: u32,
    missing: u32,
    content: Content,
}

/// By flow, the pieces that lack bytes, and those that wait behind them.
#[derive(Default)]
pub struct Reassembly(Table<u64, Vec<Piece>>);

impl Reassembly {
    /// Gives `deliver` the frames that can be read now that `flight` is here.
    pub fn add(&mut self, flight: Flight, mut deliver: impl FnMut(Happening)) {
        let Receipt { flow, piece: number, arrived, lost: missing, .. } = flight.receipt();
        let mut pieces = self.0.remove(&flow).unwrap_or_default();
        match flight.content {
            Some(content) if missing == 0 && pieces.is_empty() => {
                return content.frames.into_iter().for_each(deliver);
            }
            Some(content) => pieces.push(Piece { number, missing, content }),
            None => {
                let piece = pieces.iter_mut().find(|piece| piece.number == number);
                piece.into_iter().for_each(|piece| piece.missing -= arrived);
            }
        }
        let mut blocked = 0;
        pieces.retain_mut(|Piece { missing, content, .. }| {
            let waits = *missing > 0 || content.streams & blocked != 0;
            if waits {
                blocked |= content.streams;
            } else {
                content.frames.drain(..).for_each(&mut deliver);
            }
            waits
        });
        if !pieces.is_empty() {
            self.0.insert(flow, pieces);
        }
    }
}
