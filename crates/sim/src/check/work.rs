//! A handler's work grows no faster than its input.
//!
//! One that looks at everything for each thing that happens does N² work for N of them. That is
//! harmless at a sweep's sizes, so it is caught by its count.

use super::{Checked, Promise};
use selvedge_types::Outputs;

/// What a handler may look at beyond twice what it needs, such as a slot's holders.
const SLACK: usize = 32;

pub fn check_work(out: &mut Outputs) -> Checked {
    match out.work.take() {
        Some(work) if work.visited > 2 * work.needed + SLACK => {
            let (handler, visited, needed) = (work.handler, work.visited, work.needed);
            let detail =
                format!("{handler} looked at {visited} things for an input about {needed}");
            Err((Promise::Liveness, detail))
        }
        _ => Ok(()),
    }
}
