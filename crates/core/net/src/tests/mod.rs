//! Paths, apart from the protocols that use them.

mod datagrams;
mod detours;
mod durations;
mod gates;
mod guests;
mod mesh;
mod nat;
mod silence;
mod starting;
mod trunks;
mod uplinks;
