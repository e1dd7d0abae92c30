//! The `[sim]` table of a scenario: what only a simulation can vary.

use crate::Error;
use selvedge_scenario::Scenario;
use serde::{Deserialize, Serialize};

/// The keys of a scenario's `[sim]` table. A live run ignores them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Settings {
    /// The seed to use when none is given. It is signed because TOML's integers are.
    pub seed: i64,
    /// Draws legal but odd timeouts and limits from this number, in place of production's.
    pub tuning: Option<u32>,
    /// Picks by this number which rare but legal branches are taken on purpose.
    pub rare: Option<u32>,
    /// Whether chunks are short stand-ins, charged at their full size. By default they are when
    /// the real ones would take over 256 MiB.
    pub stand_ins: Option<bool>,
    /// What handlers cost, as a share of the usual. A high one overloads peers.
    pub cpu_cost_percent: u32,
    /// The mean time of a sync.
    pub sync_us: u32,
    /// The most that a frame is delayed, as a share of its latency.
    pub jitter_percent: u32,
    /// The most that a clock runs fast or slow.
    pub drift_ppm: u32,
    /// Whether a power cut may keep a later unsynced sector and lose an earlier one.
    pub reordered_writes: bool,
    /// How many courier roles test messages, timers and fenced writes.
    pub couriers: u32,
    /// Whether an operator declares a peer lost when the fabric waits for it, and it is the only
    /// one that is gone or damaged.
    pub operator: bool,
    /// The most slots that any peer may hold in the end, as a share of its due.
    pub fullest_percent: Option<u32>,
    /// The most slots that may move, as a share of the fewest that had to.
    pub moved_percent: Option<u32>,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            seed: 1,
            tuning: None,
            rare: None,
            stand_ins: None,
            cpu_cost_percent: 100,
            sync_us: 1000,
            jitter_percent: 4,
            drift_ppm: 100,
            reordered_writes: false,
            couriers: 0,
            operator: false,
            fullest_percent: None,
            moved_percent: None,
        }
    }
}

impl Settings {
    /// Reads and checks the scenario's table.
    pub fn of(scenario: &Scenario) -> Result<Settings, Error> {
        let table = scenario.sim.clone().unwrap_or_default();
        let settings: Settings = table.try_into().map_err(|error: toml::de::Error| {
            Error::Settings(error.to_string().trim_end().replace('\n', " "))
        })?;
        let limits = [
            ("cpu_cost_percent", settings.cpu_cost_percent, 1_000_000),
            ("sync_us", settings.sync_us, 10_000_000),
            ("jitter_percent", settings.jitter_percent, 1000),
            ("drift_ppm", settings.drift_ppm, 100_000),
            ("couriers", settings.couriers, 10_000),
        ];
        match limits.into_iter().find(|(_, value, most)| value > most) {
            None => Ok(settings),
            Some((key, value, most)) => {
                Err(Error::Settings(format!("`{key}` is {value}, and the most is {most}")))
            }
        }
    }

    /// The seed to use when none is given.
    pub fn seed(&self) -> u64 {
        self.seed.cast_unsigned()
    }

    /// Makes these the scenario's table, leaving out what is as usual.
    pub fn store_in(&self, scenario: &mut Scenario) {
        let table = |settings| toml::Table::try_from(settings).expect("settings are plain data");
        let (mut changed, usual) = (table(self.clone()), table(Settings::default()));
        changed.retain(|key, value| usual.get(key) != Some(value));
        scenario.sim = (!changed.is_empty()).then_some(changed);
    }
}
