//! A harsh scenario while it is being drawn. Times are in milliseconds.

use crate::Settings;
use crate::sweep::draw::ms;
use selvedge_scenario::FaultKind::{self, *};
use selvedge_scenario::{Amount, Fabric, Fault, Load, Mix, Phase, Scenario, Size, Who};
use selvedge_types::{Duration, Rng};

/// These keep a peer away, and lose nothing that it had synced.
pub const AWAY: &[FaultKind] =
    &[Kill, PowerLoss, Stop, Pause, Suspend, Freeze, Partition, Partition];
/// These keep its disk from working, and lose nothing either.
pub const BAD_DISK: &[FaultKind] =
    &[FullDisk, FullDisk, DeadDisk, FailingReads, FailingReads, FailingSync, SmallDisk, SlowDisk];
/// These lose what it had synced.
pub const DAMAGE: &[FaultKind] = &[Wipe, OldDisk, OldDisk, Corrupt, LoseFiles];
pub const RESTART: &[FaultKind] = &[Kill, Stop, PowerLoss];

pub struct Script {
    pub rng: Rng,
    pub scenario: Scenario,
    pub settings: Settings,
}

impl Script {
    pub fn new(rng: Rng, seed: u64) -> Script {
        let scenario = Scenario { name: format!("harsh-{seed}"), ..Scenario::default() };
        let settings = Settings { seed: seed.cast_signed(), operator: true, ..Settings::default() };
        Script { rng, scenario, settings }
    }

    /// From `low` up to `high`.
    pub fn between(&mut self, low: u64, high: u64) -> u64 {
        low + self.rng.below(high - low)
    }

    pub fn percent(&mut self, chance: u64) -> bool {
        self.rng.below(100) < chance
    }

    /// A kind from any of these lists, each of which is as likely.
    pub fn kind(&mut self, lists: &[&[FaultKind]]) -> FaultKind {
        let list = self.rng.pick(lists);
        self.rng.pick(list)
    }

    pub fn found(
        &mut self,
        peers: usize,
        sites: usize,
        roles: u32,
        slots: u32,
        grace: Option<u64>,
    ) {
        let (slots, grace) = (Some(slots), grace.map(ms));
        self.scenario.fabric = Fabric { peers, sites, roles, slots, grace, ..Fabric::default() };
    }

    /// A load of small writes.
    pub fn write(&mut self, duration: u64, rate: f64, preload_chunks: u32, role_write: f64) {
        let mix = Mix { chunk_put: 2.0, role_write, ..Mix::default() };
        let chunk_sizes = [(Size(600), 1.0)].into();
        self.scenario.duration = ms(duration);
        self.scenario.load =
            Some(Load { rate, preload_chunks, mix, chunk_sizes, ..Load::default() });
    }

    pub fn change_rate(&mut self, at: u64, rate: f64) {
        self.scenario.phases.push(Phase { at: ms(at), rate: Some(rate), ..Phase::default() });
    }

    /// Adds a fault, with an amount if its kind needs one, and `lasts` if its kind has an end.
    pub fn strike(&mut self, kind: FaultKind, who: Who, at: u64, lasts: Option<u64>) -> &mut Fault {
        let rng = &mut self.rng;
        let mut share = |percents: &[u32]| Amount::Share(rng.pick(percents) * 10_000);
        let amount = match kind {
            FailingReads => Some(share(&[30, 70, 100, 100])),
            FailingSync => Some(share(&[5, 50, 100])),
            Lossy => Some(share(&[10, 40])),
            LoseFiles => Some(share(&[1, 1, 40, 100])),
            Corrupt => {
                let share = share(&[30, 100]);
                Some(rng.pick(&[Amount::Count(1), share, share]))
            }
            SlowDisk => Some(Amount::Micros(rng.pick(&[20, 300, 2500, 4000]) * 1000)),
            SmallDisk => Some(Amount::Count(rng.pick(&[8, 32, 128]) << 10)),
            _ => None,
        };
        let ends = !matches!(kind, Corrupt | LoseFiles | DeclareLost | Remove | Leave | Join);
        let lasts = lasts.filter(|_| ends).map(|lasts| ms(lasts).into());
        let at = ms(at).min(self.scenario.duration - ms(1));
        self.scenario.faults.push(Fault { amount, lasts, ..Fault::new(at, kind, who) });
        self.scenario.faults.last_mut().expect("one was just added")
    }

    /// Stalls the disk of `peer`, which joins `at`, while it opens its empty folder.
    pub fn stall_joiner(&mut self, peer: usize, at: Duration) {
        let stall = self.rng.pick(&[300, 2000, 2000, 4000]);
        let at = at + Duration::from_micros(self.rng.pick(&[0, 500, 500, 5000]));
        let last = self.scenario.duration;
        let fault = self.strike(SlowDisk, Who::Peer(peer), 0, Some(stall));
        (fault.at, fault.amount) = (at.min(last), Some(Amount::Micros(stall as i64 * 1000)));
    }

    pub fn finish(mut self) -> Scenario {
        self.scenario.faults.sort_by_key(|fault| fault.at);
        self.settings.store_in(&mut self.scenario);
        self.scenario
    }
}
