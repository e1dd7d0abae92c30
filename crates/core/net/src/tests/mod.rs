//! Paths, apart from the protocols that use them.

mod detours;
mod mesh;
mod trunks;
