//! Seeds that put a small fabric under many faults, which are aimed at each other and overlap.

mod commotion;
mod joiners;
mod one_victim;
mod orders;
mod script;

pub(crate) use commotion::Orderers;

use selvedge_scenario::Scenario;
use selvedge_types::Rng;

/// Users' tests and the search for planted bugs run these seeds, which need the widest variety.
const FIRST_SEEDS: u64 = 1000;

/// The seed's scenario, if it is a harsh one.
pub fn draw(seed: u64) -> Option<Scenario> {
    // A stream of its own leaves the other seeds as they are.
    let mut rng = Rng::new(seed.rotate_left(40) ^ 0x6861_7273);
    if !rng.one_in(if seed < FIRST_SEEDS { 8 } else { 3 }) {
        return None;
    }
    let family = rng.below(40);
    let script = script::Script::new(rng, seed);
    Some(match family {
        0 => commotion::rolling_restart(script),
        1 => commotion::stream_of_orders(script),
        2 | 3 => joiners::stall_in_a_refill(script),
        4..7 => orders::name_two_dead(script),
        7..10 => orders::name_one_that_runs(script),
        38 | 39 => joiners::cancel_first_move(script),
        _ => one_victim::draw(script),
    })
}
