//! How a Selvedge peer catches up with the other holders, and judges whether all is safe.
#![no_std]

extern crate alloc;

pub mod anti_entropy;
pub mod handover;
pub mod health;
pub mod pace;
pub mod restore;
