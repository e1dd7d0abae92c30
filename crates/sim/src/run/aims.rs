//! What a fault's `on_mark` may name.

use super::REPAIRED;
use crate::MARKS;
use crate::world::MOMENTS;
use selvedge_scenario::{Scenario, ScenarioError};

/// Whether a run can reach it. A packaged build lists no marks, so it can rule none out.
pub fn exists(name: &str) -> bool {
    name == REPAIRED || MOMENTS.contains(&name) || MARKS.contains(&name) || MARKS.is_empty()
}

pub fn validate(scenario: &Scenario) -> Result<(), ScenarioError> {
    for (index, fault) in scenario.faults.iter().enumerate() {
        if let Some(name) = fault.on_mark.as_ref().filter(|name| !exists(name)) {
            let moments = MOMENTS.join(", ");
            let cause = format!(
                "is {name:?}, and must be one of {moments}, {REPAIRED}, or a mark that \
                 `sweep --coverage` lists"
            );
            return Err(ScenarioError::Invalid { key: format!("fault[{index}].on_mark"), cause });
        }
    }
    Ok(())
}
