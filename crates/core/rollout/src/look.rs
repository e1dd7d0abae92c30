//! What a peer tells its host.

use crate::Runs;
use alloc::{format, string::String, vec::Vec};
use selvedge_peer::{Condition, Peer};
use selvedge_types::Now;
use serde::{Deserialize, Serialize};

/// A peer's state. A host of any earlier release must be able to read it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Look {
    /// Tells its counts from those of an earlier process.
    pub process: u64,
    /// Its site.
    pub site: String,
    /// Whether its view lists it as up.
    pub is_up: bool,
    /// Whether that lists this very process, and a majority is in reach.
    pub is_in: bool,
    /// How many peers that view lists so.
    pub fabric_up: usize,
    /// Whether it serves, and has caught up.
    pub is_ready: bool,
    /// Whether one of its slots has two holders in its site.
    pub is_crowded: bool,
    /// Why the fabric can't spare a peer, if it can't.
    pub shortage: Option<String>,
    /// How many of its gateway's requests are too long for a switch to wait for.
    pub long_requests: usize,
    /// Its process's runs.
    pub methods: Vec<Runs>,
    /// The methods that have lately run away on this peer and build, by the ids of their reports.
    pub runaways: Vec<(u64, String)>,
}

impl Look {
    /// The causes of its own runaways end with `here`. It knows nothing of the gateway.
    pub fn at(peer: &Peer, now: Now, process: u64, here: &str) -> Look {
        let (status, health) = (peer.status(now), peer.health(now));
        let me = peer.view().and_then(|view| Some((view, view.find(&status.id)?)));
        let is_crowded = me.is_some_and(|(view, me)| {
            let site = |it| view.member(it).map(|it| it.site);
            view.slots_of(me)
                .any(|slot| view.slot(slot).members().any(|it| it != me && site(it) == site(me)))
        });
        let is_whole = health.condition != Condition::Unknown
            && health.age_ms.is_some()
            && health.slots_short + health.slots_unavailable == 0;
        let runaways = peer.runaways().filter(|it| it.cause.ends_with(here)).map(|it| {
            (it.id, format!("the method {} of {} ran away: {}", it.method, it.role, it.cause))
        });
        Look {
            process,
            site: status.site.into(),
            is_up: me.is_some_and(|(view, me)| view.is_up(me)),
            is_in: status.admitted && status.majority,
            fabric_up: status.peers_up,
            is_ready: status.ready,
            is_crowded,
            long_requests: 0,
            shortage: (!is_whole).then_some(health.text),
            methods: status.methods.iter().map(Runs::from).collect(),
            runaways: runaways.collect(),
        }
    }
}
