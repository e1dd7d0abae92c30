//! The log of live peers that are being replayed, in the words of a simulation's.

use super::{Filter, Log, Names, Recorder};
use crate::world::nanos;
use selvedge_peer::Input;
use selvedge_types::net::{Endpoint, SocketAddr};
use selvedge_types::{Duration, Outputs, SmolStr, Time};
use std::io::{self, Write};

/// Takes one process after another, and merges their lines by time.
pub struct LiveLog {
    names: Names,
    filter: Filter,
    recorder: Recorder,
}

impl LiveLog {
    /// For processes with these names and addresses.
    pub fn new(filter: Filter, peers: impl Iterator<Item = (SmolStr, SocketAddr)>) -> LiveLog {
        let (names, addresses): (_, Vec<_>) = peers.unzip();
        let nodes = addresses.into_iter().map(Endpoint::Peer).zip(0..).collect();
        let recorder = Recorder::new(false, Some(filter.clone()));
        LiveLog { names: Names(names, Some(nodes)), filter, recorder }
    }

    /// The process that began at `address` takes a step.
    pub fn step(&mut self, address: SocketAddr, at: Duration, input: Option<&Input>) {
        self.recorder.begin(&self.names, nanos(at), self.names.node(Endpoint::Peer(address)));
        input.inspect(|input| self.recorder.input(&self.names, input));
    }

    /// That step has ended.
    pub fn outputs(&mut self, out: &Outputs) {
        for (from, frame) in &out.opened {
            self.recorder.opened(&self.names, *from, frame.clone());
        }
        out.events.iter().for_each(|event| self.recorder.event(event));
        self.recorder.outputs(&self.names, out, Time(0));
    }

    /// Writes the lines.
    pub fn write(mut self, out: &mut dyn Write) -> io::Result<()> {
        let mut log = Log::new(self.filter, out);
        self.recorder.lines.sort_by_key(|line| line.at);
        for line in &self.recorder.lines {
            log.write(line, line.node.map_or("-", |node| self.names.of(node)))?;
        }
        log.flush()
    }
}
