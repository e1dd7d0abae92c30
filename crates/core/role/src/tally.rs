//! How the runs of each method have ended.

use crate::incident::Class;
use crate::{Error, Registry, Turn, stored};
use alloc::{string::String, vec::Vec};
use selvedge_types::request::Refusal;
use selvedge_types::{Duration, SmolStr, Table};

/// Stands for every method that the build lacks, so that callers can't add rows.
pub const UNKNOWN: &str = "(unknown)";

/// One method's runs on one peer. An async method has one for each of its turns.
#[stored(closed, crate = crate)]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// The role's kind.
    pub kind: String,
    /// The method, or [`UNKNOWN`].
    pub method: String,
    /// Those that did not fail.
    pub ok: u64,
    /// Those that returned an error, or passed a limit.
    pub rejected: u64,
    /// Calls of a method that the build lacks, or with an argument that it can't read.
    pub unfit: u64,
    /// Turns that the build could not take, and left for another.
    pub unable: u64,
    /// Panics.
    pub crashed: u64,
    /// How often this peer has set the method aside, wherever it ran away.
    pub set_aside: u64,
    /// The time that they all took.
    pub micros: u64,
}

impl Tally {
    /// Each way to end, with its count.
    pub fn outcomes(&self) -> [(&'static str, u64); 6] {
        [
            ("ok", self.ok),
            ("rejected", self.rejected),
            ("unfit", self.unfit),
            ("unable", self.unable),
            ("crashed", self.crashed),
            ("set_aside", self.set_aside),
        ]
    }
}

/// How one run has ended.
#[derive(Clone, Copy)]
pub enum Ending {
    /// It has not failed.
    Ok,
    /// See [`Tally::unfit`].
    Unfit,
    /// It has failed.
    Failed(Class),
}

impl Ending {
    /// That of a read. `None` if the role has refused it.
    pub fn of_read(error: Option<&Error>) -> Option<Ending> {
        Some(match error {
            None => Ending::Ok,
            Some(Error::NoSuchMethod(_) | Error::BadArgument(_)) => Ending::Unfit,
            Some(Error::Crashed(_)) => Ending::Failed(Class::Crashed),
            Some(Error::Suspended(_)) => return None,
            Some(_) => Ending::Failed(Class::Rejected),
        })
    }

    /// The method that a turn has run, or that a client has `called` in vain, and its ending.
    pub fn of_turn<'a>(turn: &'a Turn, called: Option<&'a str>) -> Option<(&'a str, Ending)> {
        match (&turn.fault, &turn.reply) {
            (Some(fault), _) => Some((&fault.method, Ending::Failed(fault.class))),
            _ if turn.is_repeat => None,
            (_, Some(Ok((_, Err(Error::NoSuchMethod(_) | Error::BadArgument(_))))))
            | (_, Some(Err(Refusal::NoSuchMethod(_) | Refusal::Invalid(_)))) => {
                Some((called?, Ending::Unfit))
            }
            (_, Some(Err(_))) => None,
            _ => Some((turn.method.as_deref()?, Ending::Ok)),
        }
    }
}

/// A peer's totals since it started. They have a row for each method of its build, at most.
#[derive(Default)]
pub struct Tallies(Table<(SmolStr, SmolStr), (Tally, Duration)>);

impl Tallies {
    /// Counts one run.
    pub fn count(
        &mut self,
        registry: &Registry,
        (kind, method): (&str, &str),
        ending: Ending,
        took: Duration,
    ) {
        let (tally, time) = match self.0.get_mut(&(kind.into(), method.into())) {
            Some(row) => row,
            None => {
                let Some(is_known) = registry.has_method(kind, method) else { return };
                let method = if is_known { method } else { UNKNOWN };
                let new = || {
                    (
                        Tally { kind: kind.into(), method: method.into(), ..Tally::default() },
                        Duration::ZERO,
                    )
                };
                self.0.entry((kind.into(), method.into())).or_insert_with(new)
            }
        };
        *time += took;
        *match ending {
            Ending::Ok => &mut tally.ok,
            Ending::Unfit => &mut tally.unfit,
            Ending::Failed(Class::Rejected) => &mut tally.rejected,
            Ending::Failed(Class::Unable) => &mut tally.unable,
            Ending::Failed(Class::Crashed) => &mut tally.crashed,
            Ending::Failed(Class::SetAside) => &mut tally.set_aside,
        } += 1;
    }

    /// In order of kind and method.
    pub fn rows(&self) -> Vec<Tally> {
        let row = |(tally, time): &(Tally, Duration)| Tally {
            micros: time.as_micros() as u64,
            ..tally.clone()
        };
        let mut rows = Vec::from_iter(self.0.values().map(row));
        rows.sort_unstable_by(|a, b| (&a.kind, &a.method).cmp(&(&b.kind, &b.method)));
        rows
    }
}
