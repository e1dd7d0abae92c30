//! Lets a checker compare holders' copies of a role.

use super::Peer;
use selvedge_holder::local_store::Pos;
use selvedge_types::RoleId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

impl Peer {
    /// Where this peer's copy of the role's log ends, and a digest of its state there. It reads
    /// the whole state.
    pub fn role_digest(&self, role: &RoleId) -> Option<(Pos, u64)> {
        let log = &self.state.data_plane.as_ref()?.store.replicas.get(role)?.log;
        let state = log.state();
        let state = state.iter().flat_map(|(key, value)| [&key[..], &value[..]]);
        Some((log.last(), state.fold(0, |digest, part| xxh3_64_with_seed(part, digest))))
    }
}
