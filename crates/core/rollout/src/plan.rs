//! Which release the hosts should run, and whose turn it is to change.

use crate::Signed;
use alloc::{string::String, vec::Vec};
use selvedge_role::stored;

/// How far a trial has come.
#[stored(crate = selvedge_role)]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Phase {
    /// Hosts take it, a site at a time.
    #[default]
    Rolling,
    /// An operator has stopped it.
    Paused,
    /// It has stopped by itself, for this reason.
    Halted(String),
    /// Hosts go back, a site at a time.
    Undoing,
    /// Only hosts that are away may still run it.
    Undone,
}

/// A rollout that has not been finished.
#[stored(crate = selvedge_role)]
#[derive(Clone, Debug, Default)]
pub struct Trial {
    /// What it ships.
    pub release: Signed,
    /// The site that takes it first.
    pub canary: String,
    /// How long that runs it alone.
    pub soak_ms: u64,
    /// Whether an operator has consented beforehand to whatever it changes.
    pub may_migrate: bool,
    /// The changes that an operator has been shown, and has consented to.
    #[serde(default)]
    pub consented: Vec<String>,
    /// The change for which it has halted.
    pub asks: Option<String>,
    /// How far it has come.
    pub phase: Phase,
    /// When the canary was last seen to serve with it, up to the end of the soak.
    pub soaks_since_ms: Option<u64>,
    /// For how long it had served by then.
    pub soaked_ms: Option<u64>,
    /// Whether the soak has ended with no method run there.
    #[serde(default)]
    pub is_untried: bool,
    /// Since when only long requests have kept a switch waiting.
    pub lingers_since_ms: Option<u64>,
    /// The migration that it has begun, or a trial that it has replaced.
    pub raises: Option<String>,
    /// The sites that may run a build with that migration.
    #[serde(default)]
    pub raised_at: Vec<String>,
    /// What it may have migrated, once two holders of a role could have had it.
    pub has_migrated: Option<String>,
    /// The builds that hosts have reported for it.
    pub builds: Vec<String>,
    /// Once all hosts have gone back, the one that resumes the roles which those builds have blocked.
    pub resumer: Option<String>,
}

/// The hosts that may restart their peers now.
#[stored(crate = selvedge_role)]
#[derive(Clone, Debug, Default)]
pub struct Turn {
    /// Their names.
    pub hosts: Vec<String>,
    /// When it began.
    pub since_ms: u64,
    /// Whether it is for the finished release, though a trial is open.
    #[serde(default)]
    pub is_to_catch_up: bool,
}

/// All that a host needs to know.
#[stored(crate = selvedge_role)]
#[derive(Clone, Debug, Default)]
pub struct Plan {
    /// Rises with each order, after which hosts forget their troubles and try again.
    pub attempt: u64,
    /// The release of the last rollout that was finished.
    pub finished: Option<Signed>,
    /// The rollout after that.
    pub trial: Option<Trial>,
    /// Whose turn it is.
    pub turn: Option<Turn>,
    /// Why it is nobody's, though some host has yet to change.
    pub waits_for: Option<String>,
    /// When the hosts switch, or did, if `finished` is of a new release of Selvedge.
    pub switch_ms: Option<u64>,
    /// In an answer, when that was given.
    pub now_ms: u64,
    /// In an answer, the asker's [idle](crate::Report::idle) peers.
    #[serde(default)]
    pub idle: Vec<String>,
    /// In an answer, whether operators have put the asker's own build in the place of `finished`.
    #[serde(default)]
    pub stands_in: bool,
}

impl Plan {
    /// The trial, unless it is being undone or has been.
    pub fn open_trial(&self) -> Option<&Trial> {
        self.trial.as_ref().filter(|it| !matches!(it.phase, Phase::Undoing | Phase::Undone))
    }

    /// The release that every host should come to run. `None` is the program that it was started with.
    pub fn target(&self) -> Option<&Signed> {
        self.open_trial().map(|it| &it.release).or(self.finished.as_ref())
    }

    /// That release's serial, or 0.
    pub fn target_serial(&self) -> u64 {
        self.target().map_or(0, Signed::serial)
    }

    /// The finished release's serial, or 0.
    pub fn finished_serial(&self) -> u64 {
        self.finished.as_ref().map_or(0, Signed::serial)
    }

    /// Whether this host may restart its peers now.
    pub fn is_turn_of(&self, host: &str) -> bool {
        self.turn.as_ref().is_some_and(|it| it.hosts.iter().any(|it| it == host))
    }

    /// Whether hosts should report often.
    pub fn is_moving(&self) -> bool {
        let is_moving = |it: &Trial| matches!(it.phase, Phase::Rolling | Phase::Undoing);
        self.turn.is_some()
            || self.waits_for.is_some()
            || self.trial.as_ref().is_some_and(is_moving)
    }
}
