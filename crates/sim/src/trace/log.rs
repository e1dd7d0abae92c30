//! The readable log of a run, and how to narrow it.

use crate::world::{Nanos, NodeId, nanos};
use selvedge_types::{Duration, OpId, Table};
use std::io::{self, Write};

/// How much the log shows. Each level includes those before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Detail {
    /// Faults, views, activations, marks, notes and violations.
    #[default]
    Events,
    /// Also requests, link events and every message but heartbeats and proofs.
    Messages,
    /// Also heartbeats, proofs, ticks and disk operations.
    Everything,
}

/// Which lines the log shows. Phases, faults and violations are shown whatever it says.
#[derive(Clone, Debug, Default)]
pub struct Filter {
    /// How much.
    pub detail: Detail,
    /// Only what happens at these peers or clients, by name. Empty means all.
    pub peers: Vec<String>,
    /// Only lines that have one of these as a whole word, such as a role or the first 12 digits
    /// of a chunk's hash, and the answers to requests that do. Empty means all.
    pub about: Vec<String>,
    /// Only from this time on, counted from the start of the run.
    pub from: Duration,
    /// Only before this time.
    pub until: Option<Duration>,
}

impl Filter {
    pub(super) fn detail_at(&self, at: Nanos, name: &str) -> Option<Detail> {
        let in_time = at >= nanos(self.from) && self.until.is_none_or(|until| at < nanos(until));
        let in_place = self.peers.is_empty() || self.peers.iter().any(|peer| peer == name);
        (in_time && in_place).then_some(self.detail)
    }

    fn mentions(&self, text: &str) -> bool {
        let is_word = |c: char| c.is_alphanumeric();
        self.about.iter().any(|word| {
            text.match_indices(word.as_str()).any(|(at, _)| {
                !text[..at].ends_with(is_word) && !text[at + word.len()..].starts_with(is_word)
            })
        })
    }
}

pub struct Line {
    pub at: Nanos,
    /// `None` for the simulator's own lines.
    pub node: Option<NodeId>,
    pub text: String,
    /// The caller and its number for the request, which ties answers to requests.
    pub request: Option<(NodeId, OpId)>,
}

/// Seconds, to the microsecond.
pub fn seconds(at: Nanos) -> String {
    format!("{}.{:06}", at / 1_000_000_000, at % 1_000_000_000 / 1000)
}

pub struct Log<'a> {
    filter: Filter,
    out: &'a mut dyn Write,
    followed: Table<(NodeId, OpId), ()>,
}

impl<'a> Log<'a> {
    pub fn new(filter: Filter, out: &'a mut dyn Write) -> Log<'a> {
        Log { filter, out, followed: Table::default() }
    }

    pub fn filter(&self) -> &Filter {
        &self.filter
    }

    pub fn write(&mut self, line: &Line, name: &str) -> io::Result<()> {
        if line.node.is_some() && !self.filter.about.is_empty() {
            if self.filter.mentions(&line.text) {
                self.followed.extend(line.request.map(|request| (request, ())));
            } else if !line.request.is_some_and(|request| self.followed.contains_key(&request)) {
                return Ok(());
            }
        }
        // Roles and callers choose some of the text, and it must not steer a terminal.
        let text = line.text.replace(char::is_control, " ");
        writeln!(self.out, "{:>11} {name:<10} {text}", seconds(line.at))
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}
