//! What a live peer's core is started with.

use selvedge_net::datagram::Keyring;
use selvedge_peer::{Config, Identity, Peer, Tuning};
use selvedge_role::Registry;
use selvedge_types::{Bytes, Duration, Now, Outputs, Probe, SmolStr};
use selvedge_view::Unshared;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A recording begins with this, so it must have no secret. [`Settings`](crate::Settings) explains
/// the limits.
#[derive(Serialize, Deserialize)]
pub struct Start {
    pub build: SmolStr,
    pub now: Now,
    pub identity: Identity,
    pub cache_bytes: Option<u64>,
    pub max_upload: Option<u64>,
    pub size: Option<u64>,
    pub site_repair_bytes_per_s: Option<u64>,
    pub memory_bytes: u64,
    pub seed: u64,
    pub boot_record: Bytes,
}

impl Start {
    pub(super) fn boot(
        self,
        registry: Registry,
        keyring: Arc<dyn Keyring>,
        probe: Probe,
        out: &mut Outputs,
    ) -> Peer {
        let mut tuning = Tuning::default();
        tuning.data_plane.cache_bytes = self.cache_bytes.unwrap_or(tuning.data_plane.cache_bytes);
        tuning.membership.view.parting = Duration::from_secs(2);
        tuning.max_upload = self.max_upload.map(selvedge_view::Speed::of_bits);
        tuning.data_plane.size = self.size;
        tuning.chunks.site_repair_bytes_per_s = self.site_repair_bytes_per_s;
        tuning.data_plane.total_memory_bytes = self.memory_bytes;
        tuning.data_plane.memory_bytes = self.memory_bytes / 5 * 2;
        let Start { build, now, identity, seed, boot_record, .. } = self;
        let views = Arc::new(Unshared);
        let config = Config { identity, registry, views, tuning, probe, seed, boot_record };
        Peer::boot(now, config, out).with_build(build).with_keyring(keyring)
    }
}
