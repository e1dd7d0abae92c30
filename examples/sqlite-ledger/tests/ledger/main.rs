//! The ledger beside deposed owners and restores, and after an upgrade.

mod deposed;
mod restored;
#[path = "../../../../crates/selvedge/tests/support/mod.rs"]
mod support;
mod upgraded;
