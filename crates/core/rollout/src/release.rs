//! What an authority signs, and what a host may run of that.

use alloc::{collections::BTreeMap, format, string::String, vec::Vec};
use selvedge_role::stored;
use selvedge_types::Hash;
use serde::{Deserialize, Serialize};

/// One build, for each processor that it is shipped to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// The id of the only fabric that may run it.
    pub fabric: u64,
    /// Its signer's wall clock, or one more than the last release's if that is higher.
    pub serial: u64,
    /// At most one for each processor.
    pub programs: Vec<Program>,
}

/// An executable file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Program {
    /// Its processor, as ELF numbers them. A script has none.
    pub machine: Option<u16>,
    /// Its name in the fabric.
    pub file: Hash,
    /// The hash of all its bytes.
    pub digest: Hash,
    /// Its size.
    pub bytes: u64,
}

impl Program {
    /// The processor of the program that begins with `head`, or `None` for a script.
    pub fn machine_of(head: &[u8]) -> Result<Option<u16>, &'static str> {
        match (head, head.get(18..20)) {
            ([b'#', b'!', ..], _) => Ok(None),
            ([0x7f, b'E', b'L', b'F', _, order, ..], Some(&[a, b])) => {
                Ok(Some(u16::from_le_bytes(if *order == 1 { [a, b] } else { [b, a] })))
            }
            _ => Err("it is not a program for Linux"),
        }
    }
}

/// A [`Release`] with its authority's signature.
#[stored(crate = selvedge_role)]
#[derive(Clone, Debug, Default)]
pub struct Signed {
    /// The release, as the JSON that was signed.
    pub statement: String,
    /// The signature.
    pub signature: Vec<u8>,
}

impl Signed {
    /// Has `sign` sign `release`.
    pub fn new<E>(
        release: &Release,
        sign: impl FnOnce(&[u8]) -> Result<Vec<u8>, E>,
    ) -> Result<Signed, E> {
        let statement = serde_json::to_string(release).expect("a release is plain data");
        Ok(Signed { signature: sign(statement.as_bytes())?, statement, ..Signed::default() })
    }

    /// Its release's serial, or 0. Only [`Signed::admit`] checks it.
    pub fn serial(&self) -> u64 {
        serde_json::from_str(&self.statement).map_or(0, |it: Release| it.serial)
    }

    /// Whether `program` is one of its release's.
    pub fn has(&self, program: &Program) -> bool {
        serde_json::from_str(&self.statement).is_ok_and(|it: Release| it.programs.contains(program))
    }

    /// The program for a host of `fabric` with this processor, which has seen the rollout `floor`
    /// finished.
    pub fn admit(
        &self,
        is_signed: impl FnOnce(&[u8], &[u8]) -> bool,
        (fabric, machine): (u64, Option<u16>),
        floor: u64,
    ) -> Result<Program, String> {
        if !is_signed(self.statement.as_bytes(), &self.signature) {
            return Err("the program is not signed by this fabric's authority".into());
        }
        let release: Release = serde_json::from_str(&self.statement)
            .map_err(|why| format!("the signed statement can't be read: {why}"))?;
        if release.fabric != fabric {
            return Err("the program was signed for another fabric".into());
        } else if release.serial < floor {
            return Err("the program is older than a rollout that was finished".into());
        }
        let find = |machine| release.programs.iter().find(|it| it.machine == machine).cloned();
        let lacks = || "the rollout has no program for this host's processor".into();
        find(machine).or_else(|| find(None)).ok_or_else(lacks)
    }
}

/// What a program says of itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    /// The name of its build.
    pub build: String,
    /// Peers talk only to those with the same.
    pub wire_version: u8,
    /// Its view rules, likewise.
    pub rules: u16,
    /// Each kind of role, with its version.
    pub kinds: BTreeMap<String, u32>,
}

/// What a build does that needs an operator's consent. The gravest gives the variant, and the text
/// names all.
#[stored(crate = selvedge_role)]
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    /// It raises the version, which can't be undone.
    Migrates(String),
    /// It lacks the kind. No call would fail before the last holder of a role has it.
    Drops(String),
    /// It is of a later release of Selvedge, so all hosts take it at once, and for good.
    Switches(String),
}

impl Description {
    /// Says why peers of this build can't take over from those of `old`, or else what they change.
    pub fn follows(&self, old: &Description) -> Result<Option<Change>, String> {
        if self.wire_version < old.wire_version || self.rules < old.rules {
            return Err("the program is of an earlier release of Selvedge".into());
        }
        let (mut parts, mut migrates) = (Vec::new(), false);
        for (kind, from) in &old.kinds {
            match self.kinds.get(kind) {
                Some(to) if to < from => {
                    return Err(format!("the program has version {to} of {kind}, below {from}"));
                }
                Some(to) if to > from => {
                    parts.push(format!("migrates {kind} from version {from} to {to}"));
                    migrates = true;
                }
                Some(_) => {}
                None => parts.push(format!("lacks the kind {kind}")),
            }
        }
        let change = if self.is_of_later_release(old) {
            let what = "is of a later release of Selvedge, so all hosts will take it at once, and \
                only a copy of their folders leads back";
            parts.push(what.into());
            Change::Switches
        } else if migrates {
            Change::Migrates
        } else {
            Change::Drops
        };
        Ok((!parts.is_empty()).then(|| change(format!("the program {}", parts.join(", and ")))))
    }

    /// Whether its release of Selvedge comes after that of `old`.
    pub fn is_of_later_release(&self, old: &Description) -> bool {
        (self.rules, self.wire_version) > (old.rules, old.wire_version)
    }
}
