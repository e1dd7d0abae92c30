//! The space that chunks take, by pin, peer and site.

use crate::View;
use alloc::{collections::BTreeMap, vec::Vec};
use core::ops::AddAssign;
use futures_util::stream::{self, StreamExt};
use selvedge_types::operation::{Done, Operation, Outcome, Topic};
use selvedge_types::pin::PinUse;
use selvedge_types::{PinId, RoleId, SmolStr, ViewVersion};
use serde::{Deserialize, Serialize};

/// How many peers are asked at once.
pub(crate) const ASKED_AT_ONCE: usize = 128;

/// The space that chunks take on one disk or on several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Taken {
    /// The chunks that are held.
    pub chunks: u64,
    /// Their size.
    pub bytes: u64,
    /// The size of the segment files, with what has been freed and not yet compacted.
    pub disk_bytes: u64,
}

impl AddAssign for Taken {
    fn add_assign(&mut self, other: Taken) {
        self.chunks = self.chunks.saturating_add(other.chunks);
        self.bytes = self.bytes.saturating_add(other.bytes);
        self.disk_bytes = self.disk_bytes.saturating_add(other.disk_bytes);
    }
}

/// One peer's answer about [`Topic::Space`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holdings {
    /// All of its chunks.
    pub taken: Taken,
    /// What each pin keeps.
    pub pins: Vec<(PinId, PinUse)>,
}

/// A live pin, as people are shown it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[allow(missing_docs)]
pub struct PinDescription {
    pub id: PinId,
    pub name: SmolStr,
    /// The role that made it, unless a person did.
    pub role: Option<RoleId>,
}

/// What one pin keeps.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct PinSpace {
    #[serde(flatten)]
    pub pin: PinDescription,
    #[serde(flatten)]
    pub kept: PinUse,
}

/// What one peer holds.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct PeerSpace {
    pub id: SmolStr,
    pub site: SmolStr,
    #[serde(flatten)]
    pub taken: Taken,
}

/// A fabric's space. Every copy of a chunk counts.
#[derive(Clone, Debug, Default, Serialize)]
#[allow(missing_docs)]
pub struct SpaceReport {
    pub view: ViewVersion,
    pub total: Taken,
    /// The permanent pin, and then the live ones.
    pub pins: Vec<PinSpace>,
    pub peers: Vec<PeerSpace>,
    pub sites: BTreeMap<SmolStr, Taken>,
    /// The peers that are down or did not answer, whose copies are not counted.
    pub silent: Vec<SmolStr>,
}

impl View {
    /// The live pins, oldest first.
    pub fn describe_pins(&self) -> impl Iterator<Item = PinDescription> {
        self.pins().map(|(id, pin)| PinDescription {
            id,
            name: pin.name.clone(),
            role: pin.role().cloned(),
        })
    }

    /// Asks every peer that is up what it holds, and adds up the answers.
    pub async fn report_space<Ended: Future<Output = Outcome>>(
        &self,
        execute: impl Fn(Operation) -> Ended,
    ) -> SpaceReport {
        let ask = |peer| {
            let asked =
                self.is_up(peer).then(|| execute(Operation::Inspect { peer, topic: Topic::Space }));
            async move {
                let Ok(Done::Report(json)) = asked?.await else { return None };
                serde_json::from_slice::<Option<Holdings>>(&json).ok()?
            }
        };
        let peers: Vec<_> = self.members().map(|(peer, _)| peer).collect();
        let mut answers = stream::iter(peers).map(ask).buffered(ASKED_AT_ONCE);
        let mut report = SpaceReport { view: self.version(), ..SpaceReport::default() };
        let mut kept = BTreeMap::<PinId, PinUse>::new();
        for member in self.members().map(|(_, member)| member).collect::<Vec<_>>() {
            let (id, site) = (member.name.clone(), SmolStr::from(self.site_name(member.site)));
            let Some(Holdings { taken, pins }) = answers.next().await.flatten() else {
                report.silent.push(id);
                continue;
            };
            pins.into_iter().for_each(|(pin, more)| *kept.entry(pin).or_default() += more);
            report.total += taken;
            *report.sites.entry(site.clone()).or_default() += taken;
            report.peers.push(PeerSpace { id, site, taken });
        }
        let permanent =
            PinDescription { id: PinId::PERMANENT, name: "(permanent)".into(), role: None };
        let pins = core::iter::once(permanent).chain(self.describe_pins());
        report.pins = pins
            .map(|pin| PinSpace { kept: kept.remove(&pin.id).unwrap_or_default(), pin })
            .collect();
        report
    }
}
