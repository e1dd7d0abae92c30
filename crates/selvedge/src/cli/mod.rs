//! What the commands for people share: finding the fabric, and printing.
//!
//! A program's own commands use it too: see [`Program::main_with`](crate::Program::main_with).

mod address;
mod fabric;
pub(crate) mod output;
pub(crate) mod rotation;
pub(crate) mod shipped;
pub(crate) mod sites;
pub(crate) mod standstill;
pub(crate) mod wording;

pub(crate) use address::{
    find_foothold, is_name, parse_seed, resolve, resolve_peer, resolve_seeds,
};
pub use fabric::{Fabric, Session};
pub use output::Output;
