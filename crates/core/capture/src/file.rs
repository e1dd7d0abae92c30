//! A capture, and its file.

use crate::PastTurn;
use alloc::{collections::BTreeMap, string::String, vec::Vec};
use selvedge_role::Tuning;
use selvedge_role::incident::Incident;
use selvedge_types::{Bytes, Hash, Pos, RoleId, SmolStr};
use serde::{Deserialize, Serialize};

/// A role's recent turns and its kept failures, as its holders had them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Capture {
    /// The role.
    pub role: RoleId,
    /// In the order of their ends. They may overlap, or leave gaps.
    pub stretches: Vec<Stretch>,
    /// Each [`Incident`] as it is stored, oldest first.
    pub(crate) incidents: Vec<Bytes>,
    /// The chunks that those have read.
    pub chunks: BTreeMap<Hash, Bytes>,
    /// What could not be had, and why.
    pub missing: Vec<String>,
}

/// A state, and the turns that followed it on one peer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stretch {
    /// The peer's name.
    pub peer: SmolStr,
    /// The build that it runs.
    pub build: SmolStr,
    pub(crate) tuning: Tuning,
    pub(crate) state: Vec<(Bytes, Bytes)>,
    /// The turns.
    pub turns: Vec<PastTurn>,
    /// The place of the last turn, or of the state if there is none.
    pub end: Pos,
    /// Whether an acting owner has shown that they all committed.
    pub is_committed: bool,
}

impl Stretch {
    /// The index of the turn before its first.
    pub fn base(&self) -> u64 {
        self.end.index.saturating_sub(self.turns.len() as u64)
    }
}

impl Capture {
    /// How its file begins. A hash of the rest follows.
    pub const FORMAT: &str = "selvedge-capture 1\n";

    /// The role's kept failures, oldest first.
    pub fn incidents(&self) -> impl Iterator<Item = Incident> {
        self.incidents.iter().filter_map(|it| Incident::decode(it))
    }

    /// How many recent turns it has.
    pub fn turns(&self) -> usize {
        let places = self.stretches.iter().flat_map(|it| &it.turns).map(|it| it.pos);
        alloc::collections::BTreeSet::from_iter(places).len()
    }

    /// Its file.
    pub fn encode(&self) -> Vec<u8> {
        let body = postcard::to_allocvec(self).expect("a capture is only bytes");
        [Self::FORMAT.as_bytes(), &Hash::of(&body).0, &body].concat()
    }

    /// Reads its file.
    pub fn decode(file: &[u8]) -> Result<Capture, &'static str> {
        let rest = file.strip_prefix(Self::FORMAT.as_bytes()).ok_or("it is not a capture")?;
        let body = rest.split_first_chunk().filter(|(hash, body)| Hash::of(body).0 == **hash);
        let (_, body) = body.ok_or("it is cut short or damaged")?;
        postcard::from_bytes(body).or(Err("another release of Selvedge wrote it"))
    }
}
