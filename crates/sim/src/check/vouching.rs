//! A holder may say that it stores a chunk only when the bytes would survive a power cut.

use crate::world::Disk;
use selvedge_types::net::{Endpoint, Frame, Outgoing, Protocol};
use selvedge_types::request::{Answer, Ask, Request, Say};
use selvedge_types::{Bytes, Hash, OpId, Table};

/// Watches the frames of one process.
#[derive(Default)]
pub struct Vouching {
    puts: Table<(Endpoint, OpId), (Hash, Bytes)>,
}

impl Vouching {
    pub fn asked(&mut self, from: Endpoint, frame: &Frame) {
        if !frame.body.is_empty()
            && let Ok(envelope) = frame.open()
            && envelope.protocol == Protocol::Request
            && let Ok(Request { op, ask: Ask::Put { hash, .. }, .. }) = envelope.message()
        {
            self.puts.insert((from, op), (hash, frame.body.clone()));
        }
    }

    pub fn answered(&mut self, send: &Outgoing, disk: &Disk) -> Result<(), String> {
        if !self.puts.is_empty()
            && let Ok(envelope) = send.frame.open()
            && envelope.protocol == Protocol::Answer
            && let Ok(Answer { op, say, .. }) = envelope.message()
            && let Some((hash, body)) = self.puts.remove(&(send.to, op))
            && say == Say::Stored
            && !(disk.rotten || disk.files.has_durably(&body))
        {
            return Err(format!("it vouched for chunk {hash:?}, which is not in its synced bytes"));
        }
        Ok(())
    }
}
