//! Timeouts and limits. No promise depends on any of them.

use crate::{AdmissionTuning, DataPlaneTuning};
use selvedge_types::{Duration, Rng, is_shorter};

const _: () =
    assert!(is_shorter(selvedge_detector::Tuning::LONGEST_SILENCE, DataPlaneTuning::YIELD_AFTER));

/// Those of every machine in a peer.
#[derive(Clone, Debug, Default)]
pub struct Tuning {
    /// Views, detection and majority contact.
    pub membership: selvedge_membership::Tuning,
    /// The journal of role logs.
    pub journal: selvedge_store::Tuning,
    /// Chunk storage and repair.
    pub chunks: selvedge_chunks::Tuning,
    /// The peer's own requests.
    pub router: selvedge_router::Tuning,
    /// What roles remember, and their limits.
    pub roles: selvedge_role::Tuning,
    /// Roles and slots.
    pub data_plane: DataPlaneTuning,
    /// When the peer counts as overloaded.
    pub admission: AdmissionTuning,
    /// The most that it sends, to anywhere.
    pub max_upload: Option<selvedge_view::Speed>,
}

impl Tuning {
    /// Legal but odd values, for a sweep.
    pub fn draw(rng: &mut Rng) -> Tuning {
        Tuning {
            membership: selvedge_membership::Tuning::draw(rng),
            journal: selvedge_store::Tuning::draw(rng),
            chunks: selvedge_chunks::Tuning::draw(rng),
            router: selvedge_router::Tuning::draw(rng),
            roles: selvedge_role::Tuning::draw(rng),
            data_plane: DataPlaneTuning::draw(rng),
            max_upload: None,
            admission: AdmissionTuning {
                longest_wait: Duration::from_micros(rng.pick(&[0, 100_000])),
                link_bytes: rng.pick(&[64 << 10, 24 << 20]),
                ..AdmissionTuning::default()
            },
        }
    }
}
