//! Names of things.

use alloc::string::String;
use core::{fmt, str::FromStr};
use serde::{Deserialize, Serialize};
use smol_str::{SmolStr, format_smolstr};

macro_rules! numbers {
    ($($(#[$doc:meta])* $name:ident($int:ty);)*) => {$(
        $(#[$doc])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        pub struct $name(pub $int);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    )*};
}

numbers! {
    /// A fabric, drawn at random when it is founded.
    FabricId(u64);
    /// A member's place in the roster. Views hand them out densely and never reuse one.
    PeerId(u32);
    /// A site's place in the view's list of sites.
    SiteId(u16);
    /// One start of a peer's process, drawn at random.
    Incarnation(u64);
    /// A native client, drawn at random. Every peer knows the client by the same id.
    ClientId(u64);
    /// A caller's handle on one of its operations or requests.
    OpId(u64);
    /// A view's place in the chain, from 1. A slot's epoch is the version that last changed it.
    ViewVersion(u64);
    /// One unit of placement.
    SlotId(u32);
    /// One activation of a role, ordered by (view version, attempt). Zero is before the first.
    Generation(u64);
}

impl SlotId {
    /// Slots divide the 32-bit prefixes into `slots` consecutive ranges.
    fn of_prefix(prefix: u32, slots: u32) -> SlotId {
        SlotId(((u64::from(prefix) * u64::from(slots)) >> 32) as u32)
    }
}

impl Generation {
    const ATTEMPT_BITS: u32 = 10;

    /// The first generation of the owner that `view` names.
    pub fn first_in(view: ViewVersion) -> Generation {
        Generation(view.0 << Self::ATTEMPT_BITS)
    }

    /// The view whose owner may use this generation.
    pub fn view(self) -> ViewVersion {
        ViewVersion(self.0 >> Self::ATTEMPT_BITS)
    }

    /// The lowest generation of `view` above this one, if there is any.
    pub fn next_in(self, view: ViewVersion) -> Option<Generation> {
        let next = Generation(self.0.checked_add(1)?).max(Generation::first_in(view));
        (next.view() == view).then_some(next)
    }
}

/// A BLAKE3 hash: the name of a chunk, or the digest of a view.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Hash(pub [u8; 32]);

impl Hash {
    /// Hashes `bytes`.
    pub fn of(bytes: &[u8]) -> Hash {
        Hash(*blake3::hash(bytes).as_bytes())
    }

    /// The slot of the chunk with this name, in a fabric of `slots` slots.
    pub fn slot(&self, slots: u32) -> SlotId {
        let [a, b, c, d, ..] = self.0;
        SlotId::of_prefix(u32::from_be_bytes([a, b, c, d]), slots)
    }
}

impl fmt::Display for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&blake3::Hash::from_bytes(self.0).to_hex())
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{self:.12}")
    }
}

/// JSON gets hexadecimal text, and the wire gets the 32 bytes.
impl Serialize for Hash {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => serializer.collect_str(self),
            false => self.0.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Hash {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Hash, D::Error> {
        match deserializer.is_human_readable() {
            true => String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom),
            false => Deserialize::deserialize(deserializer).map(Hash),
        }
    }
}

/// Text that is not a hash.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a hash is 64 hexadecimal digits")]
pub struct BadHash;

impl FromStr for Hash {
    type Err = BadHash;
    fn from_str(text: &str) -> Result<Hash, BadHash> {
        blake3::Hash::from_hex(text).map(|hash| Hash(*hash.as_bytes())).map_err(|_| BadHash)
    }
}

/// A role's address, `kind/name`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "SmolStr")]
pub struct RoleId(SmolStr);

/// Text that is not a role's address.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{0:?} is not a role: write KIND/NAME, where KIND is 1 to 64 letters, digits, '-' or '_', \
     and NAME is 1 to 256 bytes with no '/' or control character"
)]
pub struct BadRoleId(String);

impl RoleId {
    /// Checks and joins the two parts.
    pub fn new(kind: &str, name: impl fmt::Display) -> Result<RoleId, BadRoleId> {
        format_smolstr!("{kind}/{name}").try_into()
    }

    /// Which code the role runs.
    pub fn kind(&self) -> &str {
        self.parts().0
    }

    /// Which one of its kind it is.
    pub fn name(&self) -> &str {
        self.parts().1
    }

    /// `kind/name`.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// A number that is the same on every peer and in every build.
    pub fn point(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(self.0.as_bytes())
    }

    /// The role's slot, in a fabric of `slots` slots.
    pub fn slot(&self, slots: u32) -> SlotId {
        SlotId::of_prefix((self.point() >> 32) as u32, slots)
    }

    fn parts(&self) -> (&str, &str) {
        self.0.split_once('/').unwrap_or_default()
    }
}

impl TryFrom<SmolStr> for RoleId {
    type Error = BadRoleId;
    fn try_from(text: SmolStr) -> Result<RoleId, BadRoleId> {
        let role = RoleId(text);
        let (kind, name) = role.parts();
        let valid = (1..=64).contains(&kind.len())
            && kind.bytes().all(|c| c.is_ascii_alphanumeric() || c == b'-' || c == b'_')
            && (1..=256).contains(&name.len())
            && !name.chars().any(|c| c == '/' || c.is_control());
        if valid { Ok(role) } else { Err(BadRoleId(role.0.chars().take(80).collect())) }
    }
}

impl FromStr for RoleId {
    type Err = BadRoleId;
    fn from_str(text: &str) -> Result<RoleId, BadRoleId> {
        SmolStr::new(text).try_into()
    }
}

impl fmt::Display for RoleId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

impl fmt::Debug for RoleId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

/// The token that every effect of a role carries.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fence {
    /// The role that acts.
    pub role: RoleId,
    /// The activation that sent the effect.
    pub generation: Generation,
}
