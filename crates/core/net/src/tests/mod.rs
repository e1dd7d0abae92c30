//! Paths, apart from the protocols that use them.

mod datagrams;
mod detours;
mod gates;
mod mesh;
mod pieces;
mod trunks;
