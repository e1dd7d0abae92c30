//! Frames in a connection's streams. Each direction has one for the ticket, and one for each lane.

use crate::wire::{Outbox, Partial, lengths};
use quinn_proto::{Connection, Dir, StreamId};
use selvedge_types::Bytes;
use selvedge_types::net::{Frame, Lane};
use std::collections::VecDeque;
use std::io::{self, ErrorKind};

const LANES: [Lane; 3] = [Lane::Control, Lane::Data, Lane::Bulk];
pub const STREAMS: u8 = 1 + LANES.len() as u8;

/// How far small frames may run ahead of the wire. The rest wait in the outbox, where they count.
const AHEAD_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Streams {
    /// The parts of each lane's last frame that flow control has not let in.
    unwritten: [VecDeque<Bytes>; LANES.len()],
    /// About how many bytes of small frames quinn has and has not sent.
    ahead: usize,
    partial: [Partial; LANES.len()],
}

fn stream(side: quinn_proto::Side, index: usize) -> StreamId {
    StreamId::new(side, Dir::Uni, index as u64)
}

impl Streams {
    /// Opens this end's streams, and sends `first` ahead of everything.
    pub fn open(connection: &mut Connection, first: &[u8]) -> io::Result<()> {
        for index in 0..STREAMS {
            let id = connection.streams().open(Dir::Uni).ok_or(ErrorKind::InvalidData)?;
            connection.send_stream(id).set_priority(-i32::from(index))?;
        }
        connection
            .send_stream(stream(connection.side(), 0))
            .write(first)
            .map_err(io::Error::other)?;
        Ok(())
    }

    /// Gives what the other end has sent ahead of everything. It fits one packet.
    pub fn read_first(connection: &mut Connection) -> io::Result<Vec<u8>> {
        let mut first = Vec::new();
        read(connection, 0, |bytes| {
            first.extend_from_slice(bytes);
            Ok(())
        })?;
        Ok(first)
    }

    /// Hands quinn the small frames that wait, and one large one if it `is_empty`. Says whether
    /// it took anything.
    pub fn feed(
        &mut self,
        connection: &mut Connection,
        outbox: &mut Outbox,
        is_empty: bool,
    ) -> bool {
        let mut total = 0;
        self.ahead *= usize::from(!is_empty);
        for (index, (lane, parts)) in LANES.into_iter().zip(&mut self.unwritten).enumerate() {
            let mut stream = connection.send_stream(stream(connection.side(), 1 + index));
            while match lane {
                Lane::Control => true,
                Lane::Data => self.ahead < AHEAD_BYTES,
                Lane::Bulk => is_empty && total < AHEAD_BYTES,
            } {
                if parts.is_empty() {
                    let Some(frame) = outbox.pop(lane) else { break };
                    let head = [&lengths(&frame)[..], &frame.head].concat().into();
                    parts
                        .extend([head, frame.body].into_iter().filter(|it: &Bytes| !it.is_empty()));
                }
                let Ok(written) = stream.write_chunks(parts.make_contiguous()) else { break };
                parts.drain(..written.chunks);
                total += written.bytes;
                self.ahead += if lane == Lane::Bulk { 0 } else { written.bytes };
            }
        }
        total > 0
    }

    /// Notes that `bytes` have left, of which small frames were the first.
    pub fn on_sent(&mut self, bytes: usize) {
        self.ahead = self.ahead.saturating_sub(bytes);
    }

    pub fn is_written(&self) -> bool {
        self.unwritten.iter().all(VecDeque::is_empty)
    }

    pub fn unfinished(&self) -> usize {
        self.partial.iter().map(Partial::arrived).sum()
    }

    /// Adds the frames that have become whole to `frames`.
    pub fn read(
        &mut self,
        connection: &mut Connection,
        limit: usize,
        frames: &mut Vec<Frame>,
    ) -> io::Result<()> {
        for (index, partial) in self.partial.iter_mut().enumerate() {
            read(connection, 1 + index, |mut bytes| {
                while !bytes.is_empty() {
                    let frame = partial.fill(&mut bytes, limit);
                    frames.extend(frame.map_err(|it| io::Error::new(ErrorKind::InvalidData, it))?);
                }
                Ok(())
            })?;
        }
        Ok(())
    }
}

fn read(
    connection: &mut Connection,
    index: usize,
    mut take: impl FnMut(&[u8]) -> io::Result<()>,
) -> io::Result<()> {
    let mut stream = connection.recv_stream(stream(!connection.side(), index));
    let mut chunks = stream.read(true).map_err(io::Error::other)?;
    loop {
        match chunks.next(usize::MAX) {
            Ok(Some(chunk)) => take(&chunk.bytes)?,
            Err(quinn_proto::ReadError::Blocked) => return Ok(()),
            Ok(None) | Err(_) => return Err(ErrorKind::UnexpectedEof.into()),
        }
    }
}
