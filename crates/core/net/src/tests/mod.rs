//! Paths, apart from the protocols that use them.

mod datagrams;
mod detours;
mod mesh;
mod pieces;
mod trunks;
