//! Compares a run with another's trace, line by line as it is written.

use super::seconds;
use std::fmt;
use std::io::{self, BufRead, Write};

/// The first place where two runs of one seed differ.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Divergence {
    /// Nanoseconds since the run began.
    pub at: u64,
    /// The peer or client, or `-` where the trace has only a digest.
    pub peer: String,
    /// The inputs that it was handling.
    pub handler: String,
    /// This run's line.
    pub here: String,
    /// The other run's line.
    pub there: String,
}

impl fmt::Display for Divergence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the runs first differ at {} s", seconds(self.at))?;
        if self.peer != "-" {
            write!(f, ", at {}, handling {}", self.peer, self.handler)?;
        }
        write!(f, "\n  this run:  {}\n  the other: {}", self.here, self.there)
    }
}

/// Takes a trace's place as a run's output. Writing fails at the first difference, which ends
/// the run.
pub struct Comparison<'a> {
    other: &'a mut dyn BufRead,
    /// Lines of this run's header that are yet to be skipped.
    header: usize,
    divergence: Option<Divergence>,
}

impl<'a> Comparison<'a> {
    /// `other` is a trace whose [`Header`](super::Header) has been read.
    pub fn new(other: &'a mut dyn BufRead) -> Comparison<'a> {
        Comparison { other, header: 2, divergence: None }
    }

    /// The first difference, once the run has ended. A whole run must end where the other does.
    pub fn finish(mut self, is_whole: bool) -> io::Result<Option<Divergence>> {
        if is_whole && self.divergence.is_none() {
            self.compare("")?;
        }
        Ok(self.divergence)
    }

    fn compare(&mut self, here: &str) -> io::Result<()> {
        let mut there = Vec::new();
        self.other.read_until(b'\n', &mut there)?;
        let there = String::from_utf8_lossy(&there);
        if here != there {
            let mut fields = if here.is_empty() { &there } else { here }.trim_end().splitn(3, '\t');
            let at = fields.next().and_then(|at| at.parse().ok()).unwrap_or(0);
            let peer = fields.next().unwrap_or("-").to_owned();
            let text = fields.next().unwrap_or_default();
            let step = text.strip_prefix("step ").and_then(|rest| rest.split_once(' '));
            let show = |line: &str| match line.trim_end() {
                "" => "(the end of the trace)".to_owned(),
                line => line.replace(char::is_control, " "),
            };
            let handler = step.map_or(text, |(_, handler)| handler).to_owned();
            self.divergence =
                Some(Divergence { at, peer, handler, here: show(here), there: show(&there) });
        }
        Ok(())
    }
}

impl Write for Comparison<'_> {
    /// A trace is written in whole lines.
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        for line in String::from_utf8_lossy(lines).split_inclusive('\n') {
            if self.header > 0 {
                self.header -= 1;
            } else if self.divergence.is_none() {
                self.compare(line)?;
            }
        }
        match self.divergence {
            None => Ok(lines.len()),
            Some(_) => Err(io::Error::other("the runs differ")),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
