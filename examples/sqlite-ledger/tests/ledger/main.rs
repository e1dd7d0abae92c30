//! The ledger beside deposed owners and restores.

mod deposed;
mod restored;
#[path = "../../../../crates/selvedge/tests/support/mod.rs"]
mod support;
