//! Two builds of one role, live and simulated.

mod bank;
mod live;
mod migrated;
mod simulated;
#[path = "../../../../crates/selvedge/tests/support/mod.rs"]
mod support;
