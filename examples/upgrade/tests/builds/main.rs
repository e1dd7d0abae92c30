//! Two builds of one role, live and simulated.

mod bank;
mod live;
mod simulated;
#[path = "../../../../crates/selvedge/tests/support/mod.rs"]
mod support;
