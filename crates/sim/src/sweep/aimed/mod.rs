//! Seeds that play a fixed scenario, for rules that drawn faults seldom put to the test.
//!
//! Each file is named for the planted bug that it catches on most seeds.

use crate::Settings;
use selvedge_scenario::Scenario;

const SCENARIOS: &[&str] = &[
    include_str!("any-survivor-excuses.toml"),
    include_str!("health-trusts-silence.toml"),
    include_str!("longest-log-wins.toml"),
    include_str!("member-forgets-unasked.toml"),
    include_str!("mending-denies-unreadable.toml"),
    include_str!("planner-hands-over-to-one.toml"),
    include_str!("planner-shift-restores.toml"),
    include_str!("planner-shifts-before-copy.toml"),
    include_str!("record-trusts-all.toml"),
    include_str!("role-skips-letter-fence.toml"),
    include_str!("segment-skipped-unasked.toml"),
    include_str!("size-forgets-old-files.toml"),
    include_str!("checkpoint-drops-deleted.toml"),
    include_str!("window-forgets-numbers.toml"),
    include_str!("index-hides-lost-names.toml"),
    include_str!("ended-visit-returns.toml"),
    include_str!("commit-trusts-dropped-pin.toml"),
];

/// Each is played once in this many seeds.
const PERIOD: u64 = 200;

/// The seeds before this are all drawn, since a program's own sweep is often that short.
const FIRST: u64 = 50;

pub fn draw(seed: u64) -> Option<Scenario> {
    let text = SCENARIOS.get((seed % PERIOD).checked_sub(FIRST)? as usize)?;
    let mut scenario = Scenario::parse(text).expect("a test parses each");
    let settings = Settings::of(&scenario).expect("a test parses each");
    Settings { seed: seed.cast_signed(), ..settings }.store_in(&mut scenario);
    Some(scenario)
}
