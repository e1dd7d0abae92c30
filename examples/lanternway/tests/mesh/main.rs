//! The example, live and simulated.

mod live;
#[path = "../../../../crates/selvedge/tests/support/mod.rs"]
mod support;
mod sweep;
