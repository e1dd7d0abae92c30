//! Seeds in which a peer that stays up lacks a copy for longer than its fabric may keep quiet.
//!
//! Among independent faults, a copy that is missing for so long nearly always belongs to a peer that
//! is down, which any view shows.

use super::draw::{ms, within};
use crate::{HostSettings, Settings};
use selvedge_scenario::FaultKind::{DeadDisk, Wipe};
use selvedge_scenario::{Fabric, Fault, Load, Mix, Scenario, Size, Who};
use selvedge_types::Rng;

pub fn draw(rng: &mut Rng, seed: u64) -> Scenario {
    let peers = within(rng, 3, 5);
    let victim = Who::Peer(within(rng, 0, peers - 1));
    let mut settings = Settings { seed: seed.cast_signed(), ..Settings::default() };
    let mix = Mix { role_read: 1.0, ..Mix::default() };
    let mut load = Load { rate: 10.0, preload_chunks: 8, mix, ..Load::default() };
    let (kind, lasts) = if rng.one_in(2) {
        // The names are back at once, and the bodies take a quarter of a minute or more.
        settings.host = HostSettings { card_mbit_s: 1, ..HostSettings::default() };
        (load.preload_chunks, load.chunk_sizes) = (1000, [(Size(8000), 1.0)].into());
        (Wipe, 100)
    } else {
        // The load has no write to show it.
        (DeadDisk, 20_000)
    };
    let at = ms(500 + rng.below(2000));
    let fault = Fault { lasts: Some(ms(lasts).into()), ..Fault::new(at, kind, victim) };
    let mut scenario = Scenario {
        name: format!("seed-{seed}"),
        duration: ms(24_000),
        fabric: Fabric { peers, sites: 3, roles: 1, slots: Some(4), ..Fabric::default() },
        load: Some(load),
        faults: vec![fault],
        ..Scenario::default()
    };
    settings.store_in(&mut scenario);
    scenario
}
